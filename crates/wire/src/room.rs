//! How the volumes share the cluster's free space.
//!
//! A write is buffered only once *room* has been promised for it. Each volume's leader makes those promises, up to a limit
//! that it renews with the manager several times a second. The limits of all volumes together fit on the drives.

use serde::{Deserialize, Serialize};

/// What a volume's leader has taken of the cluster's free space.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomClaim {
    /// The leader's volume.
    pub volume: u16,
    /// The leader's term.
    pub term: u64,
    /// What it has promised to writes that the drives' last reports may not include.
    pub promised_bytes: u64,
    /// The [`Room::limit_bytes`] that it goes by until it has the answer.
    pub limit_bytes: u64,
    /// What `fallocate` has set aside.
    pub preallocated_bytes: u64,
    /// Hosts may have buffered writes under an earlier leader's promises, whose size this leader does not know.
    #[serde(default)]
    pub has_unknown_promises: bool,
    /// What `fallocate` is waiting to set aside. The manager counts it as preallocated if it fits.
    #[serde(default)]
    pub wished_bytes: u64,
    /// Some of `preallocated_bytes` may be on the drives already, and counts twice until its owner commits.
    #[serde(default)]
    pub is_filling_preallocations: bool,
    /// The part of `preallocated_bytes` for files that expired hosts were writing. It can count twice for an hour, so it does
    /// not come off the margin.
    #[serde(default)]
    pub lapsed_preallocated_bytes: u64,
}

/// The manager's answer to a [`RoomClaim`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// How much the volume may have promised, counting what it has stored since the drives were measured.
    pub limit_bytes: u64,
    /// How much more it may promise to overwrites, which soon free as much as they take, and to the last bytes of files.
    pub margin_bytes: u64,
    /// The free space that other volumes have not taken. The volume's own preallocations must fit into it.
    pub available_bytes: u64,
    /// How long ago the drives were measured, at most.
    pub age_ms: u32,
    /// What `available_bytes` leaves out for now, because a leader that has failed or is silent may have promised it.
    #[serde(default)]
    pub withheld_bytes: u64,
    /// The claim's preallocated and wished bytes that no other volume can now take.
    pub preallocated_bytes: Option<u64>,
    /// What `available_bytes` leaves out for other volumes' promises. Much of that comes back within seconds, because bytes
    /// that have just been stored count twice.
    #[serde(default)]
    pub promised_elsewhere_bytes: u64,
    /// The part of `margin_bytes` that other leaders may have promised already.
    #[serde(default)]
    pub contested_margin_bytes: u64,
    /// A further margin, only for overwrites of preallocated files. Writes into sparse chunks can use up the other for good.
    #[serde(default)]
    pub inner_margin_bytes: u64,
    /// Whether any volume has said [`RoomClaim::is_filling_preallocations`].
    #[serde(default)]
    pub is_filling_preallocations: bool,
    /// How much of the volume's preallocations the drives can take. A repair or a drain can leave less than was set aside.
    pub storable_bytes: Option<u64>,
}
