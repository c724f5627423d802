//! Tells the client which processes have the descriptor of a lock that has been lost.

use std::sync::Arc;

use catena_client::{Caller, Handle, Holders, InodeId, Inspector};
use catena_os::collections::HashSet;

use crate::fuse::abi::InHeader;
use crate::fuse::budgets::{Budget, Budgets, is_over_budget};
use crate::fuse::{Inspections, processes};

/// Answers from `/proc`.
#[derive(Default)]
pub struct ProcInspector(Inspections);

impl Inspector for ProcInspector {
    fn handles_of(&self, Caller { thread, user }: Caller, inode: InodeId) -> Option<Vec<Handle>> {
        let request = InHeader { pid: thread, uid: user, ..InHeader::default() };
        let handles =
            self.0.run(request, move || processes::handles_of(thread, inode.0, &Budget::unlimited()).ok())?;
        Some(handles.into_iter().map(Handle).collect())
    }

    fn has_thread(&self, caller: Caller, thread: u32) -> bool {
        processes::are_siblings(caller.thread, thread)
    }

    fn files_of(&self, Caller { thread, user }: Caller) -> Option<HashSet<InodeId>> {
        let request = InHeader { pid: thread, uid: user, ..InHeader::default() };
        let files =
            self.0.run(request, move || processes::mappable_files(thread, &Budget::unlimited()).ok())?;
        Some(files.into_iter().map(InodeId).collect())
    }

    fn page_faults_of(&self, thread: u32) -> Option<u64> {
        self.0.run_for(0, move || processes::page_faults(thread))
    }

    fn holders_of(&self, inode: InodeId, handle: Handle) -> Option<Holders> {
        let (budgets, mut holders) = (Arc::new(Budgets::default()), Holders::default());
        for thread in processes::all().ok()? {
            let (Some(user), budgets) = (processes::user_of(thread), budgets.clone()) else { continue };
            let look = move || budgets.grant(user, |budget| look_at(thread, inode, handle, budget));
            match self.0.run_for(user, look) {
                Some(found) => holders.add(found),
                None => holders.unknown.push(Caller { thread, user }),
            }
        }
        Some(holders)
    }

    fn holder_in(&self, Caller { thread, user }: Caller, inode: InodeId, handle: Handle) -> Option<Holders> {
        let request = InHeader { pid: thread, uid: user, ..InHeader::default() };
        self.0.run(request, move || look_at(thread, inode, handle, &Budget::unlimited()))
    }
}

/// The thread's process if it has the handle, or else nobody. `None` if the look is incomplete.
fn look_at(thread: u32, inode: InodeId, handle: Handle, budget: &Budget) -> Option<Holders> {
    let is_certain = match processes::handles_of(thread, inode.0, budget) {
        Ok(handles) if !handles.contains(&handle.0) => return Some(Holders::default()),
        Err(error) if is_over_budget(&error) => return None,
        // Most such processes never use the mount. One that does counts as a holder when it opens a file or reads a page.
        Err(_) if processes::is_hidden(thread) => return Some(Holders::default()),
        handles => handles.is_ok(),
    };
    match processes::mappable_files(thread, budget) {
        Ok(files) if files.is_empty() && !is_certain => Some(Holders::default()),
        Ok(files) => Some(Holders {
            files: files.into_iter().map(InodeId).collect(),
            page_faults: vec![(thread, processes::page_faults(thread))],
            unknown: Vec::new(),
        }),
        Err(_) => processes::is_exiting(thread).then(Holders::default),
    }
}
