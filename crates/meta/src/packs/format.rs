//! The stored forms of a pack: its record in the store, and the bytes of its chunk. Both need `Feature::LogPacks`.

use std::ops::Range;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use catena_store::Role;
use catena_types::xxh3::xxh3_64;
use catena_types::{CHUNK_BYTES, Place};
use serde::{Deserialize, Serialize};

const PREFIX: &[u8] = b"pack/";
/// The quickest. See journal/log-packs.md.
const COMPRESSION_LEVEL: u8 = 1;

/// Where a run of a log's segments is. This is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pack {
    pub segments: Range<u64>,
    /// The length and the hash of each copy.
    pub bytes: u32,
    hash: u64,
    pub copies: Vec<Place>,
}

/// A record's key has the number of its last segment.
fn key(last: u64) -> Vec<u8> {
    [PREFIX, &last.to_be_bytes()].concat()
}

impl Pack {
    /// Returns a pack that has no copies yet, and the bytes that they must hold.
    pub fn of(first: u64, segments: &[Vec<u8>]) -> (Self, Bytes) {
        let mut plain = Vec::new();
        for segment in segments {
            plain.extend((segment.len() as u32).to_le_bytes());
            plain.extend_from_slice(segment);
        }
        let bytes = miniz_oxide::deflate::compress_to_vec(&plain, COMPRESSION_LEVEL);
        let segments = first..first + segments.len() as u64;
        (
            Self { segments, bytes: bytes.len() as u32, hash: xxh3_64(&bytes), copies: Vec::new() },
            bytes.into(),
        )
    }

    pub fn is_copy(&self, bytes: &[u8]) -> bool {
        xxh3_64(bytes) == self.hash
    }

    /// The segments in a copy's bytes.
    pub fn unpack(&self, bytes: &[u8]) -> Result<Vec<Vec<u8>>> {
        let damaged = || anyhow!("the pack of segments {:?} is damaged", self.segments);
        let plain = miniz_oxide::inflate::decompress_to_vec_with_limit(bytes, CHUNK_BYTES as usize);
        let plain = plain.map_err(|_| damaged())?;
        let (mut rest, mut segments) = (plain.as_slice(), Vec::new());
        while let Some((length, after)) = rest.split_first_chunk() {
            let segment;
            (segment, rest) =
                after.split_at_checked(u32::from_le_bytes(*length) as usize).ok_or_else(damaged)?;
            segments.push(segment.to_vec());
        }
        ensure!(self.segments.start.checked_add(segments.len() as u64) == Some(self.segments.end), damaged());
        Ok(segments)
    }

    pub fn key(&self) -> Vec<u8> {
        key(self.segments.end - 1)
    }

    pub fn record(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector never fills up")
    }

    pub fn from_record(record: &[u8]) -> Result<Self> {
        let pack = postcard::from_bytes(record).ok();
        pack.filter(|pack: &Self| !pack.segments.is_empty() && pack.bytes <= CHUNK_BYTES)
            .context("the record of one of the log's packs is damaged")
    }

    /// Oldest first.
    pub async fn load_all(role: &Role) -> Result<Vec<Self>> {
        role.load(PREFIX).await.iter().map(|(_, record)| Self::from_record(record)).collect()
    }

    /// The first pack that has this segment or a later one.
    pub async fn load_from(role: &Role, segment: u64) -> Result<Option<Self>> {
        let found = role.first_entry(key(segment)..key(u64::MAX)).await;
        found.map(|(_, record)| Self::from_record(&record)).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pack_gives_back_its_segments_and_knows_a_changed_copy() {
        let segments = [vec![1; 70_000], vec![2], b"three".to_vec()];
        let (pack, bytes) = Pack::of(7, &segments);
        let pack = Pack::from_record(&pack.record()).unwrap();
        assert_eq!((pack.segments.clone(), pack.unpack(&bytes).unwrap()), (7..10, segments.to_vec()));
        assert!(pack.is_copy(&bytes) && !pack.is_copy(&bytes[1..]));
        assert!(pack.unpack(&Pack::of(7, &segments[..2]).1).is_err());
    }
}
