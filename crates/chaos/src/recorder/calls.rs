//! The system calls, each logged with what it sent and what came back.

use std::os::fd::{BorrowedFd, IntoRawFd, RawFd};

use rustix::fs::{self, FileType, FlockOperation, OFlags};
use rustix::io::{self, Errno};

use super::{Begun, Outcome, Recorder};
use crate::history::{Access, Flush, Kind, Mode, Reply, Request, Stamp};
use crate::pattern::LONGEST_RECORD;

const PAGE: usize = 4096;
const PERMISSIONS: fs::Mode = fs::Mode::RWXU;

/// Closed, on the record, when it is dropped.
pub struct File<'a> {
    recorder: &'a Recorder,
    mount: u16,
    path: String,
    handle: u64,
    descriptor: RawFd,
    closed: bool,
}

#[derive(Clone, Copy)]
pub enum LockStyle {
    Flock,
    Fcntl,
}

impl Recorder {
    pub fn open(&self, mount: u16, path: &str, mode: Mode) -> Outcome<File<'_>> {
        let begun = self.begin(mount, path, None, Request::Open(mode));
        let (handle, mut descriptor) = (begun.id, -1);
        begun.perform(|| {
            descriptor = fs::open(self.place(mount, path), flags(mode), PERMISSIONS)?.into_raw_fd();
            Ok(())
        })?;
        Ok(File { recorder: self, mount, path: path.into(), handle, descriptor, closed: false })
    }

    pub fn stat(&self, mount: u16, path: &str) -> Outcome<Reply> {
        let call = || unless(Errno::NOENT, fs::lstat(self.place(mount, path)));
        self.begin(mount, path, None, Request::Stat).make(call, |stat| stat.map_or(Reply::Absent, found))
    }

    pub fn list(&self, mount: u16, path: &str) -> Outcome<Reply> {
        let call = || {
            let directory = fs::open(self.place(mount, path), OFlags::DIRECTORY, PERMISSIONS)?;
            let names = fs::Dir::new(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into()));
            names.collect::<io::Result<Vec<String>>>()
        };
        self.begin(mount, path, None, Request::List).make(call, Reply::Names)
    }

    pub fn make(&self, mount: u16, path: &str, kind: Kind) -> Outcome<Reply> {
        let place = self.place(mount, path);
        let make = || match kind {
            Kind::File => {
                fs::open(&place, OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY, PERMISSIONS).map(drop)
            }
            Kind::Directory => fs::mkdir(&place, PERMISSIONS),
            Kind::Symlink => fs::symlink("nowhere", &place),
        };
        self.begin(mount, path, None, Request::Make(kind)).make(|| unless(Errno::EXIST, make()), won)
    }

    pub fn remove(&self, mount: u16, path: &str, kind: Kind) -> Outcome {
        let place = self.place(mount, path);
        let call = || if kind == Kind::Directory { fs::rmdir(place) } else { fs::unlink(place) };
        self.begin(mount, path, None, Request::Remove(kind)).perform(call)
    }

    pub fn link(&self, mount: u16, path: &str, to: &str) -> Outcome {
        let begun = self.begin(mount, path, None, Request::Link { to: to.into() });
        begun.perform(|| fs::link(self.place(mount, path), self.place(mount, to)))
    }

    pub fn rename(&self, mount: u16, path: &str, to: &str) -> Outcome {
        let begun = self.begin(mount, path, None, Request::Rename { to: to.into() });
        begun.perform(|| fs::rename(self.place(mount, path), self.place(mount, to)))
    }
}

impl File<'_> {
    pub fn write(&self, offset: u64, length: u64, stamp: Stamp) -> Outcome {
        let mut buffer = Buffer::new(length, stamp);
        self.recorder.pattern().fill(buffer.bytes(), offset, stamp);
        let begun = self.begin(Request::Write { offset, length, stamp });
        begun.make(|| io::pwrite(self.borrow(), buffer.bytes(), offset), written(length)).map(drop)
    }

    pub fn append(&self, length: u64) -> Outcome {
        let stamp = self.recorder.stamp();
        let mut buffer = Buffer::new(length, stamp);
        self.recorder.pattern().fill_record(buffer.bytes(), stamp);
        let begun = self.begin(Request::Append { length, stamp });
        begun.make(|| io::write(self.borrow(), buffer.bytes()), written(length)).map(drop)
    }

    pub fn read(&self, offset: u64, length: u64) -> Outcome<Reply> {
        self.fetch(Request::Read { offset, length }, offset, length, |bytes| {
            Reply::Runs(self.recorder.pattern().runs(bytes, offset))
        })
    }

    pub fn compare(&self, offset: u64, length: u64, stamp: Stamp) -> Outcome<Reply> {
        self.fetch(Request::Compare { offset, length, stamp }, offset, length, |bytes| Reply::Matched {
            right: self.recorder.pattern().matched(bytes, offset, stamp) as u64,
            read: bytes.len() as u64,
        })
    }

    pub fn scan(&self, offset: u64) -> Outcome<Reply> {
        self.fetch(Request::Scan { offset }, offset, LONGEST_RECORD, |bytes| {
            let (records, rest) =
                self.recorder.pattern().records(bytes, bytes.len() < LONGEST_RECORD as usize);
            Reply::Records(records, rest)
        })
    }

    pub fn stat(&self) -> Outcome<Reply> {
        self.begin(Request::Stat).make(|| fs::fstat(self.borrow()), found)
    }

    pub fn truncate(&self, size: u64) -> Outcome {
        self.begin(Request::Truncate { size }).perform(|| fs::ftruncate(self.borrow(), size))
    }

    pub fn sync(&self, data_only: bool) -> Outcome {
        let call = || if data_only { fs::fdatasync(self.borrow()) } else { fs::fsync(self.borrow()) };
        self.begin(Request::Sync { data_only }).perform(call)
    }

    pub fn lock(&self, style: LockStyle, shared: bool, wait: bool) -> Outcome<Reply> {
        let operation = match (shared, wait) {
            (true, true) => FlockOperation::LockShared,
            (true, false) => FlockOperation::NonBlockingLockShared,
            (false, true) => FlockOperation::LockExclusive,
            (false, false) => FlockOperation::NonBlockingLockExclusive,
        };
        let call = || match self.set_lock(style, operation) {
            Err(Errno::AGAIN | Errno::ACCESS) if !wait => Ok(None),
            result => result.map(Some),
        };
        self.begin(Request::Lock { shared, wait }).make(call, won)
    }

    pub fn unlock(&self, style: LockStyle) -> Outcome {
        self.begin(Request::Unlock).perform(|| self.set_lock(style, FlockOperation::Unlock))
    }

    pub fn close(mut self) -> Outcome {
        self.release()
    }

    fn release(&mut self) -> Outcome {
        self.closed = true;
        self.begin(Request::Close).perform(|| {
            // SAFETY: this file owns the descriptor, and `closed` keeps it from being used again.
            match unsafe { libc::close(self.descriptor) } {
                0 => Ok(()),
                _ => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)),
            }
        })
    }

    fn set_lock(&self, style: LockStyle, operation: FlockOperation) -> io::Result<()> {
        match style {
            LockStyle::Flock => fs::flock(self.borrow(), operation),
            LockStyle::Fcntl => fs::fcntl_lock(self.borrow(), operation),
        }
    }

    fn fetch(
        &self,
        request: Request,
        offset: u64,
        length: u64,
        describe: impl FnOnce(&[u8]) -> Reply,
    ) -> Outcome<Reply> {
        let mut buffer = Buffer::new(length, self.recorder.stamp());
        let call = || io::pread(self.borrow(), buffer.bytes(), offset).map(|count| (buffer, count));
        self.begin(request).make(call, |(mut buffer, count)| describe(&buffer.bytes()[..count]))
    }

    fn begin(&self, request: Request) -> Begun<'_> {
        self.recorder.begin(self.mount, &self.path, Some(self.handle), request)
    }

    fn borrow(&self) -> BorrowedFd<'_> {
        // SAFETY: the descriptor stays open until this file is closed or dropped, which ends the borrow.
        unsafe { BorrowedFd::borrow_raw(self.descriptor) }
    }
}

impl Drop for File<'_> {
    fn drop(&mut self) {
        if !self.closed {
            // The log has the answer.
            let _ = self.release();
        }
    }
}

/// Starts on a page boundary, or, every other time or so, anywhere. Until it is filled it holds bytes that are
/// neither zeros nor any write's.
struct Buffer {
    space: Vec<u8>,
    start: usize,
    length: usize,
}

impl Buffer {
    fn new(length: u64, seed: u64) -> Self {
        let space = vec![0xa5; length as usize + 2 * PAGE];
        let skew = (seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 51) as usize;
        let start = space.as_ptr().align_offset(PAGE) + skew.saturating_sub(PAGE);
        Self { space, start, length: length as usize }
    }

    fn bytes(&mut self) -> &mut [u8] {
        &mut self.space[self.start..self.start + self.length]
    }
}

fn flags(mode: Mode) -> OFlags {
    let access = match mode.access {
        Access::Read => OFlags::RDONLY,
        Access::Update => OFlags::RDWR,
        Access::Create => OFlags::RDWR | OFlags::CREATE,
        Access::Append => OFlags::WRONLY | OFlags::APPEND,
    };
    let flush = match mode.flush {
        Flush::OnRequest => 0,
        Flush::Always => libc::O_SYNC,
        Flush::DataAlways => libc::O_DSYNC,
    };
    let direct = if mode.direct { OFlags::DIRECT } else { OFlags::empty() };
    access | direct | OFlags::from_bits_retain(flush as u32)
}

/// Turns the one error that is an answer into none.
fn unless<T>(answer: Errno, result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|errno| if errno == answer { Ok(None) } else { Err(errno) })
}

fn won(outcome: Option<()>) -> Reply {
    outcome.map_or(Reply::Taken, |()| Reply::Done)
}

fn written(length: u64) -> impl FnOnce(usize) -> Reply {
    move |count| if count as u64 == length { Reply::Done } else { Reply::ShortWrite(count as u64) }
}

fn found(stat: fs::Stat) -> Reply {
    let kind = match FileType::from_raw_mode(stat.st_mode) {
        FileType::Directory => Kind::Directory,
        FileType::Symlink => Kind::Symlink,
        _ => Kind::File,
    };
    Reply::Found { kind, size: stat.st_size as u64 }
}
