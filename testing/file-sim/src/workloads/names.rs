//! Programs write small files, and publish them under a few names that others look up, move and remove.
//!
//! The names are linearizable, and a file that has been closed or renamed has all its bytes and its time, on every host.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use catena_client::{AttributeChanges, Client, InodeId, NewTime, OpenOptions, RenameMode};
use catena_harness::linearizability::{Event, Model};

use super::{Check, Place, check_linearizable, start_programs};
use crate::calls::{Call, Kind, Program};
use crate::descriptor::Descriptor;
use crate::dice::{below, mixture, one_in, pick};

const NAMES: [&str; 3] = ["a", "b", "c"];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Directory([Option<InodeId>; NAMES.len()]);

/// A name is its position in [`NAMES`].
#[derive(Clone, Copy, Debug)]
enum Step {
    Publish(usize, InodeId, RenameMode),
    Move(usize, usize),
    Remove(usize),
    Leads(usize, Option<InodeId>),
    Exists(usize),
}

impl Model for Directory {
    type Step = Step;

    fn apply(&mut self, step: &Step) -> bool {
        match *step {
            Step::Publish(name, file, mode) => {
                self.0[name].replace(file).is_none() || mode == RenameMode::Replace
            }
            Step::Move(from, to) => self.0[from].take().map(|file| self.0[to] = Some(file)).is_some(),
            Step::Remove(name) => self.0[name].take().is_some(),
            Step::Leads(name, file) => self.0[name] == file,
            Step::Exists(name) => self.0[name].is_some(),
        }
    }

    fn only_looks(step: &Step) -> bool {
        matches!(step, Step::Leads(..) | Step::Exists(_))
    }
}

type Action = fn(&History, Program);

struct History {
    directory: InodeId,
    actions: Vec<Action>,
    files: Cell<u32>,
    /// The files that have been closed and keep their first names, by those.
    closed: RefCell<BTreeMap<u32, InodeId>>,
    events: RefCell<Vec<Event<Step>>>,
}

pub fn start(Place { directory, .. }: Place) -> Check {
    let look_up: Action = |history, program| history.look_up(program, below(NAMES.len()));
    let others =
        mixture(&[History::publish, History::rename, History::remove, History::read_latest, look_up]);
    let (files, closed, events) = Default::default();
    let actions = [&[History::publish, look_up, look_up], &others[..]].concat();
    let history = Rc::new(History { directory, actions, files, closed, events });
    start_programs(&history, |history, program, _| {
        while program.goes_on() {
            pick(&history.actions)(history, program);
        }
    });
    Box::new(move |inspector| {
        (0..NAMES.len()).for_each(|name| history.look_up(inspector, name));
        history
            .closed
            .take()
            .into_iter()
            .for_each(|(number, file)| history.read_closed(inspector, number, file));
        check_linearizable::<Directory>(history.events.take());
    })
}

fn contents_of(file: InodeId) -> Vec<u8> {
    format!("this is {file}").into()
}

/// Some files get a time before they are closed, as from `tar`.
fn time_of(file: InodeId) -> Option<SystemTime> {
    file.0.is_multiple_of(3).then_some(SystemTime::UNIX_EPOCH + Duration::from_nanos(1))
}

fn check_contents(program: Program, inode: InodeId) {
    // It may have been removed since.
    let Some(file) = Descriptor::open(program, inode, OpenOptions::default()) else { return };
    if one_in(4) {
        program.goes_on();
    }
    if one_in(8) {
        file.set("chgrp", AttributeChanges { gid: Some(below(2) as u32), ..Default::default() });
    }
    if let Some(time) = time_of(inode)
        && let Ok((_, found)) = file.stat().result
    {
        ensure!(found == time, "{inode} was given a time, and host {} finds {found:?}", program.host);
    }
    if let Ok(bytes) = file.read(0, 100).result {
        ensure!(
            bytes == contents_of(inode),
            "{inode} was complete, and host {} reads {bytes:?}",
            program.host
        );
    }
    file.close();
}

impl History {
    /// Records a call that did `step`, or was refused because of what `refusal` says.
    fn record<T>(&self, Call { time, result }: Call<T>, step: Step, refusal: Step) {
        let step = match result {
            Err(libc::EINTR) => return,
            Err(libc::ENOENT | libc::EEXIST) => refusal,
            _ => step,
        };
        self.events.borrow_mut().push(Event {
            call: 0,
            step,
            time,
            is_optional: result.err() == Some(libc::EIO),
        });
    }

    fn publish(&self, program: Program) {
        let number = self.files.replace(self.files.get() + 1);
        let Some(file) = Descriptor::create(program, self.directory, &number.to_string()) else { return };
        let (inode, name) = (file.inode, below(NAMES.len()));
        let rename = || {
            let mode = pick(&[RenameMode::Replace, RenameMode::NoReplace]);
            let call = self.call_rename(program, &number.to_string(), NAMES[name], mode, libc::EEXIST);
            self.record(call, Step::Publish(name, inode, mode), Step::Exists(name));
        };
        let set_time = |time| {
            let changes = AttributeChanges { modified: Some(NewTime::At(time)), ..Default::default() };
            file.set("futimens", changes).result.is_ok()
        };
        let is_written =
            file.write(0, &contents_of(inode)).result.is_ok() && time_of(inode).is_none_or(set_time);
        if one_in(2) {
            program.goes_on();
        }
        match below(3) {
            _ if !is_written => _ = file.close(),
            0 => {
                rename();
                file.close();
            }
            // A careless program ignores the result of `close`, and then the rename must fail.
            1 => {
                file.close();
                rename();
            }
            _ => {
                if file.flush() {
                    self.closed.borrow_mut().insert(number, inode);
                }
                file.release();
            }
        }
    }

    fn call_rename(
        &self,
        program: Program,
        from: &str,
        to: &str,
        mode: RenameMode,
        refusal: i32,
    ) -> Call<()> {
        program.call(format!("rename {from} to {to}"), (Kind::Sync, &[refusal]), |client| {
            client.rename(self.directory, from.as_bytes(), self.directory, to.as_bytes(), mode)
        })
    }

    fn rename(&self, program: Program) {
        let from = below(NAMES.len());
        let to = (from + 1) % NAMES.len();
        let call = self.call_rename(program, NAMES[from], NAMES[to], RenameMode::Replace, libc::ENOENT);
        self.record(call, Step::Move(from, to), Step::Leads(from, None));
    }

    fn remove(&self, program: Program) {
        let name = below(NAMES.len());
        let unlink = |client: &Client| client.unlink(self.directory, NAMES[name].as_bytes());
        let call = program.call(format!("unlink {}", NAMES[name]), (Kind::Plain, &[libc::ENOENT]), unlink);
        self.record(call, Step::Remove(name), Step::Leads(name, None));
    }

    fn find(&self, program: Program, name: &str) -> Call<InodeId> {
        let look_up = |client: &Client| client.lookup(self.directory, name.as_bytes()).map(|it| it.inode);
        let call = program.call(format!("look up {name}"), (Kind::Plain, &[libc::ENOENT]), look_up);
        if let Ok(file) = call.result {
            check_contents(program, file);
        }
        call
    }

    fn look_up(&self, program: Program, name: usize) {
        let call = self.find(program, NAMES[name]);
        if let Ok(_) | Err(libc::ENOENT) = call.result {
            let step = Step::Leads(name, call.result.ok());
            self.record(call, step, step);
        }
    }

    fn read_latest(&self, program: Program) {
        let latest = self.closed.borrow().last_key_value().map(|(&number, &file)| (number, file));
        latest.into_iter().for_each(|(number, file)| self.read_closed(program, number, file));
    }

    fn read_closed(&self, program: Program, number: u32, file: InodeId) {
        let found = self.find(program, &number.to_string()).result;
        let is_right = found == Ok(file) || found.is_err_and(|error| error != libc::ENOENT);
        ensure!(is_right, "host {} finds {found:?} in place of {file}", program.host);
    }
}
