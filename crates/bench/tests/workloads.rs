//! Every workload passes on a correct file system, and fails when its files are changed behind its back.

use std::fs::{self, OpenOptions};
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use catena_bench::Config;
use clap::Parser;
use serde_json::Value;

const SMALL: &str = "--data 16M --shards 4 --readers 3 --writers 3 --hosts 2 --loaders 2";

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    config: Config,
}

fn bench_until(directory: &Path, arguments: &str, stop: Arc<AtomicBool>) -> anyhow::Result<Value> {
    let line = format!("bench {arguments} {0} {0} {SMALL}", directory.display());
    let report = catena_bench::measure(&Command::parse_from(line.split_whitespace()).config, stop, None)?;
    assert!(report.text(true).contains("p99.9"));
    Ok(report.json())
}

fn bench(directory: &Path, arguments: &str) -> anyhow::Result<Value> {
    bench_until(directory, arguments, Arc::default())
}

fn assert_empty(directory: &Path) {
    assert_eq!(fs::read_dir(directory).unwrap().count(), 0);
}

#[test]
fn every_workload_measures_something_and_cleans_up() {
    for arguments in [
        "train --size 10K-90K",
        "train --size 10K-90K --gibps 0.01 --zipf 0.99 --checkpoint-every 0.1",
        "train --size 10K-90K --access direct",
        "read",
        "read --access calls --call-size 1K-9K --size 10K-90K --cold",
        "read --access mmap --reopen",
        "read --access buffered --sequential --size 100000",
        "checkpoint",
        "checkpoint --one-file --write-size 1K-99K",
        "hot",
        "append",
        "append --tail --size 100-1M",
        "metadata --files 50",
        "metadata --files 50 --one-directory",
    ] {
        let directory = tempfile::tempdir().unwrap();
        // A busy machine may not start a thread within a short run.
        let mut runs = [0.3, 3.0]
            .iter()
            .map(|seconds| bench(directory.path(), &format!("{arguments} --seconds {seconds}")));
        assert!(runs.any(|result| result.unwrap()["bytes"].as_u64().unwrap() > 0), "{arguments}");
        assert_empty(directory.path());
    }
}

/// Overwrites a byte in each page of the files whose names start with `prefix`.
fn damage(directory: &Path, prefix: &str) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        if entry.path().is_dir() {
            damage(&entry.path(), prefix);
        } else if entry.file_name().to_string_lossy().starts_with(prefix)
            && let Ok(file) = OpenOptions::new().write(true).open(entry.path())
        {
            let length = file.metadata().unwrap().len().min(1 << 20);
            (50..length).step_by(4096).for_each(|offset| file.write_all_at(b"?", offset).unwrap());
        }
    }
}

#[test]
fn a_wrong_byte_fails_every_workload() {
    for (arguments, prefix) in [
        ("train --seconds 60", "shard"),
        ("train --seconds 0.2 --size 64K", "part"),
        ("train --seconds 0.5 --size 64K", "log"),
        ("read --seconds 60", "shard"),
        ("read --seconds 60 --access mmap", "shard"),
        ("read --seconds 60 --access calls", "shard"),
        ("checkpoint --seconds 60", "part"),
        ("hot --seconds 60", "hot"),
        ("append --seconds 0.2", "log"),
        ("metadata --files 200", "0-"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let done = AtomicBool::new(false);
        let error = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !done.load(SeqCst) {
                    damage(directory.path(), prefix);
                }
            });
            // A short run may be over before the damage is done.
            let error = (0..20).find_map(|_| bench(directory.path(), arguments).err());
            done.store(true, SeqCst);
            error
        });
        let error = format!("{:#}", error.unwrap_or_else(|| panic!("{arguments} noticed nothing")));
        assert!(error.contains("wrong byte") && error.contains(prefix), "{arguments}: {error}");
        assert_empty(directory.path());
    }
}

#[test]
fn accelerators_that_ask_too_much_are_reported_idle() {
    let directory = tempfile::tempdir().unwrap();
    let result = bench(directory.path(), "train --seconds 0.3 --gibps 100000").unwrap();
    assert_eq!(result["sustained"], false);
    assert!(result["accelerator_use_percent"].as_f64().unwrap() < 10.0);
}

#[test]
fn training_uses_each_kind_of_read_equally_often() {
    let directory = tempfile::tempdir().unwrap();
    let result = bench(directory.path(), "train --seconds 0.3 --size 64K").unwrap();
    let count = |kind: &str| result["operations"][kind]["count"].as_u64().unwrap();
    let kinds = ["whole", "reopened", "small_calls", "mapped"];
    assert_eq!(kinds.map(count).iter().sum::<u64>(), count("read"));
    for kind in kinds {
        // Each of the four loader threads may stop partway through its round of kinds.
        assert!(count(kind).abs_diff(count("whole")) <= 4, "{kind}");
        assert!(result["alone"][kind]["fetched_per_byte"].is_f64(), "{kind}");
    }
}

fn three_ranks(directory: &Path, arguments: &str, stopped: Option<usize>) -> Vec<anyhow::Result<Value>> {
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let stops: [Arc<AtomicBool>; 3] = Default::default();
    std::thread::scope(|scope| {
        let ranks = [0, 1, 2].map(|rank| {
            let arguments = format!("{arguments} --ranks 3 --rank {rank} --rendezvous {address}");
            let stop = stops[rank].clone();
            scope.spawn(move || bench_until(directory, &arguments, stop))
        });
        if let Some(rank) = stopped {
            while fs::read_dir(directory).unwrap().count() == 0 {
                std::thread::yield_now();
            }
            stops[rank].store(true, SeqCst);
        }
        ranks.into_iter().map(|rank| rank.join().unwrap()).collect()
    })
}

#[test]
fn ranks_run_one_job_and_agree_on_its_result() {
    for workload in ["train --size 64K", "read", "checkpoint", "hot", "append", "metadata --files 20"] {
        let directory = tempfile::tempdir().unwrap();
        let results = three_ranks(directory.path(), &format!("{workload} --seconds 0.3"), None);
        let results: Vec<Value> = results.into_iter().map(Result::unwrap).collect();
        assert_eq!(results[0]["mounts"], 6);
        assert!(results.iter().all(|result| result["bytes"] == results[0]["bytes"]), "{workload}");
        assert_empty(directory.path());
    }
}

/// Ten steps, whatever the machine's speed: six hosts take 1.5 MiB a step, or 15.6 ms' worth at this rate.
const TEN_STEPS: &str = "--size 64K --gibps 0.09375 --seconds 0.15";

#[test]
fn phases_record_every_host_of_every_rank() {
    let (directory, record) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let arguments = format!("phases {TEN_STEPS} --checkpoint-size 6M --record {}", record.path().display());
    for result in three_ranks(directory.path(), &arguments, None) {
        result.unwrap();
    }
    assert_empty(directory.path());

    let lines = fs::read_to_string(record.path()).unwrap();
    let phases: Vec<Value> = lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let done: Vec<_> = phases
        .iter()
        .map(|phase| (phase["name"].as_str().unwrap(), phase["bytes"].as_u64().unwrap() >> 20))
        .collect();
    let alone = [("load", 16), ("train", 15), ("checkpoint", 6), ("restore", 6)];
    assert_eq!(done, [&alone[..], &[("train, saving", 15), ("save, training", 6), ("restore", 6)]].concat());
    for phase in &phases {
        let ranks: Vec<_> =
            phase["hosts"].as_array().unwrap().iter().map(|host| host["rank"].clone()).collect();
        assert_eq!(ranks, [0, 0, 1, 1, 2, 2]);
    }
    assert_eq!(phases[1]["steps"].as_array().unwrap().len(), 10);
}

#[test]
fn a_kept_data_set_is_read_and_checked_by_later_runs() {
    let directory = tempfile::tempdir().unwrap();
    let run = |phases| bench(directory.path(), &format!("phases {TEN_STEPS} --keep kept --phases {phases}"));
    run("load").unwrap();
    assert!(format!("{:#}", run("load").unwrap_err()).contains("exists"));
    run("train").unwrap();
    for shard in fs::read_dir(directory.path().join("kept")).unwrap() {
        fs::write(shard.unwrap().path(), vec![0; 4 << 20]).unwrap();
    }
    assert!(format!("{:#}", run("train").unwrap_err()).contains("wrong byte"));
}

#[test]
fn phases_that_cannot_run_are_refused_before_anything_is_written() {
    for (arguments, reason) in [
        ("phases", "give --gibps"),
        ("phases --gibps 1 --phases train", "needs a data set"),
        ("phases --phases restore,checkpoint", "restore must come after"),
        ("phases --phases checkpoint,load", "only be the first"),
        ("phases --phases checkpoint --checkpoint-size 0", "above 0"),
        ("train --keep kept", "only for the workload phases"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let error = bench(directory.path(), arguments).unwrap_err().to_string();
        assert!(error.contains(reason), "{arguments}: {error}");
        assert_empty(directory.path());
    }
}

#[test]
fn a_rank_that_stops_fails_the_others() {
    let directory = tempfile::tempdir().unwrap();
    assert!(three_ranks(directory.path(), "train --seconds 600", Some(2)).iter().all(Result::is_err));
}
