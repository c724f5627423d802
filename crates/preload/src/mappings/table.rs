//! This process's links and served mappings.
//!
//! Allocators and signal handlers call `munmap` too. So nothing here allocates, a call that concerns no served mapping takes no
//! lock, and locks are held only with signals blocked. A slot is locked only under [`MOUNTS`], which `fork` takes for writing.

use std::cell::Cell;
use std::ffi::c_int;
use std::mem::{ManuallyDrop, MaybeUninit};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Mutex, PoisonError, RwLock, RwLockWriteGuard};

use catena_bypass::mappings::{SLOTS, Ticket};

use super::link::Link;
use super::served::Served;

const MAX_MOUNTS: usize = 16;

static MOUNTS: RwLock<Mounts> = RwLock::new(Mounts([const { None }; MAX_MOUNTS]));
static TABLE: [Slot; SLOTS] = [const { Slot::new() }; SLOTS];
/// No slot from this one on has ever been used.
static USED_SLOTS: AtomicUsize = AtomicUsize::new(0);
static TICKETS: AtomicU64 = AtomicU64::new(1);

/// What a thread holds while it forks. A destructor would make its first use allocate.
type Forking = ManuallyDrop<(RwLockWriteGuard<'static, Mounts>, NoSignals)>;

thread_local! {
    static FORKING: Cell<Option<Forking>> = const { Cell::new(None) };
}

/// The FUSE mounts whose files this process has mapped, each with its device number.
pub struct Mounts(pub [Option<(u64, Mount)>; MAX_MOUNTS]);

pub enum Mount {
    /// A thread is opening a link.
    Linking,
    Linked(Link),
    /// There is no link, and this many mappings go through FUSE before the next attempt.
    Refused(AtomicU64),
}

struct Slot {
    is_taken: AtomicBool,
    /// A copy of the mapping's addresses. The end is zero if there is none.
    start: AtomicU64,
    end: AtomicU64,
    served: Mutex<Option<Served>>,
}

/// Blocks this thread's signals, and its cancellation, until it is dropped.
pub struct NoSignals(libc::sigset_t, c_int);

const PTHREAD_CANCEL_DISABLE: c_int = 1;

unsafe extern "C" {
    safe fn pthread_setcancelstate(state: c_int, before: &mut c_int) -> c_int;
}

impl NoSignals {
    pub fn begin() -> Self {
        let (mut all, mut before) = (MaybeUninit::zeroed(), MaybeUninit::zeroed());
        let mut cancel_state = 0;
        pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &mut cancel_state);
        // SAFETY: both sets are valid for writing, and any bytes make a set.
        unsafe {
            libc::sigfillset(all.as_mut_ptr());
            libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), before.as_mut_ptr());
            Self(before.assume_init(), cancel_state)
        }
    }

    pub fn look<T>(&self, look: impl FnOnce(&Mounts) -> T) -> T {
        look(&MOUNTS.read().unwrap_or_else(PoisonError::into_inner))
    }

    pub fn change<T>(&self, change: impl FnOnce(&mut Mounts) -> T) -> T {
        change(&mut MOUNTS.write().unwrap_or_else(PoisonError::into_inner))
    }
}

impl Drop for NoSignals {
    fn drop(&mut self) {
        // SAFETY: the set is valid.
        unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &self.0, std::ptr::null_mut()) };
        pthread_setcancelstate(self.1, &mut 0);
    }
}

impl Slot {
    const fn new() -> Self {
        let (start, end) = (AtomicU64::new(0), AtomicU64::new(0));
        Self { is_taken: AtomicBool::new(false), start, end, served: Mutex::new(None) }
    }

    fn may_overlap(&self, range: &Range<u64>) -> bool {
        range.start < self.end.load(SeqCst) && self.start.load(SeqCst) < range.end
    }
}

fn slots_in(range: &Range<u64>) -> impl Iterator<Item = &'static Slot> {
    TABLE.iter().take(USED_SLOTS.load(SeqCst)).filter(|slot| slot.may_overlap(range))
}

pub fn may_be_served(range: &Range<u64>) -> bool {
    slots_in(range).next().is_some()
}

pub fn take_slot() -> Option<Ticket> {
    let slot = TABLE.iter().position(|it| !it.is_taken.load(SeqCst) && !it.is_taken.swap(true, SeqCst))?;
    USED_SLOTS.fetch_max(slot + 1, SeqCst);
    Some(Ticket { slot: slot as u64, number: TICKETS.fetch_add(1, SeqCst) })
}

pub fn free_slot(ticket: Ticket) {
    TABLE[ticket.slot as usize].is_taken.store(false, SeqCst);
}

pub const EVERYWHERE: Range<u64> = 0..u64::MAX;

impl Mounts {
    pub fn get(&self, device: u64) -> Option<&Mount> {
        self.0.iter().flatten().find(|it| it.0 == device).map(|it| &it.1)
    }

    /// Returns false if there is no room.
    pub fn set(&mut self, device: u64, mount: Option<Mount>) -> bool {
        let known = self.0.iter().position(|it| it.as_ref().is_some_and(|it| it.0 == device));
        let place = known.or_else(|| self.0.iter().position(Option::is_none));
        place.map(|place| self.0[place] = mount.map(|mount| (device, mount))).is_some()
    }

    pub fn link(&self, secret: u64) -> Option<&Link> {
        self.0.iter().flatten().find_map(|(_, mount)| match mount {
            Mount::Linked(link) if link.secret == secret && link.is_this_processes() => Some(link),
            _ => None,
        })
    }

    pub fn insert(&self, served: Served) {
        let slot = &TABLE[served.ticket.slot as usize];
        let mut place = slot.served.lock().unwrap_or_else(PoisonError::into_inner);
        slot.start.store(served.addresses.start, SeqCst);
        slot.end.store(served.addresses.end, SeqCst);
        *place = Some(served);
    }

    /// Passes the mappings in `range` that `is_meant` to `end`. Other calls on their addresses wait until it has returned.
    pub fn remove(
        &self,
        range: &Range<u64>,
        mut is_meant: impl FnMut(&Served) -> bool,
        end: impl Fn(Served),
    ) {
        for slot in slots_in(range) {
            let mut place = slot.served.lock().unwrap_or_else(PoisonError::into_inner);
            if let Some(served) = place.take_if(|it| slot.may_overlap(range) && is_meant(it)) {
                end(served);
                slot.end.store(0, SeqCst);
                slot.is_taken.store(false, SeqCst);
            }
        }
    }

    /// Stops the mount from serving the mapping.
    pub fn close(&self, served: &Served) -> Option<&Link> {
        self.link(served.link).inspect(|link| link.close(served.ticket))
    }

    /// Gives the mapping back to FUSE.
    pub fn restore(&self, served: Served) {
        let faults = self.close(&served).and_then(|link| link.faults.get());
        served.restore(faults);
    }
}

/// Call once. A child's inherited mappings go through FUSE, where it shares their pages with its siblings.
pub fn handle_forks() {
    extern "C" fn prepare() {
        let no_signals = NoSignals::begin();
        FORKING.set(Some(ManuallyDrop::new((
            MOUNTS.write().unwrap_or_else(PoisonError::into_inner),
            no_signals,
        ))));
    }
    extern "C" fn in_parent() {
        drop(FORKING.take().map(ManuallyDrop::into_inner));
    }
    extern "C" fn in_child() {
        if let Some((mounts, _)) = &mut FORKING.take().map(ManuallyDrop::into_inner) {
            mounts.remove(&EVERYWHERE, |_| true, Served::restore_in_child);
            TABLE.iter().take(USED_SLOTS.swap(0, SeqCst)).for_each(|slot| slot.is_taken.store(false, SeqCst));
            mounts.0.fill_with(|| None);
        }
    }
    // SAFETY: the handlers make only system calls, and the library is never unloaded.
    unsafe { libc::pthread_atfork(Some(prepare), Some(in_parent), Some(in_child)) };
}
