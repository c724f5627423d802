//! Hosts that use one file at the same time.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::scope;

use catena_client::{AttributeChanges, Client, OpenOptions, ROOT, RenameMode};

use crate::cluster::{CHUNK, Cluster, File, MIB, assert_same, eventually, load, pattern, store};

/// Runs `watch` again and again until `work` is done, or has panicked.
pub fn while_watching(watchers: Vec<Box<dyn FnMut() + Send + '_>>, work: impl FnOnce()) {
    struct Finish<'a>(&'a AtomicBool);
    impl Drop for Finish<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    let finished = &AtomicBool::new(false);
    scope(|scope| {
        let _finish = Finish(finished);
        for mut watch in watchers {
            scope.spawn(move || {
                while !finished.load(SeqCst) {
                    watch();
                }
                watch();
            });
        }
        work();
    });
}

/// A range of a file that is rewritten with ever higher numbers.
pub struct Register {
    offset: usize,
    length: usize,
    /// The highest number that a finished call has written or read.
    floor: AtomicU64,
}

impl Register {
    pub fn new(offset: usize, length: usize) -> Self {
        Self { offset, length, floor: AtomicU64::new(0) }
    }

    /// For one writer at a time.
    pub fn advance(&self, file: &File) {
        let number = self.floor.load(SeqCst) + 1;
        file.write(self.offset, &number.to_le_bytes().repeat(self.length / 8));
        self.floor.fetch_max(number, SeqCst);
    }

    pub fn check(&self, file: &File) {
        let floor = self.floor.load(SeqCst);
        let bytes = file.read(self.offset, self.length);
        assert_eq!(bytes.len(), self.length);
        let number = u64::from_le_bytes(bytes[..8].try_into().unwrap());
        assert!(bytes[8..] == bytes[..self.length - 8], "a torn read, beginning with write {number}");
        assert!(number >= floor, "read write {number} after write {floor}");
        self.floor.fetch_max(number, SeqCst);
    }
}

#[test]
fn a_hosts_readers_share_the_bytes_of_a_file_only_while_it_is_being_written() {
    let cluster = Cluster::up();
    let [writer, reader] = cluster.clients::<2>();
    let register = &Register::new(4096, 64 << 10);
    let fetched_by_ten_reads = |file: &File| {
        let before = reader.counters().read_bytes;
        (0..10).for_each(|_| register.check(file));
        (reader.counters().read_bytes - before) as usize / register.length
    };
    store(&writer, "file", &vec![0; MIB]);
    let (written, read) = (File::open(&writer, "file"), &File::open(&reader, "file"));
    assert!(fetched_by_ten_reads(read) >= 10);

    let watch = |_| Box::new(move || register.check(read)) as Box<dyn FnMut() + Send>;
    while_watching((0..8).map(watch).collect(), || (0..200).for_each(|_| register.advance(&written)));
    eventually("a version is fetched only once", || {
        register.advance(&written);
        fetched_by_ten_reads(read) == 1
    });
}

#[test]
fn reads_on_other_hosts_are_never_torn_or_stale() {
    let cluster = Cluster::up();
    let clients = cluster.clients::<3>();
    // Only a lone writer buffers.
    for (name, writers) in [("buffered", 1), ("shared", 2)] {
        let open =
            |host: usize| if host < writers { File::open } else { File::open_to_read }(&clients[host], name);
        let files = [0, 1, 2].map(open);
        for (register, writes) in
            [(Register::new(CHUNK - 4099, 4096), 300), (Register::new(CHUNK, CHUNK), 30)]
        {
            register.advance(&files[0]);
            let register = &register;
            let watch = |file| Box::new(move || register.check(file)) as Box<dyn FnMut() + Send>;
            while_watching(files.iter().map(watch).collect(), || {
                (0..writes).for_each(|turn| register.advance(&files[turn / 10 % writers]))
            });
        }
    }
}

#[test]
fn an_owners_reads_are_never_torn_or_stale_while_it_flushes() {
    let cluster = Cluster::up();
    let file = File::open(&cluster.client(), "file");
    file.write(0, &vec![0; CHUNK]);
    // Written in order, so a read of the whole chunk must never find a later range ahead of an earlier one.
    let ranges = [3 * MIB, 0, 2 * MIB];
    let latest = AtomicU64::new(0);
    let read = || {
        let floor = latest.load(SeqCst);
        let bytes = file.read(0, CHUNK);
        let numbers = ranges.map(|at| u64::from_le_bytes(bytes[at..at + 8].try_into().unwrap()));
        assert!(ranges.iter().all(|&at| bytes[at..at + 40_000] == bytes[at + 8..at + 40_008]), "torn");
        assert!(
            numbers.is_sorted_by(|a, b| a >= b) && numbers[0] <= numbers[2] + 1,
            "no moment had {numbers:?}"
        );
        assert!(numbers[2] >= floor, "read {numbers:?} after write {floor}");
    };
    let write = || {
        let number = latest.load(SeqCst) + 1;
        ranges.iter().for_each(|&at| file.write(at, &number.to_le_bytes().repeat(5001)));
        latest.store(number, SeqCst);
    };
    while_watching(vec![Box::new(write), Box::new(read), Box::new(|| file.sync())], || {
        (0..200).for_each(|_| read())
    });
}

pub fn record(writer: u8, sequence: u32) -> Vec<u8> {
    let length = match sequence % 40 {
        7 => MIB,
        23 if writer == 0 => 2 * MIB,
        turn => 100 + turn as usize * 331,
    };
    [
        &[writer][..],
        &sequence.to_le_bytes(),
        &pattern(u64::from(sequence) << 8 | u64::from(writer), length - 5),
    ]
    .concat()
}

/// Follows a file of records, and checks that each is whole and the next of its writer.
pub struct Tail {
    file: File,
    offset: usize,
    pub counts: [u32; 8],
}

impl Tail {
    pub fn new(file: File) -> Self {
        Self { file, offset: 0, counts: [0; 8] }
    }

    pub fn catch_up(&mut self) {
        while let Some(&writer) = self.file.read(self.offset, 1).first() {
            let expected = record(writer, self.counts[usize::from(writer)]);
            assert_same(&self.file.read(self.offset, expected.len()), &expected);
            self.offset += expected.len();
            self.counts[usize::from(writer)] += 1;
        }
    }
}

#[test]
fn appends_from_many_hosts_are_whole_in_order_and_leave_no_holes() {
    let cluster = Cluster::up();
    let files = cluster.clients::<8>().map(|client| File::open(&client, "log"));
    let mut tail = Tail::new(File::open(&cluster.client(), "log"));
    while_watching(vec![Box::new(|| tail.catch_up())], || {
        scope(|scope| {
            for (writer, file) in (0..).zip(&files) {
                scope.spawn(move || {
                    (0..80).for_each(|sequence| {
                        file.client.append(file.handle, &record(writer, sequence)).unwrap();
                    })
                });
            }
        });
    });
    assert_eq!(tail.counts, [80; 8]);
}

#[test]
fn hosts_writing_unaligned_slices_of_one_file_lose_none() {
    let cluster = Cluster::up();
    let clients = cluster.clients::<4>();
    let (expected, slice) = (pattern(1, 6 * CHUNK), 300_007);
    scope(|scope| {
        for (rank, client) in clients.iter().enumerate() {
            let slices = expected.chunks(slice).enumerate().skip(rank).step_by(clients.len());
            scope.spawn(move || {
                let file = File::open(client, "file");
                slices.for_each(|(index, bytes)| file.write(index * slice, bytes));
                file.close();
            });
        }
    });
    assert_same(&load(&cluster.client(), "file"), &expected);
}

#[test]
fn an_open_that_races_a_rename_gets_the_old_file_or_the_new() {
    let cluster = Cluster::up();
    let [publisher, reader] = cluster.clients();
    let publish = |version: u8| {
        store(&publisher, "next", &[version; 50_000]);
        publisher.rename(ROOT, b"next", ROOT, b"latest", RenameMode::Replace).unwrap();
    };
    let read = |client: &Client| {
        let inode = client.lookup(ROOT, b"latest").unwrap().inode;
        let handle = client.open(inode, OpenOptions::default()).unwrap();
        let file = File { client: client.clone(), inode, handle };
        let bytes = file.contents();
        assert_same(&bytes, &[bytes[0]; 50_000]);
        file.close();
    };
    publish(0);
    while_watching(vec![Box::new(|| read(&reader)), Box::new(|| read(&publisher))], || {
        (1..100).for_each(publish)
    });
}

#[test]
fn an_owner_never_reads_part_of_its_own_write_across_the_end() {
    let cluster = Cluster::up();
    let client = cluster.client();
    let (writer, reader) = (File::open(&client, "growing"), File::open(&client, "growing"));
    // Each write starts in the middle of the last, so the file ends with 200 equal bytes at every moment.
    writer.write(0, &[0; 200]);
    let watch = || {
        let bytes = reader.read(0, MIB);
        assert!(bytes[bytes.len() - 200..].iter().all(|byte| Some(byte) == bytes.last()), "a torn write");
    };
    while_watching(vec![Box::new(watch)], || {
        for step in 1..200 {
            writer.sync();
            writer.write(100 * step, &[step as u8; 200]);
        }
    });
}

#[test]
fn a_read_that_meets_the_end_does_not_chase_appenders() {
    let cluster = Cluster::up();
    let [first, second, third] = cluster.clients();
    for (name, hosts) in [("owned", [&first; 3]), ("shared", [&first, &second, &third])] {
        let [reader, appenders @ ..] = hosts.map(|client| File::open(client, name));
        appenders[0].write(0, &vec![1; 3 * MIB]);
        appenders[0].sync();
        let before = reader.client.counters().read_bytes;
        let (appends, reads) = (AtomicU64::new(0), AtomicU64::new(0));
        let append = |file: &File| {
            file.client.append(file.handle, &[1; 2]).unwrap();
            appends.fetch_add(1, SeqCst);
            // So that the file stays within one chunk.
            std::thread::sleep(std::time::Duration::from_micros(400));
        };
        let read = || {
            let floor = appends.load(SeqCst) as usize;
            let bytes = reader.read(0, CHUNK);
            assert!(bytes.len() >= 3 * MIB + 2 * floor && bytes.len() % 2 == 0 && !bytes.contains(&0));
            reads.fetch_add(1, SeqCst);
        };
        let [one, other] = &appenders;
        while_watching(vec![Box::new(|| append(one)), Box::new(|| append(other)), Box::new(read)], || {
            eventually("the file is read while it grows", || {
                reads.load(SeqCst).min(appends.load(SeqCst)) >= 100
            });
        });
        let fetches = (reader.client.counters().read_bytes - before) / (3 * MIB as u64);
        eprintln!("{name}: {fetches} fetches for {} reads", reads.load(SeqCst));
        // Two for each read, and a few that were split and redone. A shared read also starts again if it
        // meets an append that is not yet published, and how often that happens depends on timing.
        assert!(name == "shared" || fetches <= 3 * reads.load(SeqCst));
    }
}

#[test]
fn pages_that_are_written_back_never_undo_a_truncation() {
    let cluster = Cluster::up();
    let [mapper, truncater] = cluster.clients().map(|client| File::open(&client, "file"));
    let fill = |present: &mut [u8], _| {
        present.fill(7);
        Ok(())
    };
    let write_back = || mapper.client.write_back(mapper.handle, 0, 4096, Box::new(fill)).unwrap();
    while_watching(vec![Box::new(write_back)], || {
        for size in [4096, 100].repeat(40) {
            let changes = AttributeChanges { size: Some(size), ..Default::default() };
            truncater.client.setattr(truncater.inode, None, changes).unwrap();
            assert_eq!(truncater.contents().len() as u64, size);
        }
    });
    assert_eq!(truncater.contents(), [7; 100]);
}

#[test]
fn an_owner_never_reads_a_later_write_beside_bytes_that_it_has_punched_out() {
    let cluster = Cluster::up();
    let file = File::open(&cluster.client(), "file");
    // A long read is on its way for long enough to span the punch.
    file.write(0, &vec![0; CHUNK]);
    let watch = || assert_ne!(file.read(0, CHUNK)[..2], *b"cb");
    while_watching(vec![Box::new(watch)], || {
        for _ in 0..50 {
            file.write(0, b"ab");
            let punch = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
            file.client.fallocate(file.handle, 1, 1, punch).unwrap();
            file.write(0, b"c");
            file.read(0, CHUNK);
        }
    });
}

#[test]
fn no_append_stays_inside_a_range_that_was_zeroed_past_the_end() {
    let cluster = Cluster::up();
    let [appender, zeroer] = cluster.clients().map(|client| File::open(&client, "file"));
    let append = || _ = appender.client.append(appender.handle, &[7; 8]).unwrap();
    while_watching(vec![Box::new(append)], || {
        for _ in 0..20 {
            let end = zeroer.size();
            zeroer.client.fallocate(zeroer.handle, end as u64, 4096, libc::FALLOC_FL_ZERO_RANGE).unwrap();
            assert_same(&zeroer.read(end, 4096), &[0; 4096]);
        }
    });
}
