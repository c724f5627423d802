//! `catena-test measure`: measurements that need the client library. The scripts beside this crate run them.

mod hot_clients;
mod loaders;
mod resync;
mod tailed_log;
mod takeover;
mod volumes;

use std::path::Path;

/// One measurement, with its arguments.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Read chunks that are being rewritten, with a separate client for each reader and writer
    HotClients(hot_clients::Arguments),
    /// Load the metadata server with the data loaders of many hosts
    Loaders(Box<loaders::Rig>),
    /// Measure repair on labs whose drives are throttled
    Resync(resync::Arguments),
    /// Append to one log from many clients, while others tail it
    TailedLog(tailed_log::Arguments),
    /// Measure how long calls wait when a client hands over or dies during a checkpoint
    Takeover(takeover::Arguments),
    /// Measure the metadata service of a running lab that has etcd
    Volumes(volumes::Arguments),
}

/// `binary` is the `catena` under test.
pub fn run(command: Command, binary: &Path) -> anyhow::Result<()> {
    match command {
        Command::HotClients(arguments) => hot_clients::run(arguments, binary),
        Command::Loaders(rig) => loaders::run(*rig),
        Command::Resync(arguments) => resync::run(arguments, binary),
        Command::TailedLog(arguments) => tailed_log::run(&arguments, binary),
        Command::Takeover(arguments) => takeover::run(arguments, binary),
        Command::Volumes(arguments) => volumes::run(arguments, binary),
    }
}
