//! A proxy in every connection of a lab, which delays messages.
//!
//! The packet filter diverts each new connection here, and the relay dials its true destination from its true
//! source, so no node can tell. It sees only bytes, most of them encrypted, and keeps their order as TCP
//! would. Messages on *different* connections pass each other, and that is what the protocols must survive.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, Read, Write};
use std::net::{IpAddr, Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use catena_lab::{Lab, RELAY_MARK};
use parking_lot::{Condvar, Mutex};
use rand::{RngExt, SeedableRng};
use socket2::{Domain, SockRef, Socket, Type};

use crate::Random;

/// How long one direction between two nodes keeps its *weather*: its chance and length of delays.
const SPELL: Duration = Duration::from_millis(300);
/// How long the whole network keeps to the first few weathers. Storms find more in each call, but allow few
/// calls.
const SEASON: Duration = Duration::from_secs(2);
const MILDEST_SEASON: usize = 5;
/// The chance that a message is held back, and for how long at most. A bug that needs one slow link needs the
/// others to be quick, so many are.
const WEATHERS: [(f64, Duration); 10] = [
    (0.0, Duration::ZERO),
    (0.0, Duration::ZERO),
    (0.0, Duration::ZERO),
    (1.0, Duration::from_millis(1)),
    (0.5, Duration::from_millis(4)),
    (0.3, Duration::from_millis(15)),
    (0.0, Duration::ZERO),
    (0.03, Duration::from_millis(100)),
    (0.0, Duration::ZERO),
    (0.2, Duration::from_millis(50)),
];
/// The chance that a message's sender loses the connection. The message still arrives, perhaps after its
/// retry.
const RESET_CHANCE: f64 = 0.0005;
const LATEST_AFTER_RESET: Duration = Duration::from_millis(150);

/// The running proxy, and the faults that it is applying.
pub struct Relay {
    seed: u64,
    began: Instant,
    /// The nodes between which connections are reset.
    brittle: HashSet<IpAddr>,
    /// Between each pair, nothing passes for now.
    silenced: Mutex<Vec<(IpAddr, IpAddr)>>,
    healed: Condvar,
}

impl Relay {
    pub fn start(lab: &Lab, seed: u64, brittle: HashSet<IpAddr>) -> Result<Arc<Self>> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        SockRef::from(&listener).listen(4096)?;
        lab.divert(listener.local_addr()?.port())?;
        let (silenced, healed) = Default::default();
        let relay = Arc::new(Self { seed, began: Instant::now(), brittle, silenced, healed });
        let shared = relay.clone();
        std::thread::spawn(move || {
            for dialer in listener.incoming().flatten() {
                let relay = shared.clone();
                // A node that is down has refused the connection, and the dialer sees it closed.
                std::thread::spawn(move || drop(relay.connect(&dialer)));
            }
        });
        Ok(relay)
    }

    /// Holds all that passes between `node` and the `others` for so long, and then delivers it.
    pub fn silence(&self, node: IpAddr, others: &[IpAddr], length: Duration) {
        let pairs = Vec::from_iter(others.iter().flat_map(|&other| [(node, other), (other, node)]));
        self.silenced.lock().extend(&pairs);
        sleep(length);
        // Another fault may be silencing the same pairs.
        let mut silenced = self.silenced.lock();
        for pair in pairs {
            silenced.iter().position(|other| *other == pair).map(|position| silenced.swap_remove(position));
        }
        self.healed.notify_all();
    }

    fn connect(&self, dialer: &TcpStream) -> io::Result<()> {
        let (source, destination) = (dialer.peer_addr()?.ip(), SockRef::from(dialer).original_dst_v4()?);
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_mark(RELAY_MARK)?;
        socket.bind(&SocketAddr::new(source, 0).into())?;
        socket.connect(&destination)?;
        let listener = TcpStream::from(socket);
        let destination = listener.peer_addr()?.ip();
        std::thread::scope(|scope| {
            scope.spawn(|| self.carry(&listener, dialer, (destination, source)));
            self.carry(dialer, &listener, (source, destination));
        });
        Ok(())
    }

    fn carry(&self, mut from: &TcpStream, mut to: &TcpStream, link: (IpAddr, IpAddr)) {
        let mut random = Random::seed_from_u64(self.draw((link, self.began.elapsed())));
        let is_brittle = self.brittle.contains(&link.0) && self.brittle.contains(&link.1);
        let mut buffer = vec![0; 256 << 10];
        let _ = to.set_nodelay(true);
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            let (chance, longest) = self.weather(link);
            if is_brittle && random.random_bool(RESET_CHANCE) {
                let _ = from.shutdown(Shutdown::Both);
                sleep(LATEST_AFTER_RESET.mul_f64(random.random()));
            } else if random.random_bool(chance) {
                sleep(longest.mul_f64(random.random()));
            }
            self.healed.wait_while(&mut self.silenced.lock(), |silenced| silenced.contains(&link));
            if to.write_all(&buffer[..length]).is_err() {
                let _ = from.shutdown(Shutdown::Both);
                return;
            }
        }
        let _ = to.shutdown(Shutdown::Write);
    }

    fn weather(&self, link: (IpAddr, IpAddr)) -> (f64, Duration) {
        let [season, spell] =
            [SEASON, SPELL].map(|length| self.began.elapsed().as_nanos() / length.as_nanos());
        let possible = MILDEST_SEASON + self.draw(season) as usize % (WEATHERS.len() - MILDEST_SEASON + 1);
        WEATHERS[self.draw((link, spell)) as usize % possible]
    }

    fn draw(&self, subject: impl std::hash::Hash) -> u64 {
        BuildHasherDefault::<DefaultHasher>::default().hash_one((self.seed, subject))
    }
}
