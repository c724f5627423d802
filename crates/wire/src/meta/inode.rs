//! Inodes, entries and locks, as clients see them.

use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use catena_types::InodeId;
use serde::{Deserialize, Serialize};

pub const MAX_NAME_BYTES: usize = 255;
pub const MAX_TARGET_BYTES: usize = 4095;
/// Entries' cookies start here, which leaves the lower ones for `.` and `..`.
pub const FIRST_COOKIE: u64 = 3;

/// Any bytes but `/` and zero.
pub type Name = Vec<u8>;

/// A subtree with a leader of its own. Volume 0 holds the root of the file system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VolumeId(pub u16);

impl VolumeId {
    const SHIFT: u32 = 48;

    pub const fn of(inode: InodeId) -> Self {
        Self((inode.0 >> Self::SHIFT) as u16)
    }

    /// The volume's inode with this number.
    pub const fn inode(self, number: u64) -> InodeId {
        InodeId((self.0 as u64) << Self::SHIFT | number)
    }

    pub const fn last_inode(self) -> InodeId {
        self.inode((1 << Self::SHIFT) - 1)
    }

    pub const fn root(self) -> InodeId {
        self.inode(1)
    }

    /// A path from the volume's root, as operators are shown it.
    pub fn show_path(self, path: &[u8]) -> String {
        let prefix = if self.0 == 0 { String::new() } else { format!("volume {}: ", self.0) };
        prefix + &String::from_utf8_lossy(path)
    }
}

/// Wall-clock time. It is shown to users, and nothing depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp {
    pub seconds: i64,
    pub nanoseconds: u32,
}

impl Timestamp {
    pub fn now() -> Self {
        let since = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self { seconds: since.as_secs() as i64, nanoseconds: since.subsec_nanos() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    File,
    Directory,
    Symlink,
    Fifo,
    Socket,
    CharacterDevice,
    BlockDevice,
}

impl Kind {
    const MODE_BITS: [(Self, u32); 7] = [
        (Self::File, libc::S_IFREG),
        (Self::Directory, libc::S_IFDIR),
        (Self::Symlink, libc::S_IFLNK),
        (Self::Fifo, libc::S_IFIFO),
        (Self::Socket, libc::S_IFSOCK),
        (Self::CharacterDevice, libc::S_IFCHR),
        (Self::BlockDevice, libc::S_IFBLK),
    ];

    /// Its part of `st_mode`.
    pub fn mode_bits(self) -> u32 {
        Self::MODE_BITS.iter().find(|pair| pair.0 == self).expect("every kind is listed").1
    }

    pub fn of_mode(mode: u32) -> Option<Self> {
        Self::MODE_BITS.iter().find(|pair| pair.1 == mode & libc::S_IFMT).map(|pair| pair.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    pub kind: Kind,
    /// The low twelve bits of the mode.
    pub permissions: u16,
    pub uid: u32,
    pub gid: u32,
    pub links: u32,
    pub device: u32,
    pub size: u64,
    /// The size less its holes, to the nearest chunk.
    pub allocated_bytes: u64,
    /// Zeros below this offset may be a *gap*: bytes that nobody wrote, because the file grew past them. Zeros from here
    /// on must be treated as data. Meta does not store it, so a new leader reports 0.
    pub gaps_end: u64,
    /// Reads do not change it.
    pub accessed: Timestamp,
    pub modified: Timestamp,
    pub changed: Timestamp,
    /// If false, there is no need to ask for any.
    pub has_xattrs: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewInode {
    pub kind: Kind,
    /// With the umask applied.
    pub permissions: u16,
    pub uid: u32,
    /// A set-group-id parent overrides it.
    pub gid: u32,
    pub device: u32,
    /// For a symbolic link.
    pub target: Option<Bytes>,
    /// For a regular file: grant `Owned` in the same reply. (A retry may come back without it.)
    pub wants_ownership: bool,
    /// The caller gives up its lease on the parent with this call, and would like it back.
    pub renew_parent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetTime {
    Now,
    To(Timestamp),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributeChanges {
    pub permissions: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    /// Also sets the modification time, unless that is given.
    pub size: Option<u64>,
    /// Leave a file that is already as long as `size` alone, as `fallocate` does.
    pub only_grow: bool,
    pub accessed: Option<SetTime>,
    pub modified: Option<SetTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RenameMode {
    Replace,
    NoReplace,
    Exchange,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum XattrMode {
    Any,
    Create,
    Replace,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub name: Name,
    pub inode: InodeId,
    pub kind: Kind,
    /// Stays the same for as long as the name exists, and is never reused in the directory.
    pub cookie: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// What `..` names; a volume's root names itself.
    pub parent: InodeId,
    /// In the order of their cookies. Listing makes no holds.
    pub entries: Vec<Entry>,
    pub is_last_page: bool,
    /// No entry of the directory has a higher cookie now, and every name that is added later will.
    pub newest_cookie: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockKind {
    Read,
    Write,
    Unlock,
}

/// Locks are durable, and outlive leaders. A session that is silent past its lease loses those that
/// another wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    /// `flock` and `fcntl` locks do not see each other.
    pub flock: bool,
    /// Tells apart the holders within one client.
    pub owner: u64,
    pub kind: LockKind,
    pub first: u64,
    /// Inclusive.
    pub last: u64,
    /// Only reported.
    pub pid: u32,
}
