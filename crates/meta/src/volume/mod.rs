//! The leader of one volume, as a pure state machine: requests, job results and time go in; replies, jobs
//! and groups of changes come out. No socket, store or clock is touched here.
//!
//! A call is *attempted*. An attempt that conflicts with a client's lease sends the recalls, makes none of
//! its own changes, and parks on that inode. It is later attempted again from the start. A waiting call
//! therefore holds nothing, and calls cannot deadlock. The exception is a snapshot's barrier (`snapshots`).
//!
//! Invariants:
//! - No reply or job is released before the changes that it depends on are durable (`journal`). The exception
//!   is an append's position in the order, which its writer remembers and can tell a new leader (`appends`).
//! - State that a lease covers is not changed, unless an earlier change has expired the lease's session
//!   (`leases`).
//! - A call's outcome is stored in the same group as its effect, so it takes effect once (`calls`).
//! - A file with no write epoch has no bytes past its size, and no write in flight (`writing`).
//!
//! The caller must prove that it still leads *after* taking a reply, and before sending it.
//!
//! Each module has the calls on one subject, as methods of [`Volume`], and the type that holds that subject's
//! state:
//!
//! | Subject | Modules | State |
//! |---|---|---|
//! | The life of a call | `calls`, `waiters`, `queues`, `journal` | `Waiters`, `Journal` |
//! | Clients | `sessions`, `forfeits`, `lapses`, `takeovers`, `silent_hosts`, `capacity`, `access` | `Sessions`, `Forfeits` |
//! | Leases | `grants`, `leases`, `holders`, `contention`, `followers`, `follower_set` | `Leases`, `Contention`, `Followers` |
//! | Mapped and executed files | `stores`, `executions` | `Execution` |
//! | Names and attributes | `namespace`, `attributes`, `listings`, `searches` | the tree, `Listings`, `Searches` |
//! | Advisory locks | `locks`, `lock_turns` | `LockTurns` |
//! | Writing files | `writing`, `range_leases`, `range_index`, `proposals`, `syncs`, `gaps`, `jobs` | `RangeIndex`, `RangeRecalls`, `Jobs` |
//! | Shared appends | `appends`, `direct_appends` | `Backlogs` |
//! | Snapshots | `snapshots` | `Barriers`, `Deletion`, `ViewPages`, `Scheduler`, `Outage` |
//! | Space | `quota`, `garbage` | `QuotaLedger`, `Cleanup` |
//! | Chunks that are lost, or may hold old bytes | `write_history`, `doubts`, `lost_files` | `DoubtState`, `Abandoned` |

mod access;
mod appends;
mod attributes;
mod byte_ranges;
mod calls;
mod capacity;
mod contention;
mod direct_appends;
mod doubts;
mod executions;
mod flaws;
mod follower_set;
mod followers;
mod forfeits;
mod gaps;
mod garbage;
mod grants;
mod holders;
mod inspections;
mod jobs;
mod journal;
mod lapses;
mod leases;
mod listings;
mod lock_turns;
mod locked_mappings;
mod locks;
mod long_writes;
mod losses_below;
mod lost_files;
mod mappers;
mod namespace;
mod open_at_backup;
mod preallocations;
mod proposals;
mod queues;
mod quota;
mod range_index;
mod range_leases;
mod refused_writes;
mod rewrites;
mod room;
mod searches;
mod sessions;
mod silent_hosts;
mod slice_times;
mod snapshots;
mod stores;
mod syncs;
mod takeovers;
#[cfg(test)]
#[allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it is never simulated")]
mod tests;
mod waiters;
mod write_history;
mod writing;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use catena_store::Batch;
use catena_types::{Epoch, FormatLevel, InodeId, Layout, Moment};
use catena_wire::meta::{Error, Reply, Request, Response, Serial, Timestamp, VolumeId};
pub use garbage::GarbageCursor;
pub use jobs::{Job, JobError, Purpose, Work};
pub use listings::{KEPT_PAGE_LENGTHS, MAX_KEPT_PAGES};
pub use room::Supply;
pub use sessions::LEASE_EXPIRES_AFTER;
pub use snapshots::ChainReport;
pub use writing::indexes;

use self::appends::Backlogs;
use self::contention::Contention;
use self::garbage::Cleanup;
use self::holders::Leases;
use self::jobs::Jobs;
use self::journal::{Gate, Journal};
use self::quota::QuotaLedger;
use self::range_leases::RangeRecalls;
use self::sessions::Sessions;
use self::snapshots::{Barriers, Deletion, Scheduler};
use self::waiters::Waiters;
use crate::log::Writer;
use crate::tree::{Change, GapEnds, Record, SyncStates, Tree};

/// How often [`Volume::tick`] should be called.
pub const TICK: Duration = Duration::from_millis(25);

/// A term's serials and epochs start at its number shifted left by this, so no two leaders use the same
/// values.
const TERM_SHIFT: u32 = Epoch::TERM_SHIFT;
/// Lower numbers are reserved for the root inode and for the cookies of `.` and `..`.
const FIRST_NUMBER: u64 = catena_wire::meta::FIRST_COOKIE;

/// Which volume a server serves, and the limits on its size.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The volume's number, which is also part of each of its inode numbers.
    pub volume: VolumeId,
    /// Creates are refused once the volume has this many inodes.
    pub max_inodes: u64,
    /// The size at which the store would stop taking writes.
    pub store_bytes: u64,
    /// The size of one step in taking or deleting a snapshot, or in renaming a directory, in directory entries. Other calls run between steps.
    pub snapshot_step_entries: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            volume: VolumeId(0),
            max_inodes: 15_000_000,
            store_bytes: catena_store::ETCD_QUOTA_BYTES,
            snapshot_step_entries: 100_000,
        }
    }
}

/// The current time. A volume reads no clock, so each input comes with this.
#[derive(Clone, Copy, Debug, Default)]
pub struct Time {
    /// Monotonic time, for leases and timeouts.
    pub moment: Moment,
    /// Calendar time, for files' timestamps.
    pub wall: Timestamp,
}

/// Gauges of a volume's current activity, for its metrics.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub waiting_calls: u64,
    pub write_leases: u64,
    pub expired_sessions: u64,
    pub snapshots: u64,
    pub failing_schedules: u64,
    pub preserved_versions: u64,
}

/// Pairs a reply with the request that asked for it. Each ticket gets one reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// Something that the volume's caller must do. The changes that it depends on are durable already.
#[derive(Debug)]
pub enum Output {
    /// The answer to a request or a barrier.
    Reply(Ticket, Response),
    /// Chunk writes for the caller to make. It reports the result to [`Volume::finished`].
    Job(Job),
}

/// Why an attempt did not end with a reply.
#[derive(Debug)]
enum AttemptError {
    Fail(Error),
    /// The call is attempted again whenever the inode is woken, and at each tick.
    Wait(InodeId),
    /// The same, but behind the calls that wait on the inode for the same reason. This is for whatever a crowd can wait for.
    Queue(InodeId, queues::Reason),
}

impl From<Error> for AttemptError {
    fn from(error: Error) -> Self {
        Self::Fail(error)
    }
}

/// The result of one attempt at a call, or at a step of it.
type Attempt<T = ()> = Result<T, AttemptError>;

/// Called after each attempt at a waiting call. Thousands of calls can be woken at once, and a leader that is working through
/// them must not be taken for stuck.
pub struct OnProgress(pub Box<dyn Fn() + Send>);

impl std::fmt::Debug for OnProgress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("OnProgress")
    }
}

/// One volume's state and all decisions about it, for the length of one leader's term.
///
/// `tree` is the durable state. The other parts live only in memory, and a new leader rebuilds them or starts
/// them empty.
#[derive(Debug)]
pub struct Volume {
    settings: Settings,
    tree: Tree,
    log: Writer,
    journal: Journal,
    /// The last group that was durable at the last tick.
    durable_at_tick: Gate,
    now: Time,
    /// When this term began.
    began: Moment,
    /// When the last tick happened.
    ticked: Moment,
    /// The last serial or epoch that was given out.
    serial: u64,
    /// Inodes below this may be under an earlier leader's leases.
    first_own_inode: InodeId,

    sessions: Sessions,
    forfeits: forfeits::Forfeits,
    lapses: lapses::Lapses,
    waiters: Waiters,
    leases: Leases,
    contention: Contention,
    listings: listings::Listings,
    lock_turns: lock_turns::LockTurns,
    followers: BTreeMap<InodeId, followers::Followers>,
    growths: BTreeMap<InodeId, followers::Growth>,
    /// The files whose followers are to be told of this size once it is durable.
    unsaved_sizes: BTreeMap<InodeId, u64>,
    executions: BTreeMap<InodeId, executions::Execution>,
    /// Files that are shared, with the time of their last append.
    shared: BTreeMap<InodeId, Moment>,
    /// For those that are in use beside an expired writer: when that writer loses its lease.
    unshare_at: BTreeMap<InodeId, Moment>,
    /// The shared write epochs that this leader has begun, and in which no writer has been allowed anything but appends.
    appending_epochs: BTreeMap<InodeId, Epoch>,
    range_index: range_index::RangeIndex,
    range_recalls: RangeRecalls,
    slice_times: BTreeMap<InodeId, slice_times::SliceTimes>,
    backlogs: Backlogs,
    jobs: Jobs,
    /// Empty once the format level lets the tree hold them.
    unstored_gap_ends: GapEnds,
    /// The same.
    unstored_sync_states: SyncStates,
    /// The same.
    unstored_omissions: snapshots::OmissionsById,
    reported_losses: losses_below::ReportedLosses,
    syncs_below: losses_below::SyncsBelow,
    searches: searches::Searches,
    unstored_flaws: BTreeMap<InodeId, crate::tree::Flaw>,
    watches: refused_writes::Watches,
    overtaken_mappers: mappers::Overtaken,
    quota_ledger: QuotaLedger,
    room: room::RoomLedger,
    cleanup: Cleanup,
    barriers: Barriers,
    view_pages: snapshots::ViewPages,
    deletion: Option<Deletion>,
    scheduler: Scheduler,
    outage: snapshots::Outage,
    doubt_state: doubts::DoubtState,
    abandoned: lost_files::Abandoned,
    /// The large layout that was granted last, as it was sent, unless any layout has changed since.
    last_layout_sent: RefCell<Option<(InodeId, Layout)>>,
    pub on_progress: OnProgress,
}

impl Volume {
    /// Starts a term on the tree that the log has produced. The time taken does not depend on the number of
    /// files.
    pub fn new(settings: Settings, term: u64, tree: Tree, log: Writer, now: Time) -> Self {
        let mut volume = Self {
            settings,
            first_own_inode: settings.volume.inode(tree.next_number),
            cleanup: Cleanup::new(&tree, now.moment),
            tree,
            log,
            journal: Journal::default(),
            durable_at_tick: Gate::default(),
            now,
            began: now.moment,
            ticked: now.moment,
            serial: term << TERM_SHIFT,
            sessions: Sessions::new(now.moment),
            forfeits: Default::default(),
            lapses: Default::default(),
            waiters: Waiters::default(),
            leases: Leases::default(),
            contention: Contention::default(),
            listings: Default::default(),
            lock_turns: Default::default(),
            followers: BTreeMap::new(),
            growths: BTreeMap::new(),
            unsaved_sizes: BTreeMap::new(),
            executions: BTreeMap::new(),
            shared: BTreeMap::new(),
            unshare_at: BTreeMap::new(),
            appending_epochs: BTreeMap::new(),
            range_index: Default::default(),
            range_recalls: RangeRecalls::default(),
            slice_times: BTreeMap::new(),
            backlogs: Backlogs::default(),
            jobs: Jobs::default(),
            unstored_gap_ends: GapEnds::new(),
            unstored_sync_states: SyncStates::new(),
            unstored_omissions: BTreeMap::new(),
            reported_losses: BTreeMap::new(),
            syncs_below: BTreeMap::new(),
            searches: BTreeMap::new(),
            unstored_flaws: BTreeMap::new(),
            watches: BTreeMap::new(),
            overtaken_mappers: BTreeMap::new(),
            quota_ledger: QuotaLedger::default(),
            room: Default::default(),
            barriers: Barriers::default(),
            view_pages: Default::default(),
            deletion: None,
            scheduler: Scheduler::default(),
            outage: Default::default(),
            doubt_state: Default::default(),
            abandoned: Default::default(),
            last_layout_sent: RefCell::default(),
            on_progress: OnProgress(Box::new(|| ())),
        };
        if volume.tree.inodes.is_empty() {
            volume.change(Change::NextNumber(volume.tree.next_number.max(FIRST_NUMBER)));
            volume.create_root();
        }
        volume.begin_recording_writes();
        volume.drop_senseless_rows();
        volume.inherit_range_leases();
        volume.inherit_preallocations();
        volume.inherit_room();
        volume.inherit_sessions();
        volume.inherit_write_epochs();
        volume.inherit_expired_sessions();
        volume.inherit_backlogs();
        volume
    }

    fn drop_senseless_rows(&mut self) {
        loop {
            let changes = self.tree.removal_of_senseless_rows();
            if changes.is_empty() {
                return;
            }
            tracing::error!(?changes, "the volume's log has rows that refer to nothing; dropping them");
            changes.into_iter().for_each(|change| self.change(change));
        }
    }

    /// Handles a request with full rights. The reply appears in [`Self::take_outputs`], now or later.
    pub fn request(&mut self, ticket: Ticket, request: Request, now: Time) {
        self.now = now;
        match request {
            Request::Join(join) => {
                let response = self.join(join).map(Reply::Joined);
                self.reply_when_durable(ticket, response);
            }
            Request::Poll(poll) => self.poll(ticket, poll),
            Request::Call(call) => self.call(ticket, call),
            Request::Grafts => self.reply_when_durable(ticket, Ok(self.tree.list_grafts())),
            Request::Usage => self.reply(ticket, Ok(Reply::Usage(self.usage()))),
            Request::FilesOnChains { chains, after } => {
                self.reply_when_durable(ticket, Ok(self.tree.files_on_chains(chains, after)))
            }
            Request::Paths { inodes, after } => self.reply(ticket, Ok(self.tree.paths(inodes, after))),
            Request::Layout(inode) => self.reply_when_durable(ticket, self.tree.published_layout(inode)),
            Request::FinishRestore => {
                self.change(Change::SparedBelow(0));
                self.reply_when_durable(ticket, Ok(Reply::Done));
            }
            Request::KeepForBackup { is_complete, is_for_last_page } => {
                if !is_for_last_page {
                    self.keep_for_backup(is_complete);
                }
                if is_for_last_page || is_complete {
                    self.record_open_files(is_complete);
                }
                self.reply_when_durable(ticket, Ok(Reply::Done));
            }
            Request::Judge(query) => self.reply_when_durable(ticket, self.judge(query).map(Reply::Verdict)),
            Request::Accept { inodes, noticed, closes_doubts } => {
                self.accept(inodes, noticed, closes_doubts);
                self.reply_when_durable(ticket, Ok(Reply::Done));
            }
            Request::RecordLosses(rows) => {
                self.record_losses(rows);
                self.reply_when_durable(ticket, Ok(Reply::Done));
            }
            Request::SilentSessions => self.reply(ticket, Ok(self.list_silent_sessions())),
            Request::EndSilentSession(client) => {
                let response = self.end_silent_session(client);
                self.reply_when_durable(ticket, response);
            }
            Request::ProcessEnded(client) => {
                self.record_process_ended(client);
                self.reply(ticket, Ok(Reply::Done));
            }
            // `Leadership` answers these before they reach the volume.
            Request::Backup { .. }
            | Request::CheckIn(_)
            | Request::AwaitedWitnesses { .. }
            | Request::JoinAsWitness { .. }
            | Request::CallAsWitness(_)
            | Request::Relay { .. }
            | Request::RelayRead { .. } => self.reply(ticket, Err(Error::Invalid)),
            Request::SetQuota(limits) => {
                limits.into_iter().for_each(|limit| self.set_limit(limit));
                self.reply_when_durable(ticket, Ok(Reply::Usage(self.usage())));
            }
        }
        self.run();
    }

    /// Records the cluster's format level in the log, ahead of every change that needs it. A level that this release
    /// does not know is ignored, since the server is about to stop.
    pub fn raise_format_level(&mut self, level: FormatLevel) {
        if level > self.tree.format_level && level.check_known().is_ok() {
            self.change(Change::FormatLevel(level));
            self.store_gaps();
            self.store_sync_states();
            self.store_addresses();
            self.store_omissions();
            self.view_pages = Default::default();
            self.begin_recording_writes();
            // A lower level records no backups, so one may name the chunks of any file.
            if self.tree.backups.below == 0 && self.tree.inodes.len() > 1 {
                self.keep_for_backup(false);
            }
        }
    }

    /// Does the periodic work: expires sessions, removes unlinked inodes and retries waiting calls.
    pub fn tick(&mut self, now: Time) {
        self.now = now;
        self.durable_at_tick = self.journal.passed();
        self.tick_sessions();
        self.apply_session_limits();
        self.contention.forget_old(now.moment);
        self.lock_turns.forget_old(now.moment);
        self.tick_backlogs();
        self.tick_followers();
        self.tick_searches();
        self.unshare_uncontended();
        self.range_recalls.forget_old(now.moment);
        self.forget_old_slice_times();
        self.remind_of_orphans();
        self.remove_unused_inodes();
        self.tick_deletion();
        self.tick_schedules();
        self.tick_quota();
        self.tick_room();
        self.tick_trims();
        self.tick_lost_chunks();
        self.tick_doubts();
        self.tick_abandoned_chains();
        self.store_date_of_losses();
        // Whatever waits for time to pass is simply attempted again. Of a queue, that is only the front.
        self.waiters.wake_all();
        self.waiters.wake_blocked();
        self.ticked = now.moment;
        self.run();
    }

    /// Answers the ticket once every change so far is durable.
    pub fn barrier(&mut self, ticket: Ticket) {
        self.reply_when_durable(ticket, Ok(Reply::Done));
    }

    /// Whether there are changes to commit, or the log needs a commit to go on with its compaction.
    pub fn wants_commit(&self) -> bool {
        self.journal.open_bytes() > 0 || self.log.needs_compaction()
    }

    /// Closes the open group. Commit the batches in order, then call [`Self::committed`].
    pub fn seal(&mut self) -> Vec<Batch> {
        let mut group = self.journal.seal();
        group.push(&Change::NextNumber(self.tree.next_number));
        self.log.write(group, &self.tree)
    }

    /// Records that the sealed group is durable, and releases the outputs that waited for it.
    pub fn committed(&mut self) {
        self.journal.commit();
        self.tell_saved_sizes();
    }

    /// The log's revision, counting the last group that was sealed.
    pub fn revision(&self) -> u64 {
        self.log.revision()
    }

    /// Whether drives must record the last group that was sealed, before it counts as committed.
    pub fn needs_witnesses(&self) -> bool {
        self.log.needs_witnesses()
    }

    /// Whether a session from an earlier term has yet to join this leader, or to expire.
    pub fn awaits_claims(&self) -> bool {
        self.sessions.is_any_unreclaimed()
    }

    /// No epoch that this or an earlier leader has given out is higher.
    pub fn latest_epoch(&self) -> Epoch {
        Epoch(self.serial)
    }

    /// Counts the waiting calls, write leases and expired sessions, for the metrics.
    pub fn load(&self) -> Load {
        let snapshots = &self.tree.snapshots;
        Load {
            failing_schedules: self.scheduler.failing_count(),
            snapshots: snapshots.table.len() as u64,
            preserved_versions: (snapshots.versions.len() + snapshots.entries.len()) as u64,
            waiting_calls: self.waiters.count(),
            write_leases: self.tree.writers.len() as u64,
            expired_sessions: self.expired_sessions().count() as u64,
        }
    }

    /// Removes the replies and jobs that are ready.
    pub fn take_outputs(&mut self) -> Vec<Output> {
        self.journal.take_ready()
    }

    /// Attempts the calls that were woken, then starts the jobs that they call for.
    fn run(&mut self) {
        while self.waiters.is_any_woken() || self.jobs.has_gathered() || self.backlogs.has_scheduled() {
            while let Some(inode) = self.waiters.next_woken() {
                self.attempt_trim(inode);
                self.prepare_for_backlog(inode);
                let mut pass = self.waiters.begin_pass(inode, self.now.moment);
                while let Some(waiter) = self.waiters.unpark_next(&mut pass) {
                    self.attempt(waiter, None);
                    (self.on_progress.0)();
                }
                self.forget_if_unfollowed(inode);
                if self.backlogs.is_pending(inode) {
                    self.backlogs.schedule(inode);
                }
            }
            self.start_gathered();
            while let Some(inode) = self.backlogs.next_scheduled() {
                self.write_backlog(inode);
            }
        }
        self.jobs.forget_failure();
        (self.leases.report, self.leases.confirmed_locks) = (None, None);
    }

    fn change(&mut self, change: Change) {
        if !self.tree.snapshots.table.is_empty() {
            self.preserve_before(&change);
        }
        let creators = self.record_history_before(&change);
        if matches!(change, Change::Layout { .. }) {
            self.last_layout_sent.take();
        }
        if let Change::WriteEpoch { inode, write_epoch: None } = change {
            self.appending_epochs.remove(&inode);
        }
        let resized = match change {
            Change::Inode { inode, .. } | Change::Layout { inode, .. } => Some(inode),
            _ => None,
        };
        self.listings.forget_changed(&change);
        self.journal.record(&change, &self.tree);
        self.tree.apply(change);
        resized.into_iter().for_each(|inode| self.count_preallocation(inode));
        resized.into_iter().for_each(|inode| self.record_growth(inode));
        creators.into_iter().for_each(|inode| self.drop_history_if_unused(inode));
    }

    /// Edits a copy of an inode's record, which must exist, and applies the result as a change.
    fn update(&mut self, inode: InodeId, edit: impl FnOnce(&mut Record)) {
        let mut record = self.tree.inodes[&inode].record.clone();
        edit(&mut record);
        self.change(Change::Inode { inode, record: Some(record) });
    }

    fn reply(&mut self, ticket: Ticket, response: Response) {
        self.journal.send(Gate::default(), Output::Reply(ticket, response));
    }

    fn reply_when_durable(&mut self, ticket: Ticket, response: Response) {
        self.journal.send(self.journal.gate(), Output::Reply(ticket, response));
    }

    /// Allocates a number for an inode, a cookie or a garbage record. The counter is logged when the group is
    /// sealed.
    fn next_number(&mut self) -> u64 {
        self.tree.next_number += 1;
        self.tree.next_number - 1
    }

    fn next_serial(&mut self) -> Serial {
        self.serial += 1;
        Serial(self.serial)
    }

    fn next_epoch(&mut self) -> Epoch {
        Epoch(self.next_serial().0)
    }
}
