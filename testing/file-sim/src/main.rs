//! The command line of the simulator of files.

use std::ops::ControlFlow;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use catena_file_sim::{Options, campaign, workloads};
use catena_types::sabotage::Bug;
use clap::Parser;
use clap::builder::PossibleValuesParser;

/// Runs the production client and meta under simulated faults, and checks the promises
#[derive(Parser)]
struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run, on all cores
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Print every call, message, write and fault
    #[arg(long, conflicts_with = "count")]
    trace: bool,
    /// Switch on a planted bug
    #[arg(long, value_name = "BUG", value_parser = bug_named)]
    plant: Option<Bug>,
    /// Also fail for the open bugs that the checks otherwise pass over
    #[arg(long)]
    known_issues: bool,
    /// Run only this workload
    #[arg(long, value_parser = PossibleValuesParser::new(workloads()))]
    workload: Option<String>,
    /// Stop after this many failures
    #[arg(long, default_value_t = 20)]
    max_failures: u64,
}

fn bug_named(name: &str) -> Result<Bug, &'static str> {
    Bug::ALL.iter().copied().find(|bug| format!("{bug:?}") == name).ok_or("see crates/types/src/sabotage.rs")
}

fn main() -> ExitCode {
    let Arguments { seed, count, trace, plant, known_issues, workload, max_failures } = Arguments::parse();
    let workload = workloads().find(|&name| Some(name) == workload.as_deref());
    let options = Options { is_traced: trace, planted: plant, reports_known_issues: known_issues, workload };
    let (began, mut passed, mut failed) = (Instant::now(), 0, 0);
    let (mut simulated, mut switches) = (Duration::ZERO, 0);
    campaign(seed..seed.saturating_add(count), options, |seed, outcome| {
        match outcome {
            Ok(totals) => {
                (passed, simulated, switches) =
                    (passed + 1, simulated + totals.simulated, switches + totals.switches)
            }
            Err(violation) => {
                println!("seed {seed} fails {violation}");
                failed += 1;
            }
        }
        if failed < max_failures { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    let took = began.elapsed();
    eprintln!(
        "{passed} seeds passed and {failed} failed in {took:.1?}: {simulated:.0?} simulated, {switches} switches"
    );
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
