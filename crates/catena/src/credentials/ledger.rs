//! The file `issued` in an authority's directory, which lists the credentials that it has issued, so that `revoke` can
//! tell a mistyped ID. Each line begins with an ID.

use std::fs::{self, OpenOptions};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use catena_wire::{Claims, CredentialsId};

const FILE: &str = "issued";
/// Begins the list of an authority that has kept one from its creation.
const COMPLETE: &str = "# All the credentials that this authority has issued.";

pub struct Ledger {
    path: PathBuf,
    text: String,
}

impl Ledger {
    /// For a new authority.
    pub fn create(directory: &Path) -> Result<()> {
        let path = directory.join(FILE);
        fs::write(&path, format!("{COMPLETE}\n")).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        Ok(Self { path, text })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// False for an authority that an earlier release created.
    pub fn is_complete(&self) -> bool {
        self.text.starts_with(COMPLETE)
    }

    /// The line that describes these credentials.
    pub fn find(&self, id: CredentialsId) -> Option<&str> {
        self.text.lines().find(|line| line.starts_with(&format!("{id}:")))
    }

    /// Lists the credentials in `file`, if it holds any that are not listed yet.
    pub fn add(&mut self, file: &Path) -> Result<()> {
        let unlisted = Claims::in_file(file).ok().filter(|claims| self.find(claims.id).is_none());
        let Some(Claims { id, role, expiry, .. }) = unlisted else { return Ok(()) };
        let line = format!("{id}: {role} until {expiry}, written to {file:?}\n");
        self.text += &line;
        let list = OpenOptions::new().create(true).append(true).open(&self.path);
        list.and_then(|mut list| list.write_all(line.as_bytes()).and_then(|()| list.sync_all()))
            .with_context(|| format!("cannot add to {}", self.path.display()))
    }
}
