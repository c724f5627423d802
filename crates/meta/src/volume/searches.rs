//! Finds out which of some files lie below a directory that is being renamed, a step at each tick.
//!
//! Files do not know their parents, so that takes a walk over the tree, which may have millions of entries.
//!
//! Invariant: a search finds every sought file that is below its directories when it ends. Whatever gets a name there
//! meanwhile is [shown](Volume::show_to_searches) to it. It may also report a file that has left since.
//!
//! No table lists the files that lack bytes or are in doubt. So a *search for damage* checks each file that it meets, and begins again
//! at each new loss.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::{ClientId, Epoch, InodeId};
use catena_wire::meta::{Kind, Name};

use super::waiters::Waiter;
use super::{Attempt, Volume};
use crate::tree::{Link, Tree};
use crate::work::count_step;

/// A path of each file that has been found, by that file and the directory that it is below.
pub type Found = BTreeMap<(InodeId, InodeId), Name>;

/// The searches of each waiting call, by client and sequence number.
pub type Searches = BTreeMap<(ClientId, u64, Goal), Search>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Goal {
    Files,
    Damage,
}

/// What a search for damage has to itself.
#[derive(Debug)]
struct Checks {
    /// When the latest loss had been noticed as it began.
    loss: Epoch,
    /// The files that it has met, and not yet found intact.
    suspects: Vec<InodeId>,
}

#[derive(Debug)]
pub struct Search {
    tops: Vec<InodeId>,
    sought: BTreeSet<InodeId>,
    found: Found,
    checks: Option<Checks>,
    /// Each is one of the tops, a directory below it, and the cookie at which to go on there.
    unread: Vec<(InodeId, InodeId, u64)>,
    /// In a damaged log, directories may form a cycle. One that is moved during the search is read once too.
    entered: BTreeSet<(InodeId, InodeId)>,
}

impl Search {
    fn new(tops: &[InodeId], sought: BTreeSet<InodeId>) -> Self {
        let unread = tops.iter().map(|&top| (top, top, 0)).collect();
        Self {
            tops: tops.to_vec(),
            sought,
            found: Found::new(),
            checks: None,
            unread,
            entered: BTreeSet::new(),
        }
    }

    fn is_over(&self) -> bool {
        self.unread.is_empty()
            || self.checks.is_none() && self.found.len() == self.sought.len() * self.tops.len()
    }

    fn visit(&mut self, tree: &Tree, (top, directory): (InodeId, InodeId), link: &Link) {
        count_step();
        if link.kind == Kind::Directory && self.entered.insert((top, link.inode)) {
            self.unread.push((top, link.inode, 0));
        } else if let Some(checks) = &mut self.checks {
            checks.suspects.push(link.inode);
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
        let call = (waiter.client, waiter.sequence, Goal::Files);
        let unfinished = self.searches.remove(&call).filter(|search| search.tops == tops);
        let mut search = unfinished.unwrap_or_else(|| Search::new(tops, sought(self)));
        search.take_step(&self.tree, self.settings.snapshot_step_entries);
        if search.is_over() {
            return Ok((search.sought, search.found));
        }
        self.searches.insert(call, search);
        Err(self.wait_for_time())
    }

    /// Returns some of the files below `tops` that lack bytes or have a chunk in doubt, if there are any. The search is kept until its
    /// call ends, which may have more to wait for.
    pub(super) fn search_for_damage(&mut self, waiter: &Waiter, tops: &[InodeId]) -> Attempt<Vec<InodeId>> {
        let doubt = (self.tree.doubts.count() > 0).then(|| self.tree.doubts.last_noticed());
        let Some(loss) = doubt.max(self.lost_files_noticed()) else { return Ok(Vec::new()) };
        let call = (waiter.client, waiter.sequence, Goal::Damage);
        let is_current =
            |it: &Search| it.tops == tops && it.checks.as_ref().is_some_and(|it| it.loss >= loss);
        let mut search = self.searches.remove(&call).filter(is_current).unwrap_or_else(|| Search {
            checks: Some(Checks { loss, suspects: Vec::new() }),
            ..Search::new(tops, BTreeSet::new())
        });
        let mut outcome = self.check_suspects(waiter, &mut search);
        if outcome.as_ref().is_ok_and(Vec::is_empty) {
            search.take_step(&self.tree, self.settings.snapshot_step_entries);
            outcome = self.check_suspects(waiter, &mut search);
        }
        let must_go_on = outcome.as_ref().is_ok_and(Vec::is_empty) && !search.is_over();
        self.searches.insert(call, search);
        if must_go_on { Err(self.wait_for_time()) } else { outcome }
    }

    fn check_suspects(&mut self, waiter: &Waiter, search: &mut Search) -> Attempt<Vec<InodeId>> {
        let suspects = &mut search.checks.as_mut().expect("it is a search for damage").suspects;
        suspects.retain(|&file| self.may_be_bad(file));
        self.bad_files(waiter, suspects, true).inspect(|bad| suspects.clone_from(bad))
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
        self.searches.retain(|(client, sequence, _), _| {
            self.sessions.get(client).is_some_and(|session| session.tickets.contains_key(sequence))
        });
    }
}
