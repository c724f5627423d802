//! The `write` of the package's files, which Python code could not do: a signal handler can run between any two of its steps.
//!
//! A handler that wrote would find the old position. One that raised afterwards would make a buffer around the file store
//! its bytes again. One that raised before would lose the bytes of a text file or a codec, which forget what they pass on.
//! So no Python code runs from the lookup of `write` until its return, except where a failure is counted as a gap.

use pyo3::intern;
use pyo3::prelude::*;

use crate::call::instantiated;
use crate::handle::Handle;

/// Gives the attribute `write`. A forked child calls its parent's copy of this, so it uses no static.
#[pyfunction]
pub fn bind_write<'py>(stream: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    stream.call_method1("_bind_write", (stream,))
}

/// `File.write`: writes at the file's position, or appends, and moves that position past the bytes.
#[pyfunction]
pub fn write(file: &Bound<'_, PyAny>, data: &Bound<'_, PyAny>) -> PyResult<usize> {
    let python = file.py();
    let position = intern!(python, "_position");
    let write_locked = || -> PyResult<usize> {
        let (handle, data, appends): (Bound<'_, Handle>, Bound<'_, PyAny>, bool) =
            file.call_method1(intern!(python, "_prepare_write"), (data,))?.extract()?;
        file.setattr(intern!(python, "_has_changed"), true)?;
        let (offset, length) = if appends {
            handle.get().append(python, &data)?
        } else {
            let offset = file.getattr(position)?.extract()?;
            (offset, handle.get().write(python, offset, &data)?)
        };
        file.setattr(position, offset + length as u64)?;
        Ok(length)
    };
    let outcome = file.call_method0(intern!(python, "_lock")).and_then(|lock| {
        lock.call_method0(intern!(python, "acquire"))?;
        let outcome = write_locked();
        lock.call_method0(intern!(python, "release"))?;
        outcome
    });
    count_gap(file, data, outcome)
}

/// `Compressed.write`.
#[pyfunction]
pub fn compress<'py>(stream: &Bound<'py, PyAny>, data: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let python = stream.py();
    let outcome = stream.getattr(intern!(python, "_codec"))?.call_method1(intern!(python, "write"), (data,));
    count_gap(stream, data, outcome)
}

fn count_gap<T>(stream: &Bound<'_, PyAny>, data: &Bound<'_, PyAny>, outcome: PyResult<T>) -> PyResult<T> {
    let python = stream.py();
    let outcome = outcome.map_err(|error| instantiated(python, error));
    if let Err(error) = &outcome {
        // It is counted first, because a further signal can end the Python code that finds it harmless.
        stream
            .getattr(intern!(python, "_gaps"))?
            .call_method1(intern!(python, "append"), (python.None(),))?;
        stream.call_method1(intern!(python, "_excuse_gap"), (error.value(python), data))?;
    }
    outcome
}
