//! Gives each reading thread a window for each mount. A thread keeps its *slot* while it reads often, and nothing need be done
//! when it ends.

use core::cell::UnsafeCell;
use core::ptr::null_mut;
use core::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use core::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicU64, AtomicUsize};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

use crate::c_library;
use crate::window::Window;

/// Another thread may take a slot that has been idle for this long.
const IDLE_NANOSECONDS: u64 = 250_000_000;

type Table = [Slot; 512];

/// Zeros are a valid table, and a forked child finds zeros. It has none of its parent's windows or other threads.
static TABLE: AtomicPtr<Table> = AtomicPtr::new(null_mut());

/// The index of each thread's latest slot, by a hash of the thread's name. It only saves a search.
static LATEST: [AtomicUsize; 1024] = [const { AtomicUsize::new(0) }; _];

#[repr(align(128))]
struct Slot {
    is_busy: AtomicBool,
    thread: AtomicUsize,
    device: AtomicU32,
    used_at: AtomicU64,
    window: UnsafeCell<Window>,
}

/// Runs `work`, which is given the time, with this thread's window for the device. It need not be open.
pub fn with_window<T>(device: u32, work: impl FnOnce(&mut Window, u64) -> Option<T>) -> Option<T> {
    let (table, now, thread) = (table()?, c_library::now(), c_library::pthread_self());
    let latest = &LATEST[thread.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (usize::BITS - LATEST.len().ilog2())];
    let is_for_device = |slot: &Slot| slot.device.load(Relaxed) == device;
    let is_own = |slot: &Slot| slot.thread.load(Relaxed) == thread && is_for_device(slot);
    let is_idle = |slot: &Slot| slot.used_at.load(Relaxed) + IDLE_NANOSECONDS < now;
    let claim = |slot: &Slot| !slot.is_busy.swap(true, Acquire);
    let find =
        |is_wanted: &dyn Fn(&Slot) -> bool| table.iter().position(|slot| is_wanted(slot) && claim(slot));
    let index = (Some(latest.load(Relaxed)).filter(|&index| is_own(&table[index]) && claim(&table[index])))
        .or_else(|| find(&is_own))
        .or_else(|| find(&|slot| is_for_device(slot) && is_idle(slot)))
        .or_else(|| find(&|slot| slot.thread.load(Relaxed) == 0))
        .or_else(|| find(&is_idle))?;
    latest.store(index, Relaxed);
    let slot = &table[index];
    // SAFETY: the slot is busy, so nobody else has its window.
    let window = unsafe { &mut *slot.window.get() };
    if !is_for_device(slot) {
        window.channel.close();
    }
    slot.device.store(device, Relaxed);
    slot.thread.store(thread, Relaxed);
    slot.used_at.store(now, Relaxed);
    let outcome = work(window, now);
    slot.is_busy.store(false, Release);
    outcome
}

fn table() -> Option<&'static Table> {
    if TABLE.load(Acquire).is_null() {
        let (bytes, access) = (size_of::<Table>(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the mapping is new, and is removed only if nobody has seen it.
        unsafe {
            let new = mmap_anonymous(null_mut(), bytes, access, MapFlags::PRIVATE).ok()?;
            if madvise(new, bytes, Advice::LinuxWipeOnFork).is_err()
                || TABLE.compare_exchange(null_mut(), new.cast(), AcqRel, Acquire).is_err()
            {
                munmap(new, bytes).ok()?;
            }
        }
    }
    // SAFETY: the table is never unmapped.
    unsafe { TABLE.load(Acquire).as_ref() }
}
