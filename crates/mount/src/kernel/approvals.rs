//! Tells meta who is renaming or removing, so that it can check permissions against what the names lead to by then.
//!
//! FUSE gives the caller's user ID, but not its groups or capabilities, so meta may refuse what the kernel rightly
//! allowed. The mount then starts to *watch* the names and answers `ESTALE`, on which the kernel repeats the call once,
//! with new lookups and checks. If the refusal was right, the kernel now gives the error itself. Otherwise the request
//! comes again, and the watch shows what the kernel has approved.
//!
//! The kernel holds the lock of a name's directory from that lookup until the request is answered. So a watch that
//! began during an earlier request has seen the lookups of this one. It may have seen those of other callers too, and
//! counts only if all of them had the same result.
//!
//! The kernel also subtracts one from the link count that its lookup found, and refuses to link a descriptor once that
//! is zero. So the call is likewise repeated if an open file that had one name has got another meanwhile.

use std::collections::{HashMap, HashSet};

use catena_client::{Attributes, Ownership, Requester};
use parking_lot::Mutex;
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};

use super::nodes::Dentry;
use super::records::{Records, Saved, WATCH};
use crate::adapter::ToErrno;
use crate::fuse::abi::InHeader;

/// A watch stays if the kernel itself refuses the repeated call. Dropping one can only cause a refusal.
const MAX_WATCHES: usize = 4096;

/// The names that are being watched, each with what the kernel's lookups of it have found.
pub struct Approvals {
    watches: Mutex<HashMap<Dentry, LookupHistory>>,
    /// The names whose latest lookup found an open file with one link.
    last_links: Mutex<HashSet<Dentry>>,
    /// The threads whose call the kernel is about to repeat.
    refused_threads: Mutex<HashSet<u32>>,
}

/// What the lookups of a watched name have returned since the watch began.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum LookupHistory {
    NoLookupYet,
    Always(Ownership),
    AbsentOrVaried,
}

impl Approvals {
    /// Continues with the watches of a planned handover. Their records are removed, as the next lookup outdates them.
    pub fn restore(records: &Records) -> anyhow::Result<Self> {
        let watches = records.inherit(WATCH).map(|found| found.map(|(watch, _)| watch));
        Ok(Self {
            watches: Mutex::new(watches.collect::<anyhow::Result<_>>()?),
            last_links: Mutex::default(),
            refused_threads: Mutex::default(),
        })
    }

    pub fn hand_over(&self, records: &Records) -> anyhow::Result<Vec<Saved>> {
        self.watches.lock().iter().map(|watch| records.add(WATCH, &watch)).collect()
    }

    /// Call before any lookup is answered.
    pub fn note_links(&self, dentry: &Dentry, is_last_link_of_open_file: bool) {
        let mut last_links = self.last_links.lock();
        if !is_last_link_of_open_file {
            last_links.remove(dentry);
            return;
        }
        if last_links.len() >= MAX_WATCHES {
            last_links.clear();
        }
        last_links.insert(dentry.clone());
    }

    /// Call before any lookup is answered, even with an error.
    pub fn note_lookup(&self, dentry: &Dentry, found: Option<&Attributes>) {
        let mut watches = self.watches.lock();
        let Some(watch) = watches.get_mut(dentry) else { return };
        let seen = found.map_or(
            LookupHistory::AbsentOrVaried,
            |&Attributes { kind, uid, gid, permissions, .. }| {
                LookupHistory::Always(Ownership { kind, uid, gid, permissions })
            },
        );
        *watch = if [LookupHistory::NoLookupYet, seen].contains(watch) {
            seen
        } else {
            LookupHistory::AbsentOrVaried
        };
    }

    /// Makes a `change` for a request's caller. The `dentries` are the old name and, for a rename, the new one.
    pub fn request(
        &self,
        InHeader { uid, pid: thread, .. }: InHeader,
        dentries: &[&Dentry],
        change: impl FnOnce(Requester) -> catena_client::Result<()>,
    ) -> Result<()> {
        let mut requester = Requester::user(uid);
        // The kernel repeats a call only once. Another call can end a watch.
        let may_be_repeated = self.refused_threads.lock().remove(&thread)
            || dentries.iter().any(|dentry| self.watches.lock().contains_key(dentry));
        requester.expects_last_link =
            !may_be_repeated && dentries.last().is_some_and(|dentry| self.last_links.lock().remove(dentry));
        for (approved, dentry) in requester.approved.iter_mut().zip(dentries) {
            if let Some(LookupHistory::Always(ownership)) = self.watches.lock().remove(dentry) {
                *approved = Some(ownership);
            }
        }
        match change(requester) {
            Err(error) if error.blames_requester() || error.errno() == libc::ESTALE => {
                self.watch(thread, dentries);
                Err(Errno::STALE)
            }
            outcome => outcome.errno(),
        }
    }

    fn watch(&self, thread: u32, dentries: &[&Dentry]) {
        let (mut watches, mut threads) = (self.watches.lock(), self.refused_threads.lock());
        if watches.len().max(threads.len()) >= MAX_WATCHES {
            watches.clear();
            threads.clear();
        }
        threads.insert(thread);
        watches.extend(dentries.iter().map(|&dentry| (dentry.clone(), LookupHistory::NoLookupYet)));
    }
}
