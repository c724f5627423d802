//! What the programs do. A workload starts programs in a directory of its own, and returns the check of their history.
//!
//! To add one, write its `start` and list it in [`ALL`].

mod cells;
mod locks;
mod log;
mod names;
mod overwrites;
mod slices;
mod snapshots;
mod tails;
mod tree;

use std::cell::RefCell;
use std::fmt::Debug;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use catena_client::{InodeId, ROOT};
use catena_harness::linearizability::{Event, Model, Outcome, search};

use crate::calls::{self, Kind, Program};
use crate::descriptor::{CREATOR, Descriptor};
use crate::dice::{below, one_in, pick};
use crate::world::{scenario, world};

/// Runs on a new host, once the faults have ended and every program has closed its files.
pub type Check = Box<dyn FnOnce(Program)>;

/// A directory, with one empty file in it.
#[derive(Clone, Copy)]
pub struct Place {
    directory: InodeId,
    file: InodeId,
}

const FILE_NAME: &str = "file";

type Start = fn(Place) -> Check;

/// Each with its name, and its share of the runs.
pub const ALL: &[(&str, usize, Start)] = &[
    ("overwrites", 5, overwrites::start),
    ("overwrites-on-short-chains", 1, overwrites::start_on_short_chains),
    ("log", 5, log::start),
    ("lone-log", 3, log::start_lone),
    ("stranded-log", 1, log::start_stranded),
    ("log-on-short-chains", 1, log::start_on_short_chains),
    ("names", 2, names::start),
    ("tree", 3, tree::start),
    ("locks", 2, locks::start),
    ("slices", 1, slices::start),
    ("tails", 2, tails::start),
];

pub fn start(only: Option<&str>) -> Vec<Check> {
    let wanted = ALL.iter().filter(|(name, ..)| only.is_none_or(|only| only == *name));
    let weighted = Vec::from_iter(wanted.flat_map(|&(name, share, start)| vec![(name, start); share]));
    let chosen = Vec::from_iter((0..pick(&[1, 1, 1, 2])).map(|_| pick(&weighted)));
    let places =
        Vec::from_iter(chosen.iter().zip(0..).map(|((name, _), number)| prepare(format!("{name}{number}"))));
    world().is_stormy.set(true);
    places.iter().filter(|_| one_in(4)).for_each(|place| tree::browse(place.directory));
    chosen.into_iter().zip(places).map(|((_, start), place)| start(place)).collect()
}

fn prepare(name: String) -> Place {
    let place = Rc::<RefCell<Option<Place>>>::default();
    let prepared = place.clone();
    calls::start_program(0, move |program| {
        let mkdir = |client: &catena_client::Client| Ok(client.mkdir(ROOT, name.as_bytes(), CREATOR)?.inode);
        let directory = program.call(format!("mkdir {name}"), (Kind::Plain, &[]), mkdir).result.unwrap();
        let file = Descriptor::create(program, directory, FILE_NAME).unwrap();
        prepared.replace(Some(Place { directory, file: file.inode }));
        file.close();
    });
    calls::await_programs();
    place.take().expect("the program has ended")
}

/// Starts a program on each host, and a few more. Each gets its number.
fn start_programs<History: 'static>(history: &Rc<History>, run: fn(&History, Program, usize)) {
    let hosts = scenario().hosts;
    for number in 0..hosts + pick(&[0, 1, 2, 4]) {
        let (host, history) = (if number < hosts { number } else { below(hosts) }, history.clone());
        calls::start_program(host, move |program| run(&history, program, number));
    }
}

fn overlap(one: &Range<Duration>, other: &Range<Duration>) -> bool {
    one.start < other.end && other.start < one.end
}

fn check_linearizable<M: Model<Step: Debug> + Debug>(events: Vec<Event<M::Step>>) {
    ensure!(try_to_check::<M>(events), "the history has too many possible orders to check");
}

/// Returns false if the search has given up.
fn try_to_check<M: Model<Step: Debug> + Debug>(mut events: Vec<Event<M::Step>>) -> bool {
    events.sort_by_key(|event| event.time.start);
    events.iter_mut().zip(0..).for_each(|(event, call)| event.call = call);
    match search::<M>(&events) {
        Outcome::Ordered => true,
        Outcome::GaveUp => false,
        Outcome::Stuck { state, calls } => {
            let steps =
                Vec::from_iter(calls.into_iter().map(|call| (&events[call].time, &events[call].step)));
            violation!("not linearizable: nothing can follow {state:?} among {steps:?}")
        }
    }
}
