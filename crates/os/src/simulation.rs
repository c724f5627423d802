//! The switch by which a simulator takes over.
//!
//! A simulation lives on one thread of the operating system, so many can run side by side. Its own threads are
//! coroutines, which lose the processor only inside a method of the [`Scheduler`].

use std::any::Any;
use std::rc::Rc;
use std::time::Duration;

/// What a simulated thread waits for: the address of a lock, a condition variable or the like.
pub type Key = usize;

pub(crate) fn key_of<T>(object: &T) -> Key {
    std::ptr::from_ref(object).addr()
}

/// What a simulator provides. Times are those of the calling thread's machine.
pub trait Scheduler {
    /// The monotonic clock.
    fn now(&self) -> Duration;
    /// The time of day, since 1970.
    fn wall_time(&self) -> Duration;
    fn random(&self) -> u64;
    /// May let other threads run first.
    fn preempt(&self);
    /// Blocks until `key` is woken, and returns true, or until `timeout` has passed.
    fn wait(&self, key: Key, timeout: Option<Duration>) -> bool;
    /// Wakes at most `most` of the threads that wait for `key`, and returns how many. The caller keeps running.
    fn wake(&self, key: Key, most: usize) -> usize;
    /// Starts a thread on the caller's machine.
    fn spawn(&self, name: String, scope: Option<Key>, work: Box<dyn FnOnce()>);
    /// Blocks until all the threads of `scope` have ended.
    fn join(&self, scope: Key);
    fn thread_id(&self) -> u64;
    /// The calling thread's own value for `key`.
    fn local(&self, key: Key, initial: fn() -> Rc<dyn Any>) -> Rc<dyn Any>;
    /// What stands in for the network, the drives and the like.
    fn models(&self) -> &[&dyn Any];
}

/// Whether this build can run a simulation.
pub const IS_POSSIBLE: bool = cfg!(debug_assertions);

std::thread_local! {
    static SCHEDULER: std::cell::Cell<Option<&'static dyn Scheduler>> = const { std::cell::Cell::new(None) };
}

/// The scheduler of the simulation that the caller is part of.
#[inline(always)]
pub fn scheduler() -> Option<&'static dyn Scheduler> {
    if IS_POSSIBLE { SCHEDULER.get() } else { None }
}

/// The simulator's model of this type, if the caller is part of a simulation.
#[inline(always)]
pub fn model<T: Copy + 'static>() -> Option<T> {
    let model = scheduler()?.models().iter().find_map(|model| model.downcast_ref());
    Some(*model.expect("the simulator has a model of all that the code uses"))
}

/// Begins or ends a simulation on this thread of the operating system.
///
/// # Safety
///
/// Scoped threads borrow from their parent. So [`Scheduler::join`] must not return or unwind while a thread of its
/// scope can still run.
pub unsafe fn set_scheduler(scheduler: Option<&'static dyn Scheduler>) {
    SCHEDULER.set(scheduler);
}
