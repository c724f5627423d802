//! The opening of every connection.
//!
//! 1. In the clear, each side names its protocol version and its cluster. No trust rests on this: it is there so that
//!    a mistake gets a better explanation than a failed signature. Every release must keep this layout.
//! 2. Mutual TLS. The listener must hold the cluster's server credentials.
//! 3. Inside TLS, the dialer says [`Hello`], and the listener gives its [`Acceptance`]. Both repeat their versions, now
//!    that nobody in between can change them.
//!
//! The dialer is silent from its hello until the acceptance, and the listener from the acceptance until the
//! first request. So no byte is in flight when a lane drops to plain TCP.

use std::fmt::Display;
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

use crate::encoding::{decode, encode};
use crate::error::malformed;
use crate::names::Name;
use crate::no_sigpipe::NoSigpipe;
use crate::shared_subnets::keep_to_own_interface;
use crate::shares::{ClientConnections, CountedConnection};
use crate::{Claims, Endpoint, Error, PROTOCOL_VERSION, Peer, RENEW, check_protocol_version};

const MAGIC: &[u8; 6] = b"CATENA";
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

const WARNING_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) type Stream = tokio_rustls::TlsStream<NoSigpipe<TcpStream>>;

/// The dialer's first message inside TLS.
#[derive(Serialize, Deserialize)]
pub struct Hello {
    protocol_version: u16,
    purpose: Purpose,
}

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

/// The listener's answer to [`Hello`].
#[derive(Serialize, Deserialize)]
pub struct Acceptance {
    protocol_version: u16,
    /// The text says why the connection is refused.
    terms: Result<Terms, String>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Terms {
    /// TLS stays on after the handshake.
    encrypted: bool,
    /// The listener's [`Endpoint::extra_ips`].
    extra_ips: Vec<IpAddr>,
}

/// The largest [`Hello`] or [`Acceptance`].
const MAX_MESSAGE_BYTES: usize = 4 << 10;
/// The most addresses that a server may have besides its main one.
pub(crate) const MAX_EXTRA_IPS: usize = 7;

pub(crate) struct Established {
    pub stream: Stream,
    pub encrypted: bool,
    pub peer: Peer,
    /// The listener's [`Endpoint::extra_ips`].
    pub extra_ips: Vec<IpAddr>,
}

/// The kinds of connection that a listener accepts.
#[derive(Clone)]
pub(crate) struct Offered {
    pub service: &'static str,
    pub lanes: bool,
    pub connections: ClientConnections,
}

/// A connection that a listener has accepted.
pub(crate) enum Accepted {
    Control(Established, CountedConnection),
    Lane(Established),
}

pub(crate) async fn dial(
    endpoint: &Endpoint,
    address: SocketAddr,
    purpose: Purpose,
) -> Result<Established, Error> {
    let mut was_greeted = false;
    let name = Name::of(address);
    let attempt = async {
        let mut socket = endpoint.connect(address).await?;
        keep_to_own_interface(endpoint, &socket);
        let credentials = &endpoint.credentials;
        socket.write_all(&greeting(credentials.cluster())).await?;
        expect_greeting(&mut socket, credentials.cluster()).await?;
        was_greeted = true;
        let connector = TlsConnector::from(credentials.keys().dialing.clone());
        let mut stream = Stream::from(connector.connect(credentials.server_name(), NoSigpipe(socket)).await?);
        send(&mut stream, &Hello { protocol_version: PROTOCOL_VERSION, purpose }).await?;
        let Acceptance { protocol_version, terms } = receive(&mut stream).await?;
        let peer = identify(&stream, address, protocol_version)?;
        if !credentials.accepts(&peer) {
            let id = peer.id;
            return Err(malformed(format!(
                "its credentials ({id}) have been revoked; give it the new server.pem"
            )));
        }
        let Terms { encrypted, extra_ips } = terms.map_err(malformed)?;
        Ok(Established { peer, stream, encrypted, extra_ips })
    };
    let outcome: io::Result<_> = tokio::time::timeout(HANDSHAKE_TIMEOUT, attempt)
        .await
        .unwrap_or_else(|_| Err(io::Error::other("it accepts connections but does not answer")));
    name.filter(|_| outcome.is_err()).into_iter().for_each(Name::look_up_soon);
    outcome.map_err(|error| explain(&error, address, was_greeted)).inspect_err(warn_if_permanent)
}

fn explain(error: &io::Error, address: SocketAddr, was_greeted: bool) -> Error {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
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
        // A listener closes its oldest handshakes when it has too many.
        _ if was_greeted && matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe) => {
            return Error::Busy { address };
        }
        _ => return Error::Unreachable { address, reason: error.to_string() },
    };
    Error::Rejected { address, reason }
}

/// Logs an error that retrying cannot cure, at a limited rate. A running node retries after a rejection as it does in
/// an outage, and would otherwise stall with no explanation.
pub(crate) fn warn_if_permanent(error: &Error) {
    if error.is_permanent() {
        warn_at_intervals(error);
    }
}

/// Logs a warning, unless this function has logged one recently.
pub(crate) fn warn_at_intervals(warning: &dyn Display) {
    static LAST: Mutex<Option<Instant>> = Mutex::new(None);
    let mut last = LAST.lock();
    if last.is_none_or(|last| last.elapsed() >= WARNING_INTERVAL) {
        *last = Some(Instant::now());
        tracing::warn!("{warning}");
    }
}

fn identify(stream: &Stream, address: SocketAddr, protocol_version: u16) -> io::Result<Peer> {
    check_protocol_version(protocol_version)?;
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let claims = certificate.ok_or("it has no certificate").and_then(Claims::of).map_err(malformed)?;
    let Claims { role, expiry, id, scope, .. } = claims;
    Ok(Peer { role, address, expiry, id, scope, protocol_version })
}

pub(crate) async fn accept(
    endpoint: &Endpoint,
    mut socket: TcpStream,
    offer: Offered,
) -> io::Result<Accepted> {
    let address = socket.peer_addr()?;
    keep_to_own_interface(endpoint, &socket);
    let credentials = &endpoint.credentials;
    socket.write_all(&greeting(credentials.cluster())).await?;
    expect_greeting(&mut socket, credentials.cluster()).await?;
    let mut stream = Stream::from(
        TlsAcceptor::from(credentials.keys().accepting.clone()).accept(NoSigpipe(socket)).await?,
    );
    let Hello { protocol_version, purpose } = receive(&mut stream).await?;
    let peer = identify(&stream, address, protocol_version)?;

    let mut counted = None;
    let terms = match &purpose {
        _ if !credentials.accepts(&peer) => {
            Err(format!("our credentials ({}) have been revoked; ask the operator for new ones", peer.id))
        }
        Purpose::Control { service } if service == offer.service => {
            counted = offer.connections.count(&peer);
            counted.is_some().then(|| Terms { encrypted: true, extra_ips: Vec::new() }).ok_or_else(|| {
                warn_at_intervals(&format_args!("credentials {} have too many connections", peer.id));
                "it has too many connections from clients with our credentials; raise its limit on open files"
                    .into()
            })
        }
        Purpose::Lane { encrypt } if offer.lanes => {
            Ok(Terms { encrypted: *encrypt || endpoint.encrypt_bulk, extra_ips: endpoint.extra_ips.clone() })
        }
        _ => Err(format!(
            "that is the address of a {} server; check the addresses that were configured",
            offer.service
        )),
    };
    send(&mut stream, &Acceptance { protocol_version: PROTOCOL_VERSION, terms: terms.clone() }).await?;
    let Terms { encrypted, extra_ips } = terms.map_err(malformed)?;
    let established = Established { stream, encrypted, peer, extra_ips };
    Ok(match counted {
        Some(counted) => Accepted::Control(established, counted),
        None => Accepted::Lane(established),
    })
}

pub(crate) fn greeting(cluster: ClusterId) -> Vec<u8> {
    [&MAGIC[..], &PROTOCOL_VERSION.to_be_bytes(), &cluster.0.to_be_bytes()].concat()
}

pub(crate) async fn expect_greeting(socket: &mut TcpStream, ours: ClusterId) -> io::Result<()> {
    let mut greeting = [0; 16];
    socket.read_exact(&mut greeting).await?;
    let mut rest = greeting
        .strip_prefix(MAGIC)
        .ok_or_else(|| malformed("it is not a Catena node; check the address and the port"))?;
    let (version, theirs) = (rest.read_u16().await?, ClusterId(rest.read_u64().await?));
    check_protocol_version(version)?;
    if theirs != ours {
        return Err(malformed(format!(
            "it belongs to cluster {theirs}, but these credentials are for cluster {ours}; check the address and the credentials"
        )));
    }
    Ok(())
}

async fn send(stream: &mut Stream, message: &impl Serialize) -> io::Result<()> {
    let body = encode(message);
    let length = u16::try_from(body.len()).map_err(malformed)?;
    stream.write_all(&[&length.to_be_bytes(), &body[..]].concat()).await?;
    stream.flush().await
}

async fn receive<T: DeserializeOwned>(stream: &mut Stream) -> io::Result<T> {
    let bytes = stream.read_u16().await?.into();
    if bytes > MAX_MESSAGE_BYTES {
        return Err(malformed(Error::TooLarge { bytes, limit: MAX_MESSAGE_BYTES }));
    }
    let mut body = vec![0; bytes];
    stream.read_exact(&mut body).await?;
    decode(&body).map_err(malformed)
}
