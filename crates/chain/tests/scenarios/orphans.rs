//! A model of one damaged orphan: every combination of what two other drives hold, and of when they answer.

use catena_chain::{Fate, Verdict};
use catena_types::Standing::{Behind, Bystander, Current, Proven};

use super::*;

type Holder = (Standing, Fate);

/// Target 0 has restarted with "new" staged over "old", and is the only member. Its drive has yet to check that.
fn survivor_with_orphan() -> Rig {
    let mut rig = chain_holding("old");
    rig.hold = |_| true;
    rig.put((1, 2), CHUNK, "new");
    rig.network.clear();
    rig.release();
    rig.restart(0);
    rig.publish(&[0], None, &[]);
    rig
}

/// The holders come up in order, a second apart. Returns what the chunk holds in the end.
fn settle(holders: [Holder; 2]) -> Option<Answer> {
    let mut rig = survivor_with_orphan();
    for up in 0..=holders.len() {
        let answers = holders
            .iter()
            .enumerate()
            .map(|(place, &(standing, fate))| (standing, (place < up).then_some(fate)));
        rig.drives[0].verdict = Some(Verdict::on_damaged_orphan(&Vec::from_iter(answers)));
        rig.grant(0);
        rig.pass(SECOND);
    }
    rig.read(0)
}

#[test]
fn a_damaged_orphan_costs_neither_an_acknowledged_write_nor_the_version_before_it() {
    let fates = [Fate::NeverStaged, Fate::Committed, Fate::Unclear];
    let kinds =
        [Bystander, Behind, Current, Proven].map(|standing| fates.map(|fate| (standing, fate))).concat();
    for holders in kinds.iter().flat_map(|&first| kinds.iter().map(move |&second| [first, second])) {
        let any = |least, wanted| holders.iter().any(|&(standing, fate)| standing >= least && fate == wanted);
        // A write commits only after every drive of its path has staged it.
        let is_committed = any(Bystander, Fate::Committed);
        if is_committed && (any(Proven, Fate::NeverStaged) || !any(Behind, Fate::Committed)) {
            continue;
        }
        let may_be_acknowledged = is_committed || !any(Current, Fate::NeverStaged);
        assert_eq!(settle(holders), data(if may_be_acknowledged { "new" } else { "old" }), "{holders:?}");
    }
}

#[test]
fn while_an_orphan_waits_its_chunk_is_neither_read_nor_copied_and_other_chunks_are_read() {
    let mut rig = survivor_with_orphan();
    rig.drives[0].verdict = Some(Verdict::Wait);
    rig.publish(&[0], Some((3, Live)), &[]);
    let (read, other) = (rig.start_read(0, CHUNK), rig.start_read(0, chunk(1)));
    rig.pass(SECOND);
    assert_eq!(rig.answer(read), Some(Refused(Refusal::Unavailable)));
    assert_eq!(rig.answer(other), Some(Refused(Refusal::Absent)));
    assert_eq!((rig.drives[3].copies_received, rig.notes(3)), (0, vec![]));
    rig.drives[0].verdict = Some(Verdict::Drop);
    rig.pass(SECOND / 2);
    assert_eq!((rig.read(0), rig.notes(3)), (data("old"), vec![Note::CaughtUp]));
}

#[test]
fn an_orphan_whose_check_outlasts_the_lease_is_committed_only_under_the_next() {
    let mut rig = survivor_with_orphan();
    rig.drives[0].is_stalled = true;
    rig.pass(3 * SECOND);
    rig.drives[0].is_stalled = false;
    rig.pass(SECOND);
    assert!(rig.drives[0].staged.contains_key(&CHUNK));
    rig.grant(0);
    rig.pass(SECOND);
    assert_eq!(rig.read(0), data("new"));
}

#[test]
#[cfg(debug_assertions)]
fn the_model_catches_each_planted_bug() {
    for &bug in sabotage::Bug::FOR_ORPHAN_MODEL {
        let model = std::thread::spawn(move || {
            bug.plant();
            a_damaged_orphan_costs_neither_an_acknowledged_write_nor_the_version_before_it();
        });
        assert!(model.join().is_err(), "{bug:?} went unnoticed");
    }
}
