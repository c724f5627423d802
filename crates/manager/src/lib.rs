//! The configuration service: it owns the chains, grants storage servers their leases, and plans repair.
//!
//! Every decision is made in [`planner`], which does no I/O. The rest of the crate is the process around it:
//! `leadership` wins elections and commits the planner's batches, and `service` answers the network. `restore`
//! fills a new store when the old one is lost. `metrics` and `page` show what `status_poller` collects.

mod cached;
mod expiries;
mod heartbeat_inbox;
mod hot_files;
mod leadership;
mod metrics;
mod node_conditions;
mod page;
mod page_rate;
mod partitioned_hosts;
pub mod planner;
mod planner_queue;
mod published;
pub mod restore;
mod service;
mod status_poller;
#[cfg(test)]
mod tests;
mod unreachable;
mod volume_bytes;

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use catena_monitor::Identity;
use catena_store::{Location, Role, Store, resign_on_sigterm};
use catena_wire::manager::Manager;
use catena_wire::upgrade::{LevelFollower, Reporter};
use catena_wire::{Credentials, Endpoint, LeaderClient, Listener, check_in_with_metas};

use crate::leadership::Leadership;
pub use crate::leadership::{FORMAT, decode};
use crate::planner::Settings;
use crate::service::Service;

/// Give every manager of a cluster the same options, apart from its addresses.
#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// The cluster's server credentials
    #[arg(long, value_name = "FILE")]
    pub credentials: PathBuf,

    /// Where servers and clients reach this manager
    #[arg(long, value_name = "IP:PORT")]
    pub listen: SocketAddr,

    /// Where the chains are recorded: etcd's endpoints (http://a:2379,http://b:2379), or a directory for a
    /// manager that has no standbys
    #[arg(long, value_name = "URL")]
    pub store: Location,

    /// Where connections to etcd come from [default: the IP of --listen]
    #[arg(long, value_name = "IP")]
    pub source_ip: Option<IpAddr>,

    /// The copies of every chunk, each in a different failure domain
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=8))]
    pub copies: u8,

    /// A chain with fewer copies than this serves reads, but blocks writes
    /// [default: 2, or 1 with --copies 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=8))]
    pub min_copies: Option<u8>,

    /// A new cluster forms once this many storage servers are up [default: once no more are arriving]
    // Keeps a new cluster from creating its chains before this many servers are up; the gain was not
    // measured. No reason for the default is recorded. The lab sets it. So should you, if a new cluster's
    // servers start at different times. No journal entry or document covers it.
    #[arg(long, value_name = "N")]
    pub expect_servers: Option<usize>,

    /// How long to wait for a server that is down before its copies are rebuilt elsewhere
    #[arg(long, value_name = "SECONDS", default_value_t = Settings::default().rebuild_after.as_secs())]
    pub rebuild_after_seconds: u64,

    /// Where the status page is served. It has no password, and names the busiest files
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7080")]
    pub status_listen: SocketAddr,

    #[command(flatten)]
    pub monitor: catena_monitor::Config,
}

impl Config {
    fn settings(&self) -> anyhow::Result<Settings> {
        let defaults = Settings::default();
        let min_copies = self.min_copies.unwrap_or(defaults.min_copies.min(self.copies));
        ensure!(min_copies <= self.copies, "--min-copies cannot be more than --copies");
        Ok(Settings {
            copies: self.copies,
            min_copies,
            expect_servers: self.expect_servers,
            rebuild_after: Duration::from_secs(self.rebuild_after_seconds),
            ..defaults
        })
    }
}

/// Stands by or leads until the process is stopped. On SIGTERM a leader hands over to a standby.
pub fn run(config: Config) -> anyhow::Result<()> {
    // Heartbeats need the planner's lock, so no thread that holds the lock may be left waiting for a CPU.
    catena_wire::prioritise_connections();
    catena_wire::raise_priority();
    catena_wire::prioritise_session();
    let settings = config.settings()?;
    let endpoint = Endpoint::new(Credentials::load(&config.credentials)?);
    catena_wire::runtime().block_on(async {
        let store = Store::open(&config.store, config.source_ip.or(Some(config.listen.ip())))?;
        let listener = Listener::bind(&endpoint, config.listen)?;
        let as_user = endpoint.clone().with_source_ip(config.source_ip.or(Some(config.listen.ip())));
        let itself = LeaderClient::new(&as_user, &[listener.address()]);
        tokio::select! {
            outcome = serve(listener, store, settings, as_user.clone(), |service| serve_http(&config, &endpoint, service)) => outcome,
            never = check_in_with_metas(&as_user, &itself) => match never {},
        }
    })
}

/// Starts the status page and the metrics endpoint.
fn serve_http(config: &Config, endpoint: &Endpoint, service: Arc<Service>) -> std::io::Result<()> {
    let (leadership, latest) = (service.leadership.clone(), status_poller::start(service));
    page::serve(config.status_listen, endpoint, latest.clone())?;
    let (credentials, etcd_certificate) = (endpoint.credentials.clone(), config.store.certificate());
    config.monitor.serve(Identity { role: "manager", credentials, etcd_certificate }, move |encoder| {
        let status = latest.borrow().clone();
        metrics::measure(&leadership, status.as_deref(), encoder);
    })?;
    Ok(())
}

/// Runs the manager until SIGTERM, or until the future is dropped. It calls the leader from `endpoint`.
async fn serve(
    listener: Listener,
    store: Store,
    settings: Settings,
    endpoint: Endpoint,
    serve_http: impl FnOnce(Arc<Service>) -> std::io::Result<()>,
) -> anyhow::Result<()> {
    let leadership = Arc::new(Leadership::new(listener.address(), endpoint.credentials.cluster()));
    let role = store.role("manager");
    let service = Arc::new(Service::new(leadership.clone(), role.clone()));
    serve_http(service.clone())?;
    let _server = listener.keeping_clients_apart().serve::<Manager>(service)?;
    let lead = async {
        loop {
            leadership.hold_one_term(&role, &settings).await?;
        }
    };
    let follower = LevelFollower::new(Reporter::Manager(leadership.address));
    let leader = LeaderClient::new(&endpoint, &[]);
    tokio::select! {
        outcome = resign_on_sigterm(lead, || leadership.leader()) => outcome,
        too_old = follower.until_too_old() => Err(too_old.into()),
        never = follower.report_for_ever(&leader) => match never {},
        never = track_leader(&leadership, &role, &leader) => match never {},
    }
}

/// Keeps `leader` pointed at the leading manager. A manager is not told the others' addresses, but the store has it.
async fn track_leader(leadership: &Leadership, role: &Role, leader: &LeaderClient<Manager>) -> Infallible {
    loop {
        let other = role.leader_address().filter(|_| leadership.leader().is_none());
        let address = other.and_then(|address| address.parse().ok());
        leader.set_addresses(&[address.unwrap_or(leadership.address)]);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
