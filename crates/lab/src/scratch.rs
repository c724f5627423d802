//! Labs that last only as long as the program that started them: for tests, and for the demo.

use std::ops::Deref;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use parking_lot::{Condvar, Mutex};
use rustix::process::Signal;

use crate::process::Process;
use crate::{Lab, Options};

/// Labs that starve each other miss heartbeats, and a test then sees failures that it did not inject.
const CORES_FOR_EACH_LAB: usize = 8;
/// But a lab mostly waits, for leases to end, so even a small machine takes this many.
const MIN_LABS: usize = 2;

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

/// A lab in a temporary directory. Dropping it stops the lab and deletes it, except for the logs of a test that failed.
/// Should this process be killed, a watchdog does the same.
pub struct ScratchLab {
    lab: Lab,
    watchdog: Process,
    _permit: Permit,
}

impl ScratchLab {
    /// Waits while the machine runs as many of this process's labs as it has cores for.
    pub fn up(binary: impl AsRef<Path>, options: &Options) -> Result<Self> {
        Self::up_from(binary, options, |_| Ok(()))
    }

    /// As [`Self::up`], but `fill` first puts existing data and credentials into the lab's directory.
    pub fn up_from(
        binary: impl AsRef<Path>,
        options: &Options,
        fill: impl FnOnce(&Path) -> Result<()>,
    ) -> Result<Self> {
        let permit = Permit::take();
        let root = tempfile::Builder::new().prefix("catena-lab-").tempdir();
        let root = root.context("cannot create a temporary directory; set TMPDIR")?;
        fill(root.path())?;
        let lab = Lab::create(root.path(), binary.as_ref(), options)?;
        let watchdog = watchdog(binary.as_ref(), &root.keep())?;
        let scratch = Self { lab, watchdog, _permit: permit };
        scratch.up()?;
        Ok(scratch)
    }

    fn remove(&self) -> Result<()> {
        self.lab.down()?;
        self.watchdog.signal(Signal::KILL)?;
        let directory = self.lab.directory();
        if std::thread::panicking() {
            eprintln!("The lab's logs are in {}", directory.logs().display());
            return Ok(std::fs::remove_dir_all(directory.root().join("data"))?);
        }
        Ok(std::fs::remove_dir_all(directory.root())?)
    }
}

impl Deref for ScratchLab {
    type Target = Lab;

    fn deref(&self) -> &Lab {
        &self.lab
    }
}

impl Drop for ScratchLab {
    fn drop(&mut self) {
        if let Err(error) = self.remove() {
            eprintln!("Cannot remove the lab at {}: {error:#}", self.directory().root().display());
        }
    }
}

fn watchdog(binary: &Path, root: &Path) -> Result<Process> {
    // A process that hangs in a call to a mount cannot finish dying, so a zombie counts as gone.
    let script = r#"while grep -qs '^State:.[^ZX]' "/proc/$1/status"; do sleep 1; done
                    "$2" lab down "$3" && rm -rf --one-file-system "$3""#;
    let mut command = Command::new("sh");
    command.args(["-c", script, "watchdog", &std::process::id().to_string()]).arg(binary).arg(root);
    Process::spawn(command, Path::new("/dev/null"))
}

struct Permit;

impl Permit {
    fn take() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut running = RUNNING.lock();
        ENDED.wait_while(&mut running, |running| *running >= (cores / CORES_FOR_EACH_LAB).max(MIN_LABS));
        *running += 1;
        Self
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *RUNNING.lock() -= 1;
        ENDED.notify_one();
    }
}
