//! The volumes that a client may read and write. A certificate states them as `catena:read:1,2` and
//! `catena:write:none`, and one that states neither has no limits.

use std::fmt;
use std::str::FromStr;

use catena_types::{Operation, Write};

use crate::meta::VolumeId;

const MAX_LISTED: usize = 32;
const READ: &str = "catena:read:";
const WRITE: &str = "catena:write:";

/// The volumes that a client's credentials let it use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scope {
    /// The volumes that it may read, besides those that it may write.
    pub read: Volumes,
    /// The volumes that it may read and write.
    pub write: Volumes,
}

/// A set of volumes. It has a fixed size, so that a connection's identity can be copied to each request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Volumes {
    /// Every volume, including those that are added later.
    All,
    /// A count, and an array that starts with that many volume numbers.
    Listed(u8, [u16; MAX_LISTED]),
}

impl Scope {
    /// Every volume may be read and written.
    pub const UNLIMITED: Self = Self { read: Volumes::All, write: Volumes::All };

    /// Whether the volume is listed for reading or for writing.
    pub fn may_read(&self, volume: VolumeId) -> bool {
        self.read.contains(volume) || self.may_write(volume)
    }

    /// Whether no volume is hidden from the holder.
    pub fn may_read_everything(&self) -> bool {
        self.read == Volumes::All || self.write == Volumes::All
    }

    /// Whether the volume is listed for writing.
    pub fn may_write(&self, volume: VolumeId) -> bool {
        self.write.contains(volume)
    }

    /// Whether the holder may send this to a chain. No client needs to fence or delete, and no quota counts the fences and
    /// tombstones that it would leave in the drives' indexes.
    pub fn may_send(&self, write: &Write) -> bool {
        self.may_write(VolumeId::of(write.chunk.inode))
            && (!self.is_limited() || matches!(write.operation, Operation::Patch { .. }))
    }

    /// Whether there is any volume that the holder may not write.
    pub fn is_limited(&self) -> bool {
        self.write != Volumes::All
    }

    /// Whether the holder may write no volume at all.
    pub fn is_read_only(&self) -> bool {
        self.write == Volumes::NONE
    }

    pub(super) fn uris(&self) -> Vec<String> {
        if self.is_limited() {
            vec![format!("{READ}{}", self.read), format!("{WRITE}{}", self.write)]
        } else {
            Vec::new()
        }
    }

    /// The inverse of [`Self::uris`]. `None` for any other names.
    pub(super) fn from_uris(uris: &[&str]) -> Option<Self> {
        match uris {
            [] => Some(Self::UNLIMITED),
            [read, write] => Some(Self {
                read: read.strip_prefix(READ)?.parse().ok()?,
                write: write.strip_prefix(WRITE)?.parse().ok()?,
            }),
            _ => None,
        }
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "--read {} --write {}", self.read, self.write)
    }
}

impl Volumes {
    /// The empty set.
    pub const NONE: Self = Self::Listed(0, [0; MAX_LISTED]);

    fn contains(&self, volume: VolumeId) -> bool {
        match self {
            Self::All => true,
            Self::Listed(count, listed) => listed[..usize::from(*count)].contains(&volume.0),
        }
    }
}

impl FromStr for Volumes {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut numbers = match text {
            "all" => return Ok(Self::All),
            "none" => return Ok(Self::NONE),
            _ => text.split(',').map(str::parse).collect::<Result<Vec<u16>, _>>().unwrap_or_default(),
        };
        numbers.sort_unstable();
        numbers.dedup();
        if !(1..=MAX_LISTED).contains(&numbers.len()) {
            return Err(format!("give all, none, or the numbers of up to {MAX_LISTED} volumes, such as 0,3"));
        }
        let listed = std::array::from_fn(|position| numbers.get(position).copied().unwrap_or_default());
        Ok(Self::Listed(numbers.len() as u8, listed))
    }
}

impl fmt::Display for Volumes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self::Listed(count, listed) = self else { return formatter.write_str("all") };
        let numbers = Vec::from_iter(listed[..usize::from(*count)].iter().map(u16::to_string));
        formatter.write_str(&if numbers.is_empty() { "none".into() } else { numbers.join(",") })
    }
}
