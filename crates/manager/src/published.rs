//! The leader's copy of the chain table for clients. It has a lock of its own, so that thousands of clients can read it
//! while heartbeats use the planner.
//!
//! The copy follows the planner just after each commit. It may be stale without harm, as any client's copy may.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use catena_types::{Chain, ChainId};
use catena_wire::chain_table::{ChainTable, KnownMembers};
use catena_wire::manager::{MAX_CHAINS_ASKED, PackedChain, Table};
use parking_lot::{Mutex, RwLock};

/// A page has about this many bytes at most.
const PAGE_BYTES: usize = 256 << 10;
const CACHED_PAGES: usize = 32;
const NUMBERED_CHAIN_BYTES: usize = 16;
const PACKED_CHAIN_BYTES: usize = 64;

#[derive(Default)]
pub struct Published {
    copy: RwLock<TableCopy>,
    /// The chains that clients' calls are stuck on, until the planner has been told.
    awaited: Mutex<BTreeSet<ChainId>>,
}

#[derive(Default)]
struct TableCopy {
    chains: ChainTable,
    /// The revision of each chain's last change.
    revisions: Vec<u64>,
    by_revision: BTreeMap<u64, ChainId>,
    /// The page for a client that has every chain: the latest revision, and the advice.
    latest: Table,
    /// The latest pages, with their requests. Clients that start together all ask for the same ones.
    pages: Mutex<VecDeque<(PageRequest, Table)>>,
}

type PageRequest = (u64, Option<KnownMembers>);

impl TableCopy {
    fn page(&self, (since, known): PageRequest) -> Table {
        let chain_bytes = if known.is_some() { NUMBERED_CHAIN_BYTES } else { PACKED_CHAIN_BYTES };
        let changed =
            self.by_revision.range((Bound::Excluded(since), Bound::Unbounded)).take(PAGE_BYTES / chain_bytes);
        let mut revision = self.latest.revision;
        let ids = changed.inspect(|&(&changed_at, _)| revision = changed_at).map(|(_, &id)| id);
        let (numbered, chains) = match known {
            Some(known) => {
                let (numbered, others) = self.chains.encode(ids, known);
                (Some(numbered.into()), others)
            }
            None => (None, self.packed(ids)),
        };
        Table { revision, has_more: revision < self.latest.revision, chains, numbered, ..self.latest.clone() }
    }

    fn packed(&self, ids: impl Iterator<Item = ChainId>) -> Vec<PackedChain> {
        ids.filter_map(|id| self.chains.chain(id)).map(|chain| PackedChain::new(&chain)).collect()
    }
}

impl Published {
    pub fn revision(&self) -> u64 {
        self.copy.read().latest.revision
    }

    /// Takes in the chains that have changed since [`Self::revision`], each with its revision.
    pub fn update(&self, changed: Vec<(u64, Chain)>, latest: Table) {
        if changed.is_empty() && self.copy.read().latest == latest {
            return;
        }
        let copy = &mut *self.copy.write();
        copy.chains.grow(latest.chain_count);
        copy.revisions.resize(latest.chain_count as usize, 0);
        for (revision, chain) in changed {
            let (id, row) = (chain.id, copy.chains.row_of(chain));
            copy.chains.replace(id, row);
            copy.by_revision.remove(&std::mem::replace(&mut copy.revisions[id.0 as usize], revision));
            copy.by_revision.insert(revision, id);
        }
        copy.latest = latest;
        copy.pages.get_mut().clear();
    }

    /// A page of the chains that changed after revision `since`. They are numbered if the caller says what it knows.
    pub fn page(&self, since: u64, known: Option<KnownMembers>) -> Table {
        let (copy, request) = (self.copy.read(), (since, known));
        if let Some((_, page)) = copy.pages.lock().iter().find(|(earlier, _)| *earlier == request) {
            return page.clone();
        }
        let page = copy.page(request);
        let mut pages = copy.pages.lock();
        pages.push_front((request, page.clone()));
        pages.truncate(CACHED_PAGES);
        page
    }

    /// The chains among `ids` that exist. A client's calls are stuck on them.
    pub fn awaited_chains(&self, ids: &[ChainId]) -> Vec<PackedChain> {
        let copy = self.copy.read();
        let ids = ids.iter().copied().take(MAX_CHAINS_ASKED).filter(|id| id.0 < copy.latest.chain_count);
        self.awaited.lock().extend(ids.clone());
        copy.packed(ids)
    }

    /// The chains that have been awaited since the last call.
    pub fn take_awaited(&self) -> BTreeSet<ChainId> {
        std::mem::take(&mut self.awaited.lock())
    }
}

#[cfg(test)]
mod tests {
    use catena_types::ChainVersion;

    use super::*;

    const CHAINS: u32 = 40_000;

    fn change(published: &Published, ids: impl IntoIterator<Item = u32>, version: u64) {
        let chain = |id| Chain { id: ChainId(id), version: ChainVersion(version), ..Chain::default() };
        let changed = Vec::from_iter((published.revision() + 1..).zip(ids.into_iter().map(chain)));
        let latest = Table { revision: changed.last().unwrap().0, chain_count: CHAINS, ..Table::default() };
        published.update(changed, latest);
    }

    #[test]
    fn pages_of_either_form_give_each_change_once_even_if_chains_change_between_them() {
        for is_numbered in [true, false] {
            let (published, mut client) = (Published::default(), ChainTable::default());
            change(&published, 0..CHAINS, 1);
            let (mut received, mut since, mut has_more) = (Vec::new(), 0, true);
            while has_more {
                let page = published.page(since, is_numbered.then(|| client.known_members()));
                let rows = page.numbered.iter().flat_map(|numbered| client.decode(numbered).unwrap());
                received.extend(rows.map(|(id, row)| (id.0, row.version().0)));
                let whole = page.chains.iter().map(|chain| chain.unpack().unwrap());
                received.extend(whole.map(|chain| (chain.id.0, chain.version.0)));
                if since == 0 {
                    change(&published, [0, CHAINS - 1], 2);
                }
                (since, has_more) = (page.revision, page.has_more);
            }
            let expected = (0..CHAINS - 1).map(|id| (id, 1)).chain([(0, 2), (CHAINS - 1, 2)]);
            assert!(received.into_iter().eq(expected));
            assert_eq!(published.page(since, None).chain_bytes(), 0);
        }
    }

    #[test]
    fn only_chains_that_exist_are_awaited() {
        let published = Published::default();
        change(&published, 0..CHAINS, 1);
        assert_eq!(published.awaited_chains(&[ChainId(7), ChainId(CHAINS)]).len(), 1);
        assert_eq!([published.take_awaited(), published.take_awaited()], [[ChainId(7)].into(), [].into()]);
    }
}
