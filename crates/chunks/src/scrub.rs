//! Checks the log and the index as they are on the device, where caches would hide damage until the next start.
//!
//! A sector is bad if it fails its checksum, cannot be read, or is zeros in a page that the index has used.
//! The log is read only when the drive is opened, and its
//! changes are also in memory, so after a checkpoint a bad page of it can simply be zeroed. A bad sector of the index
//! is rewritten if the page cache still has a good copy, or if only one bit has flipped.

use catena_types::{Buffer, ChainId, ChunkId};
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::disk::directory::{INDEX_FILE, LOG_FILE, LOG_MIRROR_FILE, SCRUB_FILE};
use crate::disk::sector::{self, SECTOR_BYTES};
use crate::disk::{DiskFile, PAGE_BYTES};
use crate::engine::Engine;
use crate::{Drive, Error, Result};

const STEP_BYTES: usize = 1 << 20;
const ALIGNMENT: u64 = PAGE_BYTES as u64;

/// Where a scrub of the whole drive resumes. It checks the index, the log, and then each chain in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScrubPlace {
    /// At this offset of the index.
    Records(u64),
    /// Above this chunk.
    Chunks(ChainId, ChunkId),
}

impl ScrubPlace {
    pub const START: Self = Self::Records(0);
}

/// What one step of [`Drive::scrub_records`] did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scrubbed {
    pub bytes: u32,
    /// How much of the index is done.
    pub index_offset: u64,
    pub repaired_sectors: u32,
    /// Sectors of the index that are beyond repair. The drive carries on until it needs one, if it ever does.
    pub lost_sectors: u32,
}

impl Drive {
    /// What was last given to [`Self::record_scrub_place`], or the start.
    pub fn scrub_place(&self) -> ScrubPlace {
        self.engine.directory.read_sidecar(SCRUB_FILE).unwrap_or(ScrubPlace::START)
    }

    /// Durable on return. An error leaves the drive in use.
    pub fn record_scrub_place(&self, place: ScrubPlace) -> std::io::Result<()> {
        self.engine.directory.write_sidecar(SCRUB_FILE, &place)
    }

    /// Goes through the index from `index_offset`, and then the log. Calls `after_step` after each MiB until that
    /// returns false.
    pub fn scrub_records(
        &self,
        mut index_offset: u64,
        mut after_step: impl FnMut(Scrubbed) -> bool,
    ) -> Result<()> {
        let engine = &*self.engine;
        engine.health()?;
        // Repairing the log takes a checkpoint, which needs an intact index.
        for name in
            [INDEX_FILE, LOG_FILE].into_iter().chain(engine.log.has_mirror().then_some(LOG_MIRROR_FILE))
        {
            let cached = engine.fail_on_error(engine.directory.open(name))?;
            let file = Records { engine, name, direct: engine.fail_on_error(cached.uncached())?, cached };
            let mut offset = if name == INDEX_FILE { index_offset } else { 0 };
            while let Some(start) = engine.fail_on_error(file.next_data(offset))? {
                offset = start + STEP_BYTES as u64;
                index_offset = if name == INDEX_FILE { offset } else { index_offset };
                if !after_step(Scrubbed { index_offset, ..engine.fail_on_error(file.scrub(start))? }) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Stops the drive as damaged, so that its server reformats it and refills it from other replicas.
    pub fn mark_damaged(&self) {
        let _ = self
            .engine
            .fail_on_error::<()>(Err(Error::Damaged("the scrubber found sectors beyond repair".into())));
    }
}

struct Records<'a> {
    engine: &'a Engine,
    name: &'a str,
    cached: DiskFile,
    direct: DiskFile,
}

impl Records<'_> {
    fn next_data(&self, offset: u64) -> std::io::Result<Option<u64>> {
        if self.name == INDEX_FILE && offset < self.engine.index.known_pages.end() {
            return Ok(Some(offset));
        }
        match seek(self.cached.handle(), SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => Ok(None),
            start => Ok(Some(start? / ALIGNMENT * ALIGNMENT)),
        }
    }

    /// Checks one step without a lock. If sectors seem bad, it checks them again with writers blocked, since a write to
    /// them may have been in flight.
    fn scrub(&self, offset: u64) -> Result<Scrubbed> {
        let (bytes, bad) = self.bad_sectors(offset)?;
        let mut scrubbed = Scrubbed { bytes, ..Scrubbed::default() };
        let repair_all = || {
            // The index's file then lacks pages that the tree has, and the log's pages are still needed.
            if self.engine.index.is_behind() {
                return Ok(());
            }
            for number in self.bad_sectors(offset)?.1 {
                let is_repaired = self.repair(number)?;
                *(if is_repaired { &mut scrubbed.repaired_sectors } else { &mut scrubbed.lost_sectors }) += 1;
            }
            Ok(self.cached.sync()?)
        };
        match self.name {
            _ if bad.is_empty() => {}
            INDEX_FILE => self.engine.between_checkpoints(repair_all)?,
            _ => self.engine.with_log_checkpointed(repair_all)?,
        }
        Ok(scrubbed)
    }

    /// The number of bytes in the step at `offset`, and the numbers of its bad sectors.
    fn bad_sectors(&self, offset: u64) -> Result<(u32, Vec<u64>)> {
        let mut buffer = Buffer::new(STEP_BYTES);
        let length = self.direct.read_past_errors(offset, &mut buffer)?;
        let sectors = (offset / SECTOR_BYTES as u64..).zip(buffer[..length].chunks_exact(SECTOR_BYTES));
        let bad = sectors
            .filter(|&(number, bytes)| !sector::is_intact(number, bytes) || self.is_zeroed(number, bytes));
        Ok((length as u32, bad.map(|(number, _)| number).collect()))
    }

    fn is_zeroed(&self, number: u64, sector: &[u8]) -> bool {
        self.name == INDEX_FILE && sector == [0; SECTOR_BYTES] && self.engine.index.known_pages.covers(number)
    }

    /// Writes the sector's whole page, since the kernel would first try to read a page that is only partly written.
    fn repair(&self, number: u64) -> Result<bool> {
        let offset = number * SECTOR_BYTES as u64;
        let (start, mut page) = (offset / ALIGNMENT * ALIGNMENT, vec![0; PAGE_BYTES]);
        if self.name == INDEX_FILE {
            let Ok(length) = self.cached.read_some(start, &mut page) else { return Ok(false) };
            page.truncate(length);
            let sector = page.as_chunks_mut().0.get_mut((offset - start) as usize / SECTOR_BYTES);
            if !sector
                .is_some_and(|sector| sector::correct(number, sector) && !self.is_zeroed(number, sector))
            {
                return Ok(false);
            }
        }
        self.cached.write(start, &page)?;
        Ok(true)
    }
}
