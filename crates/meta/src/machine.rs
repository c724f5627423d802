//! Tells whether a client runs on this server's own machine, and so would die with it.

use std::io::ErrorKind;
use std::net::{IpAddr, UdpSocket};

/// Each loopback address counts as a machine of its own, as it does in a lab. In doubt, the answer is yes.
pub fn is_same_machine(own: IpAddr, peer: IpAddr) -> bool {
    let peer = peer.to_canonical();
    let is_foreign = || UdpSocket::bind((peer, 0)).is_err_and(|it| it.kind() == ErrorKind::AddrNotAvailable);
    peer == own.to_canonical() || !peer.is_loopback() && !is_foreign()
}
