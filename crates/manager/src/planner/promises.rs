//! Keeps the operator's orders from overtaking a chain that serves without the manager.
//!
//! A silent server is not always a stopped one: members that have all lost the manager go on serving on each other's
//! promises (`catena_chain::Lease`). The planner's own changes need no care, because each takes effect only through a
//! replica that those promises bind. Three orders do not: trusting a drive that is no holder, abandoning a chain, and
//! restoring a volume. They wait until one holder is known to promise no more, which stops the others within a second.
//!
//! That covers members that never heard of the latest version too. Each holder is a peer of their version, or has joined
//! from a peer that had left it.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use catena_types::lease_times::{MAX_OUTAGE, PROMISE_KEPT, with_drift};
use catena_types::sabotage::Bug;
use catena_types::{ChainId, Feature, TargetId};
use catena_wire::manager::{Admin, Response};

use super::Planner;
use super::record::{ChainRecord, Membership};
use super::trust::Trusted;

const MAX_SERVERS_NAMED: usize = 16;

impl Planner {
    /// The dead servers that may in fact be serving a chain which the order concerns, with their addresses. The order is
    /// refused while there are any.
    pub fn servers_in_the_way(&self, order: &Admin) -> BTreeMap<String, SocketAddr> {
        let named =
            |ids: &[ChainId]| Vec::from_iter(ids.iter().filter_map(|&id| Some(&self.table.get(id)?.record)));
        let given_away = |ids, trusted| {
            let mut chains = named(ids);
            chains.retain(|it| {
                self.last_resorts(it, trusted).first().is_some_and(|&to| !self.is_bound(it, to))
            });
            chains
        };
        let chains = match order {
            Admin::Abandon(ids) => named(ids),
            Admin::Trust(ids) => given_away(ids, Trusted::Holders),
            Admin::TrustOlderCopies(ids) => given_away(ids, Trusted::OlderCopies),
            Admin::ReachEveryChain => self.unusual_chains().filter(|it| !self.has_heard_holder(it)).collect(),
            _ => Vec::new(),
        };
        let is_unheard = |chain: &&ChainRecord| {
            self.may_run_on_promises(chain) && chain.members.iter().all(|it| self.fleet.host(it.target).dead)
        };
        let hosts = chains
            .into_iter()
            .filter(is_unheard)
            .flat_map(ChainRecord::holders)
            .map(|it| self.fleet.host(it.target));
        hosts.filter(|host| host.dead).map(|host| (host.record.name.clone(), host.record.address)).collect()
    }

    pub(super) fn check_nothing_in_the_way(&self, order: &Admin) -> Result<(), String> {
        let names =
            Vec::from_iter(self.servers_in_the_way(order).into_keys().take(MAX_SERVERS_NAMED)).join(",");
        if names.is_empty() {
            return Ok(());
        }
        Err(format!(
            "some servers that the manager cannot reach may still be serving hosts, for up to {} minutes after they fell \
             silent. Wait for that, or make sure that they are switched off and run `catena confirm-off --servers {names}`",
            with_drift(MAX_OUTAGE).as_secs() / 60
        ))
    }

    pub(super) fn silent_chains_warning(&self) -> Option<String> {
        let mut dead = self.fleet.servers.values().filter(|server| server.dead);
        (dead.nth(1).is_some() && !self.servers_in_the_way(&Admin::ReachEveryChain).is_empty()).then(|| {
            "Some chains have no member that the manager hears. If their servers are only cut off from it, they still serve \
             the hosts that reach them."
                .into()
        })
    }

    pub(super) fn confirm_off(&mut self, names: &[String]) -> Result<Response, String> {
        let find = |name: &String| match self.fleet.by_name.get(name) {
            None => Err(format!("{name} is not part of this cluster; `catena status` lists what is")),
            Some(id) if !self.fleet.servers[id].dead => Err(format!("{name} is running")),
            Some(&id) => Ok(id),
        };
        for id in names.iter().map(find).collect::<Result<Vec<_>, _>>()? {
            self.fleet.server_mut(id).is_off = true;
        }
        Ok(Response::Done)
    }

    /// Answers `Done` once every chain that serves has a holder that gets this manager's grants.
    pub(super) fn reach_every_chain(&self) -> Response {
        let is_reached =
            |chain: &ChainRecord| self.has_heard_holder(chain) || !self.may_run_on_promises(chain);
        if self.unusual_chains().all(is_reached) { Response::Done } else { Response::NotYet }
    }

    fn has_heard_holder(&self, chain: &ChainRecord) -> bool {
        chain.holders().any(|holder| self.fleet.answers(self.fleet.host(holder.target)))
    }

    /// Whether the drive would itself wait for any promises before it took the chain over.
    pub(super) fn is_bound(&self, chain: &ChainRecord, target: TargetId) -> bool {
        let mut bound =
            chain.members_and_joiner().chain(chain.holders()).chain(self.uncompared_holders(chain));
        bound.any(|it| it.target == target)
    }

    /// Whether no member can be serving on promises any more. Call it again until it says so.
    pub(super) fn have_promises_ended(&mut self, chain: &ChainRecord) -> bool {
        let (may_run, now) = (self.may_run_on_promises(chain), self.now);
        let end = &mut self.table[chain.id].promises_end;
        *end = (!may_run).then(|| end.unwrap_or(now + PROMISE_KEPT));
        end.is_some_and(|end| now >= end || Bug::LastPromisesNotAwaited.is_on()) || !self.allows_promises()
    }

    fn allows_promises(&self) -> bool {
        self.upgrade.level.allows(Feature::LeasesThroughOutages) && !Bug::SilentChainTakenForStopped.is_on()
    }

    fn may_run_on_promises(&self, chain: &ChainRecord) -> bool {
        let may_promise = |holder: Membership| {
            let host = self.fleet.host(holder.target);
            !host.is_off
                && self.now < host.lease_until + with_drift(MAX_OUTAGE)
                && self.fleet.targets[&holder.target].report.failure.is_none()
                && !self.is_replaced(holder)
                && !self.has_handed_back(chain.id, holder)
        };
        self.allows_promises() && chain.holders().next().is_some() && chain.holders().all(may_promise)
    }
}
