//! `catena remount`: replaces the serving processes of running mounts.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use catena_mount::{Remount, RunningMount};

use crate::terminal::{plural, printable, say};

const NO_SUPERVISOR: &str = "its supervisor cannot be reached. It is dead, was started by a release without a \
                             supervisor, or runs in another network namespace; unmount it, and mount it again";

#[derive(clap::Args)]
pub struct Options {
    /// The mount to move. It reads its configuration file again
    #[arg(required_unless_present = "all", conflicts_with = "all")]
    mount_point: Option<PathBuf>,
    /// Move every mount on this host, one after another
    #[arg(long)]
    all: bool,
    /// The catena program that is to serve [default: this one]
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
    /// Flags of `catena mount`, which override those that the mount has now
    #[arg(last = true, value_name = "FLAGS")]
    flags: Vec<String>,
}

pub fn run(options: Options) -> Result<()> {
    let binary = options.binary.map_or_else(std::env::current_exe, std::path::absolute)?;
    let request = Remount { binary, flags: options.flags };
    let Some(path) = options.mount_point else { return remount_all(&request) };
    let context = || format!("cannot remount {}", path.display());
    let is_done = RunningMount::at(&path)?.remount(&request).with_context(context)?;
    ensure!(is_done, "{}: {NO_SUPERVISOR}", context());
    say(format!("Remounted {}", path.display()))
}

fn remount_all(request: &Remount) -> Result<()> {
    let mut failures = 0_u32;
    for mount in RunningMount::all()? {
        // Any user may have made the mount, and so have chosen its path and its answer.
        let path = printable(&mount.path.to_string_lossy());
        match mount.remount(request) {
            Ok(true) => say(format!("Remounted {path}"))?,
            Ok(false) => eprintln!("catena: skipping {path}: {NO_SUPERVISOR}"),
            Err(error) => {
                eprintln!("catena: cannot remount {path}: {}", printable(&format!("{error:#}")));
                failures += 1;
            }
        }
    }
    ensure!(failures == 0, "could not remount {}", plural(failures, "mount"));
    Ok(())
}
