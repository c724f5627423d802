//! The workloads that the recorder runs, each with its checks. Each workload stays in a directory of its own
//! name.

mod append;
mod checkpoint;
mod claims;
pub mod kept;
pub mod locks;
pub mod mappings;
mod modes;
mod moves;
mod names;
mod overwrite;
mod resize;
mod slices;
pub mod snapshots;

use rand::RngExt;

use crate::Random;
use crate::check::Violation;
use crate::history::{Access, Call, History, Mode};
use crate::recorder::{Outcome, Recorder};

/// One pattern of use: how to run it, audit it and check its history.
pub struct Workload {
    pub name: &'static str,
    /// Prepares its files and starts its actors.
    pub start: fn(&'static Recorder) -> Outcome,
    /// After the crash, reads back what the given calls should have left.
    pub audit: fn(&Recorder, &[&Call]) -> Outcome,
    pub check: fn(&History, &[&Call]) -> Vec<Violation>,
}

pub static ALL: [Workload; 13] = [
    overwrite::WORKLOAD,
    resize::WORKLOAD,
    names::WORKLOAD,
    append::WORKLOAD,
    slices::WORKLOAD,
    checkpoint::WORKLOAD,
    claims::WORKLOAD,
    locks::WORKLOAD,
    modes::WORKLOAD,
    mappings::WORKLOAD,
    moves::WORKLOAD,
    kept::WORKLOAD,
    snapshots::WORKLOAD,
];

/// All of them, if none is named.
pub fn named(names: &[String]) -> impl Iterator<Item = &'static Workload> {
    ALL.iter().filter(|workload| names.is_empty() || names.iter().any(|name| name == workload.name))
}

impl Workload {
    pub fn calls_among<'a>(&self, calls: &'a [Call]) -> Vec<&'a Call> {
        calls.iter().filter(|call| call.path.split('/').next() == Some(self.name)).collect()
    }
}

fn plain(access: Access) -> Mode {
    Mode { access, ..Mode::default() }
}

/// Buffered or direct.
fn either(access: Access, random: &mut Random) -> Mode {
    Mode { direct: random.random(), ..plain(access) }
}
