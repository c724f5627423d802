//! Tells which requests may have overtaken an earlier part of their call. No I/O is done here.
//!
//! Over io_uring, threads receive requests in any order. But the kernel numbers them in sequence, so a request can have overtaken
//! another only while an earlier number is missing. It must then wait for that number before it is served alone.
//!
//! On a busy host some number is nearly always missing. So a request does not wait if it begins where its handle's last short
//! request ended. For that to be a later part, a call must have gone back by exactly one part's length. Such a call fails.

use std::collections::{BTreeSet, HashMap};

use super::{Part, PartLimits};
use crate::fuse::abi::{InHeader, opcode};

const NUMBER_STEP: u64 = 2;
/// The number of a request whose caller was killed before it was received stays missing, so the lists need limits.
const MAX_AHEAD: usize = 1 << 16;
const MAX_EXCUSED: usize = 1 << 12;

#[derive(Default)]
pub struct Overtaking {
    /// No request up to this number is still to come.
    complete: u64,
    ahead: BTreeSet<u64>,
    /// By handle.
    ends_of_short_requests: HashMap<u64, u64>,
    /// The requests after `complete` that did not wait.
    excused: Vec<Part>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Arrival {
    InOrder,
    MayBeEarly,
    /// Its call's next part may have been served alone.
    TooLate,
}

impl Overtaking {
    /// Call for each request that is received.
    pub fn note(&mut self, header: InHeader, part: Option<&Part>, limits: PartLimits) -> Arrival {
        if !matches!(header.opcode, opcode::INTERRUPT | opcode::NOTIFY_REPLY) {
            self.add(header.unique);
        }
        let Some(part) = part else { return Arrival::InOrder };
        let (handle, bytes) = (part.transfer.handle, part.bytes());
        let is_short = !limits.gathers(part);
        let last_end = self.ends_of_short_requests.insert(handle, if is_short { bytes.end } else { 0 });
        if !is_short && self.excused.iter().any(|later| limits.is_followed_by(part, later)) {
            return Arrival::TooLate;
        }
        if self.excused.first().is_some_and(|first| self.has_all_until(first.header.unique)) {
            self.excused.retain(|it| it.header.unique > self.complete);
        }
        if self.has_all_until(header.unique) || !limits.may_go_on(bytes.start.try_into().unwrap_or(u32::MAX))
        {
            Arrival::InOrder
        } else if is_short && last_end == Some(bytes.start) && self.excused.len() < MAX_EXCUSED {
            self.excused.push(*part);
            Arrival::InOrder
        } else {
            Arrival::MayBeEarly
        }
    }

    fn add(&mut self, number: u64) {
        if number <= self.complete + NUMBER_STEP {
            self.complete_until(number);
        } else if self.ahead.len() < MAX_AHEAD {
            self.ahead.insert(number);
        }
    }

    pub fn has_all_until(&self, number: u64) -> bool {
        number <= self.complete
    }

    /// Call once no request up to `number` is still to come.
    pub fn complete_until(&mut self, number: u64) {
        self.complete = self.complete.max(number);
        while self.ahead.first().is_some_and(|&next| next <= self.complete + NUMBER_STEP) {
            self.complete = self.complete.max(self.ahead.pop_first().unwrap_or(0));
        }
    }

    pub fn release(&mut self, handle: u64) {
        self.ends_of_short_requests.remove(&handle);
    }
}

#[cfg(test)]
mod tests {
    use catena_types::PageSize;
    use zerocopy::FromZeros;

    use super::Arrival::*;
    use super::*;
    use crate::fuse::abi::TransferIn;
    use crate::fuse::wanted_pages;

    /// Each read has its number, and its offset and length in MiB.
    fn arrivals<const COUNT: usize>(reads: [(u64, u64, u32); COUNT]) -> [Arrival; COUNT] {
        let limits = PartLimits { max_pages: wanted_pages(), page: PageSize::of_this_machine() };
        let mut overtaking = Overtaking::default();
        reads.map(|(unique, offset, size)| {
            let header = InHeader { opcode: opcode::READ, unique, ..InHeader::default() };
            let transfer = TransferIn { offset: offset << 20, size: size << 20, ..TransferIn::new_zeroed() };
            overtaking.note(header, Some(&Part { header, transfer }), limits)
        })
    }

    #[test]
    fn a_request_waits_only_while_an_earlier_number_is_missing() {
        assert_eq!(arrivals([(2, 1, 16), (4, 17, 1)]), [InOrder, InOrder]);
        assert_eq!(arrivals([(4, 17, 1), (2, 1, 16), (6, 50, 1)]), [MayBeEarly, InOrder, InOrder]);
        assert_eq!(arrivals([(4, 15, 1)]), [InOrder]);
    }

    #[test]
    fn a_stream_of_short_requests_does_not_wait_and_a_call_that_hides_in_one_fails() {
        assert_eq!(arrivals([(2, 20, 1), (6, 21, 1), (4, 4, 16)]), [InOrder, InOrder, InOrder]);
        assert_eq!(arrivals([(2, 20, 1), (6, 21, 1), (4, 5, 16)]), [InOrder, InOrder, TooLate]);
    }

    #[test]
    fn a_repeated_call_is_no_stream() {
        let found = arrivals([(4, 17, 1), (2, 1, 16), (8, 17, 1), (6, 1, 16)]);
        assert_eq!(found, [MayBeEarly, InOrder, MayBeEarly, InOrder]);
    }
}
