//! The kernel caches what is in a snapshot, and that never gives a wrong answer.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, symlink};
use std::sync::mpsc::channel;

use catena_lab::Kind;
use catena_mount::snapshots;
use rustix::process::{Pid, Signal, kill_process};

use crate::{LIMIT, MIB, eventually, lab};

#[test]
fn a_snapshot_is_served_by_the_kernel_and_its_name_can_be_used_again() {
    let (lab, here, there) = lab();
    let (root, mount) = (here.join(".snapshots/s"), Kind::Mount.node(0));
    fs::create_dir(&there).unwrap();
    let directory = File::open(&there).unwrap();
    let fill = |byte: u8| {
        fs::write(there.join("small"), [byte; 100]).unwrap();
        fs::write(there.join("large"), vec![byte; 2 * MIB]).unwrap();
    };
    fill(1);
    symlink("small", there.join("link")).unwrap();
    snapshots::create(&directory, b"s").unwrap();
    fill(2);
    fs::write(there.join("later"), "").unwrap();

    let refusal = File::options().write(true).open(root.join("small")).unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::ReadOnlyFilesystem);
    let [top, small, large] = ["", "small", "large"].map(|name| File::open(root.join(name)).unwrap());
    let use_caches = || {
        let (mut bytes, flags) = ([0; 200], rustix::fs::AtFlags::empty());
        assert_eq!((small.read_at(&mut bytes, 0).unwrap(), bytes[99]), (100, 1));
        assert_eq!(rustix::fs::statat(&top, "link", flags).unwrap().st_size, 100);
        assert_eq!(rustix::fs::statat(&top, "later", flags).unwrap_err(), rustix::io::Errno::NOENT);
    };
    use_caches();
    let crashed = lab.process_id(mount);
    lab.crash(mount).unwrap();
    use_caches();
    // Cached calls do not wait for the next serving process, which is the one to stop. `statvfs` does.
    eventually(|| lab.process_id(mount) != crashed);
    rustix::fs::statvfs(&here).unwrap();
    use_caches();
    let server = Pid::from_raw(lab.process_id(mount).unwrap() as i32).unwrap();
    kill_process(server, Signal::STOP).unwrap();
    std::thread::scope(|scope| {
        let (done, finished) = channel();
        scope.spawn(move || (use_caches(), done.send(())));
        let outcome = finished.recv_timeout(LIMIT);
        kill_process(server, Signal::CONT).unwrap();
        outcome.expect("the kernel asked the stopped mount");
    });
    assert_eq!(fs::read_dir(&root).unwrap().count(), 3);
    let mut byte = [0];
    assert_eq!((large.read_at(&mut byte, 0).unwrap(), byte), (1, [1]));

    snapshots::delete(&directory, b"s", catena_types::Moment::now()).unwrap();
    snapshots::create(&directory, b"s").unwrap();
    assert_eq!(fs::read(root.join("small")).unwrap(), [2; 100]);
    assert_eq!(fs::read_dir(&root).unwrap().count(), 4);
    assert!(root.join("later").exists() && !root.join("never").exists());
    // Only `O_DIRECT` gets past the client's cache, to the chunks that are being freed.
    rustix::fs::fcntl_setfl(&large, rustix::fs::OFlags::DIRECT).unwrap();
    let mut bytes = vec![0; MIB];
    eventually(|| {
        let outcome = large.read_at(&mut bytes, MIB as u64);
        outcome.inspect(|&length| assert!(length == MIB && bytes.iter().all(|&byte| byte == 1))).is_err()
    });
}

#[test]
fn a_read_of_a_deleted_snapshot_is_whole_or_an_error_and_never_short() {
    const SIZE: usize = 100 << 10;
    let (lab, here, there) = lab();
    fs::create_dir(&there).unwrap();
    fs::write(there.join("file"), [1; SIZE]).unwrap();
    let directory = File::open(&there).unwrap();
    snapshots::create(&directory, b"s").unwrap();
    let (file, mut bytes) = (File::open(here.join(".snapshots/s/file")).unwrap(), vec![0; SIZE]);
    assert_eq!(file.read_at(&mut bytes, 0).unwrap(), SIZE);
    fs::remove_file(there.join("file")).unwrap();
    snapshots::delete(&directory, b"s", catena_types::Moment::now()).unwrap();
    // The crash empties the mount's cache, and the kernel is left with the file's first pages at most.
    lab.crash(Kind::Mount.node(0)).unwrap();
    eventually(|| {
        rustix::fs::fadvise(&file, 64 << 10, None, rustix::fs::Advice::DontNeed).unwrap();
        file.read_at(&mut bytes, 0).inspect(|&length| assert_eq!(length, SIZE)).is_err()
    });
}
