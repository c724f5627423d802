//! Answers the lookups that race with [this host's rename](crate::kernel::own_renames) of a directory.

use std::time::{Duration, Instant};

use catena_client::{Attributes, Interrupt, Kind};
use rustix::io::{Errno, Result};

use super::Adapter;
use super::attributes::entry_reply;
use crate::fuse::abi::InHeader;
use crate::fuse::caller;
use crate::fuse::compat::{RawCall, Width};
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
        let (node, renamed_at, is_name_reused) = loop {
            match self.own_renames.from(dentry) {
                None => return Ok(None),
                Some(rename) if !has_left(&rename) => {
                    if rename.succeeded_at.is_some_and(|at| at < began) {
                        self.own_renames.forget(dentry);
                    }
                    return Ok(None);
                }
                Some(OwnRename { node, succeeded_at: Some(at), is_name_reused }) => {
                    break (node, at, is_name_reused);
                }
                Some(_) if Interrupt::current().is_raised() => return Err(Errno::INTR),
                Some(_) => std::thread::sleep(POLL_INTERVAL),
            }
        };
        // A rename has the parent's lock, which the lookup of any name that is not cached needs.
        let is_of_cached_name = began <= renamed_at
            || found.is_none()
                && self.inspections.run(header, move || sleeps_below(header.pid, "fuse_dentry_revalidate"))
                    == Some(true);
        let Some(Ok(attributes)) = is_of_cached_name.then(|| self.client.getattr(self.nodes.inode(node)))
        else {
            return Ok(None);
        };
        // The kernel keeps its record after this error, and after no other that fits. If it is checking another inode's
        // record, the reply below only makes it drop that record and look the name up again.
        let is_of_directory = began <= renamed_at || !is_name_reused;
        let is_owner = header.uid == attributes.uid;
        let next_step = if is_of_directory {
            self.inspections.run(header, move || next_step(header.pid, is_owner))
        } else {
            Some(NextStep::Asks)
        };
        let is_still_directory = found.is_some_and(|it| it.kind == Kind::Directory);
        let must_fail = match next_step {
            Some(NextStep::Asks) => true,
            Some(NextStep::ShowsKind) if is_still_directory => false,
            _ => return Err(Errno::INTR),
        };
        if self.nodes.select_renamed(node).is_none() {
            return Ok(None);
        }
        self.apply_owners(node, header, &attributes);
        if must_fail {
            // `ESTALE` makes the kernel start over, and find what has the name now.
            self.own_renames.defer_error(header.pid, node, found.map_or(Errno::NOENT, |_| Errno::STALE));
        }
        Ok(Some(entry_reply(node, attributes)))
    }
}

/// What a call does with the directory that it is looking up.
enum NextStep {
    /// It sends `GETATTR`, `SETATTR` or `STATFS`, which can fail in the lookup's place.
    Asks,
    /// It shows only that this is no symbolic link.
    ShowsKind,
}

/// `None` if the call may use the directory without a request. The kernel refuses changes by itself, unless the caller `is_owner`.
fn next_step(thread: u32, is_owner: bool) -> Option<NextStep> {
    let RawCall { number, arguments, width, .. } = caller::raw_call(thread)?;
    let only_reads = |flags: u64| {
        flags as i32 & (libc::O_ACCMODE | libc::O_CREAT | libc::O_PATH | libc::O_TRUNC) == libc::O_RDONLY
    };
    let is_synced = |flags: u64| flags as i32 & libc::AT_STATX_DONT_SYNC == 0;
    let checks_last_name = match number {
        libc::SYS_chdir | libc::SYS_faccessat | libc::SYS_faccessat2 | libc::SYS_statfs => true,
        libc::SYS_fchmodat | libc::SYS_utimensat => is_owner,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_chmod => is_owner,
        libc::SYS_openat => only_reads(arguments[2]),
        libc::SYS_newfstatat => is_synced(arguments[3]),
        libc::SYS_statx => is_synced(arguments[2]) && arguments[3] as u32 & libc::STATX_BASIC_STATS != 0,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_access | libc::SYS_lstat | libc::SYS_stat => true,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open => only_reads(arguments[1]),
        _ => false,
    };
    let reads_link = number == libc::SYS_readlinkat;
    #[cfg(target_arch = "x86_64")]
    let reads_link = reads_link || number == libc::SYS_readlink;
    let is_understood = width == Width::Bits64 && !caller::is_io_uring_worker(thread);
    // Every call checks its permission to search a directory that its path goes through.
    if checks_last_name && is_understood || sleeps_below(thread, "link_path_walk")? {
        return Some(NextStep::Asks);
    }
    (reads_link && is_understood).then_some(NextStep::ShowsKind)
}

fn sleeps_below(thread: u32, function: &str) -> Option<bool> {
    // The first look waits until the thread sleeps. The second is void if the thread was still on its way there.
    for _ in 0..MAX_LOOKS {
        caller::system_call(thread)?;
        if let Some(stack) = caller::kernel_stack(thread).ok()? {
            return Some(stack.contains(function));
        }
    }
    None
}
