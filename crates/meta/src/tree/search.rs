//! Answers operators' questions about files. A search goes a page at a time, so that the volume goes on
//! serving.

use std::collections::BTreeSet;

use catena_types::{ChainId, InodeId, Run};
use catena_wire::meta::{Name, Reply, Response, SearchCursor};

use super::Tree;

const ENTRIES_PER_PAGE: usize = 20_000;
const PATH_BYTES_PER_PAGE: usize = 256 << 10;

impl Tree {
    pub fn files_on_chains(&self, chains: Vec<ChainId>, from: Option<SearchCursor>) -> Reply {
        let chains = BTreeSet::from_iter(chains);
        let (found, next) = self.search(from, |inode| {
            let runs = self.inode(inode).map_or(&[][..], |file| file.layout.runs());
            runs.iter().flat_map(Run::chains).any(|chain| chains.contains(&chain))
        });
        Reply::FilesOnChains { paths: found.into_iter().map(|(_, path)| path).collect(), next }
    }

    pub fn paths(&self, inodes: Vec<InodeId>, from: Option<SearchCursor>) -> Reply {
        let is_linked = |inode: &InodeId| self.inode(*inode).is_ok_and(|inode| inode.record.links > 0);
        let inodes = BTreeSet::from_iter(inodes.into_iter().filter(is_linked));
        let (paths, next) = if inodes.is_empty() {
            Default::default()
        } else {
            self.search(from, |inode| inodes.contains(&inode))
        };
        Reply::Paths { paths, next }
    }

    pub fn published_layout(&self, inode: InodeId) -> Response {
        let (file, is_being_written) = (self.file(inode)?, self.is_being_written(inode));
        Ok(Reply::Layout { size: file.record.size, layout: file.layout.clone(), is_being_written })
    }

    fn search(
        &self,
        from: Option<SearchCursor>,
        is_wanted: impl Fn(InodeId) -> bool,
    ) -> (Vec<(InodeId, Name)>, Option<SearchCursor>) {
        let from = from.map_or_else(Default::default, |cursor| (cursor.directory, cursor.cookie));
        let (mut found, mut bytes) = (Vec::new(), 0);
        for (seen, (&(directory, cookie), link)) in self.entries.range(from..).enumerate() {
            if seen == ENTRIES_PER_PAGE || bytes >= PATH_BYTES_PER_PAGE {
                return (found, Some(SearchCursor { directory, cookie }));
            }
            if is_wanted(link.inode) {
                let path = self.path(directory, &link.name);
                bytes += path.len();
                found.push((link.inode, path));
            }
        }
        (found, None)
    }
}
