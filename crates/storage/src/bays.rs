//! The server's drives: opening, numbering, adding and removing them, and bringing back those that fail.
//!
//! A *bay* is a directory that should hold a drive. No drive can stop the server: a bay whose drive is missing, dead or
//! hung stays empty and is tried again. A drive that is opened again is a new [`Target`] with a higher open sequence,
//! and the manager treats that exactly like a restart of that one drive.
//!
//! Each drive carries a label with its number, so its place in the server's list does not matter. A drive without a label
//! takes the number of its bay, and so counts as the replacement of a drive that is gone.
//!
//! The lock on the bays is never held across disk I/O, because the heartbeat takes it.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use catena_chunks::{Drive, Error, Label, Options};
use catena_types::heartbeat::{BayInfo, Grant, Lineage, NewestVersions, TargetReport};
use catena_types::{Buffer, ClusterId, TargetId};
use catena_wire::spawn_at_default_priority;
use parking_lot::RwLock;

use crate::Config;
use crate::replica::peers::Peers;
use crate::target::{LoadedDrive, Target, involves};

/// A server starts without the drives that take longer than this to open. They join when they are ready.
const OPEN_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// A drive that keeps failing waits twice as long each time, up to this, so that it does not keep disturbing its chains.
const MAX_BACKOFF: Duration = Duration::from_secs(600);
/// Long enough for the manager to have taken a damaged target out of its chains.
const REFORMAT_AFTER: Duration = Duration::from_secs(5);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);
const CLOSE_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The manager refuses a server that reports more than 256 targets, open and closed together.
const MAX_BAYS: usize = 255;
const NOT_YET_OPEN: &str = "the drive has not answered yet";

/// All of one server's drives.
pub struct Bays {
    server: String,
    cluster: ClusterId,
    options: Options,
    write_memory_bytes: usize,
    peers: Arc<Peers>,
    state: RwLock<State>,
    /// The chain table of the last grant.
    granted_lineage: RwLock<Option<Lineage>>,
}

#[derive(Default)]
struct State {
    bays: Vec<Bay>,
    /// The last report of each target that has stopped, until its drive number is reused. A new manager needs it too.
    closed: Vec<TargetReport>,
    open_sequence: u32,
}

struct Bay {
    directory: PathBuf,
    /// No two bays have the same.
    number: u16,
    content: Content,
    backoff: Duration,
}

enum Content {
    InUse {
        target: Arc<Target>,
        since: Instant,
    },
    /// A thread is opening the drive. `problem` says why the last attempt failed.
    Opening {
        problem: String,
        damage: Option<Damage>,
    },
    Empty {
        problem: String,
        damage: Option<Damage>,
        retry_at: Instant,
    },
}

/// Why a drive must be reformatted. By the time that this is allowed, the directory may hold a different drive.
#[derive(Clone)]
enum Damage {
    /// The drive could not be opened. It is reformatted only if opening it fails again. The fields are what can
    /// still be read of it: see [`BayInfo`].
    AtOpening { target: Option<TargetId>, newest: Option<Vec<NewestVersions>>, is_unreadable: bool },
    /// This target found damage while it ran. It is reformatted even if it opens without error.
    Of(TargetId),
}

impl Damage {
    fn target(&self) -> Option<TargetId> {
        match *self {
            Self::AtOpening { target, .. } => target,
            Self::Of(target) => Some(target),
        }
    }
}

/// What to do with a drive that turns out to be damaged.
enum Remedy {
    /// Leave it closed, and tell the manager.
    Report,
    /// Serve what can be verified of it, because its chains cannot spare it.
    Salvage,
    /// The manager has allowed that for the drive which had this damage.
    Reformat(Damage),
}

/// A drive that has been opened, with its label if it has one.
type Opened = Result<(LoadedDrive, Option<Label>), NotOpened>;

/// Why a drive cannot be used.
struct NotOpened {
    problem: String,
    damage: Option<Damage>,
}

impl From<Error> for NotOpened {
    fn from(error: Error) -> Self {
        Self { problem: error.to_string(), damage: None }
    }
}

impl Bay {
    fn new(directory: PathBuf, number: u16) -> Self {
        let content = Content::Opening { problem: NOT_YET_OPEN.into(), damage: None };
        Self { directory, number, content, backoff: Duration::ZERO }
    }

    fn target(&self) -> Option<&Arc<Target>> {
        if let Content::InUse { target, .. } = &self.content { Some(target) } else { None }
    }

    fn problem(&self) -> Option<&String> {
        match &self.content {
            Content::InUse { .. } => None,
            Content::Opening { problem, .. } | Content::Empty { problem, .. } => Some(problem),
        }
    }

    fn info(&self) -> BayInfo {
        let directory = self.directory.display().to_string();
        let damage = match &self.content {
            Content::InUse { .. } => None,
            Content::Opening { damage, .. } | Content::Empty { damage, .. } => damage.clone(),
        };
        let (damaged, newest, is_unreadable) = match damage {
            Some(Damage::AtOpening { target, newest, is_unreadable }) => (target, newest, is_unreadable),
            _ => (None, None, false),
        };
        let is_opening = self.problem().is_some_and(|problem| problem == NOT_YET_OPEN);
        let (number, problem) = (self.number, self.problem().cloned());
        BayInfo { number, directory, problem, damaged, newest, is_unreadable, is_opening }
    }

    fn leave_empty(&mut self, NotOpened { problem, damage }: NotOpened) {
        if self.problem() != Some(&problem) {
            tracing::error!(directory = %self.directory.display(), error = %problem, "serving without this drive");
        }
        let retry_at = Instant::now() + if damage.is_some() { REFORMAT_AFTER } else { RETRY_INTERVAL };
        self.content = Content::Empty { problem, damage, retry_at };
    }

    /// Takes out a target that has failed, and sets the time at which the drive is opened again.
    fn take_failed(&mut self) -> Option<Arc<Target>> {
        let Content::InUse { target, since } = &self.content else { return None };
        let (problem, target) = (target.failure()?, target.clone());
        let doubled = (2 * self.backoff).clamp(RETRY_INTERVAL, MAX_BACKOFF);
        self.backoff = if since.elapsed() > MAX_BACKOFF { RETRY_INTERVAL } else { doubled };
        let damage = target.is_damaged().then_some(Damage::Of(target.id));
        let retry_at = Instant::now() + if damage.is_some() { REFORMAT_AFTER } else { self.backoff };
        self.content = Content::Empty { problem, damage, retry_at };
        Some(target)
    }

    /// Returns false unless the bay was empty.
    fn begin_opening(&mut self) -> bool {
        let Content::Empty { problem, damage, .. } = &self.content else { return false };
        self.content = Content::Opening { problem: problem.clone(), damage: damage.clone() };
        true
    }
}

impl State {
    fn targets(&self) -> Vec<(u16, Arc<Target>)> {
        self.bays.iter().filter_map(|bay| Some((bay.number, bay.target()?.clone()))).collect()
    }

    fn position(&self, directory: &Path) -> Option<usize> {
        self.bays.iter().position(|bay| bay.directory == directory)
    }

    /// Gives a bay the number on its drive's label, unless a drive in use has that number.
    fn renumber(&mut self, position: usize, wanted: u16) {
        let own = self.bays[position].number;
        match self.bays.iter_mut().find(|bay| bay.number == wanted) {
            Some(other) if other.target().is_some() => return,
            Some(other) => other.number = own,
            None => {}
        }
        self.bays[position].number = wanted;
    }

    /// Closing a drive waits for the disk, so a thread of its own drops the last reference. The heartbeat and
    /// requests may still have others.
    fn close(&mut self, target: Arc<Target>, number: u16) {
        self.closed.push(TargetReport { notes: Vec::new(), ..target.report(number, false, true) });
        spawn_at_default_priority("close-drive", move || {
            while Arc::strong_count(&target) > 1 {
                std::thread::sleep(CLOSE_CHECK_INTERVAL);
            }
        });
    }
}

impl Bays {
    /// Fails only if no drive is of any use, which is more likely a mistake in the settings than a fault.
    pub fn start(config: &Config, cluster: ClusterId, peers: Arc<Peers>) -> anyhow::Result<Arc<Self>> {
        let bays = (0..).zip(&config.drives).map(|(number, directory)| Bay::new(directory.clone(), number));
        let state = State { bays: bays.collect(), ..State::default() };
        let twice = state.bays.iter().find(|bay| state.position(&bay.directory) != Some(bay.number.into()));
        if let Some(bay) = twice {
            anyhow::bail!("the drive {} is named twice", bay.directory.display());
        }
        let bays = Arc::new(Self {
            server: config.name.clone(),
            cluster,
            options: config.drive_options(),
            write_memory_bytes: (config.write_memory_mib as usize) << 20,
            peers,
            state: state.into(),
            granted_lineage: RwLock::default(),
        });
        bays.limit_buffer_pool();
        bays.open_all(&config.drives);
        let is_useless = |bay: &Bay| matches!(bay.content, Content::Empty { damage: None, .. });
        if bays.state.read().bays.iter().all(is_useless)
            && let Some(BayInfo { directory, problem, .. }) = bays.unusable().into_iter().next()
        {
            anyhow::bail!(
                "no drive can be opened; cannot use the drive {directory}: {}",
                problem.unwrap_or_default()
            );
        }
        Ok(bays)
    }

    fn open_all(self: &Arc<Self>, directories: &[PathBuf]) {
        let (sender, results) = mpsc::sync_channel(0);
        for directory in directories.iter().cloned() {
            let (bays, sender) = (self.clone(), sender.clone());
            spawn_at_default_priority("open-drive", move || {
                let opened = bays.open(&directory, Remedy::Report);
                if let Err(mpsc::SendError((directory, late))) = sender.send((directory, opened)) {
                    bays.finish_opening(&directory, late.and_then(|opened| bays.check_ours(opened)));
                }
            });
        }
        drop(sender);
        let deadline = Instant::now() + OPEN_TIMEOUT;
        let next = || results.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
        let mut opened = Vec::from_iter(std::iter::from_fn(next));
        drop(results);
        // This server's labels come first, so that no other drive takes one of their numbers.
        opened.sort_by_key(
            |(_, opened)| !matches!(opened, Ok((_, Some(label))) if label.server == self.server),
        );
        opened.into_iter().for_each(|(directory, opened)| self.finish_opening(&directory, opened));
    }

    fn open(&self, directory: &Path, remedy: Remedy) -> Opened {
        let salvage = matches!(remedy, Remedy::Salvage);
        let options = || Options { salvage, ..self.options.clone() };
        let identify = || Drive::identify(directory, self.cluster).ok().flatten();
        let reformat = || Drive::reformat(directory, self.cluster, options()).and_then(LoadedDrive::load);
        let loaded =
            match (Drive::open(directory, self.cluster, options()).and_then(LoadedDrive::load), remedy) {
                (Err(Error::Damaged(_)), Remedy::Reformat(damage)) if damage.target() == identify() => {
                    reformat()?
                }
                (Err(error @ Error::Damaged(_)), _) => {
                    let (target, newest) = (identify(), Drive::newest_versions(directory));
                    let damage = Damage::AtOpening { target, newest, is_unreadable: salvage };
                    return Err(NotOpened { problem: error.to_string(), damage: Some(damage) });
                }
                (Ok(loaded), Remedy::Reformat(Damage::Of(id))) if loaded.drive.id() == id => {
                    drop(loaded);
                    reformat()?
                }
                (opened, _) => opened?,
            };
        let label = loaded.drive.label();
        Ok((loaded, label))
    }

    pub fn note_grant(&self, grant: &Grant) {
        *self.granted_lineage.write() =
            Some(Lineage { lineage_id: grant.lineage_id, revision: grant.id.table });
    }

    pub fn granted_lineage(&self) -> Option<Lineage> {
        *self.granted_lineage.read()
    }

    /// Refuses a drive that is labelled for another server, or has served under another chain table: the manager would
    /// revoke this server's lease for reporting it.
    fn check_ours(&self, (drive, label): (LoadedDrive, Option<Label>)) -> Opened {
        let lineages = drive.drive.lineage().zip(self.granted_lineage());
        if lineages.is_some_and(|(recorded, granted)| recorded.lineage_id != granted.lineage_id) {
            let reason = "the drive holds data under another chain table; empty it before you use it here";
            return Err(Error::Refused(reason.into()).into());
        }
        match label {
            Some(Label { server, .. }) if server != self.server => Err(Error::Refused(format!(
                "the drive belongs to {server}; restart this server to take it over, or empty it"
            ))
            .into()),
            label => Ok((drive, label)),
        }
    }

    fn open_while_serving(&self, directory: &Path, remedy: Remedy) {
        self.finish_opening(
            directory,
            self.open(directory, remedy).and_then(|opened| self.check_ours(opened)),
        );
    }

    /// Ends an attempt to open a bay's drive: starts its target, or records why it cannot be used.
    fn finish_opening(&self, directory: &Path, opened: Opened) {
        let mut state = self.state.write();
        let Some(position) = state.position(directory) else { return drop((state, opened)) };
        let is_duplicate =
            |drive: &Drive| state.bays.iter().filter_map(Bay::target).any(|it| it.id == drive.id());
        let (loaded, label) = match opened {
            Err(error) => return state.bays[position].leave_empty(error),
            Ok((loaded, _)) if is_duplicate(&loaded.drive) => {
                let reason = "the drive is a copy of another drive of this server; empty one of them";
                state.bays[position].leave_empty(Error::Refused(reason.into()).into());
                return drop((state, loaded));
            }
            Ok(opened) => opened,
        };
        if let Some(label) = label.as_ref().filter(|label| label.server == self.server) {
            state.renumber(position, label.number);
        }
        let (id, number) = (loaded.drive.id(), state.bays[position].number);
        tracing::info!(directory = %directory.display(), target = %id, number, "opened a drive");
        state.closed.retain(|report| report.id != id && report.drive_number != number);
        state.open_sequence += 1;
        let target = Target::start(loaded, state.open_sequence, self.peers.clone(), self.write_memory_bytes);
        state.bays[position].content = Content::InUse { target: target.clone(), since: Instant::now() };
        drop(state);
        let wanted = Label { server: self.server.clone(), number };
        if label.as_ref() != Some(&wanted) {
            spawn_at_default_priority("label-drive", move || {
                if let Err(error) = target.drive.record_label(&wanted) {
                    tracing::warn!(target = %target.id, %error, "cannot label the drive, so its place in the list still gives its number");
                }
            });
        }
    }

    /// The open targets, each with its drive number.
    pub fn targets(&self) -> Vec<(u16, Arc<Target>)> {
        self.state.read().targets()
    }

    pub fn target(&self, id: TargetId) -> Option<Arc<Target>> {
        self.state.read().bays.iter().filter_map(Bay::target).find(|target| target.id == id).cloned()
    }

    /// The targets that are open, and the last reports of those that have stopped, as of one moment.
    pub fn reports(&self) -> (Vec<(u16, Arc<Target>)>, Vec<TargetReport>) {
        let state = self.state.read();
        (state.targets(), state.closed.clone())
    }

    /// The bays that have no drive in use.
    pub fn unusable(&self) -> Vec<BayInfo> {
        self.state.read().bays.iter().filter(|bay| bay.target().is_none()).map(Bay::info).collect()
    }

    /// Closes the targets that have failed, and starts to reopen the drives whose retry is due. A damaged drive is
    /// reformatted, which destroys its data, only if `may_reformat` says so. Otherwise it is salvaged.
    pub fn reopen_failed(self: &Arc<Self>, may_reformat: impl Fn(TargetId) -> bool) {
        let mut state = self.state.write();
        let failed =
            Vec::from_iter(state.bays.iter_mut().filter_map(|bay| Some((bay.take_failed()?, bay.number))));
        failed.into_iter().for_each(|(target, number)| state.close(target, number));
        let due = Vec::from_iter(state.bays.iter().filter_map(|bay| match &bay.content {
            Content::Empty { damage, retry_at, .. } if *retry_at <= Instant::now() => {
                Some((bay.directory.clone(), damage.clone()))
            }
            _ => None,
        }));
        drop(state);
        for (directory, damage) in due {
            let remedy = match damage {
                Some(damage) if may_reformat(damage.target().unwrap_or_default()) => Remedy::Reformat(damage),
                Some(Damage::AtOpening { .. }) => Remedy::Salvage,
                // Its report as a damaged drive comes first, and may let a chain resume without it.
                Some(Damage::Of(_)) | None => Remedy::Report,
            };
            if self.begin_opening(&directory) {
                let bays = self.clone();
                spawn_at_default_priority("open-drive", move || bays.open_while_serving(&directory, remedy));
            }
        }
    }

    fn begin_opening(&self, directory: &Path) -> bool {
        let mut state = self.state.write();
        state.position(directory).is_some_and(|position| state.bays[position].begin_opening())
    }

    /// Opens the drive in `directory` now. A directory that is new to the server is kept only if that succeeds.
    pub fn add(&self, directory: &Path) -> Result<BayInfo, String> {
        let is_new = self.make_bay(directory)?;
        if is_new || self.begin_opening(directory) {
            self.open_while_serving(directory, Remedy::Report);
        }
        let mut state = self.state.write();
        let position = state.position(directory).ok_or("the drive was removed meanwhile")?;
        let info = state.bays[position].info();
        if is_new && info.problem.is_some() {
            state.bays.remove(position);
        }
        drop(state);
        self.limit_buffer_pool();
        info.problem.clone().map_or(Ok(info), Err)
    }

    /// Returns false if the directory already has a bay.
    fn make_bay(&self, directory: &Path) -> Result<bool, String> {
        let mut state = self.state.write();
        if state.position(directory).is_some() {
            return Ok(false);
        }
        let free = (0..MAX_BAYS as u16).find(|&number| state.bays.iter().all(|bay| bay.number != number));
        let number = free.ok_or_else(|| format!("a server has at most {MAX_BAYS} drives"))?;
        state.bays.push(Bay::new(directory.into(), number));
        Ok(true)
    }

    /// Closes a drive that has failed or is in no chain, and forgets its bay. Returns `None` if no bay has that number.
    pub fn remove(&self, number: u16) -> Result<Option<BayInfo>, String> {
        let mut state = self.state.write();
        let Some(position) = state.bays.iter().position(|bay| bay.number == number) else { return Ok(None) };
        let is_needed = |target: &Arc<Target>| {
            !target.has_failed()
                && target.replicas().iter().any(|handle| involves(&handle.chain(), target.id))
        };
        if state.bays[position].target().is_some_and(is_needed) {
            return Err("the drive is still in a chain; drain it first".into());
        }
        let bay = state.bays.remove(position);
        let (info, mut closing) = (bay.info(), Weak::new());
        if let Content::InUse { target, .. } = bay.content {
            target.fail("an operator has removed it".into());
            closing = Arc::downgrade(&target);
            state.close(target, number);
        }
        drop(state);
        let deadline = Instant::now() + CLOSE_TIMEOUT;
        while Instant::now() < deadline && (closing.strong_count() > 0 || Drive::is_locked(&bay.directory)) {
            std::thread::sleep(CLOSE_CHECK_INTERVAL);
        }
        Ok(Some(info))
    }

    /// The cache that all the drives share.
    pub fn cache(&self) -> &catena_chunks::Cache {
        &self.options.cache
    }

    fn limit_buffer_pool(&self) {
        Buffer::limit_pool(
            self.state.read().bays.len() * (self.write_memory_bytes + catena_chunks::READ_BUFFER_BYTES),
        );
    }
}
