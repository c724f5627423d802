//! The backup file: a line that names the format, then [`Part`]s, each preceded by its length and its
//! checksum.

use std::fs::File;
use std::io::{BufReader, BufWriter, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use catena_types::checksum;
use catena_wire::meta::BackupPage;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

const FORMAT: &[u8] = b"catena-backup 1\n";
/// Well above any one answer of a server.
const MAX_PART_BYTES: u32 = 64 << 20;

/// One entry in a backup. This is a stored format: add variants at the end, and change none.
#[derive(Serialize, Deserialize)]
pub enum Part {
    End,
    /// The manager's format, and its records.
    Table(u8, Vec<Vec<u8>>),
    Volume(u32, BackupPage),
}

/// Writes a backup. The file gets its name only once it is complete and durable, and only its owner may read
/// it.
pub struct Writer {
    path: PathBuf,
    file: BufWriter<NamedTempFile>,
}

impl Writer {
    pub fn create(path: &Path) -> Result<Self> {
        let path = destination(path)?;
        let mut file = BufWriter::new(NamedTempFile::new_in(directory_of(&path))?);
        file.write_all(FORMAT)?;
        Ok(Self { path, file })
    }

    pub fn add(&mut self, part: &Part) -> Result<()> {
        let bytes = postcard::to_stdvec(part)?;
        self.file.write_all([bytes.len() as u32, checksum(&bytes)].map(u32::to_le_bytes).as_flattened())?;
        Ok(self.file.write_all(&bytes)?)
    }

    /// Returns the file's size.
    pub fn finish(mut self) -> Result<u64> {
        self.add(&Part::End)?;
        let file = self.file.into_inner().map_err(|error| error.into_error())?;
        file.as_file().sync_all()?;
        let size = file.persist(&self.path)?.metadata()?.len();
        File::open(directory_of(&self.path))?.sync_all()?;
        Ok(size)
    }
}

/// The name to replace. A rename does not follow a symbolic link, and would replace a device or a FIFO too.
fn destination(path: &Path) -> Result<PathBuf> {
    match path.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        found => ensure!(found?.is_file(), "it is not a regular file"),
    }
    path.read_link().map_or_else(|_| Ok(path.into()), |target| destination(&directory_of(path).join(target)))
}

fn directory_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Passes each part to `take`. Succeeds only if the whole file is intact.
pub fn read(path: &Path, mut take: impl FnMut(Part) -> Result<()>) -> Result<()> {
    let mut read_all = || {
        let (mut file, mut format) = (BufReader::new(File::open(path)?), [0; FORMAT.len()]);
        let is_ours = file.read_exact(&mut format).is_ok() && format == FORMAT;
        ensure!(is_ours, "it is not a backup, or a later version of Catena wrote it");
        loop {
            match read_part(&mut file).context("it is damaged or truncated; use another backup")? {
                Part::End => return Ok(()),
                part => take(part)?,
            }
        }
    };
    read_all().with_context(|| format!("cannot use {}", path.display()))
}

fn read_part(file: &mut impl Read) -> Result<Part> {
    let mut head = [[0; 4]; 2];
    file.read_exact(head.as_flattened_mut())?;
    let [length, expected] = head.map(u32::from_le_bytes);
    ensure!(length <= MAX_PART_BYTES, "a part is too long");
    let mut bytes = vec![0; length as usize];
    file.read_exact(&mut bytes)?;
    ensure!(checksum(&bytes) == expected, "a part fails its checksum");
    Ok(postcard::from_bytes(&bytes)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_with_any_byte_changed_or_missing_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("backup");
        let mut writer = Writer::create(&path).unwrap();
        writer.add(&Part::Table(1, vec![b"record".into()])).unwrap();
        assert!(!path.exists());
        writer.finish().unwrap();
        read(&path, |_| Ok(())).unwrap();

        let whole = std::fs::read(&path).unwrap();
        for position in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[position] ^= 1;
            for bytes in [&flipped[..], &whole[..position]] {
                std::fs::write(&path, bytes).unwrap();
                assert!(read(&path, |_| Ok(())).is_err(), "at {position}");
            }
        }
    }
}
