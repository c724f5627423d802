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
//!
//! After `mount -o remount,ro`, `fchownat` sends no request. The thread then takes the lock with an `lseek` of its own, and the
//! answer is given to one `statx` after another, until the kernel is seen to have applied it.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rustix::fs::{AtFlags, SeekFrom, StatxFlags, chownat, seek, statx};
use rustix::io::{Errno, Result};
use zerocopy::FromBytes;

use super::ThreadState;
use super::abi::{AttrOut, InHeader, opcode};
use super::followed_nodes::Answering;
use super::own_calls::{open_node, open_node_with, remembered_status, this_thread};

/// The kernel ignores the answer to a `statx` only if yet another write, drop or lookup overtakes it.
pub const MAX_STATS: usize = 1024;
/// How long a request that is left unanswered can delay the end of the mount.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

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
    /// The mount is read-only, so an `lseek` takes the place of the `fchownat`.
    is_seek: bool,
    answering: Option<Answering>,
}

#[derive(PartialEq)]
enum Stage {
    OnItsWay,
    Arrived,
    Answered(Vec<u8>),
    Returned(Result<()>),
}

/// One settle. Dropping it lets the lock go, and changes nothing.
pub struct Settle(Arc<OwnCall>, Arc<Settles>);

impl Settles {
    /// Waits for nothing. A thread cannot be called back from its wait for the lock, so one that was given up is used again.
    pub fn begin(self: &Arc<Self>, node: u64, means: Means) -> Result<Settle> {
        let mut calls = self.0.lock();
        for call in calls.iter().filter(|call| (call.node, call.means) == (node, means)) {
            let mut state = call.state.lock();
            if state.stage == Stage::OnItsWay && !std::mem::replace(&mut state.is_wanted, true) {
                return Ok(Settle(call.clone(), self.clone()));
            }
        }
        let state =
            Mutex::new(State { stage: Stage::OnItsWay, is_wanted: true, is_seek: false, answering: None });
        let call = Arc::new(OwnCall { node, means, thread: OnceLock::new(), state, changed: Condvar::new() });
        let (settles, own) = (self.clone(), call.clone());
        let run = move || {
            own.advance(Stage::Returned(own.make()));
            settles.0.lock().retain(|call| !Arc::ptr_eq(call, &own));
        };
        std::thread::Builder::new().name("settle".into()).spawn(run).map_err(|_| Errno::NOMEM)?;
        calls.push(call.clone());
        Ok(Settle(call, self.clone()))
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

    /// `None` unless this is a settle's request. Otherwise waits for its answer, while `may_wait`.
    pub fn serve(&self, request: InHeader, may_wait: impl Fn() -> bool) -> Option<Result<Vec<u8>>> {
        if !matches!(request.opcode, opcode::SETATTR | opcode::GETATTR) {
            return None;
        }
        let is_caller =
            |call: &&Arc<OwnCall>| call.node == request.node && call.thread.get() == Some(&request.pid);
        let call = self.0.lock().iter().find(is_caller)?.clone();
        call.state.lock().answering = Some(Answering::on_this_thread(request));
        call.advance(Stage::Arrived);
        let mut state = call.state.lock();
        while state.is_wanted && state.stage == Stage::Arrived && may_wait() {
            call.changed.wait_for(&mut state, POLL_INTERVAL);
        }
        Some(if let Stage::Answered(reply) = &state.stage { Ok(reply.clone()) } else { Err(Errno::CANCELED) })
    }
}

impl OwnCall {
    fn make(&self) -> Result<()> {
        let file = open_node(self.node)?;
        self.thread.get_or_init(this_thread);
        match self.means {
            Means::Chown => match chownat(file, "", None, None, AtFlags::EMPTY_PATH) {
                Err(Errno::ROFS)
                    if u32::from(remembered_status(self.node)?.stx_mode) & libc::S_IFMT == libc::S_IFREG =>
                {
                    self.state.lock().is_seek = true;
                    seek(open_node_with(self.node, libc::O_RDONLY | libc::O_NONBLOCK)?, SeekFrom::End(0))
                        .map(drop)
                }
                outcome => outcome,
            },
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
    /// The request, once it has arrived.
    pub fn answering(&self) -> Option<Answering> {
        self.0.state.lock().answering
    }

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
        if state.is_seek {
            drop(state);
            return self.apply_by_stats(&reply);
        } else if state.stage == Stage::Arrived {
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

    fn apply_by_stats(&self, reply: &[u8]) -> Result<()> {
        let wanted = AttrOut::read_from_bytes(reply).map_err(|_| Errno::INVAL)?.attr;
        for _ in 0..MAX_STATS {
            let stat = self.1.begin(self.0.node, Means::Stat)?;
            while !stat.await_request(POLL_INTERVAL)? {}
            stat.apply(reply.to_vec())?;
            let kept = remembered_status(self.0.node)?;
            if (kept.stx_size, kept.stx_mode.into(), kept.stx_uid, kept.stx_gid)
                == (wanted.size, wanted.mode, wanted.uid, wanted.gid)
            {
                return Ok(());
            }
        }
        Err(Errno::IO)
    }
}

impl Drop for Settle {
    fn drop(&mut self) {
        self.0.state.lock().is_wanted = false;
        self.0.changed.notify_all();
    }
}
