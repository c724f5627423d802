//! The threads that receive and serve requests. Most of this describes those that read the device. With `--io-uring`,
//! [others](rings) receive nearly all requests over io_uring, and serve them in the same way.
//!
//! Invariant: while the mount lives, some thread is receiving or about to. When the last receiver gets a request, it
//! wakes or starts another before it serves, so blocked calls never delay a new one, up to `MAX_THREADS`. Receivers
//! are few, because the kernel uses them in rotation and each keeps a large buffer resident. Other idle threads are
//! parked, and exit after `IDLE_TIMEOUT`.
//!
//! Using a small file by its path sends a *burst* of small requests, and waking a receiver for each would cost more
//! than serving it. So after such a request a receiver spins for the next. That helps only if no receiver is asleep in
//! the kernel, which would wake it all the same. During a burst, surplus receivers are therefore parked as they finish.
//! A long burst from one thread is served [on that thread's core](same_core), where a blocked call can delay a new one by 2 ms.
//!
//! Each thread has a request slot, through which a successor learns what the thread was serving. For a planned handover,
//! reads and waits for locks are *suspended*: interrupted, and left unanswered in their slots. All other calls finish.

mod core_queue;
mod large_writes;
mod ring_keeper;
mod rings;
mod same_core;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{SyncSender, channel};
use std::time::{Duration, Instant};

use catena_client::{Handle, InodeId};
use catena_types::has_spare_cores;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::io::{Errno, Result};
use zerocopy::IntoBytes;

use self::rings::Rings;
use self::same_core::{SameCore, Stay};
use crate::adapter::{Adapter, is_write_back};
use crate::calls::{Call, Calls};
use crate::fuse::abi::{InHeader, InterruptIn, LockIn, READ_LOCKOWNER, TransferIn, WriteOut, opcode};
use crate::fuse::queue::Counted;
use crate::fuse::ring::{Contents, Entry};
use crate::fuse::slots::{SLOT_COUNT, Slot};
use crate::fuse::{Device, Request, is_linux_at_least};
use crate::gate::Gate;
use crate::kernel::write_backs::KEEPS_PAGES_IN_WRITE_BACK;
use crate::memory::{HeldRequest, Memory};
use crate::serving::Event;
use crate::spin::Spin;
use crate::split::Part;
use crate::split::queue::Ticket;

pub const MAX_THREADS: usize = SLOT_COUNT;
const MAX_RECEIVERS: usize = 6;
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Long enough for a caller to wake, and come back with its next request.
const MAX_SPIN: Duration = Duration::from_micros(150);
const MAX_SPIN_TRANSFERS: u32 = 3;
const MAX_SPIN_TRANSFER_BYTES: u32 = 128 << 10;
/// The widest read-ahead window that the mount gives to a file whose faults are scattered.
const MAX_SPIN_FAULT_BYTES: u32 = 64 << 10;
/// A wait for a lock notices its interrupt only when meta answers, which meta does every second.
const LOCK_SUSPEND_TIMEOUT: Duration = Duration::from_millis(1500);
const QUIESCE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The thread pool that reads `/dev/fuse`. Each thread serves the request that it has read.
pub struct Workers {
    device: Arc<Device>,
    pub adapter: Adapter,
    memory: Memory,
    calls: Arc<Calls>,
    counts: Mutex<ThreadCounts>,
    receiver_wanted: Condvar,
    /// The receivers that are blocked reading the device, or else the one that is polling it.
    readers: AtomicUsize,
    /// Above zero during a burst of small requests, if there are cores to spare.
    burst_credit: AtomicU32,
    same_core: SameCore,
    gate: Gate,
    rings: Option<Rings>,
    end: SyncSender<Event>,
}

struct ThreadCounts {
    threads: usize,
    /// Counts a thread from when it is woken, not from when it starts to run.
    receivers: usize,
    /// At least one for each thread that may still be started.
    free_slots: Vec<Slot>,
}

/// The way by which a request has come, and its reply must go.
trait Transport {
    fn reply(&self, request: InHeader, answer: Result<&[&[u8]]>);

    /// Whether the slot's request, which has been received before by any process, still waits for a reply.
    fn reclaim(&self, _slot: &Slot) -> bool {
        false
    }

    /// See [`Call::reply_room`].
    fn reply_room(&self, _read: &Part) -> Option<&'static mut [u8]> {
        None
    }

    /// Call once the request has been served, and its bytes are not in use.
    fn finish(&self) {}
}

impl Transport for Device {
    fn reply(&self, request: InHeader, answer: Result<&[&[u8]]>) {
        Device::reply(self, request.unique, answer);
    }

    fn reclaim(&self, slot: &Slot) -> bool {
        slot.reclaim(self)
    }
}

/// A request that those who wait for the kernel's queue can see. Keep it until the request has been answered.
struct Noted<'workers> {
    header: InHeader,
    part: Option<Part>,
    ticket: Option<Ticket<'workers>>,
    is_write_back: bool,
    _counted: Option<Counted<'workers>>,
}

impl Workers {
    /// Starts serving, first the requests that a predecessor has left unanswered in `slots`.
    pub fn start(
        device: Arc<Device>,
        slots: Vec<Slot>,
        adapter: Adapter,
        memory: Memory,
        calls: Arc<Calls>,
        end: SyncSender<Event>,
    ) -> std::io::Result<Arc<Self>> {
        let (inherited, free_slots): (Vec<_>, Vec<_>) =
            slots.into_iter().partition(|slot| slot.reclaim(&device));
        let has_request = |slot: &Slot| device.has_rings() && Entry::of(slot).contents() != Contents::Nothing;
        let (with_entries, free_slots): (Vec<_>, Vec<_>) = free_slots.into_iter().partition(has_request);
        let (chore_sender, chores) = channel();
        let rings = device.has_rings().then(|| Rings::new(chore_sender)).transpose()?;
        let receivers = free_slots.len().min(1);
        let counts = Mutex::new(ThreadCounts {
            threads: inherited.len() + with_entries.len() + receivers,
            receivers,
            free_slots,
        });
        let (receiver_wanted, readers, burst_credit) = Default::default();
        let workers = Arc::new(Self {
            device,
            adapter,
            memory,
            calls,
            counts,
            receiver_wanted,
            readers,
            burst_credit,
            same_core: SameCore::default(),
            gate: Gate::new()?,
            rings,
            end,
        });
        // Dropping the adapter would remove its records, which the next process needs if this one fails to start.
        let lasting: &'static Self = Box::leak(Box::new(workers.clone()));
        workers.adapter.client.on_awaited_releases(move |inode| lasting.await_releases(inode));
        if !is_linux_at_least(KEEPS_PAGES_IN_WRITE_BACK) {
            workers.adapter.client.on_early_ends_of_write_backs(move |inode| {
                lasting.adapter.await_write_backs(inode, || lasting.await_releases(inode))
            });
        }
        workers.adapter.client.on_awaited_stores(move |inode| lasting.adapter.write_back_pages(inode));
        let Adapter { split, sizes, .. } = &lasting.adapter;
        split.queue.await_receivers.get_or_init(|| Box::new(|| _ = lasting.await_receivers(|| true)));
        sizes
            .queue
            .await_receivers
            .get_or_init(|| Box::new(|| lasting.await_receivers(|| lasting.is_receiving())));
        inherited.into_iter().try_for_each(|slot| workers.spawn(Some(slot)))?;
        (0..receivers).try_for_each(|_| workers.spawn(None))?;
        if lasting.rings.is_some() {
            lasting.start_rings(with_entries, chores)?;
        } else {
            let watched = workers.clone();
            let watch = move || watched.same_core.watch(|| watched.stop_receiving());
            std::thread::Builder::new().name("fuse-watcher".into()).spawn(watch)?;
        }
        Ok(workers)
    }

    /// Returns true once every request has been noted that the kernel queued before one that has been received.
    fn await_receivers(&self, may_wait: impl Fn() -> bool) -> bool {
        let Some(rings) = &self.rings else {
            self.gate.await_receivers();
            return true;
        };
        rings.await_queued(may_wait)
    }

    /// False during a handover, or if all threads are in use: nothing is then received until calls end.
    fn is_receiving(&self) -> bool {
        let counts = self.counts.lock();
        self.gate.is_open() && counts.receivers > 0 && (self.rings.is_none() || counts.threads < MAX_THREADS)
    }

    /// Once this returns, no call is under way and none will succeed, so a final flush misses nothing.
    pub fn stop(&self) {
        self.calls.close();
    }

    /// Stops receiving, waits until no call is running, and returns when it stopped. A call may be waiting for the cluster, or
    /// for a request that has not been received. So after `limit` and `extension`, serving goes on, and the error says
    /// since when. A drop of pages, which other hosts wait for, is held up for `limit` only.
    pub fn quiesce(&self, limit: Duration, extension: Duration) -> std::result::Result<Instant, Instant> {
        let attempt = self.gate.attempt();
        let has_no_waiters =
            poll(LOCK_SUSPEND_TIMEOUT + extension, || !self.calls.suspend(opcode::SETLKW, attempt));
        let split = &self.adapter.split;
        split.is_quiescing.store(true, SeqCst);
        poll(limit + extension, || !split.delays_handover());
        split.is_quiescing.store(false, SeqCst);
        let stopped_at = Instant::now();
        self.adapter.set_quiescing(true);
        let mut unblocked_at = stopped_at;
        while has_no_waiters && stopped_at.elapsed() < limit + extension && unblocked_at.elapsed() < limit {
            self.calls.suspend(opcode::READ, attempt);
            if self.gate.close() && self.rings.as_ref().is_none_or(|rings| rings.large_writes.have_ended()) {
                if split.delays_handover() {
                    break;
                }
                return Ok(stopped_at);
            }
            std::thread::sleep(QUIESCE_POLL_INTERVAL);
            if self.device.notifications() == 0 {
                unblocked_at = Instant::now();
            }
        }
        let oldest = self.calls.oldest().map(|(header, age)| (header.opcode, header.node, age));
        let resumed_at = Instant::now();
        self.resume();
        tracing::info!(
            calls_stopped_for = ?resumed_at - stopped_at,
            ?extension,
            "calls in flight delay the handover; the oldest one's opcode, node and age: {oldest:?}"
        );
        Err(resumed_at)
    }

    /// Waits until the calls that were running at `moment` have ended, for `limit` at most.
    pub fn await_calls_of(&self, moment: Instant, limit: Duration) {
        poll(limit, || !self.calls.is_running_since(moment));
    }

    /// Undoes [`Self::quiesce`].
    pub fn resume(&self) {
        self.calls.end_handover();
        self.adapter.set_quiescing(false);
        self.gate.open();
    }

    /// Starts a thread that has been counted: as a receiver, or to serve the request in `inherited`.
    fn spawn(self: &Arc<Self>, inherited: Option<Slot>) -> std::io::Result<()> {
        let workers = self.clone();
        std::thread::Builder::new().name("fuse".into()).spawn(move || workers.run(inherited)).map(drop)
    }

    fn run(self: &Arc<Self>, inherited: Option<Slot>) {
        let is_receiver = inherited.as_ref().is_none_or(|slot| {
            self.finish_suspended(slot, &*self.device, self.serve_again(slot, &*self.device, || ()));
            self.rejoin_receivers(MAX_RECEIVERS)
        });
        let mut slot =
            inherited.or_else(|| self.counts.lock().free_slots.pop()).expect("one for each thread");
        if is_receiver && let Err(error) = self.work(&mut slot) {
            let _ = self.end.send(if error == Errno::NODEV {
                Event::Unmounted
            } else {
                Event::Failed(error.into())
            });
        }
        self.free(slot);
    }

    /// For a thread that has ended.
    fn free(&self, slot: Slot) {
        self.gate.end_serving(&slot);
        let mut counts = self.counts.lock();
        counts.free_slots.push(slot);
        counts.threads -= 1;
    }

    fn work(self: &Arc<Self>, slot: &mut Slot) -> Result<()> {
        let mut stay: Option<Stay> = None;
        while self.await_request(stay.is_none()) {
            let mut buffer = self.memory.buffers.take()?;
            let parts = &self.adapter.split.queue;
            parts.expect(slot);
            let received = self.gate.receive(slot, |slot| self.device.receive(slot, &mut buffer));
            self.readers.fetch_sub(1, SeqCst);
            let Some(length) = received? else {
                parts.receive(slot, None);
                self.gate.end_serving(slot);
                continue;
            };
            let request = Request::parse(&buffer[..length])?;
            let noted = self.note(slot, &request);
            self.gate.end_receiving(slot);
            let is_lone = self.same_core.note(&request);
            stay.take_if(|stay| !is_lone || !stay.begin_request(noted.header));
            self.note_request(request);
            let held = self.memory.hold(buffer, length);
            if stay.is_none() && is_lone && self.counts.lock().receivers == 1 {
                stay = self.same_core.begin(noted.header);
            }
            if stay.is_none() {
                self.stop_receiving();
            }
            self.serve_noted(noted, slot, &*self.device, held);
            stay.take_if(|stay| !stay.end_request());
            if stay.is_none() && !self.rejoin_receivers(if is_lone { 1 } else { MAX_RECEIVERS }) {
                break;
            }
        }
        Ok(())
    }

    fn note(&self, slot: &Slot, request: &Request) -> Noted<'_> {
        let header = request.header;
        let _counted = self.adapter.sizes.queue.receive(header);
        self.note_release(request);
        let ticket = self.adapter.split.queue.receive(slot, Some(request));
        let is_write_back = header.opcode == opcode::WRITE
            && request.arguments.clone().take().is_ok_and(|write| is_write_back(&write));
        if is_write_back {
            self.adapter.write_backs.receive(header.unique, header.node);
        }
        Noted { header, part: Part::of(request), ticket, is_write_back, _counted }
    }

    fn serve_noted(&self, noted: Noted, slot: &Slot, transport: &dyn Transport, held: HeldRequest) {
        let suspended_by = self.serve(noted.header, noted.part, noted.ticket.is_some(), held, transport);
        self.finish_suspended(slot, transport, suspended_by);
        self.end(&noted);
    }

    fn end(&self, noted: &Noted) {
        if noted.is_write_back {
            self.adapter.write_backs.answer(noted.header.unique);
        }
    }

    fn note_release(&self, request: &Request) {
        if request.header.opcode == opcode::RELEASE
            && let Ok(handle) = request.arguments.clone().take()
        {
            self.adapter.client.announce_release(Handle(handle));
            self.adapter.split.release(handle);
        }
    }

    /// Returns once the client has been told of every `RELEASE` of the file that the kernel has queued.
    fn await_releases(&self, inode: InodeId) {
        self.adapter.await_queue(inode, || self.is_receiving());
        self.gate.await_receivers();
    }

    /// Serves a suspended request again each time that a handover is called off.
    fn finish_suspended(&self, slot: &Slot, transport: &dyn Transport, mut suspended_by: Option<u64>) {
        while let Some(attempt) = suspended_by {
            self.gate.end_serving(slot);
            self.gate.await_end_of(attempt);
            suspended_by = self.serve_again(slot, transport, || ());
        }
        transport.finish();
        self.gate.end_serving(slot);
    }

    /// Serves the request in `slot`, which has been received before, unless it has been answered.
    fn serve_again(&self, slot: &Slot, transport: &dyn Transport, on_noted: impl FnOnce()) -> Option<u64> {
        self.gate.begin_serving(slot);
        let request = transport.reclaim(slot).then(|| slot.request())?;
        let _counted = self.adapter.sizes.queue.receive(request.header);
        let read = Part::of(&request).filter(|part| !part.is_write());
        let ticket = read.map(|part| self.adapter.split.queue.add_later_part(part));
        on_noted();
        let Some(bytes) = slot.repeatable_request() else {
            self.fail_inherited(request, transport);
            return None;
        };
        self.serve(request.header, None, ticket.is_some(), HeldRequest::Copied(bytes.to_vec()), transport)
    }

    /// Answers a request that a dead process may have carried out, so that it takes effect at most once.
    fn fail_inherited(&self, request: Request, transport: &dyn Transport) {
        let header @ InHeader { opcode, pid, .. } = request.header;
        tracing::warn!(opcode, pid, "a call fails with EIO, because the process that was serving it died");
        let call = self.calls.begin(request.header);
        // This fails only if the caller is being killed, the mount is closing, or the file is gone.
        let _ = call.as_ref().map(|call| call.interrupt.guard(|| self.adapter.fence_inherited(request)));
        self.calls.metrics.failed(Errno::IO);
        transport.reply(header, Err(Errno::IO));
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
                if self.rings.is_none() && has_spare_cores() =>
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
    fn await_request(&self, may_spin: bool) -> bool {
        while may_spin && self.burst_credit.load(SeqCst) > 0 {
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

    /// If the request was suspended instead of answered, returns the attempt at a handover that did so.
    fn serve(
        &self,
        header: InHeader,
        part: Option<Part>,
        may_be_part: bool,
        mut held: HeldRequest,
        transport: &dyn Transport,
    ) -> Option<u64> {
        let Some(mut call) = self.calls.begin(header) else {
            transport.reply(header, Err(Errno::NOTCONN));
            return None;
        };
        call.may_be_part = may_be_part;
        call.reply_room = part.filter(|part| !part.is_write()).and_then(|read| transport.reply_room(&read));
        if let Some(write) = part.filter(Part::is_write) {
            held = self.join_write(write, held, &call, transport)?;
        }
        let answer = self.memory.open(held, &mut call, |bytes, zero_copy, call| {
            let mut request = Request::parse(bytes)?;
            if header.opcode == opcode::SETLKW
                && request.arguments.clone().take::<LockIn>()?.lock.kind == libc::F_UNLCK
            {
                call.outlast_signals();
            }
            if call.must_not_wait {
                request.header.opcode = opcode::SETLK;
            }
            if header.opcode != opcode::INTERRUPT {
                let reply_early = |bytes: &[u8]| transport.reply(header, Ok(&[bytes]));
                return call
                    .interrupt
                    .clone()
                    .guard(|| self.adapter.answer(request, zero_copy, call, &self.memory, &reply_early));
            }
            // The report can overtake its request; on EAGAIN the kernel repeats it if that still waits.
            let found = self.calls.watch_signalled(request.arguments.take::<InterruptIn>()?.unique);
            if found { Ok(None) } else { Err(Errno::AGAIN) }
        });
        if answer.is_err()
            && matches!(header.opcode, opcode::READ | opcode::SETLKW)
            && let Some(attempt) = call.suspended_by()
        {
            return Some(attempt);
        }
        match answer.inspect_err(|&errno| self.calls.metrics.failed(errno)) {
            Ok(Some(answer)) => transport.reply(header, Ok(&answer.parts())),
            Ok(None) => {}
            Err(errno) => {
                transport.reply(header, Err(errno));
                call.synced.into_iter().for_each(|handle| self.adapter.client.confirm_report(handle));
            }
        }
        None
    }

    /// Answers a write that is a part of a split call. Returns any other.
    fn join_write(
        &self,
        write: Part,
        held: HeldRequest,
        call: &Call,
        transport: &dyn Transport,
    ) -> Option<HeldRequest> {
        let held = Arc::new(held);
        let reply = |size| transport.reply(write.header, Ok(&[WriteOut { size, _pad: 0 }.as_bytes()]));
        let join = || self.adapter.join_write(write, &held, call, &self.memory, &reply);
        let unserved = call.interrupt.guard(join).and_then(|is_served| match is_served {
            true => Ok(None),
            false => Arc::into_inner(held).map(Some).ok_or(Errno::IO),
        });
        unserved.unwrap_or_else(|errno| {
            self.calls.metrics.failed(errno);
            transport.reply(write.header, Err(errno));
            None
        })
    }

    fn stop_receiving(self: &Arc<Self>) {
        let mut counts = self.counts.lock();
        if counts.receivers > 1 {
            counts.receivers -= 1;
        } else if self.receiver_wanted.notify_one() {
            // A parked thread becomes the receiver.
        } else if counts.threads < MAX_THREADS && self.spawn(None).is_ok() {
            counts.threads += 1;
        } else {
            counts.receivers = 0;
        }
    }

    /// Returns whether this thread is to receive again.
    fn rejoin_receivers(&self, max_receivers: usize) -> bool {
        let mut counts = self.counts.lock();
        if counts.receivers >= max_receivers {
            return self.park(&mut counts);
        }
        counts.receivers += 1;
        true
    }

    /// Sleeps until a receiver is needed, and returns true, or until the idle timeout.
    fn park(&self, counts: &mut MutexGuard<'_, ThreadCounts>) -> bool {
        // These waits never wake by chance, and one that `notify_one` counted does not time out.
        !self.receiver_wanted.wait_for(counts, IDLE_TIMEOUT).timed_out()
    }
}

/// Returns whether `is_done` became true within `limit`.
fn poll(limit: Duration, is_done: impl Fn() -> bool) -> bool {
    let began = Instant::now();
    while !is_done() {
        if began.elapsed() > limit {
            return false;
        }
        std::thread::sleep(QUIESCE_POLL_INTERVAL);
    }
    true
}
