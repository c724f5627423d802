//! The store on an etcd cluster.
//!
//! A role's keys are under `catena/NAME:`, in these parts:
//!
//! | Key | Holds | Written by |
//! |---|---|---|
//! | `office/bid/ID` | how many users reach that standby but not the leader | a standby; an election deletes them |
//! | `office/holder` | the term, a random number, and the leader's [`CandidateId`] and address | an election |
//! | `office/nominee` | a term, and the standby to which its leader has handed over | that leader |
//! | `office/pulse` | the [`RenewalTime`] of the latest renewal; nothing before the first | an election, each renewal |
//! | `serial` | the holder, and how many batches it has committed | an election, each batch |
//! | `data/...` | the role's own keys | batches |
//!
//! All roles share one more key, with which a new process [checks etcd's members](members).
//!
//! A batch applies only if `serial` is as its predecessor left it. That one condition fences a deposed leader and
//! rejects a duplicate, and reading `serial` tells a leader what became of an unanswered attempt. A renewal fails if
//! `serial` has gone back, so a leader whose batches etcd has lost is deposed at once.

mod admin;
mod bids;
mod client;
mod damage;
mod members;
mod messages;
mod renewal;
mod scan;
mod upkeep;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use catena_types::Moment;
use catena_wire::CandidateId;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};

pub use self::admin::{ETCD_USERS, EtcdAdmin};
use self::client::Client;
pub use self::client::{CERTIFICATE_FILE, Cluster};
use self::messages::{
    Condition, Operation, Range, RangeAnswer, StatusAnswer, Transaction, TransactionAnswer,
};
pub use self::scan::Scan;
pub use self::upkeep::{ETCD_ALARM, ETCD_CONDITIONS};
use crate::election::{LeaderLease, RENEWAL_INTERVAL, RenewalTime, Watch};
use crate::handover::{BidTracker, CheckIns, Nomination};
use crate::leader::LeaderState;
use crate::{Backend, Batch, Deposed, Leader, key_after};

/// What every etcd member must be started with: room for the largest batch and for ten million files, and
/// elections that are quick and that a member returning from a partition does not disturb. Leaders compact
/// the history themselves, so etcd's own compaction is only a safety net.
pub const ETCD_FLAGS: &[&str] = &[
    "--max-txn-ops=8192",
    "--max-request-bytes=4194304",
    "--quota-backend-bytes=8589934592",
    "--heartbeat-interval=50",
    "--election-timeout=400",
    "--pre-vote=true",
    // Members keep this many entries in memory, and an entry can be a whole batch.
    "--snapshot-count=10000",
    "--auto-compaction-retention=5m",
];

/// Gives etcd 3.4 the list of free pages that later versions have by default. They would refuse to start with the flag,
/// but ignore the variable.
pub const ETCD_VARIABLE: (&str, &str) = ("ETCD_EXPERIMENTAL_BACKEND_BBOLT_FREELIST_TYPE", "map");

/// As [`ETCD_FLAGS`] sets it. A member whose database reaches this makes the whole cluster read-only.
pub const ETCD_QUOTA_BYTES: u64 = 8 << 30;

/// How long a small request waits for one member before it also asks the next.
const TIMEOUT: Duration = Duration::from_millis(200);

/// The further wait for each key that a request reads or writes, and for each KiB that it carries.
const TIMEOUT_PER_KEY: Duration = Duration::from_micros(50);
const TIMEOUT_PER_KIB: Duration = Duration::from_micros(100);

/// The value of the `holder` key. Only the term is left once its holder has resigned.
#[derive(Clone, Default)]
struct Holder(Vec<u8>);

impl Holder {
    fn new(term: u64, candidate: CandidateId, address: &str) -> Self {
        let numbers = [term, rand::random(), candidate.0].map(u64::to_be_bytes);
        Self([numbers.as_flattened(), address.as_bytes()].concat())
    }

    /// `None` if the role has no leader.
    fn candidate(&self) -> Option<CandidateId> {
        Some(CandidateId(u64::from_be_bytes(*self.0.get(16..)?.first_chunk()?)))
    }

    fn term(&self) -> u64 {
        self.0.first_chunk().map_or(0, |term| u64::from_be_bytes(*term))
    }

    /// `None` if the role has no leader.
    fn address(&self) -> Option<String> {
        let after_candidate = self.0.get(16..)?.get(8..).unwrap_or_default();
        Some(String::from_utf8_lossy(after_candidate).into_owned())
    }

    fn serial(&self, batches: u64) -> Vec<u8> {
        [&self.0[..], &batches.to_be_bytes()].concat()
    }
}

/// The encoded bytes sort in the same order as the renewal times, so that etcd can compare them.
fn encode_renewal_time(renewal_time: RenewalTime) -> Vec<u8> {
    [renewal_time.term, renewal_time.asked.0.as_nanos() as u64].map(u64::to_be_bytes).concat()
}

fn decode_renewal_time(bytes: &[u8]) -> Option<RenewalTime> {
    let (term, asked) = bytes.split_first_chunk()?;
    let asked = Duration::from_nanos(u64::from_be_bytes(asked.try_into().ok()?));
    Some(RenewalTime { term: u64::from_be_bytes(*term), asked: Moment(asked) })
}

/// The election's keys, as a standby has read them.
struct ElectionState {
    holder: Holder,
    sighting: Sighting,
    renewal_time: Option<RenewalTime>,
    nomination: Option<Nomination>,
}

/// How far etcd had come at one read of the election's keys.
#[derive(Clone, Copy)]
struct Sighting {
    raft_term: u64,
    /// The revision of the renewal record.
    renewal_revision: i64,
}

impl Sighting {
    /// Whether etcd has kept running since `earlier`. It cannot restart without an election of its own. An old copy may
    /// reach the same term again, but it then has an older renewal record.
    fn continues(self, earlier: Self) -> bool {
        self.raft_term == earlier.raft_term && self.renewal_revision >= earlier.renewal_revision
    }

    /// Whether a leader has written since `earlier`, and etcd has kept running.
    fn shows_renewal_since(self, earlier: Self) -> bool {
        self.continues(earlier) && self.renewal_revision > earlier.renewal_revision
    }
}

/// One role's keys in etcd, and this process's state as a candidate for it.
pub struct Role {
    candidate: CandidateId,
    pub check_ins: Mutex<CheckIns>,
    bid_tracker: Mutex<BidTracker>,
    cluster: Arc<Cluster>,
    client: Client,
    holder_key: Vec<u8>,
    bid_prefix: Vec<u8>,
    nominee_key: Vec<u8>,
    renewal_key: Vec<u8>,
    serial_key: Vec<u8>,
    data_prefix: Vec<u8>,
    leader_address: Mutex<Option<String>>,
    members_checked: OnceCell<()>,
    /// The members that are being reported for a value that fails its checksum.
    damaged_members: Mutex<BTreeSet<usize>>,
    /// When this process last checked that etcd had lost nothing, or saw a leader write, which has checked that itself.
    checked_at: Mutex<Option<Sighting>>,
}

impl Role {
    pub fn new(cluster: &Arc<Cluster>, name: &str) -> Self {
        assert!(!name.contains(':'), "a role's name cannot contain ':'");
        let key = |part| format!("catena/{name}:{part}").into_bytes();
        let candidate = CandidateId(rand::random());
        Self {
            candidate,
            check_ins: Mutex::new(CheckIns::new(candidate)),
            bid_tracker: Mutex::default(),
            cluster: cluster.clone(),
            client: Client::new(cluster),
            holder_key: key("office/holder"),
            bid_prefix: key("office/bid/"),
            nominee_key: key("office/nominee"),
            renewal_key: key("office/pulse"),
            serial_key: key("serial"),
            data_prefix: key("data/"),
            leader_address: Mutex::default(),
            members_checked: OnceCell::new(),
            damaged_members: Mutex::default(),
            checked_at: Mutex::default(),
        }
    }

    pub fn leader_address(&self) -> Option<String> {
        self.leader_address.lock().clone()
    }

    pub async fn check_members(self: &Arc<Self>) -> anyhow::Result<()> {
        let check = || {
            tokio::spawn(upkeep::watch(Arc::downgrade(self)));
            tokio::spawn(upkeep::watch_members(Arc::downgrade(self)));
            members::check(&self.client)
        };
        self.members_checked.get_or_try_init(check).await.copied()
    }

    pub async fn check_for_loss<E>(&self, check: impl Future<Output = Result<(), E>>) -> Result<(), E> {
        let mut last = self.read_election().await.sighting;
        let began = last;
        let until_a_leader_writes = async {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                let sighting = self.read_election().await.sighting;
                if sighting.shows_renewal_since(std::mem::replace(&mut last, sighting)) {
                    return sighting;
                }
            }
        };
        let checked_at = tokio::select! {
            outcome = check => outcome.map(|()| began)?,
            sighting = until_a_leader_writes => sighting,
        };
        *self.checked_at.lock() = Some(checked_at);
        Ok(())
    }

    pub async fn campaign<E, F: Future<Output = Result<(), E>>>(
        self: &Arc<Self>,
        address: &str,
        min_term: u64,
        check: impl Fn() -> F,
    ) -> Result<Leader, E> {
        let (mut watch, mut last, mut last_renewal) = (Watch::default(), None, None);
        loop {
            let ElectionState { holder: current, sighting, renewal_time, nomination } =
                self.read_election().await;
            let silent = watch.saw(sighting.renewal_revision as u64, renewal_time, Moment::now());
            if last.replace(sighting).is_some_and(|last| sighting.shows_renewal_since(last)) {
                last_renewal = Some(sighting);
                *self.checked_at.lock() = last_renewal;
            }
            *self.leader_address.lock() = current.address();
            let is_nominated = nomination.is_some_and(|named| named.admits(self.candidate, current.term()));
            if silent || is_nominated || current.address().is_none() {
                if !self.checked_at.lock().is_some_and(|checked_at| sighting.continues(checked_at)) {
                    self.check_for_loss(check()).await?;
                    continue;
                }
                let holder = Holder::new(min_term.max(current.term() + 1), self.candidate, address);
                if self.acquire_term(&holder, sighting.renewal_revision).await {
                    *self.leader_address.lock() = None;
                    let mut leader = self.become_leader(holder, watch.last_anchor(Moment::now()));
                    leader.saw_predecessor = last_renewal.is_some_and(|seen| sighting.continues(seen));
                    if leader.valid().await.is_ok() {
                        return Ok(leader);
                    }
                }
            }
            tokio::join!(self.bid_against(&current), tokio::time::sleep(RENEWAL_INTERVAL));
        }
    }

    /// [`upkeep::watch`] reports a refusal.
    pub async fn store_bytes(&self) -> Option<u64> {
        let attempt = self.client.clone().attempt(self.client.preferred(), messages::STATUS, (), TIMEOUT / 4);
        attempt.await.ok().map(|status: StatusAnswer| status.bytes_in_use as u64)
    }

    async fn read_election(&self) -> ElectionState {
        let election_keys = Range { end: key_after(&self.renewal_key), ..Range::of(&self.holder_key) };
        let answer = self.read_newest(&election_keys, RENEWAL_INTERVAL).await;
        let find = |key: &[u8]| answer.entries.iter().find(|entry| entry.key == key);
        let holder = find(&self.holder_key).map(|entry| Holder(entry.value.clone())).unwrap_or_default();
        let renewal = find(&self.renewal_key);
        let renewal_revision = renewal.map_or(0, |entry| entry.mod_revision);
        ElectionState {
            holder,
            sighting: Sighting { raft_term: answer.header.raft_term, renewal_revision },
            renewal_time: renewal.and_then(|entry| decode_renewal_time(&entry.value)),
            nomination: find(&self.nominee_key).and_then(|entry| bids::decode_nomination(&entry.value)),
        }
    }

    async fn acquire_term(&self, holder: &Holder, renewal_revision: i64) -> bool {
        let acquire_term = Transaction {
            conditions: vec![Condition::revision_is(&self.renewal_key, renewal_revision)],
            then: self.install(holder),
            otherwise: vec![Operation::get(&self.holder_key)],
        };
        let answer = self.transact(&acquire_term, TIMEOUT).await;
        answer.succeeded || answer.value() == Some(&holder.0)
    }

    fn install(&self, holder: &Holder) -> Vec<Operation> {
        vec![
            Operation::put(&self.holder_key, &holder.0),
            Operation::put(&self.renewal_key, &[]),
            Operation::put(&self.serial_key, &holder.serial(0)),
            Operation::delete_range(self.bids()),
        ]
    }

    /// Validity comes from renewals alone: the term may have been acquired by an attempt that was sent long ago.
    fn become_leader(self: &Arc<Self>, holder: Holder, inherited_anchor: Moment) -> Leader {
        let state = watch::Sender::new(LeaderState::Elected(LeaderLease::default()));
        let committer = Committer::new(self, &holder);
        let confirmed = committer.confirmed.clone();
        let leader = Leader::new(holder.term(), inherited_anchor, state.clone(), Backend::Etcd(committer));
        tokio::spawn(self.clone().answer_bids(holder.clone(), state.clone(), leader.outbid.clone()));
        let role = self.clone();
        let renewal = move |asked, raft_term| {
            let mut renewal = role.renewal(&holder, asked, raft_term);
            // Standbys take a renewal as proof that etcd has lost nothing. A request that writes nothing may be
            // answered by a member that is behind, so it must not have this condition.
            if let Some(before) = asked.and(confirmed.load(Ordering::Relaxed).checked_sub(1)) {
                renewal.conditions.push(Condition::value_is_above(&role.serial_key, &holder.serial(before)));
            }
            renewal
        };
        renewal::start(
            Client::new(&self.cluster),
            renewal,
            state,
            leader.progress.clone(),
            leader.lapses.clone(),
        );
        leader
    }

    /// Without a moment, it only asks whether the term is current. Renewals may overtake each other on their way
    /// through different members, and the renewal record must keep the latest renewal time. `raft_term` is
    /// etcd's term in the last answer.
    fn renewal(&self, holder: &Holder, asked: Option<Moment>, raft_term: Option<u64>) -> Transaction {
        let put_renewal = |asked| {
            let renewal_time = encode_renewal_time(RenewalTime { term: holder.term(), asked });
            Operation::only_if(
                Condition::value_is_below(&self.renewal_key, &renewal_time),
                Operation::put(&self.renewal_key, &renewal_time),
            )
        };
        let put_raft_term = |term: u64| Operation::put(members::RAFT_TERM_KEY, &term.to_be_bytes());
        Transaction {
            conditions: vec![Condition::value_is(&self.holder_key, &holder.0)],
            then: asked.map(put_renewal).into_iter().chain(asked.and(raft_term).map(put_raft_term)).collect(),
            otherwise: Vec::new(),
        }
    }

    fn data_key(&self, key: &[u8]) -> Vec<u8> {
        [&self.data_prefix, key].concat()
    }

    async fn read_newest(&self, range: &Range, time_limit: Duration) -> RangeAnswer {
        loop {
            if let Ok(answer) = self.client.call(messages::RANGE, range, time_limit).await {
                return answer;
            }
        }
    }

    async fn transact(&self, transaction: &Transaction, time_limit: Duration) -> TransactionAnswer {
        loop {
            if let Ok(answer) = self.client.call(messages::TRANSACTION, transaction, time_limit).await {
                return answer;
            }
        }
    }
}

/// Commits one term's batches, each on condition that the previous one was the last to be applied.
pub struct Committer {
    role: Arc<Role>,
    holder: Holder,
    batches: u64,
    /// How many of them etcd has confirmed.
    confirmed: Arc<AtomicU64>,
}

impl Committer {
    fn new(role: &Arc<Role>, holder: &Holder) -> Self {
        Self { role: role.clone(), holder: holder.clone(), batches: 0, confirmed: Arc::default() }
    }

    pub async fn commit(&mut self, batch: &Batch) -> Result<(), Deposed> {
        let time_limit =
            TIMEOUT + TIMEOUT_PER_KEY * batch.len() as u32 + TIMEOUT_PER_KIB * (batch.bytes() >> 10) as u32;
        let answer = self.role.transact(&self.transaction(batch), time_limit).await;
        self.batches += 1;
        let applied = answer.succeeded || answer.value() == Some(&self.holder.serial(self.batches));
        if !applied {
            return Err(Deposed);
        }
        self.confirmed.store(self.batches, Ordering::Relaxed);
        Ok(())
    }

    fn transaction(&self, batch: &Batch) -> Transaction {
        let role = &self.role;
        let changes = batch.changes().map(|(key, value)| match value {
            Some(value) => Operation::put(&role.data_key(key), value),
            None => Operation::delete(&role.data_key(key)),
        });
        Transaction {
            conditions: vec![Condition::value_is(&role.serial_key, &self.holder.serial(self.batches))],
            then: changes
                .chain([Operation::put(&role.serial_key, &self.holder.serial(self.batches + 1))])
                .collect(),
            otherwise: vec![Operation::get(&role.serial_key)],
        }
    }

    pub async fn resign(&self) {
        let resignation = Transaction {
            conditions: vec![Condition::value_is(&self.role.holder_key, &self.holder.0)],
            then: self.role.install(&Holder(self.holder.term().to_be_bytes().to_vec())),
            otherwise: Vec::new(),
        };
        self.role.transact(&resignation, TIMEOUT).await;
    }
}

#[cfg(test)]
mod tests;
