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

use crate::call::{Handler, action_of, handler_address, python_handler};
use crate::process::{self, MAX_ABRUPT_STALL};
use crate::stuck_sigterm;

type InformedHandler = extern "C" fn(c_int, *mut siginfo_t, *mut c_void);

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Far longer than Python waits before it asks a thread for the interpreter's lock. The wait must end, because the signal
/// may have interrupted a thread that holds a lock which saving needs.
const MAX_HANDLER_WAIT: Duration = Duration::from_secs(1);
/// How often the terminator looks for a signal that [no thread can take](crate::stuck_sigterm).
const STUCK_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The start of a `siginfo_t`, up to the sender's process, user and value.
const SENDER_WORDS: usize = 8;

/// The thread that saves the writes, and its process.
static TERMINATOR: OnceLock<(Thread, u32)> = OnceLock::new();
static HAS_PYTHON_HANDLER: AtomicBool = AtomicBool::new(false);
/// The default has been replaced, so a later handler that passes the signal on reaches [`before_default`].
static GUARDS_DEFAULT: AtomicBool = AtomicBool::new(false);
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
/// A native handler is running.
static IS_PASSING: AtomicBool = AtomicBool::new(false);
/// The native handlers that have been found. Each has its own stand-in, because it may call the action that it displaced.
static FOREIGN: [OnceLock<sigaction>; STAND_INS.len()] = [const { OnceLock::new() }; STAND_INS.len()];
static STAND_INS: [InformedHandler; 8] = [
    before_foreign::<0>,
    before_foreign::<1>,
    before_foreign::<2>,
    before_foreign::<3>,
    before_foreign::<4>,
    before_foreign::<5>,
    before_foreign::<6>,
    before_foreign::<7>,
];

pub fn watch() {
    if let Ok(terminator) =
        catena_wire::without_signals(|| thread::Builder::new().name("terminator".into()).spawn(await_signals))
    {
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
    let former = setter.call1((number, handler))?;
    note_python_handler(setter.py())?;
    claim();
    Ok(former)
}

pub fn note_python_handler(python: Python<'_>) -> PyResult<()> {
    HAS_PYTHON_HANDLER.store(python_handler(python, SIGTERM)?.is_callable(), SeqCst);
    Ok(())
}

/// Call before each write, because native code may have changed the signal's action.
pub fn claim() {
    let is_needed = !process::is_inherited() && !IS_FATAL.load(SeqCst);
    let Some(&(_, owner)) = TERMINATOR.get().filter(|_| is_needed) else { return };
    let found = action_of(SIGTERM);
    match found.sa_sigaction {
        // SIGTERM does not kill a container's first process.
        SIG_DFL if owner != 1 => {
            GUARDS_DEFAULT.store(true, SeqCst);
            set_handler(handler_address(before_default));
        }
        SIG_DFL | SIG_IGN => {}
        handler if handler == handler_address(before_default) || displaced_by(handler).is_some() => {}
        handler if needs_no_stand_in(handler) => {}
        handler => {
            let is_its_own =
                |foreign: &OnceLock<sigaction>| foreign.get_or_init(|| found).sa_sigaction == handler;
            let Some(index) = FOREIGN.iter().position(is_its_own) else { return };
            let sa_flags = found.sa_flags & !SA_RESETHAND | SA_SIGINFO;
            set_action(&sigaction { sa_sigaction: STAND_INS[index] as sighandler_t, sa_flags, ..found });
        }
    }
}

/// Undoes [`claim`], in a forked child.
pub fn release() {
    let handler = action_of(SIGTERM).sa_sigaction;
    if handler == handler_address(before_default) {
        set_handler(SIG_DFL);
    } else if let Some(foreign) = displaced_by(handler) {
        set_action(foreign);
    }
}

/// Returns once no signal is being delayed, and so never if the signal ends the process.
pub fn await_outcome() {
    while IS_FATAL.load(SeqCst) || IS_HELD.load(SeqCst) {
        thread::sleep(POLL_INTERVAL);
    }
}

/// The interpreter has native handlers too, such as that of `faulthandler`, which can pass the signal on to the default.
fn needs_no_stand_in(handler: sighandler_t) -> bool {
    (HAS_PYTHON_HANDLER.load(SeqCst) || GUARDS_DEFAULT.load(SeqCst)) && is_in_interpreter(handler)
}

/// The answer is kept, because finding it out is slow.
fn is_in_interpreter(handler: sighandler_t) -> bool {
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
    if PYTHONS.load(SeqCst) != handler && library_of(handler) == library_of(in_interpreter) {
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
extern "C" fn before_foreign<const INDEX: usize>(
    signal: c_int,
    details: *mut siginfo_t,
    context: *mut c_void,
) {
    // SAFETY: the details are null, or are longer than this and belong to this call.
    let sender = unsafe { details.cast::<[u32; SENDER_WORDS]>().as_mut() };
    let words = sender.into_iter().flatten().zip(&SENDER);
    let is_chained =
        IS_PASSING.load(SeqCst) && action_of(SIGTERM).sa_sigaction != STAND_INS[INDEX] as sighandler_t;
    if let Some(terminator) = terminator().filter(|_| !is_chained) {
        if !IS_DUE.swap(false, SeqCst) {
            words.for_each(|(word, saved)| saved.store(*word, SeqCst));
            IS_HELD.store(true, SeqCst);
            MUST_SAVE.store(true, SeqCst);
            return terminator.unpark();
        }
        words.for_each(|(word, saved)| *word = saved.load(SeqCst));
    }
    let Some(foreign) = FOREIGN[INDEX].get() else { return };
    if foreign.sa_flags & SA_RESETHAND != 0 && !is_chained {
        set_handler(SIG_DFL);
    }
    // First, because the handler may call `exit`, which waits for the outcome.
    IS_HELD.store(false, SeqCst);
    IS_PASSING.store(true, SeqCst);
    // SAFETY: this is the call that the kernel would have made.
    unsafe {
        if foreign.sa_flags & SA_SIGINFO == 0 {
            mem::transmute::<sighandler_t, Handler>(foreign.sa_sigaction)(signal);
        } else {
            mem::transmute::<sighandler_t, InformedHandler>(foreign.sa_sigaction)(signal, details, context);
        }
    }
    IS_PASSING.store(is_chained, SeqCst);
}

/// `None` unless the handler is a stand-in.
fn displaced_by(handler: sighandler_t) -> Option<&'static sigaction> {
    FOREIGN[STAND_INS.iter().position(|&stand_in| stand_in as sighandler_t == handler)?].get()
}

/// Whether the signal would have killed the process, but [`before_default`] has yet to get a thread to run on.
fn is_default_held_up() -> bool {
    action_of(SIGTERM).sa_sigaction == handler_address(before_default)
        && stuck_sigterm::is_awaiting_a_thread()
}

fn await_signals() {
    let mut was_held_up = false;
    while !IS_FATAL.load(SeqCst) {
        if MUST_SAVE.swap(false, SeqCst) {
            process::hand_all_files_back(MAX_ABRUPT_STALL);
            // Signals that have come meanwhile count as one, as they would while blocked.
            MUST_SAVE.store(false, SeqCst);
            IS_DUE.store(true, SeqCst);
            send_again();
            // A handler that has taken the place of ours need not call it.
            if displaced_by(action_of(SIGTERM).sa_sigaction).is_none() {
                IS_HELD.store(false, SeqCst);
            }
        } else {
            thread::park_timeout(STUCK_CHECK_INTERVAL);
            // One look could merely precede the handler, which also holds its thread back.
            let is_held_up = is_default_held_up();
            IS_FATAL.fetch_or(mem::replace(&mut was_held_up, is_held_up) && is_held_up, SeqCst);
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

/// This thread takes the signal if the program has blocked it since it first came.
fn send_again() {
    // SAFETY: the calls touch only these two sets and this thread's mask, and are allowed in a signal handler.
    unsafe {
        let (mut only_sigterm, mut former) = (mem::zeroed(), mem::zeroed());
        libc::sigaddset(&mut only_sigterm, SIGTERM);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &only_sigterm, &mut former);
        libc::kill(libc::getpid(), SIGTERM);
        libc::pthread_sigmask(libc::SIG_SETMASK, &former, ptr::null_mut());
    }
}

fn set_handler(handler: sighandler_t) {
    // SAFETY: our handlers only set flags, sleep and wake a thread, which takes no lock.
    unsafe { libc::signal(SIGTERM, handler) };
}

fn set_action(action: &sigaction) {
    // SAFETY: as in `set_handler`, or else the action was installed before.
    unsafe { libc::sigaction(SIGTERM, action, ptr::null_mut()) };
}
