//! Tells what started this process (systemd, or `mount -t catena`) whether it started successfully. Both
//! listen on the socket that `NOTIFY_SOCKET` names.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

pub const SOCKET_VARIABLE: &str = "NOTIFY_SOCKET";
pub const READY: &str = "READY=1";
pub const STATUS: &str = "STATUS=";

pub fn ready() {
    notify(READY);
}

pub fn failed(error: &anyhow::Error) {
    notify(&format!("{STATUS}{error:#}").replace('\n', " "));
}

fn notify(message: &str) {
    let Ok(name) = std::env::var(SOCKET_VARIABLE) else { return };
    let address = name
        .strip_prefix('@')
        .map_or_else(|| SocketAddr::from_pathname(&name), SocketAddr::from_abstract_name);
    // The listener may have gone, and the log says the same.
    let _ = address.and_then(|address| UnixDatagram::unbound()?.send_to_addr(message.as_bytes(), &address));
}
