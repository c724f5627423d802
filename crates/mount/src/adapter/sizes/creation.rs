//! The size of a new file.
//!
//! The kernel always applies the size in the answer to a `CREATE` or a `MKNOD`, whenever the caller next runs, and without
//! the inode lock. The directory's lock keeps other calls from the file until then. But another host can move the file to
//! another directory, where this host may find it and extend it. The late answer would then take the size back.

use std::sync::Arc;

use catena_client::Attributes;
use rustix::io::Result;

use super::{BRIEF_WAIT, Sizes, pause};
use crate::fuse::abi::InHeader;
use crate::fuse::caller;
use crate::kernel::files::Creation;
use crate::kernel::nodes::Dentry;

impl Sizes {
    /// Returns the node for the file that `request` has created, and gives `made` the size for the answer.
    ///
    /// `latest_size` runs once the node exists, so that each of another host's writes is either counted or raises the size.
    pub fn select_created(
        self: &Arc<Self>,
        request: InHeader,
        dentry: &Dentry,
        made: &mut Attributes,
        latest_size: impl Fn() -> Option<u64>,
    ) -> Result<u64> {
        let node = made.inode.0;
        let creation =
            Creation { request: request.unique, thread: request.pid, parent_node: dentry.parent_node };
        while !self.files.select_new_node(made, dentry, creation) {
            // A lookup has come first, so the answer is an update, and needs the inode lock.
            if let Ok(Some(mut lock)) = self.try_lock(node, BRIEF_WAIT) {
                lock.measure()?;
                self.raise(node, true, &|| Ok(latest_size().unwrap_or(0)))?;
                lock.stand_in_for(request);
                *made = lock.keep_size(*made);
                let sizes = self.clone();
                self.threads.run(move || {
                    // Nothing interrupts this wait, so it cannot fail.
                    let _ = sizes.await_creator(creation);
                    sizes.change(node, |it| it.finish(lock.request));
                    drop(lock);
                });
                return Ok(self.files.select_node(made, dentry));
            }
            pause()?;
        }
        made.size = latest_size().unwrap_or(0).max(made.size);
        self.change(node, |it| it.measure(made.size));
        Ok(node)
    }

    /// As [`Files::select_node`](crate::kernel::files::Files::select_node), for a file that a lookup has found.
    pub fn select_found(&self, dentry: &Dentry, found: &mut Attributes) -> Result<u64> {
        loop {
            match self.files.select_unless_new(found, dentry) {
                Ok(node) => return Ok(node),
                Err(creation) => self.await_creator(creation)?,
            }
            self.files.end_creation(found.inode.0);
        }
    }

    /// Whether the kernel may lack the node only because its creator has yet to run.
    pub(super) fn is_being_created(&self, node: u64) -> bool {
        self.files
            .creation(node)
            .is_some_and(|it| self.device.reclaim(it.request) || caller::is_runnable(it.thread))
    }

    /// Returns once the request has been answered, and its caller has acted on that.
    fn await_creator(&self, Creation { request, thread, .. }: Creation) -> Result<()> {
        while self.device.reclaim(request) {
            pause()?;
        }
        let call = caller::AnsweredCall::of(thread);
        while caller::is_runnable(thread) && !call.has_returned() {
            pause()?;
        }
        Ok(())
    }
}
