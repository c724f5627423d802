//! Takes readers' claims in bulk after a failover.
//!
//! Most changes wait until every session has made its claims, and thousands of hosts may each have a thousand shards
//! open. A claim that only reads, of a file that nothing else concerns, needs no decision. It is appended to one of a
//! fixed number of lists, and becomes a [`Hold`] when the file's holders are first looked at.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use catena_types::{ClientId, InodeId};
use catena_wire::meta::{Claim, LeaseMode, Serial};

use super::Volume;
use super::holders::Holders;
use super::leases::{Hold, Names};

/// Three million claims then make lists of a few hundred, which are searched in well under a microsecond.
const LIST_BITS: u32 = 13;

/// A claim of read leases and nothing else.
#[derive(Clone, Copy, Debug)]
pub struct ReadClaim {
    pub client: ClientId,
    serial: Serial,
    has_names: bool,
    is_cached: bool,
}

impl ReadClaim {
    fn of(client: ClientId, claim: Claim) -> Option<Self> {
        let Claim {
            inode: _,
            serial,
            names,
            mode: mode @ (LeaseMode::None | LeaseMode::Cached),
            locked: false,
            is_appender: false,
            follows: false,
            writer_report: 0,
            may_have_stores: false,
            executes: false,
        } = claim
        else {
            return None;
        };
        Some(Self { client, serial, has_names: names, is_cached: mode == LeaseMode::Cached })
    }

    pub fn hold(self) -> Hold {
        let names = self.has_names.then_some(Names { held: true, granted: self.serial, recalled: false });
        Hold {
            names: names.unwrap_or_default(),
            mode: if self.is_cached { LeaseMode::Cached } else { LeaseMode::None },
            mode_granted: self.serial,
            described: self.serial,
            ..Hold::default()
        }
    }
}

/// The claims that have yet to become holds. Adding one costs no search, and seldom an allocation.
#[derive(Debug, Default)]
pub struct ClaimLists(Vec<ClaimList>);

#[derive(Debug, Default)]
struct ClaimList {
    /// Apart from their claims, so that a search reads little memory.
    inodes: Vec<InodeId>,
    claims: Vec<ReadClaim>,
    looked_at: OnceCell<Box<LookedAt>>,
}

/// The holders that an inode's claims stand for. This is a linked list, because it must grow while it is borrowed.
#[derive(Debug)]
struct LookedAt {
    inode: InodeId,
    holders: Holders,
    next: OnceCell<Box<LookedAt>>,
}

fn list_of(inode: InodeId) -> usize {
    (inode.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - LIST_BITS)) as usize
}

impl ClaimLists {
    /// Call [`Self::take_looked_at_beside`] first.
    pub fn push(&mut self, inode: InodeId, claim: ReadClaim) {
        self.0.resize_with(1 << LIST_BITS, ClaimList::default);
        let list = &mut self.0[list_of(inode)];
        list.inodes.push(inode);
        list.claims.push(claim);
    }

    pub fn look_at(&self, inode: InodeId) -> Option<&Holders> {
        let list = self.0.get(list_of(inode)).filter(|list| list.inodes.contains(&inode))?;
        let mut cell = &list.looked_at;
        while let Some(other) = cell.get().filter(|it| it.inode != inode) {
            cell = &other.next;
        }
        let new = || LookedAt { inode, holders: Holders::of(&list.claims_on(inode)), next: OnceCell::new() };
        Some(&cell.get_or_init(|| new().into()).holders)
    }

    /// Removes the claims that have been looked at from this inode's list, and returns their holders.
    pub fn take_looked_at_beside(&mut self, inode: InodeId) -> impl Iterator<Item = (InodeId, Holders)> {
        let mut list = self.0.get_mut(list_of(inode));
        std::iter::from_fn(move || {
            let list = list.as_mut()?;
            let LookedAt { inode, holders, next } = *list.looked_at.take()?;
            list.looked_at = next;
            list.remove(inode);
            Some((inode, holders))
        })
    }

    #[cfg(test)]
    pub fn count_unseen(&self, inode: InodeId) -> usize {
        let list = self.0.get(list_of(inode)).filter(|list| list.looked_at.get().is_none());
        list.map_or(0, |list| list.claims_on(inode).len())
    }
}

impl ClaimList {
    fn claims_on(&self, inode: InodeId) -> Vec<ReadClaim> {
        self.inodes.iter().zip(&self.claims).filter(|it| *it.0 == inode).map(|it| *it.1).collect()
    }

    fn remove(&mut self, inode: InodeId) {
        let mut inodes = self.inodes.iter();
        self.claims.retain(|_| inodes.next() != Some(&inode));
        self.inodes.retain(|&other| other != inode);
        if self.inodes.is_empty() {
            (self.inodes, self.claims) = Default::default();
        }
    }
}

impl Volume {
    /// For a session whose read leases have outlived the last leader. Leaves the claims that need a decision.
    pub(super) fn take_read_claims(&mut self, client: ClientId, claims: &mut Vec<Claim>) {
        let session = self.sessions.get_mut(&client).expect("it is joining");
        let mut taken = Vec::new();
        claims.sort_by_key(|claim| claim.inode);
        claims.retain(|&claim @ Claim { inode, .. }| {
            let is_quiet = || {
                self.tree.inodes.contains_key(&inode)
                    && !self.tree.write_epochs.contains_key(&inode)
                    && !self.tree.orphans.contains(&inode)
                    && !self.followers.contains_key(&inode)
                    && !self.executions.contains_key(&inode)
                    && !session.size_notices.contains_key(&inode)
            };
            let is_new = taken.last() != Some(&inode) && !session.held.contains(&inode);
            let read_claim = ReadClaim::of(client, claim).filter(|_| is_new && is_quiet());
            let Some(read_claim) = read_claim else { return true };
            self.leases.add_claim(inode, read_claim);
            taken.push(inode);
            false
        });
        if taken.len() < session.held.len() {
            session.held.extend(taken);
        } else {
            session.held.append(&mut BTreeSet::from_iter(taken));
        }
    }
}
