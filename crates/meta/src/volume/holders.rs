//! The table of holds. Most inodes have one holder, and a few have thousands.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use catena_os::collections::HashMap;
use catena_types::{ClientId, InodeId};
use catena_wire::meta::Serial;

use super::leases::{Hold, Report, Right};
use super::read_claims::{ClaimLists, ReadClaim};
use crate::tree::{FIRST_CLIENT, LAST_CLIENT};

/// The rights that a hold carries.
pub type Rights = [Option<Right>; 5];

/// Every client's holds, by inode.
#[derive(Debug, Default)]
pub struct Leases {
    /// Never iterated, so that the volume's behaviour does not depend on the hash.
    inodes: HashMap<InodeId, Holders>,
    /// Only for inodes that are not in `inodes`.
    claims: ClaimLists,
    count: usize,
    /// Present only while the calls that waited for it are attempted.
    pub report: Option<Report>,
    /// Likewise: the client that has just confirmed its locks on an inode, and the serial of the query.
    pub confirmed_locks: Option<(ClientId, InodeId, Serial)>,
}

#[derive(Debug)]
pub enum Holders {
    One(ClientId, Hold),
    /// Never empty.
    Many(HolderSet),
}

impl Holders {
    pub fn of(claims: &[ReadClaim]) -> Self {
        if let [only] = claims {
            return Self::One(only.client, only.hold());
        }
        let holds = BTreeMap::from_iter(claims.iter().map(|claim| (claim.client, claim.hold())));
        let rights = holds
            .iter()
            .flat_map(|(&client, hold)| hold.rights().into_iter().flatten().map(move |it| (it, client)));
        Self::Many(HolderSet { rights: rights.collect(), holds })
    }

    fn split(&self) -> (Option<(ClientId, &Hold)>, Option<&HolderSet>) {
        match self {
            Self::One(client, hold) => (Some((*client, hold)), None),
            Self::Many(set) => (None, Some(set)),
        }
    }
}

#[derive(Debug, Default)]
pub struct HolderSet {
    holds: BTreeMap<ClientId, Hold>,
    /// Finds the few holders of one right.
    rights: BTreeSet<(Right, ClientId)>,
}

impl HolderSet {
    fn of(client: ClientId, hold: Hold) -> Self {
        let mut set = Self { holds: [(client, hold)].into(), ..Self::default() };
        set.index(client, Rights::default(), hold.rights());
        set
    }

    fn index(&mut self, client: ClientId, before: Rights, after: Rights) {
        for (lost, gained) in before.into_iter().zip(after).filter(|(lost, gained)| lost != gained) {
            lost.map(|right| self.rights.remove(&(right, client)));
            self.rights.extend(gained.map(|right| (right, client)));
        }
    }
}

impl Leases {
    pub fn get(&self, inode: InodeId, client: ClientId) -> Option<&Hold> {
        match self.split(inode) {
            (Some((holder, hold)), _) => (holder == client).then_some(hold),
            (None, set) => set?.holds.get(&client),
        }
    }

    /// For a client that has no hold on the inode.
    pub fn add_claim(&mut self, inode: InodeId, claim: ReadClaim) {
        self.inodes.extend(self.claims.take_looked_at_beside(inode));
        if self.inodes.contains_key(&inode) {
            self.edit(inode, claim.client, |hold| *hold = claim.hold());
        } else {
            self.claims.push(inode, claim);
            self.count += 1;
        }
    }

    /// How many claims on the inode have yet to become holds.
    #[cfg(test)]
    pub fn unsettled_claims(&self, inode: InodeId) -> usize {
        self.claims.count_unseen(inode)
    }

    pub fn hold_count(&self) -> usize {
        self.count
    }

    pub fn holders(&self, inode: InodeId) -> impl Iterator<Item = ClientId> {
        let (one, set) = self.split(inode);
        one.map(|(client, _)| client)
            .into_iter()
            .chain(set.into_iter().flat_map(|it| it.holds.keys().copied()))
    }

    pub fn holders_of(&self, inode: InodeId, right: Right) -> impl Iterator<Item = ClientId> {
        let (one, set) = self.split(inode);
        let one = one.filter(|(_, hold)| hold.rights().contains(&Some(right))).map(|(client, _)| client);
        let many =
            set.into_iter().flat_map(move |it| it.rights.range((right, FIRST_CLIENT)..=(right, LAST_CLIENT)));
        one.into_iter().chain(many.map(|(_, client)| *client))
    }

    pub fn owner(&self, inode: InodeId) -> Option<ClientId> {
        self.holders_of(inode, Right::Owned).next()
    }

    /// Makes the hold if need be. Returns its rights before, unless it is new, and after.
    pub fn edit(
        &mut self,
        inode: InodeId,
        client: ClientId,
        edit: impl FnOnce(&mut Hold),
    ) -> (Option<Rights>, Rights) {
        self.settle(inode);
        let before = self.get(inode, client).map(Hold::rights);
        self.count += usize::from(before.is_none());
        let holders = self.inodes.entry(inode).or_insert_with(|| Holders::One(client, Hold::default()));
        if let Holders::One(other, hold) = *holders
            && other != client
        {
            *holders = Holders::Many(HolderSet::of(other, hold));
        }
        let hold = match holders {
            Holders::One(_, hold) => hold,
            Holders::Many(set) => set.holds.entry(client).or_default(),
        };
        edit(hold);
        let after = hold.rights();
        if let Holders::Many(set) = holders {
            set.index(client, before.unwrap_or_default(), after);
        }
        (before, after)
    }

    /// For a hold that exists, and has no rights left.
    pub fn remove(&mut self, inode: InodeId, client: ClientId) {
        self.settle(inode);
        let Entry::Occupied(mut entry) = self.inodes.entry(inode) else {
            panic!("inode {inode} is not held")
        };
        self.count -= 1;
        match entry.get_mut() {
            Holders::Many(set) if set.holds.len() > 1 => _ = set.holds.remove(&client),
            _ => _ = entry.remove(),
        }
    }

    fn split(&self, inode: InodeId) -> (Option<(ClientId, &Hold)>, Option<&HolderSet>) {
        self.inodes.get(&inode).or_else(|| self.claims.look_at(inode)).map_or((None, None), Holders::split)
    }

    /// Replaces the inode's claims with their holds.
    fn settle(&mut self, inode: InodeId) {
        if self.claims.look_at(inode).is_some() {
            self.inodes.extend(self.claims.take_looked_at_beside(inode));
        }
    }
}
