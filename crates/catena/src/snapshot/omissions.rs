//! Tells the user which files a snapshot does not hold in full.

use std::io::Write;
use std::os::fd::AsFd;
use std::path::Path;
use std::process::ExitCode;

use catena_client::{Omission, SnapshotInfo};
use catena_mount::snapshots;
use serde::Serialize;

use crate::terminal::{plural, printable};

/// As `catena status` exits when data is lost.
pub const INCOMPLETE: u8 = 6;

/// A snapshot's incomplete files.
#[derive(Serialize)]
pub struct Incomplete {
    #[serde(skip)]
    snapshot: String,
    count: u64,
    /// The first few hundred, and none for a user who is neither the directory's owner nor root.
    files: Vec<File>,
}

#[derive(Serialize)]
struct File {
    path: String,
    is_left_out: bool,
    has_other_names: bool,
}

impl Incomplete {
    /// `None` if the snapshot is complete.
    pub fn of(directory: impl AsFd, snapshot: &SnapshotInfo) -> Option<Self> {
        let count = Some(snapshot.incomplete_files).filter(|&count| count > 0)?;
        let file = |Omission { path, is_left_out, has_other_names, .. }| File {
            path: String::from_utf8_lossy(&path).into(),
            is_left_out,
            has_other_names,
        };
        let files = snapshots::omissions(directory, &snapshot.name).unwrap_or_default();
        Some(Self {
            snapshot: String::from_utf8_lossy(&snapshot.name).into(),
            count,
            files: files.into_iter().map(file).collect(),
        })
    }

    /// Leaves out the files that are known to lie elsewhere than at or below this path in the snapshot.
    pub fn below(mut self, path: &Path) -> Option<Self> {
        let path = path.to_string_lossy();
        let is_elsewhere = |file: &mut File| {
            let own = Path::new(&file.path);
            !file.has_other_names && own.is_relative() && !own.starts_with(&*path)
        };
        self.count -= self.files.extract_if(.., is_elsewhere).count() as u64;
        (self.count > 0).then_some(self)
    }

    pub fn describe(&self) -> String {
        let line = |file: &File| {
            let lack = match file.is_left_out {
                true => {
                    "left out, because its writer's host was silent, or lost writes had made it unreadable"
                }
                false => "lacks writes that had been dropped, refused or lost, or was in doubt",
            };
            format!("\n  {}: {lack}", printable(&file.path))
        };
        let unnamed = Some(self.count - self.files.len() as u64).filter(|&count| count > 0);
        format!(
            "Snapshot '{}' is INCOMPLETE in {}:{}{}",
            printable(&self.snapshot),
            plural(self.count, "file"),
            String::from_iter(self.files.iter().map(line)),
            unnamed.map(|count| format!("\n  {count} that are not named here")).unwrap_or_default()
        )
    }
}

/// Ends a command that has taken or used a snapshot.
pub fn report(incomplete: Option<Incomplete>) -> ExitCode {
    let Some(incomplete) = incomplete else { return ExitCode::SUCCESS };
    _ = writeln!(std::io::stderr(), "{}", incomplete.describe());
    INCOMPLETE.into()
}
