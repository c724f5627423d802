//! Tells what started this process (systemd, or `mount -t catena`) whether it started successfully. Both
//! listen on the socket that `NOTIFY_SOCKET` names.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

pub const SOCKET_VARIABLE: &str = "NOTIFY_SOCKET";
pub const READY: &str = "READY=1";
pub const STATUS: &str = "STATUS=";
/// Once `mount -t catena` has returned, any user can listen in its place, and never read.
const SEND_TIMEOUT: Duration = Duration::from_secs(10);

/// A process that replaces a killed one becomes the service's main process.
pub fn ready(is_replacement: bool) {
    notify(&if is_replacement { format!("MAINPID={}", std::process::id()) } else { READY.into() });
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
    let _ = address.and_then(|address| {
        let socket = UnixDatagram::unbound()?;
        socket.set_write_timeout(Some(SEND_TIMEOUT))?;
        socket.send_to_addr(message.as_bytes(), &address)
    });
}
