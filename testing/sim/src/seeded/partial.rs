//! Partial failures: a drive that hangs or is slow, a bad link, or a partition between two servers.
//!
//! In a storm these faults come and go among all the others, and only the usual checks apply. Some seeds
//! instead have one lasting fault, in an otherwise healthy cluster with spare capacity, perhaps beside a dead
//! server. Those seeds also check that the part leaves every chain and stays out, and that spares replace it.
//! They check too that nothing leaves when all drives slow down alike, or when links lose packets only
//! because they are full.

use std::time::Duration;

use catena_types::heartbeat::{NetworkReport, PROBE_BYTES, PROBE_TIMEOUT, Probe, ProbeSubject, Segments};
use catena_types::{Chain, Member};

use super::Cluster;
use super::faults::Cure;
use super::server::{Bay, Server};
use super::world::{Happening, Node, World, address_of};

/// From the start of the storm. A server that dies does so at the start, and has left its chains by then.
pub const STRIKES_AFTER: Duration = Duration::from_secs(4);
const REPLACED_WITHIN: Duration = Duration::from_secs(12);
/// Long enough for a part that returns too early to do so.
pub const STORM: Duration = Duration::from_secs(22);

pub const PROBE_US: u64 = 10_000;
const BAD_LINK_SLOWNESS: u64 = 1000;
/// Percentages of packets lost: by a bad link or path, by a full link, and by a link with far more demand
/// than it carries.
const BAD_LOSS: u32 = 30;
const FULL_LOSS: u32 = 2;
const OVERLOADED_LOSS: u32 = 25;
/// What a full link carries between two heartbeats.
const FULL_LINK_BYTES: u64 = 40 << 20;

/// The first server is the faulty one, the second is the other end of a partition, and the last is the one
/// that dies.
const FAULTY: usize = 0;
const NEIGHBOUR: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
/// The kinds of lasting partial failure, including conditions for which no part is to blame.
pub enum Partial {
    HungDrive,
    /// The drive is replaced by an empty one that hangs.
    HungReplacement,
    SlowDrive,
    BadLink,
    CutPath,
    AllDrivesSlow,
    /// Every link is full, so probes through the bad one are no slower than the rest.
    BadLinkAmongFull,
    BadPathAmongFull,
    OneLinkOverloaded,
    AllLinksOverloaded,
}

impl Partial {
    pub const ALL: &[Self] = &[
        Self::HungDrive,
        Self::HungReplacement,
        Self::SlowDrive,
        Self::BadLink,
        Self::CutPath,
        Self::AllDrivesSlow,
        Self::BadLinkAmongFull,
        Self::BadPathAmongFull,
        Self::OneLinkOverloaded,
        Self::AllLinksOverloaded,
    ];

    /// No part is to blame, so none may leave a chain.
    fn is_blameless(self) -> bool {
        matches!(self, Self::AllDrivesSlow | Self::OneLinkOverloaded | Self::AllLinksOverloaded)
    }
}

/// A fault that lasts for the whole storm.
#[derive(Clone, Copy, Debug)]
pub struct Lasting {
    pub fault: Partial,
    pub beside_dead_server: bool,
}

impl Cluster {
    pub(super) fn begin_lasting_fault(&mut self, lasting: Lasting) {
        if lasting.beside_dead_server {
            self.crash(Node::Server(self.servers.len() - 1), STORM);
        }
        self.world.schedule(STRIKES_AFTER, Happening::Fault { is_ambush: false });
    }

    pub(super) fn strike_lastingly(&mut self, fault: Partial) {
        self.world.trace(format_args!("FAULT {fault:?} at server {FAULTY}, until the storm ends"));
        let (faulty, neighbour) = (Node::Server(FAULTY), Node::Server(NEIGHBOUR));
        match fault {
            Partial::HungDrive => self.servers[FAULTY].bays[0].is_hung = true,
            Partial::HungReplacement => {
                self.wipe(FAULTY, 0, Duration::ZERO);
                self.servers[FAULTY].bays[0].is_hung = true;
            }
            Partial::SlowDrive => self.servers[FAULTY].bays[0].is_slow = true,
            Partial::BadLink => self.world.bad_links[FAULTY] = true,
            Partial::CutPath => {
                self.world.link(faulty, neighbour).cut_until = self.storm_end;
                self.world.link(neighbour, faulty).cut_until = self.storm_end;
            }
            Partial::AllDrivesSlow => {
                // One is first, or no drive would come under suspicion at all.
                self.servers[FAULTY].bays[0].is_slow = true;
                self.world.schedule(Duration::from_secs(1), Happening::Cure(Cure::SlowAllDown));
            }
            Partial::BadLinkAmongFull => {
                self.world.full_links.fill(Some(FULL_LOSS));
                self.world.bad_links[FAULTY] = true;
            }
            Partial::BadPathAmongFull => {
                self.world.full_links.fill(Some(FULL_LOSS));
                self.world.bad_path = Some([faulty, neighbour]);
            }
            Partial::OneLinkOverloaded => self.world.full_links[FAULTY] = Some(OVERLOADED_LOSS),
            Partial::AllLinksOverloaded => self.world.full_links.fill(Some(OVERLOADED_LOSS)),
        }
    }

    pub(super) fn check_lasting_fault(&self) -> Result<(), String> {
        let Some(Lasting { fault, beside_dead_server }) = self.world.scenario.lasting else { return Ok(()) };
        let age = (self.world.now + STORM).saturating_sub(self.storm_end + STRIKES_AFTER);
        if age < if fault.is_blameless() { Duration::from_millis(1) } else { REPLACED_WITHIN } {
            return Ok(());
        }
        let copies = usize::from(self.world.scenario.settings.copies) - usize::from(beside_dead_server);
        for chain in self.chains() {
            if self.depends_on(&chain, fault) {
                return Err(format!("{age:?} after {fault:?}, {chain:?} still depends on the faulty part"));
            }
            if chain.members.len() < copies {
                return Err(format!("{age:?} after {fault:?}, {chain:?} is short of copies"));
            }
        }
        Ok(())
    }

    fn depends_on(&self, chain: &Chain, fault: Partial) -> bool {
        let memberships = || chain.members.iter().copied().chain(chain.joiner.map(|joiner| joiner.member));
        let is_on = |server| {
            memberships()
                .any(|membership: Member| Node::server_at(membership.address) == Node::Server(server))
        };
        match fault {
            Partial::HungDrive | Partial::HungReplacement | Partial::SlowDrive => {
                memberships().any(|membership| membership.target == self.servers[FAULTY].bays[0].id())
            }
            Partial::BadLink | Partial::BadLinkAmongFull => is_on(FAULTY),
            Partial::BadPathAmongFull => is_on(FAULTY) && is_on(NEIGHBOUR),
            // A partition that no write has to cross cannot be detected.
            Partial::CutPath => {
                let path: Vec<_> = chain.write_path().map(|member| Node::server_at(member.address)).collect();
                let ends = [FAULTY, NEIGHBOUR].map(Node::Server);
                self.files.iter().any(|file| file.chain == chain.id)
                    && path.windows(2).any(|hop| hop.iter().all(|node| ends.contains(node)))
            }
            Partial::AllDrivesSlow | Partial::OneLinkOverloaded | Partial::AllLinksOverloaded => false,
        }
    }
}

/// What a server says of its traffic, one heartbeat after it had moved `moved_bytes`.
pub(super) fn network_report(world: &World, server: usize, moved_bytes: u64) -> NetworkReport {
    let from = Node::Server(server);
    let segments_to = |neighbour| {
        let to = Node::Server(neighbour);
        let resent =
            if world.is_lossy(from, to) { BAD_LOSS } else { world.congestion(from, to).unwrap_or(0) };
        (address_of(neighbour), Segments { sent: 100, resent })
    };
    let more_bytes = match world.full_links[server] {
        None => 0,
        Some(_) if world.has_bad_link(from) => FULL_LINK_BYTES / 2,
        Some(_) => FULL_LINK_BYTES,
    };
    let neighbours = (0..world.scenario.servers).filter(|&neighbour| neighbour != server);
    NetworkReport {
        queued_writes: 0,
        moved_bytes: moved_bytes + more_bytes,
        late: Vec::new(),
        segments: neighbours.map(segments_to).collect(),
    }
}

impl Server {
    /// Takes a probe `step_us` further, at the speed that the faults of the moment allow.
    pub(super) fn advance_probe(
        &self,
        world: &mut World,
        subject: ProbeSubject,
        probe: &mut Probe,
        step_us: u64,
    ) {
        let (whole_us, limit_us) = match subject {
            ProbeSubject::Drive(id) => {
                let bay = self.bays.iter().find(|bay| bay.id() == id && !bay.is_hung && !bay.has_failed);
                (bay.map(|bay: &Bay| PROBE_US * u64::from(bay.slowness())), u64::MAX)
            }
            ProbeSubject::Neighbour(address) | ProbeSubject::Connection(address) => {
                let ends = [self.node(), Node::server_at(address)];
                let is_slow =
                    world.is_lossy(ends[0], ends[1]) || world.congestion(ends[0], ends[1]).is_some();
                let slowness = if is_slow { BAD_LINK_SLOWNESS } else { 1 };
                (
                    world.connects(ends[0], ends[1]).then_some(PROBE_US * slowness),
                    PROBE_TIMEOUT.as_micros() as u64,
                )
            }
        };
        let (all, left) = (u64::from(PROBE_BYTES), u64::from(PROBE_BYTES) - probe.moved_bytes);
        let spent_us = whole_us.map_or(step_us, |us| step_us.min((us * left).div_ceil(all)));
        probe.moved_bytes += whole_us.map_or(0, |us| left.min((all * spent_us).div_ceil(us)));
        probe.elapsed_us += spent_us;
        probe.has_connected |= whole_us.is_some();
        let is_enough = probe.has_connected && matches!(subject, ProbeSubject::Connection(_));
        probe.is_finished = is_enough || probe.moved_bytes == all || probe.elapsed_us >= limit_us;
    }
}
