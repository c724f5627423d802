//! The kernel answers a `rename` by itself if both names lead to one inode.

use std::fs;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Barrier;

use crate::lab;

#[test]
fn of_two_hosts_that_make_the_same_move_only_one_succeeds_but_between_hard_links_nothing_happens() {
    let (_lab, here, there) = lab();
    let start = Barrier::new(2);
    for round in 0..200 {
        let name = |path: &Path, end| path.with_extension(format!("{round}-{end}"));
        if round % 2 == 0 { fs::write(name(&here, "a"), "") } else { fs::create_dir(name(&here, "a")) }
            .unwrap();
        let claim = |path, is_late| {
            start.wait();
            // Sweeps one host's two lookups across the other's move.
            std::thread::sleep(std::time::Duration::from_micros(if is_late { 5 * round } else { 0 }));
            fs::rename(name(path, "a"), name(path, "b")).is_ok()
        };
        let won = std::thread::scope(|scope| {
            let other = scope.spawn(|| claim(&there, true));
            [claim(&here, false), other.join().unwrap()]
        });
        assert_ne!(won[0], won[1], "in round {round}");
    }
    fs::write(&here, "kept").unwrap();
    let link = here.with_extension("link");
    fs::hard_link(&here, &link).unwrap();
    fs::rename(&here, &link).unwrap();
    assert_eq!([&here, &link].map(|path| fs::read_to_string(path).unwrap()), ["kept", "kept"]);
    a_directory_that_has_just_moved_stays_known_through_a_rename_inside_it(here.parent().unwrap());
}

fn a_directory_that_has_just_moved_stays_known_through_a_rename_inside_it(parent: &Path) {
    fs::create_dir(parent.join("old")).unwrap();
    fs::write(parent.join("old/a"), "").unwrap();
    let [base, moved] = [parent, &parent.join("old")].map(|path| fs::File::open(path).unwrap());
    rustix::fs::renameat(&base, "old", &base, "new").unwrap();
    rustix::fs::renameat(&base, "new/a", &base, "new/b").unwrap();
    let known_as = fs::read_link(format!("/proc/self/fd/{}", moved.as_raw_fd())).unwrap();
    assert_eq!(known_as.file_name().unwrap(), "new");
}
