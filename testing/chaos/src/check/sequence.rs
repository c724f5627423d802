//! Checks that observations of an object are linearizable, when one thread makes all the changes to it.
//!
//! The states are then known, and in order. An observation (a *look*) may see any state from the last that
//! was certain when it started to the last whose change had begun when it ended. A state is certain once its
//! change has returned, or once a look that saw it has. Giving each look the earliest state that fits leaves
//! the most freedom for later ones.

use super::Violation;
use crate::history::{Call, Time};

/// The states that one thread's changes led through.
pub struct Sequence<'a, S> {
    changes: Vec<&'a Call>,
    /// `changes[n]` leads from `states[n]` to the next.
    states: Vec<S>,
}

impl<'a, S: Clone> Sequence<'a, S> {
    pub fn new(first: S, changes: Vec<&'a Call>, apply: impl Fn(&mut S, &Call)) -> Self {
        let mut states = vec![first];
        for change in &changes {
            let mut next = states[states.len() - 1].clone();
            apply(&mut next, change);
            states.push(next);
        }
        Self { changes, states }
    }

    /// Each look comes with a key, which `fits` is given to say whether it could have seen a state.
    pub fn check<K>(
        &self,
        mut looks: Vec<(&'a Call, K)>,
        what: &'static str,
        fits: impl Fn(&S, &Call, &K) -> bool,
    ) -> Option<Violation> {
        looks.sort_by_key(|(look, _)| look.end);
        // Rising in both time and state.
        let mut sightings: Vec<(Time, usize, &Call)> = Vec::new();
        for (look, key) in &looks {
            let returned = self.changes.partition_point(|change| change.settled() < look.start);
            let begun = self.changes.partition_point(|change| change.start <= look.end);
            let earlier = sightings.partition_point(|(end, ..)| *end < look.start);
            let sighting = sightings[..earlier].last().filter(|(_, state, _)| *state > returned);
            let floor = sighting.map_or(returned, |(_, state, _)| *state);
            let Some(state) = (floor..=begun).find(|state| fits(&self.states[*state], look, key)) else {
                let context = self.changes[floor.saturating_sub(3)..begun].iter().take(8).copied();
                return Some(Violation::new(
                    what,
                    context.chain(sighting.map(|(.., call)| *call)).chain([*look]),
                ));
            };
            if sightings.last().is_none_or(|(_, latest, _)| state > *latest) {
                sightings.push((look.end, state, look));
            }
        }
        None
    }
}
