//! A trial compares a suspect part with its peers, by probes that all move the same data at the same moment.
//!
//! | Part | Its own probes | The control probes |
//! |---|---|---|
//! | Drive | It writes a chunk to free space | Three other drives do the same |
//! | Link of X | P and Q each exchange a chunk with X | P and Q exchange chunks with each other |
//! | Path from A to B | A exchanges a chunk with B | A and B each exchange one with P |
//!
//! A full link can drop half of all packets, which is more than many bad cables do. It differs from a bad one
//! only in carrying data at its full rate. So a busy link is exempt, and a path between congested servers
//! only has to let a connection through. A part whose packet loss stands out from its peers' (`losses`)
//! fails, unless it is a link that carries as much data as they do.
//!
//! Probes need no clients, so they also show when a part that gets no traffic has recovered. A link is probed
//! by its neighbours, because its own reports may not get through. The comparison favours the suspect: its
//! fastest probe is compared with the second fastest control, and an unfinished probe of its own is assumed
//! to be about to end.

use std::time::Duration;

use catena_types::heartbeat::{PROBE_BYTES, PROBE_TIMEOUT, Probe, ProbeSubject};
use catena_types::sabotage::Bug;
use catena_types::{Moment, TargetId};

use super::Part;
use super::symptoms::median;
use crate::planner::Planner;
use crate::planner::fleet::{Server, Target};
use crate::planner::placement::mix;
use crate::planner::record::ServerId;

/// Clients avoid a part whose service time is this many times its peers'. At `EXCLUDED_SLOWNESS` it leaves
/// its chains.
pub(super) const AVOIDED_SLOWNESS: u64 = 3;
const EXCLUDED_SLOWNESS: u64 = 4;
/// A probe that takes less than this passes, however fast the controls are.
const HARMLESS_DRIVE_PROBE_US: u64 = 10_000;
const HARMLESS_NETWORK_PROBE_US: u64 = 300_000;
/// This many times a probe's wait for a CPU is subtracted from its time, because the threads ahead of it at
/// the drive wait too.
const STARVATION_EXEMPTION: u64 = 2;
/// On full links, loss must last longer than the two seconds for which servers report a single burst of it.
const MAX_LOSS_BURST: Duration = Duration::from_millis(2500);

const CONTROL_DRIVES: usize = 3;
/// A trial that has decided nothing by then begins again with other peers.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(6);
/// No network trial begins that would give a server more probes than this to make at once.
const MAX_PROBES_FOR_A_SERVER: usize = 8;

#[derive(Clone, Debug)]
pub(super) struct Trial {
    began: Moment,
    /// If false, the probes only open a connection.
    moves_data: bool,
    /// Each probe by the server that makes it, and its number.
    own: Vec<(ServerId, u64)>,
    controls: Vec<(ServerId, u64)>,
    /// All that each server in a network trial had sent and received when it began.
    moved_before: Vec<(ServerId, u64)>,
}

#[derive(Debug)]
pub(super) enum Outcome {
    Undecided,
    Good,
    /// The trial has shown the part to be neither faulty nor healthy.
    Exempt,
    Bad(Failure),
}

#[derive(Debug)]
pub(super) struct Failure {
    /// What to tell the operator. `None` while the probes have run too briefly to give a figure.
    pub finding: Option<String>,
    pub is_stalled: bool,
    pub is_unreachable: bool,
    /// False if the part is only a little slow, or if other traffic explains its slowness.
    pub may_exclude: bool,
    /// The controls of a network trial were quick, so the network as a whole is not saturated.
    pub have_peers_room: bool,
}

impl Failure {
    fn of(probe: Probe, peer_service_time: u64, may_exclude: bool) -> Self {
        let is_overdue = Duration::from_micros(probe.elapsed_us) >= PROBE_TIMEOUT;
        let finding = (probe.is_finished || is_overdue).then(|| describe(probe, peer_service_time));
        Self {
            finding,
            is_stalled: is_overdue && probe.moved_bytes < PROBE_BYTES.into(),
            is_unreachable: false,
            may_exclude,
            have_peers_room: peer_service_time
                < Work { us: HARMLESS_NETWORK_PROBE_US, bytes: PROBE_BYTES.into() }.service_time(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Work {
    pub us: u64,
    pub bytes: u64,
}

impl Work {
    /// Microseconds for each MiB.
    pub fn service_time(self) -> u64 {
        (self.us.saturating_mul(1 << 20) / self.bytes.max(1)).max(1)
    }

    fn done_by(probe: Probe) -> Self {
        Self { us: probe.elapsed_us, bytes: probe.moved_bytes }
    }

    fn at_best(probe: Probe) -> Self {
        let pending = if probe.is_finished { 0 } else { PROBE_BYTES };
        Self { us: probe.elapsed_us, bytes: probe.moved_bytes.saturating_add(pending.into()) }
    }
}

/// Probes, each with the server that is to make it.
type Orders = Vec<(ServerId, ProbeSubject)>;

/// What a trial is to consist of.
struct TrialPlan {
    own: Orders,
    controls: Orders,
    /// The servers whose links it uses.
    ends: Vec<ServerId>,
}

impl Planner {
    /// Returns `None` if the part cannot be tried now.
    pub(super) fn begin_trial(&mut self, part: Part) -> Option<Trial> {
        if !self.is_in_service(part) {
            return None;
        }
        let moves_data = self.suspects.lossy.contains_key(&part)
            || !matches!(part, Part::Path(low, high) if self.is_congested(low) || self.is_congested(high));
        let TrialPlan { own, controls, ends } = match part {
            Part::Drive(id) => self.drive_probes(id),
            Part::Link(id) => self.link_probes(id),
            Part::Path(low, high) => self.path_probes(low, high, moves_data)?,
        };
        let moved_before =
            ends.into_iter().map(|id| (id, self.fleet.servers[&id].link.moved_bytes)).collect();
        Some(Trial {
            began: self.now,
            moves_data,
            own: self.order(own),
            controls: self.order(controls),
            moved_before,
        })
    }

    pub(super) fn end_trial(&mut self, trial: Option<Trial>) {
        for (id, number) in trial.into_iter().flat_map(|trial| [trial.own, trial.controls]).flatten() {
            self.fleet.servers.get_mut(&id).map(|server| server.probes.remove(&number));
        }
    }

    fn order(&mut self, orders: Orders) -> Vec<(ServerId, u64)> {
        let give = |(server, subject)| {
            self.suspects.last_probe += 1;
            // The number differs from those that earlier leaders gave.
            let number = self.term << 40 | self.suspects.last_probe;
            self.fleet.server_mut(server).probes.insert(number, (subject, Probe::default()));
            (server, number)
        };
        orders.into_iter().map(give).collect()
    }

    fn drive_probes(&self, id: TargetId) -> TrialPlan {
        let order = |target: &Target| (target.record.server, ProbeSubject::Drive(target.record.id));
        let is_fit = |peer: &&Target| {
            peer.record.id != id && !peer.is_nearly_full() && !self.suspects.has(Part::Drive(peer.record.id))
        };
        let peers = self.draw(self.trusted_drives().filter(is_fit).collect(), CONTROL_DRIVES);
        let (own, controls) = (vec![order(&self.fleet.targets[&id])], peers.into_iter().map(order).collect());
        TrialPlan { own, controls, ends: Vec::new() }
    }

    fn link_probes(&self, id: ServerId) -> TrialPlan {
        let partners = self.partners(&[id], 2);
        let own = partners.iter().map(|&partner| self.exchange(partner, id)).collect();
        let controls = match partners[..] {
            [one, other] => vec![self.exchange(one, other), self.exchange(other, one)],
            _ => Vec::new(),
        };
        TrialPlan { own, controls, ends: partners.into_iter().chain([id]).collect() }
    }

    fn path_probes(&self, low: ServerId, high: ServerId, moves_data: bool) -> Option<TrialPlan> {
        let probe = |from, to: ServerId| match moves_data {
            true => self.exchange(from, to),
            false => (from, ProbeSubject::Connection(self.fleet.servers[&to].record.address)),
        };
        let partners = self.partners(&[low, high], 1);
        let controls =
            partners.iter().flat_map(|&partner| [low, high].map(|end| probe(end, partner))).collect();
        let are_free = [low, high].iter().all(|end| self.can_probe(&self.fleet.servers[end]));
        let ends = partners.into_iter().chain([low, high]).collect();
        are_free.then(|| TrialPlan { own: vec![probe(low, high)], controls, ends })
    }

    fn exchange(&self, from: ServerId, with: ServerId) -> (ServerId, ProbeSubject) {
        (from, ProbeSubject::Neighbour(self.fleet.servers[&with].record.address))
    }

    fn can_probe(&self, server: &Server) -> bool {
        self.fleet.answers(server) && server.probes.len() + 2 <= MAX_PROBES_FOR_A_SERVER
    }

    /// Picks servers to probe with, among those whose links are not avoided and that are not blamed for a
    /// faulty path.
    fn partners(&self, ends: &[ServerId], count: usize) -> Vec<ServerId> {
        let is_fit = |&id: &ServerId| {
            self.can_probe(&self.fleet.servers[&id])
                && !self.suspects.open.get(&Part::Link(id)).is_some_and(|link| link.is_avoided)
                && !self.suspects.blames(id)
                && !ends.contains(&id)
        };
        let (clear, suspected): (Vec<_>, Vec<_>) = self
            .fleet
            .servers
            .keys()
            .copied()
            .filter(is_fit)
            .partition(|&id| !self.suspects.has(Part::Link(id)));
        let mut partners = self.draw(clear, count);
        partners.extend(self.draw(suspected, count - partners.len()));
        partners
    }

    fn draw<T>(&self, mut candidates: Vec<T>, count: usize) -> Vec<T> {
        let steps = 0..count.min(candidates.len()) as u64;
        let seed = mix(self.term, self.suspects.last_probe);
        steps
            .map(|step| candidates.swap_remove((mix(seed, step) % candidates.len() as u64) as usize))
            .collect()
    }

    /// What the trial shows so far, and whether it is over.
    pub(super) fn assess(&self, part: Part, trial: &Trial) -> (Outcome, bool) {
        let (Some(own), Some(controls)) = (self.results(&trial.own), self.results(&trial.controls)) else {
            return (Outcome::Undecided, true);
        };
        let is_finished = |probes: &[Probe]| probes.iter().all(|probe| probe.is_finished);
        let outcome = if !self.can_be_evaluated(part, trial) {
            Outcome::Undecided
        } else if matches!(part, Part::Drive(_)) {
            self.compare_speeds(part, trial, &own, &controls)
        } else if !own.iter().any(|probe| probe.has_connected) && is_finished(&own) {
            evaluate_unreachable(&own, &controls)
        } else if let Some(failure) = self.evaluate_loss(part, trial, &own, &controls) {
            Outcome::Bad(failure)
        } else if trial.moves_data {
            self.compare_speeds(part, trial, &own, &controls)
        } else if is_finished(&own) {
            Outcome::Good
        } else {
            Outcome::Undecided
        };
        let is_over = match outcome {
            Outcome::Good | Outcome::Exempt => true,
            Outcome::Bad(_) => is_finished(&own),
            Outcome::Undecided => {
                is_finished(&own) && is_finished(&controls)
                    || !self.is_in_service(part)
                    || self.now - trial.began >= TRIAL_TIMEOUT
            }
        };
        (outcome, is_over)
    }

    pub(super) fn log_trial(&self, part: Part, trial: &Trial, outcome: &Outcome) {
        let (own, controls) = (self.results(&trial.own), self.results(&trial.controls));
        let (carried, loss) = (Vec::from_iter(self.carried_during(trial)), self.suspects.lossy.get(&part));
        tracing::debug!(
            part = self.name(part),
            ?outcome,
            ?own,
            ?controls,
            ?carried,
            ?loss,
            "a trial has ended"
        );
    }

    /// A lossy part fails whatever the controls do, since on full links they are as slow as its own probes.
    /// The probes still matter: a full queue can starve one connection, and their eight new ones even that
    /// out.
    fn evaluate_loss(&self, part: Part, trial: &Trial, own: &[Probe], controls: &[Probe]) -> Option<Failure> {
        let (loss, since) = self.suspects.lossy.get(&part).filter(|_| trial.moves_data)?;
        let is_quick = |probe: &Probe| probe.elapsed_us < HARMLESS_NETWORK_PROBE_US;
        let may_be_full = matches!(part, Part::Link(id) if self.carries_as_much_as_a_partner(id, trial));
        // A quick probe shows that the loss is over, though it is still being reported.
        if own.iter().any(is_quick) || may_be_full && !Bug::FullLinkBlamed.is_on() {
            return None;
        }
        let are_links_free = !controls.is_empty() && controls.iter().all(|it| it.is_finished && is_quick(it));
        let is_proven = are_links_free || self.now - *since >= MAX_LOSS_BURST;
        let finding = is_proven.then(|| loss.describe());
        Some(Failure {
            finding,
            is_stalled: true,
            is_unreachable: false,
            may_exclude: is_proven,
            have_peers_room: are_links_free,
        })
    }

    fn carries_as_much_as_a_partner(&self, id: ServerId, trial: &Trial) -> bool {
        let (own, partners): (Vec<_>, Vec<_>) = self.carried_during(trial).partition(|&(end, _)| end == id);
        let least = |ends: Vec<(ServerId, u64)>| ends.into_iter().map(|(_, bytes)| bytes).min();
        least(own) >= least(partners)
    }

    /// The bytes that each server in a network trial has sent and received since the trial began.
    fn carried_during(&self, trial: &Trial) -> impl Iterator<Item = (ServerId, u64)> {
        trial.moved_before.iter().map(|&(id, before)| {
            (id, self.fleet.servers.get(&id).map_or(0, |it| it.link.moved_bytes.saturating_sub(before)))
        })
    }

    fn compare_speeds(&self, part: Part, trial: &Trial, own: &[Probe], controls: &[Probe]) -> Outcome {
        let best = own
            .iter()
            .map(|&probe| discount_starvation(probe))
            .min_by_key(|&it| Work::at_best(it).service_time());
        let Some(best) = best else { return Outcome::Exempt };
        let is_drive = matches!(part, Part::Drive(_));
        let harmless_us = if is_drive { HARMLESS_DRIVE_PROBE_US } else { HARMLESS_NETWORK_PROBE_US };
        if best.elapsed_us < harmless_us || controls.is_empty() {
            return if best.is_finished && best.moved_bytes > 0 { Outcome::Good } else { Outcome::Undecided };
        }
        let peer_service_time = peer_service_time(controls, min_control_bytes(part));
        let slowness = |peer_service_time| Work::at_best(best).service_time() / peer_service_time;
        let Some(peer_service_time) = peer_service_time.filter(|&peers| slowness(peers) >= AVOIDED_SLOWNESS)
        else {
            let has_had_time = |control: &Probe| control.is_finished || control.elapsed_us >= best.elapsed_us;
            return match best.is_finished && controls.iter().all(has_had_time) {
                false => Outcome::Undecided,
                // Controls on full links can be as slow as a bad link that is idle, so matching them proves
                // nothing.
                true if best.moved_bytes >= PROBE_BYTES.into() => Outcome::Good,
                true => Outcome::Exempt,
            };
        };
        let is_busy = self.is_busy(part, trial, peer_service_time);
        if is_busy && !is_drive && best.is_finished {
            return Outcome::Exempt;
        }
        Outcome::Bad(Failure::of(
            best,
            peer_service_time,
            slowness(peer_service_time) >= EXCLUDED_SLOWNESS && !is_busy,
        ))
    }

    /// Returns `None` if a probe will never be reported, because its server has restarted or fallen silent.
    fn results(&self, probes: &[(ServerId, u64)]) -> Option<Vec<Probe>> {
        let result = |(id, number): &(ServerId, u64)| {
            let server = self.fleet.servers.get(id)?;
            server
                .probes
                .get(number)
                .map(|&(_, probe)| probe)
                .filter(|it| it.is_finished || self.fleet.answers(server))
        };
        probes.iter().map(result).collect()
    }

    /// A server that has not been heard since the trial began may simply be dead.
    fn can_be_evaluated(&self, part: Part, trial: &Trial) -> bool {
        let is_heard = |id| self.fleet.servers[&id].heard_at > trial.began;
        match part {
            Part::Drive(_) => self.is_in_service(part),
            Part::Link(id) => is_heard(id),
            Part::Path(low, high) => is_heard(low) && is_heard(high),
        }
    }

    /// Whether other traffic explains a slow probe. Such a part is not at fault, and its load would only
    /// follow its chains elsewhere.
    fn is_busy(&self, part: Part, trial: &Trial, peer_service_time: u64) -> bool {
        let ends = match part {
            Part::Drive(id) => return self.is_swamped_by_reads(&self.fleet.targets[&id], peer_service_time),
            Part::Link(id) => [id, id],
            Part::Path(low, high) => [low, high],
        };
        let link_service_time = |&(_, bytes): &(ServerId, u64)| {
            Work { us: (self.now - trial.began).as_micros() as u64, bytes }.service_time()
        };
        let (own, partners): (Vec<_>, Vec<_>) =
            self.carried_during(trial).partition(|(id, _)| ends.contains(id));
        let full_service_time = partners
            .iter()
            .map(link_service_time)
            .max()
            .map_or(peer_service_time, |service_time| service_time.min(peer_service_time));
        own.iter().any(|end| link_service_time(end) / full_service_time < EXCLUDED_SLOWNESS)
    }

    /// A drive's probe counts all that the drive moves meanwhile, except the reads that may have come from
    /// memory.
    fn is_swamped_by_reads(&self, target: &Target, peer_service_time: u64) -> bool {
        let reads = target.report.rates.read_bytes;
        let median_reads =
            median(self.trusted_drives().map(|peer| peer.report.rates.read_bytes)).unwrap_or(0);
        reads / 2 > median_reads && peer_service_time.saturating_mul(reads) >> 20 > 500_000
    }
}

fn discount_starvation(probe: Probe) -> Probe {
    Probe {
        elapsed_us: probe.elapsed_us.saturating_sub(probe.run_queue_us.saturating_mul(STARVATION_EXEMPTION)),
        ..probe
    }
}

/// Decides a trial in which none of the part's own probes connected. That is a failure only if the controls
/// did connect.
fn evaluate_unreachable(own: &[Probe], controls: &[Probe]) -> Outcome {
    if own.is_empty() {
        return Outcome::Exempt;
    }
    if !controls.iter().all(|probe| probe.has_connected) {
        return Outcome::Undecided;
    }
    let finding = Some(format!("no connection could be made for {PROBE_TIMEOUT:?}"));
    Outcome::Bad(Failure {
        finding,
        is_stalled: true,
        is_unreachable: true,
        may_exclude: true,
        have_peers_room: false,
    })
}

/// The data that a control must move in order to count. On full links a probe moves little, and the amount is
/// mostly chance. A path has only one probe of its own, so its controls must move more.
fn min_control_bytes(part: Part) -> u64 {
    match part {
        Part::Drive(_) => 1,
        Part::Link(_) => u64::from(PROBE_BYTES) / 8,
        Part::Path(..) => PROBE_BYTES.into(),
    }
}

/// The service time that two of the controls have reached, or that of the only one. `None` if they have moved
/// too little.
fn peer_service_time(controls: &[Probe], min_bytes: u64) -> Option<u64> {
    if Bug::TrialWithoutControls.is_on() {
        return Some(Work { us: HARMLESS_DRIVE_PROBE_US, bytes: PROBE_BYTES.into() }.service_time());
    }
    let moving = controls.iter().filter(|probe| probe.moved_bytes >= min_bytes);
    let mut service_times: Vec<u64> = moving.map(|&probe| Work::done_by(probe).service_time()).collect();
    service_times.sort_unstable();
    service_times.get(usize::from(controls.len() > 1)).copied()
}

fn describe(probe: Probe, peer_service_time: u64) -> String {
    let mibps = |service_time: u64| 1e6 / service_time as f64;
    let peers = format!("where its peers move {:.1} MiB/s", mibps(peer_service_time));
    if probe.moved_bytes == 0 {
        format!("it has moved nothing for {:.1} s, {peers}", probe.elapsed_us as f64 / 1e6)
    } else {
        format!("it moves {:.1} MiB/s, {peers}", mibps(Work::done_by(probe).service_time()))
    }
}
