//! Time, machines and the network: all that the simulated processes share.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use catena_chain::{Envelope, Event, Message, Ticket};
use catena_types::heartbeat::Heartbeat;
use catena_types::{ChainId, Moment, Payload, TargetId, Version};
use catena_wire::manager::{Response, Table};
use catena_wire::{CheckIn, CheckInAck};

use super::aftermaths::FIRST_AFTERMATH_SEED;
use super::corruption::FIRST_CORRUPTION_SEED;
use super::coverage::Coverage;
use super::dice::Dice;
use super::faults::Cure;
use super::manager::{StoreAnswer, StoreRequest};
use super::outages::FIRST_OUTAGE_SEED;
use super::scenario::Scenario;
use crate::model::{Ledger, Place, Reply};

pub const MANAGERS: usize = 2;
const MAX_SERVERS: usize = 5;
const MAX_CLIENTS: usize = 5;
const MAX_NODES: usize = 1 + MANAGERS + MAX_SERVERS + MAX_CLIENTS;

/// Clocks run this much slow or fast, in thousandths: the manager allows two to differ by a twentieth.
const DRIFT: usize = 24;
const SLOW_KIND_LAG: Duration = Duration::from_millis(250);
/// What a bad link adds to a small message. It holds data back as long as a straggler.
const BAD_LINK_LAG: Duration = Duration::from_millis(150);
const MAX_STRAGGLE: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
/// The address of a simulated process.
pub enum Node {
    Store,
    Manager(usize),
    Server(usize),
    Client(usize),
}

impl Node {
    fn index(self) -> usize {
        match self {
            Self::Store => 0,
            Self::Manager(index) => 1 + index,
            Self::Server(index) => 1 + MANAGERS + index,
            Self::Client(index) => 1 + MANAGERS + MAX_SERVERS + index,
        }
    }

    pub fn server_at(address: SocketAddr) -> Self {
        Self::Server(address.port().into())
    }
}

pub fn address_of(server: usize) -> SocketAddr {
    SocketAddr::new(IpAddr::from([10, 0, 0, server as u8]), server as u16)
}

#[derive(Clone, Debug)]
/// A message on the simulated network.
pub enum Packet {
    Peer(Envelope, Payload),
    /// A client's [`Event::Read`] or [`Event::Write`].
    Request(TargetId, ChainId, Event),
    Reply(Ticket, Reply),
    /// The number matches an answer to its heartbeat, as a connection would.
    Heartbeat(u64, Heartbeat),
    HeartbeatAnswer(u64, Response),
    /// The moment is the sender's, and comes back with the acknowledgement.
    CheckIn(Moment, CheckIn),
    CheckInAck(Moment, CheckInAck),
    TableSince(u64),
    Table(Table),
    /// The number is the asker's boot.
    StoreRequest(u64, StoreRequest),
    StoreAnswer(u64, StoreAnswer),
}

#[derive(Clone, Copy, Debug, Hash)]
/// A timer that a simulated process has set for itself.
pub enum Timer {
    Tick,
    Land(TargetId, Place),
    Finish(TargetId, Place),
    /// For a client: this attempt has taken too long, or the pause after it is over.
    Wake(Ticket),
}

#[derive(Debug)]
/// An event in the simulator's queue.
pub enum Happening {
    Arrival { from: Node, to: Node, packet: Box<Packet> },
    Timer { node: Node, boot: u64, timer: Timer },
    Fault { is_ambush: bool },
    Cure(Cure),
    Audit,
}

#[derive(Clone, Copy, Default)]
/// One node's machine: whether it is up or paused, and how its clock is off.
pub struct Machine {
    /// Unique to each start of a process, and rising. Zero while it is down.
    pub boot: u64,
    pub paused_until: Duration,
    clock_offset: Duration,
    clock_thousandths: u32,
}

/// What the faults of the moment do to messages in one direction.
#[derive(Clone, Copy, Default)]
pub struct Link {
    pub cut_until: Duration,
    /// Messages wait until then, as they do in a TCP connection through a partition that heals.
    pub held_until: Duration,
}

/// The simulated clock, machines and network, with the queue of future events.
pub struct World {
    pub now: Duration,
    pub dice: Dice,
    pub scenario: Scenario,
    pub coverage: Coverage,
    pub ledger: Ledger,
    /// The versions that were read or acknowledged, and whether each was acknowledged.
    pub seen: BTreeMap<(ChainId, Version), bool>,
    /// The model volume's revision when each version was first acknowledged.
    pub acknowledged_at: BTreeMap<(ChainId, Version), u64>,
    /// Whether faults are on.
    pub is_stormy: bool,
    /// The only fault is one through which every replica must keep a lease.
    pub forbids_refusals: bool,
    /// For each server, whether its link loses so many packets that data hardly gets through.
    pub bad_links: [bool; MAX_SERVERS],
    /// Two servers that lose as many packets to each other, and none to the rest.
    pub bad_path: Option<[Node; 2]>,
    /// For each server whose link is full, the percentage of packets that its queue drops. Only probes are
    /// slowed by it.
    pub full_links: [Option<u32>; MAX_SERVERS],
    is_traced: bool,
    machines: [Machine; MAX_NODES],
    links: [[Link; MAX_NODES]; MAX_NODES],
    last_number: u64,
    /// By time, then by the order of scheduling, each with its place in `happenings`.
    agenda: BinaryHeap<Reverse<(Duration, u64, usize)>>,
    happenings: Vec<Option<Happening>>,
    vacant: Vec<usize>,
}

impl World {
    pub fn new(seed: u64, is_traced: bool) -> Self {
        let mut dice = Dice(Dice(seed).roll());
        Self {
            now: Duration::ZERO,
            scenario: if seed >= super::FIRST_PROMISE_SEED {
                Scenario::draw_with_promises(&mut dice)
            } else if seed < FIRST_OUTAGE_SEED {
                Scenario::draw(&mut dice)
            } else if seed < FIRST_AFTERMATH_SEED {
                Scenario::draw_outage(&mut dice)
            } else if seed < FIRST_CORRUPTION_SEED {
                Scenario::draw_aftermath(&mut dice)
            } else if seed < super::FIRST_ROLLBACK_SEED {
                Scenario::draw_corruption(&mut dice)
            } else {
                Scenario::draw_rollback(&mut dice, seed >= super::FIRST_SETTLING_SEED)
            },
            dice,
            coverage: Coverage::default(),
            ledger: Ledger::default(),
            seen: BTreeMap::new(),
            acknowledged_at: BTreeMap::new(),
            is_stormy: false,
            forbids_refusals: false,
            bad_links: Default::default(),
            bad_path: None,
            full_links: Default::default(),
            is_traced,
            machines: Default::default(),
            links: Default::default(),
            last_number: 0,
            agenda: BinaryHeap::new(),
            happenings: Vec::new(),
            vacant: Vec::new(),
        }
    }

    pub fn trace(&self, line: fmt::Arguments) {
        if self.is_traced {
            println!("{:10.6} {line}", self.now.as_secs_f64());
        }
    }

    /// Never zero, and never the same twice.
    pub fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub fn nodes(&self) -> Vec<Node> {
        let (servers, clients) =
            (0..self.scenario.servers, 0..self.scenario.clients + usize::from(self.scenario.has_owner));
        let processes = (0..MANAGERS).map(Node::Manager).chain(servers.map(Node::Server));
        processes.chain(clients.map(Node::Client)).chain([Node::Store]).collect()
    }

    pub fn machine(&mut self, node: Node) -> &mut Machine {
        &mut self.machines[node.index()]
    }

    pub fn link(&mut self, from: Node, to: Node) -> &mut Link {
        &mut self.links[from.index()][to.index()]
    }

    pub fn calm(&mut self) {
        self.is_stormy = false;
        self.links = Default::default();
        self.bad_links = Default::default();
        self.bad_path = None;
        self.full_links = Default::default();
    }

    pub fn has_bad_link(&self, node: Node) -> bool {
        matches!(node, Node::Server(server) if self.bad_links[server])
    }

    pub fn is_lossy(&self, from: Node, to: Node) -> bool {
        let is_on_path = |ends: [Node; 2]| ends == [from, to] || ends == [to, from];
        self.has_bad_link(from) || self.has_bad_link(to) || self.bad_path.is_some_and(is_on_path)
    }

    /// The percentage of packets that full links drop between two nodes. Nothing, if neither link is full.
    pub fn congestion(&self, from: Node, to: Node) -> Option<u32> {
        let at = |node| if let Node::Server(server) = node { self.full_links[server] } else { None };
        at(from).max(at(to))
    }

    /// Whether a message to `to` would be answered now.
    pub fn connects(&mut self, from: Node, to: Node) -> bool {
        let links = [*self.link(from, to), *self.link(to, from)];
        let Machine { boot, paused_until, .. } = *self.machine(to);
        boot != 0
            && links.iter().all(|link| link.cut_until.max(link.held_until).max(paused_until) <= self.now)
    }

    /// Starts a machine, with a clock that has nothing to do with its last one.
    pub fn boot(&mut self, node: Node) -> u64 {
        let any = self.dice.below(2 * DRIFT + 1);
        *self.machine(node) = Machine {
            boot: self.next_number(),
            paused_until: Duration::ZERO,
            clock_offset: self.dice.up_to(Duration::from_secs(1000)),
            clock_thousandths: (1000 - DRIFT + self.dice.pick(&[0, any, 2 * DRIFT])) as u32,
        };
        let first_tick = self.dice.up_to(catena_chain::TICK);
        self.set_timer(node, first_tick, Timer::Tick);
        self.machine(node).boot
    }

    pub fn clock(&self, node: Node) -> Moment {
        let machine = &self.machines[node.index()];
        let run_us = self.now.as_micros() as u64 * u64::from(machine.clock_thousandths) / 1000;
        Moment(machine.clock_offset + Duration::from_micros(run_us))
    }

    pub fn schedule(&mut self, after: Duration, happening: Happening) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.happenings.push(None);
            self.happenings.len() - 1
        });
        self.happenings[place] = Some(happening);
        let order = self.next_number();
        self.agenda.push(Reverse((self.now + after, order, place)));
    }

    pub fn set_timer(&mut self, node: Node, after: Duration, timer: Timer) {
        let boot = self.machine(node).boot;
        self.schedule(after, Happening::Timer { node, boot, timer });
    }

    pub fn send(&mut self, from: Node, to: Node, packet: Packet) {
        let link = *self.link(from, to);
        if self.now < link.cut_until || (self.is_stormy && self.dice.percent(self.scenario.loss_percent)) {
            return;
        }
        // A client's request is duplicated only by its own retries, or it could never be sure of a refusal.
        let may_repeat = self.is_stormy && !matches!(packet, Packet::Request(..));
        let duplicate =
            (may_repeat && self.dice.percent(self.scenario.duplicate_percent)).then(|| packet.clone());
        for packet in duplicate.into_iter().chain([packet]) {
            let mut delay = link.held_until.saturating_sub(self.now) + self.delay(&packet);
            if self.is_lossy(from, to) {
                let is_bulk = matches!(&packet, Packet::Peer(_, payload) if !payload.bytes().is_empty());
                delay += self.dice.up_to(if is_bulk { MAX_STRAGGLE } else { BAD_LINK_LAG });
            }
            self.schedule(delay, Happening::Arrival { from, to, packet: packet.into() });
        }
    }

    /// How long a client waits for an answer. A short timeout is a fault too: after the storm, no write could
    /// finish if every attempt timed out.
    pub fn timeout(&self) -> Duration {
        let is_impatient = self.is_stormy || self.scenario.has_one_fault;
        if is_impatient { self.scenario.client_timeout } else { Duration::from_secs(1) }
    }

    /// Usually up to `usual`; in a storm, sometimes far more.
    pub fn lag(&mut self, usual: Duration) -> Duration {
        if self.is_stormy { self.dice.lag(usual) } else { self.dice.up_to(usual) }
    }

    fn delay(&mut self, packet: &Packet) -> Duration {
        if self.is_stormy && self.dice.below(1000) < self.scenario.stragglers {
            return self.dice.up_to(MAX_STRAGGLE);
        }
        // An owner's write is most dangerous when it lands long after it was given up.
        if let Packet::Request(_, _, Event::Write { write, .. }) = packet
            && self.is_stormy
            && write.chunk.generation > 0
            && self.dice.percent(10)
        {
            return self.dice.up_to(MAX_STRAGGLE);
        }
        if let Packet::Peer(envelope, _) = packet
            && self.is_stormy
            && self.scenario.slow_kinds >> kind_of(&envelope.message) & 1 == 1
            && self.dice.percent(50)
        {
            return self.dice.up_to(SLOW_KIND_LAG);
        }
        self.lag(self.scenario.network_lag)
    }

    /// Moves time on to the next happening that has a running process to happen to.
    pub fn advance(&mut self) -> Happening {
        loop {
            let Reverse((time, _, place)) = self.agenda.pop().expect("audits go on for ever");
            self.now = time;
            self.vacant.push(place);
            let happening = self.happenings[place].take().expect("the agenda names it once");
            let machine = match happening {
                Happening::Arrival { to, .. } => *self.machine(to),
                Happening::Timer { node, boot, .. } if self.machine(node).boot == boot => *self.machine(node),
                Happening::Timer { .. } => continue,
                _ => return happening,
            };
            if machine.paused_until > time {
                let wait = machine.paused_until - time + self.dice.up_to(Duration::from_millis(5));
                self.schedule(wait, happening);
            } else if machine.boot != 0 {
                return happening;
            }
        }
    }
}

fn kind_of(message: &Message) -> u32 {
    match message {
        Message::Stage(_) => 0,
        Message::Commit { .. } | Message::Probe { .. } => 1,
        Message::Ack { .. } => 2,
        Message::Query { .. } => 3,
        Message::Answer { .. } => 4,
        Message::List { .. } | Message::Fetch { .. } => 5,
        Message::Page { .. } => 6,
        Message::Copy { .. } | Message::Keep { .. } | Message::Behind { .. } | Message::Confirm { .. } => 7,
        _ => 8,
    }
}
