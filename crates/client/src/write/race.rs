//! Which chain a new chunk ends up on, as a pure state machine.
//!
//! A *round* begins on the chain that the file's stripe names, and goes on to others when that one lags or
//! refuses. If all of them refuse, another round begins.
//!
//! Invariants:
//! - The chunk is placed on a chain that has acknowledged it, and the first to do so is final.
//! - Every other chain that was tried, in any round, is a loser: a write that was given up may still land.

use std::collections::BTreeSet;

use catena_types::sabotage::Bug;
use catena_types::{ChainId, Place, Run};

/// How many chains may be receiving one new chunk at the same time.
pub const MAX_COPIES_AT_ONCE: usize = 3;
/// After this many refusals, the chunk pauses before it tries more chains.
const MAX_CHAINS_IN_A_ROUND: usize = 8;

/// The chains that one new chunk has been sent to, and which of them acknowledged it first.
pub struct Race {
    /// The run of one chunk that the stripe asks for.
    preferred: Run,
    round: Vec<ChainId>,
    earlier_rounds: BTreeSet<ChainId>,
    winner: Option<ChainId>,
}

/// The outcome of a [`Race`].
pub struct Placed {
    /// The chunk's place, as a run of one chunk.
    pub run: Run,
    /// Chains that may hold a copy too.
    pub losers: Vec<ChainId>,
}

impl Race {
    /// Begins a round, after the `earlier` one if that had no winner.
    pub fn begin(preferred: Run, earlier: Option<Self>) -> Self {
        let earlier_rounds = earlier.filter(|_| !Bug::EarlierRoundForgotten.is_on()).map(|race| race.tried());
        let round = preferred.chains().collect();
        Self { preferred, round, earlier_rounds: earlier_rounds.unwrap_or_default(), winner: None }
    }

    pub fn first_chain(&self) -> ChainId {
        self.round[0]
    }

    /// A chain for one more copy, if the round goes on. `choose` is passed the chains tried so far, and must return
    /// another.
    pub fn another_chain(&mut self, choose: impl FnOnce(&[ChainId]) -> Option<ChainId>) -> Option<ChainId> {
        if self.is_won() || self.round.len() >= MAX_CHAINS_IN_A_ROUND {
            return None;
        }
        choose(&self.round).inspect(|&chain| self.round.push(chain))
    }

    pub fn acknowledged(&mut self, chain: ChainId) {
        self.winner.get_or_insert(if Bug::HedgeCreditedToStripe.is_on() {
            self.first_chain()
        } else {
            chain
        });
    }

    pub fn is_won(&self) -> bool {
        self.winner.is_some()
    }

    pub fn placed(&self) -> Option<Placed> {
        let (chain, index) = (self.winner?, self.preferred.indexes.start);
        let exception = || Run::single(index, Place { generation: self.preferred.generation, chain });
        Some(Placed {
            run: if chain == self.first_chain() { self.preferred.clone() } else { exception() },
            losers: self.tried().into_iter().filter(|&tried| tried != chain).collect(),
        })
    }

    fn tried(&self) -> BTreeSet<ChainId> {
        self.earlier_rounds.iter().chain(&self.round).copied().collect()
    }
}
