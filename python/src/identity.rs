//! Mode bits, checked as Linux checks them for a mount.
//!
//! This prevents accidents, but is not a security boundary: anyone who can read the credentials can talk to
//! the cluster without these checks.

use catena_client::{Attributes, Creator, Requester, Result};
use rustix::io::Errno;
use rustix::process::{getegid, geteuid, getgroups};
use rustix::thread::{CapabilitySet, capabilities};

pub const READ: u16 = 4;
pub const WRITE: u16 = 2;
pub const SEARCH: u16 = 1;

const SET_GROUP: u16 = 0o2000;
const STICKY: u16 = 0o1000;

/// Who the calling thread is at this moment.
pub struct Identity {
    uid: u32,
    gid: u32,
    groups: Vec<u32>,
    capabilities: CapabilitySet,
}

impl Identity {
    pub fn current() -> Result<Self> {
        Ok(Self {
            uid: geteuid().as_raw(),
            gid: getegid().as_raw(),
            groups: getgroups()?.iter().map(|group| group.as_raw()).collect(),
            capabilities: capabilities(None)?.effective,
        })
    }

    pub fn check(&self, inode: &Attributes, wanted: u16) -> Result<()> {
        let shift = match inode.uid == self.uid {
            true => 6,
            false if self.is_in(inode.gid) => 3,
            false => 0,
        };
        let is_allowed = (inode.permissions >> shift) & wanted == wanted
            || self.has(CapabilitySet::DAC_OVERRIDE)
            || wanted & WRITE == 0 && self.has(CapabilitySet::DAC_READ_SEARCH);
        if is_allowed { Ok(()) } else { Err(Errno::ACCESS.into()) }
    }

    pub fn check_owns(&self, inode: &Attributes) -> Result<()> {
        if inode.uid == self.uid || self.has(CapabilitySet::FOWNER) {
            Ok(())
        } else {
            Err(Errno::PERM.into())
        }
    }

    pub fn check_may_give_group(&self, inode: &Attributes, gid: u32) -> Result<()> {
        if inode.uid == self.uid && self.is_in(gid) || self.has(CapabilitySet::CHOWN) {
            Ok(())
        } else {
            Err(Errno::PERM.into())
        }
    }

    /// Whether the caller may give a file to another user, and still rename it in any directory.
    pub fn may_give_away(&self) -> bool {
        self.has(CapabilitySet::CHOWN | CapabilitySet::FOWNER)
    }

    pub fn check_may_remove(&self, directory: &Attributes, victim: &Attributes) -> Result<()> {
        self.check(directory, WRITE | SEARCH)?;
        if directory.permissions & STICKY == 0 || directory.uid == self.uid {
            return Ok(());
        }
        self.check_owns(victim)
    }

    /// Lets meta repeat the checks on a rename or a removal, against what the names lead to by then.
    pub fn requester(&self) -> Requester {
        Requester {
            groups: Some(self.groups.iter().copied().chain([self.gid]).collect()),
            has_cap_fowner: self.has(CapabilitySet::FOWNER),
            has_cap_dac_override: self.has(CapabilitySet::DAC_OVERRIDE),
            ..Requester::user(self.uid)
        }
    }

    pub fn keeps_privileges(&self) -> bool {
        self.has(CapabilitySet::FSETID)
    }

    /// Nobody may hand out the rights of a group that they are not in.
    pub fn grantable(&self, permissions: u16, gid: u32) -> u16 {
        if self.is_in(gid) || self.keeps_privileges() { permissions } else { permissions & !SET_GROUP }
    }

    pub fn creator(&self, permissions: u16) -> Result<Creator> {
        Ok(Creator { uid: self.uid, gid: self.gid, permissions: permissions & !umask()? })
    }

    fn is_in(&self, gid: u32) -> bool {
        gid == self.gid || self.groups.contains(&gid)
    }

    fn has(&self, capability: CapabilitySet) -> bool {
        self.capabilities.contains(capability)
    }
}

/// The system call can read the mask only by changing it, which other threads would see.
fn umask() -> Result<u16> {
    let status = std::fs::read("/proc/self/status");
    let status = status.map_err(|error| Errno::from_io_error(&error).unwrap_or(Errno::IO))?;
    let status = String::from_utf8_lossy(&status);
    let mask = status.lines().find_map(|line| line.strip_prefix("Umask:"));
    mask.and_then(|mask| u16::from_str_radix(mask.trim(), 8).ok()).ok_or(Errno::NOSYS.into())
}
