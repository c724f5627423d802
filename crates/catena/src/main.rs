//! The `catena` program: every kind of node, and the operator's commands.

mod abandon;
mod accept;
mod backup;
mod cluster;
mod confirm_off;
mod credentials;
mod demo;
mod doctor;
mod drives;
mod forget;
mod fsck;
mod graft;
mod lab;
mod locate;
mod logging;
mod lost_writes;
mod mount_helper;
mod notify;
mod quota;
mod remount;
mod rollbacks;
mod run;
mod settings;
mod silent_hosts;
mod snapshot;
mod status;
mod terminal;
mod top;
mod trust;
mod upgrade;
mod witnesses;

use std::ffi::OsString;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, bail};
use catena_store::Location;
use clap::error::{ContextKind, ErrorKind};
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::settings::Settings;

/// A distributed file system for training clusters
#[derive(Parser)]
#[command(version, long_version = versions(), max_term_width = 110, after_help = HINTS)]
#[command(next_help_heading = "For every command")]
struct Arguments {
    /// The configuration file, whose settings flags override [default: /etc/catena/catena.toml, if it exists]
    #[arg(long, global = true, env = "CATENA_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    logging: logging::Options,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Mount the file system, and serve it until it is unmounted or this process gets SIGTERM
    #[command(args_override_self = true)]
    Mount(catena_mount::Config),
    /// Move a running mount to this release, or to new settings, without disturbing the programs that use it
    Remount(remount::Options),
    /// Run a program so that it reads Catena's mounts faster, through a preloaded library
    Run(run::Options),
    /// Take, list, delete and restore read-only snapshots of a directory on a mount
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    /// Show a cluster's health, space, repairs and servers
    Status(status::Options),
    /// Watch a cluster live: throughput, stragglers, hot files and repairs
    Top(top::Options),
    /// Show which chains, servers and drives hold a file's chunks
    Locate(locate::Options),
    /// Check a running cluster: names against inodes, files against chunks, and copies against each other
    Fsck(fsck::Options),
    /// Check this host's kernel, limits, credentials and connections to the cluster, and suggest fixes
    Doctor(doctor::Options),
    /// Move every copy off a server or a drive, so that it can be removed
    Drain(drives::Drain),
    /// Declare that a dead server, drive or client host will never return, and stop waiting for it
    Forget(forget::Options),
    /// Confirm that silent servers are switched off, and not just cut off, when `trust`, `abandon` or `restore` asks for that
    ConfirmOff(confirm_off::Options),
    /// Add a drive to a running storage server, or remove one
    #[command(subcommand)]
    Drive(drives::Change),
    /// Attach another volume as a directory, when one volume cannot handle the number of files or opens
    Graft(graft::Graft),
    /// Show each volume's usage, or set a volume's quota of bytes and files
    Quota(quota::Options),
    /// Declare the chains with no surviving copy lost, so that calls on their files fail at once and the
    /// files can be deleted
    Abandon(abandon::Options),
    /// Let chains serve from the copies that are up, which may lack their last writes. Risks data loss
    Trust(trust::Options),
    /// List the files that give EIO because they may hold old bytes, or let them be used as they are
    Accept(accept::Options),
    /// List the chains whose drives lost committed writes in an outage, and merge or discard the copy that
    /// has them
    LostWrites(lost_writes::Options),
    /// Back up a running cluster's metadata to one file. File contents are not included
    Backup(backup::Options),
    /// Restore metadata from a backup, after its store is lost
    #[command(subcommand)]
    Restore(backup::restore::Command),
    /// Show which release each node runs, or finalise an upgrade
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    /// Run a storage server, which keeps chunks on this machine's drives
    Storage(catena_storage::Config),
    /// Run a manager, which places the chains and grants storage servers their leases
    Manager(catena_manager::Config),
    /// Run a meta server, which keeps a volume's names, sizes and leases
    Meta(catena_meta::Config),
    /// Run a whole cluster on this machine, and inject faults into it
    #[command(subcommand)]
    Lab(lab::Command),
    /// Measure any file system through POSIX calls, verifying every byte
    Bench(Box<catena_bench::Config>),
    /// Run a training workload on a temporary cluster, and kill a server during it
    Demo,
    /// Manage the files that prove membership of a cluster
    #[command(subcommand)]
    Credentials(credentials::Command),
    /// Print a shell's completion script for these commands
    Completions { shell: clap_complete::Shell },
}

const HINTS: &str =
    "To try it: catena lab up /tmp/lab\nTo install it: docs/install.md, in /usr/share/doc/catena";
/// The exit code for a bad configuration file. It is the same as for a bad command line.
const BAD_SETTINGS: u8 = 2;
/// `EX_TEMPFAIL`. After this exit code, unlike 1 and 2, systemd starts a server again.
const MAY_PASS: u8 = 75;

fn main() -> ExitCode {
    let words: Vec<_> = std::env::args_os().collect();
    if words.first().is_some_and(|name| Path::new(name).ends_with(mount_helper::NAME)) {
        return run_mount_helper()
            .map_or_else(|error| fail(&error, mount_helper::FAILURE), |()| ExitCode::SUCCESS);
    }
    let (arguments, settings) = match configure(&words) {
        Ok(configured) => configured,
        Err(error) => return fail(&error, BAD_SETTINGS),
    };
    let Arguments { command, logging, .. } = arguments;
    let is_server = matches!(command, Command::Storage(_) | Command::Manager(_) | Command::Meta(_));
    let is_node = is_server || matches!(command, Command::Mount(_));
    logging.start(is_node);
    if is_node {
        abort_on_panic();
    }
    let error = match run(command, &settings) {
        Ok(code) => return code,
        Err(error) => error,
    };
    if !catena_mount::report_to_supervisor(&error) {
        logging.report_failure(&error);
        notify::failed(&error);
    }
    if is_server && may_pass(&error) { MAY_PASS.into() } else { ExitCode::FAILURE }
}

/// Whether the machine lacks something that can come without an operator: an address, a port, a thread or memory.
fn may_pass(error: &anyhow::Error) -> bool {
    use std::io::ErrorKind::{AddrInUse, AddrNotAvailable, OutOfMemory, WouldBlock};
    error
        .chain()
        .filter_map(|cause| cause.downcast_ref::<std::io::Error>())
        .any(|cause| matches!(cause.kind(), AddrInUse | AddrNotAvailable | OutOfMemory | WouldBlock))
}

fn fail(error: &anyhow::Error, code: u8) -> ExitCode {
    if !catena_mount::report_to_supervisor(error) {
        let _ = writeln!(std::io::stderr(), "catena: {error:#}");
    }
    ExitCode::from(code)
}

fn run_mount_helper() -> Result<()> {
    let request = mount_helper::Request::parse();
    configure(&request.arguments()?)?;
    request.execute()
}

/// Parses the command line twice: first to find the configuration file, then with that file's values as
/// defaults.
fn configure(words: &[OsString]) -> Result<(Arguments, Settings)> {
    let program = Arguments::command();
    let first_pass = program.clone().ignore_errors(true).try_get_matches_from(words).unwrap_or_default();
    let chosen = first_pass.subcommand_name().and_then(|name| program.find_subcommand(name));
    let section = chosen.and_then(settings::section_of);
    let settings = match section {
        Some(_) => Settings::load(first_pass.get_one::<PathBuf>("config").map(PathBuf::as_path), &program)?,
        None => Settings::default(),
    };
    match (Arguments::read(&settings, words), section) {
        (Ok(arguments), _) => Ok((arguments, settings)),
        (Err(error), Some(section)) if section != settings::ADMIN && lacks_flags(&error) => {
            let lacking = error.get(ContextKind::InvalidArg).map(ToString::to_string).unwrap_or_default();
            bail!(
                "{section} needs {lacking}; give that here, or under [{section}] in {}",
                settings.path.display()
            )
        }
        (Err(error), _) => {
            catena_mount::report_to_supervisor(error.to_string().lines().next().unwrap_or_default());
            error.exit()
        }
    }
}

fn lacks_flags(error: &clap::Error) -> bool {
    let lacking = error.get(ContextKind::InvalidArg).map(ToString::to_string);
    error.kind() == ErrorKind::MissingRequiredArgument && lacking.is_some_and(|list| list.starts_with("--"))
}

impl Arguments {
    fn read(
        settings: &Settings,
        words: impl IntoIterator<Item: Into<OsString> + Clone>,
    ) -> Result<Self, clap::Error> {
        Self::from_arg_matches(&settings.apply(Self::command()).try_get_matches_from(words)?)
    }
}

fn run(command: Command, settings: &Settings) -> Result<ExitCode> {
    let outcome = match command {
        Command::Mount(config) => catena_mount::run(config, &settings.text, notify::ready),
        Command::Remount(options) => remount::run(options),
        Command::Run(options) => return run::run(&options),
        Command::Snapshot(command) => return snapshot::run(&command),
        Command::Status(options) => return status::run(&options),
        Command::Top(options) => top::run(&options),
        Command::Locate(options) => locate::run(&options),
        Command::Fsck(options) => fsck::run(&options),
        Command::Doctor(options) => doctor::run(&options, settings),
        Command::Drain(drain) => drives::drain(&drain),
        Command::Drive(change) => drives::change(&change),
        Command::ConfirmOff(options) => confirm_off::run(options),
        Command::Forget(options) => forget::run(options),
        Command::Graft(graft) => graft::run(&graft),
        Command::Quota(options) => quota::run(&options),
        Command::Abandon(options) => abandon::run(&options),
        Command::LostWrites(options) => lost_writes::run(&options),
        Command::Accept(options) => accept::run(&options),
        Command::Trust(options) => trust::run(&options),
        Command::Backup(options) => backup::run(&options),
        Command::Restore(command) => backup::restore::run(command, settings),
        Command::Upgrade(command) => upgrade::run(&command),
        Command::Storage(config) => catena_storage::run(config),
        Command::Manager(config) => {
            warn_before_expiry(&config.store);
            catena_manager::run(config)
        }
        Command::Meta(config) => {
            warn_before_expiry(&config.store);
            catena_meta::run(config)
        }
        Command::Lab(command) => lab::run(command),
        Command::Bench(config) => catena_bench::run(*config),
        Command::Demo => demo::run(),
        Command::Credentials(command) => credentials::run(command),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "catena", &mut script);
            terminal::say(String::from_utf8(script)?)
        }
    };
    outcome.map(|()| ExitCode::SUCCESS)
}

/// The text of `--version`: the protocol versions, which decide whether two releases work together, and the stored
/// formats.
fn versions() -> String {
    format!(
        "{}\nprotocol {} (oldest supported {}), drive format {}, manager format {}, meta format {}, format levels up to {}",
        env!("CARGO_PKG_VERSION"),
        catena_wire::PROTOCOL_VERSION,
        catena_wire::OLDEST_PROTOCOL_VERSION,
        catena_storage::DRIVE_FORMAT,
        catena_manager::FORMAT,
        catena_meta::FORMAT,
        catena_types::FormatLevel::NEWEST
    )
}

fn warn_before_expiry(store: &Location) {
    store.certificate().into_iter().for_each(logging::warn_before_expiry);
}

/// Release builds abort on a panic anyway. This makes other builds do so too, because a node must not keep
/// running after one of its threads has died.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}
