//! Keeps what the mount knows about the kernel in the [`RecoveryTable`], for the next serving process.
//!
//! A record is saved before the reply that makes it necessary. The process can die between the two, so a successor must
//! be right whether or not the kernel got that reply.
//!
//! Values are encoded by position, and read by the next and the previous release. To change one, add a version.
//! A reader ignores any bytes after the fields that it knows.
//!
//! A process that cannot take over closes the table before it drops any record, so that another binary can still try.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use catena_recovery::{Kind, Record, RecoveryTable};
use catena_wire::ThreadPool;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Two markers without a value. A table that has the first but not the second lacks a record.
const IN_USE: Kind = Kind(20);
const COMPLETE: Kind = Kind(21);
pub const NODE: Kind = Kind(22);
pub const FILE: Kind = Kind(23);
pub const FAILED_WRITE: Kind = Kind(40);
pub const PAGE_HASHES: Kind = Kind(24);
pub const RECENT_PAGE_COPIES: Kind = Kind(39);
pub const READ_AHEAD_SETTING: Kind = Kind(26);
pub const SPLIT_CALL: Kind = Kind(50);
pub const UNFINISHED_WRITE: Kind = Kind(57);
pub const READ_ANSWER: Kind = Kind(58);
pub const READ_SEAM: Kind = Kind(130);
/// Only release 0.3.0 writes these, and they are of no use to a successor.
pub const FINISHED_COPY: Kind = Kind(62);
pub const DISCARD: Kind = Kind(100);
pub const OUTDATED_THREAD: Kind = Kind(173);
/// The remaining kinds are written only for a planned handover.
pub const PAGE_COPIES: Kind = Kind(30);
pub const WATCH: Kind = Kind(31);
pub const PAGE_FAULTS: Kind = Kind(32);

/// Nearly every value fits, and so is encoded without an allocation.
const SMALL_VALUE_BYTES: usize = 512;
const VALUES_PER_BATCH: usize = 1024;
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RESTORING_THREADS: usize = 4;

#[derive(Serialize, Deserialize)]
enum Versioned<T> {
    V1(T),
}

/// The adapter's part of the recovery table. The default keeps nothing.
#[derive(Clone, Default)]
pub struct Records {
    table: RecoveryTable,
    markers: Arc<Mutex<Markers>>,
}

#[derive(Default)]
struct Markers {
    _in_use: Option<Record>,
    complete: Option<Record>,
    /// The values that the table lacks.
    unsaved: Vec<Weak<Mutex<Delayed>>>,
}

/// The place of one value in the table. Dropping it removes the value.
#[derive(Default)]
pub struct Saved(Place);

enum Place {
    Record(Option<Record>),
    /// The table has had no room for this value at some time.
    Delayed(Arc<Mutex<Delayed>>),
}

impl Default for Place {
    fn default() -> Self {
        Self::Record(None)
    }
}

struct Delayed {
    kind: Kind,
    record: Option<Record>,
    /// The latest value, until the table has it.
    unsaved: Option<Vec<u8>>,
}

impl Records {
    /// Fails if an earlier process could not save a record, because its successor could give wrong answers.
    pub fn open(table: &RecoveryTable) -> anyhow::Result<Self> {
        let take = |kind| table.take_inherited(kind).pop().map(|(record, _)| record);
        let (in_use, complete) = (take(IN_USE), take(COMPLETE));
        if in_use.is_some() && complete.is_none() {
            table.close();
            bail!(INCOMPLETE);
        }
        let complete = Some(complete.map_or_else(|| table.insert(COMPLETE, &[]), Ok)?);
        let _in_use = Some(in_use.map_or_else(|| table.insert(IN_USE, &[]), Ok)?);
        Ok(Self {
            table: table.clone(),
            markers: Arc::new(Mutex::new(Markers { _in_use, complete, unsaved: Vec::new() })),
        })
    }

    /// Takes the values of `kind` that earlier processes left, the oldest first.
    pub fn inherit<T: DeserializeOwned>(
        &self,
        kind: Kind,
    ) -> impl Iterator<Item = anyhow::Result<(T, Saved)>> {
        self.table.drain_inherited(kind).1.map(move |found| self.decode(kind, found))
    }

    /// As [`Self::inherit`], for millions of values, which `build` turns into their form in memory. Most of the time
    /// goes to page faults on that memory, so several threads share the work.
    pub fn inherit_many<T: DeserializeOwned, Built: Send>(
        &self,
        kind: Kind,
        build: impl Fn(T, Saved) -> Built + Sync,
    ) -> anyhow::Result<(usize, impl Iterator<Item = Built>)> {
        let (count, inherited) = self.table.drain_inherited(kind);
        let (inherited, batches) = (Mutex::new(inherited.enumerate()), Mutex::new(BTreeMap::new()));
        let work = || loop {
            let batch = Vec::from_iter(inherited.lock().by_ref().take(VALUES_PER_BATCH));
            let Some(&(position, _)) = batch.first() else { break };
            let decode = |(_, found)| self.decode(kind, found).map(|(value, saved)| build(value, saved));
            let built = anyhow::Result::<Vec<_>>::from_iter(batch.into_iter().map(decode));
            batches.lock().insert(position, built);
        };
        std::thread::scope(|scope| {
            // A thread that cannot be started leaves its share to the others.
            let helpers = MAX_RESTORING_THREADS.min(count / VALUES_PER_BATCH);
            (1..helpers).for_each(|_| drop(std::thread::Builder::new().spawn_scoped(scope, work)));
            work();
        });
        let batches = anyhow::Result::<Vec<_>>::from_iter(batches.into_inner().into_values())?;
        Ok((count, batches.into_iter().flatten()))
    }

    fn decode<T: DeserializeOwned>(
        &self,
        kind: Kind,
        (record, bytes): (Record, Vec<u8>),
    ) -> anyhow::Result<(T, Saved)> {
        let Versioned::V1(value) = postcard::from_bytes(&bytes)
            .inspect_err(|_| self.table.close())
            .with_context(|| format!("this release cannot read a recovery record of kind {}", kind.0))?;
        Ok((value, Saved(Place::Record(Some(record)))))
    }

    /// Adds or replaces a value. If the table has no room, this process goes on serving, but can have no successor until
    /// it has been able to save the value.
    pub fn save(&self, saved: &mut Saved, kind: Kind, value: &impl Serialize) {
        let Err(error) = self.try_save(saved, kind, value) else { return };
        let delayed = match std::mem::take(&mut saved.0) {
            Place::Record(record) => Arc::new(Mutex::new(Delayed { kind, record, unsaved: None })),
            Place::Delayed(delayed) => delayed,
        };
        let bytes = postcard::to_stdvec(&Versioned::V1(value)).expect("every record can be encoded");
        let mut markers = self.markers.lock();
        if delayed.lock().unsaved.replace(bytes).is_none() {
            markers.unsaved.push(Arc::downgrade(&delayed));
        }
        saved.0 = Place::Delayed(delayed);
        if markers.complete.take().is_some() {
            tracing::error!(
                "cannot save a recovery record; until there is room, a crash will end this mount: {error}"
            );
            // Unlike a plain thread, a pool's job still starts if memory is too short for that now.
            let records = self.clone();
            ThreadPool::new("records", 1).run(move || records.save_when_there_is_room());
        }
    }

    fn save_when_there_is_room(&self) {
        while !self.try_to_complete() {
            std::thread::sleep(RETRY_INTERVAL);
        }
        tracing::info!("the recovery table is complete again");
    }

    fn try_to_complete(&self) -> bool {
        let mut markers = self.markers.lock();
        markers.unsaved.retain(|delayed| {
            let Some(delayed) = delayed.upgrade() else { return false };
            let Delayed { kind, record, unsaved } = &mut *delayed.lock();
            unsaved.take_if(|bytes| self.store(record, *kind, bytes).is_ok());
            unsaved.is_some()
        });
        if markers.unsaved.is_empty() {
            markers.complete = self.table.insert(COMPLETE, &[]).ok();
        }
        markers.complete.is_some()
    }

    /// Adds a value that only a planned handover needs.
    pub fn add(&self, kind: Kind, value: &impl Serialize) -> anyhow::Result<Saved> {
        let mut saved = Saved::default();
        self.try_save(&mut saved, kind, value).map(|()| saved)
    }

    /// As [`Self::save`], but after an error the old value remains in force.
    pub fn try_save(&self, saved: &mut Saved, kind: Kind, value: &impl Serialize) -> anyhow::Result<()> {
        if !self.table.is_kept() {
            return Ok(());
        }
        let (value, mut small) = (Versioned::V1(value), [0; SMALL_VALUE_BYTES]);
        let bytes = match postcard::to_slice(&value, &mut small) {
            Ok(bytes) => &*bytes,
            Err(_) => &postcard::to_stdvec(&value)?,
        };
        match &mut saved.0 {
            Place::Record(record) => self.store(record, kind, bytes)?,
            Place::Delayed(delayed) => {
                let delayed = &mut *delayed.lock();
                self.store(&mut delayed.record, kind, bytes)?;
                delayed.unsaved = None;
            }
        }
        Ok(())
    }

    fn store(&self, record: &mut Option<Record>, kind: Kind, bytes: &[u8]) -> std::io::Result<()> {
        match record {
            Some(record) => record.replace(bytes),
            None => self.table.insert(kind, bytes).map(|inserted| *record = Some(inserted)),
        }
    }

    /// For a process that cannot take over. Dropping a record no longer removes it.
    pub fn close(&self) {
        self.table.close();
    }

    /// Fails if a successor would refuse the table.
    pub fn check_complete(&self) -> anyhow::Result<()> {
        ensure!(!self.table.is_kept() || self.markers.lock().complete.is_some(), INCOMPLETE);
        Ok(())
    }
}

const INCOMPLETE: &str =
    "the mount's recovery table is incomplete, because memory ran short; unmount and mount again";
