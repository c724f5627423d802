//! `catena snapshot`, as users run it.

use std::os::unix::process::CommandExt;

use super::*;

/// Compares two trees by all that a restore must keep.
const PRELUDE: &str = r#"
set -e; cd "$1"
describe() { (cd "$1"; find . -mindepth 1 -printf '%p %y %m %U %G %n %T@ %l\n' | sort; find . -type f | sort | xargs cksum); }
same() { test "$(describe "$1")" = "$(describe "$2")" || { describe "$1"; describe "$2"; false; }; }
refused() { reason=$1; shift; if said=$("$@" 2>&1); then false; else echo "$said" | grep "$reason"; fi; }
"#;

/// Runs a script in `directory`, with the program as `$catena`. Another user cannot reach the program by its path.
#[track_caller]
fn run_as(uid: u32, directory: &Path, script: &str) {
    let mut command = shell(&format!("{PRELUDE} set -x; {script}"), directory);
    let program = File::open(env!("CARGO_BIN_EXE_catena")).unwrap();
    let output = command.env("catena", "/proc/self/fd/0").stdin(program).uid(uid).gid(uid).output().unwrap();
    let [said, trace] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{trace}\n{said}");
}

#[test]
fn a_tree_comes_back_with_its_attributes_and_only_owners_change_snapshots() {
    if lacks(rustix::process::geteuid().is_root(), "root") {
        return;
    }
    let (lab, here, there) = lab();
    let run = |script| run_as(0, &here, script);
    std::fs::create_dir(&here).unwrap();
    run("mkdir -p data/tree/deep data/locked; cd data; head -c 5000000 /dev/urandom > tree/large; echo old > small
         ln tree/large tree/deep/link; ln -s ../small tree/symlink; mkfifo tree/fifo; echo x > locked/file
         chown -hR 1000:1000 .; chmod 4750 tree/large; chmod 555 locked; touch -d 2001-02-03 tree/deep");
    for path in ["data/tree", "data/small"] {
        rustix::fs::setxattr(here.join(path), "user.note", b"kept", rustix::fs::XattrFlags::empty()).unwrap();
    }
    run_as(1001, &here, "refused owner $catena snapshot create data first");
    run_as(
        1000,
        &here,
        "$catena snapshot create data first; refused already $catena snapshot create data first",
    );
    run_as(1001, &here, "refused owner $catena snapshot delete data first");
    run("unshare -m sh -ec 'mount --bind data data; mount -o remount,bind,ro data' 2>/dev/null || exit 0
         refused read-only unshare -m sh -ec 'mount --bind data data; mount -o remount,bind,ro data; $catena snapshot delete data first'");

    run("rm -r data/*; $catena snapshot restore data/.snapshots/first; same data data/.snapshots/first");
    for path in ["data/tree", "data/small"] {
        let mut value = [0; 4];
        assert_eq!(
            (rustix::fs::getxattr(there.join(path), "user.note", &mut value), &value),
            (Ok(4), b"kept")
        );
    }
    run_as(
        1000,
        &there,
        "cd data; echo new > small; echo extra > extra; refused exists $catena snapshot restore .snapshots/first/small
         $catena snapshot restore .snapshots/first; grep new small
         refused locked $catena snapshot restore .snapshots/first --replace; grep new small; chmod u+w locked
         $catena snapshot restore .snapshots/first --replace; grep old small; rm extra; same tree/deep .snapshots/first/tree/deep
         $catena snapshot restore .snapshots/first/locked unlocked; same locked unlocked; test ! -w unlocked
         refused 'not in a snapshot' $catena snapshot restore small other",
    );
    run("mkdir elsewhere; cd data; mv tree moved; ln -s ../elsewhere tree
         refused 'symbolic link' $catena snapshot restore .snapshots/first/tree/symlink; rm tree; mv moved tree");
    run("mkdir -m 1777 public; $catena snapshot schedule public --every 60m --keep 2 | grep '^1h'
         $catena snapshot schedule public --every 1h --stop | grep 'no schedules'");
    run_as(
        1001,
        &there,
        "refused denied $catena snapshot restore data/.snapshots/first/tree public/tree; test -z \"$(ls -A public)\"
         $catena snapshot restore data/.snapshots/first/small public/small; test -O public/small",
    );
    run("$catena snapshot list data --json | grep '\"name\": \"first\"'; $catena snapshot delete data first
         cmp data/tree/large data/tree/deep/link; test ! -e data/.snapshots");
    assert!(
        Command::new(env!("CARGO_BIN_EXE_catena"))
            .arg("fsck")
            .arg(lab.directory().root())
            .status()
            .unwrap()
            .success()
    );
}

#[test]
fn no_users_link_steers_roots_commands_into_another_users_files() {
    if lacks(rustix::process::geteuid().is_root(), "root") {
        return;
    }
    let (_lab, here, _) = lab();
    std::fs::create_dir(&here).unwrap();
    let prepare = "mkdir -m 700 bob; mkdir eve; echo old > bob/runs; chown -R 1001 bob; chown 1000 eve
         $catena snapshot create bob monday; echo new > bob/runs; ln -s \"$PWD/bob\" eve/roots";
    run_as(0, &here, prepare);
    let lay_links = r#"ln -s "$PWD/bob/.snapshots/monday" eve/project; ln -s ../bob eve/live; echo hers > eve/runs
         mv eve/roots eve/moved; $catena snapshot create eve monday"#;
    run_as(1000, &here, lay_links);
    run_as(
        0,
        &here,
        "steered() { refused 'symbolic link' $catena snapshot \"$@\"; }
         steered restore eve/.snapshots/monday/project/runs --replace
         steered restore eve/.snapshots/monday/project/runs eve/recovered
         steered restore eve/live/.snapshots/monday/runs eve/recovered
         steered restore eve/.snapshots/monday/runs eve/live/runs --replace
         steered restore eve/.snapshots/monday/runs eve/moved/runs --replace
         steered delete eve/live monday; steered create eve/live tuesday; steered schedule eve/live --every 1h --keep 1
         grep new bob/runs; test ! -e eve/recovered",
    );
    // Root's own link, in directories that only root can change.
    let elsewhere = tempfile::tempdir_in("/tmp").unwrap();
    std::os::unix::fs::symlink(&here, elsewhere.path().join("own")).unwrap();
    run_as(
        0,
        elsewhere.path(),
        "$catena snapshot restore own/bob/.snapshots/monday/runs --replace; grep old own/bob/runs",
    );
}
