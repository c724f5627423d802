//! A short run of `catena-test races`.

use std::process::Command;

#[test]
fn hosts_that_race_on_tiny_files_over_a_jittery_network_get_answers_that_one_disk_would_give() {
    let directory = tempfile::Builder::new().prefix("catena-lab-").tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_catena-test"));
    command.args(["races", "--seed=1", "--seconds=3", "--lanes=12", "--mounts=2", "--faults=reset"]);
    let output = command.arg(directory.path()).output().unwrap();
    let [progress, report] = [output.stderr, output.stdout].map(|text| String::from_utf8(text).unwrap());
    assert!(output.status.success(), "{progress}{report}The lab is in {}", directory.keep().display());
    assert!(!report.starts_with("0 rounds"), "{report}");
    println!("{report}");
}
