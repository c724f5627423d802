//! Checks that look inside: each host's leases agree with what is durable, and nothing is left behind in the end.

use std::time::Duration;

use catena_client::{Client, HeldLease, InodeId, Kind, ROOT, Requester};
use catena_meta::decisions::Tree;
use catena_os::thread::sleep;
use catena_types::{ClientId, Feature};
use catena_wire::meta::{LeaseMode, Unsynced};

use crate::dice::millis;
use crate::doubts::named;
use crate::models::chains::Stored;
use crate::scheduler::{self, Node};
use crate::world::{scenario, world};
use crate::{calls, hosts, metas};

/// A new leader sweeps after 20 s, and a dead host's session takes a lease to expire.
const MAX_COLLECTION_TIME: Duration = Duration::from_secs(60);

/// Starts a program on each host that compares its leases with the durable tree, whether or not a call would show them.
pub fn start() {
    for host in 0..scenario().hosts {
        calls::start_program(host, move |program| {
            while program.goes_on() {
                let Some(client) = hosts::with(host, |host| host.client.clone()) else { continue };
                scheduler::enter(Node::Host(host).process());
                client.inspect_leases(|lease| {
                    if !scheduler::process().is_dead()
                        && let Some(part) = unsound_part(&lease, world().store.borrow().durable.tree())
                    {
                        violation!(
                            "meta contradicts the {part} of a lease that host {host} relies on: {lease:?}"
                        );
                    }
                });
            }
        });
    }
}

/// Whether the leader would recall the lease, were the inode to change now.
fn is_known_to_leader(lease: &HeldLease<'_>) -> bool {
    let is_known = metas::peek_at_leader(|volume| {
        let mut sessions = volume.tree().sessions.keys().filter(|&&it| is_same_client(it, lease.client));
        sessions.any(|&client| volume.respects_hold(lease.inode, client, true))
    });
    is_known != Some(false)
}

fn unsound_part(lease: &HeldLease<'_>, tree: &Tree) -> Option<&'static str> {
    if !tree.inodes.contains_key(&lease.inode) {
        return (lease.has_names && tree.view(lease.inode).is_none()).then_some("inode");
    }
    let is_directory = tree.inodes[&lease.inode].record.kind == Kind::Directory;
    let parts = [
        ("names", !lease.has_names || are_names_sound(lease, tree)),
        ("existence", !lease.has_names || is_known_to_leader(lease)),
        ("entries", !is_directory || !lease.knows_contents || are_entries_sound(lease, tree)),
        ("mode", is_directory || is_mode_sound(lease, tree)),
        ("buffered writes", is_buffering_known(lease, tree)),
        ("ranges", are_ranges_sound(lease, tree)),
    ];
    parts.into_iter().find(|(_, is_sound)| !is_sound).map(|(part, _)| part)
}

/// Meta uses the highest bits of an ID for itself.
pub fn is_same_client(one: ClientId, other: ClientId) -> bool {
    one.0 as u32 == other.0 as u32
}

fn are_names_sound(&HeldLease { inode, attributes, entries, .. }: &HeldLease<'_>, tree: &Tree) -> bool {
    // The directory of snapshots has no stored name, and shows attributes that derive from its parent's.
    if tree.snapshots.is_container(inode) {
        return true;
    }
    let record = &tree.inodes[&inode].record;
    (attributes.gid, attributes.permissions) == (record.gid, record.permissions)
        && (attributes.links == record.links || record.kind == Kind::Directory)
        && entries.iter().all(|(parent, name)| tree.find(*parent, name).is_some_and(|it| it.1.inode == inode))
}

/// A directory's links count its subdirectories, so they belong here.
fn are_entries_sound(lease: &HeldLease<'_>, tree: &Tree) -> bool {
    let newest = tree.entries_from(lease.inode, 0).next_back().map_or(0, |(cookie, _)| cookie);
    let record = &tree.inodes[&lease.inode].record;
    (lease.attributes.modified, lease.attributes.links) == (record.modified, record.links)
        && lease.absent.iter().all(|name| tree.find(lease.inode, name).is_none())
        && lease.newest_cookie.is_none_or(|known| known == newest)
}

fn is_mode_sound(lease: &HeldLease<'_>, tree: &Tree) -> bool {
    let &HeldLease { client, inode, mode, attributes, layout, .. } = lease;
    let (file, write_epoch) = (&tree.inodes[&inode], tree.write_epochs.get(&inode));
    let is_writer_in = |epoch| {
        tree.writers_of(inode).any(|it| is_same_client(it, client))
            && write_epoch.is_some_and(|it| it.epoch == epoch)
    };
    // A reader's grant of ownership may be on its way.
    let has_other_writer = tree.writers_of(inode).any(|it| !is_same_client(it, client));
    let is_owned = write_epoch.is_some_and(|it| it.owned);
    let is_part_of_file = attributes.size <= file.record.size
        && layout.places().all(|(index, place)| file.layout.place(index) == Some(place));
    match mode {
        LeaseMode::None => true,
        LeaseMode::Cached => {
            // The commit that confirms a new file's proposal is answered before it is stored.
            let (size, stored) = match tree.proposals.get(&inode).filter(|_| file.layout.is_empty()) {
                Some(proposal) if is_writer_in(proposal.epoch) => (proposal.size, &proposal.layout()),
                _ => (file.record.size, &file.layout),
            };
            attributes.size == size && layout.places().eq(stored.places()) && !has_other_writer
        }
        LeaseMode::SharedRead => is_part_of_file && !(has_other_writer && is_owned),
        LeaseMode::SharedWrite(epoch) => is_part_of_file && is_writer_in(epoch) && !is_owned,
        LeaseMode::Owned(epoch) => is_writer_in(epoch) && is_owned && !has_other_writer,
    }
}

/// Both this leader and the next would report the loss of an owner's buffered writes.
fn is_buffering_known(&HeldLease { inode, may_buffer, .. }: &HeldLease<'_>, tree: &Tree) -> bool {
    if may_buffer == Unsynced::Nothing {
        return true;
    }
    let is_stored = tree.sync_states.get(&inode).copied().unwrap_or_default().unsynced >= may_buffer;
    let leader_knows = metas::peek_at_leader(|volume| {
        volume.tree().writers_of(inode).any(|owner| volume.may_have_unsynced_writes(inode, owner))
    });
    (is_stored || !tree.format_level.allows(Feature::StoredSyncStates)) && leader_knows != Some(false)
}

/// Each leased chunk is stored as the client's, and is a hole.
fn are_ranges_sound(lease: &HeldLease<'_>, tree: &Tree) -> bool {
    lease.leased_chunks.iter().all(|&index| {
        tree.range_leases_in(lease.inode, index..index + 1).any(|(_, it)| is_same_client(it, lease.client))
            && tree.inodes[&lease.inode].layout.place(index).is_none()
    })
}

pub fn check_log() {
    let world = world();
    let store = world.store.borrow();
    ensure!(store.load().tree() == store.durable.tree(), "the trimmed log has lost a change");
}

/// Waits until the chains have only the chunks that files use, and the tree has no leftovers.
pub fn check_that_all_is_collected(removes_all: bool) {
    let world = world();
    // A host that is looking for the leader just then leaves without a word, and keeps its files for an hour.
    sleep(millis(3000, 3000));
    for host in 0..scenario().hosts {
        calls::start_program(host, |program| {
            program.call("unmount".into(), (calls::Kind::Plain, &[]), Client::shutdown);
        });
    }
    if removes_all {
        calls::start_program(scenario().hosts, |program| {
            program.call("remove all".into(), (calls::Kind::Lock, &[]), |client| empty(client, ROOT));
        });
    }
    calls::await_programs();
    while world.chains.borrow().writes_in_flight > 0 {
        sleep(millis(100, 100));
    }
    (0..metas::COUNT).for_each(metas::kill);
    metas::start(0);
    let began = scheduler::now();
    while let Some(leftover) = leftover(removes_all) {
        ensure!(scheduler::now() < began + MAX_COLLECTION_TIME, "never collected: {leftover}");
        sleep(millis(1000, 1000));
    }
}

fn leftover(is_all_removed: bool) -> Option<String> {
    let world = world();
    let (store, chains) = (world.store.borrow(), world.chains.borrow());
    let tree @ Tree { orphans, garbage, reservations, range_leases, snapshots, .. } = store.durable.tree();
    // A host that has died keeps its open files for an hour.
    let may_keep_orphans = world.hosts.borrow().iter().any(|host| host.boot > 0);
    let chunks = Vec::from_iter(chains.chunks.keys().filter(|&&stored| !is_needed(tree, stored)));
    let is_clean = chunks.is_empty()
        && garbage.is_empty()
        && (snapshots.table.is_empty() || !is_all_removed)
        && (may_keep_orphans || orphans.is_empty() && reservations.is_empty() && range_leases.is_empty());
    (!is_clean).then(|| format!("{chunks:?} {orphans:?} {garbage:?} {reservations:?} {range_leases:?}"))
}

/// A fence lasts as long as anything of its file. A dead host keeps its lease, and may yet publish what it has written.
fn is_needed(tree: &Tree, stored @ (_, chunk): Stored) -> bool {
    if chunk.is_fence() {
        return tree.all_contents().any(|file| file.inode == chunk.inode)
            || tree.inodes.contains_key(&chunk.inode);
    }
    let may_be_published =
        tree.write_epochs.get(&chunk.inode).is_some_and(|it| it.epoch.0 == chunk.generation)
            && (tree.writers_of(chunk.inode).next().is_some() || tree.proposals.contains_key(&chunk.inode));
    may_be_published || named(tree).any(|other| other == stored)
}

fn empty(client: &Client, directory: InodeId) -> catena_client::Result<()> {
    for snapshot in client.list_snapshots(directory)? {
        client.delete_snapshot(Requester::ROOT, directory, &snapshot.name)?;
    }
    let (handle, mut entries) = (client.opendir(directory)?, Vec::new());
    client.readdir(handle, 0, |entry| {
        entries.extend((entry.name[0] != b'.').then(|| (entry.name.to_vec(), entry.inode, entry.kind)));
        true
    })?;
    client.release(handle)?;
    entries.into_iter().try_for_each(|(name, inode, kind)| match kind {
        Kind::Directory => empty(client, inode).and_then(|()| client.rmdir(directory, &name)),
        _ => client.unlink(directory, &name),
    })
}
