//! `catena._native`: the client library, for the Python package around it.
//!
//! ```text
//! session, handle, batch ─▶ call ─▶ paths ─▶ identity
//!                                      └───▶ backend ─▶ catena-client
//! ```
//!
//! Each call runs on the caller's thread, without the interpreter's lock. `paths` and `identity` do what the
//! kernel does for a mount. `process` deals with fork and exit, and `sigterm` with that signal.

mod backend;
mod batch;
mod call;
mod handle;
mod identity;
mod mappings;
mod paths;
mod process;
mod session;
mod sigterm;
mod status;
mod stuck_sigterm;
mod writing;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::batch::read;
    #[pymodule_export]
    use crate::handle::Handle;
    #[pymodule_export]
    use crate::process::{is_inherited, leave};
    #[pymodule_export]
    use crate::session::{Session, serve_proxy};
    #[pymodule_export]
    use crate::sigterm::set_python_handler;
    #[pymodule_export]
    use crate::writing::{bind_write, compress, write};

    #[pymodule_init]
    fn start(python: pyo3::Python<'_>) -> pyo3::PyResult<()> {
        catena_wire::leave_signals_to_the_program();
        crate::sigterm::note_python_handler(python)?;
        crate::process::watch_for_fork();
        crate::process::watch_for_finalisation(python);
        // Its imports would fail if their first use were a finaliser's, at exit.
        crate::call::raises_keyboard_interrupt(python).map(drop)
    }
}
