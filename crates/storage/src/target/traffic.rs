//! Finds the files that a drive is busiest with, in constant memory (Metwally's Space-Saving).
//!
//! A file with more than one part in [`TRACKED`] of the traffic is never missed. What is reported for a file is
//! what it moved since it last entered the table, so no file is made to look hotter than it is.

use catena_types::heartbeat::FileTraffic;
use catena_types::{InodeId, Moment};

const TRACKED: usize = 32;

/// The bytes read and written for each of a drive's busiest files.
#[derive(Default)]
pub struct Traffic {
    /// Each with its weight, which includes that of the file that it displaced.
    files: Vec<(u64, FileTraffic)>,
    since: Moment,
}

impl Traffic {
    pub fn record(&mut self, inode: InodeId, read_bytes: u64, written_bytes: u64) {
        let position = self.files.iter().position(|(_, file)| file.inode == inode);
        let position = position.unwrap_or_else(|| self.admit(inode));
        let (weight, file) = &mut self.files[position];
        *weight += read_bytes + written_bytes;
        file.read_bytes += read_bytes;
        file.written_bytes += written_bytes;
    }

    /// The busiest since the last call, in bytes a second.
    pub fn take(&mut self, now: Moment) -> Vec<FileTraffic> {
        let seconds = (now - std::mem::replace(&mut self.since, now)).as_secs_f64().max(1.0);
        let rate = |bytes: u64| (bytes as f64 / seconds) as u64;
        FileTraffic::busiest(self.files.drain(..).map(|(_, file)| FileTraffic {
            read_bytes: rate(file.read_bytes),
            written_bytes: rate(file.written_bytes),
            ..file
        }))
    }

    fn admit(&mut self, inode: InodeId) -> usize {
        if self.files.len() < TRACKED {
            self.files.push(Default::default());
        }
        let lightest = (0..self.files.len()).rev().min_by_key(|&position| self.files[position].0);
        let lightest = lightest.expect("the table is not empty");
        self.files[lightest].1 = FileTraffic { inode, ..FileTraffic::default() };
        lightest
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_file_with_a_twentieth_of_the_traffic_is_found_among_many() {
        let mut traffic = Traffic::default();
        for number in 1..=20_000 {
            traffic.record(InodeId(if number % 20 == 0 { 0 } else { number }), 100, 0);
        }
        let busiest = traffic.take(Moment(Duration::from_secs(2)));
        assert_eq!(busiest[0], FileTraffic { inode: InodeId(0), read_bytes: 50_000, written_bytes: 0 });
        assert_eq!(busiest[1].read_bytes, 50);
        assert_eq!(traffic.take(Moment(Duration::from_secs(3))), []);
    }
}
