//! What the manager keeps in its store: one record for each server, target, chain and volume.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use catena_types::heartbeat::{Lineage, TargetReport};
use catena_types::{Chain, ChainId, ChainVersion, FormatLevel, JoinStage, Joiner, Member, TargetId, Version};
use serde::{Deserialize, Serialize};

use super::departures::Departures;
use super::rollbacks::Rollbacks;

/// A record to write, or to delete if `record` is `None`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub key: Key,
    pub record: Option<Record>,
}

/// Identifies a record in the store. Keys sort so that a record refers only to records before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    Server(ServerId),
    Target(TargetId),
    Chain(ChainId),
    LineageId,
    Volume(u32),
    FormatLevel,
    Departures(TargetId),
    Rollbacks(ChainId),
    ForgottenVolumes,
    Preallocated(u16),
    Skipped(ChainId),
    Settled(TargetId),
    CommitSequences,
}

/// One entry in the manager's store. This is a stored format: a new layout must be a new variant, added at
/// the end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Record {
    Server(ServerRecord),
    Target(TargetRecord),
    Chain(ChainRecord),
    /// Distinguishes this store's chain table from any other. The first leader chooses it at random.
    LineageId(u64),
    /// The latest known lineage of a volume's store.
    Volume(u32, Lineage),
    /// The cluster's format level. The first level has no record, since releases from before levels cannot read one.
    FormatLevel(FormatLevel),
    /// Until when a target's copies were current. Needs `Feature::Doubts`.
    Departures(TargetId, Departures),
    /// Needs `Feature::Doubts`.
    Rollbacks(ChainId, Rollbacks),
    /// Their lineages stay on record. Needs `Feature::ForgottenVolumes`.
    ForgottenVolumes(BTreeSet<u32>),
    /// The bytes that `fallocate` has set aside in a volume. Needs `Feature::StoredClaims`.
    Preallocated(u16, u64),
    /// The runs of versions that a trusted chain lacked when it resumed. Needs `Feature::SkippedVersions`.
    Skipped(ChainId, Vec<(Version, Version)>),
    /// Until when a target's copies were settled. Needs `Feature::SettledFiles`.
    Settled(TargetId, Departures),
    /// The commit sequences that are newer than their targets' records, each with its drive incarnation. Needs
    /// `Feature::CommitSequencesTogether`.
    CommitSequences(Vec<(TargetId, u32, u64)>),
}

impl Record {
    pub(super) fn bytes(&self) -> usize {
        postcard::experimental::serialized_size(self).expect("records can be encoded")
    }

    pub fn key(&self) -> Key {
        match self {
            Self::Server(server) => Key::Server(server.id),
            Self::Target(target) => Key::Target(target.id),
            Self::Chain(chain) => Key::Chain(chain.id),
            Self::LineageId(_) => Key::LineageId,
            Self::Volume(volume, _) => Key::Volume(*volume),
            Self::FormatLevel(_) => Key::FormatLevel,
            Self::Departures(target, _) => Key::Departures(*target),
            Self::Settled(target, _) => Key::Settled(*target),
            Self::CommitSequences(_) => Key::CommitSequences,
            Self::Skipped(chain, _) => Key::Skipped(*chain),
            Self::Rollbacks(chain, _) => Key::Rollbacks(*chain),
            Self::ForgottenVolumes(_) => Key::ForgottenVolumes,
            Self::Preallocated(volume, _) => Key::Preallocated(*volume),
        }
    }
}

/// Finds a record that is inconsistent with the others, which means that the store is damaged. The planner
/// assumes that its records have passed this check.
pub fn first_misfit(records: &[Record]) -> Option<Key> {
    let mut records = Vec::from_iter(records);
    records.sort_by_key(|record| record.key());
    let (mut keys, mut revisions) = (BTreeSet::new(), BTreeSet::new());
    let misfit = records.into_iter().find(|record| {
        let fits = match record {
            Record::Target(target) => keys.contains(&Key::Server(target.server)),
            Record::Chain(chain) => {
                chain.id.0 as usize == revisions.len()
                    && revisions.insert(chain.revision)
                    && chain.is_possible()
                    && chain.targets().all(|target| keys.contains(&Key::Target(target)))
            }
            Record::Departures(target, _) | Record::Settled(target, _) => {
                keys.contains(&Key::Target(*target))
            }
            Record::Server(_)
            | Record::LineageId(_)
            | Record::Volume(..)
            | Record::FormatLevel(_)
            | Record::ForgottenVolumes(_)
            | Record::CommitSequences(_)
            | Record::Preallocated(..) => true,
            Record::Rollbacks(chain, _) | Record::Skipped(chain, _) => keys.contains(&Key::Chain(*chain)),
        };
        !(fits && keys.insert(record.key()))
    });
    misfit.map(Record::key)
}

/// The manager's number for a storage server. It survives the server's restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerId(pub u32);

/// A storage server's name, with the process that currently holds the name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ServerRecord {
    pub id: ServerId,
    pub name: String,
    pub domain: String,
    pub address: SocketAddr,
    pub incarnation: u64,
}

/// One drive's contents: where the drive is, and what is needed to detect that it has lost writes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TargetRecord {
    pub id: TargetId,
    pub server: ServerId,
    pub drive_number: u16,
    pub capacity_bytes: u64,
    /// Saved together with `commit_sequence`. A new leader uses it until the server's first heartbeat.
    pub free_bytes: u64,
    /// The last incarnation of the server that came up with this drive.
    pub incarnation: u64,
    /// The number of times that the drive has been opened again since it was first recorded.
    pub drive_incarnation: u32,
    /// The last drive incarnation in which the drive turned out to be an old copy. Earlier memberships are
    /// invalid.
    pub trusted_from: u32,
    /// The last drive incarnation that began with a new continuity token. The drive may lack the last writes
    /// of earlier incarnations.
    pub unproven_in: u32,
    pub continuity_token: u64,
    /// A commit sequence that the drive has reported, though seldom the latest.
    pub commit_sequence: u64,
    pub intent: Intent,
    /// Which of the server process's openings of the drive began this drive incarnation. The field is last
    /// because older records end before it.
    pub open_sequence: u32,
}

impl TargetRecord {
    /// The record of a drive that has no history, so that its report is accepted as it is.
    pub(super) fn new(report: &TargetReport, server: ServerId, incarnation: u64) -> Self {
        Self {
            id: report.id,
            server,
            drive_number: report.drive_number,
            capacity_bytes: report.capacity_bytes,
            free_bytes: report.free_bytes,
            incarnation,
            drive_incarnation: 0,
            trusted_from: 0,
            unproven_in: 0,
            continuity_token: report.continuity_token,
            commit_sequence: report.commit_sequence,
            intent: Intent::Serve,
            open_sequence: report.open_sequence,
        }
    }
}

/// What the operator wants of a target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Intent {
    Serve,
    Drain,
    /// Also for a target that a new drive has replaced.
    Forget,
}

/// A target's place in a chain. It names the drive incarnation in which the target joined, so that recording
/// a restart in the target's record makes all its memberships out of date at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    pub target: TargetId,
    pub address: SocketAddr,
    pub drive_incarnation: u32,
}

impl Membership {
    pub fn member(self) -> Member {
        Member { target: self.target, address: self.address }
    }
}

/// One version of a chain as it is stored: the [`Chain`] that servers and clients see, and the facts that
/// only the manager needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChainRecord {
    pub id: ChainId,
    pub version: ChainVersion,
    /// The revision of the whole table when this version was made. No two chains have the same revision.
    pub revision: u64,
    pub min_copies: u8,
    pub members: Vec<Membership>,
    pub joiner: Option<(Membership, JoinStage)>,
    pub heirs: Vec<Membership>,
    pub unreconciled: Vec<Membership>,
    pub withholds_reads: bool,
    /// The chain is unproven: its members may all have lost writes, and it waits for its other holders or for the
    /// operator.
    pub is_suspect: bool,
    /// The targets that have left since the chain was last fully replicated. They are the cheapest to bring
    /// back.
    pub former: Vec<TargetId>,
    /// The member that leaves once the chain has one copy too many.
    pub outgoing: Option<TargetId>,
    pub abandoned: bool,
    /// Older records end before this field, or after it.
    pub is_reordering: bool,
    /// Also has the [former holders](Self::former_holders).
    pub absentees: Vec<Absentee>,
    /// The chain has served without writes that it had committed, and the operator has not yet responded.
    pub has_lost_writes: bool,
    /// An absentee had newer versions, though nothing showed that they were ever committed, or the chain
    /// resumed from copies that may be behind. The operator has not yet responded.
    pub may_have_lost_writes: bool,
}

/// A former member that was away when its chain resumed after an outage. It may hold writes that the others
/// lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Absentee {
    pub target: TargetId,
    /// The newest version that the members held when the chain resumed.
    pub resumed_at: Version,
    /// It was a holder until the outage, so even a version that it has only staged may have been
    /// acknowledged. For a former holder: it has not been [compared](ChainRecord::compared) with the members.
    pub was_holder: bool,
    pub stage: AbsenteeStage,
}

/// The `resumed_at` of an entry that stands for a former holder. The record has no other room for one, and an
/// earlier release takes the entry for an absentee that has nothing newer. With `Feature::DatedFormerHolders`, the drive
/// incarnation of the holder's membership is subtracted from the sequence.
const NOT_RESUMED: Version = Version { chain: ChainVersion(u64::MAX), sequence: u64::MAX };

impl Absentee {
    pub(super) fn is_former_holder(&self) -> bool {
        self.resumed_at.chain == NOT_RESUMED.chain
    }
}

/// How far the comparison of an absentee with its chain has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AbsenteeStage {
    Away,
    /// It has newer versions. The chain has stopped, to learn whether it has taken a write since it resumed.
    Pausing,
    /// It is joining as an unreconciled replica.
    Merging,
    /// Each side has writes that the other lacks. Its copy is left alone until the operator decides.
    Diverged,
}

impl ChainRecord {
    /// Whether the chain has `copies` members, and its record says nothing else.
    pub(super) fn is_settled(&self, copies: u8) -> bool {
        let Self { id, version, revision, min_copies, .. } = *self;
        self.members.len() == usize::from(copies)
            && min_copies <= copies
            && *self
                == Self {
                    id,
                    version,
                    revision,
                    min_copies,
                    members: self.members.clone(),
                    ..Self::default()
                }
    }

    pub fn chain(&self) -> Chain {
        Chain {
            id: self.id,
            version: self.version,
            members: self.members.iter().map(|membership| membership.member()).collect(),
            joiner: self.joiner.map(|(membership, stage)| Joiner { member: membership.member(), stage }),
            heirs: self.heirs.iter().map(|membership| membership.target).collect(),
            unreconciled: self.unreconciled.iter().map(|membership| membership.target).collect(),
            withholds_reads: self.withholds_reads,
            min_copies: self.min_copies,
            abandoned: self.abandoned,
            is_reordering: self.is_reordering,
        }
    }

    fn is_possible(&self) -> bool {
        let mut placed = BTreeSet::new();
        self.members_and_joiner().all(|membership| placed.insert(membership.target))
            && (self.members.len() <= 1 || self.heirs.is_empty())
            && self.version.0.max(self.revision) < 1 << 62
    }

    pub(super) fn has_member(&self, target: TargetId) -> bool {
        self.members.iter().any(|membership| membership.target == target)
    }

    pub(super) fn has_heir(&self, target: TargetId) -> bool {
        self.heirs.iter().any(|membership| membership.target == target)
    }

    pub(super) fn is_unreconciled(&self, target: TargetId) -> bool {
        self.unreconciled.iter().any(|membership| membership.target == target)
    }

    pub(super) fn members_and_joiner(&self) -> impl Iterator<Item = Membership> + '_ {
        self.members.iter().copied().chain(self.joiner.map(|(membership, _)| membership))
    }

    /// The members and the heirs: any one of them is enough to bring the chain back.
    pub(super) fn holders(&self) -> impl Iterator<Item = Membership> + '_ {
        self.members.iter().chain(&self.heirs).copied()
    }

    /// Whether the target's copy could bring the chain back, by itself or after `catena trust`.
    pub(super) fn may_resume_from(&self, target: TargetId) -> bool {
        self.holders().any(|holder| holder.target == target)
            || self.is_unreconciled(target)
            || self.has_former_holder(target)
    }

    /// Every target that the record mentions, some of them twice.
    pub(super) fn targets(&self) -> impl Iterator<Item = TargetId> + '_ {
        let memberships =
            self.members_and_joiner().chain(self.heirs.iter().chain(&self.unreconciled).copied());
        let absentees = self.absentees.iter().map(|absentee| absentee.target);
        memberships.map(|membership| membership.target).chain(self.former.iter().copied()).chain(absentees)
    }

    /// The copies that were holders when the chain last took writes, and that the planner no longer relies on: heirs
    /// that were dropped, old copies, and members that left while the chain was unproven. They prove nothing, but may
    /// have writes that the others have lost, and the operator can bring the chain back from them.
    pub fn former_holders(&self) -> impl Iterator<Item = TargetId> + '_ {
        self.absentees.iter().filter(|it| it.is_former_holder()).map(|it| it.target)
    }

    pub(super) fn has_former_holder(&self, target: TargetId) -> bool {
        self.former_holders().any(|holder| holder == target)
    }

    pub(super) fn add_former_holder(&mut self, target: TargetId) {
        if !self.has_former_holder(target) {
            let stage = AbsenteeStage::Away;
            self.absentees.push(Absentee { target, resumed_at: NOT_RESUMED, was_holder: true, stage });
        }
    }

    /// Makes these copies ordinary former members, which a resync overwrites even after a further outage.
    pub(super) fn stop_comparing(&mut self, copies: &[TargetId]) {
        self.heirs.retain(|it| !copies.contains(&it.target));
        self.unreconciled.retain(|it| !copies.contains(&it.target));
        self.absentees.retain(|it| !(it.is_former_holder() && copies.contains(&it.target)));
    }

    /// Records the drive incarnations of those that have become former holders since `before`.
    pub(super) fn date_former_holders(&mut self, before: &Self) {
        let is_new = |it: &&mut Absentee| it.is_former_holder() && !before.has_former_holder(it.target);
        for entry in self.absentees.iter_mut().filter(is_new) {
            let copies = before.holders().chain(before.unreconciled.iter().copied());
            let incarnations = copies.filter(|it| it.target == entry.target).map(|it| it.drive_incarnation);
            entry.resumed_at.sequence -= u64::from(incarnations.min().unwrap_or(0));
        }
    }

    /// The drive incarnation in which a former holder was a holder. If that is not on record it is zero, so the copy is taken
    /// for an old one if its drive ever was one.
    pub(super) fn incarnation_of_former_holder(&self, target: TargetId) -> u32 {
        let entry = self.absentees.iter().find(|it| it.is_former_holder() && it.target == target);
        entry.map_or(0, |it| (NOT_RESUMED.sequence - it.resumed_at.sequence) as u32)
    }

    /// The former holders that are known to have nothing that the members lack, but had no room to become members.
    pub(super) fn compared(&self) -> impl Iterator<Item = TargetId> + '_ {
        self.absentees.iter().filter(|it| it.is_former_holder() && !it.was_holder).map(|it| it.target)
    }

    /// Whether the chain takes no writes only because its other copies had no room to catch up, and has no spare.
    pub(super) fn waits_for_room(&self) -> bool {
        let is_wanted = |target| self.joiner.is_none_or(|(joiner, _)| joiner.target == target);
        !self.has_enough_to_write() && self.unreconciled.is_empty() && self.compared().any(is_wanted)
    }

    pub(super) fn add_compared(&mut self, target: TargetId) {
        self.heirs.retain(|heir| heir.target != target);
        self.add_former_holder(target);
        let entries = self.absentees.iter_mut().filter(|it| it.is_former_holder() && it.target == target);
        entries.for_each(|it| it.was_holder = false);
    }

    /// Call it when a replica that may lack what the members had takes the chain over.
    pub(super) fn forget_comparisons(&mut self) {
        self.absentees.iter_mut().filter(|it| it.is_former_holder()).for_each(|it| it.was_holder = true);
    }

    /// Forgets the former holders that are members again, and all of them if the chain takes writes.
    pub(super) fn prune_former_holders(&mut self, has_serving_member: bool) {
        let takes_writes = has_serving_member && self.has_enough_to_write();
        let members = &self.members;
        let is_stale =
            |it: &Absentee| takes_writes || members.iter().any(|member| member.target == it.target);
        self.absentees.retain(|it| !(it.is_former_holder() && is_stale(it)));
    }

    /// Call it when the chain becomes unproven, so that it waits for all its former holders and compares them. It has taken
    /// no write without them, so none needs an absentee's protection, unless the operator has yet to decide on its copy.
    pub(super) fn stop_counting_former_holders_as_absent(&mut self) {
        let holders = Vec::from_iter(self.former_holders());
        self.absentees.retain(|it| {
            it.is_former_holder() || it.stage == AbsenteeStage::Diverged || !holders.contains(&it.target)
        });
    }

    pub(super) fn has_absentee(&self, target: TargetId) -> bool {
        self.absentees.iter().any(|it| it.target == target && !it.is_former_holder())
    }

    /// The absentees whose copies are kept until the operator decides.
    pub(super) fn diverged(&self) -> impl Iterator<Item = TargetId> + '_ {
        self.absentees.iter().filter(|it| it.stage == AbsenteeStage::Diverged).map(|it| it.target)
    }

    /// Whether a join would overwrite a copy that may hold lost writes.
    pub(super) fn protects(&self, target: TargetId) -> bool {
        let mut absentees = self.absentees.iter().filter(|it| !it.is_former_holder());
        absentees.any(|it| it.target == target && it.stage != AbsenteeStage::Merging)
    }

    /// Whether the chain has stopped for an absentee that has returned.
    pub(super) fn awaits_absentee(&self) -> bool {
        let mut outside = self.absentees.iter().filter(|it| !self.has_member(it.target));
        outside.any(|it| matches!(it.stage, AbsenteeStage::Pausing | AbsenteeStage::Merging))
    }

    pub(super) fn has_enough_to_write(&self) -> bool {
        self.members.len() >= usize::from(self.min_copies) && self.unreconciled.is_empty()
    }
}
