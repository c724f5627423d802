//! Delays SIGTERM until this process's writes are durable.
//!
//! Invariant: from the signal's arrival until it has had its usual effect, no call of the package begins or returns. So the
//! program cannot use the delay to publish what the signal should have kept it from finishing.
//!
//! The usual effect is one of three:
//!
//! - The default, which kills. The clients are closed first.
//! - Another library's native handler, which may call `_exit`, as that of PyTorch's workers does, or may return. So the
//!   files are saved and the clients stay usable.
//! - A handler in Python, which is left alone. The program goes on, and ends in one of the ordinary ways.

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{mem, ptr};

use libc::{SA_RESETHAND, SA_SIGINFO, SIG_DFL, SIG_IGN, SIGTERM, sigaction, sighandler_t, siginfo_t};
use pyo3::prelude::*;

use crate::call::{Handler, action_of, handler_address};
use crate::process::{self, MAX_ABRUPT_STALL};

type InformedHandler = extern "C" fn(c_int, *mut siginfo_t, *mut c_void);

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Far longer than Python waits before it asks a thread for the interpreter's lock. The wait must end, because the signal
/// may have interrupted a thread that holds a lock which saving needs.
const MAX_HANDLER_WAIT: Duration = Duration::from_secs(1);
/// The start of a `siginfo_t`, up to the sender's process, user and value.
const SENDER_WORDS: usize = 8;

/// The thread that saves the writes, and its process.
static TERMINATOR: OnceLock<(Thread, u32)> = OnceLock::new();
static IS_FATAL: AtomicBool = AtomicBool::new(false);
/// The interpreter's lock has been taken for good.
static IS_HALTED: AtomicBool = AtomicBool::new(false);
/// A signal for [`FOREIGN`] has come, and has yet to be passed on.
static IS_HELD: AtomicBool = AtomicBool::new(false);
/// The terminator has yet to save the writes for it.
static MUST_SAVE: AtomicBool = AtomicBool::new(false);
/// The writes are saved, and the held signal is being sent again.
static IS_DUE: AtomicBool = AtomicBool::new(false);
static SENDER: [AtomicU32; SENDER_WORDS] = [const { AtomicU32::new(0) }; SENDER_WORDS];
/// The first native handler that was found. A later one may call ours in turn, so taking its place could make a loop.
static FOREIGN: OnceLock<sigaction> = OnceLock::new();

pub fn watch() {
    if let Ok(terminator) = thread::Builder::new().name("terminator".into()).spawn(await_signals) {
        TERMINATOR.get_or_init(|| (terminator.thread().clone(), std::process::id()));
        claim();
    }
}

/// Stands in for `_signal.signal`, which is `setter`. Python does not know of our handler, so a program that removes one of
/// its own puts back the default.
#[pyfunction]
pub fn set_python_handler<'py>(
    setter: &Bound<'py, PyAny>,
    number: &Bound<'py, PyAny>,
    handler: &Bound<'py, PyAny>,
) -> PyResult<Bound<'py, PyAny>> {
    setter.call1((number, handler)).inspect(|_| claim())
}

/// Call before each write, because native code may have changed the signal's action.
pub fn claim() {
    let is_needed = !process::is_inherited() && !IS_FATAL.load(SeqCst);
    let Some(&(_, owner)) = TERMINATOR.get().filter(|_| is_needed) else { return };
    let found = action_of(SIGTERM);
    match found.sa_sigaction {
        // SIGTERM does not kill a container's first process.
        SIG_DFL if owner != 1 => set_handler(handler_address(before_default)),
        SIG_DFL | SIG_IGN => {}
        handler if handler == handler_address(before_default) || handler == before_foreign_address() => {}
        handler if is_pythons(handler) || FOREIGN.get_or_init(|| found).sa_sigaction != handler => {}
        _ => {
            let sa_flags = found.sa_flags & !SA_RESETHAND | SA_SIGINFO;
            set_action(&sigaction { sa_sigaction: before_foreign_address(), sa_flags, ..found });
        }
    }
}

/// Undoes [`claim`], in a forked child.
pub fn release() {
    let handler = action_of(SIGTERM).sa_sigaction;
    if handler == handler_address(before_default) {
        set_handler(SIG_DFL);
    } else if handler == before_foreign_address() {
        FOREIGN.get().into_iter().for_each(set_action);
    }
}

/// Returns once no signal is being delayed, and so never if the signal ends the process.
pub fn await_outcome() {
    while IS_FATAL.load(SeqCst) || IS_HELD.load(SeqCst) {
        thread::sleep(POLL_INTERVAL);
    }
}

/// Whether the handler is in the interpreter's own code. The answer is kept, because finding it out is slow.
fn is_pythons(handler: sighandler_t) -> bool {
    static PYTHONS: AtomicUsize = AtomicUsize::new(0);
    let library_of = |address: usize| {
        // SAFETY: zeros are valid, and `dladdr` only compares the address.
        unsafe {
            let mut found: libc::Dl_info = mem::zeroed();
            libc::dladdr(address as *const c_void, &mut found);
            found.dli_fbase
        }
    };
    let in_interpreter = pyo3::ffi::PyErr_CheckSignals as *const () as usize;
    if PYTHONS.load(SeqCst) == 0 && library_of(handler) == library_of(in_interpreter) {
        PYTHONS.store(handler, SeqCst);
    }
    PYTHONS.load(SeqCst) == handler
}

/// `None` in a child that is signalled before [`release`] has run.
fn terminator() -> Option<&'static Thread> {
    TERMINATOR.get().filter(|(_, owner)| *owner == std::process::id()).map(|(thread, _)| thread)
}

/// Holds its thread back until the interpreter has been stopped. If this thread has the interpreter's lock, it returns with
/// a request for that lock pending, and gives it up before the program's next call.
extern "C" fn before_default(_: c_int) {
    let Some(terminator) = terminator() else { return terminate() };
    if IS_FATAL.swap(true, SeqCst) {
        return;
    }
    terminator.unpark();
    let deadline = Instant::now() + MAX_HANDLER_WAIT;
    while !IS_HALTED.load(SeqCst) && Instant::now() < deadline {
        thread::sleep(POLL_INTERVAL);
    }
}

/// Runs twice for each signal: as it arrives, and when the terminator has sent it again.
extern "C" fn before_foreign(signal: c_int, details: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the details are null, or are longer than this and belong to this call.
    let sender = unsafe { details.cast::<[u32; SENDER_WORDS]>().as_mut() };
    let words = sender.into_iter().flatten().zip(&SENDER);
    if let Some(terminator) = terminator() {
        if !IS_DUE.swap(false, SeqCst) {
            words.for_each(|(word, saved)| saved.store(*word, SeqCst));
            IS_HELD.store(true, SeqCst);
            MUST_SAVE.store(true, SeqCst);
            return terminator.unpark();
        }
        words.for_each(|(word, saved)| *word = saved.load(SeqCst));
    }
    let Some(foreign) = FOREIGN.get() else { return };
    if foreign.sa_flags & SA_RESETHAND != 0 {
        set_handler(SIG_DFL);
    }
    // First, because the handler may call `exit`, which waits for the outcome.
    IS_HELD.store(false, SeqCst);
    // SAFETY: this is the call that the kernel would have made.
    unsafe {
        if foreign.sa_flags & SA_SIGINFO == 0 {
            mem::transmute::<sighandler_t, Handler>(foreign.sa_sigaction)(signal);
        } else {
            mem::transmute::<sighandler_t, InformedHandler>(foreign.sa_sigaction)(signal, details, context);
        }
    }
}

fn before_foreign_address() -> sighandler_t {
    before_foreign as InformedHandler as sighandler_t
}

fn await_signals() {
    while !IS_FATAL.load(SeqCst) {
        if MUST_SAVE.swap(false, SeqCst) {
            process::hand_all_files_back(MAX_ABRUPT_STALL);
            // Signals that have come meanwhile count as one, as they would while blocked.
            MUST_SAVE.store(false, SeqCst);
            IS_DUE.store(true, SeqCst);
            send_again();
            // A handler that has taken the place of ours need not call it.
            if action_of(SIGTERM).sa_sigaction != before_foreign_address() {
                IS_HELD.store(false, SeqCst);
            }
        } else {
            thread::park();
        }
    }
    let _ = thread::Builder::new().name("halting".into()).spawn(halt_interpreter);
    process::close_all(MAX_ABRUPT_STALL);
    terminate();
}

/// Stops the program's calls to other file systems too.
fn halt_interpreter() {
    Python::try_attach(|_| {
        IS_HALTED.store(true, SeqCst);
        await_outcome();
    });
}

fn terminate() {
    set_handler(SIG_DFL);
    send_again();
}

fn send_again() {
    // SAFETY: both calls take numbers, and are allowed in a signal handler.
    unsafe { libc::kill(libc::getpid(), SIGTERM) };
}

fn set_handler(handler: sighandler_t) {
    // SAFETY: our handlers only set flags, sleep and wake a thread, which takes no lock.
    unsafe { libc::signal(SIGTERM, handler) };
}

fn set_action(action: &sigaction) {
    // SAFETY: as in `set_handler`, or else the action was installed before.
    unsafe { libc::sigaction(SIGTERM, action, ptr::null_mut()) };
}
