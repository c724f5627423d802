//! Which addresses are free, and when to take space from the host file system or give it back. No I/O.
//!
//! An address is *used*, *spare* (free, and allocated in the host), a *hole* (free, and not allocated),
//! or with a caller who is changing that. A reservation is a promise of spare bytes, not of addresses,
//! so a write that needs less than it feared leaves no gap behind.
//!
//! Invariant: `promised <= spare.bytes()`, so a promised write cannot run out of space.

use super::data::{FILE_BYTES, FILE_COUNT, FILE_STRIDE};
use super::runs::{Pool, Run, interior, length};
use super::slack::{Priority, Usage, slack_bytes};

/// Space is taken from the host and given back in multiples of this.
pub const GRAIN_BYTES: u64 = 1 << 20;
/// Longer writes are not scattered over shorter runs than this while the host has room.
const LONG_RUN_BYTES: u64 = 256 << 10;
const MAX_HEADROOM_BYTES: u64 = 128 << 20;
/// Like the log, an index of up to this size is a fixed overhead, and does not count against the capacity.
const UNCOUNTED_INDEX_BYTES: u64 = 4 << 20;

#[derive(Debug, PartialEq, Eq)]
pub enum Shortage {
    /// The drive has reached its capacity.
    Capacity,
    /// More must be allocated in the host.
    Spare,
}

#[derive(Default)]
pub struct Space {
    capacity: u64,
    used: u64,
    promised: u64,
    usage: Usage,
    spare: Pool,
    holes: Pool,
    /// Free when the drive was opened. The host may or may not still hold it.
    unswept: Vec<Run>,
    /// Bytes promised in this period.
    demand: u64,
    /// The least that was spare and unpromised in this period.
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
            return self.spare.insert(free);
        }
        // A grain that is partly used was allocated whole.
        self.spare.insert(free.start..inside.start);
        self.spare.insert(inside.end..free.end);
        let split = file_end.clamp(inside.start, inside.end);
        self.unswept.extend(Some(inside.start..split).filter(|run| !run.is_empty()));
        self.holes.insert(split..inside.end);
    }

    /// The capacity, and what is left of it if the host can give `host_bytes` more.
    pub fn report(&self, host_bytes: u64) -> (u64, u64) {
        if !self.index_has_room(Priority::Write, 0) {
            return (self.capacity, 0);
        }
        let allowed = self.capacity.saturating_sub(self.taken());
        (self.capacity, allowed.min(host_bytes.saturating_add(self.spare.bytes() - self.promised)))
    }

    pub fn usage(&self) -> Usage {
        self.usage
    }

    pub fn set_usage(&mut self, usage: Usage) {
        self.usage = usage;
    }

    /// Whether both the host and the capacity allow such a change, after `unfiled` earlier ones.
    pub fn index_has_room(&self, priority: Priority, unfiled: u64) -> bool {
        let excess = self.taken().saturating_sub(self.capacity);
        self.usage.allows(priority, unfiled) && priority.is_allowed(excess, slack_bytes(self.capacity))
    }

    /// What counts against the capacity.
    fn taken(&self) -> u64 {
        self.used + self.promised + self.usage.index_bytes.saturating_sub(UNCOUNTED_INDEX_BYTES)
    }

    pub fn promise(&mut self, bytes: u64, may_scatter: bool) -> Result<(), Shortage> {
        if self.taken() + bytes > self.capacity {
            return Err(Shortage::Capacity);
        }
        let long = bytes >= LONG_RUN_BYTES;
        let usable = if long && !may_scatter { self.long_spare() } else { self.spare.bytes() };
        if usable < self.promised + bytes {
            return Err(Shortage::Spare);
        }
        self.promised += bytes;
        self.demand += bytes;
        self.untouched = self.untouched.min(self.spare.bytes() - self.promised);
        Ok(())
    }

    pub fn withdraw(&mut self, promised_bytes: u64) {
        self.promised -= promised_bytes;
    }

    /// Turns promised bytes into addresses.
    pub fn take(&mut self, mut bytes: u64) -> Vec<Run> {
        self.promised -= bytes;
        self.used += bytes;
        let mut runs = Vec::new();
        while bytes > 0 {
            let run = self.spare.take_fit(bytes).expect("promised bytes are spare");
            bytes -= length(&run);
            runs.push(run);
        }
        runs
    }

    pub fn free(&mut self, run: Run) {
        self.used -= length(&run);
        self.spare.insert(run);
    }

    /// How much to allocate now so that the coming writes need not wait for it.
    pub fn wanted_ahead(&self) -> u64 {
        let wanted = (self.promised + self.headroom()).min(self.capacity.saturating_sub(self.used));
        let short = wanted.saturating_sub(self.long_spare());
        if short > self.headroom() / 2 && self.demand > 0 { short } else { 0 }
    }

    /// A hole for the caller to allocate, and then to hand to `add_spare` or back to `add_hole`.
    pub fn take_hole(&mut self, bytes: u64) -> Option<Run> {
        self.holes.take_lowest(bytes.next_multiple_of(GRAIN_BYTES))
    }

    pub fn add_spare(&mut self, run: Run) {
        self.spare.insert(run);
    }

    pub fn add_hole(&mut self, run: Run) {
        self.holes.insert(run);
    }

    /// Starts a new period, and returns how many spare bytes the last one had no use for.
    pub fn end_period(&mut self) -> u64 {
        let surplus = self.untouched.saturating_sub(self.headroom());
        self.untouched = self.spare.bytes() - self.promised;
        self.demand = 0;
        surplus
    }

    /// Up to `bytes` for the caller to punch, and then to hand to `add_hole`.
    pub fn take_surplus(&mut self, bytes: u64) -> Option<Run> {
        let run = self.spare.take_aligned(bytes.min(self.spare.bytes() - self.promised), GRAIN_BYTES)?;
        self.untouched = self.untouched.saturating_sub(length(&run));
        Some(run)
    }

    /// As `take_surplus`.
    pub fn take_unswept(&mut self) -> Option<Run> {
        self.unswept.pop()
    }

    fn headroom(&self) -> u64 {
        self.demand.min(MAX_HEADROOM_BYTES)
    }

    fn long_spare(&self) -> u64 {
        self.spare.bytes_in_runs_of(LONG_RUN_BYTES)
    }
}
