//! A real drive, opened and used after its identity, its log or the records in its index have been tampered
//! with.
//!
//! The index's own pages are left alone. They are the database's, and only their seals protect it.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use catena_chunks::fuzzing::{BatchData, Change, Directory, Engine, Index, Key, Log, RealDisk};
use catena_chunks::{Drive, Options};
use catena_types::heartbeat::Lineage;
use catena_types::*;
use serde::Deserialize;

use crate::scratch;
use crate::source::{Edit, Source};

const CLUSTER: ClusterId = ClusterId(1);
const CHAIN: ChainId = ChainId(0);
const LOG_PAGES: u64 = 16;
const SMALL_FILES: [&str; 4] = ["identity", "lineage", "chains", "log"];

#[derive(Deserialize)]
enum Step {
    File(u8, Edit),
    Row(u8, Edit),
    Batch(BatchData, Vec<(Key, Change)>),
}

struct Template {
    files: BTreeMap<String, Vec<u8>>,
    /// The values that the index holds.
    rows: Vec<Vec<u8>>,
    /// A batch that is not sealed with it is ignored.
    log_secret: u64,
}

static TEMPLATE: LazyLock<Template> = LazyLock::new(|| {
    let path = scratch("template");
    fs::create_dir(&path).unwrap();
    let directory = Directory::lock(Arc::new(RealDisk), &path).unwrap();
    directory.format(CLUSTER, || Engine::format(&directory, LOG_PAGES)).unwrap();
    drop(directory);
    let drive = open(&path).unwrap();
    (0..3).for_each(|index| write(&drive, chunk(index), 5000 * index as u32).unwrap());
    drive.record_lineage(Lineage::default()).and_then(|()| drive.record_chains(&[Chain::default()])).unwrap();
    drop(drive);
    // This checkpoints the log into the index.
    drop(open(&path).unwrap());
    let file = Directory::lock(Arc::new(RealDisk), &path).unwrap().open("index").unwrap();
    let index = Index::open(file, 0, Arc::default()).unwrap();
    let record = |number| index.committed((CHAIN, chunk(number))).unwrap().unwrap();
    let mut rows = Vec::from_iter((0..3).map(|number| postcard::to_stdvec(&record(number)).unwrap()));
    rows.push(postcard::to_stdvec(&index.summary().unwrap()).unwrap());
    let log_secret = index.log_secret().unwrap();
    drop(index);
    let read = |name: String| (name.clone(), fs::read(path.join(name)).unwrap());
    let names = fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let mut files: BTreeMap<_, _> = names.map(read).collect();
    files
        .iter_mut()
        .filter(|(name, _)| name.starts_with("data"))
        .for_each(|(_, bytes)| bytes.truncate(1 << 16));
    Template { files, rows, log_secret }
});

pub fn run(input: &[u8]) {
    let (path, mut source) = (scratch("drive"), Source::new(input));
    let _ = fs::remove_dir_all(&path);
    fs::create_dir(&path).unwrap();
    TEMPLATE.files.iter().for_each(|(name, bytes)| fs::write(path.join(name), bytes).unwrap());
    for (kind, number) in [("ChainId", 0), ("InodeId", 0), ("address", 4096), ("address", 1 << 15)] {
        source.learn(kind, number);
    }
    let steps = Vec::from_iter(std::iter::from_fn(|| source.next()).take(6));
    append_batches(&path, &steps);
    steps.iter().for_each(|step| tamper(&path, step));
    let Ok(drive) = open(&path) else { return };
    drop((drive.lineage(), drive.chains(), drive.inventory(), drive.volume_bytes(), drive.space()));
    let staged = drive.staged().into_iter().map(|(_, chunk, state)| (chunk, state));
    for (chunk, state) in drive.list(CHAIN, None, 8).unwrap_or_default().into_iter().chain(staged) {
        if let Ok(Some(pinned)) = drive.pin(CHAIN, chunk, state.version) {
            if let Ok(mut reader) = pinned.reader(0..CHUNK_BYTES) {
                while reader.advance() {}
            }
            drop(pinned.read(0..CHUNK_BYTES));
        }
        drop(write(&drive, chunk, 100));
    }
    drop(drive.discard(CHAIN));
}

fn append_batches(path: &Path, steps: &[Step]) {
    let directory = Directory::lock(Arc::new(RealDisk), path).unwrap();
    let log = Log::open(&directory, LOG_PAGES, TEMPLATE.log_secret).unwrap();
    // The summary begins with the place that the index has reached.
    let mut end = postcard::from_bytes(&TEMPLATE.rows[3]).unwrap();
    for step in steps {
        if let Step::Batch(batch_data, changes) = step {
            end = log.append(end, log.pages(), batch_data, changes).unwrap().1;
        }
    }
}

fn tamper(path: &Path, step: &Step) {
    let name = match step {
        Step::File(which, _) => SMALL_FILES[usize::from(*which) % SMALL_FILES.len()],
        Step::Row(..) => "index",
        Step::Batch(..) => return,
    };
    let mut bytes = fs::read(path.join(name)).unwrap();
    match step {
        Step::Row(which, edit) => {
            let row = &TEMPLATE.rows[usize::from(*which) % TEMPLATE.rows.len()];
            let mut edited = row.clone();
            edit.apply(&mut edited);
            edited.resize(row.len(), 0);
            places(row).for_each(|at| bytes[at..][..row.len()].copy_from_slice(&edited));
        }
        Step::File(_, edit) => edit.apply(&mut bytes),
        Step::Batch(..) => {}
    }
    fs::write(path.join(name), bytes).unwrap();
}

fn places(row: &Vec<u8>) -> impl Iterator<Item = usize> {
    static PLACES: LazyLock<BTreeMap<Vec<u8>, Vec<usize>>> = LazyLock::new(|| {
        let find = |row: &Vec<u8>| {
            let windows = TEMPLATE.files["index"].windows(row.len()).enumerate();
            let places = Vec::from_iter(windows.filter(|(_, window)| window == row).map(|(at, _)| at));
            assert!(!places.is_empty(), "a row lies across two sectors");
            (row.clone(), places)
        };
        TEMPLATE.rows.iter().map(find).collect()
    });
    PLACES[row].iter().copied()
}

fn open(path: &Path) -> catena_chunks::Result<Drive> {
    Drive::open(path, CLUSTER, Options { capacity_bytes: Some(1 << 20), ..Options::default() })
}

fn chunk(index: u64) -> ChunkId {
    ChunkId { index, ..ChunkId::default() }
}

fn write(drive: &Drive, chunk: ChunkId, offset: u32) -> catena_chunks::Result<()> {
    let (before, patch) = (drive.state(CHAIN, chunk)?.unwrap_or_default(), Patch::overwrite(offset, 300));
    let version = Version { chain: ChainVersion(77), sequence: u64::from(offset) + 1 };
    let state = ChunkState { version, length: patch.length_after(before.length), ..ChunkState::default() };
    drive.stage(
        drive.reserve(CHAIN, chunk, patch)?,
        state,
        &Payload::checksummed(offset, vec![7; 300].into()),
    )?;
    drive.commit(CHAIN, chunk, version);
    Ok(())
}
