//! Deliberate protocol bugs, which show that the simulator's checks can fail.
//!
//! The switch exists only with the `sabotage` feature *and* debug assertions. Cargo unifies features across
//! a workspace, so the feature alone would not keep it out of a release. In any other build
//! [`Bug::is_on`] is the constant `false`, and the code that it guards is compiled away.

macro_rules! bugs {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// A planted bug. Each variant describes the wrong behaviour that it switches on.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Bug {
            $($(#[$doc])* $name,)*
        }

        impl Bug {
    /// Those that a test of a chain, of the planner or of a volume plants for itself.
    pub const FOR_MODEL_TESTS: &[Self] = &[Self::AppendOvertakesFollowers, Self::UnsavedSizeTold, Self::AppendOvertakesClaims, Self::StagedFenceIgnored, Self::SharedLocksOvertake, Self::SharedLocksPauseForEver, Self::SilentChainTakenForStopped, Self::LastPromisesNotAwaited, Self::SpentRoomForgotten, Self::RoomOfferedTwice, Self::FreeSpaceSummed, Self::RepairTakesReserve, Self::OutageUnderstated];

            pub const ALL: &[Self] = &[$(Self::$name,)*];
        }
    };
}

bugs! {
    /// A replica serves whenever the client's chain version matches its own.
    NoLeaseCheck,
    /// The head acknowledges once its own copy is durable.
    EarlyAcknowledgement,
    /// A commit passes a member whose copy is not yet durable.
    CommitBeforeSync,
    /// A retry is taken for a new write.
    NoDuplicateCheck,
    /// The head ignores a file's fence.
    NoFenceCheck,
    /// A fence whose commit a power cut has lost does not rule out the writes that only heirs have staged.
    StagedFenceIgnored,
    /// A new head numbers its writes as the first head did.
    ReusedVersion,
    /// A dirty read is answered with the local committed version.
    DirtyReadWithoutQuery,
    /// A read uses the answer to a query that was sent before it arrived.
    SharedStaleQuery,
    /// A version that is found staged after a restart counts as committed nowhere.
    CleanAfterRestart,
    /// A returning replica keeps versions that nobody else may have seen.
    UncertainVersionKept,
    /// A joiner applies a partial write to whatever it has.
    PatchWithoutBase,
    /// A joiner takes a live write while an older copy is on its way.
    CopyOvertakesWrite,
    /// The only member commits while the chain has heirs.
    CommitDespiteHeirs,
    /// A joiner becomes a member after its background pass, without ever taking live writes.
    EarlyPromotion,
    /// A chain's members change places while writes are on their way.
    ReorderUnderWrites,
    /// A replica's report counts whatever chain version it names.
    LateReportBelieved,
    /// A silent member is evicted while its lease may still run.
    EvictionWithinLease,
    /// A new manager does not wait out the leases that its predecessor granted.
    InheritedLeasesIgnored,
    /// A member serves on the promise of any one peer.
    OnePromiseSuffices,
    /// A replica applies a version without a member that has its promise.
    PromisedMemberLeftOut,
    /// A replica that has given a promise lets a drive join that has given none.
    JoinDespitePromise,
    /// A replica gives promises at a version that it has left.
    PromiseAtEarlierVersion,
    /// A replica takes every clock to run at its own rate, when it keeps a promise.
    PromiseIgnoresDrift,
    /// A restarted replica becomes the head while its earlier promises last.
    RestartEndsPromises,
    /// A restarted replica takes a version from a peer before the manager has sent one.
    FirstVersionFromPeer,
    /// A replica that defers a version uses that version's lease for the one before.
    GrantCoversEarlierVersion,
    /// A replica gives promises although the manager renews its lease, and so delays an eviction.
    PromiseDespiteGrants,
    /// A referee extends a host's leases although meta has revoked its token.
    RevokedTokenExtended,
    /// A referee tells meta that a token's extensions have ended as soon as it is revoked.
    LastExtensionNotAwaited,
    /// A member that has just joined tells meta so, although it knows nothing of the latest extensions.
    NewRefereeBelieved,
    /// A host whose lease has ended takes an extension from members that may never have heard of its expiry.
    NewRefereesAfterGap,
    /// The operator may replace or abandon a chain whose members are only silent.
    SilentChainTakenForStopped,
    /// That order is carried out as soon as one member has stopped.
    LastPromisesNotAwaited,
    /// A manager times its leases from the present, however late its renewals are.
    LeaseOutrunsRenewals,
    /// A leader keeps its term although its users reach only a standby.
    BidsIgnored,
    /// A leader yields to any bid, however many of its own users cannot reach the bidder.
    OwnUsersUncounted,
    /// A standby takes the leader's nomination of an earlier term for one of the current term.
    OldNominationAccepted,
    /// The manager takes every clock to run at its own rate.
    NoDriftAllowance,
    /// A restarted server keeps its place in its chains.
    RestartUnnoticed,
    /// A drive that comes back as an old copy is relied on.
    OldCopyTrusted,
    /// The first holder back from an outage overwrites the others, though it may be a copy too recent to recognise.
    RecentCopyTrusted,
    /// The first holder back from an outage serves reads alone, though it cannot prove that it is current.
    LoneSurvivorTrusted,
    /// A chain resumes once two holders agree, though neither can prove that it is current.
    TwoUnprovenTrusted,
    /// A holder vouches for an outage by having lost nothing since it rejoined after that outage.
    LateProofAccepted,
    /// An heir that was dropped counts for no more than a member that was evicted long ago.
    DroppedHeirForgotten,
    /// So does an old copy, even if no better one is left.
    OldCopyForgotten,
    /// A chain that resumes from a copy that may be behind gets an ordinary version, so clients ask meta nothing.
    RollbackUnannounced,
    /// A drive that has gone back in time counts as current until it left its chain.
    OldCopyCurrentUntilEviction,
    /// A rollback is undone once the chain stops waiting for the missing copies, whether or not it has merged them.
    RollbackUndoneUnmerged,
    /// A chain waits to compare a replica for as long as that has no room for what it lacks.
    FullReplicaAwaited,
    /// After an outage, a drive that hangs counts as one that is up.
    HungHolderAwaited,
    /// `catena abandon` erases a chain that has a former holder up.
    FormerHolderAbandoned,
    /// A chain's other copies are discarded although its members lack a block.
    LastGoodBlockDiscarded,
    /// A chain's only member commits its orphans without reading them.
    OrphanCommittedUnread,
    /// A damaged orphan is committed or dropped while a holder has yet to answer.
    OrphanJudgedWithoutHolder,
    /// A damaged orphan is dropped because some drive lacks it, although that drive may have missed writes.
    OrphanDroppedOnAnyWord,
    /// An append returns once the followers have the records before it.
    AppendOvertakesFollowers,
    /// A new leader takes an append for announced before every session has said what it follows.
    AppendOvertakesClaims,
    /// A follower is given a size that a failover may take back.
    UnsavedSizeTold,
    /// A block's check is linear, as a CRC is.
    LinearCheck,
    /// A block's check does not depend on its chunk and its number.
    UnboundCheck,
    /// A drive stores the new checks before its format level allows them.
    NewChecksTooEarly,
    /// The log's pages are reused after a checkpoint that the index had no room for.
    LogFreedBeforeIndex,
    /// A drive on a full file system refuses to cancel or fence a write.
    NoRoomToFence,
    /// A member that was evicted while writes went on may take its chain over.
    EvictedTakesOver,
    /// A hung member stays in a chain that has only one other.
    StalledMemberKept,
    /// A joiner stays, whatever the verdict on its drive or its link.
    FaultyJoinerKept,
    /// A chain waits for a faulty member as long as it would for a dead one.
    FaultyPartAwaited,
    /// A faulty part returns to its chains after a while, though it has passed no trial.
    ReadmittedWithoutTrial,
    /// A probe is compared with a fixed speed, and not with other parts at the same moment.
    TrialWithoutControls,
    /// Only its speed counts against a link, and not the packets that it loses.
    LossIgnored,
    /// A link's packet loss is compared with a fixed share, and not with other links.
    LossWithoutPeers,
    /// A link that loses packets is taken out even though it carries more than its peers.
    FullLinkBlamed,
    /// A reader takes the answer of a fetch that was already out when it arrived.
    EarlierFetchJoined,
    /// A fetch that was given up counts as having found the cached copy current.
    FailedFetchValidates,
    /// A cached copy is kept after a fetch has found its chunk deleted.
    DeletedCopyKept,
    /// A new chunk is bound to the first chain that was tried, whichever acknowledged it.
    HedgeCreditedToStripe,
    /// A commit does not report the copies that a hedged write left on other chains.
    LoserUnreported,
    /// The chains of a round of hedged writes in which none succeeded are not reported as possibly holding a copy.
    EarlierRoundForgotten,
    /// A chunk is sent again while its chain is still being chosen.
    OverwriteOvertakesRace,
    /// A commit is sealed while chunks are still on their way.
    SizeBeforeChunks,
    /// An owner moves a chunk that it placed itself to another chain.
    MovedWithinEpoch,
    /// A sweep takes the chunks that an owner has yet to commit for garbage.
    UnpublishedSwept,
    /// Meta gives the ranges of cancelled appends to other records, without fencing their writers.
    CancelledAppendsUnfenced,
    /// Meta takes a writer's report that it has given up on a record for a report that the record is written.
    UnwrittenAppendPublished,
    /// Meta tells a shared file's size, or appends to it, without recalling the range leases that reach past its end.
    SizeIgnoresRangeLeases,
    /// Meta tells a reader that a chunk is a hole, without recalling the range lease on it.
    ReadIgnoresRangeLeases,
    /// Meta leases a hole that one of its own jobs is filling.
    LeasedWhileCreated,
    /// Meta fences only the end of a file whose lost writer was allowed to write in place.
    OverwriterTakenForAppender,
    /// Shared locks are granted although an exclusive one is waiting.
    SharedLocksOvertake,
    /// Shared locks wait for as long as an exclusive one does, although its holders may be waiting for them.
    SharedLocksPauseForEver,
    /// A meta leader that hears nobody takes expired sessions' leases for its own repairs and appends.
    LeaseTakenDuringIsolation,
    /// Meta counts a client as silent while the client's renewal waits in meta's inbox.
    BacklogTakenForSilence,
    /// Meta promises room again as soon as it has been written, before the drives have been measured anew.
    SpentRoomForgotten,
    /// The manager offers every volume all the room.
    RoomOfferedTwice,
    /// The free space is the sum over the drives, although a chain is full once one of its drives is.
    FreeSpaceSummed,
    /// A repair may fill its drive, although the chain has two copies.
    RepairTakesReserve,
    /// The status counts a chain that withholds reads as read-only.
    OutageUnderstated,
    /// Meta does not record where a file's write epoch ended.
    LastWriteUnrecorded,
    /// A file that is being written during a rollback counts as last written in the write epoch before.
    OpenEpochUndoubted,
    /// Meta judges a chunk before it has learnt of its chain's last rollback.
    VerdictBeforeRollback,
    /// A restored file shows what was written over it after the backup.
    OverwriteSinceBackupServed,
    /// After a merge, a restored file shows what was written over it by a writer that was at work during the backup.
    MergedOpenWriteServed,
    /// Meta judges a restored chunk before it has surveyed a merge.
    VerdictBeforeSurvey,
    /// A file with a gap still counts as dense, so that the gap reads as lost.
    SparseFileTakenForDense,
    /// A file that has been overwritten still counts as append-only, so that its whole chunks pass for intact.
    OverwriteTakenForAppend,
    /// The bytes that a dense file's chunk has lost are taken for zeros.
    ShortChunkPadded,
    /// A drive vouches for writes that may still be in its cache.
    SettledAtOnce,
    /// A chunk that has grown again after a cut still counts as only cut.
    RegrowthUnrecorded,
    /// Meta releases a change without its witnesses once it has waited for a while.
    WitnessesGivenUpOn,
    /// Meta releases a change when one witness too few has recorded it.
    TooFewWitnessesRecord,
    /// Meta leads after a restart of its store when it has heard one witness too few.
    TooFewWitnessesHeard,
    /// New witnesses take over before the former ones have recorded that.
    FormerWitnessesNotTold,
    /// The former witnesses are let go with a position from before the change.
    WitnessesChangedWithoutCommit,
    /// A witness that is down counts as one that can never return.
    AbsentWitnessTakenForGone,
    /// A new leader answers from a change that its predecessor's witnesses never had.
    InheritedChangeUnwitnessed,
    /// A leader that was frozen answers again without asking the witnesses.
    LapseIgnored,
    /// Such a leader replaces the witnesses that it cannot hear.
    UnheardWitnessesReplaced,
    /// Two witnesses that were absent vouch for the store without the third.
    AbsentWitnessVouches,
    /// A dead witness is not replaced.
    SilentWitnessKept,
    /// Witnesses that are lost for good while they take over from others are not replaced.
    LostNomineesKept,
    /// Witnesses are chosen without regard to failure domains.
    WitnessesShareADomain,
    /// The collector frees a chunk that a snapshot needs.
    SnapshotChunkFreed,
    /// Meta takes no chunk for frozen, so a snapshot's chunks are overwritten in place.
    FrozenChunkPatched,
}

impl Bug {
    /// Those that the checks of snapshots on a real cluster must catch.
    pub const FOR_CHAOS: &[Self] = &[Self::SnapshotChunkFreed, Self::FrozenChunkPatched];

    /// Those that the simulation of meta's witnesses must catch, and `catena-sim` need not.
    pub const FOR_WITNESS_SIMULATION: &[Self] = &[
        Self::WitnessesGivenUpOn,
        Self::TooFewWitnessesRecord,
        Self::TooFewWitnessesHeard,
        Self::FormerWitnessesNotTold,
        Self::WitnessesChangedWithoutCommit,
        Self::AbsentWitnessTakenForGone,
        Self::InheritedChangeUnwitnessed,
        Self::LapseIgnored,
        Self::AbsentWitnessVouches,
        Self::UnheardWitnessesReplaced,
        Self::SilentWitnessKept,
        Self::LostNomineesKept,
        Self::WitnessesShareADomain,
    ];

    /// Those that `catena-sim` must catch in its seeds with an outage.
    pub const FOR_OUTAGES: &[Self] = &[
        Self::TwoUnprovenTrusted,
        Self::LateProofAccepted,
        Self::DroppedHeirForgotten,
        Self::OldCopyForgotten,
    ];

    /// Those that `catena-sim` must catch in its seeds in which a fault outlasts the outage.
    pub const FOR_AFTERMATHS: &[Self] =
        &[Self::FullReplicaAwaited, Self::HungHolderAwaited, Self::FormerHolderAbandoned];

    /// Those that `catena-sim` must catch in its seeds in which servers lose the managers.
    pub const FOR_PROMISES: &[Self] = &[
        Self::OnePromiseSuffices,
        Self::PromisedMemberLeftOut,
        Self::PromiseAtEarlierVersion,
        Self::PromiseDespiteGrants,
    ];

    /// Those that the exhaustive search of leases in `catena-sim` must catch.
    pub const FOR_LEASE_SEARCH: &[Self] = &[
        Self::OnePromiseSuffices,
        Self::PromisedMemberLeftOut,
        Self::JoinDespitePromise,
        Self::PromiseAtEarlierVersion,
        Self::PromiseIgnoresDrift,
        Self::RestartEndsPromises,
        Self::FirstVersionFromPeer,
        Self::GrantCoversEarlierVersion,
    ];

    /// Those that its exhaustive search of extensions must catch.
    pub const FOR_EXTENSION_SEARCH: &[Self] = &[
        Self::RevokedTokenExtended,
        Self::LastExtensionNotAwaited,
        Self::NewRefereeBelieved,
        Self::NewRefereesAfterGap,
    ];

    /// Those that `catena-sim` must catch in its seeds with settled files.
    pub const FOR_SETTLING: &[Self] = &[Self::SettledAtOnce];

    /// Those that `catena-sim` must catch in its seeds with a corrupt block.
    pub const FOR_CORRUPTION: &[Self] = &[Self::LastGoodBlockDiscarded];

    /// Those that the model of damaged orphans in `catena-chain` must catch.
    pub const FOR_ORPHAN_MODEL: &[Self] =
        &[Self::OrphanCommittedUnread, Self::OrphanJudgedWithoutHolder, Self::OrphanDroppedOnAnyWord];

    /// Those that the tests of `catena-chunks` must catch.
    pub const FOR_DRIVE_MODEL: &[Self] = &[
        Self::LinearCheck,
        Self::UnboundCheck,
        Self::NewChecksTooEarly,
        Self::LogFreedBeforeIndex,
        Self::NoRoomToFence,
    ];

    /// Those that `catena-sim` must catch in its seeds in which chains resume from older copies.
    pub const FOR_ROLLBACKS: &[Self] =
        &[Self::RollbackUnannounced, Self::OldCopyCurrentUntilEviction, Self::RollbackUndoneUnmerged];

    /// Those that meta's own simulation must catch in its seeds with rollbacks and restores.
    pub const FOR_DOUBTS: &[Self] = &[
        Self::LastWriteUnrecorded,
        Self::OpenEpochUndoubted,
        Self::VerdictBeforeRollback,
        Self::OverwriteSinceBackupServed,
        Self::MergedOpenWriteServed,
        Self::VerdictBeforeSurvey,
        Self::SparseFileTakenForDense,
        Self::OverwriteTakenForAppend,
        Self::ShortChunkPadded,
        Self::RegrowthUnrecorded,
    ];

    /// Those that meta's own simulation must catch. `catena-sim` must catch all but these and those for chaos.
    pub const FOR_META_SIMULATION: &[Self] = &[
        Self::CancelledAppendsUnfenced,
        Self::UnwrittenAppendPublished,
        Self::SizeIgnoresRangeLeases,
        Self::ReadIgnoresRangeLeases,
        Self::LeasedWhileCreated,
        Self::OverwriterTakenForAppender,
        Self::LeaseTakenDuringIsolation,
        Self::BacklogTakenForSilence,
    ];
}

#[cfg(all(feature = "sabotage", debug_assertions))]
thread_local!(static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) });

/// The bug that the variable `CATENA_PLANTED_BUG` names, which is on in every thread. A lab's nodes inherit the variable.
// Shows that chaos can fail: the two bugs gave 49 and 13 violations in 8 s. Unset because they destroy data.
// Set it only to check the snapshots workload. See journal/snapshot-chaos.md.
#[cfg(all(feature = "sabotage", debug_assertions))]
static PLANTED_IN_PROCESS: std::sync::LazyLock<Option<Bug>> = std::sync::LazyLock::new(|| {
    let name = std::env::var("CATENA_PLANTED_BUG").ok()?;
    Some(*Bug::FOR_CHAOS.iter().find(|bug| format!("{bug:?}") == name).expect("the bug is one for chaos"))
});

#[cfg(all(feature = "sabotage", debug_assertions))]
impl Bug {
    pub fn is_on(self) -> bool {
        PLANTED.get() == Some(self) || *PLANTED_IN_PROCESS == Some(self)
    }

    /// Switches the bug on for the rest of this thread's life.
    pub fn plant(self) {
        PLANTED.set(Some(self));
    }
}

#[cfg(not(all(feature = "sabotage", debug_assertions)))]
impl Bug {
    #[inline]
    pub const fn is_on(self) -> bool {
        false
    }
}

/// Whether the state machines check their invariants after each step. A planted bug must be caught by its effects, and a
/// fuzzer's input may describe any state.
#[inline]
pub fn checks_invariants() -> bool {
    #[cfg(all(feature = "sabotage", debug_assertions))]
    if PLANTED.get().is_some() {
        return false;
    }
    cfg!(all(debug_assertions, not(fuzzing)))
}

#[cfg(not(debug_assertions))]
const _: () = assert!(!Bug::NoLeaseCheck.is_on(), "a release build must have no switch");
