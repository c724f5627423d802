//! Finds buffers that are mappings of a file. A store to one can change the file, so a read of that file must not
//! store there until it has all its bytes.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyByteArray, PyMemoryView};

const MAPS: &str = "/proc/self/maps";

/// Whether a `bytearray`, a `BytesIO` or a numpy array has allocated this memory, which saves asking the kernel.
pub fn is_on_heap(object: &Bound<'_, PyAny>) -> PyResult<bool> {
    let python = object.py();
    if object.is_instance_of::<PyByteArray>() {
        Ok(true)
    } else if object.is_instance_of::<PyMemoryView>() {
        is_on_heap(&object.getattr(intern!(python, "obj"))?)
    } else if object.get_type().name()? == "ndarray" {
        let flags = object.getattr(intern!(python, "flags"))?;
        Ok(flags.getattr(intern!(python, "owndata"))?.is_truthy()?
            || is_on_heap(&object.getattr(intern!(python, "base"))?)?)
    } else {
        Ok(object.get_type().name()? == "_BytesIOBuffer")
    }
}

/// This process's mappings, as far as one batch asks about them.
#[derive(Default)]
pub struct Mappings {
    maps: Option<File>,
    /// The addresses and the inode of each. Listed only if the kernel answers no queries, as before Linux 6.11.
    listed: Option<Vec<(Range<u64>, u64)>>,
}

impl Mappings {
    /// A mount shows the cluster's inode numbers. A match in another file system only costs a copy.
    pub fn may_map(&mut self, span: &Range<*mut u8>, inode: u64) -> bool {
        self.maps(span.start.addr() as u64..span.end.addr() as u64, inode).unwrap_or(true)
    }

    fn maps(&mut self, span: Range<u64>, inode: u64) -> io::Result<bool> {
        if self.listed.is_none() {
            let maps = match &mut self.maps {
                Some(maps) => maps,
                none => none.insert(File::open(MAPS)?),
            };
            if let Ok(answer) = query(maps, span.clone(), inode) {
                return Ok(answer);
            }
            self.listed = Some(String::from_utf8_lossy(&fs::read(MAPS)?).lines().filter_map(parse).collect());
        }
        let mut listed = self.listed.iter().flatten();
        Ok(listed.any(|(range, mapped)| *mapped == inode && range.start < span.end && span.start < range.end))
    }
}

/// The kernel's `struct procmap_query`.
#[derive(Default)]
#[repr(C)]
struct Query {
    size: u64,
    _flags: u64,
    address: u64,
    _start: u64,
    end: u64,
    _details: [u64; 3],
    inode: u64,
    _device_and_names: [u64; 4],
}

fn query(maps: &File, mut span: Range<u64>, inode: u64) -> io::Result<bool> {
    const PROCMAP_QUERY: u32 = 0xc068_6611;
    while !span.is_empty() {
        let size = size_of::<Query>() as u64;
        let mut query = Query { size, address: span.start, ..Query::default() };
        // SAFETY: the kernel writes only within `query`, which asks for no names.
        if unsafe { libc::ioctl(maps.as_raw_fd(), PROCMAP_QUERY as _, &raw mut query) } != 0 {
            return Err(io::Error::last_os_error());
        }
        if query.inode == inode {
            return Ok(true);
        }
        span.start = query.end;
    }
    Ok(false)
}

/// A line is `START-END PERMISSIONS OFFSET DEVICE INODE PATH`.
fn parse(line: &str) -> Option<(Range<u64>, u64)> {
    let mut fields = line.split_ascii_whitespace();
    let (start, end) = fields.next()?.split_once('-')?;
    let range = u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?;
    Some((range, fields.nth(3)?.parse().ok()?))
}
