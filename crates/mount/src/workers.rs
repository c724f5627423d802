//! The threads that receive and serve requests.
//!
//! Invariant: while the mount lives, some thread is receiving or about to. When the last receiver gets a request, it
//! wakes or starts another before it serves, so blocked calls never delay a new one, up to `MAX_THREADS`. Receivers
//! are few, because the kernel uses them in rotation and each keeps a large buffer resident. Other idle threads are
//! parked, and exit after `IDLE_TIMEOUT`.
//!
//! Using a small file by its path sends a *burst* of small requests, and waking a receiver for each would cost more
//! than serving it. So after such a request a receiver spins for the next. That helps only if no receiver is asleep in
//! the kernel, which would wake it all the same. During a burst, surplus receivers are therefore parked as they finish.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use catena_types::has_spare_cores;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::io::{Errno, Result};

use crate::StopReason;
use crate::adapter::Adapter;
use crate::calls::Calls;
use crate::fuse::abi::{InHeader, InterruptIn, READ_LOCKOWNER, TransferIn, opcode};
use crate::fuse::{Device, Request};
use crate::memory::{HeldRequest, Memory};
use crate::spin::Spin;

pub const MAX_THREADS: usize = 4096;
const MAX_RECEIVERS: usize = 6;
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Long enough for a caller to wake, and come back with its next request.
const MAX_SPIN: Duration = Duration::from_micros(150);
const MAX_SPIN_TRANSFERS: u32 = 3;
const MAX_SPIN_TRANSFER_BYTES: u32 = 128 << 10;
/// The widest read-ahead window that the mount gives to a file whose faults are scattered.
const MAX_SPIN_FAULT_BYTES: u32 = 64 << 10;

/// The thread pool that reads `/dev/fuse`. Each thread serves the request that it has read.
pub struct Workers {
    device: Arc<Device>,
    adapter: Adapter,
    memory: Memory,
    calls: Arc<Calls>,
    counts: Mutex<ThreadCounts>,
    receiver_wanted: Condvar,
    /// The receivers that are blocked reading the device, or else the one that is polling it.
    readers: AtomicUsize,
    /// Above zero during a burst of small requests, if there are cores to spare.
    burst_credit: AtomicU32,
    end: SyncSender<StopReason>,
}

struct ThreadCounts {
    threads: usize,
    /// Counts a thread from when it is woken, not from when it starts to run.
    receivers: usize,
}

impl Workers {
    pub fn start(
        device: Arc<Device>,
        adapter: Adapter,
        memory: Memory,
        calls: Arc<Calls>,
        end: SyncSender<StopReason>,
    ) -> std::io::Result<Arc<Self>> {
        let counts = Mutex::new(ThreadCounts { threads: 1, receivers: 1 });
        let receiver_wanted = Condvar::new();
        let (readers, burst_credit) = Default::default();
        let workers = Arc::new(Self {
            device,
            adapter,
            memory,
            calls,
            counts,
            receiver_wanted,
            readers,
            burst_credit,
            end,
        });
        workers.spawn().map(|()| workers)
    }

    /// Once this returns, no call is under way and none will succeed, so a final flush misses nothing.
    pub fn stop(&self) {
        self.calls.close();
    }

    fn spawn(self: &Arc<Self>) -> std::io::Result<()> {
        let workers = self.clone();
        let work = move || {
            if let Some(reason) =
                workers.work().unwrap_or_else(|error| Some(StopReason::Failed(error.into())))
            {
                let _ = workers.end.try_send(reason);
            }
        };
        std::thread::Builder::new().name("fuse".into()).spawn(work).map(drop)
    }

    fn work(self: &Arc<Self>) -> Result<Option<StopReason>> {
        while self.await_request() {
            let mut buffer = self.memory.buffers.take()?;
            let received = self.device.receive(&mut buffer);
            self.readers.fetch_sub(1, SeqCst);
            let Some(length) = received? else { return Ok(Some(StopReason::Unmounted)) };
            let request = Request::parse(&buffer[..length])?;
            let header = request.header;
            self.note_request(request);
            let held = self.memory.hold(buffer, length);
            self.stop_receiving();
            self.serve(header, held);
            if !self.rejoin_receivers() {
                break;
            }
        }
        Ok(None)
    }

    /// A file's first few small reads or writes belong to the burst that opened it. Spinning slows longer streams.
    /// Scattered page faults count as a burst, because their caller waits for each.
    fn note_request(&self, Request { header, mut arguments }: Request) {
        use opcode::*;
        let is_small = |transfer: TransferIn| transfer.size <= MAX_SPIN_TRANSFER_BYTES;
        let is_scattered_fault =
            |read: TransferIn| read.transfer_flags & READ_LOCKOWNER == 0 && read.size <= MAX_SPIN_FAULT_BYTES;
        let credit = match header.opcode {
            LOOKUP | GETATTR | READLINK | OPEN | CREATE | IOCTL | FLUSH | RELEASE | UNLINK | FORGET
            | OPENDIR | READDIR | RELEASEDIR
                if has_spare_cores() =>
            {
                MAX_SPIN_TRANSFERS + 1
            }
            READ if arguments.clone().take().is_ok_and(is_scattered_fault) && has_spare_cores() => 1,
            READ | WRITE if arguments.take().is_ok_and(is_small) => {
                self.burst_credit.load(SeqCst).saturating_sub(1)
            }
            _ => 0,
        };
        self.burst_credit.store(credit, SeqCst);
    }

    /// Returns true once this receiver is counted in `readers`, or false if it was parked until it timed out.
    fn await_request(&self) -> bool {
        while self.burst_credit.load(SeqCst) > 0 {
            if self.spin_for_request() {
                return true;
            }
            let mut counts = self.counts.lock();
            if counts.receivers == 1 {
                break;
            }
            counts.receivers -= 1;
            if !self.park(&mut counts) {
                return false;
            }
        }
        self.readers.fetch_add(1, SeqCst);
        true
    }

    /// Returns true, as the only reader, if a request has come.
    fn spin_for_request(&self) -> bool {
        let spin = Spin::up_to(MAX_SPIN);
        while self.readers.compare_exchange(0, 1, SeqCst, SeqCst).is_err() {
            if self.readers.load(SeqCst) > 1 || !spin.pause() {
                return false;
            }
        }
        while !self.device.is_ready() {
            if !spin.pause() {
                self.readers.fetch_sub(1, SeqCst);
                return false;
            }
        }
        true
    }

    fn serve(&self, header: InHeader, held: HeldRequest) {
        let Some(mut call) = self.calls.begin(header) else {
            return self.device.reply(header.unique, Err(Errno::NOTCONN));
        };
        let answer = self.memory.open(held, &mut call, |bytes, zero_copy, call| {
            let mut request = Request::parse(bytes)?;
            if header.opcode != opcode::INTERRUPT {
                let reply_early = |bytes: &[u8]| self.device.reply(header.unique, Ok(&[bytes]));
                return call
                    .interrupt
                    .clone()
                    .guard(|| self.adapter.answer(request, zero_copy, call, &self.memory, &reply_early));
            }
            // The report can overtake its request; on EAGAIN the kernel repeats it if that still waits.
            let found = self.calls.watch_signalled(request.arguments.take::<InterruptIn>()?.unique);
            if found { Ok(None) } else { Err(Errno::AGAIN) }
        });
        match answer.inspect_err(|&errno| self.calls.metrics.failed(errno)) {
            Ok(Some(answer)) => self.device.reply(header.unique, Ok(&answer.parts())),
            Ok(None) => {}
            Err(errno) => self.device.reply(header.unique, Err(errno)),
        }
    }

    fn stop_receiving(self: &Arc<Self>) {
        let mut counts = self.counts.lock();
        if counts.receivers > 1 {
            counts.receivers -= 1;
        } else if self.receiver_wanted.notify_one() {
            // A parked thread becomes the receiver.
        } else if counts.threads < MAX_THREADS && self.spawn().is_ok() {
            counts.threads += 1;
        } else {
            counts.receivers = 0;
        }
    }

    /// Returns whether this thread is to receive again.
    fn rejoin_receivers(&self) -> bool {
        let mut counts = self.counts.lock();
        if counts.receivers >= MAX_RECEIVERS {
            return self.park(&mut counts);
        }
        counts.receivers += 1;
        true
    }

    /// Sleeps until a receiver is needed, and returns true, or until the idle timeout.
    fn park(&self, counts: &mut MutexGuard<'_, ThreadCounts>) -> bool {
        // These waits never wake by chance, and one that `notify_one` counted does not time out.
        let is_woken = !self.receiver_wanted.wait_for(counts, IDLE_TIMEOUT).timed_out();
        counts.threads -= usize::from(!is_woken);
        is_woken
    }
}
