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
use crate::fuse::abi::InHeader;

const FILE: InodeId = InodeId(7);

/// The state of one serving process.
struct Process {
    memory: OwnedFd,
    table: RecoveryTable,
    device: Arc<Device>,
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
        let files = Files::restore(device.clone(), &records).unwrap();
        let baselines = Arc::new(Baselines::restore(1 << 20, &records, |_| ()).unwrap());
        Self { memory, table, device, nodes: files.nodes(), files, baselines }
    }

    /// Returns the successor.
    fn crash(&self) -> Self {
        self.table.close();
        Self::start(self.memory.try_clone().unwrap())
    }

    /// A lookup in the root. Another host has removed any other name of the file.
    fn look_up(&self, name: &str, attributes: &Attributes) -> u64 {
        let dentry = self.nodes.dentry(1, name.as_bytes());
        self.files.select_node(attributes, Instant::now(), &dentry)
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
fn a_call_that_was_not_answered_leaves_the_size_before_it_possible() {
    let first = Process::first();
    let node = first.look_up("a", &file(10));
    first.files.resize(node, || first.files.note_write(node, 1, 10..20, false));
    let second = first.files.resize(node, || {
        first.files.note_write(node, 1, 20..30, false);
        first.crash()
    });
    let possible =
        |process: &Process| [5, 10, 20, 30].map(|size| process.files.may_have_had_size(node, size));
    assert_eq!(possible(&second), [false, false, true, true]);
    assert_eq!(second.files.check_write(node, 9, &(20..21)).0, Some(20));

    let third = second.files.resize(node, || {
        let changed = Attributes { permissions: 0o600, ..file(5) };
        second.files.note_forced_update(node, 2, &changed);
        second.crash()
    });
    assert_eq!(possible(&third), [true, false, true, true]);
}

#[test]
fn an_asynchronous_write_that_a_fall_in_size_overtook_rules_out_no_size() {
    for is_by_truncate in [true, false] {
        let process = Process::first();
        let (files, node) = (&process.files, process.look_up("a", &file(1000)));
        if is_by_truncate {
            files.note_forced_update(node, 3, &file(100));
        } else {
            process.look_up("a", &file(100));
        }
        files.note_write(node, 1, 500..1000, false);
        files.note_write(node, 2, 100..500, false);
        assert!(files.may_have_had_size(node, 100));
        files.note_write(node, 4, 200..300, false);
        assert!(files.may_have_had_size(node, 300));
    }
}

#[test]
fn a_write_at_an_old_size_does_not_clear_an_append_that_it_has_overtaken() {
    for is_refused in [true, false] {
        let process = Process::first();
        let (files, node) = (&process.files, process.look_up("a", &file(10)));
        files.getattr(node, 0, || Ok(file(100))).unwrap();
        if is_refused {
            files.note_refused_write(node, 2, super::refusals::WriteId { offset: 10, hash: 0 }, 20, 100);
        } else {
            files.note_write(node, 2, 10..20, false);
        }
        assert_eq!([1, 3].map(|request| files.check_write(node, request, &(10..15)).0), [Some(10), None]);
    }
}

#[test]
fn the_next_part_of_a_long_append_is_suspected_although_a_stat_has_passed_it() {
    let process = Process::first();
    let (files, node, part) = (&process.files, process.look_up("a", &file(0)), 16 << 20);
    files.getattr(node, 0, || Ok(file(3 * part))).unwrap();
    files.note_write(node, 1, 0..part, false);
    assert_eq!(files.check_write(node, 9, &(part..part + 1)).0, Some(part));
}

#[test]
fn a_crash_merges_earlier_sizes_and_a_handover_keeps_them_apart() {
    for is_planned in [false, true] {
        let first = Process::first();
        (1..100).for_each(|step| assert_eq!(first.look_up("a", &file(step * 10)), FILE.0));
        if is_planned {
            first.files.hand_over();
        }
        let second = first.crash();
        assert!((1..100).all(|step| second.files.may_have_had_size(FILE.0, step * 10)));
        assert_eq!(second.files.may_have_had_size(FILE.0, 15), !is_planned);
    }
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
    let [forgotten, _, leaked, used] = ["a", "a", "b", "c"].map(|name| first.look_up(name, &file(0)));
    first.files.forget(forgotten, 1);
    let second = first.crash();
    second.look_up("c", &file(0));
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
    assert!(Files::restore(Arc::new(Device::null().unwrap()), &Records::open(&table).unwrap()).is_err());
    assert_eq!([records::NODE, records::FILE].map(|kind| first.saved(kind).len()), [2, 1]);
}

/// If this fails, the next release would misread this one's records. Add a version instead of changing the bytes here.
#[test]
fn records_keep_their_layout() {
    let process = Process::first();
    process.look_up("a", &file(10));
    process.look_up("a", &file(20));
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
    assert_eq!(
        process.saved(records::FILE),
        [[0, 7, 10, 0, 20, 20, 1, 10, 11, 10, 20, 0, 0, 0, 0, 0, 164, 3, 0, 0]]
    );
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

#[test]
fn a_raise_is_not_relied_on_until_a_hidden_caller_has_applied_its_truncate() {
    let process = Process::first();
    let (files, node, hidden) = (&process.files, process.look_up("a", &file(50)), 0);
    files
        .force_update(node, InHeader { pid: hidden, ..InHeader::default() }, || {
            files.note_forced_update(node, 10, &file(0));
            Ok(())
        })
        .unwrap();
    let forced_at = Instant::now();
    files.getattr(node, hidden, || Ok(file(100))).unwrap();
    assert!(files.may_be_shorter_than(node, 100) || forced_at.elapsed().as_millis() > 500);
    files.check_write(node, 12, &(0..1));
    files.getattr(node, hidden, || Ok(file(100))).unwrap();
    assert!(!files.may_be_shorter_than(node, 100));
}

#[test]
fn the_kernel_ignores_a_smaller_size_that_was_fetched_before_the_file_grew_back() {
    let process = Process::first();
    let (files, node) = (&process.files, process.look_up("a", &file(1000)));
    let has_dropped = process.device.watch_drops(node);
    let stalled_fetch = || {
        files.void_smaller_sizes(FILE, 1000, Instant::now());
        assert!(files.nodes_to_raise(FILE, 1000).is_empty() && !has_dropped());
        Ok(file(10))
    };
    files.getattr(node, 1, stalled_fetch).unwrap();
    assert!(has_dropped());

    // A later truncate is believed.
    let has_dropped = process.device.watch_drops(node);
    std::thread::sleep(std::time::Duration::from_millis(1));
    files.getattr(node, 1, || Ok(file(10))).unwrap();
    assert!(!has_dropped());
}

#[test]
fn so_it_does_if_a_second_stat_has_seen_the_growth_before_its_announcement() {
    let process = Process::first();
    let (files, node) = (&process.files, process.look_up("a", &file(1000)));
    for size in [10, 1000] {
        files.getattr(node, 1, || Ok(file(size))).unwrap();
    }
    let has_dropped = process.device.watch_drops(node);
    files.void_smaller_sizes(FILE, 1000, Instant::now());
    assert!(has_dropped());
    assert_eq!(files.nodes_to_raise(FILE, 1000), [node]);
}

#[test]
fn a_short_page_read_does_not_prove_that_the_kernel_has_the_smaller_size() {
    let process = Process::first();
    let node = process.look_up("file", &file(72));
    assert!(process.files.was_told_more_than(node, 8) && !process.files.has_shrunk(node));
    process.files.note_end_of_pages(node, 8, true);
    process.files.note_forced_update(node, 1, &file(8));
    assert!(!process.files.was_told_more_than(node, 8) && process.files.has_shrunk(node));
    assert!(process.crash().files.has_shrunk(node));
}

#[test]
fn a_slow_raise_does_not_count_if_the_kernel_has_learned_a_smaller_size_since() {
    let short_read: fn(&Files, u64) = |files, node| files.note_end_of_pages(node, 8, true);
    let stat: fn(&Files, u64) = |files, node| _ = files.getattr(node, 0, || Ok(file(8)));
    for (meanwhile, may_be_shorter) in [(short_read, true), (stat, true), (|_, _| (), false)] {
        let process = Process::first();
        let (files, node) = (&process.files, process.look_up("file", &file(8)));
        files
            .fetch_and_raise(node, 0, files.get(node), None, || Ok(file(72)), |_| meanwhile(files, node))
            .unwrap();
        assert_eq!(files.may_be_shorter_than(node, 72), may_be_shorter);
    }
}

#[test]
fn an_own_write_after_the_check_does_not_call_off_a_raise_for_another_host() {
    let process = Process::first();
    let (files, node) = (&process.files, process.look_up("file", &file(8)));
    let checked_at = Some(Instant::now());
    assert_eq!(files.check_min_sizes(FILE, 16, |_| None), [node]);
    files.note_write(node, 1, 16..24, false);
    let mut raised = None;
    let raise = |size| raised = Some(size);
    files.fetch_and_raise(node, 0, files.get(node), checked_at, || Ok(file(24)), raise).unwrap();
    assert_eq!(raised, Some(24));
}
