//! Random faults under load, with every call recorded and checked against the promises.
//!
//! This crate knows Catena only as its users do: by its documents, through system calls and the Python
//! package. It must never depend on a crate of the system, or it would come to share that crate's mistakes.
//!
//! A run is a series of *rounds*. In each, a recorder process drives the `workloads` through every host
//! and logs each call, while the main job runs and *episodes* of `faults` follow one another. Then every
//! process of the cluster is killed at once, the cluster is restarted, and an *audit* reads everything back.
//! The `check` is a pure function of the resulting `history`. `remote` runs one round against a cluster on
//! other machines, and `upgrade` runs one during a rolling upgrade.
//!
//! The *conductor*, which is the process that runs the rounds, makes no call into a mount, so no mount can
//! hang it.

mod check;
mod earlier_files;
mod faults;
mod helper;
mod history;
mod pattern;
mod python;
mod recorder;
mod remote;
mod report;
mod round;
mod run;
mod upgrade;
mod workloads;

pub use recorder::{Part, Reader, record};
pub use remote::{RemoteConfig, record_remote};
pub use run::{Config, recheck, run};
pub use upgrade::{UpgradeConfig, upgrade};

/// The unit of atomicity that the documents give.
const CHUNK: u64 = 4 << 20;

/// Its output is specified, so a seed means the same in every build.
type Random = rand::rngs::Xoshiro256PlusPlus;
