//! Decides which process holds a server's name, and checks that its drives are not old copies.
//!
//! A process registers for a name by quoting the incarnation that holds the name (the *incumbent*). Only the
//! manager can have told it that number, so the process was alive after the incumbent started, and a dead
//! process's delayed heartbeat never wins. If the process also has the incumbent's address and one of its
//! drives, both of which are exclusive, the incumbent is dead and no longer uses its lease. Otherwise the two
//! may be running side by side, and the registration waits until the incumbent is declared dead.

use std::collections::BTreeSet;

use catena_types::heartbeat::{Heartbeat, MAX_NAME_BYTES, TargetReport};
use catena_types::sabotage::Bug;
use catena_types::{Moment, TargetId};
use catena_wire::manager::Response;
use tracing::{info, warn};

use super::domains;
use super::fleet::Server;
use super::record::{Intent, Key, Record, ServerId, ServerRecord, TargetRecord};
use super::{Batch, Planner};

pub(super) const MAX_REGISTRATIONS: usize = 4096;
const MAX_TARGETS_PER_SERVER: usize = 256;

/// A process that waits for its name, or for a drive, to be recorded as its own.
#[derive(Clone, Debug)]
pub(super) struct Registration {
    heartbeat: Heartbeat,
    first_at: Moment,
    last_at: Moment,
}

impl Planner {
    /// Identifies the server that sent a heartbeat. If the process or one of its drives is not on record,
    /// returns the response to send instead.
    pub(super) fn identify(&mut self, heartbeat: &Heartbeat) -> Result<ServerId, Response> {
        let holder = self.holder_of(&heartbeat.server);
        let is_incumbent = holder.is_some_and(|server| server.record.incarnation == heartbeat.incarnation);
        if let Some(server) = holder.filter(|_| is_incumbent)
            && self.unrecorded(heartbeat).next().is_none()
        {
            return Ok(server.record.id);
        }
        // A process that has had a grant caches chains, and the manager cannot tell which changes it has
        // missed.
        let has_lost_drive = || {
            let mut hosts =
                self.unrecorded(heartbeat).filter_map(|report| self.fleet.targets.get(&report.id));
            hosts.any(|target| Some(target.record.server) != holder.map(|server| server.record.id))
        };
        if heartbeat.applied.is_some() && (!is_incumbent || has_lost_drive()) {
            return Err(Response::Refused(format!(
                "this process is no longer on record as {}: it was forgotten, or another took its name or a \
                 drive. Restart it.",
                heartbeat.server
            )));
        }
        match holder.map(|server| server.record.incarnation) {
            Some(incumbent) if !is_incumbent && heartbeat.replaces != Some(incumbent) => {
                Err(Response::NameInUse(incumbent))
            }
            _ => Err(self.register(heartbeat)),
        }
    }

    fn holder_of(&self, name: &str) -> Option<&Server> {
        self.fleet.by_name.get(name).map(|id| &self.fleet.servers[id])
    }

    /// The working drives that are not yet on record as this process's, or that it has opened again since.
    fn unrecorded<'a>(&'a self, heartbeat: &'a Heartbeat) -> impl Iterator<Item = &'a TargetReport> {
        let server = self.fleet.by_name.get(&heartbeat.server).copied();
        heartbeat.targets.iter().filter(move |report| {
            let record = self.fleet.targets.get(&report.id).map(|target| &target.record);
            report.failure.is_none()
                && record.is_none_or(|record| {
                    (Some(record.server), record.incarnation) != (server, heartbeat.incarnation)
                        || report.open_sequence > record.open_sequence
                })
        })
    }

    fn register(&mut self, heartbeat: &Heartbeat) -> Response {
        if let Err(reason) = check_shape(heartbeat) {
            return Response::Refused(reason);
        }
        let earlier = self.registrations.get(&heartbeat.server);
        if earlier.is_none() && self.registrations.len() >= MAX_REGISTRATIONS {
            return Response::NotYet;
        }
        let earlier =
            earlier.filter(|registration| registration.heartbeat.incarnation == heartbeat.incarnation);
        let first_at = earlier.map_or(self.now, |registration| registration.first_at);
        let registration = Registration { heartbeat: heartbeat.clone(), first_at, last_at: self.now };
        self.registrations.insert(heartbeat.server.clone(), registration);

        // Refuse only after a run of heartbeats from the rival, since a single one may be a dead process's
        // delayed message.
        let persists =
            |rival: &&Server| rival.heard_at > first_at.max(rival.steady_since) + self.settings.lease;
        match self.rivals(heartbeat).filter(|rival| !rival.dead).find(persists) {
            Some(rival) => Response::Refused(format!(
                "{} is running at {} with the same name or a copy of the same drive. Stop one of the two.",
                rival.record.name, rival.record.address
            )),
            None => Response::NotYet,
        }
    }

    /// The other processes that may still be running with the name or a drive that this heartbeat registers.
    fn rivals<'a>(&'a self, heartbeat: &'a Heartbeat) -> impl Iterator<Item = &'a Server> {
        let claimed = self.unrecorded(heartbeat).filter_map(|report| self.fleet.targets.get(&report.id));
        let in_use = claimed.filter(|target| self.fleet.is_present(target));
        let in_use = Vec::from_iter(in_use);
        let holder = self.holder_of(&heartbeat.server).filter(|holder| {
            let has_its_drive = in_use.iter().any(|target| target.record.server == holder.record.id);
            let is_gone = holder.record.address == heartbeat.address && has_its_drive;
            holder.record.incarnation != heartbeat.incarnation && !is_gone
        });
        // A target that has failed never serves again, and its server must register the drive anew to reopen it.
        let working = in_use.into_iter().filter(|target| target.report.failure.is_none());
        let hosts = BTreeSet::from_iter(working.map(|target| target.record.server));
        let hosts = hosts.into_iter().map(|id| &self.fleet.servers[&id]);
        hosts.filter(|host| host.record.name != heartbeat.server).chain(holder)
    }

    pub(super) fn admit_registrations(&mut self, batch: &mut Batch) {
        for (name, registration) in std::mem::take(&mut self.registrations) {
            let heartbeat = &registration.heartbeat;
            let is_current = self.holder_of(&name).is_none_or(|holder| {
                heartbeat.replaces == Some(holder.record.incarnation)
                    || heartbeat.incarnation == holder.record.incarnation
                        && self.unrecorded(heartbeat).next().is_some()
            });
            if !is_current || self.now - registration.last_at > self.settings.lease {
                continue;
            }
            let is_contested =
                self.rivals(heartbeat).any(|rival| !rival.dead || self.now < rival.lease_until)
                    || heartbeat.targets.iter().any(|report| batch.has(Key::Target(report.id)));
            if is_contested || batch.is_full() {
                self.registrations.insert(name, registration);
            } else {
                self.admit(registration.heartbeat, batch);
            }
        }
    }

    fn admit(&self, heartbeat: Heartbeat, batch: &mut Batch) {
        let holder = self.holder_of(&heartbeat.server).map(|server| &server.record);
        let id = holder.map_or_else(|| self.unused_server_id(batch), |record| record.id);
        batch.displaced.extend(self.rivals(&heartbeat).map(|rival| rival.record.id));
        if holder.is_none_or(|record| record.incarnation != heartbeat.incarnation) {
            info!(server = heartbeat.server, address = %heartbeat.address, "a server has started");
            batch.displaced.insert(id);
            let arriving = batch.records.values().filter_map(|record| match record {
                Some(Record::Server(server)) => Some(server),
                _ => None,
            });
            let domain = domains::spelling(
                &heartbeat,
                self.fleet.servers.values().map(|it| &it.record).chain(arriving),
            );
            if domain != heartbeat.domain {
                info!(
                    server = heartbeat.server,
                    typed = heartbeat.domain,
                    domain,
                    "a server joins a domain that is spelt alike"
                );
            }
            batch.put(Record::Server(ServerRecord {
                id,
                name: heartbeat.server.clone(),
                domain,
                address: heartbeat.address,
                incarnation: heartbeat.incarnation,
            }));
        }
        for report in self.unrecorded(&heartbeat) {
            let record = self.next_drive_incarnation(report, id, heartbeat.incarnation);
            self.record_age(report, &record, batch);
            batch.put(Record::Target(record));
            if let Some(before) = self.started_over_as(report, &heartbeat) {
                batch.put(Record::Target(TargetRecord {
                    incarnation: !heartbeat.incarnation,
                    ..before.clone()
                }));
            }
            self.give_up_replaced(report, &heartbeat, batch);
        }
        batch.admitted.push((id, heartbeat));
    }

    /// A newly formatted drive replaces those that are missing from its bay. One that has served before proves nothing about
    /// them: it may have changed places with one.
    fn give_up_replaced(&self, report: &TargetReport, heartbeat: &Heartbeat, batch: &mut Batch) {
        let is_new = !self.fleet.targets.contains_key(&report.id) && report.lineage.is_none();
        let Some(server) = self.holder_of(&heartbeat.server).filter(|_| is_new) else { return };
        for &id in server.targets.iter().filter(|&&id| !works_in(heartbeat, id)) {
            let record = match batch.records.get(&Key::Target(id)) {
                Some(Some(Record::Target(changed))) => changed,
                _ => &self.fleet.targets[&id].record,
            };
            if (record.server, record.drive_number) == (server.record.id, report.drive_number) {
                batch.put(Record::Target(TargetRecord { intent: Intent::Forget, ..record.clone() }));
            }
        }
    }

    /// The target that this same process had in the drive's bay before. It must no longer count as present.
    fn started_over_as(&self, report: &TargetReport, heartbeat: &Heartbeat) -> Option<&TargetRecord> {
        let mut records =
            self.holder_of(&heartbeat.server)?.targets.iter().map(|id| &self.fleet.targets[id].record);
        records.find(|it| {
            (it.drive_number, it.incarnation) == (report.drive_number, heartbeat.incarnation)
                && !works_in(heartbeat, it.id)
        })
    }

    fn unused_server_id(&self, batch: &Batch) -> ServerId {
        let used = self.fleet.servers.keys().chain(batch.admitted.iter().map(|(id, _)| id));
        ServerId(used.max().map_or(0, |id| id.0 + 1))
    }

    fn next_drive_incarnation(
        &self,
        report: &TargetReport,
        server: ServerId,
        incarnation: u64,
    ) -> TargetRecord {
        let mut record = TargetRecord::new(report, server, incarnation);
        if let Some(before) = self.fleet.targets.get(&report.id) {
            let is_old_copy = report.commit_sequence_at_open
                < before.record.commit_sequence.max(before.report.commit_sequence)
                && !Bug::OldCopyTrusted.is_on();
            record.drive_incarnation =
                before.record.drive_incarnation + u32::from(!Bug::RestartUnnoticed.is_on());
            record.trusted_from = before.record.trusted_from;
            let is_unproven = report.continuity_token != before.record.continuity_token;
            record.unproven_in =
                if is_unproven { record.drive_incarnation } else { before.record.unproven_in };
            if is_old_copy {
                warn!(target = %report.id, "a drive is an old copy of itself, and must resync all its chains");
                record.trusted_from = record.drive_incarnation;
            }
            if before.record.intent == Intent::Drain {
                record.intent = Intent::Drain;
            }
        }
        record
    }

    /// The batch that admitted this process has been committed.
    pub(super) fn finish_admission(&mut self, id: ServerId, heartbeat: &Heartbeat) {
        let server = self.fleet.server_mut(id);
        server.has_current_memberships = false;
        self.last_arrival = self.now;
        self.fleet.record_heartbeat(id);
        self.absorb(id, heartbeat);
        self.watch_server(id);
    }
}

fn works_in(heartbeat: &Heartbeat, target: TargetId) -> bool {
    heartbeat.targets.iter().any(|report| report.id == target && report.failure.is_none())
}

fn check_shape(heartbeat: &Heartbeat) -> Result<(), String> {
    let working = || heartbeat.targets.iter().filter(|report| report.failure.is_none());
    if [&heartbeat.server, &heartbeat.domain].iter().any(|name| !(1..=MAX_NAME_BYTES).contains(&name.len())) {
        Err(format!("a server's name and its failure domain must each have 1 to {MAX_NAME_BYTES} bytes"))
    } else if heartbeat.targets.len() > MAX_TARGETS_PER_SERVER {
        Err(format!("a server has at most {MAX_TARGETS_PER_SERVER} drives; run several on this machine"))
    } else if working().map(|report| report.id).collect::<BTreeSet<TargetId>>().len() < working().count() {
        Err("two of the server's drives are copies of one another; empty one of them".into())
    } else {
        Ok(())
    }
}
