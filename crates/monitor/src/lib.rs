//! What a node shows of itself over HTTP.
//!
//! There is no registry. A node keeps its figures where it needs them anyway, and copies them onto a [`Encoder`]
//! when it is scraped. So the data path pays only for its [`Histogram`]s, and a drive that has gone takes its
//! series with it.
//!
//! A label's values are fixed words, or name the scraped node's own drives. Only the manager names servers, and
//! nobody names a file, a chain or a client.

mod encoder;
mod histogram;
pub mod http;
mod names;
mod process;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use catena_wire::Credentials;
pub use encoder::{Encoder, Labels};
pub use histogram::{Histogram, Timer};
pub use names::{HotFile, Names};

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
        measure: impl Fn(&mut Encoder) + Send + Sync + 'static,
    ) -> io::Result<()> {
        let Some(address) = self.metrics_listen else { return Ok(()) };
        let process = process::Process::new(identity);
        http::serve("metrics-listen", address, move |path| {
            (path == "/metrics").then(|| {
                let mut encoder = Encoder::default();
                process.measure(&mut encoder);
                measure(&mut encoder);
                Document {
                    media_type: "text/plain; version=0.0.4; charset=utf-8",
                    body: encoder.into_text().into(),
                }
            })
        })
    }
}
