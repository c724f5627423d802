//! Reads the arguments of a caller's system calls from its memory. The caller controls every value, so none
//! is trusted.

use std::cell::OnceCell;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::io::Errno;
use rustix::param::page_size;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::DeviceNumber;
use super::budgets::Budget;
use super::caller::{self, SystemCall};
use super::compat::Width;
use super::inspections::open_proc;
use super::segments::Segments;

const MAX_BLOCKS: u64 = 4096;
/// The largest ring has 32,768 entries of 128 bytes.
const MAX_RING_BYTES: u64 = 4 << 20;
const MAX_RINGS: usize = 1024;
/// A longer line of `/proc/PID/maps` loses the end of its path.
const MAX_LINE_BYTES: u64 = 16 << 10;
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
    Vector { address: u64, count: u64, width: Width },
}

/// The arguments of `io_submit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Submission {
    pub list_address: u64,
    pub count: u64,
    pub width: Width,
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
    const READ: u16 = 0;
    const WRITE: u16 = 1;
    const READ_VECTOR: u16 = 7;
    const WRITE_VECTOR: u16 = 8;

    fn transfer(self, is_write: bool, width: Width) -> Option<CallerWrite> {
        let Self { flags, descriptor, address, length, offset, .. } = self;
        let source = match (self.opcode, is_write) {
            (Self::READ, false) | (Self::WRITE, true) => Source::Buffer { address, length },
            (Self::READ_VECTOR, false) | (Self::WRITE_VECTOR, true) => {
                Source::Vector { address, count: length, width }
            }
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
            opcode if Self::VECTOR_WRITES.contains(&opcode) => {
                Source::Vector { address, count: length, width: Width::Bits64 }
            }
            _ => return None,
        };
        let descriptor = (self.options & Self::FIXED_FILE == 0).then_some(self.descriptor);
        let offset = Some(self.offset).filter(|&offset| offset != u64::MAX);
        Some(CallerWrite { descriptor, offset, flags: self.flags, source })
    }
}

/// The part of a read's buffer that lies in shared mappings of this mount's files.
pub struct MappedBuffer {
    /// Inodes, and the bytes of each.
    pub parts: Vec<(u64, Range<u64>)>,
    /// The caller's page tables have all its pages, as they had when the pages were pinned.
    pub is_present: bool,
}

impl MappedBuffer {
    pub fn overlaps(&self, inode: u64, bytes: &Range<u64>) -> bool {
        self.parts.iter().any(|(its, part)| *its == inode && part.start < bytes.end && bytes.start < part.end)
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
        let file = self.memory.get_or_init(|| open_proc(self.thread, "mem").ok());
        file.as_ref().ok_or(io::ErrorKind::PermissionDenied.into())
    }

    /// The writes, or else the reads, of a call to `io_submit` that has not returned.
    pub fn submitted(&self, call: Submission, is_write: bool) -> io::Result<Vec<CallerWrite>> {
        let mut writes = Vec::new();
        for address in self.words(call.list_address, call.count.min(MAX_BLOCKS), call.width)? {
            writes.extend(self.array::<ControlBlock>(address, 1)?[0].transfer(is_write, call.width));
        }
        Ok(writes)
    }

    /// The writes in all of the process's rings, or `None` if it has mapped none. An entry stays until its place is
    /// used again, which may be long after it has ended or before it has begun.
    pub fn in_rings(&self) -> Option<Vec<CallerWrite>> {
        let mut rings = Vec::new();
        self.any_mapping(|line| {
            rings.extend(ring_in(line));
            rings.len() == MAX_RINGS
        })?;
        let entries = rings.iter().flat_map(|&(start, end)| {
            let count = end.saturating_sub(start).min(MAX_RING_BYTES) / size_of::<RingEntry>() as u64;
            self.array::<RingEntry>(start, count).unwrap_or_default()
        });
        let writes = entries.filter_map(RingEntry::write).take(MAX_BLOCKS as usize * 16).collect();
        (!rings.is_empty()).then_some(writes)
    }

    /// Whether the process has mapped a ring, of io_uring or of `io_setup`, or is exiting and has no mappings left.
    pub fn may_have_asynchronous_writes(&self) -> bool {
        self.may_map(|line| is_aio_ring(line) || ring_in(line).is_some())
    }

    /// The same, for `io_setup` alone.
    pub fn may_use_io_submit(&self) -> bool {
        self.may_map(is_aio_ring)
    }

    fn may_map(&self, is_wanted: impl Fn(&str) -> bool) -> bool {
        self.any_mapping(is_wanted).unwrap_or(true)
    }

    /// Offers each line of `/proc/PID/maps`, until one is wanted. `None` if that cannot be done.
    fn any_mapping(&self, is_wanted: impl FnMut(&str) -> bool) -> Option<bool> {
        self.any_mapping_within(&Budget::unlimited(), is_wanted).ok()
    }

    /// `ESRCH` means that the thread has ended, and shows no line. Each line has a path of any length, so a caller can make the
    /// file larger than the host's memory.
    fn any_mapping_within(
        &self,
        budget: &Budget,
        mut is_wanted: impl FnMut(&str) -> bool,
    ) -> io::Result<bool> {
        let mut maps = BufReader::new(open_proc(self.thread, "maps")?);
        let (mut line, mut outcome) = (Vec::new(), None);
        while outcome != Some(true) && maps.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? > 0 {
            let skipped = if line.pop() == Some(b'\n') { 0 } else { maps.skip_until(b'\n')? };
            budget.spend(line.len() + skipped)?;
            outcome = Some(is_wanted(&String::from_utf8_lossy(&line)));
            line.clear();
        }
        outcome.ok_or(Errno::SRCH.into())
    }

    /// Offers each mapping of a file, until one is wanted.
    pub fn maps_file(
        &self,
        budget: &Budget,
        mut is_wanted: impl FnMut(&MappedFile) -> bool,
    ) -> io::Result<bool> {
        self.any_mapping_within(budget, |line| MappedFile::in_line(line).is_some_and(|it| is_wanted(&it)))
    }

    /// Whether the mapping can store to its file, now or after `mprotect`. `maps` also calls it shared if the file was opened only for
    /// reading.
    pub fn can_store_to(&self, mapping: &MappedFile) -> bool {
        let Range { start, end } = mapping.addresses;
        let link = || std::fs::symlink_metadata(format!("/proc/{}/map_files/{start:x}-{end:x}", self.thread));
        mapping.is_shared && !link().is_ok_and(|link| link.mode() & libc::S_IWUSR == 0)
    }

    /// The buffers of a call.
    pub fn segments(&self, source: Source) -> io::Result<Segments> {
        self.parts(source).map(|parts| Segments::new(self.thread, parts))
    }

    pub fn is_to(&self, write: &CallerWrite, inode: u64) -> bool {
        write
            .descriptor
            .is_none_or(|descriptor| caller::position_in(self.thread, descriptor, inode).is_some())
    }

    pub fn length(&self, write: &CallerWrite) -> Option<u64> {
        self.parts(write.source)
            .ok()?
            .into_iter()
            .try_fold(0, |sum: u64, [_, length]| sum.checked_add(length))
    }

    /// Whether the data of `write`, after its first `skipped` bytes, begins with `bytes`.
    pub fn holds(&self, write: &CallerWrite, mut skipped: u64, mut bytes: &[u8]) -> bool {
        for [address, length] in self.parts(write.source).unwrap_or_default() {
            let start = skipped.min(length);
            let (ours, rest) = bytes.split_at(bytes.len().min((length - start) as usize));
            if !self.array::<u8>(address.wrapping_add(start), ours.len() as u64).is_ok_and(|it| it == ours) {
                return false;
            }
            (skipped, bytes) = (skipped - start, rest);
        }
        bytes.is_empty()
    }

    /// For a request to read `bytes` of `inode`. `None` if no part of its buffer is mapped, or the thread is not seen to
    /// wait for it.
    pub fn mapped_buffer(&self, inode: u64, bytes: Range<u64>) -> Option<MappedBuffer> {
        let thread = self.thread;
        let SystemCall::Read { descriptor, offset, buffer } = caller::system_call(thread)? else {
            return None;
        };
        let position = caller::position_in(thread, descriptor, inode)?;
        let (mut skipped, mut wanted) =
            (bytes.start.checked_sub(offset.unwrap_or(position))?, bytes.end - bytes.start);
        let path = format!("/proc/{thread}/fd/{descriptor}");
        let file = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).ok()?;
        let device = DeviceNumber(file.stx_dev_major, file.stx_dev_minor);
        let mut filled = Vec::new();
        for [address, length] in self.parts(buffer).ok()? {
            let (start, used) =
                (address.checked_add(skipped.min(length))?, length.saturating_sub(skipped).min(wanted));
            (skipped, wanted) = (skipped.saturating_sub(length), wanted - used);
            filled.push(start..start.checked_add(used)?);
        }
        let mut found = MappedBuffer { parts: Vec::new(), is_present: true };
        self.any_mapping(|line| {
            let shared = MappedFile::in_line(line).filter(|it| it.is_shared && it.device == device);
            let Some(MappedFile { addresses: mapping, offset, inode, .. }) = shared else { return false };
            for part in &filled {
                let common = part.start.max(mapping.start)..part.end.min(mapping.end);
                if !common.is_empty() {
                    let in_file = |address: u64| offset.saturating_add(address - mapping.start);
                    found.parts.push((inode, in_file(common.start)..in_file(common.end)));
                    found.is_present &= self.is_present(common).unwrap_or(true);
                }
            }
            false
        })?;
        (!found.parts.is_empty()).then_some(found)
    }

    /// Whether a read of this thread's could have its buffer in a mapping of `inode`, and [`Self::mapped_buffer`] not find it.
    pub fn may_fill_unseen(&self, inode: u64) -> Option<bool> {
        if matches!(caller::system_call(self.thread), Some(SystemCall::Read { .. })) {
            return Some(false);
        }
        let inode = inode.to_string();
        self.any_mapping(|line| line.split(' ').nth(4) == Some(&inode))
    }

    /// The path at `address`, without its closing zero.
    pub fn path(&self, address: u64) -> Option<Vec<u8>> {
        let mut path = vec![0; libc::PATH_MAX as usize];
        // The read is short if the memory ends.
        let length = self.file().ok()?.read_at(&mut path, address).ok()?;
        path.truncate(path[..length].iter().position(|&byte| byte == 0)?);
        Some(path)
    }

    fn is_present(&self, addresses: Range<u64>) -> io::Result<bool> {
        let pages = addresses.start / page_size() as u64..addresses.end.div_ceil(page_size() as u64);
        let mut entries = vec![0u64; (pages.end - pages.start) as usize];
        let table = File::open(format!("/proc/{}/pagemap", self.thread))?;
        table.read_exact_at(entries.as_mut_bytes(), pages.start * size_of::<u64>() as u64)?;
        Ok(entries.iter().all(|entry| entry >> 63 == 1))
    }

    /// Addresses and lengths.
    fn parts(&self, source: Source) -> io::Result<Vec<[u64; 2]>> {
        match source {
            Source::Buffer { address, length } => Ok(vec![[address, length]]),
            Source::Vector { address, count, width } => {
                let words = self.words(address, 2 * count.min(libc::UIO_MAXIOV as u64), width)?;
                Ok(words.as_chunks().0.to_vec())
            }
        }
    }

    fn words(&self, address: u64, count: u64, width: Width) -> io::Result<Vec<u64>> {
        match width {
            Width::Bits32 => Ok(self.array::<u32>(address, count)?.into_iter().map(u64::from).collect()),
            Width::Bits64 => self.array(address, count),
        }
    }

    pub fn array<T: Clone + FromBytes + IntoBytes>(&self, address: u64, count: u64) -> io::Result<Vec<T>> {
        let mut array = vec![T::new_zeroed(); count as usize];
        self.file()?.read_exact_at(array.as_mut_bytes(), address).map(|()| array)
    }
}

/// A line of `/proc/PID/maps` that is about a file.
pub struct MappedFile {
    addresses: Range<u64>,
    is_shared: bool,
    offset: u64,
    pub device: DeviceNumber,
    pub inode: u64,
}

impl MappedFile {
    fn in_line(line: &str) -> Option<Self> {
        let (mut words, hex) = (line.split(' '), |text| u64::from_str_radix(text, 16).ok());
        let ((start, end), rights, offset) = (words.next()?.split_once('-')?, words.next()?, words.next()?);
        let (major, minor) = words.next()?.split_once(':')?;
        Some(Self {
            inode: words.next()?.parse().ok().filter(|&inode| inode != 0)?,
            addresses: hex(start)?..hex(end)?,
            is_shared: rights.ends_with('s'),
            offset: hex(offset)?,
            device: DeviceNumber(hex(major)? as u32, hex(minor)? as u32),
        })
    }
}

fn is_aio_ring(line: &str) -> bool {
    line.ends_with("/[aio] (deleted)")
}

/// Where a ring's submission entries start and end, if a line of `/proc/PID/maps` is about them.
fn ring_in(line: &str) -> Option<(u64, u64)> {
    let mut fields = line.strip_suffix("anon_inode:[io_uring]")?.split(' ');
    let (start, end) = fields.next()?.split_once('-')?;
    let address = |text| u64::from_str_radix(text, 16).ok();
    address(start).zip(address(end)).filter(|_| fields.nth(1) == Some(RING_ENTRIES_OFFSET))
}
