//! Hosts read a file to its end, and keep their kernels' sizes large enough, while it is appended to and now and then
//! overwritten.

use std::cell::Cell;
use std::rc::Rc;

use catena_client::OpenOptions;

use super::cells::{Cells, MAX_CELLS};
use super::{Check, Place, start_programs};
use crate::calls::{Kind, Program};
use crate::descriptor::Descriptor;
use crate::dice::{below, mixture, one_in, pick};
use crate::models::kernel::KernelFile;
use crate::world::{Scenario, world};

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Action {
    Read,
    Stat,
    // The rest need a descriptor that can write.
    Append,
    /// Appends, and then overwrites an earlier cell.
    Amend,
}

struct History {
    place: Place,
    actions: Vec<Action>,
    cells: Cells,
    /// Until so many appends have begun, nothing is overwritten.
    plain_appends: usize,
    begun_appends: Cell<usize>,
    returned_appends: Cell<usize>,
    /// The largest size that a program on any host has been shown.
    shown: Cell<u64>,
}

pub fn start(place: Place) -> Check {
    use Action::*;
    if one_in(2) {
        // So that an append and an overwrite often fit into one slow read.
        world().scenario.update(|it| Scenario { write_us: 200, commit_us: 200, slowness: 30, ..it });
        trace!("{:?}", world().scenario.get());
    }
    let history = Rc::new(History {
        place,
        actions: [vec![Read, Read, Append], mixture(&[Read, Stat, Stat, Amend, Amend])].concat(),
        cells: Cells::new(0, 4),
        plain_appends: below(MAX_CELLS / 2),
        begun_appends: Cell::new(0),
        returned_appends: Cell::new(0),
        shown: Cell::new(0),
    });
    start_programs(&history, History::run);
    Box::new(move |inspector| {
        let file = Descriptor::open(inspector, place.file, OpenOptions::default()).unwrap();
        history.cells.read(&file, 0..MAX_CELLS);
        file.close();
        // A lost append moves the later ones, which the log's own workload checks.
        if !is_any_host_troubled() {
            history.cells.check(|_, _| true);
        }
    })
}

fn is_any_host_troubled() -> bool {
    world().hosts.borrow().iter().any(|host| host.is_troubled)
}

impl History {
    fn run(&self, program: Program, number: usize) {
        let kernel = KernelFile { host: program.host, inode: self.place.file };
        let (write, closes_one_in) = (number == 0 || one_in(3), pick(&[5, 50]));
        while program.goes_on() {
            let options = OpenOptions { write, ..OpenOptions::default() };
            let Some(file) = Descriptor::open(program, self.place.file, options) else { continue };
            file.call("follow", (Kind::Plain, &[]), |client, handle| kernel.open(client, handle));
            while !file.has_failed() && !one_in(closes_one_in) && program.goes_on() {
                let (size, least) =
                    (kernel.size(), self.cells.offset(self.returned_appends.get()).max(self.shown.get()));
                ensure!(
                    size >= least || is_any_host_troubled(),
                    "the kernel of host {} ends reads at {size}, although the file is known to reach {least}",
                    program.host
                );
                let action = pick(&self.actions);
                self.act(&file, kernel, if write || action < Action::Append { action } else { Action::Read });
            }
            file.close();
        }
    }

    fn act(&self, file: &Descriptor, kernel: KernelFile, action: Action) {
        let (begun, returned) = (self.begun_appends.get(), self.returned_appends.get());
        match action {
            Action::Stat => {
                let size = file.call("stat", (Kind::Plain, &[]), |client, _| kernel.stat(client)).result;
                self.shown.update(|shown| shown.max(size.unwrap_or(0)));
            }
            Action::Append | Action::Amend if begun < MAX_CELLS - 1 && !is_any_host_troubled() => {
                self.begun_appends.set(begun + 1);
                if let Some(end) = self.cells.append(file) {
                    self.returned_appends.update(|count| count + 1);
                    kernel.raise(end);
                }
                if action == Action::Amend && returned > self.plain_appends && !file.has_failed() {
                    self.cells.write(file, 0..1);
                }
            }
            _ => self.cells.read(file, 0..MAX_CELLS),
        }
    }
}
