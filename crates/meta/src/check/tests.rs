//! Damage that cannot be caused in a running cluster. The tests of `catena fsck` plant the other kinds in
//! real clusters.

use catena_types::{ChainVersion, Version};
use catena_wire::meta::Kind;

use super::copies::lasting_disagreement;
use super::*;
use crate::tree::{Change, Detail, Link, Record, Tree};

const ROOT: u64 = 1;
const DIRECTORY: u64 = 3;
const FILE: u64 = 4;
const UNLINKED: u64 = 5;

fn inode(number: u64, kind: Kind, links: u32, parent: Option<u64>) -> Change {
    let detail =
        parent.map(|parent| Detail::Position { parent: InodeId(parent), name: b"name".into() }.into());
    let record = Record { links, detail, ..Record::blank(kind) };
    Change::Inode { inode: InodeId(number), record: Some(record) }
}

fn entry(directory: u64, cookie: u64, target: Option<(u64, Kind)>) -> Change {
    let link = target.map(|(number, kind)| Link { name: b"name"[..].into(), inode: InodeId(number), kind });
    Change::Entry { directory: InodeId(directory), cookie, link }
}

/// A directory, a file with a name there and one in the root, a graft, and a file that was removed while
/// open.
fn flaws_after(damage: impl IntoIterator<Item = Change>) -> Vec<(Flaw, u64)> {
    let sound = [
        inode(ROOT, Kind::Directory, 4, None),
        inode(DIRECTORY, Kind::Directory, 2, Some(ROOT)),
        inode(FILE, Kind::File, 2, None),
        inode(UNLINKED, Kind::File, 0, None),
        entry(ROOT, 10, Some((DIRECTORY, Kind::Directory))),
        entry(ROOT, 11, Some((FILE, Kind::File))),
        entry(DIRECTORY, 12, Some((FILE, Kind::File))),
        entry(ROOT, 13, Some((VolumeId(1).root().0, Kind::Directory))),
    ];
    let mut tree = Tree::default();
    sound.into_iter().chain(damage).for_each(|change| tree.apply(change));
    let state = VolumeState::new(VolumeId(0), tree);
    state.paths(&(0..9).map(InodeId).collect());
    state.flaws().into_iter().map(|(flaw, inode)| (flaw, inode.0)).collect()
}

#[test]
fn wrong_link_counts_are_found() {
    assert_eq!(flaws_after([]), []);
    assert_eq!(flaws_after([inode(FILE, Kind::File, 1, None)]), [(Flaw::LinkCount, FILE)]);
    assert_eq!(flaws_after([entry(DIRECTORY, 12, None)]), [(Flaw::LinkCount, FILE)]);
    assert_eq!(flaws_after([entry(ROOT, 14, Some((UNLINKED, Kind::File)))]), [(Flaw::LinkCount, UNLINKED)]);
    assert_eq!(flaws_after([inode(ROOT, Kind::Directory, 3, None)]), [(Flaw::LinkCount, ROOT)]);
}

#[test]
fn entries_that_name_nothing_or_something_else_are_found() {
    assert_eq!(
        flaws_after([Change::Inode { inode: InodeId(FILE), record: None }]),
        [(Flaw::Dangling, FILE); 2]
    );
    assert_eq!(flaws_after([entry(ROOT, 14, Some((FILE, Kind::Symlink)))]), [(Flaw::Dangling, FILE)]);
    let misplaced = inode(DIRECTORY, Kind::Directory, 2, Some(8));
    assert_eq!(flaws_after([misplaced]), [(Flaw::Dangling, DIRECTORY), (Flaw::Unreachable, DIRECTORY)]);
}

#[test]
fn inodes_that_no_path_leads_to_are_found_even_in_a_cycle() {
    assert_eq!(flaws_after([inode(UNLINKED, Kind::File, 1, None)]), [(Flaw::Unreachable, UNLINKED)]);
    let cycle = [
        inode(6, Kind::Directory, 3, Some(7)),
        inode(7, Kind::Directory, 3, Some(6)),
        entry(6, 14, Some((7, Kind::Directory))),
        entry(7, 15, Some((6, Kind::Directory))),
    ];
    assert_eq!(flaws_after(cycle), [(Flaw::Unreachable, 6), (Flaw::Unreachable, 7)]);
}

#[test]
fn members_disagree_only_if_no_write_can_explain_it() {
    let round = |sequences: [u64; 3]| {
        let version = |sequence| (sequence > 0).then_some(Version { chain: ChainVersion(1), sequence });
        Vec::from_iter((0..).map(TargetId).zip(sequences.map(version)))
    };
    let confirm_suspects = |first, second| lasting_disagreement(&round(first), &round(second));
    assert_eq!(confirm_suspects([1, 1, 1], [1, 1, 1]), None);
    assert_eq!(confirm_suspects([1, 1, 2], [2, 2, 2]), None);
    assert_eq!(confirm_suspects([0, 1, 0], [0, 0, 0]), None);
    assert_eq!(confirm_suspects([2, 2, 1], [2, 2, 1]), Some(vec![TargetId(2)]));
    assert_eq!(confirm_suspects([1, 0, 1], [1, 0, 1]), Some(vec![TargetId(1)]));
}
