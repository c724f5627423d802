//! Mounts of one directory, with `--subdir`.

use std::fs;
use std::io::Read;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use catena_client::{Client, Config, ROOT};
use catena_lab::{Options, ScratchLab};
use catena_wire::Role;
use catena_wire::meta::VolumeId;
use rustix::io::Errno;

use crate::{MIB, eventually, exit_of, shell};

/// A mount beside the lab's own.
struct Mount {
    path: PathBuf,
    process: Child,
}

impl Mount {
    /// Returns what the command printed, if it fails.
    fn start(lab: &ScratchLab, name: &str, flags: &[&str]) -> Result<Self, String> {
        let path = lab.directory().root().join(name);
        fs::create_dir_all(&path).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_catena"));
        command.args(["mount", "--config=/dev/null", "--log-level=error"]).arg(&path).args(flags);
        command.arg("--credentials").arg(lab.credentials(Role::Client));
        command.arg(format!("--managers={}", lab.plan().managers()[0]));
        let mut mount = Self { path, process: command.stderr(Stdio::piped()).spawn().unwrap() };
        eventually(|| mount.is_mounted() || mount.process.try_wait().unwrap().is_some());
        if mount.is_mounted() {
            return Ok(mount);
        }
        let mut complaint = String::new();
        mount.process.stderr.take().unwrap().read_to_string(&mut complaint).unwrap();
        Err(complaint)
    }

    fn is_mounted(&self) -> bool {
        fs::read_to_string("/proc/self/mounts").unwrap().contains(&format!(" {} ", self.path.display()))
    }

    fn remount(&self, flags: &[&str]) -> bool {
        let mut command = Command::new(env!("CARGO_BIN_EXE_catena"));
        command.arg("remount").arg(&self.path).arg("--").args(flags).output().unwrap().status.success()
    }

    fn unmount(&self) -> bool {
        shell(r#"fusermount3 -u -z "$1""#, &self.path).status().unwrap().success()
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if self.is_mounted() {
            self.unmount();
        }
    }
}

fn errno<T>(outcome: std::io::Result<T>) -> Option<Errno> {
    Errno::from_io_error(&outcome.err()?)
}

#[test]
fn a_mount_of_a_subdirectory_shows_that_directory_and_nothing_above_it() {
    let options = Options { servers: Some(3), drives: Some(1), volumes: Some(2), ..Options::default() };
    let lab = ScratchLab::up(env!("CARGO_BIN_EXE_catena"), &options).unwrap();
    let client = Client::connect(Config::new(lab.credentials(Role::Client), lab.plan().managers())).unwrap();
    client.graft(ROOT, b"team", VolumeId(1)).unwrap();
    client.shutdown().unwrap();
    let whole = lab.directory().mount(0);
    let team = whole.join("team");
    fs::create_dir(team.join("job")).unwrap();
    fs::write(team.join("secret"), "above").unwrap();
    symlink("job", team.join("link")).unwrap();

    bad_paths_are_refused(&lab);
    let mut job = Mount::start(&lab, "job", &["--subdir=team/job/"]).unwrap();
    nothing_above_is_reachable(&job.path, &team.join("job"));
    df_shows_the_volumes_quota(&lab, &job.path);

    let read_only = Mount::start(&lab, "read-only", &["--subdir=/team", "--read-only"]).unwrap();
    assert_eq!(fs::read(read_only.path.join("secret")).unwrap(), b"above");
    assert_eq!(errno(fs::write(read_only.path.join("secret"), "")), Some(Errno::ROFS));

    fs::rename(team.join("job"), team.join("moved")).unwrap();
    fs::create_dir(team.join("job")).unwrap();
    assert!(!job.remount(&["--subdir=/team/moved"]) && job.remount(&[]));
    fs::write(job.path.join("file"), "mine").unwrap();
    assert_eq!(fs::read(team.join("moved/file")).unwrap(), b"mine");

    fs::remove_dir_all(team.join("moved")).unwrap();
    let is_gone = |errno| matches!(errno, Some(Errno::NOENT | Errno::STALE));
    assert!(
        is_gone(errno(fs::read(job.path.join("file"))))
            && is_gone(errno(fs::create_dir(job.path.join("new"))))
    );
    assert_eq!(fs::read_dir(team.join("job")).unwrap().count(), 0);
    assert!(job.unmount() && exit_of(&mut job.process).success());
}

fn bad_paths_are_refused(lab: &ScratchLab) {
    for (path, reason) in [
        ("/team/missing/job", "/team/missing does not exist"),
        ("/team/secret", "/team/secret is not a directory"),
        ("/team/link", "/team/link is a symbolic link"),
        ("/team/job/..", "without `..`"),
        ("", "it is empty"),
    ] {
        let complaint = Mount::start(lab, "refused", &["--subdir", path]).err().expect(path);
        assert!(complaint.contains(reason), "{complaint}");
    }
}

/// `mount` shows the directory that another mount has at `same`.
fn nothing_above_is_reachable(mount: &Path, same: &Path) {
    assert_eq!(mount.metadata().unwrap().ino(), same.metadata().unwrap().ino());
    symlink("../secret", same.join("relative")).unwrap();
    symlink("/team/secret", same.join("absolute")).unwrap();
    assert_eq!(fs::read_dir(mount).unwrap().count(), 2);
    for name in ["../secret", "relative", "absolute"] {
        assert_eq!(errno(fs::read(mount.join(name))), Some(Errno::NOENT), "{name}");
    }
}

fn df_shows_the_volumes_quota(lab: &ScratchLab, mount: &Path) {
    let mut quota = Command::new(env!("CARGO_BIN_EXE_catena"));
    quota.arg("quota").arg(lab.directory().root()).args(["--volume=1", "--bytes=20M"]);
    assert!(quota.output().unwrap().status.success());
    let space = rustix::fs::statvfs(mount).unwrap();
    assert_eq!(space.f_blocks * space.f_frsize, 20 * MIB as u64);
}
