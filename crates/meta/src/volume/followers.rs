//! The clients that *follow* a file's size, because their kernel ends some reads at the size that it remembers.
//!
//! A client that has changed the size of a followed file *announces* that before its call returns. Meta tells the
//! followers in a *round*, and answers once each has raised its kernel's size or has expired. One round serves all the
//! announcements that came before it. A write inside the size that every follower has needs no round.
//!
//! A follower fetches the size, which has buffered writes published. So for writes under range leases the notice has the
//! size, and the round serves only the announcements within that size.
//!
//! An append that meta writes is announced by meta itself: its answer [waits](Volume::announce_append) until the followers have
//! its end. A crowd's appends thus take one call each, and share their rounds.
//!
//! A writer can die before it has announced. So meta itself starts a round for the followers that still lack a size which was
//! published [`ANNOUNCEMENT_DUE`] ago. The notices of such a round have the durable size, so the followers need fetch none.
//!
//! A size is published before the followers have it. So a client that is about to show it to a program
//! [waits for them](Volume::await_followers) too. Otherwise a later call on a follower's host could end at the old size.
//!
//! Invariants:
//! - That wait never depends on the waiting client's own answer to a notice, which its page read may be holding up.
//! - A follower is taken to have more than the published size only while a range lease covers the end of such a write.
//! - A writer skips its announcements only after an inode's information has said that no other client follows.
//! - A client counts as a follower only once every other writer has answered a query, which ends that permission. A
//!   client that gives up a cached or owned lease need not wait, because there are no other writers.
//!
//! Nothing here is stored. Followers say so in their claims.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use catena_types::sabotage::Bug;
use catena_types::{CHUNK_BYTES, ClientId, InodeId, Moment};
use catena_wire::meta::{Notice, Serial};

use super::follower_set::FollowerSet;
use super::journal::Gate;
use super::leases::Right;
use super::queues::Reason;
use super::sessions::LEASE_EXPIRES_AFTER;
use super::waiters::Waiter;
use super::{Attempt, AttemptError, Volume};

/// Far longer than a living writer takes to announce a size.
pub(super) const ANNOUNCEMENT_DUE: Duration = Duration::from_millis(100);

/// A followed file's oldest growth that its followers may not have heard of.
#[derive(Clone, Copy, Debug)]
pub struct Growth {
    published: Moment,
    size: u64,
}

/// One file's followers.
#[derive(Debug, Default)]
pub struct Followers {
    /// Empty only until the calls that waited for the last follower have been attempted.
    clients: FollowerSet,
    /// The writers that know that another client follows, and the queries that will tell the rest.
    informed: BTreeSet<ClientId>,
    queries: BTreeMap<ClientId, Serial>,
    /// The latest round, the followers that have yet to answer it, and the last round that all have answered.
    round: Round,
    awaited: BTreeSet<ClientId>,
    finished: Round,
    /// The followers that have been [told beside that round](Volume::tell_beside_round), each with its notice and the size then.
    told_beside: BTreeMap<ClientId, (Serial, u64)>,
    /// The clients whose announcements have waited for the followers to fetch the size, since they were last told to.
    announcers: BTreeSet<ClientId>,
    /// The furthest end that has been announced of a write under a range lease.
    buffered_size: u64,
    /// See [`catena_wire::meta::InodeInfo::rewritten_size`]. `None` until the first follower has come.
    rewritten_size: Option<u64>,
    /// The size before the last truncate, which a follower's kernel may still have.
    cut_from: Option<u64>,
}

impl Followers {
    fn note_if_finished(&mut self) {
        if self.awaited.is_empty() && !self.round.is_buffered {
            self.finished = self.round;
        }
    }
}

/// A [`Notice::SizeChanged`] that a client has yet to answer.
#[derive(Clone, Copy, Debug)]
pub struct SizeNotice {
    /// When the client, or the first of its predecessors, was told.
    pub sent: Moment,
    /// When a successor first took it over.
    inherited: Option<Moment>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Round {
    serial: Serial,
    /// The file has had at least this size since the round began.
    size: u64,
    /// A lone announcer is not told of its own change.
    skipped: Option<ClientId>,
    /// The followers fetch only the published size, so the round serves no announcement past `size`.
    is_buffered: bool,
}

impl Volume {
    /// Whether `client` must announce its changes to the size.
    pub(super) fn is_followed(&self, inode: InodeId, client: ClientId) -> bool {
        self.may_have_unknown_followers(inode) || self.has_other_follower(inode, client)
    }

    pub(super) fn has_other_follower(&self, inode: InodeId, client: ClientId) -> bool {
        self.followers.get(&inode).is_some_and(|it| it.clients.all().any(|other| other != client))
    }

    fn may_have_unknown_followers(&self, inode: InodeId) -> bool {
        self.sessions.is_any_unreclaimed() && inode < self.first_own_inode
    }

    fn published_size(&self, inode: InodeId) -> u64 {
        self.tree.file(inode).map_or(0, |file| file.record.size)
    }

    pub(super) fn durable_size(&self, inode: InodeId) -> u64 {
        self.journal.durable_size(inode, self.published_size(inode))
    }

    /// For a client that holds the inode, and has missed no change to its size or is about to fetch it.
    pub(super) fn add_follower(&mut self, inode: InodeId, client: ClientId) {
        // An owner publishes growth before the call that made it has returned, and so before its own kernel has the size.
        let is_owner = self.leases.owner(inode) == Some(client);
        self.add_follower_with_size(inode, client, if is_owner { 0 } else { self.published_size(inode) });
    }

    /// `size` counts only if the client was no follower before.
    pub(super) fn add_follower_with_size(&mut self, inode: InodeId, client: ClientId, size: u64) {
        let published_size = self.published_size(inode);
        let (since, followers) = (Serial(self.serial), self.followers.entry(inode).or_default());
        followers.told_beside.remove(&client);
        followers.rewritten_size.get_or_insert(published_size);
        followers.clients.add(client, since, size);
        // The last leader may have ended before it could tell this follower.
        if size < published_size && self.tree.write_epochs.contains_key(&inode) {
            self.record_growth(inode);
        }
    }

    /// The file is being cut to `size`, which any follower's kernel may adopt.
    pub(super) fn cut_followed_sizes(&mut self, inode: InodeId, size: u64) {
        let published_size = self.published_size(inode);
        let Some(followers) = self.followers.get_mut(&inode) else { return };
        followers.told_beside.clear();
        if size < published_size {
            followers.rewritten_size = followers.rewritten_size.min(Some(size));
            followers.cut_from = Some(published_size);
        }
        followers.clients.cut(size, size < published_size.max(followers.buffered_size));
        followers.round.size = followers.round.size.min(size);
        followers.buffered_size = followers.buffered_size.min(size);
    }

    /// Call before a commit that has replaced bytes gives the file this size. Only an owner writes across the end of a file.
    pub(super) fn record_rewrite(&mut self, inode: InodeId, size: u64) {
        if size > self.published_size(inode)
            && let Some(followers) = self.followers.get_mut(&inode)
        {
            followers.rewritten_size = Some(size);
        }
    }

    pub(super) fn rewritten_size(&self, inode: InodeId) -> u64 {
        let size = self.published_size(inode);
        let Some(followers) = self.followers.get(&inode) else { return size };
        let regrown = followers.cut_from.filter(|&from| from < size).map_or(0, |from| from + 1);
        followers.rewritten_size.unwrap_or(size).max(regrown)
    }

    /// Call once range leases have ended. If their writes were dropped, the file is shorter than was announced.
    pub(super) fn cut_dropped_sizes(&mut self, inode: InodeId) {
        let size = self.published_size(inode);
        let is_dropped =
            |it: &Followers| it.buffered_size > size && !self.is_buffered(inode, it.buffered_size);
        if self.followers.get(&inode).is_some_and(is_dropped) {
            self.cut_followed_sizes(inode, size);
        }
    }

    /// Whether a write that ends at `end` has extended the file under a range lease, and has yet to be published.
    fn is_buffered(&self, inode: InodeId, end: u64) -> bool {
        end > self.published_size(inode) && self.tree.is_leased(inode, (end - 1) / CHUNK_BYTES as u64)
    }

    /// Succeeds once every later change to the size will be announced to `client`.
    pub(super) fn follow(&mut self, inode: InodeId, client: ClientId) -> Attempt {
        self.tree.file(inode)?;
        self.edit_hold(inode, client, |_| ());
        self.add_follower(inode, client);
        let followers = &self.followers[&inode];
        if followers.queries.is_empty() {
            let writers = [Right::Owned, Right::SharedWrite].map(|it| self.leases.holders_of(inode, it));
            let must_ask = |it: &ClientId| {
                *it != client && !followers.informed.contains(it) && !self.tree.is_expired(*it)
            };
            for writer in Vec::from_iter(writers.into_iter().flatten().filter(must_ask)) {
                let serial = self.next_serial();
                self.followers.entry(inode).or_default().queries.insert(writer, serial);
                self.notify(writer, Gate::default(), Notice::QuerySize { inode, serial });
            }
        }
        if self.followers[&inode].queries.is_empty() {
            Ok(())
        } else {
            Err(AttemptError::Queue(inode, Reason::UninformedWriters))
        }
    }

    pub(super) fn record_informed(&mut self, inode: InodeId, writer: ClientId, query: Serial) {
        if let Some(followers) = self.followers.get_mut(&inode)
            && followers.queries.get(&writer) == Some(&query)
        {
            followers.queries.remove(&writer);
            followers.informed.insert(writer);
            if followers.queries.is_empty() {
                self.waiters.wake(inode);
            }
        }
    }

    /// Succeeds once every other follower has answered a round that began after the call arrived, or has the size `end`.
    pub(super) fn announce_size(&mut self, waiter: &Waiter, inode: InodeId, end: Option<u64>) -> Attempt {
        let client = waiter.client;
        self.followers.get_mut(&inode).into_iter().for_each(|it| _ = it.announcers.remove(&client));
        let least = self.least_followed_size(inode, Some(client));
        if self.may_have_unknown_followers(inode) {
            return Err(AttemptError::Queue(inode, Reason::Claims));
        } else if least.is_none_or(|least| end.is_some_and(|end| end <= least)) {
            return Ok(());
        }
        let buffered_end = end.filter(|&end| self.is_buffered(inode, end));
        let followers = self.followers.entry(inode).or_default();
        followers.note_if_finished();
        let finished = followers.finished;
        if finished.serial > waiter.arrived && finished.skipped.is_none_or(|skipped| skipped == client) {
            return Ok(());
        }
        match buffered_end {
            Some(end) => followers.buffered_size = followers.buffered_size.max(end),
            None => _ = followers.announcers.insert(client),
        }
        if followers.awaited.is_empty() {
            self.tell_announced_size(inode, client);
        }
        Err(AttemptError::Queue(inode, Reason::Followers { is_announcer: true }))
    }

    /// Starts a round for the announcements that wait, and for `client`. None may be in progress.
    fn tell_announced_size(&mut self, inode: InodeId, client: ClientId) {
        let (serial, size) = (self.next_serial(), self.published_size(inode));
        let followers = self.followers.entry(inode).or_default();
        let mut announcers = std::mem::take(&mut followers.announcers);
        let is_buffered = announcers.is_empty();
        announcers.insert(client);
        let skipped = (announcers.len() == 1).then_some(client);
        let buffered_size = is_buffered.then_some(followers.buffered_size);
        let round = Round { serial, size: buffered_size.unwrap_or(size), skipped, is_buffered };
        let told = Vec::from_iter(followers.clients.all().filter(|&it| Some(it) != skipped));
        self.tell_followers(inode, round, told, (None, buffered_size));
    }

    fn tell_followers(
        &mut self,
        inode: InodeId,
        round: Round,
        told: Vec<ClientId>,
        (published_size, buffered_size): (Option<u64>, Option<u64>),
    ) {
        let (serial, notice) = (round.serial, SizeNotice { sent: self.now.moment, inherited: None });
        let followers = self.followers.entry(inode).or_default();
        followers.note_if_finished();
        followers.round = round;
        followers.told_beside.clear();
        for follower in told {
            self.await_size(inode, follower, notice);
            let followers = self.followers.get_mut(&inode).filter(|_| buffered_size.is_none());
            let was_cut = followers.is_some_and(|it| it.clients.take_cut(follower));
            self.notify(
                follower,
                Gate::default(),
                Notice::SizeChanged { inode, serial, buffered_size, was_cut, published_size },
            );
        }
    }

    /// The followers that are not known to have `size`.
    fn followers_behind(&self, inode: InodeId, size: u64) -> impl Iterator<Item = ClientId> {
        self.followers.get(&inode).into_iter().flat_map(move |it| it.clients.behind(size))
    }

    /// Call after each change to the file's record.
    pub(super) fn record_growth(&mut self, inode: InodeId) {
        if self.followers.contains_key(&inode) && !self.growths.contains_key(&inode) {
            let size = self.published_size(inode);
            // An owner has made the change itself.
            if self.followers_behind(inode, size).any(|it| self.leases.owner(inode) != Some(it)) {
                self.growths.insert(inode, Growth { published: self.now.moment, size });
            }
        }
    }

    /// Tells followers of the growth that no writer has announced.
    pub(super) fn tick_followers(&mut self) {
        let now = self.now.moment;
        let is_due = |inode: &InodeId, growth: &mut Growth| {
            now - growth.published >= ANNOUNCEMENT_DUE
                && self.followers.get(inode).is_none_or(|it| it.awaited.is_empty())
        };
        for (inode, growth) in Vec::from_iter(self.growths.extract_if(.., is_due)) {
            self.tell_published_size(inode, growth.size);
            self.record_growth(inode);
        }
    }

    /// Starts a round for the followers that lack the durable size, if any lacks `needed`. None may be in progress.
    ///
    /// A busy log always has a later size that is still being committed, so the round waits only for `needed` to be durable.
    fn tell_published_size(&mut self, inode: InodeId, needed: u64) {
        let needed = needed.min(self.published_size(inode));
        let size =
            if Bug::UnsavedSizeTold.is_on() { self.published_size(inode) } else { self.durable_size(inode) };
        if self.followers_behind(inode, needed).next().is_none() {
            return;
        } else if size < needed {
            let least = self.unsaved_sizes.entry(inode).or_insert(needed);
            *least = needed.min(*least);
            return;
        }
        let (serial, told) = (self.next_serial(), Vec::from_iter(self.followers_behind(inode, size)));
        self.tell_followers(
            inode,
            Round { serial, size, skipped: None, is_buffered: true },
            told,
            (Some(size), Some(0)),
        );
    }

    /// Call after each commit. The end of a round that is in progress wakes the calls that need another.
    pub(super) fn tell_saved_sizes(&mut self) {
        for (inode, needed) in std::mem::take(&mut self.unsaved_sizes) {
            if self.followers.get(&inode).is_some_and(|it| it.awaited.is_empty()) {
                self.tell_published_size(inode, needed);
            }
        }
    }

    /// The smallest size that the kernel of a follower other than `except` may have.
    fn least_followed_size(&self, inode: InodeId, except: Option<ClientId>) -> Option<u64> {
        self.followers.get(&inode)?.clients.least_size(except)
    }

    /// See [`catena_wire::meta::InodeInfo::unconfirmed_from`].
    pub(super) fn unconfirmed_from(&self, inode: InodeId, client: ClientId) -> Option<u64> {
        let least =
            self.least_followed_size(inode, Some(client)).filter(|&it| it < self.published_size(inode))?;
        // A write that has crossed the old end shows in the bytes before it too.
        Some(if least < self.rewritten_size(inode) { 0 } else { least })
    }

    /// Succeeds once every follower but `except` has `size`, or the published size if that is smaller.
    pub(super) fn await_followers(
        &mut self,
        waiter: &Waiter,
        inode: InodeId,
        size: u64,
        except: Option<ClientId>,
    ) -> Attempt {
        let (client, size) = (waiter.client, size.min(self.published_size(inode)));
        if self.least_followed_size(inode, except).is_none_or(|least| size <= least) {
            return Ok(());
        }
        let followers = self.followers.entry(inode).or_default();
        if followers.awaited.is_empty() {
            let round = followers.round;
            if round.serial > waiter.arrived && round.size >= size && round.skipped.is_none() {
                // The round has given up on a host whose successors keep dying.
                return Ok(());
            } else if followers.announcers.is_empty() {
                self.tell_published_size(inode, size);
            } else {
                // Readers must not keep the writers from their round.
                self.tell_announced_size(inode, client);
            }
        } else if except.is_some_and(|it| self.holds_up_round(inode, it)) {
            self.tell_beside_round(inode, size);
        }
        Err(AttemptError::Queue(inode, Reason::Followers { is_announcer: false }))
    }

    fn holds_up_round(&self, inode: InodeId, client: ClientId) -> bool {
        let notice = self.sessions.get(&client).and_then(|it| it.size_notices.get(&inode));
        notice.is_some_and(|it| self.now.moment - it.sent >= ANNOUNCEMENT_DUE)
    }

    /// Tells the followers that lack `needed`, and that the round in progress does not await, since the next round may never begin.
    /// A raise waits for its kernel's truncate, that for a page read, and that for these followers.
    fn tell_beside_round(&mut self, inode: InodeId, needed: u64) {
        let (size, followers) = (self.published_size(inode), &self.followers[&inode]);
        // An answer counts for the round too.
        let buffered_size = Some(if followers.round.is_buffered { followers.round.size } else { 0 });
        let is_untold =
            |it: &ClientId| !followers.awaited.contains(it) && !followers.told_beside.contains_key(it);
        for follower in Vec::from_iter(self.followers_behind(inode, needed).filter(is_untold)) {
            let serial = self.next_serial();
            self.followers.entry(inode).or_default().told_beside.insert(follower, (serial, size));
            let notice =
                Notice::SizeChanged { inode, serial, buffered_size, was_cut: false, published_size: None };
            self.notify(follower, Gate::default(), notice);
        }
    }

    /// For an append that has been published. Its answer waits for the followers, which spares its writer an announcement.
    /// Returns false if the writer must make one all the same.
    pub(super) fn announce_append(
        &mut self,
        waiter: &Waiter,
        inode: InodeId,
        record: Range<u64>,
    ) -> Attempt<bool> {
        let Waiter { client, sequence, .. } = *waiter;
        // While a large call waits, it takes memory that other files' appends need.
        if self.may_have_unknown_followers(inode) && !Bug::AppendOvertakesClaims.is_on()
            || waiter.bulk_bytes() > 0
            || self.session(client).withdrawn.contains(&sequence)
        {
            return Ok(false);
        }
        let end = if Bug::AppendOvertakesFollowers.is_on() { record.start } else { record.end };
        let outcome = self.await_followers(waiter, inode, end, Some(client));
        outcome.map(|()| true).map_err(|_| AttemptError::Queue(inode, Reason::FollowersOfAppend))
    }

    fn await_size(&mut self, inode: InodeId, follower: ClientId, notice: SizeNotice) {
        self.followers.entry(inode).or_default().awaited.insert(follower);
        self.session(follower).size_notices.insert(inode, notice);
    }

    pub(super) fn confirm_size(&mut self, inode: InodeId, client: ClientId, query: Serial, follows: bool) {
        let Some(followers) = self.followers.get_mut(&inode).filter(|it| it.round.serial <= query) else {
            return;
        };
        let beside = followers.told_beside.extract_if(client..=client, |_, it| it.0 == query).next();
        if follows {
            followers
                .clients
                .raise(client, beside.map_or(0, |(_, (_, size))| size).max(followers.round.size));
        }
        // The client may have opened the file again since it answered.
        if !follows && followers.clients.since(client).is_some_and(|since| since < query) {
            self.remove_follower(inode, client);
        } else {
            self.stop_awaiting_size(inode, client);
        }
    }

    fn stop_awaiting_size(&mut self, inode: InodeId, client: ClientId) {
        self.session(client).size_notices.remove(&inode);
        if self
            .followers
            .get_mut(&inode)
            .is_some_and(|it| it.awaited.remove(&client) && it.awaited.is_empty())
        {
            self.waiters.wake(inode);
        }
    }

    pub(super) fn remove_follower(&mut self, inode: InodeId, client: ClientId) {
        self.stop_awaiting_size(inode, client);
        let Some(followers) = self.followers.get_mut(&inode) else { return };
        followers.clients.remove(client);
        let left = (followers.clients.all().next(), followers.clients.all().nth(1));
        match left {
            // The round is over. The calls that waited for it must see that, even if the same request follows the file again.
            (None, _) if self.waiters.clients_on(inode).next().is_some() => {
                *followers = Followers { round: followers.round, ..Followers::default() };
                self.waiters.wake(inode);
            }
            (None, _) => _ = self.followers.remove(&inode),
            // It may now be told that nobody else follows.
            (Some(last), None) => _ = (followers.informed.remove(&last), followers.queries.remove(&last)),
            _ => {}
        }
    }

    pub(super) fn forget_if_unfollowed(&mut self, inode: InodeId) {
        if self.followers.get(&inode).is_some_and(|it| it.clients.is_empty()) {
            self.followers.remove(&inode);
        }
    }

    /// For a client whose hold ends, or whose session expires. It will answer no notice.
    pub(super) fn drop_from_followers(&mut self, inode: InodeId, client: ClientId) {
        let Some(followers) = self.followers.get_mut(&inode) else { return };
        followers.informed.remove(&client);
        if followers.queries.remove(&client).is_some() {
            self.waiters.wake(inode);
        }
        self.remove_follower(inode, client);
    }

    /// The successor has the same kernel, so it counts as a follower unless its claims say otherwise.
    ///
    /// Successors that keep dying have one lease between them in which to answer a notice. After that their host is waited
    /// for no longer than if it had died.
    pub(super) fn move_following(&mut self, inode: InodeId, predecessor: ClientId, successor: ClientId) {
        if self.followers.get(&inode).is_none_or(|it| it.clients.since(predecessor).is_none()) {
            return;
        }
        self.add_follower_with_size(inode, successor, 0);
        let Some(&SizeNotice { sent, inherited }) = self.session(predecessor).size_notices.get(&inode) else {
            return;
        };
        let inherited = inherited.unwrap_or(self.now.moment);
        if self.now.moment - inherited < LEASE_EXPIRES_AFTER {
            // A guest must not gain time by succeeding itself.
            let sent = self.session(successor).size_notices.get(&inode).map_or(sent, |it| it.sent.min(sent));
            let serial = self.next_serial();
            self.await_size(inode, successor, SizeNotice { sent, inherited: Some(inherited) });
            self.notify(
                successor,
                Gate::default(),
                Notice::SizeChanged {
                    inode,
                    serial,
                    buffered_size: None,
                    was_cut: false,
                    published_size: None,
                },
            );
        }
    }
}
