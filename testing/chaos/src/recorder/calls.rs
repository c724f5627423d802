//! The calls, each logged with what it sent and what came back.

use rustix::fs::{FileType, FlockOperation};
use rustix::io::{self, Errno};

use super::host::{Descriptor, Status};
use super::{Begun, Outcome, Recorder};
use crate::history::{Kind, Mode, Reply, Request, Stamp};

const PAGE: usize = 4096;

/// Closed, on the record, when it is dropped.
pub struct File<'a> {
    recorder: &'a Recorder,
    host: u16,
    path: String,
    handle: u64,
    /// None once it is closed.
    descriptor: Option<Box<dyn Descriptor>>,
}

#[derive(Clone, Copy)]
/// The system call by which a file is locked.
pub enum LockStyle {
    Flock,
    Fcntl,
}

impl Recorder {
    pub fn open(&self, host: u16, path: &str, mode: Mode) -> Outcome<File<'_>> {
        let begun = self.begin(host, path, None, Request::Open(mode));
        let (handle, mut descriptor) = (begun.id, None);
        begun.perform(|| self.host(host).open(path, mode).map(|opened| descriptor = Some(opened)))?;
        Ok(File { recorder: self, host, path: path.into(), handle, descriptor })
    }

    pub fn stat(&self, host: u16, path: &str) -> Outcome<Reply> {
        let call = || unless(Errno::NOENT, self.host(host).lstat(path));
        self.begin(host, path, None, Request::Stat).make(call, |stat| stat.map_or(Reply::Absent, found))
    }

    pub fn permissions(&self, host: u16, path: &str) -> Outcome<Reply> {
        self.begin(host, path, None, Request::Permissions).make(|| self.host(host).lstat(path), permissions)
    }

    pub fn chmod(&self, host: u16, path: &str, permissions: u32) -> Outcome {
        let begun = self.begin(host, path, None, Request::ChangeMode { permissions });
        begun.perform(|| self.host(host).chmod(path, permissions))
    }

    pub fn list(&self, host: u16, path: &str) -> Outcome<Reply> {
        self.begin(host, path, None, Request::List).make(|| self.host(host).list(path), Reply::Names)
    }

    pub fn make(&self, host: u16, path: &str, kind: Kind) -> Outcome<Reply> {
        let call = || unless(Errno::EXIST, self.host(host).make(path, kind));
        self.begin(host, path, None, Request::Make(kind)).make(call, won)
    }

    pub fn remove(&self, host: u16, path: &str, kind: Kind) -> Outcome {
        self.begin(host, path, None, Request::Remove(kind)).perform(|| self.host(host).remove(path, kind))
    }

    pub fn link(&self, host: u16, path: &str, to: &str) -> Outcome {
        self.begin(host, path, None, Request::Link { to: to.into() })
            .perform(|| self.host(host).link(path, to))
    }

    pub fn rename(&self, host: u16, path: &str, to: &str) -> Outcome {
        let begun = self.begin(host, path, None, Request::Rename { to: to.into() });
        begun.perform(|| self.host(host).rename(path, to))
    }
}

impl File<'_> {
    pub fn write(&self, offset: u64, length: u64, stamp: Stamp) -> Outcome {
        let mut buffer = Buffer::new(length, stamp);
        self.recorder.pattern().fill(buffer.bytes(), offset, stamp);
        let begun = self.begin(Request::Write { offset, length, stamp });
        begun.make(|| self.descriptor().write(buffer.bytes(), offset), |reply| reply).map(drop)
    }

    /// An append by a caller who knows where the end is, and so is logged as a write.
    pub fn extend(&self, end: u64, length: u64, stamp: Stamp) -> Outcome {
        let mut buffer = Buffer::new(length, stamp);
        self.recorder.pattern().fill(buffer.bytes(), end, stamp);
        let begun = self.begin(Request::Write { offset: end, length, stamp });
        begun.make(|| self.descriptor().append(buffer.bytes()), |reply| reply).map(drop)
    }

    /// By `RWF_APPEND`, unless the file was opened to append.
    pub fn append(&self, length: u64) -> Outcome {
        let stamp = self.recorder.stamp();
        let mut buffer = Buffer::new(length, stamp);
        self.recorder.pattern().fill_record(buffer.bytes(), stamp);
        let begun = self.begin(Request::Append { length, stamp });
        begun.make(|| self.descriptor().append(buffer.bytes()), |reply| reply).map(drop)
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

    /// `length` must be at least that of the file's longest record.
    pub fn scan(&self, offset: u64, length: u64) -> Outcome<Reply> {
        self.fetch(Request::Scan { offset }, offset, length, |bytes| {
            let (records, rest) = self.recorder.pattern().records(bytes, bytes.len() < length as usize);
            Reply::Records(records, rest)
        })
    }

    pub fn stat(&self) -> Outcome<Reply> {
        self.begin(Request::Stat).make(|| self.descriptor().stat(), found)
    }

    pub fn permissions(&self) -> Outcome<Reply> {
        self.begin(Request::Permissions).make(|| self.descriptor().stat(), permissions)
    }

    pub fn truncate(&self, size: u64) -> Outcome {
        self.begin(Request::Truncate { size }).perform(|| self.descriptor().truncate(size))
    }

    pub fn punch(&self, offset: u64, length: u64) -> Outcome {
        self.begin(Request::Punch { offset, length }).perform(|| self.descriptor().punch(offset, length))
    }

    pub fn sync(&self, data_only: bool) -> Outcome {
        self.begin(Request::Sync { data_only }).perform(|| self.descriptor().sync(data_only))
    }

    pub fn lock(&self, style: LockStyle, shared: bool, wait: bool) -> Outcome<Reply> {
        let operation = match (shared, wait) {
            (true, true) => FlockOperation::LockShared,
            (true, false) => FlockOperation::NonBlockingLockShared,
            (false, true) => FlockOperation::LockExclusive,
            (false, false) => FlockOperation::NonBlockingLockExclusive,
        };
        let call = || match self.descriptor().lock(style, operation) {
            Err(Errno::AGAIN | Errno::ACCESS) if !wait => Ok(None),
            result => result.map(Some),
        };
        self.begin(Request::Lock { shared, wait }).make(call, won)
    }

    pub fn unlock(&self, style: LockStyle) -> Outcome {
        self.begin(Request::Unlock).perform(|| self.descriptor().lock(style, FlockOperation::Unlock))
    }

    pub fn close(mut self) -> Outcome {
        self.release()
    }

    fn release(&mut self) -> Outcome {
        let Some(descriptor) = self.descriptor.take() else { return Ok(()) };
        self.begin(Request::Close).perform(|| descriptor.close())
    }

    fn fetch(
        &self,
        request: Request,
        offset: u64,
        length: u64,
        describe: impl FnOnce(&[u8]) -> Reply,
    ) -> Outcome<Reply> {
        let mut buffer = Buffer::new(length, self.recorder.stamp());
        let call = || self.descriptor().read(buffer.bytes(), offset).map(|count| (buffer, count));
        self.begin(request).make(call, |(mut buffer, count)| describe(&buffer.bytes()[..count]))
    }

    fn begin(&self, request: Request) -> Begun<'_> {
        self.recorder.begin(self.host, &self.path, Some(self.handle), request)
    }

    fn descriptor(&self) -> &dyn Descriptor {
        self.descriptor.as_deref().expect("closing consumes the file")
    }
}

impl Drop for File<'_> {
    fn drop(&mut self) {
        // The log has the answer.
        let _ = self.release();
    }
}

/// Starts on a page boundary, or, every other time or so, anywhere. Until it is filled it holds bytes that
/// are neither zeros nor any write's.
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

/// Turns the one error that is an answer into none.
fn unless<T>(answer: Errno, result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|errno| if errno == answer { Ok(None) } else { Err(errno) })
}

fn won(outcome: Option<()>) -> Reply {
    outcome.map_or(Reply::Taken, |()| Reply::Done)
}

fn permissions(Status(mode, _): Status) -> Reply {
    Reply::Permissions(mode & 0o7777)
}

fn found(Status(mode, size): Status) -> Reply {
    let kind = match FileType::from_raw_mode(mode) {
        FileType::Directory => Kind::Directory,
        FileType::Symlink => Kind::Symlink,
        _ => Kind::File,
    };
    Reply::Found { kind, size }
}
