//! The conditions that this process has raised. Like its log, they belong to the whole process.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt::Display;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::{Condition, Health};
use crate::LeaderClient;
use crate::manager::{Manager, Request};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The manager forgets a report that has not been repeated for this long.
pub const REPORT_LIFETIME: Duration = Duration::from_secs(6);

static RAISED: Mutex<BTreeMap<&str, Condition>> = Mutex::new(BTreeMap::new());

/// Raises a condition, or replaces the one of this name. The manager puts the node's name in front of the text.
pub fn raise(name: &'static str, health: Health, text: impl Display) {
    let condition = Condition::new(name, health, &text);
    let earlier = RAISED.lock().insert(name, condition);
    if earlier.is_none_or(|earlier| earlier.health != health) {
        tracing::warn!(condition = name, "{text}");
    }
}

/// Ends a condition, if it has been raised.
pub fn clear(name: &'static str) {
    let earlier = RAISED.lock().remove(name);
    if earlier.is_some() {
        tracing::info!(condition = name, "the condition has ended");
    }
}

/// For work that is repeated in the background. An error raises a warning that begins with `failure`, and the next
/// success clears it.
pub fn watch<T>(name: &'static str, failure: impl Display, outcome: Result<T, impl Display>) -> Option<T> {
    match &outcome {
        Ok(_) => clear(name),
        Err(error) => raise(name, Health::Warning, format_args!("{failure}: {error:#}")),
    }
    outcome.ok()
}

/// The conditions that are raised now.
pub fn raised() -> Vec<Condition> {
    RAISED.lock().values().cloned().collect()
}

/// Reports to whichever of `managers` leads. Sends nothing while all is well.
pub async fn report_for_ever(node: String, managers: &LeaderClient<Manager>) -> Infallible {
    // Conditions belong to the process, which simulated nodes share.
    if catena_os::simulation::scheduler().is_some() {
        return std::future::pending().await;
    }
    let mut had_any = false;
    loop {
        tokio::time::sleep(REPORT_INTERVAL).await;
        let conditions = raised();
        if std::mem::replace(&mut had_any, !conditions.is_empty()) || had_any {
            let request = Request::ReportConditions { node: node.clone(), conditions };
            if let Err(error) =
                managers.round(&request, REPORT_INTERVAL, Instant::now() + REPORT_LIFETIME).await
            {
                tracing::debug!(%error, "cannot report this node's conditions to a manager");
            }
        }
    }
}
