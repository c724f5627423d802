//! The table of inodes. Their numbers are given out in order, so they are kept in pages of neighbours:
//! finding one among ten million then costs a cache miss or two, where a B-tree of them cost one at every
//! level.

use std::collections::BTreeSet;
use std::ops::Index;

use catena_os::collections::HashMap;
use catena_types::InodeId;

use super::Inode;

const PAGE_NUMBERS: u64 = 256;
/// A page grows and shrinks by this many, since doubling would waste a third of the memory.
const PAGE_STEP: usize = 8;

/// A map from inode number to inode.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inodes {
    /// No page is empty.
    pages: HashMap<u64, Page>,
    /// The keys of `pages`.
    order: BTreeSet<u64>,
    count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Page {
    /// A bit for each number.
    present: [u64; PAGE_NUMBERS as usize / 64],
    /// In the order of their numbers.
    inodes: Vec<Inode>,
}

impl Page {
    /// Where the inode with this number is, or else where it would go.
    fn position(&self, inode: InodeId) -> Result<usize, usize> {
        let (word, bit) = place(inode);
        let below = self.present[..word]
            .iter()
            .chain([&(self.present[word] & (bit - 1))])
            .map(|word| word.count_ones())
            .sum::<u32>();
        if self.present[word] & bit == 0 { Err(below as usize) } else { Ok(below as usize) }
    }

    fn flip(&mut self, inode: InodeId) {
        let (word, bit) = place(inode);
        self.present[word] ^= bit;
    }

    fn has(&self, inode: InodeId) -> bool {
        let (word, bit) = place(inode);
        self.present[word] & bit != 0
    }
}

fn place(inode: InodeId) -> (usize, u64) {
    ((inode.0 % PAGE_NUMBERS / 64) as usize, 1 << (inode.0 % 64))
}

impl Inodes {
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn contains_key(&self, inode: &InodeId) -> bool {
        self.pages.get(&(inode.0 / PAGE_NUMBERS)).is_some_and(|page| page.has(*inode))
    }

    pub fn get(&self, inode: &InodeId) -> Option<&Inode> {
        let page = self.pages.get(&(inode.0 / PAGE_NUMBERS))?;
        Some(&page.inodes[page.position(*inode).ok()?])
    }

    pub fn get_mut(&mut self, inode: &InodeId) -> Option<&mut Inode> {
        let page = self.pages.get_mut(&(inode.0 / PAGE_NUMBERS))?;
        page.position(*inode).ok().map(|position| &mut page.inodes[position])
    }

    /// For a number that is not in the table.
    pub fn insert(&mut self, number: InodeId, inode: Inode) {
        let page = self.pages.entry(number.0 / PAGE_NUMBERS).or_default();
        self.order.extend(page.inodes.is_empty().then_some(number.0 / PAGE_NUMBERS));
        let position = page.position(number).expect_err("an inode is inserted once");
        if page.inodes.len() == page.inodes.capacity() {
            page.inodes.reserve_exact(PAGE_STEP);
        }
        page.inodes.insert(position, inode);
        page.flip(number);
        self.count += 1;
    }

    pub fn remove(&mut self, number: &InodeId) -> Option<Inode> {
        let page = self.pages.get_mut(&(number.0 / PAGE_NUMBERS))?;
        let inode = page.inodes.remove(page.position(*number).ok()?);
        page.flip(*number);
        self.count -= 1;
        if page.inodes.is_empty() {
            self.pages.remove(&(number.0 / PAGE_NUMBERS));
            self.order.remove(&(number.0 / PAGE_NUMBERS));
        } else if page.inodes.capacity() - page.inodes.len() > PAGE_STEP {
            page.inodes.shrink_to_fit();
        }
        Some(inode)
    }

    /// In order, from `first` on.
    pub fn iter_from(&self, first: InodeId) -> impl Iterator<Item = (InodeId, &Inode)> {
        self.order.range(first.0 / PAGE_NUMBERS..).flat_map(move |&number| {
            let page = &self.pages[&number];
            let (start, last) =
                (first.0.max(number * PAGE_NUMBERS), number * PAGE_NUMBERS + (PAGE_NUMBERS - 1));
            let (Ok(position) | Err(position)) = page.position(InodeId(start));
            (start..=last).map(InodeId).filter(|&inode| page.has(inode)).zip(&page.inodes[position..])
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = (InodeId, &Inode)> {
        self.iter_from(InodeId(0))
    }

    pub fn last_number(&self) -> Option<InodeId> {
        let number = self.order.last()?;
        self.iter_from(InodeId(number * PAGE_NUMBERS)).last().map(|(inode, _)| inode)
    }
}

impl Index<&InodeId> for Inodes {
    type Output = Inode;

    fn index(&self, inode: &InodeId) -> &Inode {
        self.get(inode).expect("the inode exists")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use catena_wire::meta::Kind;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::tree::Record;

    fn of_size(size: u64) -> Inode {
        let record = Record { size, ..Record::blank(Kind::File) };
        Inode { record, layout: Default::default(), last_write: Default::default() }
    }

    #[test]
    fn it_behaves_like_a_map() {
        let (mut random, mut table, mut model) =
            (StdRng::seed_from_u64(1), Inodes::default(), BTreeMap::new());
        for step in 0..4000 {
            let mut draw = || InodeId(u64::MAX - random.random_range(0..700));
            let (number, from) = (draw(), draw());
            assert_eq!(table.get(&number), model.get(&number));
            assert_eq!(table.remove(&number), model.remove(&number));
            // It fills, and then empties.
            if step < 2000 && step % 4 > 0 {
                table.insert(number, of_size(step));
                model.insert(number, of_size(step));
            }
            assert!(table.iter_from(from).eq(model.range(from..).map(|(&number, inode)| (number, inode))));
            assert_eq!((table.len(), table.last_number()), (model.len(), model.keys().last().copied()));
        }
    }
}
