//! Bytes that go bad on some of their copies, or on all.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use catena_lab::{Kind, Lab, Options};
use rustix::fs::{SeekFrom, seek};

use crate::{MIB, assert_fails, assert_holds, noise, on_lab};

const BAD: usize = 5 * MIB;
const PAGE: usize = 4096;

/// Flips a bit in every page under `path` that equals `page`, and returns how many there were.
fn spoil(path: &Path, page: &[u8]) -> usize {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().map(|entry| spoil(&entry.unwrap().path(), page)).sum();
    }
    let file = File::options().read(true).write(true).open(path).unwrap();
    let (mut spoiled, mut position, mut found) = (0, 0, [0; PAGE]);
    while let Ok(offset) = seek(&file, SeekFrom::Data(position)) {
        if file.read_exact_at(&mut found, offset).is_ok() && found == page {
            file.write_all_at(&[page[0] ^ 1], offset).unwrap();
            spoiled += 1;
        }
        position = offset + PAGE as u64;
    }
    spoiled
}

/// The lab is stopped meanwhile, so that no cache holds the good bytes.
fn write_and_spoil(lab: &Lab, path: &Path, servers: u16) -> Vec<u8> {
    let bytes = noise(10 * MIB);
    fs::write(path, &bytes).unwrap();
    lab.down().unwrap();
    for server in (0..servers).map(|index| Kind::Storage.node(index)) {
        assert!(spoil(&lab.directory().data(server), &bytes[BAD..BAD + PAGE]) > 0, "{server} holds no copy");
    }
    lab.up().unwrap();
    bytes
}

#[test]
fn one_good_copy_is_enough() {
    on_lab(Options::default(), |lab, mounts| {
        // Which server a chain restarts from is a matter of chance, and it must not matter.
        for name in (0..8).map(|number| number.to_string()) {
            let bytes = write_and_spoil(lab, &mounts[0].join(&name), 2);
            mounts.iter().for_each(|mount| assert_holds(&mount.join(&name), &bytes));
        }
    });
}

#[test]
fn with_no_good_copy_a_read_is_eio_and_never_short() {
    on_lab(Options::default(), |lab, [writer, reader, _]| {
        let bytes = write_and_spoil(lab, &writer.join("file"), 3);
        let (file, mut found) = (File::open(reader.join("file")).unwrap(), vec![0; 10 * MIB]);
        assert_fails(file.read_at(&mut found[..PAGE], BAD as u64), libc::EIO);
        assert_fails(file.read_at(&mut found, 0), libc::EIO);
        file.read_exact_at(&mut found[..4 * MIB], 0).unwrap();
        assert!(found[..4 * MIB] == bytes[..4 * MIB]);
    });
}
