//! Hosts append to one log while others follow it.
//!
//! Each record lands once, whole, where its writer was told, and after all that had returned before it began. What a
//! host has seen stays. A record that is lost was never synced, and both its writer and the next sync hear of the loss.
//! Beside another writer, a record is lost only together with the leader.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use catena_client::{KernelOffset, OpenOptions, WriteKind, WriteOptions};

use super::snapshots::Snapshots;
use super::{Check, Place, overlap, start_programs};
use crate::calls::{Call, Program};
use crate::descriptor::{Descriptor, Life};
use crate::dice::{below, mixture, one_in, pick};
use crate::hosts;
use crate::models::chains::nonzero;
use crate::ordered::may_have_lost_both_copies;
use crate::scheduler::now;
use crate::world::world;

/// A record begins and ends with its number. The rest is zeros.
const LABEL_BYTES: usize = 2;
/// A host writes such a record to the chains itself.
const LARGE_BYTES: usize = 512 << 10;
const LARGE_RECORDS: usize = 24;
const READ_BYTES: usize = 4096;

#[derive(Clone, Copy, PartialEq)]
enum Action {
    /// As through a mount, which need not learn the offset.
    Append,
    AppendForOffset,
    Sync,
    Stat,
    Follow,
    Snapshot,
}

/// Who writes the log, and how.
#[derive(Clone, Copy, PartialEq)]
enum Writers {
    Many,
    /// One program appends in bursts.
    One,
    /// The same without `O_APPEND`, as in `program > log`.
    Redirected,
    /// One program opens and closes the file for each record.
    Reopening,
}

struct Append {
    length: usize,
    through: Rc<Life>,
    /// How many calls through that descriptor had failed before.
    errors: u32,
    /// With the offset, if the writer was told it. Absent while the call runs.
    call: Option<Call<Option<u64>>>,
}

/// What a `stat` or a read has shown.
struct Look {
    host: usize,
    time: Range<Duration>,
    offset: u64,
    bytes: Vec<u8>,
    /// The file ended after those bytes.
    is_at_end: bool,
}

struct History {
    place: Place,
    writers: Writers,
    writes_one_in: usize,
    /// What programs do besides appending.
    others: Vec<Action>,
    large_records_left: Cell<usize>,
    /// A record's number is its position here, plus one.
    appends: RefCell<Vec<Append>>,
    looks: RefCell<Vec<Look>>,
    syncs: RefCell<Vec<(Call<()>, Rc<Life>)>>,
    snapshots: Snapshots,
}

/// An append that has ended, and where its record is in the end.
struct Outcome {
    number: usize,
    through: Rc<Life>,
    errors: u32,
    call: Call<Option<u64>>,
    place: Option<Range<u64>>,
}

pub fn start(place: Place) -> Check {
    start_with(place, Writers::Many, pick(&[0, 0, LARGE_RECORDS]))
}

/// Hosts fall silent while they write large records, which then arrive after others have taken their places.
pub fn start_stranded(place: Place) -> Check {
    world().ambush.strands_writes.set(true);
    start_with(place, Writers::Many, LARGE_RECORDS)
}

/// A log whose chains keep losing their copies.
pub fn start_on_short_chains(place: Place) -> Check {
    world().ambush.shortens_chains.set(true);
    if one_in(2) { start(place) } else { start_lone(place) }
}

pub fn start_lone(place: Place) -> Check {
    start_with(place, pick(&[Writers::One, Writers::Redirected, Writers::Reopening]), 0)
}

fn start_with(place: Place, writers: Writers, large_records: usize) -> Check {
    let (appends, looks, syncs) = Default::default();
    let history = Rc::new(History {
        place,
        writers,
        writes_one_in: pick(&[0, 1, 1, 2]),
        others: mixture(&[Action::Sync, Action::Stat, Action::Follow, Action::Snapshot]),
        large_records_left: Cell::new(large_records),
        appends,
        looks,
        syncs,
        snapshots: Snapshots::new(place, 0, READ_BYTES),
    });
    start_programs(&history, History::run);
    Box::new(move |inspector| history.check(inspector))
}

fn label(number: usize) -> [u8; LABEL_BYTES] {
    [1 + (number / 255) as u8, 1 + (number % 255) as u8]
}

impl History {
    fn run(&self, program: Program, number: usize) {
        use Action::*;
        match self.writers {
            Writers::Many => {}
            _ if number == 0 => return self.write_alone(program),
            _ if one_in(2) => return,
            _ => {}
        }
        let is_writer = self.writers == Writers::Many && (number == 0 || one_in(self.writes_one_in));
        let (closes_one_in, mut position) = (pick(&[3, 20, 0]), 0);
        let appends = if is_writer {
            [vec![Append; 3], mixture(&[Append, AppendForOffset])].concat()
        } else {
            Vec::new()
        };
        let actions = [appends, self.others.clone()].concat();
        while program.goes_on() {
            let options =
                OpenOptions { write: is_writer, append: is_writer, sync: one_in(10), ..Default::default() };
            let Some(file) = Descriptor::open(program, self.place.file, options) else { continue };
            // Some programs go on after an error.
            while !(file.has_failed() && one_in(2) || one_in(closes_one_in)) && program.goes_on() {
                match pick(&actions) {
                    action @ (Action::Append | Action::AppendForOffset) => {
                        self.append(&file, action, 0);
                    }
                    Action::Sync => self.sync(&file),
                    Action::Stat => position = position.max(self.stat(&file).saturating_sub(100)),
                    Action::Snapshot => {
                        if let Some((time, bytes)) = self.snapshots.take(program) {
                            self.record_read(program, time, 0, bytes);
                        }
                    }
                    Action::Follow => {
                        if let Call { time, result: Ok(bytes) } = file.read(position, READ_BYTES) {
                            position = self.record_read(program, time, position, bytes);
                        }
                    }
                }
            }
            file.close();
        }
    }

    fn write_alone(&self, program: Program) {
        let (append, syncs_one_in, mut end) = (self.writers != Writers::Redirected, pick(&[10, 0, 0]), 0);
        while program.goes_on() {
            let options = OpenOptions { write: true, append, ..Default::default() };
            let Some(file) = Descriptor::open(program, self.place.file, options) else { continue };
            // After an error, a program without `O_APPEND` does not know where the file ends.
            let may_write = || append || !file.has_failed();
            while may_write() {
                for _ in (0..pick(&[1, 1, 5])).take_while(|_| may_write()) {
                    end += self.append(&file, Action::Append, end);
                }
                if one_in(syncs_one_in) {
                    self.sync(&file);
                }
                if self.writers == Writers::Reopening || file.has_failed() && one_in(10) || !program.goes_on()
                {
                    break;
                }
            }
            file.close();
            if !append {
                return;
            }
        }
    }

    /// `end` is where the program's kernel believes the file to end. Returns the record's length.
    fn append(&self, file: &Descriptor, action: Action, end: u64) -> u64 {
        // Large records are dear, so most are saved for the faults.
        let is_fault_near = world().ambush.is_laid() || world().chains.borrow().jammed_until > now();
        let is_large = self.large_records_left.get() > 0 && one_in(if is_fault_near { 2 } else { 16 });
        self.large_records_left.update(|left| left - usize::from(is_large));
        let length = if is_large { LARGE_BYTES + below(1000) } else { 2 * LABEL_BYTES + below(8) };
        self.appends.borrow_mut().push(Append {
            length,
            through: file.life.clone(),
            errors: file.errors(),
            call: None,
        });
        let (number, mut bytes) = (self.appends.borrow().len(), vec![0; length]);
        bytes[..LABEL_BYTES].copy_from_slice(&label(number));
        bytes[length - LABEL_BYTES..].copy_from_slice(&label(number));
        let call = file.change(&format!("append record {number}, {length} bytes,"), |client, handle| {
            if action == Action::AppendForOffset {
                return client.append(handle, &bytes).map(Some);
            }
            let kind = if file.options.append { WriteKind::Append } else { WriteKind::Offset };
            let offset = KernelOffset { offset: end, expected_size: Some(end), write_kind: &|| kind };
            client.write_for_kernel(handle, offset, &bytes, WriteOptions::default()).map(|()| None)
        });
        if file.options.sync
            && let Err(error) = call.result
        {
            // A synchronous write is a sync too, and may have reported a loss.
            self.syncs
                .borrow_mut()
                .push((Call { time: call.time.clone(), result: Err(error) }, file.life.clone()));
        }
        self.appends.borrow_mut()[number - 1].call = Some(call);
        length as u64
    }

    fn sync(&self, file: &Descriptor) {
        let call = file.fsync();
        self.syncs.borrow_mut().push((call, file.life.clone()));
    }

    fn stat(&self, file: &Descriptor) -> u64 {
        let Call { time, result: Ok((size, _)) } = file.stat() else { return 0 };
        let look = Look { host: file.program.host, time, offset: size, bytes: Vec::new(), is_at_end: true };
        self.looks.borrow_mut().push(look);
        size
    }

    /// Returns where the read ended.
    fn record_read(&self, program: Program, time: Range<Duration>, offset: u64, bytes: Vec<u8>) -> u64 {
        let (end, is_at_end) = (offset + bytes.len() as u64, bytes.len() < READ_BYTES);
        self.looks.borrow_mut().push(Look { host: program.host, time, offset, bytes, is_at_end });
        end
    }

    fn check(&self, inspector: Program) {
        let file = Descriptor::open(inspector, self.place.file, OpenOptions::default()).unwrap();
        self.sync(&file);
        let log = file.read(0, self.stat(&file) as usize + 1).result.unwrap();
        file.close();
        self.snapshots.check(inspector);
        let outcomes = self.find_records(&log);
        check_order(&outcomes);
        self.check_losses(&outcomes);
        self.looks.borrow().iter().for_each(|look| look.check(&log, &outcomes));
    }

    fn find_records(&self, log: &[u8]) -> Vec<Outcome> {
        let (appends, mut offset) = (self.appends.take(), 0);
        let mut places = vec![None; appends.len()];
        while offset < log.len() {
            let number = (1..=appends.len()).find(|&number| log[offset..].starts_with(&label(number)));
            let number = number.unwrap_or_else(|| violation!("the log has no record at {offset}"));
            let end = offset + appends[number - 1].length;
            let is_whole = |record: &[u8]| {
                record.ends_with(&label(number)) && nonzero(record).count() == 2 * LABEL_BYTES
            };
            ensure!(log.get(offset..end).is_some_and(is_whole), "record {number} at {offset} is torn");
            ensure!(
                places[number - 1].replace(offset as u64..end as u64).is_none(),
                "record {number} is there twice"
            );
            offset = end;
        }
        let outcome = |((Append { through, errors, call, .. }, place), number): ((Append, _), _)| Outcome {
            number,
            through,
            errors,
            call: call.expect("every call has ended"),
            place,
        };
        appends.into_iter().zip(places).zip(1..).map(outcome).collect()
    }

    fn check_losses(&self, outcomes: &[Outcome]) {
        let syncs = self.syncs.borrow();
        for Outcome { number, through, errors, call, .. } in outcomes.iter().filter(|it| it.is_lost()) {
            ensure!(through.doubt(&call.time).is_some(), "record {number} was synced, and is lost");
            let is_healthy_neighbour = |other: &Life| {
                other.host != through.host
                    && !hosts::with(other.host, |host| host.is_troubled)
                    && other.opened < call.time.start
                    && call.time.end < other.closing.get()
            };
            ensure!(
                may_have_lost_both_copies(through.host, self.place.file, &call.time)
                    || !outcomes.iter().any(|other| is_healthy_neighbour(&other.through)),
                "record {number} returned beside another writer, and is lost although the leader has stayed"
            );
            let next = outcomes[*number..].iter().find(|next| Rc::ptr_eq(&next.through, through));
            // Appends work again once the descriptor has reported the loss.
            let is_silent = next.is_some_and(|next| next.place.is_some() && next.errors == *errors);
            ensure!(!is_silent, "the log goes on without record {number}, and its writer was not told");
            for (sync, own) in
                syncs.iter().filter(|(sync, _)| sync.result.is_ok() && sync.time.start > call.time.end)
            {
                // A report through one descriptor spares only those that are opened later.
                let reports = |(other, through): &(Call<()>, _)| {
                    let until = if Rc::ptr_eq(own, through) { sync.time.start } else { own.opened };
                    other.result.is_err() && overlap(&other.time, &(call.time.start..until))
                };
                ensure!(
                    syncs.iter().any(reports),
                    "the sync at {:?} hides the loss of record {number}",
                    sync.time
                );
            }
        }
    }
}

impl Outcome {
    fn is_lost(&self) -> bool {
        self.call.result.is_ok() && self.place.is_none()
    }
}

fn check_order(outcomes: &[Outcome]) {
    let mut landed = Vec::from_iter(outcomes.iter().filter_map(|it| Some((it.place.clone()?.start, it))));
    landed.sort_by_key(|(offset, _)| *offset);
    let mut latest_start = Duration::ZERO;
    for (offset, Outcome { number, call, .. }) in landed {
        ensure!(call.result != Err(libc::EINTR), "record {number} has landed after EINTR");
        let told = call.result.ok().flatten();
        ensure!(
            told.is_none_or(|told| told == offset),
            "record {number} is at {offset}, and not at {told:?}"
        );
        ensure!(
            call.time.end > latest_start,
            "record {number} lies behind one that began after it had ended"
        );
        latest_start = latest_start.max(call.time.start);
    }
}

impl Look {
    fn check(&self, log: &[u8], outcomes: &[Outcome]) {
        let (Self { host, time, offset, .. }, end) = (self, self.offset + self.bytes.len() as u64);
        for Outcome { number, call, place, .. } in outcomes.iter().filter(|_| self.is_at_end) {
            let Some(place) = place else { continue };
            ensure!(
                call.time.end > time.start || place.end <= end,
                "host {host} misses record {number} at {time:?}"
            );
        }
        // A host sees its own records before they are durable. A follower's position may still rest on those later.
        let mut lost_here = outcomes.iter().filter(|it| it.place.is_none() && it.through.host == *host);
        let is_in_doubt = |it: &Outcome| {
            it.call.time.start < time.end && (time.start < it.through.closed.get() || self.bytes.is_empty())
        };
        if !lost_here.any(is_in_doubt) {
            let is_kept = log.get(*offset as usize..end as usize) == Some(&self.bytes);
            ensure!(is_kept, "what host {host} saw in {offset}..{end} at {time:?} has changed");
            let is_at_boundary = end == 0 || outcomes.iter().flat_map(|it| &it.place).any(|it| it.end == end);
            ensure!(
                is_at_boundary || !self.is_at_end,
                "host {host} sees the log end inside a record at {time:?}"
            );
        }
    }
}
