//! Puts a backup of a volume into a store. The chains have moved on since it was taken, and no file's chunk is touched.
//!
//! Invariants:
//! - The volume goes on in a new [`Era`], so no inode, generation or epoch is used twice, and from then on
//!   the manager refuses any store of an earlier one.
//! - Every session is gone, and its lease has run out, before the store can be served from.
//! - Bytes that have been lost or overwritten since the backup read as an error (`damage`). Bytes that were added are
//!   trimmed before a file grows.
//! - The storage servers refuse every writer of an earlier era before the chunks are compared with the backup.
//! - Every chunk of an earlier era is frozen for good, since a snapshot in another backup may have it.
//! - The backup may be restored again, so the chunks that writes replace are kept as for a new backup.
//! - No chunk of an earlier era is deleted until the operator has finished the restore.

pub(crate) mod damage;
mod survey;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use catena_chunk_client::ChunkClient;
use catena_store::{Batch, Leader, Store};
use catena_types::heartbeat::Lineage;
use catena_types::{Epoch, Era, Feature, FormatLevel, InodeId};
use catena_wire::manager::{ANNOUNCE_INTERVAL, Admin, Request, Response};
use catena_wire::meta::{BackupPage, Kind, Name, Serial, Unsynced, VolumeId};
use tokio::time::{Instant, sleep, sleep_until};

use self::damage::BackupTime;
use crate::lineage::{LineageGuard, UNKNOWN_ANSWER, read_lineage_id, write_lineage_id};
use crate::log::{Group, Page, Reader, Writer, read_page};
use crate::tree::{Change, Flaw, LastWrite, SyncState, Tree, WritePattern};
use crate::volume::{LEASE_EXPIRES_AFTER, indexes};

/// How long to wait for the old meta servers to go. The manager lists one for ten seconds after it has
/// stopped.
const META_EXIT_TIMEOUT: Duration = Duration::from_secs(15);
/// How long one manager must have led without hearing of a meta server. A restore waits as long for the leases.
const META_SILENCE: Duration = LEASE_EXPIRES_AFTER;

/// A storage server's lease, with a margin for clocks.
pub(crate) const STORAGE_LEASE_ENDS_AFTER: Duration = Duration::from_millis(2500);

/// A volume's state, rebuilt in memory from the pages of a backup.
#[derive(Default)]
pub struct Image {
    reader: Reader,
    /// The lineage ID and the latest epoch, from the first page.
    origin: Option<(u64, Epoch)>,
    is_empty: bool,
    is_copy_of_store: bool,
}

/// The result of restoring one volume.
pub struct Restored {
    /// The number of inodes of every kind.
    pub files: u64,
    /// The paths of the files that have lost bytes since the backup, have been overwritten, or were unfinished.
    pub damaged: Vec<Name>,
}

/// Passes the pages of a backup of `volume` to `take`, reading them from a store that no meta server uses.
/// The first page has no segment, which tells a restore that no leader took part.
pub async fn read_store(
    store: &Store,
    volume: VolumeId,
    mut take: impl FnMut(BackupPage) -> Result<()>,
) -> Result<()> {
    let (role, mut reader) = (crate::role(store, volume), Reader::default());
    let lineage_id = read_lineage_id(&role).await?.context("the store does not hold that volume")?;
    reader.catch_up(&role).await?;
    // Later epochs may have been used too. A lower one only makes a restore put more chunks in doubt.
    let latest = reader.latest_epoch().0;
    let tree = reader.into_tree();
    let runs = tree.inodes.iter().flat_map(|(_, file)| file.layout.runs());
    let (epoch, mut next) = (Epoch(runs.map(|run| run.generation).fold(latest, u64::max)), Some(0));
    take(BackupPage { lineage_id, epoch, segments: Vec::new(), next })?;
    while let Some(from) = next {
        let Page { segments, next: after } = read_page(&role, from).await;
        next = after;
        take(BackupPage {
            lineage_id,
            epoch,
            segments: segments.into_iter().map(Into::into).collect(),
            next,
        })?;
    }
    Ok(())
}

impl Image {
    /// A volume with no files, for one that is lost and is in no backup.
    pub fn empty() -> Self {
        Self { is_empty: true, ..Self::default() }
    }

    /// Replays the next page. Pages must be added in order.
    pub fn add(&mut self, page: &BackupPage) -> Result<()> {
        self.is_copy_of_store |= self.origin.is_none() && page.segments.is_empty();
        self.origin.get_or_insert((page.lineage_id, page.epoch));
        page.segments.iter().try_for_each(|segment| self.reader.read(segment))
    }

    pub(crate) fn into_tree(self) -> Tree {
        self.reader.into_tree()
    }

    /// Writes the volume into `store`. `chunks` must have an admin's credentials. If the store has the volume
    /// already, this fails unless `replace` is set, which **erases the stored volume**.
    pub async fn restore(
        self,
        volume: VolumeId,
        store: &Store,
        chunks: &ChunkClient,
        replace: bool,
    ) -> Result<Restored> {
        let role = crate::role(store, volume);
        let lineage_guard =
            LineageGuard { volume, role: &role, manager: chunks.manager(), was_answered: &false.into() };
        let (lineage_id, epoch) = if self.is_empty {
            let known = lineage_guard.known().await?.context("the cluster has never had that volume")?;
            (known.lineage_id, Epoch::default())
        } else {
            self.origin.with_context(|| {
                format!(
                    "the backup has no volume {}. If no backup has, give up its files with --empty",
                    volume.0
                )
            })?
        };
        ensure!(
            replace || lineage_guard.lineage_id().await?.is_none(),
            "the store holds volume {}. To erase that, and all that is newer than the backup, add --replace",
            volume.0
        );
        self.reader.check_whole()?;
        let leases_end = Instant::now() + LEASE_EXPIRES_AFTER;
        let era = new_era(&lineage_guard, Lineage { lineage_id, revision: self.reader.revision() }).await?;
        await_meta_exit(&lineage_guard).await?;
        // Until then a mount may still be writing. The drives have recorded the era by then, too.
        sleep_until(leases_end).await;

        // Whatever can refuse the restore comes before the fence, after which the volume's old store is of no use.
        survey::check_chains(volume, chunks)?;
        let leader = role.take(era.first_term()).await.context("stop the volume's meta servers first")?;
        fence(&lineage_guard, era, lineage_id).await?;

        let mut tree = self.reader.into_tree();
        if self.is_copy_of_store {
            // Any list is that of another backup, which was running or had failed.
            tree.open_at_backup.clear();
        }
        let backup = BackupTime::of(&tree, epoch);
        tree.format_level = tree.format_level.max(format_level(&lineage_guard).await?);
        begin_anew(&mut tree, era);
        let damaged = survey::record_damage(&mut tree, (&backup, era), &lineage_guard, chunks).await?;
        freeze(&mut tree, era);
        write(&lineage_guard, &leader, &tree, era, lineage_id).await?;
        Ok(Restored { files: tree.inodes.len() as u64, damaged })
    }
}

/// Returns an era that the volume has never been in, and has the manager begin it if necessary.
async fn new_era(lineage_guard: &LineageGuard<'_>, backup: Lineage) -> Result<Era> {
    let known = lineage_guard.known().await?.unwrap_or(backup);
    ensure!(
        known.lineage_id == backup.lineage_id,
        "the backup is of another cluster's volume {}",
        lineage_guard.volume.0
    );
    let min_era = Era::of_revision(known.revision.max(backup.revision)).next().map_err(|why| anyhow!(why))?;
    match lineage_guard.ask(&Request::Admin(Admin::AdvanceEra(min_era))).await? {
        Response::Refused(reason) => bail!("the manager refuses: {reason}"),
        _ => lineage_guard.era().await,
    }
}

async fn format_level(lineage_guard: &LineageGuard<'_>) -> Result<FormatLevel> {
    let Response::Status(status) = lineage_guard.ask(&Request::Status).await? else { bail!(UNKNOWN_ANSWER) };
    Ok(status.releases.format_level.check_known()?)
}

/// A manager begins its term with no list of meta servers, so its list counts only once the term has lasted.
async fn await_meta_exit(lineage_guard: &LineageGuard<'_>) -> Result<()> {
    let deadline = Instant::now() + META_EXIT_TIMEOUT;
    let (mut term, mut term_seen_at) = (None, Instant::now());
    loop {
        let asked_at = Instant::now();
        let status = lineage_guard.status().await?;
        if term.replace(status.term) != Some(status.term) {
            term_seen_at = Instant::now();
        }
        match status.metas.iter().find(|meta| meta.volume == u32::from(lineage_guard.volume.0)) {
            Some(meta) => {
                ensure!(
                    asked_at < deadline,
                    "nothing was changed: stop the meta server at {} first",
                    meta.address
                )
            }
            None if asked_at >= term_seen_at + META_SILENCE => return Ok(()),
            None => {}
        }
        sleep(ANNOUNCE_INTERVAL).await;
    }
}

/// Drops all that belonged to sessions, and marks every file whose chunks may have changed.
pub(crate) fn begin_anew(tree: &mut Tree, era: Era) {
    // A proposed chunk that never landed is then reported as missing, which is safer than showing the file as
    // empty.
    let accepted = Vec::from_iter(tree.proposals.keys().filter_map(|&inode| tree.acceptance(inode)));
    accepted.into_iter().flatten().for_each(|change| tree.apply(change));
    end_write_epochs(tree, era);
    record_unsynced_as_dropped(tree, era);
    (tree.sessions, tree.addresses, tree.outcomes, tree.locks, tree.proposals) = Default::default();
    (tree.write_epochs, tree.overwritable, tree.writers, tree.reservations, tree.appending) =
        Default::default();
    tree.range_leases.clear();
    tree.early_appends.clear();
    tree.loss_extents.clear();
    tree.silences.clear();
    tree.open_at_backup.clear();
    tree.latest_loss = None;
    for state in tree.sync_states.values_mut() {
        *state = SyncState { dropped: state.dropped, ..SyncState::default() };
    }
    tree.sync_states.retain(|_, state| state.dropped.is_some());
    // Somebody may have written zeros into a gap since the backup.
    tree.gap_ends.clear();
    // An older backup may name these chunks. The sweep finds them after the restore.
    for number in Vec::from_iter(tree.garbage.keys().copied()) {
        tree.apply(Change::Garbage { number, garbage: None });
    }
    if tree.format_level.allows(Feature::ChunksKeptForBackups) {
        tree.apply(Change::Backups(tree.backups.raised(era.first_epoch().0, false)));
    }
    (tree.next_number, tree.spared_below) = (era.first_number(), era.first_number());
    let written =
        tree.inodes.iter().filter(|(_, file)| file.record.kind == Kind::File && !file.layout.is_empty());
    for inode in Vec::from_iter(written.map(|(inode, _)| inode)) {
        let mut record = tree.inodes[&inode].record.clone();
        record.set_detail(true, record.lost());
        let unbound = indexes(&(0..record.size)).end..u64::MAX;
        tree.apply(Change::Inode { inode, record: Some(record) });
        tree.apply(Change::Layout { inode, unbound, bound: Default::default() });
    }
}

/// The writes that hosts had not synced at the backup are lost, as if those hosts had died.
fn record_unsynced_as_dropped(tree: &mut Tree, era: Era) {
    let owned = tree.writers.iter().map(|&(inode, _)| inode).filter(|inode| {
        tree.write_epochs[inode].owned
            && tree.sync_states.get(inode).copied().unwrap_or_default().unsynced > Unsynced::Nothing
    });
    let shared = tree.range_leases.keys().map(|key| key.0).chain(tree.early_appends.keys().map(|key| key.0));
    let files = BTreeSet::from_iter(owned.chain(shared));
    let has_only_appends =
        |inode: &InodeId| tree.sync_states.get(inode).is_some_and(|it| it.unsynced == Unsynced::Appends);
    record_lost_tails(tree, era, files.iter().copied().filter(has_only_appends).collect());
    record_dropped(tree, era, files);
}

fn record_dropped(tree: &mut Tree, era: Era, files: BTreeSet<InodeId>) {
    if tree.format_level.allows(Feature::StoredSyncStates) {
        for inode in files {
            tree.sync_states.entry(inode).or_default().dropped = Some(Serial(era.first_epoch().0));
        }
    }
}

/// Records the write epochs that were in progress as having lasted until the restore.
fn end_write_epochs(tree: &mut Tree, era: Era) {
    let open = tree.write_epochs.keys().filter(|_| tree.writes_recorded_from.is_some());
    let ended = Vec::from_iter(open.filter_map(|&inode| {
        let pattern = tree.inodes.get(&inode)?.last_write.pattern().min(WritePattern::Dense);
        Some(Change::LastWrite { inode, last_write: LastWrite::new(era.first_revision(), pattern) })
    }));
    ended.into_iter().for_each(|change| tree.apply(change));
}

/// Below the level of snapshots, no backup has one.
fn freeze(tree: &mut Tree, era: Era) {
    if tree.format_level.allows(Feature::Snapshots) {
        let written = tree.inodes.iter().filter(|(_, file)| !file.layout.is_empty());
        for inode in Vec::from_iter(written.map(|(inode, _)| inode)) {
            tree.apply(Change::FrozenBelow { inode, below: Some(era.first_epoch().0) });
        }
    }
}

/// Returns once the storage servers refuse every change from before `era`.
async fn fence(lineage_guard: &LineageGuard<'_>, era: Era, lineage_id: u64) -> Result<()> {
    lineage_guard.record(Lineage { lineage_id, revision: era.first_revision() }).await?;
    // By then each storage server has learnt of the volume's era from a grant, or has no lease.
    sleep(STORAGE_LEASE_ENDS_AFTER).await;
    Ok(())
}

/// The lineage ID is written last: until then a meta server treats the store as empty.
async fn write(
    lineage_guard: &LineageGuard<'_>,
    leader: &Leader,
    tree: &Tree,
    era: Era,
    lineage_id: u64,
) -> Result<()> {
    leader.use_format_level(tree.format_level);
    lineage_guard.role.clear(leader).await?;
    let revision = write_log(leader, tree, era).await?;
    lineage_guard.record(Lineage { lineage_id, revision }).await?;
    write_lineage_id(leader, lineage_id).await?;
    leader.resign().await;
    Ok(())
}

async fn write_log(leader: &Leader, tree: &Tree, era: Era) -> Result<u64> {
    let (mut log, mut full) = (Writer::for_empty_store(era), Batch::default());
    while log.needs_compaction() {
        for batch in log.write(Group::default(), tree) {
            if !full.has_room_for(batch.len(), batch.bytes()) {
                leader.commit(std::mem::take(&mut full)).await?;
            }
            full.append(batch);
        }
    }
    leader.commit(full).await?;
    Ok(log.revision())
}

/// Logs must stay readable, and keep no directory from being renamed for good.
fn record_lost_tails(tree: &mut Tree, era: Era, mut files: BTreeSet<InodeId>) {
    if tree.format_level.allows(Feature::StoredFlaws) {
        files.retain(|inode| tree.sync_states.get(inode).is_none_or(|it| it.dropped.is_none()));
        for &inode in &files {
            tree.flaws.entry(inode).or_insert(Flaw::LostTail { dropped: Serial(era.first_epoch().0) });
        }
        record_dropped(tree, era, files);
    }
}
