//! A silent host keeps its leases until a referee says that it cannot have extended them.

use catena_types::extension::Token;
use catena_types::lease_times::{LEASE_EXPIRES_AFTER, REVOKED_AFTER};
use catena_types::sabotage::Bug;

use super::*;

fn with_referees() -> Rig {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    rig.volume.use_referees();
    rig.pass(REVOKED_AFTER + TICK);
    answer_as_referee(&mut rig);
    assert_eq!(rig.volume.wanted_revocation(), None, "nothing is sent while all hosts are heard");
    rig
}

fn answer_as_referee(rig: &mut Rig) {
    let below = rig.volume.wanted_revocation().expect("a revocation is due");
    rig.volume.extensions_ended(below, rig.now.moment);
    rig.pass(TICK);
}

/// The client polls once more, and gets this token.
fn fall_silent(rig: &mut Rig, client: ClientId) -> Option<Token> {
    rig.peer(client).behaviour = Behaviour::Silent;
    let Peer { joined, received, .. } = *rig.peer(client);
    let poll = rig.post(Request::Poll(Poll { client, join_serial: joined, received }));
    let Some(Ok(Reply::Notices { token, .. })) = rig.wait(poll, POLL_WAIT + TICK) else {
        panic!("no answer")
    };
    token
}

#[test]
fn a_silent_host_expires_only_on_a_referees_word() {
    let mut rig = with_referees();
    let token = fall_silent(&mut rig, A).unwrap();
    rig.pass(3 * LEASE_EXPIRES_AFTER);
    assert!(!rig.volume.tree.is_expired(A));
    assert_eq!(rig.volume.sessions_awaiting_referees(), 1);
    let below = rig.volume.wanted_revocation().unwrap();
    assert!(
        token < below && Some(below) <= fall_silent(&mut rig, B),
        "only the silent host's token is revoked"
    );

    rig.volume.extensions_ended(token, rig.now.moment);
    rig.pass(TICK);
    assert!(!rig.volume.tree.is_expired(A), "its own extension is still running");
    answer_as_referee(&mut rig);
    assert!(rig.volume.tree.is_expired(A));
}

#[test]
fn a_word_from_before_the_gap_in_a_hosts_lease_does_not_count() {
    let mut rig = with_referees();
    fall_silent(&mut rig, A);
    rig.pass(REVOKED_AFTER);
    answer_as_referee(&mut rig);
    rig.pass(2 * LEASE_EXPIRES_AFTER);
    assert!(!rig.volume.tree.is_expired(A));
}

#[test]
fn a_host_that_returns_has_its_new_token_revoked_too() {
    let mut rig = with_referees();
    fall_silent(&mut rig, A);
    rig.pass(REVOKED_AFTER);
    let token = fall_silent(&mut rig, A);
    rig.pass(REVOKED_AFTER);
    assert!(token < rig.volume.wanted_revocation());
}

#[test]
fn a_leader_that_hears_nobody_revokes_nothing() {
    let mut rig = with_referees();
    rig.peers.values_mut().for_each(|peer| peer.behaviour = Behaviour::Silent);
    for _ in 0..60 {
        rig.pass(Duration::from_millis(500));
        assert_eq!(rig.volume.wanted_revocation(), None);
    }
}

#[test]
fn a_new_leader_revokes_the_tokens_of_earlier_ones() {
    let mut rig = with_referees();
    let token = fall_silent(&mut rig, A);
    rig.fail_over();
    rig.volume.use_referees();
    [B, C].into_iter().for_each(|client| _ = rig.rejoin(client, Vec::new()));
    rig.pass(2 * LEASE_EXPIRES_AFTER);
    assert!(!rig.volume.tree.is_expired(A) && token < rig.volume.wanted_revocation());
    answer_as_referee(&mut rig);
    assert!(rig.volume.tree.is_expired(A));
}

#[test]
fn no_token_is_given_before_the_format_level_is_durable() {
    let mut rig = Rig::new();
    rig.volume.use_referees();
    assert_eq!(fall_silent(&mut rig, A), None);
    rig.store_is_up = false;
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    assert_eq!(fall_silent(&mut rig, A), None);
    rig.store_is_up = true;
    assert!(fall_silent(&mut rig, A).is_some());
}

#[cfg(debug_assertions)]
#[test]
fn those_tests_catch_the_planted_bugs() {
    let tests: [(Bug, fn()); 2] = [
        (Bug::ExpiryWithoutReferee, a_silent_host_expires_only_on_a_referees_word),
        (Bug::EarlyRefereeBelieved, a_word_from_before_the_gap_in_a_hosts_lease_does_not_count),
    ];
    for (bug, test) in tests {
        let with_bug = move || {
            bug.plant();
            test();
        };
        assert!(std::thread::spawn(with_bug).join().is_err(), "{bug:?} is not caught");
    }
}
