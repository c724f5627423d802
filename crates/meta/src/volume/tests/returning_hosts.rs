//! Hosts that fall silent and return: how long they hold up others, and what becomes of their killed callers' changes.

use catena_types::lease_times::{ABANDON_AFTER, SESSION_LEASE_USED};

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// `A` owns the file, and answers no recall.
fn with_owner() -> (Rig, InodeInfo) {
    let mut rig = Rig::new();
    rig.peer(A).echo = Some(0);
    let owned = rig.make_owned(A, "file");
    rig.pass(5 * SECOND);
    rig.peer(A).behaviour = Behaviour::Manual;
    (rig, owned)
}

#[test]
fn a_host_that_keeps_failing_and_returning_holds_up_a_call_for_at_most_13_seconds() {
    for (away, back) in [2500, 4000, 7000, 9000, 10_000].into_iter().flat_map(|it| [(it, 25), (it, 1000)]) {
        let (mut rig, owned) = with_owner();
        rig.peer(A).behaviour = Behaviour::Silent;
        let (reading, began) = (rig.send(B, acquire(owned.inode, Want::Status)), rig.now.moment);
        while rig.wait(reading, TICK).is_none() {
            let waited = rig.now.moment - began;
            assert!(waited < 13 * SECOND, "away for {away} ms, and back for {back} ms");
            let is_away = waited.as_millis() % (away + back) < away;
            rig.peer(A).behaviour = if is_away { Behaviour::Silent } else { Behaviour::Manual };
        }
        assert!(rig.peer(A).renewed + SESSION_LEASE_USED < rig.now.moment, "the owner still has its lease");
    }
}

#[test]
fn a_host_that_has_returned_for_good_may_take_as_long_as_it_needs_to_answer() {
    let (mut rig, owned) = with_owner();
    let reading = rig.send(B, acquire(owned.inode, Want::Read));
    for (away, back) in [(9, 2), (3, 30)] {
        rig.peer(A).behaviour = Behaviour::Silent;
        rig.pass(away * SECOND);
        rig.peer(A).behaviour = Behaviour::Manual;
        assert!(rig.wait(reading, back * SECOND).is_none());
        assert!(rig.peer(A).renewed + SECOND > rig.now.moment);
    }
    rig.call(A, commit(&owned, 10, AfterCommit::Release)).unwrap();
    assert_eq!(info(rig.answer(reading).unwrap()).attributes.size, 10);
}

#[test]
fn a_change_that_is_delayed_in_an_outage_takes_effect_only_if_its_caller_has_not_left() {
    for (is_parked, is_abandoned) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig = Rig::new();
        rig.peer(B).echo = Some(0);
        let owned = rig.make_owned(A, "file");
        rig.pass(SECOND);
        (rig.peer(A).behaviour, rig.peer(B).behaviour) = (Behaviour::Silent, Behaviour::Silent);
        let parked = is_parked.then(|| rig.send(B, truncate(owned.inode, 20)));
        rig.pass(ABANDON_AFTER);
        rig.peer(A).behaviour = Behaviour::Cooperative;
        rig.call(A, commit(&owned, 10, AfterCommit::Release)).unwrap();
        let truncating = parked.unwrap_or_else(|| rig.send(B, truncate(owned.inode, 20)));
        assert!(rig.wait(truncating, SECOND).is_none());
        rig.peer(B).abandoned = Vec::from_iter(is_abandoned.then_some(rig.peer(B).sequence));
        rig.peer(B).behaviour = Behaviour::Cooperative;
        assert_eq!(rig.wait(truncating, SECOND).unwrap().is_err(), is_abandoned);
        assert_eq!(rig.stat(owned.inode).size, if is_abandoned { 10 } else { 20 });
    }
}
