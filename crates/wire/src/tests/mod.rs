//! Real listeners on loopback. These tests are inside the crate so that they can break the protocol.

mod calls;
mod crowds;
mod evolution;
mod hostile;
mod lanes;
mod names;
mod revocation;

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::*;

const TIMEOUT: Duration = Duration::from_secs(60);
const LANE_THREADS: usize = 3;

struct Echo;

impl Service for Echo {
    const NAME: &'static str = "echo";
    type Request = Ask;
    type Response = Answer;
    type Message = u32;

    fn is_not_leader(answer: &Answer) -> bool {
        *answer == Answer::NotLeader
    }
}

#[derive(Serialize, Deserialize)]
enum Ask {
    WhoAmI,
    Repeat(String, usize),
    WaitForRelease,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Answer {
    YouAre(Role, std::net::IpAddr),
    Text(String),
    Released,
    NotLeader,
}

#[derive(Default)]
struct Node {
    standby: AtomicBool,
    release: tokio::sync::watch::Sender<bool>,
    waiting: AtomicUsize,
    messages: Mutex<Vec<u32>>,
    lanes_in_service: AtomicUsize,
    most_lanes_in_service: AtomicUsize,
}

impl Handler<Echo> for Node {
    async fn call(self: Arc<Self>, peer: Peer, ask: Ask) -> Answer {
        match ask {
            _ if self.standby.load(SeqCst) => Answer::NotLeader,
            Ask::WhoAmI => Answer::YouAre(peer.role, peer.address.ip()),
            Ask::Repeat(text, times) => Answer::Text(text.repeat(times)),
            Ask::WaitForRelease => {
                self.waiting.fetch_add(1, SeqCst);
                let _ = self.release.subscribe().wait_for(|released| *released).await;
                Answer::Released
            }
        }
    }

    fn message(&self, _peer: Peer, number: u32) {
        self.messages.lock().push(number);
    }
}

/// Takes a length and that many bytes, and sends them back in two parts.
impl LaneHandler for Node {
    fn serve(&self, lane: &mut Lane) -> io::Result<()> {
        let length = lane.receive()?;
        let mut bytes = vec![0; length];
        self.most_lanes_in_service.fetch_max(self.lanes_in_service.fetch_add(1, SeqCst) + 1, SeqCst);
        let received = lane.receive_bytes(&mut bytes);
        self.lanes_in_service.fetch_sub(1, SeqCst);
        received?;
        lane.queue(&lane.peer().role)?;
        // The socket may hold the pages after this returns.
        let (first, second) = bytes.leak().split_at(length / 3);
        let mut parts = &mut [first, second].map(io::IoSlice::new)[..];
        while !lane.try_lend_slices(&mut parts)? {
            lane.wait_until_writable()?;
        }
        Ok(())
    }
}

struct Cluster {
    server: Endpoint,
    client: Endpoint,
}

impl Cluster {
    fn new() -> Self {
        let [_, server, client] = Credentials::ephemeral().map(Endpoint::new);
        Self { server, client }
    }

    fn start(&self) -> (Server, Arc<Node>) {
        self.start_at(([127, 0, 0, 1], 0).into()).unwrap()
    }

    fn start_at(&self, address: SocketAddr) -> io::Result<(Server, Arc<Node>)> {
        let node = Arc::new(Node::default());
        let listener = Listener::bind(&self.server, address)?.with_lanes(node.clone(), LANE_THREADS)?;
        Ok((listener.serve(node.clone())?, node))
    }

    fn caller(&self, address: SocketAddr) -> Caller<Echo> {
        Caller::new(&self.client, address)
    }

    fn assert_serves(&self, address: SocketAddr) {
        let answer =
            LeaderClient::<Echo>::new(&self.client, &[address]).call_blocking(&hello(), TIMEOUT, soon());
        assert_eq!(answer, Ok(Answer::Text("hello".into())));
        round_trip(&mut LanePool::new(&self.client).get(address, soon()).unwrap(), b"hello");
    }
}

fn hello() -> Ask {
    Ask::Repeat("hello".into(), 1)
}

fn soon() -> Instant {
    Instant::now() + TIMEOUT
}

fn eventually(mut condition: impl FnMut() -> bool) {
    let deadline = soon();
    while !condition() {
        assert!(Instant::now() < deadline, "the condition never held");
        std::thread::sleep(Duration::from_millis(2));
    }
}

fn round_trip(lane: &mut Lane, bytes: &[u8]) {
    lane.queue(&bytes.len()).unwrap();
    lane.send_bytes(bytes).unwrap();
    lane.receive::<Role>().unwrap();
    let mut back = vec![0; bytes.len()];
    lane.receive_bytes(&mut back).unwrap();
    assert!(back == bytes);
}

/// Passes bytes on and records them. While it is cut it swallows them, as a partition does.
struct Relay {
    address: SocketAddr,
    cut: AtomicBool,
    /// Bytes wait, and none is lost.
    held: AtomicBool,
    refuses: AtomicBool,
    seen: Mutex<Vec<u8>>,
}

impl Relay {
    fn to(server: SocketAddr) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let (cut, held, refuses, seen) = Default::default();
        let relay = Arc::new(Self { address, cut, held, refuses, seen });
        let shared = relay.clone();
        std::thread::spawn(move || {
            for near in listener.incoming().flatten().filter(|_| !shared.refuses.load(SeqCst)) {
                let Ok(far) = TcpStream::connect(server) else { continue };
                shared.pass(near.try_clone().unwrap(), far.try_clone().unwrap());
                shared.pass(far, near);
            }
        });
        relay
    }

    fn pass(self: &Arc<Self>, mut from: TcpStream, mut to: TcpStream) {
        let relay = self.clone();
        std::thread::spawn(move || {
            let mut buffer = [0; 16 << 10];
            let mut dead = false;
            while let Ok(length @ 1..) = from.read(&mut buffer) {
                relay.seen.lock().extend(&buffer[..length]);
                eventually(|| !relay.held.load(SeqCst));
                dead |= relay.cut.load(SeqCst);
                dead = dead || to.write_all(&buffer[..length]).is_err();
            }
        });
    }

    fn saw(&self, bytes: &[u8]) -> bool {
        self.seen.lock().windows(bytes.len()).any(|window| window == bytes)
    }
}
