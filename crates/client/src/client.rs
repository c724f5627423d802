//! The client as a whole: its settings, what its parts share, and how it starts and stops.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use catena_chunk_client::{ChunkClient, Counters};
use catena_os::mpsc::{self, RecvTimeoutError};
use catena_os::thread;
use catena_recovery::RecoveryTable;
use catena_types::{InodeId, default_host_cache_mib};
use catena_wire::meta::{self, AfterCommit, Reply, Request, VolumeId};
use catena_wire::{Credentials, Endpoint, Scope, ThreadPool};
use rustix::io::Errno;

use crate::chunk_io::ChunkIo;
use crate::data_cache::DataCache;
use crate::handle::table::HandleTable;
use crate::inode::{Guard, Inode};
use crate::inode_cache::InodeCache;
use crate::lost_locks::LostLocks;
use crate::session::{Identity, KeepAlive, Session, SessionTable, connect};
use crate::write::WriteResources;
use crate::{Error, ROOT, Result, interrupt};

const WRITE_BEHIND_MIB: usize = 192;
const READ_AHEAD_MIB: usize = 128;
const WAIT_SECONDS: u32 = 30;
pub(crate) const TASK_THREADS: usize = 32;
/// More than a mount has calls.
const SYNC_THREADS: usize = 8192;
pub(crate) const RECALL_THREADS: usize = 256;
const KEPT_RECALL_THREADS: usize = 2;
/// A client's settings. A mount takes them from its command line.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "client")]
pub struct Config {
    /// The file with this host's credentials
    #[arg(long, value_name = "FILE")]
    pub credentials: PathBuf,
    /// The addresses of all the managers
    #[arg(long, value_name = "IP:PORT,...", value_delimiter = ',', required = true)]
    pub managers: Vec<SocketAddr>,
    /// The address that outgoing connections come from
    #[arg(long, value_name = "IP")]
    pub source_ip: Option<IpAddr>,
    /// Encrypt the contents of files in transit, as everything else always is
    // Keeps this client's file data from anyone who can read or alter packets; only the cost was measured.
    // Off because reads then took 1.10 to 1.13 CPU-s/GiB against 0.28 to 0.31 (both ends; three runs of 16
    // readers, from memory over loopback, on a busy machine). Turn it on if this host's network is not
    // trusted. See journal/connections.md.
    #[arg(long)]
    pub encrypt_bulk: bool,
    /// The TCP congestion control algorithm, such as dctcp [default: the machine's, but cubic in place of bbr]
    // Lets a site choose its own algorithm; the gain was not measured. Unset so as not to override the
    // machine's choice, except for BBR, which costs a third of the read rate. Set it if Catena needs another
    // algorithm than the machine's. See journal/lost-segments.md.
    #[arg(long, value_name = "NAME")]
    pub congestion_control: Option<catena_wire::CongestionControl>,
    /// Memory for writes that have not yet reached the servers (at least 32; up to 16 more for small writes, and 32
    /// while a chain is down)
    #[arg(long, value_name = "MIB", default_value_t = WRITE_BEHIND_MIB)]
    pub write_behind_mib: usize,
    /// Memory for reading ahead of sequential readers (0 turns that off)
    #[arg(long, value_name = "MIB", default_value_t = READ_AHEAD_MIB)]
    pub read_ahead_mib: usize,
    /// Memory for file data that has been read, and that any process of this host may read again (0 keeps none)
    /// [default: an eighth of the host's memory or of the control group's limit, at most 16384]
    #[arg(long, value_name = "MIB")]
    pub cache_mib: Option<usize>,
    /// How long to wait for the cluster at startup. Once connected, calls wait out an outage of any length
    #[arg(long, value_name = "SECONDS", default_value_t = WAIT_SECONDS)]
    pub wait_seconds: u32,
    /// Use one of the sessions that meta reserves for mounts.
    #[arg(skip)]
    pub is_mount: bool,
    /// The client is part of a program that may be killed, and gets no successor. Meta is told when the process ends.
    #[arg(skip)]
    pub ends_with_process: bool,
    /// Where the client keeps what a successor needs after a restart, and finds what a predecessor left.
    #[arg(skip)]
    pub recovery: RecoveryTable,
}

impl Config {
    /// A mount's defaults, except that no file data is kept once it has been read.
    pub fn new(credentials: PathBuf, managers: Vec<SocketAddr>) -> Self {
        Self {
            credentials,
            managers,
            source_ip: None,
            encrypt_bulk: false,
            congestion_control: None,
            write_behind_mib: WRITE_BEHIND_MIB,
            read_ahead_mib: READ_AHEAD_MIB,
            cache_mib: Some(0),
            wait_seconds: WAIT_SECONDS,
            is_mount: false,
            ends_with_process: false,
            recovery: RecoveryTable::default(),
        }
    }
}

/// A volume's capacity and free space, for `statfs`. If the volume has no byte quota, the byte counts are the whole
/// cluster's, after replication.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// The number of inodes in use.
    pub files: u64,
    pub free_files: u64,
}

/// A snapshot of a client's sessions and memory use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientHealth {
    /// False while any session's lease has expired. Calls on that session's volume stall meanwhile.
    pub has_leases: bool,
    /// Memory for writes that have returned and have not yet reached the chains.
    pub write_behind_bytes: usize,
    /// Memory for file data that has been read and kept.
    pub cached_bytes: usize,
    /// Memory for file data that has been fetched ahead and not yet read.
    pub read_ahead_bytes: usize,
}

/// One host's view of the file system. Clones share it.
///
/// End it with [`Client::shutdown`]. Merely dropping the last clone is like a crash: unsynced writes are
/// lost, the recovery table is closed, and other hosts must wait out its leases unless a successor takes over.
#[derive(Clone)]
pub struct Client {
    pub(crate) core: Arc<Core>,
    _stop_on_drop: Arc<StopOnDrop>,
}

/// Stops the client when the last [`Client`] is dropped. The core itself is not dropped then, because background
/// threads refer to it.
struct StopOnDrop(Arc<Core>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.recovery.close();
        self.0.sessions.stop();
    }
}

/// The parts of a client. The operations that need several parts are methods of the core.
///
/// The thread pools are ordered: senders, small senders, prefetchers, recalls, appenders, tasks. A job may wait only for
/// jobs in a pool that comes before its own, or the pools could deadlock.
pub(crate) struct Core {
    pub endpoint: Endpoint,
    pub is_mount: bool,
    ends_with_process: bool,
    pub recovery: RecoveryTable,
    pub sessions: Arc<SessionTable>,
    pub inodes: InodeCache,
    pub handles: HandleTable,
    pub io: Arc<ChunkIo>,
    pub data: Arc<DataCache>,
    pub writes: WriteResources,
    /// Threads that answer meta's recalls and queries.
    pub recalls: Arc<ThreadPool>,
    /// Threads for the maintenance thread's syncs and releases.
    pub tasks: Arc<ThreadPool>,
    /// Threads for [`Core::on_sync_thread`].
    syncs: Arc<ThreadPool>,
    /// [`Client::shutdown`] has begun, and may already have flushed any file.
    pub is_stopping: AtomicBool,
    flushed_files: AtomicUsize,
    /// This client, or its predecessor, has asked for a lock on some file.
    pub has_used_locks: AtomicBool,
    pub lost_locks: LostLocks,
    /// The files whose write-backs an unlock must look at, even if their handles have gone. Locked after an inode's state.
    pub written_back: catena_os::Mutex<catena_os::collections::HashMap<InodeId, std::sync::Weak<Inode>>>,
    /// See [`Client::on_awaited_releases`].
    pub await_releases: OnceLock<Box<dyn Fn(InodeId) -> bool + Send + Sync>>,
    /// See [`Client::end_stores`].
    pub refuses_pages: AtomicBool,
    /// See [`Client::on_new_size`].
    pub raise_size: OnceLock<Box<crate::following::RaiseSize>>,
}

/// A client that has reached the cluster and has no session yet, so it can wait beside the client that it will replace.
pub struct Prepared {
    config: Config,
    endpoint: Endpoint,
    sessions: Arc<SessionTable>,
    io: Arc<ChunkIo>,
}

impl Prepared {
    /// Starts the client, with the handles, locks and errors that a predecessor has left in `recovery`. That process
    /// must have died or handed over. A client with a predecessor does not wait for meta here: its calls do.
    pub fn resume(self, recovery: RecoveryTable) -> Result<Client> {
        let core = Arc::new(Core::new(self, recovery));
        let client = Client { core: core.clone(), _stop_on_drop: Arc::new(StopOnDrop(core.clone())) };
        core.recover()?;
        if core.sessions.all().is_empty() {
            client.getattr(ROOT)?;
        }
        spawn("maintenance", move || core.run_maintenance())?;
        Ok(client)
    }
}

impl Client {
    /// [`Client::prepare`], then [`Prepared::resume`] with [`Config::recovery`].
    pub fn connect(config: Config) -> Result<Self> {
        let recovery = config.recovery.clone();
        Self::prepare(config)?.resume(recovery)
    }

    /// Waits until the cluster has formed and the root volume has a leader. Fails with `ETIMEDOUT`, and the reason,
    /// after [`Config::wait_seconds`].
    pub fn prepare(config: Config) -> Result<Prepared> {
        let prepared = Self::prepare_without_cluster(config)?;
        let Prepared { config, io, .. } = &prepared;
        connect::await_service(io.chunks.manager(), Duration::from_secs(config.wait_seconds.into()))?;
        io.interruptibly(|deadline| io.chunks.wait_for_table(deadline))?;
        Ok(prepared)
    }

    /// For the successor of a client that has crashed. Its calls wait for the cluster instead, and can be interrupted.
    pub fn prepare_without_cluster(config: Config) -> Result<Prepared> {
        let credentials =
            Credentials::load(&config.credentials).map_err(|error| Error::io(error.to_string()))?;
        let endpoint = Endpoint::new(credentials)
            .with_source_ip(config.source_ip)
            .with_encrypt_bulk(config.encrypt_bulk)
            .with_congestion_control(config.congestion_control.clone());
        let sessions = Arc::<SessionTable>::default();
        let io = ChunkIo::new(ChunkClient::new(&endpoint, &config.managers), sessions.clone());
        Ok(Prepared { config, endpoint, sessions, io })
    }

    /// The capacity and free space of the volume that holds `inode`.
    pub fn statfs(&self, inode: InodeId) -> Result<Usage> {
        let usage = match self.core.session(VolumeId::of(inode))?.ask(&Request::Usage) {
            Ok(Reply::Usage(usage)) => usage,
            Ok(_) => return Err(Error::unexpected_reply()),
            // `df` always asks about the root, even if this client may not read the root volume.
            Err(error) if error.is(meta::Error::Forbidden) => meta::Usage::default(),
            Err(error) => return Err(error),
        };
        let space = self.core.io.chunks.space();
        let (capacity_bytes, free_bytes) = match usage.quota.bytes {
            None => (space.capacity_bytes, space.free_bytes),
            Some(quota) => {
                let free_bytes = quota.saturating_sub(usage.bytes).min(space.free_bytes);
                (usage.bytes.saturating_add(free_bytes), free_bytes)
            }
        };
        Ok(Usage { capacity_bytes, free_bytes, files: usage.files, free_files: usage.free_files() })
    }

    /// The volumes that this client's credentials let it read and write. The servers enforce the scope.
    pub fn scope(&self) -> Scope {
        self.core.endpoint.credentials.claims().scope
    }

    /// For a client inside an application. While that is in `mmap` or `munmap`, no thread can start. And on a mount those calls
    /// wait for write-backs, which may need this client to answer a recall.
    pub fn keep_threads_for_recalls(&self) {
        self.core.recalls.keep_threads(KEPT_RECALL_THREADS);
    }

    /// Totals of this client's traffic to and from the storage servers.
    pub fn counters(&self) -> Counters {
        self.core.io.chunks.counters()
    }

    pub fn health(&self) -> ClientHealth {
        let has_leases = self.core.sessions.all().iter().all(|session| session.is_valid());
        let write_behind_bytes = self.core.writes.write_behind_bytes();
        let (cached_bytes, read_ahead_bytes) = self.core.data.used_bytes();
        ClientHealth { has_leases, write_behind_bytes, cached_bytes, read_ahead_bytes }
    }

    pub fn credentials(&self) -> Credentials {
        self.core.endpoint.credentials.clone()
    }

    /// For a process that may be about to end: as [`Self::shutdown`], but the client keeps its locks and can go on.
    pub fn hand_files_back(&self) -> Result<()> {
        let outcome = self.core.flush_before_end()?;
        self.core.give_read_leases_back();
        outcome
    }

    /// Changes for as long as [`Self::shutdown`] or [`Self::hand_files_back`] is getting answers from the cluster.
    pub fn flush_progress(&self) -> (usize, usize) {
        (self.core.flushed_files.load(SeqCst), self.core.writes.write_behind_bytes())
    }

    /// Makes every write durable and gives up every lease and lock. Fails if a write was dropped, now or earlier, and
    /// no sync has reported that. Later calls fail, and so does a write that is still running.
    ///
    /// After `EINTR` the client has not stopped.
    pub fn shutdown(&self) -> Result<()> {
        self.core.is_stopping.store(true, SeqCst);
        let outcome =
            self.core.flush_before_end().inspect_err(|_| self.core.is_stopping.store(false, SeqCst))?;
        for session in self.core.sessions.all() {
            session.leave();
        }
        self.core.sessions.stop();
        outcome
    }
}

impl Core {
    fn new(Prepared { config, endpoint, sessions, io }: Prepared, recovery: RecoveryTable) -> Self {
        let cache_mib = config.cache_mib.unwrap_or_else(|| default_host_cache_mib() as usize);
        let bytes = |mib: usize| mib.saturating_mul(1 << 20);
        Self {
            endpoint,
            is_mount: config.is_mount,
            ends_with_process: config.ends_with_process,
            sessions,
            inodes: InodeCache::new(recovery.clone()),
            handles: HandleTable::new(recovery.clone()),
            data: DataCache::new(bytes(config.read_ahead_mib), bytes(cache_mib)),
            io,
            writes: WriteResources::new(bytes(config.write_behind_mib)),
            recalls: ThreadPool::new("recall", RECALL_THREADS),
            tasks: ThreadPool::new("task", TASK_THREADS),
            syncs: ThreadPool::new("sync", SYNC_THREADS),
            recovery,
            is_stopping: AtomicBool::new(false),
            flushed_files: AtomicUsize::new(0),
            has_used_locks: AtomicBool::new(false),
            written_back: Default::default(),
            lost_locks: LostLocks::default(),
            await_releases: OnceLock::new(),
            raise_size: OnceLock::new(),
            refuses_pages: AtomicBool::new(false),
        }
    }

    /// A write that passes this check after it was buffered will be flushed by [`Client::shutdown`].
    pub fn check_running(&self) -> Result<()> {
        if self.is_stopping.load(SeqCst) { Err(Error::stopped()) } else { Ok(()) }
    }

    /// Runs `work` while the caller waits interruptibly. This is for a commit or an unlock, which cannot be left half
    /// done, and which does no harm if it takes effect after its caller has gone.
    pub fn on_sync_thread(&self, work: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
        if !interrupt::is_guarded() {
            return work();
        }
        let (interrupt, (sender, outcome)) = (interrupt::current(), mpsc::sync_channel(1));
        self.syncs.run(move || _ = sender.send(interrupt.guard(work)));
        loop {
            match outcome.recv_timeout(interrupt::POLL_INTERVAL) {
                Ok(outcome) => return outcome,
                Err(RecvTimeoutError::Timeout) => interrupt::check()?,
                Err(RecvTimeoutError::Disconnected) => return Err(Error::io("a sync's thread has failed")),
            }
        }
    }

    /// Runs `work`, which commits writes that have returned, [so that its caller can be killed](Self::on_sync_thread).
    pub fn committing(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        work: impl FnOnce(&Arc<Self>, &Arc<Inode>, &mut Guard<'_>) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        if state.mode.epoch().is_none() {
            return work(self, inode, state);
        }
        let (core, inode) = (self.clone(), inode.clone());
        Guard::unlocked(state, || self.on_sync_thread(move || work(&core, &inode, &mut inode.state.lock())))
    }

    /// The outer error is an interruption. The inner one says that writes are lost.
    fn flush_all(self: &Arc<Self>) -> Result<Result<()>> {
        let loss = OnceLock::new();
        self.for_each_written(|inode| {
            let mut state = inode.state.lock();
            let errors = state.errors.counts();
            inode.await_write_backs(&mut state)?;
            self.await_appends(inode, &mut state)?;
            self.committing(inode, &mut state, |core, inode, state| {
                let release = core.give_up_mode(inode, state, AfterCommit::Release)?;
                // A client that stops gives all its leases back in one call.
                if core.check_running().is_ok() {
                    Guard::unlocked(state, || inode.session.release(&[release]));
                }
                Ok(())
            })?;
            if let Err(error) = state.errors.check_writes_since(&errors) {
                loss.get_or_init(|| error);
            }
            self.flushed_files.fetch_add(1, SeqCst);
            Ok(())
        })?;
        Ok(loss.into_inner().map_or_else(|| self.check_no_error_to_report(), Err))
    }

    /// As [`Self::flush_all`], for a client whose handles may never be closed. So their refused writes are reported now.
    fn flush_before_end(self: &Arc<Self>) -> Result<Result<()>> {
        let outcome = self.flush_all()?;
        for file in self.handles.all().iter().filter(|file| file.refusal().is_some()) {
            // Any other error says that the file or the session has gone.
            if let Err(error) = self.report_refused_write(file, &mut file.inode.state.lock())
                && error.is_errno(Errno::INTR)
            {
                return Err(error);
            }
            self.flushed_files.fetch_add(1, SeqCst);
        }
        Ok(outcome)
    }

    pub fn check_no_error_to_report(&self) -> Result<()> {
        // A file whose writes were dropped earlier is no longer watched.
        for inode in self.sessions.all().iter().flat_map(|session| self.inodes.of(session.volume)) {
            let state = &mut inode.state.lock();
            // Only a holder is told that the file has been deleted, and a rejoin gives up the hold. Nobody is told that it has
            // been rewritten.
            if state.has_error_to_report()
                && (!state.held || inode.session.is_valid())
                && self.check_running().is_ok()
                && let Err(error) = self.acquire(&inode, state, meta::Want::Name, None)
            {
                state.unlinked |= error.is(meta::Error::Stale);
            }
            if state.has_error_to_report() {
                state.errors.check_safe_since(&state.errors.counts())?;
            }
        }
        Ok(())
    }

    /// Opens the session on first use.
    pub fn session(self: &Arc<Self>, volume: VolumeId) -> Result<Arc<Session>> {
        self.sessions.get_or_start(volume, || {
            let session = Session::new(Identity::new(&self.recovery, volume, self.is_mount)).into();
            self.keep_alive(&session).map(|()| session)
        })
    }

    /// Starts the thread that joins the volume's leader and renews the session.
    pub fn keep_alive(self: &Arc<Self>, session: &Arc<Session>) -> Result<()> {
        let managers = self.io.chunks.manager().clone();
        let keep_alive =
            KeepAlive::new(self.clone(), session.clone(), &self.endpoint, managers, self.ends_with_process);
        if self.has_table() {
            session.record_table();
        } else {
            let (core, session) = (self.clone(), session.clone());
            spawn("table", move || core.await_table(&session))?;
        }
        // Other hosts may have to wait for a session that has joined and cannot write. Only a lock is worth that.
        let has_locks = self.has_used_locks.load(SeqCst);
        let (core, session) = (self.clone(), session.clone());
        spawn("session", move || {
            if !has_locks {
                core.await_table(&session);
            }
            keep_alive.run();
        })
    }

    fn has_table(&self) -> bool {
        self.io.chunks.wait_for_table(catena_chunk_client::Deadline::within(Duration::ZERO)).is_ok()
    }

    fn await_table(&self, session: &Session) {
        let mut has_warned = false;
        while let Err(error) = self.io.interruptibly(|deadline| self.io.chunks.wait_for_table(deadline))
            && !self.sessions.is_stopped()
            && self.io.chunks.format_level().check_known().is_ok()
        {
            if !std::mem::replace(&mut has_warned, true) {
                tracing::error!("calls wait for the cluster: {error}");
            }
            thread::sleep(crate::interrupt::POLL_INTERVAL);
        }
        if self.has_table() {
            session.record_table();
        }
    }

    pub fn inode(self: &Arc<Self>, id: InodeId) -> Result<Arc<Inode>> {
        match self.inodes.get(id) {
            Some(inode) => Ok(inode),
            None => Ok(self.inodes.get_or_insert(id, &self.session(VolumeId::of(id))?)),
        }
    }
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> Result<()> {
    let thread = catena_wire::without_signals(|| thread::Builder::new().name(name.into()).spawn(work));
    thread.map(drop).map_err(|error| Error::io(format!("cannot start the {name} thread: {error}")))
}
