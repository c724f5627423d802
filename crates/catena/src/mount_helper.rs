//! `mount -t catena SOURCE DIR -o OPTIONS`, which runs this program under the name `mount.catena`.
//!
//! It starts `catena mount` in the background, with its log going to the system's, and returns once the mount
//! works or has failed.

use std::ffi::OsString;
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use crate::notify;

pub const NAME: &str = "mount.catena";
/// The exit code by which `mount` reports a failure.
pub const FAILURE: u8 = 32;

/// Options that are meant for `mount` or systemd, or that hold for every Catena mount anyway.
const IGNORED: &[&str] = &[
    "defaults",
    "rw",
    "auto",
    "noauto",
    "nofail",
    "_netdev",
    "nouser",
    "exec",
    "async",
    "nosuid",
    "nodev",
    "noatime",
    "relatime",
    "nodiratime",
];

#[derive(clap::Parser)]
#[command(name = NAME)]
pub struct Request {
    /// The managers as IP:PORT,..., or the word catena for those in the configuration file
    source: String,
    directory: PathBuf,
    /// ro, and any flag of `catena mount` without its dashes, such as config=FILE or read-ahead-mib=256
    #[arg(short, value_delimiter = ',')]
    options: Vec<String>,
    /// Check the options, and mount nothing
    #[arg(short)]
    fake: bool,
    #[arg(short, short_aliases = ['n', 's'], action = clap::ArgAction::Count, hide = true)]
    verbose: u8,
}

impl Request {
    /// The same request, as arguments of `catena`.
    pub fn arguments(&self) -> Result<Vec<OsString>> {
        let mut arguments = vec!["catena".to_string(), "mount".into()];
        if self.source != "catena" {
            ensure!(self.source.contains(':'), "for the source, write catena or the managers' IP:PORT,...");
            arguments.push(format!("--managers={}", self.source));
        }
        for option in self.options.iter().map(String::as_str) {
            match option {
                // Off unless given. It is `read_only` in `catena_mount::Config`, which says when to turn it
                // on. The other options that are off by default are explained beside their flags too.
                "ro" => arguments.push("--read-only".into()),
                "remount" => {
                    bail!("to change a Catena mount's settings in place, use `catena remount`")
                }
                _ if IGNORED.contains(&option)
                    || option.starts_with("x-")
                    || option.starts_with("comment=") => {}
                _ => arguments.push(format!("--{option}")),
            }
        }
        let directory = std::path::absolute(&self.directory)?;
        Ok(arguments.into_iter().map(Into::into).chain([directory.into()]).collect())
    }

    pub fn execute(&self) -> Result<()> {
        if self.fake {
            return Ok(());
        }
        let private = tempfile::tempdir().context("cannot make a temporary directory")?;
        let path = private.path().join("notify");
        let socket = UnixDatagram::bind(&path)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(&self.arguments()?[1..]).env(notify::SOCKET_VARIABLE, path).stdin(Stdio::null());
        await_ready(&socket, &mut detach(command.stderr(system_log()))?)
    }
}

/// Without `logger`, the log is dropped: a process that held on to our standard error would keep its reader
/// waiting.
fn system_log() -> Stdio {
    let mut logger = Command::new("logger");
    logger.args(["--tag=catena-mount", "--priority=daemon.info", "--size=8192"]);
    let logger = detach(logger.stdin(Stdio::piped()).stderr(Stdio::null()));
    logger.ok().and_then(|logger| logger.stdin).map_or_else(Stdio::null, Into::into)
}

fn detach(command: &mut Command) -> std::io::Result<Child> {
    // SAFETY: one system call, which is safe between fork and exec.
    unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
    command.stdout(Stdio::null()).spawn()
}

fn await_ready(socket: &UnixDatagram, daemon: &mut Child) -> Result<()> {
    socket.set_read_timeout(Some(Duration::from_millis(100)))?;
    let mut buffer = [0; 4096];
    loop {
        let exit_status = daemon.try_wait()?;
        match socket.recv(&mut buffer).map(|length| String::from_utf8_lossy(&buffer[..length])) {
            Ok(message) if message == notify::READY => return Ok(()),
            Ok(message) => bail!("{}", message.trim_start_matches(notify::STATUS)),
            Err(_) => exit_status.map_or(Ok(()), |how| {
                bail!("the mount process ended with {how}; see `journalctl -t catena-mount`")
            })?,
        }
    }
}
