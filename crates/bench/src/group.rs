//! How ranks on separate machines synchronise: each has a TCP connection to rank 0, and the only operation is an
//! all-reduce ([`Group::combine`]).
//!
//! It stays off the file system under test, so that its cost and its faults are not measured. A rank that
//! fails closes its connections, which fails all the others.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::net::sockopt;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::config::Ranks;

const RENDEZVOUS_TIMEOUT: Duration = Duration::from_secs(300);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(20);
const MAX_MESSAGE_BYTES: u32 = 64 << 20;

/// Rank 0 has a link to every other rank, in their order; they have one, to it.
pub struct Group {
    leads: bool,
    links: Vec<TcpStream>,
}

/// The error of a rank whose partner has gone.
#[derive(Debug)]
pub struct Lost(usize);

impl std::fmt::Display for Lost {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "lost rank {}; its output says why", self.0)
    }
}

impl Group {
    /// Forms `N` independent groups of the same ranks, for threads that synchronise independently.
    pub fn form<const N: usize>(ranks: &Ranks, check: impl Fn() -> Result<()>) -> Result<[Self; N]> {
        ensure!(ranks.rank < ranks.count, "--rank must be below --ranks, which is {}", ranks.count);
        let deadline = Instant::now() + RENDEZVOUS_TIMEOUT;
        let pause = || {
            ensure!(Instant::now() < deadline, "the ranks did not all arrive within {RENDEZVOUS_TIMEOUT:?}");
            std::thread::sleep(RETRY);
            check()
        };
        let links: [Vec<TcpStream>; N] = match &ranks.rendezvous {
            Some(address) if ranks.rank == 0 => admit(address, ranks.count, pause)?,
            Some(address) => join(address, ranks, pause)?,
            None => [const { Vec::new() }; N],
        };
        Ok(links.map(|links| Self { leads: ranks.rank == 0, links }))
    }

    /// Waits for every rank's value, folds them in the order of the ranks, and gives the result to all.
    pub fn combine<T: Serialize + DeserializeOwned>(&self, mine: T, fold: impl Fn(T, T) -> T) -> Result<T> {
        if !self.leads {
            return send(&self.links[0], &mine).and_then(|()| receive(&self.links[0])).context(Lost(0));
        }
        let mut all = mine;
        for (link, rank) in self.links.iter().zip(1..) {
            all = fold(all, receive(link).context(Lost(rank))?);
        }
        for (link, rank) in self.links.iter().zip(1..) {
            send(link, &all).context(Lost(rank))?;
        }
        Ok(all)
    }

    /// Fails every wait in this group, here and on the other ranks.
    pub fn leave(&self) {
        for link in &self.links {
            let _ = link.shutdown(std::net::Shutdown::Both);
        }
    }

    pub fn barrier(&self) -> Result<()> {
        self.combine((), |(), ()| ())
    }

    pub fn any(&self, mine: bool) -> Result<bool> {
        self.combine(mine, |one, other| one || other)
    }

    pub fn concatenate<T: Serialize + DeserializeOwned>(&self, mine: Vec<T>) -> Result<Vec<T>> {
        self.combine(mine, |mut all, more| {
            all.extend(more);
            all
        })
    }
}

fn admit<const N: usize>(
    address: &str,
    count: u32,
    pause: impl Fn() -> Result<()>,
) -> Result<[Vec<TcpStream>; N]> {
    let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    listener.set_nonblocking(true)?;
    let mut links = std::collections::BTreeMap::new();
    while links.len() < N * (count as usize - 1) {
        let Ok((link, _)) = listener.accept() else {
            pause()?;
            continue;
        };
        link.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
        let Ok((group, rank, their_count)) = receive::<(usize, u32, u32)>(&link) else { continue };
        ensure!(their_count == count, "rank {rank} was started with --ranks {their_count}, not {count}");
        if group >= N || !(1..count).contains(&rank) || links.insert((group, rank), tuned(link)?).is_some() {
            bail!("two processes were started with --rank {rank}, or by different versions of catena");
        }
    }
    let mut links = links.into_values();
    Ok(std::array::from_fn(|_| links.by_ref().take(count as usize - 1).collect()))
}

fn join<const N: usize>(
    address: &str,
    ranks: &Ranks,
    pause: impl Fn() -> Result<()>,
) -> Result<[Vec<TcpStream>; N]> {
    let mut groups = [const { Vec::new() }; N];
    for (group, links) in groups.iter_mut().enumerate() {
        let link = loop {
            match TcpStream::connect(address) {
                Ok(link) => break tuned(link)?,
                Err(error) => {
                    pause().with_context(|| format!("cannot reach rank 0 at {address}: {error}"))?
                }
            }
        };
        send(&link, &(group, ranks.rank, ranks.count))?;
        links.push(link);
    }
    Ok(groups)
}

/// A rank may be silent for as long as its work takes, so only TCP can tell that its machine is gone.
fn tuned(link: TcpStream) -> Result<TcpStream> {
    link.set_read_timeout(None)?;
    link.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&link, true)?;
    sockopt::set_tcp_keepidle(&link, Duration::from_secs(30))?;
    sockopt::set_tcp_keepintvl(&link, Duration::from_secs(10))?;
    Ok(link)
}

fn send(mut link: &TcpStream, message: &impl Serialize) -> Result<()> {
    let body = postcard::to_stdvec(message)?;
    Ok(link.write_all(&[&u32::try_from(body.len())?.to_le_bytes(), &body[..]].concat())?)
}

fn receive<T: DeserializeOwned>(mut link: &TcpStream) -> Result<T> {
    let mut length = [0; 4];
    link.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length);
    ensure!(length <= MAX_MESSAGE_BYTES, "a message of {length} bytes is too long");
    let mut body = vec![0; length as usize];
    link.read_exact(&mut body)?;
    Ok(postcard::from_bytes(&body)?)
}
