//! What is wrong with a cluster, as a list of *conditions*.
//!
//! [`Status::conditions`](crate::manager::Status::conditions) makes the list. The status, `catena doctor`, the status
//! page and the metrics all show that list, so they cannot disagree.
//!
//! A node that knows of something wrong calls [`raise`], or passes the outcome of its background work to [`watch`]. The
//! condition is then logged, exported in the node's metrics and reported to the manager, until it is [cleared](clear).

mod assessment;
mod raised;

use std::fmt;

pub use raised::{REPORT_LIFETIME, clear, raise, raised, report_for_ever, watch};
use serde::{Deserialize, Serialize};

/// How bad a condition is, from best to worst. A cluster has the health of its worst condition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Nothing is wrong.
    Healthy,
    /// Every call is served, but an operator should act.
    Warning,
    /// Every call is served, but some data is short of copies.
    Degraded,
    /// Writes fail for lack of space.
    Full,
    /// Writes to some data wait.
    ReadOnly,
    /// Some data is lost or in doubt.
    DataLost,
    /// Reads of some data, or calls on some volume, wait.
    Unavailable,
    /// No chains have been created yet, so nothing is served.
    Forming,
}

impl Health {
    /// Whether some of the applications' calls wait or fail.
    pub fn affects_applications(self) -> bool {
        self > Self::Degraded
    }
}

impl fmt::Display for Health {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// One thing that is wrong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// The kind of condition, such as `no_meta_leader`. It is a label of a metric, so it names no file, chain or host.
    pub name: String,
    /// How bad it is.
    pub health: Health,
    /// For the operator: what is wrong, its consequence, and what to do.
    pub text: String,
}

impl Condition {
    /// Makes a condition from its fields.
    pub fn new(name: &str, health: Health, text: impl fmt::Display) -> Self {
        Self { name: name.into(), health, text: text.to_string() }
    }
}
