//! Reloads a credentials file when it changes, so that an operator renews credentials by replacing the file.
//! Reading can block, so it has a thread of its own.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use tokio::sync::Notify;

use super::{CredentialsError, Expiry, Keys, RENEW, read};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(6 * 3600);
const EXPIRED_WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Some credentials of this process have been replaced, and may revoke a peer's.
pub(super) static RELOADED: Notify = Notify::const_new();

/// Starts the thread, which ends when the credentials are dropped.
pub(super) fn follow(path: PathBuf, mut seen: Vec<u8>, keys: Weak<RwLock<Arc<Keys>>>) -> std::io::Result<()> {
    let run = move || {
        let mut warner = ExpiryWarner::new(path.clone());
        let mut was_readable = true;
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let Some(keys) = keys.upgrade() else { return };
            let pem = read(&path);
            if let (true, Err(error)) = (std::mem::replace(&mut was_readable, pem.is_ok()), &pem) {
                tracing::warn!("keeping the old credentials, and any old list of revoked ones: {error}");
            }
            if let Some(pem) = pem.ok().filter(|pem| *pem != seen) {
                match replace_keys(&path, &pem, &keys) {
                    Ok(expiry) => tracing::info!(path = %path.display(), %expiry, "renewed the credentials"),
                    Err(error) => tracing::error!("keeping the old credentials: {error}"),
                }
                seen = pem;
            }
            let expiry = keys.read().claims.expiry;
            warner.remind(expiry);
        }
    };
    crate::without_signals(|| std::thread::Builder::new().name("credentials".into()).spawn(run)).map(drop)
}

pub(super) fn replace_keys(
    path: &Path,
    pem: &[u8],
    keys: &RwLock<Arc<Keys>>,
) -> Result<Expiry, CredentialsError> {
    let (old, new) = (keys.read().claims, Keys::in_file(path, pem)?);
    let claims = new.claims;
    if (claims.role, claims.cluster) != (old.role, old.cluster) {
        let (found, wanted) = (claims.role.name_in(claims.cluster), old.role.name_in(old.cluster));
        return Err(CredentialsError::Another { path: path.into(), found, wanted });
    }
    if claims.scope != old.scope {
        let (found, wanted) = (claims.scope.to_string(), format!("for {} until it restarts", old.scope));
        return Err(CredentialsError::Another { path: path.into(), found, wanted });
    }
    *keys.write() = new.into();
    RELOADED.notify_waiters();
    Ok(claims.expiry)
}

/// Logs that a certificate is about to expire, or has, now and then.
pub struct ExpiryWarner {
    path: PathBuf,
    last: Option<Instant>,
}

impl ExpiryWarner {
    /// `path` names the certificate in the warnings.
    pub fn new(path: PathBuf) -> Self {
        Self { path, last: None }
    }

    /// Logs a warning if one is due: every six hours before the expiry, and every minute after it.
    pub fn remind(&mut self, expiry: Expiry) {
        let interval = if expiry.has_passed() { EXPIRED_WARNING_INTERVAL } else { WARNING_INTERVAL };
        if !expiry.is_near() || self.last.is_some_and(|last| last.elapsed() < interval) {
            return;
        }
        self.last = Some(Instant::now());
        if expiry.has_passed() {
            tracing::error!("{}", CredentialsError::Expired { path: self.path.clone(), expiry });
        } else {
            tracing::warn!("the credentials at {} expire at {expiry}; {RENEW}", self.path.display());
        }
    }
}
