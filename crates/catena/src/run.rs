//! `catena run`: starts a command with the library preloaded that reads Catena's files without FUSE.

use std::ffi::OsString;
use std::fs::{DirBuilder, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{StatVfsMountFlags, statvfs};

const LIBRARY: &[u8] = include_bytes!(env!("PRELOADED_LIBRARY"));
const INSTALLED: &str = "/usr/lib/catena/libcatena.so";
/// The exit codes of a shell.
const NOT_FOUND: u8 = 127;
const NOT_EXECUTABLE: u8 = 126;

#[derive(clap::Args)]
pub struct Options {
    /// Run nothing, and print the library's path, for LD_PRELOAD
    #[arg(long, conflicts_with = "command")]
    print_library: bool,
    /// The program, and its arguments
    #[arg(required_unless_present = "print_library", trailing_var_arg = true, value_hint = clap::ValueHint::CommandWithArguments)]
    command: Vec<OsString>,
}

/// Returns only if the command has not been started.
pub fn run(options: &Options) -> Result<ExitCode> {
    let Some((program, arguments)) = options.command.split_first() else {
        return crate::terminal::say(library()?.display()).map(|()| ExitCode::SUCCESS);
    };
    let error = preloaded(program.as_ref())?.args(arguments).exec();
    let code = if error.kind() == ErrorKind::NotFound { NOT_FOUND } else { NOT_EXECUTABLE };
    Ok(crate::fail(&anyhow::Error::new(error).context(format!("cannot run {}", program.display())), code))
}

/// The library comes last, so that others which watch a program's reads still see them.
pub fn preloaded(program: &Path) -> Result<Command> {
    let (mut command, library) = (Command::new(program), library()?);
    let others = std::env::var_os("LD_PRELOAD").unwrap_or_default();
    let others =
        std::env::split_paths(&others).filter(|other| !other.as_os_str().is_empty() && *other != library);
    command.env("LD_PRELOAD", std::env::join_paths(others.chain([library.clone()]))?);
    Ok(command)
}

pub fn is_preloaded() -> Result<bool> {
    let library = library()?;
    Ok(std::env::var_os("LD_PRELOAD").is_some_and(|all| std::env::split_paths(&all).any(|it| it == library)))
}

/// The package's copy if it is this release's, and otherwise one of the user's own. Every user can load either.
fn library() -> Result<PathBuf> {
    if has_library(INSTALLED.as_ref()) {
        return Ok(INSTALLED.into());
    }
    let (user, mut reasons) = (rustix::process::geteuid().as_raw(), Vec::new());
    for parent in ["/var/tmp".into(), std::path::absolute(std::env::temp_dir())?] {
        let directory = parent.join(format!("catena-{user}"));
        match unpack(&directory, user) {
            Ok(path) => return Ok(path),
            Err(error) => reasons.push(format!("{}: {error:#}", directory.display())),
        }
    }
    bail!("cannot store the library to preload ({}); set TMPDIR to another directory", reasons.join("; "))
}

fn has_library(path: &Path) -> bool {
    std::fs::read(path).is_ok_and(|bytes| bytes == LIBRARY)
}

fn unpack(directory: &Path, user: u32) -> Result<PathBuf> {
    ensure!(!directory.to_string_lossy().contains([' ', ':', '$']), "LD_PRELOAD cannot hold this path");
    DirBuilder::new().recursive(true).mode(0o755).create(directory)?;
    let found = directory.symlink_metadata()?;
    ensure!(found.is_dir() && found.uid() == user && found.mode() & 0o022 == 0, "another user can change it");
    ensure!(!statvfs(directory)?.f_flag.contains(StatVfsMountFlags::NOEXEC), "it is mounted with noexec");
    let path = directory.join(format!("libcatena-{:016x}.so", catena_types::xxh3::xxh3_64(LIBRARY)));
    if !has_library(&path) {
        std::fs::set_permissions(directory, Permissions::from_mode(0o755))?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(LIBRARY)?;
        file.as_file().set_permissions(Permissions::from_mode(0o644))?;
        file.persist(&path).context("cannot name the library")?;
    }
    Ok(path)
}
