//! A serving process: connects to the cluster, takes the mount over from its predecessor, and serves until its
//! supervisor has it stop or hand over. `supervisor/protocol.rs` shows the order of the steps.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use catena_client::{Client, Interrupt};
use catena_monitor::Identity;
use catena_recovery::RecoveryTable;
use catena_types::{Buffer, Moment};
use catena_wire::{Claims, Credentials};
use parking_lot::RwLockWriteGuard;

use crate::adapter::Adapter;
use crate::buffering::Buffering;
use crate::calls::Calls;
use crate::fuse::fatal_signals::CORE_SIGNALS;
use crate::fuse::own_mount::{self, OwnMount};
use crate::fuse::paused::{Pause, Users};
use crate::fuse::sync_block::SyncBlock;
use crate::fuse::{Device, MappedNodes, kernel_functions, own_calls, reply_memory, slots};
use crate::kernel::nodes::ROOT_NODE;
use crate::link::Link;
use crate::memory::Memory;
use crate::privileges::{check_privileges, names_snapshot, proc_id};
use crate::supervisor::protocol::{FIRST, MountOptions, MountState, Order, REPLACEMENT, RESTART, Report};
use crate::supervisor::succession::{Descriptors, Succession};
use crate::syncs::{Start, Syncs};
use crate::workers::Workers;
use crate::{Config, metrics, older_releases, overdue_pages, root};

/// How long buffered writes may take to become durable before a handover. Calls go on meanwhile.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for the few writes that remain once the workers have quiesced. Calls wait meanwhile.
const LAST_FLUSH_TIMEOUT: Duration = Duration::from_secs(3);
/// How long to keep trying for a moment without calls in flight. Another host's failure can hold a call up for two leases.
const QUIESCE_TIMEOUT: Duration = Duration::from_secs(40);
/// How long one attempt may hold up new calls, unless calls have been seen to be slow. The first attempts are the shortest.
const MIN_QUIESCE_STALL: Duration = Duration::from_millis(250);
const MAX_QUIESCE_STALL: Duration = Duration::from_millis(600);
/// The most that slow calls add to an attempt.
const MAX_QUIESCE_EXTENSION: Duration = Duration::from_secs(10);
/// Between two attempts, calls are served for at least this long.
const QUIESCE_RETRY_PAUSE: Duration = Duration::from_millis(300);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const DEADLINE_INTERVAL: Duration = Duration::from_millis(100);

/// What the main thread waits for.
pub enum Event {
    Ordered(Order, Vec<OwnedFd>),
    Unmounted,
    Failed(std::io::Error),
}

/// Programs have modified so many pages just before a handover that some cannot be dropped.
#[derive(Debug)]
struct PagesAreLeft;

impl std::fmt::Display for PagesAreLeft {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("some mapped pages cannot be dropped; try again")
    }
}

struct Server {
    client: Client,
    table: RecoveryTable,
    workers: Arc<Workers>,
}

/// `role` is the value of `ROLE_VARIABLE`, and `settings` the text of the configuration file.
pub fn run(config: Config, settings: String, role: &str) -> Result<()> {
    let link = Link::open()?;
    exit_in_place_of_dumping_core()?;
    if role == REPLACEMENT {
        older_releases::check_predecessors()?;
        check_credentials_are_elsewhere(&config)?;
        if check_privileges().is_ok() {
            check_own_calls(own_calls::check_system_calls)?;
        }
    } else if role == RESTART {
        await_renewal(&config.client.credentials);
    }
    let server = Server::start(config, settings, role, &link)?;
    link.report_with(Report::Serving {}, Some(server.workers.adapter.mapped.as_fd()))?;
    loop {
        match link.events.recv()? {
            Event::Ordered(Order::HandOver {}, _) => match server.hand_over() {
                Ok(()) => return link.report(Report::HandedOver {}),
                Err(error) => link.report(Report::StillServing { reason: format!("{error:#}") })?,
            },
            Event::Ordered(Order::Stop {}, _) => return server.stop(&link),
            Event::Ordered(order, _) => bail!("the supervisor has sent {order:?} out of turn"),
            Event::Unmounted => return link.report(Report::Unmounted {}).and_then(|()| server.stop(&link)),
            Event::Failed(error) => return Err(error).context("cannot read from /dev/fuse"),
        }
    }
}

/// A process that is restarted after a crash reads its credentials while nobody serves the mount.
fn check_credentials_are_elsewhere(config: &Config) -> Result<()> {
    let credentials = &config.client.credentials;
    let device = |path: &Path| Some(path.metadata().ok()?.dev());
    let is_on_fuse = rustix::fs::statfs(credentials).is_ok_and(|it| it.f_type == libc::FUSE_SUPER_MAGIC);
    ensure!(
        !is_on_fuse || device(credentials) != device(&config.mount_point),
        "{} is on the mount itself; keep credentials on a local file system",
        credentials.display()
    );
    Ok(())
}

/// Calls wait while the credentials are expired, as they would have without the crash.
fn await_renewal(credentials: &Path) {
    let are_expired = || Claims::in_file(credentials).is_ok_and(|claims| claims.expiry.has_passed());
    if are_expired() {
        tracing::error!("calls wait until you replace the expired credentials at {}", credentials.display());
    }
    while are_expired() {
        std::thread::sleep(RENEWAL_INTERVAL);
    }
}

/// A filter of system calls, or an old kernel, can forbid what the capabilities allow.
fn check_own_calls(check: fn() -> rustix::io::Result<()>) -> Result<()> {
    let open = std::thread::Builder::new().spawn(check)?;
    let outcome = open.join().expect("opening does not panic");
    outcome
        .context("the mount cannot open its own files, for which it needs close_range and open_by_handle_at")
}

impl Server {
    fn start(config: Config, settings: String, role: &str, link: &Link) -> Result<Self> {
        catena_wire::prioritise_connections();
        let call_bytes = (config.call_memory_mib as usize) << 20;
        let zero_copy_bytes = config.client.write_behind_mib.saturating_mul(1 << 20);
        if let Err(error) = reply_memory::reserve() {
            tracing::warn!(
                "cannot map shared memory, so a read can fail if this process is killed for memory: {error}"
            );
        }
        Buffer::limit_pool(call_bytes.saturating_add(zero_copy_bytes));
        // After a crash, calls wait while the cluster cannot be reached, as they would have without the crash.
        let prepare = if role == RESTART { Client::prepare_without_cluster } else { Client::prepare };
        let prepared = prepare(catena_client::Config { is_mount: true, ..config.client.clone() })
            .context("cannot reach the cluster")?;
        let credentials = Credentials::load(&config.client.credentials)?;
        let options = MountOptions {
            cluster: credentials.cluster().to_string(),
            subdir: config.subdir.clone(),
            read_only: config.read_only || credentials.claims().scope.is_read_only(),
            max_request_kib: config.max_request_kib,
        };
        let calls = Arc::new(Calls::default());
        let measured = Arc::new(OnceLock::new());
        let metrics_socket = serve_metrics(&config, credentials, calls.clone(), measured.clone())?;
        let report = Report::Prepared {
            options: options.clone(),
            settings: settings.clone(),
            proc_id: proc_id(),
            lists_followed_nodes: true,
            attends_to_sync_block: true,
        };
        link.report_with(report, metrics_socket.as_ref().map(AsFd::as_fd))?;

        let (table_file, followed) = link.await_table()?;
        let followed_file = followed.as_fd().try_clone_to_owned()?;
        let table = RecoveryTable::open(table_file.try_clone()?).context("cannot open the recovery table")?;
        let client = prepared.resume(table.clone()).context("cannot reach the cluster")?;
        let root = root::find(&client, &config.subdir, &table)?;
        if role == FIRST && !client.is_immutable(root) {
            check_privileges()?;
        }
        measured.get_or_init(|| client.clone());
        link.report(Report::Resumed {})?;

        let Event::Ordered(Order::Serve { negotiated, mount, has_sync_block }, mut descriptors) =
            link.events.recv()?
        else {
            bail!("the supervisor has not sent /dev/fuse");
        };
        let makes_own_calls = check_privileges().is_ok();
        let sync_block = descriptors.pop_if(|_| has_sync_block).map(SyncBlock::inherit).transpose()?;
        let mut descriptors = descriptors.into_iter();
        let (device_file, slots_file) =
            descriptors.next().zip(descriptors.next()).context("/dev/fuse is missing")?;
        let read_ahead_file = descriptors.next();
        let read_ahead = read_ahead_file.as_ref().map(OwnedFd::try_clone).transpose()?.map(Into::into);
        let slots = slots::open(&slots_file).context("cannot map the request slots")?;
        let device = Arc::new(Device::inherit(device_file.try_clone()?, negotiated));
        // The adapter's threads ask the kernel for its sizes as soon as they start.
        if let Some(mount) = mount.as_ref().filter(|_| makes_own_calls) {
            let (mount_point, number) = (OsStr::from_bytes(&mount.path).into(), mount.device_number);
            let own =
                OwnMount { mount_point, number, device: device.clone(), is_read_only: options.read_only };
            own.serve().context("cannot make a private mount, which a read-only mount needs (Linux 5.15)")?;
        }
        kernel_functions::check_soon();
        let copy_bytes = (config.mapping_copies_mib as usize) << 20;
        let mut adapter =
            Adapter::new(client.clone(), device.clone(), read_ahead, copy_bytes, &table, followed)?;
        adapter.is_read_only = options.read_only;
        let buffering = Buffering::new(&config, calls.clone());
        adapter.buffers_writes = buffering.is_on.clone();
        if let Some((block, mount)) = sync_block.zip(mount.clone()) {
            let (device, settings) = (device.clone(), settings.clone());
            let start = Start { is_first: role == FIRST, needs_no_tripwire: config.sync_block };
            adapter.syncs = Some(Syncs::start(block, device, mount, settings, buffering, start)?);
        } else {
            buffering
                .decide(options.read_only || names_snapshot(&config.subdir) || gets_syncfs(mount.as_ref()));
        }
        adapter.set_root(root);
        let memory = Memory::new(call_bytes, zero_copy_bytes);
        keep_setting_deadline(client.clone(), adapter.mapped.clone())?;
        calls.metrics.mapped.get_or_init(|| adapter.mapped.clone());
        if let Some(mount) = mount {
            overdue_pages::keep_watching(client.clone(), mount.device_number, adapter.mapped.clone())?;
            let descriptors = Descriptors {
                table: table_file,
                device: device_file,
                slots: slots_file,
                followed_nodes: followed_file,
                mapped_nodes: Some(adapter.mapped.as_fd().try_clone_to_owned()?),
                read_ahead: read_ahead_file,
                sync_block: adapter
                    .syncs
                    .as_ref()
                    .map(|it| it.block.as_fd().try_clone_to_owned())
                    .transpose()?,
                metrics_socket,
            };
            link.outlive_supervisor(
                Succession { mount, options, negotiated, proc_id: proc_id(), settings },
                descriptors,
            )?;
        }
        let workers =
            Workers::start(device, slots, role == RESTART, adapter, memory, calls, link.sender.clone())?;
        workers.adapter.syncs.iter().try_for_each(|syncs| syncs.serve_with(workers.clone()))?;
        if role == FIRST && makes_own_calls {
            check_own_calls(|| own_calls::open_node(ROOT_NODE).map(drop))?;
        }
        Ok(Self { client, table, workers })
    }

    /// Stops serving, and leaves everything in the recovery table. After an error, serving goes on as before.
    fn hand_over(&self) -> Result<()> {
        match self.try_to_hand_over() {
            Err(error) if error.is::<PagesAreLeft>() => {
                let reason = "it keeps using mapped pages, which a handover must drop";
                let users = Users::AllMappers(HashSet::new());
                let _pause = Pause::begin(own_mount::number()?, users, reason);
                self.try_to_hand_over()
            }
            outcome => outcome,
        }
    }

    fn try_to_hand_over(&self) -> Result<()> {
        let began = Instant::now();
        with_timeout(FLUSH_TIMEOUT, || self.client.drop_open_pages()).context("cannot drop mapped pages")?;
        let _small_backlog = with_timeout(FLUSH_TIMEOUT, || self.client.flush_for_handover())
            .context("cannot make buffered writes durable")?;
        self.workers.adapter.prepare_hand_over();
        let stop_saving = |syncs| Syncs::stop_saving(syncs, FLUSH_TIMEOUT).context("a syncfs did not finish");
        let no_saves = self.workers.adapter.syncs.as_deref().map(stop_saving).transpose()?;
        let flush_time = began.elapsed();
        let (stopped_at, no_raises) = self.quiesce()?;
        let quiesce_time = stopped_at.elapsed();
        self.save_and_close().inspect_err(|_| self.workers.resume())?;
        // The table is closed, so the successor would not learn of a raise between now and this process's exit.
        std::mem::forget((no_raises, no_saves));
        tracing::info!(?flush_time, ?quiesce_time, calls_stopped_for = ?stopped_at.elapsed(), "handed over");
        Ok(())
    }

    /// Returns the time at which new calls began to wait. No remembered size is raised until the guard is dropped.
    ///
    /// Slow calls that overlap leave no gap, so new calls must wait for as long as those take. Each attempt is therefore
    /// extended by twice the time that calls still needed after the earlier ones. A call that was waiting for a request ends
    /// at once, and one that hangs never does, so neither makes other calls wait longer.
    fn quiesce(&self) -> Result<(Instant, RwLockWriteGuard<'_, ()>)> {
        let (began, mut extension) = (Instant::now(), Duration::ZERO);
        while began.elapsed() < QUIESCE_TIMEOUT {
            let limit = MAX_QUIESCE_STALL.min(MIN_QUIESCE_STALL + began.elapsed() / 5);
            let resumed_at = match self.workers.quiesce(limit, extension) {
                Ok(stopped_at) => {
                    let deadline = (stopped_at + MAX_QUIESCE_STALL).max(Instant::now() + MIN_QUIESCE_STALL);
                    if let Some(no_raises) = self.workers.adapter.stop_raises(deadline) {
                        return Ok((stopped_at, no_raises));
                    }
                    let resumed_at = Instant::now();
                    self.workers.resume();
                    tracing::info!("the raise of a remembered size delays the handover");
                    resumed_at
                }
                Err(resumed_at) => resumed_at,
            };
            self.workers.await_calls_of(resumed_at, QUIESCE_TIMEOUT.saturating_sub(began.elapsed()));
            extension = MAX_QUIESCE_EXTENSION.min(extension + 2 * resumed_at.elapsed());
            std::thread::sleep(QUIESCE_RETRY_PAUSE.saturating_sub(resumed_at.elapsed()));
        }
        bail!("calls in flight did not finish within {QUIESCE_TIMEOUT:?}; see `catena status`")
    }

    fn save_and_close(&self) -> Result<()> {
        let _records = self.workers.adapter.hand_over()?;
        ensure!(self.workers.adapter.drop_last_pages(), PagesAreLeft);
        with_timeout(LAST_FLUSH_TIMEOUT, || self.client.hand_over())
            .context("cannot make the last writes durable")?;
        self.table.close();
        Ok(())
    }

    fn stop(&self, link: &Link) -> Result<()> {
        link.do_without_supervisor();
        self.client.end_stores()?;
        self.workers.stop();
        self.client.shutdown().context("unmounted, but some writes that were never synced are lost")
    }
}

impl Drop for Server {
    /// Dropping the fields would otherwise remove their records, which a successor needs.
    fn drop(&mut self) {
        self.table.close();
    }
}

fn gets_syncfs(mount: Option<&MountState>) -> bool {
    mount.is_some_and(|mount| mount.device_number.is_of_block_mount() && !mount.has_lost_syncfs)
}

/// Has the supervisor drop the mapped pages if this process is not running when it should begin to.
fn keep_setting_deadline(client: Client, mapped: Arc<MappedNodes>) -> std::io::Result<()> {
    let repeat = move || {
        loop {
            let expiry = client.next_expiry_of_pages().unwrap_or_else(Moment::now);
            mapped.set_deadline(expiry + 5 * DEADLINE_INTERVAL);
            std::thread::sleep(DEADLINE_INTERVAL);
        }
    };
    std::thread::Builder::new().name("deadline".into()).spawn(repeat).map(drop)
}

/// Before it dumps core, the kernel waits for every thread to stop, even if core files are turned off. A thread that
/// waits in the kernel for a page stops only once a successor has read that page, and none would ever start.
fn exit_in_place_of_dumping_core() -> std::io::Result<()> {
    use libc::{SIGQUIT, SIGXCPU, SIGXFSZ};
    extern "C" fn exit(signal: i32) {
        signal_hook::low_level::exit(128 + signal)
    }
    for signal in CORE_SIGNALS {
        // SAFETY: zeros are a valid `sigaction`, both pointers are valid for the calls, and the handler only calls
        // `_exit`, which is async-signal-safe.
        let status = unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(signal, std::ptr::null(), &mut action);
            if matches!(signal, SIGQUIT | SIGXCPU | SIGXFSZ) && action.sa_sigaction == libc::SIG_IGN {
                continue;
            }
            // A thread whose stack has overflowed can run a handler only on its alternate stack.
            (action.sa_sigaction, action.sa_flags) = (exit as *const () as usize, libc::SA_ONSTACK);
            libc::sigaction(signal, &action, std::ptr::null_mut())
        };
        if status != 0 {
            return Err(std::io::Error::last_os_error());
        }
    }
    Ok(())
}

/// Starts early, so that a wrong address stops a new process before it takes over. The client is added later.
fn serve_metrics(
    config: &Config,
    credentials: Credentials,
    calls: Arc<Calls>,
    measured: Arc<OnceLock<Client>>,
) -> std::io::Result<Option<OwnedFd>> {
    let identity = Identity { role: "mount", credentials, etcd_certificate: None };
    config.monitor.serve(identity, move |encoder| {
        measured.get().into_iter().for_each(|client| metrics::measure(&calls, client, encoder));
    })
}

/// Interrupts the client's waits inside `work` once `limit` has passed.
fn with_timeout<T>(limit: Duration, work: impl FnOnce() -> catena_client::Result<T>) -> Result<T> {
    let (interrupt, (_running, ended)) = (Interrupt::default(), channel::<()>());
    let raised = interrupt.clone();
    let watch = move || (ended.recv_timeout(limit) == Err(RecvTimeoutError::Timeout)).then(|| raised.raise());
    std::thread::Builder::new().name("timeout".into()).spawn(watch)?;
    let is_late = |error: &catena_client::Error| interrupt.is_raised() && error.errno() == libc::EINTR;
    interrupt.guard(work).map_err(|error| {
        if is_late(&error) { anyhow!("the cluster did not answer in {limit:?}") } else { error.into() }
    })
}
