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
//!
//! Each thread has a request slot, through which a successor learns what the thread was serving. For a planned handover,
//! reads and waits for locks are *suspended*: interrupted, and left unanswered in their slots. All other calls finish.
//! If one needs a request of the mount's own to be received first, the opens that come before that are suspended unbegun.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use catena_client::{Caller, Handle, InodeId};
use catena_types::has_spare_cores;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::io::{Errno, Result};
use zerocopy::IntoBytes;

use crate::adapter::{Adapter, is_write_back};
use crate::calls::{Call, Calls};
use crate::fuse::abi::{InHeader, InterruptIn, LockIn, READ_LOCKOWNER, TransferIn, WriteOut, opcode};
use crate::fuse::own_calls::{is_any_opening, is_opening};
use crate::fuse::slots::{SLOT_COUNT, Slot};
use crate::fuse::sync_errors::HiddenFile;
use crate::fuse::{Device, Request, is_linux_at_least};
use crate::gate::Gate;
use crate::kernel::write_backs::KEEPS_PAGES_IN_WRITE_BACK;
use crate::memory::{HeldRequest, Memory, Overdraft};
use crate::serving::Event;
use crate::spin::Spin;
use crate::split::Part;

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
    gate: Gate,
    end: SyncSender<Event>,
}

struct ThreadCounts {
    threads: usize,
    /// Counts a thread from when it is woken, not from when it starts to run.
    receivers: usize,
    /// At least one for each thread that may still be started.
    free_slots: Vec<Slot>,
}

impl Workers {
    /// Starts serving, first the requests that a predecessor has left unanswered in `slots`.
    pub fn start(
        device: Arc<Device>,
        mut slots: Vec<Slot>,
        follows_crash: bool,
        adapter: Adapter,
        memory: Memory,
        calls: Arc<Calls>,
        end: SyncSender<Event>,
    ) -> std::io::Result<Arc<Self>> {
        for slot in &mut slots {
            let failed = slot.partly_received().filter(|_| follows_crash);
            match slot.reclaim(&device) {
                Some(request) => Part::of(&request).into_iter().for_each(|part| adapter.split.inherit(part)),
                None => failed
                    .iter()
                    .filter_map(Part::of)
                    .filter(Part::is_write)
                    .for_each(|write| adapter.split.inherit_failed(write)),
            }
            slot.mark_received();
        }
        let (inherited, free_slots): (Vec<_>, Vec<_>) =
            slots.into_iter().partition(|slot| slot.reclaim(&device).is_some());
        let receivers = free_slots.len().min(1);
        let counts = Mutex::new(ThreadCounts { threads: inherited.len() + receivers, receivers, free_slots });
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
            gate: Gate::new()?,
            end,
        });
        // Dropping the adapter would remove its records, which the next process needs if this one fails to start.
        std::mem::forget(workers.clone());
        let asked = workers.clone();
        workers.adapter.client.on_awaited_releases(move |inode| asked.await_releases(inode));
        if !is_linux_at_least(KEEPS_PAGES_IN_WRITE_BACK) {
            let asked = workers.clone();
            workers.adapter.client.on_early_ends_of_write_backs(move |inode| {
                asked.adapter.await_write_backs(inode, || _ = asked.await_releases(inode))
            });
        }
        let asked = workers.clone();
        workers.adapter.sizes.correct_owner.get_or_init(|| Box::new(move |inode| asked.correct_owner(inode)));
        let asked = workers.clone();
        workers.adapter.client.on_awaited_stores(move |inode| asked.adapter.write_back_pages(inode));
        let asked = workers.clone();
        workers
            .adapter
            .split
            .queue
            .await_receivers
            .get_or_init(|| Box::new(move || asked.gate.await_receivers()));
        let asked = workers.clone();
        workers
            .adapter
            .sizes
            .queue
            .await_receivers
            .get_or_init(|| Box::new(move || asked.gate.await_receivers()));
        let asked = workers.clone();
        std::thread::Builder::new().name("surveys".into()).spawn(move || asked.adapter.keep_surveying())?;
        let requests = inherited.iter().filter_map(|slot| slot.reclaim(&workers.device));
        requests.for_each(|request| workers.adapter.writes_in_flight.receive(&request));
        inherited.into_iter().try_for_each(|slot| workers.spawn(Some(slot)))?;
        (0..receivers).try_for_each(|_| workers.spawn(None))?;
        Ok(workers)
    }

    /// Once this returns, no call is under way and none will succeed, so a final flush misses nothing.
    pub fn stop(&self) {
        self.calls.close();
    }

    pub fn is_stopped(&self) -> bool {
        self.calls.is_closed()
    }

    /// Stops receiving, waits until no call is running, and returns when it stopped. A call may be waiting for the cluster, or
    /// for a request that has not been received. So after `limit` and `extension`, serving goes on, and the error says
    /// since when. A drop of pages, which other hosts wait for, is held up for `limit` only.
    pub fn quiesce(&self, limit: Duration, extension: Duration) -> std::result::Result<Instant, Instant> {
        let attempt = self.gate.attempt();
        let has_no_waiters =
            poll(LOCK_SUSPEND_TIMEOUT + extension, || !self.calls.suspend(opcode::SETLKW, attempt));
        let split = &self.adapter.split;
        poll(limit + extension, || !split.delays_handover());
        let stopped_at = Instant::now();
        self.adapter.set_quiescing(true);
        let mut unblocked_at = stopped_at;
        while has_no_waiters && stopped_at.elapsed() < limit + extension && unblocked_at.elapsed() < limit {
            self.calls.suspend(opcode::READ, attempt);
            if is_any_opening() {
                self.gate.leave_ajar();
                std::thread::sleep(QUIESCE_POLL_INTERVAL);
            }
            if self.gate.close() {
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
            self.finish_suspended(slot, self.serve_again(slot));
            self.rejoin_receivers()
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
        self.gate.end_serving(&slot);
        let mut counts = self.counts.lock();
        counts.free_slots.push(slot);
        counts.threads -= 1;
    }

    fn work(self: &Arc<Self>, slot: &mut Slot) -> Result<()> {
        while self.await_request() {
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
            slot.mark_received();
            let request = Request::parse(&buffer[..length])?;
            let (header, part) = (request.header, Part::of(&request));
            let counted = self.adapter.sizes.queue.receive(header);
            self.note_release(&request);
            self.adapter.writes_in_flight.receive(&request);
            let ticket = parts.receive(slot, Some(&request));
            let is_write_back = header.opcode == opcode::WRITE
                && request.arguments.clone().take().is_ok_and(|write| is_write_back(&write));
            if is_write_back {
                self.adapter.write_backs.receive(header.unique, header.node);
            }
            self.gate.end_receiving(slot);
            self.note_request(request);
            if HiddenFile::written_by(header) == Some(HiddenFile::Tripwire) {
                slot.clear();
            }
            let held = self.memory.hold(buffer, length);
            self.stop_receiving();
            let suspended_by =
                self.must_suspend(header).or_else(|| self.serve(header, part, ticket.is_some(), held));
            self.finish_suspended(slot, suspended_by);
            drop((ticket, counted));
            if is_write_back {
                self.adapter.write_backs.answer(header.unique);
            }
            self.adapter.writes_in_flight.end(header);
            if !self.rejoin_receivers() {
                break;
            }
        }
        Ok(())
    }

    /// An `open` may make an own call, so serving new ones could keep the gate ajar for ever.
    fn must_suspend(&self, header: InHeader) -> Option<u64> {
        self.gate.ajar_attempt().filter(|_| header.opcode == opcode::OPEN && !is_opening(header.pid))
    }

    /// Runs before another host's change to a followed file returns.
    fn correct_owner(self: &Arc<Self>, inode: InodeId) {
        if self.adapter.has_former_owner(inode) {
            let workers = self.clone();
            self.adapter.sizes.correct_for_other_host(move || workers.adapter.correct_owner(inode));
        }
        self.adapter.await_survey(inode.0, None);
    }

    fn note_release(&self, request: &Request) {
        if request.header.opcode == opcode::RELEASE
            && let Ok(handle) = request.arguments.clone().take()
        {
            self.adapter.client.announce_release(Handle(handle));
            self.adapter.split.release(handle);
        }
    }

    /// Has the file's stores written back, for a sync of all files, and drops no page. Returns false if that cannot be done.
    pub fn write_back_for_sync(&self, inode: InodeId) -> bool {
        self.adapter.write_back_pages_for_sync(inode)
            && (is_linux_at_least(KEEPS_PAGES_IN_WRITE_BACK)
                || self.adapter.await_earlier_write_backs(inode, || _ = self.await_releases(inode)))
    }

    /// Returns once the client has been told of every `RELEASE` of the file that the kernel has queued. It gives up during a
    /// handover, or if all threads are in use: nothing is then received until calls end that may be waiting for this.
    /// Returns false if it has given up.
    fn await_releases(&self, inode: InodeId) -> bool {
        let is_complete = std::cell::Cell::new(true);
        self.adapter.await_queue(inode, || {
            is_complete.set(self.gate.is_open() && self.counts.lock().receivers > 0);
            is_complete.get()
        });
        self.gate.await_receivers();
        is_complete.get()
    }

    /// Serves a suspended request again each time that a handover is called off.
    fn finish_suspended(&self, slot: &Slot, mut suspended_by: Option<u64>) {
        self.gate.end_serving(slot);
        while let Some(attempt) = suspended_by {
            self.gate.await_end_of(attempt);
            suspended_by = self.serve_again(slot);
            self.gate.end_serving(slot);
        }
    }

    /// Serves the request in `slot`, which has been received before, unless it has been answered.
    fn serve_again(&self, slot: &Slot) -> Option<u64> {
        self.gate.begin_serving(slot);
        let request = slot.reclaim(&self.device)?;
        let _counted = self.adapter.sizes.queue.receive(request.header);
        if matches!(request.header.opcode, opcode::OPEN | opcode::CREATE) {
            self.adapter.client.undo_open(request.header.unique);
        }
        let Some(bytes) = slot.repeatable_request() else {
            let header = request.header;
            self.fail_inherited(request);
            self.adapter.writes_in_flight.end(header);
            return None;
        };
        let ticket = Part::of(&request).map(|part| self.adapter.split.queue.add_later_part(part));
        let suspended_by =
            self.serve(request.header, None, ticket.is_some(), HeldRequest::Copied(bytes.to_vec()));
        // A suspended read keeps its place in the queue, and gets another ticket when it is served again.
        suspended_by.inspect(|_| std::mem::forget(ticket))
    }

    /// Answers a request that a dead process may have carried out, so that it takes effect at most once.
    fn fail_inherited(&self, request: Request) {
        let InHeader { opcode, pid, unique, .. } = request.header;
        if let Some(size) = Part::of(&request).and_then(|write| self.adapter.count_inherited(&write)) {
            self.device.reply(unique, Ok(&[WriteOut { size, _pad: 0 }.as_bytes()]));
            return self.adapter.split.forget(request.header);
        }
        tracing::warn!(opcode, pid, "a call fails with EIO, because the process that was serving it died");
        let call = self.calls.begin(request.header);
        // This fails only if the caller is being killed, the mount is closing, or the file is gone.
        let _ =
            call.as_ref().map(|call| call.interrupt.guard(|| self.adapter.fence_inherited(request.clone())));
        self.adapter.sizes.deflate_for_inherited(&request, &|| !self.calls.is_closed());
        self.calls.metrics.failed(Errno::IO);
        self.device.reply(unique, Err(Errno::IO));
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

    /// If the request was suspended instead of answered, returns the attempt at a handover that did so.
    fn serve(
        &self,
        header: InHeader,
        part: Option<Part>,
        may_be_part: bool,
        mut held: HeldRequest,
    ) -> Option<u64> {
        let Some(mut call) = self.calls.begin(header) else {
            self.device.reply(header.unique, Err(Errno::NOTCONN));
            return None;
        };
        call.may_be_part = may_be_part;
        if let Some(write) = part.filter(Part::is_write) {
            held = self.join_write(write, held, &call)?;
        }
        // Only writes wait for memory here, and one that is no program's is a write-back.
        let overdraft =
            || part.map_or(Overdraft::Unlimited, |_| Overdraft::Reserve(self.adapter.inode(header.node)));
        let answer = self.memory.open(held, overdraft, &mut call, |bytes, zero_copy, call| {
            let mut request = Request::parse(bytes)?;
            if header.opcode == opcode::SETLKW
                && request.arguments.clone().take::<LockIn>()?.lock.kind == libc::F_UNLCK
            {
                call.outlast_signals();
            }
            self.adapter.await_writes(
                &request,
                call,
                || self.gate.await_receivers(),
                |inode| _ = self.await_releases(inode),
            )?;
            if call.must_not_wait {
                request.header.opcode = opcode::SETLK;
            }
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
        if answer.is_err()
            && matches!(header.opcode, opcode::READ | opcode::SETLKW)
            && let Some(attempt) = call.suspended_by()
        {
            return Some(attempt);
        }
        match answer {
            Ok(Some(answer)) => self.device.reply(header.unique, Ok(&answer.parts())),
            Ok(None) => {}
            // A write-back has no inode lock to keep, and thousands can fail in a row. A hidden caller's write gets `EACCES`.
            Err(errno) if header.opcode == opcode::WRITE && part.is_none() && errno != Errno::ACCESS => {
                self.fail(header, errno)
            }
            Err(errno) => {
                let write = part.filter(Part::is_write);
                self.refuse(header, write.map_or(errno, |write| self.adapter.error_for_write(&write, errno)));
                call.synced.into_iter().for_each(|handle| self.adapter.client.confirm_report(handle));
            }
        }
        if header.opcode == opcode::READ {
            self.adapter.split.forget(header);
        }
        None
    }

    /// Answers a write that is a part of a split call. Returns any other.
    fn join_write(&self, write: Part, held: HeldRequest, call: &Call) -> Option<HeldRequest> {
        let (held, unique) = (Arc::new(held), write.header.unique);
        let reply = |size| self.device.reply(unique, Ok(&[WriteOut { size, _pad: 0 }.as_bytes()]));
        let join = || self.adapter.join_write(write, &held, call, &self.memory, &reply);
        let caller = Caller { thread: write.header.pid, user: write.header.uid };
        let join = || self.adapter.client.change_as(caller, join);
        let unserved = call.interrupt.guard(join).and_then(|is_served| match is_served {
            true => {
                self.adapter.split.forget(write.header);
                Ok(None)
            }
            false => Arc::into_inner(held).map(Some).ok_or(Errno::IO),
        });
        unserved.unwrap_or_else(|errno| {
            self.refuse(write.header, self.adapter.error_for_write(&write, errno));
            None
        })
    }

    fn refuse(&self, request: InHeader, errno: Errno) {
        self.fail(request, self.adapter.prepare_refusal(request, errno, &|| !self.calls.is_closed()));
    }

    fn fail(&self, request: InHeader, errno: Errno) {
        self.calls.metrics.failed(errno);
        self.device.reply(request.unique, Err(errno));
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
