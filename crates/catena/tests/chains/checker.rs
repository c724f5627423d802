//! Decides whether one chunk's history is linearizable, from what its clients saw and nothing else.
//!
//! It searches for an order of the calls that respects real time, and in which a plain array gives the same
//! answers (Wing and Gong, 1993). A client's calls never overlap, so a point in the search is one position
//! for each client and the array's contents, and no point is explored twice (Lowe, 2017).

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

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

#[derive(Clone, PartialEq, Eq, Hash)]
struct Point {
    /// How many of each client's calls are in the order so far.
    placed: Vec<usize>,
    contents: Contents,
}

impl Point {
    fn next_calls<'a>(&self, clients: &'a [Vec<Call>]) -> Vec<(usize, &'a Call)> {
        let next = clients.iter().zip(&self.placed).enumerate();
        next.filter_map(|(client, (calls, placed))| Some((client, calls.get(*placed)?))).collect()
    }

    fn successors(&self, next: &[(usize, &Call)]) -> Vec<Self> {
        let first_end = next.iter().map(|(_, call)| call.ended).min().unwrap_or_default();
        let mut successors = Vec::new();
        for (client, call) in next.iter().filter(|(_, call)| call.began <= first_end) {
            let Some(contents) = call.action.apply(&self.contents) else { continue };
            let mut placed = self.placed.clone();
            placed[*client] += 1;
            // A read changes nothing, so if it fits here there is nothing to gain by putting it later.
            if matches!(call.action, Action::Read { .. }) {
                return vec![Self { placed, contents }];
            }
            successors.push(Self { placed, contents });
        }
        successors
    }
}

/// Takes each client's calls in order, on a chunk that starts absent. The error shows how far any order gets.
pub fn check(clients: &[Vec<Call>]) -> Result<(), String> {
    let mut furthest = Point { placed: vec![0; clients.len()], contents: None };
    let (mut open, mut seen) = (vec![furthest.clone()], HashSet::new());
    while let Some(point) = open.pop() {
        let next = point.next_calls(clients);
        if next.is_empty() {
            return Ok(());
        }
        open.extend(point.successors(&next).into_iter().filter(|successor| seen.insert(successor.clone())));
        furthest = std::cmp::max_by_key(furthest, point, |point| point.placed.iter().sum::<usize>());
    }
    let next = furthest.next_calls(clients).into_iter();
    let next: String = next.map(|(client, call)| format!("\n  client {client}: {call:?}")).collect();
    Err(format!(
        "not linearizable: with the chunk at {:?}, nothing can come next of{next}",
        furthest.contents
    ))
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
