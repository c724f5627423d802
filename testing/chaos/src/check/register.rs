//! Whether the reads and writes of one value are linearizable, when no two writes are of the same value.
//!
//! This needs no search (Gibbons and Korach, "Testing shared memories", 1997). Take a write together with the
//! reads that saw it. If one of them ended before another started, the value must have been current all the
//! time between: call that its *reign*. Otherwise it must have been current at some instant when all of them
//! were in progress. The history is linearizable exactly if no read ends before its write starts, no two
//! reigns overlap, and no reign covers all of another value's instants.

use std::collections::HashMap;

use super::Violation;
use crate::history::{Call, Stamp, Time};

/// The calls of one value that bound it.
#[derive(Clone, Copy, Default)]
struct Zone<'a> {
    /// None for the zeros that were there from the start, as is `first_to_end`.
    write: Option<&'a Call>,
    first_to_end: Option<&'a Call>,
    last_to_start: Option<&'a Call>,
}

impl<'a> Zone<'a> {
    fn first_end(&self) -> Time {
        self.first_to_end.map_or(0, Call::settled)
    }

    fn last_start(&self) -> Time {
        self.last_to_start.map_or(0, |call| call.start)
    }

    fn bounding_calls(&self) -> impl Iterator<Item = &'a Call> + use<'a> {
        [self.write, self.first_to_end, self.last_to_start].into_iter().flatten()
    }
}

pub fn check(writes: &[(Stamp, &Call)], reads: &[(Stamp, &Call)]) -> Option<Violation> {
    let mut zones = HashMap::from([(0, Zone::default())]);
    for &(stamp, write) in writes {
        zones.insert(
            stamp,
            Zone { write: Some(write), first_to_end: Some(write), last_to_start: Some(write) },
        );
    }
    for &(stamp, read) in reads {
        let Some(zone) = zones.get_mut(&stamp) else {
            return Some(Violation::new("a read saw what nobody wrote there", [read]));
        };
        if let Some(write) = zone.write.filter(|write| read.end < write.start) {
            return Some(Violation::new("a read saw a write that had not begun", [read, write]));
        }
        if read.end < zone.first_end() {
            zone.first_to_end = Some(read);
        }
        if read.start > zone.last_start() {
            zone.last_to_start = Some(read);
        }
    }
    let (reign, intruder) = first_conflict(zones.into_values().collect())?;
    let what = "a read was stale: it saw a value after another had replaced it";
    Some(Violation::new(what, reign.bounding_calls().chain(intruder.bounding_calls())))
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
            assert_eq!(check(&pairs[..3], &pairs[3..]).is_none(), expected, "{pairs:#?}");
            verdicts[usize::from(expected)] += 1;
        }
        assert!(verdicts.iter().all(|count| *count > 2_000), "{verdicts:?}");
    }
}
