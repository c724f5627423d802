//! A node's one port.
//!
//! Until it has proved its credentials, a connection is a pending handshake. Those are limited in number and in
//! time. At the limit the oldest is closed, so idle unauthenticated connections cannot lock anyone out.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::control::Dispatcher;
use crate::endpoint::clients_runtime;
use crate::handshake::{self, Accepted, Established, HANDSHAKE_TIMEOUT, MAX_EXTRA_IPS, Offered, Stream};
use crate::lane::LaneServer;
use crate::shares::{ClientConnections, max_descriptors};
use crate::{Endpoint, Handler, Lane, LaneHandler, Role, Service, runtime};

const BACKLOG: i32 = 4096;
/// At the limit, handshakes are closed at this rate at most, so that a burst of connections makes progress.
const CLOSED_HANDSHAKES_PER_SECOND: u32 = 2048;

/// The more there may be, the longer each may take before it is closed.
pub(crate) fn max_handshakes() -> usize {
    (max_descriptors() / 10).clamp(512, 4096)
}

/// A bound port that is not served yet.
pub struct Listener {
    endpoint: Endpoint,
    /// The main address first, then one for each extra interface.
    sockets: Vec<std::net::TcpListener>,
    address: SocketAddr,
    lanes: Option<LaneServer>,
    keeps_clients_apart: bool,
}

/// Serves until it is dropped, which closes the port and every connection.
#[must_use = "dropping a server stops it"]
pub struct Server {
    address: SocketAddr,
    task: AbortHandle,
}

impl Listener {
    /// Binds `address`, and the same port on the endpoint's extra addresses. Needs server credentials.
    pub fn bind(endpoint: &Endpoint, address: SocketAddr) -> io::Result<Self> {
        let role = endpoint.credentials.role();
        if role != Role::Server {
            return Err(io::Error::other(format!("a server needs server credentials, not the {role}'s")));
        }
        if endpoint.extra_ips.len() > MAX_EXTRA_IPS {
            return Err(io::Error::other(format!(
                "a server can have at most {MAX_EXTRA_IPS} extra addresses"
            )));
        }
        let listen_or_advise = |address| {
            listen(endpoint, address).map_err(|error| {
                let advice = match error.kind() {
                    io::ErrorKind::AddrInUse => "stop the process that listens there, or choose another port",
                    _ => "give one of this machine's own addresses, with a port above 1023",
                };
                io::Error::new(error.kind(), format!("cannot listen on {address}: {error}; {advice}"))
            })
        };
        let mut sockets = vec![listen_or_advise(address)?];
        let address = sockets[0].local_addr()?;
        for &ip in &endpoint.extra_ips {
            sockets.push(listen_or_advise(SocketAddr::new(ip, address.port()))?);
        }
        Ok(Self { endpoint: endpoint.clone(), address, sockets, lanes: None, keeps_clients_apart: false })
    }

    /// The main address, with the port that the kernel chose if it was bound to port 0.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Accepts lanes too. Servers' lanes get up to `max_threads`, and everyone else's as many again, so
    /// that clients cannot occupy the threads that their own writes need further down a chain. Limited credentials
    /// have a third such pool.
    pub fn with_lanes(self, handler: Arc<dyn LaneHandler>, max_threads: usize) -> io::Result<Self> {
        Ok(Self { lanes: Some(LaneServer::start(handler, max_threads)?), ..self })
    }

    /// Gives handshakes and clients' connections threads of their own, so that however many clients call at once, no
    /// server's request and no other task of this process queues behind them.
    pub fn keeping_clients_apart(self) -> Self {
        Self { keeps_clients_apart: true, ..self }
    }

    /// Starts serving in the background: on the current tokio runtime, or outside one on [`runtime`].
    pub fn serve<S: Service>(self, handler: Arc<impl Handler<S>>) -> io::Result<Server> {
        let main = Handle::try_current().unwrap_or_else(|_| runtime().handle().clone());
        let (runtime, for_servers) = if self.keeps_clients_apart {
            (clients_runtime().handle().clone(), Some(main))
        } else {
            (main, None)
        };
        let _context = runtime.enter();
        let sockets = self.sockets.into_iter().map(TcpListener::from_std).collect::<io::Result<_>>()?;
        let task =
            runtime.spawn(run(sockets, self.endpoint, Dispatcher::new(handler), self.lanes, for_servers));
        Ok(Server { address: self.address, task: task.abort_handle() })
    }
}

impl Server {
    /// The main address at which it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.task.abort();
    }
}

fn listen(endpoint: &Endpoint, address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    endpoint.tune(SockRef::from(&socket))?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

async fn run<S: Service, H: Handler<S>>(
    mut sockets: Vec<TcpListener>,
    endpoint: Endpoint,
    dispatcher: Dispatcher<S, H>,
    lanes: Option<LaneServer>,
    servers_runtime: Option<Handle>,
) {
    let offer = Offered {
        service: S::NAME,
        lanes: lanes.is_some(),
        connections: ClientConnections::new(lanes.is_some()),
    };
    let credentials = endpoint.credentials.clone();
    let mut handshakes = Handshakes {
        endpoint,
        offer,
        limit: max_handshakes(),
        tasks: JoinSet::new(),
        by_age: VecDeque::new(),
    };
    let mut connections = JoinSet::new();
    loop {
        let full_until = handshakes.full_until();
        // So that a busy interface cannot keep the others waiting.
        sockets.rotate_left(1);
        tokio::select! {
            socket = next_socket(&sockets, full_until) => handshakes.begin(socket),
            Some(outcome) = handshakes.tasks.join_next() => match (outcome, &lanes) {
                (Ok(Some(Accepted::Control(Established { mut stream, peer, .. }, counted))), _) => {
                    let (dispatcher, credentials) = (dispatcher.clone(), credentials.clone());
                    let other_runtime = servers_runtime.clone().filter(|_| peer.role == Role::Server);
                    let must_move = other_runtime.is_some();
                    let serve = async move {
                        if must_move && let Err(error) = move_to_this_runtime(&mut stream) {
                            return tracing::warn!(peer = %peer.address, %error, "cannot serve a connection");
                        }
                        tokio::select! {
                            biased;
                            () = credentials.until_refused(&peer) => {}
                            () = dispatcher.serve(stream, peer) => {}
                        }
                        drop(counted);
                    };
                    connections.spawn_on(serve, &other_runtime.unwrap_or_else(Handle::current));
                }
                (Ok(Some(Accepted::Lane(established))), Some(lanes)) => {
                    let peer = established.peer;
                    if let Err(error) = Lane::new(established, credentials.clone()).and_then(|lane| lanes.add(lane)) {
                        tracing::warn!(peer = %peer.address, %error, "cannot serve a lane");
                    }
                }
                _ => {}
            },
            Some(_) = connections.join_next() => {}
        }
    }
}

/// A socket's events go to the runtime on which it was made, whichever runtime's task awaits them.
fn move_to_this_runtime(stream: &mut Stream) -> io::Result<()> {
    let socket = &mut stream.get_mut().0.0;
    *socket = TcpStream::from_std(SockRef::from(&*socket).try_clone()?.into())?;
    Ok(())
}

async fn next_socket(listeners: &[TcpListener], not_before: Option<Instant>) -> TcpStream {
    if let Some(moment) = not_before {
        sleep_until(moment).await;
    }
    loop {
        let accept_any = poll_fn(|context| {
            let mut polls = listeners.iter().map(|listener| listener.poll_accept(context));
            polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
        });
        match accept_any.await {
            Ok((socket, _)) => return socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection; check the limit on open files");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

struct Handshakes {
    endpoint: Endpoint,
    offer: Offered,
    limit: usize,
    tasks: JoinSet<Option<Accepted>>,
    by_age: VecDeque<(Instant, AbortHandle)>,
}

impl Handshakes {
    /// If the limit is reached, the time from which the oldest handshake may be closed.
    fn full_until(&mut self) -> Option<Instant> {
        while self.by_age.pop_front_if(|(_, task)| task.is_finished()).is_some() {}
        if self.by_age.len() >= self.limit {
            self.by_age.retain(|(_, task)| !task.is_finished());
        }
        let (began, _) = self.by_age.front().filter(|_| self.by_age.len() >= self.limit)?;
        Some(*began + Duration::from_secs(self.limit as u64) / CLOSED_HANDSHAKES_PER_SECOND)
    }

    fn begin(&mut self, socket: TcpStream) {
        if self.by_age.len() >= self.limit
            && let Some((_, oldest)) = self.by_age.pop_front()
        {
            oldest.abort();
        }
        let (endpoint, offer) = (self.endpoint.clone(), self.offer.clone());
        let task = self.tasks.spawn(async move {
            let peer = socket.peer_addr().ok()?;
            let outcome =
                timeout(HANDSHAKE_TIMEOUT, handshake::accept(&endpoint, socket, offer)).await.ok()?;
            outcome.inspect_err(|error| tracing::debug!(%peer, %error, "refused a connection")).ok()
        });
        self.by_age.push_back((Instant::now(), task));
    }
}
