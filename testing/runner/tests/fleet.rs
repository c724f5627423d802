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
