//! Keeps the size that a kernel remembers from falling behind other hosts' writes.
//!
//! The kernel ends some reads at that size without a request. So a mount *follows* the files that it may read that way,
//! and **a call that changes the size of a file returns only once every follower has raised its kernel's size.**
//!
//! A read or a `stat` can see the new size earlier, so it [waits for the followers](Client::await_followers) too.
//!
//! A client with a cached or owned lease follows at no cost, since nobody else can write. It tells meta when it gives
//! that lease up. A writer likewise pays nothing until meta says that another client follows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use catena_os::thread;
use catena_types::{InodeId, Moment};
use catena_wire::meta::{InodeInfo, Operation, Serial};

use crate::client::Core;
use crate::inode::{Guard, Inode, State};
use crate::{Client, Error, Handle, Result, interrupt};

/// How often a successor that has been told of a size looks for its mount's callback.
const CALLBACK_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A user can hold up her host's raise without limit, and each call that waits for it takes a thread. So only this many go on
/// waiting once a dead follower would have expired.
const MAX_HELD_UP: usize = 256;
const MAX_WAIT_IN_A_CROWD: Duration = Duration::from_secs(20);

pub(crate) type RaiseSize = dyn Fn(InodeId, SizeNotice) + Send + Sync;

/// What a follower is told of another client's change to the size.
#[derive(Clone, Copy)]
pub struct SizeNotice<'notice> {
    /// A size that needs no fetch. It is given only until this client hears a later one, which may be smaller. So ask at the last moment.
    pub published_size: &'notice dyn Fn() -> Option<u64>,
    /// Otherwise the follower must fetch the size, or only the published size if this gives one. That size is of buffered writes, which a fetch would wait for.
    /// It is given only until this client truncates the file or rejoins, so ask at the last moment.
    pub buffered_size: &'notice dyn Fn() -> Option<u64>,
    /// Meta knows that the file has been shortened since the follower last had to fetch the size.
    pub was_cut: bool,
}

/// This client's part in following one file's size, as a follower and as a writer.
#[derive(Default)]
pub(crate) struct Following {
    /// The open handles that follow.
    pub handles: u32,
    /// Meta has answered a request to follow, and `lapses` has not changed since the request.
    is_confirmed: bool,
    lapses: u64,
    /// Following began under a cached or owned lease, whose release tells meta. So nothing has been missed since.
    began_under_lease: bool,
    /// The session has expired since the last [`Client::resume_following`]. A later lease says nothing of the changes in between.
    has_gap: bool,
    /// Another client may follow. No information older than `queried` says otherwise.
    is_followed: bool,
    queried: Serial,
    /// A lease generation, and a size that the followers have been given during it.
    announced: (u64, u64),
    /// A thread is announcing the size for calls that have ended, and whether it must do so once more.
    late_announcement: Option<bool>,
    /// When this client last set the size. The size in an earlier notice may be too large.
    pub resized: Serial,
    /// See [`InodeInfo::rewritten_size`]. This includes the writes that meta does not know of yet.
    pub rewritten_size: u64,
    /// The latest information about the file, and its [`InodeInfo::unconfirmed_from`].
    described: Serial,
    unconfirmed_from: Option<u64>,
    /// Growth past this size is by calls of this client that have yet to announce it.
    unannounced_from: u64,
    /// Each call that waits for the followers has a copy. One at a time asks meta.
    waiting_calls: Option<Arc<()>>,
    is_asking: bool,
    /// The calls that are waiting for their announcements.
    announcers: u32,
}

impl Following {
    /// Call also for information that a recall has overtaken. A `stat` still shows its size, and a truncate learns from no other
    /// that it must announce.
    pub fn note_confirmations(&mut self, info: &InodeInfo, is_owner: bool) {
        self.is_followed |= info.is_followed;
        if info.serial > self.described {
            (self.described, self.unconfirmed_from) = (info.serial, info.unconfirmed_from);
            self.unannounced_from =
                info.attributes.size.max(if is_owner { self.unannounced_from } else { 0 });
        }
    }

    pub fn adopt(&mut self, info: &InodeInfo, is_owner: bool) {
        self.note_confirmations(info, is_owner);
        self.rewritten_size = info.rewritten_size.max(if is_owner { self.rewritten_size } else { 0 });
        self.is_followed = info.is_followed || info.serial < self.queried;
    }

    /// Meta queries each writer for the sake of a new follower.
    pub fn record_query(&mut self, serial: Serial) {
        (self.is_followed, self.queried) = (true, self.queried.max(serial));
    }

    /// Meta queries only the holders of write leases, and an append can outlast its lease.
    pub fn record_unleased_write(&mut self) {
        self.is_followed = true;
    }

    pub fn record_closed(&mut self) {
        self.handles -= 1;
        if self.handles == 0 {
            self.lapse();
        }
    }

    /// Meta neither tells an expired session of sizes, nor queries it.
    pub fn record_expiry(&mut self) {
        self.lapse();
        (self.is_followed, self.has_gap) = (true, true);
    }

    fn lapse(&mut self) {
        (self.is_confirmed, self.began_under_lease, self.lapses) = (false, false, self.lapses + 1);
    }
}

impl State {
    /// Whether a write that ends at `end` may return only after an announcement. Being inside the file is not enough,
    /// because the call that extended the file may not have made its own announcement yet.
    pub fn must_announce(&self, end: u64) -> bool {
        let (lease_generation, size) = self.following.announced;
        self.following.is_followed && (lease_generation != self.lease_generation || end > size)
    }

    /// See [`Client::followed_size`].
    pub fn followed_size(&self) -> Option<u64> {
        (self.following.handles > 0).then_some(self.attributes.size)
    }

    fn is_ahead_of_followers(&self, end: u64) -> bool {
        self.has_unannounced(end) || self.has_unconfirmed(end)
    }

    fn has_unannounced(&self, end: u64) -> bool {
        self.writable_opens > 0 && end > self.following.unannounced_from && self.must_announce(end)
    }

    fn has_unconfirmed(&self, end: u64) -> bool {
        self.following.unconfirmed_from.is_some_and(|from| from < end)
    }
}

/// Makes a call to meta that may wait for a round of notices.
pub(crate) fn announcing<T>(state: &mut Guard<'_>, call: impl FnOnce(&mut Guard<'_>) -> T) -> T {
    state.following.announcers += 1;
    let outcome = call(state);
    state.following.announcers -= 1;
    outcome
}

impl Client {
    /// Has `raise_size` called, on a thread that holds no locks, when another client has changed the size of a file that
    /// this one follows. That client's call waits for it. Only the first callback is kept.
    pub fn on_new_size(&self, raise_size: impl Fn(InodeId, SizeNotice) + Send + Sync + 'static) {
        self.core.raise_size.get_or_init(|| Box::new(raise_size));
    }

    /// Follows the file's size until the handle is released. Returns true if the handle has only now begun, so
    /// that the caller must fetch the size. Call [`Self::on_new_size`] first.
    pub fn follow_size(&self, handle: Handle) -> Result<bool> {
        let file = self.core.handles.get(handle)?;
        if file.is_follower() {
            return Ok(false);
        }
        let state = &mut file.inode.state.lock();
        if !self.core.handles.record_follower(&file) {
            return Ok(false);
        }
        state.following.handles += 1;
        let was_asked = self.core.confirm_following(&file.inode, state)?;
        state.following.began_under_lease |= !was_asked && state.following.handles == 1;
        Ok(true)
    }

    /// Whether [`Self::await_followers`] has anything to wait for.
    pub fn may_be_ahead_of_followers(&self, inode: InodeId, end: u64) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| inode.state.lock().is_ahead_of_followers(end))
    }

    /// Call before a program is shown that the file reaches `end`. Returns once the other hosts' kernels know that it does.
    pub fn await_followers(&self, inode: InodeId, end: u64) -> Result<()> {
        let Some(inode) = self.core.inodes.get(inode) else { return Ok(()) };
        let state = &mut inode.state.lock();
        if !state.is_ahead_of_followers(end) {
            return Ok(());
        }
        let (mut began, waiting) =
            (Moment::now(), state.following.waiting_calls.get_or_insert_default().clone());
        while state.following.is_asking && state.is_ahead_of_followers(end) {
            if !inode.session.is_valid() {
                began = Moment::now();
            } else if Moment::now() - began > MAX_WAIT_IN_A_CROWD && Arc::strong_count(&waiting) > MAX_HELD_UP
            {
                return Err(Error::io("another host has not raised the file's size; try again"));
            }
            interrupt::wait(&inode.changed, state)?;
        }
        if !state.is_ahead_of_followers(end) {
            return Ok(());
        }
        state.following.is_asking = true;
        let outcome = self.core.ask_about_followers(&inode, state, end);
        state.following.is_asking = false;
        inode.changed.notify_all();
        outcome
    }

    /// As [`Self::await_followers`], for a size that may be later than this client's information. It always asks meta.
    pub fn confirm_with_followers(&self, inode: InodeId, size: u64) -> Result<()> {
        let Some(inode) = self.core.inodes.get(inode) else { return Ok(()) };
        inode.session.call(Operation::AwaitFollowers { inode: inode.id, size }).map(drop)
    }

    pub fn may_have_other_followers(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| inode.state.lock().following.is_followed)
    }

    /// Whether this client has joined a leader of the file's volume. Otherwise no follower's answer can reach it.
    pub fn can_hear_followers(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| inode.session.is_connected())
    }

    /// Whether the lease under which the file's pages are read is about to be given up.
    pub fn are_pages_leaving(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| inode.state.lock().pages.are_leaving())
    }

    /// Whether `size`, which the followed file has had, may by now lie inside a single write.
    pub fn may_be_inside_a_write(&self, inode: InodeId, size: u64) -> Result<bool> {
        let latest = self.published_attributes(inode)?.size;
        Ok(size < latest.min(self.core.inode(inode)?.state.lock().following.rewritten_size))
    }

    /// The size as this client last heard or set it, if any handle follows the file. It asks meta nothing.
    pub fn followed_size(&self, inode: InodeId) -> Option<u64> {
        self.core.inodes.get(inode)?.state.lock().followed_size()
    }

    /// Whether a call of this client may be waiting for a round of notices.
    pub fn is_announcing(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| inode.state.lock().following.announcers > 0)
    }

    /// Whether any handle follows the file's size.
    pub fn is_following(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| inode.state.lock().following.handles > 0)
    }

    /// Whether the file is followed, and its writers may soon stop waiting for this client, which has not heard from meta.
    pub fn may_miss_sizes(&self, inode: InodeId) -> bool {
        self.core
            .inodes
            .get(inode)
            .is_some_and(|inode| inode.session.is_running_out() && inode.state.lock().following.handles > 0)
    }

    /// For a successor. Writers wait for its host until `moment` even if it has not joined, because its predecessor's leases last.
    pub fn inherit_followed_until(&self, moment: Moment) {
        self.core.sessions.all().iter().for_each(|session| session.allow_join_until(moment));
    }

    /// All such files.
    pub fn files_that_may_miss_sizes(&self) -> BTreeSet<InodeId> {
        let mut files = BTreeSet::new();
        if self.core.sessions.all().iter().any(|session| session.is_running_out()) {
            files.extend(self.core.handles.all().iter().map(|file| file.inode.id));
        }
        files.retain(|&inode| self.may_miss_sizes(inode));
        files
    }

    /// Whether every volume has been joined, and the size notices that a predecessor left are answered.
    pub fn has_answered_inherited_notices(&self) -> bool {
        self.core.sessions.all().iter().all(|session| session.first_notices.are_answered())
    }

    /// Whether one handle both follows the file and can write it, as that of a writable mapping does. This visits all handles.
    pub fn has_writable_follower(&self, inode: InodeId) -> bool {
        self.core
            .handles
            .all()
            .iter()
            .any(|file| file.inode.id == inode && file.options.write && file.is_follower())
    }

    /// Whether one of this client's handles was opened to append, or has appended.
    pub fn has_appender(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| inode.state.lock().appenders.is_any())
    }

    /// Follows the file again if this client should, and meta may not know: the session has expired, or was a
    /// predecessor's. If this returns true, changes may have been missed.
    pub fn resume_following(&self, inode: InodeId) -> Result<bool> {
        let Some(inode) = self.core.inodes.get(inode) else { return Ok(false) };
        let state = &mut inode.state.lock();
        let was_asked = self.core.confirm_following(&inode, state)?;
        let has_gap = std::mem::take(&mut state.following.has_gap) && state.following.handles > 0;
        Ok(has_gap || was_asked && !state.following.began_under_lease)
    }
}

impl Core {
    fn ask_about_followers(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        end: u64,
    ) -> Result<()> {
        if state.has_unannounced(end) {
            self.announce_size(inode, state, Some(end));
            interrupt::check()?;
        }
        if state.has_unconfirmed(end) {
            let (described, size) = (state.following.described, state.attributes.size.max(end));
            let operation = Operation::AwaitFollowers { inode: inode.id, size };
            Guard::unlocked(state, || inode.session.call(operation))?;
            if state.following.described == described {
                state.following.unconfirmed_from = Some(size);
            }
        }
        Ok(())
    }

    /// Returns whether meta was asked.
    fn confirm_following(&self, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<bool> {
        let has_no_other_writer =
            state.knows_contents() && !state.is_mode_ending() && inode.session.is_valid();
        let Following { handles, is_confirmed, lapses, .. } = state.following;
        if handles == 0 || is_confirmed || has_no_other_writer || state.is_immutable {
            return Ok(false);
        }
        self.ask_for_info(inode, state, Operation::FollowSize { inode: inode.id }, None)?;
        state.following.is_confirmed |= state.following.lapses == lapses;
        Ok(true)
    }

    /// Call after a change that makes the file at least `end` bytes long. `None` is for a change to any size.
    ///
    /// The change has been made, so a failure here is not the call's. It means that the caller is being killed, or that
    /// this client is stopping.
    pub fn announce_size(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>, end: Option<u64>) {
        if !state.must_announce(end.unwrap_or(u64::MAX)) {
            let size = end.unwrap_or(state.attributes.size);
            state.following.unannounced_from = state.following.unannounced_from.max(size);
            return;
        }
        let announced = (state.lease_generation, state.attributes.size.max(end.unwrap_or(0)));
        let operation = Operation::AnnounceSize { inode: inode.id, end: end.map(|_| announced.1) };
        match announcing(state, |state| self.ask_for_info(inode, state, operation, None)) {
            Ok(_) => state.following.announced = state.following.announced.max(announced),
            Err(_) => self.announce_size_soon(inode, state),
        }
    }

    /// For a call that cannot wait. Meta itself tells the followers of published growth, but not of growth that is still buffered.
    pub fn announce_size_soon(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut State) {
        if !state.following.is_followed || state.following.late_announcement.replace(true).is_some() {
            return;
        }
        let (core, inode) = (self.clone(), inode.clone());
        self.tasks.run(move || {
            let state = &mut inode.state.lock();
            while state.following.late_announcement.take() == Some(true) {
                state.following.late_announcement = Some(false);
                let operation = Operation::AnnounceSize { inode: inode.id, end: None };
                if let Err(error) = core.ask_for_info(&inode, state, operation, None) {
                    tracing::debug!(inode = %inode.id, "a new size was not announced: {error}");
                }
            }
        });
    }

    pub fn answer_size_notice(
        &self,
        inode: &Inode,
        query: Serial,
        (published_size, buffered_size): (Option<u64>, Option<u64>),
        was_cut: bool,
    ) {
        let follows = || inode.state.lock().following.handles > 0;
        // Once the session has rejoined, a truncate may have come since without a notice.
        let is_recent = || query >= inode.session.floor();
        while follows() && inode.session.check_alive().is_ok() {
            if let Some(raise_size) = self.raise_size.get() {
                let buffered_size =
                    &|| buffered_size.filter(|_| is_recent() && inode.state.lock().following.resized < query);
                let published_size =
                    &|| published_size.filter(|_| inode.state.lock().following.described < query);
                raise_size(inode.id, SizeNotice { published_size, buffered_size, was_cut });
                break;
            }
            thread::sleep(CALLBACK_POLL_INTERVAL);
        }
        let _ = inode.session.call(Operation::ConfirmSize { inode: inode.id, query, follows: follows() });
    }
}
