//! Bounded channels, as in `std::sync::mpsc`.

use std::sync::mpsc;
pub use std::sync::mpsc::{RecvError, RecvTimeoutError, SendError, TryRecvError, TrySendError};
use std::time::Duration;

use crate::simulation::{Scheduler, key_of, scheduler};

/// In a simulation, a change to any channel wakes the waiters of all, so that a channel needs no state of its own.
static ANY_CHANNEL: u8 = 0;

/// Announces a change when it is dropped.
#[derive(Clone, Debug)]
struct Change;

impl Drop for Change {
    #[inline]
    fn drop(&mut self) {
        if let Some(scheduler) = scheduler() {
            scheduler.wake(key_of(&ANY_CHANNEL), usize::MAX);
        }
    }
}

#[derive(Debug)]
pub struct SyncSender<T>(mpsc::SyncSender<T>, Change);

#[derive(Debug)]
pub struct Receiver<T>(mpsc::Receiver<T>, Change);

/// `bound` must be at least 1.
pub fn sync_channel<T>(bound: usize) -> (SyncSender<T>, Receiver<T>) {
    assert!(bound > 0, "a simulation has no rendezvous");
    let (sender, receiver) = mpsc::sync_channel(bound);
    (SyncSender(sender, Change), Receiver(receiver, Change))
}

impl<T> Clone for SyncSender<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), Change)
    }
}

impl<T> SyncSender<T> {
    pub fn try_send(&self, value: T) -> Result<(), TrySendError<T>> {
        self.0.try_send(value).map(|()| drop(Change))
    }

    pub fn send(&self, mut value: T) -> Result<(), SendError<T>> {
        let Some(scheduler) = scheduler() else { return self.0.send(value) };
        loop {
            value = match self.try_send(value) {
                Ok(()) => return Ok(()),
                Err(TrySendError::Disconnected(value)) => return Err(SendError(value)),
                Err(TrySendError::Full(value)) => value,
            };
            scheduler.wait(key_of(&ANY_CHANNEL), None);
        }
    }
}

impl<T> Receiver<T> {
    pub fn try_recv(&self) -> Result<T, TryRecvError> {
        self.0.try_recv().inspect(|_| drop(Change))
    }

    pub fn recv(&self) -> Result<T, RecvError> {
        let Some(scheduler) = scheduler() else { return self.0.recv() };
        self.simulate_recv(scheduler, None).map_err(|_| RecvError)
    }

    pub fn recv_timeout(&self, timeout: Duration) -> Result<T, RecvTimeoutError> {
        let Some(scheduler) = scheduler() else { return self.0.recv_timeout(timeout) };
        self.simulate_recv(scheduler, scheduler.now().checked_add(timeout))
    }

    fn simulate_recv(&self, scheduler: &dyn Scheduler, end: Option<Duration>) -> Result<T, RecvTimeoutError> {
        loop {
            let left = end.map(|end| end.saturating_sub(scheduler.now()));
            match self.try_recv() {
                Ok(value) => return Ok(value),
                Err(TryRecvError::Disconnected) => return Err(RecvTimeoutError::Disconnected),
                Err(TryRecvError::Empty) if left == Some(Duration::ZERO) => {
                    return Err(RecvTimeoutError::Timeout);
                }
                Err(TryRecvError::Empty) => scheduler.wait(key_of(&ANY_CHANNEL), left),
            };
        }
    }
}
