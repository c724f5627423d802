//! The inodes that this client knows, and the names that lead to them.
//!
//! There is at most one [`Inode`] for an identifier, because an inode leaves the table only while nobody refers to it.
//! The index of names is only a hint: an entry is valid only if its inode also lists the name, under a names lease.

use std::sync::Arc;

use catena_os::collections::HashMap;
use catena_os::{Mutex, RwLock};
use catena_recovery::RecoveryTable;
use catena_types::InodeId;
use catena_wire::meta::{Name, Release, VolumeId};

use crate::inode::{Inode, State};
use crate::names::filter::NameFilters;
use crate::read::invalidator::Invalidator;
use crate::session::Session;

const SHARDS: usize = 16;
/// Beyond this many, idle inodes are given back. Each costs meta a hold and this client about 1 KiB.
const MAX_INODES: usize = 65_536;
const MAX_ENTRIES_OF_ONE_INODE: usize = 16;

#[derive(Default)]
pub(crate) struct InodeCache {
    inodes: [RwLock<HashMap<InodeId, Arc<Inode>>>; SHARDS],
    entries: RwLock<HashMap<InodeId, HashMap<Name, InodeId>>>,
    /// Only a restore changes grafts, so they need no lease.
    grafts: RwLock<HashMap<InodeId, HashMap<Name, VolumeId>>>,
    /// Every inode for which a background task may fall due. Locked after an inode's state, never before.
    watched: Mutex<HashMap<InodeId, Arc<Inode>>>,
    /// Locked after an inode's state, never before.
    pub name_filters: Mutex<NameFilters>,
    pub invalidator: Arc<Invalidator>,
    recovery: RecoveryTable,
}

impl InodeCache {
    pub fn new(recovery: RecoveryTable) -> Self {
        Self { recovery, ..Self::default() }
    }

    fn shard(&self, id: InodeId) -> &RwLock<HashMap<InodeId, Arc<Inode>>> {
        // Files that were made in a row have every second number.
        &self.inodes[(id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % SHARDS]
    }

    pub fn get(&self, id: InodeId) -> Option<Arc<Inode>> {
        self.shard(id).read().get(&id).cloned()
    }

    pub fn get_or_insert(&self, id: InodeId, session: &Arc<Session>) -> Arc<Inode> {
        let new =
            || Arc::new(Inode::new(id, session.clone(), self.invalidator.clone(), self.recovery.clone()));
        self.get(id).unwrap_or_else(|| self.shard(id).write().entry(id).or_insert_with(new).clone())
    }

    pub fn of(&self, volume: VolumeId) -> Vec<Arc<Inode>> {
        let mut inodes = Vec::new();
        for shard in &self.inodes {
            inodes.extend(shard.read().values().filter(|inode| inode.session.volume == volume).cloned());
        }
        inodes
    }

    /// Has the maintenance thread check the inode regularly, if its state calls for that.
    pub fn watch(&self, inode: &Arc<Inode>, state: &State) {
        if state.needs_watching() {
            self.watched.lock().entry(inode.id).or_insert_with(|| inode.clone());
        }
    }

    pub fn unwatch(&self, id: InodeId) {
        self.watched.lock().remove(&id);
    }

    /// Includes every inode that has buffered writes or pending appends.
    pub fn watched(&self) -> Vec<Arc<Inode>> {
        self.watched.lock().values().cloned().collect()
    }

    /// The inode that a name last led to.
    pub fn guess(&self, parent: InodeId, name: &[u8]) -> Option<Arc<Inode>> {
        let id = *self.entries.read().get(&parent)?.get(name)?;
        self.get(id)
    }

    pub fn graft(&self, parent: InodeId, name: &[u8]) -> Option<VolumeId> {
        self.grafts.read().get(&parent)?.get(name).copied()
    }

    pub fn add_graft(&self, parent: InodeId, name: &[u8], volume: VolumeId) {
        self.grafts.write().entry(parent).or_default().insert(name.to_vec(), volume);
    }

    pub fn forget_grafts(&self, volume: VolumeId) {
        self.grafts.write().retain(|&parent, _| VolumeId::of(parent) != volume);
    }

    pub fn add_entry(&self, id: InodeId, state: &mut State, parent: InodeId, name: &[u8]) {
        let entry = (parent, name.to_vec());
        if state.entries.len() < MAX_ENTRIES_OF_ONE_INODE && !state.entries.contains(&entry) {
            self.entries.write().entry(parent).or_default().insert(entry.1.clone(), id);
            state.entries.push(entry);
        }
    }

    /// Drops the inode's names lease, and the cached names that lead to it.
    pub fn end_names(&self, id: InodeId, state: &mut State) {
        state.names = false;
        for (parent, name) in state.entries.drain(..) {
            let mut entries = self.entries.write();
            let Some(directory) = entries.get_mut(&parent) else { continue };
            if directory.get(&name) == Some(&id) {
                directory.remove(&name);
            }
            if directory.is_empty() {
                entries.remove(&parent);
            }
        }
    }

    /// Drops every right on an inode that is not in use, and the hold itself.
    pub fn forget(&self, inode: &Inode, state: &mut State) -> Release {
        self.end_names(inode.id, state);
        state.end_mode();
        state.held = false;
        state.appenders.record_hold_ended();
        state.execution.record_hold_ended();
        state.remember_until = inode.session.latest();
        Release { names: true, mode: true, forget: true, ..state.release(inode.id) }
    }

    /// Evicts idle inodes beyond this client's limit and beyond each volume's, and returns the releases to send to
    /// meta.
    pub fn evict(&self) -> Vec<Release> {
        let mut releases = Vec::new();
        for shard in &self.inodes {
            let mut shard = shard.write();
            // With no other reference, nobody holds an inode's lock or is about to.
            let is_idle = |inode: &Arc<Inode>| Arc::strong_count(inode) == 1;
            shard.retain(|_, inode| {
                !is_idle(inode) || {
                    let state = inode.state.lock();
                    state.held
                        || state.has_error_to_report()
                        || state.has_failed_save()
                        || inode.session.oldest_in_flight() <= state.remember_until
                }
            });
            let mut excess = shard.len().saturating_sub(MAX_INODES / SHARDS);
            let mut by_volume = excess_by_volume(shard.values());
            // The first pass spares the inodes that were used since the last eviction.
            for inode in shard.values().chain(shard.values()).filter(|inode| is_idle(inode)) {
                if excess == 0 && by_volume.is_empty() {
                    break;
                }
                let volume = by_volume.iter().position(|(volume, _)| *volume == inode.session.volume);
                let mut state = inode.state.lock();
                let is_wanted = (excess > 0 || volume.is_some()) && state.held && !state.is_in_use();
                if is_wanted && !std::mem::take(&mut state.recently_used) {
                    let release = self.forget(inode, &mut state);
                    releases.extend((!state.is_unknown_to_meta()).then_some(release));
                    excess = excess.saturating_sub(1);
                    volume.into_iter().for_each(|position| by_volume[position].1 -= 1);
                    by_volume.retain(|(_, excess)| *excess > 0);
                }
            }
        }
        releases
    }
}

/// For each volume that is over its limit on holds in this shard, how many inodes are in excess.
fn excess_by_volume<'a>(inodes: impl Iterator<Item = &'a Arc<Inode>>) -> Vec<(VolumeId, usize)> {
    let mut counts: Vec<(&Session, usize)> = Vec::new();
    for inode in inodes {
        match counts.iter_mut().find(|(session, _)| session.volume == inode.session.volume) {
            Some((_, count)) => *count += 1,
            None => counts.push((&inode.session, 1)),
        }
    }
    let excess = |(session, count): (&Session, usize)| {
        (session.volume, count.saturating_sub(session.max_holds().div_ceil(SHARDS)))
    };
    counts.into_iter().map(excess).filter(|(_, excess)| *excess > 0).collect()
}
