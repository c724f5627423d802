//! The drives that witness a volume's log, so that its store cannot lose a change unnoticed.
//!
//! The store names up to five drives, in different failure domains. A leader releases a change only once half of them
//! have recorded the log's position. A server that cannot rule out a restart of the store first hears more than half of
//! them, so one that it hears has the last position.
//!
//! An old copy of the store names old witnesses. So new witnesses take over by a commit that half of the *former* ones
//! record too, and every copy from before that commit is shown up by the drives that it names itself.
//!
//! - `roster` is the stored list, and `fleet` chooses drives for it. `tracker` makes a leader's decisions. They do no I/O.
//! - `recorder` carries out the tracker's decisions, and `hearing` asks the witnesses before a campaign.
//! - `exemptions` lists the changes that need not wait.
//! - `absences` tells the operator who is awaited, and takes the order to go on without them.

mod absences;
mod exemptions;
mod fleet;
mod hearing;
mod recorder;
mod roster;
#[cfg(test)]
#[allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it is never simulated")]
mod simulation;
mod tracker;

pub use absences::Absences;
pub use exemptions::needs_witnesses;
pub use fleet::Fleet;
pub use hearing::Hearing;
pub use recorder::{Interruption, Recorder, watch_fleet};
pub use roster::Roster;
pub use tracker::Need;
