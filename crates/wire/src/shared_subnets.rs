//! Makes a server send through each of several interfaces that are on one IPv4 subnet.
//!
//! Linux chooses the interface by the destination alone, so all would send through the first. A socket that is bound to an
//! interface sends through that one, but also receives only there. So binding is safe only if each interface answers
//! and sends ARP requests for its own addresses alone, which the package's `one-subnet.conf` arranges.

use std::ffi::CStr;
use std::net::{IpAddr, Ipv4Addr};

use catena_types::Gate;
use socket2::SockRef;
use tokio::net::TcpStream;

use crate::Endpoint;

/// One address of one of this machine's interfaces.
struct Address {
    interface: String,
    ip: Ipv4Addr,
    mask: Ipv4Addr,
}

/// Binds a server's socket to the interface that has its address, if another interface could reach the peer too.
pub(crate) fn keep_to_own_interface(endpoint: &Endpoint, socket: &TcpStream) {
    if Gate::OwnInterfaces.is_open()
        && !endpoint.extra_ips.is_empty()
        && let (Ok(own), Ok(peer)) = (socket.local_addr(), socket.peer_addr())
        && let rivals = rivals_for(peer.ip())
        && rivals.iter().all(|it| it.ip != peer.ip() && has_arp_settings(&it.interface))
        && let Some(Address { interface, .. }) = rivals.iter().find(|it| it.ip == own.ip())
        && let Err(error) = SockRef::from(socket).bind_device(Some(interface.as_bytes()))
    {
        crate::handshake::warn_at_intervals(&format_args!("cannot send through {interface}: {error}"));
    }
}

/// The interfaces on the subnet of `ip` that all send through one, for lack of `arp_ignore=1` and `arp_announce=2`.
pub fn interfaces_needing_arp_settings(ip: IpAddr) -> Vec<String> {
    rivals_for(ip).into_iter().map(|it| it.interface).filter(|it| !has_arp_settings(it)).collect()
}

/// This machine's addresses on the subnet of `ip`, if they are on several interfaces.
fn rivals_for(ip: IpAddr) -> Vec<Address> {
    let IpAddr::V4(ip) = ip else { return Vec::new() };
    let mut rivals = own_addresses();
    rivals.retain(|own| own.ip & own.mask == ip & own.mask);
    if rivals.iter().any(|it| it.interface != rivals[0].interface) { rivals } else { Vec::new() }
}

fn has_arp_settings(interface: &str) -> bool {
    let setting = |name| {
        let read = |scope| std::fs::read_to_string(format!("/proc/sys/net/ipv4/conf/{scope}/{name}")).ok();
        ["all", interface].into_iter().filter_map(|scope| read(scope)?.trim().parse::<u8>().ok()).max()
    };
    matches!(setting("arp_ignore"), Some(1 | 2)) && setting("arp_announce") == Some(2)
}

fn own_addresses() -> Vec<Address> {
    let (mut first, mut found) = (std::ptr::null_mut(), Vec::new());
    // SAFETY: the list is valid until it is freed, and its addresses are null or of the type that their family says.
    unsafe {
        if libc::getifaddrs(&raw mut first) != 0 {
            return found;
        }
        let ipv4 = |address: *mut libc::sockaddr| {
            let is_ipv4 = i32::from(address.as_ref()?.sa_family) == libc::AF_INET;
            is_ipv4.then(|| {
                u32::from_be(address.cast::<libc::sockaddr_in>().read_unaligned().sin_addr.s_addr).into()
            })
        };
        for entry in std::iter::successors(first.as_ref(), |entry| entry.ifa_next.as_ref()) {
            if let (Some(ip), Some(mask)) = (ipv4(entry.ifa_addr), ipv4(entry.ifa_netmask)) {
                // An alias is labelled as in `eth0:1`.
                let label = CStr::from_ptr(entry.ifa_name).to_string_lossy();
                found.push(Address {
                    interface: label.split(':').next().unwrap_or_default().into(),
                    ip,
                    mask,
                });
            }
        }
        libc::freeifaddrs(first);
    }
    found
}
