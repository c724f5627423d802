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

/// It matches its checksum, or has never been written.
pub fn is_sound(number: u64, sector: &[u8]) -> bool {
    let (content, seal) = sector.split_at(CONTENT_BYTES);
    seal == seal_of(number, content) || sector.iter().all(|&byte| byte == 0)
}

/// Undoes one flipped bit, and says whether the sector is sound now. At this length no two sealed sectors differ in
/// fewer than six bits, and garbage is taken for a near miss once in a million times.
pub fn correct(number: u64, sector: &mut [u8; SECTOR_BYTES]) -> bool {
    // A seal that is one bit off may be that of a sector that was written to the wrong place.
    is_sound(number, sector)
        || (0..CONTENT_BYTES * 8).any(|bit| {
            let mut trial = *sector;
            trial[bit / 8] ^= 1 << (bit % 8);
            is_sound(number, &trial).then(|| *sector = trial).is_some()
        })
}

fn seal_of(number: u64, content: &[u8]) -> [u8; 4] {
    (checksum(content) ^ number as u32).to_le_bytes()
}
