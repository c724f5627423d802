//! Fork and exit.
//!
//! Each copy of this library serves one process. In a forked child the inherited copy is dead: its threads
//! are gone, and any of its locks may be held for ever. Nothing of it is called or dropped there, and
//! `catena/_process.py` loads a fresh copy in its place.
//!
//! However the process ends, short of SIGKILL or a crash, its clients first save their writes and hand back their
//! leases. [`crate::sigterm`] does the same for that signal.

use std::io::Write;
use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, Once, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use catena_client::{Client, Result};
use catena_wire::ThreadPool;
use parking_lot::Mutex;
use pyo3::prelude::*;
use rustix::io::Errno;

use crate::sigterm;

/// An abrupt exit gives up once the cluster has saved nothing for this long, which is longer than a failover.
pub const MAX_ABRUPT_STALL: Duration = Duration::from_secs(10);
/// How long an exit waits for other threads' changes. One that takes longer is cut off, and meta reports it as dropped.
const MAX_CHANGE_WAIT: Duration = Duration::from_secs(5);
const CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// What saving one file can need at once: a thread each to close, to commit, to send and to append.
const RESERVED_THREADS: usize = 4;

static INHERITED: AtomicBool = AtomicBool::new(false);
/// The thread that is ending this process, or 0.
static LEAVER: AtomicI32 = AtomicI32::new(0);
/// How many threads are in [`changing`].
static CHANGES: AtomicUsize = AtomicUsize::new(0);
static CONNECTED: Mutex<Vec<Arc<Connection>>> = Mutex::new(Vec::new());
static CLOSERS: LazyLock<Arc<ThreadPool>> = LazyLock::new(|| ThreadPool::new("closing", usize::MAX));

/// A way to make a connection's writes durable.
type Save = fn(&Arc<Connection>) -> Result<()>;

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

    /// A write in progress can be buffered after its file's flush, and meta would report it as dropped when the session
    /// ends. The writes that have returned are saved first, because a change may be stuck.
    fn close_after_changes(self: &Arc<Self>) -> Result<()> {
        let is_changing = || CHANGES.load(Ordering::SeqCst) > 0;
        let saved = if is_changing() { self.client.hand_files_back() } else { Ok(()) };
        let deadline = Instant::now() + MAX_CHANGE_WAIT;
        while is_changing() && Instant::now() < deadline {
            thread::sleep(CHANGE_POLL_INTERVAL);
        }
        saved.and(self.close())
    }

    /// Drops `token` when it has ended.
    fn save_in_background(self: Arc<Self>, save: Save, token: impl Send + 'static) {
        CLOSERS.run(move || {
            if let Err(error) = save(&self) {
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
        client.keep_threads_for_recalls();
        let connection = Arc::new(Connection { client, is_closed: Mutex::new(false) });
        CONNECTED.lock().push(connection.clone());
        // Nothing would save the writes of a client that connects after the others have begun to close.
        if LEAVER.load(Ordering::SeqCst) != 0 {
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
            unsafe { ManuallyDrop::take(&mut self.0) }.save_in_background(Connection::close, ());
        }
    }
}

/// Whether this copy of the library was loaded by an ancestor of this process.
#[pyfunction]
pub fn is_inherited() -> bool {
    INHERITED.load(Ordering::Relaxed)
}

/// Stands in for `os._exit`, which is `exit`. It is called from here so that no signal handler runs first: one that used a
/// file could wait for ever for a thread that has been halted.
#[pyfunction]
pub fn leave(exit: &Bound<'_, PyAny>, status: i32) -> PyResult<()> {
    exit.py().detach(|| close_to_exit(MAX_ABRUPT_STALL));
    exit.call1((status,)).map(drop)
}

/// Never returns if another thread is ending the process. That thread itself must go on, or nothing would end it.
pub fn halt_if_leaving() {
    let leaver = LEAVER.load(Ordering::SeqCst);
    if leaver != 0 && leaver != this_thread() {
        loop {
            thread::park();
        }
    }
}

/// Runs a change to a file's contents. Either an exit waits for the change, or the change does not begin.
pub fn changing<T>(change: impl FnOnce() -> Result<T>) -> Result<T> {
    CHANGES.fetch_add(1, Ordering::SeqCst);
    let outcome = if LEAVER.load(Ordering::SeqCst) == 0 { change() } else { Err(Errno::SHUTDOWN.into()) };
    CHANGES.fetch_sub(1, Ordering::SeqCst);
    outcome
}

fn this_thread() -> i32 {
    rustix::thread::gettid().as_raw_nonzero().get()
}

pub fn watch_for_fork() {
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
    sigterm::release();
}

fn watch_for_the_end() {
    // Later than Python's own `atexit`: after every finaliser, which may yet flush a file.
    // SAFETY: the library is never unloaded.
    unsafe { libc::atexit(at_exit) };
    ThreadPool::reserve_threads(RESERVED_THREADS);
    sigterm::watch();
}

extern "C" fn at_exit() {
    if !is_inherited() {
        close_to_exit(Duration::MAX);
    }
}

/// A program that SIGTERM is ending must not exit first, with a status of success.
fn close_to_exit(max_stall: Duration) {
    // As it finalises, Python puts back the default in place of the program's handler.
    sigterm::claim();
    sigterm::await_outcome();
    close_all(max_stall);
    sigterm::await_outcome();
}

pub fn close_all(max_stall: Duration) {
    LEAVER.store(this_thread(), Ordering::SeqCst);
    save_all(Connection::close_after_changes, max_stall);
}

/// For a process that may or may not be about to end.
pub fn hand_all_files_back(max_stall: Duration) {
    save_all(|connection| connection.client.hand_files_back(), max_stall);
}

/// On threads of their own: this one may have to stop waiting, and at exit has lost its thread-local state.
fn save_all(save: Save, max_stall: Duration) {
    let (connections, (running, all_done)) = (CONNECTED.lock().clone(), mpsc::sync_channel::<()>(0));
    connections.iter().for_each(|it| it.clone().save_in_background(save, running.clone()));
    drop(running);
    let progress = || Vec::from_iter(connections.iter().map(|it| it.client.flush_progress()));
    let mut latest = progress();
    while all_done.recv_timeout(max_stall) == Err(mpsc::RecvTimeoutError::Timeout) {
        if std::mem::replace(&mut latest, progress()) == latest {
            let _ = writeln!(
                std::io::stderr(),
                "catena: writes that were never synced may be lost: the cluster did not answer in {max_stall:?}"
            );
            return;
        }
    }
}
