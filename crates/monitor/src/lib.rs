//! A node's Prometheus metrics, the HTTP server for them and for the status page, and the paths of hot files.
//!
//! There is no registry of metrics. A node keeps its counters where it needs them anyway, and writes them to an
//! [`Encoder`] when it is scraped. So the data path pays only for its [`Histogram`]s, and a removed drive's series
//! disappear with it.
//!
//! To bound the number of series, a label's values are fixed words or the scraped node's own drives. Only the manager
//! labels by server, and no metric is labelled by file, chain or client.

mod encoder;
mod histogram;
pub mod http;
mod names;
mod process;

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::path::PathBuf;

use catena_wire::Credentials;
pub use encoder::{Encoder, Labels};
pub use histogram::{Histogram, Timer};
pub use names::{HotFile, Names};

use crate::http::Document;

/// The metrics flag that every kind of node shares.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(id = "monitor")]
pub struct Config {
    /// Serve Prometheus metrics at this address, to anyone who can reach it
    // Lets Prometheus find a slow drive or a stuck host. Neither the gain nor the cost to a whole workload
    // was measured. No reason for the default is recorded, but the port has no password. Set it when
    // Prometheus is to scrape the node (docs/monitoring.md). See journal/monitoring.md.
    #[arg(long, value_name = "IP:PORT")]
    pub metrics_listen: Option<SocketAddr>,
}

/// What kind of node this is, and the certificates whose expiry its metrics report.
pub struct Identity {
    pub role: &'static str,
    pub credentials: Credentials,
    pub etcd_certificate: Option<PathBuf>,
}

impl Config {
    /// Serves `/metrics` for as long as the process lives. `measure` may take locks, but none that is held across I/O.
    /// Returns the socket, as [`http::serve`] does.
    pub fn serve(
        self,
        identity: Identity,
        measure: impl Fn(&mut Encoder) + Send + Sync + 'static,
    ) -> io::Result<Option<OwnedFd>> {
        let Some(address) = self.metrics_listen else { return Ok(None) };
        let process = process::Process::new(identity);
        http::serve("metrics-listen", address, move |path| {
            (path == "/metrics").then(|| {
                let mut encoder = Encoder::default();
                process.measure(&mut encoder);
                let raised = catena_wire::conditions::raised().into_iter();
                let raised = raised.map(|it| ([("name", it.name), ("health", it.health.to_string())], true));
                encoder.gauges("catena_node_condition", raised, "Each condition that this node has raised.");
                measure(&mut encoder);
                Document {
                    media_type: "text/plain; version=0.0.4; charset=utf-8",
                    body: encoder.into_text().into(),
                }
            })
        })
        .map(Some)
    }
}
