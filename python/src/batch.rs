//! Reads of many ranges at once. The bytes go from the sockets into Python's own memory, and are checked
//! there.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::{ptr, slice, thread};

use catena_client::{Error, Interrupt, Result};
use catena_types::{Buffer, CHUNK_BYTES, Moment};
use parking_lot::Mutex;
use pyo3::buffer::PyUntypedBuffer;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyInt};
use pyo3::{IntoPyObjectExt, ffi};
use rustix::io::Errno;

use crate::call::{detached, os_error};
use crate::handle::Handle;
use crate::mappings::{Mappings, is_on_heap};

/// A longer range is shared between threads. It is cut only between chunks, so each chunk's part stays
/// atomic.
const MAX_PART_BYTES: usize = 16 << 20;
/// Little of a batch this large is still in the processor's cache when the call returns.
const LARGE_BATCH_BYTES: usize = 32 << 20;

/// A contiguous buffer, which its owner can neither move nor free while this lives.
pub struct Memory(PyUntypedBuffer);

impl Memory {
    pub fn of(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        let buffer = PyUntypedBuffer::get(object)?;
        if !buffer.is_c_contiguous() {
            return Err(PyValueError::new_err("the buffer is not contiguous"));
        }
        Ok(Self(buffer))
    }

    pub fn bytes(&self) -> &[u8] {
        if self.0.len_bytes() == 0 {
            return &[];
        }
        // SAFETY: the buffer is exported and contiguous. As for `os.write`, the caller leaves it alone meanwhile.
        unsafe { slice::from_raw_parts(self.0.buf_ptr().cast(), self.0.len_bytes()) }
    }
}

/// Where one range goes.
enum Target<'py> {
    Given(Memory),
    /// Made here, and not yet seen by anybody else.
    New(Bound<'py, PyBytes>, usize),
}

impl<'py> Target<'py> {
    fn of(object: &Bound<'py, PyAny>) -> PyResult<Self> {
        if object.is_instance_of::<PyInt>() {
            let length: usize = object.extract()?;
            // SAFETY: a null source asks for a `bytes` that is yet to be filled, and the result is ours.
            let bytes = unsafe {
                let bytes = ffi::PyBytes_FromStringAndSize(ptr::null(), length.try_into()?);
                Bound::from_owned_ptr_or_err(object.py(), bytes)?.cast_into_unchecked()
            };
            return Ok(Self::New(bytes, length));
        }
        let memory = Memory::of(object)?;
        if memory.0.readonly() {
            return Err(PyTypeError::new_err("cannot read into a buffer that is read-only"));
        }
        Ok(Self::Given(memory))
    }

    fn span(&self) -> Range<*mut u8> {
        let (start, length): (*mut u8, _) = match self {
            Self::Given(memory) => (memory.0.buf_ptr().cast(), memory.0.len_bytes()),
            // SAFETY: the object is a `bytes`.
            Self::New(bytes, length) => (unsafe { ffi::PyBytes_AsString(bytes.as_ptr()) }.cast(), *length),
        };
        start..start.wrapping_add(length)
    }

    fn finish(self, python: Python<'py>, filled: usize) -> PyResult<Bound<'py, PyAny>> {
        match self {
            Self::Given(_) => filled.into_bound_py_any(python),
            Self::New(bytes, length) if filled == length => Ok(bytes.into_any()),
            Self::New(bytes, _) => Ok(PyBytes::new(python, &bytes.as_bytes()[..filled]).into_any()),
        }
    }
}

struct Part<'a> {
    request: usize,
    file: &'a Handle,
    offset: u64,
    into: &'a mut [u8],
    filled: usize,
}

/// Each request is a file, an offset, and either a buffer or a length. For a buffer the answer is the number
/// of bytes read, and for a length the bytes.
#[pyfunction]
pub fn read<'py>(
    python: Python<'py>,
    requests: Vec<(Bound<'py, Handle>, u64, Bound<'py, PyAny>)>,
    threads: usize,
) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let targets: Vec<_> =
        requests.iter().map(|(_, _, target)| Target::of(target)).collect::<PyResult<_>>()?;
    let spans: Vec<_> = targets.iter().map(Target::span).collect();
    check_apart(&spans)?;
    let mut parts = Vec::with_capacity(requests.len());
    // Each is a request whose buffer maps the file that it reads, what is filled in its place, and that buffer.
    let (mut mappings, mut copies) = (Mappings::default(), Vec::new());
    for (request, ((file, offset, target), span)) in requests.iter().zip(spans).enumerate() {
        if !span.is_empty() {
            // SAFETY: `targets` keeps the memory, which is writable and overlaps no other. As for `os.readv`,
            // the caller leaves it alone meanwhile.
            let into = unsafe { slice::from_raw_parts_mut(span.start, span.end.addr() - span.start.addr()) };
            let is_own = matches!(targets[request], Target::New(..)) || is_on_heap(target).unwrap_or(false);
            if !is_own && mappings.may_map(&span, file.get().inode()) {
                copies.push((request, Buffer::new(into.len()), into));
            } else {
                cut(Part { request, file: file.get(), offset: *offset, into, filled: 0 }, &mut parts);
            }
        }
    }
    for (request, copy, _) in &mut copies {
        let (file, offset, _) = &requests[*request];
        cut(Part { request: *request, file: file.get(), offset: *offset, into: copy, filled: 0 }, &mut parts);
    }
    let is_large = parts.iter().map(|part| part.into.len()).sum::<usize>() >= LARGE_BATCH_BYTES;
    let fill = |part: &mut Part<'_>| {
        part.file.read(part.offset, part.into, is_large).map(|filled| part.filled = filled)
    };
    detached(python, |interrupt| {
        let began = Moment::now();
        let outcome =
            in_parallel(&mut parts, threads, interrupt, fill).and_then(|()| confirm_ends(&mut parts, fill));
        for of_backend in parts.chunk_by(|one, next| Arc::ptr_eq(&one.file.backend, &next.file.backend)) {
            of_backend[0].file.backend.note_if_outdated(began);
        }
        outcome
    })?
    .map_err(|(index, error)| os_error(&error, &parts[index].file.path))?;
    let filled = add_up(&parts, requests.len());
    for (request, copy, into) in copies {
        let length = filled[request];
        // The page faults wait for the mount.
        python.detach(|| into[..length].copy_from_slice(&copy[..length]));
    }
    targets.into_iter().zip(filled).map(|(target, filled)| target.finish(python, filled)).collect()
}

/// Checksums are verified in place, so two reads into one place would take each other for corruption.
fn check_apart(spans: &[Range<*mut u8>]) -> PyResult<()> {
    let mut spans: Vec<_> = spans.iter().filter(|span| !span.is_empty()).collect();
    spans.sort_unstable_by_key(|span| span.start);
    if spans.windows(2).any(|pair| pair[0].end > pair[1].start) {
        return Err(PyValueError::new_err("two buffers of one batch overlap"));
    }
    Ok(())
}

fn cut<'a>(mut rest: Part<'a>, parts: &mut Vec<Part<'a>>) {
    while rest.into.len() > MAX_PART_BYTES {
        let length = MAX_PART_BYTES - (rest.offset % u64::from(CHUNK_BYTES)) as usize;
        let into = rest.into.split_off_mut(..length).expect("it is longer");
        parts.push(Part { into, ..rest });
        rest.offset = rest.offset.saturating_add(length as u64);
    }
    parts.push(rest);
}

/// An empty part shows only that the file ended somewhere before it. If the part before it is full, the file may have grown
/// in between, so the empty part is read again.
fn confirm_ends<'a>(
    parts: &mut [Part<'a>],
    fill: impl Fn(&mut Part<'a>) -> Result<()>,
) -> Result<(), (usize, Error)> {
    for index in 1..parts.len() {
        let [before, part] = &mut parts[index - 1..=index] else { unreachable!() };
        if part.request == before.request && before.filled == before.into.len() && part.filled == 0 {
            fill(part).map_err(|error| (index, error))?;
        }
    }
    Ok(())
}

/// A range ends with its first short part, even if the file has grown in time for a later one.
fn add_up(parts: &[Part<'_>], requests: usize) -> Vec<usize> {
    let mut filled = vec![0; requests];
    for part in parts.iter().rev() {
        let later = if part.filled == part.into.len() { filled[part.request] } else { 0 };
        filled[part.request] = part.filled + later;
    }
    filled
}

/// Starts the items in order, on this thread and as many others as can be had, until one fails.
pub fn in_parallel<T: Send>(
    items: &mut [T],
    threads: usize,
    interrupt: &Interrupt,
    work: impl Fn(&mut T) -> Result<()> + Sync,
) -> Result<(), (usize, Error)> {
    let helpers = threads.min(items.len()).saturating_sub(1);
    let (queue, failure) = (Mutex::new(items.iter_mut().enumerate()), OnceLock::new());
    let next = || queue.lock().next().filter(|_| failure.get().is_none());
    let drain = || {
        while let Some((index, item)) = next() {
            if let Err(error) = if interrupt.is_raised() { Err(Errno::INTR.into()) } else { work(item) } {
                failure.get_or_init(|| (index, error));
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..helpers {
            let _ = catena_wire::without_signals(|| {
                thread::Builder::new().name("batch".into()).spawn_scoped(scope, || interrupt.guard(drain))
            });
        }
        drain();
    });
    failure.into_inner().map_or(Ok(()), Err)
}
