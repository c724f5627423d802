//! `catena mount`: the client library behind the kernel's FUSE interface.
//!
//! ```text
//! /dev/fuse ─▶ workers ─▶ memory ─▶ adapter ─▶ catena-client
//! ```
//!
//! `catena mount` is two processes. The `supervisor` mounts and keeps `/dev/fuse`. It runs a `serving` process, which does
//! all of the above, and replaces that process after a crash or for an upgrade.
//!
//! The thread that receives a request serves it and replies; nothing is handed over. `workers` keeps one
//! ready however many are blocked, `memory` bounds what they hold, `calls` lets signals reach them, and
//! `adapter` translates. Outside snapshots, the kernel caches only mapped pages and the targets of symlinks: all other
//! caching is the client's, under leases. What users may rely on is in `docs/semantics.md`.

mod adapter;
mod buffering;
mod bypass;
mod calls;
mod fuse;
#[cfg(fuzzing)]
pub mod fuzzing;
mod gate;
mod kernel;
mod link;
mod memory;
mod metrics;
mod older_releases;
mod overdue_pages;
mod privileges;
mod root;
mod serving;
pub mod snapshots;
mod spin;
mod split;
mod supervisor;
mod syncs;
mod workers;

use std::path::PathBuf;

use crate::fuse::SyncPath;
pub use crate::fuse::{FILE_SYSTEM_TYPES, SharedMappings, check_device, wanted_pages};
pub use crate::privileges::check_privileges;
use crate::supervisor::guard::{self, GUARD_VARIABLE};
use crate::supervisor::protocol::{Channel, ROLE_VARIABLE, Report, SETTINGS_VARIABLE};
use crate::supervisor::succession::STAGE_VARIABLE;
pub use crate::supervisor::{Remount, RunningMount};

/// Mount the file system, and serve it until it is unmounted or this process gets SIGTERM.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Config {
    /// The directory to mount on
    pub mount_point: PathBuf,
    /// Mount only this directory of the file system
    // Shows a job only its own directory; the gain was not measured. Off until the operator names one. Set it
    // for a job's or a container's own mount. It does not stop root on the host (docs/security.md). See
    // journal/containers-and-package.md.
    #[arg(long, value_name = "PATH", default_value = "/", value_parser = root::parse_path)]
    pub subdir: PathBuf,
    /// Refuse every change
    // Keeps a job from writing through this mount; the gain was not measured. No reason for the default is
    // recorded. Turn it on for a mount that only serves a data set. It does not stop root on the host. No
    // journal entry covers it; see docs/security.md.
    #[arg(long)]
    pub read_only: bool,
    /// Mount with the type fuseblk.catena where that is possible, which takes a loop device. Otherwise
    /// `syncfs` and `sync` do not reach the mount, so it buffers no writes [default: true]
    #[arg(long, env = "CATENA_SYNCFS", value_name = "BOOL")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub syncfs: Option<bool>,
    /// Buffer writes even if `syncfs` and `sync` do not reach the mount. Those calls then succeed and save nothing
    // Spares each write on such a mount the wait for the drives and for meta. Off because a host that dies after `sync`
    // would lose writes that the call had confirmed. Turn it on if the host's programs rely only on `fsync` and
    // `close`. See journal/one-kind-of-mount.md.
    #[arg(long)]
    pub buffer_without_syncfs: bool,
    /// Learn of `syncfs` through the loop device, as before Linux 6.18, and buffer writes. For testing
    // Lets a new kernel test what older ones use; it gains nothing. Off because from Linux 6.16 on, only one call of
    // `syncfs` would report the death of all the mount's processes. Set it only in tests. See
    // journal/syncfs-through-the-loop-device.md.
    #[arg(long, env = "CATENA_SYNC_BLOCK", hide = true)]
    pub sync_block: bool,
    /// Memory for the reads and writes that are being served; further callers wait
    #[arg(long, value_name = "MIB", default_value_t = 384, value_parser = clap::value_parser!(u32).range(i64::from(memory::MIN_MIB)..))]
    pub call_memory_mib: u32,
    /// Memory for copies of the pages of writable mappings, which let two hosts store to different bytes of one page
    #[arg(long, value_name = "MIB", default_value_t = 256)]
    pub mapping_copies_mib: u32,
    /// Has no effect. A running mount that was started with it passes it on when it is upgraded
    #[arg(long, hide = true)]
    pub allow_split_calls: bool,
    /// Have the kernel split reads and writes into requests of this size, as kernels before Linux 6.13 do at 1024.
    /// For testing
    // Shows how an older kernel behaves; no gain in speed was found. At 1024, mixed training reads gave 5.70
    // to 6.04 GiB/s against 5.77 to 6.59 without it (three runs, 32 cores; journal/host-cache.md). Off
    // because joining split calls takes time (journal/split-calls.md). Set it only in tests.
    #[arg(long, value_name = "KIB", value_parser = clap::value_parser!(u32).range(128..))]
    pub max_request_kib: Option<u32>,
    /// Keep the ID of the serving process in this file. It changes with each restart and `catena remount`
    // Lets another program find the serving process; the gain was not measured. No reason for the default is
    // recorded. Set it if a script must signal that process, as the lab does. No journal entry or document
    // covers it.
    #[arg(long, value_name = "FILE", env = "CATENA_MOUNT_PID_FILE")]
    pub pid_file: Option<PathBuf>,
    /// The client library's options
    #[command(flatten)]
    pub client: catena_client::Config,
    /// Where to serve metrics
    #[command(flatten)]
    pub monitor: catena_monitor::Config,
}

/// Mounts, calls `on_ready`, and serves until the file system is unmounted or a signal arrives. Buffered writes are
/// flushed before it returns. `settings` is the text of the configuration file.
///
/// `on_ready` is told whether this process replaces a supervisor that was killed.
///
/// This runs the calling program again, with the same arguments, and that process must call this function too.
pub fn run(config: Config, settings: &str, on_ready: impl FnOnce(bool)) -> anyhow::Result<()> {
    if let Ok(connection) = std::env::var(GUARD_VARIABLE) {
        return guard::run(&connection);
    }
    if let Ok(orders) = std::env::var(syncs::ERRAND_VARIABLE) {
        return syncs::run_errand(&orders);
    }
    if !privileges::names_snapshot(&config.subdir) {
        check_privileges()?;
    }
    match std::env::var(ROLE_VARIABLE) {
        Ok(role) => serving::run(config, settings.into(), &role),
        Err(_) if std::env::var_os(STAGE_VARIABLE).is_some() => supervisor::succeed(|| on_ready(true)),
        Err(_) => {
            if config.allow_split_calls {
                tracing::warn!(
                    "`allow-split-calls` has no effect, because the mount joins split calls; remove it from /etc/fstab and catena.toml"
                );
            }
            let syncs = match config.syncfs {
                Some(false) => SyncPath::None,
                _ if config.sync_block => SyncPath::Block,
                _ => SyncPath::of_this_kernel(),
            };
            supervisor::run(&config.mount_point, config.pid_file, syncs, settings, || on_ready(false))
        }
    }
}

fn request_bytes(max_request_kib: Option<u32>) -> usize {
    max_request_kib.map_or(usize::MAX, |kib| (kib as usize) << 10)
}

/// In a process that replaces one that has died: the text to use in place of the configuration file's.
pub fn inherited_settings() -> Option<String> {
    std::env::var(SETTINGS_VARIABLE).ok()
}

/// In a serving process, gives the error that ends it to the supervisor, which reports it. Returns whether it did.
pub fn report_to_supervisor(error: impl std::fmt::Display) -> bool {
    let report = Report::Failed { reason: format!("{error:#}").trim().into() };
    std::env::var_os(ROLE_VARIABLE).is_some()
        && Channel::on_standard_input().and_then(|channel| channel.send(&report, &[])).is_ok()
}
