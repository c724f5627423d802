//! Decides whether a history is linearizable: whether some order of its steps respects real time and is legal
//! for a sequential [`Model`].
//!
//! This is Wing and Gong's search (1993). It never visits a situation twice (Lowe, 2017). A situation lists
//! only the steps that are in progress, so a long history with few concurrent steps takes time in proportion
//! to its length.

use std::collections::HashSet;
use std::hash::Hash;
use std::ops::Range;
use std::time::Duration;

/// An object, as a single machine would keep it.
pub trait Model: Clone + Default + Eq + Hash {
    /// One operation on the object, together with its answer.
    type Step: Clone;

    /// The search gives up after this many situations.
    const MAX_SITUATIONS: usize = 200_000;

    /// Returns false if the step could not have had its answer in this state.
    fn apply(&mut self, step: &Self::Step) -> bool;
    /// Whether it leaves every state as it is.
    fn only_looks(step: &Self::Step) -> bool;

    /// Shortens the search, after a step from the state `before`. It may forget what none of the `remaining` steps can
    /// observe, so that more situations are equal. Returns false if one of them can never have its answer now.
    fn look_ahead<'a>(
        &mut self,
        _before: &Self,
        _remaining: impl Iterator<Item = &'a Event<Self::Step>>,
    ) -> bool
    where
        Self::Step: 'a,
    {
        true
    }
}

/// A step, and when it ran.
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

/// What [`judge`] found.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The history is linearizable.
    Explained,
    /// The search reached [`Model::MAX_SITUATIONS`].
    Undecided,
    /// These calls have no order.
    Wrong(Vec<usize>),
}

/// What [`search`] found.
pub enum Outcome<M> {
    /// The history is linearizable.
    Ordered,
    /// The search reached [`Model::MAX_SITUATIONS`].
    GaveUp,
    /// There is no order. The longest legal prefix of one ends in `state`, which fits none of the `calls` in
    /// progress.
    Stuck { state: M, calls: Vec<usize> },
}

/// Searches, and reduces a wrong history to the few calls that prove it wrong. That repeats the search once
/// for each event, so use [`search`] for a long history.
pub fn judge<M: Model>(mut events: Vec<Event<M::Step>>) -> Verdict {
    events.sort_by_key(|event| event.time.start);
    match search::<M>(&events) {
        Outcome::Ordered => Verdict::Explained,
        Outcome::GaveUp => Verdict::Undecided,
        Outcome::Stuck { .. } => Verdict::Wrong(shrink::<M>(events).iter().map(|event| event.call).collect()),
    }
}

/// Leaves out every look that the contradiction does not need, and whatever began after the rest had ended.
fn shrink<M: Model>(mut events: Vec<Event<M::Step>>) -> Vec<Event<M::Step>> {
    for index in (0..events.len()).rev() {
        if M::only_looks(&events[index].step) {
            let look = events.remove(index);
            if !is_wrong::<M>(&events) {
                events.insert(index, look);
            }
        }
    }
    let looks = events.iter().filter(|event| M::only_looks(&event.step));
    let last = looks.map(|look| look.time.end).max().unwrap_or(Duration::MAX);
    let early = Vec::from_iter(events.iter().filter(|event| event.time.start <= last).cloned());
    if is_wrong::<M>(&early) { early } else { events }
}

fn is_wrong<M: Model>(events: &[Event<M::Step>]) -> bool {
    matches!(search::<M>(events), Outcome::Stuck { .. })
}

/// Searches for an order, starting from the model's default state. The events must be sorted by their starts.
pub fn search<M: Model>(events: &[Event<M::Step>]) -> Outcome<M> {
    assert!(events.is_sorted_by_key(|event| event.time.start));
    let mut furthest = Situation::new(events, 0, Vec::new(), M::default());
    let (mut seen, mut open) = (HashSet::new(), vec![furthest.clone()]);
    while let Some(situation) = open.pop() {
        if situation.due.is_empty() {
            return Outcome::Ordered;
        }
        open.extend(situation.successors(events).into_iter().filter(|next| seen.insert(next.clone())));
        if seen.len() > M::MAX_SITUATIONS {
            return Outcome::GaveUp;
        }
        furthest = std::cmp::max_by_key(furthest, situation, |it| it.begun - it.due.len());
    }
    let calls = furthest.due.iter().map(|&index| events[index].call).collect();
    Outcome::Stuck { state: furthest.state, calls }
}

/// A point in the search. The order so far holds the first `begun` events, except for those that are `due`.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Situation<M> {
    begun: usize,
    /// The events that may come next: no event outside the order ended before they began.
    due: Vec<usize>,
    state: M,
}

impl<M: Model> Situation<M> {
    /// Adds to `due` the later events that may now come next.
    fn new(events: &[Event<M::Step>], mut begun: usize, mut due: Vec<usize>, state: M) -> Self {
        let mut deadline = due.iter().map(|&index| events[index].time.end).min().unwrap_or(Duration::MAX);
        while let Some(event) = events.get(begun).filter(|event| event.time.start <= deadline) {
            deadline = deadline.min(event.time.end);
            due.push(begun);
            begun += 1;
        }
        Self { begun, due, state }
    }

    fn successors(&self, events: &[Event<M::Step>]) -> Vec<Self> {
        let without = |index: usize, state: M| {
            let rest = self.due.iter().copied().filter(|&other| other != index).collect();
            Self::new(events, self.begun, rest, state)
        };
        let after = |index: usize| {
            let mut state = self.state.clone();
            let due = self.due.iter().filter(|&&other| other != index).map(|&other| &events[other]);
            let fits = state.apply(&events[index].step)
                && state.look_ahead(&self.state, due.chain(&events[self.begun..]));
            fits.then(|| without(index, state))
        };
        let due = self.due.iter().copied();
        // A step that changes nothing and fits now can never be better placed later.
        if let Some(next) = due.clone().filter(|&index| M::only_looks(&events[index].step)).find_map(after) {
            return vec![next];
        }
        let optional = due.clone().filter(|&index| events[index].is_optional);
        optional.map(|index| without(index, self.state.clone())).chain(due.rev().filter_map(after)).collect()
    }
}
