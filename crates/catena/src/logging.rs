//! Sets up logging, which goes to standard error.

use std::io::{IsTerminal, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

use catena_wire::{Expiry, ExpiryWarner};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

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
    /// A node must go on answering when its log does not drain, so it writes through a [`LogQueue`].
    pub fn start(&self, is_node: bool) {
        let filter =
            EnvFilter::new(self.log_level.as_deref().unwrap_or(if is_node { "info" } else { "error" }));
        let writer = match is_node.then(LogQueue::start) {
            Some(Ok(queue)) => BoxMakeWriter::new(Arc::new(queue)),
            _ => BoxMakeWriter::new(std::io::stderr),
        };
        let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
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

const MAX_QUEUED_LINES: usize = 4096;
const MAX_LOG_WAIT: Duration = Duration::from_millis(50);

/// Passes lines to a thread that writes them. A caller waits until its line is written, so that an exit loses none. If
/// that takes long, nobody waits until the log drains again, and the lines that do not fit in the queue are dropped.
struct LogQueue {
    lines: SyncSender<(Vec<u8>, SyncSender<()>)>,
    is_stuck: Arc<AtomicBool>,
}

impl LogQueue {
    fn start() -> std::io::Result<Self> {
        let (lines, queued) = sync_channel(MAX_QUEUED_LINES);
        let queue = Self { lines, is_stuck: Arc::default() };
        let is_stuck = queue.is_stuck.clone();
        let write_lines = move || {
            for (line, written) in queued {
                let _ = std::io::stderr().write_all(&line);
                is_stuck.store(false, Ordering::Relaxed);
                let _ = written.send(());
            }
        };
        std::thread::Builder::new().name("log".into()).spawn(write_lines).map(|_| queue)
    }
}

impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> std::io::Result<usize> {
        let (written, wait) = sync_channel(1);
        if self.lines.try_send((line.to_vec(), written)).is_ok()
            && !self.is_stuck.load(Ordering::Relaxed)
            && wait.recv_timeout(MAX_LOG_WAIT).is_err()
        {
            self.is_stuck.store(true, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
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
