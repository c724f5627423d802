//! `catena snapshot`. Its commands go [through the mount](catena_mount::snapshots), and so need no credentials.

mod paths;
mod restore;
mod schedule;

use std::ffi::OsString;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use catena_client::{InodeId, SnapshotInfo};
use catena_mount::snapshots;
use serde::Serialize;

use self::paths::open_directory;
use crate::terminal::{Output, printable, say, table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take a snapshot of a directory's tree. It appears read-only at PATH/.snapshots/NAME on every host
    Create(Named),
    /// Delete a snapshot. The space that only it used comes back in the background
    Delete(Named),
    /// List a directory's snapshots, oldest first
    List {
        /// A directory on a mount
        path: PathBuf,
        #[command(flatten)]
        output: Output,
    },
    /// Bring a file or a tree back from a snapshot, without copying its data
    Restore(restore::Options),
    /// Show a directory's schedules, or have its snapshots taken and deleted regularly
    Schedule(schedule::Options),
}

#[derive(clap::Args)]
pub struct Named {
    /// A directory on a mount. You must own it, or be root
    path: PathBuf,
    /// The snapshot's name
    name: OsString,
}

#[derive(Serialize)]
struct Row {
    name: String,
    /// In UTC, as in RFC 3339.
    created: String,
    /// Files, directories and links.
    inodes: u64,
    /// Of the snapshot's root. A later snapshot of the same name has another.
    inode: InodeId,
}

pub fn run(command: &Command) -> Result<()> {
    match command {
        Command::Create(named) => named.apply("create", "Created", snapshots::create),
        Command::Delete(named) => named.apply("delete", "Deleted", snapshots::delete),
        Command::List { path, output } => list(path, *output),
        Command::Restore(options) => restore::run(options),
        Command::Schedule(options) => schedule::run(options),
    }
}

impl Named {
    fn apply(&self, verb: &str, done: &str, change: fn(OwnedFd, &[u8]) -> std::io::Result<()>) -> Result<()> {
        let (path, name) = (show(&self.path), show(Path::new(&self.name)));
        open_directory(&self.path)
            .and_then(|directory| change(directory, self.name.as_bytes()))
            .with_context(|| format!("cannot {verb} snapshot '{name}' of {path}"))?;
        say(format!("{done} {}/.snapshots/{name}", path.trim_end_matches('/')))
    }
}

fn list(path: &Path, output: Output) -> Result<()> {
    let found = open_directory(path).and_then(snapshots::list);
    let found = found.with_context(|| format!("cannot list the snapshots of {}", show(path)))?;
    let rows = Vec::from_iter(found.into_iter().map(|SnapshotInfo { name, root, created, inodes }| Row {
        name: String::from_utf8_lossy(&name).into(),
        created: created.to_string(),
        inodes,
        inode: root,
    }));
    let cells =
        rows.iter().map(|row| vec![printable(&row.name), row.created.clone(), row.inodes.to_string()]);
    let text = match rows.is_empty() {
        true => format!("{} has no snapshots.", show(path)),
        false => table(&["NAME", "CREATED"], &["FILES"], cells),
    };
    output.report(&rows, text)
}

fn show(path: &Path) -> String {
    printable(&path.to_string_lossy())
}
