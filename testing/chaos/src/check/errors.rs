//! Checks errors. No error may reach an application unless its own host was lost, or the error reports writes
//! that some host dropped then, or [`Crashes`] excuses it, or the call was in a deleted snapshot, or two stores collided.
//! A snapshot's restore may leave out a lost host's file. A failed write-back must keep being reported.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::ops::Range;

use super::Violation;
use super::crashes::{Crashes, persists};
use crate::history::{Access, Call, Flush, History, Mapped, Reply, Request, Time, Timeline};
use crate::workloads::{mappings, snapshots};

/// How a host says that it was lost. Any other error, such as `ENOENT`, is a claim about the files.
const HOST_LOST: [i32; 3] = [libc::EIO, libc::ENOTCONN, libc::ECONNABORTED];

pub fn check(history: &History) -> Vec<Violation> {
    let crashes = Crashes::new(history);
    let failed =
        history.calls.iter().filter(|call| matches!(call.reply, Reply::Failed(_) | Reply::ShortWrite(_)));
    let was_deleted = snapshots::is_excused_by_deletion(history);
    let unexcused =
        failed.filter(|call| !was_deleted(call) && !crashes.excuse(call) && !is_excused(history, call));
    let errors = unexcused.map(|call| Violation::new("an error reached an application", [call]));
    errors.chain(forgotten_failures(history)).collect()
}

fn is_excused(history: &History, call: &Call) -> bool {
    let was_hit =
        || history.timeline.losses_during(call.host, history.opened(call), call.end).next().is_some();
    match call.reply {
        Reply::Failed(errno) if HOST_LOST.contains(&errno) && was_hit() => true,
        _ if snapshots::is_excused_by_lost_writer(history, call) => true,
        Reply::Failed(errno) => {
            errno == libc::EIO
                && (reports_dropped_writes(history, call)
                    || reports_dropped_stores(history, call)
                    || mappings::is_excused_by_collision(history, call)
                    || reports_loss_of(history, call, |_, _| true))
        }
        Reply::ShortWrite(_) => was_hit(),
        _ => true,
    }
}

/// Whether the call may be reporting, through a newer descriptor or by path, that its host dropped writes to
/// the file. That is allowed until an `fsync` has reported it, and afterwards only through descriptors that
/// were already open.
fn reports_dropped_writes(history: &History, call: &Call) -> bool {
    let on_file = || history.calls.iter().filter(|other| other.host == call.host && other.path == call.path);
    let opened = history.opened(call);
    let is_failed_sync = |other: &Call| is_sync(history, other) && !other.answered();
    let must_persist_writes = is_sync(history, call)
        || matches!(call.request, Request::Close | Request::Rename { .. } | Request::Link { .. });
    let inherits =
        || on_file().any(|sync| is_failed_sync(sync) && sync.end > opened && sync.start < call.end);
    let is_unreported = |write: &Call| {
        let last_hit = history.timeline.losses_during(call.host, history.opened(write), opened).last();
        last_hit.is_some_and(|hit| {
            !on_file().any(|sync| is_whole_sync(history, sync) && sync.start > hit.until && sync.end < opened)
        })
    };
    (must_persist_writes || (changes_contents(call) && inherits()))
        && on_file()
            .any(|write| write.start < opened && may_be_dropped(history, write) && is_unreported(write))
}

/// Whether the call is a sync, a rename, a link or a [writer's close](is_vouching_close) of a file that a host which is meant had changed or created, and not
/// synced or closed, when that host was lost or crashed. That is allowed until an `fsync` on any host has reported it,
/// and afterwards once through each descriptor that was already open.
///
/// Another host's call needs more: a write that is not durable when it returns, and for a descriptor that was opened to
/// append, one that was not made beside an appender. Its `close` is not told of a log's tail. Emptying the file clears the loss.
fn reports_loss_of(history: &History, call: &Call, is_meant: impl Fn(u16, Time) -> bool) -> bool {
    let on_file = || history.calls.iter().filter(|other| other.path == call.path);
    let creates =
        |other: &Call| matches!(other.request, Request::Open(mode) if mode.access == Access::Create);
    let is_appender = |other: &Call| history.mode(other).is_some_and(|mode| mode.access == Access::Append);
    let is_log = on_file().any(|other| matches!(other.request, Request::Append { .. }) || is_appender(other));
    let appenders = LazyCell::new(|| healthy_appenders(history, &call.path));
    // Such a change was not buffered.
    let is_beside_appender = |change: &Call| {
        let is_open =
            |open: &Range<Time>| open.start < change.start && change.end.min(call.start) <= open.end;
        appenders.iter().any(|(host, open)| *host != change.host && is_open(open))
    };
    let concerns_call = |change: &Call, lost_at| {
        let is_buffered = change.writes() && !is_sync(history, change);
        match is_appender(call) {
            _ if change.host == call.host || creates(change) => true,
            _ if call.request == Request::Close && change.writes() && is_appender(change) => false,
            true if !may_lose_leader_too(history, lost_at) => is_buffered && !is_beside_appender(change),
            // A new meta leader assumes that each writer of a log which does not return had appends pending.
            _ => is_buffered || is_log && change.writes(),
        }
    };
    let is_unreported = |host, from, until| {
        let own = || on_file().filter(move |other| other.host == host && other.start <= until);
        let syncs = own().filter(|sync| persists(history, sync) && sync.answered() && sync.end < from);
        // What an earlier crash or kill lost cannot be lost again.
        let kills = history.timeline.hits_during(host, 0, from).filter(|hit| hit.killed && hit.until < from);
        let crashes = history.timeline.crashes_of(host).filter(|crash| crash.until < from);
        let losses = crashes.map(|crash| crash.from).chain(kills.map(|hit| hit.from));
        let clean_at = syncs.map(|sync| sync.start).chain(losses).max();
        let is_own_sync = |change: &Call| is_sync(history, change) && change.answered() && change.end < from;
        let is_unsynced = |change: &Call| {
            (changes_contents(change) || creates(change))
                && concerns_call(change, from)
                && clean_at.is_none_or(|time| change.end > time && !is_own_sync(change))
        };
        is_meant(host, from)
            && from <= call.end
            && own().any(is_unsynced)
            && !is_cleared(history, call, until, |sync| is_whole_sync(history, sync))
    };
    let Timeline { hits, process_crashes, .. } = &history.timeline;
    (is_store(history, call)
        || is_vouching_close(history, call)
        || matches!(call.request, Request::Sync { .. } | Request::Rename { .. } | Request::Link { .. }))
        && (hits.iter().any(|hit| hit.may_cost_session() && is_unreported(hit.host, hit.from, hit.until))
            || process_crashes.iter().any(|crash| is_unreported(crash.host, crash.from, crash.until)))
}

/// Whether the call can no longer report a loss that was on record at `known_at`: the file has been emptied since, or a
/// sync has ended, through the call's descriptor or before that was opened.
fn is_cleared(history: &History, call: &Call, known_at: Time, is_sync: impl Fn(&Call) -> bool) -> bool {
    let later = || history.calls.iter().filter(|it| it.path == call.path && it.start > known_at);
    let deadline = |sync: &Call| if sync.handle == call.handle { call.start } else { history.opened(call) };
    // An `ftruncate` of a file that is empty already may do nothing.
    let written = later().filter(|it| it.answered() && it.writes()).map(|it| it.end).min();
    let mut truncates =
        later().filter(|it| it.answered() && matches!(it.request, Request::Truncate { size: 0 }));
    written.is_some_and(|written| truncates.any(|it| it.start > written && it.end < call.start))
        || later().any(|sync| is_sync(sync) && sync.end < deadline(sync))
}

/// Whether the call is a store whose `msync` reports that another host dropped a store to the file. Each host stores through
/// one descriptor at a time, and so may do that once for each such store. A killed host reports no dropped store.
///
/// The loss is on record once its host has stored to the file again, at the latest. Any later `msync` then clears it.
fn reports_dropped_stores(history: &History, call: &Call) -> bool {
    let failed_stores = || {
        let is_failed_store = |it: &&Call| it.path == call.path && !it.answered() && is_store(history, it);
        history.calls.iter().filter(is_failed_store)
    };
    let was_killed =
        |it: &Call| history.timeline.hits_during(it.host, history.opened(it), it.end).any(|hit| hit.killed);
    let is_dropped = |it: &&Call| {
        it.host != call.host && it.start <= call.end && was_struck(history, it) && !was_killed(it)
    };
    let is_report = |it: &&Call| it.host == call.host && it.start < call.start && !was_struck(history, it);
    let is_outstanding = |dropped: &Call| {
        let is_next = |it: &&Call| {
            (it.host, &it.path) == (dropped.host, &dropped.path)
                && it.start > dropped.end
                && it.answered()
                && is_store(history, it)
        };
        let is_whole = |sync: &Call| {
            is_whole_sync(history, sync) || is_store(history, sync) && !was_struck(history, sync)
        };
        let known_at = history.calls.iter().filter(is_next).map(|it| it.end).min();
        !known_at.is_some_and(|known_at| is_cleared(history, call, known_at, is_whole))
    };
    is_store(history, call)
        && failed_stores().filter(is_dropped).any(is_outstanding)
        && failed_stores().filter(is_report).count() < failed_stores().filter(is_dropped).count()
}

/// Whether the call closes a descriptor that may write. It then covers other hosts' writes too.
fn is_vouching_close(history: &History, call: &Call) -> bool {
    call.request == Request::Close && history.mode(call).is_some_and(|mode| mode.access != Access::Read)
}

/// A store to a mapping ends with `msync`.
fn is_store(history: &History, call: &Call) -> bool {
    call.writes()
        && is_sync(history, call)
        && history.mode(call).is_some_and(|mode| mode.mapped != Mapped::No)
}

/// Small appends that have returned because the drives were late are on their host and on meta's leader. Appenders are
/// told if both are lost.
fn may_lose_leader_too(history: &History, time: Time) -> bool {
    let episode = history.timeline.episodes.iter().rposition(|episode| episode.start <= time);
    episode.is_some_and(|episode| history.timeline.meta_episodes.contains(&episode))
}

/// The host of each descriptor that was opened to append, and a time during which meta knew of it. A new meta leader may
/// not know of an appender that has been silent.
fn healthy_appenders(history: &History, path: &str) -> Vec<(u16, Range<Time>)> {
    let is_appender = |call: &Call| history.mode(call).is_some_and(|mode| mode.access == Access::Append);
    let mut times = HashMap::new();
    for call in history.calls.iter().filter(|call| call.path == path && is_appender(call)) {
        if let Some(open) = call.handle.and_then(|handle| history.call(handle))
            && !was_struck(history, call)
        {
            let (_, time) = times.entry(open.id).or_insert((call.host, open.end..call.start));
            time.end = time.end.max(call.start);
        }
    }
    times.into_values().collect()
}

/// A change that failed may have been buffered first.
fn may_be_dropped(history: &History, call: &Call) -> bool {
    history.may_be_lost(call) || (changes_contents(call) && !call.answered())
}

pub(super) fn changes_contents(call: &Call) -> bool {
    call.writes() || matches!(call.request, Request::Truncate { .. } | Request::Punch { .. })
}

pub(super) fn is_sync(history: &History, call: &Call) -> bool {
    let is_synchronous = history.mode(call).is_some_and(|mode| mode.flush != Flush::OnRequest);
    matches!(call.request, Request::Sync { .. }) || (call.writes() && is_synchronous)
}

/// Whether the call is an `fsync` that no fault of its own host can have cut short.
fn is_whole_sync(history: &History, call: &Call) -> bool {
    let timeline = &history.timeline;
    matches!(call.request, Request::Sync { .. })
        && matches!(call.reply, Reply::Done | Reply::Failed(libc::EIO))
        && !timeline.crashed_during(call)
        && !timeline
            .losses_during(call.host, history.opened(call), call.end)
            .any(|hit| hit.killed || call.start <= hit.until)
}

/// Whether the call's own host was lost or crashed while the descriptor was open.
fn was_struck(history: &History, call: &Call) -> bool {
    let (timeline, opened) = (&history.timeline, history.opened(call));
    timeline.losses_during(call.host, opened, call.end).next().is_some()
        || timeline.crashes_of(call.host).any(|crash| crash.from <= call.end && opened <= crash.until)
}

/// Such an error is reported once, and says nothing about the descriptor's own writes. If a later sync or close
/// succeeds, they count as durable, so the workload's check finds it if they were lost after all.
fn may_report_others_loss(history: &History, call: &Call) -> bool {
    // A mount that replaces a killed one knows nothing of its writes, and hears of them as any other host does.
    let kills = history.timeline.hits_during(call.host, 0, history.opened(call)).filter(|hit| hit.killed);
    let killed_at = kills.map(|hit| hit.from).max();
    reports_loss_of(history, call, |host, lost_at| host != call.host || Some(lost_at) <= killed_at)
}

fn forgotten_failures(history: &History) -> Vec<Violation> {
    let mut violations = Vec::new();
    // For each descriptor, its last unsynced write, and the sync that then failed.
    let mut debts: HashMap<u64, (&Call, Option<&Call>)> = HashMap::new();
    for call in &history.calls {
        let syncs = matches!(call.request, Request::Sync { .. } | Request::Close);
        let Some(handle) = call.handle.filter(|_| syncs || call.writes()) else { continue };
        match (debts.get_mut(&handle), call.answered()) {
            (Some(&mut (write, Some(failure))), true) => {
                violations.push(Violation::new("a failed write-back was forgotten", [write, failure, call]));
            }
            (Some((_, None)), false) if may_report_others_loss(history, call) => {}
            (Some((_, failure)), false) if syncs => *failure = Some(call),
            (_, true) if syncs => _ = debts.remove(&handle),
            (_, true) => _ = debts.insert(handle, (call, None)),
            (_, false) => {}
        }
    }
    violations
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::sketch::{Sketch, write};
    use crate::history::Mode;

    const EIO: Reply = Reply::Failed(libc::EIO);

    fn verdict(sketch: &Sketch) -> Vec<&'static str> {
        check(&sketch.history()).iter().map(|violation| violation.what).collect()
    }

    #[test]
    fn only_a_mount_that_was_hit_may_fail_and_only_through_what_it_had_open() {
        let mut sketch = Sketch::default();
        let old = sketch.open(1, "file");
        sketch.hit(1);
        sketch.through(old, Request::Stat, EIO);
        assert!(verdict(&sketch).is_empty());
        let (new, bystander) = (sketch.open(1, "file"), sketch.open(0, "file"));
        sketch.through(new, Request::Stat, EIO);
        sketch.through(bystander, Request::Stat, EIO);
        sketch.through(old, Request::Stat, Reply::Failed(libc::ENOENT));
        assert_eq!(verdict(&sketch), ["an error reached an application"; 3]);
    }

    #[test]
    fn a_short_silence_excuses_no_error() {
        let mut sketch = Sketch::default();
        let file = sketch.open(1, "file");
        sketch.hit(1);
        sketch.through(file, Request::Stat, EIO);
        let mut history = sketch.history();
        history.timeline.hits[0].is_silence = true;
        assert_eq!(check(&history).len(), 1);
        history.timeline.hits[0].until += 10 * crate::history::SECOND;
        assert!(check(&history).is_empty());
    }

    #[test]
    fn a_new_descriptor_may_report_dropped_writes_only_until_a_sync_has() {
        let mut sketch = Sketch::default();
        let old = sketch.open(1, "file");
        sketch.through(old, write(0, 8, 1), Reply::Done);
        sketch.hit(1);
        let new = sketch.open(1, "file");
        sketch.through(new, Request::Sync { data_only: false }, EIO);
        sketch.through(new, Request::Close, EIO);
        assert!(verdict(&sketch).is_empty());
        for file in [sketch.open(1, "file"), sketch.open(1, "other"), sketch.open(0, "file")] {
            sketch.through(file, Request::Sync { data_only: false }, EIO);
        }
        assert_eq!(verdict(&sketch), ["an error reached an application"; 3]);
    }

    #[test]
    fn another_host_may_report_only_unsynced_writes_and_only_once() {
        let mut sketch = Sketch::default();
        let [unsynced, synced] = ["unsynced", "synced"].map(|path| sketch.open_to_write(1, path));
        [unsynced, synced].into_iter().for_each(|file| _ = sketch.through(file, write(0, 8, 1), Reply::Done));
        sketch.sync(synced);
        sketch.hit(1);
        let fail_sync = |sketch: &Sketch, path| sketch.and(0, path, Request::Sync { data_only: false }, EIO);
        let reported = fail_sync(&sketch, "unsynced");
        assert!(verdict(&reported).is_empty());
        for wrong in [fail_sync(&reported, "unsynced"), fail_sync(&sketch, "synced")] {
            assert_eq!(verdict(&wrong), ["an error reached an application"]);
        }
    }

    #[test]
    fn another_host_may_report_each_dropped_store_once() {
        let mode = Mode {
            access: Access::Update,
            flush: Flush::Always,
            mapped: Mapped::ReopenedFixed,
            ..Mode::default()
        };
        for (lost_store, is_killed, reports, violations) in
            [(EIO, false, 1, 0), (EIO, false, 2, 1), (Reply::Done, false, 1, 1), (EIO, true, 1, 1)]
        {
            let mut sketch = Sketch::default();
            let open =
                |sketch: &mut Sketch, host| sketch.call(host, "file", Request::Open(mode), Reply::Done).id;
            let lost = open(&mut sketch, 1);
            sketch.hit(1);
            sketch.through(lost, write(0, 8, 1), lost_store);
            for _ in 0..reports {
                let reporter = open(&mut sketch, 0);
                sketch.through(reporter, write(8, 8, 2), EIO);
            }
            let mut history = sketch.history();
            history.timeline.hits[0].killed = is_killed;
            assert_eq!(check(&history).len(), violations);
        }
    }

    #[test]
    fn a_dropped_store_excuses_no_error_once_a_later_msync_has_cleared_it() {
        let mode =
            Mode { access: Access::Update, flush: Flush::Always, mapped: Mapped::Kept, ..Mode::default() };
        let open = |sketch: &mut Sketch, host| sketch.call(host, "file", Request::Open(mode), Reply::Done).id;
        for reply in [Reply::Done, EIO] {
            let mut sketch = Sketch::default();
            let [lost, clearer, earlier] = [1, 2, 0].map(|host| open(&mut sketch, host));
            sketch.hit(1);
            sketch.through(lost, write(0, 8, 1), EIO);
            let returned = open(&mut sketch, 1);
            sketch.through(returned, write(0, 8, 2), Reply::Done);
            sketch.through(clearer, write(8, 8, 3), reply);
            let later = open(&mut sketch, 0);
            for (reporter, violations) in [(earlier, 0), (later, 1), (clearer, 1)] {
                let sketch = sketch.then(|sketch| _ = sketch.through(reporter, write(16, 8, 4), EIO));
                assert_eq!(verdict(&sketch).len(), violations);
            }
        }
    }

    #[test]
    fn another_host_may_report_only_a_loss_that_concerns_it() {
        let [update, append] =
            [Access::Update, Access::Append].map(|access| Mode { access, ..Mode::default() });
        let record = || Request::Append { length: 8, stamp: 1 };
        for (lost, change, reporter, is_allowed) in [
            (append, record(), append, false),
            (append, record(), update, true),
            (update, write(0, 8, 1), append, false),
            (Mode { flush: Flush::Always, ..update }, write(0, 8, 1), update, false),
            (update, Request::Punch { offset: 0, length: 8 }, update, false),
            (update, Request::Truncate { size: 0 }, update, false),
        ] {
            let mut sketch = Sketch::default();
            let [lost, reporter] = [(1, lost), (0, reporter)]
                .map(|(host, mode)| sketch.call(host, "file", Request::Open(mode), Reply::Done).id);
            sketch.begin(lost, change.clone());
            sketch.hit(1);
            sketch.through(reporter, Request::Sync { data_only: false }, EIO);
            assert_eq!(verdict(&sketch).is_empty(), is_allowed, "{change:?}");
        }
    }

    #[test]
    fn an_appender_may_report_a_write_from_before_its_open_unless_the_file_was_emptied() {
        for is_emptied in [false, true] {
            let mut sketch = Sketch::default();
            let lost = sketch.open_to_write(1, "file");
            sketch.through(lost, write(0, 8, 1), Reply::Done);
            sketch.hit(1);
            sketch.call(2, "file", write(0, 8, 2), Reply::Done);
            sketch.call(2, "file", Request::Truncate { size: u64::from(!is_emptied) }, Reply::Done);
            let open = Request::Open(Mode { access: Access::Append, ..Mode::default() });
            let log = sketch.call(0, "file", open, Reply::Done).id;
            sketch.through(log, Request::Sync { data_only: false }, EIO);
            assert_eq!(verdict(&sketch).len(), usize::from(is_emptied));
        }
    }

    #[test]
    fn an_appender_may_report_appends_from_before_its_open_only_once_and_if_their_host_was_alone() {
        let open = Request::Open(Mode { access: Access::Append, ..Mode::default() });
        for is_alone in [true, false] {
            let mut sketch = Sketch::default();
            let path = if is_alone { "other" } else { "file" };
            let beside = sketch.call(2, path, open.clone(), Reply::Done).id;
            let lost = sketch.call(1, "file", open.clone(), Reply::Done).id;
            sketch.through(lost, Request::Append { length: 8, stamp: 1 }, Reply::Done);
            sketch.through(beside, Request::Close, Reply::Done);
            sketch.hit(1);
            let log = sketch.call(0, "file", open.clone(), Reply::Done).id;
            sketch.through(log, Request::Sync { data_only: false }, EIO);
            assert_eq!(verdict(&sketch).is_empty(), is_alone);
            sketch.through(log, Request::Sync { data_only: false }, EIO);
            assert!(!verdict(&sketch).is_empty());
        }
    }

    #[test]
    fn another_hosts_close_may_report_a_lost_overwrite_but_no_logs_tail() {
        let open = |access| Request::Open(Mode { access, ..Mode::default() });
        let record = Request::Append { length: 8, stamp: 1 };
        for (access, change, violations) in [(Access::Update, write(0, 8, 1), 0), (Access::Append, record, 1)]
        {
            for closer in [Access::Update, Access::Append] {
                let mut sketch = Sketch::default();
                let lost = sketch.call(1, "file", open(access), Reply::Done).id;
                sketch.through(lost, change.clone(), Reply::Done);
                sketch.hit(1);
                let file = sketch.call(0, "file", open(closer), Reply::Done).id;
                sketch.through(file, Request::Close, EIO);
                assert_eq!(verdict(&sketch).len(), violations, "{change:?}");
            }
        }
    }

    #[test]
    fn a_sync_that_failed_with_its_own_host_has_reported_nothing() {
        let mut sketch = Sketch::default();
        let [lost, struck] = [1, 2].map(|host| sketch.open_to_write(host, "file"));
        sketch.through(lost, write(0, 8, 1), Reply::Done);
        [1, 2].into_iter().for_each(|host| sketch.hit(host));
        sketch.through(struck, Request::Sync { data_only: false }, Reply::Failed(libc::ENOTCONN));
        assert!(verdict(&sketch.and(0, "file", Request::Sync { data_only: false }, EIO)).is_empty());
    }

    #[test]
    fn a_second_kill_does_not_excuse_a_second_report() {
        let mut sketch = Sketch::default();
        let file = sketch.open_to_write(1, "file");
        sketch.through(file, write(0, 8, 1), Reply::Done);
        for _ in 0..2 {
            sketch.hit(1);
            sketch = sketch.and(0, "file", Request::Sync { data_only: false }, EIO);
        }
        let mut history = sketch.history();
        history.timeline.hits.iter_mut().for_each(|hit| hit.killed = true);
        assert_eq!(check(&history).len(), 1);
    }

    #[test]
    fn each_descriptor_that_was_open_may_report_another_hosts_loss_once() {
        let mut sketch = Sketch::default();
        let [first, second, lost] = [0, 0, 1].map(|host| sketch.open_to_write(host, "file"));
        sketch.through(lost, write(0, 8, 1), Reply::Done);
        sketch.hit(1);
        for (file, violations) in [(first, 0), (second, 0), (second, 1)] {
            sketch.through(file, Request::Sync { data_only: false }, EIO);
            assert_eq!(verdict(&sketch).len(), violations);
        }
    }

    #[test]
    fn close_need_not_repeat_another_hosts_loss() {
        let mut sketch = Sketch::default();
        let [file, other] = [0, 1].map(|host| sketch.open(host, "file"));
        sketch.through(file, write(0, 8, 1), Reply::Done);
        sketch.through(other, write(8, 8, 2), Reply::Done);
        sketch.hit(1);
        sketch.through(file, Request::Sync { data_only: false }, EIO);
        sketch.through(file, Request::Close, Reply::Done);
        assert!(verdict(&sketch).is_empty());
    }

    #[test]
    fn a_host_that_was_hit_may_hear_once_of_anothers_loss_but_must_then_have_lost_nothing() {
        let mut sketch = Sketch::default();
        let [file, other] = [0, 1].map(|host| sketch.open(host, "file"));
        let own = sketch.through(file, write(0, 8, 1), Reply::Done).clone();
        sketch.through(other, write(8, 8, 2), Reply::Done);
        (0..2).for_each(|host| sketch.hit(host));
        sketch.through(file, Request::Sync { data_only: false }, EIO);
        assert!(sketch.history().may_be_lost(&own));
        sketch.through(file, Request::Close, Reply::Done);
        assert!(verdict(&sketch).is_empty() && !sketch.history().may_be_lost(&own));
    }

    #[test]
    fn close_need_not_repeat_the_loss_of_a_mount_that_was_killed_before_the_open() {
        let mut sketch = Sketch::default();
        let old = sketch.open(0, "file");
        sketch.through(old, write(0, 8, 1), Reply::Done);
        sketch.hit(0);
        let new = sketch.open(0, "file");
        sketch.through(new, write(8, 8, 2), Reply::Done);
        sketch.through(new, Request::Sync { data_only: false }, EIO);
        sketch.through(new, Request::Close, Reply::Done);
        let mut history = sketch.history();
        assert_eq!(forgotten_failures(&history).len(), 1);
        history.timeline.hits[0].killed = true;
        assert!(forgotten_failures(&history).is_empty());
    }

    #[test]
    fn a_mount_that_replaced_a_killed_one_must_repeat_its_own_loss() {
        let mut sketch = Sketch::default();
        sketch.hit(0);
        let file = sketch.open(0, "file");
        sketch.through(file, write(0, 8, 1), Reply::Done);
        sketch.hit(0);
        sketch.through(file, Request::Sync { data_only: false }, EIO);
        sketch.through(file, Request::Close, Reply::Done);
        let mut history = sketch.history();
        history.timeline.hits[0].killed = true;
        assert_eq!(forgotten_failures(&history).len(), 1);
    }

    #[test]
    fn close_must_repeat_the_failure_of_fsync() {
        for (reply, expected) in [(EIO, &[][..]), (Reply::Done, &["a failed write-back was forgotten"])] {
            let mut sketch = Sketch::default();
            let file = sketch.open(0, "file");
            sketch.through(file, write(0, 8, 1), Reply::Done);
            sketch.hit(0);
            sketch.through(file, Request::Sync { data_only: false }, EIO);
            sketch.through(file, Request::Close, reply);
            assert_eq!(verdict(&sketch), expected);
        }
    }
}
