use catena_types::{ChunkId, Epoch, Place};

use super::*;
use crate::volume::Work;
use crate::volume::sessions::LEASE_EXPIRES_AFTER;

pub(super) fn append(inode: InodeId, length: usize) -> Operation {
    Operation::Append { inode, bytes: vec![1; length].into() }
}

/// A file of one whole chunk, which A and B both write.
pub(super) fn shared_file(rig: &mut Rig) -> (InodeId, Epoch) {
    let inode = rig.make_written("file", CHUNK);
    let modes = [A, B, A, B].map(|client| mode(&rig.info(client, acquire(inode, Want::Write))));
    let [.., LeaseMode::SharedWrite(epoch), LeaseMode::SharedWrite(_)] = modes else { panic!("{modes:?}") };
    (inode, epoch)
}

pub(super) fn repair(rig: &mut Rig) -> (Vec<ChainId>, Option<(u64, u32)>) {
    rig.pass(2 * TICK);
    let [Job { work: Work::Repair { fence, trim }, .. }] = &rig.jobs[..] else { panic!("{:?}", rig.jobs) };
    (fence.clone(), trim.map(|(index, _, keep)| (index, keep)))
}

#[test]
fn a_lost_owner_is_fenced_before_anyone_reads_and_its_unpublished_chunks_are_garbage() {
    let mut rig = Rig::new();
    let owned = rig.make_owned(A, "file");
    let (inode, epoch) = (owned.inode, mode(&owned).epoch().unwrap());
    rig.call(A, commit(&owned, CHUNK + 5, AfterCommit::Keep)).unwrap();
    let chunk = |index| ChunkId { inode, generation: epoch.0, index };
    assert!(!rig.volume.is_garbage(ChainId(2), chunk(2)), "it may yet be committed");

    rig.peer(A).behaviour = Behaviour::Silent;
    let read = rig.send(B, acquire(inode, Want::Read));
    assert!(rig.wait(read, SESSION_LEASE).is_none() && rig.jobs.is_empty());
    assert_eq!(rig.wait(read, LEASE_EXPIRES_AFTER - SESSION_LEASE), None);
    assert_eq!(repair(&mut rig), (vec![ChainId(0), ChainId(1)], Some((1, 5))));
    assert!(rig.jobs[0].epoch > epoch);
    rig.finish(Ok(Layout::default()));
    assert_eq!(mode(&info(rig.answer(read).unwrap())), LeaseMode::Cached);

    assert_eq!(rig.volume.take_files_to_sweep(), [inode].into());
    assert!(rig.volume.is_garbage(ChainId(2), chunk(2)) && !rig.volume.is_garbage(ChainId(1), chunk(1)));
    assert!(!rig.volume.is_garbage(ChainId(1), ChunkId::fence_of(inode)));
    assert_eq!(
        rig.rejoin(
            A,
            vec![Claim {
                inode,
                serial: Serial(0),
                names: false,
                mode: mode(&owned),
                locked: false,
                is_appender: false,
                follows: false,
                writer_report: 0,
                long_write_report: 0,
                may_have_stores: false,
                has_dropped_stores: false,
                executes: false
            }]
        )
        .lost,
        [inode]
    );
    assert_eq!(rig.call(A, commit(&owned, 3 * CHUNK, AfterCommit::Keep)), Err(Error::Revoked));
}

#[test]
fn a_fenced_file_can_be_read_before_it_is_trimmed_but_cannot_grow() {
    let mut rig = Rig::new();
    let owned = rig.make_owned(A, "file");
    rig.call(A, commit(&owned, CHUNK + 5, AfterCommit::Keep)).unwrap();
    rig.peer(A).behaviour = Behaviour::Silent;
    let read = rig.send(B, acquire(owned.inode, Want::Read));
    assert_eq!(rig.wait(read, LEASE_EXPIRES_AFTER), None);
    repair(&mut rig);
    assert!(rig.jobs[0].blocks_readers);
    rig.finish(Err(JobError::Untrimmed));
    assert_eq!(info(rig.answer(read).unwrap()).attributes.size, CHUNK + 5);

    let grow = rig.send(B, truncate(owned.inode, 2 * CHUNK));
    assert_eq!(repair(&mut rig), (vec![ChainId(1)], Some((1, 5))));
    assert!(!rig.jobs[0].blocks_readers && rig.answer(grow).is_none());
}

#[test]
fn a_lost_writers_chunks_can_be_read_once_their_own_chains_are_fenced() {
    let mut rig = Rig::new();
    let owned = rig.make_owned(A, "file");
    let inode = owned.inode;
    rig.call(A, commit(&owned, 2 * CHUNK, AfterCommit::Keep)).unwrap();
    rig.peer(A).behaviour = Behaviour::Silent;
    let read = rig.send(B, acquire(inode, Want::Read));
    assert_eq!(rig.wait(read, LEASE_EXPIRES_AFTER), None);
    repair(&mut rig);
    rig.finish(Err(JobError::Unfenced([ChainId(1)].into())));
    assert_eq!(info(rig.answer(read).unwrap()).grant, Some((LeaseMode::SharedRead, Layout::default())));

    let chunks = |reply| Vec::from_iter(info(reply).grant.unwrap().1.places().map(|(index, _)| index));
    let both = rig.send(B, Operation::Locate { inode, bytes: 0..CHUNK + 1 });
    for _ in 0..2 {
        assert_eq!(chunks(rig.call(B, Operation::Locate { inode, bytes: 0..CHUNK })), [0]);
        assert_eq!(repair(&mut rig), (vec![ChainId(0), ChainId(1)], None));
        rig.finish(Err(JobError::Unfenced([ChainId(1)].into())));
        assert!(rig.answer(both).is_none());
    }
    repair(&mut rig);
    rig.finish(Ok(Layout::default()));
    assert_eq!(chunks(rig.answer(both).unwrap()), [0, 1]);
}

#[test]
fn emptied_chunks_are_unbound_only_when_the_ownership_ends() {
    let mut rig = Rig::new();
    let owned = rig.make_owned(A, "file");
    for (after, chunks) in [(AfterCommit::Keep, 4), (AfterCommit::Release, 2)] {
        let Operation::Commit(commit) = commit(&owned, 4 * CHUNK, after) else { unreachable!() };
        let emptied = vec![(1, 3), (2, 3), (9, 7), (8, u64::MAX)];
        rig.call(A, Operation::Commit(Commit { emptied, ..commit })).unwrap();
        assert_eq!(rig.volume.tree.inodes[&owned.inode].layout.chunk_count(), chunks);
    }
}

#[test]
fn a_file_that_was_fenced_on_one_copy_is_fenced_again_for_its_next_writer() {
    let mut rig = Rig::new();
    let owned = rig.make_owned(A, "file");
    rig.call(A, commit(&owned, 2 * CHUNK, AfterCommit::Keep)).unwrap();
    rig.peer(A).behaviour = Behaviour::Silent;
    let read = rig.send(B, acquire(owned.inode, Want::Read));
    assert_eq!(rig.wait(read, LEASE_EXPIRES_AFTER), None);
    repair(&mut rig);
    rig.finish(Err(JobError::FencedOneCopy));
    rig.answer(read).unwrap().unwrap();

    let write = rig.send(B, acquire(owned.inode, Want::Write));
    assert_eq!(repair(&mut rig), (vec![ChainId(0), ChainId(1)], None));
    assert!(!rig.jobs[0].blocks_readers && rig.answer(write).is_none());
    rig.finish(Ok(Layout::default()));
    assert!(rig.answer(write).is_some() && rig.jobs.is_empty());
}

#[test]
fn truncation_is_one_commit_and_the_tail_is_cleared_before_the_file_grows() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 3 * CHUNK);
    rig.call(A, truncate(inode, CHUNK + 7)).unwrap();
    assert_eq!(mode(&rig.info(B, acquire(inode, Want::Read))), LeaseMode::Cached);
    assert!(rig.jobs.is_empty() && rig.garbage() == [2]);

    rig.fail_over();
    [A, B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    let grow = rig.send(A, truncate(inode, 2 * CHUNK));
    assert_eq!(repair(&mut rig), (vec![ChainId(1)], Some((1, 7))));
    rig.finish(Err(JobError::Stalled));
    assert_eq!(rig.answer(grow), None);
    rig.finish(Ok(Layout::default()));
    assert_eq!(info(rig.answer(grow).unwrap()).attributes.size, 2 * CHUNK);
}

#[test]
fn a_dirty_tail_can_be_trimmed_without_a_writer_once_its_readers_have_let_go() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 2 * CHUNK);
    rig.call(A, truncate(inode, CHUNK + 7)).unwrap();
    assert_eq!(mode(&rig.info(B, acquire(inode, Want::Read))), LeaseMode::Cached);
    rig.make_owned(C, "other");
    for _ in 0..3 {
        rig.volume.trim_dirty_tails();
        rig.pass(TICK);
    }
    assert_eq!(repair(&mut rig), (vec![ChainId(1)], Some((1, 7))));
    rig.finish(Ok(Layout::default()));
    rig.volume.trim_dirty_tails();
    rig.call(A, truncate(inode, 2 * CHUNK)).unwrap();
    assert!(rig.jobs.is_empty());
}

#[test]
fn replaced_chunks_and_losers_are_garbage_until_they_are_deleted() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 3 * CHUNK);
    let epoch = mode(&rig.info(A, acquire(inode, Want::Write))).epoch().unwrap();
    let bound = [Run::single(1, Place { generation: epoch.0, chain: ChainId(8) })].into_iter().collect();
    let discarded = vec![(1, ChainId(7)), (1, ChainId(8))];
    let commit = Commit {
        inode,
        epoch,
        size: 0,
        gaps_end: 0,
        modified: None,
        bound,
        discarded,
        after: AfterCommit::Cache,
        emptied: Vec::new(),
        has_only_appended: false,
        owes_stores: false,
    };
    rig.call(A, Operation::Commit(commit)).unwrap();

    let first = rig.volume.garbage(Default::default(), 1);
    let second = rig.volume.garbage(first.next.unwrap(), 9);
    assert_eq!((first.chunks[0].1, second.chunks[0].1, second.chunks.len()), (ChainId(1), ChainId(7), 1));
    rig.volume.collected(&second.chunks);
    assert_eq!(rig.volume.garbage(Default::default(), 9).chunks, first.chunks);
}

#[test]
fn appends_that_arrive_during_a_write_share_the_next() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    let tickets =
        [(A, 1), (B, 2), (C, 3), (A, 4)].map(|(client, length)| rig.send(client, append(inode, length)));
    for (offset, count) in [(10, 1), (11, 3)] {
        assert_eq!(rig.stat(inode).size, offset, "bytes past the size stay invisible");
        let [Job { work: Work::Write { offset: at, records, .. }, .. }] = &rig.jobs[..] else { panic!() };
        assert_eq!((*at, records.len()), (offset, count));
        rig.finish(Ok(Layout::default()));
    }
    assert_eq!(
        tickets.map(|ticket| rig.answer(ticket)),
        [10, 11, 13, 16].map(|offset| Some(Ok(Reply::Appended { offset, is_announced: true })))
    );
}

#[test]
fn a_new_leader_fences_its_predecessors_append_before_it_appends() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    rig.store_is_up = false;
    rig.send(A, append(inode, 5));
    rig.settle();
    assert!(rig.jobs.is_empty(), "no write may start that a successor would not know of");
    rig.store_is_up = true;
    rig.settle();
    let old = rig.jobs[0].epoch;

    rig.fail_over();
    [A, B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    rig.send(A, append(inode, 5));
    assert_eq!(repair(&mut rig), (vec![ChainId(0)], Some((0, 10))));
    assert!(rig.jobs[0].epoch > old);
}

#[test]
fn an_append_that_finds_no_space_leaves_no_debris() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    let ticket = rig.send(A, append(inode, 5));
    rig.settle();
    rig.finish(Err(JobError::NoSpace));
    assert_eq!(rig.answer(ticket), Some(Err(Error::NoSpace)));
    assert_eq!(rig.info(B, acquire(inode, Want::Read)).attributes.size, 10);
    rig.send(A, truncate(inode, 20));
    assert_eq!(repair(&mut rig).1, Some((0, 10)));
}

#[test]
fn the_size_never_comes_to_rest_inside_a_shared_write() {
    let mut rig = Rig::new();
    let (inode, epoch) = shared_file(&mut rig);
    let reserve = |start, end| Operation::Reserve { inode, epoch, bytes: CHUNK + start..CHUNK + end };
    let across = Operation::Reserve { inode, epoch, bytes: CHUNK - 1..CHUNK + 1 };
    assert_eq!(rig.call(A, across), Err(Error::NeedsOwnership));

    let first = rig.send(A, reserve(100, 200));
    assert_eq!(rig.answer(first), None, "a chunk exists before anyone hears of it");
    rig.finish(Ok(striped(1..5, epoch.0)));
    assert!(matches!(rig.answer(first), Some(Ok(Reply::Reserved(Reserved { extends: true, .. })))));

    let overlapping = rig.send(B, reserve(0, 150));
    let appending = rig.send(C, append(inode, 1));
    assert!(rig.wait(overlapping, TICK).is_none() && rig.jobs.is_empty());
    rig.call(A, Operation::FinishWrite { inode, reserved: Some(CHUNK + 100..CHUNK + 200) }).unwrap();
    assert!(matches!(rig.answer(overlapping), Some(Ok(Reply::Reserved(Reserved { extends: false, .. })))));
    rig.finish(Ok(Layout::default()));
    assert_eq!(rig.answer(appending), Some(Ok(Reply::Appended { offset: CHUNK + 200, is_announced: true })));
}

#[test]
fn a_writer_that_dies_between_patch_and_size_is_fenced_and_cleared() {
    let mut rig = Rig::new();
    let (inode, epoch) = shared_file(&mut rig);
    rig.send(A, Operation::Reserve { inode, epoch, bytes: CHUNK..CHUNK + 9 });
    rig.settle();
    rig.finish(Ok(striped(1..2, epoch.0)));
    rig.peer(A).behaviour = Behaviour::Silent;
    let appending = rig.send(C, append(inode, 1));
    assert_eq!(rig.wait(appending, LEASE_EXPIRES_AFTER), None);
    assert_eq!(repair(&mut rig), (vec![ChainId(0)], None));
    rig.finish(Ok(Layout::default()));
    assert_eq!(rig.garbage(), [1]);
    assert!(matches!(&rig.jobs[0].work, Work::Write { offset: CHUNK, bound, .. } if bound.is_empty()));
}

#[test]
fn a_repair_moves_no_chunk_under_a_reader_that_came_during_it() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    let epoch = mode(&rig.info(A, acquire(inode, Want::Write))).epoch().unwrap();
    let (bound, then) = (striped(1..2, epoch.0), AfterCommit::Release);
    rig.call(
        A,
        Operation::Commit(Commit {
            inode,
            epoch,
            size: 10,
            gaps_end: 0,
            modified: None,
            bound,
            discarded: vec![],
            after: then,
            emptied: Vec::new(),
            has_only_appended: false,
            owes_stores: false,
        }),
    )
    .unwrap();
    rig.send(A, append(inode, 5));
    rig.settle();
    rig.finish(Err(JobError::NoSpace));

    // The call that starts the repair is given up, and so does not block the file.
    rig.send(A, truncate(inode, 20));
    let Peer { joined, sequence, .. } = *rig.peer(A);
    let (sequence, operation) = (sequence + 1, Operation::Release);
    rig.post(Request::Call(Call {
        client: A,
        join_serial: joined,
        sequence,
        oldest_in_flight: sequence,
        releases: vec![],
        operation,
        withdraw: false,
    }));
    repair(&mut rig);
    let (_, layout) = rig.info(B, acquire(inode, Want::Read)).grant.unwrap();
    rig.finish(Ok(Layout::default()));
    assert_eq!(layout, rig.volume.tree.inodes[&inode].layout);
}

#[test]
fn a_fenced_writer_that_retries_its_reservation_learns_of_no_new_chunks() {
    let mut rig = Rig::new();
    let (inode, epoch) = shared_file(&mut rig);
    let reserve = Operation::Reserve { inode, epoch, bytes: CHUNK..CHUNK + 9 };
    rig.send(A, reserve.clone());
    let sequence = rig.peer(A).sequence;
    rig.settle();
    rig.finish(Ok(striped(1..2, epoch.0)));
    rig.peer(A).behaviour = Behaviour::Silent;
    rig.send(B, truncate(inode, 0));
    rig.pass(LEASE_EXPIRES_AFTER + TICK);
    rig.rejoin(A, vec![]);
    let retry = rig.post_call(A, sequence, vec![], reserve);
    assert_eq!(rig.answer(retry), Some(Err(Error::Recalled)));
}

#[test]
fn a_generation_that_a_new_leader_calls_garbage_is_never_written_again() {
    let mut rig = Rig::new();
    let (inode, epoch) = shared_file(&mut rig);
    rig.send(A, Operation::Reserve { inode, epoch, bytes: CHUNK..CHUNK + 9 });
    // The writers leave while a chunk is being made for them, so only that job keeps the write epoch going.
    for client in [A, B, C] {
        let serial = Serial(u64::MAX);
        rig.release(
            client,
            Release {
                inode,
                serial,
                names: true,
                mode: true,
                forget: true,
                abandon: false,
                follows: false,
                writer_report: 0,
                long_write_report: 0,
            },
        );
    }
    rig.settle();
    rig.fail_over();
    [A, B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    assert!(
        rig.volume.is_garbage(ChainId(1), catena_types::ChunkId { inode, generation: epoch.0, index: 1 })
    );

    rig.send(A, append(inode, 1));
    rig.settle();
    assert!(rig.jobs[0].epoch > epoch, "the sweep's delete could land on an acknowledged append");
}

#[test]
fn readers_that_keep_coming_back_cannot_keep_a_dirty_tail_from_being_trimmed() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", 2 * CHUNK);
    rig.call(A, truncate(inode, CHUNK + 7)).unwrap();
    for _ in 0..3 {
        rig.send(B, acquire(inode, Want::Read));
        rig.pass(20 * TICK);
        rig.volume.trim_dirty_tails();
        rig.settle();
    }
    assert_eq!(repair(&mut rig), (vec![ChainId(1)], Some((1, 7))));
}

#[test]
fn one_pass_trims_all_dirty_tails_a_few_at_a_time() {
    let (mut rig, files) = (Rig::new(), 200);
    for number in 0..files {
        let inode = rig.make_written(&format!("file-{number}"), 100);
        rig.call(A, truncate(inode, 50)).unwrap();
    }
    rig.volume.trim_dirty_tails();
    for trimmed in 0..files {
        rig.pass(4 * TICK);
        assert!((1..files / 2).contains(&rig.jobs.len()), "{} jobs after {trimmed} trims", rig.jobs.len());
        rig.finish(Ok(Layout::default()));
    }
}

#[test]
fn the_times_cover_the_writes_under_a_range_lease_and_stop_once_its_holder_has_expired() {
    let mut rig = Rig::new();
    let inode = rig.make_written("file", CHUNK);
    rig.call(A, truncate(inode, 20 * CHUNK)).unwrap();
    let granted = [A, B, A, B, A].map(|client| rig.info(client, acquire(inode, Want::Write)));
    let LeaseMode::SharedWrite(epoch) = mode(&granted[4]) else { panic!("the file is not shared") };
    rig.call(A, Operation::LeaseRange { inode, epoch, needed: 10..11, ahead: 0 }).unwrap();
    assert!(rig.volume.tree.is_leased(inode, 10));
    let times = |rig: &mut Rig| {
        let attributes = rig.info(C, acquire(inode, Want::Status)).attributes;
        [attributes.modified, attributes.changed]
    };
    rig.pass(TICK);
    assert_eq!(times(&mut rig), [rig.now.wall; 2]);
    assert_eq!(rig.store.load().tree().inodes[&inode].record.modified, rig.now.wall);

    [A, B].into_iter().for_each(|client| rig.peer(client).behaviour = Behaviour::Silent);
    rig.pass(Duration::from_secs(5));
    let last_write = rig.now.wall;
    rig.pass(Duration::from_secs(10));
    let at_expiry = times(&mut rig);
    assert!(at_expiry.iter().all(|&time| time > last_write));
    rig.pass(TICK);
    assert!(rig.volume.tree.is_leased(inode, 10));
    assert_eq!(times(&mut rig), at_expiry);
}

#[test]
fn a_stat_waits_while_a_failed_write_may_still_be_published_by_the_next() {
    let mut rig = Rig::new();
    let (inode, epoch) = shared_file(&mut rig);
    let (failed, next) = (CHUNK + 100..CHUNK + 200, CHUNK + 200..CHUNK + 300);
    rig.send(A, Operation::Reserve { inode, epoch, bytes: failed });
    rig.settle();
    rig.finish(Ok(striped(1..5, epoch.0)));
    rig.call(A, Operation::Reserve { inode, epoch, bytes: next.clone() }).unwrap();
    let (serial, names, mode, forget, follows, writer_report, long_write_report) = Default::default();
    rig.release(
        A,
        Release {
            inode,
            serial,
            names,
            mode,
            forget,
            abandon: true,
            follows,
            writer_report,
            long_write_report,
        },
    );
    let stat = rig.send(C, acquire(inode, Want::Status));
    assert_eq!(rig.answer(stat), None);
    rig.call(A, Operation::FinishWrite { inode, reserved: Some(next.clone()) }).unwrap();
    assert_eq!(info(rig.answer(stat).unwrap()).attributes.size, next.end);
}

#[test]
fn a_dead_sharer_costs_one_fence_only_if_it_is_known_to_have_only_appended() {
    for doubt in ["none", "overwrite", "old clients", "failover"] {
        let mut rig = Rig::new();
        if doubt != "old clients" {
            rig.volume.raise_format_level(FormatLevel::NEWEST);
        }
        let inode = rig.make_written("log", 5 * CHUNK + 10);
        rig.call(B, Operation::SetAppender { inode, is_appender: true }).unwrap();
        let epoch = mode(&rig.info(A, acquire(inode, Want::Write))).epoch().unwrap();
        if doubt == "overwrite" {
            rig.call(A, Operation::Reserve { inode, epoch, bytes: 0..1 }).unwrap();
        } else if doubt == "failover" {
            rig.fail_over();
            [B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
        }
        rig.peer(A).behaviour = Behaviour::Silent;
        rig.pass(LEASE_EXPIRES_AFTER + TICK);
        let writer = rig.send(B, acquire(inode, Want::Write));
        rig.pass(4 * TICK);
        let job = &rig.jobs[0];
        let Work::Repair { fence, trim: Some((5, _, 10)) } = &job.work else { panic!("{doubt}: {job:?}") };
        let expected = if doubt == "none" { (1, false) } else { (3, true) };
        assert_eq!((fence.len(), job.blocks_readers), expected, "{doubt}");
        rig.finish(Ok(Layout::default()));
        assert!(rig.wait(writer, 2 * TICK).unwrap().is_ok(), "{doubt}");
    }
}
