//! `catena demo`: the main job on a throwaway cluster, first healthy and then losing a server.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use catena_bench::{Observer, Report};
use catena_lab::{Goal, Kind, Lab, Node, Options, ScratchLab};
use clap::Parser;
use serde_json::Value;

use crate::lab;
use crate::terminal::{Step, say};

const VICTIM: Node = Kind::Storage.node(3);
/// How far into the second run the server dies.
const LIFETIME: Duration = Duration::from_secs(3);
/// The share of the healthy peak that the second run asks for.
const LOAD: f64 = 0.7;
const TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Parser)]
struct Bench {
    #[command(flatten)]
    config: catena_bench::Config,
}

pub fn run() -> Result<()> {
    let binary = std::env::current_exe()?;
    if !crate::run::is_preloaded()? {
        let error = crate::run::preloaded(&binary)?.args(std::env::args_os().skip(1)).exec();
        return Err(error).context("cannot start again under the preloaded library");
    }
    let step = Step::begin("Starting a cluster");
    let lab = ScratchLab::up(&binary, &Options::default())?;
    step.end();
    say(format!("It has {}, in {}.", lab::describe(&lab), lab.directory().root().display()))?;

    say("\n1. A lock-step training run, with checkpoints and appends: how fast can it be fed?\n")?;
    let healthy = train(&lab, &["--seconds=6"], None)?;
    let rate = figure(&healthy.json(), "gib_per_second")? * LOAD;

    say(format!(
        "\n2. The same job, now asking for {:.0}% of that rate ({rate:.2} GiB/s). {VICTIM} is killed during the run.\n",
        LOAD * 100.0
    ))?;
    let wounded = train_through_a_kill(&lab, rate)?;

    say(format!("\n3. {VICTIM} returns, and catches up on what it missed.\n"))?;
    lab.start(VICTIM)?;
    lab::wait(&lab, Goal::FullyReplicated, TIMEOUT)?;
    drop(lab);

    summarise(&healthy.json(), &wounded.json(), rate)?;
    say("Every byte was verified, and no call failed. The cluster has been removed.")?;
    say(format!(
        "\nTo keep one up:\n  {0} lab up /tmp/lab     # files go in /tmp/lab/mnt/0 and /tmp/lab/mnt/1\n  \
         {0} status /tmp/lab\n  {0} lab down /tmp/lab",
        binary.strip_prefix(std::env::current_dir()?).unwrap_or(&binary).display()
    ))
}

fn train(lab: &Lab, flags: &[&str], observer: Option<Observer>) -> Result<Report> {
    let words = ["bench", "train"].iter().chain(flags).map(OsString::from);
    let bench = Bench::try_parse_from(words.chain(lab.mounts().into_iter().map(OsString::from)))?;
    let report = catena_bench::measure(&bench.config, Arc::default(), observer)?;
    say(format!("\n{}", report.text(false)))?;
    Ok(report)
}

fn train_through_a_kill(lab: &Lab, gibps: f64) -> Result<Report> {
    let (began, measuring) = mpsc::sync_channel(1);
    let observer = move |phase: &str| {
        if phase.starts_with("measuring") {
            let _ = began.try_send(());
        }
    };
    std::thread::scope(|scope| {
        let killer = scope.spawn(move || {
            measuring.recv().context("the run ended before it was measured")?;
            std::thread::sleep(LIFETIME);
            lab.kill(VICTIM)
        });
        let report = train(lab, &["--seconds=10", &format!("--gibps={gibps}")], Some(Box::new(observer)))?;
        killer.join().map_err(|_| anyhow!("could not kill {VICTIM}"))??;
        Ok(report)
    })
}

/// The second run was limited to `asked_gibps`, so its rate is compared with that, and not with the first
/// run's.
fn summarise(healthy: &Value, with_kill: &Value, asked_gibps: f64) -> Result<()> {
    say(format!(
        "\n{:<18}{:>13}{:>11}{:>19}{:>13}{:>15}",
        "Result", "GiB/s asked", "delivered", "accelerators busy", "read p99.9", "longest read"
    ))?;
    say(row("healthy", "maximum", healthy)?)?;
    say(row("a server killed", &format!("{asked_gibps:.2}"), with_kill)?)?;
    say(format!(
        "The second run asked for {:.0}% of the maximum. With a server killed, it got {:.0}% of what it asked for.",
        LOAD * 100.0,
        100.0 * figure(with_kill, "gib_per_second")? / asked_gibps
    ))
}

fn row(name: &str, asked: &str, result: &Value) -> Result<String> {
    Ok(format!(
        "  {name:<16}{asked:>13}{:>11.2}{:>18.1}%{:>10.0} ms{:>12.0} ms",
        figure(result, "gib_per_second")?,
        figure(result, "accelerator_use_percent")?,
        figure(result, "p999_ms")?,
        figure(result, "longest_ms")?
    ))
}

fn figure(result: &Value, name: &str) -> Result<f64> {
    result[name].as_f64().with_context(|| format!("the benchmark reported no {name}"))
}
