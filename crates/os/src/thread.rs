//! Threads, as in `std::thread`.

use std::cell::RefCell;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::time::Duration;

use crate::mpsc::{Receiver, sync_channel};
use crate::simulation::{key_of, scheduler};

#[inline]
pub fn sleep(span: Duration) {
    static NEVER_WOKEN: u8 = 0;
    match scheduler() {
        None => std::thread::sleep(span),
        Some(scheduler) => _ = scheduler.wait(key_of(&NEVER_WOKEN), Some(span)),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ThreadId {
    Real(std::thread::ThreadId),
    Simulated(u64),
}

/// In place of `std::thread::current().id()`.
#[inline]
pub fn current_id() -> ThreadId {
    match scheduler() {
        None => ThreadId::Real(std::thread::current().id()),
        Some(scheduler) => ThreadId::Simulated(scheduler.thread_id()),
    }
}

#[derive(Default)]
pub struct Builder {
    name: Option<String>,
}

impl Builder {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn name(self, name: String) -> Self {
        Self { name: Some(name) }
    }

    fn real(self) -> std::thread::Builder {
        self.name.into_iter().fold(std::thread::Builder::new(), std::thread::Builder::name)
    }

    /// Starts a thread that nobody joins.
    pub fn spawn(self, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let Some(scheduler) = scheduler() else { return self.real().spawn(work).map(drop) };
        scheduler.spawn(self.name.unwrap_or_default(), None, Box::new(work));
        Ok(())
    }

    pub fn spawn_scoped<'scope, T: Send + 'scope>(
        self,
        scope: Scope<'scope, '_>,
        work: impl FnOnce() -> T + Send + 'scope,
    ) -> io::Result<ScopedJoinHandle<'scope, T>> {
        let Some(scheduler) = scheduler() else {
            return self.real().spawn_scoped(scope.0, work).map(ScopedJoinHandle::Real);
        };
        let (sender, outcome) = sync_channel(1);
        let work: Box<dyn FnOnce() + 'scope> = Box::new(move || _ = sender.send(work()));
        // SAFETY: `scope` joins this thread before what the thread borrows can end.
        let work: Box<dyn FnOnce()> = unsafe { std::mem::transmute(work) };
        scheduler.spawn(self.name.unwrap_or_default(), Some(key_of(scope.0)), work);
        Ok(ScopedJoinHandle::Simulated(outcome))
    }
}

/// Unlike the scope of `std`, it is passed by value.
#[derive(Clone, Copy)]
pub struct Scope<'scope, 'env>(&'scope std::thread::Scope<'scope, 'env>);

impl<'scope> Scope<'scope, '_> {
    /// Panics if the system refuses to start a thread.
    pub fn spawn<T: Send + 'scope>(
        self,
        work: impl FnOnce() -> T + Send + 'scope,
    ) -> ScopedJoinHandle<'scope, T> {
        Builder::new().spawn_scoped(self, work).expect("cannot start a thread")
    }
}

pub enum ScopedJoinHandle<'scope, T> {
    Real(std::thread::ScopedJoinHandle<'scope, T>),
    Simulated(Receiver<T>),
}

impl<T> ScopedJoinHandle<'_, T> {
    pub fn join(self) -> std::thread::Result<T> {
        match self {
            Self::Real(thread) => thread.join(),
            Self::Simulated(outcome) => outcome.recv().map_err(|error| Box::new(error) as _),
        }
    }
}

#[inline]
pub fn scope<'env, T>(body: impl for<'scope> FnOnce(Scope<'scope, 'env>) -> T) -> T {
    std::thread::scope(|scope| {
        let Some(scheduler) = scheduler() else { return body(Scope(scope)) };
        let outcome = catch_unwind(AssertUnwindSafe(|| body(Scope(scope))));
        scheduler.join(key_of(scope));
        outcome.unwrap_or_else(|panic| resume_unwind(panic))
    })
}

/// A value of which each thread has its own. [`per_thread!`](crate::per_thread) declares one.
pub struct LocalKey<T: 'static>(#[doc(hidden)] pub std::thread::LocalKey<T>);

impl<T: Default> LocalKey<T> {
    #[inline]
    pub fn with<R>(&'static self, access: impl FnOnce(&T) -> R) -> R {
        let Some(scheduler) = scheduler() else { return self.0.with(access) };
        let value = scheduler.local(key_of(self), || Rc::new(T::default()));
        access(value.downcast_ref().expect("a key has one type"))
    }
}

impl<T: Default> LocalKey<RefCell<T>> {
    #[inline]
    pub fn with_borrow<R>(&'static self, access: impl FnOnce(&T) -> R) -> R {
        self.with(|cell| access(&cell.borrow()))
    }

    #[inline]
    pub fn replace(&'static self, value: T) -> T {
        self.with(|cell| cell.replace(value))
    }

    #[inline]
    pub fn set(&'static self, value: T) {
        self.replace(value);
    }
}

/// In place of `thread_local!`. The initial value must equal the type's default.
#[macro_export]
macro_rules! per_thread {
    (static $name:ident: $type:ty = const $initial:block;) => {
        static $name: $crate::thread::LocalKey<$type> = {
    ::std::thread_local!(static REAL: $type = const $initial);
            $crate::thread::LocalKey(REAL)
        };
    };
}
