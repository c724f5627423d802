//! Who a node is.
//!
//! A cluster has an [`Authority`] of its own, which signs certificates for roles. A credentials file is PEM:
//! the authority's certificate, the holder's, and the holder's key. A process watches its file, and opens new
//! connections with what it holds now, as long as that is for the same role, scope and cluster.
//!
//! A file begins with a line for each ID that had been revoked when it was issued. So a revocation travels as a
//! renewal does, and depends on no leader.

mod authority;
mod claims;
mod renewal;
mod scope;
mod signature;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs, io};

use catena_types::ClusterId;
use parking_lot::RwLock;
use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

pub use self::authority::{Authority, EtcdAuthority};
pub use self::claims::{Claims, CredentialsId, DAY, Expiry, Role};
pub use self::renewal::ExpiryWarner;
pub use self::scope::{Scope, Volumes};
pub use self::signature::Signature;
use crate::Peer;

const REVOKED: &str = "revoked ";
/// How long a connection may outlast the revocation of its peer's credentials.
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How long a connection may outlast an expiry that a step of the clock has brought forward.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(30);

/// What to do about credentials that expire.
pub const RENEW: &str =
    "issue new ones with `catena credentials` and replace the file, which needs no restart";

/// Why a credentials file, or an authority's directory, cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    /// The file cannot be read or written.
    #[error("cannot use the credentials at {path}: {cause}; check the path, and that this user may use it")]
    Io {
        /// The file concerned.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// Creating an authority would overwrite this file.
    #[error(
        "{0} already exists; to renew credentials use `catena credentials issue`, or choose another directory"
    )]
    Exists(PathBuf),
    /// This directory holds no authority.
    #[error("{0} holds no authority.pem; name the directory that `catena credentials create` wrote")]
    NoAuthority(PathBuf),
    /// The certificate has expired, by this machine's clock.
    #[error("the credentials at {path} expired at {expiry}; if this machine's clock is right, {RENEW}")]
    Expired {
        /// The file concerned.
        path: PathBuf,
        /// When it expired.
        expiry: Expiry,
    },
    /// The file is damaged, or is not a credentials file.
    #[error("{path} does not hold Catena credentials ({reason}); copy it again from where it was issued")]
    Invalid {
        /// The file concerned.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// A running process's file was replaced by one for another role, cluster or scope.
    #[error("{path} is now for {found}, but this process is {wanted}; put the right file there")]
    Another {
        /// The file concerned.
        path: PathBuf,
        /// What the new file is for.
        found: String,
        /// What the process is running as.
        wanted: String,
    },
}

/// One role's proof of belonging to one cluster. Cheap to clone.
#[derive(Clone)]
pub struct Credentials(Arc<RwLock<Arc<Keys>>>);

/// What one version of the file holds.
#[derive(Clone)]
pub(crate) struct Keys {
    pub claims: Claims,
    revoked: BTreeSet<CredentialsId>,
    own: Arc<CertifiedKey>,
    verifier: Arc<dyn ClientCertVerifier>,
    pub dialing: Arc<ClientConfig>,
    pub accepting: Arc<ServerConfig>,
}

impl Credentials {
    /// Creates a cluster that exists only in memory: the admin's, the servers' and the clients' credentials.
    pub fn ephemeral() -> [Self; 3] {
        let (authority, expiry) = (Authority::ephemeral(), Expiry::after(DAY * Authority::DEFAULT_DAYS));
        Role::ALL.map(|role| {
            Keys::parse(authority.credentials(role, Scope::UNLIMITED, expiry).as_bytes())
                .expect("just issued")
                .into()
        })
    }

    /// Reads the file, and starts a thread that reloads it whenever it changes.
    pub fn load(path: &Path) -> Result<Self, CredentialsError> {
        let pem = read(path)?;
        let credentials = Self::from(Keys::in_file(path, &pem)?);
        std::path::absolute(path)
            .and_then(|path| renewal::follow(path, pem, Arc::downgrade(&credentials.0)))
            .map_err(|cause| CredentialsError::Io { path: path.into(), cause })?;
        Ok(credentials)
    }

    /// What the current certificate states.
    pub fn claims(&self) -> Claims {
        self.0.read().claims
    }

    /// The cluster that the credentials belong to.
    pub fn cluster(&self) -> ClusterId {
        self.claims().cluster
    }

    /// The role that they grant.
    pub fn role(&self) -> Role {
        self.claims().role
    }

    /// Whether a peer may keep its connection. It may not once its credentials have been revoked or, unless it is a
    /// server, have expired: servers that have renewed still use their old connections, and must not all lose them at
    /// once.
    pub(crate) fn accepts(&self, peer: &Peer) -> bool {
        (peer.role == Role::Server || !peer.expiry.has_passed()) && !self.0.read().revoked.contains(&peer.id)
    }

    /// Returns once the peer may no longer keep its connection.
    pub(crate) async fn until_refused(&self, peer: &Peer) {
        loop {
            let reload = renewal::RELOADED.notified();
            if !self.accepts(peer) {
                return;
            }
            let left = if peer.role == Role::Server { Duration::MAX } else { peer.expiry.left() };
            let _ = tokio::time::timeout(left.min(CLOCK_CHECK_INTERVAL), reload).await;
        }
    }

    pub(crate) fn keys(&self) -> Arc<Keys> {
        self.0.read().clone()
    }

    /// What every listener of this cluster must prove to be.
    pub(crate) fn server_name(&self) -> ServerName<'static> {
        Role::Server.name_in(self.cluster()).try_into().expect("a valid DNS name")
    }
}

impl Claims {
    /// What a credentials file claims, even if it has expired.
    pub fn in_file(path: &Path) -> Result<Self, CredentialsError> {
        Keys::parse(&read(path)?).map(|keys| keys.claims).map_err(invalid(path))
    }
}

impl From<Keys> for Credentials {
    fn from(keys: Keys) -> Self {
        Self(Arc::new(RwLock::new(keys.into())))
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.role().name_in(self.cluster()))
    }
}

impl Keys {
    fn in_file(path: &Path, pem: &[u8]) -> Result<Self, CredentialsError> {
        let keys = Self::parse(pem).map_err(invalid(path))?;
        match keys.claims.expiry {
            expiry if expiry.has_passed() => Err(CredentialsError::Expired { path: path.into(), expiry }),
            _ => Ok(keys),
        }
    }

    /// Checks everything but the expiry.
    fn parse(pem: &[u8]) -> Result<Self, Box<dyn std::error::Error>> {
        let certificates: Vec<_> = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?;
        let [authority, own] = <[_; 2]>::try_from(certificates).map_err(|_| "expected two certificates")?;
        let key = PrivateKeyDer::from_pem_slice(pem)?;
        let claims = Claims::of(&own)?;

        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);
        let provider = Arc::new(provider());
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        verify_ignoring_expiry(&*verifier, &own, claims.expiry)?;
        let certified = CertifiedKey::from_der(vec![own.clone()], key.clone_key(), &provider)?;

        let mut dialing = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![own.clone()], key.clone_key())?;
        dialing.resumption = Resumption::disabled();
        let mut accepting = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(vec![own], key)?;
        // A lane may drop to plain TCP after the handshake, so TLS must have nothing more to say.
        accepting.send_tls13_tickets = 0;
        Ok(Self {
            claims,
            revoked: revoked_in(pem)?,
            own: certified.into(),
            verifier,
            dialing: dialing.into(),
            accepting: accepting.into(),
        })
    }
}

fn verify_ignoring_expiry(
    verifier: &dyn ClientCertVerifier,
    certificate: &CertificateDer<'_>,
    expiry: Expiry,
) -> Result<(), Box<dyn std::error::Error>> {
    let last_second = Duration::from_secs(expiry.0.unix_timestamp().try_into()?);
    verifier.verify_client_cert(certificate, &[], UnixTime::since_unix_epoch(last_second))?;
    Ok(())
}

fn revoked_in(text: &[u8]) -> Result<BTreeSet<CredentialsId>, Box<dyn std::error::Error>> {
    let ids = str::from_utf8(text)?.lines().filter_map(|line| line.strip_prefix(REVOKED));
    Ok(ids.map(str::parse).collect::<Result<_, _>>()?)
}

fn read(path: &Path) -> Result<Vec<u8>, CredentialsError> {
    fs::read(path).map_err(|cause| CredentialsError::Io { path: path.into(), cause })
}

fn invalid(path: &Path) -> impl FnOnce(Box<dyn std::error::Error>) -> CredentialsError {
    move |error| CredentialsError::Invalid { path: path.into(), reason: error.to_string() }
}

/// Prefers AES-128, the cheapest cipher for bulk data. Every new lane makes a handshake, and the default key
/// exchange, P-384, would be most of its cost. It is removed altogether, because a listener that supports it
/// insists on it, in an extra round trip.
fn provider() -> rustls::crypto::CryptoProvider {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with only a C compiler")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.kx_groups.retain(|group| group.name() == rustls::NamedGroup::X25519);
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    provider
}
