//! Histories with known verdicts. Each linearizable one is paired with a similar one that is not.

use super::*;
use crate::history::{CHUNK_BYTES, GARBAGE};

const SMALL: Geometry = Geometry { origin: 0, cell_bytes: 8 };

fn call(thread: usize, time: Range<u64>, request: Request, answer: Answer) -> Call {
    let time = Duration::from_millis(time.start)..Duration::from_millis(time.end);
    let host = String::new();
    Call {
        host,
        is_frail: false,
        may_crash: false,
        is_also_silenced: false,
        meta_may_fail: false,
        may_be_slice: false,
        was_killed: false,
        thread,
        inode: Some(7),
        request,
        answer,
        time,
    }
}

fn write(thread: usize, time: Range<u64>, at: usize, cells: Range<Cell>) -> Call {
    call(thread, time, Request::Write { at, cells }, Answer::Done)
}

fn read(time: Range<u64>, cells: &[Cell]) -> Call {
    call(9, time, Request::Read(0..8), Answer::Cells(cells.to_vec()))
}

fn is_explained(geometry: Geometry, calls: &[Call]) -> bool {
    check(geometry, calls) == Verdict::Explained
}

#[test]
fn a_read_that_sees_an_overwrite_must_see_the_append_before_it() {
    let append = call(1, 3..4, Request::Append { cells: 2..3, asks_where: false }, Answer::Done);
    let history = |seen| [write(0, 0..1, 0, 1..2), read(2..9, seen), append.clone(), write(2, 5..6, 0, 3..4)];
    for seen in [&[1][..], &[1, 2], &[3, 2]] {
        assert!(is_explained(SMALL, &history(seen)));
    }
    assert_eq!(check(SMALL, &history(&[3])), Verdict::Wrong(vec![0, 1, 2, 3]));
}

#[test]
fn a_write_may_be_torn_only_between_chunks() {
    let history = [write(0, 0..1, 0, 1..3), write(1, 2..5, 0, 3..5), read(3..4, &[1, 4])];
    assert!(!is_explained(SMALL, &history));
    assert!(is_explained(Geometry { origin: CHUNK_BYTES - 8, ..SMALL }, &history));
}

#[test]
fn a_write_may_vanish_only_if_its_host_is_told_and_may_never_land_late() {
    let frail = |call| Call { is_frail: true, ..call };
    let history = |closed, seen| {
        let close = frail(call(0, 6..7, Request::Close, closed));
        [frail(write(0, 0..1, 0, 1..3)), write(1, 2..3, 0, 3..4), close, read(8..9, seen)]
    };
    let lost = || Answer::Failed(libc::EIO);
    assert!(is_explained(SMALL, &history(lost(), &[3])) && is_explained(SMALL, &history(lost(), &[3, 2])));
    assert!(!is_explained(SMALL, &history(lost(), &[1, 2])));
    assert!(!is_explained(SMALL, &history(Answer::Done, &[3])));
    assert!(!is_explained(SMALL, &[call(0, 0..1, Request::Close, lost())]));
}

#[test]
fn another_hosts_sync_covers_a_frail_hosts_write_or_fails() {
    let (frail, lost) = (|call| Call { is_frail: true, ..call }, || Answer::Failed(libc::EIO));
    let history = |synced| {
        let (sync, close) = (call(1, 2..3, Request::Sync, synced), call(0, 4..5, Request::Close, lost()));
        [frail(write(0, 0..1, 0, 1..3)), sync, frail(close), read(8..9, &[])]
    };
    assert!(is_explained(SMALL, &history(lost())) && !is_explained(SMALL, &history(Answer::Done)));
    assert!(!is_explained(SMALL, &[write(0, 0..1, 0, 1..3), call(1, 2..3, Request::Sync, lost())]));
}

#[test]
fn another_host_reports_neither_a_punch_nor_a_synchronous_write() {
    let frail = |call| Call { is_frail: true, ..call };
    let may_report = |sync, change| {
        let open = call(0, 0..1, Request::Open('a', Opening { sync, ..Opening::default() }), Answer::Done);
        let calls = [frail(open), frail(change), call(1, 4..5, Request::Sync, Answer::Failed(libc::EIO))];
        may_report_a_loss(&calls[2], &calls)
    };
    assert!(may_report(false, write(0, 2..3, 0, 1..3)) && !may_report(true, write(0, 2..3, 0, 1..3)));
    assert!(!may_report(false, call(0, 2..3, Request::Punch(0..1), Answer::Done)));
}

#[test]
fn an_appenders_sync_covers_other_hosts_appends() {
    let append =
        |thread, time, cells| call(thread, time, Request::Append { cells, asks_where: false }, Answer::Done);
    let frail = |call| Call { is_frail: true, host: "frail".into(), ..call };
    let lost = || Answer::Failed(libc::EIO);
    let history = |synced| {
        [
            frail(append(0, 0..1, 1..2)),
            append(1, 2..3, 2..3),
            call(1, 4..5, Request::Sync, synced),
            frail(call(0, 8..9, Request::Close, lost())),
            read(10..11, &[2]),
        ]
    };
    assert!(is_explained(SMALL, &history(lost())) && !is_explained(SMALL, &history(Answer::Done)));
}

#[test]
fn a_killed_callers_write_that_its_own_host_has_read_may_be_lost_only_if_its_sync_fails() {
    let frail = |call| Call { is_frail: true, host: "frail".into(), ..call };
    let failed = || Answer::Failed(libc::EIO);
    let history = |was_killed, synced| {
        [
            frail(Call { was_killed, answer: failed(), ..write(0, 0..1, 0, 1..3) }),
            frail(read(2..3, &[1, 2])),
            frail(call(0, 4..5, Request::Sync, synced)),
            read(6..7, &[]),
        ]
    };
    assert!(is_explained(SMALL, &history(true, failed())));
    assert!(!is_explained(SMALL, &history(true, Answer::Done)));
    assert!(!is_explained(SMALL, &history(false, failed())));
}

/// A frail host reads while its write of cell 3 is in doubt. Another host has replaced cell 1 by cell 2 before.
fn read_in_doubt(seen: &[Cell]) -> [Call; 5] {
    let frail = |call| Call { is_frail: true, host: "frail".into(), ..call };
    let close = call(0, 8..9, Request::Close, Answer::Failed(libc::EIO));
    let (first, second, lost) = (write(1, 0..1, 0, 1..2), write(1, 2..3, 0, 2..3), write(0, 4..5, 1, 3..4));
    [first, second, frail(lost), frail(read(6..7, seen)), frail(close)]
}

#[test]
fn a_host_whose_write_is_in_doubt_must_not_read_replaced_or_torn_cells() {
    assert!(is_explained(SMALL, &read_in_doubt(&[2, 3])));
    assert!(!is_explained(SMALL, &read_in_doubt(&[1, 3])));
    assert!(!is_explained(SMALL, &read_in_doubt(&[2, GARBAGE])));
}

#[test]
fn a_host_whose_write_is_in_doubt_must_not_read_false_holes() {
    assert!(!is_explained(SMALL, &read_in_doubt(&[0, 3])), "a false hole was excused");
    assert!(!is_explained(SMALL, &read_in_doubt(&[])), "a false end of file was excused");
}

#[test]
fn a_kill_does_not_excuse_the_loss_of_an_earlier_write_whose_sync_succeeds() {
    let frail = |call| Call { is_frail: true, host: "frail".into(), ..call };
    let failed = || Answer::Failed(libc::EIO);
    let history = |synced| {
        [
            frail(write(0, 0..1, 0, 1..3)),
            frail(Call { was_killed: true, answer: failed(), ..write(0, 2..3, 0, 3..5) }),
            frail(call(0, 4..5, Request::Sync, synced)),
            read(6..7, &[]),
        ]
    };
    assert!(is_explained(SMALL, &history(failed())) && !is_explained(SMALL, &history(Answer::Done)));
}

#[test]
fn emptying_a_file_clears_its_loss() {
    let may_report = |truncate| {
        let lost = Call { is_frail: true, ..write(0, 0..1, 0, 1..3) };
        let report = call(1, 4..5, Request::Sync, Answer::Failed(libc::EIO));
        let open = Request::Open('a', Opening { truncate, ..Opening::default() });
        let calls = [lost, call(1, 2..3, open, Answer::Done), report];
        may_report_a_loss(&calls[2], &calls)
    };
    assert!(may_report(false) && !may_report(true));
}

#[test]
fn another_host_reports_only_unsynced_writes_and_only_once() {
    let (frail, lost) = (|call| Call { is_frail: true, ..call }, || Answer::Failed(libc::EIO));
    let sync = |thread, time, answer| call(thread, time, Request::Sync, answer);
    let after = |first| is_explained(SMALL, &[frail(write(0, 0..1, 0, 1..3)), first, sync(1, 4..5, lost())]);
    assert!(after(sync(2, 2..5, lost())) && after(frail(sync(0, 2..3, lost()))));
    assert!(!after(sync(2, 2..3, lost())) && !after(sync(2, 2..3, Answer::Done)));
    assert!(!after(frail(sync(0, 2..3, Answer::Done))));
}

#[test]
fn no_loss_is_reported_of_a_write_beside_a_descriptor_for_writing() {
    let may_report = |read_only, closed_at: u64, meta_may_fail| {
        let calls = [
            call(1, 0..1, Request::Open('a', Opening { read_only, ..Opening::default() }), Answer::Done),
            call(1, closed_at..closed_at + 1, Request::Close, Answer::Done),
            Call { is_frail: true, ..write(0, 4..5, 0, 1..3) },
            Call { meta_may_fail, ..call(2, 8..9, Request::Sync, Answer::Failed(libc::EIO)) },
        ];
        may_report_a_loss(&calls[3], &calls)
    };
    assert!(!may_report(false, 6, false));
    assert!(may_report(true, 6, false) && may_report(false, 2, false) && may_report(false, 6, true));
}

#[test]
fn a_mapping_is_reported_only_after_a_frail_hosts_load_beside_a_descriptor_for_writing() {
    let may_report = |is_frail, read_only, loaded_at: u64| {
        let open =
            call(0, 0..1, Request::Open('a', Opening { read_only, ..Opening::default() }), Answer::Done);
        let peek = call(0, loaded_at..loaded_at + 1, Request::Peek(0), Answer::Cells(vec![0]));
        let sync = call(1, 4..5, Request::Sync, Answer::Failed(libc::EIO));
        is_possible(&sync, &[Call { is_frail, ..open }, Call { is_frail, ..peek }])
    };
    assert!(may_report(true, false, 2));
    assert!(!may_report(false, false, 2) && !may_report(true, true, 2) && !may_report(true, false, 6));
}

#[test]
fn a_load_from_an_unreadable_file_may_fail_but_gives_no_zeros() {
    let history = |seen| {
        [
            write(1, 0..1, 0, 1..2),
            Call { is_frail: true, ..write(0, 2..3, 1, 2..3) },
            call(1, 4..5, Request::Link('b'), Answer::Failed(libc::EIO)),
            call(2, 6..7, Request::Peek(0), Answer::Cells(seen)),
        ]
    };
    assert!(is_explained(SMALL, &history(vec![])) && is_explained(SMALL, &history(vec![1])));
    assert!(!is_explained(SMALL, &history(vec![0])));
}

#[test]
fn a_descriptor_that_was_open_repeats_a_report_once() {
    let opening = Opening { create: true, read_only: true, ..Opening::default() };
    let open = call(1, 0..1, Request::Open('a', opening), Answer::Done);
    let report = |thread, time| call(thread, time, Request::Sync, Answer::Failed(libc::EIO));
    let lost = Call { is_frail: true, ..write(0, 2..3, 0, 1..3) };
    let history = [open, lost, report(2, 4..5), report(1, 6..7), report(1, 8..9)];
    assert!(is_explained(SMALL, &history[..4]) && !is_explained(SMALL, &history));
    let [open, lost, first, repeated, _] = history;
    assert!(!is_explained(SMALL, &[open, lost, first, repeated, report(2, 8..9)]));
}

#[test]
fn a_change_under_a_lost_lock_may_not_follow_the_next_holders() {
    let frail = |call| Call { is_frail: true, host: "frail".into(), ..call };
    let lock = |thread, time| call(thread, time, Request::Lock(LockKind::Write), Answer::Done);
    let history = |time, seen| {
        [
            frail(lock(0, 0..1)),
            frail(write(0, time, 0, 1..2)),
            lock(1, 3..4),
            write(1, 6..7, 0, 2..3),
            read(10..11, seen),
        ]
    };
    assert!(is_explained(SMALL, &history(2..9, &[2])));
    assert!(!is_explained(SMALL, &history(2..9, &[1])) && !is_explained(SMALL, &history(5..9, &[2])));
}

#[test]
fn a_killed_change_takes_effect_during_its_call_and_never_after_eintr() {
    let history = |errno, first, second| {
        let killed = Call { is_frail: true, answer: Answer::Failed(errno), ..write(0, 0..1, 0, 1..2) };
        [Call { was_killed: true, ..killed }, read(2..3, first), read(4..5, second)]
    };
    assert!(
        is_explained(SMALL, &history(libc::EIO, &[1], &[1]))
            && is_explained(SMALL, &history(libc::EINTR, &[], &[]))
    );
    assert!(!is_explained(SMALL, &history(libc::EIO, &[], &[1])));
    assert!(!is_explained(SMALL, &history(libc::EINTR, &[1], &[1])));
    let [killed, ..] = history(libc::EINTR, &[], &[]);
    assert!(!is_explained(SMALL, &[Call { was_killed: false, ..killed }]));
}

#[test]
fn a_change_that_a_crash_failed_may_take_effect_only_during_its_call_and_a_read_may_not_fail() {
    let failed = |time, request| Call {
        is_frail: true,
        may_crash: true,
        ..call(0, time, request, Answer::Failed(libc::EIO))
    };
    let create =
        call(1, 0..1, Request::Open('a', Opening { create: true, ..Opening::default() }), Answer::Done);
    let find = |time, is_found| {
        call(1, time, Request::Find('a'), if is_found { Answer::Done } else { Answer::Failed(libc::ENOENT) })
    };
    let history = |first, second| {
        [create.clone(), failed(2..3, Request::Unlink('a')), find(4..5, first), find(6..7, second)]
    };
    assert!(is_explained(SMALL, &history(true, true)) && is_explained(SMALL, &history(false, false)));
    assert!(!is_explained(SMALL, &history(true, false)));
    assert!(!is_explained(SMALL, &[failed(0..1, Request::Read(0..8))]));
    assert!(is_explained(SMALL, &[Call { is_also_silenced: true, ..failed(0..1, Request::Read(0..8)) }]));
    let after_sync = |synced| [write(0, 0..1, 0, 1..2), synced, failed(4..5, Request::Read(0..8))];
    assert!(is_explained(SMALL, &after_sync(failed(2..3, Request::Sync))));
    assert!(!is_explained(SMALL, &after_sync(call(0, 2..3, Request::Sync, Answer::Done))));
}

#[test]
fn a_create_that_a_crash_failed_may_have_made_a_file_that_only_a_listing_shows() {
    let open = Request::Open('a', Opening { create: true, ..Opening::default() });
    let failed = call(0, 2..3, open, Answer::Failed(libc::EIO));
    let create = Call { is_frail: true, may_crash: true, inode: None, ..failed };
    let list = |time| Call { inode: None, ..call(1, time, Request::List, Answer::Entries(vec![('a', 8)])) };
    assert!(is_explained(SMALL, &[create.clone(), list(4..5)]));
    assert!(!is_explained(SMALL, &[list(0..1), create]));
}

#[test]
fn a_truncate_that_fails_after_a_failed_write_reports_no_loss_of_a_later_write() {
    let crashing = |call| Call { is_frail: true, may_crash: true, ..call };
    let history = |closed| {
        [
            crashing(Call { answer: Answer::Failed(libc::EIO), ..write(0, 0..1, 0, 1..2) }),
            crashing(write(0, 2..3, 0, 2..3)),
            crashing(call(0, 4..5, Request::Truncate(1), Answer::Failed(libc::EIO))),
            crashing(Call { thread: 0, ..read(6..7, &[2]) }),
            crashing(call(0, 8..9, Request::Close, closed)),
            read(10..11, &[]),
        ]
    };
    assert!(is_explained(SMALL, &history(Answer::Failed(libc::EIO))));
    assert!(!is_explained(SMALL, &history(Answer::Done)));
}

#[test]
fn an_unlock_may_report_a_crash_only_on_the_crashing_host_and_must_release_the_lock() {
    let history = |may_crash, rivals_answer| {
        let own = |time, kind, answer| Call {
            is_frail: may_crash,
            may_crash,
            ..call(0, time, Request::Lock(kind), answer)
        };
        [
            own(0..1, LockKind::Write, Answer::Done),
            own(2..3, LockKind::Unlock, Answer::Failed(libc::EIO)),
            call(1, 4..5, Request::Lock(LockKind::Write), rivals_answer),
        ]
    };
    assert!(is_explained(SMALL, &history(true, Answer::Done)));
    assert!(!is_explained(SMALL, &history(true, Answer::Failed(libc::EAGAIN))));
    assert!(!is_explained(SMALL, &history(false, Answer::Done)));
}

#[test]
fn a_lock_that_fails_with_its_hosts_lease_excludes_others_only_during_the_call() {
    let lock =
        |thread, time, errno| call(thread, time, Request::Lock(LockKind::Write), Answer::Failed(errno));
    let history = |time| [Call { is_frail: true, ..lock(0, 2..5, libc::EIO) }, lock(1, time, libc::EAGAIN)];
    assert!(is_explained(SMALL, &history(3..4)));
    assert!(!is_explained(SMALL, &history(0..1)) && !is_explained(SMALL, &history(6..7)));
}

#[test]
fn only_one_of_two_rivals_wins_a_name_or_a_lock() {
    let exclusive = Request::Open('a', Opening { create: true, exclusive: true, ..Opening::default() });
    let lock = Request::Lock(catena_client::LockKind::Write);
    for (request, refusal) in [(exclusive, libc::EEXIST), (lock, libc::EAGAIN)] {
        let history =
            |second| [call(0, 0..3, request.clone(), Answer::Done), call(1, 1..2, request.clone(), second)];
        assert!(is_explained(SMALL, &history(Answer::Failed(refusal))));
        assert!(!is_explained(SMALL, &history(Answer::Done)));
    }
}

#[test]
fn many_concurrent_changes_that_are_seen_late_or_never_get_a_verdict() {
    let append =
        |thread, time, cells| call(thread, time, Request::Append { cells, asks_where: false }, Answer::Done);
    let history = |last| {
        let mut calls = Vec::new();
        for turn in 0..8 {
            let (time, cell) =
                (2 * turn as u64..2 * turn as u64 + 1, |thread| (1 + 6 * turn + thread) as Cell);
            calls.extend((0..3).map(|it| write(it, time.clone(), turn, cell(it)..cell(it) + 1)));
        }
        for turn in 0..8 {
            let (time, cell) =
                (20 + 2 * turn as u64..21 + 2 * turn as u64, |thread| (4 + 6 * turn + thread) as Cell);
            calls.extend((0..3).map(|it| append(it, time.clone(), cell(it)..cell(it) + 1)));
        }
        calls.push(read(40..41, &[1, 8, 15, 19, 26, 33, 37, last]));
        calls
    };
    assert!(is_explained(SMALL, &history(44)));
    assert!(matches!(check(SMALL, &history(0)), Verdict::Wrong(_)));
}

#[test]
fn only_a_lock_call_that_outlasts_its_hosts_lease_may_be_granted_twice() {
    let lock = |thread, time, answer| call(thread, time, Request::Lock(LockKind::Write), answer);
    let history = |end| {
        [
            Call { is_frail: true, ..lock(0, 1..end, Answer::Done) },
            lock(1, 2..3, Answer::Failed(libc::EAGAIN)),
            lock(1, end - 4..end - 3, Answer::Done),
            call(1, end - 2..end - 1, Request::Lock(LockKind::Unlock), Answer::Done),
            lock(1, end + 1..end + 2, Answer::Failed(libc::EAGAIN)),
        ]
    };
    assert!(is_explained(SMALL, &history(13_000)) && !is_explained(SMALL, &history(5_000)));
}

#[test]
fn a_read_may_fail_only_after_a_link_has_been_refused_for_a_loss() {
    let (frail, lost) = (|call| Call { is_frail: true, ..call }, || Answer::Failed(libc::EIO));
    let history = |report| {
        let failed_read = Call { answer: lost(), ..read(6..7, &[]) };
        [frail(write(0, 0..1, 0, 1..3)), call(1, 2..3, report, lost()), failed_read]
    };
    assert!(is_explained(SMALL, &history(Request::Link('b'))));
    assert!(!is_explained(SMALL, &history(Request::Sync)));
}
