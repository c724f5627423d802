//! Sectors that carry their own checksums.
//!
//! A crash leaves each sector with either its old or its new contents, and both match their checksums. So a mismatch
//! always means corruption, and never a torn write.

use std::io;

use catena_types::checksum;

pub const SECTOR_BYTES: usize = 512;
pub const CONTENT_BYTES: usize = SECTOR_BYTES - size_of::<u32>();

/// Appends sector `number` of a file. The number is in the checksum, to catch misplaced writes.
pub fn encode(number: u64, content: &[u8], sectors: &mut Vec<u8>) {
    let start = sectors.len();
    sectors.extend_from_slice(content);
    sectors.resize(start + CONTENT_BYTES, 0);
    let sum = checksum_of(number, &sectors[start..]);
    sectors.extend_from_slice(&sum);
}

/// Verifies sector `number` and returns its content. `file` is for the error message.
pub fn decode<'a>(file: &str, number: u64, sector: &'a [u8]) -> io::Result<&'a [u8]> {
    let (content, sum) = sector.split_at(CONTENT_BYTES);
    if sum == checksum_of(number, content) {
        return Ok(content);
    }
    let message = format!("sector {number} of the {file} does not match its checksum");
    Err(io::Error::new(io::ErrorKind::InvalidData, message))
}

/// Whether the sector matches its checksum, or has never been written.
pub fn is_intact(number: u64, sector: &[u8]) -> bool {
    let (content, sum) = sector.split_at(CONTENT_BYTES);
    sum == checksum_of(number, content) || sector.iter().all(|&byte| byte == 0)
}

/// Corrects a single flipped bit, and returns whether the sector is intact now. At this length any two valid sectors
/// differ in at least six bits, and random garbage is wrongly "corrected" about once in a million times.
pub fn correct(number: u64, sector: &mut [u8; SECTOR_BYTES]) -> bool {
    // The checksum's own bits are not tried: a checksum that is one bit off may belong to a sector that was written to
    // the wrong place.
    is_intact(number, sector)
        || (0..CONTENT_BYTES * 8).any(|bit| {
            let mut trial = *sector;
            trial[bit / 8] ^= 1 << (bit % 8);
            is_intact(number, &trial).then(|| *sector = trial).is_some()
        })
}

fn checksum_of(number: u64, content: &[u8]) -> [u8; 4] {
    (checksum(content) ^ number as u32).to_le_bytes()
}
