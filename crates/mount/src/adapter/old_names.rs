//! Answers the lookups that race with [this host's rename](crate::kernel::own_renames) of a directory.

use std::time::{Duration, Instant};

use catena_client::{Attributes, Interrupt};
use rustix::io::{Errno, Result};

use super::Adapter;
use super::attributes::entry_reply;
use crate::fuse::abi::InHeader;
use crate::fuse::caller;
use crate::kernel::nodes::Dentry;
use crate::kernel::own_renames::OwnRename;

const POLL_INTERVAL: Duration = Duration::from_micros(250);
const MAX_LOOKS: usize = 100;

impl Adapter {
    /// The reply to a lookup that `began` then and has `found` this, if the kernel may be checking its record of a renamed directory.
    pub(super) fn lookup_of_old_name(
        &self,
        header: InHeader,
        dentry: &Dentry,
        began: Instant,
        found: Option<&Attributes>,
    ) -> Result<Option<Vec<u8>>> {
        let has_left = |it: &OwnRename| found.is_none_or(|found| found.inode != self.nodes.inode(it.node));
        let (node, renamed_at) = loop {
            match self.own_renames.from(dentry) {
                None => return Ok(None),
                Some(rename) if !has_left(&rename) => {
                    if rename.succeeded_at.is_some_and(|at| at < began) {
                        self.own_renames.forget(dentry);
                    }
                    return Ok(None);
                }
                Some(OwnRename { node, succeeded_at: Some(at) }) => break (node, at),
                Some(_) if Interrupt::current().is_raised() => return Err(Errno::INTR),
                Some(_) => std::thread::sleep(POLL_INTERVAL),
            }
        };
        // A rename has the parent's lock, which the lookup of any name that is not cached needs.
        let is_of_cached_name = began <= renamed_at
            || found.is_none()
                && self.inspections.run(header, move || checks_cached_name(header.pid)) == Some(true);
        if is_of_cached_name
            && let Ok(attributes) = self.client.getattr(self.nodes.inode(node))
            && self.nodes.select_renamed(node).is_some()
        {
            self.apply_owners(node, header, &attributes);
            return Ok(Some(entry_reply(node, attributes)));
        }
        Ok(None)
    }
}

fn checks_cached_name(thread: u32) -> Option<bool> {
    // The first look waits until the thread sleeps. The second is void if the thread was still on its way there.
    for _ in 0..MAX_LOOKS {
        caller::system_call(thread)?;
        if let Some(stack) = caller::kernel_stack(thread).ok()? {
            return Some(stack.contains("fuse_dentry_revalidate"));
        }
    }
    None
}
