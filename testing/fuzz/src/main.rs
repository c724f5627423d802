//! One libFuzzer program for all targets. `CATENA_FUZZ_TARGET` names one, and `scripts/fuzz` runs them.
//!
//! A target passes if nothing panics, hangs or exhausts memory. Under `cfg(fuzzing)` every checksum is zero,
//! so that damage gets as far as the decoders; and what has been decoded goes on into the code that would use
//! it.

#![no_main]

mod cluster;
mod connections;
mod drive;
mod fuse;
mod messages;
mod planner;
mod replica;
mod source;
mod stored;
mod volume;

use std::path::PathBuf;
use std::sync::LazyLock;

// For the store's journal, which `stored` compiles in.
use catena_store::Batch;

type Target = fn(&[u8]);

const TARGETS: [(&str, Target); 11] = [
    ("messages", messages::run),
    ("connections", connections::run),
    ("fuse", fuse::run),
    ("replica", replica::run),
    ("volume", volume::run),
    ("planner", planner::heartbeats),
    ("manager-records", planner::records),
    ("drive", drive::run),
    ("store-journal", stored::store_journal),
    ("meta-log", stored::meta_log),
    ("backup", stored::backup),
];

static CHOSEN: LazyLock<Target> = LazyLock::new(|| {
    let wanted = std::env::var("CATENA_FUZZ_TARGET").unwrap_or_default();
    TARGETS.iter().find(|(name, _)| *name == wanted).map(|(_, target)| *target).unwrap_or_else(|| {
        TARGETS.iter().for_each(|(name, _)| println!("{name}"));
        std::process::exit(0)
    })
});

/// A path in a directory that lasts as long as the process. The script removes it.
fn scratch(name: &str) -> PathBuf {
    static DIRECTORY: LazyLock<PathBuf> = LazyLock::new(|| tempfile::tempdir().unwrap().keep());
    DIRECTORY.join(name)
}

// The target is chosen before libFuzzer starts, which would report the exit after a listing as a crash.
libfuzzer_sys::fuzz_target!(init: { LazyLock::force(&CHOSEN); }, |input: &[u8]| CHOSEN(input));
