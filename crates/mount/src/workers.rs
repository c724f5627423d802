//! The threads that receive and serve requests.
//!
//! Invariant: while the mount lives, some thread is receiving or about to. The last receiver to get a
//! request calls another before it serves, so no number of blocked calls holds up a new one, short of
//! `MAX_THREADS`. Receivers are few, because the kernel takes them in turn and each keeps a large
//! buffer warm; other idle threads rest, and exit if they are not called.
//!
//! Using a small file by its path is a *run* of small requests, and waking a receiver for each would cost more than serving it. So
//! after one of them a receiver *watches* for the next, without sleeping. That helps only if no receiver is
//! asleep in the kernel, which would wake it all the same: during such a run, they are used up and not replaced.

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
use crate::memory::{Held, Memory};
use crate::spin::Spin;

pub const MAX_THREADS: usize = 4096;
const MAX_RECEIVERS: usize = 6;
const REST_LIMIT: Duration = Duration::from_secs(10);
/// Long enough for a caller to wake, and come back with its next request.
const WATCH_LIMIT: Duration = Duration::from_micros(150);
const MAX_WATCHED_TRANSFERS: u32 = 3;
const MAX_WATCHED_TRANSFER_BYTES: u32 = 128 << 10;
/// The widest read-ahead window that the mount gives to a file whose faults are scattered.
const MAX_WATCHED_FAULT_BYTES: u32 = 64 << 10;

pub struct Workers {
    device: Arc<Device>,
    adapter: Adapter,
    memory: Memory,
    calls: Arc<Calls>,
    crew: Mutex<Crew>,
    called: Condvar,
    /// The receivers that are reading the device, or else the one that is looking at it.
    readers: AtomicUsize,
    /// Above zero while a run of small requests goes on, and there are cores to spare.
    run_credit: AtomicU32,
    end: SyncSender<StopReason>,
}

struct Crew {
    threads: usize,
    /// Counts a thread from when it is called, not from when it arrives.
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
        let crew = Mutex::new(Crew { threads: 1, receivers: 1 });
        let called = Condvar::new();
        let (readers, run_credit) = Default::default();
        let workers =
            Arc::new(Self { device, adapter, memory, calls, crew, called, readers, run_credit, end });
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
            let mut inbox = self.memory.inboxes.take()?;
            let received = self.device.receive(&mut inbox);
            self.readers.fetch_sub(1, SeqCst);
            let Some(length) = received? else { return Ok(Some(StopReason::Unmounted)) };
            let request = Request::parse(&inbox[..length])?;
            let header = request.header;
            self.note_request(request);
            let held = self.memory.hold(inbox, length);
            self.stop_receiving();
            self.serve(header, held);
            if !self.await_turn() {
                break;
            }
        }
        Ok(None)
    }

    /// A file's first few small reads or writes belong to the run that opened it. Streams of them are slower if watched.
    /// Scattered page faults make a run of their own, because their caller waits for each.
    fn note_request(&self, Request { header, mut arguments }: Request) {
        use opcode::*;
        let is_small = |transfer: TransferIn| transfer.size <= MAX_WATCHED_TRANSFER_BYTES;
        let is_scattered_fault = |read: TransferIn| {
            read.transfer_flags & READ_LOCKOWNER == 0 && read.size <= MAX_WATCHED_FAULT_BYTES
        };
        let credit = match header.opcode {
            LOOKUP | GETATTR | READLINK | OPEN | CREATE | IOCTL | FLUSH | RELEASE | UNLINK | FORGET
            | OPENDIR | READDIR | RELEASEDIR
                if has_spare_cores() =>
            {
                MAX_WATCHED_TRANSFERS + 1
            }
            READ if arguments.clone().take().is_ok_and(is_scattered_fault) && has_spare_cores() => 1,
            READ | WRITE if arguments.take().is_ok_and(is_small) => {
                self.run_credit.load(SeqCst).saturating_sub(1)
            }
            _ => 0,
        };
        self.run_credit.store(credit, SeqCst);
    }

    /// Returns once this receiver is among the readers, or false if it has rested until it may exit.
    fn await_request(&self) -> bool {
        while self.run_credit.load(SeqCst) > 0 {
            if self.watch() {
                return true;
            }
            let mut crew = self.crew.lock();
            if crew.receivers == 1 {
                break;
            }
            crew.receivers -= 1;
            if !self.rest(&mut crew) {
                return false;
            }
        }
        self.readers.fetch_add(1, SeqCst);
        true
    }

    /// Returns true, as the only reader, if a request has come.
    fn watch(&self) -> bool {
        let spin = Spin::up_to(WATCH_LIMIT);
        while self.readers.compare_exchange(0, 1, SeqCst, SeqCst).is_err() {
            if self.readers.load(SeqCst) > 1 || !spin.goes_on() {
                return false;
            }
        }
        while !self.device.is_ready() {
            if !spin.goes_on() {
                self.readers.fetch_sub(1, SeqCst);
                return false;
            }
        }
        true
    }

    fn serve(&self, header: InHeader, held: Held) {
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
        let mut crew = self.crew.lock();
        if crew.receivers > 1 {
            crew.receivers -= 1;
        } else if self.called.notify_one() {
            // A resting thread takes over this one's place.
        } else if crew.threads < MAX_THREADS && self.spawn().is_ok() {
            crew.threads += 1;
        } else {
            crew.receivers = 0;
        }
    }

    /// Returns whether this thread is to receive again.
    fn await_turn(&self) -> bool {
        let mut crew = self.crew.lock();
        if crew.receivers >= MAX_RECEIVERS {
            return self.rest(&mut crew);
        }
        crew.receivers += 1;
        true
    }

    /// Returns whether this thread was called to receive.
    fn rest(&self, crew: &mut MutexGuard<'_, Crew>) -> bool {
        // These waits never wake by chance, and one that `notify_one` counted does not time out.
        let is_called = !self.called.wait_for(crew, REST_LIMIT).timed_out();
        crew.threads -= usize::from(!is_called);
        is_called
    }
}
