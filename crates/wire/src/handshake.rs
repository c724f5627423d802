//! The opening of every connection.
//!
//! 1. In the clear, each side names its protocol version, its cluster and its messages. No trust rests on this: it
//!    is there so that a mistake gets a better explanation than a failed signature.
//! 2. Mutual TLS. The listener must hold the cluster's server credentials.
//! 3. Inside TLS, the dialer states its [`Purpose`], and the listener gives its [`Acceptance`].
//!
//! The dialer is silent from its purpose until the acceptance, and the listener from the acceptance until the
//! first request. So no byte is in flight when a lane drops to plain TCP.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use catena_types::ClusterId;
use parking_lot::Mutex;
use rustls::{AlertDescription, CertificateError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::error::malformed;
use crate::{Claims, Endpoint, Error, Peer, RENEW};

/// Raised by any change to the framing, or to what a message means. Two nodes connect only if their versions are equal.
pub const PROTOCOL_VERSION: u16 = 5;
/// A fingerprint of the declarations of all messages, computed by `build.rs`. Two nodes connect only if their
/// fingerprints are equal.
pub const MESSAGES: &str = env!("CATENA_MESSAGES");
const MAGIC: &[u8; 6] = b"CATENA";
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

const WARNING_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) type Stream = tokio_rustls::TlsStream<TcpStream>;

/// What the dialer wants the connection for.
#[derive(Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// A control connection.
    Control {
        /// The [`Service::NAME`](crate::Service::NAME) that the dialer expects.
        service: String,
    },
    /// A lane for bulk data.
    Lane {
        /// The dialer wants TLS to stay on after the handshake.
        encrypt: bool,
    },
}

/// Whether the connection stays encrypted and the listener's extra addresses, or why the connection is refused.
type Acceptance = Result<(bool, Vec<IpAddr>), String>;
/// This many IPv6 addresses fit in an [`Acceptance`].
pub(crate) const MAX_EXTRA_IPS: usize = 7;

pub(crate) struct Established {
    pub stream: Stream,
    pub encrypted: bool,
    pub peer: Peer,
    /// The listener's [`Endpoint::extra_ips`].
    pub extra_ips: Vec<IpAddr>,
}

/// The kinds of connection that a listener accepts.
#[derive(Clone, Copy)]
pub(crate) struct Offered {
    pub service: &'static str,
    pub lanes: bool,
}

pub(crate) async fn dial(
    endpoint: &Endpoint,
    address: SocketAddr,
    purpose: Purpose,
) -> Result<Established, Error> {
    let attempt = async {
        let mut socket = endpoint.connect(address).await?;
        let credentials = &endpoint.credentials;
        socket.write_all(&greeting(credentials.cluster())).await?;
        expect_greeting(&mut socket, credentials.cluster()).await?;
        let connector = TlsConnector::from(credentials.keys().dialing.clone());
        let mut stream = Stream::from(connector.connect(credentials.server_name(), socket).await?);
        send(&mut stream, &purpose).await?;
        let (encrypted, extra_ips) = receive::<Acceptance>(&mut stream).await?.map_err(malformed)?;
        Ok(Established { peer: identify(&stream, address)?, stream, encrypted, extra_ips })
    };
    let outcome: io::Result<_> = tokio::time::timeout(HANDSHAKE_TIMEOUT, attempt)
        .await
        .unwrap_or_else(|_| Err(io::Error::other("it accepts connections but does not answer")));
    outcome.map_err(|error| explain(&error, address)).inspect_err(warn_if_permanent)
}

fn explain(error: &io::Error, address: SocketAddr) -> Error {
    use rustls::Error::{AlertReceived, InvalidCertificate};
    let reason = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(InvalidCertificate(CertificateError::Expired | CertificateError::ExpiredContext { .. })) => {
            format!("its credentials have expired, by this machine's clock; {RENEW}")
        }
        Some(AlertReceived(AlertDescription::CertificateExpired)) => {
            format!("by its clock, our credentials have expired; {RENEW}")
        }
        Some(InvalidCertificate(CertificateError::BadSignature | CertificateError::UnknownIssuer)) => {
            "its certificate and ours are from different authorities; give both the latest credentials".into()
        }
        _ if error.kind() == io::ErrorKind::InvalidData => error.to_string(),
        _ => return Error::Unreachable { address, reason: error.to_string() },
    };
    Error::Rejected { address, reason }
}

/// Logs an error that retrying cannot cure, at a limited rate. A running node retries after a rejection as it does in
/// an outage, and would otherwise stall with no explanation.
pub(crate) fn warn_if_permanent(error: &Error) {
    static LAST: Mutex<Option<Instant>> = Mutex::new(None);
    let mut last = LAST.lock();
    if error.is_permanent() && last.is_none_or(|last| last.elapsed() >= WARNING_INTERVAL) {
        *last = Some(Instant::now());
        tracing::warn!("{error}");
    }
}

fn identify(stream: &Stream, address: SocketAddr) -> io::Result<Peer> {
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let claims = certificate.ok_or("it has no certificate").and_then(Claims::of).map_err(malformed)?;
    Ok(Peer { role: claims.role, address, expiry: claims.expiry, id: claims.id, scope: claims.scope })
}

pub(crate) async fn accept(
    endpoint: &Endpoint,
    mut socket: TcpStream,
    offer: Offered,
) -> io::Result<(Established, Purpose)> {
    let address = socket.peer_addr()?;
    let credentials = &endpoint.credentials;
    socket.write_all(&greeting(credentials.cluster())).await?;
    expect_greeting(&mut socket, credentials.cluster()).await?;
    let mut stream =
        Stream::from(TlsAcceptor::from(credentials.keys().accepting.clone()).accept(socket).await?);
    let peer = identify(&stream, address)?;

    let purpose = receive(&mut stream).await?;
    let acceptance: Acceptance = match &purpose {
        _ if !credentials.accepts(&peer) => {
            Err(format!("our credentials ({}) have been revoked; ask the operator for new ones", peer.id))
        }
        Purpose::Control { service } if service == offer.service => Ok((true, Vec::new())),
        Purpose::Lane { encrypt } if offer.lanes => {
            Ok((*encrypt || endpoint.encrypt_bulk, endpoint.extra_ips.clone()))
        }
        _ => Err(format!(
            "that is the address of a {} server; check the addresses that were configured",
            offer.service
        )),
    };
    send(&mut stream, &acceptance).await?;
    let (encrypted, extra_ips) = acceptance.map_err(malformed)?;
    Ok((Established { stream, encrypted, peer, extra_ips }, purpose))
}

pub(crate) fn greeting(cluster: ClusterId) -> Vec<u8> {
    [&MAGIC[..], &PROTOCOL_VERSION.to_be_bytes(), &cluster.0.to_be_bytes(), MESSAGES.as_bytes()].concat()
}

pub(crate) async fn expect_greeting(socket: &mut TcpStream, ours: ClusterId) -> io::Result<()> {
    let mut greeting = [0; 16];
    socket.read_exact(&mut greeting).await?;
    let mut rest = greeting
        .strip_prefix(MAGIC)
        .ok_or_else(|| malformed("it is not a Catena node; check the address and the port"))?;
    let (version, theirs) = (rest.read_u16().await?, ClusterId(rest.read_u64().await?));
    if version != PROTOCOL_VERSION {
        return Err(malformed(format!(
            "it speaks protocol version {version} and this build speaks {PROTOCOL_VERSION}; install the same release on both"
        )));
    }
    if theirs != ours {
        return Err(malformed(format!(
            "it belongs to cluster {theirs}, but these credentials are for cluster {ours}; check the address and the credentials"
        )));
    }
    let mut messages = [0; MESSAGES.len()];
    socket.read_exact(&mut messages).await?;
    if messages != MESSAGES.as_bytes() {
        return Err(malformed(format!(
            "it was built with messages {} and this build has {MESSAGES}; install the same release on both",
            messages.escape_ascii()
        )));
    }
    Ok(())
}

async fn send(stream: &mut Stream, message: &impl Serialize) -> io::Result<()> {
    let body = postcard::to_stdvec(message).map_err(malformed)?;
    let length = u8::try_from(body.len()).map_err(malformed)?;
    stream.write_all(&[&[length], &body[..]].concat()).await?;
    stream.flush().await
}

async fn receive<T: DeserializeOwned>(stream: &mut Stream) -> io::Result<T> {
    let mut body = vec![0; stream.read_u8().await?.into()];
    stream.read_exact(&mut body).await?;
    postcard::from_bytes(&body).map_err(malformed)
}
