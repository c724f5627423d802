//! A checkpoint: each program writes its own slice of one file in order, which takes range leases, while others look.

use std::cell::Cell;
use std::rc::Rc;

use catena_client::OpenOptions;

use super::cells::{Cells, MAX_CELLS};
use super::{Check, Place, start_programs};
use crate::calls::Program;
use crate::descriptor::Descriptor;
use crate::dice::{below, one_in, pick};

const CELL_BYTES: usize = 2 << 20;
const WRITERS: usize = 3;

struct History {
    place: Place,
    cells: Cells,
    slice_cells: usize,
    /// The file has been given its whole size in advance.
    is_sized: Cell<bool>,
}

pub fn start(place: Place) -> Check {
    let slice_cells = 5 + below(MAX_CELLS / WRITERS - 5);
    let history = Rc::new(History {
        place,
        cells: Cells::new(pick(&[0, CELL_BYTES as u64 / 2]), CELL_BYTES),
        slice_cells,
        is_sized: Cell::new(false),
    });
    start_programs(&history, History::run);
    Box::new(move |inspector| history.check(inspector))
}

impl History {
    fn run(&self, program: Program, number: usize) {
        let (cells, is_writer) = (&self.cells, number < WRITERS);
        let mut unwritten = (number * self.slice_cells..).take(if is_writer { self.slice_cells } else { 0 });
        let looks = pick(&[1, 4, 12]);
        while program.goes_on() {
            let options = OpenOptions { write: is_writer, ..OpenOptions::default() };
            let Some(file) = Descriptor::open(program, self.place.file, options) else { continue };
            if number == 0 && one_in(2) && cells.truncate(&file, MAX_CELLS) {
                self.is_sized.set(true);
            }
            while !file.has_failed() && program.goes_on() {
                match below(16) {
                    draw if draw >= looks
                        && let Some(cell) = unwritten.next() =>
                    {
                        cells.write(&file, cell..cell + 1)
                    }
                    0 => _ = file.fsync(),
                    draw if draw % 4 == 1 => _ = cells.stat(&file),
                    draw if draw % 2 == 0 && is_writer && self.is_sized.get() => {
                        cells.write_label(&file, below(WRITERS * self.slice_cells))
                    }
                    _ => self.probe(&file, below(WRITERS * self.slice_cells)),
                }
            }
            file.close();
        }
    }

    fn probe(&self, file: &Descriptor, cell: usize) {
        self.cells.read(file, cell..cell + 1);
    }

    fn check(&self, inspector: Program) {
        let file = Descriptor::open(inspector, self.place.file, OpenOptions::default()).unwrap();
        self.cells.stat(&file);
        (0..WRITERS * self.slice_cells).for_each(|cell| self.probe(&file, cell));
        file.close();
        self.cells.check(|_, _| false);
    }
}
