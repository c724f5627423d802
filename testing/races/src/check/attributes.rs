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
}

#[derive(Clone)]
/// An atomic change to a file's attributes or locks, or an observation of them.
pub enum Step {
    Chmod(u16),
    Permissions(u16),
    SetTag(u8),
    Tag(Option<u8>),
    Lock { thread: usize, exclusive: bool },
    Refused { exclusive: bool },
    Unlock { thread: usize },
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
            Step::Lock { thread, exclusive } => _ = self.locks.insert(thread, exclusive),
            Step::Refused { exclusive } => return conflicts(exclusive),
            Step::Unlock { thread } => _ = self.locks.remove(&thread),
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
        (&Request::Lock(kind), Answer::Done) => Step::Lock { thread, exclusive: kind == LockKind::Write },
        (&Request::Lock(kind), Answer::Failed(libc::EAGAIN)) => {
            Step::Refused { exclusive: kind == LockKind::Write }
        }
        _ => return None,
    })
}
