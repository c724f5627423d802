//! Takes over from an earlier serving process, and hands over to the next.
//!
//! | State | After a crash | After a planned handover |
//! |---|---|---|
//! | Nodes, their dentries and renamers; retried opens | Exact | Exact |
//! | Lookup counts and readers' handles | Too many, by the requests that were in flight: see [`Leftovers`] | Exact |
//! | A file's remembered size | An upper bound, until the kernel is asked | The same |
//! | The supervisor's inflations | Exact, from [its list](crate::fuse::followed_nodes) | The same |
//! | Pages | Dropped, as their leases are gone | Dropped |
//! | Baselines | Hashes and recent copies, so an older page that another writer changed too cannot be merged | Hashes and copies |
//! | Kept pages | Lost | Checked, and then lost |
//! | What the kernel caches of snapshots | Kept | Kept |
//! | Watched names | Lost, so a rename or a removal can fail with `ESTALE` | Exact |
//! | Read-ahead windows | Learned again | Kept |

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_client::{Client, Handle, InodeId};
use parking_lot::{Mutex, RwLockWriteGuard};

use super::Adapter;
use crate::fuse::Device;
use crate::kernel::files::Files;
use crate::kernel::kept_pages::Check;
use crate::kernel::nodes::Nodes;
use crate::kernel::records::Saved;

/// How long the kernel gets to act on an entry reply, or to send `FORGET` for a node that it has evicted. The wait is in
/// steps, so that a pause of this whole process counts as one step only.
const SETTLING_STEPS: u32 = 50;
const SETTLING_STEP: Duration = Duration::from_millis(100);

/// The records that are true only while no request is served. Dropping this before the table is closed removes them,
/// and the adapter may then serve again.
pub struct HandedOver {
    _records: Vec<Saved>,
}

impl Adapter {
    /// Call shortly before [`Self::hand_over`], while requests are still being served. It leaves that less to copy.
    pub fn prepare_hand_over(&self) {
        self.baselines.prepare_hand_over();
        // The kept pages end with this process.
        self.check_kept_pages(Check::All);
    }

    /// Call when requests stop being received for a handover, and when it is called off.
    pub fn set_quiescing(&self, is_quiescing: bool) {
        self.own_files.is_quiescing.store(is_quiescing, std::sync::atomic::Ordering::Relaxed);
        self.sizes.is_quiescing.store(is_quiescing, std::sync::atomic::Ordering::Relaxed);
    }

    /// Waits until no remembered size is being raised. None is raised then, until the guard is dropped.
    pub fn stop_raises(&self, deadline: Instant) -> Option<RwLockWriteGuard<'_, ()>> {
        self.sizes.changing.try_write_until(deadline)
    }

    /// Saves the state that a crash would lose. No request may be in progress, and no [raise](Self::stop_raises).
    pub fn hand_over(&self) -> anyhow::Result<HandedOver> {
        self.read_windows.revoke_all();
        self.await_paused_discards()?;
        self.files.heed_all_inflations();
        self.records.check_complete()?;
        let mut records = self.baselines.hand_over()?;
        records.extend(self.approvals.hand_over(&self.records)?);
        records.extend(self.windows.hand_over()?);
        Ok(HandedOver { _records: records })
    }

    /// Call after [`Self::hand_over`], before any lease goes back. Returns false if some pages may be left.
    pub fn drop_last_pages(&self) -> bool {
        self.mapped.drop_pages(&self.device, |node| self.client.may_have_pages(self.nodes.inode(node)))
    }

    /// Starts the work that waits for requests to be served, and so must not hold up the start.
    pub(super) fn take_over(&self) -> anyhow::Result<()> {
        self.baselines.free_all_unless(|inode| self.client.is_open_for_writing(inode));
        self.report_unpaused_discards();
        for (handle, inode, _) in self.client.open_handles() {
            if self.client.is_following(inode) {
                self.files.list(inode.0, handle)?;
            }
        }
        for node in self.files.with_pages() {
            let inode = self.nodes.inode(node);
            if self.client.is_open(inode) {
                self.note_mapped(node);
            }
            self.client.drop_stale_pages(inode);
        }
        if !self.nodes.is_empty() || !self.leftovers.handles.lock().is_empty() {
            let leftovers = self.leftovers.clone();
            std::thread::Builder::new().name("leftovers".into()).spawn(move || leftovers.sweep())?;
        }
        Ok(())
    }
}

/// The nodes and handles that a dead process recorded but the kernel does not have: the reply never left, or the
/// kernel's `FORGET` died with the process. They would stay for ever, so each successor asks the kernel which nodes it
/// still has. An open file keeps its node, so a handle on an inode that has no node is a leftover.
pub struct Leftovers {
    client: Client,
    device: Arc<Device>,
    files: Arc<Files>,
    nodes: Arc<Nodes>,
    /// Every inherited handle. Numbers are not reused, so releasing one that the kernel has released does nothing.
    handles: Mutex<HashMap<InodeId, Vec<Handle>>>,
}

impl Leftovers {
    pub fn new(client: Client, files: Arc<Files>, device: Arc<Device>) -> Self {
        let mut handles = HashMap::<_, Vec<_>>::new();
        client
            .open_handles()
            .into_iter()
            .for_each(|(handle, inode, _)| handles.entry(inode).or_default().push(handle));
        Self { client, device, nodes: files.nodes(), files, handles: Mutex::new(handles) }
    }

    /// Releases the inherited handles on `inode`, unless the kernel still has it.
    pub fn release_handles(&self, inode: InodeId) {
        let has_handles = self.handles.lock().contains_key(&inode);
        // The node of a view is not recorded, so only the kernel knows of it.
        if has_handles && !self.nodes.has_any(inode) && !self.device.has_node(inode.0) {
            let unused = self.handles.lock().remove(&inode).unwrap_or_default();
            unused.into_iter().for_each(|handle| drop(self.client.release(handle)));
        }
    }

    fn sweep(&self) {
        let device = &self.device;
        let settle = || (0..SETTLING_STEPS).for_each(|_| std::thread::sleep(SETTLING_STEP));
        settle();
        let mut absent = self.nodes.inherited();
        absent.retain(|&node| !device.has_node(node));
        settle();
        absent.retain(|&node| !device.has_node(node) && self.files.forget_inherited(node));
        tracing::debug!("removed {} nodes that the kernel no longer has", absent.len());
        let inodes = Vec::from_iter(self.handles.lock().keys().copied());
        inodes.into_iter().for_each(|inode| self.release_handles(inode));
    }
}
