//! Tells whether a drop has overtaken a request, which makes the kernel ignore the size in the reply.
//!
//! The answer is exact for each node. A page read that has been overtaken may fail, and it drops the pages of its file's other
//! nodes by itself. If one of those drops counted against it, it would fail each time that it was repeated.

use std::collections::HashMap;

use parking_lot::Mutex;

/// Has an entry only for the nodes that are being dropped or watched.
#[derive(Default)]
pub struct Drops(Mutex<HashMap<u64, Counts>>);

#[derive(Default)]
struct Counts {
    begun: u64,
    ended: u64,
    watches: usize,
}

/// Keeps a node's counts.
pub struct Watch<'drops> {
    drops: &'drops Drops,
    node: u64,
    ended_before: u64,
}

impl Drops {
    /// Counts `work` as a drop of the node.
    pub fn run(&self, node: u64, work: impl FnOnce()) {
        let watch = self.watch(node);
        watch.with_counts(|counts| counts.begun += 1);
        work();
        watch.with_counts(|counts| counts.ended += 1);
    }

    pub fn watch(&self, node: u64) -> Watch<'_> {
        let mut table = self.0.lock();
        let counts = table.entry(node).or_default();
        counts.watches += 1;
        Watch { drops: self, node, ended_before: counts.ended }
    }
}

impl Watch<'_> {
    /// Whether a drop has been in progress at any time since the watch began.
    pub fn has_dropped(&self) -> bool {
        self.with_counts(|counts| counts.begun > self.ended_before)
    }

    fn with_counts<T>(&self, work: impl FnOnce(&mut Counts) -> T) -> T {
        work(self.drops.0.lock().get_mut(&self.node).expect("a watch keeps its entry"))
    }
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        let mut table = self.drops.0.lock();
        if table.entry(self.node).and_modify(|counts| counts.watches -= 1).or_default().watches == 0 {
            table.remove(&self.node);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_watch_sees_the_drops_of_its_own_node_that_overlap_it_and_no_others() {
        let (drops, mut begun_in_drop) = (Drops::default(), None);
        let first = drops.watch(0);
        (1..10_000).for_each(|other| drops.run(other, || ()));
        assert!(!first.has_dropped());
        drops.run(0, || begun_in_drop = Some(drops.watch(0)));
        let watches = [first, begun_in_drop.unwrap(), drops.watch(0)];
        assert_eq!(watches.map(|watch| watch.has_dropped()), [true, true, false]);
        assert!(drops.0.lock().is_empty());
    }
}
