//! Bloom filters of all the names in the few directories that only this client is filling.
//!
//! The kernel looks a name up before it creates it, and normally only meta can say that the name is absent. But a
//! client that has made every entry itself knows. Cookies only rise, so the reply to each create shows whether another
//! client has made an entry since the last create. The reply also brings a lease on the directory, under which no other
//! client can.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use catena_os::collections::Hashing;
use catena_wire::meta::{Created, MAX_NAME_BYTES, VolumeId};

use crate::inode::Inode;

const MAX_DIRECTORIES: usize = 64;
/// A false positive only costs a call. At 50,000 names, one lookup in sixty is a false positive.
const FILTER_BITS: usize = 1 << 19;

#[derive(Default)]
pub(crate) struct NameFilters {
    /// The most recently used is last.
    directories: VecDeque<NameFilter>,
    hasher: Hashing,
}

struct NameFilter {
    directory: Arc<Inode>,
    /// The filter is complete only while the directory's lease generation is this one.
    lease_generation: Option<u64>,
    /// The filter holds the name of every entry up to this cookie.
    newest: u64,
    filter: Vec<u64>,
}

impl NameFilters {
    /// `lease_generation` is that of the lease which came with `created`, if one did.
    pub fn record(
        &mut self,
        directory: &Arc<Inode>,
        lease_generation: Option<u64>,
        name: &[u8],
        created: &Created,
    ) {
        let earlier = self.position(directory).and_then(|position| self.directories.remove(position));
        let mut filter = match (earlier, created.newest_other_cookie) {
            (_, None) => vec![0; FILTER_BITS / 64],
            (Some(earlier), Some(other)) if other <= earlier.newest => earlier.filter,
            _ => return,
        };
        self.bits(name).for_each(|(word, bit)| filter[word] |= bit);
        if self.directories.len() == MAX_DIRECTORIES {
            self.directories.pop_front();
        }
        self.directories.push_back(NameFilter {
            directory: directory.clone(),
            lease_generation,
            newest: created.newest_cookie,
            filter,
        });
    }

    /// For when old entries may have come back, as they do in a restore.
    pub fn forget(&mut self, volume: VolumeId) {
        self.directories.retain(|name_filter| name_filter.directory.session.volume != volume);
    }

    /// Whether the directory has no such name, for as long as the lease of this `lease_generation` lasts.
    pub fn lacks(&self, directory: &Arc<Inode>, lease_generation: u64, name: &[u8]) -> bool {
        let is_ordinary =
            name.len() <= MAX_NAME_BYTES && !matches!(name, b"" | b"." | b"..") && !name.contains(&b'/');
        let name_filter = self.position(directory).map(|position| &self.directories[position]);
        name_filter
            .filter(|name_filter| is_ordinary && name_filter.lease_generation == Some(lease_generation))
            .is_some_and(|name_filter| self.bits(name).any(|(word, bit)| name_filter.filter[word] & bit == 0))
    }

    fn position(&self, directory: &Arc<Inode>) -> Option<usize> {
        self.directories.iter().rposition(|name_filter| Arc::ptr_eq(&name_filter.directory, directory))
    }

    fn bits(&self, name: &[u8]) -> impl Iterator<Item = (usize, u64)> + use<> {
        let hash = self.hasher.hash_one(name);
        let places = [hash, hash >> 21, hash >> 42].map(|part| part as usize % FILTER_BITS);
        places.into_iter().map(|place| (place / 64, 1 << (place % 64)))
    }
}
