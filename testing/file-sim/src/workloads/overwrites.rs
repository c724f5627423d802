//! All hosts read, map, write, truncate, punch and snapshot one tiny file, which may straddle two chunks.

use std::cell::RefCell;
use std::rc::Rc;

use catena_client::{AttributeChanges, OpenOptions};
use catena_types::CHUNK_BYTES;

use super::cells::{Cells, Step};
use super::snapshots::Snapshots;
use super::{Check, Place, start_programs};
use crate::calls::{Call, Kind, Program};
use crate::descriptor::{Descriptor, Life};
use crate::dice::{below, mixture, one_in, pick};
use crate::hosts;
use crate::ordered::may_have_lost_both_copies;

const CELLS: usize = 8;
const CELL_BYTES: usize = 4;

#[derive(Clone, Copy)]
enum Action {
    Read,
    /// Reads through a mapping.
    Load,
    Stat,
    Group,
    SetGroup,
    Sync,
    Snapshot,

    Write,
    /// Writes at the end.
    Extend,
    Truncate,
    /// Cuts off the last cell, and writes it anew.
    Regrow,
    Punch,
}

struct History {
    place: Place,
    changes: Vec<Action>,
    cells: Cells,
    snapshots: Snapshots,
    writers: RefCell<Vec<Rc<Life>>>,
}

pub fn start(place: Place) -> Check {
    use Action::*;
    let start = if one_in(6) { u64::from(CHUNK_BYTES) - (CELLS / 2 * CELL_BYTES) as u64 } else { 0 };
    // A file that is never overwritten is treated differently after a rollback or a restore.
    let changes = if one_in(5) {
        vec![Extend, Extend, Extend, pick(&[Truncate, Regrow])]
    } else {
        [vec![Write, Write], mixture(&[Write, Extend, Truncate, Punch])].concat()
    };
    let history = Rc::new(History {
        place,
        changes,
        cells: Cells::new(start, CELL_BYTES),
        snapshots: Snapshots::new(place, start, CELLS * CELL_BYTES),
        writers: RefCell::default(),
    });
    start_programs(&history, History::run);
    Box::new(move |inspector| history.check(inspector))
}

/// The same, while chains keep losing their copies.
pub fn start_on_short_chains(place: Place) -> Check {
    crate::world::world().ambush.shortens_chains.set(true);
    start(place)
}

impl History {
    fn run(&self, program: Program, number: usize) {
        use Action::*;
        let (writes_one_in, closes_one_in) = (if number == 0 { 1 } else { below(4) }, pick(&[3, 10, 50]));
        let looks = mixture(&[Read, Read, Load, Stat, Stat, Group, SetGroup, Sync, Snapshot]);
        let looks_one_in = pick(&[2, 3, 8]);
        while program.goes_on() {
            let options =
                OpenOptions { write: one_in(writes_one_in), sync: one_in(8), ..OpenOptions::default() };
            let Some(file) = Descriptor::open(program, self.place.file, options) else { continue };
            self.writers.borrow_mut().extend(options.write.then(|| file.life.clone()));
            while !file.has_failed() && !one_in(closes_one_in) && program.goes_on() {
                self.act(
                    &file,
                    pick(if options.write && !one_in(looks_one_in) { &self.changes } else { &looks }),
                );
            }
            file.close();
        }
    }

    fn act(&self, file: &Descriptor, action: Action) {
        let (cells, first) = (&self.cells, below(CELLS));
        let range = first..CELLS.min(first + 1 + below(3));
        match action {
            Action::Read => cells.read(file, if one_in(2) { range } else { 0..CELLS }),
            Action::Load => cells.record_read(file, 0..CELLS, file.load(cells.offset(0), CELLS * CELL_BYTES)),
            Action::Stat => _ = cells.stat(file),
            Action::Write => cells.write(file, range),
            Action::Sync => _ = file.fsync(),
            Action::Group => {
                let call =
                    file.call("group", (Kind::Plain, &[]), |client, _| Ok(client.ownership(file.inode)?.gid));
                call.result.iter().for_each(|&group| cells.record(file, &call, Step::Group(group)));
            }
            Action::SetGroup => {
                let group = cells.next_number().into();
                cells.record(
                    file,
                    &file.set(
                        &format!("set group {group}"),
                        AttributeChanges { gid: Some(group), ..Default::default() },
                    ),
                    Step::SetGroup(group),
                );
            }
            Action::Truncate => _ = cells.truncate(file, first),
            Action::Extend => {
                if let Some(end) = cells.stat(file).filter(|&end| end < CELLS) {
                    cells.write(file, end..end + 1);
                }
            }
            Action::Regrow => {
                if let Some(end) = cells.stat(file).filter(|&end| end > 1)
                    && cells.truncate(file, end - 1)
                {
                    cells.write(file, end - 1..end);
                }
            }
            Action::Punch => {
                let (offset, length) = (cells.offset(first), (range.len() * CELL_BYTES) as u64);
                let call = file.change(&format!("punch {offset}+{length}"), |client, handle| {
                    client.fallocate(
                        handle,
                        offset,
                        length,
                        libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE,
                    )
                });
                cells.parts(range).into_iter().for_each(|part| cells.record(file, &call, Step::Punch(part)));
            }
            Action::Snapshot => {
                if let Some((time, bytes)) = self.snapshots.take(file.program) {
                    cells.record(
                        file,
                        &Call { time, result: Ok(()) },
                        Step::Read(0..CELLS, cells.decode(&bytes)),
                    );
                }
            }
        }
    }

    fn check(&self, inspector: Program) {
        let file = Descriptor::open(inspector, self.place.file, OpenOptions::default()).unwrap();
        self.cells.stat(&file);
        self.cells.read(&file, 0..CELLS);
        file.close();
        self.snapshots.check(inspector);
        // No host buffers a write while a healthy one has the file open for writing.
        self.cells.check(|host, write| {
            self.writers.borrow().iter().any(|other| {
                let is_open = other.opened < write.start && write.end < other.closing.get();
                is_open && other.host != host && !hosts::with(other.host, |it| it.is_troubled)
            }) && !may_have_lost_both_copies(host, self.place.file, write)
        });
    }
}
