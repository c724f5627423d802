//! Checks, before a new process writes to etcd, that no member has more than etcd's majority has.
//!
//! If the members that return first from a power cut have lost their last writes, they elect a leader that lacks those
//! writes, and etcd does not notice. Only the member that returns later can show the loss. So after all of etcd has
//! restarted, nothing is written until every member has been compared with the majority. The late member then still has
//! everything, and etcd can be rebuilt from it.
//!
//! etcd cannot restart without an election. Each renewal therefore stores etcd's term, and a process that finds the
//! present term stored, or sees another process write, need not wait for a member that is down.

use std::time::{Duration, Instant};

use anyhow::ensure;
use tokio::time::{sleep, timeout};

use super::client::Client;
use super::messages::{self, MemberList, Range, RangeAnswer};
use crate::election::RENEWAL_INTERVAL;

/// Holds etcd's term as of the last renewal of any role.
pub const RAFT_TERM_KEY: &[u8] = b"catena/raft-term";

/// The wait for each member starts short, so that one that is down delays a start only a little.
const FIRST_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_TIMEOUT: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// Each member's answer, in the order of their URLs.
type Answers = Vec<Option<RangeAnswer>>;

/// Waits until etcd is known to have lost nothing that one of its members has. Fails if it has.
pub async fn check(client: &Client) -> anyhow::Result<()> {
    let (mut limit, mut earlier, mut warned) = (FIRST_TIMEOUT, Answers::new(), Instant::now());
    loop {
        let own = ask_each(client, true, limit).await;
        let agreed = ask_each(client, false, limit).await;
        check_none_is_ahead(&client.urls(), &own, &agreed)?;
        let compared = Answers::from_iter(
            own.into_iter().zip(&agreed).map(|(own, agreed)| own.filter(|_| agreed.is_some())),
        );
        if compared.iter().any(Option::is_some) {
            if is_in_use(&earlier, &agreed) || has_compared_all(client, &compared, limit).await {
                return Ok(());
            } else if warned.elapsed() >= WARNING_INTERVAL {
                warn_of_missing(&client.urls(), &compared);
                warned = Instant::now();
            }
        }
        (limit, earlier) = (MAX_TIMEOUT.min(2 * limit), agreed);
        sleep(RENEWAL_INTERVAL).await;
    }
}

async fn ask_each(client: &Client, serializable: bool, limit: Duration) -> Answers {
    let ask = |member| {
        let range = Range { serializable, ..Range::of(RAFT_TERM_KEY) };
        tokio::spawn(timeout(limit, client.clone().attempt(member, messages::RANGE, range, limit)))
    };
    let mut answers = Answers::new();
    for attempt in Vec::from_iter((0..client.urls().len()).map(ask)) {
        answers.push(attempt.await.ok().and_then(Result::ok).and_then(Result::ok));
    }
    answers
}

/// `agreed` was read after `own`, and through etcd's leader, so it includes all that any member had applied.
fn check_none_is_ahead(urls: &[&str], own: &Answers, agreed: &Answers) -> anyhow::Result<()> {
    let Some(revision) = agreed.iter().flatten().map(|answer| answer.header.revision).min() else {
        return Ok(());
    };
    for (url, answer) in urls.iter().zip(own) {
        ensure!(
            answer.as_ref().is_none_or(|answer| answer.header.revision <= revision),
            "etcd is an old copy of itself: its member at {url} has writes that the others have lost. Nothing has \
             been changed. Rebuild etcd from that member, as 'Recover etcd from one member' in recovery.md says"
        );
    }
    Ok(())
}

/// Whether a process that has passed this check has written since etcd's last election.
fn is_in_use(earlier: &Answers, agreed: &Answers) -> bool {
    let has_present_term = |answer: &RangeAnswer| {
        answer.entries.first().is_some_and(|entry| entry.value == answer.header.raft_term.to_be_bytes())
    };
    let has_advanced = |answers: (&Option<RangeAnswer>, &Option<RangeAnswer>)| matches!(answers, (Some(before), Some(after)) if before.header.revision < after.header.revision);
    // A member that is ahead of the others may still show the term from before the restart.
    let has_majority = agreed.iter().flatten().count() > agreed.len() / 2;
    has_majority && agreed.iter().flatten().all(has_present_term)
        || earlier.iter().zip(agreed).any(has_advanced)
}

/// A member that the operator has removed, or has replaced with one that never started, has nothing to show.
async fn has_compared_all(client: &Client, compared: &Answers, limit: Duration) -> bool {
    if compared.iter().all(Option::is_some) {
        return true;
    }
    let list = timeout(limit, client.call::<(), MemberList>(messages::MEMBER_LIST, &(), limit)).await;
    let is_heard = |id| compared.iter().flatten().any(|answer| answer.header.member_id == id);
    matches!(list, Ok(Ok(list)) if list.members.iter().all(|member| member.name.is_empty() || is_heard(member.id)))
}

fn warn_of_missing(urls: &[&str], compared: &Answers) {
    let missing = urls.iter().zip(compared).filter(|(_, answer)| answer.is_none());
    let missing = Vec::from_iter(missing.map(|(&url, _)| url)).join(", ");
    tracing::warn!(
        "etcd may have restarted, and its member at {missing} has not returned. It may have writes that the others lost, so \
         this server waits. Start that member, or if it is gone for good, run 'etcdctl member remove' on it. If it \
         runs and does not answer, see 'Recover etcd from one member' in recovery.md"
    );
}
