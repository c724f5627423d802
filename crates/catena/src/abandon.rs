//! `catena abandon`: declares chains lost when none of their holders will ever return.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use catena_types::checksum;
use catena_wire::manager::{Admin, Status, TargetState, UnavailableChain};
use catena_wire::meta::{POLL_WAIT, Reply, Request};
use serde_json::json;

use crate::cluster::{ATTEMPT_TIMEOUT, Address, Cluster, TIMEOUT};
use crate::status;
use crate::terminal::{Output, plural};

const LEADER_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// Abandon the chains. This cannot be undone: if a drive returns later, its copies of these chains are
    /// erased
    #[arg(long)]
    accept_data_loss: bool,
    /// The code that `catena abandon` printed with its list. Nothing is abandoned if the list has changed since. Needed
    /// while a drive is down that has been neither replaced nor forgotten
    #[arg(long, value_name = "CODE", requires = "accept_data_loss")]
    listed: Option<String>,
    #[command(flatten)]
    output: Output,
}

pub fn run(options: &Options) -> Result<()> {
    let cluster = options.address.connect()?;
    let mut status = cluster.status()?;
    let unproven = BTreeSet::from_iter(status.unproven.iter().map(|chain| chain.chain));
    status.unavailable.retain(|chain| !unproven.contains(&chain.chain));
    let chains: Vec<_> = status.unavailable.iter().map(|chain| chain.chain).collect();
    let files = status::files_at_risk(&cluster, &status);
    let code = code_of(&status.unavailable);
    let report = |abandoned: bool, text: &str| {
        options.output.report(
            &json!({ "abandoned": abandoned, "chains": status.unavailable, "files": files, "code": code }),
            text,
        )
    };
    let spared = format!(
        "Not abandoning {} of which a drive that is up has a copy: see `catena trust`.",
        plural(unproven.len() as u64, "chain")
    );
    if chains.is_empty() && !unproven.is_empty() {
        report(false, &spared)?;
        bail!("nothing was changed");
    }
    if chains.is_empty() {
        return report(false, "Every chain has a copy that serves, so there is nothing to abandon.");
    }
    let count = plural(chains.len() as u64, "chain");
    let mut losses = status::losses(&status, &files);
    let erased = status.unavailable.iter().filter(|chain| !chain.older_copies.is_empty()).count();
    if erased > 0 {
        losses += &format!(
            "\nAbandoning ERASES the older copies of {}. `catena trust --accept-data-loss` keeps what those have.",
            plural(erased as u64, "chain")
        );
    }
    if !unproven.is_empty() {
        losses += &format!("\n{spared}");
    }
    let refusal = match &options.listed {
        _ if !options.accept_data_loss => Some(""),
        Some(listed) => (*listed != code).then_some(", because this is not the list that had that code"),
        None => {
            may_be_restarting(&status).then_some(", because some drives are down and may only be restarting")
        }
    };
    if let Some(reason) = refusal {
        report(false, &losses)?;
        bail!(
            "nothing was changed{reason}. If none of those drives will return, abandon {count} with --accept-data-loss \
             --listed {code}"
        );
    }
    let total = BTreeSet::from_iter(status.abandoned.iter().chain(&chains)).len() as u64;
    cluster.order(Admin::Abandon(chains))?;
    let mut text = format!(
        "{losses}\nAbandoned {count}. 'catena status --lost-files' lists the files to delete or restore."
    );
    for volume in BTreeSet::from_iter(status.metas.iter().filter(|it| it.term.is_some()).map(|it| it.volume))
    {
        if let Err(error) = await_leader(&cluster, &status, volume, total) {
            text += &format!(
                "\nWarning: syncs and renames of those files may succeed until the leader of volume {volume} has heard of this: {error:#}"
            );
        }
    }
    // Each leader tells its clients in the answers to their polls.
    sleep(2 * POLL_WAIT);
    report(true, &text)
}

/// Returns once the volume's leader knows of so many abandoned chains. A leader that waits for the lost drives does not answer,
/// but serves no call either.
fn await_leader(cluster: &Cluster, status: &Status, volume: u32, total: u64) -> Result<()> {
    let (leader, deadline) = (cluster.meta(status, volume)?, Instant::now() + LEADER_TIMEOUT);
    while let Reply::Usage(usage) =
        leader.call_blocking(&Request::Usage, ATTEMPT_TIMEOUT, Instant::now() + TIMEOUT)??
        && usage.abandoned_chains.is_some_and(|known| known < total)
    {
        ensure!(Instant::now() < deadline, "it gets no chain table");
        sleep(POLL_WAIT / 4);
    }
    Ok(())
}

/// Stands for all that the operator gives up: the chains, and the copies of each that would be erased.
fn code_of(chains: &[UnavailableChain]) -> String {
    let copies =
        |it: &UnavailableChain| BTreeSet::from_iter([&it.waiting_for[..], &it.older_copies].concat());
    let listed = Vec::from_iter(chains.iter().map(|it| (it.chain, copies(it))));
    format!("{:08x}", checksum(&postcard::to_stdvec(&listed).expect("a vector never fills up")))
}

/// Whether the list may have grown since the operator saw it, by chains that will serve again.
fn may_be_restarting(status: &Status) -> bool {
    status
        .targets()
        .any(|it| matches!(it.state, TargetState::Down | TargetState::Failed) && it.is_given_up != Some(true))
}
