//! This process's end of every connection: who it is, and how its sockets are set up.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::{Builder, Runtime};

use crate::congestion_control::{self, CongestionControl};
use crate::names::Name;
use crate::{Credentials, CredentialsId, Expiry, Role, Scope, priority};

/// Below the kernel's first retransmission of a SYN, so that a healed partition is noticed sooner.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
/// A lost SYN would cost all of that timeout, so a connection that is this late is tried on another socket too.
const CONNECT_AGAIN_AFTER: [Duration; 2] = [Duration::from_millis(60), Duration::from_millis(250)];
/// With a failed attempt to connect and the retry, this keeps a stall under 6 s.
const MAX_SILENCE: Duration = Duration::from_secs(3);
/// The highest priority in this host's queue for its link that needs no privileges.
const AHEAD_OF_BULK: u32 = 6;
/// The longest wait between retransmissions. Linux has it from 6.15, and allows no less than a second.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// The shortest such wait, also from Linux 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;
/// Just above the 40 ms for which a peer may delay its acknowledgement. The kernel's own is 200 ms.
const MIN_RETRANSMISSION_WAIT_US: libc::c_int = 50_000;

/// The runtime that drives this process's outgoing connections, and its listeners unless they were
/// started on another. Nothing may block on it.
pub fn runtime() -> &'static Runtime {
    static RUNTIME: LazyLock<Runtime> =
        LazyLock::new(|| start_runtime("wire", priority::start_runtime_thread));
    assert!(catena_os::simulation::scheduler().is_none(), "simulated code must use `catena_wire::task`");
    &RUNTIME
}

/// For a listener that [keeps its clients apart](crate::Listener::keeping_clients_apart).
pub(crate) fn clients_runtime() -> &'static Runtime {
    CLIENTS_RUNTIME.get_or_init(|| start_runtime("clients", priority::start_clients_thread))
}

static CLIENTS_RUNTIME: OnceLock<Runtime> = OnceLock::new();

/// Whether requests are arriving faster than this process's threads can handle them.
pub fn has_backlog() -> bool {
    // A thread moves this many tasks to the shared queue when its own queue overflows.
    const OVERFLOW_TASKS: usize = 128;
    let mut runtimes = CLIENTS_RUNTIME.get().into_iter().chain([runtime()]);
    runtimes.any(|runtime| runtime.metrics().global_queue_depth() >= OVERFLOW_TASKS)
}

fn start_runtime(thread_name: &str, set_priority: fn()) -> Runtime {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(cores.clamp(2, 4))
        .thread_name(thread_name)
        .on_thread_start(set_priority)
        .enable_all();
    crate::without_signals(|| builder.build()).expect("the process can start threads")
}

/// The authenticated other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    /// What the peer's credentials let it do.
    pub role: Role,
    /// The remote address of the connection.
    pub address: SocketAddr,
    /// The expiry of the credentials that the peer opened the connection with.
    pub expiry: Expiry,
    /// Identifies those credentials, for revocation.
    pub id: CredentialsId,
    /// The volumes that the peer may read and write.
    pub scope: Scope,
    /// The peer's [`PROTOCOL_VERSION`](crate::PROTOCOL_VERSION). It skips fields from later versions, and cannot decode
    /// variants from them.
    pub protocol_version: u16,
}

impl Peer {
    /// The ID of the peer's credentials, if they are limited. A server counts what such a peer uses under that ID.
    pub fn limited_id(&self) -> Option<CredentialsId> {
        self.scope.is_limited().then_some(self.id)
    }
}

/// This process's identity and socket options, which apply to every connection that it opens or accepts.
#[derive(Clone, Debug)]
pub struct Endpoint {
    /// The certificate that this process presents, and the authority that it trusts.
    pub credentials: Credentials,
    /// Where outgoing connections come from. The kernel chooses if this is absent or unspecified.
    pub source_ip: Option<IpAddr>,
    /// A server's addresses on its other network interfaces, in the same order of networks on every server. It listens
    /// on each, and its peers spread their lanes over them.
    pub extra_ips: Vec<IpAddr>,
    /// Keeps TLS on lanes after their handshake. It is enough for either end to ask.
    pub encrypt_bulk: bool,
    /// The algorithm for the bytes that this end sends. `None` uses the machine's default, unless that is BBR.
    pub congestion_control: Option<CongestionControl>,
}

impl Endpoint {
    /// An endpoint with default options. Also raises the process's soft limit on open files, because 1,024 is too few
    /// sockets.
    pub fn new(credentials: Credentials) -> Self {
        let maximum = getrlimit(Resource::Nofile).maximum;
        let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        Self {
            credentials,
            source_ip: None,
            extra_ips: Vec::new(),
            encrypt_bulk: false,
            congestion_control: None,
        }
    }

    /// Sets [`Self::source_ip`].
    pub fn with_source_ip(self, source_ip: Option<IpAddr>) -> Self {
        Self { source_ip, ..self }
    }

    /// Sets [`Self::extra_ips`].
    pub fn with_extra_ips(self, extra_ips: Vec<IpAddr>) -> Self {
        Self { extra_ips, ..self }
    }

    /// Sets [`Self::encrypt_bulk`].
    pub fn with_encrypt_bulk(self, encrypt_bulk: bool) -> Self {
        Self { encrypt_bulk, ..self }
    }

    /// Whether one attempt to connect succeeds. The peer's kernel answers it, however busy the process is.
    pub async fn reaches(&self, address: SocketAddr) -> bool {
        self.connect(address).await.is_ok()
    }

    /// Sets [`Self::congestion_control`].
    pub fn with_congestion_control(self, congestion_control: Option<CongestionControl>) -> Self {
        Self { congestion_control, ..self }
    }

    /// Accepted sockets inherit all of this from the listening one.
    pub(crate) fn tune(&self, socket: SockRef<'_>) -> io::Result<()> {
        socket.set_tcp_nodelay(true)?;
        congestion_control::apply(&socket, self.congestion_control.as_ref())?;
        // TCP backs off to 1.7 s and then 3.3 s. Without a cap, a partition too short to cause an eviction would stall
        // I/O for longer than one that does.
        try_set(&*socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, 1000);
        // Nothing follows a request's last segment, so only a timer can find that it was lost.
        try_set(&*socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US, MIN_RETRANSMISSION_WAIT_US);
        // Only to free what a vanished machine left open. Anything urgent has a timeout of its own.
        let keepalive = TcpKeepalive::new().with_time(Duration::from_secs(60));
        socket.set_tcp_keepalive(&keepalive.with_interval(Duration::from_secs(10)).with_retries(3))
    }

    /// The first attempt to end decides, and the others are closed.
    pub(crate) async fn connect(&self, address: SocketAddr) -> io::Result<TcpStream> {
        let address = Name::of(address).map_or(Ok(address), |name| name.current_address())?;
        let again = async |delay| {
            tokio::time::sleep(delay).await;
            self.connect_once(address).await
        };
        tokio::select! {
            biased;
            outcome = self.connect_once(address) => outcome,
            outcome = again(CONNECT_AGAIN_AFTER[0]) => outcome,
            outcome = again(CONNECT_AGAIN_AFTER[1]) => outcome,
            () = tokio::time::sleep(CONNECT_TIMEOUT) => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    async fn connect_once(&self, address: SocketAddr) -> io::Result<TcpStream> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        crate::fork::close_at_fork(socket.as_fd());
        self.tune(SockRef::from(&socket))?;
        if let Some(ip) = self.source_ip.filter(|ip| !ip.is_unspecified()) {
            defer_choice_of_port(&socket);
            socket.bind(SocketAddr::new(ip, 0))?;
        }
        socket.connect(address).await
    }
}

/// A port that `bind` chooses is barred to every `connect` on the machine, and there are only 28,000. One that
/// `connect` chooses can be used again for each other peer.
fn defer_choice_of_port(socket: &TcpSocket) {
    try_set(socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1);
}

/// Helps small messages through a link that is full of bulk data.
pub(crate) fn tune_for_control(socket: &TcpStream) {
    let _ = SockRef::from(socket).set_priority(AHEAD_OF_BULK);
    // TCP doubles its wait at each loss in a row, so three of them would outlast a lease.
    try_set(socket, libc::IPPROTO_TCP, libc::TCP_THIN_LINEAR_TIMEOUTS, 1);
}

/// For a lane on an extra interface. If only that interface fails, its server still answers pings, and nothing else
/// would end the wait. So the kernel closes the lane once its packets have gone unanswered for a few seconds.
pub(crate) fn close_when_silent(socket: &TcpStream) {
    let second = Duration::from_secs(1);
    let socket = SockRef::from(socket);
    let _ = socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(second).with_interval(second));
    let _ = socket.set_tcp_user_timeout(Some(MAX_SILENCE));
}

/// For options that we can do without.
fn try_set(socket: &impl AsRawFd, level: libc::c_int, option: libc::c_int, value: libc::c_int) {
    let length = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the option takes an integer, which outlives the call.
    unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, (&raw const value).cast(), length) };
}
