//! The command: rounds, until the time is used up or one of them fails.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use catena_lab::{Flag, Kind, Lab, Options};
use clap::value_parser;
use rand::{RngExt, SeedableRng};

use crate::Random;
use crate::faults::{Action, Checkpoint, Injector, Menu};
use crate::history::History;
use crate::python::{Contact, PythonHosts};
use crate::recorder::{Operator, Script};
use crate::report::Report;
use crate::round::{Load, Round};

/// Keeps each history small enough to read, and the files small enough for one machine.
const MAX_ROUND_SECONDS: u64 = 120;

#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// A lab's directory. If it holds none, one is started with etcd and four mounts, and stopped afterwards
    #[arg(value_name = "DIR")]
    pub directory: PathBuf,
    /// How long to inject faults; every two minutes, and at the end, everything is killed and audited
    #[arg(long, value_name = "N", default_value_t = 60, value_parser = value_parser!(u64).range(1..=1 << 30))]
    pub seconds: u64,
    /// Gives the same faults in the same order; the threads' timing still differs [default: random]
    #[arg(long, value_name = "S")]
    pub seed: Option<u64>,
    /// Inject only these [default: all]
    #[arg(long, value_name = "FAULT,...", value_delimiter = ',')]
    pub faults: Vec<Action>,
    /// Leave out the partial failures and the other long faults, from strand on
    // Leaves a short run more time for the other faults; the gain was not measured. No reason for the default
    // is recorded, but it tests less. Turn it on only for short runs, as CI does. journal/chaos.md covers
    // those faults, but not this flag; see testing/promises.md.
    #[arg(long, conflicts_with = "faults")]
    pub no_partial: bool,
    /// Hit only these of storage, manager, meta, etcd and mount [default: all that have a spare]
    #[arg(long, value_name = "KIND,...", value_delimiter = ',')]
    pub on: Vec<Kind>,
    /// The most faults at a time; 0 leaves only the killing of everything
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u8).range(0..=8))]
    pub overlap: u8,
    #[command(flatten)]
    pub load: Load,
    /// Report stalls, but fail only for a call that hangs: for machines too busy to keep time
    // Keeps a busy machine from failing the run; the gain was not measured. Off because the limits on stalls
    // are promises too. Turn it on where the machine cannot keep time, as in CI. See
    // journal/bugs/checks-excused-wrong-answers.md.
    #[arg(long)]
    pub ignore_stalls: bool,
    /// Carry on after a round that fails
    // Lets one run find several failures; the gain was not measured. No reason for the default is recorded.
    // Turn it on for long runs, as in journal/last-check.md.
    #[arg(long)]
    pub keep_going: bool,
    /// Print the summary as JSON, and any counterexamples on standard error
    #[arg(long)]
    pub json: bool,
}

/// `binary` is the `catena` under test. Fails if any promise was broken.
pub fn run(config: &Config, binary: &Path) -> Result<()> {
    let lab = match Lab::exists(&config.directory) {
        true => Lab::open(&config.directory, binary)?,
        false => Lab::create(
            &config.directory,
            binary,
            &Options {
                etcd: true,
                mounts: Some(4),
                // The servers' caches are so small that reads keep meeting the faults of the drives. The
                // mounts' caches hold the files that are checked, so that a stale one would be found.
                cache_mib: Some(1),
                flags: vec![Flag { kind: Kind::Mount, argument: "--cache-mib=64".into() }],
                ..Options::default()
            },
        )?,
    };
    let (plan, lab) = (lab.plan(), Arc::new(lab));
    ensure!(plan.mounts >= 2, "chaos needs two mounts, and a third to hit; use 'catena lab up --mounts 4'");
    let faults = if config.no_partial { Action::all_but_partial() } else { config.faults.clone() };
    let menu = Menu::new(&plan, &faults, &config.on, config.overlap.into());
    let mut first_faults = Action::before_each_round(&faults);
    first_faults.retain(|_| config.overlap > 0 && (config.on.is_empty() || !faults.is_empty()));
    ensure!(
        config.overlap == 0 || !menu.is_empty() || !first_faults.is_empty(),
        "this lab has no node that could survive those faults"
    );
    let was_down = plan.all_nodes().into_iter().all(|node| lab.process_id(node).is_none());
    lab.up()?;
    let outcome = play_rounds(config, &lab, binary, &menu, &first_faults);
    outcome.and(if was_down { lab.down() } else { Ok(()) })
}

fn play_rounds(
    config: &Config,
    lab: &Arc<Lab>,
    binary: &Path,
    menu: &Menu,
    first_faults: &[Action],
) -> Result<()> {
    let seed = config.seed.unwrap_or_else(|| rand::random_range(0..1_000_000));
    let rounds = config.seconds.div_ceil(MAX_ROUND_SECONDS);
    let mut report = Report::default();
    for number in 0..rounds {
        // A generator for each round, since how many episodes fit into one depends on the machine.
        let mut random = Random::seed_from_u64(seed.wrapping_add(number));
        let (name, directory) = vacant_directory(lab);
        eprintln!(
            "Round {} of {rounds}, seed {}, in {}",
            number + 1,
            seed.wrapping_add(number),
            directory.display()
        );
        let roots = lab.mounts().iter().map(|mount| mount.join(format!("chaos-{name}"))).collect();
        let operator = Some(Operator { binary: binary.into(), lab: lab.directory().root().into() });
        let script = Script { operator, ..Script::new(roots, menu.spared(), random.random(), &config.load) };
        let length = Duration::from_secs(config.seconds.div_ceil(rounds));
        let round = Round { binary, directory: &directory, script, length, gibps: config.load.gibps };
        fs::create_dir_all(&directory)?;
        let mut checkpoint =
            Checkpoint { lab, directory: &directory, random: Random::seed_from_u64(round.script.seed) };
        for &action in first_faults {
            checkpoint.play(action).with_context(|| format!("VIOLATION in the fault '{}'", action.name()))?;
        }
        let python_hosts =
            PythonHosts::start(config.load.python.as_deref(), contact(lab), &directory, lab.plan().mounts)?;
        round.play(&mut Injector::new(lab, binary, menu, random, python_hosts))?;
        let findings = report.add(&History::load(&directory)?, &round.script.chosen(), config.ignore_stalls);
        let tell = |text: &str| if config.json { eprint!("{text}") } else { print!("{text}") };
        tell(&findings);
        if !findings.is_empty() {
            fs::write(directory.join("violations.txt"), findings)?;
            let logs = lab.directory().logs();
            tell(&format!("The history is in {}, the logs in {}\n", directory.display(), logs.display()));
            if !config.keep_going {
                break;
            }
        } else if number + 1 < rounds {
            round.clear()?;
            fs::remove_file(directory.join(crate::history::CALLS_FILE))?;
        }
    }
    conclude(&report, config.json)
}

pub(crate) fn contact(lab: &Lab) -> Contact {
    let managers: Vec<_> = lab.plan().managers().iter().map(ToString::to_string).collect();
    Contact { managers: managers.join(","), credentials: lab.directory().credentials().join("client.pem") }
}

fn vacant_directory(lab: &Lab) -> (u32, PathBuf) {
    let numbered = (1..).map(|number| (number, lab.directory().root().join(format!("chaos/{number}"))));
    numbered.into_iter().find(|(_, directory)| !directory.exists()).expect("some number is free")
}

/// Checks the history that a round left in `directory`.
pub fn recheck(directory: &Path, json: bool) -> Result<()> {
    let (script, mut report) = (Script::load(directory)?, Report::default());
    let counterexamples = report.add(&History::load(directory)?, &script.chosen(), false);
    if json {
        eprint!("{counterexamples}")
    } else {
        print!("{counterexamples}")
    }
    conclude(&report, json)
}

pub fn conclude(report: &Report, json: bool) -> Result<()> {
    println!("{}", if json { serde_json::to_string_pretty(report)? } else { report.to_string() });
    ensure!(report.violations == 0, "promises were broken");
    Ok(())
}
