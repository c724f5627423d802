//! The kernel remembers one parent for each directory, which another host can change at any time.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;

use rustix::fs::{AtFlags, statat};

use crate::{lab, shell};

#[test]
fn a_directory_that_another_host_moved_can_be_moved_again_and_stays_usable_where_it_is_open() {
    let (_lab, here, there) = lab();
    fs::create_dir_all(here.join("x/a/inner")).unwrap();
    fs::create_dir(here.join("y")).unwrap();
    let (held, number) =
        (File::open(here.join("x/a")).unwrap(), fs::metadata(here.join("x/a/inner")).unwrap().ino());

    fs::rename(there.join("x/a"), there.join("y/b")).unwrap();
    fs::rename(here.join("y/b"), here.join("x/c")).unwrap();
    assert_eq!(statat(&held, "inner", AtFlags::empty()).unwrap().st_ino, number);
    fs::rename(here.join("x/c/inner"), here.join("y/inner")).unwrap();
    assert_eq!(fs::metadata(there.join("y/inner")).unwrap().ino(), number);
}

#[test]
fn a_working_directory_follows_a_move_that_its_own_host_made() {
    let (_lab, here, _) = lab();
    let script = r#"mkdir -p "$1/x/a/inner" "$1/y" && cd "$1/x/a/inner" && mv "$1/x/a" "$1/y/b" &&
                    test -d "$1/y/b/inner" && env pwd -P"#;
    let output = shell(script, &here).output().unwrap();
    assert!(output.stdout.ends_with(b"/y/b/inner\n"), "{output:?}");
}

#[test]
fn a_working_directory_follows_another_hosts_rename_once_its_new_name_is_looked_up() {
    let (_lab, here, there) = lab();
    let script = format!(
        r#"mkdir -p "$1/a/inner" && cd "$1/a/inner" && mv "{0}/a" "{0}/b" && test -d "$1/b" && env pwd -P"#,
        there.display()
    );
    let output = shell(&script, &here).output().unwrap();
    assert!(output.stdout.ends_with(b"/b/inner\n"), "{output:?}");
}
