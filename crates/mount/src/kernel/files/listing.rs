//! Keeps the [supervisor's list](FollowedNodes) of the nodes that are open for reading, and learns of its inflations.
//!
//! Invariant: no size is used before [`Files::heed_supervisor`] has been called for its node, under the same lock.

use std::collections::{HashMap, HashSet};

use catena_client::Handle;
use rustix::io::Result;

use super::Files;
use crate::fuse::followed_nodes::{Answering, Claim, FollowedNodes, Inflation, Listing};
use crate::kernel::file::KernelFile;
use crate::kernel::sizes::RememberedSize;

/// A node's entry in the list, and the handles that need it.
pub struct Listed {
    listing: Listing,
    handles: HashSet<Handle>,
}

impl Files {
    pub(super) fn inherit_listings(followed: &FollowedNodes, table: &mut HashMap<u64, Box<KernelFile>>) {
        for listing in followed.take_over() {
            match table.get_mut(&followed.node(listing)) {
                Some(file) => file.listed = Some(Box::new(Listed { listing, handles: HashSet::new() })),
                None => _ = followed.remove(listing),
            }
        }
    }

    /// Call before a handle that can read is given to the kernel.
    pub fn list(&self, node: u64, handle: Handle) -> Result<()> {
        let add = |file: &mut KernelFile| {
            let mut listed = match file.listed.take() {
                Some(listed) => listed,
                None => Box::new(Listed { listing: self.followed.add(node)?, handles: HashSet::new() }),
            };
            listed.handles.insert(handle);
            file.listed = Some(listed);
            Ok(())
        };
        self.change(node, add).unwrap_or(Ok(()))
    }

    /// Call when any handle is released.
    pub fn unlist(&self, node: u64, handle: Handle) {
        self.change(node, |file| {
            file.listed.take_if(|listed| {
                listed.handles.remove(&handle);
                listed.handles.is_empty() && self.followed.remove(listed.listing)
            })
        });
    }

    /// Removes a node that the kernel has forgotten. One that the supervisor is inflating stays, since the kernel may have it again
    /// by then.
    pub(super) fn remove(&self, table: &mut HashMap<u64, Box<KernelFile>>, node: u64) {
        let Some(file) = table.get_mut(&node) else { return };
        self.heed_supervisor(node, file);
        if file.listed.as_ref().is_none_or(|listed| self.followed.remove(listed.listing)) {
            table.remove(&node);
        }
    }

    /// As [`Self::change`], for deciding on an answer. The inner result is `None`, and nothing has changed, if `decide` gives that or
    /// the supervisor has come first. An answer needs no [`Claim`] if a later inflation makes the kernel ignore it.
    pub fn claim_answer<T>(
        &self,
        node: u64,
        claim: Option<(Claim, Answering)>,
        decide: impl FnOnce(&mut RememberedSize) -> Option<T>,
    ) -> Option<Option<T>> {
        self.change(node, |file| {
            let Some(listed) = &file.listed else { return decide(&mut file.size) };
            let mut size = file.size.clone();
            let is_first = || {
                self.followed.inflation(listed.listing).is_none()
                    && claim.is_none_or(|(claim, answering)| {
                        self.followed.claim(listed.listing, claim, answering)
                    })
            };
            decide(&mut size).filter(|_| is_first()).inspect(|_| file.size = size)
        })
    }

    pub(super) fn heed_supervisor(&self, node: u64, file: &mut KernelFile) {
        let Some(listing) = file.listed.as_ref().map(|listed| listed.listing) else { return };
        let Some(inflation) = self.followed.inflation(listing) else { return };
        file.size.note_inflation(inflation == Inflation::Done);
        file.save(node, &self.records);
        if inflation == Inflation::Done {
            self.followed.acknowledge(listing);
        }
    }

    /// Records all that the supervisor has inflated, for a successor of a release that has no such list.
    pub fn heed_all_inflations(&self) {
        self.followed
            .listed()
            .into_iter()
            .for_each(|listing| _ = self.look(self.followed.node(listing), |_| ()));
    }

    /// Call after each change to the file.
    pub(super) fn inform_supervisor(&self, file: &KernelFile) {
        if let Some(listed) = &file.listed {
            let size = file.size.low().min(file.paged_size);
            self.followed.set_paged_size(listed.listing, file.has_pages.then_some(size));
        }
    }
}
