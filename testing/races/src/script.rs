//! Chooses a round's calls at random.
//!
//! A bug needs a few kinds of call to meet, and any other kind may keep them apart: one `truncate` ends a
//! file's being shared. So most rounds have only a few kinds, and most threads keep to one of them.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use catena_client::{LockKind, RenameMode};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::Random;
use crate::history::{CHUNK_BYTES, Cell, Geometry, NAMES, Opening, Request};
use crate::host::Host;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Kind {
    Overwrite,
    Extend,
    Append,
    ReadInside,
    ReadEnd,
    ReadOn,
    ReadStart,
    Peek,
    Stat,
    Sync,
    Reopen,
    Truncate,
    Allocate,
    Punch,
    Chmod,
    Tag,
    Lock,
    Find,
    List,
    Create,
    Unlink,
    Rename,
    Link,
}

impl Kind {
    fn needs_to_write(self) -> bool {
        use Kind::{Allocate, Append, Extend, Lock, Overwrite, Punch, Truncate};
        matches!(self, Overwrite | Extend | Append | Truncate | Allocate | Punch | Lock)
    }
}

/// Each with its weight.
const CHANGES: &[(Kind, u32)] = &[
    (Kind::Overwrite, 10),
    (Kind::Append, 10),
    (Kind::Extend, 6),
    (Kind::Truncate, 3),
    (Kind::Punch, 2),
    (Kind::Reopen, 2),
    (Kind::Sync, 1),
    (Kind::Allocate, 1),
    (Kind::Chmod, 1),
    (Kind::Tag, 1),
    (Kind::Lock, 1),
];
const LOOKS: &[(Kind, u32)] = &[
    (Kind::ReadEnd, 10),
    (Kind::Stat, 5),
    (Kind::Peek, 4),
    (Kind::ReadStart, 3),
    (Kind::ReadInside, 2),
    (Kind::ReadOn, 1),
    (Kind::Find, 1),
];
const NAMINGS: &[(Kind, u32)] = &[
    (Kind::Rename, 3),
    (Kind::Create, 3),
    (Kind::Find, 3),
    (Kind::Unlink, 2),
    (Kind::Link, 1),
    (Kind::List, 1),
    (Kind::Reopen, 1),
];
/// Each with its weight. The largest make writes that are answered before they are copied, appends too long
/// for meta, and writes of whole chunks.
const CELL_BYTES: &[(u64, u32)] =
    &[(8, 80), (1000, 40), (4096, 40), (5000, 40), (65_536, 6), (262_144, 2), (1 << 20, 1)];
pub const LARGE_BYTES: u64 = 65_536;
const MAX_WRITE: usize = 5;
/// With a write's length on top, the 16 MiB up to which a call is atomic.
const MAX_READ: usize = 11;

/// What all rounds keep to.
#[derive(Clone, Debug, clap::Args)]
pub struct Focus {
    /// Make only these, to chase one bug [default: a few at random in each round]
    #[arg(long, value_name = "CALL,...", value_delimiter = ',')]
    calls: Vec<Kind>,
    /// Write 64 KiB to 5 MiB at a time, as only a few rounds do otherwise
    // Exercises large writes and appends; the gain was not measured. No reason for the default is recorded,
    // but races is built around tiny files (journal/races.md). Turn it on after a change to large writes. See
    // journal/large-appends.md.
    #[arg(long)]
    large: bool,
}

/// What the threads of a round have in common.
#[derive(Debug)]
pub struct Setting {
    pub geometry: Geometry,
    /// The race begins while the first file is being made, and is short.
    pub is_early: bool,
    kinds: Vec<Kind>,
    /// The most that one thread makes.
    calls: usize,
    /// The longest that a thread usually rests between two calls. Half of the time it does not.
    rest: Duration,
    /// Some rests outlast the timers by which leases change.
    has_lulls: bool,
    /// Threads come late, and find that others have settled down with their leases.
    is_staggered: bool,
    /// Only one host changes anything, so it can stay the owner.
    has_one_writer: bool,
    /// Threads take locks, whatever else they do.
    has_frail_holder: bool,
    /// The chance that a thread which will not write opens the file only to read.
    read_only_chance: f64,
    /// Roughly where the file ends, which is where calls should meet.
    end: AtomicUsize,
    last_cell: AtomicU32,
}

impl Setting {
    /// A round that `is_slow` takes about as long as a lease.
    pub fn draw(focus: &Focus, is_slow: bool, random: &mut Random) -> Self {
        let most = if random.random_bool(0.2) { CHANGES.len() } else { 3 };
        let mut kinds = [some(CHANGES, 1..most + 1, random), some(LOOKS, 1..3, random)].concat();
        let weight = |&(bytes, weight): &(u64, u32)| {
            if focus.large { u32::from(bytes >= LARGE_BYTES) } else { weight }
        };
        let cell_bytes = CELL_BYTES.choose_weighted(random, weight).expect("there are sizes").0;
        let mut origin = 0;
        match random.random_range(0..10) {
            0..2 => kinds.extend(some(NAMINGS, 2..NAMINGS.len(), random)),
            2..5 => origin = CHUNK_BYTES.saturating_sub(cell_bytes * random.random_range(1..10)),
            _ => {}
        }
        if !focus.calls.is_empty() {
            kinds.clone_from(&focus.calls);
        }
        // A file that is created during the round begins at offset zero.
        if kinds.contains(&Kind::Create) {
            origin = 0;
        }
        kinds.shuffle(random);
        let rests = if is_slow { [500, 1000, 2000, 2000] } else { [1, 4, 10, 25] };
        let is_early = origin == 0 && random.random_bool(0.25);
        Self {
            geometry: Geometry { origin, cell_bytes },
            is_early,
            kinds,
            calls: random.random_range(4..if cell_bytes >= LARGE_BYTES || is_early { 8 } else { 40 }),
            rest: Duration::from_millis(*rests.choose(random).expect("there are rests")),
            has_lulls: random.random_bool(0.01),
            is_staggered: is_slow || random.random_bool(0.2),
            has_one_writer: random.random_bool(0.15),
            has_frail_holder: is_slow && focus.calls.is_empty() && random.random(),
            read_only_chance: *[0.0, 0.7, 1.0, 1.0].choose(random).expect("there are chances"),
            end: AtomicUsize::new(0),
            last_cell: AtomicU32::new(0),
        }
    }

    /// Makes the first file.
    pub fn prologue(&self, random: &mut Random) -> Vec<Request> {
        let mut requests = vec![Request::Open(NAMES[0], Opening { create: true, ..Opening::default() })];
        requests.extend((self.geometry.origin > 0).then_some(Request::Truncate(0)));
        requests.extend(random.random_bool(0.7).then(|| self.write(0, random)));
        requests.push(Request::Close);
        requests
    }

    /// Reads all of the open file, and past its end.
    pub fn audit(&self) -> impl Iterator<Item = Request> {
        let starts = (0..=self.end.load(Relaxed) + MAX_WRITE).step_by(MAX_READ);
        starts.map(|start| Request::Read(start..start + MAX_READ)).chain([Request::Stat, Request::GetTag])
    }

    fn cells(&self, random: &mut Random) -> Range<Cell> {
        let length = if random.random_bool(0.6) { 1 } else { random.random_range(2..=MAX_WRITE as Cell) };
        let first = self.last_cell.fetch_add(length, Relaxed) + 1;
        first..first + length
    }

    fn write(&self, at: usize, random: &mut Random) -> Request {
        let cells = self.cells(random);
        self.end.fetch_max(at + cells.len(), Relaxed);
        Request::Write { at, cells }
    }
}

fn some(kinds: &[(Kind, u32)], counts: Range<usize>, random: &mut Random) -> Vec<Kind> {
    let count = random.random_range(counts);
    kinds.sample_weighted(random, count, |it| it.1).expect("weights are positive").map(|it| it.0).collect()
}

/// One thread's calls. Each is drawn when its turn comes, since it depends on how the others have fared.
pub struct Script<'a> {
    setting: &'a Setting,
    random: Random,
    kinds: Vec<Kind>,
    is_frail: bool,
    read_up_to: usize,
}

impl<'a> Script<'a> {
    pub fn draw(setting: &'a Setting, thread: usize, seed: u64, is_first_host: bool, host: &Host) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let count = *[1, 1, 2, setting.kinds.len()].choose(&mut random).expect("there are counts");
        let mut kinds = Vec::from_iter(setting.kinds.iter().copied().cycle().skip(thread).take(count));
        if setting.has_one_writer {
            let is_look = |kind: &Kind| LOOKS.iter().any(|look| look.0 == *kind);
            kinds = setting.kinds.iter().copied().filter(|kind| is_look(kind) != is_first_host).collect();
        }
        // A frail host makes changes under its locks, and another is ready to take them.
        if setting.has_frail_holder && (host.is_frail || random.random()) {
            kinds.push(Kind::Lock);
        }
        Self { setting, random, kinds, is_frail: host.is_frail, read_up_to: 0 }
    }

    pub fn length(&self) -> usize {
        self.setting.calls
    }

    pub fn rest(&mut self, is_first: bool) -> Duration {
        let Setting { rest, calls, has_lulls, is_staggered, .. } = *self.setting;
        if is_first && is_staggered && !self.is_frail {
            rest.mul_f64(self.random.random_range(0.0..calls as f64 / 4.0))
        } else if has_lulls && self.random.random_bool(0.1) {
            Duration::from_millis(self.random.random_range(900..2300))
        } else {
            rest.mul_f64(self.random.random_range(-1.0..1.0_f64).max(0.0))
        }
    }

    pub fn open(&mut self, is_first: bool) -> Request {
        let has = |kind| self.setting.kinds.contains(&kind);
        let create = has(Kind::Create) && self.random.random_bool(0.6);
        // An `open` that fails does not say which file it may have emptied.
        let may_truncate = has(Kind::Truncate) && self.setting.geometry.origin == 0 && !self.is_frail;
        let mut opening = Opening {
            create,
            exclusive: create && self.random.random_bool(0.3),
            truncate: may_truncate && self.random.random_bool(0.2),
            sync: self.random.random_bool(0.1),
            read_only: false,
        };
        // Beside another host's descriptor for writing, an owner buffers nothing.
        let writes = opening.truncate || self.kinds.iter().any(|kind| kind.needs_to_write());
        opening.read_only = !writes && self.random.random_bool(self.setting.read_only_chance);
        let has_other_names = has(Kind::Create) || has(Kind::Rename) || has(Kind::Link);
        Request::Open(if has_other_names && !is_first { self.name() } else { NAMES[0] }, opening)
    }

    /// For a thread that has a file open, and perhaps locked.
    pub fn next(&mut self, is_locked: bool) -> Request {
        let (setting, end) = (self.setting, self.setting.end.load(Relaxed));
        let near_end = end.saturating_sub(self.random.random_range(0..8));
        let inside = if self.random.random_bool(0.8) { near_end } else { self.random.random_range(0..=end) };
        let length = self.random.random_range(1..=MAX_WRITE);
        let mut kind = *self.kinds.choose(&mut self.random).unwrap_or(&Kind::ReadEnd);
        // A frail holder keeps its lock for most of the round.
        if setting.has_frail_holder && self.is_frail && self.random.random_bool(0.8) {
            kind = if is_locked { *self.kinds.first().unwrap_or(&kind) } else { Kind::Lock };
        }
        match kind {
            Kind::Overwrite => setting.write(inside.saturating_sub(MAX_WRITE), &mut self.random),
            Kind::Extend => {
                setting.write((end + self.random.random_range(0..4)).saturating_sub(1), &mut self.random)
            }
            Kind::Append => {
                let cells = setting.cells(&mut self.random);
                setting.end.fetch_add(cells.len(), Relaxed);
                Request::Append { cells, asks_where: self.random.random_bool(0.1) }
            }
            Kind::ReadInside => self.read(inside.saturating_sub(MAX_WRITE), length),
            Kind::ReadEnd => self.read(near_end.saturating_sub(MAX_WRITE), MAX_READ + length),
            Kind::ReadOn => self.read(if self.read_up_to > end { 0 } else { self.read_up_to }, 1),
            // Readers of one range share their fetches.
            Kind::ReadStart => self.read(0, 2),
            Kind::Peek => Request::Peek(inside.saturating_sub(length - 1)),
            Kind::Stat => Request::Stat,
            Kind::Sync => Request::Sync,
            Kind::Reopen | Kind::Create => Request::Close,
            Kind::Truncate => {
                let size = inside + self.random.random_range(0..3);
                setting.end.store(size, Relaxed);
                Request::Truncate(size)
            }
            Kind::Allocate => {
                setting.end.fetch_max(near_end + length, Relaxed);
                Request::Allocate(near_end + length)
            }
            Kind::Punch => Request::Punch(inside..inside + length),
            Kind::Chmod => Request::Chmod(0o600 | self.random.random_range(0..0o100)),
            Kind::Tag if self.random.random() => Request::SetTag(self.random.random_range(1..=u8::MAX)),
            Kind::Tag => Request::GetTag,
            Kind::Lock if is_locked => Request::Lock(LockKind::Unlock),
            Kind::Lock => Request::Lock(if self.random.random() { LockKind::Read } else { LockKind::Write }),
            Kind::Find => Request::Find(self.name()),
            Kind::List => Request::List,
            Kind::Unlink => Request::Unlink(self.name()),
            Kind::Link => Request::Link(self.name()),
            Kind::Rename => {
                let modes =
                    [RenameMode::Replace, RenameMode::Replace, RenameMode::NoReplace, RenameMode::Exchange];
                let names = Vec::from_iter(NAMES.sample(&mut self.random, 2).copied());
                Request::Rename(names[0], names[1], *modes.choose(&mut self.random).expect("there are modes"))
            }
        }
    }

    fn read(&mut self, start: usize, length: usize) -> Request {
        self.read_up_to = start + length;
        Request::Read(start..start + length)
    }

    fn name(&mut self) -> char {
        *NAMES.choose(&mut self.random).expect("there are names")
    }
}
