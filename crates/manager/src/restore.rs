//! Rebuilds a lost chain table in a new store. The command listens at a manager's address, so that the
//! storage servers send it their heartbeats.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use catena_store::{Batch, Deposed, Leader, Location, Store};
use catena_wire::manager::{Manager, Request, Response};
use catena_wire::{Endpoint, Handler, Listener, Peer, Role};
use parking_lot::Mutex;

use crate::leadership::{CHAINS, FORMAT, decode, encode, stored_records};
use crate::planner::{Change, Record, TableRebuild};

/// Every running server sends a heartbeat within this long, even one that the backup does not list.
const QUIET: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(20);

/// The options of `catena restore table`.
#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// The store that the managers will use
    #[arg(long, value_name = "URL")]
    pub store: Location,
    /// The address of one manager, on this machine. Stop all the managers first
    #[arg(long, value_name = "IP:PORT")]
    pub listen: SocketAddr,
    /// Go on without these storage servers, or without their missing drives. If those have the only current copies of
    /// a chain, its last writes are lost
    // Lets a restore end although servers or drives are missing; the gain was not measured. Off because an
    // older copy can then replace the current one. Give it only for what is gone for good. See
    // journal/bugs/restored-table-seated-an-evicted-replica.md.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    pub without: Vec<String>,
    /// Erase the chain table that the store holds
    #[arg(long)]
    pub replace: bool,
}

/// Rebuilds the table from a backup's records and the servers' heartbeats. Returns the numbers of servers and
/// chains.
pub async fn run(
    config: &Config,
    endpoint: &Endpoint,
    format: u8,
    backup: &[Vec<u8>],
) -> Result<(usize, usize)> {
    ensure!(
        format == FORMAT,
        "the backup is in manager format {format}: restore it with the release that wrote it"
    );
    let rebuild = TableRebuild::new(decode(backup)?);
    let role = Store::open(&config.store, Some(config.listen.ip()))?.role("manager");
    ensure!(
        config.replace || role.load(CHAINS.as_bytes()).await.is_empty(),
        "the store holds a chain table. If the managers refuse it as an old copy, add --replace"
    );
    let (era, records) =
        collect_heartbeats(config, endpoint, rebuild).await?.into_records().map_err(|why| anyhow!(why))?;
    let leader = role.take(era.first_term()).await.context("stop every manager first")?;
    role.clear(&leader).await?;
    write(&leader, &records).await?;
    leader.resign().await;
    let count = |is_one: fn(&&Record) -> bool| records.iter().filter(is_one).count();
    Ok((
        count(|record| matches!(record, Record::Server(_))),
        count(|record| matches!(record, Record::Chain(_))),
    ))
}

async fn write(leader: &Leader, records: &[Record]) -> Result<(), Deposed> {
    for record in records {
        if let &Record::FormatLevel(level) = record {
            leader.use_format_level(level);
        }
    }
    let mut full = Batch::default();
    for record in records {
        let next = encode(&[Change { key: record.key(), record: Some(record.clone()) }]);
        if !full.has_room_for(next.len(), next.bytes()) {
            leader.commit(std::mem::take(&mut full)).await?;
        }
        full.append(next);
    }
    leader.commit(full).await
}

/// Reads the format and the records that a backup holds from a store, unless the store has no chain table.
pub async fn read_store(store: &Store) -> Option<(u8, Vec<Vec<u8>>)> {
    Some((FORMAT, stored_records(&store.role("manager")).await)).filter(|(_, records)| !records.is_empty())
}

async fn collect_heartbeats(
    config: &Config,
    endpoint: &Endpoint,
    rebuild: TableRebuild,
) -> Result<TableRebuild> {
    let service = Arc::new(RebuildService(Mutex::new((rebuild, Instant::now()))));
    let listener = Listener::bind(endpoint, config.listen)
        .with_context(|| format!("cannot listen on {}; stop the manager that is there", config.listen))?;
    let _server = listener.serve::<Manager>(service.clone())?;
    let skipped = BTreeSet::from_iter(config.without.iter().cloned());
    loop {
        tokio::time::sleep(QUIET / 10).await;
        let (rebuild, last_arrival) = &mut *service.0.lock();
        let missing = Vec::from_iter(rebuild.missing().difference(&skipped).cloned()).join(",");
        if missing.is_empty() && last_arrival.elapsed() >= QUIET {
            return Ok(std::mem::take(rebuild));
        }
        if last_arrival.elapsed() >= TIMEOUT {
            let emptied = Vec::from_iter(&rebuild.servers_without_their_chains() - &skipped).join(",");
            ensure!(
                emptied.is_empty(),
                "nothing was changed, since chains have moved from {emptied} to storage servers that were not heard. Start \
                 every server, including those added since the backup. If those are gone for good, add --without {missing}"
            );
            let drives = rebuild.missing_drives().into_iter().filter(|it| !skipped.contains(&it.server));
            let drives = Vec::from_iter(drives.map(|drive| drive.to_string())).join(", ");
            let lacking =
                if drives.is_empty() { drives } else { format!(" (some run, but lack a drive: {drives})") };
            bail!(
                "nothing was changed, since these storage servers were not heard: {missing}{lacking}. Start them with \
                 all their drives, and stop every manager. For any that is gone for good, add --without"
            );
        }
    }
}

/// The rebuild so far, and when a new server last reported.
struct RebuildService(Mutex<(TableRebuild, Instant)>);

impl Handler<Manager> for RebuildService {
    async fn call(self: Arc<Self>, peer: Peer, request: Request) -> Response {
        let (Request::Heartbeat(heartbeat), Role::Server) = (request, peer.role) else {
            return Response::NotLeader;
        };
        let (rebuild, last_arrival) = &mut *self.0.lock();
        if rebuild.hear(&heartbeat) {
            *last_arrival = Instant::now();
        }
        Response::RebuildingTable
    }
}
