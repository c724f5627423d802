//! Names the files that depend on given chains, a page at a time so that the volume goes on serving.

use std::collections::BTreeSet;

use catena_types::{ChainId, Run};
use catena_wire::meta::{Reply, SurveyCursor};

use super::Volume;

const ENTRIES_PER_PAGE: usize = 20_000;
const PATH_BYTES_PER_PAGE: usize = 256 << 10;

impl Volume {
    pub(super) fn survey(&self, chains: Vec<ChainId>, from: Option<SurveyCursor>) -> Reply {
        let chains = BTreeSet::from_iter(chains);
        let from = from.map_or_else(Default::default, |cursor| (cursor.directory, cursor.cookie));
        let (mut paths, mut bytes) = (Vec::new(), 0);
        for (seen, (&(directory, cookie), link)) in self.tree.entries.range(from..).enumerate() {
            if seen == ENTRIES_PER_PAGE || bytes >= PATH_BYTES_PER_PAGE {
                return Reply::Survey { paths, next: Some(SurveyCursor { directory, cookie }) };
            }
            let runs = self.inode(link.inode).map_or(&[][..], |file| file.layout.runs());
            if runs.iter().flat_map(Run::chains).any(|chain| chains.contains(&chain)) {
                let path = self.tree.path(directory, &link.name);
                bytes += path.len();
                paths.push(path);
            }
        }
        Reply::Survey { paths, next: None }
    }
}
