//! Hosts that fill one file with long slices, which they buffer under range leases.

use std::thread::scope;

use catena_lab::{Kind, Options};

use crate::ambiguous_writes::write_ambiguously;
use crate::cluster::*;
use crate::leases::Chains;

/// Returns each host's handle, once their taking turns has made the file shared. Its first byte is then 1.
fn share<const HOSTS: usize>(cluster: &Cluster, name: &str) -> [File; HOSTS] {
    let files = cluster.clients().map(|client| File::open(&client, name));
    files.iter().cycle().take(3 * HOSTS).for_each(|file| file.write(0, &[1]));
    files
}

#[test]
fn a_buffered_slice_is_seen_by_every_kind_of_call_on_any_host() {
    let cluster = Cluster::up();
    let [writer, other] = share(&cluster, "file");
    let bytes = pattern(1, CHUNK + 7);
    let mut starts = (1..).map(|slice| slice * 3 * CHUNK + 11);
    let mut write = || starts.next().inspect(|&start| writer.write(start, &bytes)).unwrap();
    for file in [&other, &writer] {
        assert_eq!(write() + bytes.len(), file.size());
        assert_same(&file.read(write(), 2 * CHUNK), &bytes);
        assert_eq!((write() + bytes.len()) as u64, file.client.append(file.handle, b"after").unwrap());
        let start = write();
        file.write(start + 5, b"over");
        assert_eq!(writer.read(start, 12), [&bytes[..5], b"over", &bytes[9..12]].concat());
    }
    // Inside the file, nothing but the hole tells the reader to ask.
    writer.write(CHUNK + 11, &bytes);
    assert_same(&other.read(CHUNK + 11, bytes.len()), &bytes);

    let start = write();
    other
        .client
        .setattr(
            other.inode,
            None,
            catena_client::AttributeChanges { size: Some(start as u64 + 3), ..Default::default() },
        )
        .unwrap();
    assert_eq!(writer.read(start, 100), bytes[..3]);
}

#[test]
fn threads_that_fill_the_same_chunks_lose_nothing_to_each_other_or_to_a_recall() {
    let cluster = Cluster::up();
    let [writer, other] = share(&cluster, "file");
    let (block, expected) = (2 * MIB + 1, pattern(1, 12 * (2 * MIB + 1)));
    scope(|scope| {
        for thread in 0..4 {
            let blocks = (CHUNK..).step_by(block).zip(expected.chunks(block)).skip(thread).step_by(4);
            scope.spawn(|| blocks.for_each(|(offset, bytes)| writer.write(offset, bytes)));
        }
        eventually("the last block is seen", || other.size() == CHUNK + expected.len());
    });
    assert_same(&other.read(CHUNK, expected.len()), &expected);
}

#[test]
fn slices_go_around_a_hung_drive_and_the_losing_copies_are_collected() {
    let cluster = Cluster::with(Options { servers: Some(6), drives: Some(1), ..Options::default() });
    let files = share::<3>(&cluster, "file");
    // Past the chunks that are dealt over a list of chains.
    let (start, slice, expected) = (100 * CHUNK, 4 * CHUNK + 1, pattern(1, 3 * (4 * CHUNK + 1)));
    cluster.slow(Kind::Storage.node(0), 0, Some(0)).unwrap();
    scope(|scope| {
        for ((rank, file), bytes) in files.iter().enumerate().zip(expected.chunks(slice)) {
            scope.spawn(move || {
                let calls = (start + rank * slice..).step_by(3 * MIB).zip(bytes.chunks(3 * MIB));
                calls.for_each(|(offset, bytes)| file.write(offset, bytes));
                file.sync();
            });
        }
    });
    cluster.slow(Kind::Storage.node(0), 0, None).unwrap();
    assert_same(&File::open(&cluster.client(), "file").read(start, 20 * CHUNK), &expected);
    let (chains, inode) = (Chains::of(&cluster), files[0].inode);
    files.into_iter().for_each(File::close);
    // A loser that lands after its deletion waits for the first sweep of the volume.
    eventually("one copy of each chunk is left", || {
        let mut indexes = Vec::from_iter(chains.chunks_of(inode).iter().map(|(_, chunk)| chunk.index));
        indexes.sort_unstable();
        // If the last call was written through, meta has bound up to three empty chunks after it.
        (112..=115).any(|last| indexes.iter().copied().eq([0].into_iter().chain(100..=last)))
    });
}

#[test]
fn a_write_that_may_be_an_append_replaces_nothing_that_is_buffered() {
    let cluster = Cluster::up();
    let [one, other] = share(&cluster, "file");
    let write = |file: &File, offset: usize, bytes: &[u8]| write_ambiguously(file, offset as u64, bytes);
    let (first, second) = (pattern(1, 3 * MIB), pattern(2, 3 * MIB));
    for (start, rival) in [(2 * CHUNK, &one), (4 * CHUNK, &other)] {
        [&one, &other].into_iter().cycle().take(6).for_each(|file| file.write(0, &[1]));
        one.write(start - 1, &[1]);
        one.write(start, &first);
        assert_eq!(write(rival, start, &second), Some(libc::EAGAIN));
        assert_eq!(write(rival, start + first.len(), &second), None);
        assert_same(&one.read(start, 2 * CHUNK), &[&first[..], &second].concat());
    }
}

#[test]
fn slices_stop_at_the_quota_and_none_that_was_accepted_is_lost() {
    let cluster = Cluster::up();
    cluster.printed("quota", &["--bytes=160M"]);
    let files = share::<2>(&cluster, "file");
    let bytes = pattern(1, CHUNK);
    let offset = |turn: usize| (1 + turn % 2 * 100 + turn / 2) * CHUNK;
    let write =
        |turn: usize| files[turn % 2].client.write(files[turn % 2].handle, offset(turn) as u64, &bytes);
    let (accepted, error) = (0..).find_map(|turn| Some((turn, errno(write(turn))?))).unwrap();
    assert!(error == libc::EDQUOT && (37..40).contains(&accepted), "{accepted} chunks, then {error}");
    files.iter().for_each(File::sync);
    (0..accepted).for_each(|turn| assert_eq!(files[0].read(offset(turn), 99), bytes[..99]));
}
