//! Leadership: wins a term, loads the records, and commits what the planner decides until it is deposed.
//!
//! The planner's lock is never held across a commit, so a slow store delays changes but no lease.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use catena_monitor::Histogram;
use catena_store::{Batch, Deposed, Leader, Role};
use catena_types::heartbeat::Heartbeat;
use catena_types::{ClusterId, FormatLevel, Moment};
use catena_wire::manager::Response;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use tracing::{debug, info, warn};

use crate::planner::{Change, Key, Planner, Record, Settings, StandbyLiveness, first_misfit};
use crate::published::Published;

pub const PLAN_INTERVAL: Duration = Duration::from_millis(10);
const STANDBY_INTERVAL: Duration = Duration::from_millis(50);
/// How long a standby holds a heartbeat, in case it is about to lead.
const ELECTION_WAIT: Duration = Duration::from_millis(200);

/// Raised by any change to the records that another release would misread.
pub const FORMAT: u8 = 1;
const CLUSTER_KEY: &str = "cluster";
const FORMAT_KEY: &str = "format";
const RECORDS: &str = "record/";
const FORMAT_LEVEL_KEY: &str = "record/format-level";
pub const CHAINS: &str = "record/chain/";

pub struct Leadership {
    pub address: SocketAddr,
    cluster: ClusterId,
    pub commits: Histogram,
    term: Mutex<Option<Term>>,
    published: RwLock<Option<(Leader, Arc<Published>)>>,
    standby: Mutex<StandbyLiveness>,
    elected: Notify,
}

struct Term {
    leader: Leader,
    planner: Planner,
}

impl Leadership {
    pub fn new(address: SocketAddr, cluster: ClusterId) -> Self {
        Self {
            address,
            cluster,
            commits: Histogram::default(),
            term: Mutex::new(None),
            published: RwLock::default(),
            standby: Mutex::default(),
            elected: Notify::new(),
        }
    }

    /// Runs `act` if this process holds a valid leader lease now.
    pub fn while_leading<T>(&self, act: impl FnOnce(&mut Planner, Moment) -> T) -> Option<T> {
        let mut term = self.term.lock();
        let now = Moment::now();
        term.as_mut().filter(|term| term.leader.is_valid(now)).map(|term| act(&mut term.planner, now))
    }

    /// The table for clients, if this process holds a valid leader lease now. It never waits for the planner.
    pub fn published(&self) -> Option<Arc<Published>> {
        let published = self.published.read();
        let (leader, table) = published.as_ref()?;
        leader.is_valid(Moment::now()).then(|| table.clone())
    }

    /// Brings the clients' table up to date, and tells the planner which chains they await.
    fn publish(&self, table: &Published) {
        let (since, awaited) = (table.revision(), table.take_awaited());
        let news = self.term.lock().as_mut().map(|Term { planner, .. }| {
            planner.note_awaited(awaited);
            (planner.changed_since(since), planner.table(u64::MAX))
        });
        if let Some((changed, latest)) = news {
            table.update(changed, latest);
        }
    }

    /// The handle of the current term, if this manager leads.
    pub fn leader(&self) -> Option<Leader> {
        self.term.lock().as_ref().map(|term| term.leader.clone())
    }

    /// Whether a heartbeat is worth passing to the planner. A standby notes it instead.
    pub async fn accepts(&self, heartbeat: &Heartbeat) -> bool {
        let election = self.elected.notified();
        if self.published.read().is_some() {
            return true;
        }
        // A server that asks a standby again has found no leader. Refused at once, all servers would ask so often that
        // they would delay the takeover.
        let is_searching = self.standby.lock().hear(&heartbeat.server, Moment::now());
        is_searching && tokio::time::timeout(ELECTION_WAIT, election).await.is_ok()
    }

    /// Answers heartbeats for as long as this manager leads. A server times its lease from before it sent the heartbeat, so
    /// a delay in sending the answer is safe.
    pub fn answer(&self, heartbeats: &[Heartbeat]) -> Vec<Response> {
        let mut term = self.term.lock();
        let answer = |heartbeat| {
            let (Term { leader, planner }, now) = (term.as_mut()?, Moment::now());
            Some(planner.heartbeat(heartbeat, now, leader.anchor(now)?))
        };
        heartbeats.iter().map_while(answer).collect()
    }

    /// Stands by until elected, then leads until deposed. An error means that the store is unusable.
    pub async fn hold_one_term(&self, role: &Role, settings: &Settings) -> anyhow::Result<()> {
        let elected = tokio::select! {
            elected = self.campaign(role) => elected?,
            never = self.track_as_standby() => match never {},
        };
        let Some((leader, records)) = elected else { return Ok(()) };
        info!(term = leader.term(), records = records.len(), "this manager leads");
        let planner = Planner::new(settings.clone(), leader.term(), records, Moment::now());
        let planner = planner.inherit(leader.inherited_anchor(), &std::mem::take(&mut self.standby.lock()));
        *self.term.lock() = Some(Term { leader: leader.clone(), planner });
        let table = Arc::<Published>::default();
        self.publish(&table);
        *self.published.write() = Some((leader.clone(), table.clone()));
        self.elected.notify_waiters();

        let outcome = tokio::select! {
            outcome = self.lead(&leader, &table) => outcome,
            never = leader.renew_while_working(|| drop(self.term.lock())) => match never {},
            never = self.claim_store(&leader) => match never {},
        };
        *self.published.write() = None;
        *self.term.lock() = None;
        if let Ok(reason) = outcome {
            bail!(reason);
        }
        warn!(term = leader.term(), "this manager no longer leads, and stands by");
        Ok(())
    }

    /// Waits to be elected and loads the records. Returns `None` if this manager was deposed meanwhile.
    async fn campaign(&self, role: &Role) -> anyhow::Result<Option<(Leader, Vec<Record>)>> {
        role.check_members().await?;
        // A manager that cannot read the records must not take the leadership from one that can.
        check_format(role).await?;
        self.check_cluster(role).await?;
        let leader = role.campaign(&self.address.to_string()).await;
        if let Err(error) = self.check_cluster(role).await {
            leader.resign().await;
            return Err(error);
        }
        let mut records = load(role).await?;
        if !records.iter().any(|record| record.key() == Key::LineageId) {
            let mut first = vec![Record::LineageId(rand::random())];
            if records.is_empty() && FormatLevel::NEWEST > FormatLevel::FIRST {
                first.push(Record::FormatLevel(FormatLevel::NEWEST));
            }
            let change = |record: &Record| Change { key: record.key(), record: Some(record.clone()) };
            let batch = encode(&Vec::from_iter(first.iter().map(change)));
            let Ok(()) = leader.commit(batch).await else { return Ok(None) };
            records.extend(first);
        }
        Ok(Some((leader, records)))
    }

    async fn check_cluster(&self, role: &Role) -> anyhow::Result<()> {
        match role.get(CLUSTER_KEY.as_bytes()).await {
            Some(stored) if stored != self.cluster.to_string().as_bytes() => bail!(
                "the manager's store belongs to another cluster. Nothing has been changed. Start the manager with the \
                 --store that this cluster last used"
            ),
            _ => Ok(()),
        }
    }

    /// Records whose store this is, once this cluster's drives have shown that its chains are theirs. A store from an
    /// earlier release has no such record, and another cluster's manager must not make one.
    async fn claim_store(&self, leader: &Leader) -> Infallible {
        while self.while_leading(|planner, _| planner.has_own_drives()) != Some(true) {
            tokio::time::sleep(STANDBY_INTERVAL).await;
        }
        let mut batch = Batch::default();
        batch.put(CLUSTER_KEY, self.cluster.to_string());
        let _ = leader.commit(batch).await;
        std::future::pending().await
    }

    async fn track_as_standby(&self) -> Infallible {
        loop {
            self.standby.lock().listen(Moment::now());
            tokio::time::sleep(STANDBY_INTERVAL).await;
        }
    }

    /// Plans and commits until this manager is deposed. Returns `Ok` with a reason if the store turns out to
    /// be the wrong one.
    async fn lead(&self, leader: &Leader, table: &Published) -> Result<String, Deposed> {
        loop {
            leader.valid().await?;
            self.publish(table);
            if let Some(reason) = self.term.lock().as_ref().and_then(|term| term.planner.wrong_store()) {
                return Ok(reason.into());
            }
            if leader.is_outbid() {
                self.while_leading(Planner::postpone_evictions);
            }
            let Some(changes) = self.while_leading(Planner::plan).flatten() else {
                tokio::time::sleep(PLAN_INTERVAL).await;
                continue;
            };
            self.while_leading(|planner, _| leader.use_format_level(planner.format_level()));
            let timer = self.commits.time();
            leader.commit(encode(&changes)).await?;
            drop(timer);
            debug!(?changes, "committed");
            if let Some(term) = self.term.lock().as_mut() {
                term.planner.committed(Moment::now());
            }
        }
    }
}

async fn check_format(role: &Role) -> anyhow::Result<()> {
    match role.get(FORMAT_KEY.as_bytes()).await.as_deref() {
        Some(&[format, ..]) if format != FORMAT => bail!(
            "the chains are stored in manager format {format}, and this release reads only {FORMAT}; nothing was \
             changed, so run the release that wrote it"
        ),
        _ => check_level(role.get(FORMAT_LEVEL_KEY.as_bytes()).await.as_slice()),
    }
}

/// Must come before the other records are decoded, because those of a higher level would look damaged.
fn check_level(stored: &[Vec<u8>]) -> anyhow::Result<()> {
    for record in stored {
        if let Ok(Record::FormatLevel(level)) = postcard::from_bytes(record) {
            level.check_known()?;
        }
    }
    Ok(())
}

async fn load(role: &Role) -> anyhow::Result<Vec<Record>> {
    check_format(role).await?;
    decode(&stored_records(role).await)
}

pub async fn stored_records(role: &Role) -> Vec<Vec<u8>> {
    role.load(RECORDS.as_bytes()).await.into_iter().map(|(_, record)| record).collect()
}

/// A chain's or a target's record may have been written before it had its last fields, whose defaults are
/// zero bytes.
fn decode_one(stored: &[u8]) -> postcard::Result<Record> {
    postcard::from_bytes(stored).or_else(|error| match postcard::from_bytes(&[stored, &[0; 4]].concat()) {
        Ok(record @ (Record::Chain(_) | Record::Target(_))) => Ok(record),
        _ => Err(error),
    })
}

/// Decodes the store's records, and checks that they are consistent with each other.
pub fn decode(stored: &[Vec<u8>]) -> anyhow::Result<Vec<Record>> {
    check_level(stored)?;
    let records: Vec<Record> = stored.iter().map(|record| decode_one(record)).collect::<Result<_, _>>().context(
        "cannot read a record of the chain table; if a later version of Catena wrote it, run that version",
    )?;
    if let Some(key) = first_misfit(&records) {
        bail!(
            "the chain table is damaged at {key:?}; restore it from an intact backup with `catena restore table`"
        );
    }
    Ok(records)
}

pub fn encode(changes: &[Change]) -> Batch {
    let mut batch = Batch::default();
    for change in changes {
        if change.key == Key::LineageId {
            batch.put(FORMAT_KEY, [FORMAT]);
        }
        let key = match change.key {
            Key::Server(id) => format!("{RECORDS}server/{}", id.0),
            Key::Target(id) => format!("{RECORDS}target/{:x}", id.0),
            Key::Chain(id) => format!("{CHAINS}{}", id.0),
            Key::LineageId => format!("{RECORDS}founding"),
            Key::Volume(volume) => format!("{RECORDS}volume/{volume}"),
            Key::ForgottenVolumes => format!("{RECORDS}forgotten-volumes"),
            Key::FormatLevel => FORMAT_LEVEL_KEY.into(),
            Key::Departures(id) => format!("{RECORDS}departures/{:x}", id.0),
            Key::Settled(id) => format!("{RECORDS}settled/{:x}", id.0),
            Key::CommitSequences => format!("{RECORDS}commit-sequences"),
            Key::Skipped(id) => format!("{RECORDS}skipped/{}", id.0),
            Key::Rollbacks(id) => format!("{RECORDS}rollbacks/{}", id.0),
            Key::Preallocated(volume) => format!("{RECORDS}preallocated/{volume}"),
        };
        match &change.record {
            Some(record) => batch.put(key, postcard::to_stdvec(record).expect("records can be encoded")),
            None => batch.delete(key),
        }
    }
    batch
}

#[cfg(test)]
mod tests {
    use catena_types::{ChainId, TargetId};

    use super::*;
    use crate::planner::ChainRecord;

    #[test]
    fn a_chain_stored_before_reordering_existed_is_still_read() {
        let stored = vec![2, 0, 5, 9, 2, 0, 0, 0, 0, 0, 0, 0, 0, 1];
        let (version, revision) = (catena_types::ChainVersion(5), 9);
        let chain = ChainRecord { version, revision, min_copies: 2, abandoned: true, ..Default::default() };
        assert_eq!(decode(&[stored]).unwrap(), [Record::Chain(chain)]);
    }

    #[test]
    fn records_that_do_not_fit_together_are_refused() {
        let chain =
            |id, revision, former| ChainRecord { id: ChainId(id), revision, former, ..Default::default() };
        let decoded = |second| {
            decode(
                &[chain(0, 1, vec![]), second]
                    .map(|chain| postcard::to_stdvec(&Record::Chain(chain)).unwrap()),
            )
        };
        decoded(chain(1, 2, vec![])).unwrap();
        for misfit in
            [chain(0, 2, vec![]), chain(2, 2, vec![]), chain(1, 1, vec![]), chain(1, 2, vec![TargetId(7)])]
        {
            assert!(decoded(misfit).unwrap_err().to_string().contains("catena restore table"));
        }
    }

    #[tokio::test]
    async fn a_standby_refuses_a_first_heartbeat_at_once_and_holds_a_repeated_one() {
        let [_, server, _] = catena_wire::Credentials::ephemeral();
        let standby = Leadership::new(([127, 0, 0, 1], 1).into(), server.cluster());
        let heartbeat = crate::tests::heartbeat(0);
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        let is_held =
            [(); 2].map(|()| std::pin::pin!(standby.accepts(&heartbeat)).poll(&mut context).is_pending());
        assert_eq!(is_held, [false, true]);
    }
}
