//! A store in one directory, for a cluster on one machine: a database, and a [`Journal`] in front of it.
//!
//! The directory is locked for as long as it is open, so the only rivals are in this process, and an
//! election is a queue for a mutex. After a failed write the leader is deposed and the files are opened afresh,
//! so that the next one reads what is really there.

use std::collections::HashMap;
use std::fs::{self, File};
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use catena_types::Moment;
use parking_lot::Mutex;
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use tokio::sync::{OwnedMutexGuard, watch};
use tokio::task::spawn_blocking;

use crate::journal::{self, Journal, Salt};
use crate::leader::LeaderState;
use crate::{Backend, Batch, Deposed, Entry, Expired, Leader, key_after};

const TERMS: TableDefinition<&str, u64> = TableDefinition::new("terms");
const SALT: TableDefinition<(), Salt> = TableDefinition::new("stamp");
const PAGE_KEYS: usize = 4096;
const CACHE_BYTES: usize = 64 << 20;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

type Bytes = &'static [u8];
type LeaderLock = Arc<tokio::sync::Mutex<()>>;

/// The locked directory and its open files, shared by all the roles in it.
pub struct Directory {
    path: PathBuf,
    files: Mutex<Option<Files>>,
    leader_locks: Mutex<HashMap<String, LeaderLock>>,
    _lock: File,
}

impl Directory {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let context = || format!("cannot open the store in {}", path.display());
        fs::create_dir_all(path).with_context(context)?;
        let lock = File::open(path).with_context(context)?;
        lock.try_lock()
            .context("another process has it locked: give each its own directory, or use etcd for standbys")
            .with_context(context)?;
        let directory = Self {
            path: path.to_owned(),
            files: Mutex::default(),
            leader_locks: Mutex::default(),
            _lock: lock,
        };
        directory.with_files(|_| Ok(())).with_context(context)?;
        // The names that lead to the file must be as durable as what is committed to it.
        for ancestor in fs::canonicalize(path)?.ancestors().take(2) {
            File::open(ancestor).and_then(|ancestor| ancestor.sync_all()).with_context(context)?;
        }
        Ok(directory)
    }

    pub fn role(self: &Arc<Self>, name: &str) -> Role {
        let leader_lock = self.leader_locks.lock().entry(name.to_owned()).or_default().clone();
        Role { directory: self.clone(), table: format!("role/{name}").into(), leader_lock }
    }

    fn with_files<T>(&self, work: impl FnOnce(&mut Files) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let mut guard = self.files.lock();
        let mut files = guard.take().map_or_else(|| Files::open(&self.path), Ok)?;
        let value = work(&mut files)?;
        *guard = Some(files);
        Ok(value)
    }
}

struct Files {
    database: Database,
    journal: Journal,
}

impl Files {
    fn open(directory: &Path) -> anyhow::Result<Self> {
        let database =
            Database::builder().set_cache_size(CACHE_BYTES).create(directory.join("store.redb"))?;
        let salt = match database.begin_read()?.open_table(SALT) {
            Err(TableError::TableDoesNotExist(_)) => None,
            table => table?.get(())?.map(|salt| salt.value()),
        };
        let path = directory.join("journal");
        let journal = salt.map_or_else(|| Journal::create(&path), |salt| Journal::recover(&path, salt))?;
        let mut files = Self { database, journal };
        files.apply_journal()?;
        Ok(files)
    }

    fn commit(&mut self, entry: journal::Entry) -> anyhow::Result<()> {
        if self.journal.append(entry)? { Ok(()) } else { self.apply_journal() }
    }

    /// The database, after the journal's entries have been applied to it.
    fn current(&mut self) -> anyhow::Result<&Database> {
        if !self.journal.entries().is_empty() {
            self.apply_journal()?;
        }
        Ok(&self.database)
    }

    fn apply_journal(&mut self) -> anyhow::Result<()> {
        let (transaction, salt) = (self.database.begin_write()?, rand::random());
        for entries in self.journal.entries().chunk_by(|one, next| one.table == next.table) {
            let mut table =
                transaction.open_table(TableDefinition::<Bytes, Bytes>::new(&entries[0].table))?;
            for (key, value) in entries.iter().flat_map(|entry| entry.batch.changes()) {
                match value {
                    Some(value) => table.insert(key, value)?,
                    None => table.remove(key)?,
                };
            }
        }
        transaction.open_table(SALT)?.insert((), salt)?;
        transaction.commit()?;
        self.journal.restart(salt);
        Ok(())
    }
}

/// One role's table, and the lock that its leader holds.
#[derive(Clone)]
pub struct Role {
    directory: Arc<Directory>,
    table: Arc<str>,
    leader_lock: LeaderLock,
}

impl Role {
    pub async fn campaign(&self, min_term: u64) -> Leader {
        let leader_lock = self.leader_lock.clone().lock_owned().await;
        loop {
            if let Some(term) = self.run(move |role, files| role.next_term(files, min_term)).await {
                let committer = Committer { role: self.clone(), leader_lock: Some(leader_lock) };
                return Leader::new(
                    term,
                    Moment::now(),
                    watch::Sender::new(LeaderState::Exclusive),
                    Backend::Embedded(committer),
                );
            }
        }
    }

    pub fn scan(&self, start: Vec<u8>, end: Option<Vec<u8>>) -> Scan {
        Scan { role: self.clone(), snapshot: None, start, end, page_keys: PAGE_KEYS }
    }

    fn definition(&self) -> TableDefinition<'_, Bytes, Bytes> {
        TableDefinition::new(&self.table)
    }

    fn commit(&self, files: &mut Files, batch: Batch) -> anyhow::Result<()> {
        files.commit(journal::Entry { table: self.table.to_string(), batch })
    }

    fn next_term(&self, files: &mut Files, min_term: u64) -> anyhow::Result<u64> {
        let transaction = files.database.begin_write()?;
        let mut terms = transaction.open_table(TERMS)?;
        let term = min_term.max(terms.get(&*self.table)?.map_or(0, |term| term.value()) + 1);
        terms.insert(&*self.table, term)?;
        drop(terms);
        transaction.commit()?;
        Ok(term)
    }

    /// Runs `work` off the runtime's threads. `None` means that the disk failed.
    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self, &mut Files) -> anyhow::Result<T> + Send + 'static,
    ) -> Option<T> {
        let role = self.clone();
        spawn_blocking(move || role.run_here(work)).await.ok()?
    }

    fn run_here<T>(&self, work: impl FnOnce(&Self, &mut Files) -> anyhow::Result<T>) -> Option<T> {
        let outcome = self.directory.with_files(|files| work(self, files));
        let path = self.directory.path.display();
        let failure = format_args!("the store in {path} failed; check its disk for free space and errors");
        let outcome = catena_wire::conditions::watch("store_fails", failure, outcome);
        if outcome.is_none() {
            std::thread::sleep(PAUSE_AFTER_FAILURE);
        }
        outcome
    }
}

/// The leader's right to write. Dropping it lets the next candidate lead.
pub struct Committer {
    role: Role,
    leader_lock: Option<OwnedMutexGuard<()>>,
}

impl Committer {
    pub async fn commit(&mut self, batch: Batch) -> Result<(), Deposed> {
        self.role.run(|role, files| role.commit(files, batch)).await.ok_or(Deposed)
    }

    pub fn commit_blocking(&mut self, batch: Batch) -> Result<(), Deposed> {
        self.role.run_here(|role, files| role.commit(files, batch)).ok_or(Deposed)
    }

    pub fn resign(&mut self) {
        self.leader_lock = None;
    }
}

/// Reads a range in pages, all from one snapshot of the database.
pub struct Scan {
    role: Role,
    snapshot: Option<Arc<ReadOnlyTable<Bytes, Bytes>>>,
    start: Vec<u8>,
    end: Option<Vec<u8>>,
    page_keys: usize,
}

impl Scan {
    pub fn limit_page(&mut self, keys: usize) {
        self.page_keys = keys;
    }

    pub async fn next_page(&mut self) -> Result<Vec<Entry>, Expired> {
        let (snapshot, start, end) = (self.snapshot.clone(), self.start.clone(), self.end.clone());
        let page_keys = self.page_keys;
        let read = self.role.run(move |role, files| {
            let table = match snapshot {
                Some(table) => table,
                None => match files.current()?.begin_read()?.open_table(role.definition()) {
                    Err(TableError::TableDoesNotExist(_)) => return Ok((None, Vec::new())),
                    table => Arc::new(table?),
                },
            };
            let page = read_page(&table, &start, end.as_deref(), page_keys)?;
            Ok((Some(table), page))
        });
        let (snapshot, page) = read.await.ok_or(Expired)?;
        self.snapshot = snapshot;
        if let Some((last, _)) = page.last() {
            self.start = key_after(last);
        }
        Ok(page)
    }
}

fn read_page(
    table: &ReadOnlyTable<Bytes, Bytes>,
    start: &[u8],
    end: Option<&[u8]>,
    keys: usize,
) -> anyhow::Result<Vec<Entry>> {
    if end.is_some_and(|end| end <= start) {
        return Ok(Vec::new());
    }
    let range = table.range((Bound::Included(start), end.map_or(Bound::Unbounded, Bound::Excluded)))?;
    let entries = range.map(|entry| entry.map(|(key, value)| (key.value().to_vec(), value.value().to_vec())));
    Ok(entries.take(keys).collect::<Result<_, _>>()?)
}
