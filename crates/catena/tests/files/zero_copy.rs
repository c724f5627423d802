//! Chunks that are sent from the memory that their write arrived in.

use bytes::Bytes;
use catena_client::{KernelOffset, WriteKind, WriteOptions, ZeroCopyBuffer};
use catena_lab::Kind;

use crate::cluster::*;

/// Returns the gift's bytes, which are unique again once the client has let go of them.
fn give(file: &File, offset: usize, bytes: &[u8], memory_bytes: usize) -> Bytes {
    let zero_copy = ZeroCopyBuffer { bytes: [b"header", bytes].concat().into(), memory_bytes };
    let kernel_offset =
        KernelOffset { offset: offset as u64, expected_size: None, write_kind: &|| WriteKind::Offset };
    let shortcuts = WriteOptions { zero_copy: Some(&zero_copy), ..Default::default() };
    file.client.write_for_kernel(file.handle, kernel_offset, &zero_copy.bytes[6..], shortcuts).unwrap();
    zero_copy.bytes
}

#[test]
fn a_gift_is_kept_and_paid_for_only_while_new_chunks_in_it_are_being_sent() {
    let cluster = Cluster::skipping_silent_witnesses(1);
    let [writer, reader] = cluster.clients();
    let (file, mut expected) = (File::open(&writer, "file"), pattern(1, 3 * CHUNK));
    cluster.slow(Kind::Storage.node(0), 0, Some(0)).unwrap();
    // A drive looks at its throttle every 100 ms. A chunk that slipped through would be read from a stalled drive.
    std::thread::sleep(std::time::Duration::from_millis(150));
    file.write(0, &expected[..100]);
    let kept = give(&file, 100, &expected[100..], 4 * CHUNK);
    assert!(!kept.is_unique());
    assert_eq!(writer.health().write_behind_bytes, 5 * CHUNK);

    expected[CHUNK..2 * CHUNK].copy_from_slice(&pattern(2, CHUNK));
    assert!(give(&file, CHUNK, &expected[CHUNK..2 * CHUNK], CHUNK).is_unique(), "an overwrite is copied");
    expected.extend(pattern(3, CHUNK));
    assert!(give(&file, 3 * CHUNK, &expected[3 * CHUNK..], 4 * CHUNK).is_unique(), "so is a small part");
    assert_same(&file.contents(), &expected);

    cluster.slow(Kind::Storage.node(0), 0, None).unwrap();
    file.close();
    eventually("the gift is let go", || kept.is_unique() && writer.health().write_behind_bytes == 0);
    assert_same(&load(&reader, "file"), &expected);
}
