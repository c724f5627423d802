//! What clients with limited credentials may do. In a volume that it may not write, a client is a *guest*.
//!
//! A guest that may read the volume gets the calls that change nothing. Any other guest sees only the root,
//! and the directories on the way to the grafts that it may read. So a path means the same on every host.
//!
//! Invariants:
//! - A guest cannot impersonate a writer or take over its session, even if it knows the writer's client ID:
//!   their IDs differ in the top bit.
//! - A guest cannot take a lock, and cannot keep a recalled lease for longer than two session leases. It is
//!   not trusted to answer recalls: while an answer is overdue its session is not renewed, and expires like a
//!   dead host's. It gets no new lease that a waiting call would have to recall, by asking or by claiming.
//! - A guest holds only what it may see.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catena_types::{ClientId, InodeId};
use catena_wire::meta::{Call, Error, Join, Joined, Listing, Operation, Reply, Request, VolumeId, Want};
use catena_wire::{CredentialsId, Scope};

use super::namespace::entry;
use super::{LEASE_EXPIRES_AFTER, Ticket, Time, Volume};
use crate::tree::{Link, Listed};

/// How long a guest may take to answer a recall before its session is no longer renewed.
pub const GUEST_TIMEOUT: Duration = Duration::from_secs(5);
const GUEST_BIT: u64 = 1 << 63;

pub fn is_guest(client: ClientId) -> bool {
    client.0 & GUEST_BIT != 0
}

/// The entries that may be seen, by directory and cookie.
type VisibleEntries<'tree> = BTreeMap<(InodeId, u64), &'tree Link>;

impl Volume {
    /// The session that a client means by this ID, if its credentials have this scope.
    pub(super) fn session_of(&self, scope: &Scope, client: ClientId) -> ClientId {
        ClientId(client.0 & !GUEST_BIT | if scope.may_write(self.settings.volume) { 0 } else { GUEST_BIT })
    }

    /// As [`Self::request`], from a client whose credentials have this scope and this ID.
    pub fn request_within(
        &mut self,
        scope: &Scope,
        id: CredentialsId,
        ticket: Ticket,
        mut request: Request,
        now: Time,
    ) {
        self.now = now;
        let may_write = scope.may_write(self.settings.volume);
        let classify = |client: &mut ClientId| *client = self.session_of(scope, *client);
        match &mut request {
            Request::Join(join) => join.predecessors.iter_mut().chain([&mut join.client]).for_each(classify),
            Request::Poll(poll) => classify(&mut poll.client),
            Request::Call(call) => classify(&mut call.client),
            Request::ProcessEnded(client) => classify(client),
            _ => {}
        }
        if may_write {
            // A graft gives other hosts a new path into the volume that it names.
            return match request {
                Request::Call(Call { operation: Operation::Graft { volume, .. }, .. })
                    if !scope.may_write(volume) =>
                {
                    self.reply_when_durable(ticket, Err(Error::Forbidden))
                }
                request => self.request(ticket, request, now),
            };
        }
        let joiner = if let Request::Join(join) = &request { Some(join.client) } else { None };
        match self
            .check_guests_share(id, &request)
            .and_then(|()| self.filter_guest_request(scope, &mut request))
        {
            Ok(None) => match request {
                Request::Join(join) if !scope.may_read(self.settings.volume) => {
                    let response = self.join_for_traversal(scope, join).map(Reply::Joined);
                    self.reply_when_durable(ticket, response);
                    self.run();
                }
                request => self.request(ticket, request, now),
            },
            Ok(Some(reply)) => self.reply_when_durable(ticket, Ok(reply)),
            Err(error) => self.reply_when_durable(ticket, Err(error)),
        }
        if let Some(client) = joiner {
            self.count_against(client, id);
        }
    }

    /// Refuses a guest's request, answers it, or with `None` lets it through. Whatever is not named here is
    /// refused.
    fn filter_guest_request(&self, scope: &Scope, request: &mut Request) -> Result<Option<Reply>, Error> {
        let may_read = scope.may_read(self.settings.volume);
        match request {
            // A successor inherits the waits for its predecessor's claims and sizes, and must not prolong them.
            Request::Join(join)
                if join
                    .predecessors
                    .iter()
                    .any(|&it| self.is_late_to_claim(it) || self.is_late_to_raise(it)) =>
            {
                Err(Error::Busy)
            }
            Request::Join(join) if join.appends.is_empty() => self.check_not_overdue(join.client),
            Request::Poll(poll) => self.check_not_overdue(poll.client),
            Request::ProcessEnded(_) => Ok(()),
            Request::Usage | Request::FilesOnChains { .. } | Request::Judge(_) if may_read => Ok(()),
            Request::Call(call) if matches!(call.operation, Operation::Release | Operation::Leave) => Ok(()),
            Request::Call(call) if may_read => check_only_reads(&call.operation),
            Request::Call(call) => return self.filter_traversal(scope, &mut call.operation),
            _ => Err(Error::Forbidden),
        }
        .map(|()| None)
    }

    /// As [`Self::filter_guest_request`], for a guest that may only pass through this volume on the way to a
    /// graft.
    fn filter_traversal(&self, scope: &Scope, operation: &mut Operation) -> Result<Option<Reply>, Error> {
        let visible_entries = self.visible_entries(scope);
        let within = |directory| visible_entries.range((directory, 0)..=(directory, u64::MAX));
        let may_look_up = |parent, name: &[u8]| {
            within(parent).any(|(_, link)| matches!(name, b"." | b"..") || *link.name == *name)
        };
        let is_allowed = match operation {
            Operation::Lookup { parent, name, want: Want::Name | Want::Status } => may_look_up(*parent, name),
            Operation::LookupWithPrefetch { parent, name, ahead, .. } => {
                *ahead = 0;
                may_look_up(*parent, name)
            }
            &mut Operation::Acquire { inode, want: Want::Name | Want::Status, .. } => {
                inode == self.settings.volume.root() || within(inode).next().is_some()
            }
            &mut Operation::List { directory, after, .. } if within(directory).next().is_some() => {
                let later = within(directory).filter(|((_, cookie), _)| *cookie > after);
                let entries = later.map(|(&(_, cookie), &link)| entry(Listed::new((cookie, link)))).collect();
                let parent =
                    self.tree.inode(directory)?.record.position().map_or(directory, |(parent, _)| parent);
                let newest_cookie = within(directory).next_back().map_or(0, |(&(_, cookie), _)| cookie);
                let page = Listing { parent, entries, is_last_page: true, newest_cookie };
                return Ok(Some(Reply::Listing(page.into())));
            }
            _ => false,
        };
        if is_allowed { Ok(None) } else { Err(Error::Forbidden) }
    }

    /// Joins a guest that may not read the volume. Its claims on what it may not see are lost, whether or not those
    /// inodes exist.
    fn join_for_traversal(&mut self, scope: &Scope, mut join: Join) -> Result<Joined, Error> {
        let directories = self.visible_entries(scope).into_keys().map(|(directory, _)| directory);
        let visible = BTreeSet::from_iter(directories.chain([self.settings.volume.root()]));
        let hidden = join.claims.extract_if(.., |claim| !visible.contains(&claim.inode));
        let (hidden, client) = (Vec::from_iter(hidden.map(|claim| claim.inode)), join.client);
        let joined = self.join(join);
        // It can have no unlinked file open.
        self.forget_unknown_holds(client);
        joined.map(|joined| Joined { lost: [joined.lost, hidden].concat(), ..joined })
    }

    fn visible_entries(&self, scope: &Scope) -> VisibleEntries<'_> {
        let above = |&((directory, _), _): &((InodeId, u64), &Link)| {
            let (parent, name) = self.tree.inode(directory).ok()?.record.position()?;
            self.tree.find(parent, name).map(|(cookie, link)| ((parent, cookie), link))
        };
        let grafts = self.tree.grafts.iter().map(|key| (*key, &self.tree.entries[key]));
        let open = grafts.filter(|(_, link)| scope.may_read(VolumeId::of(link.inode)));
        open.flat_map(|graft| std::iter::successors(Some(graft), above)).collect()
    }

    /// Refuses a guest that is late in answering a recall, or in claiming its holds after a failover.
    fn check_not_overdue(&self, client: ClientId) -> Result<(), Error> {
        let mut recalls = self.sessions.get(&client).into_iter().flat_map(|it| it.recalled.values());
        let is_late = recalls.any(|&since| self.ticked - since >= GUEST_TIMEOUT)
            || self.is_late_to_raise(client)
            || self.is_late_to_claim(client);
        if is_late { Err(Error::Busy) } else { Ok(()) }
    }

    /// Whether the guest is late in saying that it has raised a file's size.
    fn is_late_to_raise(&self, client: ClientId) -> bool {
        let mut notices = self.sessions.get(&client).into_iter().flat_map(|it| it.size_notices.values());
        notices.any(|notice| self.ticked - notice.sent >= GUEST_TIMEOUT)
    }

    fn is_late_to_claim(&self, client: ClientId) -> bool {
        self.sessions.is_unreclaimed(client) && self.ticked - self.began >= LEASE_EXPIRES_AFTER
    }
}

fn check_only_reads(operation: &Operation) -> Result<(), Error> {
    match operation {
        Operation::Lookup { want, .. } | Operation::Acquire { want, .. }
            if matches!(want, Want::Name | Want::Status | Want::StatusIfHeard | Want::Read | Want::Cache) =>
        {
            Ok(())
        }
        Operation::LookupWithPrefetch { .. }
        | Operation::Locate { .. }
        | Operation::List { .. }
        | Operation::ListSnapshots { .. }
        | Operation::ListOmissions { .. }
        | Operation::ListViews { .. }
        | Operation::ListSchedules { .. }
        | Operation::CheckNames { .. }
        | Operation::GetXattr { .. }
        | Operation::ListXattrs { .. }
        | Operation::ReportSize { .. }
        | Operation::ConfirmLocks { .. }
        | Operation::FollowSize { .. }
        | Operation::AwaitFollowers { .. }
        | Operation::ConfirmSize { .. }
        | Operation::Sync { .. }
        | Operation::CheckDoubts { .. }
        | Operation::TestLock { .. } => Ok(()),
        // Even a shared lock would keep out, for ever, a writer that wants an exclusive one.
        Operation::Lock { .. } => Err(Error::MayNotLock),
        _ => Err(Error::ReadOnly),
    }
}
