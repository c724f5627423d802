//! The nodes that are open for reading, in memory that the supervisor shares.
//!
//! The kernel ends some reads at its remembered size, with no request. If the serving process is dead or frozen while its
//! lease runs out, the supervisor therefore inflates the sizes of these nodes.
//!
//! An answer that carries a size would undo that, and an `lseek` would return the inflated size. So one word of each entry
//! orders the two processes. Either the serving process [claims](FollowedNodes::claim) it for its answer first, and the
//! supervisor then fails that request unless it has been answered. Or the supervisor marks it first, and the claim fails.
//! A request cannot be failed while the kernel copies its answer, and its caller still sleeps then. So the supervisor waits
//! for the answering thread first, and for the caller afterwards.
//!
//! The list is the second half of the file of [`MappedNodes`](super::MappedNodes), and passes from each serving process to
//! the next. The supervisor may be of an earlier release, so the layout never changes. It is words of 64 bits: a deadline,
//! a flag, a count of entries, a heartbeat, and the entries. Each has a node, two threads (the answering one above the caller), and a
//! state with the claimed request.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use catena_types::Moment;
use memmap2::{MmapOptions, MmapRaw};
use parking_lot::Mutex;
use rustix::io::{Errno, Result};

use super::abi::InHeader;
use super::mapped_nodes::LIST_BYTES;
use super::own_calls::this_thread;
use super::{Device, caller};

/// The remembered size of a file whose growth this host may miss. No read ends at it.
pub const INFLATED_SIZE: u64 = 1 << 62;
/// No file has this extended attribute. The supervisor removes it to take the inode lock.
pub const HOLD_XATTR: &str = "trusted.catena.hold-appends";
/// After this [silence](FollowedNodes::silence), the supervisor holds up appends. It leaves most of a lease for finding them.
pub const MAX_SILENCE: Duration = Duration::from_secs(3);

const DEADLINE: usize = 0;
/// Set while a successor has yet to learn the sizes that changed before it began. The deadline then stands still.
const IS_BEHIND: usize = 1;
const COUNT: usize = 2;
/// When the serving process last ran.
const HEARTBEAT: usize = 3;
const FIRST_ENTRY: usize = 4;

const STATE: u64 = 3 << 62;
const FREE: u64 = 0;
const LISTED: u64 = 1 << 62;
const INFLATING: u64 = 2 << 62;
const INFLATED: u64 = 3 << 62;

/// Less than the time that is left of a lease when a size is last lowered under it.
const REPEAT_AFTER: Duration = Duration::from_millis(500);

/// The list of one mount.
pub struct FollowedNodes {
    map: MmapRaw,
    /// Used only by the serving process.
    free: Mutex<Vec<Listing>>,
}

/// A node's place in the list.
#[derive(Clone, Copy)]
pub struct Listing(usize);

/// How far the supervisor has got with a node.
#[derive(Clone, Copy, PartialEq)]
pub enum Inflation {
    Begun,
    Done,
}

impl FollowedNodes {
    pub fn open(file: BorrowedFd) -> io::Result<Self> {
        let map = MmapOptions::new().offset(LIST_BYTES as u64).len(LIST_BYTES).map_raw(&file)?;
        Ok(Self { map, free: Mutex::default() })
    }

    fn words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is aligned and lives as long as `self`, nobody truncates its file, and both processes
        // use it only through these atomics.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().cast(), self.map.len() / size_of::<u64>()) }
    }

    fn entries(&self) -> &[[AtomicU64; 3]] {
        self.words()[FIRST_ENTRY..].as_chunks().0
    }

    fn used_entries(&self) -> impl Iterator<Item = &[AtomicU64; 3]> {
        self.entries().iter().take(self.words()[COUNT].load(SeqCst) as usize)
    }

    /// For a serving process that starts. Returns the nodes that its predecessors have left in the list.
    pub fn take_over(&self) -> Vec<(u64, Listing)> {
        let mut listed = Vec::new();
        for (position, [node, _, word]) in self.used_entries().enumerate() {
            match word.load(SeqCst) & STATE {
                FREE => self.free.lock().push(Listing(position)),
                _ => listed.push((node.load(SeqCst), Listing(position))),
            }
        }
        self.words()[IS_BEHIND].store((!listed.is_empty()).into(), SeqCst);
        self.set_deadline(Moment::ZERO);
        listed
    }

    /// Every size that changed before this process began has been raised.
    pub fn note_caught_up(&self) {
        self.words()[IS_BEHIND].store(0, SeqCst);
    }

    /// Unless this is called again, the supervisor inflates the sizes at `deadline`. Zero is no deadline.
    pub fn set_deadline(&self, deadline: Moment) {
        if !self.is_behind() {
            self.words()[DEADLINE].store(deadline.0.as_nanos() as u64, SeqCst);
        }
    }

    /// Whether the supervisor will inflate the sizes at a predecessor's deadline.
    pub fn is_behind(&self) -> bool {
        self.words()[IS_BEHIND].load(SeqCst) != 0
    }

    /// A successor that is behind counts as silent, so that appends are held up before the inflation.
    pub fn note_running(&self) {
        if !self.is_behind() {
            self.words()[HEARTBEAT].store(Moment::now().0.as_nanos() as u64, SeqCst);
        }
    }

    /// The time since [`Self::note_running`].
    pub fn silence(&self) -> Duration {
        Moment::now().0.saturating_sub(Duration::from_nanos(self.words()[HEARTBEAT].load(SeqCst)))
    }

    pub fn listed(&self) -> impl Iterator<Item = u64> {
        self.used_entries().filter(|it| it[2].load(SeqCst) & STATE != FREE).map(|it| it[0].load(SeqCst))
    }

    pub fn add(&self, node: u64) -> Result<Listing> {
        let next = || Listing(self.words()[COUNT].fetch_add(1, SeqCst) as usize);
        let listing = self.free.lock().pop().unwrap_or_else(next);
        let [listed, _, word] = self.entries().get(listing.0).ok_or(Errno::NFILE)?;
        listed.store(node, SeqCst);
        word.store(LISTED, SeqCst);
        Ok(listing)
    }

    /// Returns false, and leaves the node in the list, if there is an [inflation](Self::inflation) to heed.
    pub fn remove(&self, listing: Listing) -> bool {
        let is_removed = advance(&self.entries()[listing.0][2], LISTED, |_| FREE);
        self.free.lock().extend(is_removed.then_some(listing));
        is_removed
    }

    /// Call before `request` gets an answer from which the kernel takes a size, or after which it uses its own. Returns false
    /// if there is an [inflation](Self::inflation) to heed first. A program's request must be answered by the thread that claims it.
    pub fn claim(&self, listing: Listing, request: InHeader) -> bool {
        let [_, threads, word] = &self.entries()[listing.0];
        threads.store(u64::from(this_thread()) << u32::BITS | u64::from(request.pid), SeqCst);
        advance(word, LISTED, |_| LISTED | request.unique & !STATE)
    }

    /// Call once the answer that this thread may have claimed has left. The supervisor then no longer waits for the thread.
    pub fn note_answered(&self, listing: Listing) {
        let is_own = |threads| answering(threads).is_some_and(|thread| thread == this_thread());
        let keep_caller = |threads| is_own(threads).then_some(u64::from(threads as u32));
        let _ = self.entries()[listing.0][1].fetch_update(SeqCst, SeqCst, keep_caller);
    }

    pub fn inflation(&self, listing: Listing) -> Option<Inflation> {
        match self.entries()[listing.0][2].load(SeqCst) & STATE {
            INFLATING => Some(Inflation::Begun),
            INFLATED => Some(Inflation::Done),
            _ => None,
        }
    }

    /// Call once [`Inflation::Done`] has been recorded.
    pub fn acknowledge(&self, listing: Listing) {
        advance(&self.entries()[listing.0][2], INFLATED, |_| LISTED);
    }

    /// The supervisor calls this several times a second. Returns the number of sizes that it has inflated, including those
    /// that a supervisor before it had begun to. It calls `drop_pages` first, or `sendfile` would give out a last page's zeros.
    pub fn inflate_if_due(&self, device: &Device, is_first_call: bool, drop_pages: impl FnOnce()) -> usize {
        let (now, deadline) = (Moment::now(), self.words()[DEADLINE].load(SeqCst));
        if deadline != 0 && now.0 > Duration::from_nanos(deadline) {
            self.used_entries().for_each(|[.., word]| _ = advance(word, LISTED, |claim| INFLATING | claim));
            self.note_caught_up();
            self.set_deadline(now + REPEAT_AFTER);
        } else if !is_first_call {
            return 0;
        }
        let mut marked = Vec::new();
        for [node, threads, word] in self.used_entries().filter(|it| it[2].load(SeqCst) & STATE == INFLATING)
        {
            let claim = Some(word.load(SeqCst) & !STATE).filter(|&request| request != 0);
            claim.inspect(|&request| device.fail(request));
            // The order matters: once the answering thread is out of its call, it has woken the caller.
            let is_answering = || answering(threads.load(SeqCst)).is_some_and(caller::is_under_way);
            let is_awaited =
                claim.is_some() && (is_answering() || caller::is_runnable(threads.load(SeqCst) as u32));
            marked.push((is_awaited.then_some(threads), node.load(SeqCst), word));
        }
        if !marked.is_empty() {
            drop_pages();
        }
        marked.sort_by_key(|(awaited, ..)| awaited.is_some());
        for &(awaited, node, word) in &marked {
            awaited.into_iter().for_each(await_answer);
            device.drop_attributes(node);
            // This fails only if the kernel does not have the node.
            let is_applied = device.raise_size(node, INFLATED_SIZE).is_ok();
            advance(word, INFLATING, |_| if is_applied { INFLATED } else { LISTED });
        }
        marked.len()
    }
}

fn answering(threads: u64) -> Option<u32> {
    Some((threads >> u32::BITS) as u32).filter(|&thread| thread != 0)
}

/// Returns once an answer that the kernel may be copying has reached its caller, who has acted on it.
fn await_answer(threads: &AtomicU64) {
    let answering = || answering(threads.load(SeqCst));
    if let Some(thread) = answering() {
        caller::await_end_of_call(thread, || answering() == Some(thread));
    }
    caller::await_progress(threads.load(SeqCst) as u32);
}

/// Replaces an entry's last word if it has the state `from`. `next` is given the claimed request.
fn advance(word: &AtomicU64, from: u64, next: impl Fn(u64) -> u64) -> bool {
    word.fetch_update(SeqCst, SeqCst, |word| (word & STATE == from).then(|| next(word & !STATE))).is_ok()
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::fd::AsFd;
    use std::os::unix::net::UnixStream;

    use zerocopy::{FromZeros, IntoBytes};

    use super::*;
    use crate::fuse::MappedNodes;
    use crate::fuse::abi::OutHeader;

    fn request(unique: u64) -> InHeader {
        InHeader { unique, ..InHeader::new_zeroed() }
    }

    #[test]
    fn a_claimed_request_is_failed_before_its_node_is_inflated() {
        let list = FollowedNodes::open(MappedNodes::create().unwrap().as_fd()).unwrap();
        assert!(list.claim(list.add(7).unwrap(), request(42)));
        list.set_deadline(Moment(Duration::from_nanos(1)));
        let (mut reader, writer) = io::pipe().unwrap();
        assert_eq!(list.inflate_if_due(&Device::inherit(writer.into(), Default::default()), false, || ()), 1);
        let mut first = [0; size_of::<OutHeader>()];
        reader.read_exact(&mut first).unwrap();
        assert_eq!(first, OutHeader { length: 16, error: -libc::EIO, unique: 42 }.as_bytes());
    }

    /// Inflates while the thread that has claimed an answer is blocked in the kernel, as the parent of a `vfork` is, for at
    /// most `limit`. Returns whether the inflation waited for that thread.
    fn inflation_waits(has_answered: bool, limit: Duration) -> bool {
        let list = &FollowedNodes::open(MappedNodes::create().unwrap().as_fd()).unwrap();
        let (listing, (mut ours, theirs)) = (list.add(7).unwrap(), UnixStream::pair().unwrap());
        let (_reader, writer) = io::pipe().unwrap();
        let device = Device::inherit(writer.into(), Default::default());
        std::thread::scope(|scope| {
            scope.spawn(move || {
                assert!(list.claim(listing, request(42)));
                if has_answered {
                    list.note_answered(listing);
                }
                let (thread, flags) = (this_thread(), libc::CLONE_VFORK | libc::CLONE_FILES | libc::SIGCHLD);
                // SAFETY: the child has a copy of the memory, and makes only system calls.
                unsafe {
                    let child = libc::syscall(libc::SYS_clone, flags as u64, 0_u64, 0_u64, 0_u64, 0_u64);
                    if child == 0 {
                        let _ = rustix::io::write(&theirs, thread.as_bytes());
                        let _ = rustix::io::read(&theirs, &mut [0]);
                        libc::_exit(0);
                    }
                    libc::waitpid(child as i32, std::ptr::null_mut(), 0);
                }
            });
            let mut thread = 0_u32;
            ours.read_exact(thread.as_mut_bytes()).unwrap();
            while caller::is_runnable(thread) {
                std::thread::yield_now();
            }
            list.set_deadline(Moment(Duration::from_nanos(1)));
            let (sender, inflated) = std::sync::mpsc::channel();
            scope.spawn(move || sender.send(list.inflate_if_due(&device, false, || ())));
            let early = inflated.recv_timeout(limit).ok();
            rustix::io::write(&ours, &[0]).unwrap();
            assert_eq!(early.or_else(|| inflated.recv().ok()), Some(1));
            early.is_none()
        })
    }

    #[test]
    fn an_inflation_waits_for_a_thread_that_may_be_sending_a_claimed_answer() {
        assert!(inflation_waits(false, Duration::from_millis(200)));
    }

    #[test]
    fn an_inflation_does_not_wait_for_a_thread_whose_answer_has_left() {
        assert!(!inflation_waits(true, Duration::from_secs(60)));
    }

    #[test]
    fn a_marked_node_is_neither_claimed_nor_removed_until_its_inflation_is_acknowledged() {
        let list = FollowedNodes::open(MappedNodes::create().unwrap().as_fd()).unwrap();
        let listing = list.add(7).unwrap();
        for state in [INFLATING, INFLATED] {
            list.entries()[0][2].store(state, SeqCst);
            assert!(!list.claim(listing, request(42)) && !list.remove(listing));
            list.acknowledge(listing);
            assert_eq!(list.claim(listing, request(42)), state == INFLATED);
        }
    }
}
