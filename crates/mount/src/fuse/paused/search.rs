//! Finds the processes that a pause is for.
//!
//! Each process first gets a *quick look*, within a [budget](crate::fuse::budgets). One that exceeds it gets a *whole look*, on a thread
//! that serves only its user. Reading a process's `maps` also waits for the lock on its memory, which it may hold while it waits for
//! this mount. So no look runs on the thread that pauses.
//!
//! Invariant: no process delays the search for long. One whose look is blocked or slow counts as found until that look ends, if it can
//! see the mount.

use std::cell::LazyCell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::overlays::{self, Overlays};
use super::{POLL_INTERVAL, THREADS};
use crate::fuse::budgets::{Budget, Budgets, is_over_budget};
use crate::fuse::caller::is_runnable;
use crate::fuse::caller_memory::{CallerMemory, MappedFile};
use crate::fuse::own_calls::this_thread;
use crate::fuse::thread_state::is_shortage;
use crate::fuse::{DeviceNumber, open_proc, priority, processes};

/// A quick look that sleeps after this long is taken for blocked.
const MAX_LOOK_TIME: Duration = Duration::from_millis(100);
/// How long the search waits for a process that has exceeded its budget.
const MAX_WAIT_FOR_WHOLE_LOOK: Duration = Duration::from_millis(300);
/// A process that has shown nothing this often counts as found, if it can see the mount.
const MAX_ATTEMPTS: usize = 10;

/// They can have a real-time priority, so they leave half of the cores alone.
static QUICK_LOOKERS: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, |cores| (cores.get() / 2).clamp(1, 8)));

/// The looks in progress, by process, with their threads and when they began. All searches share it, so a process blocks at most
/// one thread for each kind of look.
static LOOKS: Mutex<BTreeMap<(u32, Look), (u32, Instant)>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Look {
    Quick,
    Whole { user: u32 },
}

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

/// One pause's search. Dropping it ends its looks.
pub struct Search {
    shared: Arc<Shared>,
    /// The processes that have been listed, and whether each can see the mount.
    listed: HashMap<u32, bool>,
}

struct Shared {
    device: DeviceNumber,
    users: Users,
    /// The [overlays] that some process can see.
    overlays: Mutex<Arc<Overlays>>,
    quick_budgets: Budgets,
    /// It has no limit until the search is dropped.
    whole_budget: Budget,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// In the order of their looks.
    unknown: Vec<Unknown>,
    found: HashSet<u32>,
    /// How many threads take each kind of look.
    lookers: HashMap<Look, usize>,
}

/// A process whose look has not ended.
struct Unknown {
    process: u32,
    look: Look,
    since: Instant,
}

impl Search {
    pub fn new(device: DeviceNumber, users: Users) -> Self {
        let (overlays, quick_budgets, state) = Default::default();
        let shared =
            Shared { device, users, overlays, quick_budgets, whole_budget: Budget::unlimited(), state };
        Self { shared: Arc::new(shared), listed: HashMap::new() }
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
        let own_points =
            LazyCell::new(|| overlays::mount_points(&mounts_of(std::process::id()), self.shared.device));
        for &process in &new {
            let namespace = std::fs::metadata(format!("/proc/{process}/ns/mnt")).map(|it| it.ino()).ok();
            let sees_mount = || self.shared.read_mounts_of(process, &own_points);
            // A process sees only the mounts below its root.
            let root = std::fs::read_link(format!("/proc/{process}/root")).ok();
            self.listed.insert(process, *namespaces.entry((namespace, root)).or_insert_with(sees_mount));
        }
        new.sort_by_key(|&process| std::cmp::Reverse((self.listed[&process], process)));
        let state = &mut *self.shared.state.lock();
        state.found.retain(|process| self.listed.contains_key(process));
        let since = Instant::now();
        state.unknown.extend(new.into_iter().map(|process| Unknown { process, look: Look::Quick, since }));
    }

    /// Returns the processes that count as found, and whether every look has ended, is blocked or has had its time.
    pub fn advance(&self) -> (HashSet<u32>, bool) {
        let looks = LOOKS.lock().clone();
        let mut blocked = looks.clone();
        blocked.retain(|&(_, look), &mut (thread, began)| {
            look == Look::Quick && began.elapsed() >= MAX_LOOK_TIME && !is_runnable(thread)
        });
        let mut state = self.shared.state.lock();
        let (mut wanted, mut overdue) = (HashMap::<Look, usize>::new(), Vec::new());
        let (mut has_ended, mut blocked_lookers) = (true, 0);
        for &Unknown { process, look, since } in &state.unknown {
            let is_blocked = blocked.contains_key(&(process, look));
            let is_overdue = is_blocked || look != Look::Quick && since.elapsed() >= MAX_WAIT_FOR_WHOLE_LOOK;
            overdue.extend(is_overdue.then_some(process));
            has_ended &= is_overdue;
            blocked_lookers += usize::from(is_blocked);
            wanted.extend((!looks.contains_key(&(process, look))).then_some((look, 1)));
        }
        wanted.entry(Look::Quick).and_modify(|count| *count = blocked_lookers + *QUICK_LOOKERS);
        for (look, count) in wanted {
            let lookers = state.lookers.entry(look).or_default();
            *lookers += usize::from(*lookers < count && self.start_looker(look));
        }
        let mut found = state.found.clone();
        drop(state);
        found.extend(
            overdue.into_iter().filter(|&it| self.listed.get(&it) == Some(&true) && !is_own_child(it)),
        );
        (found, has_ended)
    }

    /// Returns false if no thread can be started.
    fn start_looker(&self, look: Look) -> bool {
        let shared = self.shared.clone();
        if look == Look::Quick {
            THREADS.run(move || shared.look_at_all(look));
            return true;
        }
        let run = move || {
            priority::share_cores();
            shared.look_at_all(look);
        };
        std::thread::Builder::new().name("whole-look".into()).spawn(run).is_ok()
    }
}

impl Drop for Search {
    fn drop(&mut self) {
        self.shared.state.lock().unknown.clear();
        self.shared.whole_budget.cancel();
    }
}

impl Shared {
    /// Records the process's overlays. Returns whether it can see the mount, or one that is likely to be above it.
    fn read_mounts_of(&self, process: u32, own_points: &[String]) -> bool {
        let mounts = mounts_of(process);
        let its_points = overlays::mount_points(&mounts, self.device);
        let has_likely = Arc::make_mut(&mut self.overlays.lock()).add(&mounts, &its_points, own_points);
        has_likely || !its_points.is_empty()
    }

    fn look_at_all(&self, look: Look) {
        while let Some(process) = self.begin_look(look) {
            let user = processes::user_of(process).unwrap_or_default();
            let is_user = match look {
                Look::Quick => self.quick_budgets.grant(user, |budget| self.is_user(process, budget)),
                Look::Whole { .. } => self.is_user(process, &self.whole_budget),
            };
            let state = &mut *self.state.lock();
            if let Some(place) = state.unknown.iter().position(|it| (it.process, it.look) == (process, look))
            {
                state.unknown.remove(place);
                let again = Unknown { process, look: Look::Whole { user }, since: Instant::now() };
                state.unknown.extend(is_user.is_none().then_some(again));
                state.found.extend((is_user == Some(true)).then_some(process));
            }
            LOOKS.lock().remove(&(process, look));
        }
    }

    fn begin_look(&self, look: Look) -> Option<u32> {
        let (mut state, mut looks) = (self.state.lock(), LOOKS.lock());
        let mut waiting = state.unknown.iter().filter(|it| it.look == look).map(|it| it.process);
        let next = waiting.find(|&process| !looks.contains_key(&(process, look)));
        looks.extend(next.map(|process| ((process, look), (this_thread(), Instant::now()))));
        *state.lookers.entry(look).or_default() -= usize::from(next.is_none());
        next
    }

    /// `None` if the budget runs out.
    fn is_user(&self, process: u32, budget: &Budget) -> Option<bool> {
        // A thread that ends or runs `execve` during the look can show nothing, so the look is repeated.
        for thread in std::iter::from_fn(|| live_thread(process)).take(MAX_ATTEMPTS) {
            match despite_shortage(|| self.is_using(thread, budget)) {
                Ok(is_using) if is_using || !processes::is_exiting(thread) => return Some(is_using),
                Err(error) if is_over_budget(&error) => return None,
                // A security module hides it, and forbids tracing it too.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => return Some(false),
                _ => {}
            }
        }
        Some(live_thread(process).is_some() && sees_mount(process, self.device))
    }

    /// A file that is mapped and closed meanwhile shows in one of the two looks, in this order.
    fn is_using(&self, thread: u32, budget: &Budget) -> io::Result<bool> {
        let is_wanted = |inode| match &self.users {
            Users::Readers(all) | Users::Holders(all) | Users::AllMappers(all) => all.contains(&inode),
            Users::Writers(wanted) => inode == *wanted,
        };
        let overlays = self.overlays.lock().clone();
        let counts = |device, inode| match device == self.device {
            true => is_wanted(inode),
            false => overlays.may_show(device, inode, is_wanted),
        };
        let is_mapped = |it: &MappedFile| counts(it.device, it.inode);
        let open = processes::open_files(thread, budget, |_, it| {
            counts(overlays.device_of(it), it.stx_ino).then_some(())
        });
        let (has_open, memory) = (open.map(|found| !found.is_empty()), CallerMemory::new(thread));
        match (&self.users, has_open) {
            (Users::Holders(_), has_open) => has_open,
            // A process with too many descriptors may still be found by its mappings.
            (_, Err(error)) if !is_over_budget(&error) => Err(error),
            (Users::Writers(_), has_open) => {
                if has_open.unwrap_or(true) {
                    // Unlike `maps` since Linux 6.17, this file waits for an `mmap` that is under way.
                    _ = open_proc(thread, "cmdline")?.read(&mut [0])?;
                }
                memory.maps_file(budget, |it| is_mapped(it) && memory.can_store_to(it))
            }
            (_, Ok(true)) => Ok(true),
            (Users::Readers(_), has_open) => Ok(memory.maps_file(budget, is_mapped)? || has_open?),
            (Users::AllMappers(inodes), has_open) => {
                let is_any = |it: &MappedFile| it.device == self.device || is_mapped(it);
                Ok(memory.maps_file(budget, is_any)? || !inodes.is_empty() && has_open?)
            }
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

pub fn sees_mount(process: u32, device: DeviceNumber) -> bool {
    !overlays::mount_points(&mounts_of(process), device).is_empty()
}

fn mounts_of(process: u32) -> String {
    let mounts = despite_shortage(|| std::fs::read(format!("/proc/{process}/mountinfo"))).unwrap_or_default();
    String::from_utf8_lossy(&mounts).into_owned()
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
