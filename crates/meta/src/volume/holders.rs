//! The table of holds. Most inodes have one holder, and a few have thousands.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use catena_os::collections::HashMap;
use catena_types::{ClientId, InodeId};
use catena_wire::meta::Serial;

use super::leases::{Hold, Report, Right};
use crate::tree::{FIRST_CLIENT, LAST_CLIENT};
use crate::work::count_step;

/// The rights that a hold carries.
pub type Rights = [Option<Right>; 6];

/// Every client's holds, by inode.
#[derive(Debug, Default)]
pub struct Leases {
    /// Never iterated, so that the volume's behaviour does not depend on the hash.
    inodes: HashMap<InodeId, Holders>,
    count: usize,
    /// Present only while the calls that waited for it are attempted.
    pub report: Option<Report>,
    /// Likewise: the client that has just confirmed its locks on an inode, and the serial of the query.
    pub confirmed_locks: Option<(ClientId, InodeId, Serial)>,
}

#[derive(Debug)]
enum Holders {
    One(ClientId, Hold),
    /// Never empty.
    Many(HolderSet),
}

#[derive(Debug, Default)]
struct HolderSet {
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
        count_step();
        match self.inodes.get(&inode)? {
            Holders::One(holder, hold) => (*holder == client).then_some(hold),
            Holders::Many(set) => set.holds.get(&client),
        }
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
        one.into_iter().chain(many.map(|(_, client)| *client)).inspect(|_| count_step())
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
        match self.inodes.get(&inode) {
            Some(Holders::One(client, hold)) => (Some((*client, hold)), None),
            Some(Holders::Many(set)) => (None, Some(set)),
            None => (None, None),
        }
    }
}
