//! This client's measurements of each target's load and speed, and the choices of replica and hedge that follow from
//! them.
//!
//! There is no I/O here, and time is an argument. Speeds are stored as *service times*, the seconds waited for each
//! unit of work, so that requests of different sizes can be compared. Measurements decay with age, because a target
//! that is avoided gets no requests with which to show that it has recovered.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use catena_types::{ChainId, TargetId};

/// Targets count as equally fast within this factor, after adding `SLACK_SECONDS` to both. Chasing smaller
/// differences would only turn noise into an uneven spread.
const SAME_SPEED_FACTOR: f64 = 2.0;
const SLACK_SECONDS: f64 = 0.002;
/// Waiting less than this for each MiB means that neither a drive nor a link is holding reads up.
const MEMORY_SERVICE_TIME: f64 = 0.001;
/// A server that is merely waiting for a core is silent for less than this.
const HARMLESS_SILENCE_SECONDS: f64 = 0.02;
/// The latency of a read that misses the cache, on a drive that is writing a checkpoint.
const MISS_SECONDS: f64 = 0.05;
const SLOW_WRITE_FACTOR: f64 = 3.0;

/// Until reads take this long, looking for a server with fewer readers costs more than it saves.
const OVERLOADED_SECONDS: f64 = 0.1;
/// Each answered read multiplies `tolerable_readers` by this. About one read in four is then refused as overloaded.
const TOLERABLE_READERS_DECAY: f64 = 0.95;

const MIN_HEDGE_DELAY: Duration = Duration::from_millis(10);
const HEDGES_FOR_EACH_READ: f64 = 0.02;
const HEDGE_BURST: f64 = 16.0;
/// The hedges that a new client starts with. It cannot tell yet what is late, and thousands of clients start at once,
/// so it must earn the rest of `HEDGE_BURST` by completing reads.
const FIRST_HEDGES: f64 = 2.0;
const FULL_FOR: Duration = Duration::from_secs(5);

const SIZE_CLASSES: usize = 6;

/// Up to 128 KiB, then each power of two up to a chunk.
fn size_class(bytes: usize) -> usize {
    (bytes.div_ceil(128 << 10).next_power_of_two().ilog2() as usize).min(SIZE_CLASSES - 1)
}

/// A unit is a MiB, and a request costs a little even if it is empty.
fn read_units(bytes: usize) -> f64 {
    0.125 + bytes as f64 / f64::from(1 << 20)
}

/// How many of the requests that are `ahead` count against a chunk's home. None do if the home answers from memory,
/// since it then serves reads in parallel, or if it is quicker than a fallback would be.
fn ahead_at_home(ahead: f64, service_time: f64, fallback_service_time: f64) -> f64 {
    if service_time < MEMORY_SERVICE_TIME.max(fallback_service_time) { 0.0 } else { (ahead - 1.0).max(0.0) }
}

/// A sync costs about as much as a MiB.
fn write_units(bytes: usize) -> f64 {
    1.0 + bytes as f64 / f64::from(1 << 20)
}

/// A measurement that halves with age.
#[derive(Clone, Copy, Default)]
struct Decaying {
    value: f64,
    half_life_seconds: f64,
    since: Option<Instant>,
}

impl Decaying {
    /// The more time it would cost to try the target again, the longer its service time is remembered.
    fn service_time(service_time: f64, units: f64, now: Instant) -> Self {
        Self {
            value: service_time,
            half_life_seconds: (service_time * units * 25.0).clamp(0.02, 2.0),
            since: Some(now),
        }
    }

    /// A queue is remembered for about as long as it took to get through it.
    fn queue(depth: u32, waited_seconds: f64, now: Instant) -> Self {
        Self { value: depth.into(), half_life_seconds: waited_seconds.max(1e-5), since: Some(now) }
    }

    fn at(self, now: Instant) -> f64 {
        let half_lives = |since: Instant| (now - since).as_secs_f64() / self.half_life_seconds;
        self.since.map_or(0.0, |since| self.value / half_lives(since).exp2())
    }

    fn blend(&mut self, service_time: f64, weight: f64, units: f64, now: Instant) {
        *self = Self::service_time(self.at(now) * (1.0 - weight) + service_time * weight, units, now);
    }
}

/// Follows one quantile of a stream, with a step up or down for each sample.
#[derive(Default)]
struct Quantile(Option<f64>);

impl Quantile {
    fn observe(&mut self, sample: f64, quantile: f64) {
        let sample = sample.max(1e-5);
        let estimate = self.0.get_or_insert(sample);
        *estimate *= (0.2 * if sample > *estimate { quantile } else { quantile - 1.0 }).exp();
    }
}

#[derive(Default)]
struct Target {
    /// This client's requests in progress, and the sum of the reads' units.
    reads: u32,
    read_units: f64,
    /// Since when this client has had a read outstanding at the target, with no answer to any.
    unanswered_since: Option<Instant>,
    writes: u32,
    /// Other clients' requests, as of the last answer.
    queue: Decaying,
    read_service_time: Decaying,
    /// The service time of the latest read alone.
    latest_read_service_time: f64,
    write_service_time: Decaying,
    last_chosen: u64,
}

impl Target {
    /// A drive that has just become slow sends no answers that would show it, and its measured service time decays
    /// meanwhile. So the time without an answer counts as a lower bound.
    fn expected_service_time(&self, units: f64, now: Instant) -> f64 {
        let silence =
            self.unanswered_since.map_or(0.0, |since| (now - since).as_secs_f64() - HARMLESS_SILENCE_SECONDS);
        self.read_service_time.at(now).max(silence / units)
    }

    /// Records a read's service time, and returns the lower of that and the previous read's. Any server is occasionally
    /// late because it was descheduled, and avoiding it for that would put a healthy chain's reads on one replica.
    fn confirmed(&mut self, read_service_time: f64) -> f64 {
        std::mem::replace(&mut self.latest_read_service_time, read_service_time).min(read_service_time)
    }
}

/// Totals over all the reads that servers have answered for one client.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadWaits {
    pub reads: u64,
    /// About their MiB.
    pub units: f64,
    /// The time spent waiting for servers.
    pub seconds: f64,
}

impl ReadWaits {
    /// The seconds waited for each unit since the `earlier` totals. `None` if there has been no read.
    pub fn for_each_unit_since(self, earlier: Self) -> Option<f64> {
        (self.reads > earlier.reads).then(|| (self.seconds - earlier.seconds) / (self.units - earlier.units))
    }
}

/// The measurements of all targets that this client has used.
#[derive(Default)]
pub struct Load {
    targets: HashMap<TargetId, Target>,
    full: HashMap<ChainId, Instant>,
    choices: u64,
    /// The 95th percentile of all reads, and the median of all writes.
    slow_read_service_time: Quantile,
    median_write_service_time: Quantile,
    /// The 95th percentile for each [`size_class`]. A queue delays a small read as long as a large one, so measured by
    /// the small reads' service time, a large read would hardly ever count as late.
    slow_read_service_times: [Quantile; SIZE_CLASSES],
    /// The share of recent reads that were found in memory: at their chunks' homes, and at other members.
    home_hits: f64,
    fallback_hits: f64,
    /// The number of readers beyond which a server counts as busier than most.
    tolerable_readers: f64,
    /// Hedges earned, less hedges spent.
    hedges_saved: f64,
    pub read_waits: ReadWaits,
}

impl Load {
    /// Chooses the target that should answer soonest, or among equals the one chosen longest ago. The
    /// chunk's `home` is likelier to have it in memory, so some of its queue is not counted.
    pub fn begin_read(
        &mut self,
        candidates: &[TargetId],
        home: Option<TargetId>,
        bytes: usize,
        now: Instant,
    ) -> Option<TargetId> {
        let units = read_units(bytes);
        let unknown = Target::default();
        let known = |id: &TargetId| self.targets.get(id).unwrap_or(&unknown);
        let fallback_seconds = self.fallback_seconds();
        let seconds = |id: &TargetId| {
            let is_fallback = home.is_some_and(|home| home != *id);
            known(id).expected_service_time(units, now) * units
                + SLACK_SECONDS
                + if is_fallback { fallback_seconds } else { 0.0 }
        };
        let fastest = candidates.iter().map(seconds).reduce(f64::min)?;
        let rank = |id: &&TargetId| {
            let target = known(id);
            let slowness = (seconds(id) / fastest / SAME_SPEED_FACTOR).max(1.0).powi(2);
            let queue = target.queue.at(now);
            let ahead = (target.read_units / units + queue).round();
            let is_home = Some(**id) == home;
            let ahead = if is_home {
                ahead_at_home(ahead, target.expected_service_time(units, now), fallback_seconds / units)
            } else {
                ahead
            };
            (((1.0 + ahead) * slowness * 2.0) as u64, !is_home, target.last_chosen)
        };
        let chosen = *candidates.iter().min_by_key(rank)?;
        self.begin_read_at(chosen, bytes, now);
        Some(chosen)
    }

    /// As [`Self::begin_read`], where there is no choice.
    pub fn begin_read_at(&mut self, id: TargetId, bytes: usize, now: Instant) {
        self.choices += 1;
        let target = self.targets.entry(id).or_default();
        target.last_chosen = self.choices;
        target.reads += 1;
        target.unanswered_since.get_or_insert(now);
        target.read_units += read_units(bytes);
    }

    /// Must be called once for every `begin_read`, whether or not the read succeeded.
    pub fn end_read(&mut self, id: TargetId, bytes: usize) {
        let target = self.targets.entry(id).or_default();
        target.reads -= 1;
        target.unanswered_since.take_if(|_| target.reads == 0);
        target.read_units = if target.reads == 0 { 0.0 } else { target.read_units - read_units(bytes) };
    }

    pub fn read_answered(&mut self, id: TargetId, bytes: usize, waited: Duration, queue: u32, now: Instant) {
        let service_time = waited.as_secs_f64() / read_units(bytes);
        self.read_waits.reads += 1;
        self.read_waits.units += read_units(bytes);
        self.read_waits.seconds += waited.as_secs_f64();
        self.slow_read_service_time.observe(service_time, 0.95);
        self.slow_read_service_times[size_class(bytes)].observe(service_time, 0.95);
        self.tolerable_readers *= TOLERABLE_READERS_DECAY;
        self.hedges_saved = (self.hedges_saved + HEDGES_FOR_EACH_READ).min(HEDGE_BURST - FIRST_HEDGES);
        let target = self.targets.entry(id).or_default();
        target.unanswered_since = target.unanswered_since.and(Some(now));
        let service_time = target.confirmed(service_time);
        target.read_service_time.blend(service_time, 0.25, read_units(bytes), now);
        let others = queue.saturating_sub(target.reads.saturating_sub(1));
        target.queue = Decaying::queue(others, service_time * read_units(bytes), now);
    }

    /// The number of readers above which a server should refuse this read as overloaded, so that another is asked.
    /// `None` unless reads are slow. One client among thousands asks each server too seldom to know its queue.
    pub fn tolerable_readers(&self, bytes: usize) -> Option<u32> {
        let slow_seconds = self.slow_read_service_time.0? * read_units(bytes);
        (slow_seconds > OVERLOADED_SECONDS + 4.0 * self.fallback_seconds())
            .then_some(self.tolerable_readers.ceil() as u32)
    }

    pub fn record_overloaded(&mut self, readers: u32) {
        self.tolerable_readers += (f64::from(readers) - self.tolerable_readers).max(0.0) / 2.0;
    }

    pub fn record_cache_hit(&mut self, is_fallback: bool, was_cached: bool) {
        let hits = if is_fallback { &mut self.fallback_hits } else { &mut self.home_hits };
        *hits += (f64::from(was_cached) - *hits) * 0.02;
    }

    /// What it is likely to cost to ask another member than a chunk's home.
    fn fallback_seconds(&self) -> f64 {
        (self.home_hits - self.fallback_hits).max(0.0) * MISS_SECONDS
    }

    /// Records a read that lost to a later request, so that its true service time is unknown. Each further loss raises
    /// the estimate.
    pub fn read_overtaken(&mut self, id: TargetId, bytes: usize, waited: Duration, now: Instant) {
        let target = self.targets.entry(id).or_default();
        let at_least = target.confirmed(waited.as_secs_f64() / read_units(bytes));
        let service_time = &mut target.read_service_time;
        *service_time = Decaying::service_time(
            2.0 * service_time.value.clamp(at_least, 4.0 * at_least),
            read_units(bytes),
            now,
        );
    }

    /// Whether nearly all reads come from memory, over links with room to spare.
    pub fn reads_are_quick(&self) -> bool {
        self.slow_read_service_time.0.is_some_and(|service_time| service_time < MEMORY_SERVICE_TIME)
    }

    /// How long a read may wait before it is unusually late.
    pub fn hedge_delay(&self, bytes: usize) -> Duration {
        let service_time = self.slow_read_service_times[size_class(bytes)]
            .0
            .or(self.slow_read_service_time.0)
            .unwrap_or(0.01);
        Duration::from_secs_f64(1.5 * service_time * read_units(bytes)).max(MIN_HEDGE_DELAY)
            + Duration::from_secs_f64(self.fallback_seconds())
    }

    /// Draws on a budget that answered reads refill, so that hedges stay rare when everything is late.
    pub fn spend_hedge(&mut self) -> bool {
        let affordable = FIRST_HEDGES + self.hedges_saved >= 1.0;
        self.hedges_saved -= f64::from(affordable);
        affordable
    }

    pub fn begin_write(&mut self, path: &[TargetId]) {
        path.iter().for_each(|&id| self.targets.entry(id).or_default().writes += 1);
    }

    pub fn end_write(&mut self, path: &[TargetId]) {
        path.iter().for_each(|&id| self.targets.entry(id).or_default().writes -= 1);
    }

    /// A write is as slow as its slowest target. A quick write therefore proves that every target on its path is quick,
    /// while a slow one raises each target's estimate only by half of the difference.
    pub fn write_answered(&mut self, path: &[TargetId], bytes: usize, took: Duration, now: Instant) {
        let service_time = took.as_secs_f64() / write_units(bytes);
        self.median_write_service_time.observe(service_time, 0.5);
        for &id in path {
            let known = &mut self.targets.entry(id).or_default().write_service_time;
            known.blend(
                service_time,
                if service_time < known.at(now) { 1.0 } else { 0.5 },
                write_units(bytes),
                now,
            );
        }
    }

    /// The writer stopped waiting. If the write was late by then, it would have been later still.
    pub fn write_abandoned(&mut self, path: &[TargetId], bytes: usize, took: Duration, now: Instant) {
        if self.median_write_time(bytes).is_some_and(|median| took > median * 2) {
            let service_time = 4.0 * took.as_secs_f64() / write_units(bytes);
            path.iter().for_each(|&id| {
                self.targets.entry(id).or_default().write_service_time.blend(
                    service_time,
                    0.5,
                    write_units(bytes),
                    now,
                )
            });
        }
    }

    pub fn median_write_time(&self, bytes: usize) -> Option<Duration> {
        self.median_write_service_time
            .0
            .map(|service_time| Duration::from_secs_f64(service_time * write_units(bytes)))
    }

    pub fn writes_slowly(&self, id: TargetId, now: Instant) -> bool {
        let (Some(target), Some(median)) = (self.targets.get(&id), self.median_write_service_time.0) else {
            return false;
        };
        target.write_service_time.at(now) > SLOW_WRITE_FACTOR * (median + SLACK_SECONDS)
    }

    pub fn writes_in_progress(&self, id: TargetId) -> u32 {
        self.targets.get(&id).map_or(0, |target| target.writes)
    }

    pub fn found_full(&mut self, chain: ChainId, now: Instant) {
        self.full.insert(chain, now);
    }

    pub fn is_full(&self, chain: ChainId, now: Instant) -> bool {
        self.full.get(&chain).is_some_and(|&found| now - found < FULL_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGETS: [TargetId; 3] = [TargetId(0), TargetId(1), TargetId(2)];
    const BYTES: usize = 1 << 20;

    /// Reads one piece after another in simulated time, and counts the reads of each target.
    fn spread(load: &mut Load, now: &mut Instant, wait_ms: impl Fn(usize) -> f64) -> [usize; 3] {
        let mut counts = [0; 3];
        for _ in 0..3000 {
            let target = load.begin_read(&TARGETS, None, BYTES, *now).unwrap();
            let waited = Duration::from_secs_f64(wait_ms(target.0 as usize) / 1e3);
            *now += waited;
            load.read_answered(target, BYTES, waited, 0, *now);
            load.end_read(target, BYTES);
            counts[target.0 as usize] += 1;
        }
        counts
    }

    #[test]
    fn small_differences_in_speed_leave_the_spread_even() {
        let counts = spread(&mut Load::default(), &mut Instant::now(), |target| [0.3, 0.5, 0.9][target]);
        assert_eq!(counts, [1000; 3]);
    }

    #[test]
    fn one_late_answer_leaves_the_spread_even() {
        let (mut load, mut now) = (Load::default(), Instant::now());
        spread(&mut load, &mut now, |_| 0.1);
        load.read_overtaken(TARGETS[1], BYTES, Duration::from_millis(20), now);
        load.read_answered(TARGETS[2], BYTES, Duration::from_millis(40), 0, now);
        assert_eq!(spread(&mut load, &mut now, |_| 0.1), [1000; 3]);
    }

    #[test]
    fn a_slow_target_is_avoided_and_returns_when_it_recovers() {
        let (mut load, mut now) = (Load::default(), Instant::now());
        let while_slow = spread(&mut load, &mut now, |target| [10.0, 100.0, 10.0][target]);
        assert!(while_slow[1] < 60, "{while_slow:?}");
        let after = spread(&mut load, &mut now, |_| 10.0);
        assert!(after[1] > 800, "{after:?}");
    }

    #[test]
    fn reads_go_round_own_requests_and_other_clients_queues() {
        let (mut load, now) = (Load::default(), Instant::now());
        load.read_answered(TARGETS[0], BYTES, Duration::ZERO, 3, now);
        let chosen: Vec<_> = (0..7).map(|_| load.begin_read(&TARGETS, None, BYTES, now).unwrap().0).collect();
        assert_eq!(chosen, [1, 2, 1, 2, 1, 2, 0]);
    }

    #[test]
    fn a_busy_home_is_left_only_while_fallbacks_are_quicker() {
        let (mut load, now) = (Load::default(), Instant::now());
        let choose = |load: &mut Load| {
            let chosen = load.begin_read(&TARGETS, Some(TARGETS[0]), BYTES, now).unwrap();
            load.end_read(chosen, BYTES);
            chosen
        };
        (0..20).for_each(|_| load.read_answered(TARGETS[0], BYTES, Duration::from_millis(4), 5, now));
        assert_ne!(choose(&mut load), TARGETS[0]);
        (0..200).for_each(|_| load.record_cache_hit(false, true));
        assert_eq!(choose(&mut load), TARGETS[0]);
        (0..400).for_each(|_| load.record_cache_hit(true, true));
        assert_ne!(choose(&mut load), TARGETS[0]);
    }

    #[test]
    fn reads_do_not_pile_up_at_a_home_that_has_stopped_answering() {
        let (mut load, mut now) = (Load::default(), Instant::now());
        let mut at_home = 0;
        for _ in 0..50 {
            now += Duration::from_millis(50);
            let target = load.begin_read(&TARGETS, Some(TARGETS[0]), BYTES, now).unwrap();
            if target == TARGETS[0] {
                at_home += 1;
            } else {
                load.end_read(target, BYTES);
            }
            load.record_cache_hit(true, false);
        }
        assert!(at_home <= 2, "{at_home}");
    }

    #[test]
    fn hedges_are_rationed_and_their_delay_follows_the_cluster() {
        let (mut load, now) = (Load::default(), Instant::now());
        load.read_answered(TARGETS[0], BYTES, Duration::from_millis(1), 0, now);
        let hedges = (0..1000).filter(|_| {
            load.read_answered(TARGETS[0], BYTES, Duration::from_secs(1), 0, now);
            load.spend_hedge()
        });
        assert!((20..=40).contains(&hedges.count()));
        assert!(load.hedge_delay(BYTES) > Duration::from_secs(1));
    }

    #[test]
    fn a_quick_write_clears_the_partners_of_a_slow_target() {
        let (mut load, now) = (Load::default(), Instant::now());
        load.write_answered(&TARGETS, BYTES, Duration::from_millis(20), now);
        load.write_answered(&TARGETS, BYTES, Duration::from_millis(400), now);
        load.write_answered(&TARGETS[1..], BYTES, Duration::from_millis(20), now);
        assert_eq!(TARGETS.map(|target| load.writes_slowly(target, now)), [true, false, false]);
    }
}
