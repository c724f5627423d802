//! The ring of recent changes.
//!
//! A batch starts on a page, so it never rewrites a page of an earlier one, and is synced before the
//! next is written. Only the last batch can be torn, and nobody was told that it was durable.

use catena_types::checksum;
use serde::{Deserialize, Serialize};

use crate::carried::{Cargo, Piece};
use crate::disk::DiskFile;
use crate::record::{Change, Key, encode};
use crate::sector::{self, CONTENT_BYTES, SECTOR_BYTES};
use crate::{Error, Result};

const PAGE_SECTORS: usize = 8;
const PAGE_BYTES: usize = PAGE_SECTORS * SECTOR_BYTES;
const PAGE_CONTENT_BYTES: usize = PAGE_SECTORS * CONTENT_BYTES;
/// The number of batches before this one, the length of its body, and the body's checksum.
const HEADER_BYTES: usize = 16;
/// The ring starts as a hole. Filling it a step ahead spares most syncs the host's own records of space.
const FILL_PAGES: u64 = 64;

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

pub struct Log {
    file: DiskFile,
    pages: u64,
}

impl Log {
    pub fn format(file: &DiskFile, pages: u64) -> Result<()> {
        file.set_length(pages * PAGE_BYTES as u64)?;
        Ok(file.sync()?)
    }

    pub fn open(file: DiskFile, pages: u64) -> Result<Self> {
        if file.length()? != pages * PAGE_BYTES as u64 {
            return Err(Error::Damaged("the log has the wrong length".into()));
        }
        Ok(Self { file, pages })
    }

    pub fn pages(&self) -> u64 {
        self.pages
    }

    /// The most that one change may take. A batch stays under twice this, so under half of the ring.
    pub fn change_limit_bytes(&self) -> usize {
        self.pages as usize / 4 * PAGE_CONTENT_BYTES - HEADER_BYTES
    }

    /// Durably writes `cargo` and the first of `changes`, as many as fit, and returns their number and the
    /// log's new end. The half of the ring that follows `end` must be free.
    pub fn append(
        &self,
        end: Position,
        cargo: &Cargo,
        changes: &[(Key, Change)],
    ) -> Result<(usize, Position)> {
        let mut body = encode(cargo);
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
        for (page, content) in (end.pages..).zip(batch.chunks(PAGE_CONTENT_BYTES)) {
            if page < self.pages && page.is_multiple_of(FILL_PAGES) {
                // Page by page: one write would leave a large folio, which is written back whole when dirty.
                for page in page..self.pages.min(page + FILL_PAGES) {
                    self.file.write(page * PAGE_BYTES as u64, &[0; PAGE_BYTES])?;
                }
            }
            self.write_page(page % self.pages, content)?;
        }
        self.file.sync()?;
        Ok((count, Position { batches: end.batches + 1, pages: end.pages + pages }))
    }

    fn write_page(&self, page: u64, content: &[u8]) -> Result<()> {
        let mut sectors = Vec::with_capacity(PAGE_BYTES);
        for (number, content) in (page * PAGE_SECTORS as u64..).zip(content.chunks(CONTENT_BYTES)) {
            sector::seal(number, content, &mut sectors);
        }
        Ok(self.file.write(page * PAGE_BYTES as u64, &sectors)?)
    }

    pub fn replay(&self, start: Position) -> Result<Replay> {
        let mut ring = Ring(vec![0; self.pages as usize * PAGE_BYTES]);
        self.file.read_around_holes(&mut ring.0)?;
        let (mut changes, mut pieces, mut end) = (Vec::new(), Vec::new(), start);
        while let Some((_, body)) = ring.batch(end.pages, |number| number == end.batches)? {
            let (cargo, mut rest) = postcard::take_from_bytes(&body)?;
            match cargo {
                Cargo::Synced => pieces.clear(),
                Cargo::Carried(more) => pieces.extend(more),
            }
            while !rest.is_empty() {
                let change;
                (change, rest) = postcard::take_from_bytes(rest)?;
                changes.push(change);
            }
            end = Position { batches: end.batches + 1, pages: end.pages + pages_for(body.len()) };
        }
        // A write that the disk lost or zeroed looks like the end, but for the batches that follow it.
        match (0..self.pages).find_map(|page| ring.batch(page, |number| number > end.batches).ok()?) {
            Some((later, _)) => {
                Err(Error::Damaged(format!("the log has batch {later} but not {}", end.batches)))
            }
            None => Ok(Replay { changes, pieces, end }),
        }
    }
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
        Ok(if never_written { &sector[..CONTENT_BYTES] } else { sector::unseal("log", number, sector)? })
    }
}
