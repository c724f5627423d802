//! Simulated clients take and delete snapshots of the root, and what those snapshots promise.

use super::*;

const MAX_SNAPSHOTS_PER_CLIENT: usize = 2;

/// Each file's size and bytes, by name.
type Image = BTreeMap<Name, (u64, Contents)>;

impl Client {
    /// Takes a snapshot or deletes one, with one such call at a time. A snapshot's name is the step of its call.
    pub fn use_snapshots(&mut self, busy: bool) {
        let is_about_snapshots = |call: &Call| {
            matches!(call.operation, Operation::CreateSnapshot { .. } | Operation::DeleteSnapshot { .. })
        };
        if self.calls.values().any(is_about_snapshots) {
            return;
        }
        if busy && self.snapshots.len() < MAX_SNAPSHOTS_PER_CLIENT {
            self.snapshots.push(self.step.to_string());
            self.call(vec![], create_snapshot(ROOT, &self.step.to_string()));
        } else if !self.snapshots.is_empty() {
            let name = self.snapshots.remove(self.random.random_range(0..self.snapshots.len()));
            self.call(vec![], delete_snapshot(ROOT, &name));
        }
    }
}

/// What each snapshot held when it became durable, by ID.
#[derive(Default)]
pub struct Images(BTreeMap<u64, Image>);

impl Images {
    /// No snapshot ever changes, or loses a chunk. The sizes in a new one are added to `witness`'s history, so the
    /// final checks demand that they cover every append and close that had returned before the call.
    pub fn check(&mut self, tree: &Tree, chains: &Chains, witness: &mut Client) {
        for (&id, snapshot) in tree.snapshots.table.iter().filter(|(_, snapshot)| !snapshot.is_deleted) {
            let mut image = Image::new();
            for entry in tree.listed_from(snapshot.root, 0) {
                let view = tree.view(entry.inode).expect("an entry leads to a view");
                let (size, contents) = (view.record.size, chains.contents(view.member, view.layout));
                assert!(contents.range(size..).next().is_none(), "a snapshot has bytes past a file's end");
                image.insert(entry.name.to_vec(), (size, contents));
                if !self.0.contains_key(&id) {
                    let asked = str::from_utf8(&snapshot.name).unwrap().parse().unwrap();
                    witness.closes.saw_size(view.member, size, asked);
                    witness.looks.extend((entry.name == LOG.as_bytes()).then_some((asked, size)));
                }
            }
            assert_eq!(*self.0.entry(id).or_insert_with(|| image.clone()), image, "a snapshot has changed");
        }
    }
}
