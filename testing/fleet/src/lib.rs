//! `catena-test fleet`: a cluster of the full size on one machine, with little data.
//!
//! Servers are the lab's ordinary processes. Clients are the real library, a few dozen to a process
//! (`hosts`), each with its own connections, session and chain table. They read and write throughout, and
//! check every byte, while `run` kills a server, a rack and the manager's leader.

mod clients;
mod host;
mod hosts;
mod report;
mod run;
mod usage;
mod watch;

use std::path::PathBuf;

use clap::value_parser;
pub use hosts::serve as serve_hosts;
pub use run::run;
pub use usage::{ResourceUsage, processor_time};

#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// A new directory for the lab, best in memory (/dev/shm); the full size needs 10 GiB there
    #[arg(value_name = "DIR")]
    pub directory: PathBuf,
    /// Storage servers
    #[arg(long, value_name = "N", default_value_t = 240)]
    pub servers: u16,
    /// Drives in each server
    #[arg(long, value_name = "N", default_value_t = 12)]
    pub drives: u16,
    /// Servers in each failure domain
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = value_parser!(u16).range(1..))]
    pub rack: u16,
    /// Clients
    #[arg(long, value_name = "N", default_value_t = 3000, value_parser = value_parser!(u32).range(2..))]
    pub clients: u32,
    /// Reads by each client in a minute
    #[arg(long, value_name = "N", default_value_t = 180, value_parser = value_parser!(u32).range(1..=60_000))]
    pub reads: u32,
    /// Synced overwrites by each client in a minute
    #[arg(long, value_name = "N", default_value_t = 6, value_parser = value_parser!(u32).range(1..=60_000))]
    pub writes: u32,
    /// The least length of each phase
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u64).range(1..=3600))]
    pub seconds: u64,
    /// Freeze the victims in place of killing them, so that they fall silent as a machine without power does
    // Tests failures that close no connection. At full size, the longest call after a rack's failure was 2.5
    // s frozen (one run) and 2.6 to 2.7 s killed (three runs, another commit). No reason for the default is
    // recorded. Turn it on to imitate a power cut. See journal/scale.md.
    #[arg(long)]
    pub freeze: bool,
    /// Report stalls and evictions, but fail only for errors and wrong bytes: for machines too busy to keep
    /// time
    // Keeps a busy machine from failing the run; the gain was not measured. No reason for the default is
    // recorded, but stalls and evictions are what the run measures. Turn it on where the machine cannot keep
    // time. journal/scale.md covers the run, but no entry or document covers this flag.
    #[arg(long)]
    pub ignore_stalls: bool,
    /// Print each figure as JSON, one object on each line
    #[arg(long)]
    pub json: bool,
}
