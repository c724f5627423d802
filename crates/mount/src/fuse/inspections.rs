//! Keeps a caller from holding up the threads that answer requests.
//!
//! A caller decides how long it takes to read its memory, or to describe one of its descriptors: the page can be in a
//! file system that never answers, or in this mount. So each *inspection* runs [on another thread](super::with_deadline),
//! which may never end. Those threads are counted for each user, and a user who has too many is not inspected.
//!
//! An inspection that is given up can fail a valid call, so one that is merely slow goes on: the caller must get a core
//! before its system call can be seen. Only a limited number are prolonged like that, since a user can starve her own
//! threads.

use std::cell::Cell;
use std::fs::File;
use std::os::fd::{AsRawFd, FromRawFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::abi::InHeader;
use super::caller;
use super::deadline::with_extensible_deadline;
use super::thread_state::is_shortage;

const PER_USER: Limits = Limits { unfinished: 512, prolonged: 256, overdue: 8 };
/// However many users there are, about half of the mount's threads stay free, and no more than a third of the kernel's
/// places for background requests are taken for over a second.
const IN_ALL: Limits = Limits { unfinished: 2048, prolonged: 512, overdue: 256 };
/// What each user may have even beyond [`IN_ALL`], so that others cannot keep her from being inspected.
const GUARANTEED: usize = 8;
/// A thread that waits for a core can hold the lock on its process's memory. That looks like a page that never arrives,
/// so an inspection may stay blocked for this long while such a thread exists.
const MAX_SECONDS_BEHIND_SIBLINGS: u32 = 10;

thread_local! {
    /// This thread could not open a file of `/proc` for lack of descriptors or memory.
    static IS_BLIND: Cell<bool> = const { Cell::new(false) };
}

/// Opens one of a thread's files. A failure that says nothing about that thread voids the inspection in progress.
pub fn open_proc(thread: u32, file: &str) -> std::io::Result<File> {
    File::open(format!("/proc/{thread}/{file}")).inspect_err(|error| {
        if is_shortage(error) {
            IS_BLIND.set(true);
        }
    })
}

struct Limits {
    unfinished: usize,
    /// Of the unfinished inspections, those that have been given more than a second.
    prolonged: usize,
    /// Of the unfinished inspections, those that have been given up.
    overdue: usize,
}

/// The inspections that may not have ended.
#[derive(Default)]
pub struct Inspections(Mutex<Vec<Weak<Inspection>>>);

/// Counts until it is dropped.
#[derive(Default)]
struct Inspection {
    user: u32,
    is_prolonged: AtomicBool,
    is_overdue: AtomicBool,
}

impl Inspections {
    /// As [`Self::run`], for work that does not depend on the caller's threads.
    pub fn run_for<T: Send + 'static>(
        &self,
        user: u32,
        work: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        self.run(InHeader { uid: user, ..InHeader::default() }, work)
    }

    /// Inspects the caller of a request. Returns `None` if `inspect` does, if it is given up or void, or if it may not start.
    pub fn run<T: Send + 'static>(
        &self,
        request: InHeader,
        inspect: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let inspection = self.begin(person_of(request))?;
        let (unfinished, mut seconds_blocked) = (inspection.clone(), 0);
        let extend = |was_woken| {
            seconds_blocked = if was_woken { 0 } else { seconds_blocked + 1 };
            let may_end = was_woken
                || (seconds_blocked < MAX_SECONDS_BEHIND_SIBLINGS
                    && caller::has_runnable_sibling(request.pid));
            may_end && self.prolong(&inspection)
        };
        let outcome = with_extensible_deadline(
            move || (inspect().filter(|_| !IS_BLIND.get()), drop(unfinished)).0,
            extend,
        );
        inspection.is_overdue.store(outcome.is_none(), Relaxed);
        outcome.flatten()
    }

    /// As [`Self::run`], for work that a call needs in any case, such as copying its bytes. It goes on for as long as
    /// `may_wait` says so, which is asked once it is slow, or must wait for its turn.
    pub fn run_while<T: Send + 'static>(
        &self,
        request: InHeader,
        work: impl FnOnce() -> T + Send + 'static,
        may_wait: impl Fn() -> bool,
    ) -> Option<T> {
        const MAX_TRIES: usize = 3000;
        let may_retry = || {
            std::thread::sleep(std::time::Duration::from_millis(10));
            may_wait()
        };
        let inspection = (0..MAX_TRIES)
            .take_while(|&tries| tries == 0 || may_retry())
            .find_map(|_| self.begin(person_of(request)))?;
        let unfinished = inspection.clone();
        let outcome = with_extensible_deadline(
            move || (work(), drop(unfinished)).0,
            |_| may_wait() && self.prolong(&inspection),
        );
        inspection.is_overdue.store(outcome.is_none(), Relaxed);
        outcome
    }

    fn begin(&self, user: u32) -> Option<Arc<Inspection>> {
        let mut all = self.0.lock();
        all.retain(|inspection| inspection.strong_count() > 0);
        let may_begin = has_room(&all, user, |limits| limits.unfinished, |_| true)
            && has_room(&all, user, |limits| limits.overdue, |it| it.is_overdue.load(Relaxed));
        may_begin.then(|| {
            let inspection = Arc::new(Inspection { user, ..Inspection::default() });
            all.push(Arc::downgrade(&inspection));
            inspection
        })
    }

    fn prolong(&self, inspection: &Inspection) -> bool {
        let (all, is_prolonged) = (self.0.lock(), |it: &Inspection| it.is_prolonged.load(Relaxed));
        let may_go_on = is_prolonged(inspection)
            || has_room(&all, inspection.user, |limits| limits.prolonged, is_prolonged);
        inspection.is_prolonged.store(may_go_on, Relaxed);
        may_go_on
    }
}

/// Whether `user` may have one more inspection of the kind that `counts`.
fn has_room(
    all: &[Weak<Inspection>],
    user: u32,
    limit: fn(Limits) -> usize,
    counts: fn(&Inspection) -> bool,
) -> bool {
    let counted = all.iter().filter_map(Weak::upgrade).filter(|it| counts(it));
    let own = counted.clone().filter(|it| it.user == user).count();
    own < limit(PER_USER) && (user == 0 || own < GUARANTEED || counted.count() < limit(IN_ALL))
}

/// The user whom a request counts against. One person can have thousands of subordinate IDs, but only within user
/// namespaces that she has made. Root's namespaces hold other people's containers.
pub fn person_of(request: InHeader) -> u32 {
    let owner = (request.uid != 0).then(|| owner_of_outermost_namespace(request.pid)).flatten();
    owner.filter(|&owner| owner != 0).unwrap_or(request.uid)
}

/// `None` if the thread is in the mount's own user namespace, or cannot be seen.
fn owner_of_outermost_namespace(thread: u32) -> Option<u32> {
    let parent = |namespace: &File| {
        // SAFETY: the request takes no argument, and returns a new descriptor.
        unsafe {
            let parent = libc::ioctl(namespace.as_raw_fd(), libc::NS_GET_PARENT);
            (parent >= 0).then(|| File::from_raw_fd(parent))
        }
    };
    let own = File::open(format!("/proc/{thread}/ns/user")).ok();
    let outermost = Vec::from_iter(std::iter::successors(own, parent)).into_iter().nth_back(1)?;
    let mut owner: libc::uid_t = 0;
    // SAFETY: the kernel writes one user ID.
    let status = unsafe { libc::ioctl(outermost.as_raw_fd(), libc::NS_GET_OWNER_UID, &raw mut owner) };
    (status == 0).then_some(owner)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn request_of(uid: u32) -> InHeader {
        InHeader { uid, ..InHeader::default() }
    }

    #[test]
    fn an_inspection_that_keeps_looking_for_its_caller_is_not_given_up() {
        let look = || (0..300).map(|_| std::thread::sleep(Duration::from_millis(10))).reduce(|(), ()| ());
        assert_eq!(Inspections::default().run(request_of(1), look), Some(()));
    }

    #[test]
    fn only_so_many_of_a_users_inspections_are_prolonged() {
        let inspections = Inspections::default();
        let begun = Vec::from_iter((0..=PER_USER.prolonged).map(|_| inspections.begin(1).unwrap()));
        for _second in 0..2 {
            assert_eq!(begun.iter().filter(|it| inspections.prolong(it)).count(), PER_USER.prolonged);
        }
        assert!(inspections.prolong(&inspections.begin(2).unwrap()));
    }

    #[test]
    fn a_user_is_inspected_however_many_inspections_of_others_hang() {
        let inspections = Inspections::default();
        let users = (1..=4).flat_map(|user| std::iter::repeat_n(user, PER_USER.unfinished));
        let hung = Vec::from_iter(users.map(|user| inspections.begin(user).unwrap()));
        hung.iter().for_each(|it| it.is_prolonged.store(true, Relaxed));
        hung.iter().for_each(|it| it.is_overdue.store(true, Relaxed));
        assert!(inspections.begin(1).is_none());
        assert!(inspections.prolong(&inspections.begin(5).unwrap()));
    }

    #[test]
    fn a_subordinate_id_counts_as_the_owner_of_its_namespace() {
        use std::io::Read;
        use std::os::unix::process::CommandExt;
        use std::process::{Command, Stdio};

        let owner = Some(rustix::process::geteuid().as_raw()).filter(|&user| user != 0).unwrap_or(5001);
        let mut command = Command::new("unshare");
        command.args(["-Ur", "unshare", "-U", "sh", "-c", "echo && read line"]).uid(owner);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        if child.stdout.take().unwrap().read_exact(&mut [0]).is_ok() {
            assert_eq!(person_of(InHeader { pid: child.id(), ..request_of(100_007) }), owner);
        } else {
            eprintln!("skipped: this host allows no user namespaces");
        }
        assert_eq!(person_of(InHeader { pid: std::process::id(), ..request_of(7) }), 7);
        child.wait().unwrap();
    }

    #[test]
    fn a_user_whose_inspections_hang_gets_no_more_until_they_end_and_others_are_unaffected() {
        let (inspections, page) = (Inspections::default(), Arc::new(Mutex::new(0)));
        let missing = page.lock();
        std::thread::scope(|scope| {
            for _ in 0..PER_USER.overdue {
                let page = page.clone();
                scope.spawn(|| inspections.run(request_of(1), move || Some(*page.lock())));
            }
        });
        assert_eq!([1, 2].map(|user| inspections.begin(user).is_some()), [false, true]);
        drop(missing);
        while inspections.begin(1).is_none() {
            std::thread::yield_now();
        }
    }
}
