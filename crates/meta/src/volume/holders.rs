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
    /// The holds whose clients have the file open for writing, or to append.
    writable: BTreeSet<(InodeId, ClientId)>,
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
    /// Finds the few holders of one right, and the few of them that have yet to be recalled.
    rights: BTreeSet<(Right, IsRecalled, ClientId)>,
}

type IsRecalled = bool;

impl HolderSet {
    fn of(client: ClientId, hold: Hold) -> Self {
        let mut set = Self { holds: [(client, hold)].into(), ..Self::default() };
        set.index(client, &Hold::default(), &hold);
        set
    }

    fn index(&mut self, client: ClientId, before: &Hold, after: &Hold) {
        let keys =
            |hold: &Hold| hold.rights().map(|right| right.map(|it| (it, hold.is_recalled(it), client)));
        for (lost, gained) in
            keys(before).into_iter().zip(keys(after)).filter(|(lost, gained)| lost != gained)
        {
            lost.map(|key| self.rights.remove(&key));
            self.rights.extend(gained);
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
        self.find(inode, right, true)
    }

    pub fn unrecalled_holders_of(&self, inode: InodeId, right: Right) -> impl Iterator<Item = ClientId> {
        self.find(inode, right, false)
    }

    fn find(&self, inode: InodeId, right: Right, with_recalled: bool) -> impl Iterator<Item = ClientId> {
        let (one, set) = self.split(inode);
        let one = one.filter(|(_, it)| {
            it.rights().contains(&Some(right)) && (with_recalled || !it.is_recalled(right))
        });
        let keys = (right, false, FIRST_CLIENT)..=(right, with_recalled, LAST_CLIENT);
        let many = set.into_iter().flat_map(move |it| it.rights.range(keys.clone()));
        one.map(|(client, _)| client)
            .into_iter()
            .chain(many.map(|&(.., client)| client))
            .inspect(|_| count_step())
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
        let before = self.get(inode, client).copied();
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
        let after = *hold;
        if let Holders::Many(set) = holders {
            set.index(client, &before.unwrap_or_default(), &after);
        }
        let is_writable = |hold: &Hold| hold.is_writer || hold.is_appender;
        match (before.as_ref().is_some_and(is_writable), is_writable(&after)) {
            (false, true) => _ = self.writable.insert((inode, client)),
            (true, false) => _ = self.writable.remove(&(inode, client)),
            _ => {}
        }
        (before.as_ref().map(Hold::rights), after.rights())
    }

    /// The files that clients have reported as open for writing. An owner need not report.
    pub fn open_for_writing(&self) -> impl Iterator<Item = InodeId> {
        self.writable.iter().map(|&(inode, _)| inode)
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
