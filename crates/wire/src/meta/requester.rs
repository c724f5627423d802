//! Who asks for a rename or a removal.
//!
//! A host checks permissions against what its lookups found, but by the time meta acts the names may lead elsewhere.
//! So meta makes the checks that depend on the inode behind a name. It trusts the host to say who is asking.

use catena_types::InodeId;
use serde::{Deserialize, Serialize};

use super::{Kind, Timestamp};

/// The user behind a rename or a removal, as far as the host knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requester {
    /// The user ID under which the call was made.
    pub uid: u32,
    /// All of the user's groups, or `None` if the host cannot tell.
    pub groups: Option<Vec<u32>>,
    /// The caller has `CAP_FOWNER`, so sticky directories do not restrict it.
    pub has_cap_fowner: bool,
    /// The caller has `CAP_DAC_OVERRIDE`, so it may write any inode.
    pub has_cap_dac_override: bool,
    /// For the old name and the new one: the inode's ownership when the host's kernel, which knows the user's groups
    /// and capabilities, allowed the call. Meta does not check an inode that still matches.
    pub approved: [Option<Ownership>; 2],
    /// The host's kernel takes the name that goes for its file's last. If the file has another, the call gives `Stale`.
    #[serde(default)]
    pub expects_last_link: bool,
    /// For a removal that ends a move between volumes. If the name leads to anything else by then, the call gives
    /// `Changed`. The previous release skips this, so the host must have compared too.
    pub copied: Option<Box<Copied>>,
}

/// An inode as it was when the requester copied it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copied {
    /// The inode that was copied.
    pub inode: InodeId,
    /// The low twelve bits of the mode.
    pub permissions: u16,
    /// The size and the time of the last modification. `None` for a directory, which the move itself empties.
    pub contents: Option<(u64, Timestamp)>,
    /// The time of the last change, which covers the owner and the extended attributes.
    pub changed: Option<Timestamp>,
}

/// All that the checks on a rename or a removal read from an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    /// The inode's file type.
    pub kind: Kind,
    /// The owning user.
    pub uid: u32,
    /// The owning group.
    pub gid: u32,
    /// The low twelve bits of the mode.
    pub permissions: u16,
}

impl Requester {
    /// The superuser, who passes every check.
    pub const ROOT: Self = Self::user(0);

    /// A user of whom only the ID is known. Root has every capability, and others none.
    pub const fn user(uid: u32) -> Self {
        Self {
            uid,
            groups: None,
            has_cap_fowner: uid == 0,
            has_cap_dac_override: uid == 0,
            approved: [None; 2],
            expects_last_link: false,
            copied: None,
        }
    }

    /// Whether a sticky bit on `directory` leaves the user free to remove or replace its entry for `inode`.
    pub fn passes_sticky_bit(&self, directory: Ownership, inode: Ownership) -> bool {
        const STICKY: u16 = 0o1000;
        directory.permissions & STICKY == 0
            || self.has_cap_fowner
            || [directory.uid, inode.uid].contains(&self.uid)
    }

    /// Whether the user may write `inode`. With unknown groups, both the inode's group and others must have that
    /// permission.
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
