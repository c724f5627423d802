//! Gives each reading thread a window for each mount. A thread keeps its *slot* while it reads often, and nothing need be done
//! when it ends.

use std::cell::{Cell, UnsafeCell};
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicU64, AtomicUsize};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

use crate::window::Window;

/// Another thread may take a slot that has been idle for this long.
const IDLE_NANOSECONDS: u64 = 250_000_000;

type Table = [Slot; 512];

/// Zeros are a valid table, and a forked child finds zeros. It has none of its parent's windows or other threads.
static TABLE: AtomicPtr<Table> = AtomicPtr::new(null_mut());

thread_local! {
    /// The index of the thread's latest slot. Its address names the thread.
    static LATEST: Cell<usize> = const { Cell::new(0) };
}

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
    let (table, now, thread) = (table()?, crate::now(), LATEST.with(|it| it.as_ptr().addr()));
    let is_for_device = |slot: &Slot| slot.device.load(Relaxed) == device;
    let is_own = |slot: &Slot| slot.thread.load(Relaxed) == thread && is_for_device(slot);
    let is_idle = |slot: &Slot| slot.used_at.load(Relaxed) + IDLE_NANOSECONDS < now;
    let claim = |slot: &Slot| !slot.is_busy.swap(true, Acquire);
    let find =
        |is_wanted: &dyn Fn(&Slot) -> bool| table.iter().position(|slot| is_wanted(slot) && claim(slot));
    let index = (Some(LATEST.get()).filter(|&index| is_own(&table[index]) && claim(&table[index])))
        .or_else(|| find(&is_own))
        .or_else(|| find(&|slot| is_for_device(slot) && is_idle(slot)))
        .or_else(|| find(&|slot| slot.thread.load(Relaxed) == 0))
        .or_else(|| find(&is_idle))?;
    LATEST.set(index);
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
