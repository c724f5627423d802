//! Which addresses are free, and when to take space from the file system or give it back. No I/O.
//!
//! An address is *used*, *preallocated* (free, and allocated in the file system), a *hole* (free, and not allocated),
//! or with a caller that is allocating or punching it. A reservation is for a number of preallocated bytes, not for
//! particular addresses, so a write that needs less than it reserved leaves no gap behind.
//!
//! Invariant: `reserved <= preallocated.bytes()`, so a write that has a reservation cannot run out of space.

use super::data::{FILE_BYTES, FILE_COUNT, FILE_STRIDE};
use super::runs::{Pool, Run, interior, length};
use super::slack::{Priority, Usage, overdraft_bytes, slack_bytes};

/// Space is taken from the file system and given back in multiples of this.
pub const GRAIN_BYTES: u64 = 1 << 20;
/// Longer writes are not scattered over shorter runs than this while the file system has room.
const LONG_RUN_BYTES: u64 = 256 << 10;
const MAX_HEADROOM_BYTES: u64 = 128 << 20;
/// Like the log, an index of up to this size is a fixed overhead, and does not count against the capacity.
const UNCOUNTED_INDEX_BYTES: u64 = 4 << 20;

/// Why a reservation was refused.
#[derive(Debug, PartialEq, Eq)]
pub enum Shortage {
    /// The drive has reached its capacity.
    Capacity,
    /// More must be allocated in the file system.
    Preallocation,
}

/// One drive's allocator of addresses. It starts from the used runs that the index lists.
#[derive(Default)]
pub struct Space {
    capacity: u64,
    used: u64,
    reserved: u64,
    /// What the writes that wait for an allocation are about to reserve.
    awaited: u64,
    usage: Usage,
    /// What the file system can give, including any run that is being allocated or punched.
    allocatable: u64,
    preallocated: Pool,
    holes: Pool,
    /// Free when the drive was opened. The file system may still have it allocated, so it is punched before it counts
    /// as a hole.
    unpunched: Vec<Run>,
    /// Bytes reserved since [`Self::end_interval`] was last called.
    demand: u64,
    /// The minimum of preallocated, unreserved bytes over the same interval.
    untouched: u64,
    /// While loading: where the last used run ended.
    loaded_to: u64,
}

impl Space {
    pub fn new(capacity: u64) -> Self {
        Self { capacity, ..Self::default() }
    }

    /// Takes in the used runs, in order, and then `None`.
    pub fn load(&mut self, used: Option<Run>, file_length: impl Fn(u64) -> u64) {
        let used = used.unwrap_or(FILE_COUNT * FILE_STRIDE..FILE_COUNT * FILE_STRIDE);
        for file in self.loaded_to / FILE_STRIDE..used.start.div_ceil(FILE_STRIDE) {
            let base = file * FILE_STRIDE;
            let free = base.max(self.loaded_to)..used.start.min(base + FILE_BYTES);
            self.load_free(free, base + file_length(file).next_multiple_of(GRAIN_BYTES));
        }
        self.used += length(&used);
        self.loaded_to = used.end;
    }

    fn load_free(&mut self, free: Run, file_end: u64) {
        let inside = interior(&free, GRAIN_BYTES);
        if inside.is_empty() {
            return self.preallocated.insert(free);
        }
        // A grain that is partly used was allocated whole.
        self.preallocated.insert(free.start..inside.start);
        self.preallocated.insert(inside.end..free.end);
        let split = file_end.clamp(inside.start, inside.end);
        self.unpunched.extend(Some(inside.start..split).filter(|run| !run.is_empty()));
        self.holes.insert(split..inside.end);
    }

    /// The capacity, and what is left of it as far as the file system has room.
    pub fn report(&self) -> (u64, u64) {
        if !self.index_has_room(Priority::Write, 0) {
            return (self.capacity, 0);
        }
        let allowed = self.capacity.saturating_sub(self.taken());
        (self.capacity, allowed.min(self.allocatable.saturating_add(self.spare())))
    }

    /// What the drive would have to take from the file system to reach its capacity.
    pub fn wanted_bytes(&self) -> u64 {
        self.capacity.saturating_sub(self.taken()).saturating_sub(self.spare())
    }

    /// The free bytes that the file system counts as used.
    fn spare(&self) -> u64 {
        self.preallocated.bytes() - self.reserved
    }

    pub fn allocatable(&self) -> u64 {
        self.allocatable
    }

    pub fn set_allocatable(&mut self, bytes: u64) {
        self.allocatable = bytes;
    }

    pub fn usage(&self) -> Usage {
        self.usage
    }

    pub fn set_usage(&mut self, usage: Usage) {
        self.usage = usage;
    }

    /// Whether both the file system and the capacity allow such a change, after `uncheckpointed` earlier ones.
    pub fn index_has_room(&self, priority: Priority, uncheckpointed: u64) -> bool {
        let excess = self.taken().saturating_sub(self.capacity);
        self.usage.allows(priority, uncheckpointed) && priority.is_allowed(excess, slack_bytes(self.capacity))
    }

    /// What counts against the capacity.
    fn taken(&self) -> u64 {
        self.used + self.reserved + self.usage.index_bytes.saturating_sub(UNCOUNTED_INDEX_BYTES)
    }

    /// Reserves preallocated bytes. Unless `may_scatter`, a long write counts only the bytes in long runs.
    pub fn reserve_space(&mut self, bytes: u64, may_scatter: bool) -> Result<(), Shortage> {
        self.reserve_within(self.capacity, bytes, may_scatter)
    }

    /// Like [`Self::reserve_space`], but may go a little beyond the capacity.
    pub fn overdraw(&mut self, bytes: u64) -> Result<(), Shortage> {
        self.reserve_within(self.capacity.saturating_add(overdraft_bytes(self.capacity)), bytes, true)
    }

    fn reserve_within(&mut self, limit: u64, bytes: u64, may_scatter: bool) -> Result<(), Shortage> {
        if self.taken() + bytes > limit {
            return Err(Shortage::Capacity);
        }
        let long = bytes >= LONG_RUN_BYTES;
        let usable = if long && !may_scatter { self.long_preallocated() } else { self.preallocated.bytes() };
        if usable < self.reserved + bytes {
            return Err(Shortage::Preallocation);
        }
        self.reserved += bytes;
        self.demand += bytes;
        self.untouched = self.untouched.min(self.preallocated.bytes() - self.reserved);
        Ok(())
    }

    pub fn release(&mut self, reserved_bytes: u64) {
        self.reserved -= reserved_bytes;
    }

    /// Turns reserved bytes into addresses.
    pub fn take(&mut self, mut bytes: u64) -> Vec<Run> {
        self.reserved -= bytes;
        self.used += bytes;
        let mut runs = Vec::new();
        while bytes > 0 {
            let run = self.preallocated.take_fit(bytes).expect("reserved bytes are preallocated");
            bytes -= length(&run);
            runs.push(run);
        }
        runs
    }

    pub fn free(&mut self, run: Run) {
        self.used -= length(&run);
        self.preallocated.insert(run);
    }

    /// Notes that a write waits for so many bytes to be allocated.
    pub fn begin_waiting(&mut self, bytes: u64) {
        self.awaited += bytes;
    }

    pub fn end_waiting(&mut self, bytes: u64) {
        self.awaited -= bytes;
    }

    /// How much to allocate for the writes that are waiting, and for those that are likely to come.
    pub fn wanted_now(&self) -> u64 {
        let wanted = self.reserved + self.awaited + self.headroom();
        wanted.min(self.capacity.saturating_sub(self.used)).saturating_sub(self.long_preallocated())
    }

    /// How much to allocate now so that the coming writes need not wait for it.
    pub fn wanted_ahead(&self) -> u64 {
        let short = self.wanted_now();
        if short > self.headroom() / 2 && self.demand > 0 { short } else { 0 }
    }

    /// A hole for the caller to allocate, and then to hand to `add_preallocated` or back to `add_hole`.
    pub fn take_hole(&mut self, bytes: u64) -> Option<Run> {
        self.holes.take_lowest(bytes.next_multiple_of(GRAIN_BYTES))
    }

    pub fn add_preallocated(&mut self, run: Run) {
        self.allocatable = self.allocatable.saturating_sub(length(&run));
        self.preallocated.insert(run);
    }

    pub fn add_hole(&mut self, run: Run) {
        self.holes.insert(run);
    }

    /// Starts a new interval, and returns how many preallocated bytes were not needed during the last one.
    pub fn end_interval(&mut self) -> u64 {
        let surplus = self.untouched.saturating_sub(self.headroom());
        self.untouched = self.preallocated.bytes() - self.reserved;
        self.demand = 0;
        surplus
    }

    /// Up to `bytes` for the caller to punch, and then to hand to `add_hole`.
    pub fn take_surplus(&mut self, bytes: u64) -> Option<Run> {
        let run = self
            .preallocated
            .take_aligned(bytes.min(self.preallocated.bytes() - self.reserved), GRAIN_BYTES)?;
        self.untouched = self.untouched.saturating_sub(length(&run));
        self.allocatable = self.allocatable.saturating_add(length(&run));
        Some(run)
    }

    /// A run that was free when the drive was opened, for the caller to punch and then to hand to `add_hole`.
    pub fn take_unpunched(&mut self) -> Option<Run> {
        self.unpunched.pop()
    }

    fn headroom(&self) -> u64 {
        self.demand.min(MAX_HEADROOM_BYTES)
    }

    fn long_preallocated(&self) -> u64 {
        self.preallocated.bytes_in_runs_of(LONG_RUN_BYTES)
    }
}
