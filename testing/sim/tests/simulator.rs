//! A short campaign, and the proof that the checks can fail.

use catena_sim::exhaustive::{QUICK_LEASE_SCENES, QUICK_SCENES, explore, explore_extensions};
use catena_sim::seeded::{
    Coverage, FIRST_AFTERMATH_SEED, FIRST_CORRUPTION_SEED, FIRST_OUTAGE_SEED, FIRST_PROMISE_SEED,
    FIRST_ROLLBACK_SEED, FIRST_SETTLING_SEED, Path, campaign, run,
};

/// The paths that need a fault which the seeds below `FIRST_OUTAGE_SEED` do not have.
const OUTAGE_PATHS: [Path; 14] = [
    Path::SeveralRolledBack,
    Path::LostEverywhere,
    Path::LastMemberDestroyed,
    Path::UncomparedTookOver,
    Path::FormerHolderTrusted,
    Path::ServerForgotten,
    Path::Trusted,
    Path::ServedBesideFull,
    Path::ServedBesideHung,
    Path::Abandoned,
    Path::RepairedFromFormerMember,
    Path::LossInDoubt,
    Path::RollbackUndone,
    Path::ServedUnproven,
];

/// The paths that need the format level of the seeds from `FIRST_PROMISE_SEED`.
const PROMISE_PATHS: [Path; 3] = [Path::ServedOnPromises, Path::VersionDeferred, Path::VersionFromPeer];

#[test]
fn some_hundreds_of_seeds_pass_and_take_every_path() {
    let sum = campaign(0..600, 2);
    assert_eq!(sum.failures, []);
    let paths = Path::ALL.iter().filter(|path| !OUTAGE_PATHS.contains(path) && !PROMISE_PATHS.contains(path));
    let untaken: Vec<_> = paths.filter(|&&path| sum.coverage.count(path) == 0).collect();
    assert!(untaken.is_empty(), "never reached: {untaken:?}");
}

#[test]
fn some_hundreds_of_outages_pass_and_take_every_path_of_theirs() {
    let mut coverage = Coverage::default();
    for (first, count) in [
        (FIRST_OUTAGE_SEED, 400),
        (FIRST_AFTERMATH_SEED, 200),
        (FIRST_CORRUPTION_SEED, 100),
        (FIRST_ROLLBACK_SEED, 150),
        (FIRST_SETTLING_SEED, 100),
    ] {
        let sum = campaign(first..first + count, 2);
        assert_eq!(sum.failures, []);
        coverage.merge(&sum.coverage);
    }
    let untaken: Vec<_> = OUTAGE_PATHS.iter().filter(|&&path| coverage.count(path) == 0).collect();
    assert!(untaken.is_empty(), "never reached: {untaken:?}");
}

#[test]
fn some_hundreds_of_seeds_pass_with_promises() {
    let sum = campaign(FIRST_PROMISE_SEED..FIRST_PROMISE_SEED + 600, 2);
    assert_eq!(sum.failures, []);
    assert!(PROMISE_PATHS.iter().all(|&path| sum.coverage.count(path) > 0));
}

#[test]
fn no_order_of_promises_lets_a_replica_serve_without_a_write() {
    for scene in QUICK_LEASE_SCENES {
        let explored = scene.explore().unwrap_or_else(|violation| panic!("{}: {violation}", scene.name));
        println!("{}: {explored:?}", scene.name);
        assert!(explored.states > 1000, "{}: {explored:?}", scene.name);
    }
}

#[test]
fn no_order_of_extensions_leaves_an_expired_host_a_lease() {
    let explored = explore_extensions().unwrap_or_else(|violation| panic!("{violation}"));
    println!("{explored:?}");
    assert!(explored.states > 1000, "{explored:?}");
}

/// The one drive that has lost nothing takes over from two that have lost a write, and then hangs.
#[test]
fn a_joiner_that_replaces_a_hung_member_before_it_has_caught_up_is_unproven() {
    assert_eq!(run(FIRST_OUTAGE_SEED + 2935, false).err(), None);
}

#[test]
fn a_seed_replays_exactly_on_any_thread() {
    assert_eq!(campaign(0..20, 1).trace_hash, campaign(0..20, 3).trace_hash);
    assert_ne!(run(0, false).unwrap().trace_hash, run(1, false).unwrap().trace_hash);
}

#[test]
fn no_order_of_events_breaks_a_small_chain() {
    for scene in QUICK_SCENES {
        let explored = explore(scene).unwrap_or_else(|violation| panic!("{}: {violation}", scene.name));
        assert!(explored.states > 1000, "{}: {explored:?}", scene.name);
    }
}

/// A release build has no way to plant a bug.
#[cfg(debug_assertions)]
mod planted {
    use catena_types::sabotage::Bug;

    use super::*;

    /// Planting lasts as long as the thread.
    fn with<T: Send>(bug: Bug, search: impl FnOnce() -> T + Send) -> T {
        let planted = || {
            bug.plant();
            search()
        };
        std::thread::scope(|scope| scope.spawn(planted).join().unwrap())
    }

    #[test]
    fn some_seed_catches_each_bug() {
        for &bug in Bug::ALL
            .iter()
            .filter(|bug| !Bug::FOR_ORPHAN_MODEL.contains(bug) && !Bug::FOR_DRIVE_MODEL.contains(bug))
            .filter(|bug| !Bug::FOR_MODEL_TESTS.contains(bug))
            .filter(|bug| !Bug::FOR_EXTENSION_SEARCH.contains(bug))
            .filter(|bug| !Bug::FOR_LEASE_SEARCH.contains(bug) || Bug::FOR_PROMISES.contains(bug))
            .filter(|bug| !Bug::FOR_DOUBTS.contains(bug))
            .filter(|bug| !Bug::FOR_META_SIMULATION.contains(bug) && !Bug::FOR_CHAOS.contains(bug))
            .filter(|bug| !Bug::FOR_WITNESS_SIMULATION.contains(bug))
        {
            let first = match bug {
                _ if Bug::FOR_OUTAGES.contains(&bug) => FIRST_OUTAGE_SEED,
                _ if Bug::FOR_AFTERMATHS.contains(&bug) => FIRST_AFTERMATH_SEED,
                _ if Bug::FOR_CORRUPTION.contains(&bug) => FIRST_CORRUPTION_SEED,
                _ if Bug::FOR_ROLLBACKS.contains(&bug) => FIRST_ROLLBACK_SEED,
                _ if Bug::FOR_SETTLING.contains(&bug) => FIRST_SETTLING_SEED,
                _ if Bug::FOR_PROMISES.contains(&bug) => FIRST_PROMISE_SEED,
                _ => 0,
            };
            let caught =
                with(bug, || (first..first + 10_000).find_map(|seed| Some((seed, run(seed, false).err()?))));
            let (seed, violation) = caught.unwrap_or_else(|| panic!("{bug:?} went unnoticed"));
            println!("{bug:?}: seed {seed}: {violation:.120}");
            assert!(run(seed, false).is_ok(), "seed {seed} fails without {bug:?} too");
        }
    }

    #[test]
    fn the_exhaustive_search_of_leases_catches_a_bug_in_each_rule() {
        for &bug in Bug::FOR_LEASE_SEARCH {
            assert!(
                with(bug, || QUICK_LEASE_SCENES.iter().rev().any(|scene| scene.explore().is_err())),
                "{bug:?}"
            );
        }
        for &bug in Bug::FOR_EXTENSION_SEARCH {
            assert!(with(bug, || explore_extensions().is_err()), "{bug:?}");
        }
    }

    #[test]
    fn the_exhaustive_search_catches_bugs_too() {
        use Bug::*;
        for bug in
            [NoLeaseCheck, EarlyAcknowledgement, NoDuplicateCheck, SharedStaleQuery, CopyOvertakesWrite]
        {
            assert!(with(bug, || QUICK_SCENES.iter().any(|scene| explore(scene).is_err())), "{bug:?}");
        }
    }
}
