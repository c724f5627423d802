//! Decides which errors the crash of a mount's serving process excuses. A planned upgrade excuses none.
//!
//! The error must be `EIO`, on the host that crashed, and one of these must hold:
//!
//! - The call changes something, and was in progress during the crash.
//! - The file had unsynced writes on that host during the crash, and the call is one that reports dropped writes.
//!
//! So a program that only reads never has an excuse.

use std::collections::HashMap;

use super::errors::{changes_contents, is_sync};
use crate::history::{Access, Call, History, ProcessCrash, Reply, Request};

/// A history's crashes, with the calls that say what each could lose.
pub struct Crashes<'a> {
    history: &'a History,
    /// The changes and syncs of each host and path.
    by_file: HashMap<(u16, &'a str), Vec<&'a Call>>,
}

impl<'a> Crashes<'a> {
    pub fn new(history: &'a History) -> Self {
        let mut by_file: HashMap<_, Vec<_>> = HashMap::new();
        for call in history.calls.iter().filter(|call| changes_contents(call) || persists(history, call)) {
            by_file.entry((call.host, call.path.as_str())).or_default().push(call);
        }
        Self { history, by_file }
    }

    pub fn excuse(&self, call: &Call) -> bool {
        let timeline = &self.history.timeline;
        let is_interrupted = can_be_interrupted(call) && timeline.crashed_during(call);
        let mut earlier = timeline.crashes_of(call.host).filter(|crash| crash.from <= call.end);
        match call.reply {
            Reply::Failed(libc::EIO) => {
                is_interrupted
                    || earlier.any(|crash| self.may_report(call, crash) && self.was_unsynced(call, crash))
            }
            Reply::ShortWrite(_) => is_interrupted,
            _ => false,
        }
    }

    fn on_file(&self, call: &Call) -> impl Iterator<Item = &'a Call> {
        self.by_file.get(&(call.host, call.path.as_str())).cloned().into_iter().flatten()
    }

    /// Whether the call's file had a change in progress at the crash, or a write that no sync had covered and that no
    /// earlier crash had lost.
    fn was_unsynced(&self, call: &Call, crash: &ProcessCrash) -> bool {
        let syncs = self.on_file(call).filter(|sync| persists(self.history, sync) && sync.answered());
        let syncs = syncs.filter(|sync| sync.end < crash.from).map(|sync| sync.start);
        let crashes = self.history.timeline.crashes_of(call.host).filter(|other| other.until < crash.from);
        let clean_at = syncs.chain(crashes.map(|other| other.from)).max().unwrap_or(0);
        let is_buffered = |write: &Call| write.writes() && write.answered() && !is_sync(self.history, write);
        self.on_file(call)
            .filter(|change| changes_contents(change) && change.start <= crash.until)
            .any(|change| change.end >= crash.from || (is_buffered(change) && change.end > clean_at))
    }

    /// Whether the call is one that fails if the crash dropped writes to its file.
    fn may_report(&self, call: &Call, crash: &ProcessCrash) -> bool {
        let (history, opened) = (self.history, self.history.opened(call));
        let must_persist =
            persists(history, call) || matches!(call.request, Request::Rename { .. } | Request::Link { .. });
        if opened <= crash.until && is_open_for_writing(history, call) {
            return must_persist || changes_contents(call) || matches!(call.request, Request::Read { .. });
        }
        let failed_syncs = || self.on_file(call).filter(|sync| is_sync(history, sync) && !sync.answered());
        let inherits = || failed_syncs().any(|sync| sync.end > opened && sync.start < call.end);
        let clears = |sync: &Call| {
            matches!(sync.request, Request::Sync { .. }) && !history.timeline.crashed_during(sync)
        };
        (must_persist || (changes_contents(call) && inherits()))
            && !failed_syncs().any(|sync| clears(sync) && sync.start > crash.until && sync.end < opened)
    }
}

fn can_be_interrupted(call: &Call) -> bool {
    match call.request {
        Request::Open(mode) => mode.access == Access::Create,
        Request::Make(_) | Request::Remove(_) | Request::Link { .. } | Request::Rename { .. } => true,
        Request::ChangeMode { .. } | Request::CreateSnapshot | Request::DeleteSnapshot => true,
        _ => changes_contents(call),
    }
}

/// Whether the call must make the host's earlier writes to its file durable.
pub(super) fn persists(history: &History, call: &Call) -> bool {
    is_sync(history, call) || (call.request == Request::Close && is_open_for_writing(history, call))
}

fn is_open_for_writing(history: &History, call: &Call) -> bool {
    history.mode(call).is_some_and(|mode| mode.access != Access::Read)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::errors;
    use crate::check::sketch::{Sketch, write};
    use crate::history::NEVER;

    const EIO: Reply = Reply::Failed(libc::EIO);
    const SYNC: Request = Request::Sync { data_only: false };
    const READ: Request = Request::Read { offset: 0, length: 8 };

    fn excuses(sketch: &Sketch, handle: u64, request: Request) -> bool {
        errors::check(&sketch.then(|it| _ = it.through(handle, request, EIO)).history()).is_empty()
    }

    #[test]
    fn only_unsynced_writes_are_reported_and_never_to_a_reader() {
        let mut sketch = Sketch::default();
        let [unsynced, synced] = ["unsynced", "synced"].map(|path| sketch.open_to_write(1, path));
        let (reader, elsewhere) = (sketch.open(1, "unsynced"), sketch.open_to_write(0, "unsynced"));
        for file in [unsynced, synced, elsewhere] {
            sketch.through(file, write(0, 8, file), Reply::Done);
        }
        sketch.sync(synced);
        assert!(!excuses(&sketch, unsynced, SYNC));
        sketch.crash_process(1);
        for request in [write(0, 8, 1), READ, Request::Close] {
            assert!(excuses(&sketch, unsynced, request.clone()));
            assert!([synced, reader].iter().all(|file| !excuses(&sketch, *file, request.clone())));
            assert_eq!(excuses(&sketch, elsewhere, request.clone()), request == Request::Close);
        }
        let before_report = sketch.open_to_write(1, "unsynced");
        assert!(excuses(&sketch, before_report, Request::Close) && !excuses(&sketch, before_report, READ));
        sketch.through(unsynced, SYNC, EIO);
        let after_report = sketch.open_to_write(1, "unsynced");
        assert!(!excuses(&sketch, after_report, SYNC));
        sketch.crash_process(1);
        assert!(!excuses(&sketch, after_report, SYNC));
    }

    #[test]
    fn a_change_in_progress_may_fail_but_a_read_may_not() {
        let verdict = |request: Request, reply: Reply| {
            let mut sketch = Sketch::default();
            sketch.call(1, "file", request, reply).end = NEVER - 1;
            sketch.crash_process(1);
            errors::check(&sketch.history()).is_empty()
        };
        let rename = Request::Rename { to: "other".into() };
        assert!(verdict(rename.clone(), EIO));
        assert!(!verdict(rename, Reply::Failed(libc::ENOENT)));
        assert!([READ, Request::Stat, Request::List].into_iter().all(|request| !verdict(request, EIO)));
    }
}
