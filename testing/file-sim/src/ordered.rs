//! Follows each record that meta orders, to tell which of them a failover has left with only their writer's copy.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use catena_types::{ClientId, InodeId};
use catena_wire::meta::{Call, Operation};

use crate::audit::is_same_client;
use crate::world::world;
use crate::{hosts, scheduler};

/// By the sequence number and the client of the call.
pub type Records = BTreeMap<(u64, ClientId), Record>;

pub struct Record {
    host: usize,
    inode: InodeId,
    /// When a meta server got each copy of the call, and in which term.
    arrivals: Vec<(Duration, u64)>,
    /// The term that stored the call's outcome.
    decided_in: Option<u64>,
}

pub fn note_call(host: usize, call: &Call) {
    let Operation::OrderAppend { inode, .. } = call.operation else {
        return;
    };
    let (world, new) = (world(), Record { host, inode, arrivals: Vec::new(), decided_in: None });
    let arrival = (scheduler::peek_at_time(), world.store.borrow().term);
    world.ordered.borrow_mut().entry((call.sequence, call.client)).or_insert(new).arrivals.push(arrival);
}

pub fn note_commit() {
    let world = world();
    let (store, records) = (world.store.borrow(), &mut *world.ordered.borrow_mut());
    for &(client, sequence) in store.durable.tree().outcomes.keys() {
        let calls = records.range_mut((sequence, ClientId(0))..(sequence + 1, ClientId(0)));
        for (_, record) in calls.filter(|((_, caller), _)| is_same_client(*caller, client)) {
            record.decided_in.get_or_insert(store.term);
        }
    }
}

/// Whether the host has failed, and the leader that took its write lost its term before it had decided on that write.
pub fn may_have_lost_both_copies(host: usize, inode: InodeId, write: &Range<Duration>) -> bool {
    let last_term = world().store.borrow().term;
    let has_lost_leader = |record: &Record| {
        let taken = record.arrivals.iter().rfind(|(at, _)| write.contains(at));
        (record.host, record.inode) == (host, inode)
            && taken.is_some_and(|&(_, term)| term < record.decided_in.unwrap_or(last_term))
    };
    hosts::with(host, |host| host.is_troubled) && world().ordered.borrow().values().any(has_lost_leader)
}
