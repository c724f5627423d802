//! Refuses to take over a mount that a release before 0.3.0 began, or is serving.
//!
//! Those releases leave state that this one would get wrong: several nodes for one file, locks of unknown kind, and
//! running programs that meta does not know of. Their supervisors also admit any program as a successor.
//!
//! The check comes before the new process contacts the cluster, so the old process serves on undisturbed. It cannot see a
//! release whose processes have all been replaced. For that case, the state that would give wrong answers is refused where
//! it is inherited, and the supervisor then runs the old program again. See journal/oldest-release.md.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::supervisor::process::Program;
use crate::supervisor::protocol::ROLE_VARIABLE;

pub const TOO_OLD: &str = "a release before 0.3.0 has served this mount, and this release cannot take it over; \
                           unmount, and mount again";
/// That of release 0.3.0.
const MIN_PROTOCOL_VERSION: u16 = 10;
const VERSION_TIMEOUT: Duration = Duration::from_secs(20);

/// Checks the programs of this process's supervisor, and of the process that it is to replace.
pub fn check_predecessors() -> Result<()> {
    let supervisor = parent_of(Path::new("/proc/self")).context("cannot find the supervisor in /proc")?;
    let is_predecessor = |process: &PathBuf| {
        parent_of(process).as_ref() == Some(&supervisor) && is_serving_process(process) == Some(true)
    };
    let processes = std::fs::read_dir("/proc")?.filter_map(|entry| Some(entry.ok()?.path()));
    let mut checked = vec![program_of(Path::new("/proc/self"))?];
    for process in std::iter::once(supervisor.clone()).chain(processes.filter(is_predecessor)) {
        let program = program_of(&process)?;
        if !checked.contains(&program) {
            let version = Program::open(&process.join("exe"), Vec::new())?
                .protocol_version(VERSION_TIMEOUT)
                .with_context(|| format!("cannot tell the release of {}", process.display()))?;
            ensure!(version >= MIN_PROTOCOL_VERSION, TOO_OLD);
            checked.push(program);
        }
    }
    Ok(())
}

fn status_of(process: &Path, key: &str) -> Option<String> {
    let status = std::fs::read(process.join("status")).ok()?;
    String::from_utf8_lossy(&status).lines().find_map(|line| Some(line.strip_prefix(key)?.trim().to_owned()))
}

/// `/proc` may belong to another PID namespace than this process, so `getppid` would not do.
fn parent_of(process: &Path) -> Option<PathBuf> {
    Some(Path::new("/proc").join(status_of(process, "PPid:")?))
}

/// A supervisor that is a container's first process also adopts other users' orphans, whose programs must not be run.
fn is_serving_process(process: &Path) -> Option<bool> {
    if status_of(process, "Uid:")? != status_of(Path::new("/proc/self"), "Uid:")? {
        return Some(false);
    }
    let environment = std::fs::read(process.join("environ")).ok()?;
    Some(environment.split(|&byte| byte == 0).any(|it| it.starts_with(ROLE_VARIABLE.as_bytes())))
}

/// The device and the inode of the process's program.
fn program_of(process: &Path) -> Result<(u64, u64)> {
    let link = process.join("exe");
    let file = link.metadata().with_context(|| format!("cannot look at {}", link.display()))?;
    Ok((file.dev(), file.ino()))
}
