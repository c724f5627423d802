//! Finds the directory that a mount shows as its root.
//!
//! The path in `--subdir` is looked up once, by the mount's first serving process. From then on the mount is of that
//! directory's inode, which the recovery table keeps. The path may later lead to another directory, and a successor that
//! looked it up again would move every working directory and bind mount there.
//!
//! Nothing above the root can be reached through the mount. The kernel resolves `..` and symbolic links itself, and sends
//! only names of entries, in directories that it has found below the root.

use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use catena_client::{Client, InodeId, Kind, ROOT};
use catena_recovery::RecoveryTable;

/// The record's value is [`VERSION`], and the inode's number in little-endian order.
const RECORD: catena_recovery::Kind = catena_recovery::Kind(60);
const VERSION: u8 = 1;

/// The root of this mount's earlier serving processes or, if there were none, the directory at `path`.
pub fn find(client: &Client, path: &Path, recovery: &RecoveryTable) -> Result<InodeId> {
    let context = || format!("cannot mount the subdirectory {}", path.display());
    inherit_or(recovery, || look_up(client, path).with_context(context))
}

/// The record is never dropped, since that would remove it if this process failed before it had closed the table.
fn inherit_or(recovery: &RecoveryTable, look_up: impl FnOnce() -> Result<InodeId>) -> Result<InodeId> {
    if let Some((record, value)) = recovery.take_inherited(RECORD).pop() {
        std::mem::forget(record);
        return decode(&value).context("cannot read which directory is mounted");
    }
    let inode = look_up()?;
    let value = [&[VERSION][..], &inode.0.to_le_bytes()].concat();
    std::mem::forget(recovery.insert(RECORD, &value).context("cannot record which directory is mounted")?);
    Ok(inode)
}

fn decode(value: &[u8]) -> Option<InodeId> {
    Some(InodeId(u64::from_le_bytes(*value.strip_prefix(&[VERSION])?.first_chunk()?)))
}

/// Parses `--subdir`. The leading slash is optional.
pub fn parse_path(text: &str) -> Result<PathBuf> {
    let path = Path::new("/").join(text);
    ensure!(!text.is_empty(), "it is empty; write / for the whole file system");
    ensure!(!path.components().any(|part| part == Component::ParentDir), "write the path without `..`");
    Ok(path.components().collect())
}

/// Follows no symbolic link. Whoever may write a directory on the path could otherwise choose what the next mount shows.
fn look_up(client: &Client, path: &Path) -> Result<InodeId> {
    let (mut inode, mut walked) = (ROOT, PathBuf::from("/"));
    for name in path.iter().filter(|&name| name != "/") {
        walked.push(name);
        let walked = walked.display();
        let found = client.lookup(inode, name.as_bytes()).map_err(|error| match error.errno() {
            libc::ENOENT => anyhow!("{walked} does not exist"),
            libc::EACCES => anyhow!("this host's credentials do not allow access to {walked}"),
            _ => anyhow!("cannot look up {walked}: {error}"),
        })?;
        inode = match found.kind {
            Kind::Directory => found.inode,
            Kind::Symlink => bail!("{walked} is a symbolic link; name the directory that it leads to"),
            _ => bail!("{walked} is not a directory"),
        };
    }
    Ok(inode)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_that_fails_to_start_leaves_the_root_for_the_next() {
        let file = RecoveryTable::create_file().unwrap();
        // The path leads to another directory each time, and no process gets as far as closing the table.
        let roots = [7, 8, 9].map(|at_path| {
            let table = RecoveryTable::open(file.try_clone().unwrap()).unwrap();
            inherit_or(&table, || Ok(InodeId(at_path))).unwrap()
        });
        assert_eq!(roots, [InodeId(7); 3]);
    }
}
