//! Collects a long append in one piece: in memory if the budget has room, and otherwise in a temporary file.

use std::fs::File;
use std::io::{Result, Write};

use bytes::Bytes;
use catena_client::Credit;
use memmap2::{Advice, Mmap, MmapMut};

use super::{Memory, temporary_file};

/// The bytes so far.
pub enum Staging {
    InMemory(Filled),
    InFile(File),
}

pub struct Filled {
    map: MmapMut,
    length: usize,
    _credit: Credit,
}

impl AsRef<[u8]> for Filled {
    fn as_ref(&self) -> &[u8] {
        &self.map[..self.length]
    }
}

impl Staging {
    pub fn new(memory: &Memory, max_bytes: usize) -> Result<Self> {
        match memory.try_take_for_later_parts(max_bytes) {
            Some(credit) => Self::in_memory(credit, max_bytes),
            None => temporary_file().map(Self::InFile),
        }
    }

    pub fn in_memory(_credit: Credit, max_bytes: usize) -> Result<Self> {
        let map = MmapMut::map_anon(max_bytes)?;
        let _ = map.advise(Advice::HugePage);
        Ok(Self::InMemory(Filled { map, length: 0, _credit }))
    }

    pub fn extend(&mut self, bytes: &[u8]) -> Result<()> {
        match self {
            Self::InMemory(Filled { map, length, .. }) => {
                (&mut map[*length..]).write_all(bytes).map(|()| *length += bytes.len())
            }
            Self::InFile(file) => file.write_all(bytes),
        }
    }

    pub fn finish(self) -> Result<Bytes> {
        match self {
            Self::InMemory(filled) => Ok(Bytes::from_owner(filled)),
            // SAFETY: the file has no name, and this is its only descriptor.
            Self::InFile(file) => unsafe { Mmap::map(&file) }.map(Bytes::from_owner),
        }
    }
}
