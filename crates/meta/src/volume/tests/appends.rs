use super::*;
use crate::volume::Work;
use crate::volume::sessions::LEASE_EXPIRES_AFTER;
use crate::volume::waiters::MAX_WAITING_BYTES;

/// Appends one byte, and returns what its client must keep.
pub(super) fn order(rig: &mut Rig, client: ClientId, inode: InodeId, byte: u8) -> PendingAppend {
    let response =
        rig.call(client, Operation::OrderAppend { inode, bytes: vec![byte].into(), oldest_pending: None });
    let Ok(Reply::Ordered(Ordered { serial, .. })) = response else { panic!("{response:?}") };
    PendingAppend {
        inode,
        sequence: rig.peer(client).sequence,
        serial,
        bytes: vec![byte].into(),
        direct_length: None,
    }
}

pub(super) fn rejoin_with(rig: &mut Rig, client: ClientId, appends: Vec<PendingAppend>) {
    let Err(Error::Rejoin { floor }) = rig.call(client, Operation::Release) else { panic!("still joined") };
    rig.ask(Request::Join(Join {
        client,
        floor: Some(floor),
        claims: vec![],
        appends,
        is_last_page: false,
        predecessors: Vec::new(),
        newest_level: FormatLevel::NEWEST,
    }))
    .unwrap();
    rig.join(client, Some(floor), vec![]);
}

/// Finishes every job, and returns what they appended.
pub(super) fn write_all(rig: &mut Rig) -> Vec<u8> {
    let mut bytes = Vec::new();
    rig.pass(2 * TICK);
    while let Some(job) = rig.jobs.first() {
        if let Work::Write { records, .. } = &job.work {
            bytes.extend(records.concat());
        }
        rig.finish(Ok(Layout::default()));
    }
    bytes
}

fn await_appends(kept: &PendingAppend) -> Operation {
    Operation::AwaitAppends { inode: kept.inode, oldest_pending: kept.serial }
}

#[test]
fn an_append_waits_for_no_disk_but_whoever_looks_at_the_file_does() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    order(&mut rig, A, inode, 1);
    rig.store_is_up = false;
    order(&mut rig, B, inode, 2);
    let looks = [Want::Status, Want::Read].map(|want| rig.send(C, acquire(inode, want)));
    assert_eq!(write_all(&mut rig), [1, 2]);
    assert_eq!(looks.map(|look| rig.answer(look)), [None, None]);
    rig.store_is_up = true;
    assert_eq!(looks.map(|look| info(rig.answer(look).unwrap()).attributes.size), [12, 12]);
}

#[test]
fn a_new_leader_writes_what_the_last_had_ordered_once_and_in_that_order() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    let [written, second, third, fourth] =
        [(A, 1), (B, 2), (A, 3), (B, 4)].map(|(client, byte)| order(&mut rig, client, inode, byte));
    rig.finish(Ok(Layout::default()));
    rig.fail_over();
    rejoin_with(&mut rig, C, vec![]);
    let look = rig.send(C, acquire(inode, Want::Status));
    rejoin_with(&mut rig, A, vec![written, third]);
    assert_eq!((write_all(&mut rig), rig.answer(look)), (vec![], None));
    rejoin_with(&mut rig, B, vec![second, fourth]);
    assert_eq!(write_all(&mut rig), [2, 3, 4]);
    assert_eq!(info(rig.answer(look).unwrap()).attributes.size, 14);
}

#[test]
fn a_silent_writer_loses_its_appends_only_if_the_file_was_wanted_and_then_for_good() {
    let mut rig = Rig::new();
    let [quiet, wanted] = ["quiet", "wanted"].map(|name| rig.make_written(name, 10));
    let kept = [(quiet, 1), (wanted, 2)].map(|(inode, byte)| order(&mut rig, A, inode, byte));
    rig.fail_over();
    [B, C].into_iter().for_each(|client| rejoin_with(&mut rig, client, vec![]));
    rig.pass(LEASE_EXPIRES_AFTER + TICK);
    assert_eq!(rig.stat(wanted).size, 10);
    rig.fail_over();
    rejoin_with(&mut rig, A, kept.to_vec());
    [B, C].into_iter().for_each(|client| rejoin_with(&mut rig, client, vec![]));
    assert_eq!(write_all(&mut rig), [1]);
    assert_eq!(
        kept.each_ref().map(|kept| rig.call(A, await_appends(kept))),
        [Ok(Reply::Done), Err(Error::Revoked)]
    );
}

#[test]
fn a_writer_that_has_lost_one_append_loses_its_later_ones_too() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    let [first, between, last] =
        [(A, 1), (B, 2), (A, 3)].map(|(client, byte)| order(&mut rig, client, inode, byte));
    rig.fail_over();
    rejoin_with(&mut rig, B, vec![between.clone()]);
    rejoin_with(&mut rig, C, vec![]);
    rig.send(B, await_appends(&between));
    rig.pass(LEASE_EXPIRES_AFTER + TICK);
    rig.fail_over();
    rejoin_with(&mut rig, A, vec![first, last]);
    rejoin_with(&mut rig, B, vec![between]);
    rejoin_with(&mut rig, C, vec![]);
    assert_eq!(write_all(&mut rig), [2]);
}

#[test]
fn an_append_that_has_returned_and_then_finds_no_space_fails_its_writers_next_calls() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    let kept = [1, 2].map(|byte| order(&mut rig, A, inode, byte));
    rig.finish(Err(JobError::NoSpace));
    let next = Operation::OrderAppend { inode, bytes: vec![3].into(), oldest_pending: Some(kept[0].serial) };
    assert_eq!(rig.call(A, next), Err(Error::NoSpace));
    rig.fail_over();
    rejoin_with(&mut rig, A, kept.to_vec());
    [B, C].into_iter().for_each(|client| rejoin_with(&mut rig, client, vec![]));
    assert_eq!(rig.call(A, await_appends(&kept[1])), Err(Error::NoSpace));
    assert_eq!(write_all(&mut rig), []);
}

#[test]
fn an_append_that_fails_does_not_fail_the_calls_that_waited_behind_it() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    order(&mut rig, A, inode, 1);
    let waiting = rig.send(B, acquire(inode, Want::Own));
    rig.finish(Err(JobError::Damaged));
    assert_eq!(write_all(&mut rig), []);
    assert!(matches!(mode(&info(rig.answer(waiting).unwrap())), LeaseMode::Owned(_)));
}

#[test]
fn large_appends_to_a_stuck_file_leave_room_for_other_large_calls() {
    let mut rig = Rig::new();
    let [stuck, healthy] = ["stuck", "healthy"].map(|name| rig.make_written(name, 10));
    let bytes = bytes::Bytes::from(vec![1; MAX_APPEND_BYTES]);
    let append = |inode| Operation::OrderAppend { inode, bytes: bytes.clone(), oldest_pending: None };
    let tickets = Vec::from_iter((0..300).map(|_| rig.send(A, append(stuck))));
    let waiting = tickets.into_iter().filter(|&ticket| rig.answer(ticket).is_none()).count();
    assert_eq!(waiting, MAX_WAITING_BYTES / MAX_APPEND_BYTES);
    assert!(matches!(rig.call(B, append(healthy)), Ok(Reply::Ordered(_))));
}

#[test]
fn a_reader_that_keeps_asking_does_not_keep_a_stalled_append_from_its_repair() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    let appending = rig.send(A, Operation::Append { inode, bytes: vec![1].into() });
    rig.peer(C).behaviour = Behaviour::Manual;
    rig.info(C, acquire(inode, Want::Read));
    rig.finish(Err(JobError::Stalled));
    let [recall] = rig.notices(C)[..] else { panic!("the repair needs the reader's lease") };
    let reading = rig.send(C, acquire(inode, Want::Read));
    rig.answer_notice(C, recall);
    assert_eq!(write_all(&mut rig), [1]);
    assert_eq!(rig.answer(appending), Some(Ok(Reply::Appended { offset: 10, is_announced: true })));
    assert!(rig.answer(reading).is_some());
}

#[test]
fn an_overwrite_of_the_last_chunk_waits_for_the_appends_that_have_returned() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    order(&mut rig, B, inode, 1);
    order(&mut rig, C, inode, 2);
    let epoch = mode(&rig.info(A, acquire(inode, Want::Write))).epoch().unwrap();
    let overwriting = rig.send(A, Operation::Reserve { inode, epoch, bytes: 2..5 });
    assert_eq!(rig.wait(overwriting, TICK), None);
    assert_eq!(write_all(&mut rig), [1, 2]);
    let answer = rig.answer(overwriting);
    assert!(matches!(answer, Some(Ok(Reply::Reserved(Reserved { size: 12, extends: false, .. })))));
}

#[test]
fn appends_wait_for_their_chain_while_the_last_chunk_may_be_overwritten_under_any_leader() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", CHUNK - 2);
    let [.., mode] = [A, B, A, B].map(|client| mode(&rig.info(client, acquire(inode, Want::Write))));
    rig.call(A, Operation::Reserve { inode, epoch: mode.epoch().unwrap(), bytes: 2..5 }).unwrap();
    rig.fail_over();
    for writer in [A, B] {
        rig.rejoin(
            writer,
            vec![Claim {
                inode,
                serial: Serial(0),
                names: false,
                mode,
                locked: false,
                is_appender: false,
                follows: false,
                writer_report: 0,
                long_write_report: 0,
                may_have_stores: false,
                has_dropped_stores: false,
                executes: false,
            }],
        );
    }
    rig.rejoin(C, vec![]);
    for offset in [CHUNK - 2, CHUNK - 1] {
        let appending =
            rig.send(C, Operation::OrderAppend { inode, bytes: vec![1].into(), oldest_pending: None });
        assert_eq!(rig.wait(appending, TICK), None);
        rig.finish(Ok(Layout::default()));
        assert_eq!(rig.answer(appending), Some(Ok(Reply::Appended { offset, is_announced: true })));
    }
    order(&mut rig, C, inode, 2);
}

#[test]
fn no_size_is_told_while_a_chunk_that_is_overwritten_may_hold_more() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    let [.., mode] = [A, B, A, B].map(|client| mode(&rig.info(client, acquire(inode, Want::Write))));
    let reserve = |bytes| Operation::Reserve { inode, epoch: mode.epoch().unwrap(), bytes };
    rig.call(A, reserve(2..5)).unwrap();

    rig.send(B, Operation::OrderAppend { inode, bytes: vec![1].into(), oldest_pending: None });
    let look = rig.send(C, acquire(inode, Want::Status));
    assert_eq!(rig.wait(look, TICK), None);
    write_all(&mut rig);
    assert_eq!(info(rig.answer(look).unwrap()).attributes.size, 11);

    rig.call(B, reserve(20..30)).unwrap();
    let (look, later) = (rig.send(C, acquire(inode, Want::Status)), rig.send(A, reserve(40..50)));
    assert_eq!([look, later].map(|ticket| rig.wait(ticket, TICK)), [None, None]);
    rig.call(B, Operation::FinishWrite { inode, reserved: Some(20..30) }).unwrap();
    assert_eq!(info(rig.answer(look).unwrap()).attributes.size, 30);
}

#[test]
fn a_new_writer_does_not_wait_for_the_unwritten_appends_of_a_host_that_has_gone_idle() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    order(&mut rig, A, inode, 1);
    rig.pass(2 * crate::volume::contention::CONFLICT_WINDOW);
    let ask = rig.send(B, acquire(inode, Want::Write));
    let granted = info(rig.answer(ask).expect("the batch is still being written")).grant;
    assert!(matches!(granted, Some((LeaseMode::SharedWrite(_), _))));
    order(&mut rig, B, inode, 2);
    assert_eq!(write_all(&mut rig), [1, 2]);
}

#[test]
fn a_snapshot_waits_for_an_append_that_only_its_writer_remembers() {
    // At later levels, an append without a lease is answered only once the store knows of it.
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel(3));
    let inode = rig.make_written("log", 10);
    order(&mut rig, B, inode, 1);
    write_all(&mut rig);
    // This ends the write epoch, but leaves the file marked as appended to.
    rig.call(A, truncate(inode, 11)).unwrap();
    rig.store_is_up = false;
    let kept = order(&mut rig, B, inode, 2);
    rig.fail_over();
    [A, C].into_iter().for_each(|client| drop(rig.rejoin(client, vec![])));
    let snapshot = rig.send(A, snapshots::create_snapshot(ROOT, "s"));
    assert_eq!(rig.wait(snapshot, Duration::from_secs(2)), None);
    rejoin_with(&mut rig, B, vec![kept]);
    assert_eq!(write_all(&mut rig), [2]);
    assert_eq!(rig.wait(snapshot, 2 * TICK), Some(Ok(Reply::Done)));
    let root = rig.root_of(ROOT, "s");
    assert_eq!(rig.size_in(root, "log"), 12);
}
