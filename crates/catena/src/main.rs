//! The one binary: every kind of node, and the tools for those who run them.

mod abandon;
mod cluster;
mod credentials;
mod demo;
mod drives;
mod graft;
mod lab;
mod quota;
mod status;
mod terminal;

use std::io::{IsTerminal, Write};
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use tracing_subscriber::EnvFilter;

/// A distributed file system for training clusters
#[derive(Parser)]
#[command(version, max_term_width = 110, after_help = HINTS)]
enum Command {
    /// Mount the file system, and serve it until it is unmounted or this process gets SIGTERM
    Mount(catena_mount::Config),
    /// Show a cluster's health, space, repairs and servers
    Status(status::Options),
    /// Move every copy off a server or a drive, so that it can be removed
    Drain(drives::Drain),
    /// Declare a dead server or drive gone for good, and rebuild its chains at once
    Forget(drives::Selection),
    /// Make a further volume appear as a directory, when one is not enough for the files or the opens
    Graft(graft::Graft),
    /// Show how much each volume holds, or limit the bytes and files of one
    Quota(quota::Options),
    /// Give up on the chains whose every copy is lost, so that their files fail at once and can be deleted
    Abandon(abandon::Options),
    /// Run a storage server, which keeps chunks on this machine's drives
    Storage(catena_storage::Config),
    /// Run a manager, which places the chains and grants storage servers their leases
    Manager(catena_manager::Config),
    /// Run a meta server, which keeps a volume's names, sizes and leases
    Meta(catena_meta::Config),
    /// Run a whole cluster on this machine, and break it
    #[command(subcommand)]
    Lab(lab::Command),
    /// Measure any file system through POSIX calls, verifying every byte
    Bench(Box<catena_bench::Config>),
    /// Run the main job on a throwaway cluster, and kill a server under it
    Demo,
    /// Manage the files that prove membership of a cluster
    #[command(subcommand)]
    Credentials(credentials::Command),
}

const HINTS: &str =
    "To try it: catena lab up /tmp/lab\nNodes log to standard error; CATENA_LOG=debug says more.";

fn main() -> ExitCode {
    let command = Command::parse();
    start_logging(&command);
    match run(command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            let _ = writeln!(std::io::stderr(), "catena: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Mount(config) => catena_mount::run(config),
        Command::Status(options) => status::run(&options),
        Command::Drain(drain) => drives::drain(&drain),
        Command::Forget(selection) => drives::forget(&selection),
        Command::Graft(graft) => graft::run(&graft),
        Command::Quota(options) => quota::run(&options),
        Command::Abandon(options) => abandon::run(&options),
        Command::Storage(config) => catena_storage::run(config),
        Command::Manager(config) => catena_manager::run(config),
        Command::Meta(config) => catena_meta::run(config),
        Command::Lab(command) => lab::run(command),
        Command::Bench(config) => catena_bench::run(*config),
        Command::Demo => demo::run(),
        Command::Credentials(command) => credentials::run(command),
    }
}

fn start_logging(command: &Command) {
    let is_node =
        matches!(command, Command::Storage(_) | Command::Manager(_) | Command::Meta(_) | Command::Mount(_));
    let filter = EnvFilter::try_from_env("CATENA_LOG");
    let filter = filter.unwrap_or_else(|_| EnvFilter::new(if is_node { "info" } else { "error" }));
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    logger.with_ansi(std::io::stderr().is_terminal()).log_internal_errors(false).init();
    if is_node {
        // Release builds abort by themselves. In any build, a node that has lost a thread must not limp on.
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            report(panic);
            std::process::abort();
        }));
    }
}
