//! Keeps the page reads that wait for a lease from filling the kernel's queue of background requests.
//!
//! Such a read may be waiting for a drop. Once the queue is full, the kernel locks pages whose reads it cannot send, and
//! sends no write-back. The drop would wait for those, and so for ever.
//!
//! So when many reads wait, the read-ahead among them is made to fail. No program sees that: the kernel reads such a
//! page again when it is needed, outside the queue. A failure of that read would give `SIGBUS`, and FUSE does not say
//! which is which. So a read fails only if it is sure to be read-ahead.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use catena_client::Interrupt;
use parking_lot::Mutex;

use crate::fuse::abi::InHeader;

/// Leaves most of the kernel's queue to other requests.
const MAX_WAITING: usize = 128;
/// A thread sends nothing while it waits for a read outside the queue. But one of its earlier requests can leave the queue
/// later, and then gets a higher number.
const MAX_REORDERED: usize = 1;

/// The page reads that are waiting, by the number of their request.
#[derive(Default)]
pub struct LeaseWaits(Mutex<BTreeMap<u64, Waiting>>);

struct Waiting {
    thread: u32,
    bytes: Range<u64>,
    interrupt: Interrupt,
}

/// Lists a read as waiting, until it is dropped.
pub struct LeaseWait<'waits> {
    waits: &'waits LeaseWaits,
    request: u64,
}

impl LeaseWaits {
    /// For a request to read `bytes`. The wait must end if `interrupt` is raised.
    pub fn begin(&self, header: InHeader, bytes: Range<u64>, interrupt: Interrupt) -> LeaseWait<'_> {
        let mut waiting = self.0.lock();
        if waiting.len() >= MAX_WAITING {
            end_read_ahead(&mut waiting);
        }
        waiting.insert(header.unique, Waiting { thread: header.pid, bytes, interrupt });
        LeaseWait { waits: self, request: header.unique }
    }
}

impl Drop for LeaseWait<'_> {
    fn drop(&mut self) {
        self.waits.0.lock().remove(&self.request);
    }
}

fn end_read_ahead(waiting: &mut BTreeMap<u64, Waiting>) {
    let mut counts = HashMap::<u32, usize>::new();
    waiting.values().for_each(|read| *counts.entry(read.thread).or_default() += 1);
    waiting.retain(|_, read| {
        let later = counts.entry(read.thread).or_default();
        *later -= 1;
        let has_gone_on = *later > MAX_REORDERED;
        let is_read_ahead = has_gone_on || !may_be_one_folio(&read.bytes);
        if is_read_ahead {
            read.interrupt.raise();
        }
        !is_read_ahead
    });
}

/// Outside read-ahead the kernel reads one folio at a time: a page, or on some kernels an aligned group of pages.
pub fn may_be_one_folio(bytes: &Range<u64>) -> bool {
    let length = bytes.end - bytes.start;
    length.is_power_of_two() && bytes.start.is_multiple_of(length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_reads_that_no_thread_can_be_waiting_in_are_ended() {
        let (page, pages) = (0..4096, 4096..12288);
        let reads = [(7, &page), (9, &page), (7, &page), (7, &page), (9, &page), (6, &page), (8, &pages)];
        let interrupts = reads.map(|_| Interrupt::default());
        let waiting = reads.into_iter().zip(interrupts.clone());
        let waiting =
            waiting.map(|((thread, bytes), interrupt)| Waiting { thread, bytes: bytes.clone(), interrupt });
        end_read_ahead(&mut (0..).zip(waiting).collect());
        assert_eq!(interrupts.map(|it| it.is_raised()), [true, false, false, false, false, false, true]);
    }
}
