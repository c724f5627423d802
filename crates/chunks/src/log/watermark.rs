//! The commit watermark: the drive's latest commit sequence, saved outside the drive, where restoring a snapshot of the
//! device cannot roll it back.
//!
//! The sequence is saved before the commit that it counts is acknowledged. So a drive that opens at or above its
//! watermark has lost nothing, and keeps its *token*. In every other case it gets a new token, which tells the manager
//! that the drive may have lost writes. The file is never synced, so it is valid only until the machine reboots.
//!
//! A new token also takes the watermark back to the drive's sequence. A snapshot from before may have a higher one, and
//! lack every later write. So the drive is marked first, which tells it apart from all its earlier snapshots.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use catena_types::TargetId;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// The file holds the commit sequence, the token and the kernel's boot ID, in that order.
pub struct Watermark {
    file: File,
    pub token: u64,
}

impl Watermark {
    /// Calls `mark_drive` before it saves a new token.
    pub fn open(
        directory: &Path,
        target: TargetId,
        commit_sequence: u64,
        mark_drive: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<Self> {
        Self::open_in_boot(directory, target, commit_sequence, &fs::read(BOOT_ID)?, mark_drive)
    }

    fn open_in_boot(
        directory: &Path,
        target: TargetId,
        commit_sequence: u64,
        boot: &[u8],
        mark_drive: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let path = path_of(directory, target);
        let surviving_token =
            fs::read(&path).ok().and_then(|saved| token_if_current(&saved, commit_sequence, boot));
        let token = surviving_token.map_or_else(|| mark_drive().map(|()| rand::random()), Ok)?;
        let file = File::options().write(true).create(true).truncate(surviving_token.is_none()).open(path)?;
        file.write_all_at(&[&commit_sequence.to_le_bytes(), &token.to_le_bytes(), boot].concat(), 0)?;
        Ok(Self { file, token })
    }

    pub fn save(&self, commit_sequence: u64) -> io::Result<()> {
        self.file.write_all_at(&commit_sequence.to_le_bytes(), 0)
    }
}

fn path_of(directory: &Path, target: TargetId) -> PathBuf {
    directory.join(format!("{:016x}", target.0))
}

fn token_if_current(saved: &[u8], commit_sequence: u64, boot: &[u8]) -> Option<u64> {
    let (saved_sequence, rest) = saved.split_first_chunk()?;
    let (token, saved_boot) = rest.split_first_chunk()?;
    (saved_boot == boot && commit_sequence >= u64::from_le_bytes(*saved_sequence))
        .then(|| u64::from_le_bytes(*token))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_lasts_until_the_drive_is_behind_or_the_machine_restarts() {
        let directory = tempfile::tempdir().unwrap();
        let open = |commit_sequence, boot| {
            Watermark::open_in_boot(directory.path(), TargetId(1), commit_sequence, boot, || Ok(())).unwrap()
        };
        let first = open(5, b"one");
        first.save(7).unwrap();
        assert_eq!([open(7, b"one").token, open(8, b"one").token], [first.token; 2]);
        let behind = open(7, b"one").token;
        assert_ne!(behind, first.token);
        assert_ne!(open(7, b"two").token, behind);
    }
}
