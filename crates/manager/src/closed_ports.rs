//! Tells a server whose process has exited from one that is only silent: its machine refuses connections.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_millis(500);

/// The servers at whose addresses nothing listens.
pub async fn among(servers: BTreeMap<String, SocketAddr>) -> Vec<String> {
    let attempts = JoinSet::from_iter(servers.into_iter().map(async |(name, address)| {
        let error = timeout(TIMEOUT, TcpStream::connect(address)).await.ok()?.err()?;
        (error.kind() == ErrorKind::ConnectionRefused).then_some(name)
    }));
    attempts.join_all().await.into_iter().flatten().collect()
}
