//! *Settles*: calls that the mount makes on its own files, to hold the kernel's inode lock and to make the kernel apply
//! attributes.
//!
//! A thread calls `fchownat(file, "", -1, -1)`. The kernel takes the inode lock and sends an empty `SETATTR`, which the
//! mount knows by the thread's ID. So:
//!
//! - When that request arrives, every earlier write, truncate, punch and `chmod` has finished in the kernel, zeroing
//!   included. Only asynchronous writes inside the kernel's size can still be in flight.
//! - No other such call begins until the request is answered.
//! - The kernel always applies the answer's size, mode and owners, and from then on ignores all older replies. An error
//!   changes nothing, and causes no inotify event.
//!
//! `lseek` asks for the size while it holds the lock itself. There a thread calls `statx`, whose answer the kernel may
//! ignore.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rustix::fs::{AtFlags, StatxFlags, chownat, statx};
use rustix::io::{Errno, Result};

use super::ThreadState;
use super::abi::{InHeader, opcode};
use super::own_calls::{open_node, this_thread};

/// The system call with which a settle is made.
#[derive(Clone, Copy, PartialEq)]
pub enum Means {
    Chown,
    Stat,
}

/// The settles whose system calls have not returned.
#[derive(Default)]
pub struct Settles(Mutex<Vec<Arc<OwnCall>>>);

struct OwnCall {
    node: u64,
    means: Means,
    /// Set once the node is open.
    thread: OnceLock<u32>,
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    stage: Stage,
    /// A [`Settle`] stands for this call.
    is_wanted: bool,
}

#[derive(PartialEq)]
enum Stage {
    OnItsWay,
    Arrived,
    Answered(Vec<u8>),
    Returned(Result<()>),
}

/// One settle. Dropping it lets the lock go, and changes nothing.
pub struct Settle(Arc<OwnCall>);

impl Settles {
    /// Waits for nothing. A thread cannot be called back from its wait for the lock, so one that was given up is used again.
    pub fn begin(self: &Arc<Self>, node: u64, means: Means) -> Result<Settle> {
        let mut calls = self.0.lock();
        for call in calls.iter().filter(|call| (call.node, call.means) == (node, means)) {
            let mut state = call.state.lock();
            if state.stage == Stage::OnItsWay && !std::mem::replace(&mut state.is_wanted, true) {
                return Ok(Settle(call.clone()));
            }
        }
        let state = Mutex::new(State { stage: Stage::OnItsWay, is_wanted: true });
        let call = Arc::new(OwnCall { node, means, thread: OnceLock::new(), state, changed: Condvar::new() });
        let (settles, own) = (self.clone(), call.clone());
        let run = move || {
            own.advance(Stage::Returned(own.make()));
            settles.0.lock().retain(|call| !Arc::ptr_eq(call, &own));
        };
        std::thread::Builder::new().name("settle".into()).spawn(run).map_err(|_| Errno::NOMEM)?;
        calls.push(call.clone());
        Ok(Settle(call))
    }

    /// Whether a settle of the node sleeps in its system call, and so has found the inode lock taken, or waits for a page.
    pub fn is_blocked(&self, node: u64) -> bool {
        let threads = Vec::from_iter(
            self.0
                .lock()
                .iter()
                .filter(|call| call.node == node)
                .filter_map(|call| call.thread.get().copied()),
        );
        threads.into_iter().any(|thread| {
            ThreadState::of(format!("/proc/self/task/{thread}").as_ref()) == ThreadState::Blocked
        })
    }

    /// `None` unless this is a settle's request. Otherwise waits for its answer.
    pub fn serve(&self, request: InHeader) -> Option<Result<Vec<u8>>> {
        let means = match request.opcode {
            opcode::SETATTR => Means::Chown,
            opcode::GETATTR => Means::Stat,
            _ => return None,
        };
        let is_caller = |call: &&Arc<OwnCall>| {
            (call.node, call.means) == (request.node, means) && call.thread.get() == Some(&request.pid)
        };
        let call = self.0.lock().iter().find(is_caller)?.clone();
        call.advance(Stage::Arrived);
        let mut state = call.state.lock();
        call.changed.wait_while(&mut state, |state| state.is_wanted && state.stage == Stage::Arrived);
        Some(if let Stage::Answered(reply) = &state.stage { Ok(reply.clone()) } else { Err(Errno::CANCELED) })
    }
}

impl OwnCall {
    fn make(&self) -> Result<()> {
        let file = open_node(self.node)?;
        self.thread.get_or_init(this_thread);
        match self.means {
            Means::Chown => chownat(file, "", None, None, AtFlags::EMPTY_PATH),
            Means::Stat => {
                statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::SIZE).map(drop)
            }
        }
    }

    fn advance(&self, stage: Stage) {
        self.state.lock().stage = stage;
        self.changed.notify_all();
    }
}

impl Settle {
    /// Returns whether the request has arrived within `limit`. It cannot while another call has the inode lock. Fails with
    /// `ESTALE` if the kernel does not have the node.
    pub fn await_request(&self, limit: Duration) -> Result<bool> {
        let mut state = self.0.state.lock();
        self.0.changed.wait_while_for(&mut state, |state| state.stage == Stage::OnItsWay, limit);
        match state.stage {
            Stage::Returned(outcome) => outcome.and(Err(Errno::IO)),
            ref stage => Ok(*stage == Stage::Arrived),
        }
    }

    /// Answers the request, which must have arrived, and waits until the kernel has acted on `reply`. If the size changes,
    /// the kernel first waits for the file's page reads and write-backs.
    pub fn apply(self, reply: Vec<u8>) -> Result<()> {
        let mut state = self.0.state.lock();
        if state.stage == Stage::Arrived {
            state.stage = Stage::Answered(reply);
            self.0.changed.notify_all();
        }
        loop {
            match state.stage {
                Stage::Returned(outcome) => return outcome,
                _ => self.0.changed.wait(&mut state),
            }
        }
    }
}

impl Drop for Settle {
    fn drop(&mut self) {
        self.0.state.lock().is_wanted = false;
        self.0.changed.notify_all();
    }
}
