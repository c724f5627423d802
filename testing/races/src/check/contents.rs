//! One file's bytes and size. A call is one step for each chunk that it touches, but an append is always one.

use std::collections::HashMap;
use std::ops::Range;

use crate::history::{Answer, Call, Cell, Geometry, Request};
use catena_harness::linearizability::{Event, Model};

#[derive(Clone, Default, PartialEq, Eq, Hash)]
/// The sequential model of a file's contents.
pub struct Contents(Vec<Cell>);

#[derive(Clone)]
/// An atomic change to a file's contents, or an observation of them.
pub enum Step {
    Put {
        at: usize,
        cells: Range<Cell>,
    },
    Append {
        at: Option<usize>,
        cells: Range<Cell>,
    },
    Resize(usize),
    Grow(usize),
    Zero(Range<usize>),
    Size(usize),
    /// A mapping does not tell a hole from the end of the file.
    Peek(usize, Cell),
    /// If the read was cut `short`, the file has nothing after these cells.
    See {
        at: usize,
        cells: Vec<Cell>,
        short: bool,
    },
}

impl Model for Contents {
    type Step = Step;

    fn apply(&mut self, step: &Step) -> bool {
        let (size, file) = (self.0.len(), &mut self.0);
        match step.clone() {
            Step::Put { at, cells } => {
                file.resize(size.max(at + cells.len()), 0);
                file[at..].iter_mut().zip(cells).for_each(|(place, cell)| *place = cell);
            }
            Step::Append { at, cells } if at.is_none_or(|at| at == size) => file.extend(cells),
            Step::Append { .. } => return false,
            Step::Resize(new) => file.resize(new, 0),
            Step::Grow(new) => file.resize(new.max(size), 0),
            Step::Zero(range) => file[range.start.min(size)..range.end.min(size)].fill(0),
            Step::Size(seen) => return seen == size,
            Step::Peek(at, cell) => return file.get(at).copied().unwrap_or(0) == cell,
            Step::See { at, cells, short: true } => return file[at.min(size)..] == cells,
            Step::See { at, cells, short: false } => return file[at.min(size)..].starts_with(&cells),
        }
        true
    }

    fn only_looks(step: &Step) -> bool {
        matches!(step, Step::Size(_) | Step::Peek(..) | Step::See { .. })
    }
}

/// Tells each append where it was seen. The search would find that out too, after trying every other place.
pub fn place_appends(events: &mut [Event<Step>]) {
    let mut places = HashMap::new();
    for event in events.iter() {
        if let Step::See { at, cells, .. } = &event.step {
            places.extend(cells.iter().copied().zip(*at..));
        }
    }
    for event in events {
        if let Step::Append { at: at @ None, cells } = &mut event.step {
            *at = cells.clone().zip(0..).find_map(|(cell, index)| places.get(&cell)?.checked_sub(index));
        }
    }
}

/// Of a call that `may_be_lost`, any cells may have survived.
pub fn steps(call: &Call, geometry: Geometry, may_be_lost: bool) -> Vec<Step> {
    let pieces = |range: Range<usize>| match may_be_lost {
        true => range.map(|position| position..position + 1).collect(),
        false => geometry.pieces(range),
    };
    match (&call.request, &call.answer) {
        (&Request::Write { at, ref cells }, _) => {
            let cell = |position| cells.start + (position - at) as Cell;
            let put = |piece: Range<usize>| Step::Put {
                at: piece.start,
                cells: cell(piece.start)..cell(piece.end),
            };
            pieces(at..at + cells.len()).into_iter().map(put).collect()
        }
        (Request::Append { cells, .. }, &Answer::At(at)) => {
            vec![Step::Append { at: Some(at), cells: cells.clone() }]
        }
        (Request::Append { cells, .. }, _) => vec![Step::Append { at: None, cells: cells.clone() }],
        (&Request::Truncate(size), _) => vec![Step::Resize(size)],
        (Request::Open(_, opening), Answer::Done) if opening.truncate => vec![Step::Resize(0)],
        (&Request::Allocate(size), _) => vec![Step::Grow(size)],
        (Request::Punch(range), _) => pieces(range.clone()).into_iter().map(Step::Zero).collect(),
        (_, &Answer::Status { size, .. }) => vec![Step::Size(size)],
        (&Request::Peek(at), Answer::Cells(cells)) => {
            cells.iter().map(|&cell| Step::Peek(at, cell)).collect()
        }
        (Request::Read(range), Answer::Cells(cells)) => {
            let end = range.start + cells.len();
            let see = |piece: Range<usize>| Step::See {
                at: piece.start,
                cells: cells[piece.start - range.start..piece.end.min(end) - range.start].to_vec(),
                short: end < piece.end,
            };
            geometry.pieces(range.clone()).into_iter().filter(|piece| piece.start <= end).map(see).collect()
        }
        _ => Vec::new(),
    }
}
