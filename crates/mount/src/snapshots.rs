//! How a program asks its mount about snapshots. It needs no credentials, and acts as its own user.
//!
//! A request is an `ioctl` whose buffer carries one encoded message each way. The kernel passes an `ioctl` on even if the
//! mount, or a container's bind mount of it, is read-only. So a change needs a *permit*: the program first sets the
//! extended attribute `PERMIT_XATTR` of the directory to a random number, which the kernel refuses on a read-only
//! mount. Nothing is stored. `setxattr` cannot carry the request itself, because it locks the directory until it returns.

use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd};

use catena_client::{Omission, Schedule, ScheduleInfo, SnapshotInfo};
use catena_types::{InodeId, Moment};
use catena_wire::encoding;
use catena_wire::meta::Name;
use rustix::fs::{XattrFlags, fsetxattr};
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) const BUFFER_BYTES: usize = 12 << 10;
pub(crate) const IOCTL: u32 = rustix::ioctl::opcode::read_write::<[u8; BUFFER_BYTES]>(0xCA, 1) as u32;
pub(crate) const PERMIT_XATTR: &[u8] = b"system.catena.permit";
/// A permit is lost if the serving process is replaced before it is used, or if thousands of others come between.
const PERMIT_ATTEMPTS: usize = 8;

/// A message to the mount. The rules for changing messages between nodes apply, since the two releases may differ.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// The first few snapshots whose root's number is above `after`. Numbers rise with time.
    List {
        after: InodeId,
    },
    Change {
        permit: u64,
        change: Change,
        /// How long ago the program began its call, whose walk may have waited. A container may have a clock of its own.
        #[serde(default)]
        age_ms: u64,
    },
    ListSchedules,
    /// The first few of a snapshot's incomplete files, after `skipped` of them.
    ListOmissions {
        name: Name,
        skipped: usize,
    },
}

/// Something to do in the directory that the permit is for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Create {
        name: Name,
    },
    Delete {
        name: Name,
    },
    /// The `ioctl` is made on the file to restore, which shows that the caller could open it.
    RestoreFile {
        name: Name,
    },
    SetSchedule(Schedule),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Done,
    Failed {
        errno: i32,
        reason: String,
    },
    /// Nothing was done.
    UnknownPermit,
    Snapshots(Vec<SnapshotInfo>),
    Schedules(Vec<ScheduleInfo>),
    Omissions(Vec<Omission>),
}

/// Takes a snapshot of an open directory's tree.
pub fn create(directory: impl AsFd, name: &[u8]) -> io::Result<()> {
    change(&directory, &directory, Change::Create { name: name.to_vec() }, Moment::now())
}

/// Deletes one of an open directory's snapshots. Fails if the volume has been restored from a backup since the caller `began`,
/// because the snapshot that was to replace this one may be gone. Take that time before opening the directory.
pub fn delete(directory: impl AsFd, name: &[u8], began: Moment) -> io::Result<()> {
    change(&directory, &directory, Change::Delete { name: name.to_vec() }, began)
}

/// Makes a new file in `directory` that shares the data of `source`, a file in a snapshot, and has its times and extended
/// attributes. The caller must own the directory or be root, and becomes the new file's owner.
pub fn restore_file(source: impl AsFd, directory: impl AsFd, name: &[u8]) -> io::Result<()> {
    change(directory, source, Change::RestoreFile { name: name.to_vec() }, Moment::now())
}

/// An open directory's snapshots, oldest first.
pub fn list(directory: impl AsFd) -> io::Result<Vec<SnapshotInfo>> {
    let mut all = Vec::<SnapshotInfo>::new();
    loop {
        match call(&directory, &Request::List { after: all.last().map_or(InodeId(0), |last| last.root) })? {
            Reply::Snapshots(page) if page.is_empty() => return Ok(all),
            Reply::Snapshots(page) => all.extend(page),
            _ => return Err(unexpected_reply()),
        }
    }
}

/// Names the [incomplete files](SnapshotInfo::incomplete_files) of one of an open directory's snapshots. The caller must own the
/// directory or be root.
pub fn omissions(directory: impl AsFd, name: &[u8]) -> io::Result<Vec<Omission>> {
    let mut all = Vec::new();
    loop {
        match call(&directory, &Request::ListOmissions { name: name.to_vec(), skipped: all.len() })? {
            Reply::Omissions(page) if page.is_empty() => return Ok(all),
            Reply::Omissions(page) => all.extend(page),
            _ => return Err(unexpected_reply()),
        }
    }
}

/// Adds or changes an open directory's schedule for one interval, or removes it if it keeps no snapshots.
pub fn set_schedule(directory: impl AsFd, schedule: Schedule) -> io::Result<()> {
    change(&directory, &directory, Change::SetSchedule(schedule), Moment::now())
}

/// An open directory's schedules, shortest interval first.
pub fn schedules(directory: impl AsFd) -> io::Result<Vec<ScheduleInfo>> {
    match call(directory, &Request::ListSchedules)? {
        Reply::Schedules(schedules) => Ok(schedules),
        _ => Err(unexpected_reply()),
    }
}

fn change(directory: impl AsFd, subject: impl AsFd, change: Change, began: Moment) -> io::Result<()> {
    for attempt in 0..PERMIT_ATTEMPTS {
        let permit = RandomState::new().hash_one(attempt);
        fsetxattr(&directory, PERMIT_XATTR, &permit.to_le_bytes(), XattrFlags::empty()).map_err(explain)?;
        let age_ms = (Moment::now() - began).as_millis() as u64 + 1;
        match call(&subject, &Request::Change { permit, change: change.clone(), age_ms })? {
            Reply::Done => return Ok(()),
            Reply::UnknownPermit => {}
            _ => return Err(unexpected_reply()),
        }
    }
    Err(io::Error::new(ErrorKind::CrossesDevices, "the files are not on the same mount"))
}

fn call(subject: impl AsFd, request: &Request) -> io::Result<Reply> {
    let mut buffer = pack(request).ok_or(Errno::NAMETOOLONG)?;
    buffer.resize(BUFFER_BYTES, 0);
    // SAFETY: the buffer has the length that the command's number states, which is all that the kernel reads and writes.
    if unsafe { libc::ioctl(subject.as_fd().as_raw_fd(), IOCTL as _, buffer.as_mut_ptr()) } < 0 {
        return Err(explain(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)));
    }
    match unpack(&buffer).ok_or_else(unexpected_reply)? {
        Reply::Failed { errno, reason } => {
            Err(io::Error::new(Errno::from_raw_os_error(errno).kind(), reason))
        }
        reply => Ok(reply),
    }
}

/// The mount's own refusals come with a reason. These come from the kernel, or from another file system.
fn explain(errno: Errno) -> io::Error {
    let reason = match errno {
        Errno::NOTTY | Errno::OPNOTSUPP => {
            "it is not on a Catena mount, or the mount's release has no snapshots"
        }
        Errno::ROFS => "the mount is read-only",
        Errno::IO | Errno::INTR => {
            "the call was cut short, and may have taken effect; see 'catena snapshot list'"
        }
        _ => return errno.into(),
    };
    io::Error::new(errno.kind(), reason)
}

fn unexpected_reply() -> io::Error {
    io::Error::other("the mount's answer is not known to this release; run the same release as the mount")
}

/// Puts the length before the encoded message. `None` if the result would not fit in the buffer.
pub(crate) fn pack(message: &impl Serialize) -> Option<Vec<u8>> {
    let encoded = encoding::encode(message);
    let length = u16::try_from(encoded.len()).ok()?.to_le_bytes();
    Some([&length[..], &encoded].concat()).filter(|packed| packed.len() <= BUFFER_BYTES)
}

pub(crate) fn unpack<Message: DeserializeOwned>(buffer: &[u8]) -> Option<Message> {
    let (length, rest) = buffer.split_first_chunk()?;
    encoding::decode(rest.get(..u16::from_le_bytes(*length).into())?).ok()
}
