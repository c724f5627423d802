//! Finds out which of some files lie below a directory that is being renamed, a step at each tick.
//!
//! Files do not know their parents, so that takes a walk over the tree, which may have millions of entries.
//!
//! Invariant: a search finds every sought file that is below its directories when it ends. Whatever gets a name there
//! meanwhile is [shown](Volume::show_to_searches) to it. It may also report a file that has left since.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::{ClientId, InodeId};
use catena_wire::meta::{Kind, Name};

use super::waiters::Waiter;
use super::{Attempt, Volume};
use crate::tree::{Link, Tree};
use crate::work::count_step;

/// A path of each file that has been found, by that file and the directory that it is below.
pub type Found = BTreeMap<(InodeId, InodeId), Name>;

/// The unfinished search of each waiting call, by client and sequence number.
pub type Searches = BTreeMap<(ClientId, u64), Search>;

#[derive(Debug)]
pub struct Search {
    tops: Vec<InodeId>,
    sought: BTreeSet<InodeId>,
    found: Found,
    /// Each is one of the tops, a directory below it, and the cookie at which to go on there.
    unread: Vec<(InodeId, InodeId, u64)>,
    /// In a damaged log, directories may form a cycle. One that is moved during the search is read once too.
    entered: BTreeSet<(InodeId, InodeId)>,
}

impl Search {
    fn new(tops: &[InodeId], sought: BTreeSet<InodeId>) -> Self {
        let unread = tops.iter().map(|&top| (top, top, 0)).collect();
        Self { tops: tops.to_vec(), sought, found: Found::new(), unread, entered: BTreeSet::new() }
    }

    fn is_over(&self) -> bool {
        self.unread.is_empty() || self.found.len() == self.sought.len() * self.tops.len()
    }

    fn visit(&mut self, tree: &Tree, (top, directory): (InodeId, InodeId), link: &Link) {
        count_step();
        if link.kind == Kind::Directory && self.entered.insert((top, link.inode)) {
            self.unread.push((top, link.inode, 0));
        } else if self.sought.contains(&link.inode) {
            self.found.entry((link.inode, top)).or_insert_with(|| tree.path(directory, &link.name));
        }
    }

    fn take_step(&mut self, tree: &Tree, mut entries: usize) {
        while entries > 0
            && !self.is_over()
            && let Some((top, directory, from)) = self.unread.pop()
        {
            let mut rest = tree.entries_from(directory, from);
            for (_, link) in rest.by_ref().take(entries) {
                self.visit(tree, (top, directory), link);
                entries -= 1;
            }
            self.unread.extend(rest.next().map(|(cookie, _)| (top, directory, cookie)));
        }
    }
}

impl Volume {
    /// Goes on with the call's search below `tops`, or begins one for `sought`. Returns what that search has sought, and found.
    pub(super) fn search_below(
        &mut self,
        waiter: &Waiter,
        tops: &[InodeId],
        sought: impl FnOnce(&Self) -> BTreeSet<InodeId>,
    ) -> Attempt<(BTreeSet<InodeId>, Found)> {
        let call = (waiter.client, waiter.sequence);
        let unfinished = self.searches.remove(&call).filter(|search| search.tops == tops);
        let mut search = unfinished.unwrap_or_else(|| Search::new(tops, sought(self)));
        search.take_step(&self.tree, self.settings.snapshot_step_entries);
        if search.is_over() {
            return Ok((search.sought, search.found));
        }
        self.searches.insert(call, search);
        Err(self.wait_for_time())
    }

    /// Call for each new entry. It may be in a part of the tree that a search has read.
    pub(super) fn show_to_searches(&mut self, directory: InodeId, link: &Link) {
        for search in self.searches.values_mut() {
            for top in search.tops.clone().into_iter().filter(|&top| self.tree.is_within(directory, top)) {
                search.visit(&self.tree, (top, directory), link);
            }
        }
    }

    /// Forgets the searches of calls that have ended.
    pub(super) fn tick_searches(&mut self) {
        self.searches.retain(|(client, sequence), _| {
            self.sessions.get(client).is_some_and(|session| session.tickets.contains_key(sequence))
        });
    }
}
