//! What the simulated clients' appends promise.

use super::*;

/// The log holds each acknowledged record once, unless its writer said otherwise, and nothing else. Each lies
/// where its writer was told, after all that had returned before it began, and within every size that was
/// asked for later.
pub fn check(clients: &[Client], tree: &Tree, chains: &Chains) {
    let Some((_, link)) = tree.find(ROOT, LOG.as_bytes()) else { return };
    let file = &tree.inodes[&link.inode];
    let mut contents = chains.contents(link.inode, &file.layout);
    contents.retain(|&offset, _| offset < file.record.size);
    assert_eq!(file.layout.end(), file.layout.chunk_count(), "the log lacks a chunk");
    let appended = clients.iter().flat_map(|client| &client.appended);
    let mut missing = BTreeMap::from_iter(appended.map(|append| (&append.bytes[..], append)));
    let (mut offset, mut latest_start) = (0, 0);
    while offset < file.record.size {
        let take = |offset| contents.remove(&offset).expect("the log has no hole");
        let bytes = Vec::from_iter((offset..).take(RECORD_BYTES).map(take));
        let append = missing.remove(&bytes[..]).expect("a record was acknowledged, and lands once");
        assert!(append.offset.is_none_or(|told| told == offset));
        assert!(append.during.end >= latest_start, "{append:?} lies after a later append");
        latest_start = latest_start.max(append.during.start);
        let mut looks = clients.iter().flat_map(|client| &client.looks);
        assert!(
            looks.all(|&(asked, size)| asked <= append.during.end || size > offset),
            "{append:?} was missed"
        );
        offset += append.length;
    }
    assert!(offset == file.record.size && contents.is_empty(), "the log has debris or part of a record");
    assert!(missing.values().all(|append| append.is_suspected), "lost in silence: {missing:?}");
}
