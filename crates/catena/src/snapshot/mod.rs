//! `catena snapshot`. Its commands go [through the mount](catena_mount::snapshots), and so need no credentials.

mod omissions;
mod paths;
mod restore;
mod schedule;

use std::ffi::OsString;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use catena_client::{InodeId, SnapshotInfo};
use catena_mount::snapshots;
use serde::Serialize;

use self::omissions::Incomplete;
use self::paths::open_directory;
use crate::terminal::{Output, printable, say, table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take a snapshot of a directory's tree. It appears read-only at PATH/.snapshots/NAME on every host
    #[command(
        after_help = "Exit status: 6 if the snapshot was taken, but some of its files are left out, incomplete or in doubt."
    )]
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
    #[command(
        after_help = "Exit status: 6 if some files were left out, or the snapshot lacks writes to them."
    )]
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
    incomplete: Option<Incomplete>,
}

pub fn run(command: &Command) -> Result<ExitCode> {
    match command {
        Command::Create(named) => return create(named),
        Command::Delete(named) => {
            let began = catena_types::Moment::now();
            named.apply("delete", "Deleted", |it, name| snapshots::delete(it, name, began)).map(drop)
        }
        Command::List { path, output } => list(path, *output),
        Command::Restore(options) => return restore::run(options),
        Command::Schedule(options) => schedule::run(options),
    }
    .map(|()| ExitCode::SUCCESS)
}

impl Named {
    /// Returns the directory.
    fn apply(
        &self,
        verb: &str,
        done: &str,
        change: impl FnOnce(BorrowedFd, &[u8]) -> std::io::Result<()>,
    ) -> Result<OwnedFd> {
        let (path, name) = (show(&self.path), show(Path::new(&self.name)));
        let directory = open_directory(&self.path)
            .and_then(|directory| change(directory.as_fd(), self.name.as_bytes()).map(|()| directory))
            .with_context(|| format!("cannot {verb} snapshot '{name}' of {path}"))?;
        say(format!("{done} {}/.snapshots/{name}", path.trim_end_matches('/'))).map(|()| directory)
    }
}

fn create(named: &Named) -> Result<ExitCode> {
    let directory = named.apply("create", "Created", |it, name| snapshots::create(it, name))?;
    let all = snapshots::list(&directory)
        .context("cannot tell whether the snapshot is complete; see 'catena snapshot list'")?;
    let created = all.iter().find(|snapshot| snapshot.name == named.name.as_bytes());
    Ok(omissions::report(created.and_then(|snapshot| Incomplete::of(&directory, snapshot))))
}

fn list(path: &Path, output: Output) -> Result<()> {
    let found = open_directory(path).and_then(|directory| Ok((snapshots::list(&directory)?, directory)));
    let (found, directory) = found.with_context(|| format!("cannot list the snapshots of {}", show(path)))?;
    let rows =
        Vec::from_iter(found.iter().map(|snapshot @ SnapshotInfo { name, root, created, inodes, .. }| Row {
            name: String::from_utf8_lossy(name).into(),
            created: created.to_string(),
            inodes: *inodes,
            inode: *root,
            incomplete: Incomplete::of(&directory, snapshot),
        }));
    let cells =
        rows.iter().map(|row| vec![printable(&row.name), row.created.clone(), row.inodes.to_string()]);
    let warn = |row: &Row| Some(format!("\n{}", row.incomplete.as_ref()?.describe()));
    let text = match rows.is_empty() {
        true => format!("{} has no snapshots.", show(path)),
        false => {
            table(&["NAME", "CREATED"], &["FILES"], cells) + &String::from_iter(rows.iter().filter_map(warn))
        }
    };
    output.report(&rows, text)
}

fn show(path: &Path) -> String {
    printable(&path.to_string_lossy())
}
