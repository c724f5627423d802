//! One system call can become several requests, between which other hosts act.

use std::fs;
use std::os::unix::fs::FileExt;

use catena_lab::Kind;

use crate::{MIB, lab, open, process_status};

const CHUNK_BYTES: usize = 4 * MIB;
const CALL_BYTES: usize = 16 * MIB;

/// `CALL_BYTES` of `space` that start in the middle of a page.
fn unaligned(space: &mut [u8]) -> &mut [u8] {
    let start = space.as_ptr().align_offset(4096) + 2000;
    &mut space[start..start + CALL_BYTES]
}

#[test]
fn the_longest_calls_from_unaligned_buffers_tear_no_chunk() {
    let (_lab, here, there) = lab();
    fs::write(&here, vec![0; CALL_BYTES]).unwrap();
    let (writer, reader) = (open(&here), open(&there));
    std::thread::scope(|scope| {
        let writing = scope.spawn(|| {
            let mut space = vec![0; CALL_BYTES + MIB];
            for value in 1..=16 {
                unaligned(&mut space).fill(value);
                assert_eq!(writer.write_at(unaligned(&mut space), 0).unwrap(), CALL_BYTES);
            }
        });
        let mut space = vec![0; CALL_BYTES + MIB];
        while !writing.is_finished() {
            assert_eq!(reader.read_at(unaligned(&mut space), 0).unwrap(), CALL_BYTES);
            for chunk in unaligned(&mut space).chunks(CHUNK_BYTES) {
                assert!(chunk[1..] == chunk[..CHUNK_BYTES - 1], "a chunk mixes two writes");
            }
        }
    });
}

#[test]
fn an_open_that_races_renames_gets_the_old_file_or_the_new() {
    let (_lab, here, there) = lab();
    fs::write(&here, "0000").unwrap();
    std::thread::scope(|scope| {
        let publishing = scope.spawn(|| {
            for number in 1..=300 {
                fs::write(here.with_extension("new"), format!("{number:04}")).unwrap();
                fs::rename(here.with_extension("new"), &here).unwrap();
            }
        });
        let mut latest = String::new();
        while !publishing.is_finished() {
            assert_eq!(fs::metadata(&there).unwrap().len(), 4);
            let found = fs::read_to_string(&there).unwrap();
            assert!(found.len() == 4 && found >= latest, "{found} after {latest}");
            latest = found;
        }
    });
}

#[test]
fn hosts_that_race_to_create_a_file_all_open_it() {
    let (_lab, here, there) = lab();
    let start = std::sync::Barrier::new(2);
    std::thread::scope(|scope| {
        for (offset, path) in [(0, &here), (1, &there)] {
            let start = &start;
            scope.spawn(move || {
                let outcomes = (0..100).map(|number| {
                    start.wait();
                    let mut options = fs::OpenOptions::new();
                    let file = options.write(true).create(true).open(path.with_extension(number.to_string()));
                    file?.write_all_at(b"x", offset)
                });
                outcomes.collect::<Vec<_>>().into_iter().for_each(Result::unwrap);
            });
        }
    });
    (0..100).for_each(|number| assert_eq!(fs::read(here.with_extension(number.to_string())).unwrap(), b"xx"));
}

#[test]
fn hundreds_of_large_calls_fit_in_a_gibibyte() {
    const CALLERS: usize = 200;
    let (lab, here, _) = lab();
    let bytes = vec![7; 8 * MIB];
    fs::write(&here, &bytes).unwrap();
    let (file, start) = (open(&here), std::sync::Barrier::new(CALLERS));
    // The readers share a mapping that nobody looks at, or the test itself would need the memory.
    let sink = memmap2::MmapRaw::from(memmap2::MmapMut::map_anon(bytes.len()).unwrap());
    std::thread::scope(|scope| {
        for _ in 0..CALLERS {
            scope.spawn(|| {
                let descriptor = std::os::fd::AsRawFd::as_raw_fd(&file);
                start.wait();
                // SAFETY: the mapping is that long, and no reference to it exists.
                let read = unsafe { libc::pread(descriptor, sink.as_mut_ptr().cast(), sink.len(), 0) };
                start.wait();
                assert_eq!((read as usize, file.write_at(&bytes, 0).unwrap()), (bytes.len(), bytes.len()));
            });
        }
    });
    let peak_kib = process_status(lab.process_id(Kind::Mount.node(0)).unwrap(), "VmHWM:");
    assert!(peak_kib < 1 << 20, "the mount took {peak_kib} KiB");
}
