//! Releases, and the format level that lets two of them share a cluster.
//!
//! A cluster has one [`FormatLevel`], which the manager stores. No node writes a format or uses a [`Feature`] of a
//! higher level, so the previous release can take its place again. The operator raises the level by *finalising* an
//! upgrade, once every node runs a release that knows the new level.
//!
//! To add a stored format, or a feature that the previous release would get wrong:
//! 1. Raise [`FormatLevel::NEWEST`], unless it has been raised since the last release.
//! 2. Add a variant to [`Feature`], with that level.
//! 3. Ask [`FormatLevel::allows`] before each use. Meta asks `Tree::format_level`, a storage server asks
//!    `Drive::format_level`, and a client asks `ChunkClient::format_level`.
//!
//! Invariants:
//! - A level never falls. A node may learn of a new level seconds late, and then only uses less than it could.
//! - A store or a drive records a level before it holds anything that needs that level.
//! - Code that *reads* a format never asks: another node may have learnt of the level first.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Gate;

/// The stored formats and features that a cluster may use. Each level includes those below it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FormatLevel(pub u16);

/// Something that stays off until the cluster has reached its [level](Feature::level).
// Each variant says what it gains; that was not measured. After an upgrade, the new ones are off so that the
// previous release can still take over. Run `catena upgrade finalise` once every node is upgraded and you
// will not roll back. See journal/format-levels.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// Meta stores where each file's last gap ends, so that a new leader still knows.
    StoredGaps,
    /// Each block has one 64-bit [check](crate::Check). An earlier release knows only CRC-32C.
    Xxh3Checks,
    /// Snapshots. An earlier release cannot read their records, and would overwrite their chunks.
    Snapshots,
    /// Meta records the bytes of a chunk that a restore found lost. An earlier release would read them as zeros.
    LostRanges,
    /// Meta records the replaced chunks that it keeps for backups.
    ChunksKeptForBackups,
    /// Meta stores which owners have unsynced writes and which files have lost some, so that a new leader still knows.
    StoredSyncStates,
    /// Meta stores how long a session has been silent, so that a new leader does not wait a whole lease for it again.
    StoredSilences,
    /// Meta stores how much a volume held when its quota was set, so that its chunks can be limited too.
    ChunkLimits,
    /// Meta stores the space that `fallocate` has set aside.
    Preallocations,
    /// A file whose dirty tail cannot be trimmed may have an owner. An earlier client would grow it over those bytes.
    OwnedDirtyTails,
    /// Meta may grant a file with a dirty tail that it could trim. An earlier client cannot ask for the trim.
    DeferredTrims,
    /// The manager records rollbacks, and meta when each file was last written, so that bytes which may be old give an
    /// error. An earlier client would read them.
    Doubts,
    /// Meta stores which drives witness its log. An earlier release would record its positions on others.
    NamedWitnesses,
    /// Each value in the stores of the manager and of meta has a checksum. An earlier release cannot read such a value.
    StoreChecksums,
    /// Meta keeps for backups the chunks of a file that a rename has replaced, and records which files a restore found lost.
    RestoreRecords,
    /// The manager stores which volumes an operator has told it to forget.
    ForgottenVolumes,
    /// Every drive has a list of its lost chunks, even if that is empty, so a missing list is damage.
    LostListsRequired,
    /// The manager stores in which drive incarnation a former holder was a holder. An earlier release would misread that.
    DatedFormerHolders,
    /// The manager stores which versions a trusted chain had skipped, so that a drive which returns with one of them is kept.
    SkippedVersions,
    /// A chain may have a prevailing joiner. An earlier release cannot read such a chain.
    PrevailingJoiners,
    /// A chain's version tells a restore's announcement from a rollback. An earlier manager would use such a version for either.
    MarkedAnnouncements,
    /// The manager stores each volume's preallocated bytes, so that its successor counts those of a volume that is down.
    StoredClaims,
    /// Meta stores which locked files are shared memory, and which of those have lost stores, so that their users get an error.
    LockedMappings,
    /// A chunk may leave a full chain within its epoch, since meta keeps the original if a backup may name it.
    MovedChunks,
    /// Meta stores each session's address, so that a new leader can still name a silent host to the operator.
    SessionAddresses,
    /// Meta stores which files are incomplete in each snapshot, so that a new leader can still name them.
    SnapshotOmissions,
    /// A file that a snapshot has left out keeps its name there. An earlier `catena snapshot restore` would stop at it.
    NamesOfLeftOutFiles,
    /// Every client tells meta before its first write in place under a shared lease, so a dead appender costs one fence. An earlier
    /// client would overwrite unannounced.
    AnnouncedOverwrites,
    /// Meta stores which files are unreadable or end short, and hosts report refused stores and writes. An earlier release would
    /// read and publish such a file.
    StoredFlaws,
    /// Finalising has compared the copies by their hashes if any block had only a CRC, so drives need not look for one.
    ComparedCopies,
    /// A chain's members serve on each other's promises while no manager answers, and hosts extend their leases through
    /// storage servers while no meta server does. An earlier manager or meta server would take silent nodes to have stopped.
    LeasesThroughOutages,
    /// Drives and the manager record which writes no cache can still lose. An earlier manager cannot read that record.
    SettledFiles,
    /// A write's bytes may reach the next member before its message. An earlier server would close the lane.
    CutThrough,
    /// A short append writes one unit of its block, and the log leaves out that unit's padding. An earlier release could not
    /// replay it.
    ShortAppends,
    /// Meta sends a drive many deletions, fences or listings in one request. An earlier server would close the lane.
    RequestsForManyChains,
    /// Witnesses store the group of changes that meta is committing. An earlier release would not look for it there.
    NextGroups,
    /// Meta stores a change to one client's locks without the file's other locks. An earlier release cannot read that record.
    LocksOfOneClient,
    /// Meta stores which files are open for writing during a backup. An earlier release cannot read that record.
    WritersAtBackup,
    /// Meta stores which chains had copies away at a restore. An earlier release cannot read that record.
    AwaitedMerges,
    /// The manager stores many drives' commit sequences in one record. An earlier manager cannot read it.
    CommitSequencesTogether,
    /// Meta stores when a volume last lost bytes. An earlier release cannot read that record.
    DatedLosses,
}

impl Feature {
    /// The first level that allows the feature.
    pub const fn level(self) -> FormatLevel {
        match self {
            Self::StoredGaps => FormatLevel(2),
            Self::Xxh3Checks => FormatLevel(5),
            Self::Snapshots => FormatLevel(3),
            Self::LostRanges | Self::ChunkLimits | Self::ChunksKeptForBackups => FormatLevel(4),
            Self::StoredSyncStates | Self::StoredSilences | Self::Preallocations => FormatLevel(4),
            Self::OwnedDirtyTails => FormatLevel(4),
            Self::DeferredTrims => FormatLevel(8),
            Self::Doubts => FormatLevel(5),
            Self::NamedWitnesses => FormatLevel(5),
            Self::SkippedVersions | Self::PrevailingJoiners | Self::MarkedAnnouncements => FormatLevel(6),
            Self::StoreChecksums | Self::RestoreRecords | Self::ForgottenVolumes => FormatLevel(6),
            Self::LostListsRequired | Self::DatedFormerHolders | Self::StoredClaims => FormatLevel(6),
            Self::LockedMappings | Self::MovedChunks => FormatLevel(6),
            Self::SessionAddresses | Self::SnapshotOmissions => FormatLevel(7),
            Self::NamesOfLeftOutFiles => FormatLevel(8),
            Self::StoredFlaws => FormatLevel(8),
            Self::WritersAtBackup | Self::AwaitedMerges => FormatLevel(8),
            Self::CommitSequencesTogether => FormatLevel(8),
            Self::DatedLosses => FormatLevel(8),
            Self::ComparedCopies => FormatLevel(7),
            Self::LeasesThroughOutages | Self::SettledFiles | Self::CutThrough => FormatLevel(8),
            Self::ShortAppends | Self::RequestsForManyChains | Self::NextGroups => FormatLevel(8),
            Self::AnnouncedOverwrites => FormatLevel(8),
            Self::LocksOfOneClient => FormatLevel(8),
        }
    }

    /// What keeps the feature off even at its level.
    const fn gate(self) -> Option<Gate> {
        Some(match self {
            Self::LeasesThroughOutages => Gate::LeasesThroughOutages,
            Self::SettledFiles => Gate::SettledFiles,
            Self::ShortAppends => Gate::ShortAppends,
            Self::RequestsForManyChains => Gate::RequestsForManyChains,
            Self::NextGroups => Gate::NextGroups,
            _ => return None,
        })
    }
}

impl FormatLevel {
    /// The level of a store or a drive that has recorded none.
    pub const FIRST: Self = Self(1);
    /// The highest level that this release knows. A new cluster starts at it.
    pub const NEWEST: Self = Self(8);

    /// Whether a cluster at this level may use `feature`.
    pub fn allows(self, feature: Feature) -> bool {
        self >= feature.level() && feature.gate().is_none_or(Gate::is_open)
    }

    /// Fails if this release cannot work at this level.
    pub fn check_known(self) -> Result<Self, ReleaseTooOld> {
        if self <= Self::NEWEST { Ok(self) } else { Err(ReleaseTooOld(self)) }
    }
}

impl Default for FormatLevel {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for FormatLevel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The cluster is at this level, which this release does not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster is at format level {0}, and this release ({release}) is too old for it; a finalised upgrade cannot be \
     rolled back, so install the release that the rest of the cluster runs",
    release = Release::this()
)]
pub struct ReleaseTooOld(pub FormatLevel);

/// The software that a node runs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Release {
    /// The highest level that it knows.
    pub newest_level: FormatLevel,
    /// The version that `catena --version` prints.
    pub version: String,
}

impl Release {
    /// The release of this process.
    pub fn this() -> Self {
        Self { newest_level: FormatLevel::NEWEST, version: env!("CARGO_PKG_VERSION").into() }
    }
}

impl fmt::Display for Release {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}, up to level {}", self.version.escape_debug(), self.newest_level)
    }
}
