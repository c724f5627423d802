//! The rest of one file's state: its permissions, an extended attribute, and who has it locked.

use std::collections::BTreeMap;

use catena_client::LockKind;

use crate::history::{Answer, Call, PERMISSIONS, Request};
use catena_harness::linearizability::Model;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
/// The sequential model of a file's attributes and locks.
pub struct Attributes {
    permissions: Option<u16>,
    tag: Option<u8>,
    /// By thread: whether its lock is exclusive.
    locks: BTreeMap<usize, bool>,
    /// The same, for hosts whose leases may have run out. Any request may take these locks away.
    losable_locks: BTreeMap<usize, bool>,
}

#[derive(Clone)]
/// An atomic change to a file's attributes or locks, or an observation of them.
pub enum Step {
    Chmod(u16),
    Permissions(u16),
    SetTag(u8),
    Tag(Option<u8>),
    Lock {
        thread: usize,
        exclusive: bool,
        is_losable: bool,
    },
    /// A host that may expire was refused, perhaps only after it had been granted the lock and had lost it.
    LockUnheard {
        thread: usize,
        exclusive: bool,
    },
    Refused {
        exclusive: bool,
    },
    Unlock {
        thread: usize,
    },
}

impl Model for Attributes {
    type Step = Step;

    fn apply(&mut self, step: &Step) -> bool {
        let conflicts = |exclusive| self.locks.values().any(|&other| other || exclusive);
        match *step {
            Step::Chmod(permissions) => self.permissions = Some(permissions),
            Step::Permissions(seen) => return seen == self.permissions.unwrap_or(PERMISSIONS),
            Step::SetTag(tag) => self.tag = Some(tag),
            Step::Tag(seen) => return seen == self.tag,
            Step::Lock { exclusive, .. } if conflicts(exclusive) => return false,
            Step::Lock { thread, exclusive, is_losable } => {
                self.losable_locks.retain(|_, other| !(*other || exclusive));
                if is_losable { &mut self.losable_locks } else { &mut self.locks }.insert(thread, exclusive);
            }
            Step::LockUnheard { thread, exclusive } => _ = self.losable_locks.insert(thread, exclusive),
            Step::Refused { exclusive } => {
                return conflicts(exclusive) || self.losable_locks.values().any(|&other| other || exclusive);
            }
            Step::Unlock { thread } => _ = self.locks.remove(&thread).or(self.losable_locks.remove(&thread)),
        }
        true
    }

    fn only_looks(step: &Step) -> bool {
        matches!(step, Step::Permissions(_) | Step::Tag(_) | Step::Refused { .. })
    }
}

pub fn step(call: &Call, answer: &Answer) -> Option<Step> {
    let thread = call.thread;
    Some(match (&call.request, answer) {
        (&Request::Chmod(permissions), Answer::Done) => Step::Chmod(permissions),
        (_, &Answer::Status { permissions, .. }) => Step::Permissions(permissions),
        (&Request::SetTag(tag), Answer::Done) => Step::SetTag(tag),
        (Request::GetTag, &Answer::Tag(tag)) => Step::Tag(Some(tag)),
        (Request::GetTag, Answer::Failed(libc::ENODATA)) => Step::Tag(None),
        (Request::Lock(LockKind::Unlock), Answer::Done) => Step::Unlock { thread },
        (&Request::Lock(kind), Answer::Done) => {
            Step::Lock { thread, exclusive: kind == LockKind::Write, is_losable: call.may_expire() }
        }
        (&Request::Lock(kind), Answer::Failed(libc::EAGAIN)) if call.may_expire() => {
            Step::LockUnheard { thread, exclusive: kind == LockKind::Write }
        }
        (&Request::Lock(kind), Answer::Failed(libc::EAGAIN)) => {
            Step::Refused { exclusive: kind == LockKind::Write }
        }
        _ => return None,
    })
}
