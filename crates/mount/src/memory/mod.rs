//! Bounds the memory that requests hold, however many callers there are.
//!
//! A small request is copied out of the buffer that received it, and costs little more than its thread.
//! Large reads and writes wait for a budget, in the order of their arrival. When a chain or a recall stalls
//! them, other calls must still be served:
//!
//! - A write's bytes arrive with it, and to stop receiving would stop every other call too. So a write
//!   that is over the budget waits in a temporary file.
//! - When writes hold all of their budget and none finishes, each volume has a reserve, so that one which is down stops no
//!   other. Write-backs then go over the budget: the stalled writes may be waiting for another host, and that host for
//!   those write-backs. The kernel's limit on modified pages bounds them.
//! - When reads hold all of their budget and none finishes, they give it back and start over in a small
//!   budget of their own, where they may take as long as they need. Reads of a dead chain can hold that for
//!   good, so the others meanwhile take turns in a third budget, in case their own delay is over. The turns
//!   grow longer while the same reads take them, so that one which is merely slow still finishes.

mod request_buffer;
mod staging;

use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use catena_client::{Budget, Credit, ZeroCopyBuffer};
use catena_types::InodeId;
use catena_wire::meta::VolumeId;
use parking_lot::Mutex;
use rustix::io::{Errno, Result};

pub use self::request_buffer::RequestBuffer;
use self::request_buffer::{HEADER_BYTES, RequestBuffers};
pub use self::staging::Staging;
use crate::calls::{Call, ReadBudget};
use crate::fuse::MAX_DATA_BYTES;

/// Room for 64 KiB of data, and for any request that is not a write.
const SMALL_BYTES: usize = 68 << 10;
const SPARE_BUFFER_BYTES: usize = 64 << 20;
const STALLED_READ_BUDGET_BYTES: usize = 32 << 20;
/// If nothing has been taken from a budget or returned to it for this long, the calls that hold it count as stalled.
const STALLED_AFTER: Duration = Duration::from_millis(500);
/// Enough for the longest read and the longest write.
pub const MIN_MIB: u32 = 48;

/// The request buffers, and the budgets for large reads and writes.
pub struct Memory {
    pub buffers: Arc<RequestBuffers>,
    reads: Arc<Budget>,
    stalled_reads: Arc<Budget>,
    retries: Arc<Budget>,
    writes: Arc<Budget>,
    joined_writes: Arc<Budget>,
    /// For bytes that wait for a caller's later parts.
    kept: Arc<Budget>,
    beyond_budget: Arc<Budget>,
    reserves: Mutex<HashMap<VolumeId, Arc<Budget>>>,
}

/// What a write may take while its budget is stalled.
#[derive(Clone, Copy)]
pub enum Overdraft {
    /// The reserve of this file's volume.
    Reserve(InodeId),
    Unlimited,
}

/// The bytes of a request that has been received and not yet served.
pub enum HeldRequest {
    Copied(Vec<u8>),
    InPlace { zero_copy: ZeroCopyBuffer, _credit: Credit },
    Spilled { file: File, length: usize },
}

impl HeldRequest {
    /// For a write: some of its data, if that is still in the buffer that received it.
    pub fn written_in_place(&self, range: Range<usize>) -> Option<ZeroCopyBuffer> {
        let Self::InPlace { zero_copy, .. } = self else { return None };
        let bytes = zero_copy.bytes.slice_ref(zero_copy.bytes.get(HEADER_BYTES..)?.get(range)?);
        Some(ZeroCopyBuffer { bytes, memory_bytes: zero_copy.memory_bytes })
    }

    /// For a write: copies its data from `start` on.
    pub fn copy_written(&self, start: usize, into: &mut [u8]) -> Result<()> {
        let start = HEADER_BYTES + start;
        let request = match self {
            Self::Copied(bytes) => &bytes[..],
            Self::InPlace { zero_copy, .. } => &zero_copy.bytes,
            Self::Spilled { file, .. } => {
                return file.read_exact_at(into, start as u64).map_err(|_| Errno::IO);
            }
        };
        request.get(start..start + into.len()).map(|bytes| into.copy_from_slice(bytes)).ok_or(Errno::INVAL)
    }
}

impl Memory {
    /// Reads, writes, joined writes and kept bytes each get half of `bytes`. The client may keep `zero_copy_bytes` of what writes arrive in.
    pub fn new(bytes: usize, zero_copy_bytes: usize) -> Self {
        Self {
            buffers: RequestBuffers::new(zero_copy_bytes.saturating_add(SPARE_BUFFER_BYTES)),
            reads: Budget::timed(bytes / 2),
            stalled_reads: Budget::new(STALLED_READ_BUDGET_BYTES),
            retries: Budget::timed(MAX_DATA_BYTES.next_power_of_two()),
            writes: Budget::timed(bytes / 2),
            joined_writes: Budget::timed(bytes / 2),
            kept: Budget::new(bytes / 2),
            beyond_budget: Budget::new(1),
            reserves: Mutex::default(),
        }
    }

    /// Memory in which to join the parts of a write. Later parts can hold all of the other writes' budget until they are joined.
    pub fn take_for_joining(&self, bytes: usize, inode: InodeId, call: &Call) -> Result<Option<Credit>> {
        self.take_for_write(&self.joined_writes, bytes.next_power_of_two(), Overdraft::Reserve(inode), call)
    }

    fn take_for_write(
        &self,
        budget: &Arc<Budget>,
        bytes: usize,
        overdraft: Overdraft,
        call: &Call,
    ) -> Result<Option<Credit>> {
        let overdraw = || match overdraft {
            Overdraft::Unlimited => Some(None),
            Overdraft::Reserve(inode) => {
                let mut reserves = self.reserves.lock();
                let reserve =
                    reserves.entry(VolumeId::of(inode)).or_insert_with(|| Budget::new(MAX_DATA_BYTES));
                reserve.try_take(bytes).map(Some)
            }
        };
        let taken = budget.take_with(bytes, |_| {
            match (budget.idle_time() > STALLED_AFTER).then(overdraw).flatten() {
                Some(credit) => Err(Ok(credit)),
                None => check_interrupt(call).map_err(Err),
            }
        });
        taken.map_or_else(|outcome| outcome, |credit| Ok(Some(credit)))
    }

    /// Memory in which a call's bytes wait for its later parts. That can take any time, so no call waits for this memory.
    pub fn try_take_for_later_parts(&self, bytes: usize) -> Option<Credit> {
        self.kept.try_take(bytes.next_power_of_two())
    }

    /// Lets one long append at a time be [collected](Staging) in memory, if neither the budget nor a temporary file has room.
    pub fn take_turn_beyond_budget(&self, call: &Call) -> Result<Credit> {
        self.beyond_budget.take_with(1, |_| check_interrupt(call))
    }

    /// Keeps the first `length` bytes of `buffer`. Waits only if no temporary file can be written.
    pub fn hold(&self, mut buffer: RequestBuffer, length: usize) -> HeldRequest {
        buffer.touched(length);
        if length <= SMALL_BYTES {
            return HeldRequest::Copied(buffer[..length].to_vec());
        }
        let credit = self.writes.try_take(buffer.resident_bytes()).or_else(|| {
            buffer.shrink_to(length);
            self.writes.try_take(buffer.resident_bytes())
        });
        let _credit = match credit {
            Some(credit) => credit,
            None => match spill(&buffer[..length]) {
                Ok(file) => return HeldRequest::Spilled { file, length },
                Err(error) => {
                    tracing::debug!(
                        "cannot spill a write to a temporary file, so all calls wait behind it: {error}"
                    );
                    self.writes
                        .take_with(buffer.resident_bytes(), |_| Result::Ok(()))
                        .expect("nothing ends this wait")
                }
            },
        };
        HeldRequest::InPlace { zero_copy: buffer.into_zero_copy(length), _credit }
    }

    /// Gives `serve` the request's bytes, once there is room for them.
    pub fn open<T>(
        &self,
        held: HeldRequest,
        overdraft: impl FnOnce() -> Overdraft,
        call: &mut Call,
        serve: impl FnOnce(&[u8], Option<&ZeroCopyBuffer>, &mut Call) -> Result<T>,
    ) -> Result<T> {
        match held {
            HeldRequest::Copied(bytes) => serve(&bytes, None, call),
            HeldRequest::InPlace { ref zero_copy, .. } => serve(&zero_copy.bytes, Some(zero_copy), call),
            HeldRequest::Spilled { file, length } => {
                let _credit = self.take_for_write(
                    &self.writes,
                    RequestBuffer::resident_for(length),
                    overdraft(),
                    call,
                )?;
                let mut buffer = self.buffers.take()?;
                buffer.touched(length);
                buffer.shrink_to(length);
                file.read_exact_at(&mut buffer[..length], 0).map_err(|_| Errno::IO)?;
                drop(file);
                let zero_copy = buffer.into_zero_copy(length);
                serve(&zero_copy.bytes, Some(&zero_copy), call)
            }
        }
    }

    /// Runs `fill`, which reads up to `length` bytes, once there is room for them. It may be run many times.
    pub fn read(
        &self,
        length: usize,
        call: &mut Call,
        fill: impl Fn() -> Result<Vec<Bytes>>,
    ) -> Result<ReadData> {
        let fill = |credit| Ok(ReadData { parts: fill()?, _credit: credit });
        if length <= SMALL_BYTES {
            return fill(None);
        }
        // The kernel was told this limit, and a longer read might never fit the budget.
        if length > MAX_DATA_BYTES {
            return Err(Errno::INVAL);
        }
        let allocated = length.next_power_of_two();
        let credit = self.reads.take_with(allocated, |is_first| {
            if is_first && self.reads.idle_time() > STALLED_AFTER {
                call.ask_others_to_yield(ReadBudget::Main);
            }
            check_interrupt(call)
        })?;
        let mut outcome = call.yielding(ReadBudget::Main, || fill(Some(credit)));
        let mut patience = Duration::ZERO;
        loop {
            if let Some(outcome) = outcome {
                return outcome;
            }
            patience += STALLED_AFTER;
            outcome = match self.take_for_stalled_read(allocated, patience, call)? {
                (credit, Some(budget)) => call.yielding(budget, || fill(Some(credit))),
                (credit, None) => Some(call.interrupt.guard(|| fill(Some(credit)))),
            };
        }
    }

    /// Returns the credit, and its budget if the read can be asked to yield again. A turn lasts as long as the
    /// `patience` of the least patient read that waits.
    fn take_for_stalled_read(
        &self,
        bytes: usize,
        patience: Duration,
        call: &Call,
    ) -> Result<(Credit, Option<ReadBudget>)> {
        if let Some(credit) = self.stalled_reads.try_take(bytes) {
            return Ok((credit, None));
        }
        let turn = self.retries.take_with(bytes, |is_first| {
            if is_first && let Some(credit) = self.stalled_reads.try_take(bytes) {
                return Err(Ok((credit, None)));
            }
            if self.retries.idle_time() > patience {
                call.ask_others_to_yield(ReadBudget::Retries);
            }
            check_interrupt(call).map_err(Err)
        });
        turn.map_or_else(|outcome| outcome, |credit| Ok((credit, Some(ReadBudget::Retries))))
    }
}

/// Bytes that were read, with the credit that accounts for them until they have been sent.
pub struct ReadData {
    /// Consecutive.
    pub parts: Vec<Bytes>,
    _credit: Option<Credit>,
}

impl ReadData {
    pub fn uncharged(parts: Vec<Bytes>) -> Self {
        Self { parts, _credit: None }
    }

    pub fn length(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }

    /// Copies the bytes only if they are in several parts.
    pub fn joined(&self) -> Bytes {
        match &self.parts[..] {
            [whole] => whole.clone(),
            parts => parts.concat().into(),
        }
    }
}

fn check_interrupt(call: &Call) -> Result<()> {
    if call.interrupt.is_raised() { Err(Errno::INTR) } else { Ok(()) }
}

/// `/var/tmp` is on a disk even where `/tmp` is memory.
fn temporary_file() -> std::io::Result<File> {
    tempfile::tempfile_in(std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into()))
}

fn spill(bytes: &[u8]) -> std::io::Result<File> {
    let mut file = temporary_file()?;
    file.write_all(bytes)?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
    use std::time::Instant;

    use super::*;
    use crate::calls::Calls;
    use crate::fuse::abi::InHeader;

    const BUDGET_BYTES: usize = 128 << 20;

    fn begin(calls: &Calls, unique: usize) -> Call<'_> {
        calls.begin(InHeader { unique: unique as u64, ..InHeader::default() }).unwrap()
    }

    fn wait_until(condition: impl Fn() -> bool) {
        while !condition() {
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    #[test]
    fn writes_over_the_budget_wait_outside_memory_and_come_back_whole() {
        let (memory, calls) = (Memory::new(2 * BUDGET_BYTES, 0), Calls::default());
        let writes: Vec<HeldRequest> = (0..12)
            .map(|number| {
                let mut buffer = memory.buffers.take().unwrap();
                buffer[..MAX_DATA_BYTES].fill(number);
                memory.hold(buffer, MAX_DATA_BYTES)
            })
            .collect();
        let in_memory = writes.iter().filter(|held| matches!(held, HeldRequest::InPlace { .. })).count();
        assert_eq!(in_memory, BUDGET_BYTES / MAX_DATA_BYTES);
        for (number, held) in (0..).zip(writes) {
            let whole = |bytes: &[u8], _: Option<&ZeroCopyBuffer>, _: &mut Call| {
                Ok(bytes == vec![number; MAX_DATA_BYTES])
            };
            assert_eq!(memory.open(held, || Overdraft::Unlimited, &mut begin(&calls, 0), whole), Ok(true));
        }
    }

    #[test]
    fn a_read_longer_than_the_kernel_may_send_is_refused() {
        let (memory, calls) = (Memory::new(BUDGET_BYTES, 0), Calls::default());
        let outcome = memory.read(u32::MAX as usize, &mut begin(&calls, 0), || Ok(Vec::new()));
        assert_eq!(outcome.err(), Some(Errno::INVAL));
    }

    #[test]
    fn a_read_that_needs_longer_than_a_turn_ends_beside_reads_that_never_do() {
        let (memory, calls) = (Memory::new(2 * MAX_DATA_BYTES, 0), Calls::default());
        let _held_for_good = memory.stalled_reads.try_take(STALLED_READ_BUDGET_BYTES).unwrap();
        let (deadline, is_over) = (Instant::now() + Duration::from_secs(60), AtomicBool::new(false));
        let read = |unique, needed: Duration| {
            let mut call = begin(&calls, unique);
            let fill = || {
                let began = Instant::now();
                while began.elapsed() < needed && Instant::now() < deadline && !is_over.load(SeqCst) {
                    if calls.is_interrupted(unique as u64) {
                        return Err(Errno::INTR);
                    }
                    std::thread::sleep(Duration::from_millis(5));
                }
                Ok(Vec::new())
            };
            memory.read(MAX_DATA_BYTES, &mut call, fill).unwrap();
        };
        std::thread::scope(|scope| {
            scope.spawn(|| read(0, Duration::MAX));
            wait_until(|| memory.reads.used_bytes() > 0);
            scope.spawn(|| {
                read(1, 3 * STALLED_AFTER);
                is_over.store(true, SeqCst);
            });
            wait_until(|| memory.retries.used_bytes() > 0 || is_over.load(SeqCst));
            scope.spawn(|| read(2, Duration::MAX));
        });
        assert!(Instant::now() < deadline);
    }

    #[test]
    fn stalled_reads_make_way_and_finish_later() {
        let (memory, calls) = (Memory::new(2 * BUDGET_BYTES, 0), Calls::default());
        let (stalled, started) = (AtomicBool::new(true), AtomicUsize::new(0));
        let fill_the_budget = BUDGET_BYTES / MAX_DATA_BYTES;
        let stalled_read = |unique| {
            let mut call = begin(&calls, unique);
            let (first_attempt, tried) = (call.interrupt.clone(), AtomicBool::new(false));
            let filled = memory.read(MAX_DATA_BYTES, &mut call, || {
                let again = tried.swap(true, SeqCst);
                started.fetch_add(1, SeqCst);
                while stalled.load(SeqCst) {
                    if !again && first_attempt.is_raised() {
                        return Err(Errno::INTR);
                    }
                    std::thread::sleep(Duration::from_millis(5));
                }
                Ok(vec![Bytes::from_static(&[0; 7])])
            });
            assert_eq!(filled.unwrap().length(), 7);
        };
        std::thread::scope(|scope| {
            for unique in 0..fill_the_budget {
                scope.spawn(move || stalled_read(unique));
            }
            wait_until(|| started.load(SeqCst) >= fill_the_budget);
            assert!(memory.read(MAX_DATA_BYTES, &mut begin(&calls, 99), || Ok(Vec::new())).is_ok());
            stalled.store(false, SeqCst);
        });
    }
}
