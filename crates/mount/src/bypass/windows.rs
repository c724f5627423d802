//! The mount's ends of the [windows](catena_bypass::WINDOW_BYTES) through which programs read.
//!
//! Invariants:
//! - Only the mount can write to a window, and it is filled only for the user who opened it.
//! - Windows take bounded memory, and one person cannot take them all.
//! - A window's number is changed before any lent byte is, and is cleared before the lease on them ends.
//! - Nothing waits for a program. Its window is simply closed once it has been idle.

use std::collections::HashMap;
use std::fs::File;
use std::ops::Range;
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

use super::tally::{LIBRARY_BYTES, Refusal};

/// Callers beyond the limit read through FUSE. A person gets another window only while more are free than she has.
const MAX_WINDOWS: usize = 1024;
/// What has been asked ahead for a window is given up after this long, which frees its lanes.
const IDLE_STREAM: Duration = Duration::from_millis(250);
const IDLE_WINDOW: Duration = Duration::from_secs(10);
/// Only so many windows are ever filled beyond [`NARROW_WINDOW_BYTES`], so that all together take under 1.5 GiB.
/// They are shared by the same rule.
const MAX_WIDE_WINDOWS: usize = 128;
const NARROW_WINDOW_BYTES: usize = 512 << 10;
const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The open windows, by name.
#[derive(Default)]
pub struct Windows(RwLock<HashMap<u64, Arc<Window>>>);

/// One window, and its mailbox.
pub struct Window {
    user: u32,
    /// Whom it [counts against](crate::fuse::person_of).
    person: u32,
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
    /// Returns once the program may be shown these bytes.
    pub show: &'call dyn Fn(Range<u64>) -> Result<()>,
}

struct Reader {
    stream: Stream,
    loan: Option<Arc<Lent>>,
    loans: u64,
    /// The lease and the start of the last loan. A renewal has the same.
    latest: (u64, u64),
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
    pub fn open(
        self: &Arc<Self>,
        user: u32,
        person: u32,
        send: impl Fn(OwnedFd) -> Option<()>,
    ) -> Result<u64> {
        let create = || {
            let ((memory, file), mailbox) = (Memory::new(WINDOW_FILE_BYTES)?, Memory::new(MAILBOX_BYTES)?);
            std::io::Result::Ok((memory, File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?, mailbox))
        };
        let (memory, read_only, (mailbox, writable)) =
            create().map_err(|_| Refusal::CannotShareMemory.count())?;
        let reader = Reader {
            stream: Stream::default(),
            loan: None,
            loans: 0,
            latest: (0, 0),
            used_at: Instant::now(),
        };
        let (name, mut all) = (rand::random_range(WINDOW_NAMES), self.0.write());
        if !has_share(person, MAX_WINDOWS, all.values().map(|it| it.person)) {
            return Err(Refusal::TooManyWindows.count());
        }
        if all.is_empty() {
            let windows = self.clone();
            std::thread::Builder::new()
                .name("windows".into())
                .spawn(move || windows.tidy())
                .map_err(|_| Refusal::CannotShareMemory.count())?;
        }
        let wide = all.values().filter(|it| it.room == WINDOW_BYTES).map(|it| it.person);
        let is_wide = has_share(person, MAX_WIDE_WINDOWS, wide);
        let room = if is_wide { WINDOW_BYTES } else { NARROW_WINDOW_BYTES };
        all.insert(
            name,
            Arc::new(Window {
                user,
                person,
                room,
                mailbox,
                memory: Arc::new(memory),
                reader: Mutex::new(reader),
            }),
        );
        drop(all);
        send(read_only.into())
            .and_then(|()| send(writable.into()))
            .map(|()| name)
            .ok_or_else(|| Refusal::CannotShareMemory.count())
    }

    pub fn get(&self, name: u64, user: u32) -> Option<Arc<Window>> {
        let window = WINDOW_NAMES.contains(&name).then(|| self.0.read().get(&name).cloned())??;
        if window.user != user {
            Refusal::OtherUser.count();
            return None;
        }
        Some(window)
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

/// Whether `person` may have one more of `limit` things, of which `holders` have one each.
fn has_share(person: u32, limit: usize, holders: impl Iterator<Item = u32>) -> bool {
    holders.map(|holder| if holder == person { 2 } else { 1 }).sum::<usize>() < limit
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
        // The loan can grow to the end of the file without another request.
        (request.show)(loan.start..loan.file_size)?;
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
            advised_end: message.advised_end,
            used_to: message.used_to,
            is_continued: message.is_continued != 0,
            read_kind,
            borrower,
        };
        let lent = client.lend(handle, &request, &mut reader.stream, bytes);
        reader.used_at = Instant::now();
        // The program's call then goes through FUSE, which reports and counts any error.
        let lent =
            lent.map_err(|_| Refusal::ReadFailed.count())?.ok_or_else(|| Refusal::FileHasWriter.count())?;
        if std::mem::replace(&mut reader.latest, (lent.lease, lent.bytes.start)) != reader.latest {
            LIBRARY_BYTES.fetch_add(lent.bytes.end - lent.bytes.start, SeqCst);
        }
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
            && let Some(added) = client.lend_more(&mut reader.stream, bytes)
        {
            LIBRARY_BYTES.fetch_add(added.end - added.start, SeqCst);
            self.memory.words().end.store(added.end, SeqCst);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_is_found_only_by_its_user() {
        let windows = Arc::<Windows>::default();
        let name = windows.open(1000, 1000, |_| Some(())).unwrap();
        assert_eq!([1000, 1001, 0].map(|user| windows.get(name, user).is_some()), [true, false, false]);
    }

    #[test]
    fn each_greedy_person_leaves_half_of_what_was_free() {
        let mut holders = Vec::new();
        let shares = [1, 2, 3, 4].map(|person| {
            let before = holders.len();
            while has_share(person, MAX_WINDOWS, holders.iter().copied()) {
                holders.push(person);
            }
            holders.len() - before
        });
        assert_eq!(shares, [512, 256, 128, 64]);
    }

    #[test]
    fn a_program_can_neither_write_to_its_window_nor_shorten_its_mailbox() {
        let files = Mutex::new(Vec::new());
        let keep = |file| {
            files.lock().push(File::from(file));
            Some(())
        };
        Arc::<Windows>::default().open(1000, 1000, keep).unwrap();
        let [window, mailbox] = &files.into_inner()[..] else { panic!("two descriptors are sent") };
        assert!(MmapRaw::map_raw(window).is_err());
        assert!(mailbox.set_len(0).is_err());
    }
}
