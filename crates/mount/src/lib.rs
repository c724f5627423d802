//! `catena mount`: the client library behind the kernel's FUSE interface.
//!
//! ```text
//! /dev/fuse ─▶ workers ─▶ memory ─▶ adapter ─▶ catena-client
//! ```
//!
//! The thread that receives a request serves it and replies; nothing is handed over. `workers` keeps one
//! ready however many are blocked, `memory` bounds what they hold, `calls` lets signals reach them, and
//! `adapter` translates. The kernel caches nothing but mapped pages: all other caching is the client's,
//! under leases. What users may rely on is in `docs/semantics.md`.

mod adapter;
mod calls;
mod fuse;
#[cfg(fuzzing)]
pub mod fuzzing;
mod kernel;
mod memory;
mod metrics;
mod root;
mod spin;
mod workers;

use std::path::PathBuf;
use std::sync::{Arc, mpsc};

use anyhow::Context;
use catena_client::Client;
use catena_monitor::Identity;
use catena_types::Buffer;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::adapter::Adapter;
use crate::calls::Calls;
use crate::fuse::MountPoint;
pub use crate::fuse::{check_device, wanted_pages};
use crate::memory::Memory;
use crate::root::Root;
use crate::workers::Workers;

/// Mount the file system, and serve it until it is unmounted or this process gets SIGTERM.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Config {
    /// The directory to mount on
    pub mount_point: PathBuf,
    /// Mount only this directory of the file system
    #[arg(long, value_name = "PATH", default_value = "/", value_parser = root::parse_path)]
    pub subdir: PathBuf,
    /// Refuse every change
    #[arg(long)]
    pub read_only: bool,
    /// Memory for the reads and writes that are being served; further callers wait
    #[arg(long, value_name = "MIB", default_value_t = 384, value_parser = clap::value_parser!(u32).range(i64::from(memory::MIN_MIB)..))]
    pub call_memory_mib: u32,
    /// Memory for copies of the pages of writable mappings, which let two hosts store to different bytes of one page
    #[arg(long, value_name = "MIB", default_value_t = 256)]
    pub mapping_copies_mib: u32,
    /// Have the kernel split reads and writes into requests of this size, as kernels before Linux 6.13 do at 1024.
    /// Longer calls are then not atomic. For testing
    #[arg(long, value_name = "KIB", value_parser = clap::value_parser!(u32).range(128..))]
    pub max_request_kib: Option<u32>,
    /// The client library's options
    #[command(flatten)]
    pub client: catena_client::Config,
    /// Where to serve metrics
    #[command(flatten)]
    pub monitor: catena_monitor::Config,
}

/// Why serving ends.
enum StopReason {
    Signal,
    Unmounted,
    Failed(std::io::Error),
}

/// Mounts, calls `on_ready`, and serves until the file system is unmounted or a signal arrives. Buffered writes are
/// flushed before it returns.
pub fn run(config: Config, on_ready: impl FnOnce()) -> anyhow::Result<()> {
    catena_wire::prioritise_connections();
    let mount_point = MountPoint::prepare(&config.mount_point)?;
    let call_bytes = (config.call_memory_mib as usize) << 20;
    let zero_copy_bytes = config.client.write_behind_mib.saturating_mul(1 << 20);
    Buffer::limit_pool(call_bytes.saturating_add(zero_copy_bytes));
    let client = Client::connect(catena_client::Config { is_mount: true, ..config.client })
        .context("cannot reach the cluster")?;
    let root = Root::find(&client, &config.subdir, &catena_recovery::RecoveryTable::default())?;
    let calls = Arc::new(Calls::default());
    let identity = Identity { role: "mount", credentials: client.credentials(), etcd_certificate: None };
    let measured = (calls.clone(), client.clone());
    config.monitor.serve(identity, move |encoder| metrics::measure(&measured.0, &measured.1, encoder))?;
    let (end, reasons) = mpsc::sync_channel(1);
    end_on_signal(end.clone())?;

    let request_bytes = config.max_request_kib.map_or(usize::MAX, |kib| (kib as usize) << 10);
    let (device, mounted) =
        mount_point.mount(config.read_only || client.scope().is_read_only(), request_bytes)?;
    let device = Arc::new(device);
    let copy_bytes = (config.mapping_copies_mib as usize) << 20;
    let (read_ahead, table) = (mounted.read_ahead_setting(), catena_recovery::RecoveryTable::default());
    let adapter = Adapter::new(client.clone(), device.clone(), read_ahead, copy_bytes, &table)?;
    adapter.set_root(root.inode);
    let workers = Workers::start(device, adapter, Memory::new(call_bytes, zero_copy_bytes), calls, end)?;
    tracing::info!("mounted on {}", config.mount_point.display());
    on_ready();

    let reason = reasons.recv()?;
    match reason {
        StopReason::Unmounted => mounted.forget(),
        StopReason::Signal | StopReason::Failed(_) => drop(mounted),
    }
    workers.stop();
    client.shutdown().context("unmounted, but some writes that were never synced are lost")?;
    tracing::info!("unmounted {}", config.mount_point.display());
    match reason {
        StopReason::Failed(error) => Err(error).context("cannot read from /dev/fuse"),
        StopReason::Signal | StopReason::Unmounted => Ok(()),
    }
}

/// The first signal unmounts and flushes, which waits for the cluster. A second signal exits at once.
fn end_on_signal(end: mpsc::SyncSender<StopReason>) -> std::io::Result<()> {
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGHUP])?;
    let watch = move || {
        let mut signals = signals.forever();
        signals.next();
        let _ = end.try_send(StopReason::Signal);
        if let Some(signal) = signals.next() {
            tracing::error!("stopping at once; writes that were never synced may be lost");
            std::process::exit(128 + signal);
        }
    };
    std::thread::Builder::new().name("signals".into()).spawn(watch).map(drop)
}
