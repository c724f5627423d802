//! The mount's ends of the [windows](catena_bypass::WINDOW_BYTES) through which programs read.
//!
//! Invariants:
//! - Only the mount can write to a window, and it is filled only for callers that know its name.
//! - A window's number is changed before any lent byte is, and is cleared before the lease on them ends.
//! - Nothing waits for a program. Its window is simply closed once it has been idle.

use std::collections::HashMap;
use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst, fence};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use catena_bypass::{
    Fill, Loan, MAILBOX_BYTES, MAX_LOAN, WINDOW_BYTES, WINDOW_FILE_BYTES, WINDOW_NAMES, WindowWords,
};
use catena_client::{Borrower, Client, Handle, Interrupt, LoanRequest, ReadKind, Stream};
use memmap2::{MmapRaw, UncheckedAdvice};
use parking_lot::{Mutex, MutexGuard, RwLock};
use rustix::fs::{MemfdFlags, Mode, SealFlags, fchmod, fcntl_add_seals, memfd_create};
use rustix::io::{Errno, Result};

/// Callers beyond these limits read through FUSE.
const MAX_WINDOWS: usize = 1024;
const MAX_WINDOWS_OF_A_USER: usize = 768;
/// What has been asked ahead for a window is given up after this long, which frees its lanes.
const IDLE_STREAM: Duration = Duration::from_millis(250);
const IDLE_WINDOW: Duration = Duration::from_secs(10);
/// Only so many windows are ever filled beyond [`NARROW_WINDOW_BYTES`], so that all together take under 1 GiB.
const MAX_WIDE_WINDOWS: usize = 64;
const NARROW_WINDOW_BYTES: usize = 512 << 10;
const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The open windows, by name.
#[derive(Default)]
pub struct Windows(RwLock<HashMap<u64, Arc<Window>>>);

/// One window, and its mailbox.
pub struct Window {
    user: u32,
    /// How much of it may be filled.
    room: usize,
    mailbox: Memory,
    memory: Arc<Memory>,
    /// Its lock is held while the window is being filled.
    reader: Mutex<Reader>,
}

/// A [`Fill`], and what the kernel says about it.
pub struct FillRequest<'call> {
    pub message: &'call Fill,
    pub handle: Handle,
    pub read_kind: ReadKind,
    pub interrupt: &'call Interrupt,
    /// Whether the caller is to copy each step while the next is received. Otherwise it is woken once, for them all.
    pub overlaps: bool,
}

struct Reader {
    stream: Stream,
    loan: Option<Arc<Lent>>,
    loans: u64,
    used_at: Instant,
}

struct Memory(MmapRaw);

/// One loan. Dropping it revokes it.
struct Lent {
    memory: Arc<Memory>,
    number: u64,
}

impl Windows {
    /// Returns the new window's name. `send` gives a descriptor to the caller.
    pub fn open(self: &Arc<Self>, user: u32, send: impl Fn(OwnedFd) -> Option<()>) -> Result<u64> {
        let create = || {
            let ((memory, file), mailbox) = (Memory::new(WINDOW_FILE_BYTES)?, Memory::new(MAILBOX_BYTES)?);
            std::io::Result::Ok((memory, File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?, mailbox))
        };
        let (memory, read_only, (mailbox, writable)) = create().map_err(|_| Errno::NOMEM)?;
        let reader = Reader { stream: Stream::default(), loan: None, loans: 0, used_at: Instant::now() };
        let (name, mut all) = (rand::random_range(WINDOW_NAMES), self.0.write());
        if all.len() >= MAX_WINDOWS
            || all.values().filter(|it| it.user == user).count() >= MAX_WINDOWS_OF_A_USER
        {
            return Err(Errno::MFILE);
        }
        if all.is_empty() {
            let windows = self.clone();
            std::thread::Builder::new()
                .name("windows".into())
                .spawn(move || windows.tidy())
                .map_err(|_| Errno::NOMEM)?;
        }
        let is_wide = all.values().filter(|it| it.room == WINDOW_BYTES).count() < MAX_WIDE_WINDOWS;
        let room = if is_wide { WINDOW_BYTES } else { NARROW_WINDOW_BYTES };
        all.insert(
            name,
            Arc::new(Window { user, room, mailbox, memory: Arc::new(memory), reader: Mutex::new(reader) }),
        );
        drop(all);
        send(read_only.into()).and_then(|()| send(writable.into())).map(|()| name).ok_or(Errno::BADF)
    }

    pub fn get(&self, name: u64) -> Option<Arc<Window>> {
        WINDOW_NAMES.contains(&name).then(|| self.0.read().get(&name).cloned())?
    }

    /// Call when no request is being served, before the leases go to another process.
    pub fn revoke_all(&self) {
        self.0.read().values().for_each(|window| window.reader.lock().loan = None);
    }

    /// Runs for as long as there are windows.
    fn tidy(&self) {
        loop {
            std::thread::sleep(IDLE_STREAM);
            let (mut idle, windows) = (Vec::new(), self.0.read().clone());
            for (&name, window) in &windows {
                if let Some(mut reader) =
                    window.reader.try_lock().filter(|it| it.used_at.elapsed() > IDLE_STREAM)
                {
                    reader.stream.pause();
                    idle.extend((reader.used_at.elapsed() > IDLE_WINDOW).then_some(name));
                }
            }
            if !idle.is_empty() {
                let mut all = self.0.write();
                idle.iter().for_each(|name| drop(all.remove(name)));
                if all.is_empty() {
                    return;
                }
            }
        }
    }
}

impl Window {
    /// A copy, since the caller can change the mailbox at any time.
    pub fn mail(&self) -> [u64; MAILBOX_BYTES / size_of::<u64>()] {
        std::array::from_fn(|index| self.mailbox.word_at(index * size_of::<u64>()).load(SeqCst))
    }

    /// Calls `answer` once, unless it fails. The loan may go on growing after that.
    pub fn fill(&self, client: &Client, request: &FillRequest, answer: impl FnOnce(Loan)) -> Result<()> {
        let mut reader = self.take_reader(request)?;
        // SAFETY: the mapping is this long, others can only read it, and this thread has the reader's lock.
        let bytes = unsafe { std::slice::from_raw_parts_mut(self.memory.0.as_mut_ptr(), self.room) };
        let (loan, words) = (self.lend(client, request, &mut reader, bytes)?, self.memory.words());
        words.end.store(loan.end, SeqCst);
        if request.overlaps && reader.stream.can_grow(request.message.call_end, bytes.len()) {
            words.is_growing.store(1, SeqCst);
            answer(loan);
            self.grow(client, request, &mut reader, bytes);
            words.is_growing.store(0, SeqCst);
        } else {
            self.grow(client, request, &mut reader, bytes);
            let end = words.end.load(SeqCst);
            drop(reader);
            answer(Loan { end, ..loan });
        }
        Ok(())
    }

    /// A caller that has caught up with a growing loan waits here for the rest of its call.
    fn take_reader(&self, request: &FillRequest) -> Result<MutexGuard<'_, Reader>> {
        while !request.interrupt.is_raised() {
            if let Some(reader) = self.reader.try_lock_for(INTERRUPT_POLL_INTERVAL) {
                return Ok(reader);
            }
        }
        Err(Errno::BUSY)
    }

    fn lend(
        &self,
        client: &Client,
        request: &FillRequest,
        reader: &mut Reader,
        bytes: &mut [u8],
    ) -> Result<Loan> {
        let &FillRequest { message, handle, read_kind, .. } = request;
        let call = Some(message.call_start..message.call_end)
            .filter(|call| call.contains(&message.offset) && i64::try_from(call.end).is_ok())
            .ok_or(Errno::INVAL)?;
        reader.loans += 1;
        let (number, memory) = (reader.loans, &self.memory);
        let borrower: Weak<Lent> =
            Arc::downgrade(reader.loan.insert(Arc::new(Lent { memory: memory.clone(), number })));
        memory.words().number.store(number, SeqCst);
        fence(SeqCst);
        let request = LoanRequest {
            call,
            offset: message.offset,
            used_to: message.used_to,
            is_continued: message.is_continued != 0,
            read_kind,
            borrower,
        };
        let lent = client.lend(handle, &request, &mut reader.stream, bytes);
        reader.used_at = Instant::now();
        // The program's call then goes through FUSE, which reports and counts any error.
        let lent = lent.ok().flatten().ok_or(Errno::BUSY)?;
        let nanoseconds = lent.lasts.min(MAX_LOAN).as_nanos() as u64;
        Ok(Loan {
            number,
            lease: lent.lease,
            start: lent.bytes.start,
            end: lent.bytes.end,
            file_size: lent.file_size,
            nanoseconds,
        })
    }

    fn grow(&self, client: &Client, request: &FillRequest, reader: &mut Reader, bytes: &mut [u8]) {
        while reader.stream.can_grow(request.message.call_end, bytes.len())
            && self.memory.words().number.load(SeqCst) != 0
            && let Some(end) = client.lend_more(&mut reader.stream, bytes)
        {
            self.memory.words().end.store(end, SeqCst);
            reader.used_at = Instant::now();
        }
    }
}

impl Memory {
    fn new(bytes: usize) -> std::io::Result<(Self, File)> {
        let file =
            File::from(memfd_create("catena-window", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.set_len(bytes as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        // The holder of a read-only descriptor could otherwise open it again for writing.
        fchmod(&file, Mode::RUSR)?;
        Ok((Self(MmapRaw::map_raw(&file)?), file))
    }

    fn words(&self) -> &WindowWords {
        assert!(self.0.len() == WINDOW_FILE_BYTES);
        // SAFETY: the words are aligned and inside the mapping, and this process uses them only in this way.
        unsafe { &*self.0.as_ptr().add(WINDOW_BYTES).cast() }
    }

    fn word_at(&self, offset: usize) -> &AtomicU64 {
        assert!(offset < self.0.len() && offset.is_multiple_of(size_of::<u64>()));
        // SAFETY: the word is aligned and inside the mapping, and this process uses it only in this way.
        unsafe { AtomicU64::from_ptr(self.0.as_mut_ptr().add(offset).cast()) }
    }
}

impl Drop for Memory {
    /// Frees the pages, although a program may still map them.
    fn drop(&mut self) {
        // SAFETY: nothing in this process borrows the bytes, and each loan of them has been revoked.
        let _ = unsafe { self.0.unchecked_advise(UncheckedAdvice::Remove) };
    }
}

impl Borrower for Lent {
    fn revoke(&self) {
        let _ = self.memory.words().number.compare_exchange(self.number, 0, SeqCst, SeqCst);
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        self.revoke();
    }
}
