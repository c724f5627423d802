//! Repeats the kernel's check of the mode bits, for inodes whose owners or mode another host has changed.
//!
//! The kernel fetches the attributes for each check. But it ignores the reply if it has applied another since it asked,
//! even an older one, and then checks against the old mode. The mount cannot see which replies were ignored. It only
//! ever refuses what the present mode forbids, so the kernel's check still decides everything else.

use std::time::{Duration, Instant};

use catena_client::{Attributes, Kind, Owners, Ownership};
use rustix::io::{Errno, Result};
use rustix::thread::CapabilitySet;

use super::names::STICKY;
use super::{Adapter, ToErrno};
use crate::fuse::abi::{InHeader, OpenIn, SetattrIn, opcode, set};
use crate::fuse::caller::{self, Rights, SystemCall};
use crate::fuse::{Arguments, Request};

const READ: u16 = 4;
const WRITE: u16 = 2;
const SEARCH: u16 = 1;
/// Marks the `open` of a program, which needs no permission to read.
const OPEN_FOR_EXEC: i32 = 0x20;
/// The kernel can use the old mode only in calls that were under way when the mount first saw the new one. So a hidden
/// caller, which may have capabilities, is held to the mode bits only for this long, and so is a `GETATTR`.
const MAX_RACE_TIME: Duration = Duration::from_secs(10);

impl Adapter {
    pub(super) fn check_permissions(&self, node: u64, request: &Request) -> Result<()> {
        let (header, arguments) = (request.header, &mut request.arguments.clone());
        let needed = match header.opcode {
            _ if header.uid == 0 => return Ok(()),
            opcode::LOOKUP => SEARCH,
            opcode::OPENDIR => READ,
            opcode::OPEN => match arguments.take::<OpenIn>()?.flags & (libc::O_ACCMODE | OPEN_FOR_EXEC) {
                libc::O_RDONLY => READ,
                libc::O_WRONLY => WRITE,
                OPEN_FOR_EXEC => return Ok(()),
                _ => READ | WRITE,
            },
            opcode::SETATTR
                if arguments.take::<SetattrIn>()?.valid & (set::SIZE | set::HANDLE) == set::SIZE =>
            {
                WRITE
            }
            opcode::GETXATTR | opcode::SETXATTR | opcode::REMOVEXATTR => {
                return self.check_xattr(node, header, arguments);
            }
            opcode::CREATE | opcode::MKNOD | opcode::MKDIR | opcode::SYMLINK => WRITE | SEARCH,
            opcode::LINK | opcode::UNLINK | opcode::RMDIR => WRITE | SEARCH,
            opcode::RENAME | opcode::RENAME2 => {
                self.check_mode(arguments.take()?, header, WRITE | SEARCH)?;
                WRITE | SEARCH
            }
            _ => return Ok(()),
        };
        self.check_mode(node, header, needed)
    }

    /// `access` and `chdir` send nothing after the `GETATTR` for the kernel's check, so that request must fail instead.
    pub(super) fn check_getattr(&self, node: u64, header: InHeader, found: &Attributes) -> Result<()> {
        let changed_at = self.nodes.access_changed_at(node).filter(|it| it.elapsed() <= MAX_RACE_TIME);
        let Some(changed_at) = changed_at else { return Ok(()) };
        let Attributes { kind, uid, gid, permissions, .. } = *found;
        let present = Ownership { kind, uid, gid, permissions };
        let allows = |needed| is_allowed(header, (present, changed_at), needed);
        // A directory that may be searched may be only on the way to the inode in question.
        let may_pass = || kind == Kind::Directory && allows(SEARCH);
        if header.uid == 0 || may_pass() {
            return Ok(());
        }
        match self.inspections.run(header, move || caller::system_call(header.pid)) {
            Some(SystemCall::PermissionCheck { needed, .. }) if !allows(needed) => Err(Errno::ACCESS),
            _ => Ok(()),
        }
    }

    /// Only the attributes under `user.` go by the mode. On a sticky directory only the owner may change them, which the
    /// kernel checks before it fetches the owner.
    fn check_xattr(&self, node: u64, header: InHeader, arguments: &mut Arguments) -> Result<()> {
        if header.opcode != opcode::REMOVEXATTR {
            arguments.take::<u64>()?;
        }
        if !arguments.name()?.starts_with(b"user.") {
            return Ok(());
        }
        if header.opcode == opcode::GETXATTR {
            return self.check_mode(node, header, READ);
        }
        if let Some((Ownership { kind: Kind::Directory, uid, gid, permissions }, _)) =
            self.if_changed(node)?
            && permissions & STICKY != 0
            && header.uid != uid
            && !caller::rights(header, Owners { uid, gid })
                .is_some_and(|rights| rights.capabilities.contains(CapabilitySet::FOWNER))
        {
            return Err(Errno::PERM);
        }
        self.check_mode(node, header, WRITE)
    }

    /// Whether the caller is known to be allowed to write the file, or owns it and so could allow herself.
    pub(super) fn may_write(&self, node: u64, header: InHeader) -> bool {
        let allows = |present: Ownership| {
            header.uid == present.uid || check_rights(header, present, WRITE) == Some(true)
        };
        header.uid == 0 || self.client.ownership(self.nodes.inode(node)).is_ok_and(allows)
    }

    /// If another host has changed the owners or the mode: the present ones, and when the mount saw the change.
    fn if_changed(&self, node: u64) -> Result<Option<(Ownership, Instant)>> {
        let Some(changed_at) = self.nodes.access_changed_at(node) else { return Ok(None) };
        match self.client.ownership(self.nodes.inode(node)).errno() {
            Err(Errno::NOENT | Errno::STALE) => Ok(None),
            present => Ok(Some((present?, changed_at))),
        }
    }

    fn check_mode(&self, node: u64, header: InHeader, needed: u16) -> Result<()> {
        match self.if_changed(node)? {
            Some(changed) if !is_allowed(header, changed, needed) => Err(Errno::ACCESS),
            _ => Ok(()),
        }
    }
}

fn is_allowed(header: InHeader, (present, changed_at): (Ownership, Instant), needed: u16) -> bool {
    let is_in_race = changed_at.elapsed() <= MAX_RACE_TIME;
    let may_be_allowed = || {
        let shifts: &[u16] = if header.uid == present.uid { &[6] } else { &[3, 0] };
        shifts.iter().any(|shift| present.permissions >> shift & needed == needed)
    };
    check_rights(header, present, needed).unwrap_or_else(|| !is_in_race || may_be_allowed())
}

/// `None` if that depends on groups or capabilities of the caller's that cannot be seen.
fn check_rights(header: InHeader, present: Ownership, needed: u16) -> Option<bool> {
    let allows = |shift: u16| present.permissions >> shift & needed == needed;
    let Ownership { uid, gid, .. } = present;
    let (as_member, as_stranger) =
        if header.uid == uid { (allows(6), allows(6)) } else { (allows(3), allows(0)) };
    if as_member && (as_stranger || header.gid == gid) {
        return Some(true);
    }
    let Rights { groups, capabilities } = caller::rights(header, Owners { uid, gid })?;
    Some(
        (if groups.contains(&gid) { as_member } else { as_stranger })
            || capabilities.contains(CapabilitySet::DAC_OVERRIDE)
            || (needed & WRITE == 0 && capabilities.contains(CapabilitySet::DAC_READ_SEARCH)),
    )
}
