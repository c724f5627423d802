//! The library's end of a [window](catena_bypass::WINDOW_BYTES).

use core::ops::Range;
use core::sync::atomic::Ordering::{Acquire, Relaxed};
use core::sync::atomic::fence;
use rustix::fd::AsRawFd;

use catena_bypass::{Fill, Loan, WINDOW_BYTES, WindowWords};

use crate::c_library;
use crate::channel::Channel;
use crate::files::File;

/// Opening a window takes as long as FUSE does for this much, in which each call counts as [`CALL_COST`] more. So it is opened
/// only when a thread has shown that it reads more than that.
const OPENING_COST: u64 = 2 << 20;
const CALL_COST: u64 = 128 << 10;
/// The mount's next step takes well under this, unless it waits for a server or a core.
const MAX_SPIN_NANOSECONDS: u64 = 400_000;

/// All zeros is a closed window.
pub struct Window {
    pub channel: Channel,
    /// While it is closed: what the calls have cost that it could have served.
    missed: u64,
    /// The channel, the descriptor and the inode for which the loan was made.
    lent_for: (u64, i32, u64),
    loan: Loan,
    lent_until: u64,
    used_to: u64,
    /// The addresses that the latest calls have filled, one after another.
    pub destination: Range<usize>,
    /// An inode, and the bytes of it that the thread has last said it will read.
    pub advised: (u64, Range<u64>),
}

impl Window {
    /// Gives `copy` the address and length of each part of `call` that the file has, all from one version, and returns their
    /// total length. After `None`, what has been copied is void.
    pub fn read(
        &mut self,
        file: File,
        call: Range<u64>,
        now: u64,
        mut copy: impl FnMut(*const u8, usize),
    ) -> Option<u64> {
        if !self.channel.is_open() {
            self.open_if_due(file, call.end.min(file.remembered_size).saturating_sub(call.start))?;
        }
        let is_lent = self.lent_for == (self.channel.name, file.descriptor.as_raw_fd(), file.inode)
            && now < self.lent_until
            && self.is_intact()
            && file.is_only_for_reading();
        let (mut offset, mut lease, mut has_asked) = (call.start, None, false);
        loop {
            if !((is_lent || has_asked) && (self.covers(offset) || self.grows_over(offset))) {
                self.fill(file, &call, offset, core::mem::replace(&mut has_asked, true), now)?;
            }
            let Loan { start, end, file_size, .. } = self.loan;
            let length = call.end.min(end).saturating_sub(offset);
            if length > 0 {
                copy(self.channel.window.wrapping_add((offset - start) as usize), length as usize);
            }
            if !self.is_intact() || *lease.get_or_insert(self.loan.lease) != self.loan.lease {
                return None;
            }
            offset += length;
            if offset >= call.end.min(file_size) {
                self.used_to = offset;
                return Some(offset - call.start);
            }
        }
    }

    fn covers(&self, offset: u64) -> bool {
        (self.loan.start..self.loan.end).contains(&offset) || offset >= self.loan.file_size
    }

    fn words(&self) -> &WindowWords {
        // SAFETY: the window is open, and its words are aligned. They get only relaxed loads, which read-only memory allows.
        unsafe { &*self.channel.window.add(WINDOW_BYTES).cast() }
    }

    /// Takes what the mount has added to the loan, or is about to.
    fn grows_over(&mut self, offset: u64) -> bool {
        let (words, until) = (self.words(), c_library::now() + MAX_SPIN_NANOSECONDS);
        while words.end.load(Relaxed) == offset
            && words.is_growing.load(Relaxed) == 1
            && c_library::now() < until
        {
            rustix::thread::sched_yield();
        }
        self.loan.end = words.end.load(Relaxed).clamp(self.loan.end, self.loan.start + WINDOW_BYTES as u64);
        fence(Acquire);
        self.covers(offset)
    }

    /// Whether the bytes that have been copied so far were those of the loan.
    fn is_intact(&self) -> bool {
        fence(Acquire);
        self.words().number.load(Relaxed) == self.loan.number
    }

    fn fill(
        &mut self,
        file: File,
        call: &Range<u64>,
        offset: u64,
        is_continued: bool,
        now: u64,
    ) -> Option<()> {
        let lent_for = (self.channel.name, file.descriptor.as_raw_fd(), file.inode);
        self.lent_until = 0;
        let is_advised = self.advised.0 == file.inode && self.advised.1.contains(&call.start);
        let request = Fill {
            offset,
            call_start: call.start,
            call_end: call.end,
            advised_end: if is_advised { self.advised.1.end } else { 0 },
            used_to: self.used_to,
            is_continued: is_continued.into(),
            loan: Loan::default(),
        };
        self.loan = self.channel.ask(file, request).inspect_err(|_| file.skip()).ok()?.loan;
        (self.lent_for, self.lent_until) = (lent_for, now + self.loan.nanoseconds);
        (self.loan.number != 0
            && self.covers(offset)
            && self.loan.end.wrapping_sub(self.loan.start) <= WINDOW_BYTES as u64)
            .then_some(())
    }

    fn open_if_due(&mut self, file: File, bytes: u64) -> Option<()> {
        self.missed += CALL_COST + bytes;
        if self.missed < OPENING_COST {
            return None;
        }
        self.missed = 0;
        self.channel.open(file)
    }
}
