//! Keeps the position of a volume's log on a few drives, and asks the drives for it. A meta server's store cannot then
//! lose its last changes unnoticed.
//!
//! Any drives will do, so a server that is late is simply passed over.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use catena_types::ChainId;
use catena_types::heartbeat::TermPosition;
use catena_wire::storage::{Positions, Request, Response, WITNESSES};

use crate::call::{Call, wait};
use crate::deadline::TICK;
use crate::{ChunkClient, Shared};

/// As many servers are asked as a chain has members, so that a witness is left when the chains serve without two servers.
const WANTED_WITNESSES: usize = 3;
/// The servers to choose from are members of the first chains that are tried.
const MAX_SERVERS: usize = 8;
const MAX_CHAINS: u32 = 64;
/// One more server is asked each time that this much has passed.
const HEDGE_AFTER: Duration = Duration::from_millis(20);
/// A server that has not answered for this long is no longer waited for.
const MAX_WAIT: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

/// Records one volume's positions, one after another.
pub struct PositionRecorder<'a> {
    shared: &'a Shared,
    volume: u16,
    /// Those that answered last come first.
    servers: Vec<Server<'a>>,
}

struct Server<'a> {
    address: SocketAddr,
    /// A call outlives the wait for it, because dropping it would close its lane.
    call: Option<(Call<'a>, Instant)>,
    retry_at: Instant,
    sent: Option<TermPosition>,
    recorded: Option<TermPosition>,
}

impl<'a> Server<'a> {
    fn send(&mut self, shared: &'a Shared, volume: u16, position: TermPosition) {
        let call = Call::start(shared, self.address, Request::RecordPosition { volume, position }, &[]);
        (self.call, self.sent) = (call.ok().map(|call| (call, Instant::now())), Some(position));
        self.advance();
    }

    fn advance(&mut self) {
        let Some((mut call, began)) = self.call.take() else { return };
        match call.try_response() {
            Ok(Some(Response::PositionRecorded)) => {
                self.recorded = self.sent;
                call.finish();
            }
            Ok(None) if began.elapsed() < GIVE_UP_AFTER => self.call = Some((call, began)),
            _ => self.retry_at = Instant::now() + RETRY_PAUSE,
        }
    }

    fn is_awaited(&self) -> bool {
        self.call.as_ref().is_some_and(|(_, began)| began.elapsed() < MAX_WAIT)
    }
}

impl PositionRecorder<'_> {
    /// Returns once the position is durable on [`WITNESSES`] servers and a third has had a moment to join them, or once it
    /// is durable on all that answer in time.
    pub fn record(&mut self, position: TermPosition) {
        let (began, wanted) = (Instant::now(), Some(position));
        self.choose_servers();
        loop {
            self.servers.iter_mut().for_each(Server::advance);
            let recorded = self.servers.iter().filter(|server| server.recorded == wanted).count();
            let enough = if began.elapsed() < HEDGE_AFTER { WANTED_WITNESSES } else { WITNESSES };
            if recorded >= enough || began.elapsed() >= MAX_WAIT {
                break;
            }
            let awaited = self.servers.iter().filter(|it| it.sent == wanted && it.is_awaited()).count();
            let hedges = began.elapsed().div_duration_f32(HEDGE_AFTER) as usize;
            let is_free =
                |it: &&mut Server| it.call.is_none() && it.sent != wanted && it.retry_at <= Instant::now();
            let free = self.servers.iter_mut().find(is_free);
            if let Some(server) = free.filter(|_| recorded + awaited < WANTED_WITNESSES + hedges) {
                server.send(self.shared, self.volume, position);
            } else if awaited > 0 || recorded < WITNESSES && self.servers.iter().any(Server::is_awaited) {
                let calls = self.servers.iter().filter_map(|server| server.call.as_ref());
                wait(&mut Vec::from_iter(calls.map(|(call, _)| call.interest())), TICK);
            } else {
                break;
            }
        }
        self.servers.sort_by_key(|server| server.recorded != wanted);
    }

    /// A chain's members are in different failure domains. Each volume starts at another chain.
    fn choose_servers(&mut self) {
        let (count, mut addresses) = (self.shared.table.view().chain_count(), Vec::new());
        let ids = (0..count.min(MAX_CHAINS)).map(|step| ChainId((u32::from(self.volume) + step) % count));
        for chain in ids.filter_map(|id| self.shared.table.chain(id)) {
            for member in &chain.members {
                if !addresses.contains(&member.address) {
                    addresses.push(member.address);
                }
            }
            if addresses.len() >= MAX_SERVERS {
                break;
            }
        }
        self.servers.retain(|server| addresses.contains(&server.address));
        addresses.retain(|&address| self.servers.iter().all(|server| server.address != address));
        let new =
            |address| Server { address, call: None, retry_at: Instant::now(), sent: None, recorded: None };
        self.servers.extend(addresses.into_iter().map(new));
    }
}

impl ChunkClient {
    /// For the leader of this volume.
    pub fn position_recorder(&self, volume: u16) -> PositionRecorder<'_> {
        PositionRecorder { shared: &self.0, volume, servers: Vec::new() }
    }

    /// Asks the servers, all at once, which positions of the volume their drives have. Returns the answers that arrive
    /// within `limit`. For servers.
    pub fn positions(
        &self,
        volume: u16,
        servers: &[SocketAddr],
        limit: Duration,
    ) -> Vec<(SocketAddr, Positions)> {
        let start =
            |&address| Some((address, Call::start(&self.0, address, Request::Positions(volume), &[]).ok()?));
        let (mut calls, mut answers, began) =
            (Vec::from_iter(servers.iter().filter_map(start)), Vec::new(), Instant::now());
        while !calls.is_empty() && began.elapsed() < limit {
            wait(&mut Vec::from_iter(calls.iter().map(|(_, call)| call.interest())), TICK);
            for (address, mut call) in std::mem::take(&mut calls) {
                match call.try_response() {
                    Ok(Some(Response::Positions(positions))) => {
                        answers.push((address, positions));
                        call.finish();
                    }
                    Ok(None) => calls.push((address, call)),
                    // The previous release records no positions, though its drives may have some from before a rollback.
                    Err(error) if error.kind() == std::io::ErrorKind::Unsupported => {
                        answers.push((address, Positions { terms: Vec::new(), is_complete: false }));
                    }
                    _ => {}
                }
            }
        }
        answers
    }
}
