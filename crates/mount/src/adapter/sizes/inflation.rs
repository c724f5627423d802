//! Keeps the remembered size of a growing file [inflated](catena_client::Inflation), and keeps that size from programs.
//!
//! | The call | How it gets the true size |
//! |---|---|
//! | `stat` | From the reply, which is voided |
//! | `lseek`, a page read, a truncate, a punch, an exclusive lock, an `open` for appending | It [pins](Sizes::pin) the size, and lowers it if need be |
//! | A lock from the end of the file | Its range is [moved](Sizes::true_offset) |
//! | An append | It [waits, or is refused](super::appends), if it would set a file position |

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use catena_client::{InodeId, SizePin};
use rustix::io::Result;

use super::{Sizes, pause};
use crate::adapter::ToErrno;
use crate::kernel::file::INFLATED_SIZE;
use crate::kernel::sizes::RememberedSize;

/// An offset this close to an inflated size is taken to have come from it.
const MAX_DISTANCE: u64 = 1 << 50;

impl Sizes {
    /// Returns whether the file's size is inflated, so that this host need not follow it.
    pub(super) fn inflate_if_growing(self: &Arc<Self>, inode: InodeId) -> bool {
        self.client.inflate_size(inode, |is_wanted| {
            let size = || Ok(if is_wanted() { INFLATED_SIZE } else { 0 });
            !self.is_handing_over.load(SeqCst) && self.raise_all(inode, &size).is_ok()
        })
    }

    /// Call once a pin has been dropped.
    pub(super) fn inflate_again_soon(self: &Arc<Self>, inode: InodeId) {
        if self.client.should_inflate_size(inode) {
            let sizes = self.clone();
            self.threads.run(move || _ = sizes.inflate_if_growing(inode));
        }
    }

    /// Until the result is dropped, only a fault inflates the size.
    pub fn pin(&self, node: u64) -> Result<SizePin> {
        let pin = self.client.pin_size(self.inode(node)).errno()?;
        while pin.has_met_inflation && self.change(node, RememberedSize::call_off_raises) == Some(false) {
            pause()?;
        }
        Ok(pin)
    }

    /// As [`Self::pin`], before an answer that lowers the size.
    pub fn pin_and_follow(&self, node: u64) -> Result<SizePin> {
        let pin = self.pin(node)?;
        self.client.resume_following(self.inode(node)).errno().and(Ok(pin))
    }

    /// Lowers the inflated sizes for a successor, which may be of the previous release. None is inflated again until
    /// [`Self::is_handing_over`] is cleared.
    pub fn prepare_hand_over(self: &Arc<Self>) -> Result<()> {
        self.is_handing_over.store(true, SeqCst);
        let mut outcome = Ok(());
        for inode in self.open_files() {
            for node in self.files.nodes().all(inode) {
                let _pin = self.pin(node)?;
                if self.look(node, RememberedSize::high) >= INFLATED_SIZE {
                    outcome = outcome.and(self.make_exact_to(node, &|| self.size_if_heard(inode)));
                }
            }
        }
        outcome
    }

    /// Undoes the inflation in an offset that the kernel has counted from the end of the file.
    pub fn true_offset(&self, node: u64, offset: u64) -> Result<u64> {
        if offset.abs_diff(INFLATED_SIZE) > MAX_DISTANCE
            || self.look(node, RememberedSize::highest) < INFLATED_SIZE
        {
            return Ok(offset);
        }
        let (inflated, size) =
            (self.look(node, RememberedSize::highest), self.client.size(self.inode(node)).errno()?);
        Ok(if size < INFLATED_SIZE { (offset + size).saturating_sub(inflated) } else { offset })
    }
}
