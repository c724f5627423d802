//! Sectors that carry their own checksums.
//!
//! A crash leaves each sector old or new, and both pass. So a sector that fails has been damaged, and
//! the log and the index need never guess whether they are looking at a torn write.

use std::io;

use catena_types::checksum;

pub const SECTOR_BYTES: usize = 512;
pub const CONTENT_BYTES: usize = SECTOR_BYTES - size_of::<u32>();

/// Appends sector `number` of a file. The number is in the checksum, to catch misplaced writes.
pub fn seal(number: u64, content: &[u8], sectors: &mut Vec<u8>) {
    let start = sectors.len();
    sectors.extend_from_slice(content);
    sectors.resize(start + CONTENT_BYTES, 0);
    let seal = seal_of(number, &sectors[start..]);
    sectors.extend_from_slice(&seal);
}

pub fn unseal<'a>(file: &str, number: u64, sector: &'a [u8]) -> io::Result<&'a [u8]> {
    let (content, seal) = sector.split_at(CONTENT_BYTES);
    if seal == seal_of(number, content) {
        return Ok(content);
    }
    let message = format!("sector {number} of the {file} does not match its checksum");
    Err(io::Error::new(io::ErrorKind::InvalidData, message))
}

fn seal_of(number: u64, content: &[u8]) -> [u8; 4] {
    (checksum(content) ^ number as u32).to_le_bytes()
}
