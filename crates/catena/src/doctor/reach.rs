//! Checks that this host can reach each node. Every address is tried separately, because in normal use a
//! wrong address among right ones goes unnoticed until a failover needs it.

use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use catena_store::ETCD_CONDITIONS;
use catena_wire::manager::{self, Manager, Response, Status};
use catena_wire::meta::{self, Meta};
use catena_wire::{Caller, Endpoint, Error, LanePool};

use super::Findings;
use crate::terminal::plural;

const TIMEOUT: Duration = Duration::from_secs(4);
const AT_ONCE: usize = 64;

impl Findings {
    pub(super) fn cluster(&mut self, endpoint: &Endpoint, managers: &[SocketAddr]) {
        let ask = |address| {
            Caller::<Manager>::new(endpoint, address).call_blocking(&manager::Request::Status, TIMEOUT)
        };
        if managers.is_empty() {
            return self.problem("cluster", "no manager is named; set `managers`");
        }
        let answers = self.try_each("manager", managers, ask);
        let status = answers
            .iter()
            .find_map(|answer| if let Response::Status(status) = answer { Some(status) } else { None });
        match status {
            Some(status) => self.nodes(endpoint, status),
            None if answers.is_empty() => {}
            None if endpoint.credentials.claims().scope.is_limited() => {
                self.ok("cluster", "limited credentials may not ask how it is, so no other node was tried")
            }
            None => {
                let reason = answers
                    .iter()
                    .find_map(|it| if let Response::Refused(reason) = it { Some(&**reason) } else { None });
                self.problem(
                    "cluster",
                    reason
                        .unwrap_or("no manager leads; run `catena doctor` on one, to see if it reaches etcd"),
                )
            }
        }
    }

    /// Checks that the managers accept the credentials at `path`. [`Self::cluster`] reports those that do not answer.
    pub(super) fn acceptance(&mut self, path: &Path, endpoint: &Endpoint, managers: &[SocketAddr]) {
        for &address in managers {
            match Caller::<Manager>::new(endpoint, address).call_blocking(&manager::Request::Metas, TIMEOUT) {
                Ok(_) => return,
                Err(error) if error.is_permanent() => {
                    return self
                        .problem("credentials", format!("{} cannot be used: {error}", path.display()));
                }
                Err(_) => {}
            }
        }
    }

    fn nodes(&mut self, endpoint: &Endpoint, status: &Status) {
        let metas: Vec<_> = status.metas.iter().map(|meta| meta.address).collect();
        let ask =
            |address| Caller::<Meta>::new(endpoint, address).call_blocking(&meta::Request::Usage, TIMEOUT);
        self.try_each("meta server", &metas, ask);
        let servers: Vec<_> =
            status.servers.iter().filter(|server| server.up).map(|server| server.address).collect();
        let lanes = LanePool::new(endpoint);
        self.try_each("storage server", &servers, |address| {
            lanes.get(address, Instant::now() + TIMEOUT).map(drop)
        });
        let conditions = status.conditions();
        if conditions.is_empty() {
            self.ok("cluster", "every chain has all its copies");
        }
        for condition in conditions {
            if condition.health.affects_applications() {
                self.problem("cluster", crate::status::verdict(&condition));
            } else if condition.name.starts_with(ETCD_CONDITIONS) {
                self.problem("etcd", condition.text);
            } else {
                self.warning("cluster", condition.text);
            }
        }
    }

    fn try_each<T: Send>(
        &mut self,
        kind: &str,
        addresses: &[SocketAddr],
        ask: impl Fn(SocketAddr) -> Result<T, Error> + Sync,
    ) -> Vec<T> {
        let mut answers = Vec::new();
        for batch in addresses.chunks(AT_ONCE) {
            std::thread::scope(|scope| {
                let askers: Vec<_> = batch.iter().map(|address| scope.spawn(|| ask(*address))).collect();
                for asker in askers {
                    match asker.join().expect("asking does not panic") {
                        Ok(answer) => answers.push(answer),
                        Err(error) if error.is_permanent() => self.problem("reach", error),
                        Err(error) => self.problem(
                            "reach",
                            format!("{error}; check the address, that a {kind} runs there, and any firewall between"),
                        ),
                    }
                }
            });
        }
        if !answers.is_empty() {
            self.ok(
                "reach",
                format!("{} of {} answered", answers.len(), plural(addresses.len() as u64, kind)),
            );
        }
        answers
    }
}
