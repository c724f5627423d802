//! The nodes that are open for reading, in memory that the supervisor shares.
//!
//! The kernel ends some reads at its remembered size, with no request. If the serving process is dead or frozen while its
//! lease runs out, the supervisor therefore *inflates* the sizes of these nodes. Every read then waits for a serving process.
//!
//! A process can be frozen between deciding on an answer and sending it, and [some answers](Claim) must not arrive after an
//! inflation. So the process *claims* such an answer first, and the supervisor *fences* the claims before it inflates. Whichever
//! comes first wins: either the supervisor ends the claimed request, or the claim fails and the process decides again.
//!
//! One list lasts as long as the mount, and its supervisor may be of an earlier release. So the layout of [`Header`] and
//! [`Entry`] never changes.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use catena_types::Moment;
use memmap2::MmapRaw;
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, fstat, ftruncate, memfd_create};
use rustix::io::{Errno, Result};

use super::abi::InHeader;
use super::own_calls::this_thread;

/// Only the part that is used takes memory.
const FILE_BYTES: usize = 1 << 30;
/// A serving process reports several times in this period. No deadline is earlier than this after the report that set it.
const MAX_SILENCE: Duration = Duration::from_millis(400);
/// The time that the supervisor has for finding the files that are open for writing, before it inflates their sizes.
const NOTICE: Duration = Duration::from_secs(3);
/// Less than the time that is left of a lease when a size is last lowered under it.
const REPEAT_AFTER: Duration = Duration::from_millis(500);

/// The states of an entry. Only the supervisor leaves `INFLATING`, and only a serving process leaves `INFLATED`.
const FREE: u64 = 0;
const LISTED: u64 = 1;
const INFLATING: u64 = 2;
const INFLATED: u64 = 3;
/// Added to a claimed request's number, which is even.
const FENCED: u64 = 1;
const NO_PAGES: u64 = u64::MAX;

#[repr(C)]
struct Header {
    /// When the supervisor inflates the sizes. Zero is never.
    deadline: AtomicU64,
    /// When the deadline was last set.
    reported: AtomicU64,
    /// Set while a successor may lack a size that its writer will stop waiting for. Its predecessor's deadline then stands.
    is_behind: AtomicU64,
    /// How many entries have ever been used.
    count: AtomicU64,
}

#[repr(C)]
struct Entry {
    node: AtomicU64,
    state: AtomicU64,
    /// The least size that the kernel may have, if it may have pages.
    paged_size: AtomicU64,
    /// By [`Claim`].
    claims: [ClaimedRequest; 3],
}

#[repr(C)]
struct ClaimedRequest {
    number: AtomicU64,
    /// The thread that answers, in the upper half, and the caller.
    threads: AtomicU64,
}

/// The answers that must not arrive after an inflation. The kernel has at most one request of each kind for a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Claim {
    /// The `lseek` would return the inflated size.
    Seek,
    /// The kernel would take the size in the answer, which would undo the inflation.
    Update,
    /// The kernel would take the zeros after the file's last byte for data.
    LastPage,
}

/// A request that is about to be answered, and the thread that will send the answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Answering {
    pub request: u64,
    pub caller: u32,
    pub thread: u32,
}

impl Answering {
    pub fn on_this_thread(request: InHeader) -> Self {
        Self { request: request.unique, caller: request.pid, thread: this_thread() }
    }
}

/// A node's place in the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Listing(usize);

/// How far the supervisor has got with a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Inflation {
    Begun,
    Done,
}

/// The list of one mount.
pub struct FollowedNodes {
    file: OwnedFd,
    map: MmapRaw,
    /// Used only by the serving process.
    free: Mutex<Vec<Listing>>,
}

impl FollowedNodes {
    pub fn create() -> io::Result<Self> {
        let file = memfd_create("catena-followed-nodes", MemfdFlags::CLOEXEC)?;
        ftruncate(&file, FILE_BYTES as u64)?;
        Self::open(file)
    }

    pub fn open(file: OwnedFd) -> io::Result<Self> {
        if fstat(&file)?.st_size as usize != FILE_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(Self { map: MmapRaw::map_raw(&file)?, file, free: Mutex::default() })
    }

    fn header(&self) -> &Header {
        // SAFETY: the mapping is aligned and lives as long as `self`, nobody truncates its file, and both processes use it only
        // through atomics, for which any bytes are valid.
        unsafe { &*self.map.as_ptr().cast() }
    }

    fn entries(&self) -> &[Entry] {
        let count = (FILE_BYTES - size_of::<Header>()) / size_of::<Entry>();
        // SAFETY: as for the header, which the entries follow inside the mapping.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().add(size_of::<Header>()).cast(), count) }
    }

    fn entry(&self, Listing(position): Listing) -> &Entry {
        &self.entries()[position]
    }

    fn in_state(&self, is_wanted: impl Fn(u64) -> bool) -> Vec<Listing> {
        let used = (self.header().count.load(SeqCst) as usize).min(self.entries().len());
        (0..used).map(Listing).filter(|&it| is_wanted(self.entry(it).state.load(SeqCst))).collect()
    }

    fn advance(&self, listing: Listing, from: u64, to: u64) -> bool {
        self.entry(listing).state.compare_exchange(from, to, SeqCst, SeqCst).is_ok()
    }

    fn lift_fences(&self, listing: Listing) {
        self.entry(listing).claims.iter().for_each(|claim| claim.number.store(0, SeqCst));
    }

    pub fn listed(&self) -> Vec<Listing> {
        self.in_state(|state| state != FREE)
    }

    pub fn node(&self, listing: Listing) -> u64 {
        self.entry(listing).node.load(SeqCst)
    }

    /// Whether the supervisor is about to inflate the sizes, or is still doing so at intervals.
    pub fn is_inflation_near(&self) -> bool {
        let (header, now) = (self.header(), Moment::now());
        self.deadline().is_some_and(|deadline| now + NOTICE > deadline)
            && now > load_moment(&header.reported) + MAX_SILENCE
    }

    /// When the supervisor inflates the sizes, unless a serving process puts that off.
    pub fn deadline(&self) -> Option<Moment> {
        Some(load_moment(&self.header().deadline)).filter(|&deadline| deadline != Moment::ZERO)
    }
}

/// The serving process's part.
impl FollowedNodes {
    /// Call first. Returns what earlier processes have left in the list.
    pub fn take_over(&self) -> Vec<Listing> {
        *self.free.lock() = self.in_state(|state| state == FREE);
        let listed = self.listed();
        self.header().is_behind.store((!listed.is_empty()).into(), SeqCst);
        listed
    }

    /// Every size that changed before this process began has been raised.
    pub fn note_caught_up(&self) {
        self.header().is_behind.store(0, SeqCst);
    }

    /// Other hosts' writers wait for this process. They have never stopped waiting for this host, unless the deadline has passed.
    pub fn note_awaited(&self) {
        if self.deadline().is_none_or(|deadline| Moment::now() < deadline) {
            self.note_caught_up();
        }
    }

    /// Unless this is called again, the supervisor inflates the sizes at `deadline`.
    pub fn set_deadline(&self, deadline: Moment) {
        let header = self.header();
        if header.is_behind.load(SeqCst) == 0 {
            store_moment(&header.deadline, deadline);
            store_moment(&header.reported, Moment::now());
        }
    }

    pub fn add(&self, node: u64) -> Result<Listing> {
        let next = || Listing(self.header().count.fetch_add(1, SeqCst) as usize);
        let listing = self.free.lock().pop().unwrap_or_else(next);
        let entry = self.entries().get(listing.0).ok_or(Errno::NFILE)?;
        self.lift_fences(listing);
        entry.node.store(node, SeqCst);
        entry.state.store(LISTED, SeqCst);
        Ok(listing)
    }

    /// Returns false, and leaves the node in the list, if there is an [inflation](Self::inflation) to heed.
    pub fn remove(&self, listing: Listing) -> bool {
        let is_removed = self.advance(listing, LISTED, FREE);
        self.free.lock().extend(is_removed.then_some(listing));
        is_removed
    }

    /// The supervisor drops the pages from `size` on before it inflates. `None` is for a node that has no pages.
    pub fn set_paged_size(&self, listing: Listing, size: Option<u64>) {
        self.entry(listing).paged_size.store(size.unwrap_or(NO_PAGES), SeqCst);
    }

    /// Returns false if there is an [inflation](Self::inflation) to heed first.
    pub fn claim(&self, listing: Listing, claim: Claim, answering: Answering) -> bool {
        let ClaimedRequest { number, threads } = &self.entry(listing).claims[claim as usize];
        let earlier = number.load(SeqCst);
        if earlier & FENCED != 0 {
            return false;
        }
        threads.store(u64::from(answering.thread) << u32::BITS | u64::from(answering.caller), SeqCst);
        number.compare_exchange(earlier, answering.request & !FENCED, SeqCst, SeqCst).is_ok()
    }

    pub fn inflation(&self, listing: Listing) -> Option<Inflation> {
        match self.entry(listing).state.load(SeqCst) {
            INFLATING => Some(Inflation::Begun),
            INFLATED => Some(Inflation::Done),
            _ => None,
        }
    }

    /// Call once [`Inflation::Done`] has been recorded.
    pub fn acknowledge(&self, listing: Listing) {
        self.lift_fences(listing);
        self.advance(listing, INFLATED, LISTED);
    }
}

/// The supervisor's part.
impl FollowedNodes {
    /// Begins to inflate every node if the deadline has passed, and returns whether it has.
    pub fn begin_if_due(&self) -> bool {
        let now = Moment::now();
        if self.deadline().is_none_or(|deadline| now <= deadline) {
            return false;
        }
        self.listed().into_iter().for_each(|listing| _ = self.advance(listing, LISTED, INFLATING));
        // No size is too small any more, so a successor may set its own deadline.
        self.note_caught_up();
        store_moment(&self.header().deadline, now + REPEAT_AFTER);
        true
    }

    /// The nodes whose inflation has begun, under this supervisor or an earlier one.
    pub fn begun(&self) -> Vec<Listing> {
        self.in_state(|state| state == INFLATING)
    }

    /// Makes all further claims fail. Returns the last ones that have succeeded, whose answers may have left long ago.
    pub fn fence(&self, listing: Listing) -> Vec<(Claim, Answering)> {
        let fence = |claim: Claim| {
            let ClaimedRequest { number, threads } = &self.entry(listing).claims[claim as usize];
            let (request, threads) = (number.fetch_or(FENCED, SeqCst) & !FENCED, threads.load(SeqCst));
            let answering =
                Answering { request, caller: threads as u32, thread: (threads >> u32::BITS) as u32 };
            (request != 0).then_some((claim, answering))
        };
        [Claim::Seek, Claim::Update, Claim::LastPage].into_iter().filter_map(fence).collect()
    }

    pub fn paged_size(&self, listing: Listing) -> Option<u64> {
        Some(self.entry(listing).paged_size.load(SeqCst)).filter(|&size| size != NO_PAGES)
    }

    /// The size `is_inflated` unless the kernel does not have the node.
    pub fn end(&self, listing: Listing, is_inflated: bool) {
        if !is_inflated {
            self.lift_fences(listing);
        }
        self.advance(listing, INFLATING, if is_inflated { INFLATED } else { LISTED });
    }
}

impl AsFd for FollowedNodes {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

fn load_moment(word: &AtomicU64) -> Moment {
    Moment(Duration::from_nanos(word.load(SeqCst)))
}

fn store_moment(word: &AtomicU64, moment: Moment) {
    word.store(moment.0.as_nanos() as u64, SeqCst);
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANSWERING: Answering = Answering { request: 42, caller: 8, thread: 9 };
    const LONG_AGO: Moment = Moment(Duration::from_nanos(1));

    #[test]
    fn the_layout_is_that_of_the_first_release_with_this_list() {
        assert_eq!((size_of::<Header>(), size_of::<Entry>(), FILE_BYTES), (32, 72, 1 << 30));
    }

    #[test]
    fn a_fenced_node_is_neither_claimed_nor_removed_until_its_inflation_is_acknowledged() {
        let list = FollowedNodes::create().unwrap();
        let listing = list.add(7).unwrap();
        assert!(list.claim(listing, Claim::Update, ANSWERING));
        list.set_deadline(LONG_AGO);
        assert!(list.begin_if_due());
        assert_eq!(list.fence(listing), [(Claim::Update, ANSWERING)]);
        for inflation in [Inflation::Begun, Inflation::Done] {
            assert_eq!(list.inflation(listing), Some(inflation));
            assert!(!list.claim(listing, Claim::Seek, ANSWERING) && !list.remove(listing));
            list.end(listing, true);
        }
        list.acknowledge(listing);
        assert!(list.claim(listing, Claim::Seek, ANSWERING) && list.remove(listing));
    }

    #[test]
    fn a_successor_that_is_awaited_only_after_the_deadline_does_not_move_it() {
        let list = FollowedNodes::create().unwrap();
        list.add(7).unwrap();
        list.set_deadline(LONG_AGO);
        list.take_over();
        list.note_awaited();
        list.set_deadline(Moment::now() + Duration::from_secs(3600));
        assert!(list.begin_if_due());
    }

    #[test]
    fn a_successor_moves_the_deadline_only_once_it_has_caught_up() {
        for has_caught_up in [false, true] {
            let list = FollowedNodes::create().unwrap();
            list.add(7).unwrap();
            list.set_deadline(LONG_AGO);
            let successor = FollowedNodes::open(list.as_fd().try_clone_to_owned().unwrap()).unwrap();
            assert_eq!(Vec::from_iter(successor.take_over().into_iter().map(|it| list.node(it))), [7]);
            if has_caught_up {
                successor.note_caught_up();
            }
            successor.set_deadline(Moment::now() + Duration::from_secs(3600));
            assert_eq!(list.begin_if_due(), !has_caught_up);
        }
    }
}
