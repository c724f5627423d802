//! The chain table in its compact form, in memory and on the network.
//!
//! Each drive is in dozens of chains, so a table numbers its [`Member`]s, and an ordinary chain is a row of those
//! numbers: about 13 bytes in a message, where a [`PackedChain`] takes 64. The rare chain that is waiting after an outage,
//! or that has over three members, is kept and sent whole.
//!
//! Invariants:
//! - A member keeps its number for as long as its table lives. So a receiver is sent each member once.
//! - Numbers mean nothing to another table. The receiver translates them, and starts over when the sender changes.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use catena_types::{Chain, ChainId, ChainVersion, JoinStage, Joiner, Member, TargetId};
use serde::{Deserialize, Serialize};

use crate::manager::PackedChain;

/// Stands for no member. The members' numbers start at 1.
const NOBODY: u32 = 0;

/// How many of a table's members the receiver of its chains already has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownMembers {
    /// Identifies the sender's table.
    numbering: u64,
    count: u32,
}

/// Ordinary chains, and the members that their receiver lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberedChains {
    /// The members that come before `members`.
    after: KnownMembers,
    members: Bytes,
    rows: Bytes,
}

impl NumberedChains {
    /// The encoded length.
    pub fn bytes(&self) -> usize {
        self.members.len() + self.rows.len()
    }

    /// What their receiver knows afterwards. For one that keeps no table, such as a load generator.
    pub fn known_members(&self) -> Option<KnownMembers> {
        let (count, _) = postcard::take_from_bytes::<u32>(&self.members).ok()?;
        Some(KnownMembers { count: self.after.count.checked_add(count)?, ..self.after })
    }
}

/// A set of targets, as the gaps between their members' numbers: about one byte each, where an identifier takes nine.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberedTargets(Bytes);

impl NumberedTargets {
    /// The encoded length.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

/// An ordinary chain's version, `min_copies`, members, joiner, and whether the joiner is live.
type Numbers = (ChainVersion, u8, [u32; 3], u32, bool);

/// One version of a chain, in the numbers of the table that made it.
#[derive(Clone, Debug)]
pub struct Row(Form);

#[derive(Clone, Debug)]
enum Form {
    Ordinary(Numbers),
    Whole(Arc<Chain>),
}

impl Row {
    /// The chain's version.
    pub fn version(&self) -> ChainVersion {
        match &self.0 {
            Form::Ordinary((version, ..)) => *version,
            Form::Whole(chain) => chain.version,
        }
    }

    /// Whether the operator has declared the chain lost.
    pub fn is_abandoned(&self) -> bool {
        matches!(&self.0, Form::Whole(chain) if chain.abandoned)
    }

    /// See [`Chain::withholds_reads`].
    pub fn withholds_reads(&self) -> bool {
        matches!(&self.0, Form::Whole(chain) if chain.withholds_reads)
    }

    /// How many members the chain has.
    pub fn copies(&self) -> usize {
        match &self.0 {
            Form::Ordinary((_, _, members, ..)) => members.iter().filter(|&&number| number != NOBODY).count(),
            Form::Whole(chain) => chain.members.len(),
        }
    }
}

/// The latest known version of each chain.
#[derive(Debug)]
pub struct ChainTable {
    numbering: u64,
    members: Vec<Member>,
    numbers: HashMap<Member, u32>,
    rows: Vec<Option<Row>>,
    senders_numbering: u64,
    /// This table's number for each of the sender's, beginning with [`NOBODY`].
    translation: Vec<u32>,
}

impl Default for ChainTable {
    fn default() -> Self {
        let (members, numbers, rows) = Default::default();
        Self {
            numbering: rand::random(),
            members,
            numbers,
            rows,
            senders_numbering: 0,
            translation: vec![NOBODY],
        }
    }
}

impl ChainTable {
    /// How many chains there are, known or not.
    pub fn chain_count(&self) -> u32 {
        self.rows.len() as u32
    }

    /// Makes room for `count` chains. A table never shrinks.
    pub fn grow(&mut self, count: u32) {
        self.rows.resize(self.rows.len().max(count as usize), None);
    }

    /// The stored version of a chain.
    pub fn row(&self, id: ChainId) -> Option<&Row> {
        self.rows.get(id.0 as usize)?.as_ref()
    }

    /// Whether `row` is newer than the stored version. A chain beyond [`Self::chain_count`] never is.
    pub fn lacks(&self, id: ChainId, row: &Row) -> bool {
        id.0 < self.chain_count() && self.row(id).is_none_or(|known| known.version() < row.version())
    }

    /// Stores a row that this table has made, for a chain within its count. Returns the row that it replaces.
    pub fn replace(&mut self, id: ChainId, row: Row) -> Option<Row> {
        self.rows[id.0 as usize].replace(row)
    }

    /// The stored version of a chain, in full.
    pub fn chain(&self, id: ChainId) -> Option<Arc<Chain>> {
        let (version, min_copies, members, joiner, is_live) = match &self.row(id)?.0 {
            Form::Ordinary(numbers) => *numbers,
            Form::Whole(chain) => return Some(chain.clone()),
        };
        let member = |number: u32| Some(self.members[number.checked_sub(1)? as usize]);
        let stage = if is_live { JoinStage::Live } else { JoinStage::Copying };
        let joiner = member(joiner).map(|member| Joiner { member, stage });
        let members = members.into_iter().filter_map(member).collect();
        Some(Chain { id, version, members, joiner, min_copies, ..Chain::default() }.into())
    }

    /// Numbers a chain's members, without storing the chain.
    pub fn row_of(&mut self, chain: Chain) -> Row {
        let Chain { id, version, joiner, min_copies, .. } = chain;
        let ordinary =
            Chain { id, version, members: chain.members.clone(), joiner, min_copies, ..Chain::default() };
        let mut members = [NOBODY; 3];
        if chain != ordinary || chain.members.len() > members.len() {
            return Row(Form::Whole(chain.into()));
        }
        members.iter_mut().zip(chain.members).for_each(|(number, member)| *number = self.number(member));
        let is_live = joiner.is_some_and(|joiner| joiner.stage.is_live());
        let joiner = joiner.map_or(NOBODY, |joiner| self.number(joiner.member));
        Row(Form::Ordinary((version, min_copies, members, joiner, is_live)))
    }

    fn number(&mut self, member: Member) -> u32 {
        *self.numbers.entry(member).or_insert_with(|| {
            self.members.push(member);
            self.members.len() as u32
        })
    }

    /// Encodes chains for a receiver: the ordinary ones, and the others.
    pub fn encode(
        &self,
        ids: impl Iterator<Item = ChainId>,
        known: KnownMembers,
    ) -> (NumberedChains, Vec<PackedChain>) {
        let (mut ordinary, mut others) = (Vec::new(), Vec::new());
        for (id, row) in ids.filter_map(|id| Some((id, self.row(id)?))) {
            match &row.0 {
                Form::Ordinary(numbers) => ordinary.push((id, numbers)),
                Form::Whole(chain) => others.push(PackedChain::new(chain)),
            }
        }
        let count = (self.members.len() - self.members_lacked(known)) as u32;
        let after = KnownMembers { numbering: self.numbering, count };
        let members = pack(&self.members[after.count as usize..]);
        (NumberedChains { after, members, rows: pack(&ordinary) }, others)
    }

    /// How many members [`Self::encode`] would send to this receiver.
    pub fn members_lacked(&self, known: KnownMembers) -> usize {
        let lacked = self.members.len().checked_sub(known.count as usize);
        lacked.filter(|_| known.numbering == self.numbering).unwrap_or(self.members.len())
    }

    /// Encodes those of `targets` that have a number, and leaves the others there.
    pub fn encode_targets(&self, targets: &mut Vec<TargetId>) -> NumberedTargets {
        let (mut left, mut previous) = (HashSet::<_>::from_iter(targets.iter().copied()), NOBODY);
        let listed = self.members.iter().zip(1..).filter(|(member, _)| left.remove(&member.target));
        let gaps =
            Vec::from_iter(listed.map(|(_, number)| number - std::mem::replace(&mut previous, number)));
        targets.retain(|target| left.contains(target));
        NumberedTargets(pack(&gaps))
    }

    /// Translates the targets that came with the chains last decoded. `None` if they are malformed.
    pub fn decode_targets(&self, sent: &NumberedTargets) -> Option<Vec<TargetId>> {
        let mut theirs = NOBODY;
        let target = |gap| {
            theirs = theirs.checked_add(gap)?;
            Some(self.members[self.translation.get(theirs as usize)?.checked_sub(1)? as usize].target)
        };
        postcard::from_bytes::<Vec<u32>>(&sent.0).ok()?.into_iter().map(target).collect()
    }

    /// What to tell the sender, so that it leaves out the members that it has sent before.
    pub fn known_members(&self) -> KnownMembers {
        KnownMembers { numbering: self.senders_numbering, count: self.translation.len() as u32 - 1 }
    }

    /// Translates what another table has encoded, without storing the chains. `None` if the message is malformed, or
    /// does not answer [`Self::known_members`].
    pub fn decode(&mut self, sent: &NumberedChains) -> Option<Vec<(ChainId, Row)>> {
        if sent.after.count == 0 {
            (self.senders_numbering, self.translation) = (sent.after.numbering, vec![NOBODY]);
        }
        if sent.after != self.known_members() {
            return None;
        }
        for member in postcard::from_bytes::<Vec<Member>>(&sent.members).ok()? {
            let number = self.number(member);
            self.translation.push(number);
        }
        let ours = |theirs: u32| self.translation.get(theirs as usize).copied();
        let translate =
            |(id, (version, min_copies, [first, second, third], joiner, is_live)): (ChainId, Numbers)| {
                let members = [ours(first)?, ours(second)?, ours(third)?];
                Some((id, Row(Form::Ordinary((version, min_copies, members, ours(joiner)?, is_live)))))
            };
        postcard::from_bytes::<Vec<_>>(&sent.rows).ok()?.into_iter().map(translate).collect()
    }
}

fn pack(items: &[impl Serialize]) -> Bytes {
    postcard::to_stdvec(items).expect("members and numbers can be encoded").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(drive: u32) -> Member {
        let target = TargetId(u64::from(drive + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        Member { target, address: ([10, 0, 0, (drive / 12) as u8], 7100).into() }
    }

    fn chain(id: u32, drives: &[u32]) -> Chain {
        let members = drives.iter().copied().map(member).collect();
        Chain { id: ChainId(id), version: ChainVersion(1), members, min_copies: 2, ..Chain::default() }
    }

    fn store(table: &mut ChainTable, chains: &[Chain]) {
        for chain in chains {
            let row = table.row_of(chain.clone());
            table.grow(chain.id.0 + 1);
            table.replace(chain.id, row);
        }
    }

    /// Sends `chains`, checks that they arrive, and returns how many bytes that took.
    fn transfer(sender: &mut ChainTable, receiver: &mut ChainTable, chains: &[Chain]) -> usize {
        store(sender, chains);
        let (numbered, others) = sender.encode(chains.iter().map(|chain| chain.id), receiver.known_members());
        receiver.grow(sender.chain_count());
        for (id, row) in receiver.decode(&numbered).unwrap() {
            receiver.replace(id, row);
        }
        store(receiver, &Vec::from_iter(others.iter().map(|chain| chain.unpack().unwrap())));
        chains.iter().for_each(|chain| assert_eq!(receiver.chain(chain.id).as_deref(), Some(chain)));
        numbered.bytes() + others.iter().map(PackedChain::bytes).sum::<usize>()
    }

    #[test]
    fn every_kind_of_chain_arrives_unchanged() {
        let joiner = |stage| Some(Joiner { member: member(9), stage });
        let chains = [
            chain(0, &[1, 2, 3]),
            chain(1, &[]),
            chain(2, &[4, 3, 2, 1]),
            Chain { joiner: joiner(JoinStage::Copying), ..chain(3, &[2, 1]) },
            Chain { joiner: joiner(JoinStage::Live), ..chain(4, &[3]) },
            Chain { heirs: vec![member(2).target], ..chain(5, &[3]) },
            Chain { unreconciled: vec![member(2).target], withholds_reads: true, ..chain(6, &[3]) },
            Chain { abandoned: true, ..chain(7, &[]) },
            Chain { is_reordering: true, ..chain(8, &[1, 2, 3]) },
        ];
        transfer(&mut ChainTable::default(), &mut ChainTable::default(), &chains);
    }

    #[test]
    fn a_receiver_follows_senders_that_number_their_members_differently() {
        let [mut leader, mut successor, mut client] = <[ChainTable; 3]>::default();
        store(&mut client, &[chain(5, &[7, 3, 8])]);
        transfer(&mut leader, &mut client, &[chain(0, &[1, 2, 3])]);
        transfer(&mut successor, &mut client, &[chain(1, &[6, 5, 1])]);
        transfer(&mut successor, &mut client, &[chain(2, &[2, 6, 4])]);
        transfer(&mut leader, &mut client, &[chain(3, &[3, 4, 1])]);
        assert_eq!(client.chain(ChainId(0)).as_deref(), Some(&chain(0, &[1, 2, 3])));
    }

    #[test]
    fn a_large_table_takes_under_16_bytes_a_chain_and_its_members_are_sent_once() {
        let chains =
            Vec::from_iter((0..30_720).map(|id| chain(id, &[0, 961, 1933].map(|at| (id + at) % 2880))));
        let [mut manager, mut client] = <[ChainTable; 2]>::default();
        assert!(transfer(&mut manager, &mut client, &chains) < 16 * chains.len());
        assert!(transfer(&mut manager, &mut client, &chains[..10]) < 16 * 10);
    }

    #[test]
    fn chains_whose_members_were_never_received_are_refused() {
        let [mut manager, mut client] = <[ChainTable; 2]>::default();
        transfer(&mut manager, &mut client, &[chain(0, &[1, 2, 3])]);
        let (mut numbered, _) = manager.encode([ChainId(0)].into_iter(), client.known_members());
        assert!(ChainTable::default().decode(&numbered).is_none());
        numbered.after.count = 0;
        assert!(client.decode(&numbered).is_none());
    }
}
