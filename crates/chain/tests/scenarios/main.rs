//! The protocol's hard cases, one at a time and by hand. The simulator mixes them at random.

mod orphans;
mod rig;

use std::time::Duration;

use catena_chain::Message;
use catena_types::JoinStage::{Copying, Live, Prevailing};
use catena_types::heartbeat::Note;
use catena_types::*;
use rig::Answer::{Refused, Written};
use rig::*;

const SECOND: Duration = Duration::from_secs(1);

fn chain_holding(text: &str) -> Rig {
    let mut rig = Rig::new();
    let write = rig.put((1, 1), CHUNK, text);
    assert_eq!(rig.answer(write), Some(Written));
    rig
}

#[test]
fn a_write_waits_for_every_disk_while_reads_stay_clean() {
    for slow in 0..3 {
        let mut rig = chain_holding("old");
        rig.drives[slow].is_stalled = true;
        let write = rig.put((1, 2), CHUNK, "new");
        assert_eq!(rig.answer(write), None);
        assert_eq!([0, 1, 2].map(|target| rig.read(target)), [data("old"), data("old"), data("old")]);
        rig.drives[slow].is_stalled = false;
        rig.run();
        assert_eq!(rig.answer(write), Some(Written));
        assert_eq!([0, 1, 2].map(|target| rig.read(target)), [data("new"), data("new"), data("new")]);
    }
}

#[test]
fn a_dirty_read_serves_what_the_tail_has_committed() {
    let mut rig = chain_holding("old");
    rig.hold = |envelope| matches!(envelope.message, Message::Ack { .. });
    rig.put((1, 2), CHUNK, "new");
    assert_eq!(rig.read(0), data("new"));
}

#[test]
fn waiting_reads_share_a_query_but_never_one_older_than_themselves() {
    let mut rig = chain_holding("old");
    rig.drives[2].is_stalled = true;
    rig.put((1, 2), CHUNK, "new");
    rig.hold = |envelope| matches!(envelope.message, Message::Answer { .. } | Message::Ack { .. });
    let early = rig.start_read(0, CHUNK);
    rig.drives[2].is_stalled = false;
    rig.run();
    assert_eq!(rig.read(2), data("new"));
    let late: Vec<_> = (0..100).map(|_| rig.start_read(0, CHUNK)).collect();
    assert_eq!(rig.count_held(|message| matches!(message, Message::Answer { .. })), 1);
    rig.hold = |envelope| matches!(envelope.message, Message::Ack { .. });
    rig.run();
    assert_eq!(rig.answer(early), data("old"));
    assert!(late.iter().all(|read| rig.answer(*read) == data("new")));
}

#[test]
fn a_replica_without_a_lease_refuses_a_client_as_stale_as_itself() {
    let mut rig = chain_holding("old");
    rig.pass(2 * SECOND);
    assert_eq!(rig.read(2), Some(Refused(Refusal::Unavailable)));
    let write = rig.put((1, 2), CHUNK, "new");
    assert_eq!(rig.answer(write), Some(Refused(Refusal::Unavailable)));
}

#[test]
fn a_retry_through_a_new_head_is_not_applied_again() {
    let mut rig = chain_holding("a");
    rig.put((2, 1), CHUNK, "b");
    rig.publish(&[1, 2], None, &[]);
    let retry = rig.put((1, 1), CHUNK, "a");
    assert_eq!((rig.answer(retry), rig.read(1)), (Some(Written), data("b")));
}

#[test]
fn a_retry_does_not_bring_a_deleted_chunk_back() {
    let mut rig = chain_holding("a");
    rig.submit((2, 1), CHUNK, Operation::Delete, "");
    rig.put((1, 1), CHUNK, "a");
    assert_eq!(rig.read(0), Some(Refused(Refusal::Absent)));
    let patch = rig.patch((1, 2), 0, "x");
    assert_eq!(rig.answer(patch), Some(Refused(Refusal::Absent)));
}

/// Client 1 wrote first, and has just left the chunk's stored list of writers.
fn chain_of_too_many_writers() -> Rig {
    chain_of_writers(catena_chain::Limits::default().remembered_writers as u64 + 1)
}

fn chain_of_writers(count: u64) -> Rig {
    let mut rig = chain_holding("a");
    for client in 2..=count {
        rig.put((client, 1), CHUNK, "b");
    }
    rig
}

/// The answer to client 1's retry, once every member has restarted.
fn retry_after_an_outage(rig: &mut Rig) -> Option<Answer> {
    (0..3).for_each(|target| rig.restart(target));
    rig.publish(&[0, 1, 2], None, &[]);
    let retry = rig.put((1, 1), CHUNK, "a");
    rig.answer(retry)
}

#[test]
fn a_new_head_tells_a_retry_from_a_new_write_however_many_have_written_the_chunk() {
    let mut rig = chain_of_too_many_writers();
    rig.publish(&[1, 2], None, &[]);
    let retry = rig.put((1, 1), CHUNK, "a");
    assert_eq!((rig.answer(retry), rig.read(1)), (Some(Written), data("b")));
    for (request, text) in [((1, 2), "c"), ((99_999, 1), "d")] {
        let write = rig.put(request, CHUNK, text);
        assert_eq!((rig.answer(write), rig.read(1)), (Some(Written), data(text)));
    }
}

#[test]
fn a_retry_that_the_chain_has_forgotten_is_refused_rather_than_repeated() {
    let answer = retry_after_an_outage(&mut chain_of_too_many_writers());
    assert!(matches!(answer, Some(Refused(Refusal::Forgotten { .. }))));
}

#[test]
fn a_retry_is_recognised_after_an_outage_although_3000_hosts_have_written_the_chunk() {
    let mut rig = chain_of_writers(3000);
    assert_eq!((retry_after_an_outage(&mut rig), rig.read(1)), (Some(Written), data("b")));
}

// Known issue: eio-after-256-writers-of-a-chunk
#[test]
#[should_panic(expected = "the retry is not recognised")]
fn a_retry_is_recognised_after_an_outage_however_many_have_written_the_chunk() {
    assert_eq!(
        retry_after_an_outage(&mut chain_of_too_many_writers()),
        Some(Written),
        "the retry is not recognised"
    );
}

#[test]
fn a_chunks_history_shows_which_bytes_of_an_old_copy_are_still_good() {
    let mut rig = chain_holding("0123456789");
    let state = |rig: &Rig| rig.drives[0].committed[&CHUNK].0.clone();
    let old = state(&rig).version;
    let unchanged =
        |rig: &Rig| Vec::from_iter((0..10).filter(|&at| state(rig).is_unchanged_since(old, &(at..at + 1))));
    rig.patch((1, 2), 1, "x");
    let cut = Patch { keep: 8, offset: 0, length: 0 };
    rig.submit((1, 3), CHUNK, Operation::Patch { patch: cut, create: false }, "");
    (4..200).for_each(|sequence| _ = rig.patch((1, sequence), 4, "y"));
    assert_eq!(unchanged(&rig), [0, 2, 3, 5, 6, 7]);
    assert_eq!(state(&rig).changed_since(old), None);
    rig.put((1, 200), CHUNK, "0123456789");
    assert!(unchanged(&rig).is_empty());
}

const BARE_CRC: Check = Check::Crc { crc: 7, half_hash: 0 };

#[test]
fn a_chunks_history_vouches_for_no_version_that_the_chain_went_on_without() {
    let state = |rig: &Rig| rig.drives[0].committed[&CHUNK].0.clone();
    let [mut rig, mut ahead] = [(); 2].map(|()| {
        let mut rig = chain_holding("0123456789");
        (2..50).for_each(|sequence| _ = rig.patch((1, sequence), 4, "x"));
        rig
    });
    let kept = state(&rig);
    let [dropped, dropped_later] = [(50, 0), (51, 4)].map(|(sequence, offset)| {
        ahead.patch((1, sequence), offset, "z");
        state(&ahead)
    });
    rig.publish(&[0, 1], None, &[]);
    for sequence in 50..150 {
        rig.patch((1, sequence), 4, "y");
        assert_eq!(
            [&kept, &dropped, &dropped_later].map(|other| state(&rig).may_take_block_of(
                other,
                &(0..1),
                BARE_CRC
            )),
            [true, false, false]
        );
    }
}

#[test]
fn a_chunks_history_keeps_distant_writes_apart_after_many_chain_versions() {
    let mut rig = chain_holding("0123456789");
    let state = |rig: &Rig| rig.drives[0].committed[&CHUNK].0.clone();
    for sequence in 2..14 {
        rig.publish(&[0, 1], None, &[]);
        rig.patch((1, sequence), 0, "x");
    }
    let old = state(&rig);
    rig.publish(&[0, 1], None, &[]);
    (14..24).for_each(|sequence| _ = rig.patch((1, sequence), 0, "y"));
    (24..80).for_each(|sequence| _ = rig.patch((1, sequence), 9, "z"));
    assert!(state(&rig).is_unchanged_since(old.version, &(4..5)));
    assert!(state(&rig).may_take_block_of(&old, &(4..5), BARE_CRC));
}

#[test]
fn the_head_resends_what_a_dead_middle_never_passed_on() {
    let mut rig = chain_holding("old");
    rig.hold = |envelope| envelope.from == TargetId(1);
    let write = rig.patch((1, 2), 1, "NE");
    rig.pass(SECOND);
    assert_eq!(rig.notes(0), []);
    rig.pass(SECOND / 2);
    assert_eq!(rig.notes(0), [Note::Silent(TargetId(1))]);
    rig.publish(&[0, 2], None, &[]);
    rig.run();
    assert_eq!((rig.answer(write), rig.read(2)), (Some(Written), data("oNE")));
}

#[test]
fn a_large_write_is_probed_seldom_until_its_successor_falls_silent() {
    let mut rig = Rig::new();
    let probes = |rig: &Rig| rig.count_held(|message| matches!(message, Message::Probe { .. }));
    rig.hold = |envelope| envelope.to == TargetId(1);
    let write = rig.put((1, 1), CHUNK, &"x".repeat(1 << 20));
    rig.pass(SECOND / 2);
    assert_eq!(probes(&rig), 1);
    rig.pass(SECOND);
    assert!(probes(&rig) >= 10);
    assert_eq!(rig.notes(0), [Note::Silent(TargetId(1))]);
    rig.network.clear();
    rig.release();
    rig.pass(SECOND / 2);
    assert_eq!(rig.answer(write), Some(Written));
}

#[test]
fn a_full_member_fails_the_write_for_good() {
    let mut rig = chain_holding("old");
    rig.drives[2].is_full = true;
    let write = rig.put((1, 2), CHUNK, "new");
    assert_eq!(rig.answer(write), Some(Refused(Refusal::NoSpace)));
    assert!(rig.drives.iter().all(|drive| drive.staged.is_empty()));
    let delete = rig.submit((1, 3), CHUNK, Operation::Delete, "");
    assert_eq!(rig.answer(delete), Some(Written));
}

#[test]
fn a_fence_waits_for_earlier_writes_and_refuses_later_ones() {
    let mut rig = chain_holding("old");
    rig.hold = |envelope| matches!(envelope.message, Message::Commit { chunk: CHUNK, .. });
    rig.put((1, 2), CHUNK, "early");
    let (request, floor) = (RequestId { client: ClientId(2), sequence: 1 }, Version::default());
    let fence = ChunkId::fence_of(CHUNK.inode);
    let fence = rig.submit_write(
        Write {
            request,
            chunk: fence,
            epoch: Epoch(2),
            floor,
            operation: Operation::Fence,
            part: Default::default(),
        },
        "",
    );
    let late = rig.put((1, 3), chunk(1), "late");
    assert_eq!(rig.answer(fence), None);
    rig.release();
    assert_eq!((rig.answer(fence), rig.answer(late)), (Some(Written), Some(Refused(Refusal::Fenced))));
}

#[test]
fn a_read_for_a_move_costs_no_heirs_but_never_skips_an_orphan() {
    for has_restarted in [false, true] {
        let mut rig = chain_holding("old");
        rig.hold = |envelope| matches!(envelope.message, Message::Stage(_));
        rig.put((1, 2), CHUNK, "new");
        if has_restarted {
            rig.restart(0);
        }
        rig.publish(&[0], None, &[1, 2]);
        assert_eq!(rig.read_settled(0), data("old").filter(|_| !has_restarted));
        assert_eq!(rig.notes(0).contains(&Note::BlockedByHeirs), has_restarted);
    }
}

#[test]
fn the_only_member_takes_a_fence_once_it_has_no_heirs() {
    let mut rig = chain_holding("old");
    let (request, floor) = (RequestId { client: ClientId(2), sequence: 1 }, Version::default());
    let chunk = ChunkId::fence_of(CHUNK.inode);
    let fence = Write {
        request,
        chunk,
        epoch: Epoch(2),
        floor,
        operation: Operation::Fence,
        part: Default::default(),
    };
    rig.publish(&[0], None, &[1, 2]);
    let early = rig.submit_write(fence, "");
    assert_eq!(rig.answer(early), Some(Refused(Refusal::Unavailable)));
    assert_eq!(rig.notes(0), [Note::BlockedByHeirs]);
    rig.publish(&[0], None, &[]);
    let [_, retry] = [(); 2].map(|()| rig.submit_write(fence, ""));
    assert_eq!(rig.answer(retry), Some(Written));
}

#[test]
fn a_write_that_only_an_heir_has_staged_does_not_land_after_a_fence_on_one_copy() {
    for (members, expected) in [(&[2][..], Note::CaughtUp), (&[1, 2], Note::Ahead)] {
        let mut rig = chain_holding("old");
        rig.hold = |envelope| matches!(envelope.message, Message::Stage(_));
        rig.put((1, 2), CHUNK, "new");
        rig.network.clear();
        rig.release();
        rig.restart(0);
        rig.publish(members, None, &[]);
        let (request, floor) = (RequestId { client: ClientId(2), sequence: 1 }, Version::default());
        let chunk = ChunkId::fence_of(CHUNK.inode);
        rig.submit_write(
            Write {
                request,
                chunk,
                epoch: Epoch(2),
                floor,
                operation: Operation::Fence,
                part: Default::default(),
            },
            "",
        );
        rig.chain.unreconciled = vec![TargetId(0)];
        rig.publish(members, Some((0, Live)), &[]);
        rig.pass(SECOND);
        // After a fence on two copies, the chain asks this replica only if it has lost acknowledged writes.
        assert_eq!(rig.notes(0), [expected]);
    }
}

#[test]
fn a_fence_on_one_copy_holds_although_a_power_cut_has_lost_its_commit() {
    let mut rig = chain_holding("old");
    rig.hold = |envelope| matches!(envelope.message, Message::Stage(_));
    rig.put((1, 2), CHUNK, "new");
    rig.network.clear();
    rig.release();
    rig.restart(0);
    rig.publish(&[2], None, &[]);
    submit_fence(&mut rig, CHUNK.inode, 2);
    let (fence, drive) = (ChunkId::fence_of(CHUNK.inode), &mut rig.drives[2]);
    drive.staged.insert(fence, drive.committed.remove(&fence).unwrap());
    rig.restart(2);

    // The old head asks about its write before the member has committed the fence again.
    rig.drives[2].is_stalled = true;
    rig.chain.unreconciled = vec![TargetId(0)];
    rig.publish(&[2], Some((0, Live)), &[]);
    rig.pass(SECOND);
    rig.drives[2].is_stalled = false;
    rig.pass(SECOND);
    assert_eq!(rig.notes(0), [Note::CaughtUp]);
    rig.chain.unreconciled.clear();
    rig.publish(&[2, 0], None, &[]);
    assert_eq!([rig.read(0), rig.read(2)], [data("old"), data("old")]);
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "Ahead")]
fn ignoring_a_staged_fence_is_caught() {
    sabotage::Bug::StagedFenceIgnored.plant();
    a_fence_on_one_copy_holds_although_a_power_cut_has_lost_its_commit();
}

fn submit_fence(rig: &mut Rig, inode: InodeId, epoch: u64) {
    let (request, floor) = (RequestId { client: ClientId(2), sequence: epoch }, Version::default());
    let (chunk, operation, part) = (ChunkId::fence_of(inode), Operation::Fence, Default::default());
    rig.submit_write(Write { request, chunk, epoch: Epoch(epoch), floor, operation, part }, "");
}

/// The chain has been rolled back to its old head, which has committed a write that the others went on without.
fn rolled_back_after_a_fence_of(inode: InodeId) -> Rig {
    let mut rig = chain_holding("old");
    rig.hold = |envelope| matches!(envelope.message, Message::Stage(_));
    rig.put((1, 2), CHUNK, "new");
    rig.network.clear();
    rig.release();
    rig.restart(0);
    rig.publish(&[1, 2], None, &[]);
    submit_fence(&mut rig, inode, 2);
    rig.chain.version = rig.chain.version.next_rollback();
    rig.publish(&[0], None, &[]);
    assert_eq!(rig.read(0), data("new"));
    rig
}

fn compare_with_the_old_head(rig: &mut Rig, stage: JoinStage) {
    rig.chain.unreconciled = vec![TargetId(1)];
    rig.publish(&[0], Some((1, stage)), &[]);
    rig.pass(SECOND);
}

#[test]
fn a_prevailing_joiner_refuses_only_a_write_that_its_own_fence_has_ruled_out() {
    let refused = [Note::Ahead, Note::FencedWriteRefused];
    for (fenced, stage, expected) in [
        (CHUNK.inode, Prevailing, &refused[..]),
        (InodeId(CHUNK.inode.0 + 1), Prevailing, &refused[..1]),
        (CHUNK.inode, Live, &refused[..1]),
    ] {
        let mut rig = rolled_back_after_a_fence_of(fenced);
        compare_with_the_old_head(&mut rig, stage);
        assert_eq!(rig.notes(1), expected);
        rig.publish(&[1], None, &[]);
        assert_eq!(rig.read(1), data(if expected == refused { "old" } else { "new" }));
    }
}

#[test]
fn a_fenced_write_stays_out_if_the_file_is_fenced_again_and_the_merge_starts_over() {
    for is_copy_lost in [false, true] {
        let mut rig = rolled_back_after_a_fence_of(CHUNK.inode);
        submit_fence(&mut rig, CHUNK.inode, 3);
        if is_copy_lost {
            rig.hold = |envelope| matches!(envelope.message, Message::Copy { chunk: CHUNK, .. });
        }
        compare_with_the_old_head(&mut rig, Prevailing);
        rig.network.clear();
        rig.release();
        rig.restart(1);
        compare_with_the_old_head(&mut rig, Prevailing);
        assert!(rig.notes(1).contains(&Note::Ahead), "the fenced write has landed");
        let fence = ChunkId::fence_of(CHUNK.inode);
        assert_eq!(rig.drives[1].committed[&fence].0.fence, Epoch(3));

        rig.chain.unreconciled = vec![TargetId(0)];
        rig.publish(&[1], Some((0, Live)), &[]);
        rig.pass(SECOND);
        assert_eq!(rig.notes(0), [Note::CaughtUp]);
        rig.publish(&[1, 0], None, &[]);
        assert_eq!((rig.read(1), rig.read(0)), (data("old"), data("old")));
    }
}

#[test]
fn after_a_power_cut_an_uncertain_chunk_waits_until_the_heirs_are_dropped() {
    let mut rig = chain_holding("old");
    rig.hold = |envelope| matches!(envelope.message, Message::Ack { .. });
    rig.put((1, 2), CHUNK, "new");
    assert_eq!(rig.read(2), data("new"));
    (0..3).for_each(|target| rig.restart(target));
    rig.publish(&[0], None, &[1, 2]);
    let read = rig.start_read(0, CHUNK);
    assert_eq!((rig.answer(read), rig.notes(0)), (None, vec![Note::BlockedByHeirs]));
    rig.publish(&[0], None, &[]);
    rig.run();
    assert_eq!(rig.answer(read), data("new"));
    let write = rig.put((1, 3), CHUNK, "one copy");
    assert_eq!(rig.answer(write), Some(Refused(Refusal::TooFewCopies)));
}

#[test]
fn a_spare_copies_all_that_is_committed_before_the_heirs_are_dropped() {
    let mut rig = chain_holding("old");
    (1..20).for_each(|index| _ = rig.put((2, index), chunk(index), "other"));
    rig.hold = |envelope| matches!(envelope.message, Message::Stage(_));
    rig.put((1, 2), CHUNK, "new");
    rig.drives[3].is_stalled = true;
    rig.publish(&[0], Some((3, Live)), &[1, 2]);
    rig.release();
    assert_eq!(rig.notes(0), []);
    rig.drives[3].is_stalled = false;
    rig.run();
    assert_eq!(rig.drives[3].committed.len(), 20);
    assert_eq!((rig.notes(0), rig.notes(3)), (vec![Note::BlockedByHeirs], vec![]));
    rig.publish(&[0], Some((3, Live)), &[]);
    rig.pass(Duration::from_secs(1));
    assert_eq!(rig.notes(3), [Note::CaughtUp]);
    rig.publish(&[0, 3], None, &[]);
    assert_eq!(rig.read(3), data("new"));
}

#[test]
fn the_heirs_stay_until_a_spares_last_copy_is_on_its_disk() {
    let mut rig = chain_holding("old");
    rig.hold = |envelope| matches!(envelope.message, Message::Stage(_));
    rig.put((1, 2), CHUNK, "new");
    rig.drives[3].is_stalled = true;
    rig.publish(&[0], Some((3, Live)), &[1, 2]);
    rig.release();
    assert_eq!(rig.notes(0), []);
    rig.drives[3].is_stalled = false;
    rig.run();
    assert_eq!(rig.notes(0), [Note::BlockedByHeirs]);
}

#[test]
fn a_returning_member_copies_only_what_it_missed() {
    let mut rig = Rig::new();
    for index in 0..700 {
        rig.put((1, 1), chunk(index), "first");
    }
    rig.hold = |envelope| envelope.from == TargetId(0);
    rig.put((1, 2), CHUNK, "seen by nobody");
    rig.restart(0);
    rig.publish(&[1, 2], None, &[]);
    rig.put((1, 2), chunk(300), "missed");
    rig.submit((1, 2), chunk(699), Operation::Delete, "");
    rig.publish(&[1, 2], Some((0, Live)), &[]);
    rig.release();
    assert_eq!(rig.notes(0), [Note::CaughtUp]);
    assert_eq!(rig.drives[0].copies_received, 3);
    assert!(rig.drives[0].committed == rig.drives[2].committed && rig.drives[0].staged.is_empty());
}

#[test]
fn a_returning_member_lists_only_the_ranges_that_differ() {
    let mut rig = chain_holding("the same");
    let record = rig.drives[0].committed[&CHUNK].clone();
    for drive in &mut rig.drives[..3] {
        drive.committed.extend((1..25_600).map(|index| (chunk(2 * index), record.clone())));
    }
    rig.restart(0);
    rig.publish(&[1, 2], None, &[]);
    rig.put((1, 2), chunk(10_000), "overwritten");
    rig.put((1, 3), chunk(20_001), "new");
    rig.drives[1..3].iter_mut().for_each(|drive| drop(drive.committed.remove(&chunk(30_000))));
    rig.publish(&[1, 2], Some((0, Live)), &[]);
    rig.run();
    assert_eq!(rig.notes(0), [Note::CaughtUp]);
    assert!(rig.drives[0].committed == rig.drives[2].committed);
    assert!(rig.drives[2].pages_listed < 20, "{} pages of 100 were listed", rig.drives[2].pages_listed);
}

#[test]
fn a_joiner_serves_nothing_and_gets_the_whole_chunk_under_a_partial_write() {
    let mut rig = chain_holding("whole");
    rig.hold = |envelope| matches!(envelope.message, Message::Page { .. });
    rig.publish(&[0, 1, 2], Some((3, Live)), &[]);
    let write = rig.patch((1, 2), 0, "W");
    assert_eq!((rig.answer(write), rig.read(3)), (Some(Written), Some(Refused(Refusal::Unavailable))));
    assert_eq!(rig.drives[3].committed[&CHUNK].1, b"Whole");
}

#[test]
fn a_joiner_gives_up_if_the_tail_answers_but_never_sends_the_copy_that_a_write_waits_for() {
    let mut rig = chain_holding("old");
    rig.hold = |envelope| matches!(envelope.message, Message::Copy { .. });
    rig.publish(&[0, 1, 2], Some((3, Live)), &[]);
    let write = rig.patch((1, 2), 1, "n");
    rig.pass(20 * SECOND);
    assert_eq!((rig.answer(write), rig.notes(3)), (None, vec![]));
    rig.pass(20 * SECOND);
    assert_eq!(rig.notes(3), [Note::Broken]);
    rig.publish(&[0, 1, 2], None, &[]);
    rig.run();
    assert_eq!(rig.answer(write), Some(Written));
}

#[test]
fn a_joiner_does_not_give_up_for_the_time_that_a_copy_took_before_a_write_needed_it() {
    for seconds in [28, 15] {
        let mut rig = chain_holding("old");
        rig.hold = |envelope| matches!(envelope.message, Message::Copy { .. });
        rig.publish(&[0, 1, 2], Some((3, Live)), &[]);
        rig.pass(seconds * SECOND);
        (0..4).for_each(|target| rig.grant(target));
        let write = rig.patch((1, 2), 1, "n");
        rig.pass(20 * SECOND);
        assert_eq!((rig.answer(write), rig.notes(3)), (None, vec![]), "after {seconds} s in the background");
    }
}

#[test]
fn a_slow_copy_does_not_overtake_a_live_delete() {
    let mut rig = chain_holding("doomed");
    rig.hold = |envelope| matches!(envelope.message, Message::Copy { .. });
    rig.publish(&[0, 1, 2], Some((3, Live)), &[]);
    rig.run();
    rig.submit((1, 2), CHUNK, Operation::Delete, "");
    rig.pass(SECOND);
    rig.release();
    assert_eq!(rig.notes(3), [Note::CaughtUp]);
    assert!(rig.drives[3].committed[&CHUNK].0.deleted);
}

#[test]
fn a_joiner_is_not_caught_up_while_it_lacks_what_a_dead_tail_served() {
    let mut rig = chain_holding("old");
    rig.hold = |envelope| matches!(envelope.message, Message::Ack { .. } | Message::Missing { .. });
    rig.put((1, 2), CHUNK, "new");
    assert_eq!(rig.read(2), data("new"));
    rig.publish(&[0, 1], Some((3, Live)), &[]);
    rig.pass(SECOND);
    assert_eq!(rig.notes(3), []);
    rig.release();
    rig.pass(SECOND / 2);
    assert_eq!(rig.notes(3), [Note::CaughtUp]);
    assert_eq!(rig.drives[3].committed[&CHUNK].1, b"new");
}

#[test]
fn the_old_tail_does_not_contradict_a_joiner_that_is_already_the_tail() {
    let mut rig = chain_holding("old");
    rig.publish(&[0, 1], Some((3, Copying)), &[]);
    rig.run();
    rig.publish(&[0, 1], Some((3, Live)), &[]);
    rig.hold = |envelope| matches!(envelope.message, Message::Ack { .. });
    rig.put((1, 2), CHUNK, "new");
    rig.draft(&[0, 1, 3], None, &[]);
    rig.grant(3);
    assert_eq!([3, 1, 0].map(|target| rig.read(target)), [data("new"), None, None]);
}

#[test]
fn a_joiner_is_not_caught_up_while_a_whole_write_hides_a_stale_chunk() {
    let mut rig = chain_holding("old");
    rig.hold = |envelope| matches!(envelope.message, Message::List { .. } | Message::Commit { .. });
    rig.publish(&[0, 1], Some((3, Live)), &[]);
    rig.put((1, 2), CHUNK, "new");
    rig.hold = |envelope| matches!(envelope.message, Message::Commit { .. });
    rig.run();
    // As the tail it would find the chunk clean, and answer that there is none.
    assert_eq!(rig.notes(3), []);
    rig.release();
    assert_eq!(rig.notes(3), [Note::CaughtUp]);
    assert_eq!(rig.drives[3].copies_received, 0);
}

#[test]
fn a_joiner_with_a_page_of_orphans_still_gets_the_heirs_dropped() {
    let mut rig = Rig::new();
    rig.hold = |envelope| matches!(envelope.message, Message::Commit { .. });
    for index in 0..300 {
        rig.put((1, 1), chunk(index), "staged");
    }
    (0..3).for_each(|target| rig.restart(target));
    rig.publish(&[0], Some((1, Live)), &[1, 2]);
    rig.release();
    assert_eq!(rig.notes(0), [Note::BlockedByHeirs]);
}

#[test]
fn a_joiner_that_is_promoted_while_a_copy_lands_leaves_and_does_not_crash() {
    let mut rig = chain_holding("old");
    rig.drives[3].is_stalled = true;
    rig.publish(&[0, 1], Some((3, Copying)), &[]);
    rig.run();
    rig.submit((1, 3), CHUNK, Operation::Delete, "");
    rig.publish(&[0, 1, 3], None, &[]);
    rig.put((1, 4), CHUNK, "new");
    rig.drives[3].is_stalled = false;
    rig.run();
    assert_eq!(rig.notes(3), [Note::Broken]);
}

#[test]
fn the_member_that_notices_a_lost_write_says_whether_it_has_that_write() {
    for (loser, notes) in [(0, vec![Note::Broken, Note::Ahead]), (1, vec![Note::Broken])] {
        for is_deletion in [false, true] {
            let mut rig = chain_holding("old");
            let old = rig.drives[loser].committed.clone();
            match is_deletion {
                true => rig.submit((1, 2), CHUNK, Operation::Delete, ""),
                false => rig.put((1, 2), CHUNK, "new"),
            };
            rig.drives[loser].committed = old;
            let write = rig.put((1, 3), CHUNK, "next");
            assert_eq!((rig.answer(write), &rig.notes(1)), (None, &notes));
        }
    }
}

#[test]
fn a_write_that_reaches_a_member_which_is_not_the_head_can_be_retried() {
    let mut rig = Rig::new();
    rig.chain.members.swap(0, 1);
    let write = rig.put((1, 1), CHUNK, "new");
    assert_eq!(rig.answer(write), Some(Refused(Refusal::Unavailable)));
}
