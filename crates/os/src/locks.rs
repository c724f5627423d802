//! Locks and condition variables, as in `parking_lot`. In a simulation, taking a lock may let another thread run.

use std::mem::ManuallyDrop;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::lock_api::{self, GuardNoSend};

use crate::clock;
use crate::simulation::{key_of, scheduler};

pub type Mutex<T> = lock_api::Mutex<RawMutex, T>;
pub type MutexGuard<'a, T> = lock_api::MutexGuard<'a, RawMutex, T>;
pub type RwLock<T> = lock_api::RwLock<RawRwLock, T>;
pub type RwLockReadGuard<'a, T> = lock_api::RwLockReadGuard<'a, RawRwLock, T>;
pub type RwLockWriteGuard<'a, T> = lock_api::RwLockWriteGuard<'a, RawRwLock, T>;

const _: () = assert!(size_of::<Mutex<u8>>() == size_of::<parking_lot::Mutex<u8>>());

#[inline(always)]
fn acquire<L, G>(lock: &L, take: impl FnOnce(&L) -> G, try_take: impl Fn(&L) -> Option<G>) -> G {
    let Some(scheduler) = scheduler() else { return take(lock) };
    scheduler.preempt();
    loop {
        if let Some(guard) = try_take(lock) {
            return guard;
        }
        scheduler.wait(key_of(lock), None);
    }
}

#[inline(always)]
fn wake_waiters<L>(lock: &L) {
    if let Some(scheduler) = scheduler() {
        scheduler.wake(key_of(lock), usize::MAX);
    }
}

/// It wraps a whole mutex, because `parking_lot`'s condition variable accepts nothing less.
pub struct RawMutex(parking_lot::Mutex<()>);

impl RawMutex {
    #[inline(always)]
    fn inner(&self) -> &parking_lot::RawMutex {
        // SAFETY: no guard of the inner mutex is ever dropped, so only `unlock` below unlocks it.
        unsafe { self.0.raw() }
    }
}

// SAFETY: every method takes or releases the inner lock, which is exclusive.
unsafe impl lock_api::RawMutex for RawMutex {
    const INIT: Self = Self(parking_lot::Mutex::new(()));
    type Guard = GuardNoSend;

    #[inline]
    fn lock(&self) -> GuardNoSend {
        acquire(self.inner(), |lock| lock.lock(), |lock| lock.try_lock())
    }

    #[inline]
    fn try_lock(&self) -> Option<GuardNoSend> {
        self.inner().try_lock()
    }

    #[inline]
    unsafe fn unlock(&self, guard: GuardNoSend) {
        // SAFETY: the caller holds the lock.
        unsafe { self.inner().unlock(guard) };
        wake_waiters(self.inner());
    }

    #[inline]
    fn is_locked(&self) -> bool {
        self.inner().is_locked()
    }
}

pub struct RawRwLock(parking_lot::RawRwLock);

// SAFETY: every method takes or releases the inner lock in the same mode.
unsafe impl lock_api::RawRwLock for RawRwLock {
    const INIT: Self = Self(lock_api::RawRwLock::INIT);
    type SharedGuard = GuardNoSend;
    type ExclusiveGuard = GuardNoSend;

    #[inline]
    fn lock_shared(&self) -> GuardNoSend {
        acquire(&self.0, |lock| lock.lock_shared(), |lock| lock.try_lock_shared())
    }

    #[inline]
    fn try_lock_shared(&self) -> Option<GuardNoSend> {
        self.0.try_lock_shared()
    }

    #[inline]
    unsafe fn unlock_shared(&self, guard: GuardNoSend) {
        // SAFETY: the caller holds the lock for reading.
        unsafe { self.0.unlock_shared(guard) };
        wake_waiters(&self.0);
    }

    #[inline]
    fn lock_exclusive(&self) -> GuardNoSend {
        acquire(&self.0, |lock| lock.lock_exclusive(), |lock| lock.try_lock_exclusive())
    }

    #[inline]
    fn try_lock_exclusive(&self) -> Option<GuardNoSend> {
        self.0.try_lock_exclusive()
    }

    #[inline]
    unsafe fn unlock_exclusive(&self, guard: GuardNoSend) {
        // SAFETY: the caller holds the lock for writing.
        unsafe { self.0.unlock_exclusive(guard) };
        wake_waiters(&self.0);
    }

    #[inline]
    fn is_locked(&self) -> bool {
        self.0.is_locked()
    }

    #[inline]
    fn is_locked_exclusive(&self) -> bool {
        self.0.is_locked_exclusive()
    }
}

#[derive(Debug, Default)]
pub struct Condvar(parking_lot::Condvar);

#[derive(Clone, Copy, Debug)]
pub struct WaitTimeoutResult(bool);

impl WaitTimeoutResult {
    #[inline]
    pub fn timed_out(self) -> bool {
        self.0
    }
}

impl Condvar {
    pub const fn new() -> Self {
        Self(parking_lot::Condvar::new())
    }

    /// Returns whether a thread was woken.
    #[inline]
    pub fn notify_one(&self) -> bool {
        scheduler().map_or_else(|| self.0.notify_one(), |scheduler| scheduler.wake(key_of(self), 1) > 0)
    }

    /// Returns how many threads were woken.
    #[inline]
    pub fn notify_all(&self) -> usize {
        scheduler().map_or_else(|| self.0.notify_all(), |scheduler| scheduler.wake(key_of(self), usize::MAX))
    }

    #[inline]
    pub fn wait<T>(&self, guard: &mut MutexGuard<'_, T>) {
        self.block(guard, None);
    }

    #[inline]
    pub fn wait_for<T>(&self, guard: &mut MutexGuard<'_, T>, timeout: Duration) -> WaitTimeoutResult {
        self.block(guard, clock::now().checked_add(timeout))
    }

    #[inline]
    pub fn wait_until<T>(&self, guard: &mut MutexGuard<'_, T>, deadline: Instant) -> WaitTimeoutResult {
        self.block(guard, Some(deadline))
    }

    #[inline]
    pub fn wait_while<T>(&self, guard: &mut MutexGuard<'_, T>, mut condition: impl FnMut(&mut T) -> bool) {
        while condition(guard) {
            self.wait(guard);
        }
    }

    #[inline]
    pub fn wait_while_for<T>(
        &self,
        guard: &mut MutexGuard<'_, T>,
        condition: impl FnMut(&mut T) -> bool,
        timeout: Duration,
    ) -> WaitTimeoutResult {
        self.wait_while_until(guard, condition, clock::now() + timeout)
    }

    #[inline]
    pub fn wait_while_until<T>(
        &self,
        guard: &mut MutexGuard<'_, T>,
        mut condition: impl FnMut(&mut T) -> bool,
        deadline: Instant,
    ) -> WaitTimeoutResult {
        let mut result = WaitTimeoutResult(false);
        while !result.timed_out() && condition(guard) {
            result = self.wait_until(guard, deadline);
        }
        result
    }

    #[inline]
    fn block<T>(&self, guard: &mut MutexGuard<'_, T>, deadline: Option<Instant>) -> WaitTimeoutResult {
        // SAFETY: the mutex is locked again before the guard, which is borrowed meanwhile, can be used.
        let mutex = unsafe { MutexGuard::mutex(guard).raw() };
        if let Some(scheduler) = scheduler() {
            let wait = || scheduler.wait(key_of(self), deadline.map(clock::until));
            return WaitTimeoutResult(!MutexGuard::unlocked(guard, wait));
        }
        // SAFETY: `guard` shows that this thread holds the inner mutex, and this second guard is never dropped.
        let mut inner = ManuallyDrop::new(unsafe { mutex.0.make_guard_unchecked(GuardNoSend::default()) });
        let Some(deadline) = deadline else {
            self.0.wait(&mut inner);
            return WaitTimeoutResult(false);
        };
        WaitTimeoutResult(self.0.wait_until(&mut inner, deadline).timed_out())
    }
}

/// In place of `OnceLock::wait`.
pub fn wait_until_set<T>(cell: &OnceLock<T>) -> &T {
    while scheduler().is_some() && cell.get().is_none() {
        crate::thread::sleep(Duration::from_millis(1));
    }
    cell.wait()
}
