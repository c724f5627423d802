//! Grants storage servers their leases, and takes back the lease of a single replica.
//!
//! A server times its lease from when it sent the heartbeat, which is before the manager answers. By the
//! manager's clock the lease is therefore over one lease after the answer, plus a margin for clock drift.
//! Each grant is also shortened by the age of the manager's own last renewal, so that the next leader can
//! tell when all leases end.
//!
//! To take one replica out, the manager withholds it from every later grant. The replica's lease is over
//! once the server says that it applied such a grant, or once the last grant that covered it has run out.

use std::time::Duration;

use catena_types::heartbeat::{Grant, GrantId, Heartbeat, Note};
use catena_types::lease_times::{self, DRIFT_DIVISOR};
use catena_types::sabotage::Bug;
use catena_types::{Chain, ChainId, Moment, TargetId};
use catena_wire::manager::Response;

use super::Planner;
use super::fleet::Server;
use super::record::{Intent, Membership, ServerId};

pub(super) fn with_drift(span: Duration) -> Duration {
    if Bug::NoDriftAllowance.is_on() { span } else { lease_times::with_drift(span) }
}

fn without_drift(span: Duration) -> Duration {
    span / (DRIFT_DIVISOR + 1) * DRIFT_DIVISOR
}

/// A replica whose lease is no longer renewed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Withheld {
    /// Every grant of this term after this one withholds the replica.
    after_serial: u64,
    /// When the last grant that covered the replica expires.
    covered_until: Moment,
}

impl Planner {
    pub(super) fn renew(&mut self, id: ServerId, heartbeat: &Heartbeat, anchor: Moment) -> Response {
        if self.in_flight.as_ref().is_some_and(|batch| batch.displaced.contains(&id)) {
            return Response::NotYet;
        }
        // A server whose heartbeats arrive, but to which no answer gets through, serves nothing. It must
        // count as silent, and its lease must be left to run out.
        let server = self.fleet.server_mut(id);
        let hears_us = heartbeat.applied > server.applied || heartbeat.applied >= server.granted;
        server.applied = server.applied.max(heartbeat.applied);
        if hears_us && self.fleet.record_heartbeat(id) {
            self.watch_server(id);
        }
        self.absorb(id, heartbeat);
        if !self.has_current_memberships(id) {
            return Response::NotYet;
        }
        let mut grant = self.grant(id, heartbeat, hears_us);
        grant.lease = grant.lease.min(anchor + self.settings.lease - self.now);
        Response::Grant(grant.into())
    }

    pub(super) fn absorb(&mut self, id: ServerId, heartbeat: &Heartbeat) {
        for bay in &heartbeat.unusable {
            let Some(target) = bay.damaged.and_then(|it| self.fleet.targets.get(&it)) else { continue };
            let recorded_at = target.record.server;
            self.fleet.damaged_at.insert(target.record.id, id);
            if !self.fleet.servers[&id].unusable.contains(bay) {
                self.watch_server(recorded_at);
            }
        }
        let server = self.fleet.server_mut(id);
        server.unusable.clone_from(&heartbeat.unusable);
        server.release.get_or_insert_with(|| heartbeat.release.clone());
        if heartbeat.is_stopping && !std::mem::replace(&mut server.is_stopping, true) {
            tracing::info!(server = heartbeat.server, "a server is stopping");
            self.watch_server(id);
        }
        for report in &heartbeat.targets {
            let Some(target) = self.fleet.targets.get_mut(&report.id) else { continue };
            if (target.record.server, target.record.incarnation) != (id, heartbeat.incarnation)
                || report.open_sequence < target.record.open_sequence
            {
                continue;
            }
            if report.failure.is_some() && target.report.failure.is_none() {
                tracing::warn!(
                    server = heartbeat.server,
                    drive_number = report.drive_number,
                    report.failure,
                    "a drive has failed"
                );
                self.watched.extend(&target.usage.chains);
            }
            if report.is_file_system_full && !target.report.is_file_system_full {
                tracing::warn!(
                    server = heartbeat.server,
                    drive_number = report.drive_number,
                    "a drive's file system is full"
                );
                self.watched.extend(&target.usage.chains);
            }
            if report.refused_chains != target.report.refused_chains {
                self.watched
                    .extend(report.refused_chains.iter().filter(|it| target.usage.chains.contains(it)));
            }
            target.report.absorb(report);
            let noted = report.notes.iter().filter(|note| !matches!(note.note, Note::Silent(_)));
            self.watched
                .extend(noted.map(|note| note.chain).filter(|chain| target.usage.chains.contains(chain)));
        }
        let server = self.fleet.server_mut(id);
        server.delay = heartbeat.delay.min(self.settings.lease);
        server.link.absorb(&heartbeat.network);
        for &probe in &heartbeat.probes {
            // A delayed heartbeat cannot take a result back.
            if let Some((_, known)) = server.probes.get_mut(&probe.number).filter(|it| !it.1.is_finished) {
                *known = probe;
            }
        }
        self.record_silences(id, heartbeat);
    }

    fn has_current_memberships(&mut self, id: ServerId) -> bool {
        let server = &self.fleet.servers[&id];
        let is_from_earlier_incarnation = |membership: Membership| {
            let target = &self.fleet.targets[&membership.target];
            target.record.server == id
                && membership.drive_incarnation != target.record.drive_incarnation
                && self.fleet.is_present(target)
                && target.report.failure.is_none()
        };
        let mut memberships =
            server.chains.iter().flat_map(|&chain| self.table[chain].record.members_and_joiner());
        let has_current_memberships =
            server.has_current_memberships || !memberships.any(is_from_earlier_incarnation);
        drop(memberships);
        self.fleet.server_mut(id).has_current_memberships = has_current_memberships;
        has_current_memberships
    }

    fn grant(&mut self, id: ServerId, heartbeat: &Heartbeat, extend: bool) -> Grant {
        self.grant_serial += 1;
        let grant_id = GrantId { term: self.term, serial: self.grant_serial, table: self.table.revision() };
        let server = self.fleet.server_mut(id);
        server.granted = Some(grant_id);
        let lease = if extend {
            let waited = if Bug::EvictionWithinLease.is_on() { Duration::ZERO } else { self.settings.lease };
            server.lease_until = self.now + with_drift(waited);
            self.settings.lease
        } else {
            without_drift(server.lease_until - self.now)
        };

        let server = &self.fleet.servers[&id];
        let withheld = server.targets.iter().flat_map(|&target| {
            self.fleet.targets[&target].withheld.keys().map(move |&chain| (target, chain))
        });
        let is_draining = |target: &TargetId| self.fleet.targets[target].record.intent == Intent::Drain;
        Grant {
            id: grant_id,
            lineage_id: self.lineages.lineage_id,
            lease,
            chains: self.changed_chains_for(server, heartbeat.applied),
            withheld: withheld.collect(),
            discard: heartbeat.targets.iter().flat_map(|report| self.unneeded_copies(report)).collect(),
            probes: server.probes.iter().map(|(&number, &(subject, _))| (number, subject)).collect(),
            format_level: self.upgrade.level,
            holders: self.holders_of_lost_chains(heartbeat),
            read_back: self.copies_to_read_back(heartbeat),
            other_copies: self.other_copies(heartbeat),
            volumes: self.lineages.committed_volumes(),
            overfull_volumes: Vec::new(),
            draining: Some(server.targets.iter().copied().filter(is_draining).collect()),
        }
    }

    fn changed_chains_for(&self, server: &Server, applied: Option<GrantId>) -> Vec<Chain> {
        let known = applied.map_or(0, |applied| applied.table);
        if known == self.table.revision() {
            return Vec::new();
        }
        // The store does not record which chains an earlier leader removed this server from, so it gets all that
        // leader's changes that it has missed.
        let missed = &self.inherited_changes[self.inherited_changes.partition_point(|it| it.0 <= known)..];
        // The drives of an abandoned chain are gone, so all the others remember it for a rebuild of the table.
        let is_other = |id: &&ChainId| !server.chains.contains(id) && !self.table.abandoned.contains(id);
        let missed = applied.iter().flat_map(|_| missed).map(|(_, id)| id).filter(is_other);
        let changed = server
            .chains
            .union(&self.table.abandoned)
            .chain(missed)
            .filter(|&&id| self.table.has_changed_since(id, known));
        changed.map(|&id| self.table[id].record.chain()).collect()
    }

    /// Stops renewing a member's lease, and says whether the lease is over.
    pub(super) fn withhold(&mut self, chain: ChainId, membership: Membership) -> bool {
        if !self.is_replaced(membership) {
            let covered_until = self.fleet.host(membership.target).lease_until;
            let from_now = Withheld { after_serial: self.grant_serial, covered_until };
            self.fleet.target_mut(membership.target).withheld.entry(chain).or_insert(from_now);
        }
        self.has_lease_ended(chain, membership)
    }

    /// The process that took the membership has been replaced, and its successor is granted nothing yet.
    pub(super) fn is_replaced(&self, membership: Membership) -> bool {
        let target = &self.fleet.targets[&membership.target];
        membership.drive_incarnation != target.record.drive_incarnation && target.report.failure.is_none()
            || !self.fleet.is_present(target)
    }

    pub(super) fn has_lease_ended(&self, chain: ChainId, membership: Membership) -> bool {
        let withheld = self.fleet.targets[&membership.target].withheld.get(&chain);
        self.is_replaced(membership)
            || self.has_handed_back(chain, membership)
            || withheld.is_some_and(|withheld| self.now >= withheld.covered_until)
    }

    /// Whether the server has applied a grant that withholds the replica.
    pub(super) fn has_handed_back(&self, chain: ChainId, membership: Membership) -> bool {
        let withheld = self.fleet.targets[&membership.target].withheld.get(&chain);
        let applied = self.fleet.host(membership.target).applied.filter(|applied| applied.term == self.term);
        withheld.zip(applied).is_some_and(|(withheld, applied)| applied.serial > withheld.after_serial)
    }

    /// Resumes renewing a member's lease. No batch may be removing that member.
    pub(super) fn cover_again(&mut self, chain: ChainId, membership: Membership) {
        self.fleet.target_mut(membership.target).withheld.remove(&chain);
    }
}
