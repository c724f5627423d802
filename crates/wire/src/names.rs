//! Lets a manager be given by a DNS name, so that it can move without a change on any other machine.
//!
//! The rest of Catena knows a named server by one fixed address: the first that its name had. Only dialling uses the
//! current address. A failure to dial has the name looked up again, in the background, so no call waits for DNS, and an
//! outage of DNS leaves the last address in use. Certificates do not name hosts, so a wrong answer grants nothing.

use std::io;
use std::net::{Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};

const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

static NAMES: RwLock<Vec<Arc<Name>>> = RwLock::new(Vec::new());

/// The text is neither an address nor a name, or lacks its port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid socket address syntax")]
pub struct InvalidAddress;

type Resolver = fn(&str) -> Vec<SocketAddr>;

pub(crate) struct Name {
    text: String,
    known_as: SocketAddr,
    resolve: Resolver,
    current: Mutex<Option<SocketAddr>>,
    is_looking_up: AtomicBool,
}

/// Reads `IP:PORT` or `NAME:PORT`. A name that has no address yet counts as a server that is down, so that it does not keep
/// a node from using the other managers.
pub fn parse_address(text: &str) -> Result<SocketAddr, InvalidAddress> {
    parse_with(text, |text| {
        let mut found = Vec::from_iter(text.to_socket_addrs().into_iter().flatten());
        found.sort();
        found
    })
}

pub(crate) fn parse_with(text: &str, resolve: Resolver) -> Result<SocketAddr, InvalidAddress> {
    let known = || NAMES.read().iter().find(|name| name.text == text).map(|name| name.known_as);
    if let Some(address) = text.parse().ok().or_else(known) {
        return Ok(address);
    }
    let (_, port) = text.split_once(':').filter(|(host, _)| is_host_name(host)).ok_or(InvalidAddress)?;
    let (port, current) = (port.parse().map_err(|_| InvalidAddress)?, resolve(text).first().copied());
    let mut names = NAMES.write();
    // In the block that RFC 6666 reserves for addresses that lead nowhere. It is never dialled.
    let placeholder = (Ipv6Addr::new(0x100, 0, 0, 0, 0, 0, 0, names.len() as u16 + 1), port).into();
    let known_as = current.filter(|&it| names.iter().all(|name| name.known_as != it)).unwrap_or(placeholder);
    names.push(
        Name { text: text.into(), known_as, resolve, current: current.into(), is_looking_up: false.into() }
            .into(),
    );
    Ok(known_as)
}

/// A mistyped IP address is not one.
fn is_host_name(host: &str) -> bool {
    host.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
        && host.chars().any(|it| it.is_ascii_alphabetic())
}

impl Name {
    pub fn of(address: SocketAddr) -> Option<Arc<Self>> {
        NAMES.read().iter().find(|name| name.known_as == address).cloned()
    }

    pub fn current_address(&self) -> io::Result<SocketAddr> {
        self.current.lock().ok_or_else(|| io::Error::other(format!("no address is found for {}", self.text)))
    }

    /// For after a failure to dial. A name with several addresses moves on to the next.
    pub fn look_up_soon(self: Arc<Self>) {
        if self.is_looking_up.swap(true, SeqCst) {
            return;
        }
        crate::runtime().spawn_blocking(move || {
            let (found, failed) = ((self.resolve)(&self.text), *self.current.lock());
            let next = found.iter().find(|&&address| Some(address) > failed).or(found.first());
            *self.current.lock() = next.copied().or(failed);
            std::thread::sleep(LOOKUP_INTERVAL);
            self.is_looking_up.store(false, SeqCst);
        });
    }
}
