//! Decides which request the device gets next. It does no I/O and reads no clock.
//!
//! The *window* is the number of bytes that the device was last measured to finish in [`TARGET_LATENCY`]. While
//! fewer bytes than that are at the device, a request starts at once. Otherwise it waits, and the classes take turns
//! by weighted fair queueing: the class that has used the least, relative to its weight, goes next.
//!
//! Invariants:
//! - No request waits while it could start, so a class that is alone gets the whole device.
//! - Requests of one class start in the order in which they arrived.
//! - A class earns no credit while it has nothing waiting.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use catena_types::CHUNK_BYTES;

/// Far longer than a sync takes on an idle drive, so that the window never limits the drive's bandwidth.
const TARGET_LATENCY: Duration = Duration::from_millis(40);
/// The window is recomputed each time that the device has been busy for this long.
const SAMPLE: Duration = Duration::from_millis(80);
/// One write can move while another is synced.
const MIN_WINDOW_BYTES: u64 = 2 * CHUNK_BYTES as u64;
/// Even the smallest request takes the device about as long as this many bytes.
const MIN_COST_BYTES: u64 = 16 << 10;
/// Enough for an NVMe drive's full rate in small requests. A hung device keeps this many threads of each class.
const MAX_STARTED: usize = 64;

/// The kinds of work that share a drive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// A client's read that is not served from memory.
    Read,
    /// An append or another small write, whose caller is usually waiting for it.
    SmallWrite,
    /// A larger write, such as a piece of a training job's checkpoint.
    LargeWrite,
    /// Copying to or from another replica, and scrubbing.
    Repair,
}

impl Class {
    pub const ALL: [Self; 4] = [Self::Read, Self::SmallWrite, Self::LargeWrite, Self::Repair];
    /// The largest write that counts as small.
    pub const SMALL_WRITE_BYTES: u32 = 128 << 10;

    /// The class of a client's write of so many bytes.
    pub fn of_write(bytes: u32) -> Self {
        if bytes <= Self::SMALL_WRITE_BYTES { Self::SmallWrite } else { Self::LargeWrite }
    }

    /// The class's label in metrics.
    pub fn name(self) -> &'static str {
        ["read", "small_write", "large_write", "repair"][self as usize]
    }

    /// Reads keep 80% of a saturated drive during a checkpoint, and 73% if it is being rebuilt too.
    fn weight(self) -> u64 {
        [8, 2, 2, 1][self as usize]
    }

    /// A class may start a request past the window while it has less than this at the device. Large writes stay
    /// in the window until they are synced, and without this a slow sync would stop reads and appends.
    fn reserved_bytes(self, window_bytes: u64) -> u64 {
        match self {
            Self::Read => window_bytes / 2,
            Self::SmallWrite => window_bytes / 8,
            Self::LargeWrite | Self::Repair => 0,
        }
    }
}

/// Names a request. A later request has a higher ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

struct Request {
    ticket: Ticket,
    class: Class,
    cost_bytes: u64,
    arrival: Instant,
}

struct ClassState<Waiter> {
    waiting: VecDeque<(Request, Waiter)>,
    started: usize,
    started_bytes: u64,
    /// The cost of what it has started, divided by its weight. Only differences between classes mean anything.
    virtual_time: u64,
}

/// The waiting and the started requests of one drive. `Waiter` is whatever the caller needs to wake a request's thread.
pub struct Schedule<Waiter> {
    classes: [ClassState<Waiter>; Class::ALL.len()],
    /// The requests at the device, in the order of their tickets.
    started: VecDeque<Request>,
    last_ticket: u64,
    /// The virtual time of the class that last started a waiting request, just before it did.
    virtual_now: u64,
    window_bytes: u64,
    /// When the device last finished a request, or was given one while it was idle.
    last_progress: Instant,
    sample_time: Duration,
    sample_bytes: u64,
}

impl<Waiter> Schedule<Waiter> {
    pub fn new(now: Instant) -> Self {
        let idle = |_| ClassState { waiting: VecDeque::new(), started: 0, started_bytes: 0, virtual_time: 0 };
        Self {
            classes: Class::ALL.map(idle),
            started: VecDeque::new(),
            last_ticket: 0,
            virtual_now: 0,
            window_bytes: MIN_WINDOW_BYTES,
            last_progress: now,
            sample_time: Duration::ZERO,
            sample_bytes: 0,
        }
    }

    /// Starts a request if it need not wait.
    pub fn try_start(&mut self, class: Class, bytes: u64, now: Instant) -> Option<Ticket> {
        (self.waiting(class) == 0 && self.has_room_for(class)).then(|| {
            if self.started.is_empty() {
                self.last_progress = now;
            }
            let request = self.request(class, bytes, now);
            self.start(request)
        })
    }

    /// For a request that [`Self::try_start`] did not start.
    pub fn enqueue(&mut self, class: Class, bytes: u64, waiter: Waiter, now: Instant) -> Ticket {
        let request = self.request(class, bytes, now);
        let (ticket, state) = (request.ticket, &mut self.classes[class as usize]);
        if state.waiting.is_empty() {
            state.virtual_time = state.virtual_time.max(self.virtual_now);
        }
        state.waiting.push_back((request, waiter));
        ticket
    }

    /// Takes back a request that is still waiting.
    pub fn withdraw(&mut self, class: Class, ticket: Ticket) {
        self.classes[class as usize].waiting.retain(|(request, _)| request.ticket != ticket);
    }

    /// Ends a started request. Then call [`Self::start_next`] until it returns nothing.
    pub fn finish(&mut self, ticket: Ticket, now: Instant) {
        let request = self.position(ticket).ok().and_then(|position| self.started.remove(position));
        let request = request.expect("only a started request finishes");
        let state = &mut self.classes[request.class as usize];
        state.started -= 1;
        state.started_bytes -= request.cost_bytes;
        self.measure(request.cost_bytes, now);
    }

    /// Starts the next waiting request by fair queueing, if there is room for one.
    pub fn start_next(&mut self) -> Option<Waiter> {
        let ready = Class::ALL.into_iter().filter(|&it| self.waiting(it) > 0 && self.has_room_for(it));
        let class = ready.min_by_key(|&class| self.classes[class as usize].virtual_time)?;
        let waiting = self.classes.iter().filter(|state| !state.waiting.is_empty());
        self.virtual_now = waiting.map(|state| state.virtual_time).min()?;
        let state = &mut self.classes[class as usize];
        let (request, waiter) = state.waiting.pop_front()?;
        state.virtual_time += request.cost_bytes / class.weight();
        self.start(request);
        Some(waiter)
    }

    pub fn has_started(&self, ticket: Ticket) -> bool {
        self.position(ticket).is_ok()
    }

    pub fn started(&self, class: Class) -> usize {
        self.classes[class as usize].started
    }

    pub fn waiting(&self, class: Class) -> usize {
        self.classes[class as usize].waiting.len()
    }

    pub fn stalled_for(&self, now: Instant) -> Duration {
        if self.started.is_empty() { Duration::ZERO } else { now - self.last_progress }
    }

    pub fn oldest_arrival(&self) -> Option<Instant> {
        let waiting = self.classes.iter().filter_map(|state| Some(&state.waiting.front()?.0));
        waiting.chain(self.started.front()).map(|request| request.arrival).min()
    }

    fn request(&mut self, class: Class, bytes: u64, arrival: Instant) -> Request {
        self.last_ticket += 1;
        Request { ticket: Ticket(self.last_ticket), class, cost_bytes: bytes.max(MIN_COST_BYTES), arrival }
    }

    fn has_room_for(&self, class: Class) -> bool {
        let state = &self.classes[class as usize];
        let all_bytes: u64 = self.classes.iter().map(|state| state.started_bytes).sum();
        state.started < MAX_STARTED
            && (all_bytes < self.window_bytes
                || state.started_bytes < class.reserved_bytes(self.window_bytes))
    }

    fn start(&mut self, request: Request) -> Ticket {
        let (ticket, state) = (request.ticket, &mut self.classes[request.class as usize]);
        state.started += 1;
        state.started_bytes += request.cost_bytes;
        self.started.insert(self.position(ticket).expect_err("a request starts once"), request);
        ticket
    }

    fn position(&self, ticket: Ticket) -> Result<usize, usize> {
        self.started.binary_search_by_key(&ticket, |request| request.ticket)
    }

    fn measure(&mut self, finished_bytes: u64, now: Instant) {
        self.sample_time += now - std::mem::replace(&mut self.last_progress, now);
        self.sample_bytes += finished_bytes;
        if self.sample_time >= SAMPLE {
            let fitting_bytes = self.sample_bytes as f64 * TARGET_LATENCY.div_duration_f64(self.sample_time);
            // The window at most doubles: a device that has been idle may absorb a burst far faster than its sustained
            // rate.
            self.window_bytes = (fitting_bytes as u64).clamp(MIN_WINDOW_BYTES, 2 * self.window_bytes);
            (self.sample_time, self.sample_bytes) = (Duration::ZERO, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// A device that serves its requests in order at a fixed rate, and callers that each ask again at once.
    struct Rig {
        schedule: Schedule<Ticket>,
        device: VecDeque<Ticket>,
        now: Instant,
        bytes_per_second: u64,
    }

    impl Rig {
        fn new(mib_per_second: u64) -> Self {
            let (now, bytes_per_second) = (Instant::now(), mib_per_second * MIB);
            Self { schedule: Schedule::new(now), device: VecDeque::new(), now, bytes_per_second }
        }

        fn ask(&mut self, class: Class, bytes: u64, callers: usize) {
            for _ in 0..callers {
                match self.schedule.try_start(class, bytes, self.now) {
                    Some(ticket) => self.device.push_back(ticket),
                    None => {
                        let ticket = Ticket(self.schedule.last_ticket + 1);
                        self.schedule.enqueue(class, bytes, ticket, self.now);
                    }
                }
            }
        }

        /// Returns each class's percentage of the bytes, and its longest latency.
        fn run(&mut self, seconds: u64) -> ([u64; 4], [Duration; 4]) {
            let (end, mut bytes, mut longest) =
                (self.now + Duration::from_secs(seconds), [0; 4], [Duration::ZERO; 4]);
            while self.now < end {
                let ticket = self.device.pop_front().expect("the device is never idle while callers wait");
                let Request { class, cost_bytes, arrival, .. } =
                    self.schedule.started[self.schedule.position(ticket).unwrap()];
                self.now += Duration::from_secs_f64(cost_bytes as f64 / self.bytes_per_second as f64);
                bytes[class as usize] += cost_bytes;
                longest[class as usize] = longest[class as usize].max(self.now - arrival);
                self.schedule.finish(ticket, self.now);
                self.device.extend(std::iter::from_fn(|| self.schedule.start_next()));
                self.ask(class, cost_bytes, 1);
            }
            (bytes.map(|it| (100.0 * it as f64 / bytes.iter().sum::<u64>() as f64).round() as u64), longest)
        }
    }

    #[test]
    fn classes_share_a_saturated_drive_by_weight_however_many_callers_each_has() {
        for mib_per_second in [50, 700, 7000] {
            let mut rig = Rig::new(mib_per_second);
            rig.ask(Class::LargeWrite, 4 * MIB, 500);
            rig.run(20);
            rig.ask(Class::Read, 4 * MIB, 100);
            rig.ask(Class::Repair, 4 * MIB, 300);
            let (shares, _) = rig.run(60);
            assert!(shares.iter().zip([73, 0, 18, 9]).all(|(got, due)| got.abs_diff(due) <= 1), "{shares:?}");
        }
    }

    #[test]
    fn a_lone_read_or_append_waits_only_for_what_is_at_the_device() {
        let mut rig = Rig::new(700);
        rig.ask(Class::LargeWrite, 4 * MIB, 500);
        rig.ask(Class::Read, MIB, 1);
        rig.ask(Class::SmallWrite, 4096, 1);
        let (_, longest) = rig.run(10);
        assert!(longest[..2].iter().all(|&latency| latency < 2 * TARGET_LATENCY), "{longest:?}");
    }

    #[test]
    fn the_device_is_given_a_deep_queue_while_it_is_fast_and_a_short_one_once_it_is_slow() {
        let mut rig = Rig::new(7000);
        rig.ask(Class::Read, 4 * MIB, 200);
        rig.run(1);
        assert_eq!(rig.device.len(), MAX_STARTED);
        rig.bytes_per_second = 100 * MIB;
        rig.run(4);
        assert_eq!(rig.device.len(), 2);
    }
}
