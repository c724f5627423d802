//! The client's records in the recovery table.
//!
//! The next release and the previous one read these records, which are encoded by position. So never change a type's
//! fields: add a variant to [`Versioned`] instead.

use std::ops::Deref;

use catena_recovery::{Kind, Record, RecoveryTable};
use catena_types::{ClientId, Era, InodeId};
use catena_wire::meta::Serial;
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::execution::Build;
use crate::handle::errors::{ErrorCounts, LogFacts, TailStarts};
use crate::{Error, Result};

/// The sessions on one volume that may have the mount's holds and locks.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedSession {
    pub volume: u16,
    /// Oldest first.
    pub clients: Vec<ClientId>,
}

/// The addresses of a volume's meta servers.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedMetas {
    pub volume: u16,
    pub addresses: Vec<std::net::SocketAddr>,
}

/// The era that a volume was in when its files were opened.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedEra {
    pub volume: u16,
    pub era: Era,
}

/// No handle has had a higher number.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedHandleLimit(pub u64);

/// One open file or directory.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedHandle {
    pub number: u64,
    pub inode: InodeId,
    pub is_directory: bool,
    pub write: bool,
    pub sync: bool,
    pub errors_at_open: ErrorCounts,
    pub first_write_error: Option<SavedError>,
    /// Where the listing in progress stops.
    pub last_cookie: Option<u64>,
}

/// The handle with this number was opened to append, or has appended.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedAppender(pub u64);

/// The handle with this number [follows](crate::following) its file's size.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedFollower(pub u64);

/// The handle with this number [executes](crate::execution) its file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedExecutor(pub u64);

/// A handle that executes its file without a claim, and what the file was when it began.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedBuild {
    pub handle: u64,
    pub build: Build,
}

/// The latest loss of any host's writes that a handle need not report. A handle without this record reports every loss.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedKnownLoss {
    pub handle: u64,
    pub loss: Serial,
}

/// The bytes of a handle's last writes, which found no room. Its program has shown no sign of knowing.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedRefusal {
    pub handle: u64,
    pub start: u64,
    pub end: u64,
}

/// A file that has unsynced writes or has had errors. Both are in one record, so that writes which are dropped change
/// from the first to the second atomically.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedFile {
    pub inode: InodeId,
    pub has_unsynced_writes: bool,
    pub error_counts: ErrorCounts,
    pub latest_error: Option<SavedError>,
    pub unreported_error: Option<SavedError>,
}

/// Adds to the [`SavedFile`] of a log. Release 0.4.0 passes this record on unread, so it counts only while that one is still as
/// this one says.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedLog {
    pub inode: InodeId,
    pub has_unsynced_writes: bool,
    pub error_counts: ErrorCounts,
    pub facts: LogFacts,
}

/// Adds to a [`SavedLog`], and counts only together with it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedTails {
    pub log: SavedLog,
    pub starts: TailStarts,
}

/// The file's handles up to this one [may only append](crate::lapses), because another client has written it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedOvertaken {
    pub inode: InodeId,
    pub handle: u64,
}

/// A file as it was when its write lease was lost. See [`crate::failed_saves`].
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedLapsedSave {
    pub inode: InodeId,
    /// Before that loss.
    pub errors: ErrorCounts,
    pub size: u64,
    pub modified: catena_wire::meta::Timestamp,
    pub stage: SaveStage,
    /// The directories above it whose rename has been refused. Meta names each only once.
    pub refused_directories: Vec<InodeId>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum SaveStage {
    Lapsed,
    /// A write has failed since.
    Failed,
    /// So has the rename or link of the file, or of a directory above it.
    Refused,
}

/// One fact about one lock holder. A file may have more locks than would fit in a single record.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SavedLock {
    pub inode: InodeId,
    pub is_flock: bool,
    pub owner: u64,
    pub fact: LockFact,
}

/// A holder whose locks are all shared. Without this record they may be exclusive.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedSharer {
    pub inode: InodeId,
    pub is_flock: bool,
    pub owner: u64,
}

/// A handle that has [lost a lock](crate::lost_locks).
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedLostLock {
    pub handle: u64,
    pub was_exclusive: bool,
}

/// A file that has had pages while it was open for writing, and the threads that may have stored to them.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedMapping {
    pub inode: InodeId,
    pub users: Vec<u32>,
}

/// A mapped file that has had a write-back, so that its unsynced writes may be stores.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedWriteBacks(pub InodeId);

/// The request for which a handle was opened.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedOpen {
    pub handle: u64,
    pub request: u64,
}

/// What is known of a lock holder.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum LockFact {
    /// It has requested a lock through the handle, so closing the handle must unlock.
    Requested { handle: u64 },
    /// It certainly holds the bytes `start..=end`.
    Held { handle: u64, start: u64, end: u64 },
    /// A close has yet to drop its other ranges at meta.
    Unlocking,
}

/// An [`Error`], as its number and its message.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedError {
    errno: i32,
    message: String,
}

impl From<&Error> for SavedError {
    fn from(error: &Error) -> Self {
        Self { errno: error.errno(), message: error.to_string() }
    }
}

impl From<&SavedError> for Error {
    fn from(saved: &SavedError) -> Self {
        Self::new(Errno::from_raw_os_error(saved.errno), saved.message.clone())
    }
}

/// The value of one kind of record.
pub(crate) trait Value: Clone + PartialEq + Serialize + DeserializeOwned {
    const KIND: Kind;
}

impl Value for SavedSession {
    const KIND: Kind = Kind(1);
}

impl Value for SavedHandleLimit {
    const KIND: Kind = Kind(2);
}

impl Value for SavedHandle {
    const KIND: Kind = Kind(3);
}

impl Value for SavedFile {
    const KIND: Kind = Kind(4);
}

impl Value for SavedLog {
    const KIND: Kind = Kind(66);
}

impl Value for SavedTails {
    const KIND: Kind = Kind(172);
}

impl Value for SavedOvertaken {
    const KIND: Kind = Kind(171);
}

impl Value for SavedLapsedSave {
    const KIND: Kind = Kind(203);
}

impl Value for SavedLock {
    const KIND: Kind = Kind(5);
}

impl Value for SavedSharer {
    const KIND: Kind = Kind(75);
}

impl Value for SavedLostLock {
    const KIND: Kind = Kind(76);
}

impl Value for SavedOpen {
    const KIND: Kind = Kind(77);
}

impl Value for SavedMetas {
    const KIND: Kind = Kind(78);
}

impl Value for SavedWriteBacks {
    const KIND: Kind = Kind(93);
}

impl Value for SavedMapping {
    const KIND: Kind = Kind(85);
}

impl Value for SavedEra {
    const KIND: Kind = Kind(6);
}

impl Value for SavedAppender {
    const KIND: Kind = Kind(7);
}

impl Value for SavedFollower {
    const KIND: Kind = Kind(12);
}

impl Value for SavedKnownLoss {
    const KIND: Kind = Kind(13);
}

impl Value for SavedRefusal {
    const KIND: Kind = Kind(147);
}

impl Value for SavedBuild {
    const KIND: Kind = Kind(110);
}

impl Value for SavedExecutor {
    const KIND: Kind = Kind(17);
}

#[derive(Serialize, Deserialize)]
enum Versioned<T> {
    V1(T),
}

/// A record in the recovery table, with a copy of its value. Dropping it removes the record.
pub(crate) struct Saved<T> {
    value: T,
    record: Record,
}

impl<T: Value> Saved<T> {
    pub fn insert(table: &RecoveryTable, value: T) -> Result<Self> {
        let bytes = if table.is_kept() { encode(&value) } else { Vec::new() };
        Ok(Self { record: table.insert(T::KIND, &bytes).map_err(cannot_save)?, value })
    }

    /// Replaces the record in `slot`, or inserts one if there is none.
    pub fn set(slot: &mut Option<Self>, table: &RecoveryTable, value: T) -> Result<()> {
        match slot {
            Some(saved) => saved.update(|old| *old = value),
            None => Self::insert(table, value).map(|saved| *slot = Some(saved)),
        }
    }

    /// Changes the value atomically. After an error the old value remains.
    pub fn update(&mut self, edit: impl FnOnce(&mut T)) -> Result<()> {
        let mut value = self.value.clone();
        edit(&mut value);
        if value != self.value {
            self.record.replace(&encode(&value)).map_err(cannot_save)?;
            self.value = value;
        }
        Ok(())
    }

    /// Takes the records that predecessors left. If one cannot be read, closes the table, so that every record stays
    /// there for a release that can read it.
    pub fn inherit(table: &RecoveryTable) -> Result<Vec<Self>> {
        let decode = |(record, bytes): (Record, Vec<u8>)| match postcard::from_bytes(&bytes) {
            Ok(Versioned::V1(value)) => Ok(Self { value, record }),
            Err(error) => {
                table.close();
                let Kind(kind) = T::KIND;
                Err(Error::io(format!(
                    "cannot read a recovery record of kind {kind} ({error}); run the release that wrote it"
                )))
            }
        };
        table.take_inherited(T::KIND).into_iter().map(decode).collect()
    }
}

impl<T> Deref for Saved<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&Versioned::V1(value)).expect("plain data can be encoded")
}

fn cannot_save(error: std::io::Error) -> Error {
    Error::new(Errno::NOMEM, format!("cannot write to the mount's recovery table: {error}"))
}

/// For a change that cannot be refused.
pub(crate) fn warn_if_unsaved(outcome: Result<()>) {
    if let Err(error) = outcome {
        tracing::warn!("{error}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::handle::errors::FileErrors;

    #[track_caller]
    fn check<T: Value>(value: T, kind: Kind, bytes: &[u8]) {
        let Versioned::<T>::V1(decoded) = postcard::from_bytes(bytes).unwrap();
        assert_eq!((T::KIND, &encode(&value)[..]), (kind, bytes));
        assert!(decoded == value);
    }

    /// If this fails, the next release would misread this one's records. Add a version instead of changing the bytes here.
    #[test]
    fn records_keep_their_layout() {
        let (inode, mut errors) = (InodeId(9), FileErrors::default());
        let error = |errno| Some(SavedError { errno, message: "e".into() });
        errors.lose();
        errors.lose();
        errors.fail(Error::io("e"));
        errors.record_dropped_writes(Default::default());
        errors.record_reported();
        let counts = errors.counts();

        check(SavedSession { volume: 3, clients: vec![ClientId(4), ClientId(5)] }, Kind(1), &[0, 3, 2, 4, 5]);
        check(SavedHandleLimit(300), Kind(2), &[0, 172, 2]);
        check(SavedAppender(7), Kind(7), &[0, 7]);
        check(SavedFollower(7), Kind(12), &[0, 7]);
        check(SavedExecutor(7), Kind(17), &[0, 7]);
        check(SavedRefusal { handle: 7, start: 8, end: 9 }, Kind(147), &[0, 7, 8, 9]);
        check(SavedKnownLoss { handle: 7, loss: Serial(8) }, Kind(13), &[0, 7, 8]);
        for (is_directory, write, sync) in [(true, false, false), (false, true, false)] {
            let handle = SavedHandle {
                number: 7,
                inode,
                is_directory,
                write,
                sync,
                errors_at_open: counts,
                first_write_error: error(5),
                last_cookie: Some(8),
            };
            check(
                handle,
                Kind(3),
                &[0, 7, 9, is_directory.into(), write.into(), 0, 3, 2, 1, 1, 10, 1, b'e', 1, 8],
            );
        }
        let file = SavedFile {
            inode,
            has_unsynced_writes: true,
            error_counts: counts,
            latest_error: error(5),
            unreported_error: error(28),
        };
        check(file, Kind(4), &[0, 9, 1, 3, 2, 1, 1, 10, 1, b'e', 1, 56, 1, b'e']);
        errors.lose();
        let log =
            SavedLog { inode, has_unsynced_writes: true, error_counts: counts, facts: errors.log_facts() };
        check(log.clone(), Kind(66), &[0, 9, 1, 3, 2, 1, 0, 0, 1]);
        errors.record_at_risk_from(catena_wire::meta::Unsynced::Appends, 7);
        check(
            SavedTails { log, starts: errors.tail_starts() },
            Kind(172),
            &[0, 9, 1, 3, 2, 1, 0, 0, 1, 7, 0],
        );
        check(SavedSharer { inode, is_flock: true, owner: 6 }, Kind(75), &[0, 9, 1, 6]);
        check(SavedLostLock { handle: 7, was_exclusive: true }, Kind(76), &[0, 7, 1]);
        check(SavedOpen { handle: 7, request: 8 }, Kind(77), &[0, 7, 8]);
        check(SavedOvertaken { inode, handle: 7 }, Kind(171), &[0, 9, 7]);
        let (modified, stage) = (Default::default(), SaveStage::Refused);
        let save = SavedLapsedSave {
            inode,
            errors: ErrorCounts::default(),
            size: 7,
            modified,
            stage,
            refused_directories: vec![inode],
        };
        check(save, Kind(203), &[0, 9, 0, 0, 0, 7, 0, 0, 2, 1, 9]);
        check(SavedWriteBacks(inode), Kind(93), &[0, 9]);
        check(SavedMapping { inode, users: vec![7, 8] }, Kind(85), &[0, 9, 2, 7, 8]);
        let addresses = vec![([10, 0, 0, 1], 80).into()];
        check(SavedMetas { volume: 3, addresses }, Kind(78), &[0, 3, 1, 0, 10, 0, 0, 1, 80]);
        let lock = |fact| SavedLock { inode, is_flock: true, owner: 6, fact };
        check(lock(LockFact::Requested { handle: 7 }), Kind(5), &[0, 9, 1, 6, 0, 7]);
        check(lock(LockFact::Held { handle: 7, start: 2, end: 3 }), Kind(5), &[0, 9, 1, 6, 1, 7, 2, 3]);
        check(lock(LockFact::Unlocking), Kind(5), &[0, 9, 1, 6, 2]);
    }
}
