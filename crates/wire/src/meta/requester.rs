//! Who asks for a rename or a removal.
//!
//! A host checks permissions against what its lookups found, but by the time meta acts the names may lead elsewhere.
//! So meta makes the checks that depend on the inode behind a name. It trusts the host to say who is asking.

use serde::{Deserialize, Serialize};

use super::Kind;

/// The user behind a rename or a removal, as far as the host knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requester {
    pub uid: u32,
    /// All of the user's groups, or `None` if the host cannot tell.
    pub groups: Option<Vec<u32>>,
    /// `CAP_FOWNER`.
    pub has_cap_fowner: bool,
    /// `CAP_DAC_OVERRIDE`.
    pub has_cap_dac_override: bool,
    /// For the old name and the new one: what the host's kernel, which knows the user's groups and capabilities, is
    /// known to have found there and allowed. Meta does not check an inode that still matches.
    pub approved: [Option<Ownership>; 2],
}

/// All that the checks on a rename or a removal read from an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    pub kind: Kind,
    pub uid: u32,
    pub gid: u32,
    pub permissions: u16,
}

impl Requester {
    pub const ROOT: Self = Self::user(0);

    /// A user of whom only the ID is known. Root has every capability, and others none.
    pub const fn user(uid: u32) -> Self {
        Self {
            uid,
            groups: None,
            has_cap_fowner: uid == 0,
            has_cap_dac_override: uid == 0,
            approved: [None; 2],
        }
    }

    /// Whether a sticky bit on `directory` leaves the user free to remove or replace its entry for `inode`.
    pub fn passes_sticky_bit(&self, directory: Ownership, inode: Ownership) -> bool {
        const STICKY: u16 = 0o1000;
        directory.permissions & STICKY == 0
            || self.has_cap_fowner
            || [directory.uid, inode.uid].contains(&self.uid)
    }

    /// With unknown groups, only if the answer is yes both for members of the inode's group and for others.
    pub fn may_write(&self, inode: Ownership) -> bool {
        let needed = match &self.groups {
            _ if inode.uid == self.uid => 0o200,
            Some(groups) if groups.contains(&inode.gid) => 0o020,
            Some(_) => 0o002,
            None => 0o022,
        };
        self.has_cap_dac_override || inode.permissions & needed == needed
    }
}
