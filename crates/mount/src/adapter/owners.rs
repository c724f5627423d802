//! Checks `chmod`, `chown`, `utimensat` and changes to a sticky directory's extended attributes against the inode's present owners.
//!
//! For these calls the kernel compares the caller with the owners that it has cached, and does not fetch them first.
//! Its check stands if it is [known to have the present ones](crate::kernel::access). Otherwise the
//! mount repeats the check, with the groups and capabilities that `/proc` shows. Meta then makes the change only if the
//! owners are still the same.

use catena_client::{AttributeChanges, Attributes, InodeId, Kind, NewTime, Owners, Ownership, SetIdRule};
use rustix::io::{Errno, Result};
use rustix::thread::CapabilitySet;

use super::{Adapter, ToErrno};
use crate::fuse::abi::{InHeader, opcode};
use crate::fuse::caller::{self, Rights};
use crate::fuse::{Request, processes};

const SET_GROUP: u16 = 0o2000;
const STICKY: u16 = 0o1000;

impl Adapter {
    /// For changes other than a truncate, which rests on the permission to write.
    pub(super) fn change_if_permitted(
        &self,
        node: u64,
        header: InHeader,
        changes: AttributeChanges,
    ) -> Result<Attributes> {
        let inode = InodeId(header.node);
        // The kernel's check may have rested on provisional owners, even if it has the true ones by now.
        let is_graft = self.is_graft(inode);
        if header.uid == 0 && !is_graft {
            return self.client.setattr(inode, None, changes).errno();
        }
        loop {
            let present = self.client.ownership(inode).errno()?;
            let owners = Owners { uid: present.uid, gid: present.gid };
            self.check_empty_change(node, header, present, changes)?;
            let mut changes = AttributeChanges { if_owned_by: Some(owners), ..changes };
            let known = self.nodes.access(node, |kernel| kernel.known()).flatten();
            if known.is_none_or(|it| it.owners != owners)
                || is_graft && caller::rights(header, owners).is_some()
            {
                changes = check(header.uid, caller::rights(header, owners), present, changes)?;
            }
            match self.client.setattr(inode, None, changes) {
                Err(error) if error.is_change_of_owners() => {}
                outcome => return outcome.errno(),
            }
        }
    }

    /// Only its owner may change the attributes under `user.` of a sticky directory.
    pub(super) fn check_xattr_change(&self, request: &Request) -> Result<()> {
        let (header, mut arguments) = (request.header, request.arguments.clone());
        match header.opcode {
            opcode::SETXATTR => _ = arguments.take::<u64>()?,
            opcode::REMOVEXATTR => {}
            _ => return Ok(()),
        }
        if header.uid == 0 && !self.is_graft(InodeId(header.node)) || !arguments.name()?.starts_with(b"user.")
        {
            return Ok(());
        }
        let Ownership { kind, uid, gid, permissions } =
            self.client.ownership(InodeId(header.node)).errno()?;
        let may_override = || {
            caller::rights(header, Owners { uid, gid })
                .is_some_and(|it| it.capabilities.contains(CapabilitySet::FOWNER))
        };
        let is_allowed =
            kind != Kind::Directory || permissions & STICKY == 0 || header.uid == uid || may_override();
        is_allowed.then_some(()).ok_or(Errno::PERM)
    }

    /// Whether the caller is known to be allowed to write the file, or owns it and so could allow herself. Root needs its
    /// capabilities, which it may lack in a container.
    pub(super) fn may_write(&self, node: u64, header: InHeader) -> bool {
        let touch = AttributeChanges { modified: Some(NewTime::Now), ..AttributeChanges::default() };
        let allows = |present @ Ownership { uid, gid, .. }| {
            let rights = caller::rights(header, Owners { uid, gid });
            rights.is_some() && check(header.uid, rights, present, touch).is_ok()
        };
        let ownership = || self.client.ownership(self.nodes.inode(node));
        ownership().is_ok_and(|present| header.uid == present.uid || allows(present))
    }

    /// For a sync through a handle that cannot write. The kernel checks no right for that, not even that its mount is writable.
    pub(super) fn may_clear_loss(&self, node: u64, header: InHeader) -> bool {
        if self.is_read_only || !self.may_write(node, header) {
            return false;
        }
        let (thread, inode) = (header.pid, self.nodes.inode(node));
        let reason = match self
            .inspections
            .run(header, move || Some(processes::has_writable_mount(thread, inode.0)))
        {
            Some(Ok(true)) => return true,
            Some(Ok(false)) => "its caller has the file open through a read-only mount".into(),
            Some(Err(error)) => format!("its caller cannot be inspected: {error}"),
            None => "its caller cannot be inspected now".into(),
        };
        tracing::warn!(%inode, thread, "a sync keeps the record of dropped writes, because {reason}; to clear it, sync a descriptor that is open for writing");
        false
    }

    /// Linux lets anyone call `chown(path, -1, -1)`. The caller gives the kernel the size in the answer whenever she next
    /// runs, so other hosts' growing writes would wait for her. A user who may not write the file is therefore refused
    /// while this host has it open. The kernel makes the same request for a writer of a file with set-ID bits.
    fn check_empty_change(
        &self,
        node: u64,
        header: InHeader,
        present: Ownership,
        changes: AttributeChanges,
    ) -> Result<()> {
        let is_by_stranger = AttributeChanges { clear_set_id: None, ..changes }
            == AttributeChanges::default()
            && SetIdRule::Write.apply(present.kind, present.permissions).is_none()
            && header.uid != 0
            && !self.may_write(node, header);
        // In this order, so that an `open` at this moment either is seen, or waits.
        if is_by_stranger
            && self.files.change(node, |file| file.must_precede_open = true).is_some()
            && self.client.is_open(InodeId(header.node))
        {
            return Err(Errno::PERM);
        }
        Ok(())
    }
}

/// Linux's rules. A caller whose `rights` are unknown has no capability, and may be in any group.
fn check(
    user: u32,
    rights: Option<Rights>,
    inode: Ownership,
    mut changes: AttributeChanges,
) -> Result<AttributeChanges> {
    let has = |capability| rights.as_ref().is_some_and(|rights| rights.capabilities.contains(capability));
    let is_in = |group| rights.as_ref().is_none_or(|rights| rights.groups.contains(&group));
    let (is_owner, times) = (user == inode.uid, [changes.accessed, changes.modified]);

    let may_chown = changes.uid.is_none_or(|uid| is_owner && uid == inode.uid)
        && changes.gid.is_none_or(|gid| is_owner && (gid == inode.gid || is_in(gid)));
    if !may_chown && !has(CapabilitySet::CHOWN) {
        return Err(Errno::PERM);
    }
    if !is_owner && !has(CapabilitySet::FOWNER) {
        if changes.permissions.is_some() || times.iter().any(|time| matches!(time, Some(NewTime::At(_)))) {
            return Err(Errno::PERM);
        }
        let bit = if is_in(inode.gid) { 0o020 } else { 0o002 };
        let may_write = inode.permissions & bit != 0 || has(CapabilitySet::DAC_OVERRIDE);
        if times != [None; 2] && !may_write {
            return Err(Errno::ACCESS);
        }
    }
    if !is_in(changes.gid.unwrap_or(inode.gid)) && !has(CapabilitySet::FSETID) {
        changes.permissions = changes.permissions.map(|permissions| permissions & !SET_GROUP);
    }
    Ok(changes)
}
