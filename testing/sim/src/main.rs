//! The simulator's command line.

use std::process::ExitCode;
use std::time::Instant;

use catena_sim::exhaustive::{
    Explored, QUICK_LEASE_SCENES, QUICK_SCENES, THOROUGH_LEASE_SCENES, THOROUGH_SCENES, explore,
    explore_extensions,
};
use catena_sim::seeded::{self, Path};
use clap::Parser;

/// Runs Catena's chain protocol and manager under simulated faults, and checks their promises.
#[derive(Parser)]
struct Arguments {
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first seed to run. From 1000000000 on, several drives of a chain lose data in each seed. From
    /// 2000000000 on, drives stay full or hung after an outage, or the operator tries to abandon every chain. From
    /// 3000000000 on, a chain is rebuilt from a member that has a corrupt block. From 4000000000 on, chains resume
    /// from older copies. From 8000000000 on, they also have settled files. From 9000000000 on, servers lose the managers and give each other promises.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Run just this seed.
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// Print every event of that seed. Faults and chain versions are marked FAULT and CHAIN.
    #[arg(long, requires = "seed")]
    trace: bool,
    /// Visit every state of some small clusters instead.
    // Misses no order of events in those clusters; the gain over seeds was not measured. No reason for the
    // default is recorded, but it replaces the seeds, and covers only small clusters. It took 155 s. Run it
    // after a change to the chain protocol. See journal/simulator.md.
    #[arg(long, conflicts_with_all = ["seeds", "from", "seed"])]
    exhaustive: bool,
    /// Threads for the seeds.
    #[arg(long, default_value_t = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(12)))]
    threads: usize,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let passed = match arguments.seed {
        Some(seed) => replay(seed, arguments.trace),
        None if arguments.exhaustive => explore_all(),
        None => run_seeds(&arguments),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(seed: u64, is_traced: bool) -> bool {
    let outcome = seeded::run(seed, is_traced);
    match &outcome {
        Ok(report) => {
            println!("seed {seed} passed: {} events, trace hash {:016x}", report.events, report.trace_hash)
        }
        Err(violation) => println!("seed {seed} FAILED: {violation}"),
    }
    outcome.is_ok()
}

fn run_seeds(arguments: &Arguments) -> bool {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        seeded::current_seed().inspect(|seed| eprintln!("seed {seed} FAILED an assertion:"));
        report_panic(panic);
    }));
    let start = Instant::now();
    let sum =
        seeded::campaign(arguments.from..arguments.from.saturating_add(arguments.seeds), arguments.threads);
    for &path in Path::ALL {
        println!("{:>12}  {}", sum.coverage.count(path), path.description());
    }
    let (passed, seconds, hours) =
        (sum.passed, start.elapsed().as_secs_f64(), sum.simulated.as_secs_f64() / 3600.0);
    println!("\n{passed} seeds passed in {seconds:.1} s: {} events, {hours:.1} simulated hours", sum.events);
    let (stall, seed) = sum.longest_stall;
    println!("longest stall after a single fault {stall:.2?} (seed {seed})");
    let (recovery, seed) = sum.longest_recovery;
    println!("longest recovery {recovery:.1?} (seed {seed}), trace hash {:016x}", sum.trace_hash);
    for (seed, violation) in &sum.failures {
        println!("seed {seed} FAILED: {violation}\n  replay it with --seed {seed} --trace");
    }
    sum.failures.is_empty()
}

fn explore_all() -> bool {
    let explore_one = |name: &str, search: &dyn Fn() -> Result<Explored, String>| {
        let (start, outcome) = (Instant::now(), search());
        match &outcome {
            Ok(found) => {
                let Explored { states, moves, depth } = found;
                println!(
                    "{states:>10} states {moves:>11} moves, {depth:>3} deep, {:>6.1?}: {name}",
                    start.elapsed()
                );
            }
            Err(violation) => println!("{name} FAILED: {violation}"),
        }
        outcome.is_ok()
    };
    std::thread::scope(|scope| {
        let scenes = QUICK_SCENES.iter().chain(THOROUGH_SCENES);
        let mut searches =
            Vec::from_iter(scenes.map(|it| scope.spawn(move || explore_one(it.name, &|| explore(it)))));
        let scenes = QUICK_LEASE_SCENES.iter().chain(THOROUGH_LEASE_SCENES);
        searches.extend(scenes.map(|it| scope.spawn(move || explore_one(it.name, &|| it.explore()))));
        searches
            .push(scope.spawn(move || explore_one("a silent host extends its leases", &explore_extensions)));
        searches.into_iter().all(|search| search.join().unwrap_or(false))
    })
}
