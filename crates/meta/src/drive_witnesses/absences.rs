//! Tells the operator which witnesses this server waits for, and takes the order to go on without them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use catena_os::{Mutex, clock};
use catena_types::TargetId;
use catena_wire::conditions::{self, Health};
use catena_wire::meta::VolumeId;

use super::roster::Witness;

const CONDITION: &str = "witnesses_awaited";
/// Ample for a leader to name other witnesses. The order must not carry over to a later outage.
const DISMISSAL_LASTS: Duration = Duration::from_secs(30);

/// The witnesses that one meta server lacks, whether it leads or stands by.
pub struct Absences {
    volume: VolumeId,
    /// See [`crate::Config::unsafe_skip_silent_witnesses`].
    pub skips_silent: AtomicBool,
    awaited: Mutex<Vec<Witness>>,
    dismissed_at: Mutex<BTreeMap<TargetId, Instant>>,
}

impl Absences {
    pub fn new(volume: VolumeId) -> Self {
        Self { volume, skips_silent: false.into(), awaited: Mutex::default(), dismissed_at: Mutex::default() }
    }

    /// Replaces the list of awaited witnesses. `stops_reads` says whether all calls wait for them, or only changes.
    pub fn report(&self, awaited: Vec<Witness>, stops_reads: bool) {
        let mut reported = self.awaited.lock();
        if !awaited.is_empty() {
            let (health, stalled) = if stops_reads {
                (Health::Unavailable, "calls on")
            } else {
                (Health::ReadOnly, "changes to")
            };
            let (volume, names) =
                (self.volume.0, Vec::from_iter(awaited.iter().map(|it| &*it.name)).join(", "));
            let text = format_args!(
                "{stalled} volume {volume} are waiting for storage servers, because too few of its witnesses answer. \
                 Bring back {names}. If they are gone for good, run `catena trust --drives-are-current`"
            );
            conditions::raise(CONDITION, health, text);
        } else if !reported.is_empty() {
            conditions::clear(CONDITION);
        }
        *reported = awaited;
    }

    pub fn awaited(&self) -> Vec<Witness> {
        self.awaited.lock().clone()
    }

    /// The operator's order to go on without these witnesses.
    pub fn dismiss(&self, witnesses: &[Witness]) {
        for witness in witnesses {
            tracing::warn!(
                volume = self.volume.0,
                "going on without the witness {witness}, as an operator has ordered"
            );
            self.dismissed_at.lock().insert(witness.target, clock::now());
        }
    }

    /// A drive that answers is a witness like any other.
    pub fn note_answer(&self, target: TargetId) {
        self.dismissed_at.lock().remove(&target);
    }

    pub fn dismissed(&self) -> BTreeSet<TargetId> {
        let mut dismissed_at = self.dismissed_at.lock();
        dismissed_at.retain(|_, at| clock::since(*at) < DISMISSAL_LASTS);
        dismissed_at.keys().copied().collect()
    }
}
