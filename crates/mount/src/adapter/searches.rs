//! Lets a loader open leased files while no meta leader answers.
//!
//! The kernel fetches the attributes of each directory on a path, to check its mode. Those include times, which are leased for
//! only a second. A caller that opens a file for reading sees none of them, so it gets the leased mode at once.
//!
//! Every other caller waits in that `GETATTR`, where it holds no lock of the kernel's and can be killed. So does one whose path
//! has a name that is being looked up already, because the kernel would make it wait for that lookup, deaf to signals.
//!
//! If the directory has no cached name that is on the caller's path, the caller either has followed a symbolic link, or is about
//! to stall. Only its lookup shows which, so such callers take turns.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use catena_client::InodeId;
use parking_lot::{Condvar, Mutex};

use super::Adapter;
use crate::fuse::abi::InHeader;
use crate::fuse::caller;
use crate::fuse::caller_memory::CallerMemory;
use crate::kernel::nodes::Dentry;

/// A caller that is refused entry to the directory sends no lookup.
const MAX_TURN: Duration = Duration::from_secs(3);

/// The walks that go on without a leader.
#[derive(Default)]
pub struct Searches {
    state: Mutex<State>,
    turn_ended: Condvar,
}

#[derive(Default)]
struct State {
    /// The lookups that wait for a leader, by the numbers of their requests.
    stalled: HashMap<u64, Dentry>,
    /// For each directory, the thread whose lookup is awaited, and until when.
    turns: HashMap<InodeId, (u32, Instant)>,
}

impl Adapter {
    /// Runs a lookup.
    pub(super) fn noting_stall<T>(&self, header: InHeader, dentry: &Dentry, find: impl FnOnce() -> T) -> T {
        if !self.client.lacks_leader(dentry.parent) {
            return find();
        }
        let stalls = !self.client.has_cached_name(dentry.parent, &dentry.name);
        let mut state = self.searches.state.lock();
        state.stalled.extend(stalls.then(|| (header.unique, dentry.clone())));
        state.turns.retain(|_, &mut (thread, _)| thread != header.pid);
        drop(state);
        self.searches.turn_ended.notify_all();
        let found = find();
        self.searches.state.lock().stalled.remove(&header.unique);
        found
    }

    /// Whether a directory's `GETATTR` may be answered with times that are out of date.
    pub(super) fn only_searches(&self, header: InHeader) -> bool {
        let Some(path) = self.inspections.run(header, move || path_opened_to_read(header.pid)) else {
            return false;
        };
        let (directory, names) = (InodeId(header.node), || path.split(|&byte| byte == b'/'));
        let knows_the_way = names().any(|name| self.client.has_cached_name(directory, name));
        let is_on_path = |it: &Dentry| it.parent == directory && names().any(|name| *name == *it.name);
        let mut state = self.searches.state.lock();
        while !state.stalled.values().any(is_on_path) {
            if knows_the_way {
                return true;
            }
            let now = Instant::now();
            state.turns.retain(|_, &mut (thread, end)| thread != header.pid && now < end);
            let Some(&(_, end)) = state.turns.get(&directory) else {
                state.turns.insert(directory, (header.pid, now + MAX_TURN));
                return true;
            };
            self.searches.turn_ended.wait_until(&mut state, end);
        }
        false
    }
}

/// The path of the thread's `open`, if that can change nothing.
fn path_opened_to_read(thread: u32) -> Option<Vec<u8>> {
    let (call, memory) = (caller::raw_call(thread)?, CallerMemory::new(thread));
    let (path, flags) = match (call.number, call.arguments) {
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_open, [path, flags, ..]) => (path, flags),
        (libc::SYS_openat, [_, path, flags, ..]) => (path, flags),
        (libc::SYS_openat2, [_, path, how, ..]) => (path, memory.array::<u64>(how, 1).ok()?[0]),
        _ => return None,
    };
    let only_reads = flags as i32 & (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) == libc::O_RDONLY;
    memory.path(path).filter(|_| only_reads)
}
