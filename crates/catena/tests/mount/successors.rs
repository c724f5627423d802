//! The kernel keeps its nodes, sizes and pages when a mount's serving process is replaced. The successor must know them.

use std::fs::{self, File, OpenOptions};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use catena_lab::{Kind, Lab};

use crate::page_cache::{map, peek};
use crate::permissions::{chmod, readable_amid_writes};
use crate::stale_size::{AIO_WRITE, flagged_append, open_to_write, with_flags};
use crate::{MIB, eventually, lab, lacks, open, shell};

/// Two mounts, of which the first has its serving process replaced.
struct Hosts<'lab> {
    lab: &'lab Lab,
    is_planned: bool,
}

impl Hosts<'_> {
    /// A new name, as each mount spells it.
    fn paths(&self, name: &str) -> [PathBuf; 2] {
        [0, 1].map(|index| self.lab.directory().mount(index).join(format!("{name}-{}", self.is_planned)))
    }

    fn replace(&self) {
        let mount = Kind::Mount.node(0);
        let predecessor = self.lab.process_id(mount);
        match self.is_planned {
            true => self.lab.upgrade(mount, Path::new(env!("CARGO_BIN_EXE_catena"))).unwrap(),
            false => self.lab.crash(mount).unwrap(),
        }
        eventually(|| self.lab.process_id(mount).is_some_and(|process| Some(process) != predecessor));
    }
}

fn is_root() -> bool {
    !lacks(rustix::process::geteuid().is_root(), "root")
}

#[test]
fn a_successor_knows_what_the_kernel_has_cached() {
    let (lab, ..) = lab();
    for is_planned in [false, true] {
        let hosts = &Hosts { lab: &lab, is_planned };
        working_directories_and_bind_mounts_go_on_working(hosts);
        a_second_node_of_a_file_stays_usable_and_no_old_mode_is_used(hosts);
        mapped_pages_follow_another_hosts_writes(hosts);
        a_stale_size_is_not_obeyed(hosts);
        a_dirty_page_is_written_back_or_reported(hosts);
        the_read_ahead_setting_is_put_back(hosts);
    }
}

#[test]
fn an_upgrade_refuses_nothing_to_writers_or_to_mappings_in_use() {
    if !is_root() {
        return;
    }
    let (lab, ..) = lab();
    let hosts = &Hosts { lab: &lab, is_planned: true };
    overwrites_between_earlier_sizes_are_not_refused(hosts);
    two_hosts_go_on_storing_to_one_page(hosts);
}

/// The kernel would detach the inner mount, and lose the working directory's path, if a lookup gave it a new node.
fn working_directories_and_bind_mounts_go_on_working(hosts: &Hosts) {
    if !is_root() {
        return;
    }
    let [here, there] = hosts.paths("tree");
    for directory in ["a/inner", "bound"] {
        fs::create_dir_all(there.join(directory)).unwrap();
    }
    fs::write(there.join("a/inner/file"), "bytes\n").unwrap();
    let script = r#"mount --bind "$1/a/inner" "$1/bound" && cd "$1/a/inner" && echo && read line &&
                    cat file "$1/a/inner/file" "$1/bound/file" && env pwd -P"#;
    let mut job = shell(&format!("exec unshare --mount sh -c '{script}' sh \"$1\""), &here);
    let mut job = job.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut output, mut printed) = (BufReader::new(job.stdout.take().unwrap()), String::new());
    output.read_line(&mut printed).unwrap();
    // The second successor has only what the first one passed on.
    hosts.replace();
    hosts.replace();
    job.stdin.take().unwrap().write_all(b"\n").unwrap();
    output.read_to_string(&mut printed).unwrap();
    job.wait().unwrap();
    assert_eq!(printed, format!("\nbytes\nbytes\nbytes\n{}\n", here.join("a/inner").display()));
}

fn a_second_node_of_a_file_stays_usable_and_no_old_mode_is_used(hosts: &Hosts) {
    let [here, there] = hosts.paths("modes");
    fs::write(&here, "").unwrap();
    let older = open(&here);
    chmod(&there, 0o660);
    let newer = open(&here);
    hosts.replace();
    assert_eq!(newer.metadata().unwrap().ino(), older.metadata().unwrap().ino());
    if is_root() {
        chmod(hosts.lab.directory().root(), 0o755);
        assert_eq!(readable_amid_writes(&older, &here, &there), [false, true, false, true, false]);
    }
}

fn mapped_pages_follow_another_hosts_writes(hosts: &Hosts) {
    let [here, there] = hosts.paths("pages");
    fs::write(&there, vec![1; MIB]).unwrap();
    let Some(map) = map(&open(&here)) else { return };
    assert_eq!(peek(&map, 0), 1);
    hosts.replace();
    // No call on this host asks for a new lease, so no recall comes.
    let writer = open(&there);
    for value in [2, 3] {
        writer.write_all_at(&[value], 0).unwrap();
        eventually(|| peek(&map, 0) == value);
    }
    assert_eq!(peek(&map, MIB - 1), 1);
}

fn a_stale_size_is_not_obeyed(hosts: &Hosts) {
    let paths = ["failed", "flagged", "plain"].map(|name| hosts.paths(name));
    paths.iter().for_each(|[here, _]| fs::write(here, "old,").unwrap());
    let (failed, flagged) = (open_to_write(&paths[0][0], libc::O_DIRECT), open_to_write(&paths[1][0], 0));
    let mut plain = OpenOptions::new().append(true).open(&paths[2][0]).unwrap();
    paths.iter().for_each(|[_, there]| open(there).write_all_at(b"theirs,", 4).unwrap());
    hosts.replace();

    // The kernel follows this failure with a truncate to its own size.
    assert_eq!(
        with_flags(0, AIO_WRITE, &failed, std::ptr::null_mut(), 4096, MIB as u64),
        -i64::from(libc::EFAULT)
    );
    assert_eq!(flagged_append(&flagged, b"ours"), 4);
    assert_eq!(plain.write(b"ours").unwrap(), 4);
    assert_eq!(rustix::io::pwrite(&flagged, b"O", 0), Ok(1));
    let found = paths.map(|[_, there]| fs::read_to_string(there).unwrap());
    assert_eq!(found, ["old,theirs,", "Old,theirs,ours", "old,theirs,ours"]);
}

fn a_dirty_page_is_written_back_or_reported(hosts: &Hosts) {
    let paths = ["alone", "shared"].map(|name| hosts.paths(name));
    paths.iter().for_each(|[here, _]| fs::write(here, "....").unwrap());
    let [Some(mut alone), Some(mut shared)] = paths.each_ref().map(|[here, _]| map(&open(here))) else {
        return;
    };
    (alone[0], shared[0]) = (b'a', b'a');
    // The mount keeps the page dirty only until the recall, so the other host writes while the process is replaced.
    std::thread::scope(|scope| {
        scope.spawn(|| hosts.replace());
        open(&paths[1][1]).write_all_at(b"b", 1).unwrap();
    });
    alone[3] = b'z';
    alone.flush().unwrap();
    assert_eq!(fs::read(&paths[0][1]).unwrap(), b"a..z");
    let (outcome, found) = (shared.flush(), fs::read_to_string(&paths[1][1]).unwrap());
    match outcome {
        Ok(()) => assert_eq!(found, "ab.."),
        Err(error) => {
            assert!(!hosts.is_planned && error.raw_os_error() == Some(libc::EIO), "{error}");
            assert!(found.ends_with("b.."), "{found}");
        }
    }
}

fn the_read_ahead_setting_is_put_back(hosts: &Hosts) {
    let [here, there] = hosts.paths("window");
    open(&there).set_len(64 * MIB as u64).unwrap();
    let device = fs::metadata(&here).unwrap().dev();
    let (major, minor) = (libc::major(device), libc::minor(device));
    let suffix = if major == 0 { "" } else { "-fuseblk" };
    let setting = format!("/sys/class/bdi/{major}:{minor}{suffix}/read_ahead_kb");
    if lacks(OpenOptions::new().write(true).open(&setting).is_ok(), "a writable /sys") {
        return;
    }
    let (Some(map), configured) = (map(&open(&here)), fs::read(&setting).unwrap()) else { return };
    (0..64).for_each(|sample| assert_eq!(peek(&map, sample * MIB), 0));
    eventually(|| File::open(&here).is_ok() && fs::read(&setting).unwrap() != configured);
    hosts.replace();
    fs::write(here.with_extension("other"), "").unwrap();
    assert_eq!(fs::read(&setting).unwrap(), configured);
}

/// The kernel may have had each size that a `stat` saw. A successor that knew only their range would refuse these writes.
fn overwrites_between_earlier_sizes_are_not_refused(hosts: &Hosts) {
    let [here, there] = hosts.paths("sizes");
    let (near, far) = (open_to_write(&here, 0), open(&there));
    for step in 0..30 {
        far.write_all_at(&[1; 100], step * 100).unwrap();
        near.metadata().unwrap();
    }
    hosts.replace();
    (0..30)
        .for_each(|step| assert_eq!(rustix::io::pwrite(&near, &[2], step * 100 + 50), Ok(1), "step {step}"));
}

fn two_hosts_go_on_storing_to_one_page(hosts: &Hosts) {
    let paths = hosts.paths("stores");
    fs::write(&paths[0], [b'.'; 4096]).unwrap();
    let [Some(first), Some(second)] = paths.each_ref().map(|path| map(&open(path))) else { return };
    let is_done = &AtomicBool::new(false);
    let store = |rank: usize, mut map: memmap2::MmapMut| {
        let mut count = 0_u64;
        while !is_done.load(Relaxed) {
            count += 1;
            map[rank * 8..][..8].copy_from_slice(&count.to_le_bytes());
            std::thread::sleep(std::time::Duration::from_micros(200));
        }
        map.flush().unwrap();
        count.to_le_bytes()
    };
    let counts = std::thread::scope(|scope| {
        let ranks = [scope.spawn(|| store(0, first)), scope.spawn(|| store(1, second))];
        let replaced = scope.spawn(|| (0..3).for_each(|_| hosts.replace())).join();
        is_done.store(true, Relaxed);
        replaced.unwrap();
        ranks.map(|rank| rank.join().unwrap())
    });
    assert_eq!(fs::read(&paths[1]).unwrap()[..16], counts.concat());
}
