//! Reads the arguments of a caller's write system calls from its memory. The caller controls every value, so none
//! is trusted.

use std::cell::OnceCell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::caller;

const MAX_BLOCKS: u64 = 4096;
/// The largest ring has 32,768 entries of 128 bytes.
const MAX_RING_BYTES: u64 = 4 << 20;
const MAX_RINGS: usize = 1024;
/// How `/proc/PID/maps` shows the offset of a ring's submission entries.
const RING_ENTRIES_OFFSET: &str = "10000000";

/// A write as the application submitted it, before the kernel turned it into FUSE requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallerWrite {
    /// `None` if an io_uring entry names a registered file instead of a descriptor.
    pub descriptor: Option<u32>,
    /// `None` is the descriptor's position.
    pub offset: Option<u64>,
    /// The `RWF_` flags.
    pub flags: i32,
    pub source: Source,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Buffer { address: u64, length: u64 },
    Vector { address: u64, count: u64 },
}

/// The start of `struct iocb`.
#[derive(Clone, Copy, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
struct ControlBlock {
    _unused: [u32; 3],
    flags: i32,
    opcode: u16,
    _priority: u16,
    descriptor: u32,
    address: u64,
    length: u64,
    offset: u64,
}

impl ControlBlock {
    const WRITE: u16 = 1;
    const WRITE_VECTOR: u16 = 8;

    fn write(self) -> Option<CallerWrite> {
        let Self { flags, descriptor, address, length, offset, .. } = self;
        let source = match self.opcode {
            Self::WRITE => Source::Buffer { address, length },
            Self::WRITE_VECTOR => Source::Vector { address, count: length },
            _ => return None,
        };
        Some(CallerWrite { descriptor: Some(descriptor), offset: Some(offset), flags, source })
    }
}

/// `struct io_uring_sqe`.
#[derive(Clone, Copy, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
struct RingEntry {
    opcode: u8,
    options: u8,
    _priority: u16,
    descriptor: u32,
    offset: u64,
    address: u64,
    length: u32,
    flags: i32,
    _unused: [u64; 4],
}

impl RingEntry {
    const WRITES: [u8; 2] = [5, 23];
    const VECTOR_WRITES: [u8; 2] = [2, 61];
    const FIXED_FILE: u8 = 1;

    fn write(self) -> Option<CallerWrite> {
        let (address, length) = (self.address, self.length.into());
        let source = match self.opcode {
            opcode if Self::WRITES.contains(&opcode) => Source::Buffer { address, length },
            opcode if Self::VECTOR_WRITES.contains(&opcode) => Source::Vector { address, count: length },
            _ => return None,
        };
        let descriptor = (self.options & Self::FIXED_FILE == 0).then_some(self.descriptor);
        let offset = Some(self.offset).filter(|&offset| offset != u64::MAX);
        Some(CallerWrite { descriptor, offset, flags: self.flags, source })
    }
}

/// The address space of the thread behind a request, read through `/proc`.
pub struct CallerMemory {
    thread: u32,
    /// Opened at the first read, which a plain `pwrite` never needs.
    memory: OnceCell<Option<File>>,
}

impl CallerMemory {
    pub fn new(thread: u32) -> Self {
        Self { thread, memory: OnceCell::new() }
    }

    fn file(&self) -> io::Result<&File> {
        let file = self.memory.get_or_init(|| File::open(format!("/proc/{}/mem", self.thread)).ok());
        file.as_ref().ok_or(io::ErrorKind::PermissionDenied.into())
    }

    /// The writes of a call to `io_submit` that has not returned.
    pub fn submitted(&self, list_address: u64, count: u64) -> io::Result<Vec<CallerWrite>> {
        let mut writes = Vec::new();
        for address in self.array::<usize>(list_address, count.min(MAX_BLOCKS))? {
            writes.extend(self.array::<ControlBlock>(address as u64, 1)?[0].write());
        }
        Ok(writes)
    }

    /// The writes in all of the process's rings, or `None` if it has mapped none. An entry stays until its place is
    /// used again, which may be long after it has ended or before it has begun.
    pub fn in_rings(&self) -> Option<Vec<CallerWrite>> {
        let maps = std::fs::read(format!("/proc/{}/maps", self.thread)).ok()?;
        let rings =
            Vec::from_iter(String::from_utf8_lossy(&maps).lines().filter_map(ring_in).take(MAX_RINGS));
        let entries = rings.iter().flat_map(|&(start, end)| {
            let count = end.saturating_sub(start).min(MAX_RING_BYTES) / size_of::<RingEntry>() as u64;
            self.array::<RingEntry>(start, count).unwrap_or_default()
        });
        let writes = entries.filter_map(RingEntry::write).take(MAX_BLOCKS as usize * 16).collect();
        (!rings.is_empty()).then_some(writes)
    }

    pub fn is_to(&self, write: &CallerWrite, inode: u64) -> bool {
        write
            .descriptor
            .is_none_or(|descriptor| caller::position_in(self.thread, descriptor, inode).is_some())
    }

    pub fn length(&self, write: &CallerWrite) -> Option<u64> {
        self.parts(write).ok()?.into_iter().try_fold(0, |sum: u64, [_, length]| sum.checked_add(length))
    }

    /// Whether the data of `write`, after its first `skipped` bytes, begins with `bytes`.
    pub fn holds(&self, write: &CallerWrite, mut skipped: u64, mut bytes: &[u8]) -> bool {
        for [address, length] in self.parts(write).unwrap_or_default() {
            let start = skipped.min(length);
            let (ours, rest) = bytes.split_at(bytes.len().min((length - start) as usize));
            if !self.array::<u8>(address.wrapping_add(start), ours.len() as u64).is_ok_and(|it| it == ours) {
                return false;
            }
            (skipped, bytes) = (skipped - start, rest);
        }
        bytes.is_empty()
    }

    /// Addresses and lengths.
    fn parts(&self, write: &CallerWrite) -> io::Result<Vec<[u64; 2]>> {
        match write.source {
            Source::Buffer { address, length } => Ok(vec![[address, length]]),
            Source::Vector { address, count } => self.array(address, count.min(libc::UIO_MAXIOV as u64)),
        }
    }

    fn array<T: Clone + FromBytes + IntoBytes>(&self, address: u64, count: u64) -> io::Result<Vec<T>> {
        let mut array = vec![T::new_zeroed(); count as usize];
        self.file()?.read_exact_at(array.as_mut_bytes(), address).map(|()| array)
    }
}

/// Where a ring's submission entries start and end, if a line of `/proc/PID/maps` is about them.
fn ring_in(line: &str) -> Option<(u64, u64)> {
    let mut fields = line.strip_suffix("anon_inode:[io_uring]")?.split(' ');
    let (start, end) = fields.next()?.split_once('-')?;
    let address = |text| u64::from_str_radix(text, 16).ok();
    address(start).zip(address(end)).filter(|_| fields.nth(1) == Some(RING_ENTRIES_OFFSET))
}
