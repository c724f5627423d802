//! The meta service: names, sizes, layouts, client leases, and the collection of chunks.
//!
//! One process leads each volume and holds all of it in memory; its standbys follow its log.
//!
//! - `tree` is the durable state, and `log` its form in the store.
//! - `volume` makes every decision, and does no I/O. The protocol is described in [`catena_wire::meta`].
//! - `leadership` follows the log as a standby and runs for election; `term` drives a volume with the store,
//!   the clock and the network.
//! - `lineage` and `witnesses` make sure that the store is the volume's own and up to date, and `restore` fills a new
//!   one from a backup.
//! - `check` verifies a running cluster's metadata and chunks, for `catena fsck`.
//! - `worker` and `collector` carry out the volume's decisions on the chains.
//! - `relay` passes on the writes of hosts that cannot reach the chains.

mod abandoned_files;
mod chain_reports;
#[allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it is never simulated")]
pub mod check;
mod collection_failures;
mod collector;
mod drive_witnesses;
mod encoded_pages;
mod inbox;
mod leadership;
mod lineage;
mod log;
mod metrics;
mod relay;
#[allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it is never simulated")]
pub mod restore;
mod rollbacks;
mod room_claims;
mod stalled_commits;
mod term;
mod tree;
mod volume;
mod witnesses;
mod work;
mod worker;

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::ensure;
use catena_chunk_client::ChunkClient;
use catena_monitor::Identity;
use catena_store::{Location, Role, Store, resign_on_sigterm};
use catena_wire::meta::{Meta, VolumeId};
use catena_wire::upgrade::Reporter;
use catena_wire::{Credentials, Endpoint, Listener};

pub use crate::leadership::Leadership;
pub use crate::log::FORMAT;
pub use crate::volume::Settings;

/// A volume's state machine and log, without any I/O, for the simulator and the fuzzer.
pub mod decisions {
    pub use crate::log::Reader;
    pub use crate::tree::Change;
    pub use crate::volume::{GarbageCursor, Job, JobError, Output, Ticket, Time, Volume, Work};
}

/// A meta server. Run two or more for each volume, on the same etcd cluster: one leads, and the others stand
/// by.
#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// The cluster's server credentials
    #[arg(long, value_name = "FILE")]
    pub credentials: PathBuf,

    /// Where clients reach this server
    #[arg(long, value_name = "IP:PORT")]
    pub listen: SocketAddr,

    /// The addresses of all the managers
    #[arg(long, value_name = "IP:PORT,...", value_delimiter = ',', required = true)]
    pub managers: Vec<SocketAddr>,

    /// Where the volume is recorded: etcd's endpoints (http://a:2379,http://b:2379), or a directory for a
    /// server that has no standbys
    #[arg(long, value_name = "URL")]
    pub store: Location,

    /// Where outgoing connections come from [default: the IP of --listen]
    #[arg(long, value_name = "IP")]
    pub source_ip: Option<IpAddr>,

    /// The volume to serve. Volume 0 holds the root; others appear where they are grafted
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub volume: u16,

    /// Creates are refused once the volume has this many files. Each takes about 360 bytes of memory
    #[arg(long, value_name = "N", default_value_t = Settings::default().max_inodes)]
    pub max_files: u64,

    /// etcd's --quota-backend-bytes, in MiB. Names and attributes are limited to a fifth of it, so that etcd
    /// never fills up
    #[arg(long, value_name = "MIB", default_value_t = (Settings::default().store_bytes >> 20) as u32)]
    pub store_mib: u32,

    /// For tests only: release changes without the witnesses that have not answered for half a second
    // Lets a test freeze every storage server, to hold a write in flight while meta goes on. Off because an old copy of
    // the store can then be served. Never turn it on elsewhere. See journal/named-witnesses.md.
    #[arg(long, hide = true)]
    pub unsafe_skip_silent_witnesses: bool,

    #[command(flatten)]
    pub monitor: catena_monitor::Config,
}

/// Stands by or leads until the process is stopped. On SIGTERM a leader hands over to a standby.
#[allow(clippy::disallowed_methods, reason = "it is never simulated")]
pub fn run(config: Config) -> anyhow::Result<()> {
    ensure!(!config.listen.ip().is_unspecified(), "--listen needs an address that clients can reach");
    let source_ip = config.source_ip.or(Some(config.listen.ip()));
    let endpoint = Endpoint::new(Credentials::load(&config.credentials)?).with_source_ip(source_ip);
    let settings = Settings {
        volume: VolumeId(config.volume),
        max_inodes: config.max_files,
        store_bytes: u64::from(config.store_mib) << 20,
        ..Settings::default()
    };
    catena_wire::runtime().block_on(async {
        let store = Store::open(&config.store, source_ip)?;
        let listener = Listener::bind(&endpoint, config.listen)?;
        let reporter = Reporter::Meta(listener.address(), config.volume.into());
        let chunks = ChunkClient::reporting_as(reporter, &endpoint, &config.managers);
        let (credentials, role) = (endpoint.credentials.clone(), role(&store, settings.volume));
        let leadership =
            Arc::new(Leadership::new(listener.address(), credentials.clone(), role, chunks, settings));
        if config.unsafe_skip_silent_witnesses {
            tracing::warn!("silent witnesses are skipped, so an old copy of the store can be served; this is for tests only");
            leadership.absences.skips_silent.store(true, Ordering::Relaxed);
        }
        let measured = leadership.clone();
        let identity = Identity { role: "meta", credentials, etcd_certificate: config.store.certificate() };
        config.monitor.serve(identity, move |encoder| measured.measure(encoder))?;
        serve(listener, leadership).await
    })
}

async fn serve(listener: Listener, leadership: Arc<Leadership>) -> anyhow::Result<()> {
    let _server = listener.serve::<Meta>(leadership.clone())?;
    tokio::select! {
        outcome = resign_on_sigterm(leadership.run(), || leadership.leader()) => outcome,
        too_old = leadership.level_follower().until_too_old() => Err(too_old.into()),
    }
}

fn role(store: &Store, volume: VolumeId) -> Role {
    store.role(&format!("meta/{}", volume.0))
}

struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        (self.0)();
    }
}
