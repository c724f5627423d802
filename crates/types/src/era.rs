//! Keeps identifiers unique across a restore.
//!
//! A backup does not know which terms, versions and numbers were used after it. So every such counter's range is
//! divided into *eras*, and a restore continues from the start of an unused era. The cluster's era is that of its chain
//! table's revision, which every drive remembers. No volume's era is later than the cluster's.

use serde::{Deserialize, Serialize};

use crate::Epoch;

impl Epoch {
    /// An epoch has its meta leader's term above this many bits.
    pub const TERM_SHIFT: u32 = 40;
}

/// The number of restores from backup. It selects a range of terms, inode numbers and revisions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Era(u8);

impl Era {
    /// No era gives out this number, or any above it.
    pub const NUMBERS_END: u64 = (Self::LAST as u64 + 1) << Self::NUMBER_SHIFT;
    /// Terms have 24 bits, and a volume's numbers 48, of which mounts keep the highest for themselves.
    const LAST: u8 = 31;
    const TERM_SHIFT: u32 = 18;
    const NUMBER_SHIFT: u32 = 42;
    /// Leaves revisions exact in JSON.
    const REVISION_SHIFT: u32 = 46;

    pub fn of_revision(revision: u64) -> Self {
        Self((revision >> Self::REVISION_SHIFT).min(Self::LAST.into()) as u8)
    }

    pub fn of_term(term: u64) -> Self {
        Self((term >> Self::TERM_SHIFT).min(Self::LAST.into()) as u8)
    }

    pub fn of_epoch(epoch: Epoch) -> Self {
        Self::of_term(epoch.0 >> Epoch::TERM_SHIFT)
    }

    pub fn of_number(number: u64) -> Self {
        Self((number >> Self::NUMBER_SHIFT).min(Self::LAST.into()) as u8)
    }

    pub fn number(self) -> u8 {
        self.0
    }

    pub fn next(self) -> Result<Self, &'static str> {
        if self.0 < Self::LAST {
            Ok(Self(self.0 + 1))
        } else {
            Err("a cluster can be restored only 31 times; copy its files to a new one")
        }
    }

    pub fn first_term(self) -> u64 {
        self.shifted(Self::TERM_SHIFT)
    }

    /// The chunks of earlier eras have lower generations.
    pub fn first_epoch(self) -> Epoch {
        Epoch(self.first_term() << Epoch::TERM_SHIFT)
    }

    /// No fence of this era is above it, and every later era refuses it.
    pub fn last_epoch(self) -> Epoch {
        Epoch(self.next().map_or(u64::MAX, |next| next.first_epoch().0 - 1))
    }

    /// For inodes, and whatever else a volume numbers.
    pub fn first_number(self) -> u64 {
        self.shifted(Self::NUMBER_SHIFT)
    }

    /// Whether a volume whose next number is `next` can spare a block of `count`. The last quarter of each era's
    /// numbers is kept for ordinary inodes.
    pub fn has_spare_numbers(next: u64, count: u64) -> bool {
        next % (1 << Self::NUMBER_SHIFT) + count <= 3 << (Self::NUMBER_SHIFT - 2)
    }

    /// For a volume's log, the chain table, and each chain's version.
    pub fn first_revision(self) -> u64 {
        self.shifted(Self::REVISION_SHIFT)
    }

    fn shifted(self, shift: u32) -> u64 {
        u64::from(self.0.min(Self::LAST)) << shift
    }
}
