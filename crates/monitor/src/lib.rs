//! What a node shows of itself over HTTP.
//!
//! There is no registry. A node keeps its figures where it needs them anyway, and copies them onto a [`Sheet`]
//! when it is scraped. So the data path pays only for its [`Histogram`]s, and a drive that has gone takes its
//! series with it.
//!
//! A label's values are fixed words, or name the scraped node's own drives. Only the manager names servers, and
//! nobody names a file, a chain or a client.

mod histogram;
pub mod http;
mod names;
mod process;
mod sheet;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use catena_wire::Credentials;
pub use histogram::{Histogram, Timer};
pub use names::{HotFile, Names};
pub use sheet::{Labels, Sheet};

use crate::http::Document;

#[derive(Clone, Copy, Debug, clap::Args)]
#[group(id = "monitor")]
pub struct Config {
    /// Serve Prometheus metrics at this address, to anyone who can reach it
    #[arg(long, value_name = "IP:PORT")]
    pub metrics_listen: Option<SocketAddr>,
}

/// What kind of node this is, and what would lock it out.
pub struct Identity {
    pub role: &'static str,
    pub credentials: Credentials,
    pub etcd_certificate: Option<PathBuf>,
}

impl Config {
    /// Serves `/metrics` for as long as the process lives. `measure` may take locks, but none that is held across I/O.
    pub fn serve(
        self,
        identity: Identity,
        measure: impl Fn(&mut Sheet) + Send + Sync + 'static,
    ) -> io::Result<()> {
        let Some(address) = self.metrics_listen else { return Ok(()) };
        let process = process::Process::new(identity);
        http::serve("metrics-listen", address, move |path| {
            (path == "/metrics").then(|| {
                let mut sheet = Sheet::default();
                process.measure(&mut sheet);
                measure(&mut sheet);
                Document {
                    media_type: "text/plain; version=0.0.4; charset=utf-8",
                    body: sheet.into_text().into(),
                }
            })
        })
    }
}
