//! Remembers each thread's latest lookups, from which the path of its next change can be put together.
//!
//! A request names an inode and no path. But no entry is cached in the kernel, so the same thread has just looked up every name
//! of the path. No request marks the start of a call, so a trail may also have the steps of earlier calls.
//!
//! A serving process does not inherit trails. So a thread's first change may rest on lookups that are in none.

use std::collections::{HashMap, VecDeque};

use catena_client::{InodeId, Step};
use catena_types::Moment;
use parking_lot::Mutex;

/// Nothing tells of a thread's end. A trail is forgotten once at least this many other threads have made a lookup after it.
const THREADS_PER_GENERATION: usize = 4096;
const MAX_STEPS: usize = 64;

#[derive(Default)]
pub struct Trails(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    recent: HashMap<u32, Trail>,
    older: HashMap<u32, Trail>,
}

#[derive(Default)]
struct Trail {
    /// The newest first, each with whether it found a symbolic link.
    steps: VecDeque<(Step, bool)>,
    directory_checked_at: Option<Moment>,
    /// The directory of that check, if the thread has found no name since.
    checked_directory: Option<InodeId>,
    /// The check before that one, if it was of the same directory, and no name was found in between.
    repeated_check: Option<(InodeId, Moment)>,
    /// When the first of its requests began.
    began: Option<Moment>,
    /// This process has served a change of the thread's, or has made it start again, so its later walks are whole.
    follows_change: bool,
}

impl Generations {
    fn get(&self, thread: u32) -> Option<&Trail> {
        self.recent.get(&thread).or_else(|| self.older.get(&thread))
    }

    fn renew(&mut self, thread: u32) -> &mut Trail {
        if self.recent.len() >= THREADS_PER_GENERATION && !self.recent.contains_key(&thread) {
            let trail = self.older.remove(&thread);
            self.older = std::mem::take(&mut self.recent);
            self.recent.extend(trail.map(|trail| (thread, trail)));
        }
        self.recent.entry(thread).or_insert_with(|| self.older.remove(&thread).unwrap_or_default())
    }
}

impl Trails {
    pub fn record(&self, thread: u32, step: Step, is_symlink: bool) {
        let mut generations = self.0.lock();
        let Trail { steps, began, checked_directory, .. } = generations.renew(thread);
        *checked_directory = None;
        began.get_or_insert(step.asked_at);
        steps.truncate(MAX_STEPS - 1);
        steps.push_front((step, is_symlink));
    }

    /// For a directory's `GETATTR`.
    pub fn record_directory_check(&self, thread: u32, directory: InodeId, began: Moment) {
        let mut generations = self.0.lock();
        let trail = generations.renew(thread);
        trail.began.get_or_insert(began);
        let same = trail.checked_directory.replace(directory).filter(|&earlier| earlier == directory);
        trail.repeated_check = same.zip(trail.directory_checked_at.replace(began));
    }

    /// If the thread's last two checks were of one directory: that directory, and when the first began. An `open` with `O_CREAT`
    /// checks it again once it has the directory's lock. But the first check may also be the end of an earlier call.
    pub fn repeated_check(&self, thread: u32) -> Option<(InodeId, Moment)> {
        self.0.lock().get(thread)?.repeated_check
    }

    /// A time at which the thread's call had begun, given that it now looks a name up, or changes one. The kernel checks the
    /// directory's mode first, and the call may then wait for a lock there without any request.
    pub fn call_began_by(&self, thread: u32) -> Moment {
        self.0.lock().get(thread).and_then(|trail| trail.directory_checked_at).unwrap_or_else(Moment::now)
    }

    /// The steps by which the thread may have reached these inodes. Any symbolic link may have been on the way.
    pub fn steps_to(&self, thread: u32, inodes: &[InodeId]) -> Vec<Step> {
        let generations = self.0.lock();
        let (mut wanted, mut steps) = (inodes.to_vec(), Vec::new());
        for (step, is_symlink) in generations.get(thread).into_iter().flat_map(|trail| &trail.steps) {
            if *is_symlink || wanted.contains(&step.found) {
                wanted.retain(|&inode| inode != step.found);
                wanted.push(step.parent);
                steps.push(step.clone());
            }
        }
        steps
    }

    /// When this process first heard from the thread, unless it has served a change of the thread's since.
    pub fn first_heard_before_any_change(&self, thread: u32) -> Option<Moment> {
        match self.0.lock().get(thread) {
            Some(Trail { follows_change: true, .. }) => None,
            trail => Some(trail.and_then(|it| it.began).unwrap_or_else(Moment::now)),
        }
    }

    /// The thread has been given `ESTALE`, so the kernel walks its path again, and for the last time.
    pub fn record_new_walk(&self, thread: u32) {
        self.0.lock().renew(thread).follows_change = true;
    }

    /// The thread's change has been answered, or its last walk has otherwise ended. `may_go_on` keeps the steps for a further request of the same call.
    pub fn record_change(&self, thread: u32, may_go_on: bool) {
        let mut generations = self.0.lock();
        let trail = generations.renew(thread);
        if !may_go_on {
            *trail = Trail::default();
        }
        trail.follows_change = true;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn step(parent: u64, name: &str, found: u64) -> Step {
        Step { parent: InodeId(parent), name: name.into(), found: InodeId(found), asked_at: Moment::ZERO }
    }

    #[test]
    fn a_path_has_its_directories_and_links_but_no_other_name() {
        let trails = Trails::default();
        let (run, link, draft) = (step(1, "run", 2), step(2, "latest", 3), step(2, "draft", 4));
        for it in [&step(1, "other", 9), &step(1, "run", 8), &run, &link, &draft] {
            trails.record(7, it.clone(), *it == link);
        }
        assert_eq!(trails.steps_to(7, &[InodeId(4)]), [draft, link, run]);
        assert_eq!(trails.steps_to(8, &[InodeId(4)]), []);
    }

    #[test]
    fn a_trail_outlasts_one_generation_of_threads_and_not_two() {
        let (trails, size) = (Trails::default(), THREADS_PER_GENERATION as u32);
        let lengths = [0..size + 1, size + 1..2 * size + 1].map(|threads| {
            threads.for_each(|thread| trails.record(thread, step(1, "file", 2), false));
            trails.steps_to(0, &[InodeId(2)]).len()
        });
        assert_eq!(lengths, [1, 0]);
    }
}
