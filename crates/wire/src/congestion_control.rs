//! Chooses the TCP congestion control algorithm of a process's sockets.

use std::io;
use std::str::FromStr;

use socket2::{Domain, SockRef, Socket, Type};

/// The name of an algorithm that this process is allowed to use, such as `cubic`, `dctcp` or `bbr`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CongestionControl(String);

impl FromStr for CongestionControl {
    type Err = io::Error;

    /// Tries the algorithm on a socket, so that a wrong name stops the process when it starts.
    fn from_str(name: &str) -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_tcp_congestion(name.as_bytes()).map_err(|error| {
            let advice = "it must be in net.ipv4.tcp_available_congestion_control, and unless this process \
                          has CAP_NET_ADMIN, in net.ipv4.tcp_allowed_congestion_control";
            io::Error::new(error.kind(), format!("the kernel refuses it ({error}); {advice}"))
        })?;
        Ok(Self(name.into()))
    }
}

/// Without a `configured` algorithm the machine's own applies, unless that is BBR. BBR paces bursts, which costs a
/// third of the read rate, and several distributions make it the default for the sake of the Internet.
pub(crate) fn apply(socket: &SockRef<'_>, configured: Option<&CongestionControl>) -> io::Result<()> {
    if let Some(CongestionControl(name)) = configured {
        return socket.set_tcp_congestion(name.as_bytes());
    }
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        // CUBIC may need privileges; Reno never does.
        let _ = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_algorithm_that_was_chosen_is_kept_and_an_unknown_one_is_refused() {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        apply(&SockRef::from(&socket), Some(&"reno".parse().unwrap())).unwrap();
        // The socket now looks as it would on a machine whose default is Reno.
        apply(&SockRef::from(&socket), None).unwrap();
        assert!(socket.tcp_congestion().unwrap().starts_with(b"reno"));
        assert!("no-such-thing".parse::<CongestionControl>().is_err());
    }
}
