//! The current code against a recording of the last release, which is in `recorded/`.
//!
//! - `shapes.txt` has a line for every field and variant of every message, with its position, name and type.
//! - `samples.txt` has the bytes of every variant of every message.
//! - `cluster-level-N.tar.gz` has a drive, a manager's store, a meta store and a backup, as a release wrote them at that level.
//!
//! `make record-release` replaces the messages, and adds its level's cluster. CONTRIBUTING.md says when, and has the rules for changing a message.

mod messages;
mod planted;
mod stores;
mod tracer;

use std::path::{Path, PathBuf};

fn recorded(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/files/compatibility/recorded").join(name)
}

#[test]
#[ignore = "it replaces the recording: run `make record-release`"]
fn record_release() {
    messages::record();
    stores::record();
}
