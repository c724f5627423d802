//! One served mapping: fills its pages, shows them to the process, and takes them back.
//!
//! Whatever goes wrong, the mapping is *revoked*: its pages go, and it is never served again. The library then puts the FUSE
//! mapping in its place. So errors, the end of the file and changed files all get the kernel's own answer.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use catena_bypass::mappings::{Offer, Ticket};
use catena_client::{Borrower, Client, Handle, Interrupt};
use memmap2::{Advice, MmapOptions, MmapRaw};
use parking_lot::{Condvar, Mutex};
use rustix::param::page_size;

use super::frames::{FRAME, Frames};
use super::link::Process;
use super::runs::{Runs, UNIT};

/// The mount maps only this much of a mapping at a time, since all of them together may exceed its address space.
const VIEW_BYTES: u64 = 4 << 30;
/// A mapping keeps only its latest frames, and this many more for each further thread. Frames cannot be reclaimed or shared, and
/// one that has just been freed is the cheapest to clear.
const KEPT_FRAMES: usize = 16;
const FRAMES_OF_A_RUN: usize = 4;

pub struct Mapping {
    process: Arc<Process>,
    handle: Handle,
    pub ticket: Ticket,
    pub addresses: Range<u64>,
    /// The same in the file.
    bytes: Range<u64>,
    /// The mapping's part of the arena. It holds whole frames, from the one in which `bytes` begin.
    pub positions: Range<u64>,
    pub file_size: OnceLock<u64>,
    /// `None` once the mapping has ended.
    state: Mutex<Option<State>>,
    claim_ended: Condvar,
    interrupt: Interrupt,
    /// The frames of all mappings.
    used_frames: Arc<AtomicUsize>,
}

#[derive(Default)]
struct State {
    frames: Frames,
    runs: Runs,
    view: Option<Arc<View>>,
    /// It is read repeatedly, and so loses frames only to other mappings.
    keeps_frames: bool,
}

/// The mount's own, writable mapping of these bytes of the file.
struct View {
    bytes: Range<u64>,
    memory: MmapRaw,
}

/// Units that a thread has claimed.
struct Claim {
    bytes: Range<u64>,
    /// `None` if they are filled already.
    view: Option<Arc<View>>,
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}

impl Mapping {
    /// `None` if the offer makes no sense, or if the arena is used up.
    pub fn new(
        process: &Arc<Process>,
        handle: Handle,
        offer: &Offer,
        used_frames: Arc<AtomicUsize>,
    ) -> Option<Self> {
        let range = |start: u64| {
            let end = start.checked_add(offer.length).filter(|&end| start < end && end <= i64::MAX as u64)?;
            (start | end).is_multiple_of(page_size() as u64).then_some(start..end)
        };
        let (addresses, bytes) = (range(offer.address)?, range(offer.offset)?);
        Some(Self {
            process: process.clone(),
            handle,
            ticket: offer.ticket,
            addresses,
            positions: process.take_positions((bytes.end.div_ceil(FRAME) - bytes.start / FRAME) * FRAME)?,
            bytes,
            file_size: OnceLock::new(),
            state: Mutex::new(Some(State::default())),
            claim_ended: Condvar::new(),
            interrupt: Interrupt::default(),
            used_frames,
        })
    }

    /// Where the file's byte at `offset` is in the arena.
    pub fn position_of(&self, offset: u64) -> u64 {
        self.positions.start + (offset - self.bytes.start / FRAME * FRAME)
    }

    pub fn is_open(&self) -> bool {
        self.process.board.is_open(self.ticket)
    }

    pub fn frames(&self) -> usize {
        self.state.lock().as_ref().map_or(0, |state| state.frames.count())
    }

    /// Returns how many bytes were fetched. `make_room` is called once the frames for them have been counted.
    pub fn serve(&self, client: &Client, address: u64, max_frames: usize, make_room: impl FnOnce()) -> u64 {
        self.keep_frames_if_they_fit(max_frames);
        let served = self.claim(self.bytes.start + (address - self.addresses.start)).and_then(|claim| {
            make_room();
            let fetched = self.fill_and_show(client, &claim);
            if fetched.is_none() {
                self.revoke();
                // The read may have brought frames back.
                self.process.arena.empty(self.positions.clone());
            }
            while self.has_surplus() && self.evict() {}
            fetched
        });
        served.unwrap_or_else(|| {
            self.revoke();
            0
        })
    }

    /// A second pass is cheaper here than through FUSE, if the third will find its pages.
    fn keep_frames_if_they_fit(&self, max_frames: usize) -> Option<()> {
        let mut state = self.state.lock();
        let state = state.as_mut().filter(|it| it.frames.is_being_read_again() && !it.keeps_frames)?;
        let bytes = self.bytes.end.min(*self.file_size.get()?).saturating_sub(self.bytes.start);
        state.keeps_frames = self.used_frames.load(Relaxed) + (bytes / FRAME) as usize <= max_frames / 2;
        state.keeps_frames.then(|| state.frames.forget_evictions())
    }

    fn claim(&self, offset: u64) -> Option<Claim> {
        let size = *self.file_size.get().filter(|&&size| offset < size)?;
        let (offset, mut state) = (offset / UNIT * UNIT, self.state.lock());
        self.claim_ended
            .wait_while(&mut state, |it| it.as_ref().is_some_and(|it| it.frames.is_claimed(offset)));
        let State { frames, runs, view, .. } =
            state.as_mut().filter(|it| !it.frames.is_being_read_again())?;
        let claim = if frames.is_filled(offset) {
            Claim { bytes: offset..offset + UNIT, view: None }
        } else {
            let kept = view.take().filter(|view| view.bytes.contains(&offset));
            let view = view.insert(kept.or_else(|| self.view_around(offset))?).clone();
            let limits = overlap(&view.bytes, &(self.bytes.start..self.bytes.end.min(size)));
            let fit = |wanted| frames.fit(offset, overlap(&wanted, &limits));
            Claim { bytes: runs.window(offset, &mut self.process.habits.lock(), fit)?, view: Some(view) }
        };
        self.used_frames.fetch_add(frames.claim(&claim.bytes), Relaxed);
        Some(claim)
    }

    fn view_around(&self, offset: u64) -> Option<Arc<View>> {
        let whole = self.bytes.start / FRAME * FRAME..self.bytes.end.next_multiple_of(FRAME);
        let bytes =
            overlap(&whole, &(offset / VIEW_BYTES * VIEW_BYTES..(offset + 1).next_multiple_of(VIEW_BYTES)));
        let mut options = MmapOptions::new();
        options.offset(self.position_of(bytes.start)).len((bytes.end - bytes.start) as usize);
        let memory = options.map_raw(&self.process.arena.0).ok()?;
        // This lets the kernel compact memory for a huge page. Small ones would cost as much as FUSE does.
        let _ = memory.advise(Advice::HugePage);
        Some(Arc::new(View { bytes, memory }))
    }

    fn fill_and_show(&self, client: &Client, claim: &Claim) -> Option<u64> {
        let (size, Process { arena, board, faults, .. }) = (*self.file_size.get()?, &*self.process);
        let fetched = match &claim.view {
            Some(view) => self.fill(client, view, claim.bytes.start..claim.bytes.end.min(size))?,
            None => 0,
        };
        // A frame that was emptied during the read has come back with zeros. One that is emptied from now on stays away.
        if self.state.lock().is_none() || arena.is_removed() {
            return None;
        }
        let shown =
            overlap(&overlap(&claim.bytes, &self.bytes), &(0..size.next_multiple_of(page_size() as u64)));
        let [start, end] = [shown.start, shown.end].map(|it| self.addresses.start + (it - self.bytes.start));
        board.while_open(self.ticket, || faults.show(start..end))?.ok()?;
        self.state.lock().as_mut()?.frames.finish(&claim.bytes);
        self.claim_ended.notify_all();
        faults.wake(&(start..end));
        Some(fetched)
    }

    fn fill(&self, client: &Client, view: &View, bytes: Range<u64>) -> Option<u64> {
        let (start, length) = ((bytes.start - view.bytes.start) as usize, (bytes.end - bytes.start) as usize);
        // If there is no memory, this fails, where a store would kill the mount.
        view.memory.advise_range(Advice::PopulateWrite, start, length).ok()?;
        // SAFETY: the range lies in the view, and the claim keeps this process's other threads out of it. If it is emptied
        // meanwhile, its bytes are never used.
        let into = unsafe { std::slice::from_raw_parts_mut(view.memory.as_mut_ptr().add(start), length) };
        let filled = self.interrupt.guard(|| client.read_lent_pages(self.handle, bytes.start, into)).ok()?;
        (filled == length).then_some(length as u64)
    }

    fn has_surplus(&self) -> bool {
        let limit = |state: &State| KEPT_FRAMES + FRAMES_OF_A_RUN * state.runs.most_interleaved;
        self.state
            .lock()
            .as_ref()
            .is_some_and(|state| !state.keeps_frames && state.frames.count() > limit(state))
    }

    /// Returns whether there was a frame to free.
    pub fn evict(&self) -> bool {
        let mut state = self.state.lock();
        let Some(bytes) = state.as_mut().and_then(|state| state.frames.evict()) else { return false };
        self.process.arena.empty(self.position_of(bytes.start)..self.position_of(bytes.end));
        self.used_frames.fetch_sub(1, Relaxed);
        true
    }

    /// When this returns, the process has none of the pages. It waits for no read, and not for the process.
    pub fn revoke(&self) {
        let mut state = self.state.lock();
        let Some(State { frames, view, .. }) = state.take() else { return };
        self.interrupt.raise();
        drop(view);
        self.process.arena.empty(self.positions.clone());
        drop(state);
        self.used_frames.fetch_sub(frames.count(), Relaxed);
        self.claim_ended.notify_all();
        if self.is_open() {
            self.process.board.revoke(self.ticket);
            self.process.ring();
        }
    }
}

impl Borrower for Mapping {
    fn revoke(&self) {
        Mapping::revoke(self);
    }
}
