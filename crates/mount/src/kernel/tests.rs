//! What a successor process knows about the kernel.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Instant, UNIX_EPOCH};

use catena_client::{Attributes, InodeId, Kind};
use catena_recovery::RecoveryTable;
use rustix::param::page_size;

use super::baselines::{Baselines, merge};
use super::files::Files;
use super::nodes::Nodes;
use super::records::{self, Records};
use crate::fuse::Device;
use crate::fuse::followed_nodes::FollowedNodes;

const FILE: InodeId = InodeId(7);

/// The state of one serving process.
struct Process {
    memory: OwnedFd,
    table: RecoveryTable,
    nodes: Arc<Nodes>,
    files: Files,
    baselines: Arc<Baselines>,
}

impl Process {
    fn first() -> Self {
        Self::start(RecoveryTable::create_file().unwrap())
    }

    fn start(memory: OwnedFd) -> Self {
        let table = RecoveryTable::open(memory.try_clone().unwrap()).unwrap();
        Self::with_table(memory, table)
    }

    fn with_table(memory: OwnedFd, table: RecoveryTable) -> Self {
        let records = Records::open(&table).unwrap();
        let device = Arc::new(Device::null().unwrap());
        let files = Files::restore(device, &records, FollowedNodes::create().unwrap()).unwrap();
        let baselines = Arc::new(Baselines::restore(1 << 20, &records, |_| ()).unwrap());
        Self { memory, table, nodes: files.nodes(), files, baselines }
    }

    /// Returns the successor.
    fn crash(&self) -> Self {
        self.table.close();
        Self::start(self.memory.try_clone().unwrap())
    }

    /// A lookup in the root. Another host has removed any other name of the file.
    fn look_up(&self, name: &str, attributes: &Attributes) -> u64 {
        let dentry = self.nodes.dentry(1, name.as_bytes());
        self.files.select_node(&mut { *attributes }, &dentry)
    }

    fn saved(&self, kind: catena_recovery::Kind) -> Vec<Vec<u8>> {
        self.table.close();
        let table = RecoveryTable::open(self.memory.try_clone().unwrap()).unwrap();
        table.close();
        table.take_inherited(kind).into_iter().map(|(_, value)| value).collect()
    }
}

pub(super) fn file(size: u64) -> Attributes {
    Attributes {
        inode: FILE,
        kind: Kind::File,
        size,
        allocated_bytes: 0,
        permissions: 0o644,
        links: 1,
        uid: 0,
        gid: 0,
        device: 0,
        accessed: UNIX_EPOCH,
        modified: UNIX_EPOCH,
        changed: UNIX_EPOCH,
    }
}

#[test]
fn a_crash_between_the_lookups_of_a_rename_does_not_hide_another_hosts_move() {
    let first = Process::first();
    let find_directory = |process: &Process, name: &[u8], thread| {
        process.nodes.select_directory_node(
            &Attributes { inode: InodeId(8), ..file(0) },
            &process.nodes.dentry(1, name),
            Some(thread),
        )
    };
    let (source, directory) = (first.look_up("a", &file(0)), find_directory(&first, b"c", 1));
    let second = first.crash();
    assert!(second.nodes.has_had_other_name(FILE, &second.nodes.dentry(1, b"b")));
    assert_eq!(find_directory(&second, b"d", 2), directory);
    assert_ne!(find_directory(&second, b"d", 1), directory);

    assert_eq!(second.look_up("b", &file(0)), source);
    let third = second.crash();
    assert!(third.nodes.has_had_other_name(FILE, &third.nodes.dentry(1, b"b")));
}

#[test]
fn a_successor_allows_for_every_size_that_an_append_may_have() {
    let first = Process::first();
    let node = first.look_up("a", &file(10));
    first.files.change(node, |file| {
        file.size.pursue(super::sizes::Wanted {
            size: 20,
            epoch: 0,
            is_urgent: true,
            prefers_lock: false,
            measured: None,
        });
        file.size.end_raise(true, true);
        file.size.begin_write(2, 30);
        file.size.end_write(2, 30, true);
    });
    let second = first.crash();
    let possible =
        || second.files.look(node, |file| [10, 20, 30, 31].map(|size| file.size.may_have_been(size, 4)));
    assert_eq!(possible(), Some([true, true, true, false]));
    second.files.change(node, |file| file.size.measure(20));
    assert_eq!(possible(), Some([true, true, false, false]));
}

#[test]
fn a_page_is_written_back_after_a_crash_and_also_merged_after_a_handover() {
    for is_planned in [false, true] {
        let first = Process::first();
        let offset = 31 * page_size() as u64;
        // The copies from a short request would survive the crash too.
        let (zeros, more_pages) = (vec![0; page_size() - 4], vec![1; 32 * page_size()]);
        first.baselines.record(
            FILE,
            7,
            offset,
            &[b"....", &zeros[..], b"----", &zeros, &more_pages].concat(),
        );
        let _handed_over = is_planned.then(|| first.baselines.hand_over().unwrap());
        let second = first.crash();
        let write_back = |offset, page: &[u8], present: &[u8]| {
            let mut merged = present.to_vec();
            merge(&second.baselines.of(FILE, 7, offset, 4), page, &mut merged, catena_client::Rivals::None)
                .ok()
                .map(|()| merged)
        };
        assert_eq!(write_back(offset, b"a...", b"....").unwrap(), b"a...");
        let merged = write_back(offset + page_size() as u64, b"a---", b"-b--");
        assert_eq!(merged, is_planned.then(|| b"ab--".to_vec()));
    }
}

#[test]
fn no_record_outlives_its_node() {
    let first = Process::first();
    let numbered = |inode| Attributes { inode: InodeId(inode), ..file(0) };
    let [forgotten, _, leaked, used] =
        [("a", 7), ("a", 7), ("b", 8), ("c", 9)].map(|(name, inode)| first.look_up(name, &numbered(inode)));
    first.files.forget(forgotten, 1);
    let second = first.crash();
    second.look_up("c", &numbered(9));
    assert!(second.files.forget_inherited(leaked) && !second.files.forget_inherited(used));
    second.files.forget(forgotten, 1);
    second.files.forget(used, 2);
    assert!(second.saved(records::NODE).is_empty() && second.saved(records::FILE).is_empty());
}

#[test]
fn a_table_that_lacks_a_record_is_refused() {
    let memory = RecoveryTable::create_file().unwrap();
    let open = || RecoveryTable::open(memory.try_clone().unwrap()).unwrap();
    let table = open();
    let records = Records::open(&table).unwrap();
    let mut saved = records::Saved::default();
    records.save(&mut saved, records::NODE, &vec![0_u8; catena_recovery::MAX_VALUE_BYTES]);
    assert!(records.check_complete().is_err());
    table.close();
    assert!(Records::open(&open()).is_err() && Records::open(&open()).is_err());
}

#[test]
fn a_process_that_cannot_read_a_record_leaves_all_of_them_for_the_next() {
    let first = Process::first();
    first.look_up("a", &file(0));
    let _of_a_later_release = first.table.insert(records::NODE, &[1]).unwrap();
    first.table.close();
    let table = RecoveryTable::open(first.memory.try_clone().unwrap()).unwrap();
    assert!(
        Files::restore(
            Arc::new(Device::null().unwrap()),
            &Records::open(&table).unwrap(),
            FollowedNodes::create().unwrap()
        )
        .is_err()
    );
    assert_eq!([records::NODE, records::FILE].map(|kind| first.saved(kind).len()), [2, 1]);
}

/// If this fails, the next release would misread this one's records. Add a version instead of changing the bytes here.
#[test]
fn records_keep_their_layout() {
    let process = Process::first();
    process.look_up("a", &file(10));
    let node = process.look_up("a", &file(20));
    process.files.change(node, |file| file.size.end_write(2, 20, false));
    process.nodes.select_directory_node(
        &Attributes { inode: InodeId(8), ..file(0) },
        &process.nodes.dentry(1, b"d"),
        Some(9),
    );
    assert_eq!(
        process.saved(records::NODE),
        [
            &[0, 7, 7, 2, 1, 1, 1, 1, 97, 1, 1, 0, 0][..],
            &[0, 8, 8, 1, 1, 1, 1, 1, 100, 1, 2, 0, 1, 1, 100, 1, 1, 9]
        ]
    );
    let (released, passed) = ([0, 7, 0, 0, 20, 20, 1, 10, 20, 10, 20, 0, 0, 0, 0, 0, 164, 3, 0, 0], [1, 0]);
    // Release 0.3.0 ignores these bytes.
    let least_sizes = [1, 0, 0, 0];
    assert_eq!(process.saved(records::FILE), [[&released[..], &passed, &least_sizes].concat()]);
}

#[test]
fn a_successor_takes_no_possible_size_for_a_passed_one() {
    let process = Process::first();
    let node = process.look_up("a", &file(10));
    process.files.change(node, |file| file.size.end_write(2, 20, false));
    assert_eq!(process.crash().files.look(node, |file| file.size.passed()), Some(None));
}

/// `cargo test --release -p catena-mount a_million -- --ignored --nocapture`
// Gives the figures in journal/kernel-state.md. Off because it is a measurement. Run it with `--ignored`
// after a change to the tables.
#[test]
#[ignore = "a measurement"]
fn a_million_files_are_looked_up_and_restored() {
    let names = Vec::from_iter((0..1_000_000).map(|index| format!("sample-{index:07}.jpg")));
    let look_up_all = |process: &Process, what| {
        let began = Instant::now();
        for (name, inode) in names.iter().zip(1 << 32..) {
            process.look_up(name, &Attributes { inode: InodeId(inode), ..file(100_000) });
        }
        println!("{what}: {:?} each", began.elapsed() / names.len() as u32);
    };
    let unsaved = Process::with_table(RecoveryTable::create_file().unwrap(), RecoveryTable::default());
    let first = Process::first();
    look_up_all(&unsaved, "first lookup, no table");
    look_up_all(&first, "first lookup");
    look_up_all(&unsaved, "next lookup, no table");
    look_up_all(&first, "next lookup");
    let began = Instant::now();
    let second = first.crash();
    let table_mib = rustix::fs::fstat(&second.memory).unwrap().st_size >> 20;
    println!("restored in {:?} from a table of {table_mib} MiB", began.elapsed());
    // Freeing it all takes longer than the measurement.
    std::mem::forget((unsaved, first, second));
}
