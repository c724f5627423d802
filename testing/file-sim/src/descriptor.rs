//! A program's open file, which also records when its writes became safe.

use std::cell::Cell;
use std::fmt::Debug;
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use catena_client::{AttributeChanges, Client, Creator, Handle, InodeId, OpenOptions};

use crate::calls::{Call, Kind, Program};
use crate::dice::{micros, pick};
use crate::{pages, scheduler};

pub const CREATOR: Creator = Creator { uid: 0, gid: 0, permissions: 0o700 };

/// What the checks need to know of a descriptor afterwards.
#[derive(Debug, Default)]
pub struct Life {
    pub host: usize,
    pub opened: Duration,
    /// When its last successful sync or close began.
    pub synced: Cell<Duration>,
    pub closing: Cell<Duration>,
    pub closed: Cell<Duration>,
}

impl Life {
    /// For a write through this descriptor that no sync has confirmed, and that may thus be lost: the time during which
    /// its own host may have seen it.
    pub fn doubt(&self, write: &Range<Duration>) -> Option<Range<Duration>> {
        (self.synced.get() < write.end).then(|| write.start..self.closed.get())
    }
}

pub struct Descriptor {
    pub program: Program,
    pub inode: InodeId,
    pub life: Rc<Life>,
    pub options: OpenOptions,
    handle: Handle,
    boot: u32,
    errors: Cell<u32>,
}

impl Descriptor {
    pub fn open(program: Program, inode: InodeId, options: OpenOptions) -> Option<Self> {
        let what = format!("open {inode} {options:?}");
        Self::new(program, what, options, |client| Ok((inode, client.open(inode, options)?)))
    }

    pub fn create(program: Program, parent: InodeId, name: &str) -> Option<Self> {
        let options = OpenOptions { write: true, exclusive: true, ..OpenOptions::default() };
        Self::new(program, format!("create {name}"), options, |client| {
            client
                .create(parent, name.as_bytes(), CREATOR, options)
                .map(|(file, handle)| (file.inode, handle))
        })
    }

    fn new(
        program: Program,
        what: String,
        options: OpenOptions,
        open: impl Fn(&Client) -> catena_client::Result<(InodeId, Handle)>,
    ) -> Option<Self> {
        let boot = program.boot();
        let (inode, handle) =
            program.call_in(boot, what, (Kind::Plain, &[libc::ESTALE]), open).result.ok()?;
        let life = Rc::new(Life { host: program.host, opened: scheduler::now(), ..Life::default() });
        Some(Self { program, inode, life, handle, options, boot, errors: Cell::new(0) })
    }

    /// After a failure, further calls may fail too.
    pub fn has_failed(&self) -> bool {
        self.errors() > 0
    }

    /// How many calls have failed.
    pub fn errors(&self) -> u32 {
        self.errors.get()
    }

    pub fn call<T: Debug>(
        &self,
        what: &str,
        (kind, answers): (Kind, &[i32]),
        mut call: impl FnMut(&Client, Handle) -> catena_client::Result<T>,
    ) -> Call<T> {
        let answers = [answers, if self.has_failed() { &[libc::EIO] } else { &[] }].concat();
        let what = format!("{what} of {} through {:?}", self.inode, self.handle);
        let call =
            self.program.call_in(self.boot, what, (kind, &answers), |client| call(client, self.handle));
        self.errors.update(|errors| errors + u32::from(matches!(call.result, Err(libc::EIO | libc::EINTR))));
        call
    }

    /// A call that writes. If it is cut short by a crash, the successor has the file fenced before it fails the call.
    pub fn change<T: Debug>(
        &self,
        what: &str,
        mut change: impl FnMut(&Client, Handle) -> catena_client::Result<T>,
    ) -> Call<T> {
        let mut has_crashed = false;
        let mut call = self.call(what, (Kind::Plain, &[]), |client, handle| {
            let result = pages::changing(self.program.host, self.inode, || change(client, handle));
            has_crashed = scheduler::process().is_dead();
            result
        });
        if has_crashed {
            let fence = self.call("fence", (Kind::Plain, &[]), Client::fail_interrupted_write);
            call.time.end = if fence.result.is_ok() { fence.time.end } else { Duration::MAX };
        } else if self.options.sync && call.result.is_ok() {
            self.life.synced.set(call.time.end);
        }
        call
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> Call<()> {
        let what = format!("write {offset}+{} {:?}", bytes.len(), &bytes[..bytes.len().min(2)]);
        self.change(&what, |client, handle| client.write(handle, offset, bytes))
    }

    pub fn read(&self, offset: u64, length: usize) -> Call<Vec<u8>> {
        let mut bytes = vec![0xee; length];
        let read = |client: &Client, handle| client.read(handle, offset, &mut bytes);
        let Call { time, result } = self.call(&format!("read {offset}+{length}"), (Kind::Plain, &[]), read);
        bytes.truncate(result.unwrap_or(0));
        Call { time, result: result.map(|_| bytes) }
    }

    /// As [`Self::read`], through a mapping. The range must be the same each time.
    pub fn load(&self, offset: u64, length: usize) -> Call<Vec<u8>> {
        self.call("load", (Kind::Plain, &[]), |client, handle| {
            pages::load(self.program.host, client, (self.inode, handle), offset, length)
        })
    }

    /// Returns the size, and when the file was modified.
    pub fn stat(&self) -> Call<(u64, SystemTime)> {
        self.call("fstat", (Kind::Plain, &[]), |client, _| {
            client.getattr(self.inode).map(|file| (file.size, file.modified))
        })
    }

    /// Returns the size.
    pub fn set(&self, what: &str, changes: AttributeChanges) -> Call<u64> {
        self.call(what, (Kind::Plain, &[]), |client, handle| {
            pages::changing(self.program.host, self.inode, || {
                client.setattr(self.inode, Some(handle), changes)
            })
            .map(|file| file.size)
        })
    }

    pub fn fsync(&self) -> Call<()> {
        let call = self.call("fsync", (Kind::Sync, &[]), Client::fsync);
        call.result.iter().for_each(|()| self.life.synced.set(call.time.start));
        call
    }

    /// The part of a close that the program waits for. Returns whether it succeeded.
    pub fn flush(&self) -> bool {
        self.life.closing.set(scheduler::now());

        let call = self
            .call("close", (Kind::Close, &[]), |client, handle| client.flush_for_kernel(handle, handle.0));
        call.result.inspect(|()| self.life.synced.set(call.time.start)).is_ok()
    }

    /// The part that the kernel sends afterwards.
    pub fn release(self) {
        catena_os::thread::sleep(micros(0, pick(&[0, 1000, 20_000])));
        self.call("release", (Kind::Close, &[]), Client::release);
        self.life.closed.set(scheduler::now());
    }

    pub fn close(self) -> bool {
        let is_flushed = self.flush();
        self.release();
        is_flushed
    }
}
