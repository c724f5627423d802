//! `catena-test`: the command line of the test harnesses, which are kept out of the production binary.
//!
//! Every server and mount that a harness starts is a process of the production `catena`. The harnesses' own
//! helper processes are this program again, under its hidden commands.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use tracing_subscriber::EnvFilter;

/// Test Catena with faults, races and large simulated fleets
#[derive(Parser)]
#[command(version, max_term_width = 110)]
struct Arguments {
    /// The production binary to test [default: the `catena` in this program's directory]
    #[arg(long, global = true, value_name = "PATH")]
    catena: Option<PathBuf>,
    /// What this process's own clients log: error, warn, info or debug
    #[arg(long, global = true, env = "CATENA_LOG", value_name = "LEVEL", default_value = "error")]
    log_level: String,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Inject random faults under load, record every call, and check the record against the promises
    Chaos(catena_chaos::Config),
    /// Record and check as chaos does, against a cluster elsewhere whose faults you inject (needs root)
    RecordRemote(catena_chaos::RemoteConfig),
    /// Record and check as chaos does, while a lab is upgraded node by node, rolled back, upgraded again and finalised
    Upgrade(catena_chaos::UpgradeConfig),
    /// Check again the history that a round of chaos has left
    Recheck {
        /// Such as DIR/chaos/1
        round: PathBuf,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
    },
    /// Race hosts on tiny files while messages are delayed, and search for an order that explains every
    /// answer (needs root)
    Races(catena_races::Config),
    /// Run hundreds of servers and thousands of clients, kill a server, a rack and the manager, and show the
    /// cost
    Fleet(catena_fleet::Config),
    /// Run a measurement that needs the client library; the scripts in testing/measure call these
    #[command(subcommand)]
    Measure(catena_measure::Command),
    /// A process of clients for `fleet`
    #[command(hide = true)]
    Hosts,
    /// The process that holds one mount's mappings, for chaos and races
    #[command(hide = true)]
    Mapper,
    /// A process that makes the calls of a round of chaos
    #[command(hide = true)]
    Record { round: PathBuf, part: catena_chaos::Part },
    /// A process that keeps files open on one mount during a round of chaos
    #[command(hide = true)]
    Read {
        round: PathBuf,
        #[command(flatten)]
        reader: catena_chaos::Reader,
    },
}

fn main() -> ExitCode {
    let Arguments { catena, log_level, command } = Arguments::parse();
    let logger = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(log_level));
    logger.with_writer(std::io::stderr).with_ansi(false).log_internal_errors(false).init();
    let Err(error) = run(command, catena) else { return ExitCode::SUCCESS };
    let _ = writeln!(std::io::stderr(), "catena-test: {error:#}");
    ExitCode::FAILURE
}

fn run(command: Command, catena: Option<PathBuf>) -> Result<()> {
    match command {
        Command::Chaos(config) => catena_chaos::run(&config, &locate(catena)?),
        Command::RecordRemote(config) => catena_chaos::record_remote(&config, &locate(catena)?),
        Command::Upgrade(config) => catena_chaos::upgrade(&config, &locate(catena)?),
        Command::Recheck { round, json } => catena_chaos::recheck(&round, json),
        Command::Races(config) => catena_races::run(&config, &locate(catena)?),
        Command::Fleet(config) => catena_fleet::run(&config, &locate(catena)?),
        Command::Measure(command) => catena_measure::run(command, &locate(catena)?),
        Command::Hosts => catena_fleet::serve_hosts(),
        Command::Mapper => Ok(catena_harness::mapping::serve_mappings()?),
        Command::Record { round, part } => catena_chaos::record(&round, part),
        Command::Read { round, reader } => reader.run(&round),
    }
}

/// Returns the absolute path of the production binary.
fn locate(catena: Option<PathBuf>) -> Result<PathBuf> {
    let path = match catena {
        Some(path) => path,
        None => std::env::current_exe()?.with_file_name("catena"),
    };
    let advice = "run `make harnesses`, or name the binary with --catena";
    path.canonicalize().with_context(|| format!("cannot find {}; {advice}", path.display()))
}
