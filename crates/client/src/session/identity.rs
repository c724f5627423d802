//! The client ID under which a session joins, and the IDs of the sessions that it takes over.
//!
//! An ID is saved before it is sent to meta, and forgotten only once meta has confirmed that its session is over. So
//! however many processes die in a row, the next one names every session that may have the mount's holds and locks.
//!
//! A failure to save costs time and no wrong answer: the unnamed session expires, and the successor's join reports that
//! its locks are lost.

use std::net::SocketAddr;

use catena_recovery::RecoveryTable;
use catena_types::{ClientId, Era};
use catena_wire::meta::{MAX_PREDECESSORS, MOUNT_BIT, VolumeId};

use crate::recovery::{Saved, SavedEra, SavedMetas, SavedSession, warn_if_unsaved};

/// One session's identity, and its record in the recovery table.
pub(crate) struct Identity {
    pub volume: VolumeId,
    pub client: ClientId,
    /// Oldest first. Every join names them, in case one's own first join was delayed and has opened a session since.
    pub predecessors: Vec<ClientId>,
    /// Meta has confirmed that the predecessors' sessions are over, so the next process need not name them.
    has_taken_over: bool,
    is_mount: bool,
    recovery: RecoveryTable,
    saved: Option<Saved<SavedSession>>,
    /// The volume's era at the last join.
    pub era: Option<Saved<SavedEra>>,
    pub metas: Option<Saved<SavedMetas>>,
}

impl Identity {
    /// For a volume that no predecessor has used.
    pub fn new(recovery: &RecoveryTable, volume: VolumeId, is_mount: bool) -> Self {
        Self::with(recovery, volume, is_mount, None)
    }

    /// A new identity that takes over the sessions in a predecessor's record.
    pub fn succeeding(recovery: &RecoveryTable, saved: Saved<SavedSession>, is_mount: bool) -> Self {
        Self::with(recovery, VolumeId(saved.volume), is_mount, Some(saved))
    }

    fn with(
        recovery: &RecoveryTable,
        volume: VolumeId,
        is_mount: bool,
        saved: Option<Saved<SavedSession>>,
    ) -> Self {
        let clients = saved.iter().flat_map(|saved| &saved.clients);
        let predecessors = clients.take(MAX_PREDECESSORS).copied().collect();
        let mut identity = Self {
            volume,
            client: ClientId(0),
            predecessors,
            has_taken_over: false,
            is_mount,
            recovery: recovery.clone(),
            saved,
            era: None,
            metas: None,
        };
        identity.renew();
        identity
    }

    /// Chooses a new client ID, as is needed once meta has ended the session.
    pub fn renew(&mut self) -> ClientId {
        self.client =
            ClientId(catena_os::random::<u64>() & !MOUNT_BIT | if self.is_mount { MOUNT_BIT } else { 0 });
        self.save();
        self.client
    }

    /// A join has succeeded, so the predecessors' sessions have ended.
    pub fn record_joined(&mut self, era: Era) {
        warn_if_unsaved(Saved::set(&mut self.era, &self.recovery, SavedEra { volume: self.volume.0, era }));
        self.has_taken_over = true;
        self.save();
    }

    pub fn record_metas(&mut self, addresses: Vec<SocketAddr>) {
        let metas = SavedMetas { volume: self.volume.0, addresses };
        warn_if_unsaved(Saved::set(&mut self.metas, &self.recovery, metas));
    }

    fn save(&mut self) {
        let clients =
            self.predecessors.iter().copied().filter(|_| !self.has_taken_over).chain([self.client]).collect();
        let session = SavedSession { volume: self.volume.0, clients };
        warn_if_unsaved(Saved::set(&mut self.saved, &self.recovery, session));
    }
}
