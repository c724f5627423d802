//! Short runs of `catena-test chaos`. Each ends with SIGKILL for every process, a restart and an audit.
//!
//! Stalls are reported but not judged, since tests must pass on a machine that is too busy to keep time.

use std::path::Path;
use std::process::Command;

use catena_lab::{Options, ScratchLab};

const CATENA_TEST: &str = env!("CARGO_BIN_EXE_catena-test");

fn chaos(mounts: u16, etcd: bool, flags: &str) {
    chaos_on(Options { mounts: Some(mounts), etcd, ..Options::default() }, flags);
}

fn chaos_on(options: Options, flags: &str) {
    chaos_in(&lab(options), flags);
}

fn lab(options: Options) -> ScratchLab {
    // So small a cache that reads keep meeting the faults of the drives.
    let options = Options { servers: Some(4), drives: Some(1), cache_mib: Some(1), ..options };
    ScratchLab::up(Path::new(CATENA_TEST).with_file_name("catena"), &options).unwrap()
}

fn chaos_in(lab: &ScratchLab, flags: &str) {
    let mut command = Command::new(CATENA_TEST);
    command.args(["chaos", "--seed=1", "--ignore-stalls"]).arg(lab.directory().root()).args(flags.split(' '));
    let output = command.output().unwrap();
    let [progress, report] = [output.stderr, output.stdout].map(|text| String::from_utf8(text).unwrap());
    assert!(output.status.success(), "{progress}{report}");
    println!("{progress}{report}");
}

#[test]
fn three_mounts_see_one_state() {
    chaos(
        3,
        false,
        "--seconds=6 --overlap=0 --gibps=0 --workloads=overwrite,resize,names,checkpoint,mappings",
    );
}

#[test]
fn eight_mounts_append_to_one_file_and_fill_another_in_slices() {
    chaos(8, false, "--seconds=6 --overlap=0 --gibps=0 --workloads=append,slices");
}

#[test]
fn mounts_that_append_overwrite_and_resize_together_lose_nothing() {
    chaos_on(
        Options { mounts: Some(3), ..Options::default() },
        "--seconds=3 --overlap=0 --gibps=0 --workloads=append,slices,overwrite,resize,names",
    );
}

#[test]
fn killing_the_meta_leader_gives_no_error_and_no_stale_answer() {
    chaos(3, true, "--seconds=10 --overlap=1 --faults=kill --on=meta --gibps=0.02");
}

#[test]
fn every_promise_holds_under_random_faults() {
    // Two runs, because one short run could draw all its faults from either list.
    let of_nodes = "kill,pause,cut,mute,split,wipe,rewind,flip,slow,chase,outage,rollback,\
                    machine-kill,machine-pause,machine-cut";
    let lab = lab(Options { mounts: Some(4), etcd: true, ..Options::default() });
    chaos_in(&lab, &format!("--seconds=25 --gibps=0.02 --faults={of_nodes}"));
    chaos_in(&lab, "--seconds=8 --gibps=0 --faults=crash,upgrade");
}

#[test]
fn every_call_ends_after_aborts_and_on_slow_drives() {
    let lab = lab(Options { mounts: Some(3), ..Options::default() });
    for fault in ["abort", "slow-cluster"] {
        chaos_in(&lab, &format!("--seconds=2 --overlap=1 --gibps=0 --faults={fault}"));
    }
}

#[test]
fn every_call_of_a_shared_checkpoint_ends_after_a_full_cluster_and_killed_writers() {
    chaos(3, false, "--seconds=1 --gibps=0 --faults=full-cluster,kill-writers --workloads=slices");
}

#[test]
fn a_meta_leader_that_loses_its_users_gives_no_error_and_is_named_in_the_status() {
    chaos(
        3,
        true,
        "--seconds=2 --overlap=1 --faults=strand --on=meta --gibps=0 --workloads=overwrite,append",
    );
}

#[test]
fn unsynced_appends_outlive_everything_but_their_own_host() {
    for fault in ["chase", "outage"] {
        chaos(
            3,
            true,
            &format!("--seconds=2 --overlap=1 --faults={fault} --on=meta --gibps=0 --workloads=append"),
        );
    }
}
