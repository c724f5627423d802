//! Decides whether one chunk's history is linearizable, from what its clients saw and nothing else.
//!
//! The model is a plain array of cells. [`search`] looks for an order of the calls in which it gives the same answers.

use std::ops::Range;
use std::time::Duration;

use catena_harness::linearizability::{Event, Model, Outcome, search};

/// Names the write that filled a cell. Zero is a gap.
pub type Tag = u64;

/// A chunk, as a row of equal cells. None if it does not exist.
pub type Contents = Option<Vec<Tag>>;

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Cuts the chunk to `keep` cells, then fills `cells`. It creates the chunk if need be.
    Write {
        keep: usize,
        cells: Range<usize>,
        tag: Tag,
    },
    Delete,
    Read {
        cells: Range<usize>,
        saw: Contents,
    },
}

#[derive(Clone, Debug)]
pub struct Call {
    pub action: Action,
    pub began: Duration,
    pub ended: Duration,
}

impl Action {
    /// The chunk afterwards, or none if the client's answer is impossible.
    fn apply(&self, before: &Contents) -> Option<Contents> {
        match self {
            Self::Write { keep, cells, tag } => {
                let mut row = before.clone().unwrap_or_default();
                row.truncate(*keep);
                row.resize(row.len().max(cells.end), 0);
                row[cells.clone()].fill(*tag);
                Some(Some(row))
            }
            Self::Delete => Some(None),
            Self::Read { cells, saw } => {
                let there =
                    before.as_ref().map(|row| &row[cells.start.min(row.len())..cells.end.min(row.len())]);
                (there == saw.as_deref()).then(|| before.clone())
            }
        }
    }
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Chunk(Contents);

impl Model for Chunk {
    type Step = Action;

    /// Every history must be decided.
    const MAX_SITUATIONS: usize = usize::MAX;

    fn apply(&mut self, action: &Action) -> bool {
        action.apply(&self.0).map(|contents| self.0 = contents).is_some()
    }

    fn only_looks(action: &Action) -> bool {
        matches!(action, Action::Read { .. })
    }
}

/// Takes each client's calls in order, on a chunk that starts absent. The error shows how far any order gets.
pub fn check(clients: &[Vec<Call>]) -> Result<(), String> {
    let (mut calls, mut events) = (Vec::new(), Vec::new());
    for (client, log) in clients.iter().enumerate() {
        // A client's calls keep their order even if the clock did not advance between them.
        let mut earliest = Duration::ZERO;
        for call in log {
            let time = call.began.max(earliest)..call.ended.max(earliest);
            earliest = time.end + Duration::from_nanos(1);
            events.push(Event { call: calls.len(), step: call.action.clone(), time, is_optional: false });
            calls.push((client, call));
        }
    }
    events.sort_by_key(|event| event.time.start);
    match search::<Chunk>(&events) {
        Outcome::Ordered => Ok(()),
        Outcome::GaveUp => unreachable!("this search has no limit"),
        Outcome::Stuck { state: Chunk(contents), calls: next } => {
            let next = next.into_iter().map(|index| calls[index]);
            let next: String = next.map(|(client, call)| format!("\n  client {client}: {call:?}")).collect();
            Err(format!("not linearizable: with the chunk at {contents:?}, nothing can come next of{next}"))
        }
    }
}

mod tests {
    use super::*;

    fn call(span: Range<u64>, action: Action) -> Call {
        Call { action, began: Duration::from_secs(span.start), ended: Duration::from_secs(span.end) }
    }

    fn write(span: Range<u64>, cells: Range<usize>, tag: Tag) -> Call {
        call(span, Action::Write { keep: 2, cells, tag })
    }

    fn read(span: Range<u64>, saw: &[Tag]) -> Call {
        call(span, Action::Read { cells: 0..2, saw: Some(saw.to_vec()) })
    }

    fn absent(span: Range<u64>) -> Call {
        call(span, Action::Read { cells: 0..2, saw: None })
    }

    #[test]
    fn overlapping_calls_may_take_effect_in_either_order() {
        for last in [[1, 1], [1, 2]] {
            let clients = [
                vec![write(0..5, 0..2, 1)],
                vec![write(1..4, 1..2, 2)],
                vec![absent(2..3), read(6..7, &last)],
            ];
            check(&clients).unwrap();
        }
        check(&[vec![write(0..1, 1..2, 1), read(2..3, &[0, 1])]]).unwrap();
    }

    #[test]
    fn every_kind_of_wrong_answer_is_rejected() {
        let twice = || vec![write(0..1, 0..2, 1), write(2..9, 0..2, 2)];
        let cut = call(2..3, Action::Write { keep: 1, cells: 0..0, tag: 0 });
        let histories = [
            ("stale", vec![twice(), vec![read(10..11, &[1, 1])]]),
            ("torn", vec![twice(), vec![read(3..4, &[2, 1])]]),
            ("from the future", vec![twice(), vec![read(0..1, &[2, 2])]]),
            ("never written", vec![twice(), vec![read(3..4, &[7, 7])]]),
            ("new, then old", vec![twice(), vec![read(3..4, &[2, 2])], vec![read(5..6, &[1, 1])]]),
            ("lost", vec![twice(), vec![absent(10..11)]]),
            ("short", vec![twice(), vec![read(10..11, &[2])]]),
            ("half lost", vec![vec![write(0..2, 0..1, 1)], vec![write(0..2, 1..2, 2), read(3..4, &[0, 2])]]),
            ("undeleted", vec![vec![write(0..1, 0..2, 1), call(2..3, Action::Delete), read(4..5, &[1, 1])]]),
            ("untruncated", vec![vec![write(0..1, 0..2, 1), cut, read(4..5, &[1, 1])]]),
            (
                "applied twice",
                vec![
                    vec![write(0..9, 0..2, 1)],
                    vec![read(1..2, &[1, 1]), write(3..4, 0..2, 2), read(10..11, &[1, 1])],
                ],
            ),
        ];
        for (name, clients) in histories {
            assert!(check(&clients).is_err(), "{name}");
        }
    }
}
