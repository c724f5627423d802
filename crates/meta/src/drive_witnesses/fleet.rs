//! The drives that could be witnesses, and the choice among them. No I/O.

use std::collections::BTreeMap;

use catena_types::sabotage::Bug;
use catena_types::xxh3::xxh3_64_with_seed;
use catena_types::{Moment, TargetId};
use catena_wire::manager::{Drives, ServerStatus, Status, TargetState, TargetStatus};
use catena_wire::meta::VolumeId;
use catena_wire::storage::{ABSENCE_HOLDS_FOR, ABSENT_AFTER};

use super::roster::Witness;

/// The number of witnesses, and the most in one failure domain; the best first. With the first four, the loss of a domain
/// stops nothing. With the next two it stops no commit. The rest are for a cluster with one domain.
const SHAPES: [(usize, usize); 11] =
    [(5, 1), (5, 2), (4, 1), (3, 1), (4, 2), (2, 1), (5, 5), (4, 4), (3, 3), (2, 2), (1, 1)];

/// A drive, as the manager sees it.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub witness: Witness,
    pub domain: String,
    pub state: TargetState,
    /// Until then, its server is known to have been [absent](ABSENT_AFTER) lately.
    pub absent_until: Moment,
}

/// The drives that exist. One that has been forgotten, or replaced in its bay, is *gone* and is not among them.
#[derive(Clone, Debug)]
pub struct Fleet {
    /// In an order that differs from volume to volume, so that volumes spread their load.
    candidates: Vec<Candidate>,
    positions: BTreeMap<TargetId, usize>,
}

impl Fleet {
    pub fn new(mut candidates: Vec<Candidate>, volume: VolumeId) -> Self {
        candidates.sort_by_key(|it| xxh3_64_with_seed(&it.witness.target.0.to_le_bytes(), volume.0.into()));
        let positions = candidates.iter().map(|it| it.witness.target).zip(0..).collect();
        Self { candidates, positions }
    }

    /// `None` if the manager has no chains, as while its table is rebuilt. It may not know all the drives then.
    pub fn of(status: &Status, asked: Moment, volume: VolumeId) -> Option<Self> {
        let candidates = status.servers.iter().flat_map(|server| {
            server.targets.iter().filter(|target| !is_replaced(server, target)).map(|target| Candidate {
                witness: witness(server, target.id, Some(target.drive_number)),
                domain: server.domain.clone(),
                state: target.state,
                absent_until: if u128::from(server.silent_ms) >= ABSENT_AFTER.as_millis() {
                    asked + ABSENCE_HOLDS_FOR
                } else {
                    Moment::ZERO
                },
            })
        });
        (status.chains.total > 0).then(|| Self::new(candidates.collect(), volume))
    }

    pub fn get(&self, target: TargetId) -> Option<&Candidate> {
        self.positions.get(&target).map(|&position| &self.candidates[position])
    }

    /// The best witnesses among the eligible drives, at most one on each server. It keeps as many of `current` as it can.
    pub fn choose(&self, current: &[Witness], is_eligible: impl Fn(&Candidate) -> bool) -> Vec<Witness> {
        let preferred = current.iter().filter_map(|witness| self.get(witness.target));
        let eligible = Vec::from_iter(preferred.chain(&self.candidates).filter(|it| is_eligible(it)));
        SHAPES.into_iter().find_map(|shape| fill(shape, &eligible)).unwrap_or_default()
    }
}

pub fn witness(server: &ServerStatus, target: TargetId, drive_number: Option<u16>) -> Witness {
    let name = Drives { server: server.name.clone(), drive_number }.to_string();
    Witness { target, address: server.address, name }
}

/// The status lists such a drive for as long as a chain names it. One that has only changed places is not given up.
fn is_replaced(server: &ServerStatus, target: &TargetStatus) -> bool {
    let is_successor =
        |it: &TargetStatus| it.drive_number == target.drive_number && it.state == TargetState::Up;
    target.is_given_up != Some(false)
        && target.state != TargetState::Up
        && server.targets.iter().any(is_successor)
}

fn fill((size, per_domain): (usize, usize), eligible: &[&Candidate]) -> Option<Vec<Witness>> {
    let mut chosen: Vec<&Candidate> = Vec::new();
    for &candidate in eligible {
        let in_domain = chosen.iter().filter(|it| it.domain == candidate.domain).count();
        let has_room = in_domain < per_domain || Bug::WitnessesShareADomain.is_on();
        if has_room && chosen.iter().all(|it| it.witness.address != candidate.witness.address) {
            chosen.push(candidate);
        }
        if chosen.len() == size {
            return Some(chosen.into_iter().map(|it| it.witness.clone()).collect());
        }
    }
    None
}
