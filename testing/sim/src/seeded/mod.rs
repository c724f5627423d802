//! Simulates one cluster from start to end. A seed decides everything that happens.
//!
//! Servers, two managers, a store and some clients exchange messages on a simulated clock. The cluster forms,
//! goes through a *storm* of faults, and then runs without faults until it has recovered. A seed fails if:
//!
//! - at any step, the `Ledger` sees a write applied twice, two contents for a version, or a committed
//!   version missing from a member or an heir; or a member is evicted while it would still serve; or two
//!   managers lead at once;
//! - what the clients saw is not linearizable (`history`);
//! - a commit publishes a chunk that is not as its owner wrote it, or a losing copy is never collected (`owner`);
//! - an operation stalls over 3 s, in the seeds whose storm is the failure of just one node, or over 6 s if that
//!   failure is partial; or a part that stays faulty is not replaced, or a healthy one is (`partial`);
//! - the failure of just one node makes the managers trade places;
//! - after the storm, some chain is not fully replicated, some operation does not finish, or some copies differ.
//!
//! `outages` adds seeds in which several drives of a chain lose data, and `aftermaths` seeds in which a fault outlasts
//! such an outage. In those of `corruption`, a chain is rebuilt from a member that has a bad block. In those of
//! `rollbacks`, chains resume from copies that lack acknowledged writes. In those of `promises`, they serve without the managers.

mod aftermaths;
mod audit;
mod campaign;
mod check_ins;
mod client;
mod corruption;
mod coverage;
mod dice;
mod faults;
mod history;
mod manager;
mod meta;
mod outages;
mod owner;
mod partial;
mod promises;
mod rollbacks;
mod routes;
mod scenario;
mod sender;
mod server;
mod world;

use std::hash::{Hash, Hasher};
use std::time::Duration;

use catena_chain::Event;
use catena_types::ChainId;
use twox_hash::XxHash3_64;

pub use self::aftermaths::FIRST_AFTERMATH_SEED;
use self::audit::Destruction;
pub use self::campaign::{Campaign, campaign, current_seed};
use self::client::{Client, File};
pub use self::corruption::FIRST_CORRUPTION_SEED;
pub use self::coverage::{Coverage, Path};
use self::faults::Cure;
use self::manager::{Manager, Store, StoreRequest};
pub use self::outages::FIRST_OUTAGE_SEED;
use self::outages::{Outage, OutageStep};
use self::owner::Owner;
pub use self::promises::FIRST_PROMISE_SEED;
pub use self::rollbacks::{FIRST_ROLLBACK_SEED, FIRST_SETTLING_SEED};
use self::server::Server;
use self::world::{Happening, MANAGERS, Node, Packet, Timer, World};

const AUDIT_INTERVAL: Duration = Duration::from_millis(250);
const AMBUSH_WITHIN: Duration = Duration::from_millis(250);

/// The manager keeps a part that has failed repeatedly out of its chains for up to about a minute.
const RECOVERY_LIMIT: Duration = Duration::from_secs(90);

#[derive(Clone, Debug)]
/// The result of a seed that passed.
pub struct Report {
    /// A digest of everything that happened, and when.
    pub trace_hash: u64,
    pub events: u64,
    pub simulated: Duration,
    /// From the end of the storm until all was well.
    pub recovery: Duration,
    /// The longest operation, in a run with only one fault.
    pub stall: Duration,
    pub coverage: Coverage,
}

/// An error says which promise was broken. With `is_traced`, every event is printed.
pub fn run(seed: u64, is_traced: bool) -> Result<Report, String> {
    let mut cluster = Cluster::new(World::new(seed, is_traced));
    let (mut digest, mut events) = (XxHash3_64::new(), 0);
    while !cluster.has_recovered {
        let happening = cluster.world.advance();
        record(&mut digest, cluster.world.now, &happening);
        cluster.world.trace(format_args!("{happening:?}"));
        cluster.handle(happening).map_err(|error| format!("at {:?}, {error}", cluster.world.now))?;
        events += 1;
    }
    cluster.files.iter().try_for_each(|file| file.history.check())?;
    let stall = cluster.check_stalls()?;
    let (simulated, coverage) = (cluster.world.now, cluster.world.coverage);
    Ok(Report {
        trace_hash: digest.finish(),
        events,
        simulated,
        recovery: simulated - cluster.storm_end,
        stall,
        coverage,
    })
}

fn record(digest: &mut XxHash3_64, now: Duration, happening: &Happening) {
    now.hash(digest);
    match happening {
        Happening::Arrival { to, packet, .. } => match &**packet {
            Packet::Peer(envelope, _) => envelope.hash(digest),
            Packet::Reply(ticket, reply) => (ticket, reply).hash(digest),
            _ => to.hash(digest),
        },
        Happening::Timer { node, timer, .. } => (node, timer).hash(digest),
        Happening::Fault { .. } | Happening::Cure(_) | Happening::Audit => {}
    }
}

struct Cluster {
    world: World,
    store: Store,
    managers: Vec<Manager>,
    servers: Vec<Server>,
    /// Empty until the cluster has formed.
    clients: Vec<Client>,
    /// Its number follows the clients'.
    owner: Option<Owner>,
    files: Vec<File>,
    destruction: Destruction,
    /// One server can still go for good, and leave enough for every chain to be fully replicated.
    has_spare_server: bool,
    /// The drives, by server and bay, that stay full or hung until every chain serves reads.
    afflicted: Vec<(usize, usize)>,
    storm_end: Duration,
    has_recovered: bool,
}

impl Cluster {
    fn new(mut world: World) -> Self {
        world.trace(format_args!("{:?}", world.scenario));
        let scenario = world.scenario.clone();
        let mut cluster = Self {
            store: Store::default(),
            managers: (0..MANAGERS).map(Manager::new).collect(),
            servers: (0..scenario.servers).map(|index| Server::new(&mut world, index)).collect(),
            clients: Vec::new(),
            owner: None,
            files: Vec::new(),
            destruction: Destruction::default(),
            has_spare_server: scenario.servers > usize::from(scenario.settings.copies),
            afflicted: Vec::new(),
            storm_end: Duration::ZERO,
            has_recovered: false,
            world,
        };
        let servers = (0..scenario.servers - usize::from(scenario.has_latecomer)).map(Node::Server);
        for node in servers.chain((0..MANAGERS).map(Node::Manager)).chain([Node::Store]) {
            cluster.cure(Cure::Start(node));
        }
        cluster.world.schedule(AUDIT_INTERVAL, Happening::Audit);
        cluster
    }

    fn handle(&mut self, happening: Happening) -> Result<(), String> {
        match happening {
            Happening::Arrival { from, to, packet } => self.deliver(from, to, *packet)?,
            Happening::Timer { node, timer, .. } => self.ring(node, timer)?,
            Happening::Fault { is_ambush } => self.strike(is_ambush),
            Happening::Cure(cure) => self.cure(cure),
            Happening::Audit => self.audit()?,
        }
        self.afflict();
        while let Some(chain) = self.servers.iter_mut().find_map(|server| server.changed.pop()) {
            self.write_off_late_commits(chain);
            self.check_durability(chain)?;
            self.check_evicted_members(chain)?;
        }
        Ok(())
    }

    fn deliver(&mut self, from: Node, to: Node, packet: Packet) -> Result<(), String> {
        if let Packet::Request(target, chain, Event::Read { .. }) = packet {
            let is_evicted = self.is_unknowingly_evicted(target, chain);
            self.world.coverage.add(Path::ReadAtEvicted, is_evicted);
        }
        match (to, packet) {
            (Node::Store, Packet::StoreRequest(boot, request)) => self.serve_store(from, boot, request),
            (Node::Store, other) => unreachable!("the store is never sent {other:?}"),
            (Node::Server(server), packet) => self.servers[server].on_packet(&mut self.world, from, packet),
            (Node::Client(client), packet) => match &mut self.owner {
                Some(owner) if client == self.clients.len() => owner.on_packet(&mut self.world, packet),
                _ => self.clients[client].on_packet(&mut self.world, &mut self.files, packet),
            },
            (Node::Manager(manager), packet) => {
                self.managers[manager].on_packet(&mut self.world, from, packet);
                let leaders = self.managers.iter_mut().filter_map(|manager| manager.leading(&self.world));
                if leaders.count() > 1 { Err("two managers lead at once".to_owned()) } else { Ok(()) }
            }
        }
    }

    fn ring(&mut self, node: Node, timer: Timer) -> Result<(), String> {
        match node {
            Node::Store => {}
            Node::Manager(manager) => self.managers[manager].tick(&mut self.world),
            Node::Server(server) => self.servers[server].on_timer(&mut self.world, timer)?,
            Node::Client(client) => match &mut self.owner {
                Some(owner) if client == self.clients.len() => owner.on_timer(&mut self.world, timer)?,
                _ => self.clients[client].on_timer(&mut self.world, &mut self.files, timer),
            },
        }
        Ok(())
    }

    fn serve_store(&mut self, from: Node, boot: u64, request: StoreRequest) -> Result<(), String> {
        let (answer, replaced) = self.store.answer(&mut self.world, request);
        self.world.send(Node::Store, from, Packet::StoreAnswer(boot, answer));
        for (key, before) in replaced {
            if self.audit_change(key, before)? && self.world.dice.percent(self.world.scenario.ambush_percent)
            {
                let after = self.world.dice.up_to(AMBUSH_WITHIN);
                self.world.schedule(after, Happening::Fault { is_ambush: true });
            }
        }
        Ok(())
    }

    /// Moves the run from one phase to the next.
    fn audit(&mut self) -> Result<(), String> {
        self.world.schedule(AUDIT_INTERVAL, Happening::Audit);
        self.repair_blocks();
        self.check_rollbacks()?;
        let obstacle = match self.chains().count() {
            0 => Some("the first chains".to_owned()),
            _ if self.is_too_early_for_cold_chunk() => return Ok(()),
            chains if self.files.is_empty() => {
                self.begin_storm(chains);
                return self.store_cold_chunk();
            }
            _ if self.world.is_stormy => return self.check_lasting_fault(),
            _ => {
                match self.world.scenario.outage {
                    Some(Outage::OlderCopies(copies)) => self.accept_data_loss(copies),
                    Some(_) => self.follow_the_status(),
                    None => self.trust_last_survivors(),
                }
                self.follow_aftermath()
                    .or_else(|| self.obstacle_to_recovery())
                    .or_else(|| self.unrepaired_block())
            }
        };
        self.has_recovered = obstacle.is_none();
        match obstacle.filter(|_| self.world.now > self.storm_end + RECOVERY_LIMIT) {
            Some(obstacle) => Err(format!("the cluster is stuck waiting for {obstacle}")),
            None => Ok(()),
        }
    }

    fn begin_storm(&mut self, chains: usize) {
        let world = &mut self.world;
        self.files =
            (0..world.scenario.files).map(|_| File::new(ChainId(world.dice.below(chains) as u32))).collect();
        self.clients = (0..world.scenario.clients).map(|index| Client::start(world, index)).collect();
        self.owner = world.scenario.has_owner.then(|| Owner::start(world, self.clients.len(), chains));
        let storm = world.scenario.storm;
        (world.is_stormy, self.storm_end) = (true, world.now + storm);
        let (first_fault, latecomer) = (Duration::from_secs(1), world.dice.up_to(storm / 2));
        if world.scenario.lasting.is_none() {
            world.schedule(latecomer, Happening::Cure(Cure::Start(Node::Server(self.servers.len() - 1))));
        }
        world.schedule(storm, Happening::Cure(Cure::Everything));
        if world.scenario.outage.is_some() {
            let after = first_fault + world.dice.up_to(storm / 2);
            world.schedule(after, Happening::Cure(Cure::Outage(OutageStep::Begin)));
        }
        match world.scenario.lasting {
            Some(lasting) => self.begin_lasting_fault(lasting),
            None => world.schedule(first_fault, Happening::Fault { is_ambush: false }),
        }
    }
}
