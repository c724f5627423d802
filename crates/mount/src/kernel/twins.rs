//! The open files through which the preloaded library maps files.
//!
//! The kernel drops all of a file's pages at each `mmap` of a descriptor that is open for direct I/O. So the library maps a
//! *twin*: a second read-only open of the file, without direct I/O, whose descriptor it closes at once. Nothing reads a twin
//! but its mapping, which has the same pages as any other mapping of the file, under the same lease.
//!
//! A mapping keeps its open file, and so that file's `flock` and open-file locks. Here it keeps the twin. So an *original* that
//! is closed with a lock is released only with its last twin.
//!
//! A twin has a handle of its own, which release 0.3.0 can serve after a rollback.

use std::collections::HashMap;

use catena_client::Handle;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::records::{Records, Saved, TWIN};

/// An `open` that fails in the kernel leaves its announcement behind.
const MAX_ANNOUNCED: usize = 4096;

pub struct Twins {
    /// By thread: the node of which it is about to open a twin, and the original.
    announced: Mutex<HashMap<u32, (u64, Handle)>>,
    /// By the twin's handle.
    open: Mutex<HashMap<u64, (Twin, Saved)>>,
    records: Records,
}

#[derive(Serialize, Deserialize)]
struct Twin {
    handle: u64,
    original: u64,
    /// The kernel has released the original, which had a lock.
    keeps_original: bool,
    /// The kernel has released the twin. A successor serves that request again.
    #[serde(skip)]
    is_closed: bool,
}

impl Twins {
    /// Release 0.3.0 passes on the records of the twins that it has released, so `is_open` must tell those apart.
    pub fn restore(records: &Records, is_open: impl Fn(Handle) -> bool) -> anyhow::Result<Self> {
        let by_handle = |(twin, saved): (Twin, Saved)| (twin.handle, (twin, saved));
        let mut open: HashMap<_, _> =
            records.inherit(TWIN).map(|found| found.map(by_handle)).collect::<anyhow::Result<_>>()?;
        open.retain(|&handle, _| is_open(Handle(handle)));
        Ok(Self { announced: Mutex::default(), open: Mutex::new(open), records: records.clone() })
    }

    pub fn announce(&self, thread: u32, node: u64, original: Handle) {
        let mut announced = self.announced.lock();
        if announced.len() >= MAX_ANNOUNCED {
            announced.clear();
        }
        announced.insert(thread, (node, original));
    }

    /// Makes a twin of the handle that `thread` has just opened, if it has announced one of this node.
    pub fn add(&self, thread: u32, node: u64, Handle(handle): Handle) -> bool {
        let announced = self.announced.lock().remove(&thread);
        let Some((_, Handle(original))) = announced.filter(|&(announced, _)| announced == node) else {
            return false;
        };
        let (twin, mut saved) =
            (Twin { handle, original, keeps_original: false, is_closed: false }, Saved::default());
        self.records.save(&mut saved, TWIN, &twin);
        self.open.lock().insert(handle, (twin, saved));
        true
    }

    pub fn contains(&self, Handle(handle): Handle) -> bool {
        self.open.lock().contains_key(&handle)
    }

    /// Call, any number of times, when the kernel has released a handle. Returns the handles to release, in order.
    pub fn close(&self, Handle(handle): Handle, has_lock: bool) -> Vec<Handle> {
        let mut open = self.open.lock();
        if let Some((twin, _)) = open.get_mut(&handle) {
            twin.is_closed = true;
            let is_last =
                |&original: &u64| open.values().all(|(it, _)| it.original != original || it.is_closed);
            let (twin, _) = &open[&handle];
            let original = twin.keeps_original.then_some(twin.original).filter(is_last);
            return original.into_iter().chain([handle]).map(Handle).collect();
        }
        let mut is_kept = false;
        if has_lock {
            for (twin, saved) in open.values_mut().filter(|(it, _)| it.original == handle && !it.is_closed) {
                (twin.keeps_original, is_kept) = (true, true);
                self.records.save(saved, TWIN, twin);
            }
        }
        if is_kept { Vec::new() } else { vec![Handle(handle)] }
    }

    /// Call once the handles that [`Self::close`] gave have been released.
    pub fn forget(&self, Handle(handle): Handle) {
        self.open.lock().remove(&handle);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const THREAD: u32 = 9;
    const NODE: u64 = 7;
    const ORIGINAL: Handle = Handle(1);
    const TWINS: [Handle; 2] = [Handle(2), Handle(3)];

    fn two_twins() -> Twins {
        let twins = Twins::restore(&Records::default(), |_| true).unwrap();
        for twin in TWINS {
            twins.announce(THREAD, NODE, ORIGINAL);
            assert!(twins.add(THREAD, NODE, twin));
        }
        twins
    }

    #[test]
    fn an_announcement_is_for_one_open_of_one_node_by_one_thread() {
        let twins = two_twins();
        assert!(!twins.add(THREAD, NODE, Handle(4)));
        twins.announce(THREAD, NODE, ORIGINAL);
        assert!(!twins.add(THREAD + 1, NODE, Handle(5)));
        assert!(!twins.add(THREAD, NODE + 1, Handle(6)));
    }

    #[test]
    fn an_original_without_a_lock_is_released_at_once() {
        let twins = two_twins();
        assert_eq!(twins.close(ORIGINAL, false), [ORIGINAL]);
        TWINS.into_iter().for_each(|twin| assert_eq!(twins.close(twin, false), [twin]));
    }

    #[test]
    fn an_original_with_a_lock_is_released_with_its_last_twin() {
        let twins = two_twins();
        assert_eq!(twins.close(ORIGINAL, true), []);
        assert_eq!(twins.close(TWINS[0], false), [TWINS[0]]);
        assert_eq!(twins.close(ORIGINAL, true), []);
        assert_eq!(twins.close(TWINS[1], false), [ORIGINAL, TWINS[1]]);
    }

    #[test]
    fn twins_that_are_being_released_keep_no_original() {
        let twins = two_twins();
        TWINS.into_iter().for_each(|twin| assert_eq!(twins.close(twin, false), [twin]));
        assert_eq!(twins.close(ORIGINAL, true), [ORIGINAL]);
    }
}
