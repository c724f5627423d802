//! Looks for the interleavings that chaos is too coarse to meet.
//!
//! Chaos gives each feature a workload of its own, on a network whose windows last microseconds. Here a few
//! `host`s do *everything* to one tiny file and three names, in `round`s of a few dozen calls, while a `relay`
//! holds back single messages on every connection of the cluster. A round's `history` is so short that the
//! `check` can search all its orders for one that a single file on a single disk would explain.

mod check;
mod deadline;
mod faults;
mod history;
mod host;
mod pauses;
mod relay;
mod round;
mod run;
mod script;

pub use run::{Config, run};

/// Its output is specified, so a seed means the same in every build.
type Random = rand::rngs::Xoshiro256PlusPlus;
