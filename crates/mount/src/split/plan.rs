//! Decides what becomes of a write's request that may be a part, and of the parts that follow it. No I/O is done here.
//!
//! Invariants:
//! - A request that may follow a failed part fails too.
//! - A request that may follow a part of an append replaces no bytes, and is not appended alone.
//! - An asynchronous append is stored only once the kernel has sent all of it.

use catena_client::WriteKind;
use rustix::io::Errno;

use super::submission::Submission;
use super::unfinished::Fate;
use crate::kernel::refusals::Place;

/// What a look at the caller has shown. See [`Seen`](super::callers::Seen).
#[derive(Clone, Copy, Debug)]
pub enum Caller {
    /// The kernel may have cut the call short.
    Killed,
    InWholeCall,
    InSplitCall {
        is_append: bool,
    },
    NotFound(Submission),
}

#[derive(Clone, Copy, Debug)]
pub struct Facts {
    pub caller: Caller,
    /// The fate of the request that this one may follow.
    pub earlier: Option<Fate>,
    /// Its flags or its offset are those of an append.
    pub may_be_append: bool,
    /// Its first bytes have been written with the parts before it, as those of a plain write.
    pub is_begun: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plan {
    /// Serve the call that was found.
    Serve,
    /// Write all the parts that have come, at their offsets.
    Overwrite,
    /// The same, but they may be an append.
    Join,
    /// The same, but only if the file ends where they begin. Otherwise they fail with this error.
    Extend(Errno),
    /// Look again, and fail if that takes too long.
    Wait,
    Fail(Errno),
}

/// `place` and `kind`, which is what the caller shows of this request, are slow to find out.
pub fn plan(facts: Facts, place: impl Fn() -> Place, kind: impl Fn() -> WriteKind) -> Plan {
    let continues =
        facts.earlier == Some(Fate::Stored) && matches!(place(), Place::PastSize | Place::Elsewhere);
    let submission = match facts.caller {
        Caller::Killed => return Plan::Fail(Errno::INTR),
        Caller::NotFound(Submission::Pinning) => return Plan::Fail(Errno::IO),
        _ if facts.is_begun => return Plan::Overwrite,
        Caller::InSplitCall { is_append: true } if continues => return Plan::Extend(Errno::IO),
        Caller::InWholeCall | Caller::InSplitCall { .. } => return Plan::Serve,
        Caller::NotFound(submission) => submission,
    };
    match (submission, facts.earlier) {
        (Submission::Pinning, _) | (_, Some(Fate::Failed)) => Plan::Fail(Errno::IO),
        (_, Some(Fate::Refused)) if kind() != WriteKind::Offset => Plan::Fail(Errno::INTR),
        _ if continues => match kind() {
            WriteKind::Offset => Plan::Overwrite,
            WriteKind::Append => Plan::Extend(Errno::IO),
            WriteKind::Unknown => Plan::Extend(Errno::INTR),
        },
        _ if !facts.may_be_append => Plan::Overwrite,
        (Submission::AppendsPartByPart, _) => Plan::Fail(Errno::MSGSIZE),
        (Submission::Finished | Submission::Hidden, _) => Plan::Join,
        // The kernel keeps the caller of a write that extends its size, so that caller is still submitting.
        (Submission::Busy, _) if place() == Place::AtSize => Plan::Wait,
        (Submission::Busy | Submission::QueueFull, _) => match kind() {
            WriteKind::Offset => Plan::Overwrite,
            WriteKind::Unknown if submission == Submission::Busy => Plan::Join,
            _ => Plan::Wait,
        },
    }
}

#[cfg(test)]
mod tests {
    use Caller::{InSplitCall, InWholeCall, Killed, NotFound};
    use Fate::{Failed, Refused, Stored};
    use Place::{AtPassedSize, AtSize, Elsewhere, PastSize};
    use Plan::{Extend, Fail, Join, Overwrite, Serve, Wait};
    use Submission::{AppendsPartByPart, Busy, Finished, Hidden, Pinning, QueueFull};
    use WriteKind::{Append, Offset, Unknown};

    use super::*;

    #[test]
    fn a_split_write_has_one_outcome() {
        for case @ (caller, earlier, place, kind, expected) in [
            (Killed, None, Elsewhere, Offset, Fail(Errno::INTR)),
            (InWholeCall, Some(Failed), AtSize, Append, Serve),
            (InSplitCall { is_append: true }, Some(Stored), AtSize, Append, Serve),
            (InSplitCall { is_append: true }, Some(Stored), PastSize, Append, Extend(Errno::IO)),
            (NotFound(Finished), None, AtSize, Unknown, Join),
            (NotFound(Finished), None, PastSize, Unknown, Overwrite),
            (NotFound(Finished), Some(Failed), Elsewhere, Offset, Fail(Errno::IO)),
            (NotFound(Finished), Some(Failed), AtSize, Append, Fail(Errno::IO)),
            (NotFound(Finished), Some(Refused), Elsewhere, Unknown, Fail(Errno::INTR)),
            (NotFound(Finished), Some(Refused), Elsewhere, Offset, Overwrite),
            (NotFound(Hidden), None, AtSize, Append, Join),
            (NotFound(Hidden), Some(Stored), AtSize, Append, Join),
            (NotFound(Hidden), Some(Stored), PastSize, Append, Extend(Errno::IO)),
            (NotFound(Hidden), Some(Stored), Elsewhere, Unknown, Extend(Errno::INTR)),
            (NotFound(Hidden), Some(Stored), PastSize, Offset, Overwrite),
            (NotFound(Pinning), None, Elsewhere, Offset, Fail(Errno::IO)),
            (NotFound(AppendsPartByPart), None, AtSize, Append, Fail(Errno::MSGSIZE)),
            (NotFound(QueueFull), None, AtSize, Unknown, Wait),
            (NotFound(QueueFull), None, AtSize, Offset, Overwrite),
            (NotFound(Busy), None, AtSize, Unknown, Wait),
            (NotFound(Busy), None, AtPassedSize, Append, Wait),
            (NotFound(Busy), None, AtPassedSize, Unknown, Join),
            (NotFound(Busy), None, Elsewhere, Unknown, Overwrite),
        ] {
            let facts = Facts {
                caller,
                earlier,
                may_be_append: matches!(place, AtSize | AtPassedSize),
                is_begun: false,
            };
            assert_eq!(plan(facts, || place, || kind), expected, "{case:?}");
            let begun = plan(Facts { is_begun: true, ..facts }, || place, || kind);
            assert_eq!(
                begun,
                if matches!(caller, Killed | NotFound(Pinning)) { expected } else { Overwrite }
            );
        }
    }
}
