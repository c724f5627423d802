//! The leader's copy of the chain table for clients. It has a lock of its own, so that thousands of clients can read it
//! while heartbeats use the planner.
//!
//! The copy follows the planner just after each commit. It may be stale without harm, as any client's copy may.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use catena_types::{Chain, ChainId, ChainVersion};
use catena_wire::chain_table::{ChainTable, KnownMembers};
use catena_wire::manager::{CHAINS_WAIT, MAX_CHAINS_ASKED, NumberedAdvice, PackedChain, Table};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use tokio::time::timeout;

/// A page has about this many bytes at most.
const PAGE_BYTES: usize = 256 << 10;
const CACHED_PAGES: usize = 32;
const NUMBERED_CHAIN_BYTES: usize = 16;
const PACKED_CHAIN_BYTES: usize = 64;
/// A member takes 16 bytes, so sending the members pays off within 16 such pages.
const PLAIN_BYTES_PER_MEMBER: usize = 1;

#[derive(Default)]
pub struct Published {
    copy: RwLock<TableCopy>,
    /// The chains that clients' calls are stuck on, until the planner has been told.
    awaited: Mutex<BTreeSet<ChainId>>,
    chains_changed: Notify,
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

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PageRequest {
    /// The page has the chains that changed after this revision.
    pub since: u64,
    /// They are numbered only if the caller says what it knows.
    pub known: Option<KnownMembers>,
}

impl TableCopy {
    fn page(&self, PageRequest { since, known }: PageRequest) -> Table {
        let chain_bytes = if known.is_some() { NUMBERED_CHAIN_BYTES } else { PACKED_CHAIN_BYTES };
        let changed =
            self.by_revision.range((Bound::Excluded(since), Bound::Unbounded)).take(PAGE_BYTES / chain_bytes);
        let revision = changed.clone().last().map_or(self.latest.revision, |(&changed_at, _)| changed_at);
        let ids = changed.map(|(_, &id)| id);
        let mut page = Table { revision, has_more: revision < self.latest.revision, ..self.latest.clone() };
        let plain_bytes = page.bytes() + ids.clone().count() * PACKED_CHAIN_BYTES;
        // Each leader numbers the members afresh. A client is sent them only with a page that they shorten enough.
        let is_worth_numbering =
            |&known: &_| plain_bytes > self.chains.members_lacked(known) * PLAIN_BYTES_PER_MEMBER;
        let Some(known) = known.filter(is_worth_numbering) else {
            return Table { chains: self.packed(ids), ..page };
        };
        let [avoid, slow] =
            [&mut page.avoid, &mut page.slow].map(|targets| self.chains.encode_targets(targets));
        let numbered_advice = Some(NumberedAdvice { avoid, slow }.into());
        let (numbered, chains) = self.chains.encode(ids, known);
        Table { chains, numbered: Some(numbered.into()), numbered_advice, ..page }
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
        let (mut guard, has_chains) = (self.copy.write(), !changed.is_empty());
        let copy = &mut *guard;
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
        drop(guard);
        if has_chains {
            self.chains_changed.notify_waiters();
        }
    }

    pub fn page(&self, request: PageRequest) -> Table {
        let copy = self.copy.read();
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

    /// As [`Self::awaited_chains`], for those that are newer than the client's. Waits a while for one to become so.
    pub async fn newer_chains(&self, mut known: Vec<(ChainId, ChainVersion)>) -> Vec<PackedChain> {
        known.truncate(MAX_CHAINS_ASKED);
        let count = self.copy.read().latest.chain_count;
        self.awaited.lock().extend(known.iter().map(|&(id, _)| id).filter(|id| id.0 < count));
        let newer = || {
            let copy = self.copy.read();
            let is_newer =
                |&&(id, version): &&_| copy.chains.row(id).is_some_and(|row| row.version() > version);
            copy.packed(known.iter().filter(is_newer).map(|&(id, _)| id))
        };
        let until_newer = async {
            loop {
                let (change, chains) = (self.chains_changed.notified(), newer());
                if !chains.is_empty() {
                    return chains;
                }
                change.await;
            }
        };
        timeout(CHAINS_WAIT, until_newer).await.unwrap_or_default()
    }

    /// The chains that have been awaited since the last call.
    pub fn take_awaited(&self) -> BTreeSet<ChainId> {
        std::mem::take(&mut self.awaited.lock())
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use catena_types::{Member, TargetId};

    use super::*;

    impl Published {
        fn page_for(&self, since: u64, known: Option<KnownMembers>) -> Table {
            self.page(PageRequest { since, known })
        }
    }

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
                let page = published.page_for(since, is_numbered.then(|| client.known_members()));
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
            assert_eq!(published.page_for(since, None).bytes(), 0);
        }
    }

    #[test]
    fn only_chains_that_exist_are_awaited() {
        let published = Published::default();
        change(&published, 0..CHAINS, 1);
        assert_eq!(published.awaited_chains(&[ChainId(7), ChainId(CHAINS)]).len(), 1);
        assert_eq!([published.take_awaited(), published.take_awaited()], [[ChainId(7)].into(), [].into()]);
    }

    /// A new leader's table, with one drive in each chain.
    fn of_drives(count: u32, avoid: Vec<TargetId>) -> Published {
        let member = |id: u32| Member { target: TargetId(id.into()), address: ([10, 0, 0, 1], 7100).into() };
        let chain = |id| Chain { id: ChainId(id), members: vec![member(id)], ..Chain::default() };
        let published = Published::default();
        let latest = Table { revision: count.into(), chain_count: count, avoid, ..Table::default() };
        published.update((1..).zip((0..count).map(chain)).collect(), latest);
        published
    }

    #[test]
    fn a_new_leader_sends_a_client_only_what_has_changed() {
        let mut client = ChainTable::default();
        let first = of_drives(2880, Vec::new()).page_for(0, Some(client.known_members()));
        client.decode(&first.numbered.unwrap()).unwrap();
        let (successor, known) = (of_drives(2880, Vec::new()), Some(client.known_members()));
        assert_eq!(successor.page_for(2880, known).bytes(), 0);
        assert!((1..640).contains(&successor.page_for(2870, known).bytes()));
    }

    #[test]
    fn advice_to_avoid_every_drive_takes_a_byte_for_each() {
        let (mut client, avoid) = (ChainTable::default(), Vec::from_iter((5..=2880).map(TargetId)));
        let published = of_drives(2880, avoid.clone());
        client.decode(&published.page_for(0, Some(client.known_members())).numbered.unwrap()).unwrap();
        let page = published.page_for(2880, Some(client.known_members()));
        assert!(page.bytes() < 2900);
        assert_eq!(
            [client.decode_targets(&page.numbered_advice.unwrap().avoid).unwrap(), page.avoid].concat(),
            avoid
        );
    }

    #[tokio::test]
    async fn a_stuck_client_is_answered_when_its_chain_changes() {
        let (published, mut context) = (Published::default(), Context::from_waker(Waker::noop()));
        change(&published, 0..CHAINS, 1);
        let known = [7, 8].map(|id| (ChainId(id), ChainVersion(1))).to_vec();
        assert_eq!(published.newer_chains(known.clone()).await, []);
        let mut answer = pin!(published.newer_chains(known));
        assert!(answer.as_mut().poll(&mut context).is_pending());
        change(&published, [9], 2);
        assert!(answer.as_mut().poll(&mut context).is_pending());
        change(&published, [8], 2);
        assert_eq!(answer.poll(&mut context), Poll::Ready(published.awaited_chains(&[ChainId(8)])));
    }
}
