//! The operator's orders about chains whose members may be serving without the manager.

use catena_types::lease_times::PROMISE_KEPT;
use catena_types::{ChainId, FormatLevel};
use catena_wire::manager::{Admin, Response};

use super::cluster::{Cluster, State};
use super::seconds;

const CHAIN: ChainId = ChainId(0);

/// The first server has an older copy. The two members are cut off, and may be promising each other.
fn with_silent_members() -> Cluster {
    let mut cluster = Cluster::of(3);
    cluster.nodes[1].heartbeat.format_level = FormatLevel::NEWEST;
    cluster.set([0], State::Killed);
    cluster.run(seconds(5));
    cluster.set([1, 2], State::Paused);
    cluster.run(seconds(3));
    cluster.restart(0);
    cluster.run(seconds(15));
    cluster
}

fn orders() -> [Admin; 2] {
    [Admin::TrustOlderCopies(vec![CHAIN]), Admin::Abandon(vec![CHAIN])]
}

#[test]
fn a_chain_whose_members_are_only_silent_is_not_given_away_or_restored_over() {
    let mut cluster = with_silent_members();
    for order in orders().into_iter().chain([Admin::ReachEveryChain]) {
        let answer = cluster.planner.admin(&order, cluster.now);
        assert!(matches!(&answer, Response::Refused(why) if why.contains("--servers storage-1,storage-2")));
    }
    for name in ["storage-0", "storage-9"] {
        let answer = cluster.planner.admin(&Admin::ConfirmOff(vec![name.into()]), cluster.now);
        assert!(matches!(answer, Response::Refused(_)));
    }
}

#[test]
fn once_one_member_is_off_an_order_waits_for_its_last_promise() {
    for order in orders() {
        let mut cluster = with_silent_members();
        let (confirmed, off) = (cluster.now, Admin::ConfirmOff(vec!["storage-2".into()]));
        assert_eq!(cluster.planner.admin(&off, confirmed), Response::Done);
        assert_eq!(cluster.planner.admin(&Admin::ReachEveryChain, confirmed), Response::Done);
        cluster.until(seconds(2), |cluster| cluster.planner.admin(&order, cluster.now) == Response::Done);
        assert!(cluster.now - confirmed >= PROMISE_KEPT);
    }
}

#[test]
fn those_tests_catch_the_planted_bugs() {
    use catena_types::sabotage::Bug;
    let tests: [(Bug, fn()); 2] = [
        (
            Bug::SilentChainTakenForStopped,
            a_chain_whose_members_are_only_silent_is_not_given_away_or_restored_over,
        ),
        (Bug::LastPromisesNotAwaited, once_one_member_is_off_an_order_waits_for_its_last_promise),
    ];
    for (bug, test) in tests {
        let planted = std::thread::spawn(move || {
            bug.plant();
            test();
        });
        assert!(planted.join().is_err(), "{bug:?} went unnoticed");
    }
}
