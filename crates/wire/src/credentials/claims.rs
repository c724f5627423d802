//! What a certificate says of its holder.
//!
//! Its DNS name is `ROLE.CLUSTER.catena`. Anything that narrows a role belongs in its URI names, and a
//! certificate with one that this build does not know is refused: ignoring a limit would lift it.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use catena_types::ClusterId;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use serde::{Deserialize, Serialize};

use super::{CredentialsError, Scope};

/// The unit in which the lifetime of credentials is given.
pub const DAY: Duration = Duration::from_secs(24 * 3600);
const SECOND: Duration = Duration::from_secs(1);
/// Warnings begin this long before an expiry.
const WARNING_PERIOD: Duration = DAY.saturating_mul(30);

/// What the holder of a certificate may do in its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    /// An operator: may change the cluster.
    Admin,
    /// A storage server, a manager or a meta server. Only these may listen.
    Server,
    /// A mount or a library: may use files, and nothing more.
    Client,
}

impl Role {
    /// Every role, in order.
    pub const ALL: [Self; 3] = [Self::Admin, Self::Server, Self::Client];

    /// This role's file in an authority's directory: `admin.pem`, `server.pem`, `client.pem`.
    pub fn file_in(self, directory: &Path) -> PathBuf {
        directory.join(format!("{self}.pem"))
    }

    pub(super) fn name_in(self, cluster: ClusterId) -> String {
        format!("{self}.{cluster}.catena")
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Admin => "admin",
            Self::Server => "server",
            Self::Client => "client",
        })
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let role = Self::ALL.into_iter().find(|role| role.to_string() == text);
        role.ok_or("the roles are admin, server and client")
    }
}

/// What a certificate states about its holder. Trust it only once the certificate has been verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claims {
    /// What the holder may do.
    pub role: Role,
    /// The cluster whose authority issued the certificate.
    pub cluster: ClusterId,
    /// When the certificate stops being accepted.
    pub expiry: Expiry,
    /// The volumes that the holder may use. Only a client's scope is ever limited.
    pub scope: Scope,
    /// Identifies the certificate, for revocation.
    pub id: CredentialsId,
}

/// Names one issue of credentials, so that it can be revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CredentialsId(u64);

impl fmt::Display for CredentialsId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for CredentialsId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        id.map(Self).ok_or("an ID has 16 hexadecimal digits, and `catena credentials show FILE` gives it")
    }
}

impl Claims {
    pub(crate) fn of(certificate: &CertificateDer<'_>) -> Result<Self, &'static str> {
        let parsed = webpki::EndEntityCert::try_from(certificate).map_err(|_| "a certificate is damaged")?;
        let (role, cluster) = named(certificate).ok_or("the certificate names no cluster")?;
        let expiry = Expiry::of(certificate).ok_or("the certificate has no expiry")?;
        let role = role.parse()?;
        let scope = Scope::from_uris(&Vec::from_iter(parsed.valid_uri_names()))
            .filter(|scope| role == Role::Client || !scope.is_limited())
            .ok_or("the certificate has a limit that only a later version of Catena knows")?;
        // The serial number is a digest of the holder's key, and is signed.
        let id = parsed.serial().last_chunk().ok_or("the certificate has no serial number")?;
        Ok(Self { role, cluster, expiry, scope, id: CredentialsId(u64::from_be_bytes(*id)) })
    }
}

/// The first two parts of `HOLDER.CLUSTER.catena`.
pub(super) fn named(certificate: &CertificateDer<'_>) -> Option<(String, ClusterId)> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let (holder, cluster) = certificate.valid_dns_names().next()?.strip_suffix(".catena")?.split_once('.')?;
    Some((holder.into(), ClusterId(u64::from_str_radix(cluster, 16).ok()?)))
}

/// When a certificate stops being accepted. This is the only use that Catena makes of the time of day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(into = "String")]
pub struct Expiry(pub(super) time::OffsetDateTime);

impl Expiry {
    /// The expiry of a certificate that is issued now.
    pub fn after(lifetime: Duration) -> Self {
        Self(time::OffsetDateTime::from(SystemTime::now() + lifetime - SECOND).truncate_to_second())
    }

    /// The expiry of the first certificate in a PEM file, whoever issued it.
    pub fn in_file(path: &Path) -> Result<Self, CredentialsError> {
        let certificate = CertificateDer::from_pem_slice(&super::read(path)?).ok();
        let expiry = certificate.and_then(|certificate| Self::of(&certificate));
        expiry.ok_or_else(|| CredentialsError::Invalid { path: path.into(), reason: "no certificate".into() })
    }

    /// webpki tells the date only by refusing a later one. That spares us a second parser of certificates.
    fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let (never, usage) = (UnixTime::since_unix_epoch(Duration::MAX), webpki::KeyUsage::client_auth());
        let Err(webpki::Error::CertExpired { not_after, .. }) =
            certificate.verify_for_usage(&[], &[], &[], never, usage, None, None)
        else {
            return None;
        };
        time::OffsetDateTime::from_unix_timestamp(not_after.as_secs().try_into().ok()?).ok().map(Self)
    }

    /// The time until the expiry. A certificate is accepted until the end of the second that it names.
    pub fn left(self) -> Duration {
        (SystemTime::from(self.0) + SECOND).duration_since(SystemTime::now()).unwrap_or_default()
    }

    /// Whether the certificate has expired, by this machine's clock.
    pub fn has_passed(self) -> bool {
        self.left().is_zero()
    }

    /// Whether it is time to renew, or past it.
    pub fn is_near(self) -> bool {
        self.left() < WARNING_PERIOD
    }
}

impl fmt::Display for Expiry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (hour, minute, second) = self.0.to_hms();
        write!(formatter, "{}T{hour:02}:{minute:02}:{second:02}Z", self.0.date())
    }
}

impl From<Expiry> for String {
    fn from(expiry: Expiry) -> Self {
        expiry.to_string()
    }
}
