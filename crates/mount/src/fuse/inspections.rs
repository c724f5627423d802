//! Keeps a caller from holding up the threads that answer requests.
//!
//! A caller decides how long it takes to read its memory, or to describe one of its descriptors: the page can be in a
//! file system that never answers, or in this mount. So each *inspection* runs [on another thread](with_deadline), which
//! may never end. Those threads are counted for each user, and a user who has too many is not inspected.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::deadline::with_deadline;

const PER_USER: Limits = Limits { unfinished: 512, overdue: 8 };
/// One person can have many user IDs. Half of the mount's threads stay free even then.
const IN_ALL: Limits = Limits { unfinished: 2048, overdue: 256 };

struct Limits {
    unfinished: usize,
    /// Of the unfinished inspections, those that have been given up.
    overdue: usize,
}

/// The inspections that may not have ended.
#[derive(Default)]
pub struct Inspections(Mutex<Vec<Weak<Inspection>>>);

/// Counts until it is dropped.
struct Inspection {
    user: u32,
    is_overdue: AtomicBool,
}

impl Inspections {
    /// Returns `None` if `inspect` does, if it takes too long, or if it may not start.
    pub fn run<T: Send + 'static>(
        &self,
        user: u32,
        inspect: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let inspection = self.begin(user)?;
        let unfinished = inspection.clone();
        let outcome = with_deadline(move || (inspect(), drop(unfinished)).0);
        inspection.is_overdue.store(outcome.is_none(), Ordering::Relaxed);
        outcome.flatten()
    }

    fn begin(&self, user: u32) -> Option<Arc<Inspection>> {
        let mut all = self.0.lock();
        all.retain(|inspection| inspection.strong_count() > 0);
        let has_room = |limits: Limits, only: Option<u32>| {
            let counted =
                all.iter().filter_map(Weak::upgrade).filter(|it| only.is_none_or(|only| it.user == only));
            let overdue = counted.clone().filter(|it| it.is_overdue.load(Ordering::Relaxed));
            counted.count() < limits.unfinished && overdue.count() < limits.overdue
        };
        (has_room(PER_USER, Some(user)) && (user == 0 || has_room(IN_ALL, None))).then(|| {
            let inspection = Arc::new(Inspection { user, is_overdue: AtomicBool::new(false) });
            all.push(Arc::downgrade(&inspection));
            inspection
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_whose_inspections_hang_gets_no_more_until_they_end_and_others_are_unaffected() {
        let (inspections, page) = (Inspections::default(), Arc::new(Mutex::new(0)));
        let missing = page.lock();
        std::thread::scope(|scope| {
            for _ in 0..PER_USER.overdue {
                let page = page.clone();
                scope.spawn(|| inspections.run(1, move || Some(*page.lock())));
            }
        });
        assert_eq!([1, 2].map(|user| inspections.begin(user).is_some()), [false, true]);
        drop(missing);
        while inspections.begin(1).is_none() {
            std::thread::yield_now();
        }
    }
}
