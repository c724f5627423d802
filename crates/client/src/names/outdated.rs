//! Keeps a program that has waited through a restore from destroying what the restore has brought back.
//!
//! Such a program may believe in saves that are gone, and so remove or replace the only whole checkpoint. The call that waits is seldom
//! the one that destroys: `rm` and `mv` begin with a `stat`. So its thread stays *outdated* for as long as it lives:
//!
//! - It cannot remove, rename, link, shorten or punch an inode from before the restore, nor delete a snapshot.
//! - Once it has been refused a rename it creates nothing, because programs such as `shutil.move` then copy.
//!
//! It can read, append, and save and publish new files. The front end remembers which threads are outdated.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use catena_types::lease_times::LEASE_EXPIRES_AFTER;
use catena_types::{Era, InodeId, Moment};
use catena_wire::meta::{Operation, VolumeId};

use super::walks;
use crate::client::Core;
use crate::inode::Inode;
use crate::session::Session;
use crate::{Client, Error, Result};

/// A restore waits for the leases to run out. A shorter call began after it did, and may be the operator's own.
const MIN_RESTORE_TIME: Duration = LEASE_EXPIRES_AFTER;

catena_os::per_thread! {
    static CURRENT: RefCell<Option<OutdatedThread>> = const { RefCell::new(None) };
}

/// A thread whose call has waited through a restore.
#[derive(Clone)]
pub struct OutdatedThread {
    /// When that call began.
    pub waited_from: Moment,
    may_be_copying: Arc<AtomicBool>,
    /// The volumes whose restores only a predecessor of this client has seen.
    inherited: Arc<[VolumeId]>,
}

impl OutdatedThread {
    /// For a thread that a predecessor of this client has seen wait through the restores of these volumes.
    pub fn inherited(waited_from: Moment, volumes: Arc<[VolumeId]>, may_be_copying: bool) -> Self {
        Self { waited_from, may_be_copying: Arc::new(may_be_copying.into()), inherited: volumes }
    }

    /// Runs `call` for this thread. The changes that it may not make fail with `EIO`.
    pub fn guard<T>(&self, call: impl FnOnce() -> T) -> T {
        let outer = CURRENT.replace(Some(self.clone()));
        let outcome = call();
        CURRENT.set(outer);
        outcome
    }

    /// Call if what may have been a rename has been refused.
    pub fn record_refused_rename(&self) {
        self.may_be_copying.store(true, Ordering::Relaxed);
    }

    /// Whether it has been refused what may have been a rename.
    pub fn may_be_copying(&self) -> bool {
        self.may_be_copying.load(Ordering::Relaxed)
    }

    fn is_outdated_in(&self, session: &Session) -> bool {
        session.was_restored_since(self.waited_from) || self.inherited.contains(&session.volume)
    }

    fn current_in(session: &Session) -> Option<Self> {
        CURRENT.with_borrow(Clone::clone).filter(|it| it.is_outdated_in(session))
    }
}

fn refusal() -> Error {
    Error::io(
        "this program has waited through a restore of the volume, so its last saves may be gone; restart it",
    )
}

/// For each change that is about to be sent to meta.
pub(crate) fn check_operation(session: &Session, operation: &Operation) -> Result<()> {
    let is_refused = OutdatedThread::current_in(session).is_some_and(|thread| match operation {
        Operation::Create { .. } => thread.may_be_copying(),
        Operation::Link { inode, .. } => predates_restore(session, *inode),
        Operation::DeleteSnapshot { .. } => true,
        _ => false,
    });
    if is_refused || is_truncate_that_waited(session, operation) { Err(refusal()) } else { Ok(()) }
}

/// Its thread becomes outdated only when the call ends. Renames and removals are refused after any wait for a restore.
fn is_truncate_that_waited(session: &Session, operation: &Operation) -> bool {
    matches!(operation, Operation::SetAttributes { changes, .. } if changes.size.is_some() && !changes.only_grow)
        && walks::began().is_some_and(|began| session.was_restored_since(began + MIN_RESTORE_TIME))
}

fn predates_restore(session: &Session, inode: InodeId) -> bool {
    Era::of_number(inode.0 - session.volume.inode(0).0) < session.era()
}

impl Core {
    /// Call before an entry is removed or renamed. No inode may be locked.
    pub fn check_may_take_name(
        self: &Arc<Self>,
        parent: InodeId,
        name: &[u8],
        is_rename: bool,
    ) -> Result<()> {
        let session = self.session(VolumeId::of(parent))?;
        let Some(thread) = OutdatedThread::current_in(&session) else { return Ok(()) };
        let inode = self.lookup(parent, name)?.0.id;
        if VolumeId::of(inode) == session.volume && !predates_restore(&session, inode) {
            return Ok(());
        } else if is_rename {
            thread.record_refused_rename();
        }
        Err(refusal())
    }

    /// Call before a file is cut at `offset`, or zeroed from there. No inode may be locked.
    pub fn check_may_erase_from(self: &Arc<Self>, inode: &Arc<Inode>, offset: u64) -> Result<()> {
        let is_guarded = OutdatedThread::current_in(&inode.session).is_some()
            && predates_restore(&inode.session, inode.id);
        if is_guarded && offset < self.status(inode)?.size { Err(refusal()) } else { Ok(()) }
    }
}

impl Client {
    /// Call when any call of a program ends. Returns its thread's new state, if the call has waited through a restore.
    pub fn outdated_by_call(&self, began: Moment) -> Option<OutdatedThread> {
        let earliest_end = began + MIN_RESTORE_TIME;
        let has_waited = Moment::now() > earliest_end
            && self.core.sessions.all().iter().any(|session| session.was_restored_since(earliest_end));
        has_waited.then(|| OutdatedThread {
            waited_from: began,
            may_be_copying: Arc::default(),
            inherited: Arc::default(),
        })
    }

    /// The volumes in which the thread is restricted.
    pub fn volumes_that_outdate(&self, thread: &OutdatedThread) -> Vec<VolumeId> {
        let sessions = self.core.sessions.all();
        sessions
            .iter()
            .filter(|session| thread.is_outdated_in(session))
            .map(|session| session.volume)
            .collect()
    }
}
