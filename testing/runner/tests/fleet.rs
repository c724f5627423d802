//! `catena-test fleet`, at the smallest size that has racks.

use std::process::Command;

#[test]
fn clients_outlive_a_server_a_rack_and_the_manager() {
    let lab = std::env::temp_dir().join(format!("catena-fleet-{}", std::process::id()));
    let flags = "--servers=10 --drives=1 --rack=2 --clients=8 --writes=120 --seconds=1 --ignore-stalls";
    let mut command = Command::new(env!("CARGO_BIN_EXE_catena-test"));
    let output = command.arg("fleet").arg(&lab).args(flags.split(' ')).output().unwrap();
    let [errors, report] = [output.stderr, output.stdout].map(|text| String::from_utf8(text).unwrap());
    assert!(output.status.success(), "{report}{errors}");
    std::fs::remove_dir_all(lab).unwrap();

    let figures = |phase: &str| -> Vec<f64> {
        let line = report.lines().find_map(|line| line.strip_prefix(phase)).unwrap();
        line.split_whitespace().map(|figure| figure.parse().unwrap()).collect()
    };
    for phase in ["a server", "a rack"] {
        let [_, reads, writes, .., chains, _] = figures(phase)[..] else { panic!("{report}") };
        assert!(reads > 0.0 && writes > 0.0 && chains > 0.0, "{report}");
    }
}

/// Runs a harness on a small cluster, and returns its report.
fn report_of(harness: &str, name: &str, flags: &str) -> String {
    let lab = std::env::temp_dir().join(format!("catena-{name}-{}", std::process::id()));
    let mut command = Command::new(env!("CARGO_BIN_EXE_catena-test"));
    command.arg(harness).arg(&lab).args([
        "--servers=5",
        "--drives=2",
        "--rack=1",
        "--clients=3",
        "--ignore-stalls",
    ]);
    let output = command.args(flags.split_whitespace()).output().unwrap();
    let [errors, report] = [output.stderr, output.stdout].map(|text| String::from_utf8(text).unwrap());
    assert!(output.status.success(), "{report}{errors}");
    std::fs::remove_dir_all(lab).unwrap();
    report
}

#[test]
fn a_small_fleet_outlives_the_meta_leader_with_files_open() {
    assert!(report_of("fleet", "meta", "--scenario=meta --open-files=50 --seconds=1").contains("\nmeta "));
}

#[test]
fn the_files_of_dead_hosts_become_usable() {
    assert!(report_of("fleet", "hosts", "--scenario=hosts").contains("\ndead hosts "));
}

#[test]
fn a_small_fleet_deletes_every_chunk_of_its_removed_files() {
    assert!(report_of("fleet", "deletion", "--scenario=deletion --seconds=1").contains("deleted a second"));
}

#[test]
fn a_small_crowd_of_stand_ins_connects_and_loses_a_rack() {
    assert!(report_of("crowd", "crowd", "").contains("\na rack "));
}
