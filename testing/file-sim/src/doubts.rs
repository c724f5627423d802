//! Checks that no chunk would pass for intact if the chains went back to an earlier copy, or the volume to a backup.
//!
//! The hosts' chains lose nothing, so that the other checks go on. The leader is only told of a rollback, and a restore is
//! made on the side. Comparing the two states shows which chunks would then be wrong.

use std::collections::{BTreeMap, BTreeSet};

use catena_meta::decisions::{BackupTime, Damage, Tree, Volume, begin_anew, open_doubt};
use catena_os::thread::sleep;
use catena_types::{CHUNK_BYTES, ChainRollbacks, ChainVersion, Epoch, Era, FilePart, Rollback};
use catena_wire::meta::{DoubtQuery, Verdict};
use catena_wire::storage::{ChunkCopy, CopyCondition};

use crate::dice::{micros, millis, one_in, pick};
use crate::models::chains::{Chunk, Stored};
use crate::models::manager::chain_ids;
use crate::scheduler::{self, Node};
use crate::world::world;
use crate::{hosts, metas};

const CHUNK: u64 = CHUNK_BYTES as u64;

type Chunks = BTreeMap<Stored, Chunk>;

/// The volume and its chains at one moment.
struct Past {
    tree: Tree,
    chunks: Chunks,
    revision: u64,
    epoch: Epoch,
}

impl Past {
    fn of_now() -> Option<Self> {
        let world = world();
        let (durable, chunks) = (&world.store.borrow().durable, world.chains.borrow().chunks.clone());
        let (tree, revision, epoch) = (durable.tree().clone(), durable.revision(), durable.latest_epoch());
        tree.writes_recorded_from.is_some().then_some(Self { tree, chunks, revision, epoch })
    }
}

struct OldCopy {
    length: u32,
    /// The first byte that the rollback would have changed.
    wrong_from: u32,
}

#[derive(Default)]
struct Doubts {
    past: Option<Past>,
    /// The first backup that has each silent host's proposal, by its epoch. Those are restored at the end.
    with_proposals: BTreeMap<Epoch, Past>,
    /// Of every chain.
    version: ChainVersion,
    rollbacks: Vec<Rollback>,
    /// The chunks that a rollback would have changed, each with the copies that it would then have had.
    wrong: BTreeMap<Stored, Vec<OldCopy>>,
    /// The chunks that have been called clear since the last rollback.
    clear: BTreeSet<Stored>,
}

pub fn run() {
    let (world, mut doubts) = (world(), Doubts::default());
    let rolls_back_one_in = pick(&[4, 16, 64]);
    while world.is_stormy.get() {
        if one_in(rolls_back_one_in) {
            doubts.remember_or_roll_back();
        }
        doubts.back_up_proposals();
        check_gaps(world.store.borrow().durable.tree(), &world.chains.borrow().chunks);
        let leader = world.store.borrow().leader.filter(|leader| !leader.is_dead());
        if let Some((leader, server)) = leader.and_then(|leader| Some((leader, metas::server(leader.node)?)))
        {
            scheduler::enter(leader);
            server.with_volume(
                |volume| if one_in(3) { doubts.tell(volume) } else { doubts.check_verdicts(volume) },
            );
            scheduler::enter(Node::Simulator.process());
        }
        if one_in(8) {
            world.burst.wait(millis(1000, 1000));
        }
        sleep(micros(0, 10_000));
    }
    doubts.with_proposals.values().for_each(|backup| check_restore(backup, &world.chains.borrow().chunks));
}

pub fn named(tree: &Tree) -> impl Iterator<Item = Stored> {
    tree.all_contents().flat_map(|file| {
        file.layout.places().map(move |(index, place)| (place.chain, place.chunk(file.inode, index)))
    })
}

/// Each chunk of a live file, and the size up to which that file has no gaps.
fn live(tree: &Tree) -> impl Iterator<Item = (Stored, u64)> {
    tree.inodes.iter().flat_map(|(inode, file)| {
        file.layout
            .places()
            .map(move |(index, place)| ((place.chain, place.chunk(inode, index)), file.dense_size()))
    })
}

/// How much of the chunk lies inside any file or snapshot.
fn used_length(tree: &Tree, (_, chunk): Stored) -> u32 {
    let live = tree.inodes.iter().map(|(_, file)| (file.record.size, &file.layout));
    let preserved = tree.snapshots.versions.values().map(|version| (version.record.size, &version.layout));
    let users = live.chain(preserved).filter(|(_, layout)| {
        layout.place(chunk.index).is_some_and(|place| place.generation == chunk.generation)
    });
    users.map(|(size, _)| FilePart::of(size, chunk.index, false).length).max().expect("the chunk is named")
}

fn length_of(chunks: &Chunks, stored: &Stored) -> u32 {
    chunks.get(stored).map_or(0, |chunk| chunk.state.length)
}

impl Doubts {
    fn back_up_proposals(&mut self) {
        for proposal in world().store.borrow().durable.tree().proposals.values() {
            if hosts::is_any_troubled() && !self.with_proposals.contains_key(&proposal.epoch) {
                self.with_proposals.extend(Past::of_now().map(|backup| (proposal.epoch, backup)));
            }
        }
    }

    fn remember_or_roll_back(&mut self) {
        let world = world();
        let (durable, chunks) = (&world.store.borrow().durable, &world.chains.borrow().chunks);
        let Some(past) = self.past.take() else {
            trace!("remembers the chains and the volume");
            return self.past = Past::of_now();
        };
        trace!("pretends to go back to them");
        check_restore(&past, chunks);
        check_lost_appends(durable.tree(), &past.chunks, chunks);
        self.version = self.version.next_rollback();
        self.rollbacks.push(Rollback { at: self.version, current_until: past.revision, is_undone: false });
        for (stored, chunk) in chunks {
            let difference = past.chunks.get(stored).map_or(Some(0), |then| {
                let offsets = then.bytes.keys().chain(chunk.bytes.keys());
                offsets.filter(|at| then.bytes.get(at) != chunk.bytes.get(at)).min().copied()
            });
            if let Some(wrong_from) = difference {
                let length = length_of(&past.chunks, stored);
                self.wrong.entry(*stored).or_default().push(OldCopy { length, wrong_from });
            }
        }
        self.clear.clear();
    }

    fn tell(&self, volume: &mut Volume) {
        let of = |chain| ChainRollbacks { chain, version: self.version, rollbacks: self.rollbacks.clone() };
        volume.learn_rollbacks(chain_ids().map(of).collect());
    }

    fn check_verdicts(&mut self, volume: &Volume) {
        let world = world();
        let store = world.store.borrow();
        // A verdict is sent only by the leader, and once it is durable.
        if store.leader != Some(scheduler::process())
            || volume.wants_commit()
            || volume.revision() != store.durable.revision()
        {
            return;
        }
        for stored @ (chain, chunk) in named(store.durable.tree()) {
            let query = DoubtQuery::new(chain, self.version, chunk);
            let Ok(verdict) = volume.judge(query) else {
                continue;
            };
            let is_in_doubt = matches!(verdict, Verdict::InDoubt { .. });
            for copy in self.wrong.get(&stored).into_iter().flatten() {
                // A copy that only lacks appends is right again once a truncate has removed those.
                let is_right =
                    || (used_length(store.durable.tree(), stored)..=copy.wrong_from).contains(&copy.length);
                ensure!(
                    verdict.doubts(ChainVersion(1), copy.length) || is_in_doubt && is_right(),
                    "{chunk} would be served with old bytes: {verdict:?}"
                );
            }
            if is_in_doubt {
                ensure!(!self.clear.contains(&stored), "{chunk} was clear, and is in doubt");
            } else if !store.durable.tree().only_awaits_a_trim(chunk.inode)
                || world.reports_known_issues.get()
            {
                // A trim that is under way ends in a doubt. See journal/bugs/truncated-file-is-needlessly-in-doubt.md.
                self.clear.insert(stored);
            }
        }
    }
}

fn check_gaps(tree: &Tree, chunks: &Chunks) {
    for (stored @ (_, chunk), dense_size) in live(tree) {
        ensure!(chunks.contains_key(&stored), "{chunk} is in a layout, and not on its chain");
        let part = FilePart::of(dense_size, chunk.index, true);
        ensure!(!part.lacks_bytes(length_of(chunks, &stored), CHUNK_BYTES), "a gap in {chunk} reads as lost");
    }
}

/// Even if nobody knows of the rollback, the bytes that a dense file's chunk would lack do not read as zeros.
fn check_lost_appends(tree: &Tree, older: &Chunks, chunks: &Chunks) {
    for (stored @ (_, chunk), dense_size) in live(tree) {
        let (left, part) = (length_of(older, &stored), FilePart::of(dense_size, chunk.index, true));
        let has_lost = chunks[&stored].bytes.range(left..).next().is_some_and(|(&at, _)| at < part.length);
        ensure!(
            !has_lost || part.lacks_bytes(left, CHUNK_BYTES),
            "lost bytes of {chunk} would read as zeros"
        );
    }
}

/// Each byte of a restored file is as it was at the backup, or gives an error.
fn check_restore(backup: &Past, chunks: &Chunks) {
    let (mut tree, era) = (backup.tree.clone(), Era::default().next().unwrap());
    let time = BackupTime::of(&tree, backup.epoch);
    begin_anew(&mut tree, era);
    let left = Vec::from_iter(named(&tree).filter(|stored| chunks.contains_key(stored)));
    let damage = left.iter().filter_map(|stored @ &(chain, chunk)| {
        let state = &chunks[stored].state;
        let copy = ChunkCopy {
            chunk,
            version: state.version,
            length: state.length,
            digest: 0,
            condition: CopyCondition::Intact,
            in_place_change: state.in_place_change(),
            fence: None,
            check_kind: Default::default(),
        };
        time.damage(&tree, chain, &copy, copy.in_place_change?)
    });
    Damage::record_all(damage.collect(), &mut tree);
    chain_ids().for_each(|chain| open_doubt(&mut tree, era, chain, ChainVersion(1).next_rollback()));
    for stored @ (chain, chunk) in left {
        let is_in_doubt = matches!(tree.verdict(chain, chunk), Verdict::InDoubt { .. });
        let file = tree.inodes.get(&chunk.inode).filter(|_| !is_in_doubt);
        let (Some(file), Some(then), now) = (file, backup.chunks.get(&stored), &chunks[&stored]) else {
            continue;
        };
        for at in then.bytes.keys().chain(now.bytes.keys()) {
            let offset = chunk.index * CHUNK + u64::from(*at);
            let is_served =
                offset < file.record.size && !file.record.lost().iter().any(|lost| lost.contains(&offset));
            // A proposed append may have been on its way.
            let was_proposed = offset >= backup.tree.inodes[&chunk.inode].record.size
                && *at >= then.state.length
                && backup.tree.proposals.get(&chunk.inode).map(|it| it.epoch) == Some(now.epoch_of(*at));
            // So may a write past the old end, if another host's has ended first.
            let was_reserved = || {
                backup.tree.reservations_in(chunk.inode, offset..offset + 1).next().is_some()
                    && *at >= then.state.length
                    && backup.tree.write_epochs[&chunk.inode].epoch == now.epoch_of(*at)
            };
            ensure!(
                then.bytes.get(at) == now.bytes.get(at) || !is_served || was_proposed || was_reserved(),
                "{chunk} would be restored with later bytes"
            );
        }
    }
}
