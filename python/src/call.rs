//! How every call is made: without the interpreter's lock, open to Ctrl-C, and failing with an `OSError`.
//!
//! Python's signal handlers cannot run during a call: one that used a file would deadlock on the client's
//! locks. So a call is cut short only when the handler is known to raise `KeyboardInterrupt`, since a write
//! that was cut short cannot be taken up again. Any other handler runs when the call has ended.

use std::ffi::{OsStr, c_int};
use std::sync::atomic::{AtomicPtr, AtomicUsize, Ordering};
use std::{mem, ptr};

use catena_client::{Error, Interrupt, Result};
use pyo3::exceptions::{PyOSError, PyRuntimeError};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

use crate::{process, sigterm};

pub type Handler = extern "C" fn(c_int);

/// The main thread's. Once raised it is replaced, and never freed: a handler may still be looking at it.
static ON_CTRL_C: AtomicPtr<Interrupt> = AtomicPtr::new(ptr::null_mut());
/// The C function by which Python notes a signal.
static PYTHON_HANDLER: AtomicUsize = AtomicUsize::new(0);

/// `path` is for the error's `filename`.
pub fn call<T: Send>(
    python: Python<'_>,
    path: &OsStr,
    work: impl FnOnce() -> Result<T> + Send,
) -> PyResult<T> {
    detached(python, |_| work())?.map_err(|error| os_error(&error, path))
}

/// Threads that work for this call should check the interrupt that `work` is given.
pub fn detached<T: Send, E: Send>(
    python: Python<'_>,
    work: impl FnOnce(&Interrupt) -> Result<T, E> + Send,
) -> PyResult<Result<T, E>> {
    if process::is_inherited() {
        return Err(PyRuntimeError::new_err(
            "this object belongs to the process that this one was forked from",
        ));
    }
    let listener = CtrlC::listen(python)?;
    let interrupt = listener.as_ref().map(|listener| listener.interrupt.clone()).unwrap_or_default();
    let outcome = python.detach(|| {
        await_any_end();
        let outcome = interrupt.guard(|| work(&interrupt));
        await_any_end();
        outcome
    });
    drop(listener);
    // Any other error may be the only report of a loss, so no handler's exception may take its place.
    if outcome.is_err() && interrupt.is_raised() {
        python.check_signals()?;
    }
    Ok(outcome)
}

/// The program must not use the time that an exit takes to save its writes. And a call that fails while the clients are
/// being closed under it has nothing true to report.
fn await_any_end() {
    sigterm::await_outcome();
    process::halt_if_leaving();
}

/// Python picks the subclass from the number.
pub fn os_error(error: &Error, path: &OsStr) -> PyErr {
    let message = error.to_string().replace(&format!(" (os error {})", error.errno()), "");
    PyOSError::new_err((error.errno(), message, (!path.is_empty()).then(|| path.to_owned())))
}

/// Call before looking into an error. PyO3 would make the exception under `Python::attach`, which panics once the interpreter
/// is finalising.
pub fn instantiated(python: Python<'_>, error: PyErr) -> PyErr {
    error.restore(python);
    PyErr::fetch(python)
}

/// Intercepts SIGINT ahead of Python's handler, only for the length of one call, so that no other library
/// sees this handler installed.
struct CtrlC {
    interrupt: &'static Interrupt,
    displaced: libc::sigaction,
}

impl CtrlC {
    fn listen(python: Python<'_>) -> PyResult<Option<Self>> {
        thread_local!(static IS_MAIN: bool = rustix::thread::gettid() == rustix::process::getpid());
        if !IS_MAIN.with(bool::clone) || !raises_keyboard_interrupt(python)? {
            return Ok(None);
        }
        let mut displaced = action_of(libc::SIGINT);
        // Another thread's `system(3)` puts back whichever handler it found.
        if displaced.sa_sigaction == handler_address(on_interrupt) {
            displaced.sa_sigaction = PYTHON_HANDLER.load(Ordering::Acquire);
        }
        if [libc::SIG_DFL, libc::SIG_IGN].contains(&displaced.sa_sigaction)
            || displaced.sa_flags & libc::SA_SIGINFO != 0
        {
            return Ok(None);
        }
        let interrupt = on_ctrl_c().filter(|interrupt| !interrupt.is_raised()).unwrap_or_else(|| {
            let fresh: &Interrupt = Box::leak(Box::default());
            ON_CTRL_C.store(ptr::from_ref(fresh).cast_mut(), Ordering::Release);
            fresh
        });
        PYTHON_HANDLER.store(displaced.sa_sigaction, Ordering::Release);
        let ours = libc::sigaction { sa_sigaction: handler_address(on_interrupt), ..displaced };
        // SAFETY: our handler only sets a flag before it does what the displaced one did.
        unsafe { libc::sigaction(libc::SIGINT, &ours, ptr::null_mut()) };
        Ok(Some(Self { interrupt, displaced }))
    }
}

impl Drop for CtrlC {
    fn drop(&mut self) {
        // SAFETY: it puts back what was there.
        unsafe { libc::sigaction(libc::SIGINT, &self.displaced, ptr::null_mut()) };
    }
}

fn on_ctrl_c() -> Option<&'static Interrupt> {
    // SAFETY: the pointer is null, or was leaked.
    unsafe { ON_CTRL_C.load(Ordering::Acquire).as_ref() }
}

extern "C" fn on_interrupt(signal: c_int) {
    let interrupt = on_ctrl_c();
    // SAFETY: `listen` stored a handler of this type before it installed this one.
    let python_handler = unsafe { mem::transmute::<usize, Handler>(PYTHON_HANDLER.load(Ordering::Acquire)) };
    // In this order, so that the exception is waiting by the time that the call fails.
    python_handler(signal);
    interrupt.inspect(|interrupt| interrupt.raise());
}

/// The public `signal` module wraps this in a conversion that takes microseconds.
pub fn python_handler(python: Python<'_>, signal: c_int) -> PyResult<Bound<'_, PyAny>> {
    static GET_HANDLER: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    GET_HANDLER.import(python, "_signal", "getsignal")?.call1((signal,))
}

pub fn raises_keyboard_interrupt(python: Python<'_>) -> PyResult<bool> {
    static DEFAULT_HANDLER: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let handler = python_handler(python, libc::SIGINT)?;
    Ok(handler.is(DEFAULT_HANDLER.import(python, "_signal", "default_int_handler")?))
}

pub fn action_of(signal: c_int) -> libc::sigaction {
    // SAFETY: zeros are a valid action, and with no new action the call only reads.
    unsafe {
        let mut action = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action);
        action
    }
}

pub fn handler_address(handler: Handler) -> libc::sighandler_t {
    handler as libc::sighandler_t
}
