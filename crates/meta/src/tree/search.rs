//! Answers operators' questions about files. A search goes a page at a time, so that the volume goes on
//! serving.

use std::cell::Cell;
use std::collections::BTreeSet;

use catena_types::{ChainId, InodeId, Run};
use catena_wire::meta::{Error, Kind, Reply, Response, SearchCursor};

use super::Tree;
use super::for_message;
use super::paths::{Contents, EntryPosition};

const ENTRIES_PER_PAGE: usize = 20_000;
const PATH_BYTES_PER_PAGE: usize = 256 << 10;
/// The most chains that a page looks up, give or take one entry's.
const LOOKUPS_PER_PAGE: usize = 1 << 20;

impl Tree {
    pub fn files_on_chains(&self, chains: Vec<ChainId>, from: Option<SearchCursor>) -> Reply {
        let chains = BTreeSet::from_iter(chains);
        self.files_with_runs(from, |_, run| run.is_on_any(&chains))
    }

    /// `is_sought` gets each run with the inode that created it.
    pub fn files_with_runs(
        &self,
        from: Option<SearchCursor>,
        is_sought: impl Fn(InodeId, &Run) -> bool,
    ) -> Reply {
        let lookups = Cell::new(0);
        let is_wanted = |file: &Contents| {
            file.layout.runs().iter().any(|run| {
                lookups.update(|count| count + run.stripe.stored_length());
                is_sought(file.origins.inode(file.inode, run.generation), run)
            })
        };
        let mut paths = Vec::new();
        let next = self.search(from, |position| {
            let known = paths.len();
            paths.extend(self.paths_at(position, is_wanted).map(|(path, _)| path));
            let is_page_full = lookups.get() >= LOOKUPS_PER_PAGE;
            if is_page_full { PATH_BYTES_PER_PAGE } else { paths[known..].iter().map(Vec::len).sum() }
        });
        Reply::FilesOnChains { paths, next }
    }

    /// A file that is left only in snapshots gets its path in the newest of them.
    pub fn paths(&self, inodes: Vec<InodeId>, from: Option<SearchCursor>) -> Reply {
        let is_linked = |inode: &InodeId| self.inode(*inode).is_ok_and(|inode| inode.record.links > 0);
        let is_preserved = |inode: &InodeId| self.snapshots.versions_of(*inode).next().is_some();
        let inodes = BTreeSet::from_iter(inodes.into_iter().filter(|it| is_linked(it) || is_preserved(it)));
        let mut paths = Vec::new();
        if inodes.is_empty() {
            return Reply::Paths { paths, next: None };
        }
        let next = self.search(from, |position| {
            let (known, live) = (paths.len(), self.entries.get(&position).map(|link| link.inode));
            let is_wanted = |&Contents { inode, .. }: &Contents| {
                inodes.contains(&inode) && (live == Some(inode) || !is_linked(&inode))
            };
            let first = self.paths_at(position, is_wanted).next();
            paths.extend(first.map(|(path, file)| (file.inode, path)));
            paths[known..].iter().map(|(_, path)| path.len()).sum()
        });
        Reply::Paths { paths, next }
    }

    pub fn published_layout(&self, inode: InodeId) -> Response {
        if let Some(view) = self.view(inode) {
            return match view.record.kind {
                Kind::File => Ok(Reply::Layout {
                    size: view.record.size,
                    layout: for_message(view.layout),
                    is_being_written: false,
                }),
                Kind::Directory => Err(Error::IsDirectory),
                _ => Err(Error::Invalid),
            };
        }
        let (file, is_being_written) = (self.file(inode)?, self.is_being_written(inode));
        Ok(Reply::Layout { size: file.record.size, layout: for_message(&file.layout), is_being_written })
    }

    /// Visits one page of entries, and returns where the next begins. `visit` returns the bytes of the page
    /// that it has used up.
    fn search(
        &self,
        from: Option<SearchCursor>,
        mut visit: impl FnMut(EntryPosition) -> usize,
    ) -> Option<SearchCursor> {
        let from = from.map_or_else(Default::default, |cursor| (cursor.directory, cursor.cookie));
        let mut bytes = 0;
        for (seen, (directory, cookie)) in self.entry_positions(from).enumerate() {
            if seen == ENTRIES_PER_PAGE || bytes >= PATH_BYTES_PER_PAGE {
                return Some(SearchCursor { directory, cookie });
            }
            bytes += visit((directory, cookie));
        }
        None
    }
}
