//! Calls to whichever member of an etcd cluster answers.
//!
//! Silence is the usual failure: a frozen member says nothing, and a live one says nothing about a request
//! that it forwarded to a dead leader. So a call never waits for an error. It repeats itself on the next
//! member, and takes the first answer. Every request that we make is safe to repeat.

use std::fs;
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::Mutex;
use prost::Message;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};
use tonic::{Code, Request, Status};
use tonic_prost::ProstCodec;

use super::ETCD_FLAGS;

/// A connection that has owed an answer for this long is not used again: after a partition, TCP may back
/// off for minutes, while a new connection works at once.
const SILENT_CONNECTION: Duration = Duration::from_millis(400);

/// An attempt is given up after this many later ones have been started, which bounds those in flight.
const ATTEMPTS_IN_FLIGHT: u32 = 24;

const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(30);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);

pub struct Cluster {
    endpoints: Vec<Endpoint>,
    /// The member that last answered, on any lane.
    preferred: AtomicUsize,
    last_complaint: Mutex<Option<Instant>>,
}

impl Cluster {
    pub fn new(urls: &[String], tls: Option<&Path>, source_ip: Option<IpAddr>) -> anyhow::Result<Self> {
        anyhow::ensure!(!urls.is_empty(), "name at least one member of the etcd cluster");
        let tls = tls.map(read_tls).transpose()?;
        let endpoint = |url: &String| {
            let endpoint = Endpoint::from_shared(url.clone())?.local_address(source_ip);
            let endpoint = endpoint.connect_timeout(Duration::from_secs(1));
            tls.clone().into_iter().try_fold(endpoint, Endpoint::tls_config)
        };
        let endpoints =
            urls.iter().map(|url| endpoint(url).with_context(|| format!("cannot use etcd at {url}")));
        let endpoints = endpoints.collect::<anyhow::Result<_>>()?;
        Ok(Self { endpoints, preferred: AtomicUsize::new(0), last_complaint: Mutex::default() })
    }

    fn complain(&self, member: usize, status: &Status) {
        let mut last = self.last_complaint.lock();
        if last.is_some_and(|last| last.elapsed() < COMPLAINT_INTERVAL) {
            return;
        }
        *last = Some(Instant::now());
        let (url, message) = (self.endpoints[member].uri(), status.message());
        match status.code() {
            Code::InvalidArgument | Code::ResourceExhausted => tracing::error!(
                "etcd at {url} refuses: {message}. Check its alarms, and that it runs with {}",
                ETCD_FLAGS.join(" ")
            ),
            _ => tracing::warn!("etcd at {url} does not answer, still trying: {message}"),
        }
    }
}

fn read_tls(directory: &Path) -> anyhow::Result<ClientTlsConfig> {
    let read = |name| {
        let path = directory.join(name);
        fs::read(&path).with_context(|| format!("cannot read {}, needed to reach etcd", path.display()))
    };
    let identity = Identity::from_pem(read("cert.pem")?, read("key.pem")?);
    Ok(ClientTlsConfig::new().ca_certificate(Certificate::from_pem(read("ca.pem")?)).identity(identity))
}

#[derive(Default)]
struct Connection {
    channel: Option<Channel>,
    owing_since: Option<Instant>,
}

/// A connection to each member. Requests on one lane never queue behind those on another.
#[derive(Clone)]
pub struct Lane {
    cluster: Arc<Cluster>,
    connections: Arc<[Mutex<Connection>]>,
}

/// The revision that a request named has been compacted away.
pub struct Compacted;

impl Lane {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self {
            cluster: cluster.clone(),
            connections: cluster.endpoints.iter().map(|_| Mutex::default()).collect(),
        }
    }

    pub fn preferred(&self) -> usize {
        self.cluster.preferred.load(Ordering::Relaxed)
    }

    /// Asks until a member answers, turning to the next one after each `patience` without an answer.
    pub async fn call<Question, Answer>(
        &self,
        method: &'static str,
        question: &Question,
        patience: Duration,
    ) -> Result<Answer, Compacted>
    where
        Question: Message + Clone + 'static,
        Answer: Message + Default + 'static,
    {
        let mut attempts = JoinSet::new();
        let mut member = self.preferred();
        loop {
            attempts.spawn(self.clone().attempt(member, method, question.clone(), patience));
            member += 1;
            match timeout(patience, attempts.join_next()).await {
                Ok(Some(Ok(Ok(answer)))) => return Ok(answer),
                Ok(Some(Ok(Err(status)))) if status.code() == Code::OutOfRange => return Err(Compacted),
                Ok(_) => sleep(PAUSE_AFTER_ERROR).await,
                Err(_) => {}
            }
        }
    }

    /// Asks one member once, for a caller that starts an attempt every `patience`. `member` wraps around.
    pub async fn attempt<Question, Answer>(
        self,
        member: usize,
        method: &'static str,
        question: Question,
        patience: Duration,
    ) -> Result<Answer, Status>
    where
        Question: Message + 'static,
        Answer: Message + Default + 'static,
    {
        let member = member % self.connections.len();
        let mut client = Grpc::new(self.channel(member)).max_decoding_message_size(usize::MAX);
        let exchange = async {
            client.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
            client
                .unary(Request::new(question), PathAndQuery::from_static(method), ProstCodec::default())
                .await
        };
        let outcome = timeout(patience * ATTEMPTS_IN_FLIGHT, exchange).await;
        let outcome = outcome.unwrap_or_else(|_| Err(Status::deadline_exceeded("timed out")));
        match &outcome {
            Ok(_) => {
                self.connections[member].lock().owing_since = None;
                self.cluster.preferred.store(member, Ordering::Relaxed);
            }
            Err(status) if status.code() == Code::OutOfRange => {}
            Err(status) => self.cluster.complain(member, status),
        }
        outcome.map(tonic::Response::into_inner)
    }

    fn channel(&self, member: usize) -> Channel {
        let mut connection = self.connections[member].lock();
        if connection.owing_since.is_some_and(|since| since.elapsed() > SILENT_CONNECTION) {
            *connection = Connection::default();
        }
        connection.owing_since.get_or_insert_with(Instant::now);
        connection.channel.get_or_insert_with(|| self.cluster.endpoints[member].connect_lazy()).clone()
    }
}
