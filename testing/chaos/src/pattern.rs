//! Test data whose bytes identify the write that they came from, and the offset at which they belong.

use crate::history::{Rest, Run, Stamp};

pub const WORD: u64 = 8;
/// A record begins with its stamp and its length.
const HEADER: usize = 16;
pub const MAX_RECORD: u64 = 16 << 20;
/// Garbage decodes to one run for each word. This many runs are enough to prove it wrong.
const MAX_RUNS: usize = 256;

/// Salted for each round, so that nothing left over from another can pass for right.
#[derive(Clone, Copy)]
pub struct Pattern(pub u64);

impl Pattern {
    fn mask(self, position: u64) -> u64 {
        (position / WORD + 1).wrapping_add(self.0).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    pub fn fill(self, bytes: &mut [u8], offset: u64, stamp: Stamp) {
        let word = |position: u64| (self.mask(position) ^ stamp).to_le_bytes();
        let skew = (offset % WORD) as usize;
        let (head, body) = bytes.split_at_mut(((8 - skew) % 8).min(bytes.len()));
        head.copy_from_slice(&word(offset)[skew..skew + head.len()]);
        let mut position = offset + head.len() as u64;
        let (words, tail) = body.as_chunks_mut::<8>();
        for place in words {
            *place = word(position);
            position += WORD;
        }
        tail.copy_from_slice(&word(position)[..tail.len()]);
    }

    /// How many of the leading bytes are those of the stamp.
    pub fn matched(self, bytes: &[u8], offset: u64, stamp: Stamp) -> usize {
        let mut expected = vec![0; bytes.len()];
        self.fill(&mut expected, offset, stamp);
        if bytes == expected {
            return bytes.len();
        }
        bytes.iter().zip(&expected).take_while(|(found, expected)| found == expected).count()
    }

    /// `offset` is that of a word.
    pub fn runs(self, bytes: &[u8], offset: u64) -> Vec<Run> {
        let mut runs: Vec<Run> = Vec::new();
        let (words, tail) = bytes.as_chunks::<8>();
        for (word, position) in words.iter().zip((offset..).step_by(8)) {
            let word = u64::from_le_bytes(*word);
            let stamp = if word == 0 { 0 } else { word ^ self.mask(position) };
            let full = runs.len() == MAX_RUNS;
            match runs.last_mut() {
                Some(run) if run.stamp == stamp || full => run.length += WORD,
                _ => runs.push(Run { stamp, length: WORD }),
            }
        }
        runs.extend((!tail.is_empty()).then_some(Run { stamp: Stamp::MAX, length: tail.len() as u64 }));
        runs
    }

    pub fn fill_record(self, record: &mut [u8], stamp: Stamp) {
        let length = record.len() as u64;
        record[..8].copy_from_slice(&stamp.to_le_bytes());
        record[8..HEADER].copy_from_slice(&length.to_le_bytes());
        self.fill(&mut record[HEADER..], 0, stamp);
    }

    /// `at_end` says that the file ended with these bytes.
    pub fn records(self, mut bytes: &[u8], at_end: bool) -> (Vec<Run>, Rest) {
        let mut records = Vec::new();
        while let ([stamp, length, ..], _) = bytes.as_chunks::<8>() {
            let (stamp, length) = (u64::from_le_bytes(*stamp), u64::from_le_bytes(*length));
            if !(HEADER as u64..=MAX_RECORD).contains(&length) {
                return (records, Rest::Debris);
            }
            let Some((record, rest)) = bytes.split_at_checked(length as usize) else { break };
            if self.matched(&record[HEADER..], 0, stamp) < record.len() - HEADER {
                return (records, Rest::Debris);
            }
            records.push(Run { stamp, length });
            bytes = rest;
        }
        match (at_end, bytes.len() as u64) {
            (false, _) => (records, Rest::More),
            (true, 0) => (records, Rest::EndOfFile),
            (true, left) => (records, Rest::Part(left)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATTERN: Pattern = Pattern(77);

    fn run(stamp: Stamp, length: u64) -> Run {
        Run { stamp, length }
    }

    #[test]
    fn writes_holes_and_misplaced_bytes_are_told_apart() {
        let mut bytes = [0; 96];
        PATTERN.fill(&mut bytes[..3], 800, 5);
        PATTERN.fill(&mut bytes[3..32], 803, 5);
        PATTERN.fill(&mut bytes[64..], 864, 6);
        assert_eq!(PATTERN.runs(&bytes, 800), [run(5, 32), run(0, 32), run(6, 32)]);
        assert_ne!(PATTERN.runs(&bytes, 808)[0].stamp, 5);
        assert_eq!(PATTERN.matched(&bytes[1..], 801, 5), 31);
    }

    #[test]
    fn records_end_in_whatever_follows_them() {
        let mut bytes = vec![0; 301];
        PATTERN.fill_record(&mut bytes[..101], 1);
        PATTERN.fill_record(&mut bytes[101..], 2);
        assert_eq!(PATTERN.records(&bytes, true), (vec![run(1, 101), run(2, 200)], Rest::EndOfFile));
        assert_eq!(PATTERN.records(&bytes[..300], true), (vec![run(1, 101)], Rest::Part(199)));
        assert_eq!(PATTERN.records(&bytes[..300], false), (vec![run(1, 101)], Rest::More));
        assert_eq!(PATTERN.records(&[0; 50], true), (vec![], Rest::Debris));
        bytes[300] ^= 1;
        assert_eq!(PATTERN.records(&bytes, true), (vec![run(1, 101)], Rest::Debris));
    }
}
