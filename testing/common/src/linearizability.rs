//! Whether some order of concurrent steps keeps to the clock and is legal for a model.
//!
//! This is Wing and Gong's search, with Lowe's memory of the situations that have already failed.

use std::collections::HashSet;
use std::hash::Hash;
use std::ops::Range;
use std::time::Duration;

/// Beyond this many, a search gives up. Appends that nobody reads for long can be ordered in too many ways.
const SITUATIONS_MAX: usize = 200_000;

/// An object, as a single machine would keep it.
pub trait Model: Clone + Default + Eq + Hash {
    type Step: Clone;

    /// Returns false if the step could not have had its answer in this state.
    fn apply(&mut self, step: &Self::Step) -> bool;
    /// Whether it leaves every state as it is.
    fn only_looks(step: &Self::Step) -> bool;
}

#[derive(Clone)]
pub struct Event<Step> {
    /// The index of the call that it is a part of.
    pub call: usize,
    pub step: Step,
    /// It took effect at one instant of this.
    pub time: Range<Duration>,
    /// Or not at all.
    pub is_optional: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Explained,
    Undecided,
    /// These calls have no order.
    Wrong(Vec<usize>),
}

pub fn judge<M: Model>(mut events: Vec<Event<M::Step>>) -> Verdict {
    events.sort_by_key(|event| event.time.start);
    match has_order::<M>(&events) {
        Some(true) => Verdict::Explained,
        None => Verdict::Undecided,
        Some(false) => Verdict::Wrong(shrink::<M>(events).iter().map(|event| event.call).collect()),
    }
}

/// Leaves out every look that the contradiction does not need, and whatever began after the rest had ended.
fn shrink<M: Model>(mut events: Vec<Event<M::Step>>) -> Vec<Event<M::Step>> {
    for index in (0..events.len()).rev() {
        if M::only_looks(&events[index].step) {
            let look = events.remove(index);
            if has_order::<M>(&events) != Some(false) {
                events.insert(index, look);
            }
        }
    }
    let looks = events.iter().filter(|event| M::only_looks(&event.step));
    let last = looks.map(|look| look.time.end).max().unwrap_or(Duration::MAX);
    let early = Vec::from_iter(events.iter().filter(|event| event.time.start <= last).cloned());
    if has_order::<M>(&early) == Some(false) { early } else { events }
}

/// The events are sorted by their starts.
fn has_order<M: Model>(events: &[Event<M::Step>]) -> Option<bool> {
    let first = (Vec::from_iter(0..events.len() as u16), M::default());
    let (mut seen, mut open) = (HashSet::new(), vec![first]);
    while let Some((left, state)) = open.pop() {
        let event = |place: usize| &events[usize::from(left[place])];
        let Some(deadline) = (0..left.len()).map(|place| event(place).time.end).min() else {
            return Some(true);
        };
        let due = 0..left.partition_point(|&index| events[usize::from(index)].time.start <= deadline);
        let after = |place: usize| {
            let mut state = state.clone();
            state.apply(&event(place).step).then_some((place, state))
        };
        // A look that fits now can never be better placed later.
        let look = due.clone().filter(|&place| M::only_looks(&event(place).step)).find_map(after);
        let moves = look.map(|look| vec![look]).unwrap_or_else(|| {
            let skips =
                due.clone().filter(|&place| event(place).is_optional).map(|place| (place, state.clone()));
            skips.chain(due.clone().rev().filter_map(after)).collect()
        });
        for (place, state) in moves {
            let situation = ([&left[..place], &left[place + 1..]].concat(), state);
            if seen.insert(situation.clone()) {
                open.push(situation);
            }
        }
        if seen.len() > SITUATIONS_MAX {
            return None;
        }
    }
    Some(false)
}
