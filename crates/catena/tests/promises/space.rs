//! Drives that fill up.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use catena_lab::{DriveFault, Kind, Options, poll};

use crate::dropped_writes::{assert_cannot_be_published, assert_sync_reports_and_clears};
use crate::{MIB, TIMEOUT, assert_fails, assert_holds, close, create, noise, on_lab};

const FILE_BYTES: usize = 32 * MIB;
/// Twice as many as fit.
const TOO_MANY: usize = 64;

/// No two files are alike, so that one's bytes cannot pass for another's.
fn content(noise: &[u8], number: usize) -> &[u8] {
    &noise[number..number + FILE_BYTES]
}

/// A write may be refused, but those that were accepted must all be stored.
fn store(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = create(path)?;
    let written = bytes
        .chunks(MIB)
        .zip((0..).step_by(MIB))
        .try_for_each(|(piece, offset)| file.write_all_at(piece, offset));
    file.sync_all().and_then(|()| close(file)).expect("accepted writes were dropped");
    written
}

fn assert_sticks(file: File) {
    assert_fails(file.write_at(b"more", 0), libc::ENOSPC);
    assert_fails(file.sync_all(), libc::ENOSPC);
    assert_fails(close(file), libc::ENOSPC);
}

#[test]
fn files_whose_room_another_program_has_taken_say_so() {
    // The writes may need a commit while every storage server is frozen.
    let flags = vec!["meta=--unsafe-skip-silent-witnesses".parse().unwrap()];
    on_lab(Options { flags, ..Options::default() }, |lab, [mount, ..]| {
        let (servers, paths) = (
            [0, 1, 2].map(|it| Kind::Storage.node(it)),
            ["synced", "renamed", "closed"].map(|name| mount.join(name)),
        );
        let files = paths.each_ref().map(|path| create(path).unwrap());
        fs::write(mount.join("published"), "old").unwrap();
        servers.iter().for_each(|&server| lab.pause(server).unwrap());
        files.iter().for_each(|file| file.write_all_at(&noise(16 * MIB), 0).unwrap());
        servers.iter().for_each(|&server| lab.drive_fault(server, 0, Some(&DriveFault::Full)).unwrap());
        servers.iter().for_each(|&server| lab.resume(server).unwrap());
        let ([synced, renamed, closed], path) = (files, &paths[1]);
        assert_fails(close(closed), libc::ENOSPC);
        assert_fails(synced.sync_all(), libc::ENOSPC);
        assert_sticks(synced);

        // Its writer has had no error yet, so only the rename can say that the file is not what was written.
        assert!(poll(TIMEOUT, || Ok(fs::metadata(path)?.len() == 0)).unwrap());
        assert_fails(fs::rename(path, mount.join("published")), libc::ENOSPC);
        drop(renamed);
        assert_cannot_be_published(path, libc::ENOSPC);
        assert_sync_reports_and_clears(path, libc::ENOSPC);
    });
}

/// Returns how many files fitted.
fn fill(mount: &Path, noise: &[u8]) -> usize {
    let results = (0..TOO_MANY).map(|number| store(&mount.join(number.to_string()), content(noise, number)));
    let (fitted, refusal) =
        results.enumerate().find(|(_, result)| result.is_err()).expect("the drives never filled");
    assert_fails(refusal, libc::ENOSPC);
    fitted
}

#[test]
fn full_drives_refuse_loudly_lose_nothing_and_can_be_emptied() {
    on_lab(Options { drive_gib: Some(1), ..Options::default() }, |_, [writer, reader, cleaner]| {
        let noise = noise(FILE_BYTES + TOO_MANY);
        let fitted = fill(&writer, &noise);
        assert!(fitted >= 16, "only {fitted} files of 32 MiB fit into 1 GiB");

        let only_closed = create(&writer.join("only-closed")).unwrap();
        let written = (0..4)
            .try_for_each(|part| only_closed.write_all_at(content(&noise, 0), (part * FILE_BYTES) as u64));
        assert_fails(written, libc::ENOSPC);
        close(only_closed).unwrap();

        // An overwrite needs room too. It may find some, but it must not damage what it fails to replace.
        let overwritten = store(&writer.join("0"), content(&noise, 1)).is_ok();
        let found = fs::read(reader.join("0")).unwrap();
        assert_eq!(found.len(), FILE_BYTES);
        for ((found, old), new) in
            found.chunks(MIB).zip(content(&noise, 0).chunks(MIB)).zip(content(&noise, 1).chunks(MIB))
        {
            assert!(found == new || (found == old && !overwritten));
        }
        (1..fitted)
            .for_each(|number| assert_holds(&reader.join(number.to_string()), content(&noise, number)));

        fs::read_dir(&cleaner).unwrap().for_each(|entry| fs::remove_file(entry.unwrap().path()).unwrap());
        // Space is collected in the background, and is known to be back only once it can be filled again.
        for number in 0..fitted - 1 {
            let path = writer.join(format!("again-{number}"));
            let stored = || Ok(store(&path, content(&noise, number)).inspect_err(assert_no_space).is_ok());
            assert!(
                poll(TIMEOUT, stored).unwrap(),
                "there is room for only {number} files, of {fitted} before"
            );
        }
        assert_holds(&reader.join("again-0"), content(&noise, 0));
    });
}

fn assert_no_space(error: &io::Error) {
    assert_eq!(error.raw_os_error(), Some(libc::ENOSPC));
}
