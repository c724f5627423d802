//! A planned restart. It is [recovery](crate::recovery) with nothing to report, because every write is made durable first.
//!
//! Most of the flushing is done while calls go on. Only the last step runs with no calls, and it has little left to send.

use std::sync::Arc;

use catena_wire::meta::AfterCommit;

use crate::client::Core;
use crate::inode::Inode;
use crate::write::in_parallel;
use crate::{Client, Credit, Result};

/// Each file needs a commit of its own, and meta saves concurrent commits together.
const FLUSH_THREADS: usize = 64;

/// Keeps the client's write-behind small, so that [`Client::hand_over`] is quick. Drop it to cancel the handover.
#[must_use]
pub struct HandoverGuard {
    _withheld: Vec<Credit>,
}

impl Client {
    /// Makes the writes so far durable, while other calls go on. It waits for as long as a chain or meta is down,
    /// unless it is [interrupted](crate::Interrupt). Only one guard can exist at a time: a second call waits for it.
    pub fn flush_for_handover(&self) -> Result<HandoverGuard> {
        let guard = HandoverGuard { _withheld: self.core.withhold_write_budget()? };
        self.core.for_each_written(|inode| self.core.sync(inode, &mut inode.state.lock()))?;
        Ok(guard)
    }

    /// Makes every write durable, gives up the write leases and stops the client. Meta keeps its holds and locks for
    /// the successor. No other call may be running. A write that cannot be made durable is reported by the successor.
    ///
    /// After an error the client has not stopped, and can go on serving.
    pub fn hand_over(&self) -> Result<()> {
        self.core.for_each_written(|inode| self.core.stop_writing(inode))?;
        self.core.handles.all().iter().for_each(|file| self.core.handles.save_known_loss(file));
        self.core.sessions.stop();
        Ok(())
    }

    /// Whether the client has handed over or shut down. It is true before any session's lease shows that.
    pub fn is_stopped(&self) -> bool {
        self.core.sessions.is_stopped()
    }
}

impl Core {
    /// Runs `work` on every inode that may have unsynced writes, on several threads.
    pub fn for_each_written(&self, work: impl Fn(&Arc<Inode>) -> Result<()> + Sync) -> Result<()> {
        for_each_in_parallel(&self.inodes.watched(), work)
    }

    /// A write lease that is given back spares the file the fence that a takeover would need.
    fn stop_writing(self: &Arc<Self>, inode: &Arc<Inode>) -> Result<()> {
        let mut state = inode.state.lock();
        inode.await_write_backs(&mut state)?;
        self.await_appends(inode, &mut state)?;
        inode.wait_while(&mut state, |state| state.is_giving_up_mode)?;
        let is_sharing = state.owner.is_none();
        // No request is being served, so a drop could not finish. The successor drops the pages.
        // A cached lease keeps other hosts waiting for the stores that it finds there.
        let then = if state.may_have_stores() { AfterCommit::Cache } else { AfterCommit::Release };
        let release =
            (state.mode.epoch()).map(|_| self.give_up_mode_at_once(inode, &mut state, then)).transpose()?;
        state.try_save()?;
        drop(state);
        // An owner's last commit has released its lease already.
        inode.session.release(release.filter(|_| is_sharing).as_slice());
        Ok(())
    }
}

/// For work that may wait for the cluster. Returns one of the errors, if there is any.
pub fn for_each_in_parallel(
    inodes: &[Arc<Inode>],
    work: impl Fn(&Arc<Inode>) -> Result<()> + Sync,
) -> Result<()> {
    let groups = Vec::from_iter(inodes.chunks(inodes.len().div_ceil(FLUSH_THREADS).max(1)));
    in_parallel(&groups, |group| group.iter().try_for_each(&work)).into_iter().collect()
}
