//! A stand-in for a client. It fetches the chain table and drops it, checks in, and keeps a session with meta.
//!
//! A real client has a second connection to each meta server, for its calls.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_types::{ChainId, ChainVersion, ClientId, FormatLevel};
use catena_wire::chain_table::KnownMembers;
use catena_wire::manager::{self, Manager};
use catena_wire::meta::{self, Join, MOUNT_BIT, Meta, Poll, Reply, Serial};
use catena_wire::upgrade::{LevelFollower, Reporter};
use catena_wire::{Backoff, Endpoint, LeaderClient};
use tokio::task::JoinSet;
use tokio::time::sleep;

const TIMEOUT: Duration = Duration::from_secs(15);
const TABLE_INTERVAL: Duration = Duration::from_secs(1);
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(75), TABLE_INTERVAL);

/// Returns once `count` clients have the whole table and a session. They go on in the background.
pub async fn start(endpoint: Endpoint, managers: Vec<SocketAddr>, count: u32) {
    let clients = (0..count).map(|_| connect(endpoint.clone(), LeaderClient::new(&endpoint, &managers)));
    JoinSet::from_iter(clients).join_all().await;
}

async fn connect(endpoint: Endpoint, managers: LeaderClient<Manager>) {
    let metas = LeaderClient::<Meta>::new(&endpoint, &[]);
    tokio::spawn({
        let (managers, metas, level) =
            (managers.clone(), metas.clone(), LevelFollower::new(Reporter::Client));
        async move {
            tokio::join!(
                managers.check_in_for_ever(&managers),
                metas.check_in_for_ever(&managers),
                level.report_for_ever(&managers)
            )
        }
    });
    let mut table = Table::default();
    table.catch_up(&managers).await;
    while metas.addresses().is_empty() {
        match ask(&managers, &manager::Request::Metas).await {
            manager::Response::Metas(listed) if !listed.is_empty() => {
                metas.set_addresses(&Vec::from_iter(listed.iter().map(|meta| meta.address)))
            }
            _ => sleep(TABLE_INTERVAL).await,
        }
    }
    tokio::spawn(async move {
        loop {
            sleep(TABLE_INTERVAL.mul_f64(rand::random_range(0.8..1.3))).await;
            table.catch_up(&managers).await;
        }
    });
    let client = ClientId(MOUNT_BIT | rand::random::<u64>() >> 8);
    let mut join_serial = join(&metas, client, None).await;
    tokio::spawn(async move {
        loop {
            let poll =
                meta::Request::Poll(Poll { client, join_serial, received: Serial(0), ..Default::default() });
            if let Ok(Err(meta::Error::Rejoin { floor })) =
                metas.call(&poll, TIMEOUT, Instant::now() + TIMEOUT).await
            {
                join_serial = join(&metas, client, Some(floor)).await;
            }
        }
    });
}

async fn join(metas: &LeaderClient<Meta>, client: ClientId, mut floor: Option<Serial>) -> Serial {
    loop {
        let (claims, appends, predecessors) = Default::default();
        let join = Join {
            client,
            floor,
            claims,
            appends,
            is_last_page: true,
            predecessors,
            newest_level: FormatLevel::NEWEST,
        };
        match metas.call(&meta::Request::Join(join), TIMEOUT, Instant::now() + TIMEOUT).await {
            Ok(Ok(Reply::Joined(joined))) => return joined.join_serial,
            Ok(Err(meta::Error::Rejoin { floor: later })) => floor = Some(later),
            _ => sleep(TABLE_INTERVAL).await,
        }
    }
}

/// How far a client has followed the chain table.
#[derive(Default)]
struct Table {
    revision: u64,
    known: KnownMembers,
}

impl Table {
    async fn catch_up(&mut self, managers: &LeaderClient<Manager>) {
        loop {
            let request = manager::Request::Table { since: self.revision, known: Some(self.known) };
            let manager::Response::Table(page) = ask(managers, &request).await else {
                panic!("the manager gave no page")
            };
            self.known = page.numbered.and_then(|it| it.chains.known_members()).unwrap_or(self.known);
            self.revision = page.revision;
            if !page.has_more {
                return;
            }
        }
    }
}

/// Returns once a call that is stuck on each of the chains has learnt of a version without the `dead` servers.
pub async fn await_evictions(
    endpoint: Endpoint,
    managers: Vec<SocketAddr>,
    chains: Vec<(ChainId, ChainVersion)>,
    dead: Arc<[SocketAddr]>,
) {
    let call = |(id, mut version)| {
        let (managers, dead) = (LeaderClient::new(&endpoint, &managers), dead.clone());
        async move {
            loop {
                if let manager::Response::Chains(newer) =
                    ask(&managers, &manager::Request::NewerChains(vec![(id, version)])).await
                    && let Some(chain) = newer.first().and_then(|it| it.unpack())
                {
                    if chain.members.iter().all(|member| !dead.contains(&member.address)) {
                        return;
                    }
                    version = chain.version;
                }
            }
        }
    };
    JoinSet::from_iter(chains.into_iter().map(call)).join_all().await;
}

async fn ask(managers: &LeaderClient<Manager>, request: &manager::Request) -> manager::Response {
    let mut backoff = BACKOFF;
    loop {
        match managers.round(request, TIMEOUT, Instant::now() + TIMEOUT).await {
            Ok(manager::Response::NotYet) | Err(_) => sleep(backoff.next_pause()).await,
            Ok(response) => return response,
        }
    }
}
