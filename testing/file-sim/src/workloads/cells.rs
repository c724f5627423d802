//! A file as a row of cells, each of which holds the number of the write that last covered it, and the check that a
//! history of calls on such a file is linearizable and durable.
//!
//! A write that no sync has confirmed may be lost, so it is optional. Its own host may have seen it before the loss, so
//! what that host saw meanwhile is left out. Every other write must be there for good.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use catena_client::{AttributeChanges, Interrupt};
use catena_harness::linearizability::{Event, Model};
use catena_types::CHUNK_BYTES;

use super::{check_linearizable, overlap, try_to_check};
use crate::calls::Call;
use crate::descriptor::{Descriptor, Life};

pub const MAX_CELLS: usize = 32;
/// A cell begins with its write's number, twice. The rest of it is zeros.
const LABEL_BYTES: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct File {
    cells: [u16; MAX_CELLS],
    size: usize,
    group: u32,
}

/// Positions and sizes are in cells.
#[derive(Clone, Debug)]
pub enum Step {
    Write(Range<usize>, u16),
    Append(u16),
    Punch(Range<usize>),
    Truncate(usize),
    SetGroup(u32),
    /// With the cells that it got.
    Read(Range<usize>, Vec<u16>),
    Size(usize),
    Group(u32),
}

impl Step {
    /// What is left of it if all cells are alike.
    fn on_size(&self) -> Option<Self> {
        match self {
            Self::Write(cells, _) => Some(Self::Write(cells.clone(), 0)),
            Self::Read(cells, got) => Some(Self::Read(cells.clone(), vec![0; got.len()])),
            Self::Append(_) => Some(Self::Append(0)),
            Self::Truncate(_) | Self::Size(_) => Some(self.clone()),
            Self::Punch(_) | Self::SetGroup(_) | Self::Group(_) => None,
        }
    }

    /// What it does to one cell. That is a plain register, as the group is.
    fn on_cell(&self, cell: usize) -> Option<Self> {
        match self {
            Self::Write(cells, number) if cells.contains(&cell) => Some(Self::SetGroup((*number).into())),
            Self::Append(number) => Some(Self::SetGroup((*number).into())),
            Self::Punch(cells) if cells.contains(&cell) => Some(Self::SetGroup(0)),
            Self::Truncate(size) if *size <= cell => Some(Self::SetGroup(0)),
            Self::Read(cells, got) if cells.contains(&cell) => {
                Some(Self::Group(got.get(cell - cells.start).map_or(0, |&number| number.into())))
            }
            _ => None,
        }
    }
}

impl Model for File {
    type Step = Step;
    const MAX_SITUATIONS: usize = 1_000_000;

    fn apply(&mut self, step: &Step) -> bool {
        match step {
            Step::Write(cells, number) => {
                self.cells[cells.clone()].fill(*number);
                self.size = self.size.max(cells.end);
            }
            &Step::Append(number) => (self.cells[self.size], self.size) = (number, self.size + 1),
            Step::Punch(cells) => self.cells[cells.clone()].fill(0),
            &Step::Truncate(size) => {
                self.cells[size..].fill(0);
                self.size = size;
            }
            &Step::SetGroup(group) => self.group = group,
            Step::Read(cells, got) => {
                return self.cells[cells.start..self.size.clamp(cells.start, cells.end)] == **got;
            }
            &Step::Size(size) => return size == self.size,
            &Step::Group(group) => return group == self.group,
        }
        true
    }

    fn only_looks(step: &Step) -> bool {
        matches!(step, Step::Read(..) | Step::Size(_) | Step::Group(_))
    }
}

fn check_part(events: &[Event<Step>], part: impl Fn(&Step) -> Option<Step>) {
    let parts = events.iter().filter_map(|event| Some(Event { step: part(&event.step)?, ..event.clone() }));
    check_linearizable::<File>(parts.collect());
}

struct Record {
    event: Event<Step>,
    through: Rc<Life>,
    has_returned: bool,
}

impl Record {
    /// For a write that has returned and is not lost. If it was never synced, only another host's read can show that.
    fn time_to_take_effect(&self, all: &[Self]) -> Option<Range<Duration>> {
        let (Step::Write(_, number), true) = (&self.event.step, self.has_returned) else { return None };
        let shows = |it: &&Self| {
            it.through.host != self.through.host
                && matches!(&it.event.step, Step::Read(_, got) if got.contains(number))
        };
        let end = match self.event.is_optional {
            true => all.iter().filter(shows).map(|read| read.event.time.end).min()?.max(self.event.time.end),
            false => self.event.time.end,
        };
        Some(self.event.time.start..end)
    }
}

pub struct Cells {
    /// The offset of the first cell. The file is never between empty and this long.
    start: u64,
    cell_bytes: usize,
    numbers: Cell<u16>,
    records: RefCell<Vec<Record>>,
    /// Each `stat`, and the modification time that it gave.
    times: RefCell<Vec<(Range<Duration>, SystemTime)>>,
}

impl Cells {
    pub fn new(start: u64, cell_bytes: usize) -> Self {
        Self {
            start,
            cell_bytes,
            numbers: Cell::new(0),
            records: RefCell::default(),
            times: RefCell::default(),
        }
    }

    pub fn offset(&self, cell: usize) -> u64 {
        self.start + (cell * self.cell_bytes) as u64
    }

    pub fn next_number(&self) -> u16 {
        self.numbers.update(|number| number + 1);
        self.numbers.get()
    }

    /// The parts of a range that lie in one chunk each, and so are atomic.
    pub fn parts(&self, cells: Range<usize>) -> Vec<Range<usize>> {
        let chunk = |&cell: &usize| self.offset(cell) / u64::from(CHUNK_BYTES);
        let cells = Vec::from_iter(cells);
        cells.chunk_by(|one, next| chunk(one) == chunk(next)).map(|it| it[0]..it[0] + it.len()).collect()
    }

    pub fn record<T>(&self, file: &Descriptor, call: &Call<T>, step: Step) {
        // `EINTR` says that nothing has changed.
        if call.result.as_ref().err() != Some(&libc::EINTR) && !call.time.is_empty() {
            let event = Event { call: 0, step, time: call.time.clone(), is_optional: call.result.is_err() };
            self.records.borrow_mut().push(Record {
                event,
                through: file.life.clone(),
                has_returned: call.result.is_ok(),
            });
        }
    }

    pub fn write(&self, file: &Descriptor, cells: Range<usize>) {
        self.write_bytes(file, cells.len() * self.cell_bytes, cells);
    }

    /// Appends one cell, which must be no longer than a label. Returns its end, unless it failed or its caller was killed.
    pub fn append(&self, file: &Descriptor) -> Option<u64> {
        let number = self.next_number();
        let bytes = number.to_le_bytes().repeat(2);
        let call = file.change(&format!("append {number}"), |client, handle| {
            Ok((client.append(handle, &bytes)?, Interrupt::current().is_raised()))
        });
        self.record(file, &call, Step::Append(number));
        call.result.ok().and_then(|(offset, is_killed)| (!is_killed).then_some(offset + bytes.len() as u64))
    }

    /// Has the effect of writing the whole cell, which must lie inside the file.
    pub fn write_label(&self, file: &Descriptor, cell: usize) {
        self.write_bytes(file, LABEL_BYTES, cell..cell + 1);
    }

    fn write_bytes(&self, file: &Descriptor, length: usize, cells: Range<usize>) {
        let (number, mut bytes) = (self.next_number(), vec![0; length]);
        for cell in bytes.chunks_mut(self.cell_bytes) {
            cell[..LABEL_BYTES].copy_from_slice(&number.to_le_bytes().repeat(2));
        }
        let call = file.write(self.offset(cells.start), &bytes);
        self.parts(cells).into_iter().for_each(|part| self.record(file, &call, Step::Write(part, number)));
    }

    pub fn read(&self, file: &Descriptor, cells: Range<usize>) {
        let call = file.read(self.offset(cells.start), (cells.len() - 1) * self.cell_bytes + LABEL_BYTES);
        self.record_read(file, cells, call);
    }

    pub fn record_read(&self, file: &Descriptor, cells: Range<usize>, call: Call<Vec<u8>>) {
        let Ok(bytes) = &call.result else { return };
        let mut got = self.decode(bytes).into_iter();
        for part in self.parts(cells) {
            let got = Vec::from_iter(got.by_ref().take(part.len()));
            self.record(file, &call, Step::Read(part, got));
        }
    }

    pub fn decode(&self, bytes: &[u8]) -> Vec<u16> {
        let decode = |cell: &[u8]| {
            ensure!(
                cell.len() >= LABEL_BYTES && cell[..2] == cell[2..4],
                "a read gives a torn cell: {bytes:.64?}"
            );
            u16::from_le_bytes([cell[0], cell[1]])
        };
        let cells = bytes.chunks(self.cell_bytes).map(decode).collect();
        trace!("CALL has read {cells:?}");
        cells
    }

    /// Returns whether it succeeded.
    pub fn truncate(&self, file: &Descriptor, cells: usize) -> bool {
        let size = if cells == 0 { 0 } else { self.offset(cells) };
        let call = file
            .set(&format!("truncate to {size}"), AttributeChanges { size: Some(size), ..Default::default() });
        self.record(file, &call, Step::Truncate(cells));
        self.record_size(file, &call);
        call.result.is_ok()
    }

    pub fn stat(&self, file: &Descriptor) -> Option<usize> {
        let Call { time, result } = file.stat();
        self.times.borrow_mut().extend(result.map(|(_, modified)| (time.clone(), modified)));
        self.record_size(file, &Call { time, result: result.map(|(size, _)| size) })
    }

    fn record_size(&self, file: &Descriptor, call: &Call<u64>) -> Option<usize> {
        let size = call.result.ok()?;
        let cells = size.saturating_sub(self.start) as usize / self.cell_bytes;
        ensure!(size == 0 || size == self.offset(cells), "the size {size} is inside a write");
        self.record(file, call, Step::Size(cells));
        Some(cells)
    }

    /// Tools such as `make` and `rsync` take a file with the same time for unchanged.
    fn check_times(&self, records: &[Record]) {
        let writes = Vec::from_iter(records.iter().filter_map(|record| record.time_to_take_effect(records)));
        for (later, modified) in self.times.borrow().iter() {
            let first_seen =
                self.times.borrow().iter().find(|(_, other)| other == modified).map(|(time, _)| time.end);
            let hidden =
                writes.iter().find(|write| first_seen < Some(write.start) && write.end < later.start);
            ensure!(
                hidden.is_none(),
                "the write at {hidden:?} leaves the time that {later:?} shows unchanged"
            );
        }
    }

    /// `is_written_through` says whether a write on this host and at this time had to be durable when it returned.
    pub fn check(&self, is_written_through: impl Fn(usize, &Range<Duration>) -> bool) {
        let (mut records, mut doubts) = (self.records.take(), Vec::new());
        for Record { event, through, .. } in &mut records {
            if let (Step::Write(..), Some(doubt)) = (&event.step, through.doubt(&event.time)) {
                event.is_optional |= !is_written_through(through.host, &event.time);
                doubts.extend(event.is_optional.then_some((through.host, doubt)));
            } else if event.is_optional {
                doubts.push((through.host, event.time.start..through.closed.get()));
            }
        }
        self.check_times(&records);
        records.retain(|Record { event, through, .. }| {
            let is_in_doubt =
                |(host, doubt): &(usize, _)| *host == through.host && overlap(doubt, &event.time);
            !matches!(event.step, Step::Read(..) | Step::Size(_)) || !doubts.iter().any(is_in_doubt)
        });
        // The two have no bearing on each other, and are searched far sooner apart.
        let is_of_group = |event: &Event<Step>| matches!(event.step, Step::SetGroup(_) | Step::Group(_));
        let (of_group, mut of_contents) =
            records.into_iter().map(|record| record.event).partition(is_of_group);
        check_linearizable::<File>(of_group);
        // Many concurrent writes to different cells have too many orders. Each cell has few, and so has the size.
        if !try_to_check::<File>(of_contents.clone()) {
            check_part(&of_contents, Step::on_size);
            // An append may have gone to any other cell.
            of_contents
                .iter_mut()
                .for_each(|event| event.is_optional |= matches!(event.step, Step::Append(_)));
            (0..MAX_CELLS).for_each(|cell| check_part(&of_contents, |step| step.on_cell(cell)));
        }
    }
}
