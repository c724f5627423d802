//! The storage server: one process, with one target for each drive.
//!
//! The protocol is all in `catena-chain`. This crate feeds its replicas events and performs their actions.
//!
//! ```text
//!  clients ─────▶ requests ──┐                        ┌─▶ the drive
//!  servers ─────▶ peers ─────┼─▶ one replica, in a ───┼─▶ forward ──▶ the next member
//!  manager ◀────▶ heartbeat ─┘   ReplicaHandle        └─▶ the thread that waits for the answer
//! ```
//!
//! A read stays on its lane's thread from the request to the last byte, and so does a small write. A large write is
//! forwarded and staged by thread pools (`replica/write.rs`). A hung drive takes out only its own target: the heartbeat
//! takes no lock that a drive can block, and each drive may hold only a share of the lanes' threads (`admission`).

mod admission;
mod bays;
mod budget;
mod congestion;
mod heartbeat;
mod link_permits;
mod link_queue;
mod metrics;
mod promises;
mod replica;
mod requests;
mod retransmissions;
mod server;
mod target;

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
pub use catena_chunks::FORMAT as DRIVE_FORMAT;
use catena_monitor::Identity;
use catena_types::default_cache_mib;
use catena_types::heartbeat::MAX_NAME_BYTES;
use catena_wire::{Credentials, Endpoint, Listener, spawn_at_default_priority};
pub use replica::peer_data::{PeerAck, PeerBytes, PeerData};
pub use replica::peers::ChainService;

use crate::server::Server;

/// The threads beyond those that drives may hold are left to answer pings and to refuse requests.
const LANE_THREADS: usize = admission::THREADS + 256;

/// A storage server's settings, as given on the command line.
#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// The server's name in the cluster; keep it across restarts
    #[arg(long, value_parser = parse_name)]
    pub name: String,
    /// The failure domain, such as a rack; no two copies share one [default: the server's name]
    // Keeps the copies of a chunk in different racks; the gain over the default was not measured. Off until
    // the operator names the racks. Set it before the first start if servers share a rack or a power supply
    // (docs/install.md). See journal/placement-and-repair.md.
    #[arg(long, value_parser = parse_name)]
    pub domain: Option<String>,
    /// The address to listen on, at which other nodes must be able to reach this one
    #[arg(long, value_name = "IP:PORT")]
    pub listen: SocketAddr,
    /// This machine's addresses on further network interfaces, over which chunks are then spread too; give the
    /// networks in the same order on every server
    // With two interfaces of 400 Mbit/s, reads were 1.9 times as fast as with one, and checkpoints 1.5 to 1.8
    // times (three runs, data in memory, a busy machine). Off until the operator lists the addresses. Set it
    // on a server with several interfaces that are not bonded. See journal/several-interfaces.md.
    #[arg(long, value_delimiter = ',', value_name = "IP,...")]
    pub extra_ips: Vec<IpAddr>,
    /// Every manager's address
    #[arg(long, value_delimiter = ',', required = true, value_name = "IP:PORT,...")]
    pub managers: Vec<SocketAddr>,
    /// The server credentials, from `catena credentials create`
    #[arg(long, value_name = "FILE")]
    pub credentials: PathBuf,
    /// A directory on a drive of its own; repeat for each drive, in any order
    #[arg(long = "drive", required = true, value_name = "DIR")]
    pub drives: Vec<PathBuf>,
    /// Use at most this much of each drive [default: its whole file system]
    // Caps the space for a drive's chunks and index; the gain was not measured. No reason for the default is
    // recorded. Set it where drives share one, as in a lab (docs/lab.md). journal/hostile-writers.md says
    // what counts against it.
    #[arg(long, value_name = "GIB", value_parser = parse_gib)]
    pub drive_gib: Option<f64>,
    /// Allow a new drive in a directory on the system disk, which otherwise means that a drive is not mounted
    // Lets Catena run on a machine with one disk; the gain was not measured. Off because the mount point of a
    // missing drive looks like a new drive, and would be formatted. Turn it on only to try Catena out
    // (docs/operations.md). See journal/drive-lifecycle.md.
    #[arg(long)]
    pub allow_system_disk: bool,
    /// Do not set aside 24 MiB or more for each drive's log and index; a full file system then fails the drive
    // Saves 24 MiB on a fresh drive. Off because that reserve keeps a drive working on a full file system
    // (journal/drive-lifecycle.md). Leaving out preallocation on tmpfs gained no speed in two runs
    // (journal/large-writes.md). Turn it on only where many test drives share a disk, as in
    // `catena-test fleet`.
    #[arg(long)]
    pub no_preallocate: bool,
    /// Where each drive's commit watermark is saved; it must not be on a drive, and must last until the machine
    /// restarts
    #[arg(long, value_name = "DIR", default_value = "/run/catena-storage")]
    pub run_dir: PathBuf,
    /// Memory for writes in progress, for each drive
    #[arg(long, default_value_t = 192, value_name = "MIB", value_parser = clap::value_parser!(u32).range(32..))]
    pub write_memory_mib: u32,
    /// Large writes that may use the link at once, each way, while it is full and slow; fewer favours appends over checkpoints
    #[arg(long, default_value_t = 4, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub full_link_writes: u16,
    /// Memory for caching chunks, for all drives together [default: a quarter of the machine's, or of its control group's]
    #[arg(long, value_name = "MIB")]
    pub cache_mib: Option<u32>,
    /// Encrypt chunks on the network too; everything else always is
    // Keeps file data from anyone who can read or alter packets, for all of this server's peers; only the
    // cost was measured. Off because reads then took 1.10 to 1.13 CPU-s/GiB against 0.28 to 0.31 (both ends;
    // three runs of 16 readers, from memory over loopback, on a busy machine). Turn it on, on every server,
    // if the network is not trusted. See journal/connections.md.
    #[arg(long)]
    pub encrypt_bulk: bool,
    /// The TCP congestion control algorithm, such as dctcp [default: the machine's, but cubic in place of bbr]
    // Lets a site choose its own algorithm; the gain was not measured. Unset so as not to override the
    // machine's choice, except for BBR, which costs a third of the read rate. Set it if Catena needs another
    // algorithm than the machine's. See journal/lost-segments.md.
    #[arg(long, value_name = "NAME")]
    pub congestion_control: Option<catena_wire::CongestionControl>,
    /// Obey the files `fault` and `throttle` in each drive's directory, which make it fail or slow down; for tests only
    // Lets tests fail or slow a drive; the gain was not measured. Off because a stray file named `throttle`
    // could stall a production drive. The lab turns it on, and a production server never should. See
    // journal/media-errors.md.
    #[arg(long)]
    pub inject_faults: bool,
    /// The address that outgoing connections come from [default: the one it listens on]
    #[arg(long, value_name = "IP")]
    pub source_ip: Option<IpAddr>,
    #[command(flatten)]
    pub monitor: catena_monitor::Config,
}

impl Config {
    fn drive_options(&self) -> catena_chunks::Options {
        catena_chunks::Options {
            salvage: false,
            capacity_bytes: self.drive_gib.map(|gib| (gib * f64::from(1 << 30)) as u64),
            watermark_directory: Some(self.run_dir.clone()),
            inject_faults: self.inject_faults,
            preallocate: !self.no_preallocate,
            avoid_system_disk: !self.allow_system_disk,
            cache: catena_chunks::Cache::new(
                (self.cache_mib.unwrap_or_else(default_cache_mib) as usize) << 20,
            ),
        }
    }
}

/// The manager would refuse any other, and the server would run without ever joining.
fn parse_name(text: &str) -> anyhow::Result<String> {
    ensure!(!text.is_empty(), "it is empty");
    ensure!(text.len() <= MAX_NAME_BYTES, "it is longer than {MAX_NAME_BYTES} bytes");
    Ok(text.into())
}

fn parse_gib(text: &str) -> anyhow::Result<f64> {
    text.parse()
        .ok()
        .filter(|gib: &f64| gib.is_finite() && *gib > 0.0)
        .context("it must be a number above zero")
}

/// Serves until the process is killed, which is always safe. On SIGTERM it first leaves its chains, so that no call has
/// to wait for its lease to run out.
pub fn run(config: Config) -> anyhow::Result<()> {
    catena_wire::prioritise_connections();
    let listen = config.listen;
    ensure!(
        !listen.ip().is_unspecified(),
        "--listen {listen} is not an address that other nodes can reach; give one of this machine's own"
    );
    ensure!(
        !config.extra_ips.iter().any(IpAddr::is_unspecified),
        "--extra-ips must name addresses of this machine"
    );
    let endpoint = Endpoint::new(Credentials::load(&config.credentials)?)
        .with_source_ip(config.source_ip.or(Some(listen.ip())))
        .with_extra_ips(config.extra_ips.clone())
        .with_encrypt_bulk(config.encrypt_bulk)
        .with_congestion_control(config.congestion_control.clone());
    let listener = Listener::bind(&endpoint, listen)?;
    let server = Arc::new(Server::open(Config { listen: listener.address(), ..config }, endpoint)?);
    let (measured, credentials) = (server.clone(), server.endpoint.credentials.clone());
    let identity = Identity { role: "storage", credentials, etcd_certificate: None };
    server.config.monitor.serve(identity, move |encoder| metrics::measure(&measured, encoder))?;
    let _serving = listener
        .with_lanes(server.clone(), LANE_THREADS)?
        .serve::<replica::peers::ChainService>(server.clone())
        .context("cannot start serving")?;
    tracing::info!(%listen, "serving");
    spawn_at_default_priority("drive-recovery", {
        let server = server.clone();
        move || server.recover_drives()
    });
    catena_wire::raise_priority();
    let asking = server.clone();
    std::thread::Builder::new().name("promises".into()).spawn(move || promises::run(&asking))?;
    heartbeat::run(&server)
}
