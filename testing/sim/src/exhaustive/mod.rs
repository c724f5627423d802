//! Visits every state that a small cluster can reach, over the production [`catena_chain::Replica`].
//!
//! A [`Scene`] sets a chain, and a budget of writes, faults and changes. Within it every order of every
//! delivery, sync, read, crash and change is tried; a message that is lost is one that is delivered last.
//! The manager is reduced to its rules, since its timers would make the space endless: the seeded search runs
//! the real one. States are remembered by a 128-bit hash.

mod extensions;
mod leases;
mod state;

use std::collections::HashSet;
use std::hash::Hash;

use twox_hash::XxHash3_128;

pub use self::extensions::explore_extensions;
pub use self::leases::{LeaseScene, QUICK_LEASE_SCENES, THOROUGH_LEASE_SCENES};
use self::state::State;

/// How often each kind of move may still be made. Reads that are answered at once are not limited.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Budget {
    /// Writes of the one chunk, partial or whole, each by a client of its own.
    pub writes: u8,
    pub retries: u8,
    pub dirty_reads: u8,
    pub duplicates: u8,
    /// Half-second steps of one replica's clock, which fire its timers.
    pub ticks: u8,
    pub evictions: u8,
    pub power_losses: u8,
    pub full_drives: u8,
    pub joins: u8,
}

impl Budget {
    const NONE: Self = Self {
        writes: 0,
        retries: 0,
        dirty_reads: 0,
        duplicates: 0,
        ticks: 0,
        evictions: 0,
        power_losses: 0,
        full_drives: 0,
        joins: 0,
    };
}

#[derive(Clone, Copy, Debug)]
/// A starting cluster, and the limits of the search from it.
pub struct Scene {
    pub name: &'static str,
    pub members: usize,
    /// Empty targets that may join.
    pub spares: usize,
    pub budget: Budget,
}

/// Small enough for every test run.
pub const QUICK_SCENES: &[Scene] = &[
    Scene {
        name: "two writes race two dirty reads",
        members: 3,
        spares: 0,
        budget: Budget { writes: 2, dirty_reads: 2, ..Budget::NONE },
    },
    Scene {
        name: "any member is evicted, and the write is retried",
        members: 3,
        spares: 0,
        budget: Budget { writes: 1, retries: 1, evictions: 1, ..Budget::NONE },
    },
    Scene {
        name: "the power fails, and the chain is rebuilt",
        members: 2,
        spares: 0,
        budget: Budget { writes: 1, retries: 1, power_losses: 1, joins: 1, ..Budget::NONE },
    },
    Scene {
        name: "an empty target joins during a write",
        members: 2,
        spares: 1,
        budget: Budget { writes: 1, joins: 1, ..Budget::NONE },
    },
];

pub const THOROUGH_SCENES: &[Scene] = &[
    Scene {
        name: "two writes, two dirty reads and a duplicate",
        members: 3,
        spares: 0,
        budget: Budget { writes: 2, dirty_reads: 2, duplicates: 1, ..Budget::NONE },
    },
    Scene {
        name: "two writes, a retry, a dirty read and an eviction",
        members: 3,
        spares: 0,
        budget: Budget { writes: 2, retries: 1, dirty_reads: 1, evictions: 1, ..Budget::NONE },
    },
    Scene {
        name: "two evictions, then the power fails",
        members: 3,
        spares: 0,
        budget: Budget { writes: 1, evictions: 2, power_losses: 1, ..Budget::NONE },
    },
    Scene {
        name: "a drive fills, a member is evicted, the power fails",
        members: 3,
        spares: 0,
        budget: Budget { writes: 1, full_drives: 1, evictions: 1, power_losses: 1, ..Budget::NONE },
    },
    Scene {
        name: "an evicted member returns during a write",
        members: 3,
        spares: 0,
        budget: Budget { writes: 1, evictions: 1, joins: 1, ..Budget::NONE },
    },
    Scene {
        name: "an empty target joins during two writes",
        members: 2,
        spares: 1,
        budget: Budget { writes: 2, joins: 1, ..Budget::NONE },
    },
    Scene {
        name: "the power fails twice around a rejoin",
        members: 2,
        spares: 0,
        budget: Budget { writes: 1, dirty_reads: 1, ticks: 1, power_losses: 2, joins: 1, ..Budget::NONE },
    },
    Scene {
        name: "a member leaves and returns during two writes",
        members: 2,
        spares: 0,
        budget: Budget { writes: 2, evictions: 1, joins: 1, ..Budget::NONE },
    },
    Scene {
        name: "a join meets an eviction and a dirty read",
        members: 2,
        spares: 1,
        budget: Budget { writes: 1, dirty_reads: 1, evictions: 1, joins: 1, ..Budget::NONE },
    },
];

#[derive(Clone, Copy, Debug, Default)]
/// The size of a search that found no violation.
pub struct Explored {
    pub states: u64,
    pub moves: u64,
    pub depth: usize,
}

/// An error holds the broken promise and the moves that lead to it.
pub fn explore(scene: &Scene) -> Result<Explored, String> {
    search(State::new(scene))
}

/// A state of something whose every order of moves can be tried.
trait Model: Clone + Hash {
    type Move: Copy;

    fn moves(&self) -> Vec<Self::Move>;
    fn describe(&self, choice: Self::Move) -> String;
    /// An error is a broken promise.
    fn make(&mut self, choice: Self::Move) -> Result<(), String>;
}

fn search(first: impl Model) -> Result<Explored, String> {
    let mut seen = HashSet::from([fingerprint(&first)]);
    let mut explored = Explored::default();
    let mut path = vec![(first.moves(), 0, first)];
    while let Some((moves, tried, state)) = path.last_mut() {
        let Some(&choice) = moves.get(*tried) else {
            path.pop();
            continue;
        };
        *tried += 1;
        explored.moves += 1;
        let mut next = state.clone();
        if let Err(violation) = next.make(choice) {
            let steps = path.iter().map(|(moves, tried, state)| state.describe(moves[tried - 1]));
            return Err(format!("{violation}, after:\n  {}", steps.collect::<Vec<_>>().join("\n  ")));
        }
        if seen.insert(fingerprint(&next)) {
            path.push((next.moves(), 0, next));
            explored.depth = explored.depth.max(path.len());
        }
    }
    Ok(Explored { states: seen.len() as u64, ..explored })
}

fn fingerprint(value: &impl Hash) -> u128 {
    struct Wide(XxHash3_128);
    impl std::hash::Hasher for Wide {
        fn write(&mut self, bytes: &[u8]) {
            self.0.write(bytes);
        }
        fn finish(&self) -> u64 {
            self.0.finish_128() as u64
        }
    }
    let mut hasher = Wide(XxHash3_128::new());
    value.hash(&mut hasher);
    hasher.0.finish_128()
}
