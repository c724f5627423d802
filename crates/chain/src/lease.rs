//! Which chain version a replica is at, and until when it may serve.
//!
//! Normally the manager's grants say both. While no manager answers, the replicas in a version's write path, its *peers*,
//! prove the version to each other. A member serves while it has a *promise* from every other peer:
//!
//! > For one second I will apply no version that leaves you out, or whose write path has a drive that is not a peer.
//!
//! A drive gets into a chain only by a live join, from a tail that has applied a version with that drive in its write
//! path. So while a member has all the promises, only peers can commit, and only in versions whose writes pass that member.
//! A majority of promises would not do, because the manager may cut a chain down to any one member.
//!
//! - A replica that has heard of a later version promises nothing at an earlier one.
//! - A restart forgets promises. Every write starts at a head, so it is enough that a restarted replica does not become
//!   the head while they may last.
//! - A replica whose lease is being renewed promises nothing, so a peer that alone has lost the manager is evicted as soon
//!   as a dead one.
//! - The operator can give a chain to a drive that is no peer. The manager first makes sure that the promises have ended,
//!   and for that they end an hour after the last grant, or with a grant that withholds the replica.
//!
//! A [`Lease`] is apart from its [`Replica`](crate::Replica), so that a drive that hangs does not stop its peers.

use std::collections::BTreeMap;
use std::sync::Arc;

use catena_types::heartbeat::Grant;
use catena_types::lease_times::{
    ASKS_PEERS_WITH_LEFT, MAX_OUTAGE, PROMISE, PROMISE_KEPT, PROMISES_WITH_LEFT,
};
use catena_types::sabotage::Bug;
use catena_types::{Chain, ChainVersion, Feature, Member, Moment, Refusal, TargetId};

use crate::{Envelope, Message};

/// What one of the manager's grants means for one replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Renewal {
    pub until: Moment,
    /// Whether the replica may give and use promises.
    pub allows_promises: bool,
    /// The sum of the volumes' eras. A member that has missed a restore would take writes from before it.
    pub restores: u32,
}

impl Renewal {
    /// For a replica that the grant withholds.
    pub const WITHHELD: Self = Self { until: Moment::ZERO, allows_promises: false, restores: 0 };

    /// For the other replicas. `asked` is when the heartbeat was sent.
    pub fn of(grant: &Grant, asked: Moment) -> Self {
        Self {
            until: asked + grant.lease,
            allows_promises: grant.format_level.allows(Feature::LeasesThroughOutages),
            restores: grant.volumes.restores(),
        }
    }
}

/// One replica's chain version and lease, with the promises that it has given and received.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Lease {
    me: TargetId,
    opened: Moment,
    chain: Arc<Chain>,
    member_since: Moment,
    /// The latest version that was heard of, while a promise forbids it.
    deferred: Option<Arc<Chain>>,
    renewal: Renewal,
    /// For each member, until when a promise binds this replica, and the version at which it was given.
    given: BTreeMap<TargetId, (Moment, Arc<Chain>)>,
    /// When each peer's promise at this version ends.
    received: BTreeMap<TargetId, Moment>,
}

impl Lease {
    /// `opened` is when the drive was opened, by which time no earlier process or opening served it.
    pub fn new(me: TargetId, opened: Moment) -> Self {
        let (chain, deferred, renewal, given, received) = Default::default();
        Self { me, opened, chain, member_since: opened, deferred, renewal, given, received }
    }

    /// The version to pass to the replica.
    pub fn chain(&self) -> &Arc<Chain> {
        &self.chain
    }

    /// Until when the replica may serve at that version.
    pub fn until(&self) -> Moment {
        // A grant's lease is for the grant's version.
        let is_granted = self.deferred.is_none() || Bug::GrantCoversEarlierVersion.is_on();
        let promises = self.peers().map(|peer| self.received.get(&peer.target).copied().unwrap_or_default());
        let promised = if Bug::OnePromiseSuffices.is_on() { promises.max() } else { promises.min() };
        promised.max(is_granted.then_some(self.renewal.until)).unwrap_or_default()
    }

    /// Whether the manager's own lease still runs.
    pub fn is_granted(&self, now: Moment) -> bool {
        now < self.renewal.until
    }

    /// Since when the replica has been a member without a break, if it is one now, at this version and under a lease.
    pub fn member_since(&self, version: ChainVersion, now: Moment) -> Result<Moment, Refusal> {
        if version < self.chain.version {
            return Err(Refusal::NewerChain(Chain::clone(&self.chain).into()));
        }
        let is_current =
            version == self.chain.version && now < self.until() && self.chain.has_member(self.me);
        is_current.then_some(self.member_since).ok_or(Refusal::Unavailable)
    }

    /// Takes a version that the manager has committed. Pass a grant's chains before its renewal.
    pub fn hear(&mut self, chain: &Chain, now: Moment) {
        if chain.version > self.latest().version {
            self.deferred = Some(chain.clone().into());
        }
        self.apply_if_free(now);
    }

    /// Replaces the manager's lease, and so may shorten it.
    pub fn renew(&mut self, renewal: Renewal, now: Moment) {
        self.renewal = renewal;
        if !renewal.allows_promises {
            self.received.clear();
        }
        self.apply_if_free(now);
    }

    /// Returns the requests for promises to send now. Call it every `PROMISE_INTERVAL` while grants are late.
    pub fn tick(&mut self, now: Moment) -> Vec<(Member, Envelope)> {
        self.apply_if_free(now);
        let is_due = self.uses_promises(now)
            && self.chain.has_member(self.me)
            && self.renewal.until - now < ASKS_PEERS_WITH_LEFT;
        self.peers().filter(|_| is_due).map(|peer| self.ask(peer, now)).collect()
    }

    /// Handles a message that [is for the lease](Message::is_for_lease), and returns the answer.
    pub fn receive(&mut self, envelope: &Envelope, now: Moment) -> Option<(Member, Envelope)> {
        match &envelope.message {
            // Until its first grant, a restarted replica cannot tell which versions count on what it had in memory.
            Message::AskPromise { chain, asked, restores }
                if self.latest().version > ChainVersion(0) || Bug::FirstVersionFromPeer.is_on() =>
            {
                self.hear(chain, now);
                if self.renewal.until - now >= PROMISES_WITH_LEFT && !Bug::PromiseDespiteGrants.is_on() {
                    return None;
                }
                let asker = *chain.members.iter().find(|member| member.target == envelope.from)?;
                if chain.version < self.latest().version && !Bug::PromiseAtEarlierVersion.is_on() {
                    return Some(self.ask(asker, now));
                }
                let may_promise = self.uses_promises(now) && *restores >= self.renewal.restores;
                may_promise.then(|| {
                    let kept = if Bug::PromiseIgnoresDrift.is_on() { PROMISE } else { PROMISE_KEPT };
                    self.given.insert(asker.target, (now + kept, self.chain.clone()));
                    let message = Message::Promise { asked: *asked };
                    (asker, Envelope { from: self.me, to: asker.target, message, ..*envelope })
                })
            }
            &Message::Promise { asked }
                if envelope.version == self.chain.version && self.uses_promises(now) =>
            {
                let until = self.received.entry(envelope.from).or_default();
                *until = (*until).max(Moment(asked).min(now) + PROMISE);
                None
            }
            _ => None,
        }
    }

    fn latest(&self) -> &Chain {
        self.deferred.as_ref().unwrap_or(&self.chain)
    }

    fn peers(&self) -> impl Iterator<Item = Member> {
        self.chain.write_path().filter(|peer| peer.target != self.me)
    }

    /// Heirs and unreconciled replicas can take a chain over without a join, and are not peers.
    fn uses_promises(&self, now: Moment) -> bool {
        self.renewal.allows_promises
            && self.deferred.is_none()
            && self.chain.members.len() > 1
            && self.chain.unreconciled.is_empty()
            && now < self.renewal.until + MAX_OUTAGE
    }

    /// The request carries the version, because the manager may have failed before it had told all the peers.
    fn ask(&self, peer: Member, now: Moment) -> (Member, Envelope) {
        let (chain, restores) = (self.latest(), self.renewal.restores);
        let message = Message::AskPromise { chain: chain.clone().into(), asked: now.0, restores };
        (peer, Envelope { chain: chain.id, version: chain.version, from: self.me, to: peer.target, message })
    }

    fn apply_if_free(&mut self, now: Moment) {
        self.given.retain(|_, (until, _)| now < *until);
        if let Some(next) = self.deferred.clone().filter(|next| self.may_apply(next, now)) {
            // An heir can take over without having heard of its eviction.
            let may_have_left = next.members.len() == 1 && next.version.0 > self.chain.version.0 + 1;
            if may_have_left || !self.chain.has_member(self.me) {
                self.member_since = now;
            }
            (self.chain, self.deferred) = (next, None);
            self.received.clear();
        }
    }

    fn may_apply(&self, next: &Chain, now: Moment) -> bool {
        let keeps = |(&member, (_, promised)): (&TargetId, &(Moment, Arc<Chain>))| {
            let is_peer = |drive: Member| promised.write_path().any(|peer| peer.target == drive.target);
            (next.has_member(member) || Bug::PromisedMemberLeftOut.is_on())
                && (next.write_path().all(is_peer) || Bug::JoinDespitePromise.is_on())
        };
        let may_have_forgotten = now < self.opened + PROMISE_KEPT
            && next.version > ChainVersion(1)
            && !Bug::RestartEndsPromises.is_on();
        let is_head = next.head().is_some_and(|head| head.target == self.me);
        self.given.iter().all(keeps) && !(is_head && may_have_forgotten)
    }
}
