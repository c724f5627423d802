//! A drive's directory: its lock, its identity, and formatting.
//!
//! The identity is written under a temporary name before anything else, and renamed after everything else. While the
//! temporary name exists, the directory counts as unformatted, so a format can crash at any point.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use catena_types::heartbeat::{Lineage, TermPosition};
use catena_types::{ChainId, ChunkId, ClusterId, FormatLevel, TargetId, checksum};
use parking_lot::Mutex;
use rustix::fs::{OFlags, Timespec, Timestamps, UTIME_NOW, fstatvfs, futimens};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::disk::sector::SECTOR_BYTES;
use crate::disk::{Disk, DiskFile, Mutation, at};
use crate::record::encode;
use crate::{Error, FAULT_FILE, Result, THROTTLE_FILE};

pub const INDEX_FILE: &str = "index";
pub const LOG_FILE: &str = "log";
pub const LOG_MIRROR_FILE: &str = "log-mirror";
pub const NEWEST_FILE: &str = "newest";
const POSITIONS_FILE: &str = "positions";
pub const NEXT_GROUPS_FILE: &str = "positions-next";
pub const DATA_PREFIX: &str = "data-";
const IDENTITY_FILE: &str = "identity";
const FORMATTING_FILE: &str = "identity.new";
/// Raised by any change to what a drive holds that another release would misread.
pub const FORMAT: u64 = 2;
const LINEAGE_FILE: &str = "lineage";
pub const CHAINS_FILE: &str = "chains";
pub const LABEL_FILE: &str = "label";
pub const SCRUB_FILE: &str = "scrub";
pub const LOST_FILE: &str = "lost";
pub const FORMAT_LEVEL_FILE: &str = "format-level";
pub const VOLUMES_FILE: &str = "volumes";
pub const SETTLED_FILE: &str = "settled";
/// Small checksummed files beside the log and the index, each of which is replaced whole.
const SIDECAR_FILES: [&str; 7] =
    [CHAINS_FILE, LOST_FILE, LABEL_FILE, SCRUB_FILE, FORMAT_LEVEL_FILE, VOLUMES_FILE, SETTLED_FILE];
const SYSTEM_DIRECTORIES: [&str; 3] = ["/", "/usr", "/var"];

/// Which server uses a drive, and under which number. It makes the order of a server's drives irrelevant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The operator's name for the server.
    pub server: String,
    /// The drive's number in that server.
    pub number: u16,
}

/// The chunks that have, or may have, a block which no member of their chain can supply.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostList {
    pub chunks: BTreeSet<(ChainId, ChunkId)>,
    /// The chains that have further such chunks, each with a chunk that those all follow.
    pub unlisted: BTreeMap<ChainId, Option<ChunkId>>,
}

/// What was found of one of the small files beside a drive's log and index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Sidecar<T> {
    Intact(T),
    Absent,
    /// It is corrupt or unreadable, and may have held anything.
    Damaged,
}

/// A drive's directory, locked against other processes for as long as this value exists.
pub struct Directory {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    lock: File,
    read_errors: Arc<AtomicU64>,
    /// The small files whose last write failed, and why.
    unsaved: Mutex<BTreeMap<String, String>>,
}

impl Directory {
    pub fn lock(disk: Arc<dyn Disk>, path: &Path) -> Result<Self> {
        let refuse = |reason: String| Error::Refused(format!("drive {}: {reason}", path.display()));
        let lock = File::open(path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::NotADirectory | io::ErrorKind::PermissionDenied => {
                refuse(format!(
                    "{error}; mount the drive, and create the directory on it if the drive is new"
                ))
            }
            _ => Error::Failed(at(path)(error).to_string()),
        })?;
        if !lock.metadata()?.is_dir() {
            return Err(refuse("not a directory; name an empty directory on the drive".into()));
        }
        match lock.try_lock() {
            Ok(()) => Ok(Self {
                disk,
                path: path.into(),
                lock,
                read_errors: Arc::default(),
                unsaved: Mutex::default(),
            }),
            Err(TryLockError::WouldBlock) => {
                Err(refuse("locked by a running storage server; stop it, or name another directory".into()))
            }
            Err(TryLockError::Error(error)) => Err(refuse(format!("cannot be locked: {error}"))),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// How many reads of the drive's files the device has failed.
    pub fn read_errors(&self) -> u64 {
        self.read_errors.load(Relaxed)
    }

    /// The target that lives here, or `None` if the directory is empty or only partly formatted.
    pub fn identify(&self, cluster: ClusterId) -> Result<Option<TargetId>> {
        let names = self.names()?;
        let has = |wanted| names.iter().any(|name| name == wanted);
        if has(FORMATTING_FILE) || names.is_empty() {
            return Ok(None);
        }
        self.check_format()?;
        let foreign = names.iter().find(|name| !is_ours(name));
        if !(has(IDENTITY_FILE) && (has(INDEX_FILE) || foreign.is_none())) {
            if foreign.is_none() && has(INDEX_FILE) && has(LOG_FILE) {
                return Err(Error::Damaged(format!("{} has lost its identity", self.path.display())));
            }
            let name = foreign.unwrap_or(&names[0]);
            return Err(
                self.refuse(format!("holds {name:?} but is not a Catena drive; name an empty directory"))
            );
        }
        let path = self.path.join(IDENTITY_FILE);
        let [_, owner, target] = parse(&fs::read(&path).map_err(at(&path))?, identity_text)
            .ok_or_else(|| Error::Damaged(format!("{} does not match its checksum", path.display())))?;
        if owner != cluster.0 {
            return Err(self.refuse(format!(
                "belongs to cluster {}, not to this cluster, {cluster}; use that cluster's credentials, \
                 or empty the directory to destroy its data",
                ClusterId(owner)
            )));
        }
        Ok(Some(TargetId(target)))
    }

    /// Must run before any other check: a later release's files may look damaged, and a damaged drive is reformatted.
    /// Every format must keep the first and the last line of the identity file.
    fn check_format(&self) -> Result<()> {
        let text = fs::read_to_string(self.path.join(IDENTITY_FILE)).unwrap_or_default();
        let body = text.rfind("checksum ").map(|end| &text[..end]).filter(|body| with_checksum(body) == text);
        let number = body.and_then(|body| body.lines().next()?.strip_prefix("catena-drive "));
        match number.and_then(|number| u64::from_str_radix(number, 16).ok()) {
            Some(format) if format != FORMAT => Err(self.refuse(format!(
                "has drive format {format}, and this release reads only {FORMAT}; nothing was changed, so run \
                 the release that wrote it"
            ))),
            _ => self.format_level().check_known().map(drop).map_err(|too_old| self.refuse(too_old.to_string())),
        }
    }

    /// The highest format level that the drive has been used at.
    pub fn format_level(&self) -> FormatLevel {
        self.read_sidecar(FORMAT_LEVEL_FILE).unwrap_or_default()
    }

    /// Removes the drive's files, lets `fill` make new ones, and only then gives them an identity.
    pub fn format(&self, cluster: ClusterId, fill: impl FnOnce() -> Result<()>) -> Result<TargetId> {
        let target = TargetId(rand::random());
        let text = identity_text([FORMAT, cluster.0, target.0]);
        let identity = self.create(FORMATTING_FILE)?;
        for name in self.names()?.iter().filter(|name| is_ours(name) && *name != FORMATTING_FILE) {
            self.apply(name, Mutation::Remove)?;
        }
        fill()?;
        self.reserve_lineage()?;
        identity.write(0, text.as_bytes())?;
        identity.sync()?;
        self.apply(FORMATTING_FILE, Mutation::Rename { to: &self.path.join(IDENTITY_FILE) })?;
        self.sync()?;
        Ok(target)
    }

    /// A value that changes if the directory is replaced with a copy: it combines the identity file's ctime with the
    /// log's inode number. A tool that overwrites every file changes the ctime. One that skips unchanged files, such as
    /// rsync, replaces the log.
    pub fn continuity_token(&self) -> io::Result<u64> {
        let metadata = |name| fs::metadata(self.path.join(name)).map_err(at(&self.path));
        let (identity, log) = (metadata(IDENTITY_FILE)?, metadata(LOG_FILE)?);
        Ok((identity.ctime() << 30 ^ identity.ctime_nsec()) as u64 ^ log.ino())
    }

    /// Durably gives the directory a [token](Self::continuity_token) that none of its snapshots has.
    pub fn change_continuity_token(&self) -> io::Result<()> {
        let identity = fs::File::open(self.path.join(IDENTITY_FILE))?;
        // Unlike a given time, "now" needs no ownership of the file.
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        futimens(&identity, &Timestamps { last_access: now, last_modification: now })?;
        identity.sync_all()
    }

    /// The chain table's lineage, as last recorded. It only serves to detect a manager with the wrong store, so a
    /// damaged file counts as absent.
    pub fn lineage(&self) -> Option<Lineage> {
        let [lineage_id, revision] = parse(&fs::read(self.path.join(LINEAGE_FILE)).ok()?, lineage_text)?;
        Some(Lineage { lineage_id, revision })
    }

    /// Gives the lineage's file its space, so that the first lineage can be recorded on a full file system.
    fn reserve_lineage(&self) -> Result<()> {
        let file = self.create(LINEAGE_FILE)?;
        file.write(0, " ".repeat(lineage_text([0; 2]).len()).as_bytes())?;
        Ok(file.sync()?)
    }

    /// Overwrites the file in place. That is atomic, since the text has a fixed length, within one sector.
    pub fn record_lineage(&self, lineage: Lineage) -> io::Result<()> {
        let file =
            self.open(LINEAGE_FILE).or_else(|_| self.create(LINEAGE_FILE)).map_err(io::Error::other)?;
        file.write(0, lineage_text([lineage.lineage_id, lineage.revision]).as_bytes())?;
        file.sync()
    }

    /// Each volume's positions, as last recorded. Damaged ones count as absent.
    pub fn positions(&self) -> BTreeMap<u16, Vec<TermPosition>> {
        let bytes = fs::read(self.path.join(POSITIONS_FILE)).unwrap_or_default();
        let sectors = (0..=u16::MAX).zip(bytes.chunks(SECTOR_BYTES));
        sectors.filter_map(|(volume, sector)| Some((volume, decode_checked(sector)?))).collect()
    }

    /// Overwrites the volume's own sector, which is atomic and takes one sync.
    pub fn record_positions(&self, volume: u16, positions: &[TermPosition]) -> Result<()> {
        self.note_outcome(POSITIONS_FILE, self.write_positions(volume, positions), Error::cause)
    }

    fn write_positions(&self, volume: u16, positions: &[TermPosition]) -> Result<()> {
        let file = self.open(POSITIONS_FILE).or_else(|_| self.create(POSITIONS_FILE))?;
        let mut sector = encode_checked(&positions);
        sector.resize(SECTOR_BYTES, 0);
        file.write(u64::from(volume) * SECTOR_BYTES as u64, &sector)?;
        Ok(file.sync()?)
    }

    /// Reads one of the [`SIDECAR_FILES`].
    pub fn sidecar<T: DeserializeOwned>(&self, name: &str) -> Sidecar<T> {
        let decode = |bytes: Vec<u8>| {
            let (sum, body) = bytes.split_first_chunk()?;
            (u32::from_le_bytes(*sum) == checksum(body)).then(|| postcard::from_bytes(body).ok())?
        };
        match fs::read(self.path.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Sidecar::Absent,
            bytes => bytes.ok().and_then(decode).map_or(Sidecar::Damaged, Sidecar::Intact),
        }
    }

    /// Like [`Self::sidecar`], for a file from whose absence nothing is concluded.
    pub fn read_sidecar<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        if let Sidecar::Intact(value) = self.sidecar(name) { Some(value) } else { None }
    }

    /// Atomically and durably replaces one of the [`SIDECAR_FILES`].
    pub fn write_sidecar(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        self.note_outcome(name, self.replace_sidecar(name, value), io::Error::to_string)
    }

    /// Remembers a failure to write a small file, until a later write succeeds.
    fn note_outcome<E>(
        &self,
        name: &str,
        outcome: std::result::Result<(), E>,
        cause: fn(&E) -> String,
    ) -> std::result::Result<(), E> {
        match &outcome {
            Ok(()) => self.unsaved.lock().remove(name),
            Err(error) => self.unsaved.lock().insert(name.into(), cause(error)),
        };
        outcome
    }

    /// One of the small files whose last write failed, with the error.
    pub fn unsaved_record(&self) -> Option<String> {
        self.unsaved
            .lock()
            .first_key_value()
            .map(|(name, error)| format!("{}: {error}", self.path.join(name).display()))
    }

    fn replace_sidecar(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        let (body, temporary) =
            (postcard::to_stdvec(value).map_err(io::Error::other)?, format!("{name}.new"));
        // A crash may have left the temporary file behind.
        let _ = self.apply(&temporary, Mutation::Remove);
        let file = self.create(&temporary).map_err(|error| io::Error::other(error.cause()))?;
        file.write(0, &[&checksum(&body).to_le_bytes()[..], &body].concat())?;
        file.sync()?;
        self.apply(&temporary, Mutation::Rename { to: &self.path.join(name) })?;
        self.sync()
    }

    /// Whether it shares a file system with the operating system.
    pub fn is_on_system_disk(&self) -> io::Result<bool> {
        let device = self.lock.metadata()?.dev();
        Ok(SYSTEM_DIRECTORIES.iter().any(|path| fs::metadata(path).is_ok_and(|it| it.dev() == device)))
    }

    /// Opens a file, first making it durably if it does not exist.
    pub fn create(&self, name: &str) -> Result<DiskFile> {
        self.apply(name, Mutation::Create)?;
        self.sync()?;
        self.open(name)
    }

    pub fn open(&self, name: &str) -> Result<DiskFile> {
        DiskFile::open(self.disk.clone(), self.path.join(name), OFlags::empty(), self.read_errors.clone())
            .map_err(|error| match error.kind() {
                io::ErrorKind::NotFound => Error::Damaged(error.to_string()),
                _ => error.into(),
            })
    }

    pub fn sync(&self) -> io::Result<()> {
        self.apply("", Mutation::SyncDirectory)
    }

    /// The size of the file system, and how much of it is left, in bytes.
    pub fn file_system_space(&self) -> io::Result<(u64, u64)> {
        let statistics = fstatvfs(&self.lock)?;
        Ok((
            statistics.f_blocks.saturating_mul(statistics.f_frsize),
            self.disk.available_bytes(statistics.f_bavail.saturating_mul(statistics.f_frsize)),
        ))
    }

    /// Tells the file system from all others, on any machine. Clones of a running virtual machine differ only by name.
    pub fn file_system_id(&self) -> Option<u64> {
        static MACHINE: std::sync::LazyLock<Option<Vec<u8>>> = std::sync::LazyLock::new(|| {
            let read = |name| std::fs::read(Path::new("/proc/sys/kernel").join(name)).ok();
            Some([read("random/boot_id")?, read("hostname")?].concat())
        });
        let device = rustix::fs::fstat(&self.lock).ok()?.st_dev;
        Some(BuildHasherDefault::<DefaultHasher>::new().hash_one((MACHINE.as_ref()?, device)))
    }

    /// The names in the directory, except those that an unformatted drive may have too.
    pub fn names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(at(&self.path))? {
            names.push(entry?.file_name().to_string_lossy().into_owned());
        }
        names.retain(|name| name != "lost+found" && name != FAULT_FILE && !name.starts_with(THROTTLE_FILE));
        Ok(names)
    }

    fn apply(&self, name: &str, mutation: Mutation<'_>) -> io::Result<()> {
        let path = self.path.join(name);
        self.disk.apply(&path, mutation).map_err(at(&path))
    }

    pub fn refuse(&self, reason: String) -> Error {
        Error::Refused(format!("drive {}: {reason}", self.path.display()))
    }
}

/// Encodes a value with a checksum, for a file that is overwritten in place. Other bytes may follow it there.
pub fn encode_checked(value: &impl Serialize) -> Vec<u8> {
    let body = encode(value);
    [&checksum(&body).to_le_bytes()[..], &body].concat()
}

/// Returns `None` if the write of [`encode_checked`] was torn, or never happened.
pub fn decode_checked<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (sum, body) = bytes.split_first_chunk()?;
    let (value, rest) = postcard::take_from_bytes(body).ok()?;
    (u32::from_le_bytes(*sum) == checksum(&body[..body.len() - rest.len()])).then_some(value)
}

pub fn data_file_number(name: &str) -> Option<u64> {
    name.strip_prefix(DATA_PREFIX)?.parse().ok()
}

fn is_ours(name: &str) -> bool {
    [
        IDENTITY_FILE,
        FORMATTING_FILE,
        LINEAGE_FILE,
        INDEX_FILE,
        LOG_FILE,
        LOG_MIRROR_FILE,
        NEWEST_FILE,
        POSITIONS_FILE,
        NEXT_GROUPS_FILE,
    ]
    .contains(&name)
        || SIDECAR_FILES.contains(&name.strip_suffix(".new").unwrap_or(name))
        || data_file_number(name).is_some()
}

fn identity_text([format, cluster, target]: [u64; 3]) -> String {
    with_checksum(&format!("catena-drive {format:x}\ncluster {cluster:016x}\ntarget {target:016x}\n"))
}

fn lineage_text([lineage_id, revision]: [u64; 2]) -> String {
    with_checksum(&format!("founding {lineage_id:016x}\nrevision {revision:016x}\n"))
}

fn with_checksum(text: &str) -> String {
    format!("{text}checksum {:08x}\n", checksum(text.as_bytes()))
}

/// The fields that `text` would turn into exactly these bytes.
fn parse<const COUNT: usize>(bytes: &[u8], text: fn([u64; COUNT]) -> String) -> Option<[u64; COUNT]> {
    let values = str::from_utf8(bytes).ok()?.split_whitespace().skip(1).step_by(2).take(COUNT);
    let fields: Vec<_> = values.map(|value| u64::from_str_radix(value, 16).ok()).collect::<Option<_>>()?;
    fields.try_into().ok().filter(|&fields| text(fields).as_bytes() == bytes)
}
