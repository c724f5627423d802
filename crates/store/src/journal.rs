//! The embedded store's write-ahead log: the latest batches, which have not been applied to its database yet.
//!
//! A commit to the database writes eight scattered pages; one here writes a single page. Every entry starts on a page
//! and is synced before the next is written, so only the last can be torn. Entries count only if they have the [`Salt`]
//! that the database holds, and a new salt is drawn whenever they are applied to the database.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, ensure};
use catena_types::checksum;
use serde::{Deserialize, Serialize};

use crate::Batch;

const PAGE_BYTES: usize = 4096;
const FILE_BYTES: usize = 256 * PAGE_BYTES;

/// Random, so that no value left over from an earlier entry can pass for an entry.
pub type Salt = u64;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub table: String,
    pub batch: Batch,
}

pub struct Journal {
    file: File,
    salt: Salt,
    end: usize,
    entries: Vec<Entry>,
}

impl Journal {
    /// Writes the whole file, so that no later sync has to allocate space.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let file = File::create(path)?;
        // One large write would leave a large folio, which is written back whole when it is dirty.
        (0..FILE_BYTES as u64)
            .step_by(PAGE_BYTES)
            .try_for_each(|at| file.write_all_at(&[0; PAGE_BYTES], at))?;
        file.sync_all()?;
        File::open(path.parent().context("the journal has no directory")?)?.sync_all()?;
        Ok(Self { file, salt: 0, end: FILE_BYTES, entries: Vec::new() })
    }

    /// It has no room until it is [restarted](Self::restart).
    pub fn recover(path: &Path, salt: Salt) -> anyhow::Result<Self> {
        let bytes = std::fs::read(path).context("cannot read the journal")?;
        ensure!(bytes.len() == FILE_BYTES, "the journal has the wrong length");
        let (mut entries, mut end) = (Vec::new(), 0);
        while let Some((body, length)) = decode(&bytes[end..], salt) {
            entries.push(postcard::from_bytes(body)?);
            end += length;
        }
        let has_gap = (end..FILE_BYTES).step_by(PAGE_BYTES).any(|at| decode(&bytes[at..], salt).is_some());
        ensure!(!has_gap, "the journal is damaged at byte {end}");
        Ok(Self { file: File::options().write(true).open(path)?, salt, end: FILE_BYTES, entries })
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Returns whether the entry is durable. If the journal is full, the caller must apply all its entries to the
    /// database.
    pub fn append(&mut self, entry: Entry) -> anyhow::Result<bool> {
        let encoded = encode(&postcard::to_stdvec(&entry)?, self.salt)?;
        let fits = self.end + encoded.len() <= FILE_BYTES;
        if fits {
            self.file.write_all_at(&encoded, self.end as u64)?;
            self.file.sync_data()?;
            self.end += encoded.len();
        }
        self.entries.push(entry);
        Ok(fits)
    }

    /// Empties the journal. Call it only once the database durably holds every entry, and this salt.
    pub fn restart(&mut self, salt: Salt) {
        (self.salt, self.end) = (salt, 0);
        self.entries.clear();
    }
}

fn encode(body: &[u8], salt: Salt) -> postcard::Result<Vec<u8>> {
    let mut encoded = postcard::to_stdvec(&(salt, checksum(body), body))?;
    encoded.resize(encoded.len().next_multiple_of(PAGE_BYTES), 0);
    Ok(encoded)
}

/// The body of the entry at the start of `bytes`, and the room that it takes.
fn decode(bytes: &[u8], salt: Salt) -> Option<(&[u8], usize)> {
    let ((found, sum, body), rest): ((Salt, u32, &[u8]), _) = postcard::take_from_bytes(bytes).ok()?;
    (found == salt && !body.is_empty() && checksum(body) == sum)
        .then(|| (body, (bytes.len() - rest.len()).next_multiple_of(PAGE_BYTES)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::put;

    fn entry(value: &str) -> Entry {
        Entry { table: "table".into(), batch: put("key", value) }
    }

    #[test]
    fn only_the_last_entry_may_be_torn_and_only_the_current_salt_counts() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let mut journal = Journal::create(&path).unwrap();
        for (salt, values) in [(1, &["a", "b", "c", "d"][..]), (2, &["e", "f", "g"])] {
            journal.restart(salt);
            values.iter().for_each(|value| assert!(journal.append(entry(value)).unwrap()));
        }
        let recovered = || Journal::recover(&path, 2).map(|journal| journal.entries);
        assert_eq!(recovered().unwrap(), ["e", "f", "g"].map(entry));
        journal.file.write_all_at(b"torn", 2 * PAGE_BYTES as u64 + 10).unwrap();
        assert_eq!(recovered().unwrap(), ["e", "f"].map(entry));
        journal.file.write_all_at(b"rot", 10).unwrap();
        assert!(recovered().is_err());
    }
}
