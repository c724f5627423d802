//! Reading and changing attributes (`stat`, `chmod`, `truncate` and so on), and extended attributes.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use catena_types::InodeId;
use catena_wire::meta::{
    self, AfterCommit, Kind, Operation, Owners, Ownership, Reply, SetIdRule, SetTime, Timestamp, Want,
    XattrMode,
};

use crate::client::Core;
use crate::handle::table::OpenFile;
use crate::inode::{Guard, Inode, State};
use crate::{Client, Error, Handle, Result, interrupt};

/// An inode's attributes, as `stat` reports them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attributes {
    pub inode: InodeId,
    pub kind: Kind,
    /// The low twelve bits of the mode.
    pub permissions: u16,
    pub links: u32,
    pub uid: u32,
    pub gid: u32,
    pub device: u32,
    pub size: u64,
    /// Includes the space that `fallocate` has set aside.
    pub allocated_bytes: u64,
    pub accessed: SystemTime,
    pub modified: SystemTime,
    pub changed: SystemTime,
}

/// Who creates an inode, and its permissions with the umask applied.
#[derive(Clone, Copy, Debug)]
pub struct Creator {
    pub uid: u32,
    pub gid: u32,
    pub permissions: u16,
}

/// A value for a file's access or modification time, as in `utimensat`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NewTime {
    Now,
    At(SystemTime),
}

/// What [`Client::setattr`] is to change. A field that is `None` stays as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AttributeChanges {
    pub permissions: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub accessed: Option<NewTime>,
    pub modified: Option<NewTime>,
    /// Clears set-ID bits from the mode that the inode has by then. Not to be combined with `permissions`.
    pub clear_set_id: Option<SetIdRule>,
    /// The owners for which the caller's permission was checked. If the inode has others, the call fails with `ESTALE`.
    pub if_owned_by: Option<Owners>,
}

impl Attributes {
    pub fn owners(&self) -> Owners {
        Owners { uid: self.uid, gid: self.gid }
    }

    pub(crate) fn new(inode: InodeId, attributes: &meta::Attributes) -> Self {
        let &meta::Attributes { kind, permissions, links, uid, gid, device, size, allocated_bytes, .. } =
            attributes;
        let [accessed, modified, changed] =
            [attributes.accessed, attributes.modified, attributes.changed].map(system_time);
        Self {
            inode,
            kind,
            permissions,
            links,
            uid,
            gid,
            device,
            size,
            allocated_bytes: allocated_bytes.max(attributes.preallocated_size),
            accessed,
            modified,
            changed,
        }
    }
}

fn system_time(time: Timestamp) -> SystemTime {
    let whole = Duration::from_secs(time.seconds.unsigned_abs());
    let whole = if time.seconds < 0 { UNIX_EPOCH.checked_sub(whole) } else { UNIX_EPOCH.checked_add(whole) };
    whole
        .and_then(|whole| whole.checked_add(Duration::from_nanos(time.nanoseconds.into())))
        .unwrap_or(UNIX_EPOCH)
}

impl From<NewTime> for SetTime {
    fn from(time: NewTime) -> Self {
        match time {
            NewTime::Now => Self::Now,
            NewTime::At(time) => Self::To(timestamp(time)),
        }
    }
}

fn timestamp(time: SystemTime) -> Timestamp {
    const SECOND: i128 = 1_000_000_000;
    let nanoseconds = match time.duration_since(UNIX_EPOCH) {
        Ok(after) => after.as_nanos() as i128,
        Err(before) => -(before.duration().as_nanos() as i128),
    };
    let (seconds, nanoseconds) = (nanoseconds.div_euclid(SECOND), nanoseconds.rem_euclid(SECOND));
    Timestamp { seconds: seconds as i64, nanoseconds: nanoseconds as u32 }
}

/// The fields that [`Attributes`] lacks get their safe values: the file may have extended attributes, and has no known
/// gap.
impl From<Attributes> for meta::Attributes {
    fn from(attributes: Attributes) -> Self {
        let Attributes { kind, permissions, links, uid, gid, device, size, allocated_bytes, .. } = attributes;
        let [accessed, modified, changed] =
            [attributes.accessed, attributes.modified, attributes.changed].map(timestamp);
        let has_xattrs = true;
        Self {
            kind,
            permissions,
            links,
            uid,
            gid,
            device,
            size,
            allocated_bytes,
            accessed,
            modified,
            changed,
            has_xattrs,
            gaps_end: 0,
            preallocated_size: 0,
        }
    }
}

impl From<AttributeChanges> for meta::AttributeChanges {
    fn from(changes: AttributeChanges) -> Self {
        let AttributeChanges { permissions, uid, gid, size, accessed, modified, clear_set_id, if_owned_by } =
            changes;
        let (accessed, modified) = (accessed.map(SetTime::from), modified.map(SetTime::from));
        Self {
            permissions,
            uid,
            gid,
            size,
            only_grow: false,
            accessed,
            modified,
            clear_set_id,
            if_owned_by,
            then_own: false,
        }
    }
}

impl Client {
    /// The attributes reflect every call that has returned on any host.
    pub fn getattr(&self, inode: InodeId) -> Result<Attributes> {
        let inode = self.core.inode(inode)?;
        Ok(Attributes::new(inode.id, &self.core.status(&inode)?))
    }

    /// As [`Self::getattr`], but returns `None` after about `limit`, or sooner if the volume has been silent for a lease's length.
    pub fn getattr_within(&self, inode: InodeId, limit: Duration) -> Result<Option<Attributes>> {
        let is_silent = self.core.inode(inode)?.session.is_running_out();
        interrupt::within(if is_silent { Duration::ZERO } else { limit }, || self.getattr(inode))
    }

    /// As [`Self::getattr`], but it fails rather than cost a silent writer its lease.
    pub fn getattr_if_heard(&self, inode: InodeId) -> Result<Attributes> {
        let inode = self.core.inode(inode)?;
        Ok(Attributes::new(inode.id, &self.core.status_for(&inode, Want::StatusIfHeard)?))
    }

    /// The size that [`Self::getattr`] gives. This needs no names lease.
    pub fn size(&self, inode: InodeId) -> Result<u64> {
        let inode = self.core.inode(inode)?;
        let state = inode.state.lock();
        if state.knows_contents() && inode.session.is_valid() {
            return Ok(state.attributes.size);
        }
        drop(state);
        Ok(self.core.status(&inode)?.size)
    }

    /// As [`Self::getattr`], but the size may leave out what another client has yet to publish. So this never waits for a
    /// writer that is silent, or costs it its lease.
    pub fn published_attributes(&self, inode: InodeId) -> Result<Attributes> {
        let inode = self.core.inode(inode)?;
        let mut state = inode.state.lock();
        let attributes = if state.knows_contents() && inode.session.is_valid() {
            state.attributes
        } else {
            let published = self.core.acquire(&inode, &mut state, Want::Name, None)?.attributes;
            let merged = state.merged(published);
            // Another client may have extended the file since this one's last commit, whose answer is still on its way.
            let is_committing = state.committing_epoch.is_some();
            meta::Attributes {
                size: merged.size.max(if is_committing { published.size } else { 0 }),
                ..merged
            }
        };
        Ok(Attributes::new(inode.id, &attributes))
    }

    /// Whether this host's mappings may have stores that the attributes do not show yet.
    pub fn may_have_stores(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| inode.state.lock().may_have_stores())
    }

    /// A change of size through a handle whose writes have failed is refused. After a failed write the kernel truncates
    /// to the size that it last knew, which could remove other hosts' data.
    pub fn setattr(
        &self,
        inode: InodeId,
        handle: Option<Handle>,
        mut changes: AttributeChanges,
    ) -> Result<Attributes> {
        let file =
            handle.filter(|_| changes.size.is_some()).map(|it| self.core.handles.get(it)).transpose()?;
        file.iter().try_for_each(|file| file.check_may_resize())?;
        let inode = self.core.inode(inode)?;
        if let Some(rule) = changes.clear_set_id {
            let Ownership { kind, permissions, .. } = self.ownership(inode.id)?;
            changes.permissions = rule.apply(kind, permissions);
        }
        Ok(Attributes::new(inode.id, &self.core.change_attributes(&inode, file.as_deref(), changes.into())?))
    }

    /// The present owners and mode. Unlike [`Self::getattr`], this costs no call while other hosts write the file.
    pub fn ownership(&self, inode: InodeId) -> Result<Ownership> {
        let inode = self.core.inode(inode)?;
        let mut state = inode.state.lock();
        let meta::Attributes { kind, uid, gid, permissions, .. } = if state.names && inode.session.is_valid()
        {
            state.attributes
        } else {
            self.core.acquire(&inode, &mut state, Want::Name, None)?.attributes
        };
        Ok(Ownership { kind, uid, gid, permissions })
    }

    /// Whether an ordinary user's change to the file's bytes has set-ID bits to clear.
    pub fn has_set_id_bits(&self, inode: InodeId) -> Result<bool> {
        let Ownership { kind, permissions, .. } = self.ownership(inode).map_err(Error::for_open_file)?;
        Ok(SetIdRule::Write.apply(kind, permissions).is_some())
    }

    /// Call before each change that an ordinary user makes to a file's bytes, because any host may have set a bit.
    pub fn clear_set_id_bits(&self, inode: InodeId) -> Result<()> {
        if self.has_set_id_bits(inode)? {
            let changes = AttributeChanges { clear_set_id: Some(SetIdRule::Write), ..Default::default() };
            self.setattr(inode, None, changes).map_err(Error::for_open_file)?;
        }
        Ok(())
    }

    pub fn getxattr(&self, inode: InodeId, name: &[u8]) -> Result<Vec<u8>> {
        let inode = self.core.inode(inode)?;
        if has_no_xattrs(&inode) {
            return Err(meta::Error::NoXattr.into());
        }
        match inode.session.call(Operation::GetXattr { inode: inode.id, name: name.to_vec() })? {
            Reply::Bytes(value) => Ok(value.into()),
            _ => Err(Error::unexpected_reply()),
        }
    }

    pub fn listxattr(&self, inode: InodeId) -> Result<Vec<Vec<u8>>> {
        let inode = self.core.inode(inode)?;
        if has_no_xattrs(&inode) {
            return Ok(Vec::new());
        }
        match inode.session.call(Operation::ListXattrs { inode: inode.id })? {
            Reply::Names(names) => Ok(names),
            _ => Err(Error::unexpected_reply()),
        }
    }

    pub fn setxattr(&self, inode: InodeId, name: &[u8], value: &[u8], mode: XattrMode) -> Result<()> {
        let (name, value) = (name.to_vec(), Bytes::copy_from_slice(value));
        self.change_xattrs(inode, Operation::SetXattr { inode, name, value, mode })
    }

    pub fn removexattr(&self, inode: InodeId, name: &[u8]) -> Result<()> {
        if has_no_xattrs(&*self.core.inode(inode)?) {
            return Err(meta::Error::NoXattr.into());
        }
        self.change_xattrs(inode, Operation::RemoveXattr { inode, name: name.to_vec() })
    }

    fn change_xattrs(&self, inode: InodeId, operation: Operation) -> Result<()> {
        let inode = self.core.inode(inode)?;
        let releases = Vec::from_iter(self.core.release_early(&inode, true, false));
        inode.session.call_releasing(releases, operation).map(drop)
    }
}

/// Kernels ask for `security.capability` before every write, so this must not cost a call.
fn has_no_xattrs(inode: &Inode) -> bool {
    let state = inode.state.lock();
    state.names && !state.attributes.has_xattrs && inode.session.is_valid()
}

impl Core {
    pub fn status(&self, inode: &Arc<Inode>) -> Result<meta::Attributes> {
        self.status_for(inode, Want::Status)
    }

    fn status_for(&self, inode: &Arc<Inode>, want: Want) -> Result<meta::Attributes> {
        let mut state = inode.state.lock();
        loop {
            inode.wait_while(&mut state, State::is_mode_ending)?;
            if state.allows(want) && inode.session.is_valid() {
                state.recently_used = true;
                return Ok(state.attributes);
            }
            let ended_epoch = state.ended_epoch;
            let info = self.acquire(inode, &mut state, want, None)?;
            // Meta's size is out of date while we own the file. If our ownership ended during the call, we no longer
            // know the size either, so ask again.
            if state.ended_epoch != ended_epoch || state.is_mode_ending() {
                continue;
            }
            return Ok(if state.owner.is_some() { state.merged(info.attributes) } else { info.attributes });
        }
    }

    /// A change of size fails, and changes nothing, if `file` fails meanwhile, or if the inode or a lock on it goes to
    /// another host.
    pub fn change_attributes(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        file: Option<&OpenFile>,
        changes: meta::AttributeChanges,
    ) -> Result<meta::Attributes> {
        changes.size.map_or(Ok(()), |size| self.check_may_erase_from(inode, size))?;
        // A program that empties a lock file before it locks it must get as far as the lock.
        if changes.size == Some(0) && file.is_none() && self.has_lost_lock(&inode.state.lock()) {
            let present = self.status(inode)?;
            if present.size == 0 {
                return Ok(present);
            }
        }
        let outcome = self.apply_changes(inode, file, changes);
        if (changes.size.is_some() || changes.uid.is_some()) && outcome.is_ok() {
            // Also after a shrink, so that no follower is still about to give its kernel an older, larger size. And
            // after a change of owner, which those kernels check without a request too.
            self.announce_size(inode, &mut inode.state.lock(), None);
        }
        outcome
    }

    fn apply_changes(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        file: Option<&OpenFile>,
        changes: meta::AttributeChanges,
    ) -> Result<meta::Attributes> {
        inode.session.wait_until_connected()?;
        let mut state = inode.state.lock();
        let is_under_pages = self.is_under_modified_pages(inode, &mut state)?;
        if is_under_pages {
            // Their task may still be asking meta, behind a recall that this truncate holds up.
            self.apply_write_backs(inode, &mut state)?;
        }
        // Without ownership, earlier write-backs can be applied only after the drop.
        inode.await_write_backs_while(&mut state, |state| !is_under_pages || state.owner.is_some())?;
        if changes.size.is_some() {
            self.check_no_lost_lock(&mut state, file.map(|file| file.handle))?;
            crate::lost_locks::check_caller_unlocking(&mut state)?;
        }
        let errors_at_start = state.errors.counts();
        let check = |state: &State| match file {
            Some(file) if changes.size.is_some() => file.check_overwrites(state),
            Some(file) => file.check_writes(state),
            None if changes.size.is_some() => state.errors.check_reads_since(&errors_at_start),
            None => Ok(()),
        };
        check(&state)?;
        if self.grow_as_owner(inode, &mut state, &changes)? {
            drop(state);
            return self.status(inode).map_err(Error::after_partial_change);
        }
        // Emptying the file also clears the errors that giving up its lease has found.
        let errors = std::cell::OnceCell::new();
        let check = |state: &State| {
            errors.get_or_init(|| state.errors.counts());
            check(state)
        };
        let (info, is_complete) = if !is_under_pages {
            self.change_at_meta(inode, &mut state, changes, check)?
        } else if let Some(info) = self.truncate_under_pages(inode, &mut state, changes, check)? {
            (info, true)
        } else {
            drop(state);
            return self.apply_changes(inode, file, changes);
        };
        if changes.size.is_some() {
            state.following.resized = state.following.resized.max(info.serial);
        }
        if let Some(size) = changes.size.filter(|_| !changes.only_grow) {
            state.errors.record_truncate(size, errors.get().unwrap_or(&errors_at_start));
            state.save();
        }
        if !is_complete {
            drop(state);
            return self.status(inode).map_err(Error::after_partial_change);
        }
        Ok(state.merged(info.attributes))
    }

    /// Makes the call, and adopts its reply. Also returns false if this client has published writes that the reply may lack.
    pub(crate) fn change_at_meta(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        changes: meta::AttributeChanges,
        check: impl Fn(&State) -> Result<()>,
    ) -> Result<(Box<meta::InodeInfo>, bool)> {
        let ends_mode =
            (changes.size.is_some() || changes.modified.is_some()) && state.mode != meta::LeaseMode::None;
        let release = ends_mode.then(|| self.give_up_mode(inode, state, AfterCommit::Release)).transpose()?;
        let ended_epoch = state.ended_epoch;
        let (reply, ticket) = Guard::unlocked(state, || {
            let releases = release.into_iter().chain(self.release_early(inode, true, false)).collect();
            let operation = Operation::SetAttributes { inode: inode.id, changes };
            inode.session.call_checking(releases, operation, || check(&inode.state.lock()))
        })?;
        let Reply::InodeInfo(info) = reply else { return Err(Error::unexpected_reply()) };
        // The reply can overtake that to the commit with which another thread has given the file up.
        inode.wait_while(state, |state| state.is_giving_up_mode).map_err(Error::after_partial_change)?;
        self.apply_info(inode, state, &info, ticket.sent);
        Ok((info, state.ended_epoch == ended_epoch))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_before_1970_survive() {
        for time in [UNIX_EPOCH - Duration::from_millis(1500), UNIX_EPOCH + Duration::new(1 << 33, 7)] {
            let SetTime::To(stamp) = NewTime::At(time).into() else { panic!("a time was given") };
            assert_eq!(system_time(stamp), time);
        }
    }
}
