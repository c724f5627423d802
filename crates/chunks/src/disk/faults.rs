//! Injected drive faults, for tests. A drive obeys them only if it was opened with
//! [`Options::inject_faults`](crate::Options::inject_faults).
//!
//! The file [`FAULT_FILE`] in the drive's directory holds one of these lines. Further words are ignored, so a writer
//! can add a serial number to make the same sectors go bad again.
//!
//! ```text
//! unreadable FILE START END    reads of those bytes fail with EIO until they are overwritten, as on a real SSD
//! full                         whatever needs new space in the file system fails with ENOSPC
//! dead                         every read and write fails with EIO
//! ```

use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rustix::io::Errno;

use super::directory::DATA_PREFIX;
use crate::disk::{Disk, Mutation, RealDisk};

/// The file in a drive's directory that names the fault to inject.
pub const FAULT_FILE: &str = "fault";
const REREAD_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug)]
enum Fault {
    None,
    Unreadable { file: String, ranges: Vec<Range<u64>> },
    Full,
    Dead,
}

impl Fault {
    fn parse(text: &str) -> Option<Self> {
        let mut words = text.split_whitespace();
        match words.next()? {
            "unreadable" => {
                let file = words.next()?.into();
                let range = words.next()?.parse().ok()?..words.next()?.parse().ok()?;
                Some(Self::Unreadable { file, ranges: vec![range] })
            }
            "full" => Some(Self::Full),
            "dead" => Some(Self::Dead),
            _ => None,
        }
    }
}

/// The real disk, with the fault that the drive's directory names.
#[derive(Debug)]
pub struct FaultyDisk {
    path: PathBuf,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    text: String,
    fault: Fault,
    reread_at: Instant,
}

impl FaultyDisk {
    pub fn new(directory: &Path) -> Self {
        let state = State { text: String::new(), fault: Fault::None, reread_at: Instant::now() };
        Self { path: directory.join(FAULT_FILE), state: state.into() }
    }

    fn fault(&self) -> MappedMutexGuard<'_, Fault> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if now >= state.reread_at {
            state.reread_at = now + REREAD_INTERVAL;
            let text = fs::read_to_string(&self.path).unwrap_or_default();
            if text != state.text {
                state.fault = Fault::parse(&text).unwrap_or(Fault::None);
                state.text = text;
            }
        }
        MutexGuard::map(state, |state| &mut state.fault)
    }
}

impl Disk for FaultyDisk {
    fn apply(&self, path: &Path, mutation: Mutation<'_>) -> io::Result<()> {
        match (&mut *self.fault(), &mutation) {
            (Fault::Dead, _) => return Err(Errno::IO.into()),
            (Fault::Full, _) if needs_space(path, &mutation)? => return Err(Errno::NOSPC.into()),
            (Fault::Unreadable { file, ranges }, Mutation::Write { offset, bytes, .. })
                if path.ends_with(&file) =>
            {
                *ranges = without(ranges, *offset..offset + bytes.len() as u64);
            }
            _ => {}
        }
        RealDisk.apply(path, mutation)
    }

    fn admit_read(&self, path: &Path, read: Range<u64>) -> io::Result<()> {
        let is_bad = match &*self.fault() {
            Fault::Unreadable { file, ranges } => {
                path.ends_with(file) && ranges.iter().any(|bad| bad.start < read.end && read.start < bad.end)
            }
            fault => matches!(fault, Fault::Dead),
        };
        if is_bad { Err(Errno::IO.into()) } else { Ok(()) }
    }

    fn available_bytes(&self, measured_bytes: u64) -> u64 {
        if matches!(*self.fault(), Fault::Full) { 0 } else { measured_bytes }
    }
}

/// Data files are written only where they were allocated before. The other files fill from their start, so the
/// number of their blocks tells how far they are allocated.
fn needs_space(path: &Path, mutation: &Mutation<'_>) -> io::Result<bool> {
    let is_data = path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(DATA_PREFIX));
    let allocated = |file: &fs::File| file.metadata().map(|metadata| metadata.blocks() * 512);
    Ok(match mutation {
        Mutation::Create => !path.exists(),
        Mutation::Write { file, offset, bytes } => !is_data && offset + bytes.len() as u64 > allocated(file)?,
        Mutation::Allocate { .. } | Mutation::Reserve { .. } => true,
        _ => false,
    })
}

fn without(ranges: &[Range<u64>], removed: Range<u64>) -> Vec<Range<u64>> {
    let sides = |range: &Range<u64>| {
        [range.start..range.end.min(removed.start), range.start.max(removed.end)..range.end]
    };
    ranges.iter().flat_map(sides).filter(|range| !range.is_empty()).collect()
}
