//! The promises that random faults seldom or never put to the test, through real mounts.
//!
//! No test here may start a process except through the lab: a child would close its copies of the other tests'
//! descriptors, and so make durable the very writes that they mean to leave unsynced.

mod damage;
mod dropped_writes;
mod frozen;
mod space;

use std::fmt::Debug;
use std::fs::File;
use std::io;
use std::os::fd::IntoRawFd;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use catena_lab::{Lab, Options, ScratchLab};

const MIB: usize = 1 << 20;
const TIMEOUT: Duration = Duration::from_secs(120);

/// Runs `test` on three servers and three mounts. Stopping the lab is what ends a call that hangs.
fn on_lab(options: Options, test: impl FnOnce(&Lab, [PathBuf; 3])) {
    let options = Options { servers: Some(3), drives: Some(1), mounts: Some(3), ..options };
    let lab = &ScratchLab::up(env!("CARGO_BIN_EXE_catena"), &options).unwrap();
    std::thread::scope(|scope| {
        let (_running, ended) = channel::<()>();
        scope.spawn(move || {
            if ended.recv_timeout(3 * TIMEOUT) == Err(RecvTimeoutError::Timeout) {
                lab.down().unwrap();
                panic!("the test hung");
            }
        });
        test(lab, lab.mounts().try_into().unwrap());
    });
}

fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes
}

fn create(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

/// Dropping a file would discard the result.
fn close(file: File) -> io::Result<()> {
    // SAFETY: the file has given up its descriptor, so this is its only close.
    if unsafe { libc::close(file.into_raw_fd()) } == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[track_caller]
fn assert_fails<T: Debug>(result: io::Result<T>, errno: i32) {
    assert_eq!(result.unwrap_err().raw_os_error(), Some(errno));
}

#[track_caller]
fn assert_holds(path: &Path, expected: &[u8]) {
    let found = std::fs::read(path).unwrap();
    let right = || found.iter().zip(expected).take_while(|(found, expected)| found == expected).count();
    assert!(
        found == expected,
        "{path:?} has {} bytes of {}, the first {} right",
        found.len(),
        expected.len(),
        right()
    );
}
