//! Whether the reads and writes of one value are linearizable, when no two writes are of the same value.
//!
//! This needs no search (Gibbons and Korach, "Testing shared memories", 1997). Take a write together with the
//! reads that saw it. If one of them ended before another started, the value must have been current all the
//! time between: call that its *reign*. Otherwise it must have been current at some instant when all of them
//! were in progress. The history is linearizable exactly if no read ends before its write starts, no two
//! reigns overlap, and no reign covers all of another value's instants.
//!
//! A store to a mapping is promised to its own host at once, and to the others only when its `msync` returns. So an
//! *early load*, which sees it on that host before then, does not show that its reign has begun. It shows only that
//! every value which that host sees or writes afterwards comes later. That does need a search.

use std::collections::{HashMap, HashSet};

use super::Violation;
use crate::history::{Call, NEVER, Stamp, Time};

/// The calls of one value that bound it.
#[derive(Clone, Copy, Default)]
struct Zone<'a> {
    /// None for the zeros that were there from the start, as is `first_to_end`.
    write: Option<&'a Call>,
    first_to_end: Option<&'a Call>,
    last_to_start: Option<&'a Call>,
    /// The first to end.
    early_load: Option<&'a Call>,
}

impl<'a> Zone<'a> {
    fn first_end(&self) -> Time {
        let settled = self.first_to_end.map_or(0, Call::settled);
        // Even a store that fails has taken effect when it returns, if its host has seen it.
        self.early_load.and(self.write).map_or(settled, |store| settled.min(store.end))
    }

    fn last_start(&self) -> Time {
        self.last_to_start.map_or(0, |call| call.start)
    }

    fn bounding_calls(&self) -> impl Iterator<Item = &'a Call> + use<'a> {
        [self.write, self.first_to_end, self.last_to_start, self.early_load].into_iter().flatten()
    }
}

const STALE: &str = "a read was stale: it saw a value after another had replaced it";

/// `is_mapped` tells the loads and stores from the other calls.
pub fn check(
    writes: &[(Stamp, &Call)],
    reads: &[(Stamp, &Call)],
    is_mapped: impl Fn(&Call) -> bool,
) -> Option<Violation> {
    let mut zones = HashMap::from([(0, Zone::default())]);
    for &(stamp, write) in writes {
        let write = Some(write);
        zones.insert(stamp, Zone { write, first_to_end: write, last_to_start: write, early_load: None });
    }
    for &(stamp, read) in reads {
        let Some(zone) = zones.get_mut(&stamp) else {
            return Some(Violation::new("a read saw what nobody wrote there", [read]));
        };
        if let Some(write) = zone.write.filter(|write| read.end < write.start) {
            return Some(Violation::new("a read saw a write that had not begun", [read, write]));
        }
        let is_own_store = |write: &Call| write.host == read.host && is_mapped(write) && is_mapped(read);
        if zone.write.is_some_and(|write| read.end < write.end && is_own_store(write)) {
            zone.early_load = zone.early_load.filter(|first| first.end < read.end).or(Some(read));
        } else if read.end < zone.first_end() {
            zone.first_to_end = Some(read);
        }
        if read.start > zone.last_start() {
            zone.last_to_start = Some(read);
        }
    }
    if let Some((reign, intruder)) = first_conflict(zones.values().copied().collect()) {
        return Some(Violation::new(STALE, reign.bounding_calls().chain(intruder.bounding_calls())));
    }
    let has_early_loads = zones.values().any(|zone| zone.early_load.is_some());
    has_early_loads.then(|| search_order(&zones, writes.iter().chain(reads)))?
}

/// Looks for an order of the values in which no host goes back behind an early load. Finding none is a violation.
fn search_order<'a>(
    zones: &HashMap<Stamp, Zone<'a>>,
    calls: impl Iterator<Item = &'a (Stamp, &'a Call)>,
) -> Option<Violation> {
    let mut calls = Vec::from_iter(calls);
    calls.sort_by_key(|(_, call)| call.start);
    let last_calls: HashMap<_, _> = calls.iter().map(|&&(stamp, call)| ((stamp, call.host), call)).collect();
    // `time` is the earliest at which the next value can take effect.
    let may_precede = |time: Time, stamp: Stamp, later: Stamp| {
        let (zone, later) = (&zones[&stamp], &zones[&later]);
        let is_before = |load: &Call| {
            let foreign = zone.write.filter(|write| write.host != load.host);
            let arrival = foreign.map_or(0, |write| write.start.max(time));
            last_calls.get(&(stamp, load.host)).is_none_or(|call| call.start.max(arrival) <= load.end)
        };
        zone.last_start() <= later.first_end() && later.early_load.is_none_or(is_before)
    };
    // A failed write that nobody saw can always come last.
    let mut all = Vec::from_iter(zones.keys().copied().filter(|stamp| zones[stamp].first_end() != NEVER));
    all.sort_by_key(|stamp| (zones[stamp].first_end(), *stamp));
    // Each beginning of an order, as its time and the values that are left.
    let (mut beginnings, mut tried) = (vec![(0, all)], HashSet::new());
    while let Some((time, left)) = beginnings.pop() {
        if left.is_empty() {
            return None;
        } else if tried.insert(left.clone()) {
            for &next in left.iter().rev() {
                let others = left.iter().copied().filter(|other| *other != next);
                if others.clone().all(|other| may_precede(time, next, other)) {
                    beginnings.push((time.max(zones[&next].last_start()), others.collect()));
                }
            }
        }
    }
    // Where the longest attempt ended, these values had begun, and none of them could be the next.
    let mut stuck = tried.into_iter().min_by_key(|left| (left.len(), left.clone()))?;
    let end = zones[&stuck[0]].first_end();
    stuck.retain(|stamp| zones[stamp].write.is_none_or(|write| write.start <= end));
    let looks = last_calls.iter().filter(|((stamp, _), _)| stuck.contains(stamp)).map(|(_, call)| *call);
    Some(Violation::new(STALE, stuck.iter().flat_map(|stamp| zones[stamp].bounding_calls()).chain(looks)))
}

fn first_conflict(mut zones: Vec<Zone<'_>>) -> Option<(Zone<'_>, Zone<'_>)> {
    zones.sort_by_key(Zone::first_end);
    let (reigns, instants): (Vec<Zone>, Vec<Zone>) =
        zones.into_iter().partition(|zone| zone.first_end() < zone.last_start());
    if let Some(pair) = reigns.windows(2).find(|pair| pair[1].first_end() < pair[0].last_start()) {
        return Some((pair[0], pair[1]));
    }
    instants.into_iter().find_map(|zone| {
        let earlier = reigns.partition_point(|reign| reign.first_end() < zone.last_start());
        let reign = reigns[..earlier].last()?;
        (zone.first_end() < reign.last_start()).then_some((*reign, zone))
    })
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::Random;
    use crate::history::{Reply, Request};

    struct Operation {
        writes: bool,
        stamp: Stamp,
        call: Call,
    }

    /// The definition itself: try every order.
    fn linearizable(left: &[&Operation], value: Stamp) -> bool {
        left.is_empty()
            || left.iter().any(|next| {
                let rest: Vec<_> =
                    left.iter().copied().filter(|other| other.call.id != next.call.id).collect();
                rest.iter().all(|other| other.call.settled() > next.call.start)
                    && (next.writes || next.stamp == value)
                    && linearizable(&rest, next.stamp)
            })
    }

    fn draw(random: &mut Random) -> Vec<Operation> {
        let mut times: Vec<Time> = (1..=14).collect();
        times.shuffle(random);
        let operations = times.chunks(2).zip(0..).map(|(times, id)| {
            let writes = id < 3;
            let reply =
                if writes && random.random_bool(0.2) { Reply::Failed(libc::EIO) } else { Reply::Done };
            let (start, end) = (times[0].min(times[1]), times[0].max(times[1]));
            let (path, request) = (String::new(), Request::Stat);
            let call = Call { id, host: 0, path, handle: None, request, start, end, reply };
            Operation { writes, stamp: if writes { id + 1 } else { random.random_range(0..4) }, call }
        });
        operations.collect()
    }

    #[test]
    fn agrees_with_an_exhaustive_search() {
        let mut random = Random::seed_from_u64(1);
        let mut verdicts = [0, 0];
        for _ in 0..20_000 {
            let operations = draw(&mut random);
            let pairs: Vec<_> =
                operations.iter().map(|operation| (operation.stamp, &operation.call)).collect();
            let expected = linearizable(&operations.iter().collect::<Vec<_>>(), 0);
            assert_eq!(check(&pairs[..3], &pairs[3..], |_| false).is_none(), expected, "{pairs:#?}");
            verdicts[usize::from(expected)] += 1;
        }
        assert!(verdicts.iter().all(|count| *count > 2_000), "{verdicts:?}");
    }

    /// The promise for mappings: each store first enters its own host's page, and later reaches all hosts. Each host has
    /// one store, and `pages` has a bit for each whose first step has been taken.
    fn is_possible(left: &[&Operation], value: Stamp, pages: u8) -> bool {
        left.is_empty()
            || left.iter().any(|next| {
                let rest = Vec::from_iter(left.iter().copied().filter(|other| other.call.id != next.call.id));
                let (page, own) = (1 << next.call.host, Stamp::from(next.call.host) + 1);
                rest.iter().all(|other| other.call.end > next.call.start)
                    && match (next.writes, pages & page != 0) {
                        (true, false) => is_possible(left, value, pages | page),
                        (true, true) => is_possible(&rest, next.stamp, pages & !page),
                        (false, true) => next.stamp == own && is_possible(&rest, value, pages),
                        (false, false) => next.stamp == value && is_possible(&rest, value, pages),
                    }
            })
    }

    #[test]
    fn agrees_with_an_exhaustive_search_for_mappings() {
        let mut random = Random::seed_from_u64(1);
        let (mut accepted, mut only_for_mappings) = (0, 0);
        for _ in 0..40_000 {
            let mut operations = draw(&mut random);
            for Operation { writes, call, .. } in &mut operations {
                call.host = if *writes { call.id as u16 } else { random.random_range(0..3) };
                call.reply = Reply::Done;
            }
            let pairs = Vec::from_iter(operations.iter().map(|operation| (operation.stamp, &operation.call)));
            let expected = is_possible(&Vec::from_iter(&operations), 0, 0);
            assert_eq!(check(&pairs[..3], &pairs[3..], |_| true).is_none(), expected, "{pairs:#?}");
            accepted += usize::from(expected);
            only_for_mappings +=
                usize::from(expected && check(&pairs[..3], &pairs[3..], |_| false).is_some());
        }
        assert!(
            (4_000..36_000).contains(&accepted) && only_for_mappings > 200,
            "{accepted} {only_for_mappings}"
        );
    }
}
