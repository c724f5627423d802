//! Checks the store and the chains whenever either changes. No check here waits or draws, so none changes a run.

use catena_meta::decisions::{SessionState, Tree, Volume};
use catena_types::{CHUNK_BYTES, ChunkId, ClientId, InodeId, Layout};

use crate::audit::is_same_client;
use crate::metas;
use crate::world::world;

pub fn check_commit() {
    let world = world();
    check_chunks();
    check_dropped_writes(world.store.borrow().durable.tree());
    check_lone_fences(world.store.borrow().durable.tree());
    check_leader();
    metas::peek_at_leader(check_open_files);
}

/// Nobody may patch a chunk that only a fence on one copy guards, or a lost writer could undo that write.
fn check_lone_fences(tree: &Tree) {
    let world = world();
    let chains = world.chains.borrow();
    for stored @ &(chain, ChunkId { inode, .. }) in &chains.lone_fences {
        let Some(fence) = chains.chunks.get(stored).map(|it| it.state.fence) else { continue };
        if tree.is_being_written(inode) && tree.write_epochs[&inode].epoch > fence {
            let exposed = tree.frozen_below(inode)..fence.0;
            let mut places = tree.inodes[&inode].layout.places();
            let is_exposed = places.any(|(_, it)| it.chain == chain && exposed.contains(&it.generation));
            ensure!(!is_exposed, "{inode} is written, although its fence on {chain} may be lost");
        }
    }
}

/// Every bound chunk exists, and only a file with a write epoch has bytes past its end.
pub fn check_chunks() {
    let world = world();
    let store = world.store.borrow();
    let tree = store.durable.tree();
    for (inode, file) in tree.inodes.iter() {
        let is_clean = end_of_bytes(inode, &file.layout) <= file.record.size;
        ensure!(is_clean || tree.write_epochs.contains_key(&inode), "{inode} has bytes past its end");
    }
    for (&(inode, _), version) in tree.snapshots.versions.iter() {
        let is_clean = end_of_bytes(inode, &version.layout) <= version.record.size;
        ensure!(is_clean, "a snapshot has bytes past the end of {inode}");
    }
}

/// The offset after the last byte that is not zero.
fn end_of_bytes(inode: InodeId, layout: &Layout) -> u64 {
    let world = world();
    let chunks = &world.chains.borrow().chunks;
    let ends = layout.places().filter_map(|(index, place)| {
        let id = place.chunk(inode, index);
        let Some(chunk) = chunks.get(&(place.chain, id)) else {
            violation!("{id} is in a layout, and not on its chain")
        };
        chunk.bytes.last_key_value().map(|(&at, _)| index * u64::from(CHUNK_BYTES) + u64::from(at) + 1)
    });
    ends.max().unwrap_or(0)
}

/// Writes count as dropped only in a file that a troubled host has written.
fn check_dropped_writes(tree: &Tree) {
    let world = world();
    let hosts = &mut *world.hosts.borrow_mut();
    for &(inode, writer) in tree.writers.iter().chain(tree.early_appends.keys()) {
        for host in hosts.iter_mut().filter(|host| host.sessions.iter().any(|&it| is_same_client(it, writer)))
        {
            host.written.insert(inode);
        }
    }
    for (inode, _) in tree.sync_states.iter().filter(|(_, state)| state.dropped.is_some()) {
        let has_lost_writer = hosts.iter().any(|host| host.is_troubled && host.written.contains(inode));
        ensure!(has_lost_writer, "{inode} has dropped writes, and has lost no writer");
    }
}

/// If the leader failed now, the next would not think that the host has taken pending appends with it.
pub fn check_handed_over(host: usize) {
    let world = world();
    let host = &mut world.hosts.borrow_mut()[host];
    for (&(inode, writer), last) in &world.store.borrow().durable.tree().early_appends {
        if last.0 == u64::MAX
            && !host.is_troubled
            && host.sessions.iter().any(|&it| is_same_client(it, writer))
        {
            // See journal/bugs/handover-before-a-failover-reports-a-loss.md.
            ensure!(
                !world.reports_known_issues.get(),
                "after a handover, {inode} is stored as having pending appends"
            );
            host.is_troubled = true;
        }
    }
}

/// A leader with nothing left to commit has the tree that is stored.
pub fn check_leader() {
    let world = world();
    let durable = &world.store.borrow().durable;
    let differs = metas::peek_at_leader(|volume| {
        !volume.wants_commit() && volume.revision() == durable.revision() && volume.tree() != durable.tree()
    });
    ensure!(differs != Some(true), "the leader's tree is not the stored one");
}

/// The leader would keep each open file if it lost its last name now, unless its host has been silent for a lease.
fn check_open_files(volume: &Volume) {
    for (number, host) in world().hosts.borrow_mut().iter_mut().enumerate() {
        let is_own = |&client: &ClientId| host.sessions.iter().any(|&it| is_same_client(it, client));
        let sessions = Vec::from_iter(volume.tree().sessions.keys().copied().filter(is_own));
        host.has_expired |=
            sessions.iter().any(|client| volume.tree().sessions[client] != SessionState::Active);
        for &(inode, _) in host.open_files.iter().filter(|_| !host.has_expired) {
            let is_kept = sessions.iter().any(|&client| volume.respects_hold(inode, client, false));
            ensure!(is_kept, "nothing keeps {inode}, which is open on host {number}");
        }
    }
}
