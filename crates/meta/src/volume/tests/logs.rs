//! Seeded losses of one file, against a model of which renames, links and syncs must fail.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::appends::{order, write_all};
use super::*;
use crate::volume::sessions::LEASE_EXPIRES_AFTER;

struct World {
    rig: Rig,
    random: StdRng,
    inode: InodeId,
    /// The file's name is this number.
    name: u32,
    /// The most serious kind of write whose loss no sync has reported.
    lost: Unsynced,
}

impl World {
    fn new(seed: u64, level: FormatLevel) -> Self {
        let mut rig = Rig::new();
        rig.volume.raise_format_level(level);
        let inode = rig.make_written("0", 10);
        Self { rig, random: StdRng::seed_from_u64(seed), inode, name: 0, lost: Unsynced::Nothing }
    }

    /// Finishes the repairs that the call waits for.
    fn call(&mut self, client: ClientId, operation: Operation) -> Response {
        let ticket = self.rig.send(client, operation);
        (0..3).for_each(|_| _ = write_all(&mut self.rig));
        self.rig.answer(ticket).expect("the call has ended")
    }

    fn any_kind(&mut self) -> Unsynced {
        if self.random.random_ratio(3, 4) { Unsynced::Appends } else { Unsynced::Writes }
    }

    /// A becomes the owner, buffers and commits a few times, and dies.
    fn lose_owner(&mut self) {
        let (inode, unsynced) = (self.inode, self.any_kind());
        let owner = info(self.call(A, Operation::Acquire { inode, want: Want::Own, unsynced }));
        let (epoch, mut buffered) = (mode(&owner).epoch().unwrap(), Unsynced::Nothing);
        for round in 0..self.random.random_range(1..4) {
            if round > 0 && self.random.random() {
                self.call(A, commit(&owner, 10, AfterCommit::Keep)).unwrap();
                buffered = Unsynced::Nothing;
            }
            let unsynced = self.any_kind();
            assert_eq!(self.call(A, Operation::ResumeWriting { inode, epoch, unsynced }), Ok(Reply::Done));
            buffered = buffered.max(unsynced);
        }
        self.lost = self.lost.max(buffered);
        let with_leader = self.random.random();
        self.lose_host(with_leader);
    }

    /// A dies together with the leader that has acknowledged its append.
    fn lose_ordered_append(&mut self) {
        self.call(A, Operation::Append { inode: self.inode, bytes: vec![1].into() }).unwrap();
        order(&mut self.rig, A, self.inode, 2);
        self.lost = self.lost.max(Unsynced::Appends);
        self.lose_host(true);
    }

    fn lose_host(&mut self, with_leader: bool) {
        if with_leader {
            self.rig.fail_over();
            [B, C].into_iter().for_each(|client| _ = self.rig.rejoin(client, vec![]));
        }
        self.rig.peer(A).behaviour = Behaviour::Silent;
        self.rig.pass(LEASE_EXPIRES_AFTER + TICK);
        self.call(B, acquire(self.inode, Want::Cache)).unwrap();
        self.rig.rejoin(A, vec![]);
        self.rig.pass(LEASE_EXPIRES_AFTER);
    }

    /// Returns the loss that a sync must report.
    fn check(&mut self, may_lack: Unsynced) -> Option<Serial> {
        let (inode, parent, lost) = (self.inode, ROOT, self.lost);
        let expected = |may_lack| (lost > may_lack).then_some(Error::DroppedWrites);
        let [name, new_name] = [self.name, self.name + 1].map(|number| number.to_string().into());
        let (mode, requester) = (RenameMode::Replace, Requester::ROOT);
        let renamed =
            self.call(B, Operation::Rename { parent, name, new_parent: ROOT, new_name, mode, requester });
        self.name += u32::from(renamed.is_ok());
        assert_eq!(renamed.err(), expected(may_lack), "a rename after a loss of {lost:?}");
        let name = format!("link-{}", self.rig.tickets).into();
        assert_eq!(self.call(B, Operation::Link { inode, parent, name }).err(), expected(Unsynced::Nothing));
        let synced =
            self.call(B, Operation::Sync { inode, known_loss: Serial(u64::MAX), is_appender: false });
        let loss = if let Ok(Reply::DroppedWrites(serial)) = synced { Some(serial) } else { None };
        assert_eq!(loss.is_some(), lost > Unsynced::Nothing, "a sync after a loss of {lost:?}");
        loss
    }
}

fn run(seed: u64, level: FormatLevel, may_lack: Unsynced) {
    let mut world = World::new(seed, level);
    let inode = world.inode;
    for _ in 0..8 {
        match world.random.random_range(0..6) {
            0 => {
                world
                    .call(C, Operation::ReportMapping { inode, report: MappingReport::UnreportedLoss })
                    .unwrap();
                world.lost = Unsynced::Writes;
            }
            1 | 2 => world.lose_ordered_append(),
            _ => world.lose_owner(),
        }
        if let Some(serial) = world.check(may_lack).filter(|_| world.random.random()) {
            world.call(B, Operation::ClearDroppedWrites { inode, serial }).unwrap();
            world.lost = Unsynced::Nothing;
            world.check(may_lack);
        }
    }
}

#[test]
fn a_file_can_be_renamed_after_a_loss_only_if_that_was_of_appends_alone() {
    (0..30).for_each(|seed| run(seed, FormatLevel::NEWEST, Unsynced::Appends));
}

#[test]
fn every_loss_stops_a_rename_until_the_upgrade_is_finalised() {
    (0..5).for_each(|seed| run(seed, FormatLevel(6), Unsynced::Nothing));
}

/// A release build has no way to plant a bug.
#[cfg(debug_assertions)]
#[test]
fn some_seed_catches_each_planted_bug() {
    use catena_types::sabotage::Bug;
    for bug in [Bug::EarlierLossForgotten, Bug::LostStoresTakenForAppends] {
        let search = move || {
            bug.plant();
            a_file_can_be_renamed_after_a_loss_only_if_that_was_of_appends_alone();
        };
        assert!(std::thread::spawn(search).join().is_err(), "{bug:?} went unnoticed");
    }
}
