//! `catena trust`: brings a chain back from the copies that are up, when the planner cannot show that they are
//! current.
//!
//! - An unproven chain stops waiting for its other holders (`reconcile`).
//! - If no member can serve, the best copy that is up takes the chain over, and the others are compared with it.
//!   It may be a former holder, which is a dropped heir or an old copy. With `Admin::TrustOlderCopies` it may be any
//!   drive that has chunks of the chain.
//!
//! The chain is [rolled back](super::rollbacks) unless the operator says that the copies are current, and nothing shows
//! otherwise.
//!
//! So while any copy is up, there is a command that brings its chain back.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use catena_types::{ChainId, TargetId, VolumeRevisions};
use catena_wire::manager::{Response, UnprovenChain};

use super::Planner;
use super::record::{ChainRecord, Membership};
use super::rollbacks::Resumption;

/// Which copies the operator lets a chain resume from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Trusted {
    /// Those that were holders when the chain last took writes. The operator says that their drives have lost nothing.
    Holders,
    /// Any, even those that left while it went on taking writes.
    OlderCopies,
}

impl Planner {
    pub(super) fn trust(&mut self, chains: &[ChainId], trusted: Trusted) -> Response {
        let records = chains.iter().filter_map(|&id| self.table.get(id)).map(|entry| &entry.record);
        let waiting = records.filter(|it| it.is_suspect || !self.last_resorts(it, trusted).is_empty());
        let left = Vec::from_iter(waiting.map(|chain| chain.id));
        self.trusting.extend(left.iter().map(|&id| (id, trusted)));
        self.watched.extend(&left);
        if left.is_empty() { Response::Done } else { Response::NotYet }
    }

    /// Carries out the operator's order for this chain, if there is one. Returns `None` unless that takes another
    /// member, and otherwise whether a member's lease is still running.
    pub(super) fn obey_trust(&mut self, chain: &mut ChainRecord) -> Option<bool> {
        let trusted = self.trusting.remove(&chain.id)?;
        let copies = self.last_resorts(chain, trusted);
        let Some(&successor) = copies.first() else {
            if chain.is_suspect {
                // Such a drive will now be reformatted, so this is the last chance to notice.
                let is_ahead = |it: &Membership| self.is_damaged_drive_ahead(chain, it.target) == Some(true);
                let is_behind = trusted == Trusted::OlderCopies || chain.unreconciled.iter().any(is_ahead);
                let missing = is_behind.then(|| self.uncompared_holders(chain).collect());
                self.resume(chain, self.members_current_until(chain), missing);
            }
            return None;
        };
        let is_behind = trusted == Trusted::OlderCopies || self.may_be_behind(chain, successor);
        let holders = chain.holders().filter(|_| !chain.is_suspect).chain(self.uncompared_holders(chain));
        let missing = Vec::from_iter(holders.filter(|holder| holder.target != successor));
        if self.take_over(chain, successor) {
            self.trusting.insert(chain.id, trusted);
            return Some(true);
        }
        copies[1..].iter().for_each(|&copy| chain.add_former_holder(copy));
        self.await_former_holders(chain);
        self.resume(chain, self.all_current_until(chain.id, copies), is_behind.then_some(missing));
        Some(false)
    }

    /// Ends the chain's wait. If it may be behind, `missing` has the copies that have what it may lack.
    fn resume(
        &mut self,
        chain: &mut ChainRecord,
        current_until: VolumeRevisions,
        missing: Option<Vec<Membership>>,
    ) {
        chain.is_suspect = false;
        match missing {
            Some(missing) => self.roll_back(chain, current_until, missing),
            None => self.resumptions.push(Resumption::VouchedFor(current_until)),
        }
    }

    /// The copies that could take over a chain which nothing else will bring back, best first.
    pub(super) fn last_resorts(&self, chain: &ChainRecord, trusted: Trusted) -> Vec<TargetId> {
        if !self.is_stranded(chain) {
            return Vec::new();
        }
        let mut copies = BTreeSet::from_iter(other_holders(chain));
        if trusted == Trusted::OlderCopies && !copies.iter().any(|&target| self.is_usable(target)) {
            let older =
                self.fleet.targets.values().filter(|it| it.report.chain_inventory(chain.id).is_some());
            copies.extend(older.map(|target| target.record.id));
        }
        let mut copies = Vec::from_iter(copies.into_iter().filter(|&target| self.is_usable(target)));
        copies.sort_by_key(|&target| {
            // A copy of unknown age is most likely a joiner's, which is recent but incomplete.
            let is_undated = self.current_until(target, chain.id).is_none();
            (self.may_be_behind(chain, target), is_undated, Reverse(self.newest_on(target, chain.id)))
        });
        copies
    }

    /// Whether every member is down or hung, and the planner will not put another in their place.
    fn is_stranded(&self, chain: &ChainRecord) -> bool {
        let members = || chain.members.iter().map(|membership| &self.fleet.targets[&membership.target]);
        !chain.abandoned
            && members().all(|target| self.is_down(target) || self.is_stalled(target))
            && !(members().all(|target| self.is_down(target)) && self.successor(chain).is_some())
            && self.heir_of_hung_member(chain).is_none()
    }

    /// Whether the drive is up and not hung.
    pub(super) fn is_usable(&self, target: TargetId) -> bool {
        let target = &self.fleet.targets[&target];
        self.fleet.is_up(target) && !self.is_stalled(target)
    }

    /// Whether the copy may lack a write that was acknowledged or read, even if its drive has lost nothing since.
    fn may_be_behind(&self, chain: &ChainRecord, target: TargetId) -> bool {
        !chain.has_heir(target) && self.uncompared_holders(chain).all(|holder| holder.target != target)
    }

    /// The chain's entry in the status, if it waits for `catena trust`.
    pub(super) fn unproven_chain(&self, chain: &ChainRecord) -> Option<UnprovenChain> {
        let (survivor, is_behind) = match self.last_resorts(chain, Trusted::Holders).first() {
            Some(&copy) => (copy, self.may_be_behind(chain, copy)),
            None if chain.is_suspect => {
                (chain.members.iter().find(|&&member| self.fleet.is_serving(member))?.target, false)
            }
            None => return None,
        };
        let is_awaited = |&target: &TargetId| {
            let drive = &self.fleet.targets[&target];
            self.is_expected(chain, target)
                && (self.is_down(drive)
                    || self.is_stalled(drive)
                    || chain.has_member(survivor)
                        && !chain.has_member(target)
                        && (!self.is_acceptable_joiner(chain, drive) || drive.refuses_writes_to(chain.id)))
        };
        let copies = chain.holders().chain(chain.unreconciled.iter().copied());
        let awaited = BTreeSet::from_iter(copies.map(|membership| membership.target).filter(is_awaited));
        let is_comparing = chain.has_member(survivor) && awaited.is_empty() && !chain.unreconciled.is_empty();
        (!is_comparing).then(|| UnprovenChain {
            chain: chain.id,
            survivor: self.drive_of(survivor),
            waiting_for: awaited.into_iter().map(|target| self.drive_of(target)).collect(),
            is_behind,
        })
    }

    /// The servers with a drive that is away, and that a chain is waiting for or may come to wait for.
    ///
    /// A chain counts until a holder that is up has proof, so the list is complete before the planner has decided
    /// anything: in a new term, before a death is declared, and after a second power cut. It is empty if the rest of the
    /// cluster serves and `catena trust` has nothing to decide, because no one command would then end the wait.
    pub(super) fn awaited_servers(&self) -> Vec<String> {
        let is_up = |target: TargetId| self.fleet.is_up(&self.fleet.targets[&target]);
        let has_proof = |chain: &&ChainRecord| {
            !chain.is_suspect
                && chain.holders().any(|it| is_up(it.target) && self.is_proven(chain, it.target))
        };
        let unusual = self.unusual_chains();
        let has_usual_chains = unusual.len() < self.table.len();
        let (proven, others): (Vec<_>, Vec<_>) =
            unusual.filter(|chain| !chain.abandoned).partition(has_proof);
        let can_be_trusted = |chain: &&ChainRecord| {
            chain.members.iter().any(|member| is_up(member.target))
                || other_holders(chain).any(|copy| self.is_usable(copy))
        };
        if (has_usual_chains || !proven.is_empty()) && !others.iter().any(can_be_trusted) {
            return Vec::new();
        }
        let away = others.into_iter().flat_map(|chain| {
            let copies = chain.holders().chain(chain.unreconciled.iter().copied()).map(|it| it.target);
            copies.filter(|&copy| !self.is_usable(copy) && self.is_expected(chain, copy))
        });
        let names = BTreeSet::from_iter(away.map(|target| &self.fleet.host(target).record.name));
        names.into_iter().cloned().collect()
    }

    /// For each chain that is stranded, the drives that are up and have chunks of it.
    pub(super) fn copies_of_stranded_chains(&self) -> BTreeMap<ChainId, Vec<TargetId>> {
        let stranded = self.unusual_chains().filter(|chain| self.is_stranded(chain));
        let mut copies = BTreeMap::from_iter(stranded.map(|chain| (chain.id, Vec::new())));
        if copies.is_empty() {
            return copies;
        }
        for (&id, target) in self.fleet.targets.iter().filter(|&(&id, _)| self.is_usable(id)) {
            for chain in target.report.inventory.iter().flat_map(BTreeMap::keys) {
                copies.entry(*chain).and_modify(|targets| targets.push(id));
            }
        }
        copies
    }
}

/// The copies besides the members that were holders when the chain last took writes, some of them twice.
fn other_holders(chain: &ChainRecord) -> impl Iterator<Item = TargetId> {
    let uncompared = chain.heirs.iter().chain(&chain.unreconciled).map(|membership| membership.target);
    uncompared.filter(|&target| !chain.has_absentee(target)).chain(chain.former_holders())
}
