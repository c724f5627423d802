//! How the session treats each kind of call: whether it may wait, be abandoned or be refused on its caller's account.

use catena_wire::meta::{self, Operation};

/// A writer relies on the chain table to place its chunks. The calls that answer meta's notices must not wait for the table, because other
/// hosts wait for them.
pub fn needs_table(operation: &Operation) -> bool {
    use Operation::*;
    use meta::Want::{Name, Read, Status, StatusIfHeard};
    !matches!(
        operation,
        Release
            | Lock { .. }
            | TestLock { .. }
            | ConfirmLocks { .. }
            | ConfirmSize { .. }
            | ReportSize { .. }
            | ReportOpens { .. }
            | Acquire { want: Name | Read | Status | StatusIfHeard, .. }
    )
}

/// Whether the call makes the change that a program has asked for, so that a lost lock or a changed path must stop it.
/// There is no default, because a change that is left out here can destroy the data of the lock's next holder.
pub fn is_programs_change(operation: &Operation) -> bool {
    use Operation::*;
    match operation {
        Create { .. }
        | Link { .. }
        | Remove { .. }
        | Rename { .. }
        | Graft { .. }
        | SetAttributes { .. }
        | SetXattr { .. }
        | RemoveXattr { .. }
        | Reserve { .. }
        | Append { .. }
        | OrderAppend { .. }
        | OrderDirectAppend { .. }
        | CreateSnapshot { .. }
        | DeleteSnapshot { .. }
        | RestoreFile { .. }
        | SetSchedule { .. }
        | Preallocate { .. }
        | Deallocate { .. } => true,
        // These finish a change that has passed the check, or a sync.
        Commit(_)
        | Propose { .. }
        | FinishWrite { .. }
        | Publish(_)
        | PlaceDirectAppend { .. }
        | ClearDroppedWrites { .. } => false,
        // These only read, or manage the session, its leases and its locks.
        Release
        | ReportSize { .. }
        | Leave
        | Lookup { .. }
        | LookupWithPrefetch { .. }
        | Acquire { .. }
        | Locate { .. }
        | CheckNames { .. }
        | List { .. }
        | GetXattr { .. }
        | ListXattrs { .. }
        | RequestQuota { .. }
        | LeaseRange { .. }
        | AwaitAppends { .. }
        | Lock { .. }
        | TestLock { .. }
        | ListSnapshots { .. }
        | ListViews { .. }
        | ListSchedules { .. }
        | AwaitFence { .. }
        | Sync { .. }
        | ResumeWriting { .. }
        | ConfirmLocks { .. }
        | CheckReadersWait { .. }
        | SetAppender { .. }
        | FollowSize { .. }
        | AnnounceSize { .. }
        | ConfirmSize { .. }
        | SetWriter { .. }
        | Open { .. }
        | ReportOpens { .. }
        | ReportMapping { .. }
        | ReportRefusedWrite { .. }
        | ReportRewrites { .. }
        | WatchRefusedWrite { .. }
        | CheckLosses { .. }
        | ListLosses { .. }
        | CheckDoubts { .. }
        | TrimTail { .. }
        | AwaitFollowers { .. }
        | ListOmissions { .. } => false,
    }
}

/// The changes among these may wait for as long as a chain is down, and withdrawing one leaves no client state half
/// changed.
pub fn may_interrupt(operation: &Operation) -> bool {
    use Operation::*;
    changes_nothing(operation)
        || matches!(
            operation,
            Append { .. }
                | OrderAppend { .. }
                | OrderDirectAppend { .. }
                | SetAttributes { .. }
                | Preallocate { .. }
                | Deallocate { .. }
                | Rename { .. }
                | Link { .. }
                | ClearDroppedWrites { .. }
        )
}

/// Whether the call may be abandoned, because a late copy of it can do no harm.
pub fn changes_nothing(operation: &Operation) -> bool {
    use Operation::*;
    matches!(
        operation,
        Lookup { .. }
            | LookupWithPrefetch { .. }
            | ListViews { .. }
            | Acquire { .. }
            | Locate { .. }
            | RequestQuota { .. }
            | List { .. }
            | CheckNames { .. }
            | CheckReadersWait { .. }
            | ReportMapping { .. }
            | ReportRefusedWrite { .. }
            | ReportRewrites { .. }
            | WatchRefusedWrite { .. }
            | CheckLosses { .. }
            | ListLosses { .. }
            | GetXattr { .. }
            | ListXattrs { .. }
            | TestLock { .. }
            | AwaitAppends { .. }
            | AwaitFence { .. }
            | Sync { .. }
            | CheckDoubts { .. }
            | TrimTail { .. }
            | ListOmissions { .. }
            | SetAppender { .. }
            | SetWriter { .. }
            | Open { .. }
            | ResumeWriting { .. }
            | FollowSize { .. }
            | AnnounceSize { .. }
            | AwaitFollowers { .. }
    )
}

/// Whether the call publishes or removes data. A program decides that from what it has saved, which a restore may have undone.
pub fn relies_on_earlier_saves(operation: &Operation) -> bool {
    use Operation::*;
    matches!(operation, Rename { .. } | Link { .. } | Remove { .. } | DeleteSnapshot { .. })
}
