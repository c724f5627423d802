//! Starts mounts as a container runtime would, so that they cannot inspect their callers through `/proc`.

use std::io;

use anyhow::{Context, Result, anyhow};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// Sets the default for every new lab, including those that tests, `catena-test races` and `catena-test chaos` start.
// Unset by default. `Options::confine_mounts` says why, and when to set it. See journal/ambiguous-writes.md.
const VARIABLE: &str = "CATENA_LAB_CONFINE_MOUNTS";
const CAP_SYS_PTRACE: libc::c_ulong = 19;

/// What a lab's mounts are denied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
pub enum Confinement {
    /// Nothing is denied
    #[default]
    None,
    /// No CAP_SYS_PTRACE: a mount learns each caller's thread ID, but may not inspect the thread
    NoPtrace,
    /// A PID namespace of its own as well: every caller appears as thread 0
    PidNamespace,
}

impl Confinement {
    pub(crate) fn from_environment() -> Result<Self> {
        let Ok(value) = std::env::var(VARIABLE) else { return Ok(Self::None) };
        Self::from_str(&value, false)
            .map_err(|_| anyhow!("{VARIABLE} must be none, no-ptrace or pid-namespace"))
    }

    /// Confines the programs that the calling thread starts. This cannot be undone, so the thread must be a
    /// disposable one.
    pub(crate) fn apply_to_children(self) -> Result<()> {
        let check = |status| if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) };
        if self != Self::None {
            // SAFETY: the call takes no pointer, and changes only this thread's capability bounding set.
            check(unsafe { libc::prctl(libc::PR_CAPBSET_DROP, CAP_SYS_PTRACE) })
                .context("cannot drop CAP_SYS_PTRACE; --confine-mounts needs root")?;
        }
        if self == Self::PidNamespace {
            // SAFETY: the call takes no pointer, and affects only this thread's future children.
            check(unsafe { libc::unshare(libc::CLONE_NEWPID) })
                .context("cannot create a PID namespace; --confine-mounts needs root")?;
        }
        Ok(())
    }
}
