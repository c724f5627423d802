//! Who may use a file, as the kernel believes. It checks permissions by its own copy of the owner and the mode.

use std::time::Instant;

use catena_client::Attributes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    uid: u32,
    gid: u32,
    /// Set-ID bits are left out: the mount grants nothing by them, and clears them without telling the kernel.
    permissions: u16,
    /// Whose rights another host has changed. The kernel may have the old ones or the new.
    uncertainty: Uncertainty,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Uncertainty {
    #[default]
    Nobody,
    AllButTheOwner,
    Everybody,
}

impl Access {
    /// From an answer that the kernel cannot ignore.
    pub fn certain(attributes: &Attributes) -> Self {
        let Attributes { uid, gid, permissions, .. } = *attributes;
        Self { uid, gid, permissions: permissions & 0o777, uncertainty: Uncertainty::Nobody }
    }

    /// Takes the attributes from a reply that the kernel may ignore.
    pub fn record_unlocked_reply(&mut self, attributes: &Attributes) {
        *self = self.or(Self::certain(attributes));
    }

    /// For a kernel that may have either `self` or `new`.
    pub fn or(self, new: Self) -> Self {
        let uncertainty = match self.permissions ^ new.permissions {
            changed if changed & 0o700 != 0 || self.uid != new.uid => Uncertainty::Everybody,
            changed if changed != 0 || self.gid != new.gid => Uncertainty::AllButTheOwner,
            _ => Uncertainty::Nobody,
        };
        Self { uncertainty: uncertainty.max(self.uncertainty).max(new.uncertainty), ..new }
    }

    /// Whether these are the owners and the mode that were recorded last.
    pub fn is_latest(&self, attributes: &Attributes) -> bool {
        Self { uncertainty: Uncertainty::Nobody, ..*self } == Self::certain(attributes)
    }

    pub fn is_certain(&self) -> bool {
        self.uncertainty == Uncertainty::Nobody
    }

    pub fn is_certain_for(&self, user: u32) -> bool {
        self.is_certain()
            || user == 0
            || (self.uncertainty == Uncertainty::AllButTheOwner && user == self.uid)
    }
}

/// The owners and the mode in the replies that this process has sent for a node of any kind.
#[derive(Default)]
pub struct SentAccess {
    latest: Option<Access>,
    /// When a reply that the kernel may ignore last differed from the one before it.
    pub changed_at: Option<Instant>,
    /// The latest `changed_at` after which the kernel is known to have applied a reply.
    pub applied: Option<Instant>,
}

impl SentAccess {
    /// For a reply that the kernel may ignore.
    pub fn note(&mut self, attributes: &Attributes) {
        if self.latest.is_some_and(|latest| latest != Access::certain(attributes)) {
            self.changed_at = Some(Instant::now());
        }
        self.replace(attributes);
    }

    /// For a reply that the kernel always applies.
    pub fn replace(&mut self, attributes: &Attributes) {
        self.latest = Some(Access::certain(attributes));
    }
}
