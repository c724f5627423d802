//! Random calls, one at a time, from several hosts whose handles stay open, against a model in memory.
//! Every answer must be the model's, whichever host made the last change and whatever is cached or dirty.
//!
//! `MODEL_SEED` and `MODEL_STEPS` choose another or a longer run.

use std::collections::BTreeMap;

use catena_client::{AttributeChanges, Client, Config, InodeId, Kind, ROOT, RenameMode, XattrMode};
use libc::{EEXIST, ENODATA, ENOENT};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::cluster::{CHUNK, CREATOR, Cluster, File, assert_same, errno, pattern};

const MAX_FILE_BYTES: usize = 3 * CHUNK;

pub fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

/// Favours the places where mistakes are made: the ends of chunks and of the file.
fn offset(random: &mut StdRng, size: usize) -> usize {
    let landmark =
        *[0, CHUNK, 2 * CHUNK, size, size, random.random_range(0..MAX_FILE_BYTES)].choose(random).unwrap();
    let reach = *[0, 0, 3, 5000, 100_000].choose(random).unwrap();
    (landmark + random.random_range(0..=2 * reach)).saturating_sub(reach).min(MAX_FILE_BYTES)
}

fn length(random: &mut StdRng) -> usize {
    let most = *[10, 5000, 5000, 100_000, 100_000, 100_000, 2 * CHUNK].choose(random).unwrap();
    random.random_range(1..=most)
}

pub fn change_contents(random: &mut StdRng, file: &File, model: &mut Vec<u8>, step: u64) {
    let (File { client, inode, handle }, size) = (file, model.len());
    let (at, length) = (offset(random, size), length(random));
    match random.random_range(0..20) {
        0..7 => {
            file.write(at, &pattern(step, length));
            model.resize(size.max(at + length), 0);
            model[at..at + length].copy_from_slice(&pattern(step, length));
        }
        7..9 if size < MAX_FILE_BYTES => {
            assert_eq!(client.append(*handle, &pattern(step, length)).unwrap(), size as u64);
            model.extend(pattern(step, length));
        }
        9 => {
            let changes = AttributeChanges { size: Some(at as u64), ..Default::default() };
            assert_eq!(client.setattr(*inode, Some(*handle), changes).unwrap().size, at as u64);
            model.resize(at, 0);
        }
        10 => {
            let (keep, punch, zero) =
                (libc::FALLOC_FL_KEEP_SIZE, libc::FALLOC_FL_PUNCH_HOLE, libc::FALLOC_FL_ZERO_RANGE);
            let mode = *[0, keep, punch | keep, zero, zero | keep].choose(random).unwrap();
            client.fallocate(*handle, at as u64, length as u64, mode).unwrap();
            if mode & keep == 0 {
                model.resize(size.max(at + length), 0);
            }
            if mode & (punch | zero) != 0 {
                model.iter_mut().skip(at).take(length).for_each(|byte| *byte = 0);
            }
        }
        11 if random.random() => client.flush(*handle, 0).unwrap(),
        11 => file.sync(),
        12 => assert_eq!(file.size(), size),
        13 => {
            let length = length.min(20_000);
            for at in (at..).step_by(length).take(8) {
                assert_same(&file.read(at, length), &model[at.min(size)..size.min(at + length)]);
            }
        }
        _ => assert_same(&file.read(at, length), &model[at.min(size)..size.min(at + length)]),
    }
}

/// The turn passes to another host at one step in `steps_per_turn`.
fn check_contents(cluster: &Cluster, name: &str, steps_per_turn: u32) {
    let config = Config { write_behind_mib: 0, cache_mib: Some(16), ..cluster.config() };
    let files = [(); 3].map(|()| File::open(&Client::connect(config.clone()).unwrap(), name));
    let mut random = StdRng::seed_from_u64(setting("MODEL_SEED", 1));
    let (mut model, mut file) = (Vec::new(), &files[0]);
    for step in 0..setting("MODEL_STEPS", 1000) {
        if random.random_ratio(1, steps_per_turn) {
            file = files.choose(&mut random).unwrap();
        }
        change_contents(&mut random, file, &mut model, step);
    }
    files.into_iter().for_each(File::close);
    assert_same(&File::open(&cluster.client(), name).contents(), &model);
}

#[test]
fn contents_match_the_model_whether_a_file_is_owned_passed_around_or_shared() {
    let cluster = Cluster::up();
    std::thread::scope(|scope| {
        scope.spawn(|| check_contents(&cluster, "owned", u32::MAX));
        scope.spawn(|| check_contents(&cluster, "passed", 100));
        scope.spawn(|| check_contents(&cluster, "shared", 1));
    });
}

type Entry = (InodeId, u8);

#[derive(Default)]
struct Tree {
    entries: BTreeMap<Entry, InodeId>,
    permissions: BTreeMap<InodeId, u16>,
    xattrs: BTreeMap<InodeId, u8>,
}

impl Tree {
    fn step(&mut self, random: &mut StdRng, client: &Client, entry: Entry, other: Entry) {
        let (found, (parent, name)) = (self.entries.get(&entry).copied(), entry);
        match (random.random_range(0..16), found) {
            (0..3, None) => {
                let inode = client.mknod(parent, &[name], Kind::File, 0, CREATOR).unwrap().inode;
                self.entries.insert(entry, inode);
                self.permissions.insert(inode, CREATOR.permissions);
            }
            (0, Some(_)) => assert_eq!(errno(client.mkdir(parent, &[name], CREATOR)), Some(EEXIST)),
            (1, Some(inode)) => {
                let expected = self.entries.contains_key(&other).then_some(EEXIST);
                assert_eq!(errno(client.link(inode, other.0, &[other.1])), expected);
                self.entries.entry(other).or_insert(inode);
            }
            (2, Some(inode)) => {
                let changes = AttributeChanges {
                    permissions: Some(random.random_range(0..0o777)),
                    ..Default::default()
                };
                client.setattr(inode, None, changes).unwrap();
                self.permissions.insert(inode, changes.permissions.unwrap());
            }
            (3, Some(inode)) => {
                self.xattrs.insert(inode, random.random());
                client.setxattr(inode, b"user.a", &[self.xattrs[&inode]], XattrMode::Any).unwrap();
            }
            (4, _) => assert_eq!(
                errno(client.unlink(parent, &[name])),
                self.entries.remove(&entry).is_none().then_some(ENOENT)
            ),
            (5, _) => {
                let mode = *[RenameMode::Replace, RenameMode::NoReplace, RenameMode::Exchange]
                    .choose(random)
                    .unwrap();
                assert_eq!(
                    errno(client.rename(parent, &[name], other.0, &[other.1], mode)),
                    self.rename(entry, other, mode)
                );
            }
            (6, _) => self.check_listing(client, parent),
            _ => self.check_entry(client, entry),
        }
    }

    fn rename(&mut self, from: Entry, to: Entry, mode: RenameMode) -> Option<i32> {
        match (self.entries.get(&from).copied(), self.entries.get(&to).copied(), mode) {
            (None, ..) | (_, None, RenameMode::Exchange) => return Some(ENOENT),
            (_, Some(_), RenameMode::NoReplace) => return Some(EEXIST),
            (Some(moved), Some(replaced), _) if moved == replaced => {}
            (Some(moved), Some(replaced), RenameMode::Exchange) => {
                self.entries.extend([(from, replaced), (to, moved)])
            }
            (Some(moved), ..) => {
                self.entries.remove(&from);
                self.entries.insert(to, moved);
            }
        }
        None
    }

    fn check_entry(&self, client: &Client, entry: Entry) {
        let found =
            client.lookup(entry.0, &[entry.1]).map(|found| found.inode).map_err(|error| error.errno());
        assert_eq!(found, self.entries.get(&entry).copied().ok_or(ENOENT));
        let Ok(inode) = found else { return };
        let attributes = client.getattr(inode).unwrap();
        assert_eq!(attributes.links as usize, self.entries.values().filter(|&&other| other == inode).count());
        assert_eq!(attributes.permissions, self.permissions[&inode]);
        let xattr = client.getxattr(inode, b"user.a").map_err(|error| error.errno());
        assert_eq!(xattr, self.xattrs.get(&inode).map(|&value| vec![value]).ok_or(ENODATA));
    }

    fn check_listing(&self, client: &Client, directory: InodeId) {
        client.getattr(directory).unwrap();
        let mut listed = list(client, directory, usize::MAX).split_off(2);
        listed.sort();
        let expected = self.entries.iter().filter(|(entry, _)| entry.0 == directory);
        assert_eq!(listed, Vec::from_iter(expected.map(|(entry, &inode)| (vec![entry.1], inode))));
    }
}

/// Takes at most `batch` entries at a call, as a kernel does.
pub fn list(client: &Client, directory: InodeId, batch: usize) -> Vec<(Vec<u8>, InodeId)> {
    let handle = client.opendir(directory).unwrap();
    let (mut entries, mut offset) = (Vec::new(), 0);
    loop {
        let (before, from) = (entries.len(), offset);
        let accept = |entry: catena_client::DirectoryEntry<'_>| {
            let has_room = entries.len() - before < batch;
            if has_room {
                entries.push((entry.name.to_vec(), entry.inode));
                offset = entry.next_offset;
            }
            has_room
        };
        client.readdir(handle, from, accept).unwrap();
        if entries.len() == before {
            client.release(handle).unwrap();
            return entries;
        }
    }
}

#[test]
fn names_and_attributes_match_the_model_on_every_host() {
    let cluster = Cluster::up();
    let clients = cluster.clients::<3>();
    // Meta withholds leases for a second after a conflict, so there must be enough names for some to cool.
    let directories =
        Vec::from_iter((b'a'..=b'h').map(|name| clients[0].mkdir(ROOT, &[name], CREATOR).unwrap().inode));
    let mut random = StdRng::seed_from_u64(setting("MODEL_SEED", 1));
    let mut tree = Tree::default();
    for _ in 0..5 * setting("MODEL_STEPS", 1000) {
        let [entry, other] =
            [(); 2].map(|()| (*directories.choose(&mut random).unwrap(), random.random_range(b'a'..=b'f')));
        let client = clients.choose(&mut random).unwrap();
        tree.step(&mut random, client, entry, other);
        let observer = clients.choose(&mut random).unwrap();
        [entry, other].into_iter().for_each(|entry| tree.check_entry(observer, entry));
    }
}
