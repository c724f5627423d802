//! Hosts that extend their leases: through an outage of meta, in which they must go on, and while they alone have lost meta,
//! in which case they must stop before others get their files.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use catena_client::OpenOptions;
use catena_os::thread::sleep;
use catena_types::{CHUNK_BYTES, Feature, TargetId};

use super::{Check, Place, overwrites};
use crate::calls::{self, Program};
use crate::descriptor::Descriptor;
use crate::dice::{below, millis, one_in, pick};
use crate::faults::{FAILOVER, SILENT_HOST};
use crate::models::network::Cut;
use crate::scheduler::{self, Node};
use crate::world::{scenario, world};
use crate::{hosts, metas};

/// Shorter than any outage here, less the leases that the hosts had when it began.
const MAX_CALL_TIME: Duration = Duration::from_secs(5);
const LABEL_BYTES: usize = 8;

thread_local!(static HAVE_ALL_BEGUN: Cell<bool> = const { Cell::new(true) });

pub fn start_estranged(place: Place) -> Check {
    world().own_faults.set(Some(estrange_a_host));
    overwrites::start(place)
}

/// The host still reaches the chains, and meta reaches one referee at most.
fn estrange_a_host() {
    let (world, host) = (world(), below(scenario().hosts));
    sleep(millis(1000, 3000));
    let (began, span) = (scheduler::now(), millis(12_000, 25_000));
    world.referees.borrow_mut().hidden_from_meta =
        (began + millis(0, 20_000).min(span), pick(&[None, Some(TargetId(1))]));
    world.calls.borrow_mut().excuse(None, began..began + span + SILENT_HOST);
    hosts::with(host, |host| host.is_troubled = true);
    trace!("FAULT host {host} loses meta");
    world.network.borrow_mut().insert(Node::Host(host), Cut::Meta);
    sleep(span);
    world.network.borrow_mut().remove(&Node::Host(host));
}

/// One host reads a file that it has leased, and another writes new chunks of a file that it owns.
pub fn start(place: Place) -> Check {
    world().own_faults.set(Some(stop_meta));
    let written = Rc::new(Cell::new(0));
    if HAVE_ALL_BEGUN.replace(false) {
        let written = written.clone();
        calls::start_program(0, move |program| {
            let shard = open_shard(program, place);
            calls::start_program(1, move |program| written.set(write(program, place)));
            shard.into_iter().for_each(read);
        });
    }
    Box::new(move |inspector| {
        let file = Descriptor::open(inspector, place.file, OpenOptions::default()).unwrap();
        (0..written.get()).for_each(|index| _ = check_label(&file, index));
        file.close();
    })
}

fn stop_meta() {
    let world = world();
    while !HAVE_ALL_BEGUN.get() {
        sleep(millis(100, 100));
    }
    sleep(millis(4000, 10_000));
    let (span, is_store) = (millis(18_000, 25_000), one_in(2));
    world.calls.borrow_mut().excuse(None, scheduler::now()..scheduler::now() + span + FAILOVER);
    trace!("FAULT meta stops");
    if is_store {
        world.store.borrow_mut().is_down = true
    } else {
        (0..metas::COUNT).for_each(metas::kill)
    }
    sleep(span);
    if is_store {
        world.store.borrow_mut().is_down = false
    } else {
        (0..metas::COUNT).for_each(metas::start)
    }
    sleep(millis(0, 5000));
}

fn label(index: u64) -> [u8; LABEL_BYTES] {
    (!index).to_le_bytes()
}

fn check_label(file: &Descriptor, index: u64) -> Range<Duration> {
    let call = file.read(index * u64::from(CHUNK_BYTES), LABEL_BYTES);
    ensure!(
        call.result.as_ref().map_or(true, |bytes| *bytes == label(index)),
        "chunk {index} has {:?}",
        call.result
    );
    call.time
}

fn check_time(what: &str, time: &Range<Duration>) {
    let can_extend = scenario().format_level.allows(Feature::LeasesThroughOutages) && scenario().chains > 1;
    // A rollback recalls the leases.
    let may_wait = !can_extend || scenario().has_rollbacks || hosts::is_any_troubled();
    ensure!(time.end - time.start < MAX_CALL_TIME || may_wait, "{what} waits for meta during {time:?}");
}

fn open_shard(program: Program, place: Place) -> Option<Descriptor> {
    let file = Descriptor::create(program, place.directory, "shard")?;
    let inode = file.inode;
    file.write(0, &label(0));
    file.close().then(|| Descriptor::open(program, inode, OpenOptions::default()))?
}

fn read(shard: Descriptor) {
    while world().is_stormy.get() {
        check_time("a read", &check_label(&shard, 0));
        sleep(millis(200, 1000));
    }
    shard.close();
}

/// Returns how many chunks are durable.
fn write(program: Program, place: Place) -> u64 {
    let options = OpenOptions { write: true, ..OpenOptions::default() };
    let (Some(file), mut index) = (Descriptor::open(program, place.file, options), 0) else { return 0 };
    let length = pick(&[LABEL_BYTES, 512 << 10]);
    while world().is_stormy.get() && !file.has_failed() {
        let mut bytes = vec![0; length];
        bytes[..LABEL_BYTES].copy_from_slice(&label(index));
        check_time("a write", &file.write(index * u64::from(CHUNK_BYTES), &bytes).time);
        HAVE_ALL_BEGUN.set(true);
        index += 1;
        sleep(millis(500, 1000));
    }
    if !file.has_failed() & file.close() { index } else { 0 }
}
