//! Which chunks an unproven chain may serve.

use catena_types::ChainVersion;
use catena_types::sabotage::Bug;

use super::*;

const VERSION: ChainVersion = ChainVersion(7);

/// A power cut leaves a chain unproven. Returns the questions about a file from long before it, and one from just before.
fn after_a_power_cut() -> (Rig, [DoubtQuery; 2]) {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    let old = rig.make_written("old", 4096);
    let settled_until = rig.volume.revision();
    let queries = [old, rig.make_written("recent", 4096)].map(|inode| {
        let place = rig.volume.tree.inodes[&inode].layout.place(0).unwrap();
        DoubtQuery::new(place.chain, VERSION, place.chunk(inode, 0))
    });
    let chain = queries[0].chain;
    assert!(!is_settled(&mut rig, queries[0]), "nothing is settled until the manager has answered");
    assert_eq!(rig.volume.follow_unproven(&[(chain, VERSION)].into()), [chain]);
    rig.volume.learn_settled(vec![(chain, VERSION, settled_until)]);
    (rig, queries)
}

fn is_settled(rig: &mut Rig, query: DoubtQuery) -> bool {
    rig.ask(Request::CheckSettled(query)) == Ok(Reply::Done)
}

#[test]
fn only_a_file_from_long_before_the_power_cut_is_settled() {
    let (mut rig, [old, recent]) = after_a_power_cut();
    assert!(is_settled(&mut rig, old) && !is_settled(&mut rig, recent));
    let waiting = rig.ask(Request::UnsettledFiles { chains: vec![old.chain], after: None });
    assert_eq!(waiting, Ok(Reply::FilesOnChains { paths: vec![b"/recent".into()], next: None }));
}

#[test]
fn an_answer_is_for_one_version_of_the_chain() {
    let (mut rig, [old, _]) = after_a_power_cut();
    let version = ChainVersion(VERSION.0 + 1);
    assert!(!is_settled(&mut rig, DoubtQuery { version, ..old }));
    assert_eq!(rig.volume.follow_unproven(&[(old.chain, version)].into()), [old.chain]);
    assert!(!is_settled(&mut rig, old));
}

#[test]
fn writing_after_the_power_cut_neither_settles_nor_unsettles_a_file() {
    let (mut rig, [old, recent]) = after_a_power_cut();
    for query in [old, recent] {
        assert!(mode(&rig.info(B, acquire(query.chunk.inode, Want::Own))).epoch().is_some());
    }
    assert!(is_settled(&mut rig, old) && !is_settled(&mut rig, recent));
}

#[test]
fn a_file_that_was_being_written_at_the_power_cut_is_not_settled() {
    let (mut rig, [old, _]) = after_a_power_cut();
    rig.volume.follow_unproven(&BTreeMap::new());
    rig.info(B, acquire(old.chunk.inode, Want::Own));
    rig.volume.learn_settled(vec![(old.chain, VERSION, rig.volume.revision())]);
    assert!(!is_settled(&mut rig, old));
}

#[cfg(debug_assertions)]
#[test]
fn those_tests_catch_the_planted_bugs() {
    let tests: [(Bug, fn()); 2] = [
        (Bug::SettledForGood, an_answer_is_for_one_version_of_the_chain),
        (Bug::ReopenedFileSettled, writing_after_the_power_cut_neither_settles_nor_unsettles_a_file),
    ];
    for (bug, test) in tests {
        let with_bug = move || {
            bug.plant();
            test();
        };
        assert!(std::thread::spawn(with_bug).join().is_err(), "{bug:?} is not caught");
    }
}
