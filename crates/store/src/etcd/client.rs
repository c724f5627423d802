//! Calls to whichever member of an etcd cluster answers.
//!
//! Most failures produce no error: a frozen member never answers, and a live one does not answer a request that it
//! forwarded to a dead leader. So a call never waits for an error. It sends the request to the next member too, and
//! takes the first answer. Every request that we make is safe to repeat.

use std::error::Error;
use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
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

use super::messages::{RANGE, Range, RangeAnswer};
use super::{ETCD_FLAGS, TIMEOUT, upkeep};

/// A connection that has had a request unanswered for this long is not used again: after a partition, TCP may back off
/// for minutes, while a new connection works at once.
const SILENT_CONNECTION: Duration = Duration::from_millis(400);

/// An attempt is given up after this many later ones have been started, which bounds those in flight.
const ATTEMPTS_IN_FLIGHT: u32 = 24;

/// A request with a longer time limit is *large*: it, or its answer, may have hundreds of keys or of KiB.
const LARGE_FROM: Duration = TIMEOUT.saturating_add(Duration::from_millis(20));
/// Cancelling a copy does not free the link, because TCP still delivers what has been written to its socket.
const MAX_LARGE_COPIES: u32 = 3;
/// Enough for a page of 8 MiB at a quarter of a Mbit/s.
const MAX_TIME_ALONE: Duration = Duration::from_secs(300);
/// A small request can queue this long behind a large one on a narrow link.
const SILENT_MEMBER: Duration = Duration::from_secs(2);
const PROBED_KEY: &[u8] = b"catena/";

const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(30);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
const TRIAL_TIMEOUT: Duration = Duration::from_millis(125);

pub const CERTIFICATE_FILE: &str = "cert.pem";
/// Current versions of etcd let no other role compact, or ask for the size.
pub const GRANT_ROOT: &str =
    "give the user that our certificate names the role root: `etcdctl user grant-role catena root`";
pub const RECOVER_SPACE: &str = "see 'When etcd is full' in recovery.md";

/// The addresses of an etcd cluster's members, and the credentials for them.
pub struct Cluster {
    members: Vec<Member>,
    tls: Option<PathBuf>,
    /// The member that last answered, for any [`Client`].
    preferred: AtomicUsize,
    last_warning: Mutex<Option<Instant>>,
    refused_space_at: Mutex<Option<Instant>>,
}

struct Member {
    url: String,
    /// With the last certificate that could be used.
    endpoint: Mutex<Endpoint>,
}

impl Cluster {
    pub fn new(urls: &[String], tls: Option<&Path>, source_ip: Option<IpAddr>) -> anyhow::Result<Self> {
        anyhow::ensure!(!urls.is_empty(), "name at least one member of the etcd cluster");
        let member = |url: &String| {
            let endpoint = Endpoint::from_shared(url.clone())?;
            let source_ip = source_ip.filter(|&ip| can_reach(ip, endpoint.uri().host().unwrap_or_default()));
            let endpoint = endpoint.local_address(source_ip);
            let endpoint = secure(endpoint.connect_timeout(Duration::from_secs(1)), tls)?;
            anyhow::Ok(Member { url: url.clone(), endpoint: endpoint.into() })
        };
        let members = urls.iter().map(|url| member(url).with_context(|| format!("cannot use etcd at {url}")));
        Ok(Self {
            members: members.collect::<anyhow::Result<_>>()?,
            tls: tls.map(Into::into),
            preferred: AtomicUsize::new(0),
            last_warning: Mutex::default(),
            refused_space_at: Mutex::default(),
        })
    }

    pub async fn try_members(self) -> Vec<Result<String, String>> {
        let (client, mut outcomes) = (Client::new(&self.into()), Vec::new());
        for (index, member) in client.cluster.members.iter().enumerate() {
            let attempt = client.clone().attempt(index, RANGE, Range::of(PROBED_KEY), TRIAL_TIMEOUT);
            let troubles = match attempt.await {
                Ok(RangeAnswer { .. }) => upkeep::inspect(&client, index).await,
                Err(status) => vec![member.explain(&status)],
            };
            outcomes.extend(troubles.is_empty().then(|| Ok(member.url.clone())));
            outcomes.extend(troubles.into_iter().map(Err));
        }
        outcomes
    }

    /// Reads the certificate again, in case it was renewed. If its files cannot be read, the previous one is used, and
    /// [`upkeep::watch`] says so.
    fn connect(&self, member: usize) -> Channel {
        let endpoint = &self.members[member].endpoint;
        let old = endpoint.lock().clone();
        if let Ok(renewed) = secure(old, self.tls.as_deref()) {
            *endpoint.lock() = renewed;
        }
        endpoint.lock().connect_lazy()
    }

    fn log_error(&self, member: usize, status: &Status) {
        if is_lack_of_space(status) {
            *self.refused_space_at.lock() = Some(Instant::now());
        }
        let mut last = self.last_warning.lock();
        if last.is_some_and(|last| last.elapsed() < WARNING_INTERVAL) {
            return;
        }
        *last = Some(Instant::now());
        tracing::warn!("still trying: {}", self.members[member].explain(status));
    }
}

impl Member {
    fn explain(&self, status: &Status) -> String {
        // What went wrong with TLS or TCP is in the innermost cause alone.
        let causes = std::iter::successors(status.source(), |&cause| cause.source());
        let (url, cause) = (&self.url, causes.last().map_or(status.message().into(), ToString::to_string));
        let advice = match status.code() {
            _ if is_denial(status) => GRANT_ROOT.into(),
            _ if is_lack_of_space(status) => RECOVER_SPACE.into(),
            _ if cause.contains("unreachable") => {
                "check the route to it from the IP of --listen, or give another with --source-ip".into()
            }
            _ if cause.to_lowercase().contains("certificate") => {
                "check that its certificate and ours are from one authority and in date, and that its own names that address".into()
            }
            Code::InvalidArgument | Code::ResourceExhausted => {
                format!("check its alarms, and that it runs with {}", ETCD_FLAGS.join(" "))
            }
            _ => "check the address, http or https, and that most members run".into(),
        };
        format!("cannot use etcd at {url} ({cause}); {advice}")
    }
}

/// Whether etcd's access control has refused the request.
pub fn is_denial(status: &Status) -> bool {
    ["permission denied", "user name"].iter().any(|words| status.message().contains(words))
}

fn is_lack_of_space(status: &Status) -> bool {
    status.message().contains("database space exceeded")
}

/// An address of one IP version cannot reach one of the other, so the kernel must then choose.
fn can_reach(source_ip: IpAddr, host: &str) -> bool {
    host.trim_matches(['[', ']']).parse().map_or(true, |ip: IpAddr| ip.is_ipv4() == source_ip.is_ipv4())
}

fn secure(endpoint: Endpoint, tls: Option<&Path>) -> anyhow::Result<Endpoint> {
    let Some(directory) = tls else { return Ok(endpoint) };
    Ok(endpoint.tls_config(read_tls(directory)?)?)
}

fn read_tls(directory: &Path) -> anyhow::Result<ClientTlsConfig> {
    let read = |name| {
        let path = directory.join(name);
        fs::read(&path).with_context(|| format!("cannot read {}, needed to reach etcd", path.display()))
    };
    let identity = Identity::from_pem(read(CERTIFICATE_FILE)?, read("key.pem")?);
    Ok(ClientTlsConfig::new().ca_certificate(Certificate::from_pem(read("ca.pem")?)).identity(identity))
}

#[derive(Default)]
struct Connection {
    channel: Option<Channel>,
    unanswered_since: Option<Instant>,
}

/// A connection to each member. Each [`Client::new`] makes connections of its own, so its requests never queue behind
/// another client's.
#[derive(Clone)]
pub struct Client {
    cluster: Arc<Cluster>,
    connections: Arc<[Mutex<Connection>]>,
}

/// The revision that a request named has been compacted away.
pub struct Compacted;

impl Client {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        Self {
            cluster: cluster.clone(),
            connections: cluster.members.iter().map(|_| Mutex::default()).collect(),
        }
    }

    pub fn urls(&self) -> Vec<&str> {
        self.cluster.members.iter().map(|member| member.url.as_str()).collect()
    }

    pub fn preferred(&self) -> usize {
        self.cluster.preferred.load(Ordering::Relaxed)
    }

    pub fn was_refused_space_within(&self, span: Duration) -> bool {
        self.cluster.refused_space_at.lock().is_some_and(|at| at.elapsed() < span)
    }

    /// Fails if a new connection could not use the certificate's files as they are now.
    pub fn check_certificate(&self) -> anyhow::Result<()> {
        let endpoint = self.cluster.members[0].endpoint.lock().clone();
        secure(endpoint, self.cluster.tls.as_deref()).map(drop)
    }

    /// Asks until a member answers, moving on to the next one after each `time_limit` without an answer.
    pub async fn call<Query, Answer>(
        &self,
        method: &'static str,
        query: &Query,
        time_limit: Duration,
    ) -> Result<Answer, Compacted>
    where
        Query: Message + Clone + 'static,
        Answer: Message + Default + 'static,
    {
        loop {
            if let Some(answer) = self.call_in_turn(method, query, time_limit).await? {
                return Ok(answer);
            }
            // Either etcd is away, or the link is so narrow that the copies have starved each other.
            match self.call_alone(method, query.clone()).await {
                Some(Ok(answer)) => return Ok(answer),
                Some(Err(status)) if status.code() == Code::OutOfRange => return Err(Compacted),
                _ => {}
            }
        }
    }

    /// Waits until a member answers a small request, and sends it one copy of `query`. Returns `None` if it falls silent.
    async fn call_alone<Answer: Message + Default + 'static>(
        &self,
        method: &'static str,
        query: impl Message + 'static,
    ) -> Option<Result<Answer, Status>> {
        let (prober, probe) = (Self::new(&self.cluster), Range::of(PROBED_KEY));
        while !matches!(prober.call_in_turn(RANGE, &probe, TIMEOUT).await, Ok(Some(RangeAnswer { .. }))) {}
        let member = self.preferred();
        let until_silent = async {
            while prober.read_from(member, probe.clone(), SILENT_MEMBER).await.is_ok() {
                sleep(TIMEOUT).await;
            }
        };
        tokio::select! {
            outcome = self.clone().attempt(member, method, query, MAX_TIME_ALONE / ATTEMPTS_IN_FLIGHT) => Some(outcome),
            () = until_silent => None,
        }
    }

    /// Returns `None`, and cancels all attempts, once [`MAX_LARGE_COPIES`] of a large request have had their time.
    async fn call_in_turn<Answer: Message + Default + 'static>(
        &self,
        method: &'static str,
        query: &(impl Message + Clone + 'static),
        time_limit: Duration,
    ) -> Result<Option<Answer>, Compacted> {
        let mut attempts = JoinSet::new();
        let (mut member, mut timeouts) = (self.preferred(), 0);
        let max_copies = if time_limit > LARGE_FROM { MAX_LARGE_COPIES } else { u32::MAX };
        while timeouts < max_copies {
            attempts.spawn(self.clone().attempt(member, method, query.clone(), time_limit));
            member += 1;
            match timeout(time_limit, attempts.join_next()).await {
                Ok(Some(Ok(Ok(answer)))) => return Ok(Some(answer)),
                Ok(Some(Ok(Err(status)))) if status.code() == Code::OutOfRange => return Err(Compacted),
                Ok(_) => sleep(PAUSE_AFTER_ERROR).await,
                Err(_) => timeouts += 1,
            }
        }
        Ok(None)
    }

    /// Asks one member once, for a caller that starts an attempt every `time_limit`. `member` wraps around.
    pub async fn attempt<Query, Answer>(
        self,
        member: usize,
        method: &'static str,
        query: Query,
        time_limit: Duration,
    ) -> Result<Answer, Status>
    where
        Query: Message + 'static,
        Answer: Message + Default + 'static,
    {
        let member = member % self.connections.len();
        let outcome = self.exchange(member, method, query, time_limit * ATTEMPTS_IN_FLIGHT).await;
        match &outcome {
            Ok(_) => {
                self.connections[member].lock().unanswered_since = None;
                self.cluster.preferred.store(member, Ordering::Relaxed);
            }
            Err(status) if status.code() == Code::OutOfRange => {}
            Err(status) => self.cluster.log_error(member, status),
        }
        outcome
    }

    /// Reads from this very member, without making it the preferred one.
    pub async fn read_from(
        &self,
        member: usize,
        range: Range,
        time_limit: Duration,
    ) -> Result<RangeAnswer, Status> {
        let outcome = self.exchange(member, RANGE, range, time_limit).await;
        outcome.inspect(|_| self.connections[member].lock().unanswered_since = None)
    }

    /// One request and its answer, with nothing logged.
    pub async fn exchange<Answer: Message + Default + 'static>(
        &self,
        member: usize,
        method: &'static str,
        query: impl Message + 'static,
        time_limit: Duration,
    ) -> Result<Answer, Status> {
        let mut client = Grpc::new(self.channel(member)).max_decoding_message_size(usize::MAX);
        let exchange = async {
            client.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
            client.unary(Request::new(query), PathAndQuery::from_static(method), ProstCodec::default()).await
        };
        let outcome = timeout(time_limit, exchange).await;
        outcome
            .unwrap_or_else(|_| Err(Status::deadline_exceeded("timed out")))
            .map(tonic::Response::into_inner)
    }

    fn channel(&self, member: usize) -> Channel {
        let mut connection = self.connections[member].lock();
        if connection.unanswered_since.is_some_and(|since| since.elapsed() > SILENT_CONNECTION) {
            *connection = Connection::default();
        }
        connection.unanswered_since.get_or_insert_with(Instant::now);
        connection.channel.get_or_insert_with(|| self.cluster.connect(member)).clone()
    }
}
