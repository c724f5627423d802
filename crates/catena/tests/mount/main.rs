//! What the kernel's FUSE interface does to Catena's promises: each limit in `docs/semantics.md`, and
//! each trap that the adapter avoids.

mod ambiguous_writes;
mod kernels;
mod lifecycle;
mod listings;
mod locks;
mod mapped_stores;
mod moved_directories;
mod page_cache;
mod permissions;
mod removals;
mod renames;
mod snapshot_caching;
mod snapshots;
mod stale_size;
mod subdirectories;
mod successors;
mod supervisor;
mod whole_calls;

use std::fs::{File, OpenOptions};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::time::Duration;

use catena_lab::{Flag, Options, ScratchLab, poll};

const LIMIT: Duration = Duration::from_secs(60);
const MIB: usize = 1 << 20;

/// A small cluster, and one file name as each of its two mounts spells it.
fn lab() -> (ScratchLab, PathBuf, PathBuf) {
    lab_with(Vec::new())
}

/// For tests that freeze every storage server to hold a call in flight, and need meta to commit meanwhile.
fn lab_skipping_silent_witnesses() -> (ScratchLab, PathBuf, PathBuf) {
    lab_with(vec!["meta=--unsafe-skip-silent-witnesses".parse().unwrap()])
}

fn lab_with(flags: Vec<Flag>) -> (ScratchLab, PathBuf, PathBuf) {
    let options = Options { servers: Some(3), drives: Some(1), flags, ..Options::default() };
    let lab = ScratchLab::up(env!("CARGO_BIN_EXE_catena"), &options).unwrap();
    let [here, there] = [0, 1].map(|index| lab.directory().mount(index).join("file"));
    (lab, here, there)
}

fn open(path: &Path) -> File {
    OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

#[track_caller]
fn eventually(mut holds: impl FnMut() -> bool) {
    assert!(poll(LIMIT, || Ok(holds())).unwrap(), "still not so after {LIMIT:?}");
}

/// A shell script, with `path` as `$1`.
fn shell(script: &str, path: &Path) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", script, "sh"]).arg(path);
    command
}

#[track_caller]
fn exit_of(child: &mut Child) -> ExitStatus {
    eventually(|| child.try_wait().unwrap().is_some());
    child.wait().unwrap()
}

/// Waits until the process sleeps in a system call whose number and first arguments `/proc` shows like this.
fn await_call(child: &Child, beginning: &str) {
    let call = || std::fs::read_to_string(format!("/proc/{}/syscall", child.id())).unwrap_or_default();
    eventually(|| call().starts_with(beginning));
}

/// A figure from `/proc/PID/status`.
fn process_status(process: u32, field: &str) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

/// Says why a test has nothing to check on this machine.
fn lacks(present: bool, what: &str) -> bool {
    if !present {
        eprintln!("skipped: this test needs {what}");
    }
    !present
}
