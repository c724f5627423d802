//! Raises the remembered size of the files that are being read, once another host has extended them.
//!
//! The kernel ends an asynchronous read, a copy or a mapping at that size without a request. So nothing else would show
//! the new bytes to a program that follows a file and never calls `stat`.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use catena_client::{Attributes, Client, InodeId};
use parking_lot::Mutex;

use super::ToErrno;
use crate::kernel::files::Files;

const INTERVAL: Duration = Duration::from_secs(1);

/// Follows the sizes of open files, until it is dropped.
pub struct Growth {
    client: Client,
    files: Arc<Files>,
    /// Held while a size is raised. A handover holds it too, since a successor must know every size.
    pub raising: Mutex<()>,
}

impl Growth {
    pub fn start(client: Client, files: Arc<Files>) -> std::io::Result<Arc<Self>> {
        let growth = Arc::new(Self { client, files, raising: Mutex::default() });
        let weak: Weak<Self> = Arc::downgrade(&growth);
        let repeat = move || {
            while weak.upgrade().inspect(|growth| growth.follow_open_files()).is_some() {
                std::thread::sleep(INTERVAL);
            }
        };
        std::thread::Builder::new().name("growth".into()).spawn(repeat).map(|_| growth)
    }

    /// A file that is open for writing is left out unless it is mapped, so that writers do not poll meta.
    fn follow_open_files(&self) {
        let mut is_writable = BTreeMap::<InodeId, bool>::new();
        for (_, inode, options) in self.client.open_handles() {
            *is_writable.entry(inode).or_default() |= options.write;
        }
        for (inode, is_writable) in is_writable {
            if !is_writable || !self.files.nodes_with_pages(inode).is_empty() {
                self.follow(inode, Client::published_attributes);
            }
        }
    }

    /// Raises the remembered size to what `getattr` gives.
    pub fn follow(&self, inode: InodeId, getattr: fn(&Client, InodeId) -> catena_client::Result<Attributes>) {
        let fetch = || getattr(&self.client, inode).errno();
        if self.files.nodes_shorter_than(inode, u64::MAX).is_empty() {
            return;
        }
        let Ok(found) = getattr(&self.client, inode) else { return };
        for node in self.files.nodes_shorter_than(inode, found.size) {
            let _raising = self.raising.lock();
            let _ = self.files.raise_to_true_size(node, fetch);
        }
    }
}
