//! Checks that each member of etcd answers, lets Catena keep it from filling up, and has no alarm.

use catena_store::Location;
use catena_wire::{Expiry, runtime};

use super::Findings;

impl Findings {
    pub(super) fn store(&mut self, location: &Location) {
        if let Some(certificate) = location.certificate() {
            match Expiry::in_file(&certificate) {
                Ok(expiry) => self.expiry(certificate.display(), expiry),
                Err(error) => return self.problem("etcd", error),
            }
        } else if matches!(location, Location::Etcd { .. }) {
            self.warning(
                "etcd",
                "without TLS, whoever reaches etcd can destroy the cluster; see docs/install.md",
            );
        }
        for outcome in runtime().block_on(location.try_members()) {
            match outcome {
                Ok(url) => self.ok("etcd", format!("{url} answers, may be compacted, and has no alarm")),
                Err(trouble) => self.problem("etcd", trouble),
            }
        }
    }
}
