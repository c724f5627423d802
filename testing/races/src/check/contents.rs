//! One file's bytes and size. A call is one step for each chunk that it touches, but an append is always one.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use crate::history::{Answer, Call, Cell, Geometry, Request, UNSEEN};
use catena_harness::linearizability::{self, Event, Model, Outcome, Verdict, search};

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
    /// Changes that were later lost may have made the file seem longer.
    SizeAtMost(usize),
    /// A mapping does not tell a hole from the end of the file.
    Peek(usize, Cell),
    /// If the read was cut `short`, the file has nothing after these cells.
    See {
        at: usize,
        cells: Vec<Cell>,
        short: bool,
    },
}

impl Step {
    /// The size that it saw, if any.
    pub fn end_of_file(&self) -> Option<usize> {
        match self {
            Step::Size(size) => Some(*size),
            Step::See { at, cells, short: true } => Some(at + cells.len()),
            Step::Append { at, .. } => *at,
            _ => None,
        }
    }

    /// The cells that it saw, other than holes, with their positions.
    pub fn written_cells(&self) -> impl Iterator<Item = (usize, Cell)> {
        self.cells().filter(|&(_, cell)| cell != 0)
    }

    /// All the cells that it saw, with their positions.
    pub fn cells(&self) -> impl Iterator<Item = (usize, Cell)> {
        let (at, cells) = match self {
            Step::See { at, cells, .. } => (*at, &cells[..]),
            Step::Peek(at, cell) => (*at, std::slice::from_ref(cell)),
            _ => (0, &[][..]),
        };
        (at..).zip(cells.iter().copied())
    }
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
            Step::SizeAtMost(seen) => return size <= seen,
            Step::Peek(at, cell) => return file.get(at).copied().unwrap_or(0) == cell,
            Step::See { at, cells, short: true } => return file[at.min(size)..] == cells,
            Step::See { at, cells, short: false } => return file[at.min(size)..].starts_with(&cells),
        }
        true
    }

    fn only_looks(step: &Step) -> bool {
        matches!(step, Step::Size(_) | Step::SizeAtMost(_) | Step::Peek(..) | Step::See { .. })
    }

    /// No cell is written twice, or moves. So one that is yet to be seen must be where it will be seen, and stay there.
    fn look_ahead<'a>(&mut self, before: &Self, remaining: impl Iterator<Item = &'a Event<Step>>) -> bool {
        let mut places = HashMap::new();
        for event in remaining {
            for (at, cell) in event.step.written_cells() {
                assert!(!event.is_optional, "a call that saw cells has taken effect");
                if before.0.get(at) == Some(&cell) && self.0.get(at) != Some(&cell) {
                    return false;
                }
                places.insert(cell, at);
            }
        }
        for (cell, at) in self.0.iter_mut().zip(0..).filter(|(cell, _)| **cell != 0) {
            match places.get(cell) {
                None => *cell = UNSEEN,
                Some(&place) if place != at => return false,
                Some(_) => {}
            }
        }
        true
    }
}

/// Most orders differ only in which parts of the changes in doubt have survived. So this first looks for one in which only
/// the cells that were seen have, then for one without the other overwritten cells that lie inside the file, and then for any.
pub fn judge(mut events: Vec<Event<Step>>) -> Verdict {
    events.sort_by_key(|event| event.time.start);
    let seen: HashSet<_> =
        events.iter().flat_map(|event| event.step.written_cells()).map(|it| it.1).collect();
    let ends: HashSet<_> = events.iter().filter_map(|event| event.step.end_of_file()).collect();
    let was_seen = |step: &Step| match step {
        Step::Put { cells, .. } | Step::Append { cells, .. } => {
            cells.clone().any(|cell| seen.contains(&cell))
        }
        _ => false,
    };
    events.iter_mut().for_each(|event| event.is_optional &= !was_seen(&event.step));
    let is_ordered_with = |may_survive: &dyn Fn(&Step) -> bool| {
        let kept = events.iter().filter(|event| !event.is_optional || may_survive(&event.step));
        let kept = Vec::from_iter(kept.cloned());
        kept.len() < events.len() && matches!(search::<Contents>(&kept), Outcome::Ordered)
    };
    let may_matter = |step: &Step| !matches!(step, Step::Put { at, .. } if !ends.contains(&(at + 1)));
    if is_ordered_with(&|_| false) || is_ordered_with(&may_matter) {
        return Verdict::Explained;
    }
    linearizability::judge::<Contents>(events)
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
