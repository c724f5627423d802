//! Asynchronous tasks and timers, as in `tokio`, for code that also runs under a [simulator](catena_os::simulation).
//!
//! Such code must also mark each `tokio::select!` as `biased`, since no seed reaches that macro's random choice.
//! In a simulation each task is a simulated thread.

use std::cell::Cell;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use catena_os::simulation::{Scheduler, scheduler};
use futures_util::future::{AbortHandle, Either, abortable};
use futures_util::{FutureExt, TryFutureExt};
use tokio::sync::oneshot;

use crate::runtime;

/// The limit of a [`timeout`] has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the time limit has passed")]
pub struct Elapsed;

/// A task was aborted, or has panicked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a task has ended without a result")]
pub struct Unfinished;

/// Gives a task's result. Dropping it leaves the task running.
pub struct JoinHandle<T>(Either<tokio::task::JoinHandle<T>, (oneshot::Receiver<T>, AbortHandle)>);

impl<T> JoinHandle<T> {
    /// Ends the task at its next `await`.
    pub fn abort(&self) {
        match &self.0 {
            Either::Left(task) => task.abort(),
            Either::Right((_, task)) => task.abort(),
        }
    }
}

impl<T> Future for JoinHandle<T> {
    type Output = Result<T, Unfinished>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        match &mut self.0 {
            Either::Left(task) => task.poll_unpin(context).map_err(|_| Unfinished),
            Either::Right((result, _)) => result.poll_unpin(context).map_err(|_| Unfinished),
        }
    }
}

/// Starts a task on [the shared runtime](runtime).
pub fn spawn<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    let Some(scheduler) = scheduler() else { return JoinHandle(Either::Left(runtime().spawn(work))) };
    let ((sender, result), (work, abort)) = (oneshot::channel(), abortable(Box::pin(work)));
    let run = move || _ = block_on(work).map(|result| sender.send(result));
    scheduler.spawn("task".into(), None, Box::new(run));
    JoinHandle(Either::Right((result, abort)))
}

/// Starts a task on the runtime of the calling task.
pub fn spawn_beside<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    if scheduler().is_some() { spawn(work) } else { JoinHandle(Either::Left(tokio::spawn(work))) }
}

/// Runs work that blocks, on a thread of its own.
pub fn spawn_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    match scheduler() {
        None => JoinHandle(Either::Left(runtime().spawn_blocking(work))),
        Some(_) => spawn(async { work() }),
    }
}

/// Runs a future on this thread, which must not be running a task.
#[inline]
pub fn block_on<F: Future>(future: F) -> F::Output {
    match scheduler() {
        None => runtime().block_on(future),
        Some(scheduler) => simulate(scheduler, pin!(future)),
    }
}

/// Ends after `span`.
#[inline]
pub fn sleep(span: Duration) -> impl Future<Output = ()> {
    match scheduler() {
        None => Either::Left(tokio::time::sleep(span)),
        Some(scheduler) => Either::Right(SimulatedSleep(scheduler.now().saturating_add(span))),
    }
}

/// Gives up on `future` after `limit`.
#[inline]
pub fn timeout<F: Future>(limit: Duration, future: F) -> impl Future<Output = Result<F::Output, Elapsed>> {
    let Some(scheduler) = scheduler() else {
        return Either::Left(tokio::time::timeout(limit, future).map_err(|_| Elapsed));
    };
    let end = SimulatedSleep(scheduler.now().saturating_add(limit));
    Either::Right(Box::pin(async {
        tokio::select! {
            biased;
            output = future => Ok(output),
            () = end => Err(Elapsed),
        }
    }))
}

catena_os::per_thread! {
    static NEXT_TIMER: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// It wakes no waker, but has its whole task polled again. So it does not work inside a `FuturesUnordered`.
struct SimulatedSleep(Duration);

impl Future for SimulatedSleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<()> {
        if scheduler().is_none_or(|scheduler| scheduler.now() >= self.0) {
            return Poll::Ready(());
        }
        NEXT_TIMER.with(|next| next.update(|next| Some(next.map_or(self.0, |next| next.min(self.0)))));
        Poll::Pending
    }
}

#[derive(Default)]
struct IsWoken(AtomicBool);

impl Wake for IsWoken {
    fn wake(self: Arc<Self>) {
        if let Some(scheduler) = scheduler().filter(|_| !self.0.swap(true, Relaxed)) {
            scheduler.wake(Arc::as_ptr(&self).addr(), 1);
        }
    }
}

fn simulate<T>(scheduler: &dyn Scheduler, mut future: Pin<&mut (dyn Future<Output = T> + '_)>) -> T {
    let is_woken = Arc::<IsWoken>::default();
    let waker = Waker::from(is_woken.clone());
    loop {
        is_woken.0.store(false, Relaxed);
        let progress = future.as_mut().poll(&mut Context::from_waker(&waker));
        let timeout = NEXT_TIMER.with(Cell::take).map(|at| at.saturating_sub(scheduler.now()));
        match progress {
            Poll::Ready(output) => return output,
            Poll::Pending if is_woken.0.load(Relaxed) => scheduler.preempt(),
            Poll::Pending => _ = scheduler.wait(Arc::as_ptr(&is_woken).addr(), timeout),
        }
    }
}
