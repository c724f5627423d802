//! The write-ahead log: a ring of the changes since the last checkpoint, with one *batch* for each group commit.
//! [`inline`] copies small writes into it, and [`watermark`] detects a drive whose log has gone back in time.
//!
//! A batch starts on a page, so it never rewrites a page of an earlier one, and is synced before the next is written.
//! Only the last batch can be torn, and a torn batch was never acknowledged.
//!
//! Each batch is then copied to the same place in a mirror file, so that one bad sector loses nothing. Writers do not
//! wait for the mirror to be synced. After the death of the process it is complete; after a power cut it may lack the
//! last second. If the log has a bad sector where the mirror has no batch, recovery takes that for the end of the log.
//! The drive's [commit watermark](watermark) then decides whether the drive can prove that it has lost nothing, and a
//! drive that cannot prove it serves a chain only after a comparison with another replica, or after `catena trust`.

pub(crate) mod inline;
pub(crate) mod watermark;

use std::cell::LazyCell;
use std::io;
use std::time::{Duration, Instant};

use catena_types::checksum;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::inline::{BatchData, Piece};
use crate::disk::directory::{Directory, LOG_FILE, LOG_MIRROR_FILE};
use crate::disk::sector::{self, CONTENT_BYTES, SECTOR_BYTES};
use crate::disk::{DiskFile, PAGE_BYTES, unless_full};
use crate::record::{Change, Key, encode};
use crate::{Error, Result};

const PAGE_SECTORS: usize = PAGE_BYTES / SECTOR_BYTES;
const PAGE_CONTENT_BYTES: usize = PAGE_SECTORS * CONTENT_BYTES;
/// The number of batches before this one, the length of its body, and the body's checksum.
const HEADER_BYTES: usize = 16;
/// The log file starts sparse, and is filled with zeros this many pages ahead. Most syncs then need not wait for the
/// file system to record an allocation.
const FILL_PAGES: u64 = 64;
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
}

impl Log {
    pub fn format(file: &DiskFile, pages: u64) -> Result<()> {
        file.set_length(pages * PAGE_BYTES as u64)?;
        Ok(file.sync()?)
    }

    pub fn open(directory: &Directory, pages: u64) -> Result<Self> {
        let file = directory.open(LOG_FILE)?;
        if file.length()? != pages * PAGE_BYTES as u64 {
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
        Ok(Self { file, mirror, mirror_unsynced_since: Mutex::default(), pages })
    }

    pub fn pages(&self) -> u64 {
        self.pages
    }

    /// The most that one change may take. A batch stays under twice this, so under half of the ring.
    pub fn change_limit_bytes(&self) -> usize {
        self.pages as usize / 4 * PAGE_CONTENT_BYTES - HEADER_BYTES
    }

    /// Durably writes `batch_data` and the first of `changes`, as many as fit, and returns their number and the
    /// log's new end. The half of the ring that follows `end` must be free.
    pub fn append(
        &self,
        end: Position,
        batch_data: &BatchData,
        changes: &[(Key, Change)],
    ) -> Result<(usize, Position)> {
        let mut body = encode(batch_data);
        let mut count = 0;
        while count < changes.len() && body.len() < self.change_limit_bytes() {
            body.extend(encode(&changes[count]));
            count += 1;
        }
        let length = (body.len() as u32).to_le_bytes();
        let mut batch =
            [&end.batches.to_le_bytes()[..], &length, &checksum(&body).to_le_bytes(), &body].concat();
        let pages = pages_for(body.len());
        batch.resize(pages as usize * PAGE_CONTENT_BYTES, 0);
        let mut encoded = Vec::new();
        for (page, content) in (end.pages..).zip(batch.chunks(PAGE_CONTENT_BYTES)) {
            if page < self.pages && page.is_multiple_of(FILL_PAGES) {
                // Page by page: one write would leave a large folio, which is written back whole when dirty.
                for page in page..self.pages.min(page + FILL_PAGES) {
                    self.file.write(page * PAGE_BYTES as u64, &[0; PAGE_BYTES])?;
                }
            }
            let (offset, sectors) = encode_page(page % self.pages, content);
            self.file.write(offset, &sectors)?;
            encoded.push((offset, sectors));
        }
        self.file.sync()?;
        self.write_mirror(&encoded)?;
        Ok((count, Position { batches: end.batches + 1, pages: end.pages + pages }))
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

    pub fn has_mirror(&self) -> bool {
        self.mirror.is_some()
    }

    fn read_ring(&self, file: Option<&DiskFile>) -> Result<Ring> {
        let mut ring = Ring(vec![0; self.pages as usize * PAGE_BYTES]);
        file.iter().try_for_each(|file| file.read_around_holes(&mut ring.0))?;
        Ok(ring)
    }

    /// Reads every complete batch from `start` on. A missing batch that has successors is [`Error::Damaged`].
    pub fn replay(&self, start: Position) -> Result<Replay> {
        let ring = self.read_ring(Some(&self.file))?;
        let mirror = LazyCell::new(|| self.read_ring(self.mirror.as_ref()));
        let batch_at = |at: Position| {
            ring.batch(at.pages, |number| number == at.batches).or_else(|error| {
                tracing::warn!(%error, batch = at.batches, "the log has a bad sector; reading its mirror");
                mirror.as_ref().map_err(Error::clone)?.batch(at.pages, |number| number == at.batches)
            })
        };
        let (mut changes, mut pieces, mut end) = (Vec::new(), Vec::new(), start);
        while let Some((_, body)) = batch_at(end)? {
            let (batch_data, mut rest) = postcard::take_from_bytes(&body)?;
            match batch_data {
                BatchData::InDataFiles => pieces.clear(),
                BatchData::Inline(more) => pieces.extend(more),
            }
            while !rest.is_empty() {
                let change;
                (change, rest) = postcard::take_from_bytes(rest)?;
                changes.push(change);
            }
            end = Position { batches: end.batches + 1, pages: end.pages + pages_for(body.len()) };
        }
        // A write that the disk lost or zeroed looks like the end of the log. Only a later batch reveals it.
        match (0..self.pages).find_map(|page| ring.batch(page, |number| number > end.batches).ok()?) {
            Some((later, _)) => {
                Err(Error::Damaged(format!("the log has batch {later} but not {}", end.batches)))
            }
            None => Ok(Replay { changes, pieces, end }),
        }
    }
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

struct Ring(Vec<u8>);

impl Ring {
    /// The number and body of the batch at `page`, if a whole one with a wanted number is there.
    fn batch(&self, page: u64, wanted: impl Fn(u64) -> bool) -> Result<Option<(u64, Vec<u8>)>> {
        let first = page * PAGE_SECTORS as u64;
        let header = self.content(first)?;
        let word =
            |at: usize| u32::from_le_bytes([header[at], header[at + 1], header[at + 2], header[at + 3]]);
        let (number, length) = (u64::from(word(0)) | u64::from(word(4)) << 32, word(8) as usize);
        if !wanted(number) || length == 0 || length > self.0.len() {
            return Ok(None);
        }
        let mut body = header[HEADER_BYTES..].to_vec();
        for sector in 1..(HEADER_BYTES + length).div_ceil(CONTENT_BYTES) {
            body.extend_from_slice(self.content(first + sector as u64)?);
        }
        body.truncate(length);
        Ok((checksum(&body) == word(12)).then_some((number, body)))
    }

    fn content(&self, sector: u64) -> Result<&[u8]> {
        let number = sector % (self.0.len() / SECTOR_BYTES) as u64;
        let sector = &self.0[number as usize * SECTOR_BYTES..][..SECTOR_BYTES];
        let never_written = sector == [0; SECTOR_BYTES];
        Ok(if never_written { &sector[..CONTENT_BYTES] } else { sector::decode("log", number, sector)? })
    }
}
