//! Compares snapshots with deep copies of the tree, under random operations, rewrites of the log and failovers.
//!
//! For a longer run: `SEEDS=2000 cargo test --release -p catena-meta snapshots::model`

use bytes::Bytes;
use catena_types::ChunkId;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::tree::Tree;
use crate::volume::grants::attributes;

const STEPS: usize = 300;
/// Few, so that names are used again and renames replace.
const NAMES: [&str; 4] = ["a", "b", "c", "d"];

/// All that a client can learn about an inode, and about the tree below it.
#[derive(Debug, PartialEq)]
struct Image {
    /// Counts the inodes in the order in which a walk first meets them, so hard links have the same number.
    identity: usize,
    attributes: Attributes,
    chunks: Vec<(ChainId, ChunkId)>,
    xattrs: BTreeMap<Name, Bytes>,
    entries: Vec<(Name, Image)>,
}

fn identity(inode: InodeId, met: &mut Vec<InodeId>) -> usize {
    met.push(inode);
    met.iter().position(|&other| other == inode).unwrap()
}

/// Copies a live tree from the plain tables.
fn copy(tree: &Tree, inode: InodeId, met: &mut Vec<InodeId>) -> Image {
    let live = &tree.inodes[&inode];
    let entries = tree.entries_from(inode, 0).filter(|(_, link)| *link.name != *SNAPSHOTS_DIRECTORY);
    Image {
        identity: identity(inode, met),
        attributes: attributes(&live.record, live.layout.chunk_count(), 0),
        chunks: live.layout.places().map(|(index, place)| (place.chain, place.chunk(inode, index))).collect(),
        xattrs: tree.xattrs_of(inode).map(|(name, value)| (name.clone(), value.clone())).collect(),
        entries: entries.map(|(_, link)| (link.name.to_vec(), copy(tree, link.inode, met))).collect(),
    }
}

/// Reads a snapshot by a client's calls.
fn read(rig: &mut Rig, inode: InodeId, parent: InodeId, met: &mut Vec<InodeId>) -> Image {
    let info = rig.info(B, acquire(inode, Want::Status));
    assert!(info.is_immutable);
    let Ok(Reply::Names(names)) = rig.call(B, Operation::ListXattrs { inode }) else { panic!() };
    let get = |name: Name| match rig.call(B, Operation::GetXattr { inode, name: name.clone() }) {
        Ok(Reply::Bytes(value)) => (name, value),
        other => panic!("{other:?}"),
    };
    let places = info.grant.as_ref().unwrap().1.places();
    let mut image = Image {
        identity: identity(inode, met),
        attributes: info.attributes,
        chunks: places.map(|(index, place)| (place.chain, info.origins.chunk(inode, place, index))).collect(),
        xattrs: names.into_iter().map(get).collect(),
        entries: Vec::new(),
    };
    if info.attributes.kind == Kind::Directory {
        assert_eq!(rig.lookup(inode, ".."), Ok(parent));
        let entries = rig.list(inode);
        for name in NAMES.into_iter().chain([".snapshots"]) {
            let listed = entries.iter().find(|entry| entry.name == name.as_bytes());
            assert_eq!(rig.lookup(inode, name), listed.map(|entry| entry.inode).ok_or(Error::NotFound));
        }
        image.entries = entries.into_iter().map(|it| (it.name, read(rig, it.inode, inode, met))).collect();
    }
    image
}

struct Taken {
    directory: InodeId,
    name: String,
    root: InodeId,
    image: Image,
}

struct Model {
    rig: Rig,
    random: StdRng,
    taken: Vec<Taken>,
    /// Every chunk that has ever been in a snapshot.
    frozen: Vec<ChunkId>,
}

impl Model {
    fn pick(&mut self, kind: Kind) -> InodeId {
        let tree = &self.rig.volume.tree;
        let inodes = tree.inodes.iter().filter(|(_, inode)| inode.record.kind == kind);
        let inodes = inodes.map(|(inode, _)| inode).filter(|&inode| !tree.snapshots.is_container(inode));
        Vec::from_iter(inodes).choose(&mut self.random).copied().unwrap_or(ROOT)
    }

    fn pick_entry(&mut self) -> (InodeId, Name) {
        (self.pick(Kind::Directory), NAMES.choose(&mut self.random).unwrap().as_bytes().to_vec())
    }

    /// Now and then the leader fails before or after the call is durable, and the call is retried.
    fn call(&mut self, operation: Operation) -> Response {
        if self.random.random_bool(0.05) {
            self.rig.store_is_up = self.random.random();
            self.rig.send(A, operation.clone());
            self.rig.settle();
            let sequence = self.rig.peer(A).sequence;
            self.rig.fail_over_and_rejoin();
            let ticket = self.rig.post_call(A, sequence, vec![], operation);
            return self.await_answer(ticket);
        }
        let ticket = self.rig.send(A, operation);
        self.await_answer(ticket)
    }

    fn await_answer(&mut self, ticket: Ticket) -> Response {
        let answer = self.rig.answer(ticket);
        answer.or_else(|| (0..100).find_map(|_| self.rig.wait(ticket, TICK))).expect("the call is answered")
    }

    fn change_tree(&mut self) {
        let ((parent, name), (new_parent, new_name)) = (self.pick_entry(), self.pick_entry());
        let (file, requester) = (self.pick(Kind::File), Requester::ROOT);
        let inode = if self.random.random() { file } else { parent };
        let value = Bytes::from(vec![self.random.random()]);
        let operation = match self.random.random_range(0..16) {
            0..=2 => Operation::Create { parent, name, inode: new_inode(Kind::File) },
            3 => Operation::Create { parent, name, inode: new_inode(Kind::Directory) },
            4 => Operation::Link { inode: file, parent, name },
            5..=7 => {
                let directory = self.random.random_bool(0.3);
                Operation::Remove { parent, name, directory, renew_parent: false, requester }
            }
            8..=11 => {
                let mode = *[RenameMode::Replace, RenameMode::Exchange].choose(&mut self.random).unwrap();
                Operation::Rename { parent, name, new_parent, new_name, mode, requester }
            }
            12 => truncate(file, CHUNK * self.random.random_range(0..4)),
            13 => {
                let permissions = Some(self.random.random_range(0..0o777));
                Operation::SetAttributes {
                    inode,
                    changes: AttributeChanges { permissions, ..Default::default() },
                }
            }
            14 => Operation::SetXattr { inode, name, value, mode: XattrMode::Any },
            _ => Operation::RemoveXattr { inode, name },
        };
        // Many are refused, which must change nothing either.
        let _ = self.call(operation);
    }

    fn overwrite(&mut self) {
        let inode = self.pick(Kind::File);
        let Ok(Reply::InodeInfo(owned)) = self.rig.call(A, acquire(inode, Want::Own)) else { return };
        let (index, layout) = (self.random.random_range(0..4), &owned.grant.as_ref().unwrap().1);
        for chunk in layout.places().map(|(index, place)| place.chunk(inode, index)) {
            assert!(
                chunk.generation < owned.frozen_below || !self.frozen.contains(&chunk),
                "{chunk:?} has thawed"
            );
        }
        let Operation::Commit(whole) = commit(&owned, (index + 1) * CHUNK, AfterCommit::Release) else {
            panic!()
        };
        assert!(owned.frozen_below <= whole.epoch.0);
        let bound = whole.bound.slice(index..index + 1);
        self.rig.call(A, Operation::Commit(Commit { bound, ..whole })).unwrap();
    }

    fn take(&mut self) {
        let directory = if self.random.random_bool(0.3) { ROOT } else { self.pick(Kind::Directory) };
        let name = self.random.random_range(0..4).to_string();
        let (tree, mut met) = (&self.rig.volume.tree, Vec::new());
        let image = copy(tree, directory, &mut met);
        let chunks = |&inode: &InodeId| {
            tree.inodes[&inode].layout.places().map(move |(index, it)| it.chunk(inode, index))
        };
        let chunks = Vec::from_iter(met.iter().flat_map(chunks));
        let expected = if image.attributes.links == 0 {
            Err(Error::NotFound)
        } else if self.taken.iter().any(|taken| (taken.directory, &taken.name) == (directory, &name)) {
            Err(Error::SnapshotExists)
        } else {
            Ok(Reply::Done)
        };
        let response = self.call(create_snapshot(directory, &name));
        assert_eq!(
            response.map_err(|error| if error == Error::Stale { Error::NotFound } else { error }),
            expected
        );
        if expected.is_ok() {
            self.frozen.extend(chunks);
            self.taken.push(Taken { directory, root: self.rig.root_of(directory, &name), name, image });
        }
    }

    fn delete(&mut self) {
        if !self.taken.is_empty() {
            let position = self.random.random_range(0..self.taken.len());
            self.check(position);
            let Taken { directory, name, root, .. } = self.taken.remove(position);
            self.call(delete_snapshot(directory, &name)).unwrap();
            assert_eq!(self.rig.call(B, acquire(root, Want::Name)), Err(Error::Stale));
        }
    }

    fn check(&mut self, position: usize) {
        let Taken { directory, root, image, .. } = &self.taken[position];
        let container = self.rig.lookup(*directory, ".snapshots").unwrap();
        assert_eq!(read(&mut self.rig, *root, container, &mut Vec::new()), *image);
        assert!(*self.rig.store.load().tree() == self.rig.volume.tree, "the log gives another tree");
    }

    fn run(seed: u64) {
        let random = StdRng::seed_from_u64(seed);
        let mut model = Self { rig: Rig::with_snapshots(), random, taken: Vec::new(), frozen: Vec::new() };
        // Small enough that deletions overlap other changes and failovers.
        model.rig.volume.settings.snapshot_step_entries = 40;
        for _ in 0..STEPS {
            match model.random.random_range(0..50) {
                0..=3 => model.take(),
                4..=5 => model.delete(),
                6..=12 => model.overwrite(),
                13 => model.rig.pass(Duration::from_millis(1100)),
                _ => model.change_tree(),
            }
        }
        while !model.taken.is_empty() {
            model.delete();
            model.rig.pass(TICK);
        }
        model.rig.pass(Duration::from_secs(10));
        let tree = &model.rig.volume.tree;
        let mut left = tree.snapshots.clone();
        left.frozen_below.retain(|inode, _| !tree.inodes.contains_key(inode));
        assert!(left == Default::default(), "rows outlive the last snapshot");
    }
}

#[test]
fn every_snapshot_equals_a_copy_of_its_tree() {
    for seed in 0..std::env::var("SEEDS").map_or(6, |text| text.parse().unwrap()) {
        println!("seed {seed}");
        Model::run(seed);
    }
}
