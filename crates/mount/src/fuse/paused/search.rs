//! Finds the processes that a pause is for.
//!
//! Reading a process's `maps` waits for the lock on its memory, which it may hold while it waits for this mount. So other threads
//! look at the processes. One whose look is blocked counts as found until that look ends, if it can see the mount.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::{POLL_INTERVAL, THREADS};
use crate::fuse::budgets::Budget;
use crate::fuse::caller::is_runnable;
use crate::fuse::caller_memory::CallerMemory;
use crate::fuse::own_calls::this_thread;
use crate::fuse::thread_state::is_shortage;
use crate::fuse::{DeviceNumber, open_proc, processes};

/// A look that sleeps after this long is taken for blocked.
const MAX_LOOK_TIME: Duration = Duration::from_millis(100);
/// A process that has shown nothing this often counts as found, if it can see the mount.
const MAX_ATTEMPTS: usize = 10;

/// The looks in progress, by process, with their threads and when they began. All searches share it, so a process blocks at most
/// one thread.
static LOOKS: Mutex<BTreeMap<u32, (u32, Instant)>> = Mutex::new(BTreeMap::new());

/// Whom to pause.
pub enum Users {
    /// The processes that have one of these inodes mapped or open. A descriptor is enough for `sendfile`.
    Readers(HashSet<u64>),
    /// The processes that have one of these inodes open.
    Holders(HashSet<u64>),
    /// The processes that have a mapping which can store to this inode. An `mmap` that begins later drops the pages first.
    Writers(u64),
    /// The processes that map any file, or have one of these inodes open.
    AllMappers(HashSet<u64>),
}

/// One pause's search. Dropping it ends the looks that have yet to begin.
pub struct Search {
    shared: Arc<Shared>,
    /// The processes that have been listed, and whether each can see the mount.
    listed: HashMap<u32, bool>,
}

struct Shared {
    device: DeviceNumber,
    users: Users,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The processes whose look has not ended.
    unknown: VecDeque<u32>,
    found: HashSet<u32>,
    lookers: usize,
}

impl Search {
    pub fn new(device: DeviceNumber, users: Users) -> Self {
        Self { shared: Arc::new(Shared { device, users, state: Mutex::default() }), listed: HashMap::new() }
    }

    /// Those that can see the mount come first, since nearly all users are among them.
    pub fn add_new_processes(&mut self) {
        let all = HashSet::<u32>::from_iter(
            despite_shortage(|| processes::numbers_in("/proc")).unwrap_or_default(),
        );
        self.listed.retain(|process, _| all.contains(process));
        let mut new = Vec::from_iter(all.into_iter().filter(|process| !self.listed.contains_key(process)));
        new.retain(|&process| process != std::process::id());
        let mut namespaces = HashMap::new();
        for &process in &new {
            let namespace = std::fs::metadata(format!("/proc/{process}/ns/mnt")).map(|it| it.ino()).ok();
            let sees_mount = || sees_mount(process, self.shared.device);
            self.listed.insert(process, *namespaces.entry(namespace).or_insert_with(sees_mount));
        }
        new.sort_by_key(|&process| std::cmp::Reverse((self.listed[&process], process)));
        let state = &mut *self.shared.state.lock();
        state.found.retain(|process| self.listed.contains_key(process));
        state.unknown.extend(new);
    }

    /// Returns the processes that count as found, and whether every look has ended or is blocked.
    pub fn advance(&self) -> (HashSet<u32>, bool) {
        let mut blocked = LOOKS.lock().clone();
        blocked.retain(|_, &mut (thread, began)| began.elapsed() >= MAX_LOOK_TIME && !is_runnable(thread));
        let state = &mut *self.shared.state.lock();
        blocked.retain(|process, _| state.unknown.contains(process));
        let has_ended = blocked.len() >= state.unknown.len();
        if !has_ended && state.lookers <= blocked.len() {
            state.lookers += 1;
            let shared = self.shared.clone();
            THREADS.run(move || shared.look_at_all());
        }
        let suspects =
            blocked.into_keys().filter(|&it| self.listed.get(&it) == Some(&true) && !is_own_child(it));
        (state.found.iter().copied().chain(suspects).collect(), has_ended)
    }
}

impl Drop for Search {
    fn drop(&mut self) {
        self.shared.state.lock().unknown.clear();
    }
}

impl Shared {
    fn look_at_all(&self) {
        while let Some(process) = self.begin_look() {
            let is_user = self.is_user(process);
            let state = &mut *self.state.lock();
            state.unknown.iter().position(|&it| it == process).map(|place| state.unknown.remove(place));
            state.found.extend(is_user.then_some(process));
            LOOKS.lock().remove(&process);
        }
    }

    fn begin_look(&self) -> Option<u32> {
        let (mut state, mut looks) = (self.state.lock(), LOOKS.lock());
        let next = state.unknown.iter().copied().find(|process| !looks.contains_key(process));
        looks.extend(next.map(|process| (process, (this_thread(), Instant::now()))));
        state.lookers -= usize::from(next.is_none());
        next
    }

    fn is_user(&self, process: u32) -> bool {
        // A thread that ends or runs `execve` during the look can show nothing, so the look is repeated.
        for thread in std::iter::from_fn(|| live_thread(process)).take(MAX_ATTEMPTS) {
            match despite_shortage(|| self.is_using(thread)) {
                Ok(is_using) if is_using || !processes::is_exiting(thread) => return is_using,
                // A security module hides it, and forbids tracing it too.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => return false,
                _ => {}
            }
        }
        live_thread(process).is_some() && sees_mount(process, self.device)
    }

    /// A file that is mapped and closed meanwhile shows in one of the two looks, in this order.
    fn is_using(&self, thread: u32) -> io::Result<bool> {
        let budget = &Budget::unlimited();
        let mut open =
            processes::descriptors_on(thread, self.device, budget)?.into_iter().map(|(_, inode)| inode);
        match &self.users {
            Users::Holders(inodes) => return Ok(open.any(|it| inodes.contains(&it))),
            Users::Readers(inodes) | Users::AllMappers(inodes) if open.any(|it| inodes.contains(&it)) => {
                return Ok(true);
            }
            // Unlike `maps` since Linux 6.17, this file waits for an `mmap` that is under way.
            Users::Writers(wanted) if open.any(|it| it == *wanted) => {
                _ = open_proc(thread, "cmdline")?.read(&mut [0])?
            }
            _ => {}
        }
        let memory = CallerMemory::new(thread);
        match &self.users {
            Users::Readers(inodes) => memory.maps_file(self.device, budget, |it| inodes.contains(&it)),
            Users::Writers(wanted) => memory.can_store_to_file(self.device, budget, |it| it == *wanted),
            Users::AllMappers(_) => memory.maps_file(self.device, budget, |_| true),
            Users::Holders(_) => Ok(false),
        }
    }
}

/// The supervisor's serving process uses no page, and the drop needs it.
fn is_own_child(process: u32) -> bool {
    processes::status_field(process, "PPid:") == Some(std::process::id().to_string())
}

/// `None` for a process that has ended, or belongs to the kernel.
fn live_thread(process: u32) -> Option<u32> {
    let is_live = |&thread: &u32| !processes::is_exiting(thread);
    Some(process).filter(is_live).or_else(|| threads_of(process).into_iter().find(is_live))
}

pub fn threads_of(process: u32) -> Vec<u32> {
    despite_shortage(|| processes::numbers_in(&format!("/proc/{process}/task"))).unwrap_or_default()
}

pub fn sees_mount(process: u32, DeviceNumber(major, minor): DeviceNumber) -> bool {
    let mounts = despite_shortage(|| std::fs::read(format!("/proc/{process}/mountinfo"))).unwrap_or_default();
    let device = format!("{major}:{minor}");
    String::from_utf8_lossy(&mounts).lines().any(|line| line.split(' ').nth(2) == Some(&device))
}

/// Waits out a shortage of descriptors or memory, which says nothing about the process in question.
fn despite_shortage<T>(read: impl Fn() -> io::Result<T>) -> io::Result<T> {
    loop {
        match read() {
            Err(error) if is_shortage(&error) => std::thread::sleep(10 * POLL_INTERVAL),
            outcome => return outcome,
        }
    }
}
