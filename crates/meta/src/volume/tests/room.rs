//! Room on the drives: scenarios, and a model in which many owners fill a cluster whose figures come late.

use std::collections::VecDeque;

use catena_wire::room::Room;

use super::*;
use crate::volume::Supply;

const MIB: u64 = 1 << 20;
const MARGIN: u64 = 32 * MIB;
/// How many ticks old the manager's figure is.
const LAG_TICKS: usize = 20;

impl Rig {
    /// Answers as a manager does whose chains could take `free` bytes.
    fn measure(&mut self, free: u64) {
        let available_bytes = free.saturating_sub(MARGIN);
        let room = Room {
            limit_bytes: available_bytes.min(free / 3),
            margin_bytes: free.min(MARGIN) / 2,
            available_bytes,
            age_ms: (LAG_TICKS as u32 * TICK).as_millis() as u32,
            ..Room::default()
        };
        self.volume.set_supply(Supply::Known(room, self.now.moment));
    }

    fn try_to_create(&mut self, name: &str) -> Result<(), Error> {
        self.call(A, create(ROOT, name, NewInode { wants_ownership: true, ..new_inode(Kind::File) }))
            .map(drop)
    }
}

fn request(info: &InodeInfo, written: u64, unsent_bytes: u64, new_bytes: u64) -> Operation {
    let (inode, epoch) = (info.inode, mode(info).epoch().unwrap());
    let room =
        Some(RoomRequest { unsent_bytes, new_bytes, may_use_margin: false, may_wait: unsent_bytes == 0 });
    Operation::RequestQuota { inode, epoch, allocated_bytes: written + new_bytes, copied_bytes: 0, room }
}

/// An owner that writes as fast as it may, and stores what it has buffered more slowly.
struct Writer {
    info: InodeInfo,
    write_bytes: u64,
    written: u64,
    stored: u64,
    asking: Option<(Ticket, u64)>,
    requests: u64,
    is_refused: bool,
}

impl Writer {
    fn step(&mut self, rig: &mut Rig, client: ClientId) {
        self.stored = self.written.min(self.stored + self.write_bytes / 2);
        if let Some((ticket, unsent)) = self.asking {
            match rig.answer(ticket) {
                None => return,
                Some(Ok(Reply::QuotaGrant(grant))) => self.info.quota_grant = grant,
                Some(Err(Error::NoSpace)) => self.is_refused = unsent == 0,
                other => assert_eq!(other, Some(Err(Error::Busy))),
            }
            self.asking = None;
        }
        let unsent = self.written - self.stored;
        if self.is_refused || unsent >= 8 * self.write_bytes {
        } else if self.written + self.write_bytes <= self.info.quota_grant {
            self.written += self.write_bytes;
        } else {
            self.asking =
                Some((rig.send(client, request(&self.info, self.written, unsent, self.write_bytes)), unsent));
            (self.info.quota_grant, self.requests) = (0, self.requests + 1);
        }
    }
}

/// Runs until all writers have been refused, or for `ticks`. What they have been allowed to write must always fit.
fn fill(capacity: u64, files: u64, ticks: usize) -> Vec<Writer> {
    let (mut rig, mut figures) = (Rig::new(), VecDeque::from([capacity; LAG_TICKS]));
    rig.measure(capacity);
    let mut writers =
        Vec::from_iter((0..files).zip([A, B, C].into_iter().cycle()).map(|(number, client)| {
            let (info, write_bytes) =
                (rig.make_owned(client, &number.to_string()), (16 * MIB) >> (number % 4));
            Writer { info, write_bytes, written: 0, stored: 0, asking: None, requests: 0, is_refused: false }
        }));
    for _ in 0..ticks {
        rig.measure(figures.pop_front().unwrap());
        writers
            .iter_mut()
            .zip([A, B, C].into_iter().cycle())
            .for_each(|(it, client)| it.step(&mut rig, client));
        assert!(writers.iter().map(|it| it.written).sum::<u64>() <= capacity, "accepted writes do not fit");
        figures.push_back(capacity - writers.iter().map(|it| it.stored).sum::<u64>());
        rig.pass(TICK);
        if writers.iter().all(|writer| writer.is_refused) {
            break;
        }
    }
    writers
}

#[test]
fn owners_fill_the_cluster_and_never_overfill_it() {
    for (capacity, files) in [(256 * MIB, 1), (1024 * MIB, 12), (1024 * MIB, 150), (200_000 * MIB, 150)] {
        let writers = fill(capacity, files, 4000);
        let left = capacity - writers.iter().map(|it| it.written).sum::<u64>();
        assert!(left < 2 * MARGIN, "{files} writers left {} MiB", left / MIB);
        assert!(writers.iter().all(|writer| writer.is_refused));
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "accepted writes do not fit")]
fn the_model_catches_room_that_is_promised_again_before_it_is_measured() {
    catena_types::sabotage::Bug::SpentRoomForgotten.plant();
    owners_fill_the_cluster_and_never_overfill_it();
}

#[test]
fn with_plenty_of_room_the_files_of_a_checkpoint_need_no_request() {
    let mut rig = Rig::new();
    rig.measure(1 << 50);
    for rank in 0..24_000 {
        let info = rig.make_owned(A, &rank.to_string());
        let (inode, epoch) = (info.inode, mode(&info).epoch().unwrap());
        let reply = rig.call(
            A,
            Operation::ResumeWriting { inode, epoch, unsynced: Unsynced::Writes, is_overwrite: false },
        );
        assert_eq!(reply, Ok(Reply::QuotaGrant(4096 * MIB)));
    }
    assert!(fill(1 << 50, 30, 400).iter().all(|writer| writer.requests == 1));
}

#[test]
fn a_write_waits_until_the_free_space_is_known() {
    let mut rig = Rig::new();
    rig.volume.set_supply(Supply::Awaited);
    let info = rig.make_owned(A, "file");
    assert_eq!(info.quota_grant, 0);
    let ticket = rig.send(A, request(&info, 0, 0, MIB));
    assert_eq!(rig.wait(ticket, Duration::from_secs(30)), None);
    rig.measure(1024 * MIB);
    assert!(matches!(rig.wait(ticket, TICK), Some(Ok(Reply::QuotaGrant(MIB..)))));
}

#[test]
fn a_full_cluster_refuses_appends_and_then_new_files_but_no_removal() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", 10);
    rig.measure(MARGIN);
    assert_eq!(rig.call(A, Operation::Append { inode, bytes: vec![1].into() }), Err(Error::NoSpace));
    assert_eq!(rig.try_to_create("one"), Ok(()));
    rig.measure(MIB);
    assert_eq!(rig.try_to_create("two"), Err(Error::NoSpace));
    rig.call(A, unlink("log")).unwrap();
}

#[test]
fn a_dead_owners_room_goes_to_others_once_they_are_short_of_it() {
    let mut rig = Rig::new();
    rig.measure(3000 * MIB);
    let (dead, live) = (rig.make_owned(A, "dead"), rig.make_owned(B, "live"));
    assert!(
        matches!(rig.call(A, request(&dead, 0, 0, 16 * MIB)), Ok(Reply::QuotaGrant(it)) if it > 40 * MIB)
    );
    rig.peer(A).behaviour = Behaviour::Silent;
    for _ in 0..20 {
        rig.pass(Duration::from_secs(1));
        rig.measure(60 * MIB);
    }
    rig.call(B, request(&live, 0, 0, 16 * MIB)).unwrap();
}

#[test]
fn a_write_that_fits_is_not_refused_because_earlier_ones_are_slow() {
    let mut rig = Rig::new();
    rig.measure(600 * MIB);
    let (slow, next) = (rig.make_owned(A, "slow"), rig.make_owned(B, "next"));
    rig.call(A, request(&slow, 180 * MIB, 180 * MIB, 16 * MIB)).unwrap();
    let ticket = rig.send(B, request(&next, 0, 0, 16 * MIB));
    for _ in 0..30 {
        assert_eq!(rig.wait(ticket, Duration::from_secs(1)), None);
        rig.measure(600 * MIB);
    }
    rig.call(A, commit(&slow, 196 * MIB, AfterCommit::Release)).unwrap();
    rig.pass(Duration::from_secs(1));
    rig.measure(404 * MIB);
    assert!(matches!(rig.wait(ticket, TICK), Some(Ok(_))));
}

/// How writes of 16 MiB have been answered after 11 s, while all that is free is withheld.
fn answers_while_withheld(withheld_bytes: u64, writes: usize) -> Vec<Option<Response>> {
    let mut rig = Rig::new();
    let room = Room { margin_bytes: MARGIN / 2, withheld_bytes, ..Room::default() };
    rig.volume.set_supply(Supply::Known(room, rig.now.moment));
    let files = Vec::from_iter((0..writes).map(|number| rig.make_owned(A, &number.to_string())));
    let tickets = Vec::from_iter(files.iter().map(|info| rig.send(A, request(info, 0, 0, 16 * MIB))));
    for _ in 0..11 {
        rig.pass(Duration::from_secs(1));
        rig.volume.set_supply(Supply::Known(room, rig.now.moment));
    }
    tickets.into_iter().map(|ticket| rig.answer(ticket)).collect()
}

#[test]
fn only_writes_that_will_fit_wait_over_ten_seconds_for_withheld_room() {
    assert_eq!(answers_while_withheld(40 * MIB, 2), [None, None]);
    assert!(answers_while_withheld(40 * MIB, 3).contains(&Some(Err(Error::NoSpace))));
}

#[test]
fn a_write_waits_for_room_that_another_volume_may_give_back() {
    let mut rig = Rig::new();
    let room = Room { margin_bytes: MARGIN / 2, promised_elsewhere_bytes: 40 * MIB, ..Room::default() };
    rig.volume.set_supply(Supply::Known(room, rig.now.moment));
    let info = rig.make_owned(A, "file");
    let ticket = rig.send(A, request(&info, 0, 0, MIB));
    assert_eq!(rig.wait(ticket, Duration::from_secs(3)), None);
    rig.measure(MARGIN + 40 * MIB);
    assert!(matches!(rig.wait(ticket, TICK), Some(Ok(_))));
}

#[test]
fn a_write_is_refused_only_once_a_shortage_has_lasted() {
    for (was_preallocated, shortage_ms, is_refused) in
        [(false, 500, false), (false, 3000, true), (true, 1000, false), (true, 3000, true)]
    {
        let mut rig = Rig::new();
        rig.measure(MARGIN + 60 * MIB);
        let info = rig.make_owned(A, "file");
        rig.volume.room.once_preallocated.extend(was_preallocated.then_some(info.inode));
        rig.measure(MARGIN);
        let ticket = rig.send(A, request(&info, 0, 0, MIB));
        assert_eq!(rig.wait(ticket, Duration::from_millis(500)), None);
        rig.pass(Duration::from_millis(shortage_ms - 500));
        rig.measure(MARGIN + 60 * MIB);
        assert_eq!(rig.wait(ticket, TICK).map(|answer| answer.is_err()), Some(is_refused));
    }
}
