//! Keeps a change by path from acting on an inode that has left that path.
//!
//! A path is walked under names leases, but the change goes to meta by inode, and may wait through a whole partition. Meanwhile
//! another host can publish that inode under a new name. So the thread that serves the change knows its [`Walk`]. If the session has
//! found its leader again since a name was looked up, meta is asked about that name before each copy of the change is sent.
//! If the name has changed, the change is withdrawn and fails with `ESTALE`, on which the kernel and the Python package walk again.
//!
//! Only the names in the changed volume are checked, so that no other volume's outage holds the change up.

use std::cell::RefCell;
use std::time::Duration;

use catena_types::{InodeId, Moment};
use catena_wire::meta::VolumeId;

use crate::{Client, Result};

/// Meta honours a lease for longer than this after its holder has stopped using it, so a younger lookup needs no check.
const MIN_DOUBTFUL_AGE: Duration = Duration::from_millis(250);

catena_os::per_thread! {
    static CURRENT: RefCell<Option<Walk>> = const { RefCell::new(None) };
}

/// One name of a path, and what it led to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    pub parent: InodeId,
    pub name: Vec<u8>,
    pub found: InodeId,
    /// When the lookup began.
    pub asked_at: Moment,
}

/// The lookups on which a program's call rests.
pub struct Walk {
    /// When the program made the call.
    pub began: Moment,
    pub steps: Vec<Step>,
}

impl Walk {
    /// Runs `call`. The changes that it makes on this thread fail with `ESTALE` if a step has become false during an outage.
    pub fn guard<T>(self, call: impl FnOnce() -> T) -> T {
        let outer = CURRENT.replace(Some(self));
        let outcome = call();
        CURRENT.set(outer);
        outcome
    }

    /// Adds a step to the walk that guards this thread, if any.
    pub fn record(step: Step) {
        let mut walk = CURRENT.replace(None);
        if let Some(walk) = &mut walk {
            walk.steps.push(step);
        }
        CURRENT.set(walk);
    }
}

/// This thread's steps in `volume` whose leases may have ended, given that its leader was last found at `linked_at`.
pub(crate) fn doubtful_steps(volume: VolumeId, linked_at: Moment) -> Vec<Step> {
    let is_doubtful = |step: &&Step| {
        step.asked_at <= linked_at
            && [step.parent, step.found].map(VolumeId::of) == [volume; 2]
            && Moment::now() - step.asked_at >= MIN_DOUBTFUL_AGE
    };
    CURRENT.with_borrow(|walk| walk.iter().flat_map(|it| &it.steps).filter(is_doubtful).cloned().collect())
}

/// When this thread's call by path began.
pub(crate) fn began() -> Option<Moment> {
    CURRENT.with_borrow(|walk| walk.as_ref().map(|walk| walk.began))
}

impl Client {
    /// When this client took over its predecessor's session with the inode's volume, if that had expired. The walks that the
    /// predecessor had served may then be outdated. This waits for the takeover.
    pub fn outage_of_predecessor_ended_at(&self, inode: InodeId) -> Result<Option<Moment>> {
        let session = self.core.sessions.get(VolumeId::of(inode));
        session.map_or(Ok(None), |session| session.outage_of_predecessor_ended_at())
    }

    /// Whether this client has learned since `moment` that the inode's volume was restored from a backup.
    pub fn was_restored_since(&self, inode: InodeId, moment: Moment) -> bool {
        self.core.sessions.get(VolumeId::of(inode)).is_some_and(|session| session.was_restored_since(moment))
    }
}
