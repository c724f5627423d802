//! A store in one file, for a cluster on one machine.
//!
//! The directory is locked for as long as it is open, so the only rivals are in this process, and an
//! election is a queue for a mutex. After a failed write the leader is deposed and the file is opened afresh,
//! so that the next one reads what is really there.

use std::collections::HashMap;
use std::fs::{self, File};
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use tokio::sync::{OwnedMutexGuard, watch};
use tokio::task::spawn_blocking;

use crate::leader::Standing;
use crate::{Backend, Batch, Deposed, Entry, Expired, Leader, key_after};

const TERMS: TableDefinition<&str, u64> = TableDefinition::new("terms");
const PAGE_KEYS: usize = 4096;
const CACHE_BYTES: usize = 64 << 20;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

type Bytes = &'static [u8];
type Office = Arc<tokio::sync::Mutex<()>>;

pub struct Directory {
    path: PathBuf,
    database: Mutex<Option<Arc<Database>>>,
    offices: Mutex<HashMap<String, Office>>,
    _lock: File,
}

impl Directory {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let context = || format!("cannot open the store in {}", path.display());
        fs::create_dir_all(path).with_context(context)?;
        let lock = File::open(path).with_context(context)?;
        lock.try_lock()
            .context("another process has it: give each its own directory, or use etcd for standbys")
            .with_context(context)?;
        let directory = Self {
            path: path.to_owned(),
            database: Mutex::default(),
            offices: Mutex::default(),
            _lock: lock,
        };
        directory.database().with_context(context)?;
        // The names that lead to the file must be as durable as what is committed to it.
        for ancestor in fs::canonicalize(path)?.ancestors().take(2) {
            File::open(ancestor).and_then(|ancestor| ancestor.sync_all()).with_context(context)?;
        }
        Ok(directory)
    }

    pub fn role(self: &Arc<Self>, name: &str) -> Role {
        let office = self.offices.lock().entry(name.to_owned()).or_default().clone();
        Role { directory: self.clone(), table: format!("role/{name}").into(), office }
    }

    fn database(&self) -> anyhow::Result<Arc<Database>> {
        let mut slot = self.database.lock();
        if let Some(database) = &*slot {
            return Ok(database.clone());
        }
        let database =
            Database::builder().set_cache_size(CACHE_BYTES).create(self.path.join("store.redb"))?;
        Ok(slot.insert(Arc::new(database)).clone())
    }
}

#[derive(Clone)]
pub struct Role {
    directory: Arc<Directory>,
    table: Arc<str>,
    office: Office,
}

impl Role {
    pub async fn campaign(&self) -> Leader {
        let office = self.office.clone().lock_owned().await;
        loop {
            if let Some(term) = self.run(Self::next_term).await {
                let committer = Committer { role: self.clone(), office: Some(office) };
                return Leader::new(
                    term,
                    watch::Sender::new(Standing::Unopposed),
                    Backend::Embedded(committer),
                );
            }
        }
    }

    pub fn scan(&self, start: Vec<u8>, end: Option<Vec<u8>>) -> Scan {
        Scan { role: self.clone(), snapshot: None, start, end }
    }

    fn definition(&self) -> TableDefinition<'_, Bytes, Bytes> {
        TableDefinition::new(&self.table)
    }

    fn next_term(&self, database: &Database) -> anyhow::Result<u64> {
        let transaction = database.begin_write()?;
        let mut terms = transaction.open_table(TERMS)?;
        let term = terms.get(&*self.table)?.map_or(0, |term| term.value()) + 1;
        terms.insert(&*self.table, term)?;
        drop(terms);
        transaction.commit()?;
        Ok(term)
    }

    fn apply(&self, database: &Database, batch: &Batch) -> anyhow::Result<()> {
        let transaction = database.begin_write()?;
        let mut table = transaction.open_table(self.definition())?;
        for (key, value) in batch.changes() {
            match value {
                Some(value) => table.insert(key, value)?,
                None => table.remove(key)?,
            };
        }
        drop(table);
        Ok(transaction.commit()?)
    }

    /// Runs `work` off the runtime's threads. `None` means that the disk failed.
    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self, &Database) -> anyhow::Result<T> + Send + 'static,
    ) -> Option<T> {
        let role = self.clone();
        let outcome = spawn_blocking(move || work(&role, &*role.directory.database()?)).await;
        match outcome.unwrap_or_else(|error| Err(error.into())) {
            Ok(value) => Some(value),
            Err(error) => {
                let path = self.directory.path.display();
                tracing::error!("the store in {path} failed; check its disk for room and errors: {error:#}");
                self.directory.database.lock().take();
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                None
            }
        }
    }
}

pub struct Committer {
    role: Role,
    office: Option<OwnedMutexGuard<()>>,
}

impl Committer {
    pub async fn commit(&mut self, batch: Batch) -> Result<(), Deposed> {
        self.role.run(move |role, database| role.apply(database, &batch)).await.ok_or(Deposed)
    }

    pub fn vacate(&mut self) {
        self.office = None;
    }
}

pub struct Scan {
    role: Role,
    snapshot: Option<Arc<ReadOnlyTable<Bytes, Bytes>>>,
    start: Vec<u8>,
    end: Option<Vec<u8>>,
}

impl Scan {
    pub async fn next_page(&mut self) -> Result<Vec<Entry>, Expired> {
        let (snapshot, start, end) = (self.snapshot.clone(), self.start.clone(), self.end.clone());
        let read = self.role.run(move |role, database| {
            let table = match snapshot {
                Some(table) => table,
                None => match database.begin_read()?.open_table(role.definition()) {
                    Err(TableError::TableDoesNotExist(_)) => return Ok((None, Vec::new())),
                    table => Arc::new(table?),
                },
            };
            let page = read_page(&table, &start, end.as_deref())?;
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
) -> anyhow::Result<Vec<Entry>> {
    if end.is_some_and(|end| end <= start) {
        return Ok(Vec::new());
    }
    let range = table.range((Bound::Included(start), end.map_or(Bound::Unbounded, Bound::Excluded)))?;
    let entries = range.map(|entry| entry.map(|(key, value)| (key.value().to_vec(), value.value().to_vec())));
    Ok(entries.take(PAGE_KEYS).collect::<Result<_, _>>()?)
}
