//! A trial compares a suspect part with its peers, by probes that all move the same data at the same moment.
//!
//! | Part | Its own probes | The control probes |
//! |---|---|---|
//! | Drive | It writes a chunk to free space | Three other drives do the same |
//! | Link of X | P and Q each exchange a chunk with X | P and Q exchange chunks with each other |
//! | Path from A to B | A exchanges a chunk with B | A and B each exchange one with P |
//!
//! Probes need no clients, so they also show when a part that gets no traffic has recovered. A link is probed by its
//! neighbours, because its own reports may not get through. Every doubt favours the suspect: its fastest probe counts,
//! against the second fastest of the controls, and one that is unfinished is assumed to be about to end.

use std::time::Duration;

use catena_types::heartbeat::{PROBE_BYTES, PROBE_PATIENCE, Probe, ProbeSubject};
use catena_types::sabotage::Bug;
use catena_types::{Moment, TargetId};

use super::Part;
use super::symptoms::median;
use crate::planner::Planner;
use crate::planner::fleet::{Server, Target};
use crate::planner::placement::mix;
use crate::planner::record::ServerId;

/// A part is avoided at this many times its peers' pace, and taken out at the second.
pub(super) const AVOIDED_SLOWNESS: u64 = 3;
const EXCLUDED_SLOWNESS: u64 = 4;
/// Nobody minds a probe that takes less than this, whatever the controls do.
const HARMLESS_DRIVE_PROBE_US: u64 = 10_000;
const HARMLESS_NETWORK_PROBE_US: u64 = 300_000;
/// A probe is excused this many times its wait for a processor: the threads ahead of it at the drive wait too.
const STARVATION_EXCUSE: u64 = 2;

const CONTROL_DRIVES: usize = 3;
/// A trial that has decided nothing by then begins again with other peers.
const LONGEST_TRIAL: Duration = Duration::from_secs(6);
/// No network trial begins that would give a server more probes than this to make at once.
const MOST_PROBES_FOR_A_SERVER: usize = 8;

#[derive(Clone, Debug)]
pub(super) struct Trial {
    began: Moment,
    /// Each probe by the server that makes it, and its number.
    own: Vec<(ServerId, u64)>,
    controls: Vec<(ServerId, u64)>,
    /// All that each server in a network trial had sent and received when it began.
    moved_before: Vec<(ServerId, u64)>,
}

pub(super) enum Outcome {
    Undecided,
    Good,
    Bad(Failure),
}

pub(super) struct Failure {
    /// Nothing while the probes are too young to be quoted.
    pub finding: Option<String>,
    pub is_stalled: bool,
    /// False if the part is only a little slow, or has an excuse.
    pub may_exclude: bool,
}

impl Failure {
    fn of(probe: Probe, usual_pace: u64, may_exclude: bool) -> Self {
        let is_overdue = Duration::from_micros(probe.took_us) >= PROBE_PATIENCE;
        let finding = (probe.is_finished || is_overdue).then(|| describe(probe, usual_pace));
        Self { finding, is_stalled: is_overdue && probe.moved_bytes < PROBE_BYTES.into(), may_exclude }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Work {
    pub us: u64,
    pub bytes: u64,
}

impl Work {
    /// Microseconds for each MiB.
    pub fn pace(self) -> u64 {
        (self.us.saturating_mul(1 << 20) / self.bytes.max(1)).max(1)
    }

    fn done_by(probe: Probe) -> Self {
        Self { us: probe.took_us, bytes: probe.moved_bytes }
    }

    fn at_best(probe: Probe) -> Self {
        let pending = if probe.is_finished { 0 } else { PROBE_BYTES };
        Self { us: probe.took_us, bytes: probe.moved_bytes.saturating_add(pending.into()) }
    }
}

type Orders = Vec<(ServerId, ProbeSubject)>;

impl Planner {
    /// Nothing, if the part cannot be tried now.
    pub(super) fn begin_trial(&mut self, part: Part) -> Option<Trial> {
        if !self.is_in_service(part) {
            return None;
        }
        let (own, controls, ends) = match part {
            Part::Drive(id) => self.drive_probes(id),
            Part::Link(id) => self.link_probes(id),
            Part::Path(low, high) => self.path_probes(low, high)?,
        };
        let moved_before =
            ends.into_iter().map(|id| (id, self.fleet.servers[&id].link.moved_bytes)).collect();
        Some(Trial { began: self.now, own: self.order(own), controls: self.order(controls), moved_before })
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

    fn drive_probes(&self, id: TargetId) -> (Orders, Orders, Vec<ServerId>) {
        let order = |target: &Target| (target.record.server, ProbeSubject::Drive(target.record.id));
        let is_fit = |peer: &&Target| {
            peer.record.id != id && !peer.is_nearly_full() && !self.suspects.has(Part::Drive(peer.record.id))
        };
        let peers = self.draw(self.trusted_drives().filter(is_fit).collect(), CONTROL_DRIVES);
        (vec![order(&self.fleet.targets[&id])], peers.into_iter().map(order).collect(), Vec::new())
    }

    fn link_probes(&self, id: ServerId) -> (Orders, Orders, Vec<ServerId>) {
        let partners = self.partners(&[id], 2);
        let own = partners.iter().map(|&partner| self.exchange(partner, id)).collect();
        let controls = match partners[..] {
            [one, other] => vec![self.exchange(one, other), self.exchange(other, one)],
            _ => Vec::new(),
        };
        (own, controls, partners.into_iter().chain([id]).collect())
    }

    fn path_probes(&self, low: ServerId, high: ServerId) -> Option<(Orders, Orders, Vec<ServerId>)> {
        let partners = self.partners(&[low, high], 1);
        let controls =
            partners.iter().flat_map(|&partner| [low, high].map(|end| self.exchange(end, partner)));
        let (own, controls) = (vec![self.exchange(low, high)], controls.collect());
        [low, high]
            .iter()
            .all(|end| self.can_probe(&self.fleet.servers[end]))
            .then(|| (own, controls, partners.into_iter().chain([low, high]).collect()))
    }

    fn exchange(&self, from: ServerId, with: ServerId) -> (ServerId, ProbeSubject) {
        (from, ProbeSubject::Neighbour(self.fleet.servers[&with].record.address))
    }

    fn can_probe(&self, server: &Server) -> bool {
        self.fleet.answers(server) && server.probes.len() + 2 <= MOST_PROBES_FOR_A_SERVER
    }

    /// Servers with nothing known against them, or against their paths to `ends`.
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
        let is_old = self.now - trial.began >= LONGEST_TRIAL;
        let (Some(own), Some(controls)) = (self.results(&trial.own), self.results(&trial.controls)) else {
            return (Outcome::Undecided, true);
        };
        let best =
            own.iter().map(|&probe| excuse_starvation(probe)).min_by_key(|&it| Work::at_best(it).pace());
        let Some(best) = best.filter(|_| self.can_be_judged(part, trial)) else {
            return (
                Outcome::Undecided,
                is_old || !self.is_in_service(part) || own.iter().all(|probe| probe.is_finished),
            );
        };
        let harmless_us =
            if matches!(part, Part::Drive(_)) { HARMLESS_DRIVE_PROBE_US } else { HARMLESS_NETWORK_PROBE_US };
        let has_moved = best.is_finished && best.moved_bytes > 0;
        if has_moved && (best.took_us < harmless_us || controls.is_empty()) {
            return (Outcome::Good, true);
        }
        let usual_pace = usual_pace(&controls);
        let slowness = usual_pace.map_or(0, |usual| Work::at_best(best).pace() / usual);
        if let Some(usual_pace) =
            usual_pace.filter(|_| slowness >= AVOIDED_SLOWNESS && best.took_us >= harmless_us)
        {
            let may_exclude = slowness >= EXCLUDED_SLOWNESS && !self.is_busy(part, trial, best, usual_pace);
            let is_over = own.iter().all(|probe| probe.is_finished);
            return (Outcome::Bad(Failure::of(best, usual_pace, may_exclude)), is_over);
        }
        let is_complete = best.is_finished && controls.iter().all(|probe| probe.is_finished);
        let is_matched =
            has_moved && (is_complete || controls.iter().all(|probe| probe.took_us >= best.took_us));
        (if is_matched { Outcome::Good } else { Outcome::Undecided }, is_matched || is_complete || is_old)
    }

    /// Nothing, if a probe will never be reported, because its server has restarted or fallen silent.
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
    fn can_be_judged(&self, part: Part, trial: &Trial) -> bool {
        let is_heard = |id| self.fleet.servers[&id].heard_at > trial.began;
        match part {
            Part::Drive(_) => self.is_in_service(part),
            Part::Link(id) => is_heard(id),
            Part::Path(low, high) => is_heard(low) && is_heard(high),
        }
    }

    /// Whether other traffic explains a slow probe. Such a part is not at fault, and its load would only follow its
    /// chains elsewhere.
    fn is_busy(&self, part: Part, trial: &Trial, probe: Probe, usual_pace: u64) -> bool {
        let ends = match part {
            Part::Drive(id) => return self.is_swamped_by_reads(&self.fleet.targets[&id], usual_pace),
            Part::Link(id) => [id, id],
            Part::Path(low, high) => [low, high],
        };
        let link_pace = |&(id, before): &(ServerId, u64)| {
            let bytes =
                self.fleet.servers.get(&id).map_or(0, |it| it.link.moved_bytes.saturating_sub(before));
            Work { us: (self.now - trial.began).as_micros() as u64, bytes }.pace()
        };
        let (own, partners): (Vec<_>, Vec<_>) =
            trial.moved_before.iter().partition(|(id, _)| ends.contains(id));
        let full_pace = partners.iter().map(link_pace).max().map_or(usual_pace, |pace| pace.min(usual_pace));
        probe.moved_bytes > 0 && own.iter().any(|end| link_pace(end) / full_pace < EXCLUDED_SLOWNESS)
    }

    /// A drive's probe counts all that the drive moves meanwhile, except the reads that may have come from memory.
    fn is_swamped_by_reads(&self, target: &Target, usual_pace: u64) -> bool {
        let reads = target.report.rates.read_bytes;
        let usual_reads = median(self.trusted_drives().map(|peer| peer.report.rates.read_bytes)).unwrap_or(0);
        reads / 2 > usual_reads && usual_pace.saturating_mul(reads) >> 20 > 500_000
    }
}

fn excuse_starvation(probe: Probe) -> Probe {
    Probe {
        took_us: probe.took_us.saturating_sub(probe.starved_us.saturating_mul(STARVATION_EXCUSE)),
        ..probe
    }
}

/// The pace that two of the controls have reached, or the only one. Nothing, if they have moved no data.
fn usual_pace(controls: &[Probe]) -> Option<u64> {
    if Bug::TrialWithoutControls.is_on() {
        return Some(Work { us: HARMLESS_DRIVE_PROBE_US, bytes: PROBE_BYTES.into() }.pace());
    }
    let moving = controls.iter().filter(|probe| probe.moved_bytes > 0);
    let mut paces: Vec<u64> = moving.map(|&probe| Work::done_by(probe).pace()).collect();
    paces.sort_unstable();
    paces.get(usize::from(controls.len() > 1)).copied()
}

fn describe(probe: Probe, usual_pace: u64) -> String {
    let mibps = |pace: u64| 1e6 / pace as f64;
    let usual = format!("where its peers move {:.1} MiB/s", mibps(usual_pace));
    if probe.moved_bytes == 0 {
        format!("it has moved nothing for {:.1} s, {usual}", probe.took_us as f64 / 1e6)
    } else {
        format!("it moves {:.1} MiB/s, {usual}", mibps(Work::done_by(probe).pace()))
    }
}
