//! The threads that receive requests over io_uring. Each has one entry on one core's queue, and runs on that core, so a
//! request wakes no other core.
//!
//! Invariant: each queue has an entry on offer, or is about to. A thread that takes a request starts another first if few are
//! left, so a call that blocks delays no other. A reply offers the entry again, so a thread must not wait after replying.

use std::cell::{Cell, RefCell};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, sync_channel};
use std::time::{Duration, Instant};

use catena_types::{pin_to_core, unpin};
use rustix::io::{Errno, Result};

use super::core_queue::{CoreQueue, OfferId};
use super::large_writes::LargeWrites;
use super::ring_keeper::{Chore, keep};
use super::{IDLE_TIMEOUT, MAX_THREADS, Transport, Workers};
use crate::adapter::MIN_EARLY_REPLY_BYTES;
use crate::fuse::Request;
use crate::fuse::abi::{InHeader, opcode};
use crate::fuse::own_calls::make_request;
use crate::fuse::ring::{Contents, Entry, Ring, queue_count};
use crate::fuse::slots::Slot;
use crate::serving::Event;
use crate::split::Part;

/// An idle entry keeps its huge pages for this long.
const SHRINK_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_WAIT_AT_START: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// What the ring threads share.
pub(super) struct Rings {
    pub queues: Box<[CoreQueue]>,
    pub is_unmounted: AtomicBool,
    pub large_writes: LargeWrites,
    chores: Sender<Chore>,
    /// The huge pages that entries keep between requests.
    resident_bytes: AtomicUsize,
}

/// An entry that a thread has left behind. It may have been given a request as the thread exited.
pub(super) struct LeftEntry {
    slot: Slot,
    offer: OfferId,
}

impl Rings {
    pub fn new(chores: Sender<Chore>) -> io::Result<Self> {
        let queues = (0..queue_count()?).map(|_| CoreQueue::default()).collect();
        let (is_unmounted, resident_bytes) = Default::default();
        Ok(Self { queues, is_unmounted, large_writes: LargeWrites::new(), chores, resident_bytes })
    }

    /// Waits until every request that the kernel has queued so far has been noted. Returns false once `may_wait` does.
    pub fn await_queued(&self, may_wait: impl Fn() -> bool) -> bool {
        let (began, mut asking, mut later) = (Instant::now(), None, None);
        let mut later_request = || {
            if later.is_none() && asking.is_none() && began.elapsed() > RETRY_PAUSE {
                asking = std::thread::Builder::new().spawn(make_request).ok();
            } else if let Some(thread) = asking.take_if(|thread| thread.is_finished()) {
                later = thread.join().ok().and_then(|number| number.ok());
            }
            later
        };
        self.queues.iter().all(|queue| {
            queue.await_queued(&mut later_request, || {
                if queue.may_strand_requests() {
                    let _ = self.chores.send(Chore::ResolveDoubts);
                }
                !self.is_unmounted.load(Relaxed) && may_wait()
            })
        })
    }
}

impl Workers {
    pub(super) fn rings(&self) -> &Rings {
        self.rings.as_ref().expect("only a mount with io_uring has ring threads")
    }

    /// `inherited` are the slots whose entries are not empty.
    pub(super) fn start_rings(
        &'static self,
        inherited: Vec<Slot>,
        chores: Receiver<Chore>,
    ) -> io::Result<()> {
        let rings = self.rings();
        self.adapter
            .retrievals
            .await_rings
            .get_or_init(|| Box::new(|may_wait| _ = rings.await_queued(may_wait)));
        let leave = |slot| LeftEntry { offer: rings.queues[Entry::of(&slot).queue()].begin_offer(), slot };
        for left in Vec::from_iter(inherited.into_iter().map(leave)) {
            self.take_over_entry(left).map_err(|_| io::Error::other("cannot start a thread"))?;
        }
        (0..rings.queues.len()).for_each(|queue| self.add_ring_threads(queue));
        std::thread::Builder::new().name("ring-keeper".into()).spawn(move || keep(self, &chores))?;
        // The calls that fetch stranded requests would make `umount` fail.
        let began = Instant::now();
        rings.await_queued(|| began.elapsed() < MAX_WAIT_AT_START);
        Ok(())
    }

    /// Starts the threads that the queue lacks. If that fails, the keeper tries again.
    pub(super) fn add_ring_threads(&'static self, queue: usize) {
        while self.rings().queues[queue].reserve_thread() {
            let mut counts = self.counts.lock();
            let slot = (counts.threads < MAX_THREADS).then(|| counts.free_slots.pop()).flatten();
            counts.threads += usize::from(slot.is_some());
            drop(counts);
            if slot.is_none_or(|slot| {
                self.spawn_ring_thread(queue, slot, None).map_err(|it| self.free(it)).is_err()
            }) {
                return self.rings().queues[queue].end_starting();
            }
        }
    }

    /// Gives `left` back if it needs a thread, and none can be started.
    pub(super) fn take_over_entry(&'static self, left: LeftEntry) -> std::result::Result<(), LeftEntry> {
        let (entry, LeftEntry { slot, offer }) = (Entry::of(&left.slot), left);
        if entry.contents() != Contents::Nothing {
            return self
                .spawn_ring_thread(entry.queue(), slot, Some(offer))
                .map_err(|slot| LeftEntry { slot, offer });
        }
        self.rings().queues[entry.queue()].end_offer(offer);
        entry.free();
        self.free(slot);
        Ok(())
    }

    fn spawn_ring_thread(
        &'static self,
        queue: usize,
        slot: Slot,
        inherited: Option<OfferId>,
    ) -> std::result::Result<(), Slot> {
        let (workers, (sender, started)) = (self, sync_channel(1));
        let run = move || {
            let (mut slot, thread) = started.recv().expect("sent once the thread exists");
            let ring_thread = RingThread::new(workers, queue, &slot, inherited);
            match ring_thread.run(&mut slot) {
                Ok(offer) => _ = workers.rings().chores.send(Chore::Join(thread, LeftEntry { slot, offer })),
                Err(Errno::NODEV) => workers.rings().is_unmounted.store(true, Relaxed),
                Err(error) => _ = workers.end.send(Event::Failed(error.into())),
            }
        };
        match std::thread::Builder::new().name("fuse-ring".into()).spawn(run) {
            Ok(thread) => sender.send((slot, thread)).map_err(|unsent| unsent.0.0),
            Err(_) => Err(slot),
        }
    }
}

struct RingThread {
    workers: &'static Workers,
    core: usize,
    queue: &'static CoreQueue,
    ring: RefCell<Ring>,
    entry: RefCell<Entry>,
    offer: Cell<OfferId>,
    is_unanswered: Cell<bool>,
    /// A write is answered before its bytes have been copied out of the entry, so its reply is held back.
    write_reply: Cell<Option<Result<Vec<u8>>>>,
    /// Its share of [`Rings::resident_bytes`].
    counted_bytes: Cell<usize>,
}

impl RingThread {
    fn new(workers: &'static Workers, core: usize, slot: &Slot, inherited: Option<OfferId>) -> Self {
        if !pin_to_core(core) {
            unpin();
        }
        let (mut entry, queue) = (Entry::of(slot), &workers.rings().queues[core]);
        let ring = loop {
            match Ring::new().and_then(|ring| entry.adopt(core).map(|()| ring)) {
                Ok(ring) => break ring,
                Err(_) => std::thread::sleep(RETRY_PAUSE),
            }
        };
        let offer = inherited.unwrap_or_else(|| {
            let offer = queue.begin_offer();
            queue.end_starting();
            offer
        });
        let (ring, entry, offer) = (ring.into(), entry.into(), offer.into());
        let (is_unanswered, write_reply, counted_bytes) = Default::default();
        Self { workers, core, queue, ring, entry, offer, is_unanswered, write_reply, counted_bytes }
    }

    /// Returns its last offer once the thread is not needed.
    fn run(&self, slot: &mut Slot) -> Result<OfferId> {
        let contents = self.entry.borrow().contents();
        match contents {
            Contents::Nothing => self.register(),
            Contents::Request => self.serve(slot)?,
            Contents::Begun => {
                self.is_unanswered.set(true);
                let suspended_by = self.workers.serve_again(slot, self, || self.end_offer());
                self.workers.finish_suspended(slot, self, suspended_by);
            }
            Contents::Reply => self.commit(),
        }
        while self.await_request() {
            let received = self.ring.borrow_mut().receive(&mut self.entry.borrow_mut());
            match received {
                Err(Errno::AGAIN) => {}
                Err(Errno::NOENT) => self.register(),
                received => received.and_then(|()| self.serve(slot))?,
            }
        }
        Ok(self.offer.get())
    }

    fn register(&self) {
        self.ring.borrow_mut().register(&self.workers.device, &mut self.entry.borrow_mut());
        if self.queue.note_registration() {
            let _ = self.workers.rings().chores.send(Chore::ResolveDoubts);
        }
    }

    /// Returns false if the thread is to exit instead.
    fn await_request(&self) -> bool {
        let (mut ring, offer) = (self.ring.borrow_mut(), self.offer.get());
        self.queue.set_waiting(offer, Some(ring.descriptor()));
        if self.counted_bytes.get() > 0 && !ring.wait(Some(SHRINK_TIMEOUT)) {
            self.entry.borrow_mut().shrink();
            self.count_memory();
        }
        if !ring.wait(Some(IDLE_TIMEOUT)) && self.queue.try_to_retire(offer) {
            return false;
        }
        ring.wait(None);
        self.queue.set_waiting(offer, None);
        true
    }

    fn serve(&self, slot: &mut Slot) -> Result<()> {
        let workers = self.workers;
        workers.gate.begin_serving(slot);
        // SAFETY: only a write is too long to be copied, and its reply is put into the entry once it has been served.
        let bytes = unsafe { self.entry.borrow_mut().begin(slot) };
        self.is_unanswered.set(true);
        let noted = workers.note(slot, &Request::parse(bytes)?);
        self.end_offer();
        let memory_bytes = self.entry.borrow().resident_bytes;
        // SAFETY: `bytes` is used again only if it has not been kept.
        let keep = || unsafe { self.entry.borrow_mut().keep(bytes) };
        if bytes.len() > MIN_EARLY_REPLY_BYTES
            && let Some(held) = workers.memory.try_to_keep(memory_bytes, keep)
        {
            let noted = Arc::new(noted);
            self.write_reply.set(Some(workers.rings().large_writes.serve(workers, noted.clone(), held)));
            workers.finish_suspended(slot, self, None);
            workers.end(&noted);
        } else {
            let held = workers.memory.hold_lent(bytes, || self.entry.borrow_mut().discard_payload());
            workers.serve_noted(noted, slot, self, held);
        }
        Ok(())
    }

    fn end_offer(&self) {
        self.queue.end_offer(self.offer.get());
        self.workers.add_ring_threads(self.core);
    }

    fn send(&self, answer: Result<&[&[u8]]>) {
        if self.is_unanswered.replace(false) {
            self.entry.borrow_mut().put_reply(answer);
            self.offer.set(self.queue.begin_offer());
            self.commit();
        }
    }

    fn commit(&self) {
        let mut ring = self.ring.borrow_mut();
        ring.commit(&self.workers.device, &mut self.entry.borrow_mut());
        let next = || {
            let entry = self.entry.borrow();
            if entry.contents() == Contents::Request { number_of(entry.header()) } else { 0 }
        };
        self.queue.note_commit(self.offer.get(), ring.has_completed().then(next));
        if self.count_memory() > self.workers.memory.max_spare_entry_bytes {
            self.entry.borrow_mut().shrink();
            self.count_memory();
        }
    }

    /// Returns what all entries keep, unless this one keeps nothing.
    fn count_memory(&self) -> usize {
        let (own, all) = (self.entry.borrow().resident_bytes, &self.workers.rings().resident_bytes);
        let growth = own.wrapping_sub(self.counted_bytes.replace(own));
        if growth != 0 {
            all.fetch_add(growth, Relaxed);
        }
        if own == 0 { 0 } else { all.load(Relaxed) }
    }
}

impl Transport for RingThread {
    fn reply(&self, request: InHeader, answer: Result<&[&[u8]]>) {
        if request.opcode == opcode::WRITE {
            self.write_reply.set(self.write_reply.take().or_else(|| Some(answer.map(<[_]>::concat))));
        } else {
            self.send(answer);
        }
    }

    fn reclaim(&self, _: &Slot) -> bool {
        self.is_unanswered.get()
    }

    fn reply_room(&self, read: &Part) -> Option<&'static mut [u8]> {
        // SAFETY: a read's request has been copied, and the adapter uses the room only for its answer.
        Some(unsafe { self.entry.borrow_mut().reply_room(read.transfer.size as usize) })
    }

    /// Even a request that takes no reply needs one, to free its entry.
    fn finish(&self) {
        match self.write_reply.take().unwrap_or(Err(Errno::IO)) {
            Ok(bytes) => self.send(Ok(&[&bytes])),
            Err(errno) => self.send(Err(errno)),
        }
    }
}

/// The mount itself numbers the answers to its retrievals.
fn number_of(request: InHeader) -> u64 {
    if request.opcode == opcode::NOTIFY_REPLY { 0 } else { request.unique }
}
