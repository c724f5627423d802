//! Programs look up, list, examine and read the files of a few nested directories, and now and then change something.
//!
//! Names, listings and link counts are linearizable together, as is each inode's mode, and each file's first byte. No
//! size is behind a write that has returned. A file that is open stays readable, whatever happens to its names.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use catena_client::{AttributeChanges, Client, InodeId, OpenOptions, RenameMode};
use catena_harness::linearizability::{Event, Model};
use catena_os::thread::sleep;

use super::{Check, Place, check_linearizable, start_programs};
use crate::calls::{self, Call, Kind, Program};
use crate::descriptor::{CREATOR, Descriptor};
use crate::dice::{below, millis, mixture, one_in, pick};
use crate::hosts;
use crate::models::kernel::KernelFile;
use crate::world::{scenario, world};

const DIRECTORIES: usize = 3;
const NAMES: usize = 6;
/// Each change has a value of its own, which must fit a byte.
const MAX_CHANGES: u8 = 60;
/// What a call may be told about a name or an inode that others are changing.
const REFUSALS: &[i32] = &[
    libc::ENOENT,
    libc::EEXIST,
    libc::ESTALE,
    libc::EISDIR,
    libc::ENOTDIR,
    libc::ENOTEMPTY,
    libc::EINVAL,
    libc::EPERM,
];

/// A directory and a name in it, by their numbers.
type Slot = (usize, usize);
type Listing = [Option<InodeId>; NAMES];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Names([Listing; DIRECTORIES]);

#[derive(Clone, Copy, Debug)]
enum Step {
    Link(Slot, InodeId),
    Move(Slot, Slot),
    Remove(Slot),
    Leads(Slot, Option<InodeId>),
    Lists(usize, Listing),
    HasLinks(InodeId, usize),
}

impl Model for Names {
    type Step = Step;

    fn apply(&mut self, step: &Step) -> bool {
        let names = &mut self.0;
        match *step {
            Step::Link(at, inode) => names[at.0][at.1].replace(inode).is_none(),
            // A rename between two links of one file does nothing.
            Step::Move(from, to) if names[from.0][from.1] == names[to.0][to.1] => names[to.0][to.1].is_some(),
            Step::Move(from, to) => {
                names[from.0][from.1].take().map(|it| names[to.0][to.1] = Some(it)).is_some()
            }
            Step::Remove(at) => names[at.0][at.1].take().is_some(),
            Step::Leads(at, inode) => names[at.0][at.1] == inode,
            Step::Lists(directory, listing) => names[directory] == listing,
            Step::HasLinks(inode, count) => {
                names.iter().flatten().filter(|&&it| it == Some(inode)).count() == count
            }
        }
    }

    fn only_looks(step: &Step) -> bool {
        matches!(step, Step::Leads(..) | Step::Lists(..) | Step::HasLinks(..))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Property {
    Mode,
    FirstByte,
}

/// One property of one inode.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Value(u8);

#[derive(Clone, Copy, Debug)]
enum Use {
    Set(u8),
    Is(u8),
}

impl Model for Value {
    type Step = Use;

    fn apply(&mut self, step: &Use) -> bool {
        match *step {
            Use::Set(value) => self.0 = value,
            Use::Is(value) => return self.0 == value,
        }
        true
    }

    fn only_looks(step: &Use) -> bool {
        matches!(step, Use::Is(_))
    }
}

type Action = fn(&History, Program, Slot);

#[derive(Default)]
struct History {
    directories: RefCell<Vec<InodeId>>,
    is_ready: Cell<bool>,
    looks: Vec<Action>,
    changes: Vec<Action>,
    changes_one_in: usize,
    change_count: Cell<u8>,
    file_count: Cell<usize>,
    steps: RefCell<Vec<Event<Step>>>,
    uses: RefCell<BTreeMap<(InodeId, Property), Uses>>,
    /// The host that is writing each first byte, or has failed to. It may read a byte that is then lost.
    unsynced: RefCell<BTreeMap<u8, usize>>,
    synced_sizes: RefCell<BTreeMap<InodeId, u64>>,
}

type Uses = Vec<Event<Use>>;

pub fn start(place: Place) -> Check {
    let looks: [Action; 4] = [History::scan, History::list, History::stat, History::read];
    let changes: [Action; 6] =
        [History::publish, History::link, History::rename, History::remove, History::chmod, History::write];
    let history = Rc::new(History {
        looks: [&looks[..], &mixture(&looks)].concat(),
        changes: mixture(&changes),
        changes_one_in: pick(&[4, 12, 30]),
        ..History::default()
    });
    let builder = history.clone();
    calls::start_program(0, move |program| builder.build(program, place.directory));
    while !history.is_ready.get() {
        sleep(millis(100, 100));
    }
    // Only what is quiet gets a tree lease.
    sleep(millis(2000, 3500));
    history.directories.borrow().iter().filter(|_| one_in(3)).for_each(|&directory| browse(directory));
    start_programs(&history, |history, program, _| {
        // So that the host has pages before it has holds.
        (0..pick(&[0, 6 * DIRECTORIES])).for_each(|turn| history.list(program, (turn % DIRECTORIES, 0)));
        while program.goes_on() {
            let changes = one_in(history.changes_one_in) && history.change_count.get() < MAX_CHANGES;
            history.change_count.update(|count| count + u8::from(changes));
            pick(if changes { &history.changes } else { &history.looks })(history, program, any_slot());
        }
    });
    Box::new(move |inspector| {
        (0..DIRECTORIES).for_each(|directory| history.list(inspector, (directory, 0)));
        check_linearizable::<Names>(history.steps.take());
        history.uses.take().into_values().for_each(check_linearizable::<Value>);
    })
}

/// Has some hosts list another workload's directory, so that tree leases cover its files whenever those are quiet.
pub fn browse(directory: InodeId) {
    for host in (0..scenario().hosts).filter(|_| one_in(2)) {
        calls::start_program(host, move |program| {
            while world().is_stormy.get() {
                program.call(format!("browse {directory}"), (Kind::Plain, &[]), |client| {
                    let handle = client.opendir(directory)?;
                    client.readdir(handle, 0, |_| true).and(client.release(handle))
                });
                sleep(millis(0, 1000));
            }
        });
    }
}

fn any_slot() -> Slot {
    (below(DIRECTORIES), below(NAMES))
}

/// `None` if the call has certainly had no effect.
fn event<T, S>(call: &Call<T>, step: S) -> Option<Event<S>> {
    let is_optional = matches!(call.result, Err(libc::EIO));
    (is_optional || call.result.is_ok()).then(|| Event {
        call: 0,
        step,
        time: call.time.clone(),
        is_optional,
    })
}

impl History {
    /// Each directory has a file that no slot names, so a rename never replaces it.
    fn build(&self, program: Program, top: InodeId) {
        self.directories.borrow_mut().push(top);
        for slot in (1..DIRECTORIES).map(|directory| (directory - 1, 0)) {
            let (parent, name) = self.path(slot);
            let mkdir = |client: &Client| Ok(client.mkdir(parent, &name, CREATOR)?.inode);
            let call = program.call(format!("mkdir {slot:?}"), (Kind::Plain, &[]), mkdir);
            let directory = call.result.unwrap();
            self.record(&call, Step::Link(slot, directory));
            self.directories.borrow_mut().push(directory);
            Descriptor::create(program, directory, super::FILE_NAME).unwrap().close();
        }
        (0..DIRECTORIES * NAMES * 2 / 3).for_each(|_| self.publish(program, any_slot()));
        self.is_ready.set(true);
    }

    fn path(&self, (directory, name): Slot) -> (InodeId, [u8; 1]) {
        (self.directories.borrow()[directory], [b'a' + name as u8])
    }

    fn is_file(&self, inode: &InodeId) -> bool {
        !self.directories.borrow().contains(inode)
    }

    fn record<T>(&self, call: &Call<T>, step: Step) {
        self.steps.borrow_mut().extend(event(call, step));
    }

    fn record_use<T>(&self, call: &Call<T>, inode: InodeId, property: Property, step: Use) {
        self.uses.borrow_mut().entry((inode, property)).or_default().extend(event(call, step));
    }

    fn synced_size(&self, inode: InodeId) -> u64 {
        self.synced_sizes.borrow().get(&inode).copied().unwrap_or(0)
    }

    fn find(&self, program: Program, slot: Slot) -> Option<InodeId> {
        let (parent, name) = self.path(slot);
        let look_up = |client: &Client| Ok(client.lookup(parent, &name)?.inode);
        let call = program.call(format!("look up {slot:?}"), (Kind::Plain, &[libc::ENOENT]), look_up);
        if let Ok(_) | Err(libc::ENOENT) = call.result {
            self.record(&call, Step::Leads(slot, call.result.ok()));
        }
        call.result.ok()
    }

    fn list(&self, program: Program, slot @ (directory, _): Slot) {
        let list = |client: &Client| {
            let (handle, mut listing) = (client.opendir(self.path(slot).0)?, Listing::default());
            let listed = client.readdir(handle, 0, |entry| {
                if let &[name @ b'a'..=b'z'] = entry.name {
                    let earlier = listing[usize::from(name - b'a')].replace(entry.inode);
                    ensure!(earlier.is_none(), "a listing has {entry:?} twice");
                }
                true
            });
            listed.and(client.release(handle)).map(|()| listing)
        };
        let call = program.call(format!("list {directory}"), (Kind::Plain, &[]), list);
        call.result.iter().for_each(|&listing| self.record(&call, Step::Lists(directory, listing)));
    }

    /// As `ls -l` does.
    fn scan(&self, program: Program, slot: Slot) {
        self.list(program, slot);
        (0..NAMES).for_each(|name| self.stat(program, (slot.0, name)));
    }

    fn stat(&self, program: Program, slot: Slot) {
        let Some(inode) = self.find(program, slot) else { return };
        let least = self.synced_size(inode);
        let stat = |client: &Client| client.getattr(inode).map(|it| (it.permissions, it.links, it.size));
        let call = program.call(format!("stat {inode}"), (Kind::Plain, &[libc::ESTALE]), stat);
        let Ok((permissions, links, size)) = call.result else { return };
        ensure!(size >= least, "host {} finds that {inode} has {size} of {least} bytes", program.host);
        self.record_use(&call, inode, Property::Mode, Use::Is((permissions ^ CREATOR.permissions) as u8));
        if self.is_file(&inode) {
            self.record(&call, Step::HasLinks(inode, links as usize));
        }
    }

    fn read(&self, program: Program, slot: Slot) {
        let Some(inode) = self.find(program, slot).filter(|it| self.is_file(it)) else { return };
        let Some(file) = Descriptor::open(program, inode, OpenOptions::default()) else { return };
        let (host, closes_one_in) = (program.host, pick(&[1, 1, 8, 30]));
        let kernel = KernelFile { host, inode };
        hosts::with(host, |host| host.open_files.insert((inode, file.life.opened)));
        file.call("follow", (Kind::Plain, &[]), |client, handle| kernel.open(client, handle));
        while !file.has_failed() {
            let is_raised = kernel.size() >= self.synced_size(inode);
            ensure!(is_raised || hosts::with(host, |it| it.is_troubled), "{inode} ends early on host {host}");
            let call = file.read(0, 1);
            if let Ok(&[byte]) = call.result.as_deref()
                && self.unsynced.borrow().get(&byte) != Some(&host)
            {
                self.record_use(&call, inode, Property::FirstByte, Use::Is(byte));
            }
            if one_in(closes_one_in) || !program.goes_on() {
                break;
            }
        }
        hosts::with(host, |host| host.open_files.remove(&(inode, file.life.opened)));
        file.close();
    }

    /// A create that fails would not tell its inode, so the file gets its name by a rename.
    fn publish(&self, program: Program, slot: Slot) {
        let ((parent, name), number) = (self.path(slot), self.file_count.replace(self.file_count.get() + 1));
        let first_name = format!("new{number}");
        let Some(file) = Descriptor::create(program, parent, &first_name) else { return };
        let (inode, is_written) = (file.inode, file.write(0, &[0, 1]).result.is_ok());
        if file.close() && is_written {
            let call = program.call(format!("publish {slot:?}"), (Kind::Sync, REFUSALS), |client| {
                client.rename(parent, first_name.as_bytes(), parent, &name, RenameMode::NoReplace)
            });
            self.record(&call, Step::Link(slot, inode));
        }
    }

    fn link(&self, program: Program, slot: Slot) {
        let Some(inode) = self.find(program, any_slot()) else { return };
        let (parent, name) = self.path(slot);
        let link = |client: &Client| client.link(inode, parent, &name).map(drop);
        let call = program.call(format!("link {inode} at {slot:?}"), (Kind::Sync, REFUSALS), link);
        self.record(&call, Step::Link(slot, inode));
    }

    fn rename(&self, program: Program, from: Slot) {
        let to = any_slot();
        let ((parent, name), (new_parent, new_name)) = (self.path(from), self.path(to));
        let call = program.call(format!("rename {from:?} to {to:?}"), (Kind::Sync, REFUSALS), |client| {
            client.rename(parent, &name, new_parent, &new_name, RenameMode::Replace)
        });
        self.record(&call, Step::Move(from, to));
    }

    fn remove(&self, program: Program, slot: Slot) {
        let (parent, name) = self.path(slot);
        let unlink = |client: &Client| client.unlink(parent, &name);
        self.record(
            &program.call(format!("unlink {slot:?}"), (Kind::Plain, REFUSALS), unlink),
            Step::Remove(slot),
        );
    }

    fn chmod(&self, program: Program, slot: Slot) {
        let value = self.change_count.get();
        let Some(inode) = self.find(program, slot) else { return };
        let permissions = Some(CREATOR.permissions ^ u16::from(value));
        let changes = AttributeChanges { permissions, ..Default::default() };
        let chmod = |client: &Client| client.setattr(inode, None, changes).map(drop);
        let call = program.call(format!("chmod {inode} to {value}"), (Kind::Plain, &[libc::ESTALE]), chmod);
        self.record_use(&call, inode, Property::Mode, Use::Set(value));
    }

    /// Sets the first byte, and makes the file longer.
    fn write(&self, program: Program, slot: Slot) {
        let value = self.change_count.get();
        let Some(inode) = self.find(program, slot).filter(|it| self.is_file(it)) else { return };
        let options = OpenOptions { write: true, ..OpenOptions::default() };
        let Some(file) = Descriptor::open(program, inode, options) else { return };
        self.unsynced.borrow_mut().insert(value, program.host);
        let bytes = vec![value; 2 + usize::from(value)];
        let mut call = file.write(0, &bytes);
        KernelFile { host: program.host, inode }.raise(bytes.len() as u64);
        if file.close() && call.result.is_ok() {
            let size = self.synced_size(inode).max(bytes.len() as u64);
            self.synced_sizes.borrow_mut().insert(inode, size);
            self.unsynced.borrow_mut().remove(&value);
        } else {
            call.result = Err(libc::EIO);
        }
        self.record_use(&call, inode, Property::FirstByte, Use::Set(value));
    }
}
