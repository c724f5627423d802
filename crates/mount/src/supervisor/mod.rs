//! The supervisor: the process that keeps a mount alive while the processes that serve it come and go.
//!
//! It mounts, and holds `/dev/fuse`, the recovery table and the request slots. While it holds `/dev/fuse`, calls wait
//! for a serving process instead of failing. It is on no request's path and never talks to the cluster, so it has
//! little reason to crash or to be upgraded. If it is killed, the serving process [starts another](succession).
//!
//! Invariant: at most one serving process has been given the recovery table and can still run.

pub mod appenders;
mod backoff;
mod control;
pub mod guard;
mod inflater;
pub mod process;
pub mod protocol;
pub mod succession;
mod watchdog;

use std::ffi::OsString;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use catena_recovery::RecoveryTable;
use catena_wire::OLDEST_PROTOCOL_VERSION;
use rustix::process::{Signal, pidfd_send_signal};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use self::backoff::Backoff;
use self::control::{Caller, Listener};
pub use self::control::{Remount, RunningMount};
use self::guard::Connection;
use self::inflater::Inflater;
use self::process::{Ending, Event, Process, Program};
use self::protocol::{FIRST, MountOptions, MountState, NOTIFY_VARIABLE, Order, REPLACEMENT, RESTART, Report};
use self::succession::{Descriptors, Standby, Succession};
use self::watchdog::Watchdog;
use crate::fuse::followed_nodes::FollowedNodes;
use crate::fuse::sync_block::{StandIn, SyncBlock};
use crate::fuse::{
    Device, DeviceNumber, MountPoint, Mounted, ReadAheadSetting, SyncPath, keep_answering_destroy, slots,
};

/// The signals that unmount.
pub const STOP_SIGNALS: [i32; 3] = [SIGTERM, SIGINT, SIGHUP];
pub const OOM_SCORE_FILE: &str = "/proc/self/oom_score_adj";
/// How long a replacement may take to reach the cluster. The old process serves meanwhile.
const PREPARE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the serving process goes on serving while an unmount does not return.
const UNMOUNT_TIMEOUT: Duration = Duration::from_secs(5);
const SIGNAL_INTERVAL: Duration = Duration::from_millis(50);

/// Mounts, calls `on_ready`, and keeps a serving process running until the file system is unmounted or a signal
/// arrives.
pub fn run(
    path: &Path,
    pid_file: Option<PathBuf>,
    syncs: SyncPath,
    settings: &str,
    on_ready: impl FnOnce(),
) -> Result<()> {
    if let Some(dead) = DeviceNumber::of_mount_on(path).and_then(Connection::open)
        && dead.abort_if_abandoned()?
    {
        tracing::info!("ended the calls that waited for the dead mount on {}", path.display());
    }
    let mount_point = MountPoint::prepare(path, syncs)?;
    let mut supervisor =
        Supervisor::new(pid_file, settings.into(), RecoveryTable::create_file()?, slots::create_file()?)?;
    let mut process = Process::start(Program::current()?, FIRST)?;
    let options = supervisor.await_prepared(&mut process, || Ok(()))?;
    supervisor.resume(&mut process, || Ok(()))?;
    let mount = Mount::new(mount_point, options)?;
    supervisor.has_lost_syncfs = mount.sync_block.is_some();
    supervisor.serve(&mut process, &mount)?;
    if let Some(Err(error)) =
        Connection::open(mount.device_number).map(|it| it.start_guard(settings, &supervisor.slots))
    {
        tracing::warn!("calls may hang if this mount is killed, as its guard cannot be started: {error}");
    }
    tracing::info!("mounted on {}", path.display());
    on_ready();
    run_until_unmounted(supervisor, process, mount)
}

/// As [`run`], in place of a supervisor that has been killed.
pub fn succeed(on_ready: impl FnOnce()) -> Result<()> {
    let Some((succession, descriptors, adopt)) = Succession::receive()? else { return Ok(()) };
    let Succession { mount: state, options, negotiated, settings, .. } = succession;
    let path_of = |bytes| PathBuf::from(OsString::from_vec(bytes));
    // All that can fail comes before the process and the mount are owned, since dropping those would end them.
    let mut supervisor =
        Supervisor::new(state.pid_file.map(path_of), settings, descriptors.table, descriptors.slots)?;
    let device = Arc::new(Device::inherit(descriptors.device, negotiated));
    supervisor.oom_score_adjustment = state.oom_score_adjustment;
    supervisor.watchdog = descriptors
        .mapped_nodes
        .map(|file| Watchdog::new(file, device.clone(), state.device_number))
        .transpose()?;
    supervisor.has_lost_syncfs = state.has_lost_syncfs;
    supervisor.followed = Arc::new(FollowedNodes::open(descriptors.followed_nodes)?);
    supervisor.inflater =
        Some(Inflater::start(supervisor.followed.clone(), device.clone(), state.device_number)?);
    let listener = Listener::bind(state.device_number)?;
    let stand_in = |sent| StandIn::start(SyncBlock::inherit(sent)?, Some(&device));
    let sync_block = descriptors.sync_block.map(stand_in).transpose()?;

    let process = adopt();
    supervisor.serving = process.pidfd.clone();
    let mount = Mount {
        mounted: Some(Mounted::inherit(path_of(state.path), state.device_number)),
        device,
        device_number: state.device_number,
        read_ahead: descriptors.read_ahead.map(Into::into),
        sync_block,
        listener,
        options,
    };
    on_ready();
    tracing::info!("process {} is now the mount's supervisor", std::process::id());
    run_until_unmounted(supervisor, process, mount)
}

fn run_until_unmounted(mut supervisor: Supervisor, mut process: Process, mut mount: Mount) -> Result<()> {
    let path = mount.path().to_owned();
    if mount.device_number.is_of_block_mount()
        && let Err(error) = keep_answering_destroy(&mount.device)
    {
        tracing::warn!("umount will wait while no process serves, as no thread can be started: {error}");
    }
    let supervised = supervisor.supervise(&mut process, &mut mount);
    supervisor.standby = None;
    let unmounting = begin_unmounting(mount.mounted.take());
    let stopped = supervised.and_then(|()| supervisor.stop(&mut process));
    let sync_block = mount.sync_block.take();
    // Closing the device fails the requests that the unmount may still be waiting for.
    drop((process, mount, supervisor.watchdog.take(), supervisor.inflater.take()));
    while unmounting.recv_timeout(SIGNAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        supervisor.check_signals();
    }
    stopped?;
    sync_block.into_iter().for_each(StandIn::retire);
    tracing::info!("unmounted {}", path.display());
    Ok(())
}

/// Returns once the unmount has ended, which disconnects the channel, or has had its time. Some kernels make it wait
/// for a page that is being read, and in an outage only an order to stop ends that read.
fn begin_unmounting(mounted: Option<Mounted>) -> Receiver<()> {
    let (running, ended) = channel();
    // If no thread can be started, the closure is dropped here, which unmounts too.
    let _ = std::thread::Builder::new().name("unmount".into()).spawn(move || drop((mounted, running)));
    let _ = ended.recv_timeout(UNMOUNT_TIMEOUT);
    ended
}

/// What the supervisor holds for the kernel's side of the mount.
struct Mount {
    /// Dropping it unmounts.
    mounted: Option<Mounted>,
    device: Arc<Device>,
    device_number: DeviceNumber,
    read_ahead: Option<ReadAheadSetting>,
    sync_block: Option<StandIn>,
    listener: Listener,
    options: MountOptions,
}

impl Mount {
    fn new(mount_point: MountPoint, options: MountOptions) -> Result<Self> {
        let request_bytes = crate::request_bytes(options.max_request_kib);
        let (device, mounted, sync_block) = mount_point.mount(options.read_only, request_bytes)?;
        let device_number = mounted.device_number()?;
        let listener = Listener::bind(device_number).context("cannot open the control socket")?;
        Ok(Self {
            read_ahead: mounted.read_ahead_setting(),
            mounted: Some(mounted),
            device: Arc::new(device),
            device_number,
            sync_block,
            listener,
            options,
        })
    }

    fn path(&self) -> &Path {
        self.mounted.as_ref().expect("it is unmounted only at the end").path()
    }

    fn check_options(&self, new: &MountOptions) -> Result<()> {
        let old = &self.options;
        for (is_same, name) in [
            (old.cluster == new.cluster, "the cluster"),
            (old.subdir == new.subdir, "subdir"),
            (old.read_only == new.read_only, "read-only"),
            (old.max_request_kib == new.max_request_kib, "max-request-kib"),
        ] {
            ensure!(is_same, "{name} cannot change while mounted; unmount, and mount again");
        }
        Ok(())
    }

    fn check_can_recover(&self) -> Result<()> {
        ensure!(self.device.can_reclaim(), "replacing the serving process needs Linux 5.2 or later");
        Ok(())
    }
}

struct Supervisor {
    table: OwnedFd,
    slots: Arc<OwnedFd>,
    signals: Signals,
    has_been_signalled: bool,
    /// The mount must stop: a signal has come, here or to the serving process, or it has been unmounted.
    is_stopping: bool,
    is_unmounted: bool,
    /// The old process has been told to hand over. Only a process that serves can save the stores, so a stop waits for one.
    is_handing_over: bool,
    has_lost_syncfs: bool,
    backoff: Backoff,
    oom_score_adjustment: Option<i32>,
    pid_file: Option<PathBuf>,
    /// For the last process that served.
    watchdog: Option<Watchdog>,
    /// That process's pidfd. It would outlive an exit that did not kill it.
    serving: Option<Arc<OwnedFd>>,
    followed: Arc<FollowedNodes>,
    inflater: Option<Inflater>,
    /// During a handover or a restart.
    standby: Option<Standby>,
    /// The configuration file's text, as this process read it.
    settings: String,
}

impl Supervisor {
    fn new(pid_file: Option<PathBuf>, settings: String, table: OwnedFd, slots: OwnedFd) -> Result<Self> {
        let oom_score = std::fs::read_to_string(OOM_SCORE_FILE).ok();
        // Without the privilege for this, the supervisor is still a late choice, because it is small.
        let _ = std::fs::write(OOM_SCORE_FILE, "-1000");
        Ok(Self {
            table,
            slots: Arc::new(slots),
            signals: Signals::new(STOP_SIGNALS)?,
            has_been_signalled: false,
            is_stopping: false,
            is_unmounted: false,
            is_handing_over: false,
            has_lost_syncfs: false,
            backoff: Backoff::default(),
            oom_score_adjustment: oom_score.and_then(|text| text.trim().parse().ok()),
            pid_file,
            watchdog: None,
            serving: None,
            followed: Arc::new(FollowedNodes::create()?),
            inflater: None,
            standby: None,
            settings,
        })
    }

    /// Returns when the mount must stop, or with an error if the serving process cannot be restarted.
    fn supervise(&mut self, process: &mut Process, mount: &mut Mount) -> Result<()> {
        while !self.is_stopping {
            match self.next_event(process) {
                Some(Event::Ended) if self.is_stopping => {}
                Some(Event::Ended) => self.restart(process, mount)?,
                Some(Event::Reported(report)) => tracing::warn!("the serving process reports {report:?}"),
                None if self.is_stopping => {}
                None => {
                    if let Some((caller, request)) = mount.listener.accept() {
                        self.remount(process, mount, caller, &request)?;
                    }
                }
            }
        }
        mount.mounted.take_if(|_| self.is_unmounted).into_iter().for_each(Mounted::forget);
        Ok(())
    }

    /// Waits briefly, and takes note of every reason to stop.
    fn next_event(&mut self, process: &mut Process) -> Option<Event> {
        let event = process.next_event();
        self.check_signals();
        match event {
            Some(Event::Reported(Report::StopRequested {})) => self.is_stopping = true,
            Some(Event::Reported(Report::Unmounted {})) => {
                (self.is_stopping, self.is_unmounted) = (true, true)
            }
            event => return event,
        }
        None
    }

    /// The first signal unmounts and flushes, which waits for the cluster. A second signal exits at once.
    fn check_signals(&mut self) {
        for signal in self.signals.pending() {
            if std::mem::replace(&mut self.has_been_signalled, true) {
                self.standby = None;
                self.serving.iter().for_each(|pidfd| _ = pidfd_send_signal(pidfd, Signal::KILL));
                exit_at_once(signal);
            }
            self.is_stopping = true;
        }
    }

    fn must_stop_now(&self) -> bool {
        self.is_unmounted || (self.is_stopping && !self.is_handing_over)
    }

    /// Waits for the next report, for as long as `go_on` succeeds. If the process ends instead, the error says how.
    fn await_report(&mut self, process: &mut Process, go_on: impl Fn() -> Result<()>) -> Result<Report> {
        loop {
            match self.next_event(process) {
                Some(Event::Reported(report)) => return Ok(report),
                Some(Event::Ended) => bail!("{}", self.end(process)),
                None if self.must_stop_now() => bail!("the mount was asked to stop"),
                None => go_on()?,
            }
        }
    }

    fn end(&mut self, process: &mut Process) -> Ending {
        let ending = process.end();
        self.backoff.note_ending(ending.was_killed());
        ending
    }

    fn await_prepared(
        &mut self,
        process: &mut Process,
        go_on: impl Fn() -> Result<()>,
    ) -> Result<MountOptions> {
        match self.await_report(process, go_on)? {
            Report::Prepared {
                options,
                settings,
                proc_id,
                lists_followed_nodes,
                attends_to_sync_block,
                ..
            } => {
                process.lists_followed_nodes = lists_followed_nodes;
                process.attends_to_sync_block = attends_to_sync_block;
                (process.program.settings, process.proc_id) = (settings, proc_id);
                Ok(options)
            }
            report => Err(unexpected(&report)),
        }
    }

    /// Gives the recovery table to a prepared process. Its predecessor must have ended.
    fn resume(&mut self, process: &mut Process, go_on: impl Fn() -> Result<()>) -> Result<()> {
        if let Some((path, id)) = self.pid_file.as_ref().zip(process.proc_id)
            && let Err(error) = write_pid_file(path, id)
        {
            tracing::warn!("cannot write {}: {error}", path.display());
        }
        if !process.lists_followed_nodes {
            // The process would not learn of an inflation, and would let the list go out of date.
            (self.inflater, self.followed) = (None, Arc::new(FollowedNodes::create()?));
        }
        let order = Order::Resume { oom_score_adjustment: self.oom_score_adjustment };
        process.order(order, &[self.table.as_fd(), self.followed.as_fd()]);
        match self.await_report(process, go_on)? {
            Report::Resumed {} => Ok(()),
            report => Err(unexpected(&report)),
        }
    }

    fn state_of(&self, mount: &Mount) -> MountState {
        MountState {
            path: mount.path().as_os_str().as_bytes().into(),
            device_number: mount.device_number,
            pid_file: self.pid_file.as_ref().map(|path| path.as_os_str().as_bytes().into()),
            oom_score_adjustment: self.oom_score_adjustment,
            notify_socket: std::env::var(NOTIFY_VARIABLE).ok(),
            has_lost_syncfs: self.has_lost_syncfs,
        }
    }

    fn serve(&mut self, process: &mut Process, mount: &Mount) -> Result<()> {
        if self.inflater.is_none() {
            self.inflater =
                Some(Inflater::start(self.followed.clone(), mount.device.clone(), mount.device_number)?);
        }
        let mut descriptors = vec![mount.device.as_fd(), self.slots.as_fd()];
        descriptors.extend(mount.read_ahead.as_ref().map(AsFd::as_fd));
        self.serving = process.pidfd.clone();
        let state = self.serving.is_some().then(|| self.state_of(mount));
        let is_attended = process.attends_to_sync_block && state.is_some();
        mount.sync_block.iter().for_each(|it| it.set_attended(is_attended, &mount.device));
        let sync_block = mount.sync_block.as_ref().filter(|_| is_attended);
        descriptors.extend(sync_block.map(|it| it.block.as_fd()));
        let (negotiated, has_sync_block) = (mount.device.negotiated(), sync_block.is_some());
        process.order(Order::Serve { negotiated, mount: state, has_sync_block }, &descriptors);
        match self.await_report(process, || Ok(()))? {
            Report::Serving {} => {
                self.backoff.note_serving(Instant::now());
                let watch = |file| Watchdog::new(file, mount.device.clone(), mount.device_number);
                self.watchdog = process.mapped_nodes.take().map(watch).transpose()?;
                Ok(())
            }
            report => Err(unexpected(&report)),
        }
    }

    /// Starts the same program again until it serves, or the mount must stop. Fails once that seems hopeless.
    fn restart(&mut self, process: &mut Process, mount: &Mount) -> Result<()> {
        self.replace_standby(process, process, mount);
        let mut failure = anyhow!("{}", self.end(process));
        mount.check_can_recover().with_context(|| failure.to_string())?;
        // The successor gives up the leases before it can drop any page, and may not reach the cluster at all.
        self.watchdog.take().inspect(Watchdog::drop_pages);
        while !self.must_stop_now() {
            let Some(pause) = self.backoff.next_pause(Instant::now()) else {
                return Err(
                    failure.context("the serving process keeps failing, so the file system was unmounted")
                );
            };
            tracing::error!(
                "{failure:#}; restarting it. Files with writes that were not synced will report EIO"
            );
            std::thread::sleep(pause);
            let Err(error) = self.start_again(process, mount) else {
                tracing::info!("the serving process has been restarted");
                break;
            };
            process.end();
            failure = error;
            self.check_signals();
        }
        self.standby = None;
        Ok(())
    }

    /// What to keep doing while no process serves.
    fn release_dying_callers(&self, mount: &Mount) -> impl Fn() -> Result<()> + use<> {
        let (slots, device) = (self.slots.clone(), mount.device.clone());
        move || {
            slots::release_dying_callers(&slots, &device);
            Ok(())
        }
    }

    fn start_again(&mut self, process: &mut Process, mount: &Mount) -> Result<()> {
        *process = Process::start(process.program.clone(), RESTART)?;
        mount.check_options(&self.await_prepared(process, self.release_dying_callers(mount))?)?;
        self.replace_standby(process, process, mount);
        self.resume(process, self.release_dying_callers(mount))?;
        self.serve(process, mount)
    }

    /// Replaces the serving process, or leaves the old program serving. Fails only as [`Self::restart`] does.
    fn remount(
        &mut self,
        process: &mut Process,
        mount: &Mount,
        caller: Caller,
        request: &Remount,
    ) -> Result<()> {
        let outcome = self.replace(process, mount, request);
        match &outcome {
            Ok(()) => tracing::info!("{} now serves the mount", request.binary.display()),
            Err(error) => tracing::warn!("the serving process was not replaced: {error:#}"),
        }
        let restarted = if process.has_ended() { self.restart(process, mount) } else { Ok(()) };
        (self.standby, self.is_handing_over) = (None, false);
        caller.answer(&outcome);
        restarted
    }

    fn replace(&mut self, process: &mut Process, mount: &Mount, request: &Remount) -> Result<()> {
        mount.check_can_recover()?;
        let mut successor =
            self.prepare_successor(process, mount, request).context("the new process did not start")?;
        self.replace_standby(process, &successor, mount);
        self.is_handing_over = true;
        process.order(Order::HandOver {}, &[]);
        match self.await_report(process, || Ok(())) {
            Ok(Report::HandedOver {}) => {}
            Ok(Report::StillServing { reason }) => bail!("the old process cannot hand over: {reason}"),
            Ok(report) => return Err(unexpected(&report)),
            Err(error) => return Err(error.context("the old process did not hand over")),
        }
        process.end();
        self.watchdog = None;
        let started = self
            .resume(&mut successor, self.release_dying_callers(mount))
            .and_then(|()| self.serve(&mut successor, mount));
        started.context("the new process failed while taking over, so the old program runs again")?;
        *process = successor;
        Ok(())
    }

    /// A standby must know of every process that has been given the recovery table and may still run. In a restart there
    /// is one, which is passed twice.
    fn replace_standby(&mut self, old: &Process, successor: &Process, mount: &Mount) {
        let succession = Succession {
            mount: self.state_of(mount),
            options: mount.options.clone(),
            negotiated: mount.device.negotiated(),
            proc_id: old.proc_id,
            settings: self.settings.clone(),
        };
        let descriptors = Descriptors {
            table: self.table.as_fd(),
            device: mount.device.as_fd(),
            slots: self.slots.as_fd(),
            followed_nodes: self.followed.as_fd(),
            mapped_nodes: self.watchdog.as_ref().map(Watchdog::file),
            read_ahead: mount.read_ahead.as_ref().map(AsFd::as_fd),
            sync_block: mount.sync_block.as_ref().map(|it| it.block.as_fd()),
            metrics_socket: old.socket(),
        };
        // If that fails, the earlier standby ends too, since it does not know of these processes.
        self.standby = succession
            .start_standby(&descriptors, old, successor)
            .inspect_err(|error| tracing::warn!("cannot start a standby supervisor: {error:#}"))
            .ok();
    }

    fn prepare_successor(&mut self, process: &Process, mount: &Mount, request: &Remount) -> Result<Process> {
        let mut arguments = process.program.arguments.clone();
        let end_of_flags = arguments.iter().position(|argument| argument == "--").unwrap_or(arguments.len());
        arguments.splice(end_of_flags..end_of_flags, request.flags.iter().map(Into::into));
        let mut successor = Process::start(Program::open(&request.binary, arguments)?, REPLACEMENT)?;
        let began = Instant::now();
        let options = self.await_prepared(&mut successor, || {
            ensure!(!process.has_event(), "the old process stopped meanwhile");
            ensure!(began.elapsed() < PREPARE_TIMEOUT, "it did not reach the cluster in {PREPARE_TIMEOUT:?}");
            Ok(())
        })?;
        // A cluster that has not been upgraded yet admits a release that cannot take over from this one.
        let version =
            successor.program.protocol_version(PREPARE_TIMEOUT).context("its `--version` failed")?;
        ensure!(
            version >= OLDEST_PROTOCOL_VERSION,
            "its release (protocol {version}) is too old to take over; unmount, and mount again with it"
        );
        mount.check_options(&options).map(|()| successor)
    }

    /// Has the serving process flush and exit, and returns its outcome.
    fn stop(&mut self, process: &mut Process) -> Result<()> {
        process.order(Order::Stop {}, &[]);
        while !matches!(self.next_event(process), Some(Event::Ended)) {}
        let ending = process.end();
        match ending.status.map(|status| (status.into_raw(), status.code())) {
            Some((0, _)) | None if ending.failure.is_none() => Ok(()),
            // The serving process has had a second signal.
            Some((_, Some(code @ 129..))) => std::process::exit(code),
            _ => bail!("{ending}"),
        }
    }
}

pub fn exit_at_once(signal: i32) -> ! {
    tracing::error!("stopping at once; writes that were never synced may be lost");
    std::process::exit(128 + signal)
}

fn unexpected(report: &Report) -> anyhow::Error {
    anyhow!("the serving process reports {report:?} out of turn")
}

fn write_pid_file(path: &Path, id: u32) -> std::io::Result<()> {
    let mut draft = path.as_os_str().to_owned();
    draft.push(".new");
    std::fs::write(&draft, format!("{id}\n"))?;
    std::fs::rename(draft, path)
}
