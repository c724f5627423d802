//! Who a node is.
//!
//! A cluster has a certificate authority of its own, which signs one certificate for each role and whose
//! key is then forgotten. A certificate names `ROLE.CLUSTER.catena`. A credentials file is PEM: the
//! authority, the certificate, and its key.

use std::fmt;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use catena_types::ClusterId;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    KeyUsagePurpose,
};
use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{CertificateError, ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// An operator: may change the cluster.
    Admin,
    /// A storage server, a manager or a meta server. Only these may listen.
    Server,
    /// A mount or a library: may use files, and nothing more.
    Client,
}

impl Role {
    pub const ALL: [Self; 3] = [Self::Admin, Self::Server, Self::Client];

    /// The file that [`Credentials::create`] writes for this role: `admin.pem`, `server.pem`, `client.pem`.
    pub fn file_in(self, directory: &Path) -> PathBuf {
        directory.join(format!("{self}.pem"))
    }

    fn name_in(self, cluster: ClusterId) -> String {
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

#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    #[error("cannot use the credentials at {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{0} already exists; new credentials make a new cluster, so choose another directory")]
    Exists(PathBuf),
    #[error("the credentials at {0} have expired; check this machine's clock")]
    Expired(PathBuf),
    #[error("{path} does not hold Catena credentials ({reason}); copy it again from where it was created")]
    Invalid { path: PathBuf, reason: String },
}

/// One role's proof of belonging to one cluster. Cheap to clone.
#[derive(Clone)]
pub struct Credentials {
    cluster: ClusterId,
    role: Role,
    pub(crate) dialing: Arc<ClientConfig>,
    pub(crate) accepting: Arc<ServerConfig>,
}

impl Credentials {
    /// Founds a cluster: writes [`Role::file_in`] for each role, readable by the owner alone.
    pub fn create(directory: &Path) -> Result<ClusterId, CredentialsError> {
        let failed = |path: &Path, cause| CredentialsError::Io { path: path.into(), cause };
        let paths = Role::ALL.map(|role| role.file_in(directory));
        if let Some(path) = paths.iter().find(|path| path.exists()) {
            return Err(CredentialsError::Exists(path.clone()));
        }
        fs::create_dir_all(directory).map_err(|cause| failed(directory, cause))?;
        let authority = Authority::new(ClusterId(rand::random()));
        for (role, path) in Role::ALL.into_iter().zip(&paths) {
            write_secret(path, &authority.issue(authority.describe(role)))
                .map_err(|cause| failed(path, cause))?;
        }
        fs::File::open(directory).and_then(|handle| handle.sync_all()).map_err(|e| failed(directory, e))?;
        Ok(authority.cluster)
    }

    /// Founds a cluster that exists only in memory: the admin's, the servers' and the clients' credentials.
    pub fn ephemeral() -> [Self; 3] {
        let authority = Authority::new(ClusterId(rand::random()));
        Role::ALL.map(|role| {
            Self::parse(authority.issue(authority.describe(role)).as_bytes()).expect("just issued")
        })
    }

    pub fn load(path: &Path) -> Result<Self, CredentialsError> {
        let pem = fs::read(path).map_err(|cause| CredentialsError::Io { path: path.into(), cause })?;
        Self::parse(&pem).map_err(|error| match error.downcast_ref() {
            Some(rustls::Error::InvalidCertificate(
                CertificateError::Expired | CertificateError::ExpiredContext { .. },
            )) => CredentialsError::Expired(path.into()),
            _ => CredentialsError::Invalid { path: path.into(), reason: error.to_string() },
        })
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    pub fn role(&self) -> Role {
        self.role
    }

    /// What every listener of this cluster must prove to be.
    pub(crate) fn server_name(&self) -> ServerName<'static> {
        Role::Server.name_in(self.cluster).try_into().expect("a valid DNS name")
    }

    fn parse(pem: &[u8]) -> Result<Self, Box<dyn std::error::Error>> {
        let certificates: Vec<_> = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?;
        let [authority, own] = <[_; 2]>::try_from(certificates).map_err(|_| "expected two certificates")?;
        let key = PrivateKeyDer::from_pem_slice(pem)?;
        let (role, cluster) = identity(&own).ok_or("the certificate names no role")?;

        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);
        let provider = Arc::new(provider());
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        verifier.verify_client_cert(&own, &[], UnixTime::now())?;

        let mut dialing = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![own.clone()], key.clone_key())?;
        dialing.resumption = Resumption::disabled();
        let mut accepting = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![own], key)?;
        // A lane may drop to plain TCP after the handshake, so TLS must have nothing more to say.
        accepting.send_tls13_tickets = 0;
        Ok(Self { cluster, role, dialing: dialing.into(), accepting: accepting.into() })
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.role.name_in(self.cluster))
    }
}

/// Prefers AES-128, the cheapest cipher for bulk data. Every new lane makes a handshake, and the default key
/// exchange, P-384, would be most of its cost.
fn provider() -> rustls::crypto::CryptoProvider {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with only a C compiler")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.kx_groups.sort_by_key(|group| group.name() != rustls::NamedGroup::X25519);
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    provider
}

/// What a certificate claims. It counts only once the certificate has been verified.
pub(crate) fn identity(certificate: &CertificateDer<'_>) -> Option<(Role, ClusterId)> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let name = certificate.valid_dns_names().next()?;
    let cluster = ClusterId(u64::from_str_radix(name.split('.').nth(1)?, 16).ok()?);
    let role = Role::ALL.into_iter().find(|role| role.name_in(cluster) == name)?;
    Some((role, cluster))
}

fn write_secret(path: &Path, pem: &str) -> io::Result<()> {
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(pem.as_bytes())?;
    file.sync_all()
}

struct Authority {
    cluster: ClusterId,
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl Authority {
    fn new(cluster: ClusterId) -> Self {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, format!("Catena cluster {cluster}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let issuer = CertifiedIssuer::self_signed(params, new_key()).expect("fixed, valid parameters");
        Self { cluster, issuer }
    }

    /// The certificate is valid for centuries either side of today: a wrong clock must not stop a cluster.
    fn describe(&self, role: Role) -> CertificateParams {
        let name = role.name_in(self.cluster);
        let mut params = CertificateParams::new([name.clone()]).expect("a valid DNS name");
        params.distinguished_name.push(DnType::CommonName, name);
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        if role == Role::Server {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        params
    }

    fn issue(&self, params: CertificateParams) -> String {
        let key = new_key();
        let certificate = params.signed_by(&key, &self.issuer).expect("fixed, valid parameters");
        [self.issuer.pem(), certificate.pem(), key.serialize_pem()].concat()
    }
}

fn new_key() -> KeyPair {
    KeyPair::generate_for(&rcgen::PKCS_ED25519).expect("the system provides random numbers")
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn each_role_gets_a_private_file_that_is_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let cluster = Credentials::create(directory.path()).unwrap();
        assert!(matches!(Credentials::create(directory.path()), Err(CredentialsError::Exists(_))));
        for role in Role::ALL {
            let path = role.file_in(directory.path());
            let credentials = Credentials::load(&path).unwrap();
            assert_eq!((credentials.role(), credentials.cluster()), (role, cluster));
            assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
        }
    }

    #[test]
    fn expired_and_damaged_files_say_so() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let authority = Authority::new(ClusterId(1));
        let mut params = authority.describe(Role::Client);
        params.not_after = rcgen::date_time_ymd(2001, 1, 1);
        let pem = authority.issue(params);
        fs::write(file.path(), &pem).unwrap();
        assert!(matches!(Credentials::load(file.path()), Err(CredentialsError::Expired(_))));
        fs::write(file.path(), &pem[..pem.len() / 2]).unwrap();
        assert!(matches!(Credentials::load(file.path()), Err(CredentialsError::Invalid { .. })));
    }
}
