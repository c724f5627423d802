//! How small the [remembered size](super::sizes) can have been when a read was submitted. No clock or system call is used here.
//!
//! The kernel *cuts* an asynchronous read to that size, rounded up, and its requests do not show that it has. Any time can pass
//! before the first request, while the buffer is paged in. So a read that ends at or past an earlier size may have been cut,
//! unless it is known to have been submitted later. It was submitted after:
//!
//! - the `open` of its handle;
//! - an earlier write or `stat` of its thread;
//! - a [survey](crate::split::surveys) that found its thread elsewhere, before the request was made.
//!
//! Invariant: no size here is larger than any that the kernel has had since that event. To forget one costs only a refusal.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

const MAX_GROUPS: usize = 64;
const MAX_SURVEYS: usize = 8;
/// Keeps the record for a successor small.
const MAX_UNDECIDED: usize = 256;
const MAX_THREADS: usize = 1024;

/// One node's least sizes.
#[derive(Default)]
pub struct LeastSizes {
    /// It holds for every handle.
    common: u64,
    /// An earlier process may have opened handles that are not listed.
    has_inherited_handles: bool,
    readers: Option<Box<Readers>>,
    is_unsaved: bool,
    is_due: bool,
}

#[derive(Default)]
struct Readers {
    handles: HashMap<u64, u64>,
    threads: HashMap<u32, Since>,
    surveyed: Surveyed,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Surveyed {
    /// The process groups that have opened or read the file, the oldest first.
    groups: Vec<i32>,
    has_direct_reader: bool,
    /// No read ends in a file of at most this size because it was cut.
    shortest_cut: u64,
    surveys: Vec<Survey>,
}

/// The least size for the requests after `request`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Since {
    pub request: u64,
    pub size: u64,
}

/// It holds for the threads of these process groups, apart from the `undecided` ones.
#[derive(Clone, Serialize, Deserialize)]
pub struct Survey {
    pub since: Since,
    pub groups: Vec<i32>,
    pub undecided: Vec<u32>,
}

/// A thread that can read asynchronously through a handle.
#[derive(Clone, Copy)]
pub struct Reader {
    pub handle: u64,
    pub thread: u32,
    /// Its process group, unless it has ended or needs no surveys.
    pub group: Option<i32>,
    pub is_direct: bool,
    /// The length of the shortest read that the kernel can have cut.
    pub shortest_cut: u64,
}

/// What a successor is told.
#[derive(Serialize, Deserialize)]
pub struct SavedSizes {
    common: u64,
    has_handles: bool,
    surveyed: Option<Surveyed>,
}

impl LeastSizes {
    /// Release 0.3.0 saves nothing. Its handles count as opened at the `latest` size that it gave the kernel.
    pub fn inherited(saved: Option<SavedSizes>, latest: u64) -> Self {
        let SavedSizes { common, has_handles, surveyed } =
            saved.unwrap_or(SavedSizes { common: latest, has_handles: true, surveyed: None });
        let readers = surveyed.map(|surveyed| Box::new(Readers { surveyed, ..Readers::default() }));
        Self { common, has_inherited_handles: has_handles, readers, is_unsaved: false, is_due: true }
    }

    pub fn to_save(&self) -> SavedSizes {
        let surveyed = self.readers.as_ref().map(|readers| readers.surveyed.clone());
        SavedSizes {
            common: self.common,
            has_handles: self.has_inherited_handles || surveyed.is_some(),
            surveyed,
        }
    }

    /// Whether [`Self::to_save`] may have changed since the last call.
    pub fn take_unsaved(&mut self) -> bool {
        std::mem::take(&mut self.is_unsaved)
    }

    /// The least size that the kernel can have had when `reader` submitted the call that made `request`.
    pub fn for_read(&self, reader: Reader, request: u64) -> u64 {
        let Some(Readers { handles, threads, surveyed }) = self.readers.as_deref() else {
            return self.common;
        };
        let covers = |survey: &&Survey| {
            reader.group.is_some_and(|group| survey.groups.contains(&group))
                && !survey.undecided.contains(&reader.thread)
        };
        let seen =
            surveyed.surveys.iter().filter(covers).map(|it| &it.since).chain(threads.get(&reader.thread));
        let earlier = seen.filter(|since| since.request < request).map(|since| since.size);
        earlier.chain(handles.get(&reader.handle).copied()).fold(self.common, u64::max)
    }

    /// The kernel has at least `size`.
    pub fn open(&mut self, reader: Reader, size: u64) {
        if self.readers.is_none() && !self.has_inherited_handles {
            self.common = size;
        }
        self.add_reader(reader).handles.insert(reader.handle, size);
    }

    /// Has later surveys include the reader, which may have got its handle from another process.
    pub fn note_read(&mut self, reader: Reader) {
        self.add_reader(reader);
    }

    fn add_reader(&mut self, reader: Reader) -> &mut Readers {
        let readers = self.readers.get_or_insert_default();
        let surveyed = &mut readers.surveyed;
        surveyed.has_direct_reader |= reader.is_direct;
        surveyed.shortest_cut = reader.shortest_cut;
        if let Some(group) = reader.group.filter(|group| !surveyed.groups.contains(group)) {
            surveyed.groups.drain(..(surveyed.groups.len() + 1).saturating_sub(MAX_GROUPS));
            surveyed.groups.push(group);
            (self.is_unsaved, self.is_due) = (true, true);
        }
        readers
    }

    pub fn release(&mut self, handle: u64, is_last: bool) {
        self.has_inherited_handles &= !is_last;
        let Some(readers) = &mut self.readers else { return };
        readers.handles.remove(&handle);
        if readers.handles.is_empty() && !self.has_inherited_handles {
            self.readers = None;
        }
    }

    pub fn is_inherited(&self, handle: u64) -> bool {
        self.has_inherited_handles && self.readers.as_ref().is_none_or(|it| !it.handles.contains_key(&handle))
    }

    /// Whether a reader other than `handle` has `O_DIRECT`, with which asynchronous reads are usual.
    pub fn has_direct_reader_besides(&self, handle: Option<u64>) -> bool {
        self.readers.as_ref().is_some_and(|readers| {
            readers.surveyed.has_direct_reader
                && (self.has_inherited_handles || readers.handles.keys().any(|&it| Some(it) != handle))
        })
    }

    /// The thread waits in `since.request`, and the kernel will have that size when the call returns.
    pub fn note_call(&mut self, thread: u32, since: Since) {
        let Some(Readers { threads, surveyed, .. }) = self.readers.as_deref_mut() else { return };
        if since.size > surveyed.shortest_cut {
            if threads.len() == MAX_THREADS && !threads.contains_key(&thread) {
                threads.clear();
            }
            threads.insert(thread, since);
        }
    }

    /// The kernel does not count the earlier parts of an asynchronous write that fails.
    pub fn forget_call(&mut self, thread: u32) {
        self.readers.iter_mut().for_each(|readers| _ = readers.threads.remove(&thread));
    }

    /// The process groups to survey, unless all are known to have seen the kernel's `size`.
    pub fn to_survey(&self, size: u64) -> Option<&[i32]> {
        let Surveyed { groups, shortest_cut, surveys, .. } = &self.readers.as_ref()?.surveyed;
        let is_enough =
            |it: &Survey| it.since.size >= size && it.undecided.is_empty() && it.groups == *groups;
        (!groups.is_empty()
            && size > self.common.max(*shortest_cut)
            && !surveys.last().is_some_and(is_enough))
        .then_some(groups)
    }

    pub fn add_survey(&mut self, survey: Survey) {
        let Some(readers) = self.readers.as_mut().filter(|_| survey.undecided.len() <= MAX_UNDECIDED) else {
            return;
        };
        let surveys = &mut readers.surveyed.surveys;
        if survey.undecided.is_empty() {
            // The one before still counts for the requests that have just been received.
            surveys.drain(..surveys.len().saturating_sub(1));
        } else if surveys.len() == MAX_SURVEYS {
            surveys.remove(1);
        }
        surveys.push(survey);
        self.is_unsaved = true;
    }

    pub fn note_growth(&mut self) {
        self.is_due = true;
    }

    /// Whether a survey has become necessary since the last call.
    pub fn take_due(&mut self, size: u64) -> bool {
        std::mem::take(&mut self.is_due) && self.to_survey(size).is_some()
    }

    /// Call before the kernel can have so small a size.
    pub fn lower(&mut self, size: u64) {
        let others = self.readers.iter_mut().flat_map(|readers| {
            let Readers { handles, threads, surveyed } = &mut **readers;
            let seen = threads.values_mut().chain(surveyed.surveys.iter_mut().map(|it| &mut it.since));
            handles.values_mut().chain(seen.map(|since| &mut since.size))
        });
        others.chain([&mut self.common]).for_each(|least| *least = size.min(*least));
        self.is_unsaved = true;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READER: Reader = Reader { handle: 1, thread: 7, group: Some(5), is_direct: true, shortest_cut: 10 };

    fn opened_at(size: u64) -> LeastSizes {
        let mut sizes = LeastSizes::default();
        sizes.open(READER, size);
        sizes
    }

    fn survey(request: u64, size: u64, undecided: &[u32]) -> Survey {
        Survey { since: Since { request, size }, groups: vec![5], undecided: undecided.to_vec() }
    }

    #[test]
    fn a_survey_counts_only_for_later_requests_of_the_threads_that_it_found_elsewhere() {
        let mut sizes = opened_at(20);
        sizes.add_survey(survey(100, 50, &[8]));
        assert_eq!([100, 102].map(|request| sizes.for_read(READER, request)), [20, 50]);
        assert_eq!(sizes.for_read(Reader { thread: 8, ..READER }, 102), 20);
        assert_eq!(sizes.for_read(Reader { group: Some(6), ..READER }, 102), 20);
        assert!(sizes.to_survey(50).is_some());
        sizes.add_survey(survey(110, 50, &[]));
        assert!(sizes.to_survey(50).is_none() && sizes.to_survey(51).is_some());
    }

    #[test]
    fn a_lowering_limits_every_size() {
        let mut sizes = opened_at(20);
        sizes.note_call(READER.thread, Since { request: 2, size: 40 });
        sizes.add_survey(survey(4, 50, &[]));
        sizes.lower(15);
        assert_eq!(sizes.for_read(READER, 6), 15);
    }

    #[test]
    fn a_successor_keeps_the_sizes_of_inherited_handles_until_the_file_is_closed() {
        let mut sizes = opened_at(20);
        sizes.add_survey(survey(100, 50, &[]));
        let (mut sizes, later) =
            (LeastSizes::inherited(Some(sizes.to_save()), 60), Reader { handle: 2, ..READER });
        sizes.open(later, 60);
        assert_eq!([100, 102].map(|request| sizes.for_read(READER, request)), [20, 50]);
        sizes.release(1, false);
        sizes.release(2, true);
        sizes.open(later, 70);
        assert_eq!(sizes.to_save().common, 70);
    }
}
