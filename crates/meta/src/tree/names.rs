//! Finds an entry's cookie from its directory and name.

use std::sync::LazyLock;

use catena_types::InodeId;
use hashbrown::HashTable;

/// A single table would stall the volume for a second whenever it was resized.
const SHARDS: usize = 256;

/// Each entry's [`digest`] and cookie. Two names may have one digest.
#[derive(Clone, Debug)]
pub struct Names(Vec<HashTable<(u64, u64)>>);

impl Default for Names {
    fn default() -> Self {
        Self(vec![HashTable::new(); SHARDS])
    }
}

impl Names {
    pub fn cookies(&self, digest: u64) -> impl Iterator<Item = u64> {
        self.0[shard(digest)].iter_hash(digest).filter(move |entry| entry.0 == digest).map(|entry| entry.1)
    }

    pub fn insert(&mut self, digest: u64, cookie: u64) {
        self.0[shard(digest)].insert_unique(digest, (digest, cookie), |entry| entry.0);
    }

    pub fn remove(&mut self, digest: u64, cookie: u64) {
        if let Ok(entry) = self.0[shard(digest)].find_entry(digest, |entry| *entry == (digest, cookie)) {
            entry.remove();
        }
    }

    fn is_within(&self, other: &Self) -> bool {
        self.0.iter().flatten().all(|&(digest, cookie)| other.cookies(digest).any(|found| found == cookie))
    }
}

impl PartialEq for Names {
    fn eq(&self, other: &Self) -> bool {
        self.is_within(other) && other.is_within(self)
    }
}

impl Eq for Names {}

/// Uses the middle bits, because a hash table uses the lowest and the highest.
fn shard(digest: u64) -> usize {
    (digest >> 32) as usize % SHARDS
}

/// Never stored. It differs between processes, so that nobody can choose names that collide.
pub fn digest(directory: InodeId, name: &[u8]) -> u64 {
    static SECRET: LazyLock<u64> = LazyLock::new(catena_os::random);
    // No seed can determine a value that outlasts its run.
    let secret = if catena_os::simulation::scheduler().is_some() { 0 } else { *SECRET };
    catena_types::xxh3::xxh3_64_with_seed(name, directory.0 ^ secret)
}
