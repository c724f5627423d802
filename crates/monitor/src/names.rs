//! Finds the paths of the hot files in the manager's status.
//!
//! Storage servers know only inodes, and a file does not record its names, so meta has to search for them. That is done
//! only while someone is viewing the status, and the results are cached.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use catena_types::InodeId;
use catena_wire::manager::Status;
use catena_wire::meta::{Meta, Reply, Request, VolumeId};
use catena_wire::{Endpoint, LeaderClient};
use parking_lot::Mutex;
use serde::Serialize;

/// A file that is renamed shows under its old name for this long.
const CACHE_LIFETIME: Duration = Duration::from_secs(10);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);

/// One of the busiest files. Its rates are in bytes a second, and count a write once, not once for each replica.
#[derive(Clone, Debug, Serialize)]
pub struct HotFile {
    pub inode: InodeId,
    /// The last path that was found for it, if any has been.
    pub path: Option<String>,
    pub is_deleted: bool,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

/// The result of the latest search for one inode.
struct Found {
    at: Instant,
    path: Option<String>,
    is_deleted: bool,
}

/// A cache of hot files' paths, which [`Self::learn`] fills by asking the meta leaders.
pub struct Names {
    endpoint: Endpoint,
    known: Mutex<BTreeMap<InodeId, Found>>,
}

impl Names {
    /// It needs an admin's or a server's credentials.
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, known: Mutex::default() }
    }

    pub fn hot_files(&self, status: &Status) -> Vec<HotFile> {
        let known = self.known.lock();
        let files = status.file_traffic.iter().map(|file| HotFile {
            inode: file.inode,
            path: known.get(&file.inode).and_then(|found| found.path.clone()),
            is_deleted: known.get(&file.inode).is_some_and(|found| found.is_deleted),
            read_bytes: file.read_bytes,
            written_bytes: file.written_bytes,
        });
        files.collect()
    }

    /// Looks up the paths that are not cached, for at most `limit`.
    pub async fn learn(&self, status: &Status, limit: Duration) {
        let (deadline, mut wanted) = (Instant::now() + limit, BTreeMap::<_, BTreeSet<_>>::new());
        {
            let mut known = self.known.lock();
            known.retain(|_, found| found.at.elapsed() < 3 * CACHE_LIFETIME);
            let is_fresh = |inode| known.get(&inode).is_some_and(|found| found.at.elapsed() < CACHE_LIFETIME);
            for file in status.file_traffic.iter().filter(|file| !is_fresh(file.inode)) {
                wanted.entry(VolumeId::of(file.inode)).or_default().insert(file.inode);
            }
        }
        for (volume, inodes) in wanted {
            self.search(status, volume, inodes, deadline).await;
        }
    }

    async fn search(
        &self,
        status: &Status,
        volume: VolumeId,
        mut inodes: BTreeSet<InodeId>,
        deadline: Instant,
    ) {
        let metas = status.metas_of(volume.0.into());
        let (leader, mut page) = (LeaderClient::<Meta>::new(&self.endpoint, &metas), Some(None));
        while let Some(after) = page.filter(|_| !inodes.is_empty()) {
            let request = Request::Paths { inodes: inodes.iter().copied().collect(), after };
            let Ok(Ok(Reply::Paths { paths, next })) = leader.call(&request, ATTEMPT_TIMEOUT, deadline).await
            else {
                return;
            };
            for (inode, path) in paths.into_iter().filter(|(inode, _)| inodes.remove(inode)) {
                let path = Some(volume.show_path(&path));
                self.known.lock().insert(inode, Found { at: Instant::now(), path, is_deleted: false });
            }
            // A search of several pages can miss a file that is renamed meanwhile, so it starts again. Meta
            // answers in one page once only deleted files are left.
            page = (next.is_some() || after.is_some()).then_some(next);
        }
        let mut known = self.known.lock();
        for inode in inodes {
            let path = known.remove(&inode).and_then(|found| found.path);
            known.insert(inode, Found { at: Instant::now(), path, is_deleted: true });
        }
    }
}
