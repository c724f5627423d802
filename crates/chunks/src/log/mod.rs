//! The write-ahead log: a ring of the changes since the last checkpoint, with one *batch* for each group commit.
//! [`inline`] copies small writes into it, and [`watermark`] detects a drive whose log has gone back in time.
//!
//! A batch starts on a page, so it never rewrites a page of an earlier one, and is synced before the next is written.
//! Only the last batch can be torn, and a torn batch was never acknowledged.
//!
//! Each batch is then copied to the same place in a mirror file, so that one bad or lost sector loses nothing. Writers do not
//! wait for the mirror to be synced. After the death of the process it is complete; after a power cut it may lack the
//! last second. If the log has a bad sector where the mirror has no batch, recovery takes that for the end of the log.
//! The drive's [commit watermark](watermark) then decides whether the drive can prove that it has lost nothing, and a
//! drive that cannot prove it serves a chain only after a comparison with another replica, or after `catena trust`.
//!
//! A batch's later pages hold bytes that users chose, and stay in the ring for a lap. Any of them may imitate the start
//! of a batch, so recovery believes a page in only two cases:
//! - It directly follows a real batch, and has the next number. An older page that has that number is erased before the
//!   batch in front of it is written.
//! - Its batch has the [`seal`], which depends on a number that never leaves the drive. Such a batch is replayed only if
//!   it has the next number and is at the ring's start, where the log goes on if the rest of a lap cannot be allocated.
//!   Elsewhere it shows that the disk has lost an earlier one.

pub(crate) mod inline;
pub(crate) mod watermark;

use std::io;
use std::time::{Duration, Instant};

use catena_types::{ChunkId, checksum};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::inline::{BatchData, Piece};
use crate::disk::directory::{Directory, LOG_FILE, LOG_MIRROR_FILE};
use crate::disk::sector::{self, CONTENT_BYTES, SECTOR_BYTES};
use crate::disk::{DiskFile, PAGE_BYTES, unless_full};
use crate::half_hashes::{encode_change, push_change};
use crate::record::{Change, Key, NO_CHAIN, encode};
use crate::{Error, Result};

const PAGE_SECTORS: usize = PAGE_BYTES / SECTOR_BYTES;
const PAGE_CONTENT_BYTES: usize = PAGE_SECTORS * CONTENT_BYTES;
/// The number of batches before this one, the length of its body, and the body's checksum.
const HEADER_BYTES: usize = 16;
/// The log file starts sparse, and is filled with zeros this many pages ahead. Most syncs then need not wait for the
/// file system to record an allocation.
const FILL_PAGES: u64 = 64;
/// A change may take a quarter of the ring.
const MIN_PAGES: u64 = 4;
/// How far the mirror on the device may lag behind the log.
pub const MIRROR_LAG: Duration = Duration::from_secs(1);

/// A place in the log: the batches before it, and the pages that they took over all laps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub batches: u64,
    pub pages: u64,
}

/// What the log holds after some position.
pub struct Replay {
    pub changes: Vec<(Key, Change)>,
    /// Writes that the data files may have lost, in their order.
    pub pieces: Vec<Piece>,
    pub end: Position,
}

/// The log file and its mirror. The engine keeps track of the ring's start and end.
pub struct Log {
    file: DiskFile,
    /// Absent if the drive had none, and no room to make one.
    mirror: Option<DiskFile>,
    mirror_unsynced_since: Mutex<Option<Instant>>,
    pages: u64,
    secret: u64,
    /// For each page, the batch number that it begins with in the log and in the mirror, truly or not.
    claims: Mutex<Vec<[Option<u64>; 2]>>,
}

impl Log {
    pub fn format(file: &DiskFile, pages: u64) -> Result<()> {
        file.set_length(pages * PAGE_BYTES as u64)?;
        Ok(file.sync()?)
    }

    /// [`Self::replay`] must come before the first [`Self::append`].
    pub fn open(directory: &Directory, pages: u64, secret: u64) -> Result<Self> {
        let file = directory.open(LOG_FILE)?;
        if pages < MIN_PAGES || Some(file.length()?) != pages.checked_mul(PAGE_BYTES as u64) {
            return Err(Error::Damaged("the log has the wrong length".into()));
        }
        let mirror = directory.create(LOG_MIRROR_FILE).and_then(|mirror| {
            if mirror.length()? != file.length()? {
                mirror.set_length(file.length()?)?;
            }
            Ok(mirror)
        });
        let mirror = match mirror {
            Err(_) if directory.file_system_space()?.1 == 0 => None,
            mirror => Some(mirror?),
        };
        // A killed process may have left pages that are visible but not yet durable.
        [&file].into_iter().chain(&mirror).try_for_each(DiskFile::sync)?;
        let claims = vec![[None; 2]; pages as usize].into();
        Ok(Self { file, mirror, mirror_unsynced_since: Mutex::default(), pages, secret, claims })
    }

    pub fn pages(&self) -> u64 {
        self.pages
    }

    /// The most that one change may take. A batch stays under twice this, so under half of the ring.
    pub fn change_limit_bytes(&self) -> usize {
        self.pages as usize / 4 * PAGE_CONTENT_BYTES - HEADER_BYTES
    }

    /// Durably writes `batch_data` and the first of `changes`, as many as fit, and returns their number and the
    /// log's new end. It takes no more than the `free_pages` that follow `end`.
    pub fn append(
        &self,
        end: Position,
        free_pages: u64,
        batch_data: &BatchData,
        changes: &[(Key, Change)],
    ) -> Result<(usize, Position)> {
        let mut body = encode(batch_data);
        body.extend(encode(&(seal(self.secret, end.batches), Change::ForgetChain)));
        let mut count = 0;
        let limit_bytes = self.change_limit_bytes().min(free_pages as usize / 2 * PAGE_CONTENT_BYTES);
        while count < changes.len() && (count == 0 || body.len() < limit_bytes) {
            encode_change(&mut body, &changes[count]);
            count += 1;
        }
        let length = (body.len() as u32).to_le_bytes();
        let mut batch =
            [&end.batches.to_le_bytes()[..], &length, &checksum(&body).to_le_bytes(), &body].concat();
        let pages = pages_for(body.len());
        if pages > free_pages {
            return Err(Error::Failed("its log and its file system are full; free some space".into()));
        }
        batch.resize(pages as usize * PAGE_CONTENT_BYTES, 0);
        let next = Position { batches: end.batches + 1, pages: end.pages + pages };
        self.erase_imitation(end)?;
        self.erase_imitation(next)?;
        let mut encoded = Vec::new();
        for (page, content) in (end.pages..).zip(batch.chunks(PAGE_CONTENT_BYTES)) {
            if page < self.pages && page.is_multiple_of(FILL_PAGES) {
                // Page by page: one write would leave a large folio, which is written back whole when dirty.
                for page in page..self.pages.min(page + FILL_PAGES) {
                    unless_full(self.file.write(page * PAGE_BYTES as u64, &[0; PAGE_BYTES]))?;
                }
            }
            let (offset, sectors) = encode_page(page % self.pages, content);
            self.file.write(offset, &sectors)?;
            self.claims.lock()[(page % self.pages) as usize] = [claimed_number(content); 2];
            encoded.push((offset, sectors));
        }
        self.file.sync()?;
        self.write_mirror(&encoded)?;
        Ok((count, next))
    }

    /// Durably zeroes the free page at `at`, if it begins like the batch that belongs there.
    fn erase_imitation(&self, at: Position) -> io::Result<()> {
        let page = at.pages % self.pages;
        let claims = self.claims.lock()[page as usize];
        for (file, claim) in [&self.file].into_iter().chain(&self.mirror).zip(claims) {
            if claim == Some(at.batches) {
                file.write(page * PAGE_BYTES as u64, &[0; PAGE_BYTES])?;
                file.sync()?;
                self.claims.lock()[page as usize] = claims.map(|_| None);
            }
        }
        Ok(())
    }

    /// Call it only for pages that are durable in the log, so that the mirror never has a batch that the log lost.
    fn write_mirror(&self, pages: &[(u64, Vec<u8>)]) -> io::Result<()> {
        let Some(mirror) = &self.mirror else { return Ok(()) };
        let written = pages.iter().try_for_each(|(offset, sectors)| mirror.write(*offset, sectors));
        self.mirror_unsynced_since.lock().get_or_insert_with(Instant::now);
        unless_full(written).map(drop)
    }

    /// Syncs the mirror if it has lagged for half of [`MIRROR_LAG`]. Call it at least that often.
    pub fn sync_mirror(&self) -> io::Result<()> {
        let is_due =
            self.mirror_unsynced_since.lock().take_if(|since| since.elapsed() >= MIRROR_LAG / 2).is_some();
        self.mirror.iter().filter(|_| is_due).try_for_each(DiskFile::sync)
    }

    /// Call it before the ring's pages are reused, so that a power cut cannot bring back a page of an earlier lap.
    pub fn sync_mirror_now(&self) -> io::Result<()> {
        self.mirror.iter().try_for_each(DiskFile::sync)
    }

    pub fn has_mirror(&self) -> bool {
        self.mirror.is_some()
    }

    fn read_ring(&self, file: Option<&DiskFile>) -> Result<Ring> {
        let mut ring = Ring(vec![0; self.pages as usize * PAGE_BYTES]);
        file.iter().try_for_each(|file| file.read_around_holes(&mut ring.0))?;
        Ok(ring)
    }

    /// Whether the batch before `end` is still in the ring, or else the log has never been written. If not, a replay that
    /// stopped at `end` began at a place that has been reused. The mirror does not count, because the previous release
    /// reuses the log's pages and leaves the mirror's. Call it after [`Self::replay`].
    pub fn has_batch_before(&self, end: Position) -> bool {
        let claims = self.claims.lock();
        let mut numbers = claims.iter().filter_map(|&[in_log, _]| in_log);
        match end.batches.checked_sub(1) {
            Some(last) => numbers.any(|number| number == last),
            None => numbers.next().is_none(),
        }
    }

    /// The same place in the log as `at`, but at the start of the ring's next lap.
    pub fn next_lap(&self, at: Position) -> Position {
        Position { pages: at.pages.next_multiple_of(self.pages), ..at }
    }

    fn next_batch(&self, rings: &[Ring; 2], end: Position) -> Result<Option<(Position, Batch)>> {
        let lap = self.next_lap(end);
        let at_next_lap = |ring: &Ring| {
            let batch = ring.batch(lap.pages, |number| number == lap.batches).ok()??;
            batch.is_sealed(self.secret).then_some((lap, batch))
        };
        Ok(batch_at(rings, end, self.secret)?
            .map(|batch| (end, batch))
            .or_else(|| rings.iter().find_map(at_next_lap)))
    }

    /// Reads every complete batch from `start` on. A missing batch that has successors is [`Error::Damaged`].
    pub fn replay(&self, start: Position) -> Result<Replay> {
        let rings = [self.read_ring(Some(&self.file))?, self.read_ring(self.mirror.as_ref())?];
        let claims_at =
            |page: usize| rings.each_ref().map(|ring| claimed_number(&ring.0[page * PAGE_BYTES..]));
        *self.claims.lock() = (0..self.pages as usize).map(claims_at).collect();
        let (mut changes, mut pieces, mut end) = (Vec::new(), Vec::new(), start);
        while let Some((at, batch)) = self.next_batch(&rings, end)? {
            match batch.data {
                BatchData::InDataFiles => pieces.clear(),
                BatchData::Inline(more) => pieces.extend(more.into_iter().map(Piece::padded)),
            }
            changes.extend(batch.changes);
            end = Position { batches: end.batches + 1, pages: at.pages + batch.pages };
        }
        // A write that the disk lost or zeroed looks like the end of the log. Only a later batch reveals it.
        let later_in = |ring: &Ring| {
            let batch = |page| ring.batch(page, |number| number > end.batches).ok()?;
            (0..self.pages).filter_map(batch).find(|batch| batch.is_sealed(self.secret))
        };
        match rings.iter().find_map(later_in) {
            Some(later) => {
                Err(Error::Damaged(format!("the log has batch {} but not {}", later.number, end.batches)))
            }
            None => Ok(Replay { changes, pieces, end }),
        }
    }
}

/// The key of each batch's first change, which changes nothing. The previous release reads it, and does not write it.
fn seal(secret: u64, batch: u64) -> Key {
    (NO_CHAIN, ChunkId { index: secret ^ batch, ..ChunkId::default() })
}

/// The batch at `at`, from the log or else from its mirror. It is an error if both have a bad sector there.
/// The mirror's must be sealed, because the previous release leaves that file behind when it reformats a drive.
fn batch_at([log, mirror]: &[Ring; 2], at: Position, secret: u64) -> Result<Option<Batch>> {
    let read = |ring: &Ring| ring.batch(at.pages, |number| number == at.batches);
    let is_log_bad = match read(log) {
        Ok(Some(batch)) => return Ok(Some(batch)),
        outcome => outcome.is_err(),
    };
    match read(mirror) {
        Ok(Some(batch)) if batch.is_sealed(secret) => {
            tracing::warn!(batch = at.batches, "the log has a bad sector; reading its mirror");
            Ok(Some(batch))
        }
        Err(error) if is_log_bad => Err(error),
        _ if is_log_bad => {
            // Before `catena trust`, the operator looks for this message to learn that the drive may have lost writes.
            tracing::warn!(
                batch = at.batches,
                "the log has a bad sector, and its mirror has no batch there; the last writes may be lost"
            );
            Ok(None)
        }
        _ => Ok(None),
    }
}

/// The number of the batch that a page with this content would begin, unless that batch would be empty.
fn claimed_number(content: &[u8]) -> Option<u64> {
    let (number, rest) = content.split_first_chunk()?;
    (!rest.starts_with(&[0; 4])).then(|| u64::from_le_bytes(*number))
}

/// The page's offset in the file, and its sectors.
fn encode_page(page: u64, content: &[u8]) -> (u64, Vec<u8>) {
    let mut sectors = Vec::with_capacity(PAGE_BYTES);
    for (number, content) in (page * PAGE_SECTORS as u64..).zip(content.chunks(CONTENT_BYTES)) {
        sector::encode(number, content, &mut sectors);
    }
    (page * PAGE_BYTES as u64, sectors)
}

fn pages_for(body_bytes: usize) -> u64 {
    (HEADER_BYTES + body_bytes).div_ceil(PAGE_CONTENT_BYTES) as u64
}

struct Batch {
    number: u64,
    pages: u64,
    data: BatchData,
    changes: Vec<(Key, Change)>,
}

impl Batch {
    fn is_sealed(&self, secret: u64) -> bool {
        self.changes.first().is_some_and(|(key, _)| *key == seal(secret, self.number))
    }

    fn decode(number: u64, body: &[u8]) -> Option<Self> {
        let (data, mut rest) = postcard::take_from_bytes(body).ok()?;
        let mut changes = Vec::new();
        while !rest.is_empty() {
            let change;
            (change, rest) = postcard::take_from_bytes(rest).ok()?;
            push_change(&mut changes, change);
        }
        Some(Self { number, pages: pages_for(body.len()), data, changes })
    }
}

struct Ring(Vec<u8>);

impl Ring {
    /// The batch at `page`, if a whole one with a wanted number is there.
    fn batch(&self, page: u64, wanted: impl Fn(u64) -> bool) -> Result<Option<Batch>> {
        let first = page * PAGE_SECTORS as u64;
        let header = self.content(first)?;
        let word =
            |at: usize| u32::from_le_bytes([header[at], header[at + 1], header[at + 2], header[at + 3]]);
        let length = word(8) as usize;
        let number = claimed_number(header).filter(|&number| wanted(number) && length <= self.0.len());
        let Some(number) = number else { return Ok(None) };
        let mut body = header[HEADER_BYTES..].to_vec();
        for sector in 1..(HEADER_BYTES + length).div_ceil(CONTENT_BYTES) {
            body.extend_from_slice(self.content(first + sector as u64)?);
        }
        body.truncate(length);
        Ok(if checksum(&body) == word(12) { Batch::decode(number, &body) } else { None })
    }

    fn content(&self, sector: u64) -> Result<&[u8]> {
        let number = sector % (self.0.len() / SECTOR_BYTES) as u64;
        let sector = &self.0[number as usize * SECTOR_BYTES..][..SECTOR_BYTES];
        let never_written = sector == [0; SECTOR_BYTES];
        Ok(if never_written { &sector[..CONTENT_BYTES] } else { sector::decode("log", number, sector)? })
    }
}
