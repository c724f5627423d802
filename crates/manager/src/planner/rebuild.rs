//! Rebuilds the manager's records from a backup and from what the storage servers report now.
//!
//! A backup's chains cannot be trusted: a member may have left since, and missed writes. So every drive
//! remembers the last version that it saw of each of its chains, and the highest version wins. The backup
//! says which servers must report, and supplies the commit sequences and the volumes' lineages. The drives
//! also remember which chains were abandoned, and whether they themselves were being drained.
//!
//! Invariants:
//! - Every version, revision and term is in an [`Era`] that no drive has been in.
//! - A membership stays current only if its drive has had a grant from the lost manager since it was last opened.
//!   Any other drive is admitted as a restart.
//! - A chain is not restored while the drives that have not reported could have taken it further. If the operator
//!   gives those up, the chain is [rolled back](super::rollbacks).
//! - A drive that knows nothing of a chain is no holder of it, whatever the chain's last known version says.
//! - A copy that has been out of its chain since a rollback is kept until the operator decides. Drives are not told of
//!   [absentees](super::absentees), so nothing says whether it has lost writes.
//! - A joiner is never kept: nothing says how far it had come.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use catena_types::heartbeat::{Heartbeat, TargetReport};
use catena_types::{
    Chain, ChainId, ChainVersion, Era, Feature, FormatLevel, TargetId, Version, VolumeRevisions,
};
use catena_wire::manager::Drives;

use super::record::{
    Absentee, AbsenteeStage, ChainRecord, Intent, Membership, Record, ServerId, ServerRecord, TargetRecord,
};
use super::rollbacks::Rollbacks;

/// Recorded for a process that has had no grant, so that it registers as any restarted process does.
const EARLIER_INCARNATION: u64 = 0;
/// For a drive that its server no longer has.
const ABSENT_INCARNATION: u64 = 1;

/// A table rebuild in progress. Pass it heartbeats until no server is [missing](Self::missing), then take its
/// records.
#[derive(Debug, Default)]
pub struct TableRebuild {
    lineage_id: u64,
    servers: BTreeMap<String, ServerRecord>,
    targets: BTreeMap<TargetId, TargetRecord>,
    /// The highest version of each.
    chains: BTreeMap<ChainId, Chain>,
    /// The backup's members of each chain, with the revision of that chain.
    backed_up_members: BTreeMap<(ChainId, TargetId), u64>,
    volumes: Vec<Record>,
    rollbacks: BTreeMap<ChainId, Rollbacks>,
    era: Era,
    /// The highest that the backup or any drive has.
    format_level: FormatLevel,
    backup_level: FormatLevel,
    heard: BTreeMap<String, Heartbeat>,
}

impl TableRebuild {
    /// Starts from the records of a backup.
    pub fn new(backup: impl IntoIterator<Item = Record>) -> Self {
        let (mut rebuild, mut holders) = (Self::default(), Vec::new());
        for record in backup {
            match record {
                Record::LineageId(lineage_id) => rebuild.lineage_id = lineage_id,
                Record::Server(server) => _ = rebuild.servers.insert(server.name.clone(), server),
                Record::Target(target) => _ = rebuild.targets.insert(target.id, target),
                Record::Chain(chain) => {
                    rebuild.era = rebuild.era.max(Era::of_revision(chain.revision));
                    rebuild.learn(&chain.chain());
                    let members = chain.members.iter().map(|it| ((chain.id, it.target), chain.revision));
                    rebuild.backed_up_members.extend(members);
                    holders.extend(chain.members.into_iter().chain(chain.heirs));
                }
                Record::Volume(..) | Record::ForgottenVolumes(_) => rebuild.volumes.push(record),
                Record::FormatLevel(level) => (rebuild.format_level, rebuild.backup_level) = (level, level),
                Record::Rollbacks(chain, rollbacks) => _ = rebuild.rollbacks.insert(chain, rollbacks),
                // The drive may have gone back in time since the backup.
                // Each volume's leader reports its own.
                Record::Preallocated(..) => {}
                Record::Departures(..) | Record::Settled(..) | Record::Skipped(..) => {}
                // A backup is far older than the seconds that these add to the targets' records.
                Record::CommitSequences(_) => {}
            }
        }
        rebuild.discard_tokens_of_unproven(&holders);
        rebuild
    }

    /// The backup's token shows that a drive has lost nothing since the backup. That proves nothing about a holder that may
    /// have lost writes before it, so such a drive gets a token that it will not report.
    fn discard_tokens_of_unproven(&mut self, holders: &[Membership]) {
        let is_unproven = |holder: &&Membership| {
            let target = self.targets.get(&holder.target);
            target.is_some_and(|it| holder.drive_incarnation < it.unproven_in.max(it.trusted_from))
        };
        for id in BTreeSet::from_iter(holders.iter().filter(is_unproven).map(|holder| holder.target)) {
            self.targets.entry(id).and_modify(|it| it.continuity_token = !it.continuity_token);
        }
    }

    /// Takes in a heartbeat that lists its drives' chains. Returns whether it is the first such heartbeat
    /// from that server.
    pub fn hear(&mut self, heartbeat: &Heartbeat) -> bool {
        if heartbeat.targets.iter().any(|report| report.chains.is_none()) {
            return false;
        }
        let mut heartbeat = heartbeat.clone();
        heartbeat.targets.retain(|report| report.lineage.is_none_or(|it| it.lineage_id == self.lineage_id));
        for report in &heartbeat.targets {
            report.chains.iter().flatten().for_each(|chain| self.learn(chain));
            self.era = self.era.max(Era::of_revision(report.lineage.map_or(0, |lineage| lineage.revision)));
        }
        self.era = self.era.max(Era::of_term(heartbeat.applied.map_or(0, |grant| grant.term)));
        self.format_level = self.format_level.max(heartbeat.format_level);
        self.heard.insert(heartbeat.server.clone(), heartbeat).is_none()
    }

    /// The servers that may know a later chain version, because they or some of their drives have not reported: by
    /// name, or else by address.
    pub fn missing(&self) -> BTreeSet<String> {
        let wanted: BTreeSet<_> =
            self.targets.values().filter(|it| it.intent != Intent::Forget).map(|it| it.server).collect();
        let silent = self.servers.values().filter(|server| !self.heard.contains_key(&server.name));
        let named =
            silent.clone().filter(|server| wanted.contains(&server.id)).map(|server| server.name.clone());
        let known: BTreeSet<_> = self
            .heard
            .values()
            .map(|heartbeat| heartbeat.address)
            .chain(silent.map(|it| it.address))
            .collect();
        let reported: BTreeSet<_> = self.reports().map(|report| report.id).collect();
        let members = self.chains.values().flat_map(Chain::write_path);
        let unknown = members.filter(|it| !known.contains(&it.address) && !reported.contains(&it.target));
        let without_drives = self.missing_drives().into_iter().map(|drive| drive.server);
        let without_drives = without_drives.chain(self.servers_without_their_chains());
        named.chain(unknown.map(|member| member.address.to_string())).chain(without_drives).collect()
    }

    /// The servers that no longer have a chain which they last held, if it may have gone to servers that have not reported.
    pub fn servers_without_their_chains(&self) -> BTreeSet<String> {
        let left = BTreeSet::from_iter(self.moved_chains().into_values().flatten());
        let servers =
            self.heard.values().filter(|it| it.targets.iter().any(|report| left.contains(&report.id)));
        servers.map(|heartbeat| heartbeat.server.clone()).collect()
    }

    /// The chains that must have a later version than any that is known, each with the members that show it: they have
    /// neither a record of the chain nor a chunk of it. If enough others have, such a member has only lost its record.
    fn moved_chains(&self) -> BTreeMap<ChainId, Vec<TargetId>> {
        let known_to = |report: &TargetReport| {
            let listed = report.chains.iter().flatten().map(|chain| chain.id);
            (
                report.id,
                BTreeSet::from_iter(listed.chain(report.inventory.iter().flatten().map(|it| it.chain))),
            )
        };
        let known = BTreeMap::from_iter(self.reports().filter(|it| it.lineage.is_some()).map(known_to));
        let revisions =
            BTreeMap::from_iter(self.reports().filter_map(|it| Some((it.id, it.lineage?.revision))));
        // A drive saves a chain a moment after it joins, so a new member may never have had the record.
        let had_saved = |chain, target| {
            self.backed_up_members.get(&(chain, target)).is_some_and(|&at| revisions[&target] >= at)
        };
        let moved = self.chains.values().filter_map(|chain| {
            let reported = chain.members.iter().map(|it| it.target).filter(|it| known.contains_key(it));
            let (holding, mut left): (Vec<_>, Vec<_>) =
                reported.partition(|it| known[it].contains(&chain.id));
            left.retain(|&target| had_saved(chain.id, target));
            (!left.is_empty() && holding.len() < usize::from(chain.min_copies)).then_some((chain.id, left))
        });
        moved.collect()
    }

    /// The holders that have not reported although their server has. The others prove nothing, since a drive that was
    /// evicted while it was down still takes itself for a member.
    pub fn missing_drives(&self) -> Vec<Drives> {
        let holders = self.missing_holders().into_iter();
        let drives = holders.filter_map(|(_, id, address)| Some((id, self.place_of(id, address)?)));
        BTreeMap::from_iter(drives).into_values().collect()
    }

    /// The holders that have not reported. Any one of them may have taken its chain further: with drives that no other
    /// holder has heard of, or alone, under a lower `min_copies`.
    fn missing_holders(&self) -> Vec<(ChainId, TargetId, Option<SocketAddr>)> {
        let reported: BTreeSet<_> = self.reports().map(|report| report.id).collect();
        let mut missing = Vec::new();
        for chain in self.chains.values() {
            let members = chain.members.iter().map(|member| (member.target, Some(member.address)));
            let holders = members.chain(chain.heirs.iter().chain(&chain.unreconciled).map(|&id| (id, None)));
            for (id, address) in holders.filter(|(id, _)| !reported.contains(id)) {
                missing.push((chain.id, id, address));
            }
        }
        missing
    }

    /// Carries the chains' rollbacks into the new era, and adds one for each chain that may have gone on without the
    /// drives that have reported.
    fn rollback_records(&mut self, chains: &mut [ChainRecord], behind: &BTreeSet<ChainId>) -> Vec<Record> {
        let mut current_until = BTreeMap::<ChainId, VolumeRevisions>::new();
        for age in self.reports().filter_map(|report| report.age.as_ref()) {
            for &chain in age.member_of.iter().filter(|chain| behind.contains(chain)) {
                let moment = current_until.entry(chain).or_insert_with(|| age.recorded_at.clone());
                *moment = moment.earliest(&age.recorded_at);
            }
        }
        let mut records = Vec::new();
        for chain in chains.iter_mut().filter(|_| self.format_level.allows(Feature::Doubts)) {
            let known = self.chains.get(&chain.id).map(|known| known.version).unwrap_or_default();
            // Such a backup lists every rollback that an earlier release has made.
            let is_marked = self.backup_level.allows(Feature::MarkedAnnouncements);
            let last = known.last_rollback().filter(|it| !(is_marked && it.is_only_announced()));
            if let Some(rollback) = last {
                self.keep_copies_from_before(rollback, chain);
            }
            let mut rollbacks = self.rollbacks.remove(&chain.id).unwrap_or_default().rebuilt(last);
            let at = chain.version.next_rollback();
            if behind.contains(&chain.id) {
                rollbacks.push(at, current_until.remove(&chain.id).unwrap_or_default(), Vec::new());
                chain.may_have_lost_writes = true;
            }
            if !rollbacks.is_empty() {
                chain.version = at;
                records.push(Record::Rollbacks(chain.id, rollbacks));
            } else if known.is_only_announced() {
                chain.version = chain.version.next_announcement();
            }
        }
        records
    }

    /// A copy that was a member after the rollback is merely stale. One that ends where a holder's does has missed nothing.
    fn keep_copies_from_before(&self, rollback: ChainVersion, chain: &mut ChainRecord) {
        let newest_on = |report: &TargetReport| {
            let inventory =
                report.inventory.iter().flatten().find(|it| it.chain == chain.id && it.chunks > 0);
            Some((report.id, inventory?.highest))
        };
        let copies = BTreeMap::from_iter(self.reports().filter_map(newest_on));
        let was_member = |report: &&TargetReport| {
            let mut known = report.chains.iter().flatten();
            known.any(|it| it.id == chain.id && it.version >= rollback && it.has_member(report.id))
        };
        let later_members = BTreeSet::from_iter(self.reports().filter(was_member).map(|report| report.id));
        let held = Vec::from_iter(chain.holders().filter_map(|it| copies.get(&it.target)));
        let joiner = self.chains[&chain.id].joiner.map(|it| it.member.target);
        let is_older = |target: &&TargetId| {
            copies.get(target).is_some_and(|newest| newest.chain < rollback && !held.contains(&newest))
                && chain.holders().all(|it| it.target != **target)
                && !chain.is_unreconciled(**target)
                && joiner != Some(**target)
                && !later_members.contains(target)
        };
        for target in Vec::from_iter(chain.former.iter().filter(is_older).copied()) {
            // Where the chain resumed is unknown, so every version of the copy may be one that it lacks.
            let (resumed_at, stage) = (Version::default(), AbsenteeStage::Diverged);
            chain.absentees.push(Absentee { target, resumed_at, was_holder: true, stage });
            chain.may_have_lost_writes = true;
        }
    }

    /// Where a drive was, if its server has reported. The backup does not know a drive that was added later.
    fn place_of(&self, id: TargetId, address: Option<SocketAddr>) -> Option<Drives> {
        let record = self.targets.get(&id);
        let name = self.servers.values().find(|it| record.is_some_and(|record| record.server == it.id));
        let by_address = || self.heard.values().find(|heartbeat| Some(heartbeat.address) == address);
        let server = name.map_or_else(by_address, |server| self.heard.get(&server.name))?.server.clone();
        Some(Drives { server, drive_number: record.map(|record| record.drive_number) })
    }

    /// The new era and its records. The lineage ID comes last, so that a partly written store is not taken
    /// for the cluster's.
    pub fn into_records(mut self) -> Result<(Era, Vec<Record>), &'static str> {
        if self.reports().all(|report| report.lineage.is_none()) {
            return Err("no drive has served under the chain table of this backup; is it another cluster's?");
        }
        if self.format_level.check_known().is_err() {
            return Err(
                "the drives are at a format level that this release does not know; use the cluster's release",
            );
        }
        let era = self.era.next()?;
        let mut behind = BTreeSet::from_iter(self.missing_holders().into_iter().map(|(chain, ..)| chain));
        for (id, left) in self.moved_chains() {
            self.chains.entry(id).and_modify(|chain| chain.members.retain(|it| !left.contains(&it.target)));
            behind.insert(id);
        }
        self.targets.values_mut().for_each(|target| {
            (target.drive_incarnation, target.trusted_from, target.unproven_in) = (0, 0, 0)
        });
        let backup = self.targets.clone();
        self.heard.clone().values().for_each(|heartbeat| self.add_server(heartbeat, &backup));
        let mut chains = self.chain_records(era);
        self.give_up_replaced(&chains, &backup);
        let rollbacks = self.rollback_records(&mut chains, &behind);
        let servers = self.servers.into_values().map(Record::Server);
        let targets = self.targets.into_values().map(Record::Target);
        let mut records: Vec<_> =
            servers.chain(targets).chain(chains.into_iter().map(Record::Chain)).collect();
        records.extend(
            (self.format_level > FormatLevel::FIRST).then_some(Record::FormatLevel(self.format_level)),
        );
        records.extend(self.volumes.into_iter().chain(rollbacks).chain([Record::LineageId(self.lineage_id)]));
        Ok((era, records))
    }

    fn reports(&self) -> impl Iterator<Item = &TargetReport> {
        self.heard.values().flat_map(|heartbeat| &heartbeat.targets)
    }

    fn learn(&mut self, chain: &Chain) {
        if self.chains.get(&chain.id).is_none_or(|known| known.version < chain.version) {
            self.chains.insert(chain.id, chain.clone());
        }
    }

    fn add_server(&mut self, heartbeat: &Heartbeat, backup: &BTreeMap<TargetId, TargetRecord>) {
        let Heartbeat { server: name, address, .. } = heartbeat.clone();
        let domain = super::domains::spelling(heartbeat, self.servers.values());
        let unused = || ServerId(self.servers.values().map(|server| server.id.0 + 1).max().unwrap_or(0));
        let id = self.servers.get(&name).map_or_else(unused, |server| server.id);
        let was_granted = heartbeat.applied.is_some();
        let incarnation = if was_granted { heartbeat.incarnation } else { EARLIER_INCARNATION };
        self.servers.insert(name.clone(), ServerRecord { id, name, domain, address, incarnation });
        for target in self.targets.values_mut().filter(|target| target.server == id) {
            target.incarnation = ABSENT_INCARNATION;
        }
        // A server goes on reporting a drive as failed after the drive has moved to another.
        let has_moved = |report: &TargetReport| {
            report.failure.is_some() && self.reports().any(|it| it.id == report.id && it.failure.is_none())
        };
        for report in Vec::from_iter(heartbeat.targets.iter().filter(|report| !has_moved(report))) {
            let (before, reported) = (backup.get(&report.id), TargetRecord::new(report, id, incarnation));
            let mut record = if was_granted && report.was_granted == Some(true) {
                as_admitted(reported, before)
            } else {
                as_awaiting_admission(reported, before)
            };
            let is_draining =
                report.is_draining.unwrap_or(before.is_some_and(|it| it.intent == Intent::Drain));
            record.intent = if is_draining { Intent::Drain } else { Intent::Serve };
            self.targets.insert(report.id, record);
        }
    }

    /// Gives up the missing drives that have been replaced since the backup: by a drive that has never served, or by one that
    /// has taken over all their chains.
    fn give_up_replaced(&mut self, chains: &[ChainRecord], backup: &BTreeMap<TargetId, TargetRecord>) {
        let in_chains = BTreeSet::from_iter(chains.iter().flat_map(ChainRecord::targets));
        let bay = |it: &TargetRecord| (it.server, it.drive_number);
        let added = self.reports().filter(|report| !backup.contains_key(&report.id));
        let added = BTreeMap::from_iter(added.map(|it| (bay(&self.targets[&it.id]), it.lineage.is_none())));
        for missing in self.targets.values_mut().filter(|it| it.incarnation == ABSENT_INCARNATION) {
            if added.get(&bay(missing)).is_some_and(|&is_new| is_new || !in_chains.contains(&missing.id)) {
                missing.intent = Intent::Forget;
            }
        }
    }

    fn chain_records(&self, era: Era) -> Vec<ChainRecord> {
        let addresses: BTreeMap<_, _> =
            self.servers.values().map(|server| (server.id, server.address)).collect();
        let membership = |target| {
            Some(Membership {
                target,
                address: *addresses.get(&self.targets.get(&target)?.server)?,
                drive_incarnation: 0,
            })
        };
        let current = |target| {
            let drive_incarnation = self.targets.get(&target)?.drive_incarnation;
            Some(Membership { drive_incarnation, ..membership(target)? })
        };
        let mut holders = BTreeMap::<ChainId, Vec<(Version, TargetId)>>::new();
        for report in self.reports() {
            report
                .inventory
                .iter()
                .flatten()
                .for_each(|it| holders.entry(it.chain).or_default().push((it.highest, report.id)));
        }
        let Some((last, model)) = self.chains.last_key_value() else { return Vec::new() };
        let record = |id: ChainId| {
            // Used if every drive that knew of this chain is gone.
            let lost = Chain { id, min_copies: model.min_copies, ..Chain::default() };
            let chain = self.chains.get(&id).unwrap_or(&lost);
            let holders = holders.get(&id).into_iter().flatten().copied();
            let mut record = ChainRecord {
                id,
                version: ChainVersion(era.first_revision()),
                revision: era.first_revision() + u64::from(id.0),
                min_copies: chain.min_copies,
                members: chain.members.iter().filter_map(|member| current(member.target)).collect(),
                heirs: chain.heirs.iter().filter_map(|&heir| membership(heir)).collect(),
                unreconciled: chain.unreconciled.iter().filter_map(|&replica| membership(replica)).collect(),
                withholds_reads: chain.withholds_reads,
                // Drives are not told why reads are withheld, so the worse reason is assumed.
                is_suspect: chain.withholds_reads,
                former: holders
                    .clone()
                    .map(|(_, id)| id)
                    .filter(|&holder| !chain.has_member(holder) && !chain.abandoned)
                    .collect(),
                abandoned: chain.abandoned,
                ..ChainRecord::default()
            };
            // Nothing says which of them were holders throughout.
            chain
                .unreconciled
                .iter()
                .filter_map(|&it| membership(it))
                .for_each(|it| record.add_former_holder(it.target));
            // A drive saves its chains a moment after it learns of them, and can have lost power in between.
            let newest = holders.max().filter(|(newest, _)| newest.chain > chain.version && !chain.abandoned);
            if let Some(writer) = newest.and_then(|(_, id)| current(id)) {
                restart_from(&mut record, writer);
            }
            record
        };
        (0..=last.0).map(ChainId).map(record).collect()
    }
}

/// The drive's memberships are current. Where it is only an heir, it may have lost writes since it was a member, unless
/// it still has the backup's token.
fn as_admitted(reported: TargetRecord, backup: Option<&TargetRecord>) -> TargetRecord {
    let unproven_in = u32::from(backup.is_none_or(|it| it.continuity_token != reported.continuity_token));
    TargetRecord { drive_incarnation: unproven_in, unproven_in, ..reported }
}

/// Records an earlier opening of the drive, with the backup's values, so that admission can still detect an old copy.
fn as_awaiting_admission(reported: TargetRecord, backup: Option<&TargetRecord>) -> TargetRecord {
    TargetRecord {
        open_sequence: reported.open_sequence.saturating_sub(1),
        // If the backup does not know the drive either, nothing shows that it has kept its token.
        continuity_token: backup.map_or(!reported.continuity_token, |it| it.continuity_token),
        commit_sequence: backup.map_or(0, |it| it.commit_sequence),
        ..reported
    }
}

/// Makes the chain unproven, with `writer` as its only member. The others may have been evicted, so none is relied on.
fn restart_from(chain: &mut ChainRecord, writer: Membership) {
    let others = Vec::from_iter(chain.holders().filter(|holder| holder.target != writer.target));
    chain.members = vec![writer];
    chain.heirs.clear();
    chain.former.retain(|&target| target != writer.target);
    for other in others {
        chain.add_former_holder(other.target);
        if !chain.is_unreconciled(other.target) {
            chain.unreconciled.push(other);
        }
    }
    (chain.is_suspect, chain.withholds_reads) = (true, true);
}
