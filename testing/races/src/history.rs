//! What was asked, what was answered, and when.
//!
//! Files are made of *cells*, whose size differs from round to round. Every position and length counts cells.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use catena_client::{LockKind, RenameMode};

/// The unit of atomicity that the documents give.
pub const CHUNK_BYTES: u64 = 4 << 20;
pub const NAMES: [char; 3] = ['a', 'b', 'c'];
/// Those of a new file.
pub const PERMISSIONS: u16 = 0o600;

/// Says which write filled the cell, and with which of its cells. Zero is a hole, and no other is written
/// twice.
pub type Cell = u32;
/// What nobody wrote: a torn cell, or part of one.
pub const GARBAGE: Cell = Cell::MAX;
/// Stands in the checker's model for every written cell that no later call sees.
pub const UNSEEN: Cell = GARBAGE - 1;

#[derive(Clone, Copy, Debug)]
/// How a round's cells map to byte offsets.
pub struct Geometry {
    /// The offset of the first cell. Nothing touches the bytes before it.
    pub origin: u64,
    /// A multiple of four, such that no cell lies in two chunks.
    pub cell_bytes: u64,
}

impl Geometry {
    pub fn offset(self, position: usize) -> u64 {
        self.origin + position as u64 * self.cell_bytes
    }

    /// An offset that is not between cells gives a position that no file has.
    pub fn position(self, offset: u64) -> usize {
        let bytes = offset.checked_sub(self.origin).filter(|bytes| bytes.is_multiple_of(self.cell_bytes));
        bytes.map_or(usize::MAX, |bytes| (bytes / self.cell_bytes) as usize)
    }

    /// The parts of a range that lie in one chunk each.
    pub fn pieces(self, range: Range<usize>) -> Vec<Range<usize>> {
        let chunk = |position: &usize| self.offset(*position) / CHUNK_BYTES;
        let positions = Vec::from_iter(range);
        let pieces = positions.chunk_by(|one, other| chunk(one) == chunk(other));
        pieces.map(|piece| piece[0]..piece[0] + piece.len()).collect()
    }

    pub fn encode(self, cells: Range<Cell>) -> Vec<u8> {
        Vec::from_iter(cells.map(|cell| self.fill(cell))).concat()
    }

    pub fn decode(self, bytes: &[u8]) -> Vec<Cell> {
        let decode = |bytes: &[u8]| {
            let cell = bytes.first_chunk().map_or(GARBAGE, |word| Cell::from_le_bytes(*word));
            if cell < UNSEEN && bytes == self.fill(cell) { cell } else { GARBAGE }
        };
        bytes.chunks(self.cell_bytes as usize).map(decode).collect()
    }

    fn fill(self, cell: Cell) -> Vec<u8> {
        cell.to_le_bytes().repeat(self.cell_bytes as usize / size_of::<Cell>())
    }
}

#[derive(Clone, Copy, Debug, Default)]
/// The flags of an `open`.
pub struct Opening {
    pub create: bool,
    pub exclusive: bool,
    pub truncate: bool,
    pub sync: bool,
    pub read_only: bool,
}

/// Those from `Close` on are about the file that the thread has open.
#[derive(Clone, Debug)]
pub enum Request {
    Open(char, Opening),
    Find(char),
    Unlink(char),
    Rename(char, char, RenameMode),
    List,
    Close,
    Sync,
    Write {
        at: usize,
        cells: Range<Cell>,
    },
    /// A caller that `asks_where` is told, if its kind of host can tell.
    Append {
        cells: Range<Cell>,
        asks_where: bool,
    },
    Read(Range<usize>),
    /// Reads the start of a cell through a mapping that the thread keeps. A page that fails gives no cell.
    Peek(usize),
    Stat,
    Truncate(usize),
    Allocate(usize),
    Punch(Range<usize>),
    Chmod(u16),
    /// Sets an extended attribute.
    SetTag(u8),
    GetTag,
    Lock(LockKind),
    Link(char),
}

#[derive(Clone, Debug, PartialEq, Eq)]
/// What a call returned.
pub enum Answer {
    Done,
    At(usize),
    Cells(Vec<Cell>),
    Status { size: usize, links: u32, permissions: u16 },
    Tag(u8),
    Entries(Vec<(char, u64)>),
    Failed(i32),
}

#[derive(Clone, Debug)]
/// One recorded call: who made it, when, and what the answer was.
pub struct Call {
    pub host: String,
    /// Its host may have been silent past its lease, or have crashed.
    pub is_frail: bool,
    /// Its host's serving process is killed.
    pub may_crash: bool,
    /// Besides those crashes, its host may have been silent past its lease.
    pub is_also_silenced: bool,
    /// The meta leader may have changed. A new one learns only gradually who has a file open for writing.
    pub meta_may_fail: bool,
    /// Its round writes so much that a writer may get range leases.
    pub may_be_slice: bool,
    /// Its caller was killed before it returned.
    pub was_killed: bool,
    pub thread: usize,
    /// The file that it was about, or that it found.
    pub inode: Option<u64>,
    pub request: Request,
    pub answer: Answer,
    /// Since the round began.
    pub time: Range<Duration>,
}

impl Request {
    pub fn changes_contents(&self) -> bool {
        use Request::{Allocate, Append, Punch, Truncate, Write};
        matches!(self, Write { .. } | Append { .. } | Truncate(_) | Allocate(_) | Punch(_))
    }
}

impl Call {
    /// Whether its host may have been silent past its lease.
    pub fn may_expire(&self) -> bool {
        self.is_frail && !self.only_crashes()
    }

    /// Whether its host is frail only because its serving process is killed.
    pub fn only_crashes(&self) -> bool {
        self.may_crash && !self.is_also_silenced
    }

    pub fn errno(&self) -> Option<i32> {
        if let Answer::Failed(errno) = self.answer { Some(errno) } else { None }
    }
}

impl fmt::Display for Call {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, thread, request, answer, .. } = self;
        let [start, end] = [self.time.start, self.time.end].map(|time| time.as_secs_f64() * 1e3);
        let inode = self.inode.map_or_else(String::new, |inode| format!("inode {inode}"));
        write!(
            formatter,
            "{start:10.3} to {end:10.3} ms  {host:9} thread {thread}  {inode:12} {request:?} -> {answer:?}"
        )
    }
}
