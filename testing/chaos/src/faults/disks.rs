//! Damage to a server's files, done with no knowledge of what they hold.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rustix::fs::SeekFrom;

use crate::Random;

const FLIPS_IN_A_LARGE_FILE: u64 = 40;
/// Flipping a label or a lock file every time would keep the server from ever reaching its damaged data.
const SMALL_FILE: u64 = 64 << 10;

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    let status = Command::new("cp").args(["-a", "--sparse=always"]).args([from, to]).status();
    ensure!(status.context("cannot run cp")?.success(), "cannot copy {}", from.display());
    Ok(())
}

pub fn replace(directory: &Path, with: &Path) -> Result<()> {
    fs::remove_dir_all(directory)?;
    Ok(fs::rename(with, directory)?)
}

/// Returns how many bits it flipped. The server may be running, and deleting files as we go.
pub fn flip_bits(directory: &Path, random: &mut Random) -> u64 {
    let mut flipped = 0;
    for path in files_under(directory) {
        let Ok(file) = fs::File::options().read(true).write(true).open(path) else { continue };
        let size = file.metadata().map_or(0, |metadata| metadata.len());
        let flips =
            if size > SMALL_FILE { FLIPS_IN_A_LARGE_FILE } else { u64::from(random.random_bool(0.05)) };
        flipped +=
            (0..flips * 20).filter_map(|_| flip_one(&file, size, random)).take(flips as usize).count() as u64;
    }
    flipped
}

/// Aims at bytes that were written: most of a preallocated file never was.
fn flip_one(file: &fs::File, size: u64, random: &mut Random) -> Option<()> {
    let start = rustix::fs::seek(file, SeekFrom::Data(random.random_range(0..size.max(1)))).ok()?;
    let end = rustix::fs::seek(file, SeekFrom::Hole(start)).ok()?;
    let (offset, mut byte) = (random.random_range(start..end.max(start + 1)), [0]);
    file.read_exact_at(&mut byte, offset).ok().filter(|()| byte != [0])?;
    file.write_all_at(&[byte[0] ^ (1 << random.random_range(0..8))], offset).ok()
}

fn files_under(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> =
        fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path()).collect();
    paths.sort();
    paths.into_iter().flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn flips_find_the_data_in_a_sparse_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("sparse");
        fs::File::create(&path).unwrap().write_all_at(&[0xff; 1 << 20], 7 << 20).unwrap();
        assert_eq!(flip_bits(directory.path(), &mut Random::seed_from_u64(1)), FLIPS_IN_A_LARGE_FILE);
        assert!(fs::read(path).unwrap()[7 << 20..].iter().any(|byte| *byte != 0xff));
    }
}
