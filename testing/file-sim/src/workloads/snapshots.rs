//! Snapshots of a workload's file. The workload judges what a snapshot holds, and this checks that it never changes.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::Duration;

use catena_client::{Client, OpenOptions, Requester, SNAPSHOTS_DIRECTORY};

use super::{FILE_NAME, Place};
use crate::calls::{Kind, Program};
use crate::descriptor::Descriptor;

const MAX_KEPT: usize = 2;
const MAX_TAKEN: u32 = 8;

pub struct Snapshots {
    place: Place,
    /// The part of the file that is read.
    offset: u64,
    length: usize,
    taken: Cell<u32>,
    /// Each one's name and bytes, oldest first.
    kept: RefCell<Vec<(String, Vec<u8>)>>,
}

impl Snapshots {
    pub fn new(place: Place, offset: u64, length: usize) -> Self {
        Self { place, offset, length, taken: Cell::new(0), kept: RefCell::default() }
    }

    /// Returns when the snapshot was taken, and what it holds. It may delete an older one.
    pub fn take(&self, program: Program) -> Option<(Range<Duration>, Vec<u8>)> {
        let number = Some(self.taken.replace(self.taken.get() + 1)).filter(|&number| number < MAX_TAKEN)?;
        let (name, directory) = (number.to_string(), self.place.directory);
        let create = |client: &Client| client.create_snapshot(Requester::ROOT, directory, name.as_bytes());
        let call = program.call(format!("take snapshot {name}"), (Kind::Plain, &[libc::ETIMEDOUT]), create);
        call.result.ok()?;
        let bytes = self.read(program, &name)?;
        self.kept.borrow_mut().push((name, bytes.clone()));
        if self.kept.borrow().len() > MAX_KEPT {
            let (name, bytes) = self.kept.borrow_mut().remove(0);
            self.check_one(program, &name, &bytes);
            let delete =
                |client: &Client| client.delete_snapshot(Requester::ROOT, directory, name.as_bytes());
            program.call(format!("delete snapshot {name}"), (Kind::Plain, &[]), delete);
        }
        Some((call.time, bytes))
    }

    fn read(&self, program: Program, name: &str) -> Option<Vec<u8>> {
        let path = [SNAPSHOTS_DIRECTORY, name.as_bytes(), FILE_NAME.as_bytes()];
        let find = |client: &Client| {
            path.iter().try_fold(self.place.directory, |parent, name| Ok(client.lookup(parent, name)?.inode))
        };
        let view = program.call(format!("find snapshot {name}"), (Kind::Plain, &[]), find).result.ok()?;
        let file = Descriptor::open(program, view, OpenOptions::default())?;
        let bytes = file.read(self.offset, self.length).result.ok();
        file.close();
        bytes
    }

    fn check_one(&self, program: Program, name: &str, bytes: &[u8]) {
        ensure!(self.read(program, name).is_none_or(|now| now == bytes), "snapshot {name} has changed");
    }

    pub fn check(&self, inspector: Program) {
        self.kept.take().iter().for_each(|(name, bytes)| self.check_one(inspector, name, bytes));
    }
}
