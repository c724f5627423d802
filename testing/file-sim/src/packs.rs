//! Destroys copies of the log's packs, and checks that meta never relies on too few.

use std::time::Duration;

use catena_meta::decisions::Pack;
use catena_os::thread::sleep;
use catena_types::Place;
use catena_wire::meta::VolumeId;

use crate::dice::{below, millis, one_in, pick};
use crate::models::chains::Stored;
use crate::models::manager::drives_of;
use crate::scheduler::{self, Node};
use crate::world::world;
use crate::{audit, metas};

/// Each pack's turn to be read comes within this, even after a failover.
const MAX_REPAIR_TIME: Duration = Duration::from_secs(120);

fn stored(copy: Place) -> Stored {
    (copy.chain, copy.chunk(VolumeId(0).log_inode(), 0))
}

fn read(pack: &Pack, copy: Place) -> Option<Vec<u8>> {
    let world = world();
    let chains = world.chains.borrow();
    let chunk = chains.chunks.get(&stored(copy))?;
    let mut bytes = vec![0; chunk.state.length as usize];
    chunk.bytes.iter().for_each(|(&at, &byte)| bytes[at as usize] = byte);
    pack.is_copy(&bytes).then_some(bytes)
}

pub fn segments_of(pack: &Pack) -> Vec<Vec<u8>> {
    let Some(bytes) = pack.copies.iter().find_map(|&copy| read(pack, copy)) else {
        violation!("no copy is left of {pack:?}")
    };
    pack.unpack(&bytes).expect("it has the right hash")
}

pub fn is_recorded(chunk: &Stored) -> bool {
    world().store.borrow().packs().any(|pack| pack.copies.iter().any(|&copy| stored(copy) == *chunk))
}

/// Whether two chains that share no drive have the pack.
fn is_safe(pack: &Pack) -> bool {
    let intact = pack.copies.iter().filter(|&&copy| read(pack, copy).is_some());
    let drives = Vec::from_iter(intact.map(|copy| drives_of(copy.chain)));
    drives.iter().any(|one| drives.iter().any(|other| one.iter().all(|drive| !other.contains(drive))))
}

pub fn check_new_record(pack: &Pack) {
    trace!("records {pack:?}");
    ensure!(is_safe(pack), "one chain's drives could take all copies of the new {pack:?}");
}

fn pick_pack() -> Option<Pack> {
    let mut packs = Vec::from_iter(world().store.borrow().packs());
    (!packs.is_empty()).then(|| packs.swap_remove(below(packs.len())))
}

fn destroy(copies: &[Place]) {
    trace!("FAULT destroys {copies:?}");
    copies.iter().for_each(|&copy| _ = world().chains.borrow_mut().chunks.remove(&stored(copy)));
}

/// Beside the other faults, destroys one copy after another, but never a pack's last.
pub fn destroy_copies() {
    while world().is_stormy.get() {
        if let Some(pack) = pick_pack().filter(is_safe) {
            destroy(&[pick(&pack.copies)]);
        }
        sleep(millis(100, 3000));
    }
}

fn await_repair() {
    let began = scheduler::now();
    loop {
        let Some(pack) = world().store.borrow().packs().find(|pack| !is_safe(pack)) else { return };
        ensure!(scheduler::now() < began + MAX_REPAIR_TIME, "{pack:?} stays short of copies");
        sleep(millis(1000, 1000));
    }
}

/// Once the other faults have ended: lost copies are made again, and losing a whole pack loses no name.
pub fn check_repairs() {
    await_repair();
    let Some(pack) = pick_pack() else { return };
    if one_in(2) {
        destroy(&pack.copies);
    } else {
        restart_without(&pack);
    }
    await_repair();
    audit::check_log();
}

/// As after a power cut, both meta servers start while a pack's chains are down.
fn restart_without(pack: &Pack) {
    let world = world();
    (0..metas::COUNT).for_each(metas::kill);
    world.chains.borrow_mut().down.extend(pack.copies.iter().map(|copy| copy.chain));
    (0..metas::COUNT).for_each(metas::start);
    sleep(millis(100, 15_000));
    world.chains.borrow_mut().down.clear();
    // Long enough for the new leader's first sweep.
    sleep(millis(30_000, 30_000));
    let leads = |number| metas::server(Node::Meta(number)).is_some_and(|server| server.leader().is_some());
    ensure!((0..metas::COUNT).any(leads), "no meta server leads, though the log's chains are back");
    crate::durable::check_leader();
}
