//! Checks the log and the index as they are on the device, where caches would hide damage until the next start.
//!
//! The log is only ever read after a crash, and memory has all that it holds: a checkpoint makes a bad sector
//! dispensable. A bad sector of the index is rewritten if the page cache still has it, or if one bit is to blame.
//! A sector is bad if it fails its checksum or cannot be read.

use catena_types::Buffer;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

use crate::directory::{INDEX_FILE, LOG_FILE, LOG_MIRROR_FILE};
use crate::disk::{DiskFile, PAGE_BYTES};
use crate::engine::Engine;
use crate::sector::{self, SECTOR_BYTES};
use crate::{Drive, Error, Result};

const STEP_BYTES: usize = 1 << 20;
const ALIGNMENT: u64 = PAGE_BYTES as u64;

/// What one step of [`Drive::scrub_records`] did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scrubbed {
    pub bytes: u32,
    pub mended_sectors: u32,
    /// Sectors of the index that are beyond repair. The drive carries on until it needs one, if it ever does.
    pub lost_sectors: u32,
}

impl Drive {
    /// Goes through the log and the index, and calls `after_step` after each MiB until that returns false.
    pub fn scrub_records(&self, mut after_step: impl FnMut(Scrubbed) -> bool) -> Result<()> {
        let engine = &*self.engine;
        engine.health()?;
        // Mending the log takes a checkpoint, which needs a sound index.
        for name in
            [INDEX_FILE, LOG_FILE].into_iter().chain(engine.log.has_mirror().then_some(LOG_MIRROR_FILE))
        {
            let cached = engine.vital(engine.directory.open(name))?;
            let file = Records { engine, name, direct: engine.vital(cached.uncached())?, cached };
            let mut offset = 0;
            while let Some(start) = engine.vital(file.next_data(offset))? {
                if !after_step(engine.vital(file.scrub(start))?) {
                    return Ok(());
                }
                offset = start + STEP_BYTES as u64;
            }
        }
        Ok(())
    }

    /// Stops the drive as damaged, so that it starts over.
    pub fn condemn(&self) {
        let _ =
            self.engine.vital::<()>(Err(Error::Damaged("the scrubber found sectors beyond repair".into())));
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
        match seek(self.cached.handle(), SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => Ok(None),
            start => Ok(Some(start? / ALIGNMENT * ALIGNMENT)),
        }
    }

    /// Writers are shut out only for a second look, as what seemed bad may have been on its way to the device.
    fn scrub(&self, offset: u64) -> Result<Scrubbed> {
        let (bytes, bad) = self.bad_sectors(offset)?;
        let mut scrubbed = Scrubbed { bytes, ..Scrubbed::default() };
        let mend_all = || {
            for number in self.bad_sectors(offset)?.1 {
                let is_mended = self.mend(number)?;
                *(if is_mended { &mut scrubbed.mended_sectors } else { &mut scrubbed.lost_sectors }) += 1;
            }
            Ok(self.cached.sync()?)
        };
        match self.name {
            _ if bad.is_empty() => {}
            INDEX_FILE => self.engine.between_checkpoints(mend_all)?,
            _ => self.engine.with_log_filed(mend_all)?,
        }
        Ok(scrubbed)
    }

    /// With the number of bytes that the file has there.
    fn bad_sectors(&self, offset: u64) -> Result<(u32, Vec<u64>)> {
        let mut buffer = Buffer::new(STEP_BYTES);
        let length = self.direct.read_past_errors(offset, &mut buffer)?;
        let sectors = (offset / SECTOR_BYTES as u64..).zip(buffer[..length].chunks_exact(SECTOR_BYTES));
        let bad = sectors.filter(|&(number, bytes)| !sector::is_sound(number, bytes));
        Ok((length as u32, bad.map(|(number, _)| number).collect()))
    }

    /// Writes the sector's whole page, since the kernel would first try to read a page that is only partly written.
    fn mend(&self, number: u64) -> Result<bool> {
        let offset = number * SECTOR_BYTES as u64;
        let (start, mut page) = (offset / ALIGNMENT * ALIGNMENT, vec![0; PAGE_BYTES]);
        if self.name == INDEX_FILE {
            let Ok(length) = self.cached.read_some(start, &mut page) else { return Ok(false) };
            page.truncate(length);
            let sector = page.as_chunks_mut().0.get_mut((offset - start) as usize / SECTOR_BYTES);
            if !sector.is_some_and(|sector| sector::correct(number, sector)) {
                return Ok(false);
            }
        }
        self.cached.write(start, &page)?;
        Ok(true)
    }
}
