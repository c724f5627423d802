//! Inodes, entries and locks, as clients see them.

use std::time::UNIX_EPOCH;

use bytes::Bytes;
use catena_types::{Feature, InodeId};
use serde::{Deserialize, Serialize};

/// The longest name of a directory entry.
pub const MAX_NAME_BYTES: usize = 255;
/// The longest target of a symbolic link.
pub const MAX_TARGET_BYTES: usize = 4095;
/// Entries' cookies start here, which leaves the lower ones for `.` and `..`.
pub const FIRST_COOKIE: u64 = 3;

/// A name as the application gave it. A directory entry's name may have any bytes but `/` and zero.
pub type Name = Vec<u8>;

/// A subtree with a leader of its own. Volume 0 holds the root of the file system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VolumeId(pub u16);

impl VolumeId {
    /// The volume that holds `inode`, which is in the top 16 bits of its identifier.
    pub const fn of(inode: InodeId) -> Self {
        Self(inode.volume_number())
    }

    /// The volume's inode with this number.
    pub const fn inode(self, number: u64) -> InodeId {
        InodeId((self.0 as u64) << InodeId::NUMBER_BITS | number)
    }

    /// The highest identifier in the volume's range.
    pub const fn last_inode(self) -> InodeId {
        self.inode((1 << InodeId::NUMBER_BITS) - 1)
    }

    /// The volume's root directory.
    pub const fn root(self) -> InodeId {
        self.inode(1)
    }

    /// A path from the volume's root, as operators are shown it.
    pub fn show_path(self, path: &[u8]) -> String {
        let prefix = if self.0 == 0 { String::new() } else { format!("volume {}: ", self.0) };
        prefix + &String::from_utf8_lossy(path)
    }

    /// As [`Self::show_path`], for a list of files to act on. It takes one line and is no other file's, because a backslash, a
    /// control character and a byte that is not UTF-8 are escaped.
    pub fn list_path(self, path: &[u8]) -> String {
        let mut escaped = String::new();
        for part in path.utf8_chunks() {
            for letter in part.valid().chars() {
                if letter.is_control() || matches!(letter, '\\' | '\u{2028}' | '\u{2029}') {
                    escaped.extend(letter.escape_default());
                } else {
                    escaped.push(letter);
                }
            }
            escaped.extend(part.invalid().escape_ascii().map(char::from));
        }
        self.show_path(escaped.as_bytes())
    }
}

/// Wall-clock time. It is shown to users, and nothing depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp {
    /// Seconds since the Unix epoch. Negative before 1970.
    pub seconds: i64,
    /// The fraction of a second to add.
    pub nanoseconds: u32,
}

/// In UTC and to the second, as in `2027-01-31T23:59:00Z`.
impl std::fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Ok(time) = time::OffsetDateTime::from_unix_timestamp(self.seconds) else {
            return write!(formatter, "@{}", self.seconds);
        };
        let (hour, minute, second) = time.to_hms();
        write!(formatter, "{}T{hour:02}:{minute:02}:{second:02}Z", time.date())
    }
}

impl Timestamp {
    /// Reads this machine's clock.
    pub fn now() -> Self {
        let since = catena_os::clock::wall_time().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self { seconds: since.as_secs() as i64, nanoseconds: since.subsec_nanos() }
    }
}

/// An inode's file type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// A regular file, the only kind that has chunks.
    File,
    /// A directory.
    Directory,
    /// A symbolic link.
    Symlink,
    /// A named pipe. Its data stays within each host.
    Fifo,
    /// The name of a Unix socket.
    Socket,
    /// A character device node.
    CharacterDevice,
    /// A block device node.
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

    /// The file type in an `st_mode`, if it is a known one.
    pub fn of_mode(mode: u32) -> Option<Self> {
        Self::MODE_BITS.iter().find(|pair| pair.1 == mode & libc::S_IFMT).map(|pair| pair.0)
    }
}

/// What meta records about an inode, other than its layout and the values of its extended attributes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// The inode's file type.
    pub kind: Kind,
    /// The low twelve bits of the mode.
    pub permissions: u16,
    /// The owning user.
    pub uid: u32,
    /// The owning group.
    pub gid: u32,
    /// The number of hard links.
    pub links: u32,
    /// The device number of a device node.
    pub device: u32,
    /// The length in bytes.
    pub size: u64,
    /// The size less its holes, to the nearest chunk.
    pub allocated_bytes: u64,
    /// Zeros below this offset may be a *gap*: bytes that nobody wrote, because the file grew past them. Zeros from
    /// here on must be treated as data. Below format level 2 meta does not store it, so a new leader reports 0.
    pub gaps_end: u64,
    /// The access time. Reads do not change it.
    pub accessed: Timestamp,
    /// When the contents last changed.
    pub modified: Timestamp,
    /// When the contents or the attributes last changed.
    pub changed: Timestamp,
    /// If false, the inode has no extended attributes, and the client need not ask for them.
    pub has_xattrs: bool,
    /// What `allocated_bytes` will be once the file has used the space that `fallocate` set aside, or 0 if there is none.
    #[serde(default)]
    pub preallocated_size: u64,
}

/// Describes the inode that a `Create` makes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewInode {
    /// The inode's file type.
    pub kind: Kind,
    /// The low twelve bits of the mode, with the umask applied.
    pub permissions: u16,
    /// The owning user.
    pub uid: u32,
    /// The owning group, unless the parent has the set-group-ID bit.
    pub gid: u32,
    /// The device number of a device node.
    pub device: u32,
    /// The target of a symbolic link.
    pub target: Option<Bytes>,
    /// For a regular file: grant `Owned` in the same reply. (A retry may come back without it.)
    pub wants_ownership: bool,
    /// The caller gives up its lease on the parent with this call, and would like it back.
    pub renew_parent: bool,
    /// With `wants_ownership`: what the owner expects to buffer. Its `ResumeWriting` then needs no commit.
    #[serde(default)]
    pub unsynced: super::Unsynced,
}

/// A new value for one of an inode's times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetTime {
    /// The time at which meta makes the change.
    Now,
    /// A time that the caller chose.
    To(Timestamp),
}

/// What a `SetAttributes` changes. `None` leaves an attribute as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributeChanges {
    /// The low twelve bits of the mode.
    pub permissions: Option<u16>,
    /// The owning user.
    pub uid: Option<u32>,
    /// The owning group.
    pub gid: Option<u32>,
    /// Truncates or extends the file. Also sets the modification time, unless that is given.
    pub size: Option<u64>,
    /// Leave a file that is already as long as `size` alone, as `fallocate` does.
    pub only_grow: bool,
    /// The access time.
    pub accessed: Option<SetTime>,
    /// The modification time.
    pub modified: Option<SetTime>,
    /// Clears set-ID bits from the mode that the inode has by then. `permissions` is then ignored: it holds the
    /// sender's own result, for a meta server of protocol 7.
    pub clear_set_id: Option<SetIdRule>,
    /// The owners for which the host has checked the caller's permission. If the inode has others, nothing changes, and
    /// the answer is [`Error::OwnersChanged`](super::Error::OwnersChanged).
    pub if_owned_by: Option<Owners>,
    /// The caller has pages of the file that it cannot drop before this call returns. So the call goes ahead of the
    /// others that wait, and its reply grants ownership, as for [`Want::WriteBack`](super::Want::WriteBack). The caller
    /// uses no lease mode meanwhile. If the call fails, other writers wait until the caller has answered a recall.
    #[serde(default)]
    pub then_own: bool,
}

/// The user and the group that own an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owners {
    /// The owning user.
    pub uid: u32,
    /// The owning group.
    pub gid: u32,
}

/// Which set-ID bits a change clears. A directory keeps both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetIdRule {
    /// An ordinary user changes the file's bytes: both bits go.
    Write,
    /// The owner or the group changes. As on Linux, set-group-ID stays on a file that its group cannot execute.
    Chown,
}

impl SetIdRule {
    /// The permissions that remain, if they differ.
    pub fn apply(self, kind: Kind, permissions: u16) -> Option<u16> {
        const SET_USER: u16 = 0o4000;
        const SET_GROUP: u16 = 0o2000;
        const GROUP_EXECUTE: u16 = 0o010;
        let clears_group = self == Self::Write || permissions & GROUP_EXECUTE != 0;
        let bits = if clears_group { SET_USER | SET_GROUP } else { SET_USER };
        (permissions & bits != 0 && kind != Kind::Directory).then_some(permissions & !bits)
    }
}

/// What a rename does about an existing entry under the new name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RenameMode {
    /// Replaces it, as plain `rename` does.
    Replace,
    /// Fails, as with `RENAME_NOREPLACE`.
    NoReplace,
    /// Swaps the two entries, as with `RENAME_EXCHANGE`. Both must exist.
    Exchange,
}

/// The condition under which an extended attribute is set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum XattrMode {
    /// Whether or not it exists.
    Any,
    /// Only if it does not exist, as with `XATTR_CREATE`.
    Create,
    /// Only if it exists, as with `XATTR_REPLACE`.
    Replace,
}

/// One name in a directory's [`Listing`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The name, without any path.
    pub name: Name,
    /// The inode that the name leads to.
    pub inode: InodeId,
    /// The inode's file type.
    pub kind: Kind,
    /// The entry's position in the directory. Stays the same for as long as the name exists, and is never reused in the
    /// directory.
    pub cookie: u64,
}

/// One page of a directory's entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// What `..` names; a volume's root names itself.
    pub parent: InodeId,
    /// The entries, in the order of their cookies. Listing makes no holds.
    pub entries: Vec<Entry>,
    /// No entry follows these.
    pub is_last_page: bool,
    /// No entry of the directory has a higher cookie now, and every name that is added later will.
    pub newest_cookie: u64,
}

/// What a client has seen of a file that programs lock and map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MappingReport {
    /// The client has mapped the file, and has locks on it.
    Mapped,
    /// It has also dropped stores to the file.
    LostStores,
    /// A program wants a shared lock without having looked for other users, so it is not one that rebuilds the file.
    PlainUser,
    /// The client has dropped stores, whether or not the file is locked, and no sync has reported that.
    UnreportedLoss,
    /// A sync has now reported it.
    ReportedLoss,
    /// As `UnreportedLoss`, for stores that found no room. Reads of the file then fail.
    RefusedStores,
    /// The client is about to have pages of a file that it has open for writing.
    Writable,
    /// It no longer has the file open for writing, and its stores are durable or reported.
    Closed,
    /// As `Writable`, if the pages are blank.
    ExpectsStores,
    /// The pages from before its session expired are gone, and any loss of their stores is reported.
    Settled,
    /// As `ExpectsStores`, if some pages have been written back.
    HasStored,
}

impl MappingReport {
    /// What the cluster's format level must allow before a client sends this.
    pub fn feature(self) -> Feature {
        match self {
            Self::Mapped | Self::LostStores | Self::PlainUser | Self::UnreportedLoss | Self::ReportedLoss => {
                Feature::LockedMappings
            }
            Self::RefusedStores
            | Self::Writable
            | Self::Closed
            | Self::ExpectsStores
            | Self::Settled
            | Self::HasStored => Feature::StoredFlaws,
        }
    }
}

/// What a [`Lock`] asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockKind {
    /// A shared lock.
    Read,
    /// An exclusive lock.
    Write,
    /// The removal of the owner's locks on the range.
    Unlock,
}

/// An advisory lock on a range of a file. Locks are durable, and survive a change of leader. An expired session loses
/// those of its locks that another client wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    /// True for `flock`, false for `fcntl`. The two families do not conflict with each other.
    pub flock: bool,
    /// Tells apart the holders within one client.
    pub owner: u64,
    /// Shared, exclusive, or an unlock.
    pub kind: LockKind,
    /// The offset of the first byte.
    pub first: u64,
    /// The offset of the last byte, inclusive.
    pub last: u64,
    /// The holder's process on its own host. It is only reported, by `F_GETLK`.
    pub pid: u32,
}
