//! The commands that outside scripts drive, used as a script uses them: with their output captured.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

use catena_lab::{Options, ScratchLab, poll};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const BINARY: &str = env!("CARGO_BIN_EXE_catena");
const TIMEOUT: Duration = Duration::from_secs(90);

struct Script(ScratchLab);

impl Script {
    fn new(options: Options) -> Self {
        Self(ScratchLab::up(BINARY, &options).unwrap())
    }

    fn root(&self) -> &Path {
        self.0.directory().root()
    }

    /// Runs a command line, in which DIR stands for the lab.
    fn attempt(&self, line: &str) -> Output {
        let words = line.split(' ').map(|word| if word == "DIR" { self.root() } else { Path::new(word) });
        Command::new(BINARY).args(words).output().unwrap()
    }

    fn run(&self, line: &str) -> String {
        let output = self.attempt(line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    fn complaint(&self, line: &str) -> String {
        let output = self.attempt(line);
        assert!(!output.status.success(), "{line} succeeded");
        String::from_utf8(output.stderr).unwrap()
    }

    fn status(&self) -> Value {
        let output = self.attempt("status DIR --json");
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        let is_served = ["healthy", "warning", "degraded"].iter().any(|&health| status["health"] == health);
        assert_eq!(output.status.success(), is_served, "{status:#}");
        status
    }

    fn await_health(&self, health: &str) {
        assert!(poll(TIMEOUT, || Ok(self.status()["health"] == health)).unwrap(), "{:#}", self.status());
    }

    fn process_ids(&self) -> Vec<i32> {
        let files = fs::read_dir(self.root().join("pid")).unwrap();
        files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap().trim().parse().unwrap()).collect()
    }

    fn write(&self, path: &str, bytes: &[u8]) {
        let mut file = File::create(self.root().join(path)).unwrap();
        file.write_all(bytes).unwrap();
        file.sync_all().unwrap();
    }

    fn assert_holds(&self, path: &str, bytes: &[u8]) {
        assert!(fs::read(self.root().join(path)).unwrap() == bytes, "{path} has changed");
    }

    fn is_mounted(&self) -> bool {
        fs::read_to_string("/proc/self/mountinfo").unwrap().contains(self.root().to_str().unwrap())
    }
}

fn weights(mib: usize) -> Vec<u8> {
    let mut bytes = vec![0; mib << 20];
    rand::fill(&mut bytes[..]);
    bytes
}

fn is_running(id: i32) -> bool {
    fs::read_to_string(format!("/proc/{id}/status")).is_ok_and(|status| !status.contains("zombie"))
}

fn has_ended(child: &mut Child) -> bool {
    poll(TIMEOUT, || Ok(child.try_wait()?.is_some())).unwrap()
}

fn restarts_with_its_data_after_every_process_is_killed(etcd: bool) {
    let script = Script::new(Options { etcd, ..Options::default() });
    let bytes = weights(9);
    script.write("mnt/0/weights", &bytes);
    let ids = script.process_ids();
    assert_eq!(ids.len(), if etcd { 15 } else { 10 });
    ids.iter().for_each(|id| kill_process(Pid::from_raw(*id).unwrap(), Signal::KILL).unwrap());

    // As after a reboot, a stranger now has the id that a file still names.
    let mut stranger = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    script.write("pid/storage-0", stranger.id().to_string().as_bytes());
    script.run("lab up DIR");
    script.assert_holds("mnt/1/weights", &bytes);
    script.run("lab down DIR");
    assert!(stranger.wait().unwrap().success());
}

#[test]
fn restarts_with_its_data_on_the_embedded_store() {
    restarts_with_its_data_after_every_process_is_killed(false);
}

#[test]
fn restarts_with_its_data_on_etcd() {
    restarts_with_its_data_after_every_process_is_killed(true);
}

#[test]
fn down_ends_paused_nodes_and_hung_calls() {
    let script = Script::new(Options { servers: Some(3), ..Options::default() });
    script.write("mnt/0/kept", b"kept");
    let ids = script.process_ids();
    for fault in
        ["kill DIR meta-0", "pause DIR storage-1", "slow DIR storage-2 --mibps 0", "pause DIR mount-1"]
    {
        script.run(&format!("lab {fault}"));
    }
    let hang =
        |path| Command::new("mkdir").arg(script.root().join(path)).stderr(Stdio::null()).spawn().unwrap();
    let mut callers = ["mnt/0/new", "mnt/1/new"].map(hang);
    let in_fuse = |caller: &Child| {
        fs::read_to_string(format!("/proc/{}/wchan", caller.id()))
            .is_ok_and(|at| at.contains("request_wait") || at.contains("fuse"))
    };
    // Not every kernel says where a process waits.
    poll(Duration::from_secs(2), || Ok(callers.iter().all(in_fuse))).unwrap();

    script.run("lab down DIR");
    assert!(callers.iter_mut().all(has_ended));
    assert!(!script.is_mounted() && !ids.into_iter().any(is_running) && script.process_ids().is_empty());
    script.run("lab down DIR");
    script.run("lab up DIR");
    script.assert_holds("mnt/1/kept", b"kept");
}

#[test]
fn a_killed_mount_gives_errors_until_it_is_started() {
    let script = Script::new(Options { servers: Some(1), drives: Some(1), ..Options::default() });
    script.write("mnt/0/kept", b"kept");
    let mut open = File::open(script.root().join("mnt/1/kept")).unwrap();
    script.run("lab kill DIR mount-1");
    assert!(open.read(&mut [0; 4]).is_err());
    assert!(File::create(script.root().join("mnt/1/astray")).is_err());
    script.run("lab start DIR mount-1");
    script.assert_holds("mnt/1/kept", b"kept");

    assert!(script.complaint("lab kill DIR mount-2").contains("mount-1"));
    assert!(script.complaint("lab kill DIR etcd-0").contains("no etcd"));
    assert!(script.complaint("lab slow DIR storage-0 --drive 1 --mibps 5").contains("drives 0 to 0"));
    assert!(script.complaint("lab up DIR --etcd").contains("holds a cluster"));
}

#[test]
fn wait_returns_only_once_a_wiped_server_holds_everything() {
    let script = Script::new(Options { servers: Some(3), drive_mibps: Some(100), ..Options::default() });
    let bytes = weights(40);
    script.write("mnt/0/weights", &bytes);
    script.run("lab wipe DIR storage-0");
    assert!(script.complaint("lab wait DIR --seconds 1").contains("still waiting"));
    script.assert_holds("data/storage-0/drive-1/throttle", b"100\n");
    for command in ["start DIR storage-0", "wait DIR", "wipe DIR storage-1", "wipe DIR storage-2"] {
        script.run(&format!("lab {command}"));
    }
    script.assert_holds("mnt/1/weights", &bytes);

    script.run("lab kill DIR storage-0");
    script.await_health("unavailable");
    assert_eq!(script.status()["files_at_risk"]["paths"], serde_json::json!(["/weights"]));
    let output = script.attempt("status DIR");
    assert_eq!(output.status.code(), Some(7));
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.contains("UNAVAILABLE") && text.contains("/weights"), "{text}");
}

#[test]
fn a_server_is_replaced_and_all_are_restarted_with_the_mounts_in_place() {
    let script = Script::new(Options { servers: Some(3), etcd: true, ..Options::default() });
    let bytes = weights(40);
    script.write("mnt/0/weights", &bytes);
    assert_eq!(script.run("lab add DIR"), "storage-3\n");
    script.run("drain DIR storage-0 --wait");
    for command in ["wipe DIR storage-0", "wait DIR", "wipe DIR etcd-1", "start DIR etcd-1"] {
        script.run(&format!("lab {command}"));
    }
    assert_eq!(script.status()["health"], "healthy");

    let before = script.process_ids();
    script.run("lab roll DIR");
    let mounts = script.0.mounts().len();
    assert_eq!(script.process_ids().iter().filter(|id| before.contains(id)).count(), mounts);
    script.assert_holds("mnt/1/weights", &bytes);
}
