//! Control connections. Requests overtake each other, wait out partitions, and arrive after their callers have given up.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::pin::Pin;
use std::time::Duration;

use catena_os::thread;
use catena_wire::encoding::{decode, encode};
use catena_wire::meta::{Reply, Request, Response};
use catena_wire::task::{block_on, sleep};
use catena_wire::{Error, Handler, PROTOCOL_VERSION, Peer, SimulatedNetwork};
use tokio::sync::oneshot;

use super::manager;
use crate::dice::{micros, millis, one_in, pick};
use crate::faults::Point;
use crate::metas;
use crate::scheduler::{self, Node, Process};
use crate::world::{CREDENTIALS, mishap, scenario, world};

/// As on a real connection: calls fail after five silent ticks, and the connection is closed ten seconds later.
const TICK: Duration = Duration::from_millis(250);
const SILENT_TICKS: u32 = 5;
const MAX_DELAY: Duration = Duration::from_secs(11);

/// What a partition keeps from a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    Everything,
    /// A host still reaches the chains.
    Meta,
    /// Meta still gets a host's requests.
    Replies,
    /// A meta server still reaches the hosts and the chains.
    Store,
}

pub type Links = BTreeMap<Node, Cut>;

pub fn cut_of(node: Node) -> Option<Cut> {
    world().network.borrow().get(&node).copied()
}

pub fn address_of(node: Node) -> SocketAddr {
    let (kind, number) = match node {
        Node::Simulator => (0, 0),
        Node::Meta(number) => (1, number),
        Node::Host(number) => (2, number),
    };
    ([127, 0, kind, number as u8], 1).into()
}

fn node_at(address: SocketAddr) -> Node {
    (0..metas::COUNT).map(Node::Meta).find(|&node| address_of(node) == address).unwrap_or_default()
}

fn passes(from: Node, to: Node) -> bool {
    let is_with_manager = from == Node::Simulator || to == Node::Simulator;
    match (cut_of(from), cut_of(to)) {
        (Some(Cut::Everything), _) | (_, Some(Cut::Everything)) => false,
        (Some(Cut::Meta), _) | (_, Some(Cut::Meta | Cut::Replies)) => is_with_manager,
        _ => true,
    }
}

fn is_silent(server: Node) -> bool {
    let own = scheduler::process();
    own.is_dead() || !passes(own.node, server) || !passes(server, own.node) || server.is_frozen()
}

fn transit() -> Duration {
    if mishap(scenario().slowness) { millis(1, 150) } else { micros(20, scenario().message_us) }
}

/// Waits while a message travels. Returns whether it arrives.
fn carry(from: Node, to: Node) -> bool {
    let closes_at = scheduler::now() + MAX_DELAY;
    thread::sleep(transit());
    while !passes(from, to) && scheduler::now() < closes_at {
        thread::sleep(millis(50, 1000));
    }
    passes(from, to)
}

async fn until_silent(server: Node) {
    let mut silent_ticks = 0;
    while silent_ticks < SILENT_TICKS {
        sleep(TICK).await;
        silent_ticks = if is_silent(server) { silent_ticks + 1 } else { 0 };
    }
}

type Answer<T> = Pin<Box<dyn Future<Output = Result<T, Error>> + Send>>;

pub struct Network;

impl SimulatedNetwork for Network {
    fn is_open(&self, address: SocketAddr) -> bool {
        let server = node_at(address);
        !is_silent(server) && (server == Node::Simulator || metas::server(server).is_some())
    }

    fn connect(&self, address: SocketAddr) -> Answer<()> {
        Box::pin(async move {
            if !Self.is_open(address) {
                sleep(if is_silent(node_at(address)) { 2 * TICK } else { millis(1, 25) }).await;
            }
            let unreachable = || Error::Unreachable { address, reason: String::new() };
            Self.is_open(address).then_some(()).ok_or_else(unreachable)
        })
    }

    fn call(&self, address: SocketAddr, request: Vec<u8>) -> Answer<Vec<u8>> {
        Box::pin(async move {
            let (caller, server) = (scheduler::process(), node_at(address));
            if caller.is_dead() || metas::server(server).is_none() {
                Self.connect(address).await?;
            }
            if server == Node::Simulator {
                sleep(transit()).await;
                return Ok(encode(&manager::answer(decode(&request).expect("the request is well formed"))));
            }
            let ((sender, answer), process) = (oneshot::channel(), server.process());
            scheduler::spawn(process, "request", move || exchange(caller, process, &request, sender));
            let lost = || Error::Lost { address, reason: String::new() };
            tokio::select! {
                biased;
                answer = answer => answer.map_err(|_| lost()),
                () = until_silent(server) => Err(lost()),
            }
        })
    }
}

/// Carries a request to meta, and its response back. Dropping `sender` breaks the connection.
fn exchange(caller: Process, server: Process, request: &[u8], sender: oneshot::Sender<Vec<u8>>) {
    let request: Request = decode(request).expect("the request is well formed");
    if let (Request::JoinAsWitness { join, .. }, Node::Host(host)) = (&request, caller.node) {
        crate::hosts::with(host, |host| host.sessions.insert(join.client));
    }
    let is_poll = matches!(request, Request::Poll(_));
    let pass = |point| world().ambush.pass(point, caller);
    if !is_poll {
        pass(if matches!(request, Request::JoinAsWitness { .. }) { Point::Join } else { Point::Request });
    }
    let sender = Some(sender).filter(|_| !mishap(scenario().loss));
    if sender.is_none() {
        // A late poll or join renews the lease of a host that has died since, which no limit on stalls allows for.
        let is_call = matches!(request, Request::CallAsWitness(_));
        thread::sleep(millis(0, pick(&[10, 300, if is_call { 10_000 } else { 300 }])));
    }
    let arrives = carry(caller.node, server.node) && (sender.is_some() || !one_in(3));
    let Some(handler) = metas::server(server.node).filter(|_| arrives && !server.is_dead()) else { return };
    if let (Request::CallAsWitness(call), Node::Host(host)) = (&request, caller.node) {
        crate::ordered::note_call(host, call);
    }
    let label = match &request {
        _ if !world().is_traced.get() => String::new(),
        Request::JoinAsWitness { join, .. } => format!("{join:?}"),
        Request::CallAsWitness(call) => {
            let withdrawal = if call.withdraw { "withdrawal of " } else { "" };
            format!("#{} {withdrawal}{:?} {:?}", call.sequence, call.operation, call.releases)
        }
        other => format!("{other:?}"),
    };
    if !is_poll {
        trace!("gets from {:?}: {label:.900}", caller.node);
    }
    let response = block_on(handler.call(peer(caller.node), request));
    if server.is_dead() {
        return;
    }
    if !matches!(&response, Ok(Reply::Notices { notices, .. }) if notices.is_empty()) {
        trace!("answers {:?}: {label:.20}: {:.900}", caller.node, describe(&response));
        pass(Point::Reply);
    }
    if carry(server.node, caller.node) && !mishap(scenario().loss) {
        sender.map(|sender| sender.send(encode(&response)));
    }
}

/// It leaves out the signature, whose key no seed determines.
fn describe(response: &Response) -> String {
    match response {
        Ok(Reply::Positioned { reply, .. }) => {
            describe(&Ok(decode(reply).expect("the reply is well formed")))
        }
        Ok(Reply::InodeInfo(info)) => {
            let (inode, size) = (info.inode, info.attributes.size);
            format!("{inode} at {:?}: size {size}, names {}, {:?}", info.serial, info.names, info.grant)
        }
        other => format!("{other:?}"),
    }
}

fn peer(node: Node) -> Peer {
    let claims = CREDENTIALS[if matches!(node, Node::Host(_)) { 2 } else { 1 }].claims();
    let catena_wire::Claims { role, expiry, id, scope, .. } = claims;
    Peer { role, address: address_of(node), expiry, id, scope, protocol_version: PROTOCOL_VERSION }
}
