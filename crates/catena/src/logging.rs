//! Sets up logging, which goes to standard error.

use std::io::{IsTerminal, Write};
use std::path::PathBuf;
use std::time::Duration;

use catena_wire::{Expiry, ExpiryWarner};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Options {
    /// How logs are written: json is one object on each line
    #[arg(long, global = true, value_name = "FORMAT", default_value = "text")]
    log_format: Format,
    /// error, warn, info or debug, optionally followed by levels for modules, as in info,catena_meta=debug
    /// [default: info for a node, and otherwise error]
    #[arg(long, global = true, env = "CATENA_LOG", value_name = "LEVEL", value_parser = parse_level)]
    log_level: Option<String>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Options {
    pub fn start(&self, is_node: bool) {
        let filter =
            EnvFilter::new(self.log_level.as_deref().unwrap_or(if is_node { "info" } else { "error" }));
        let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
        let logger = logger.log_internal_errors(false);
        match self.log_format {
            Format::Text => logger.with_ansi(std::io::stderr().is_terminal()).init(),
            Format::Json => logger.json().flatten_event(true).init(),
        }
    }

    /// Reports the error that ends the program.
    pub fn report_failure(&self, error: &anyhow::Error) {
        match self.log_format {
            Format::Text => drop(writeln!(std::io::stderr(), "catena: {error:#}")),
            Format::Json => tracing::error!("{error:#}"),
        }
    }
}

/// The filter itself would take a mistyped level for a module's name, and then log nothing.
fn parse_level(text: &str) -> anyhow::Result<String> {
    text.split(',')
        .filter(|part| !part.contains('='))
        .try_for_each(|level| level.parse::<LevelFilter>().map(drop))?;
    EnvFilter::try_new(text)?;
    Ok(text.into())
}

/// Logs warnings as etcd's certificate nears its expiry. The wire crate watches only the cluster's own
/// credentials.
pub fn warn_before_expiry(certificate: PathBuf) {
    std::thread::spawn(move || {
        let mut reminder = ExpiryWarner::new(certificate.clone());
        loop {
            Expiry::in_file(&certificate).into_iter().for_each(|expiry| reminder.remind(expiry));
            std::thread::sleep(Duration::from_secs(60));
        }
    });
}
