use super::*;
use crate::volume::Work;
use crate::volume::sessions::LAPSE_AFTER;

fn ask_for_place(inode: InodeId, length: u64, oldest: Option<Serial>) -> Operation {
    Operation::PlaceAppend { inode, length, stripe: (10..20).map(ChainId).collect(), oldest }
}

/// Returns the placement, and the call that reports it written.
fn place(rig: &mut Rig, client: ClientId, inode: InodeId, length: u64) -> (Placement, Operation) {
    let ticket = rig.send(client, ask_for_place(inode, length, None));
    let placed_by = rig.peer(client).sequence;
    let response = rig.wait(ticket, 2 * TICK);
    let Some(Ok(Reply::Placed(placement))) = response else { panic!("{response:?}") };
    let written = Some(placement.serial);
    (placement, Operation::FinishAppend { inode, placed_by, written, has_poor_chain: false })
}

fn order(rig: &mut Rig, client: ClientId, inode: InodeId, length: usize) -> Serial {
    let ticket = rig.send(client, Operation::Order { inode, bytes: vec![1; length].into(), oldest: None });
    let response = rig.wait(ticket, 2 * TICK);
    let Some(Ok(Reply::Ordered(ordered))) = response else { panic!("{response:?}") };
    ordered.serial
}

#[test]
fn a_small_record_between_large_ones_is_written_to_the_chunk_that_they_agreed_on() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    let (_, first_written) = place(&mut rig, A, inode, CHUNK - 12);
    order(&mut rig, C, inode, 5);
    let (second, second_written) = place(&mut rig, B, inode, 2 * CHUNK);
    assert_eq!(second.offset, CHUNK + 3);
    let waiting = rig.send(B, second_written);
    assert!(rig.wait(waiting, 2 * TICK).is_none() && rig.jobs.is_empty());

    assert_eq!(rig.call(A, first_written), Ok(Reply::Appended { offset: 10 }));
    let Work::Write { offset, planned, .. } = rig.jobs[0].work.clone() else { panic!("{:?}", rig.jobs) };
    assert_eq!((offset, planned.place(1)), (CHUNK - 2, second.chunks.place(1)));
    rig.finish(Ok(planned.slice(1..2)));
    assert_eq!(rig.answer(waiting), Some(Ok(Reply::Appended { offset: CHUNK + 3 })));
    assert_eq!(rig.volume.tree.inodes[&inode].layout.slice(1..4), second.chunks);
}

#[test]
fn records_behind_that_of_a_silent_writer_move_up_after_a_fence() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    let (_, late) = place(&mut rig, A, inode, CHUNK);
    let (_, written) = place(&mut rig, B, inode, CHUNK);
    rig.peer(A).manner = Manner::Silent;
    let waiting = rig.send(B, written);
    assert_eq!(rig.wait(waiting, LAPSE_AFTER + POLL_WAIT), Some(Err(Error::Recalled)));

    let again = rig.send(B, ask_for_place(inode, CHUNK, None));
    assert_eq!(rig.wait(again, 2 * TICK), None);
    assert!(matches!(rig.jobs[0].work, Work::Repair { trim: Some((0, _, 10)), .. }));
    rig.finish(Ok(Layout::default()));
    assert!(matches!(rig.answer(again), Some(Ok(Reply::Placed(Placement { offset: 10, .. })))));
    rig.rejoin(A, vec![]);
    assert_eq!(rig.call(A, late), Err(Error::Recalled));
}

#[test]
fn a_large_record_does_not_follow_one_of_its_writers_that_was_lost() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    let serial = order(&mut rig, A, inode, 1);
    let (_, written) = place(&mut rig, A, inode, CHUNK);
    let waiting = rig.send(A, written);
    rig.finish(Err(JobError::NoSpace));
    assert_eq!(rig.answer(waiting), Some(Err(Error::Recalled)));
    assert_eq!(rig.call(A, ask_for_place(inode, CHUNK, Some(serial))), Err(Error::NoSpace));
}

#[test]
fn records_that_are_still_being_written_count_against_the_quota() {
    let mut rig = Rig::new();
    let inode = rig.make(ROOT, "log", Kind::File);
    rig.ask(Request::SetQuota(vec![Limit::Bytes(Some(3 * CHUNK))])).unwrap();
    place(&mut rig, A, inode, 2 * CHUNK);
    assert_eq!(rig.call(B, ask_for_place(inode, 2 * CHUNK, None)), Err(Error::ByteQuota));
}
