//! Tells the client which processes have the descriptor of a lock that has been lost.

use catena_client::{Caller, Handle, Holders, InodeId, Inspector};
use catena_os::collections::HashSet;

use crate::fuse::abi::InHeader;
use crate::fuse::{Inspections, processes};

/// Answers from `/proc`.
#[derive(Default)]
pub struct ProcInspector(Inspections);

impl Inspector for ProcInspector {
    fn handles_of(&self, Caller { thread, user }: Caller, inode: InodeId) -> Option<Vec<Handle>> {
        let request = InHeader { pid: thread, uid: user, ..InHeader::default() };
        let handles = self.0.run(request, move || processes::handles_of(thread, inode.0).ok())?;
        Some(handles.into_iter().map(Handle).collect())
    }

    fn has_thread(&self, caller: Caller, thread: u32) -> bool {
        processes::are_siblings(caller.thread, thread)
    }

    fn files_of(&self, Caller { thread, user }: Caller) -> Option<HashSet<InodeId>> {
        let request = InHeader { pid: thread, uid: user, ..InHeader::default() };
        let files = self.0.run(request, move || processes::mappable_files(thread).ok())?;
        Some(files.into_iter().map(InodeId).collect())
    }

    fn page_faults_of(&self, thread: u32) -> Option<u64> {
        self.0.run_for(0, move || processes::page_faults(thread))
    }

    fn holders_of(&self, inode: InodeId, handle: Handle) -> Option<Holders> {
        self.0.run_for(0, move || {
            let mut holders = Holders::default();
            for thread in processes::all().ok()? {
                let is_certain = match processes::handles_of(thread, inode.0) {
                    Ok(handles) if !handles.contains(&handle.0) => continue,
                    // Most such processes never use the mount. One that does counts as a holder when it opens a file or reads a page.
                    Err(_) if processes::is_hidden(thread) => continue,
                    handles => handles.is_ok(),
                };
                match processes::mappable_files(thread) {
                    Ok(mappable) if mappable.is_empty() && !is_certain => {}
                    Ok(mappable) => {
                        holders.files.extend(mappable.into_iter().map(InodeId));
                        holders.page_faults.push((thread, processes::page_faults(thread)));
                    }
                    Err(_) if processes::is_exiting(thread) => {}
                    Err(error) => {
                        tracing::warn!(thread, "cannot tell whether a process has lost a lock: {error}");
                        return None;
                    }
                }
            }
            Some(holders)
        })
    }
}
