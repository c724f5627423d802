//! Issuing certificates. No node needs any of this: an authority's directory can be kept offline.
//!
//! etcd has an authority of its own. It takes any certificate that its authority signed, so if the two were
//! one, a host that may only mount could connect to the store.

use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use catena_types::ClusterId;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use super::claims::{DAY, named};
use super::{CredentialsError, CredentialsId, Expiry, REVOKED, Role, Scope, invalid, read, revoked_in};

type Result<T> = std::result::Result<T, CredentialsError>;

const OURS: &str = "authority";
const ETCD: &str = "etcd-authority";
const REVOKED_FILE: &str = "revoked";
const END_OF_CERTIFICATE: &str = "-----END CERTIFICATE-----\n";

/// The key that signs a cluster's credentials. It never expires.
pub struct Authority {
    cluster: ClusterId,
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
    revoked: BTreeSet<CredentialsId>,
}

/// Signs the certificates of etcd's members, and of its users.
pub struct EtcdAuthority(Authority);

impl Authority {
    /// The lifetime of credentials, unless the operator gives another.
    pub const DEFAULT_DAYS: u32 = 365;

    /// Creates a cluster in `directory`, with a year's credentials for each role.
    pub fn create_cluster(directory: &Path) -> Result<Self> {
        let authority = Self::create(directory, None)?;
        let expiry = Expiry::after(DAY * Self::DEFAULT_DAYS);
        Role::ALL.iter().try_for_each(|&role| authority.issue(role, expiry, &role.file_in(directory)))?;
        Ok(authority)
    }

    /// Creates an authority for a new cluster, or a replacement for an existing cluster's. Credentials from the old and
    /// the new authority do not accept each other.
    pub fn create(directory: &Path, cluster: Option<ClusterId>) -> Result<Self> {
        let mut paths =
            Role::ALL.map(|role| role.file_in(directory)).into_iter().chain([file(directory, OURS)]);
        if let Some(path) = paths.find(|path| path.exists()) {
            return Err(CredentialsError::Exists(path));
        }
        Self::new(OURS, cluster.unwrap_or_else(|| ClusterId(rand::random()))).save(directory, OURS)
    }

    /// Loads the authority in `directory`, with its list of revocations.
    pub fn open(directory: &Path) -> Result<Self> {
        let (authority, path) = (Self::load(directory, OURS)?, directory.join(REVOKED_FILE));
        let list = if path.exists() { read(&path)? } else { Vec::new() };
        Ok(Self { revoked: revoked_in(&list).map_err(invalid(&path))?, ..authority })
    }

    /// The cluster for which it signs.
    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// Issues credentials, and replaces the file at `path` with them atomically.
    pub fn issue(&self, role: Role, expiry: Expiry, path: &Path) -> Result<()> {
        write_secret(path, &self.credentials(role, Scope::UNLIMITED, expiry))
    }

    /// As [`Self::issue`], for a client.
    pub fn issue_within(&self, scope: Scope, expiry: Expiry, path: &Path) -> Result<()> {
        write_secret(path, &self.credentials(Role::Client, scope, expiry))
    }

    /// Adds credentials to the list of revocations. A node refuses them only once its own file has been issued again.
    pub fn revoke(&mut self, directory: &Path, ids: &[CredentialsId]) -> Result<()> {
        self.revoked.extend(ids);
        write_secret(&directory.join(REVOKED_FILE), &self.revocations())
    }

    fn revocations(&self) -> String {
        self.revoked.iter().map(|id| format!("{REVOKED}{id}\n")).collect()
    }

    /// etcd's authority, which is made in the same `directory` when it is first wanted.
    pub fn for_etcd(&self, directory: &Path) -> Result<EtcdAuthority> {
        match file(directory, ETCD).exists() {
            true => Self::load(directory, ETCD),
            false => Self::new(ETCD, self.cluster).save(directory, ETCD),
        }
        .map(EtcdAuthority)
    }

    pub(super) fn ephemeral() -> Self {
        Self::new(OURS, ClusterId(rand::random()))
    }

    pub(super) fn credentials(&self, role: Role, scope: Scope, expiry: Expiry) -> String {
        let mut params = describe(&role.name_in(self.cluster), role == Role::Server, expiry);
        let uris = scope.uris().into_iter().map(|uri| rcgen::SanType::URI(uri.try_into().expect("ASCII")));
        params.subject_alt_names.extend(uris);
        // They come first, so that a file that was truncated cannot be loaded without them.
        self.revocations() + &self.file_for(params)
    }

    pub(super) fn file_for(&self, mut params: CertificateParams) -> String {
        let name = params.distinguished_name.get(&DnType::CommonName);
        let Some(rcgen::DnValue::Utf8String(name)) = name else { unreachable!("every holder has a name") };
        params.subject_alt_names.push(rcgen::SanType::DnsName(name.as_str().try_into().expect("ASCII")));
        let (certificate, key) = self.sign(&params);
        [&self.certificate[..], &certificate, &key].concat()
    }

    fn new(kind: &str, cluster: ClusterId) -> Self {
        let (params, key) = (describe_authority(kind, cluster), new_key());
        let certificate = params.self_signed(&key).expect("fixed, valid parameters").pem();
        Self { cluster, certificate, issuer: Issuer::new(params, key), revoked: BTreeSet::new() }
    }

    fn save(self, directory: &Path, kind: &str) -> Result<Self> {
        let pem = self.certificate.clone() + &self.issuer.key().serialize_pem();
        write_secret(&file(directory, kind), &pem).map(|()| self)
    }

    fn load(directory: &Path, kind: &str) -> Result<Self> {
        let path = file(directory, kind);
        if !path.exists() {
            return Err(CredentialsError::NoAuthority(directory.into()));
        }
        let authority = Self::parse(&String::from_utf8_lossy(&read(&path)?), kind);
        authority.ok_or(CredentialsError::Invalid { path, reason: "it is no authority".into() })
    }

    fn parse(pem: &str, kind: &str) -> Option<Self> {
        let (certificate, key) = pem.split_at(pem.find(END_OF_CERTIFICATE)? + END_OF_CERTIFICATE.len());
        let (holder, cluster) = named(&CertificateDer::from_pem_slice(certificate.as_bytes()).ok()?)?;
        let issuer = Issuer::new(describe_authority(kind, cluster), KeyPair::from_pem(key).ok()?);
        (holder == kind).then(|| Self {
            cluster,
            certificate: certificate.into(),
            issuer,
            revoked: BTreeSet::new(),
        })
    }

    /// A certificate, and its new key.
    fn sign(&self, params: &CertificateParams) -> (String, String) {
        let key = new_key();
        (params.signed_by(&key, &self.issuer).expect("fixed, valid parameters").pem(), key.serialize_pem())
    }
}

impl EtcdAuthority {
    /// Writes `ca.pem`, `cert.pem` and `key.pem`. etcd takes `name` for the user's. With `addresses`, the
    /// holder may also serve at them.
    pub fn issue(&self, name: &str, addresses: &[IpAddr], expiry: Expiry, directory: &Path) -> Result<()> {
        let mut params = describe(name, !addresses.is_empty(), expiry);
        params.subject_alt_names =
            addresses.iter().map(|&address| rcgen::SanType::IpAddress(address)).collect();
        let (certificate, key) = self.0.sign(&params);
        let files = [("ca.pem", &self.0.certificate), ("cert.pem", &certificate), ("key.pem", &key)];
        files.iter().try_for_each(|(name, pem)| write_secret(&directory.join(name), pem))
    }
}

fn file(directory: &Path, kind: &str) -> PathBuf {
    directory.join(format!("{kind}.pem"))
}

fn describe_authority(kind: &str, cluster: ClusterId) -> CertificateParams {
    let name = format!("{kind}.{cluster}.catena");
    let mut params = CertificateParams::new([name.clone()]).expect("a valid DNS name");
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// It is valid from decades ago, so that a clock that is behind stops nothing.
pub(super) fn describe(name: &str, serves: bool, expiry: Expiry) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.extended_key_usages = if serves { vec![ClientAuth, ServerAuth] } else { vec![ClientAuth] };
    params.not_after = expiry.0;
    params
}

fn new_key() -> KeyPair {
    KeyPair::generate_for(&rcgen::PKCS_ED25519).expect("the system provides random numbers")
}

fn write_secret(path: &Path, pem: &str) -> Result<()> {
    let write = || -> io::Result<()> {
        let directory = std::path::absolute(path)?.parent().ok_or(io::ErrorKind::IsADirectory)?.to_owned();
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        let temporary = directory.join(format!(".{:x}.new", rand::random::<u64>()));
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&temporary)?;
        file.write_all(pem.as_bytes())?;
        file.sync_all()?;
        fs::rename(temporary, path)?;
        File::open(directory)?.sync_all()
    };
    write().map_err(|cause| CredentialsError::Io { path: path.into(), cause })
}
