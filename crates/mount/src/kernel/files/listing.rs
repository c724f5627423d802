//! Keeps the [supervisor's list](FollowedNodes) of the nodes that are open for reading, and learns of its inflations.

use rustix::io::Result;

use super::Files;
use crate::fuse::abi::InHeader;
use crate::fuse::followed_nodes::{FollowedNodes, Inflation};
use crate::kernel::file::KernelFile;
use crate::kernel::sizes::RememberedSize;

impl Files {
    pub(super) fn inherit_listings(&self) {
        let mut table = self.table.lock();
        for (node, listing) in self.followed.take_over() {
            match table.get_mut(&node) {
                Some(file) => file.listing = Some(listing),
                None => _ = self.followed.remove(listing),
            }
        }
    }

    /// Call once the client follows the file through the new handle.
    pub fn list(&self, node: u64) -> Result<()> {
        let mut table = self.table.lock();
        let Some(file) = table.get_mut(&node) else { return Ok(()) };
        file.listed_opens += 1;
        file.listing = Some(file.listing.map_or_else(|| self.followed.add(node), Ok)?);
        Ok(())
    }

    pub fn unlist_unless(&self, node: u64, is_followed: impl FnOnce() -> bool) {
        let opens = self.look(node, |file| file.listing.and(Some(file.listed_opens))).flatten();
        if opens.is_some() && !is_followed() {
            self.change(node, |file| {
                file.listing.take_if(|it| opens == Some(file.listed_opens) && self.followed.remove(*it))
            });
        }
    }

    /// As [`Self::change`], for the answer to `request`: see [`FollowedNodes::claim`]. The inner result is `None`, and nothing
    /// has changed, if the answer must wait.
    pub fn claim_answer<T>(
        &self,
        node: u64,
        request: Option<InHeader>,
        answer: impl FnOnce(&mut RememberedSize) -> Option<T>,
    ) -> Option<Option<T>> {
        let list: &FollowedNodes = &self.followed;
        self.change(node, |file| {
            let mut size = file.size.clone();
            let claim =
                |it| request.map_or_else(|| list.inflation(it).is_none(), |request| list.claim(it, request));
            answer(&mut size).filter(|_| file.listing.is_none_or(claim)).inspect(|_| file.size = size)
        })
    }

    /// Call when `request` no longer holds the inode lock, and any answer that was claimed for it has left.
    pub fn release_lock(&self, node: u64, request: u64) {
        self.change(node, |file| {
            file.size.release(request);
            file.listing.inspect(|&listing| self.followed.note_answered(listing));
        });
    }

    /// Call before each use of the node's size.
    pub(super) fn heed_supervisor(&self, node: u64, file: &mut KernelFile) {
        let Some(listing) = file.listing else { return };
        let Some(inflation) = self.followed.inflation(listing) else { return };
        file.size.note_inflation(inflation == Inflation::Done);
        file.save(node, &self.records);
        if inflation == Inflation::Done {
            self.followed.acknowledge(listing);
        }
    }
}
