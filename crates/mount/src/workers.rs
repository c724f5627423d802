//! The threads that receive and serve requests.
//!
//! Invariant: while the mount lives, some thread is receiving or about to. The last receiver to get a
//! request calls another before it serves, so no number of blocked calls holds up a new one, short of
//! `MOST_THREADS`. Receivers are few, because the kernel takes them in turn and each keeps a large
//! buffer warm; other idle threads rest, and exit if they are not called.
//!
//! Using a small file by its path is a *run* of small requests, and waking a receiver for each would cost more than serving it. So
//! after one of them a receiver *watches* for the next, without sleeping. That helps only if no receiver is
//! asleep in the kernel, which would wake it all the same: during such a run, they are used up and not replaced.
//!
//! While one thread alone is making such a run, the last receiver serves it *solo*: it calls no other receiver first,
//! and it replies on the caller's core (see [`crate::same_core`]). No thread then has to be woken for a request. A
//! *standby* thread keeps the invariant: within two ticks it replaces a solo receiver that holds up a request.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use catena_types::has_spare_cores;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::io::{Errno, Result};

use crate::Ending;
use crate::adapter::Adapter;
use crate::calls::Calls;
use crate::fuse::abi::{InHeader, InterruptIn, READ_LOCKOWNER, ReleaseIn, TransferIn, opcode};
use crate::fuse::{Device, Request, caller};
use crate::memory::{Held, Memory};
use crate::same_core::SameCore;
use crate::spin::Spin;

pub const MOST_THREADS: usize = 4096;
const MOST_RECEIVERS: usize = 6;
const REST_LIMIT: Duration = Duration::from_secs(10);
/// Long enough for a caller to wake, and come back with its next request.
const WATCH_LIMIT: Duration = Duration::from_micros(150);
const WATCHED_TRANSFERS_MAX: u32 = 3;
const WATCHED_TRANSFER_BYTES_MAX: u32 = 128 << 10;
/// The widest read-ahead window that the mount gives to a file whose faults are scattered.
const WATCHED_FAULT_BYTES_MAX: u32 = 64 << 10;
/// A thread counts as the only caller once no other has sent a request for this long.
const LONE_AFTER: Duration = Duration::from_millis(10);
const STANDBY_TICK: Duration = Duration::from_micros(500);
/// After this many ticks the standby replaces a solo receiver even if no request waits, so that it can sleep itself.
const SOLO_TICKS_MAX: u32 = 20;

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
    /// The thread that sent the latest request, and since when no other has sent one.
    latest_caller: Mutex<(u32, Instant)>,
    standby_called: Condvar,
    end: SyncSender<Ending>,
}

struct Crew {
    threads: usize,
    /// Counts a thread from when it is called, not from when it arrives.
    receivers: usize,
    /// The request that the only receiver is serving without having been replaced.
    solo: Option<u64>,
    /// Counts such requests.
    solos: u64,
}

impl Workers {
    pub fn start(
        device: Arc<Device>,
        adapter: Adapter,
        memory: Memory,
        calls: Arc<Calls>,
        end: SyncSender<Ending>,
    ) -> std::io::Result<Arc<Self>> {
        let workers = Arc::new(Self {
            device,
            adapter,
            memory,
            calls,
            crew: Mutex::new(Crew { threads: 1, receivers: 1, solo: None, solos: 0 }),
            called: Condvar::new(),
            readers: AtomicUsize::new(0),
            run_credit: AtomicU32::new(0),
            latest_caller: Mutex::new((0, Instant::now())),
            standby_called: Condvar::new(),
            end,
        });
        let standby = workers.clone();
        std::thread::Builder::new().name("fuse-standby".into()).spawn(move || standby.stand_by())?;
        workers.spawn().map(|()| workers)
    }

    /// Once this returns, no call is under way and none will succeed, so a final flush misses nothing.
    pub fn stop(&self) {
        self.calls.close();
    }

    fn spawn(self: &Arc<Self>) -> std::io::Result<()> {
        let workers = self.clone();
        let work = move || {
            if let Some(ending) = workers.work().unwrap_or_else(|error| Some(Ending::Failed(error.into()))) {
                let _ = workers.end.try_send(ending);
            }
        };
        std::thread::Builder::new().name("fuse".into()).spawn(work).map(drop)
    }

    fn work(self: &Arc<Self>) -> Result<Option<Ending>> {
        let mut same_core = SameCore::default();
        while self.await_request() {
            let mut inbox = self.memory.inboxes.take()?;
            let received = self.device.receive(&mut inbox);
            self.readers.fetch_sub(1, SeqCst);
            let Some(length) = received? else { return Ok(Some(Ending::Unmounted)) };
            let request = Request::parse(&inbox[..length])?;
            let header = request.header;
            let is_lone_run = self.note_caller(header) & self.note_request(request.clone());
            let may_be_solo = is_lone_run && !is_writers_release(request);
            let held = self.memory.hold(inbox, length);
            if may_be_solo && self.begin_solo(header.unique) {
                same_core.follow(header);
                self.serve(header, held, |reply| same_core.reply(reply));
                if self.end_solo(header.unique) {
                    continue;
                }
            } else {
                self.stop_receiving();
                self.serve(header, held, |reply| reply());
            }
            if !self.await_turn(if is_lone_run { 1 } else { MOST_RECEIVERS }) {
                break;
            }
        }
        Ok(None)
    }

    /// Returns whether one thread has sent all recent requests.
    fn note_caller(&self, header: InHeader) -> bool {
        use opcode::*;
        let (now, (thread, since)) = (Instant::now(), &mut *self.latest_caller.lock());
        let names_no_caller = matches!(header.opcode, RELEASE | RELEASEDIR | FORGET | BATCH_FORGET);
        if !names_no_caller && (header.pid != *thread || caller::is_in_other_namespace(header.pid)) {
            (*thread, *since) = (header.pid, now);
        }
        now - *since >= LONE_AFTER
    }

    /// Returns false if there are other receivers.
    fn begin_solo(&self, unique: u64) -> bool {
        let mut crew = self.crew.lock();
        if crew.receivers > 1 {
            return false;
        }
        (crew.solo, crew.solos) = (Some(unique), crew.solos + 1);
        self.standby_called.notify_one();
        true
    }

    /// Returns whether this thread is still a receiver.
    fn end_solo(&self, unique: u64) -> bool {
        self.crew.lock().solo.take_if(|solo| *solo == unique).is_some()
    }

    /// Ticks only while requests are being served solo.
    fn stand_by(self: &Arc<Self>) {
        let (mut crew, mut ticks) = (self.crew.lock(), 0);
        loop {
            let solos = crew.solos;
            MutexGuard::unlocked(&mut crew, || std::thread::sleep(STANDBY_TICK));
            ticks = if crew.solos == solos { ticks + 1 } else { 0 };
            if ticks > 0 && crew.solo.is_some() && (ticks >= SOLO_TICKS_MAX || self.device.is_ready()) {
                crew.solo = None;
                self.replace_receiver(&mut crew);
            }
            if ticks > 0 && crew.solo.is_none() {
                self.standby_called.wait(&mut crew);
            }
        }
    }

    /// Returns whether the request belongs to a run. A file's first few small reads or writes belong to the run that
    /// opened it. Streams of them are slower if watched.
    /// Scattered page faults make a run of their own, because their caller waits for each.
    fn note_request(&self, Request { header, mut arguments }: Request) -> bool {
        use opcode::*;
        let is_small = |transfer: TransferIn| transfer.size <= WATCHED_TRANSFER_BYTES_MAX;
        let is_scattered_fault = |read: TransferIn| {
            read.transfer_flags & READ_LOCKOWNER == 0 && read.size <= WATCHED_FAULT_BYTES_MAX
        };
        let credit = match header.opcode {
            LOOKUP | GETATTR | READLINK | OPEN | CREATE | IOCTL | FLUSH | RELEASE | UNLINK | FORGET
            | OPENDIR | READDIR | RELEASEDIR | GETXATTR | MKDIR | RMDIR | BATCH_FORGET
                if has_spare_cores() =>
            {
                WATCHED_TRANSFERS_MAX + 1
            }
            READ if arguments.clone().take().is_ok_and(is_scattered_fault) && has_spare_cores() => 1,
            READ | WRITE if arguments.take().is_ok_and(is_small) => {
                self.run_credit.load(SeqCst).saturating_sub(1)
            }
            _ => 0,
        };
        self.run_credit.store(credit, SeqCst);
        credit > 0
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

    /// `send` must call its argument, which writes the reply.
    fn serve(&self, header: InHeader, held: Held, send: impl FnOnce(&dyn Fn())) {
        let Some(mut call) = self.calls.begin(header) else {
            return self.device.reply(header.unique, Err(Errno::NOTCONN));
        };
        let answer = self.memory.open(held, &mut call, |bytes, gift, call| {
            let mut request = Request::parse(bytes)?;
            if header.opcode != opcode::INTERRUPT {
                let reply_early = |bytes: &[u8]| self.device.reply(header.unique, Ok(&[bytes]));
                return call
                    .interrupt
                    .clone()
                    .guard(|| self.adapter.answer(request, gift, call, &self.memory, &reply_early));
            }
            // The report can overtake its request; on EAGAIN the kernel repeats it if that still waits.
            let found = self.calls.watch_signalled(request.arguments.take::<InterruptIn>()?.unique);
            if found { Ok(None) } else { Err(Errno::AGAIN) }
        });
        match answer.inspect_err(|&errno| self.calls.metrics.failed(errno)) {
            Ok(Some(answer)) => send(&|| self.device.reply(header.unique, Ok(&answer.parts()))),
            Ok(None) => {}
            Err(errno) => send(&|| self.device.reply(header.unique, Err(errno))),
        }
    }

    fn stop_receiving(self: &Arc<Self>) {
        self.replace_receiver(&mut self.crew.lock());
    }

    /// Takes one thread off the receivers, and calls another if it was the last.
    fn replace_receiver(self: &Arc<Self>, crew: &mut Crew) {
        if crew.receivers > 1 {
            crew.receivers -= 1;
        } else if self.called.notify_one() {
            // A resting thread takes over this one's place.
        } else if crew.threads < MOST_THREADS && self.spawn().is_ok() {
            crew.threads += 1;
        } else {
            crew.receivers = 0;
        }
    }

    /// Returns whether this thread is to receive again.
    fn await_turn(&self, receivers_max: usize) -> bool {
        let mut crew = self.crew.lock();
        if crew.receivers >= receivers_max {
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

/// Such a request may wait for a commit, and its caller has gone on to its next call.
fn is_writers_release(Request { header, mut arguments }: Request) -> bool {
    let may_write = |release: ReleaseIn| release.flags & libc::O_ACCMODE != libc::O_RDONLY;
    header.opcode == opcode::RELEASE && arguments.take().is_ok_and(may_write)
}
