//! Takes over from an earlier serving process, and hands over to the next.
//!
//! | State | After a crash | After a planned handover |
//! |---|---|---|
//! | Nodes, their dentries and renamers; retried opens | Exact | Exact |
//! | Lookup counts and handles | Too many, by the requests that were in flight: see [`Leftovers`] | Exact |
//! | A file's sizes and access | What they were before or after each unanswered call | Exact |
//! | Pages | Dropped, as their leases are gone | Dropped |
//! | Baselines | Hashes only, so a page that another writer changed too cannot be merged | Hashes and copies |
//! | Watched names | Lost, so a rename or a removal can fail with `ESTALE` | Exact |
//! | Read-ahead windows | Learned again | Kept |

use std::sync::Arc;
use std::time::Duration;

use super::Adapter;
use crate::fuse::Device;
use crate::kernel::files::Files;
use crate::kernel::nodes::Nodes;
use crate::kernel::records::Saved;

/// How long the kernel gets to act on an entry reply, or to send `FORGET` for a node that it has evicted. The wait is in
/// steps, so that a pause of this whole process counts as one step only.
const SETTLING_STEPS: u32 = 50;
const SETTLING_STEP: Duration = Duration::from_millis(100);

/// The records that are true only while no request is served. Dropping this before the table is closed removes them,
/// and the adapter may then serve again.
pub struct HandedOver {
    _records: Vec<Saved>,
}

impl Adapter {
    /// Call shortly before [`Self::hand_over`], while requests are still being served. It leaves that less to copy.
    pub fn prepare_hand_over(&self) {
        self.baselines.prepare_hand_over();
    }

    /// Saves the state that a crash would lose. No request may be in progress.
    pub fn hand_over(&self) -> anyhow::Result<HandedOver> {
        self.records.check_complete()?;
        self.files.hand_over();
        let mut records = self.baselines.hand_over()?;
        records.extend(self.approvals.hand_over(&self.records)?);
        records.extend(self.windows.hand_over()?);
        Ok(HandedOver { _records: records })
    }

    /// Starts the work that waits for requests to be served, and so must not hold up the start.
    pub(super) fn take_over(&self, device: Arc<Device>) -> anyhow::Result<()> {
        self.baselines.free_all_unless(|inode| self.client.is_open_for_writing(inode));
        self.files.with_pages().into_iter().for_each(|node| self.client.drop_pages(self.nodes.inode(node)));
        if !self.nodes.is_empty() {
            let leftovers = Leftovers { device, nodes: self.nodes.clone(), files: self.files.clone() };
            std::thread::Builder::new().name("leftovers".into()).spawn(move || leftovers.sweep())?;
        }
        Ok(())
    }
}

/// What a dead process counted but the kernel does not have: its reply never left, or the kernel's `FORGET` died with
/// it. Such a node would stay in the table for ever, so each successor asks the kernel which nodes it still has.
struct Leftovers {
    device: Arc<Device>,
    nodes: Arc<Nodes>,
    files: Arc<Files>,
}

impl Leftovers {
    fn sweep(&self) {
        let settle = || (0..SETTLING_STEPS).for_each(|_| std::thread::sleep(SETTLING_STEP));
        settle();
        let mut absent = self.nodes.inherited();
        absent.retain(|&node| !self.device.has_node(node));
        if absent.is_empty() {
            return;
        }
        settle();
        absent.retain(|&node| !self.device.has_node(node) && self.files.forget_inherited(node));
        tracing::debug!("removed {} nodes that the kernel no longer has", absent.len());
    }
}
