//! What the state shows of [the volume's invariants](super). A simulation checks them after every step.

use catena_types::{ClientId, InodeId};
use catena_wire::meta::LeaseMode;

use super::Volume;
use super::leases::Right;
use crate::tree::Tree;

/// The check reads every row about writing, so it would distort a test of scale.
const MAX_ROWS_CHECKED: usize = 64;

impl Volume {
    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// For a simulator: whether this leader would keep the inode for the client, and recall its names if `with_names`.
    pub fn respects_hold(&self, inode: InodeId, client: ClientId, with_names: bool) -> bool {
        self.leases.get(inode, client).is_some_and(|hold| hold.names.held || !with_names)
            || self.sessions.is_unreclaimed(client)
    }

    pub(super) fn check_invariants(&self) {
        let tree = &self.tree;
        let ranges = || tree.reservations.iter().chain(&tree.range_leases);
        if tree.write_epochs.len() + tree.writers.len() + tree.range_leases.len() > MAX_ROWS_CHECKED {
            return;
        }
        for &(inode, client) in &tree.writers {
            let write_epoch = tree.write_epochs.get(&inode).expect("all writing is within a write epoch");
            let mode = if write_epoch.owned { LeaseMode::Owned } else { LeaseMode::SharedWrite };
            let held = self.leases.get(inode, client).map(|hold| hold.mode);
            assert_eq!(
                held,
                Some(mode(write_epoch.epoch)),
                "the lease of {client} on {inode} is the stored one"
            );
        }
        for (&(inode, _), &(_, client)) in ranges() {
            assert!(
                tree.writers.contains(&(inode, client)),
                "{client} has a range of {inode} only as a writer"
            );
        }
        for (&(inode, first), &(end, _)) in &tree.range_leases {
            assert!(
                tree.inodes[&inode].layout.slice(first..end).is_empty(),
                "only holes of {inode} are leased"
            );
        }
        tree.write_epochs.keys().for_each(|&inode| self.check_written_file(inode));
    }

    fn check_written_file(&self, inode: InodeId) {
        let (tree, count) = (&self.tree, |right| self.leases.holders_of(inode, right).count());
        let (owners, writers) = (count(Right::Owned), tree.writers_of(inode).count());
        let is_held = |right| self.leases.holders_of(inode, right).next().is_some();
        assert_eq!(owners + count(Right::SharedWrite), writers, "every write lease on {inode} is stored");
        assert!(owners == 0 || writers == 1 && !is_held(Right::SharedRead), "the owner of {inode} is alone");
        assert!(writers == 0 || !is_held(Right::Cached), "nobody caches {inode} while it is written");
        if let Some(proposal) = tree.proposals.get(&inode) {
            let is_undecided =
                tree.inodes[&inode].layout.is_empty() && tree.write_epochs[&inode].epoch == proposal.epoch;
            assert!(is_undecided, "{inode} goes on only once its proposal is decided");
        }
    }
}
