//! The table of this client's sessions, one for each volume that it has used.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use catena_os::Mutex;
use catena_os::collections::HashMap;
use catena_types::Era;
use catena_wire::meta::VolumeId;

use super::Session;
use crate::{Error, Result};

/// A session stays in the table until the client stops. It outlasts failovers, and gets a new identity if meta ends it.
#[derive(Default)]
pub(crate) struct SessionTable {
    sessions: Mutex<HashMap<VolumeId, Arc<Session>>>,
    stopped: AtomicBool,
}

impl SessionTable {
    /// `None` if the volume has not been used.
    pub fn get(&self, volume: VolumeId) -> Option<Arc<Session>> {
        self.sessions.lock().get(&volume).cloned()
    }

    /// Calls `start` to create the volume's session on first use.
    pub fn get_or_start(
        &self,
        volume: VolumeId,
        start: impl FnOnce() -> Result<Arc<Session>>,
    ) -> Result<Arc<Session>> {
        let mut sessions = self.sessions.lock();
        if self.is_stopped() {
            return Err(Error::stopped());
        }
        if let Some(session) = sessions.get(&volume) {
            return Ok(session.clone());
        }
        let session = start()?;
        sessions.insert(volume, session.clone());
        Ok(session)
    }

    /// The era of the volume's latest reply.
    pub fn era(&self, volume: VolumeId) -> Era {
        let revision = self.get(volume).and_then(|it| Some(it.seen.lock().as_ref()?.0.lineage.revision));
        Era::of_revision(revision.unwrap_or(0))
    }

    pub fn all(&self) -> Vec<Arc<Session>> {
        self.sessions.lock().values().cloned().collect()
    }

    /// Whether the client has been shut down or dropped. Every retry loop checks this.
    pub fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed)
    }

    /// Ends every session without telling meta, and refuses new sessions.
    pub fn stop(&self) {
        self.stopped.store(true, Ordering::Relaxed);
        self.all().iter().for_each(|session| session.end(Error::stopped()));
    }
}
