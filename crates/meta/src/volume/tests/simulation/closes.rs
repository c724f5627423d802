//! What a simulated client was promised by its proposals, and what it saw of anyone's.

use std::ops::Range;

use super::*;

/// Times are steps of the world.
#[derive(Debug, Default)]
pub struct Closes {
    /// The bytes that a proposal made durable, and when that was known.
    returned: Vec<(InodeId, Range<u64>, u64)>,
    /// Exact sizes, and when they were asked for.
    sizes: Vec<(InodeId, u64, u64)>,
    truncated: Vec<InodeId>,
}

impl Closes {
    pub fn returned(&mut self, inode: InodeId, bytes: Range<u64>, step: u64) {
        self.returned.push((inode, bytes, step));
    }

    pub fn saw_size(&mut self, inode: InodeId, size: u64, asked: u64) {
        self.sizes.push((inode, size, asked));
    }

    pub fn answered(&mut self, operation: &Operation, response: &Response, asked: u64) {
        match (operation, response) {
            (
                Operation::Acquire { want, .. } | Operation::Lookup { want, .. },
                Ok(Reply::InodeInfo(info)),
            ) => {
                let is_exact = matches!(want, Want::Status | Want::Read);
                self.sizes.extend(is_exact.then_some((info.inode, info.attributes.size, asked)));
            }
            (Operation::SetAttributes { inode, changes }, _) if changes.size.is_some() => {
                self.truncated.push(*inode);
            }
            _ => {}
        }
    }
}

/// Unless someone truncated it, a closed file is never again seen shorter, and keeps its bytes.
pub fn check(clients: &[&Closes], tree: &Tree, chains: &Chains) {
    for (inode, bytes, returned) in clients.iter().flat_map(|client| &client.returned) {
        if clients.iter().any(|client| client.truncated.contains(inode)) {
            continue;
        }
        let mut sizes = clients.iter().flat_map(|client| &client.sizes);
        let is_short = |(seen, size, asked): &(InodeId, u64, u64)| {
            seen == inode && asked > returned && *size < bytes.end
        };
        assert!(!sizes.any(is_short), "{inode} was seen without what had been closed");
        let Some(file) = tree.inodes.get(inode) else { continue };
        let (layout, size) = match tree.proposals.get(inode) {
            Some(proposal) => (proposal.layout(), proposal.size),
            None => (file.layout.clone(), file.record.size),
        };
        let kept = chains.contents(*inode, &layout).range(bytes.clone()).count();
        assert!(size >= bytes.end && kept == bytes.clone().count(), "{inode} lost what had been closed");
    }
}
