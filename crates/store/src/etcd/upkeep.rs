//! Keeps etcd's history short, and makes known whatever would let etcd fill up or has made it stop.

use std::collections::BTreeSet;
use std::sync::Weak;
use std::time::Duration;

use catena_wire::conditions::{self, Health};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tonic::{Code, Status};

use super::Role;
use super::client::{Client, GRANT_ROOT, RECOVER_SPACE, is_denial};
use super::members::RAFT_TERM_KEY;
use super::messages::{self, AlarmList, Compact, MemberList, Range, StatusAnswer};

/// Begins the name of each condition that concerns etcd.
pub const ETCD_CONDITIONS: &str = "etcd_";
/// The condition of an etcd that takes no writes.
pub const ETCD_ALARM: &str = "etcd_alarm";
const UNCOMPACTED: &str = "etcd_uncompacted";
const SIZE_UNKNOWN: &str = "etcd_size_unknown";
const MEMBER_DOWN: &str = "etcd_member_down";
const MEMBER_UNLISTED: &str = "etcd_member_unlisted";

/// How long a replaced value is kept at least, for scans that are under way. A busy volume writes
/// gigabytes in a minute, and history counts against etcd's quota.
const HISTORY: Duration = Duration::from_secs(if cfg!(test) { 1 } else { 5 });
/// A member that is down fails a compaction or two, and the next one covers those.
const MAX_FAILED_COMPACTIONS: u32 = 6;
const INSPECTION_INTERVAL: Duration = Duration::from_secs(5);
const TIME_LIMIT: Duration = Duration::from_millis(125);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIME_LIMIT: Duration = Duration::from_secs(2);
/// A member's restart, or an election, fails fewer probes in a row than this.
const MAX_FAILED_PROBES: u32 = 6;

/// Remembers a revision, and drops what came before it once it is [`HISTORY`] old. Each leader has one.
#[derive(Default)]
pub struct Compactor {
    remembered: Option<(i64, Instant)>,
    /// At most one. Each compaction reads every key, and etcd would queue any number of them.
    running: JoinSet<Result<(), Status>>,
    failures: u32,
}

impl Compactor {
    pub fn saw(&mut self, client: &Client, revision: i64) {
        if let Some(outcome) = self.running.try_join_next() {
            self.judge(outcome.expect("a panic stops the process"));
        }
        let is_due = |(_, since): &mut (i64, Instant)| self.running.is_empty() && since.elapsed() >= HISTORY;
        if let Some((revision, _)) = self.remembered.take_if(is_due) {
            self.running.spawn(compact(client.clone(), client.preferred(), revision, HISTORY / 4));
        }
        self.remembered.get_or_insert_with(|| (revision, Instant::now()));
    }

    fn judge(&mut self, outcome: Result<(), Status>) {
        let Err(status) = outcome else {
            self.failures = 0;
            return conditions::clear(UNCOMPACTED);
        };
        self.failures += 1;
        if is_denial(&status) || self.failures > MAX_FAILED_COMPACTIONS {
            conditions::raise(UNCOMPACTED, Health::Warning, describe_uncompacted(&status));
        }
    }
}

impl Drop for Compactor {
    /// The next leader finds out for itself.
    fn drop(&mut self) {
        conditions::clear(UNCOMPACTED);
    }
}

/// A revision that is out of range has been compacted by another leader, or is a trial's.
async fn compact(client: Client, member: usize, revision: i64, time_limit: Duration) -> Result<(), Status> {
    match client.attempt(member, messages::COMPACT, Compact { revision, physical: true }, time_limit).await {
        Err(status) if status.code() == Code::OutOfRange => Ok(()),
        outcome => outcome,
    }
}

/// Runs in leaders and standbys alike, because an alarm soon leaves no leader. A member that does not answer changes
/// nothing here: the client logs that.
pub async fn watch(role: Weak<Role>) {
    while let Some(client) = role.upgrade().map(|role| role.client.clone()) {
        let (alarm, size) =
            tokio::join!(find_alarm(&client, client.preferred()), try_status(&client, client.preferred()));
        for (name, health, found) in
            [(ETCD_ALARM, Health::Unavailable, alarm), (SIZE_UNKNOWN, Health::Warning, size)]
        {
            match found {
                Finding::Trouble(text) => conditions::raise(name, health, text),
                Finding::Fine => conditions::clear(name),
                Finding::NoAnswer => {}
            }
        }
        let failure = "the certificate for etcd is unusable, so this server could not start again";
        conditions::watch("etcd_certificate", failure, client.check_certificate());
        sleep(INSPECTION_INTERVAL).await;
    }
}

/// Calls go to whichever member answers, so nothing else would show that etcd cannot spare another.
pub async fn watch_members(role: Weak<Role>) {
    let Some(client) = role.upgrade().map(|role| Client::new(&role.cluster)) else { return };
    let mut failures = vec![0_u32; client.urls().len()];
    let mut heard = BTreeSet::new();
    for round in (1_u32..).take_while(|_| role.strong_count() > 0) {
        sleep(PROBE_INTERVAL).await;
        for (member, failures) in failures.iter_mut().enumerate() {
            // Only a member that reaches etcd's leader answers a read.
            let answer = client.read_from(member, Range::of(RAFT_TERM_KEY), PROBE_TIME_LIMIT).await;
            *failures = if answer.is_ok() { 0 } else { failures.saturating_add(1) };
            heard.extend(answer.map(|answer| answer.header.member_id));
        }
        // A listed member that is silent cannot be told from one that is not listed.
        if round % MAX_FAILED_PROBES == 0 && failures.iter().all(|&count| count == 0) {
            report_unlisted(&client, &heard).await;
        }
        let silent = client.urls().into_iter().zip(&failures).filter(|&(_, &it)| it >= MAX_FAILED_PROBES);
        match Vec::from_iter(silent.map(|(url, _)| url)).join(", ").as_str() {
            "" => conditions::clear(MEMBER_DOWN),
            urls => {
                let text = format!(
                    "etcd does not answer at {urls}, so another failure may stop the cluster; start that member, or see \
                     'Replace a member of etcd' in recovery.md"
                );
                conditions::raise(MEMBER_DOWN, Health::Warning, text);
            }
        }
    }
}

/// No server would notice the death of a member that `--store` omits, nor could it turn to that member.
async fn report_unlisted(client: &Client, heard: &BTreeSet<u64>) {
    let list =
        client.exchange::<MemberList>(client.preferred(), messages::MEMBER_LIST, (), PROBE_TIME_LIMIT).await;
    let Ok(list) = list else { return };
    let unlisted =
        list.members.iter().filter(|member| !member.name.is_empty() && !heard.contains(&member.id));
    match Vec::from_iter(unlisted.map(|member| format!("{:?}", member.name))).join(", ").as_str() {
        "" => conditions::clear(MEMBER_UNLISTED),
        names => {
            let text = format!(
                "`store` does not list these members of etcd, so their failure would go unnoticed: {names}; add their \
                 addresses, and restart this server"
            );
            conditions::raise(MEMBER_UNLISTED, Health::Warning, text);
        }
    }
}

/// What is wrong with the upkeep of this member, and what to do. It changes nothing.
pub async fn inspect(client: &Client, member: usize) -> Vec<String> {
    let trial = compact(client.clone(), member, i64::MAX, TIME_LIMIT).await;
    let mut troubles = Vec::from_iter(trial.err().as_ref().map(describe_uncompacted));
    for found in [try_status(client, member).await, find_alarm(client, member).await] {
        match found {
            Finding::Trouble(text) => troubles.push(text),
            Finding::NoAnswer => {
                troubles.push(format!("{} does not tell its size and alarms", client.urls()[member]))
            }
            Finding::Fine => {}
        }
    }
    troubles
}

enum Finding {
    Fine,
    Trouble(String),
    NoAnswer,
}

async fn try_status(client: &Client, member: usize) -> Finding {
    match client.clone().attempt::<_, StatusAnswer>(member, messages::STATUS, (), TIME_LIMIT).await {
        Ok(_) => Finding::Fine,
        Err(status) if is_denial(&status) => Finding::Trouble(format!(
            "etcd refuses to tell its size, so nothing keeps a volume from filling it; {GRANT_ROOT}"
        )),
        Err(_) => Finding::NoAnswer,
    }
}

async fn find_alarm(client: &Client, member: usize) -> Finding {
    let listed = client.clone().attempt::<_, AlarmList>(member, messages::ALARM, (), TIME_LIMIT).await;
    let worst = match listed {
        Ok(list) => list.alarms.iter().map(|alarm| alarm.kind).max(),
        Err(_) if client.was_refused_space_within(INSPECTION_INTERVAL) => Some(messages::NO_SPACE),
        Err(status) if is_denial(&status) => None,
        Err(_) => return Finding::NoAnswer,
    };
    match worst {
        None => Finding::Fine,
        Some(messages::NO_SPACE) => {
            Finding::Trouble(format!("etcd is full (alarm NOSPACE) and takes no writes, so calls wait; {RECOVER_SPACE}"))
        }
        Some(_) => Finding::Trouble(
            "a member of etcd is damaged (alarm CORRUPT), so calls wait; replace the member that `etcdctl alarm list` \
             names, as recovery.md says, and run `etcdctl alarm disarm`"
                .into(),
        ),
    }
}

fn describe_uncompacted(status: &Status) -> String {
    let cure = if is_denial(status) { GRANT_ROOT } else { "see its members' logs" };
    format!(
        "etcd refuses to compact its history ({}), so it will fill up and stop the cluster; {cure}",
        status.message()
    )
}
