//! Fork, exit and SIGTERM.
//!
//! Each copy of this library serves one process. In a forked child the inherited copy is dead: its threads
//! are gone, and any of its locks may be held for ever. Nothing of it is called or dropped there, and
//! `catena/_process.py` loads a fresh copy in its place.
//!
//! However the process ends, short of SIGKILL or a crash, its clients first hand back their leases.

use std::ffi::c_int;
use std::io::Write;
use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Once, OnceLock, mpsc};
use std::thread::{self, Thread};
use std::time::Duration;

use catena_client::{Client, Result};
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::call::{action_of, handler_address};

/// How long an abrupt exit may be delayed to close the clients.
const ABRUPT_LIMIT: Duration = Duration::from_secs(2);

static OWNER: AtomicU32 = AtomicU32::new(0);
static INHERITED: AtomicBool = AtomicBool::new(false);
static LEAVING: AtomicBool = AtomicBool::new(false);
static TERMINATED: AtomicBool = AtomicBool::new(false);
static TERMINATOR: OnceLock<Thread> = OnceLock::new();
static CONNECTED: Mutex<Vec<Arc<Connection>>> = Mutex::new(Vec::new());

struct Connection {
    client: Client,
    /// Held while it is being closed, so that an exit waits for that.
    is_closed: Mutex<bool>,
}

impl Connection {
    fn close(self: &Arc<Self>) -> Result<()> {
        let mut is_closed = self.is_closed.lock();
        let outcome = if *is_closed { Ok(()) } else { self.client.shutdown() };
        // After Ctrl-C it is still connected.
        if !outcome.as_ref().is_err_and(|error| error.errno() == libc::EINTR) {
            *is_closed = true;
            CONNECTED.lock().retain(|other| !Arc::ptr_eq(self, other));
        }
        outcome
    }

    /// Drops `token` when it has ended.
    fn close_in_background(self: Arc<Self>, token: impl Send + 'static) {
        let _ = thread::Builder::new().name("closing".into()).spawn(move || {
            if let Err(error) = self.close() {
                let _ =
                    writeln!(std::io::stderr(), "catena: writes that were never synced are lost: {error}");
            }
            drop(token);
        });
    }
}

/// A client that is closed with its last user or with this process, and that a forked child never drops.
pub struct LocalClient(ManuallyDrop<Arc<Connection>>);

impl LocalClient {
    pub fn new(client: Client) -> Self {
        static WATCHING: Once = Once::new();
        WATCHING.call_once(watch_for_the_end);
        let connection = Arc::new(Connection { client, is_closed: Mutex::new(false) });
        CONNECTED.lock().push(connection.clone());
        // Nothing would save the writes of a client that connects after the others have begun to close.
        if LEAVING.load(Ordering::Acquire) {
            drop(connection.close());
            halt_if_leaving();
        }
        Self(ManuallyDrop::new(connection))
    }

    pub fn close(&self) -> Result<()> {
        self.0.close()
    }
}

impl Deref for LocalClient {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.0.client
    }
}

impl Drop for LocalClient {
    fn drop(&mut self) {
        if !is_inherited() {
            // SAFETY: it is not used again.
            unsafe { ManuallyDrop::take(&mut self.0) }.close_in_background(());
        }
    }
}

/// Whether this copy of the library was loaded by an ancestor of this process.
#[pyfunction]
pub fn is_inherited() -> bool {
    INHERITED.load(Ordering::Relaxed)
}

/// For `os._exit`, which runs no handlers.
#[pyfunction]
pub fn leave(python: Python<'_>) {
    python.detach(|| close_all(ABRUPT_LIMIT));
}

/// A call that fails while the clients are being closed under it has nothing true to report.
pub fn halt_if_leaving() {
    while LEAVING.load(Ordering::Acquire) {
        thread::park();
    }
}

pub fn watch_for_fork() {
    OWNER.store(std::process::id(), Ordering::Relaxed);
    // SAFETY: the library is never unloaded.
    unsafe { libc::pthread_atfork(None, None, Some(after_fork)) };
}

/// After an uncaught `KeyboardInterrupt`, Python finalises and then kills itself, so the C library's handlers never run.
pub fn watch_for_finalisation(_: Python<'_>) {
    // SAFETY: this thread has the interpreter's lock, and the library is never unloaded.
    unsafe { pyo3::ffi::Py_AtExit(Some(at_exit)) };
}

/// Runs before any Python code does, and so before any finaliser.
extern "C" fn after_fork() {
    INHERITED.store(true, Ordering::Relaxed);
    // SAFETY: the flag keeps every owner of a socket from being used or dropped.
    unsafe { catena_wire::close_inherited_sockets() };
    if action_of(libc::SIGTERM).sa_sigaction == handler_address(on_terminate) {
        // SAFETY: it was the default before we changed it.
        unsafe { libc::signal(libc::SIGTERM, libc::SIG_DFL) };
    }
}

fn watch_for_the_end() {
    // Later than Python's own `atexit`: after every finaliser, which may yet flush a file.
    // SAFETY: the library is never unloaded.
    unsafe { libc::atexit(at_exit) };
    // SIGTERM does not kill a container's first process.
    if std::process::id() != 1
        && let Ok(terminator) = thread::Builder::new().name("terminator".into()).spawn(await_termination)
    {
        TERMINATOR.get_or_init(|| terminator.thread().clone());
        claim_sigterm();
    }
}

/// Takes SIGTERM if it would kill outright. Call it before each write: a program that removes a handler of its own puts
/// back the default, since Python does not know of ours.
pub fn claim_sigterm() {
    if TERMINATOR.get().is_some()
        && !is_inherited()
        && !LEAVING.load(Ordering::Acquire)
        && action_of(libc::SIGTERM).sa_sigaction == libc::SIG_DFL
    {
        // SAFETY: the handler only sets a flag and wakes a thread, which takes no lock.
        unsafe { libc::signal(libc::SIGTERM, handler_address(on_terminate)) };
    }
}

extern "C" fn at_exit() {
    if !is_inherited() {
        close_all(Duration::MAX);
    }
}

extern "C" fn on_terminate(_: c_int) {
    // A child can be signalled before `after_fork` has run.
    match TERMINATOR.get().filter(|_| OWNER.load(Ordering::Relaxed) == std::process::id()) {
        Some(terminator) => {
            TERMINATED.store(true, Ordering::Release);
            terminator.unpark();
        }
        None => terminate(),
    }
}

fn await_termination() {
    while !TERMINATED.load(Ordering::Acquire) {
        thread::park();
    }
    close_all(ABRUPT_LIMIT);
    terminate();
}

fn terminate() {
    // SAFETY: both calls take numbers, and are allowed in a signal handler.
    unsafe {
        libc::signal(libc::SIGTERM, libc::SIG_DFL);
        libc::kill(libc::getpid(), libc::SIGTERM);
    }
}

/// On threads of their own: this one may have to stop waiting, and at exit has lost its thread-local state.
fn close_all(limit: Duration) {
    LEAVING.store(true, Ordering::Release);
    let (running, all_done) = mpsc::sync_channel::<()>(0);
    for connection in CONNECTED.lock().clone() {
        connection.close_in_background(running.clone());
    }
    drop(running);
    if all_done.recv_timeout(limit) == Err(mpsc::RecvTimeoutError::Timeout) {
        let _ = writeln!(
            std::io::stderr(),
            "catena: writes that were never synced may be lost: the cluster did not answer in {limit:?}"
        );
    }
}
