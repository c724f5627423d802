//! A quick, fixed set of seeds, and the proof that the checks can fail. For more seeds, see `catena-file-sim --help`.
#![cfg(debug_assertions)]

use std::ops::ControlFlow;
use std::process::Command;

use catena_file_sim::{Options, campaign, run};
use catena_types::sabotage::Bug;

#[test]
fn two_hundred_seeds_pass() {
    let mut failures = Vec::new();
    campaign(0..200, Options::default(), |seed, outcome| {
        failures.extend(outcome.err().map(|violation| (seed, violation)));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "replay with `catena-file-sim --trace --seed N`: {failures:#?}");
}

#[test]
fn one_seed_gives_the_same_trace_twice() {
    for seed in 0..20 {
        let mut command = Command::new(env!("CARGO_BIN_EXE_catena-file-sim"));
        command.args(["--trace", "--seed", &seed.to_string()]);
        let [first, second] = [(); 2].map(|()| String::from_utf8(command.output().unwrap().stdout).unwrap());
        assert!(first.contains("CALL"), "seed {seed} has no trace");
        first.lines().zip(second.lines()).for_each(|(one, other)| assert_eq!(one, other, "seed {seed}"));
        assert_eq!(first.len(), second.len(), "seed {seed}");
        // Neither the trace nor the earlier runs of a process may change a run.
        let outcome = format!("{:?}\n", run(seed, Options::default()));
        assert!(first.ends_with(&outcome), "seed {seed} gives {outcome} here");
    }
}

// Known issue: handover-before-a-failover-reports-a-loss
#[test]
#[should_panic(expected = "is stored as having pending appends")]
fn a_handover_leaves_no_append_pending_in_the_store() {
    let options = Options { workload: Some("log"), reports_known_issues: true, ..Options::default() };
    let failure = first_failure(options, |violation| violation.contains("after a handover"));
    assert_eq!(failure, None);
}

fn first_failure(options: Options, is_wanted: impl Fn(&str) -> bool + Sync) -> Option<(u64, String)> {
    let mut found = None;
    campaign(0..20_000, options, |seed, outcome| {
        let Some(violation) = outcome.err().filter(|it| is_wanted(it)) else {
            return ControlFlow::Continue(());
        };
        found = Some((seed, violation));
        ControlFlow::Break(())
    });
    found
}

fn assert_is_found(bug: Bug, workload: &'static str) {
    let options = Options { workload: Some(workload), ..Options::default() };
    let found = first_failure(Options { planted: Some(bug), ..options }, |_| true);
    let (seed, violation) = found.unwrap_or_else(|| panic!("{bug:?} went unnoticed"));
    println!("{bug:?}: seed {seed} fails {violation:.200}");
    assert_eq!(run(seed, options).err(), None, "seed {seed} fails without {bug:?} too");
}

/// A test for each bug, so that they run side by side.
macro_rules! finds {
    ($($bug:ident in $workload:literal,)*) => {
        #[allow(non_snake_case)]
        mod finds {
            $(#[test] fn $bug() { super::assert_is_found(super::Bug::$bug, $workload) })*
        }

        #[test]
        fn each_bug_for_this_simulator_has_a_test() {
            assert_eq!(Bug::FOR_FILE_SIMULATOR, [$(Bug::$bug,)*]);
        }
    };
}

finds! {
    // Bugs from journal/bugs, with their fixes taken out.
    SeenSizeUnsynced in "log",
    SyncIgnoresOtherHosts in "log",
    LossReportedOnce in "log",
    FailedWriteUnfenced in "overwrites",
    OverwriteLeavesTimes in "overwrites",
    SizeInsideWrite in "slices",
    WaitingCallIgnoresLostLock in "locks",
    CallByPathIgnoresLostLock in "locks",
    RepeatedFlockForgotten in "locks",
    LockOutlivesClose in "locks",
    CoveredNamesUnrecalled in "tree",
    BusyFileCovered in "tree",
    OutdatedPageSent in "tree",
    SuccessorLacksTreeLease in "tree",
    OvertakenPageTrusted in "tree",
    OldNameRevived in "tree",
    ReplyLeavesCoverage in "tree",
    ListingOutlivesPolls in "tree",
    PagesOutliveJoin in "tree",
    OpenFileUncovered in "tree",
    HandoverLeavesAppendsUnsettled in "log",
    // Other rules.
    ExpiryWithoutReferee in "estranged",
    OneRefereeSuffices in "estranged",
    LastWriteUnrecorded in "overwrites",
    OpenEpochUndoubted in "overwrites",
    VerdictBeforeRollback in "overwrites",
    OverwriteSinceBackupServed in "overwrites",
    SparseFileTakenForDense in "overwrites",
    OverwriteTakenForAppend in "overwrites",
    ShortChunkPadded in "log",
    FailedProposalUnrecorded in "proposed-log",
    RegrowthUnrecorded in "overwrites",
    PackNotReadBack in "names",
    PackCopiesShareDrives in "names",
    InheritedPacksSwept in "names",
    LostPackCopyIgnored in "names",
    LostPackNotRewritten in "names",
    UnreadablePackSkipped in "names",
    MovedToChainLeft in "moved-log",
    LoneFenceTrusted in "moved-log",
    SettledForGood in "overwrites",
    ReopenedFileSettled in "overwrites",
    CancelledAppendsUnfenced in "stranded-log",
    UnwrittenAppendPublished in "log",
    SizeIgnoresRangeLeases in "slices",
    ReadIgnoresRangeLeases in "slices",
    LeasedWhileCreated in "slices",
    InflationIgnoresPin in "tails",
    SteadyEndOverwritten in "tails",
    SteadyEndTrustedForEver in "tails",
    SizeIgnoresAppendLease in "lone-log",
    LostAppendLeaseUnreported in "lone-log",
    LostAppendsUntold in "lone-log",
    PartialCommitEndsBuffering in "lone-log",
    ShortExtensionAccepted in "lone-log",
}
