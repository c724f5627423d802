//! The drive as the storage server sees it. Calls block, and any number of threads may make them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use catena_types::heartbeat::{
    ChainInventory, Lineage, NewestVersions, NextGroup, TermPosition, VolumeLineages,
};
use catena_types::{
    Buffer, Chain, ChainId, CheckKind, ChunkId, ChunkState, ClusterId, Feature, FormatLevel, Patch, Payload,
    RangeDigest, StagedVersions, TargetId, Version,
};

use crate::cache::{BlockInfo, Cache};
use crate::disk::data::WriteMode;
use crate::disk::directory::{
    CHAINS_FILE, Directory, FORMAT_LEVEL_FILE, INDEX_FILE, LABEL_FILE, LOST_FILE, Label, LostList,
    SETTLED_FILE, Sidecar, VOLUMES_FILE,
};
use crate::disk::faults::FaultyDisk;
use crate::disk::{Disk, RealDisk};
use crate::engine::{ChunkLock, Engine};
use crate::index::{Index, KnownPages};
use crate::log::inline;
use crate::log::watermark::Watermark;
use crate::maintenance::Maintenance;
use crate::patch::{NewVersion, max_bytes};
use crate::queue::{Class, Permit, Queue};
use crate::record::{Change, Entry, Key, NO_CHAIN, Record, encode};
use crate::{Error, PartialCopy, Pinned, Reservation, Result};

/// The log takes 8 MiB. The cache holds the index's inner pages; the kernel caches its leaves.
const SIZES: Sizes = Sizes { log_pages: 2048, index_cache_bytes: 48 << 20 };
/// Bounds the *lazy* changes that wait for the log: commits and purges, which are visible before they are durable.
const MAX_QUEUED: usize = 4096;
const ON_SYSTEM_DISK: &str = "is on the system disk, so its drive is probably not mounted; mount the drive, or pass \
                              --allow-system-disk if chunks really belong there";

/// Settings for opening a [`Drive`]. None of them is stored on the drive.
// All are off by default, and the storage server sets them from its flags. `catena_storage::Config` says what
// each flag gains and when to give it. A server has `preallocate` and `avoid_system_disk` on unless told
// otherwise (journal/drive-lifecycle.md).
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The most that chunks and their index may take. By default, the size of the file system.
    pub capacity_bytes: Option<u64>,
    /// Where the commit watermark is saved. It must not be on the drive. Without it, [`Drive::continuity_token`]
    /// changes each time the drive is opened.
    pub watermark_directory: Option<PathBuf>,
    /// Obey the files [`FAULT_FILE`](crate::FAULT_FILE) and [`THROTTLE_FILE`](crate::THROTTLE_FILE). For tests only.
    pub inject_faults: bool,
    /// Allocate the log and room for the index in advance, so that the drive survives a full file system.
    pub preallocate: bool,
    /// Refuse to format a directory on the system disk, where it is most likely an empty mount point.
    pub avoid_system_disk: bool,
    /// Open the drive even if its index fails verification. It serves the chunks whose records can be verified, and stops if
    /// it needs another.
    pub salvage: bool,
    /// Shared with the server's other drives. By default nothing is cached.
    pub cache: Cache,
}

impl Options {
    fn disk(&self, directory: &Path) -> Arc<dyn Disk> {
        if self.inject_faults { Arc::new(FaultyDisk::new(directory)) } else { Arc::new(RealDisk) }
    }
}

/// Tests shrink these, so that little work fills the log and misses the cache.
#[derive(Clone, Copy)]
pub(crate) struct Sizes {
    /// A drive keeps the number that it was formatted with.
    pub log_pages: u64,
    pub index_cache_bytes: usize,
}

/// One target's chunks. Dropping it makes its lazy changes durable; the directory is unlocked once its
/// pins and reservations are gone too.
pub struct Drive {
    _maintenance: Maintenance,
    pub(crate) engine: Arc<Engine>,
    id: TargetId,
    commit_sequence_at_open: u64,
    continuity_token: u64,
    had_bare_crcs: bool,
}

impl Drive {
    /// So many positions fit in one sector.
    pub const MAX_POSITIONS: usize = 16;

    /// Recovers the drive in `directory`, or formats the directory if it is empty.
    pub fn open(directory: impl AsRef<Path>, cluster: ClusterId, options: Options) -> Result<Self> {
        Self::open_on(options.disk(directory.as_ref()), directory.as_ref(), cluster, &options, SIZES)
    }

    /// Destroys this cluster's drive in `directory`, damaged or not, and opens it as a new, empty target.
    /// It refuses the directories that [`Self::open`] refuses.
    pub fn reformat(directory: impl AsRef<Path>, cluster: ClusterId, options: Options) -> Result<Self> {
        let directory = Directory::lock(options.disk(directory.as_ref()), directory.as_ref())?;
        match directory.identify(cluster) {
            Ok(_) | Err(Error::Damaged(_)) => Self::start(directory, None, cluster, &options, SIZES),
            Err(error) => Err(error),
        }
    }

    /// The identity of the drive in `directory`, without opening it.
    pub fn identify(directory: &Path, cluster: ClusterId) -> Result<Option<TargetId>> {
        Directory::lock(Arc::new(RealDisk), directory)?.identify(cluster)
    }

    /// How far each chain has come on the drive in `directory`, even if its index is damaged. Returns `None` if that
    /// cannot be told.
    pub fn newest_versions(directory: &Path) -> Option<Vec<NewestVersions>> {
        crate::newest::read(&Directory::lock(Arc::new(RealDisk), directory).ok()?)
    }

    pub(crate) fn open_on(
        disk: Arc<dyn Disk>,
        path: &Path,
        cluster: ClusterId,
        options: &Options,
        sizes: Sizes,
    ) -> Result<Self> {
        let directory = Directory::lock(disk, path)?;
        let id = directory.identify(cluster)?;
        Self::start(directory, id, cluster, options, sizes)
    }

    fn start(
        directory: Directory,
        id: Option<TargetId>,
        cluster: ClusterId,
        options: &Options,
        sizes: Sizes,
    ) -> Result<Self> {
        let id = match id {
            Some(id) => id,
            None if options.avoid_system_disk && directory.is_on_system_disk()? => {
                return Err(directory.refuse(ON_SYSTEM_DISK.into()));
            }
            None => directory.format(cluster, || Engine::format(&directory, sizes.log_pages))?,
        };
        let known_pages = verify_index(&directory, options)?;
        let mut engine = Engine::recover(directory, options, sizes.index_cache_bytes, known_pages)?;
        engine.watermark = options.watermark_directory.as_ref().and_then(|directory| {
            let warn = |error: &std::io::Error| {
                let directory = directory.display();
                tracing::warn!(%directory, %error, "cannot save the commit watermark, so after a restart this drive cannot serve a chain until a second replica is up");
            };
            let mark_drive = || engine.directory.change_continuity_token();
            Watermark::open(directory, id, engine.commit_sequence(), mark_drive).inspect_err(warn).ok()
        });
        let token = engine.watermark.as_ref().map_or_else(rand::random, |watermark| watermark.token);
        if options.preallocate {
            engine.make_room_in_log()?;
            engine.preallocate_beside_log()?;
        }
        engine.measure()?;
        let is_compared = engine.directory.format_level().allows(Feature::ComparedCopies);
        let had_bare_crcs = !is_compared
            && !engine.index.known_pages.is_partial
            && engine.index.has_bare_crcs().unwrap_or(true);
        let engine = Arc::new(engine);
        Ok(Self {
            had_bare_crcs,
            commit_sequence_at_open: engine.commit_sequence(),
            continuity_token: engine.directory.continuity_token()? ^ token,
            _maintenance: Maintenance::start(engine.clone())?,
            engine,
            id,
        })
    }

    pub fn id(&self) -> TargetId {
        self.id
    }

    /// What was last given to [`Self::record_lineage`], unless it has been damaged since.
    pub fn lineage(&self) -> Option<Lineage> {
        self.engine.directory.lineage()
    }

    /// Durable on return. An error leaves the drive in use.
    pub fn record_lineage(&self, lineage: Lineage) -> std::io::Result<()> {
        self.engine.directory.record_lineage(lineage)
    }

    /// What was last given to [`Self::record_volumes`], unless it has been damaged since.
    pub fn volumes(&self) -> VolumeLineages {
        self.engine.directory.read_sidecar(VOLUMES_FILE).unwrap_or_default()
    }

    /// Durable on return. An error leaves the drive in use.
    pub fn record_volumes(&self, volumes: &VolumeLineages, is_draining: Option<bool>) -> std::io::Result<()> {
        self.engine.directory.write_sidecar(VOLUMES_FILE, &(volumes, self.commit_sequence(), is_draining))
    }

    /// What was last given to [`Self::record_volumes`]. Earlier releases neither write nor read it.
    pub fn is_draining(&self) -> Option<bool> {
        self.engine.directory.read_sidecar::<(VolumeLineages, u64, Option<bool>)>(VOLUMES_FILE)?.2
    }

    /// Whether the drive was opened without commits that it had when it recorded [`Self::volumes`]. Earlier releases neither
    /// write nor read the sequence that shows this.
    pub fn is_older_than_its_volumes(&self) -> bool {
        let recorded = self.engine.directory.read_sidecar::<(VolumeLineages, u64)>(VOLUMES_FILE);
        recorded.is_some_and(|(_, commit_sequence)| self.commit_sequence_at_open < commit_sequence)
    }

    /// What was last given to [`Self::record_settled_age`], unless it has been damaged since.
    pub fn settled_age(&self) -> catena_types::DriveAge {
        self.engine.directory.read_sidecar(SETTLED_FILE).unwrap_or_default()
    }

    /// Durable on return. An error leaves the drive in use.
    pub fn record_settled_age(&self, age: &catena_types::DriveAge) -> std::io::Result<()> {
        self.engine.directory.write_sidecar(SETTLED_FILE, age)
    }

    /// What was last given to [`Self::record_positions`] for each volume, unless it has been damaged since.
    pub fn positions(&self) -> std::collections::BTreeMap<u16, Vec<TermPosition>> {
        self.engine.directory.positions()
    }

    /// Takes at most [`Self::MAX_POSITIONS`]. Durable on return. An error leaves the drive in use.
    pub fn record_positions(&self, volume: u16, positions: &[TermPosition]) -> Result<()> {
        self.engine.directory.record_positions(volume, positions)
    }

    /// What was last given to [`Self::record_next_group`] for that slot, unless it has been damaged since.
    pub fn next_group(&self, volume: u16, slot: bool) -> Option<NextGroup> {
        self.engine.directory.next_group(volume, slot)
    }

    /// Empties both of the volume's slots, but not durably. An error leaves the drive in use.
    pub fn drop_next_groups(&self, volume: u16) -> Result<()> {
        self.engine.directory.drop_next_groups(volume)
    }

    /// Replaces one of the volume's two groups. Takes a batch of at most [`NextGroup::MAX_BYTES`]. Durable on return. An error
    /// leaves the drive in use.
    pub fn record_next_group(&self, volume: u16, slot: bool, group: &NextGroup) -> Result<()> {
        self.engine.directory.record_next_group(volume, slot, group)
    }

    /// What was last given to [`Self::record_format_level`]. The drive may hold the formats of this level.
    pub fn format_level(&self) -> FormatLevel {
        self.engine.directory.format_level()
    }

    /// From its return on, a release that does not know the level refuses to open the drive. An error leaves the drive
    /// in use.
    pub fn record_format_level(&self, level: FormatLevel) -> std::io::Result<()> {
        self.engine.directory.write_sidecar(FORMAT_LEVEL_FILE, &level)?;
        self.engine.format_level.store(level.0, Ordering::Relaxed);
        Ok(())
    }

    /// The kind of check that the recorded format level gives a new chunk.
    pub fn check_kind(&self) -> CheckKind {
        self.engine.check_kind()
    }

    /// What was last given to [`Self::record_chains`], unless it has been damaged since.
    pub fn chains(&self) -> Vec<Chain> {
        self.engine.directory.read_sidecar(CHAINS_FILE).unwrap_or_default()
    }

    /// Durable on return. An error leaves the drive in use.
    pub fn record_chains(&self, chains: &[Chain]) -> std::io::Result<()> {
        self.engine.directory.write_sidecar(CHAINS_FILE, &chains)
    }

    /// What was last given to [`Self::record_label`], unless it has been damaged since.
    pub fn label(&self) -> Option<Label> {
        self.engine.directory.read_sidecar(LABEL_FILE)
    }

    /// Durable on return. An error leaves the drive in use.
    pub fn record_label(&self, label: &Label) -> std::io::Result<()> {
        self.engine.directory.write_sidecar(LABEL_FILE, label)
    }

    /// What was last given to [`Self::record_lost_chunks`].
    pub fn lost_chunks(&self) -> Sidecar<LostList> {
        self.engine.directory.sidecar(LOST_FILE)
    }

    /// Durable on return. An error leaves the drive in use.
    pub fn record_lost_chunks(&self, chunks: &LostList) -> std::io::Result<()> {
        self.engine.directory.write_sidecar(LOST_FILE, chunks)
    }

    /// Whether some process has the drive in `directory` open.
    pub fn is_locked(directory: &Path) -> bool {
        File::open(directory).is_ok_and(|it| matches!(it.try_lock(), Err(TryLockError::WouldBlock)))
    }

    /// Whether something else has filled the drive's file system, so that it refuses new data.
    pub fn is_file_system_full(&self) -> bool {
        self.engine.space.lock().usage().is_file_system_full()
    }

    /// Counts durable group commits. A drive that opens with a lower count than it once had is an old copy.
    pub fn commit_sequence(&self) -> u64 {
        self.engine.commit_sequence()
    }

    /// The commit sequence just after recovery, for comparison with what the drive reported before.
    pub fn commit_sequence_at_open(&self) -> u64 {
        self.commit_sequence_at_open
    }

    /// Equals the previous opening's token only if the drive has provably lost no writes since then.
    pub fn continuity_token(&self) -> u64 {
        self.continuity_token
    }

    /// The capacity, and how much of it is free, in bytes.
    pub fn space(&self) -> (u64, u64) {
        self.engine.measured_space().report()
    }

    /// Describes a failure of one of the `record_` methods, unless that method has since succeeded.
    pub fn unsaved_record(&self) -> Option<String> {
        self.engine.directory.unsaved_record()
    }

    /// The drive's file system, which other drives may share.
    pub fn file_system(&self) -> Option<catena_types::heartbeat::FileSystem> {
        let (id, space) = (self.engine.directory.file_system_id()?, self.engine.measured_space());
        Some(catena_types::heartbeat::FileSystem {
            id,
            available_bytes: space.allocatable(),
            wanted_bytes: space.wanted_bytes(),
        })
    }

    /// Why the drive has failed, if it has. It then refuses all work until it is opened again.
    pub fn failure(&self) -> Option<String> {
        self.engine.health().err().map(|error| error.to_string())
    }

    /// Whether it stopped because its index is damaged, so that [`Self::reformat`] is needed.
    pub fn is_damaged(&self) -> bool {
        matches!(self.engine.health(), Err(Error::Damaged(_)))
    }

    /// Whether it was opened with a block that has a CRC and no hash, and so may hide a write that the device has lost.
    /// False from [`Feature::ComparedCopies`] on, and for a salvaged drive.
    pub fn had_bare_crcs(&self) -> bool {
        self.had_bare_crcs
    }

    /// Whether it was opened without some pages of its index. See [`Options::salvage`].
    pub fn is_salvaged(&self) -> bool {
        self.engine.index.known_pages.is_partial
    }

    /// Whether some of the chain's records may be in those pages, so that listing its chunks could stop the drive.
    pub fn lacks_records_of(&self, chain: ChainId) -> bool {
        self.engine.index.known_pages.may_lack(chain)
    }

    /// The first and the last of each run of such chains.
    pub fn damaged_chains(&self) -> &[(ChainId, ChainId)] {
        &self.engine.index.known_pages.damaged_chains
    }

    /// How many reads the device has failed since the drive was opened.
    pub fn read_errors(&self) -> u64 {
        self.engine.directory.read_errors()
    }

    /// Every chain that has been written and not discarded. Tombstones are not counted as chunks.
    pub fn inventory(&self) -> Vec<ChainInventory> {
        self.engine.catalog.lock().inventory.to_vec()
    }

    /// The space that the committed chunks take, by chain and volume.
    pub fn volume_bytes(&self) -> Vec<((ChainId, u16), u64)> {
        self.engine.catalog.lock().volume_bytes.to_vec()
    }

    /// For each chain, the newest version that was committed here, or an older one if the newest has been removed.
    pub fn newest_committed(&self) -> Vec<(ChainId, Version)> {
        self.engine.catalog.lock().inventory.newest_committed()
    }

    /// The versions that are staged and not yet committed.
    pub fn uncommitted(&self) -> Vec<(ChainId, Version)> {
        self.engine.catalog.lock().staged().map(|((chain, _), state)| (chain, state.version)).collect()
    }

    /// What each chain has durably staged here lately.
    pub fn staged_versions(&self) -> Vec<(ChainId, StagedVersions)> {
        Vec::from_iter(self.engine.catalog.lock().staged_versions.0.clone())
    }

    /// Reads and writes of data that are in progress or waiting.
    pub fn queue_depth(&self) -> usize {
        self.engine.data.throttle.depth()
            + Class::ALL.map(|it| self.queue().waiting(it)).iter().sum::<usize>()
    }

    /// The queue that this drive's reads, writes and repairs wait in. The drive's own methods enter it.
    pub fn queue(&self) -> &Queue {
        &self.engine.data.queue
    }

    /// The bytes of data that are known to have gone to or from the device since it was opened.
    pub fn moved_bytes(&self) -> u64 {
        self.engine.data.moved_bytes()
    }

    /// Does all the I/O of a durable write of `bytes`, a whole number of pages, and changes nothing.
    pub fn probe(&self, bytes: u32) -> Result<()> {
        let engine = &self.engine;
        engine.health()?;
        // Some devices compress or skip zeros, which would make the probe too fast.
        let mut noise = Buffer::new(bytes as usize);
        rand::fill(&mut noise[..]);
        if engine.index.is_behind() {
            return Err(Error::NoSpace);
        }
        engine.reserve_space(bytes.into())?;
        let runs = engine.space.lock().take(bytes.into());
        engine.write(&runs, &noise, WriteMode::Direct)?;
        engine.catalog.lock().submit((NO_CHAIN, ChunkId::default()), Change::ForgetChain);
        engine.flush()?;
        runs.into_iter().for_each(|run| engine.space.lock().free(run));
        Ok(())
    }

    /// The committed state. It never waits for a write.
    pub fn state(&self, chain: ChainId, chunk: ChunkId) -> Result<Option<ChunkState>> {
        self.engine.health()?;
        let recent = self
            .engine
            .catalog
            .lock()
            .catalog_entry((chain, chunk))
            .map(|catalog_entry| catalog_entry.entry.committed.clone());
        match recent {
            Some(committed) => Ok(committed.map(|record| record.state.clone())),
            None => self.engine.fail_on_error(self.engine.index.state((chain, chunk))),
        }
    }

    /// Every staged version that is complete and durable.
    pub fn staged(&self) -> Vec<(ChainId, ChunkId, ChunkState)> {
        self.engine
            .catalog
            .lock()
            .staged()
            .map(|((chain, chunk), state)| (chain, chunk, state.clone()))
            .collect()
    }

    /// Reads what each staged version has changed, and returns those that have a bad block there. The drive has then lost
    /// a write, so its [continuity token](Self::continuity_token) changes. Call it before the drive is used.
    pub fn verify_staged(&mut self) -> Result<Vec<(ChainId, ChunkId, Version)>> {
        let mut damaged = Vec::new();
        for (chain, chunk, ChunkState { version, .. }) in self.staged() {
            let base = self.pin_committed(chain, chunk)?;
            let staged = self.pin(chain, chunk, version)?;
            if staged.is_some_and(|staged| !staged.bad_blocks_since(base.as_ref()).is_empty()) {
                damaged.push((chain, chunk, version));
            }
        }
        if !damaged.is_empty() {
            self.continuity_token = rand::random();
        }
        Ok(damaged)
    }

    /// Committed states in order, tombstones too. Fewer than `limit` means that there are no more.
    pub fn list(
        &self,
        chain: ChainId,
        after: Option<ChunkId>,
        limit: usize,
    ) -> Result<Vec<(ChunkId, ChunkState)>> {
        self.engine.health()?;
        let overrides = self.engine.catalog.lock().overrides(chain, after, limit);
        let absent = overrides.iter().filter(|(_, record)| record.is_none()).count();
        let checkpointed =
            self.engine.fail_on_error(self.engine.index.list(chain, after, limit.saturating_add(absent)))?;
        let mut states = BTreeMap::from_iter(checkpointed);
        for (chunk, record) in overrides {
            match record {
                Some(record) => states.insert(chunk, record.state.clone()),
                None => states.remove(&chunk),
            };
        }
        Ok(states.into_iter().take(limit).collect())
    }

    /// Digests of the first `limit` ranges of committed chunks that end above `after`. There may be fewer than the
    /// chunks would give, but those that are returned are exact.
    pub fn digests(&self, chain: ChainId, after: Option<ChunkId>, limit: usize) -> Result<Vec<RangeDigest>> {
        self.engine.health()?;
        // All of the chain's, since the first range may begin before `after`.
        let overrides = self.engine.catalog.lock().overrides(chain, None, usize::MAX);
        let uncheckpointed =
            overrides.into_iter().map(|(chunk, record)| (chunk, record.map(|it| it.state.version)));
        self.engine.fail_on_error(self.engine.index.digests(
            chain,
            after,
            limit,
            &Vec::from_iter(uncheckpointed),
        ))
    }

    /// Holds `version` for reading, if it is the committed one or the durably staged one.
    pub fn pin(&self, chain: ChainId, chunk: ChunkId, version: Version) -> Result<Option<Pinned>> {
        self.pin_one((chain, chunk), |entry| entry.records().find(|record| record.state.version == version))
    }

    /// Holds the committed version for reading.
    pub fn pin_committed(&self, chain: ChainId, chunk: ChunkId) -> Result<Option<Pinned>> {
        self.pin_one((chain, chunk), |entry| entry.committed.as_ref())
    }

    fn pin_one(&self, key: Key, pick: impl FnOnce(&Entry) -> Option<&Arc<Record>>) -> Result<Option<Pinned>> {
        let (mut catalog, entry) = self.engine.entry(key)?;
        Ok(pick(&entry).map(|record| {
            catalog.pin(key, record.clone());
            Pinned { engine: self.engine.clone(), key, record: record.clone() }
        }))
    }

    /// Lets the chain's chunks take a little more space than a full drive has, while `work` runs. It is for a copy without
    /// which the chain could not even take deletions.
    pub fn overdrawing<T>(&self, chain: ChainId, work: impl FnOnce() -> T) -> T {
        self.engine.overdrawing.lock().push(chain);
        let outcome = work();
        let mut chains = self.engine.overdrawing.lock();
        let own = chains.iter().position(|&it| it == chain).expect("it was added above");
        chains.swap_remove(own);
        outcome
    }

    /// Sets aside the space for a patch. Even a patch without bytes still needs room in the index.
    pub fn reserve(&self, chain: ChainId, chunk: ChunkId, patch: Patch) -> Result<Reservation> {
        self.engine.health()?;
        if !patch.fits_chunk() {
            return Err(Error::Invalid("the patch reaches past the end of a chunk"));
        }
        self.engine.admit_to_index((chain, chunk), patch)?;
        let bytes = max_bytes(patch);
        match self.engine.reserve_space(bytes) {
            Err(Error::NoSpace) if self.engine.overdrawing.lock().contains(&chain) => {
                self.engine.overdraw(bytes)?
            }
            outcome => outcome?,
        }
        Ok(Reservation {
            engine: self.engine.clone(),
            key: (chain, chunk),
            patch,
            bytes,
            is_home: false,
            class: Class::of_write(patch.length),
            edges: Vec::new(),
            has_supplied_edges: false,
            may_lose_edges: false,
        })
    }

    /// Durably stages the patch on top of the committed version, in place of any that is staged already.
    /// `state.length` must be the length that the patch gives. It is [`Error::Corrupt`], and changes nothing, if a block
    /// that the patch changes in part is corrupt: see [`Reservation::read_edges`].
    pub fn stage(&self, reservation: Reservation, state: ChunkState, payload: &Payload) -> Result<()> {
        // A delete or a fence only adds a record to the log's next batch.
        let _permit =
            (reservation.bytes > 0).then(|| self.queue().enter(reservation.class, reservation.bytes));
        let chunk_lock = self.lock_chunk(reservation.key)?;
        let base = chunk_lock.entry.committed.clone().filter(|base| !base.state.deleted).unwrap_or_default();
        chunk_lock.change_durably(Change::Stage(self.write(reservation, &base, state, payload)?))
    }

    /// As [`Self::stage`], for deletions and fences, with one sync for all. It holds several chunks' locks, so only one
    /// thread may call it at a time.
    pub fn stage_empty(&self, versions: Vec<(Reservation, ChunkState)>) -> Result<()> {
        let (mut changes, mut keys) = (Vec::new(), BTreeSet::new());
        for (reservation, state) in versions {
            if !keys.insert(reservation.key) {
                ChunkLock::change_all_durably(std::mem::take(&mut changes))?;
            }
            let chunk_lock = self.lock_chunk(reservation.key)?;
            let base =
                chunk_lock.entry.committed.clone().filter(|base| !base.state.deleted).unwrap_or_default();
            let record = self.write(reservation, &base, state, &Payload::default())?;
            changes.push((chunk_lock, Change::Stage(record)));
        }
        ChunkLock::change_all_durably(changes)
    }

    /// Commits `version` if it is staged, without waiting for I/O. After a crash it may be staged again. A `stage`,
    /// `abort` or `install` that is already replacing it takes precedence.
    pub fn commit(&self, chain: ChainId, chunk: ChunkId, version: Version) {
        let key = (chain, chunk);
        let mut catalog = self.engine.catalog.lock();
        let entry = catalog
            .catalog_entry(key)
            .filter(|catalog_entry| !catalog_entry.is_locked)
            .map(|catalog_entry| catalog_entry.entry.clone());
        if let Some(entry) = entry.filter(|entry| has_version(&entry.staged, version)) {
            catalog.change_lazily(key, entry, Change::Commit);
            self.engine.log_wakeup.wake();
        }
    }

    /// Durably drops `version` if it is staged.
    pub fn abort(&self, chain: ChainId, chunk: ChunkId, version: Version) -> Result<()> {
        let chunk_lock =
            self.engine.lock_chunk((chain, chunk), |entry| has_version(&entry.staged, version))?;
        chunk_lock.map_or(Ok(()), |chunk_lock| chunk_lock.change_durably(Change::Abort))
    }

    /// Atomically and durably replaces all that is held of a chunk with a whole copy, or with nothing.
    pub fn install(
        &self,
        chain: ChainId,
        chunk: ChunkId,
        copy: Option<(ChunkState, &Payload)>,
    ) -> Result<()> {
        let _permit = self.enter_to_repair(copy.iter().map(|(_, payload)| *payload));
        let chunk_lock = self.lock_chunk((chain, chunk))?;
        let record = copy.map(|(state, payload)| self.write_whole((chain, chunk), state, payload));
        chunk_lock.change_durably(Change::Replace(record.transpose()?))
    }

    /// Like [`Self::install`]. Where this drive already has a lost block, it keeps that. The others read as corrupt.
    pub fn install_with_losses(
        &self,
        chain: ChainId,
        chunk: ChunkId,
        state: ChunkState,
        copy: &PartialCopy,
    ) -> Result<()> {
        let _permit = self.enter_to_repair([&copy.payload]);
        self.replace_with_losses(self.lock_chunk((chain, chunk))?, (chain, chunk), state, copy)
    }

    /// Like [`Self::install`], for a copy that is the committed version with `parts` laid over it. They are in
    /// order, and no two touch the same block. Returns false if a block that they change in part was corrupt: it still is.
    pub fn install_delta(
        &self,
        chain: ChainId,
        chunk: ChunkId,
        state: ChunkState,
        parts: &[Payload],
    ) -> Result<bool> {
        let _permit = self.enter_to_repair(parts);
        let chunk_lock = self.lock_chunk((chain, chunk))?;
        let mut record = chunk_lock.entry.committed.clone().unwrap_or_default();
        let patches = parts.iter().map(|part| Patch::overwrite(part.offset(), part.bytes().len() as u32));
        let reservations: Vec<_> =
            patches.map(|patch| self.reserve(chain, chunk, patch)).collect::<Result<_>>()?;
        let length =
            reservations.iter().fold(record.state.length, |length, it| it.patch.length_after(length));
        if length != state.length {
            return Err(Error::Invalid("the parts do not give the chunk the stated length"));
        }
        let mut is_intact = true;
        for (mut reservation, part) in reservations.into_iter().zip(parts) {
            let length = reservation.patch.length_after(record.state.length);
            is_intact &= reservation.read_edges_of(&record, false);
            let state = ChunkState { length, ..state.clone() };
            record = self.write(reservation.losing_edges(), &record, state, part)?;
        }
        let record = Record { state, ..Arc::unwrap_or_clone(record) };
        chunk_lock.change_durably(Change::Replace(Some(record.into()))).map(|()| is_intact)
    }

    /// Rewrites the pinned version from a good, whole copy. It does nothing unless that version is the
    /// committed one and nothing is staged; damage that a newer version inherits is found again there.
    pub fn repair(&self, pinned: &Pinned, payload: &Payload) -> Result<()> {
        self.repair_with_losses(pinned, &PartialCopy { payload: payload.clone(), lost_blocks: Vec::new() })
    }

    /// Like [`Self::repair`]. The lost blocks stay where they are, since they may become readable again.
    pub fn repair_with_losses(&self, pinned: &Pinned, copy: &PartialCopy) -> Result<()> {
        let _permit = self.enter_to_repair([&copy.payload]);
        let state = &pinned.record.state;
        let current = |entry: &Entry| entry.staged.is_none() && has_version(&entry.committed, state.version);
        let Some(chunk_lock) = self.engine.lock_chunk(pinned.key, current)? else { return Ok(()) };
        self.replace_with_losses(chunk_lock, pinned.key, state.clone(), copy)
    }

    /// Lazily removes the tombstone `version`, if it is still committed and nothing is being staged.
    pub fn purge(&self, chain: ChainId, chunk: ChunkId, version: Version) {
        let key = (chain, chunk);
        // An error here has failed the drive, which is how it is reported.
        let Ok((mut catalog, entry)) = self.engine.entry(key) else { return };
        let idle = entry.staged.is_none()
            && catalog.catalog_entry(key).is_none_or(|catalog_entry| !catalog_entry.is_locked);
        let state = entry.committed.as_ref().map(|record| &record.state);
        // While the index is behind, the log's room is kept for fences. The scrubber finds the tombstone again.
        if idle
            && !self.engine.index.is_behind()
            && state.is_some_and(|state| state.deleted && state.version == version)
        {
            catalog.change_lazily(key, entry, Change::Replace(None));
            self.engine.log_wakeup.wake();
        }
        if catalog.queue.len() >= MAX_QUEUED {
            drop(catalog);
            let _ = self.engine.flush();
        }
    }

    /// Durably removes a chain that is no longer written. A crash may leave a part of it, still listed
    /// in [`Self::inventory`].
    pub fn discard(&self, chain: ChainId) -> Result<()> {
        let staged = self.staged().into_iter().filter(|staged| staged.0 == chain);
        self.remove_all(chain, staged.map(|staged| staged.1))?;
        let mut after = None;
        loop {
            let page = self.list(chain, after, MAX_QUEUED)?;
            let Some(&(last, _)) = page.last() else { break };
            after = Some(last);
            self.remove_all(chain, page.into_iter().map(|(chunk, _)| chunk))?;
        }
        let mut catalog = self.engine.catalog.lock();
        catalog.submit((chain, ChunkId::default()), Change::ForgetChain);
        catalog.inventory.forget(chain);
        catalog.staged_versions.account(chain, &Change::ForgetChain);
        drop(catalog);
        self.engine.flush()
    }

    fn remove_all(&self, chain: ChainId, chunks: impl Iterator<Item = ChunkId>) -> Result<()> {
        for chunk in chunks {
            self.lock_chunk((chain, chunk))?.change_lazily(Change::Replace(None));
        }
        self.engine.flush()
    }

    /// Call this before locking the chunk. Otherwise it could deadlock with a write that has a permit and waits for the
    /// lock.
    fn enter_to_repair<'a>(&self, payloads: impl IntoIterator<Item = &'a Payload>) -> Permit<'_> {
        self.queue().enter(Class::Repair, payloads.into_iter().map(|it| it.bytes().len() as u64).sum())
    }

    fn lock_chunk(&self, key: Key) -> Result<ChunkLock<'_>> {
        Ok(self.engine.lock_chunk(key, |_| true)?.expect("any entry is wanted"))
    }

    pub(crate) fn write_whole(
        &self,
        (chain, chunk): Key,
        state: ChunkState,
        payload: &Payload,
    ) -> Result<Arc<Record>> {
        let reservation = self.reserve(chain, chunk, Patch::replace(state.length))?;
        self.write(reservation, &Record::default(), state, payload)
    }

    /// Puts a new version's bytes in free space. They are durable by the time that its record is.
    fn write(
        &self,
        mut reservation: Reservation,
        base: &Record,
        state: ChunkState,
        payload: &Payload,
    ) -> Result<Arc<Record>> {
        let engine = &self.engine;
        assert!(Arc::ptr_eq(engine, &reservation.engine), "the reservation is another drive's");
        if encode(&state).len() > engine.log.change_limit_bytes() / 2 {
            return Err(Error::Invalid("the chunk's state is too large"));
        }
        if !reservation.read_edges_of(base, false) && !reservation.may_lose_edges {
            return Err(Error::Corrupt);
        }
        let read_block = |block| reservation.edge(base, &block);
        let mut new_version = NewVersion::new(
            (reservation.key.1, engine.check_kind()),
            base,
            reservation.patch,
            state,
            payload,
            read_block,
        )?;
        if engine.allows(Feature::ShortAppends) && reservation.has_own_edges() {
            new_version.share_units_of(base, reservation.patch);
        }
        let to_write = new_version.bytes_to_write();
        reservation.bytes -= to_write.len() as u64;
        let runs = engine.space.lock().take(to_write.len() as u64);
        let is_small_and_new =
            base.state.length == 0 && reservation.patch.length as usize <= inline::MAX_BYTES / 2;
        let mode = if is_small_and_new { WriteMode::Buffered } else { WriteMode::Direct };
        engine.write(&runs, to_write, mode)?;

        let (written, bytes) = (new_version.written.clone(), new_version.bytes.clone());
        let record = new_version.place(&runs);
        // Every member needs a small write's blocks again if the next write appends to them.
        let is_wanted = reservation.is_home || reservation.class == Class::SmallWrite;
        engine.data.cache.offer_written(
            &BlockInfo::of_blocks(reservation.key.1, &record, written),
            &bytes,
            is_wanted,
        );
        Ok(Arc::new(record))
    }
}

fn verify_index(directory: &Directory, options: &Options) -> Result<Arc<KnownPages>> {
    // The fuzzer changes records in place.
    // The gain was not measured. Any other build must verify the index, so only `scripts/fuzz` turns this on.
    // journal/fuzzing.md covers the build, but not this check.
    if cfg!(fuzzing) {
        return Ok(Arc::default());
    }
    let file = directory.open(INDEX_FILE)?;
    match Index::verify(&file) {
        Err(_) if options.salvage => Index::salvage(&file),
        Err(Error::Failed(cause)) if directory.read_errors() > 0 => Err(Error::Damaged(cause)),
        outcome => outcome,
    }
}

fn has_version(record: &Option<Arc<Record>>, version: Version) -> bool {
    record.as_ref().is_some_and(|record| record.state.version == version)
}
