//! Promises room on the drives to writes that return before they are stored, so that a full cluster drops none.
//!
//! Room is *held* for an owner's grant, for a range lease and for an ordered append. Once the bytes are on the drives it
//! counts as *spent*, until the manager has measured the drives again. An owner asks for room and for
//! [quota](super::quota) in one call, and its grant is the lesser of the two.
//!
//! Invariants:
//! - Nothing is promised that would take held and spent room above the [limit](catena_wire::room) from the manager, except
//!   from the margin, or to a preallocated file for which the drives still have space.
//! - A write that finds no room is refused before it has changed anything.
//! - The manager withholds room for as long as an owner may have buffered writes under an earlier leader's promise.
//! - What owners get in advance beyond an eighth of their file comes from the upper half of the limit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use catena_types::sabotage::Bug;
use catena_types::{CHUNK_BYTES, ClientId, InodeId, Moment};
use catena_wire::meta::{Error, RoomRequest, UNLIMITED};
use catena_wire::room::{Room, RoomClaim};

use super::quota::headroom_bytes;
use super::{Attempt, Volume};

/// While there is plenty, an owner gets this share of it in advance, up to a size that takes seconds to write.
const AMPLE_DIVISOR: u64 = 16;
const MAX_AMPLE_BYTES: u64 = 4 << 30;
/// What an owner keeps while it buffers nothing, so that its synchronous writes need not ask.
const IDLE_BYTES: std::ops::RangeInclusive<u64> = 64 << 10..=16 << 20;
const MIN_MARGIN_BYTES: u64 = 4 << 20;
/// A write waits this long at most for room that may be coming. Owners commit, and so give back room, every 5 s.
const MAX_WAIT: Duration = Duration::from_secs(10);
/// A write that fits waits longer, until nothing has been promised or stored for this long.
const MAX_STANDSTILL: Duration = Duration::from_secs(60);
const DELETIONS_SHOW_WITHIN: Duration = Duration::from_millis(1500);
/// The free space dips for less than this while drives hold both versions of overwritten bytes.
const DIPS_END_WITHIN: Duration = Duration::from_secs(2);
/// Only a preallocated file waits out a longer dip than this, because the wait also delays every true refusal.
const USUAL_DIP: Duration = Duration::from_millis(800);
/// No write is refused on the strength of an older figure. It waits instead.
const MAX_FIGURE_AGE: Duration = Duration::from_secs(5);
/// For this long, appends that a full drive has refused are placed again.
const PLACE_AGAIN_FOR: Duration = Duration::from_secs(20);
/// A call that still waits is attempted far more often than this.
const WISH_LIFETIME: Duration = Duration::from_secs(1);
const RANGE_RECALL_INTERVAL: Duration = Duration::from_millis(500);

/// What a leader knows of the cluster's free space.
#[derive(Clone, Copy, Debug, Default)]
pub enum Supply {
    /// No manager is asked, as in a simulation.
    #[default]
    Unlimited,
    /// The manager has yet to answer.
    Awaited,
    /// The manager's answer, and when it was asked for.
    Known(Room, Moment),
}

/// The room that the volume has promised. None of it is stored.
#[derive(Debug, Default)]
pub struct RoomLedger {
    supply: Supply,
    /// The manager's answers over the last [`DIPS_END_WITHIN`], and when each was asked for.
    recent: VecDeque<(Room, Moment)>,
    owners: BTreeMap<InodeId, OwnersRoom>,
    /// The files whose owners had unsynced writes under an earlier leader, and have not committed since.
    inherited: BTreeSet<InodeId>,
    /// The preallocated files whose owners may have written since their last commits.
    filling: BTreeSet<InodeId>,
    /// The files that have had a preallocation in this term. Padding uses that up before their bytes have been written.
    pub once_preallocated: BTreeSet<InodeId>,
    /// The preallocations that wait for the manager to count them: their bytes, and when they were last attempted.
    wishes: BTreeMap<InodeId, (u64, Moment)>,
    /// For owners, range leases and appends. Sizes come from clients, so the sums are wide.
    held_bytes: u128,
    /// The part of that for expired hosts' range leases, once others need it.
    lapsed_bytes: u128,
    /// The part of `held_bytes` which owners are not known to use.
    headroom_bytes: u128,
    /// Since the last tick.
    newly_spent_bytes: u128,
    /// What was spent before each recent tick.
    spent: VecDeque<(Moment, u128)>,
    /// The sum of those two.
    spent_bytes: u128,
    last_promise: Moment,
    last_without_withholding: Moment,
    /// How many calls waited for the last tick.
    waiting_calls: u64,
    /// When chunks were last discarded or deleted, and how many were then left to delete.
    last_deletion: (Moment, u64),
    last_range_recall: Moment,
    /// Since when the drives have refused each file's next append.
    refused_appends: BTreeMap<InodeId, Moment>,
}

#[derive(Clone, Copy, Debug, Default)]
struct OwnersRoom {
    held_bytes: u64,
    /// The part that the owner is known to use.
    used_bytes: u64,
}

impl RoomLedger {
    pub fn hold(&mut self, bytes: u64) {
        self.held_bytes += u128::from(bytes);
    }

    pub fn release(&mut self, bytes: u64) {
        self.held_bytes = self.held_bytes.saturating_sub(bytes.into());
    }

    pub fn spend(&mut self, bytes: u64) {
        if !Bug::SpentRoomForgotten.is_on() {
            self.newly_spent_bytes += u128::from(bytes);
            self.spent_bytes += u128::from(bytes);
        }
    }

    /// For an append that has been written, or never will be.
    pub fn finish_append(&mut self, inode: InodeId, bytes: u64) {
        self.release(bytes);
        self.spend(bytes);
        self.refused_appends.remove(&inode);
    }

    /// Takes back an owner's room, now that it has stored everything and the file has grown by `grown_bytes`. Returns how
    /// much of it was spent.
    pub fn settle_owner(&mut self, inode: InodeId, grown_bytes: u64) -> u64 {
        let OwnersRoom { held_bytes, used_bytes } = self.replace_owner(inode, OwnersRoom::default());
        self.filling.remove(&inode);
        let unknown_bytes = if self.inherited.remove(&inode) { MAX_AMPLE_BYTES } else { 0 };
        let spent_bytes = held_bytes.max(unknown_bytes).min(grown_bytes.max(used_bytes));
        self.spend(spent_bytes);
        spent_bytes
    }

    fn replace_owner(&mut self, inode: InodeId, room: OwnersRoom) -> OwnersRoom {
        let earlier =
            if room.held_bytes > 0 { self.owners.insert(inode, room) } else { self.owners.remove(&inode) };
        let earlier = earlier.unwrap_or_default();
        self.hold(room.held_bytes);
        self.release(earlier.held_bytes);
        self.headroom_bytes += u128::from(room.held_bytes - room.used_bytes);
        self.headroom_bytes -= u128::from(earlier.held_bytes - earlier.used_bytes);
        earlier
    }

    fn owner(&self, inode: InodeId) -> OwnersRoom {
        self.owners.get(&inode).copied().unwrap_or_default()
    }

    fn margin_for(&self, inode: InodeId, room: Room) -> u64 {
        let inner_bytes = if self.once_preallocated.contains(&inode) { room.inner_margin_bytes } else { 0 };
        room.margin_bytes.saturating_add(inner_bytes)
    }

    fn wished_bytes(&self) -> u64 {
        self.wishes.values().map(|&(bytes, _)| bytes).fold(0, u64::saturating_add)
    }

    fn promised_bytes(&self) -> u64 {
        (self.held_bytes.saturating_sub(self.lapsed_bytes) + self.spent_bytes).try_into().unwrap_or(u64::MAX)
    }

    fn room(&self) -> Option<Room> {
        match self.supply {
            Supply::Unlimited => None,
            Supply::Awaited => Some(Room::default()),
            Supply::Known(room, _) => Some(room),
        }
    }
}

impl Volume {
    /// What to tell the manager.
    pub fn room_claim(&self, term: u64) -> RoomClaim {
        let has_live_owner =
            |&inode: &InodeId| self.tree.writers_of(inode).any(|it| !self.tree.is_expired(it));
        RoomClaim {
            volume: self.settings.volume.0,
            term,
            // Owners say themselves how much they need, so a quota bounds what other volumes give up for that.
            promised_bytes: self.room.promised_bytes().min(self.max_chunk_bytes().unwrap_or(u64::MAX)),
            limit_bytes: self.room.room().map_or(0, |room| room.limit_bytes),
            preallocated_bytes: self.quota_ledger.preallocated_bytes(),
            wished_bytes: self.room.wished_bytes(),
            has_unknown_promises: self.room.inherited.iter().any(has_live_owner),
            is_filling_preallocations: !self.room.filling.is_empty(),
            lapsed_preallocated_bytes: self.lapsed_preallocated_bytes(),
        }
    }

    fn lapsed_preallocated_bytes(&self) -> u64 {
        if self.tree.preallocations.is_empty() {
            return 0;
        }
        let has_lapsed = |&&(inode, client): &&(InodeId, ClientId)| {
            self.tree.is_expired(client) && self.may_have_unsynced_writes(inode, client)
        };
        let files = BTreeSet::from_iter(self.tree.writers.iter().filter(has_lapsed).map(|&(inode, _)| inode));
        files.into_iter().map(|inode| self.quota_ledger.preallocated_to(inode)).fold(0, u64::saturating_add)
    }

    /// Takes the manager's answer. Waiting calls are attempted again at the next tick.
    pub fn set_supply(&mut self, supply: Supply) {
        if let Supply::Known(room, asked) = supply {
            self.room.recent.retain(|&(_, earlier)| asked - earlier < DIPS_END_WITHIN);
            self.room.recent.push_back((room, asked));
        }
        let ledger = &mut self.room;
        if let Supply::Known(_, asked) = supply
            && ledger.room().is_none_or(|earlier| earlier.withheld_bytes == 0)
        {
            ledger.last_without_withholding = asked;
        }
        ledger.supply = supply;
        let is_measured = |&mut (spent_by, _): &mut (Moment, u128)| match supply {
            Supply::Unlimited => true,
            Supply::Awaited => false,
            Supply::Known(room, asked) => spent_by + Duration::from_millis(room.age_ms.into()) <= asked,
        };
        while ledger.spent.front_mut().is_some_and(is_measured) {
            ledger.spent_bytes -= ledger.spent.pop_front().map_or(0, |(_, bytes)| bytes);
        }
    }

    pub(super) fn inherit_room(&mut self) {
        let is_buffering = |&&(inode, client): &&(InodeId, ClientId)| {
            self.tree.write_epochs.get(&inode).is_some_and(|it| it.owned)
                && self.may_have_unsynced_writes(inode, client)
        };
        self.room.inherited =
            self.tree.writers.iter().filter(is_buffering).map(|&(inode, _)| inode).collect();
        for (&(_, start), &(end, _)) in &self.tree.range_leases {
            self.room.hold(end.saturating_sub(start).saturating_mul(CHUNK_BYTES.into()));
        }
    }

    pub(super) fn tick_room(&mut self) {
        let (ledger, now) = (&mut self.room, self.now.moment);
        ledger.waiting_calls = self.waiters.on(self.settings.volume.inode(0)).map_or(0, |it| it.len() as u64);
        if ledger.newly_spent_bytes > 0 {
            ledger.spent.push_back((now, std::mem::take(&mut ledger.newly_spent_bytes)));
            ledger.last_promise = now;
        }
        if ledger.last_deletion.1 != self.tree.totals.garbage_chunks {
            ledger.last_deletion = (now, self.tree.totals.garbage_chunks);
        }
        ledger.wishes.retain(|_, &mut (_, attempted)| now - attempted < WISH_LIFETIME);
        let is_due = now - ledger.last_range_recall >= RANGE_RECALL_INTERVAL;
        if is_due && matches!(ledger.supply, Supply::Known(..)) && self.ample_room() == 0 {
            self.room.last_range_recall = now;
            // A leased chunk that is on the drives counts twice until it is published.
            self.ask_to_publish_ranges();
            self.release_room_of_expired_owners();
            self.count_lapsed_ranges();
        } else if self.room.lapsed_bytes > 0 {
            self.count_lapsed_ranges();
        }
    }

    fn count_lapsed_ranges(&mut self) {
        let lapsed = self.tree.range_leases.iter().filter(|&(_, &(_, holder))| self.tree.is_expired(holder));
        let chunks: u128 = lapsed.map(|(&(_, start), &(end, _))| u128::from(end.saturating_sub(start))).sum();
        self.room.lapsed_bytes = chunks * u128::from(CHUNK_BYTES);
    }

    /// Such an owner asks again before it buffers more.
    fn release_room_of_expired_owners(&mut self) {
        let expired = self.tree.writers.iter().filter(|&&(_, client)| self.tree.is_expired(client));
        expired.for_each(|&(inode, _)| _ = self.room.settle_owner(inode, 0));
    }

    /// Succeeds if `bytes` more may be written to the file, by a call that arrived at `asked`.
    pub(super) fn check_room(
        &self,
        inode: InodeId,
        bytes: u64,
        may_use_margin: bool,
        asked: Moment,
    ) -> Attempt {
        let (ledger, now) = (&self.room, self.now.moment);
        let Some(room) = ledger.room() else { return Ok(()) };
        let margin = |room| if may_use_margin { ledger.margin_for(inode, room) } else { 0 };
        let limit = self.room_limit(room).saturating_add(margin(room));
        let contested = room.contested_margin_bytes.min(margin(room));
        let preallocated =
            self.quota_ledger.preallocated_to(inode).saturating_sub(ledger.owner(inode).used_bytes);
        let storable = room.storable_bytes.map_or(u64::MAX, |it| it.saturating_sub(ledger.promised_bytes()));
        if bytes
            <= limit
                .saturating_sub(contested)
                .saturating_sub(ledger.promised_bytes())
                .max(preallocated.min(storable))
        {
            return Ok(());
        }
        // The limit is a part of the free space, so slow drives can keep a write waiting that is sure to fit.
        let is_queueing = bytes <= limit / 2
            && bytes <= self.unallocated_bytes(room).saturating_sub(ledger.promised_bytes())
            && u128::from(ledger.promised_bytes()) > ledger.headroom_bytes
            && now - ledger.last_promise < MAX_STANDSTILL;
        let fits_drives = |room: Room| {
            let available_bytes = room
                .available_bytes
                .saturating_add(room.promised_elsewhere_bytes)
                .saturating_add(room.withheld_bytes);
            bytes <= self.unallocated_bytes(Room { available_bytes, ..room }).saturating_add(margin(room))
        };
        let dip = if ledger.once_preallocated.contains(&inode) { DIPS_END_WITHIN } else { USUAL_DIP };
        let may_be_coming = bytes <= limit.max(self.unallocated_bytes(room))
            && now - ledger.last_promise < MAX_WAIT
            || self.would_fit_with(
                room,
                bytes,
                room.promised_elsewhere_bytes.saturating_add(room.withheld_bytes),
            )
            || contested > 0 && bytes <= limit
            || !fits_drives(room)
                && ledger.recent.iter().any(|&(earlier, at)| now - at < dip && fits_drives(earlier))
            || room.is_filling_preallocations
            || self.are_deletions_freeing_room(asked);
        let is_fresh = matches!(ledger.supply, Supply::Known(_, at) if now - at < MAX_FIGURE_AGE);
        // Only a write that is going to fit waits beyond the limit, so there must be enough for all that wait.
        let rivals = if now - asked < MAX_WAIT { 1 } else { ledger.waiting_calls.max(1) };
        let waits = !is_fresh
            || is_queueing
            || self.may_be_withheld(room, bytes.saturating_mul(rivals))
            || may_be_coming && now - asked < MAX_WAIT;
        Err(if waits { self.wait_for_time() } else { Error::NoSpace.into() })
    }

    /// Whether these bytes may fit once the manager has stopped withholding room. That ends by itself, unless an owner never
    /// commits.
    fn may_be_withheld(&self, room: Room, bytes: u64) -> bool {
        self.would_fit_with(room, bytes, room.withheld_bytes)
            && self.now.moment - self.room.last_without_withholding < MAX_STANDSTILL
    }

    /// Whether it is worth waiting for `returned_bytes` to become available.
    fn would_fit_with(&self, room: Room, bytes: u64, returned_bytes: u64) -> bool {
        let needed = bytes.saturating_add(self.quota_ledger.preallocated_bytes());
        returned_bytes > 0 && needed <= room.available_bytes.saturating_add(returned_bytes)
    }

    /// Refuses to create a file for writing once the margin is running out too. A small file's only write is often made by
    /// a `close` whose error nobody sees.
    pub(super) fn check_room_for_new_file(&self) -> Attempt {
        match self.room.supply {
            Supply::Known(room, _)
                if room.available_bytes == 0
                    && room.margin_bytes < MIN_MARGIN_BYTES
                    && !room.is_filling_preallocations =>
            {
                Err(if self.are_deletions_freeing_room(self.now.moment) {
                    self.wait_for_time()
                } else {
                    Error::NoSpace.into()
                })
            }
            _ => Ok(()),
        }
    }

    fn are_deletions_freeing_room(&self, asked: Moment) -> bool {
        self.now.moment - self.room.last_deletion.0 < DELETIONS_SHOW_WITHIN
            || self.may_unlink_free_space(asked)
    }

    /// Holds room for an owner's next write, after which the file will take `allocated_bytes`. Returns how much more it has
    /// held, which is `max_headroom` at most.
    pub(super) fn request_room(
        &mut self,
        inode: InodeId,
        request: RoomRequest,
        (allocated_bytes, max_headroom): (u64, u64),
        asked: Moment,
    ) -> Attempt<u64> {
        if self.room.room().is_none() {
            return Ok(max_headroom);
        }
        let RoomRequest { unsent_bytes, new_bytes, may_use_margin, may_wait } = request;
        // A commit takes back the room of writes that were buffered while it was on its way, so an owner can have more
        // than is held for it. But its word alone gets it no more than a request would.
        let unsent_bytes =
            unsent_bytes.min(self.room.owner(inode).held_bytes.saturating_add(self.free_room()));
        let earlier =
            self.room.replace_owner(inode, OwnersRoom { held_bytes: unsent_bytes, used_bytes: unsent_bytes });
        self.room.spend(earlier.held_bytes.saturating_sub(unsent_bytes));
        self.check_room(inode, new_bytes, may_use_margin, asked)
            .map_err(|refusal| if may_wait { refusal } else { Error::NoSpace.into() })?;
        let used_bytes = unsent_bytes.saturating_add(new_bytes);
        self.room.replace_owner(inode, OwnersRoom { held_bytes: used_bytes, used_bytes });
        self.top_up_room(inode, allocated_bytes, max_headroom);
        Ok(self.room.owner(inode).held_bytes - used_bytes)
    }

    /// Holds what can be spared for an owner that is about to buffer writes, so that it seldom has to ask.
    pub(super) fn top_up_room(&mut self, inode: InodeId, allocated_bytes: u64, max_headroom: u64) {
        let headroom = self.ample_room().max(headroom_bytes(allocated_bytes, self.free_room()));
        self.raise_owners_room(inode, headroom.min(max_headroom));
        self.room.last_promise = self.now.moment;
        if self.quota_ledger.preallocated_to(inode) > 0 {
            self.room.filling.insert(inode);
        }
    }

    /// Holds a little for an owner that buffers nothing, and whose last commit took `last_bytes`.
    pub(super) fn hold_idle_room(&mut self, inode: InodeId, last_bytes: u64) {
        let wanted = last_bytes.saturating_mul(2).clamp(*IDLE_BYTES.start(), *IDLE_BYTES.end());
        self.raise_owners_room(inode, wanted.min(self.ample_room()));
    }

    fn raise_owners_room(&mut self, inode: InodeId, headroom: u64) {
        if self.room.room().is_some() {
            let OwnersRoom { held_bytes, used_bytes } = self.room.owner(inode);
            let held_bytes = held_bytes.max(used_bytes.saturating_add(headroom));
            self.room.replace_owner(inode, OwnersRoom { held_bytes, used_bytes });
        }
    }

    /// A full drive has refused the file's next append. Returns whether other chains may have the room that it was promised.
    pub(super) fn may_place_appends_again(&mut self, inode: InodeId) -> bool {
        let since = *self.room.refused_appends.entry(inode).or_insert(self.now.moment);
        let has_room =
            |room: Room| room.margin_bytes.max(room.inner_margin_bytes) > 0 || room.is_filling_preallocations;
        self.room.room().is_some_and(has_room) && self.now.moment - since < PLACE_AGAIN_FOR
    }

    /// How much the file's owner may write on top of its last commit.
    pub(super) fn owners_room(&self, inode: InodeId) -> u64 {
        self.room.room().map_or(UNLIMITED, |_| self.room.owner(inode).held_bytes)
    }

    /// What may still be promised.
    pub(super) fn free_room(&self) -> u64 {
        self.room
            .room()
            .map_or(UNLIMITED, |room| self.room_limit(room).saturating_sub(self.room.promised_bytes()))
    }

    /// Succeeds if the file may preallocate `bytes` more. Beyond the volume's own limit, that waits until the manager has
    /// counted them, since another volume may be asking for the same space. `free_bytes` applies if no manager is asked.
    pub(super) fn claim_preallocation(&mut self, inode: InodeId, bytes: u64, free_bytes: u64) -> Attempt {
        let total = self.quota_ledger.preallocated_bytes().saturating_add(bytes);
        self.room.wishes.remove(&inode);
        let room = match self.room.supply {
            Supply::Unlimited if total <= free_bytes => return Ok(()),
            Supply::Unlimited => return Err(Error::NoSpace.into()),
            Supply::Awaited => return Err(self.wait_for_time()),
            Supply::Known(room, _) => room,
        };
        let max_total = room.available_bytes.saturating_sub(self.room.promised_bytes());
        if total > max_total {
            Err(if self.may_be_withheld(room, bytes) { self.wait_for_time() } else { Error::NoSpace.into() })
        } else if bytes <= self.free_room() / 2 {
            self.room.spend(bytes);
            Ok(())
        } else if room.preallocated_bytes.is_none_or(|counted| total <= counted) {
            Ok(())
        } else {
            if total.saturating_add(self.room.wished_bytes()) <= max_total {
                self.room.wishes.insert(inode, (bytes, self.now.moment));
            }
            Err(self.wait_for_time())
        }
    }

    fn ample_room(&self) -> u64 {
        let Some(room) = self.room.room() else { return MAX_AMPLE_BYTES };
        (self.free_room().saturating_sub(self.room_limit(room) / 2) / AMPLE_DIVISOR).min(MAX_AMPLE_BYTES)
    }

    /// The manager does not yet know of the latest preallocations.
    fn room_limit(&self, room: Room) -> u64 {
        room.limit_bytes.min(self.unallocated_bytes(room))
    }

    fn unallocated_bytes(&self, room: Room) -> u64 {
        room.available_bytes.saturating_sub(self.quota_ledger.preallocated_bytes())
    }
}
