//! Readers keep descriptors, mappings, a listing, a working directory and an unlinked file for the whole round, as a
//! training job does, and never open them again.
//!
//! Each mount that faults can hit has two [`Reader`]s, one of them in a container. The files never change, so every
//! read has one right answer, and every pass over the listing must give each name once.

use rand::RngExt;

use super::{Workload, either, plain};
use crate::check::{Violation, group_by};
use crate::history::{Access, Call, History, Kind, Mapped, Mode, Reply, Request, Stamp};
use crate::recorder::{File, Outcome, Reader, Recorder, rest};
use crate::{CHUNK, Random};

pub const WORKLOAD: Workload = Workload { name: "kept", start, audit, check };

const DATA: &str = "kept/data";
const LISTED: &str = "kept/listed";
const NAMES: usize = 24;
const SIZE: u64 = CHUNK + (1 << 20);
const STAMP: Stamp = 1;

fn unlinked(reader: u64) -> String {
    format!("kept/unlinked-{reader}")
}

/// Makes the files. The conductor starts the readers afterwards.
fn start(recorder: &'static Recorder) -> Outcome {
    let readers = Reader::all(recorder.script());
    if readers.is_empty() {
        return Ok(());
    }
    for path in readers.iter().map(|reader| unlinked(reader.number())).chain([DATA.into()]) {
        let file = recorder.open(0, &path, plain(Access::Create))?;
        file.write(0, SIZE, STAMP)?;
        file.close()?;
    }
    recorder.make(0, LISTED, Kind::Directory)?;
    (0..NAMES).try_for_each(|name| recorder.make(0, &format!("{LISTED}/{name}"), Kind::File).map(drop))
}

/// Runs in a reader's process.
pub fn start_reading(recorder: &'static Recorder, host: u16, reader: u64) -> Outcome {
    let modes = [(false, Mapped::No), (true, Mapped::No), (false, Mapped::Kept)];
    for path in [DATA, &unlinked(reader)] {
        for (direct, mapped) in modes {
            let file = recorder.open(host, path, Mode { direct, mapped, ..plain(Access::Read) })?;
            recorder.spawn(move |random| read_part(&file, random));
        }
    }
    recorder.remove(host, &unlinked(reader), Kind::File)?;
    let listing = recorder.open_listing(host, LISTED)?;
    recorder.spawn(move |random| {
        rest(random, 0..200);
        listing.read_on()
    });
    recorder.spawn(move |random| {
        recorder.stat(host, DATA)?;
        read_part(&recorder.open(host, DATA, either(Access::Read, random))?, random)
    });
    Ok(())
}

fn read_part(file: &File, random: &mut Random) -> Outcome {
    rest(random, 0..100);
    if random.random_bool(0.2) {
        file.stat()?;
    }
    let length = if random.random_bool(0.02) { 1 << 20 } else { random.random_range(1..16 << 10) };
    file.compare(random.random_range(0..SIZE - length), length, STAMP).map(drop)
}

fn audit(recorder: &Recorder, _: &[&Call]) -> Outcome {
    recorder.list(0, WORKLOAD.name).map(drop)
}

fn check(_: &History, calls: &[&Call]) -> Vec<Violation> {
    let is_wrong = |call: &&&Call| match (&call.request, &call.reply) {
        (Request::Compare { length, .. }, Reply::Matched { right, .. }) => right != length,
        (_, Reply::Found { size, .. }) => *size != SIZE,
        (_, reply) => *reply == Reply::Absent,
    };
    let wrong = calls.iter().filter(is_wrong).map(|call| Violation::new("a kept file changed", [*call]));
    let listings = Vec::from_iter(calls.iter().copied().filter(|call| call.path == LISTED));
    let listings = group_by(&listings, |call| call.handle);
    wrong.chain(listings.values().filter_map(|calls| check_listing(calls))).collect()
}

/// A pass in which a call failed is left to the check of errors.
fn check_listing(calls: &[&Call]) -> Option<Violation> {
    let ends = |call: &&Call| call.reply == Reply::Names(Vec::new());
    let mut expected =
        Vec::from_iter((0..NAMES).map(|name| name.to_string()).chain([".".into(), "..".into()]));
    expected.sort();
    let is_wrong = |pass: &&[&Call]| {
        let names = pass.iter().flat_map(|call| match &call.reply {
            Reply::Names(names) => names.clone(),
            _ => Vec::new(),
        });
        let mut names = Vec::from_iter(names);
        names.sort();
        let is_complete = pass.last().is_some_and(ends);
        pass.iter().all(|call| call.answered())
            && if is_complete { names != expected } else { names.len() > expected.len() }
    };
    let pass = calls.split_inclusive(ends).find(is_wrong)?;
    Some(Violation::new("a kept listing missed or repeated a name", pass.iter().copied()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::sketch::Sketch;

    #[test]
    fn a_listing_gives_each_name_once_and_a_read_gives_every_byte() {
        let listing = |first: usize| {
            let mut sketch = Sketch::default();
            let directory = sketch.open(2, LISTED);
            let numbers = (first..NAMES).map(|name| name.to_string()).collect();
            for names in [vec![".".into(), "..".into(), "0".into()], numbers, Vec::new()] {
                sketch.through(directory, Request::List, Reply::Names(names));
            }
            sketch.verdict(check)
        };
        assert_eq!(listing(1), "");
        assert!(listing(0).contains("repeated") && listing(2).contains("missed"));
        let compare = Request::Compare { offset: 0, length: 9, stamp: STAMP };
        let short = Sketch::default().and(2, DATA, compare, Reply::Matched { right: 8, read: 8 });
        assert!(short.verdict(check).contains("changed"));
    }
}
