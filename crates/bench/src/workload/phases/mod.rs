//! The training job as a fixed amount of work, in phases that all hosts begin together.
//!
//! `train` looks for the highest rate. This workload shows where the time goes at a given one: it reports when
//! each host finished each phase, and `testing/measure/machines` sets that beside what the machines were doing.

mod outcome;
mod steps;

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::Result;
use serde_json::Value;

use self::outcome::{Outcome, Start};
use crate::config::Phase;
use crate::corpus::{Corpus, write_shards};
use crate::job::{Job, On};
use crate::report::Report;
use crate::stats::Stats;
use crate::workload::checkpoint::Series;

pub fn run(job: &Job) -> Result<Report> {
    let options = &job.plan.options;
    let path = options.record.as_deref().filter(|_| job.leads());
    let mut record = path.map(Record::open).transpose()?;
    let mut series = Series::new(job, &job.background_group, job.plan.hosts);
    let mut corpus = None;
    let mut report = Report::new(job, format!("{} hosts in lock step", job.ranks * job.plan.hosts));
    let (mut all, mut operations) = (Vec::new(), Vec::<(&str, Stats)>::new());

    for &phase in &options.phases {
        if corpus.is_none() && matches!(phase, Phase::Train | Phase::Overlap) {
            job.progress.phase("opening the data set");
            corpus = Some(Corpus::find(job)?);
        }
        job.progress.phase(format!("measuring {phase:?}").to_lowercase());
        for outcome in run_phase(job, phase, corpus.as_ref(), &mut series)? {
            job.progress.note(&format!("  {}: {}", outcome.name, outcome.summary()));
            report.line(outcome.name, outcome.summary());
            let json = outcome.json(job);
            record.iter_mut().try_for_each(|record| record.append(&json))?;
            all.push(json);
            for (name, stats) in outcome.operations {
                match operations.iter_mut().find(|(known, _)| *known == name) {
                    Some((_, earlier)) => earlier.extend(stats),
                    None => operations.push((name, stats)),
                }
            }
        }
    }

    report.field("phases", all);
    for (name, stats) in operations {
        report.operation(name, stats);
    }
    Ok(report)
}

fn run_phase(job: &Job, phase: Phase, corpus: Option<&Corpus>, series: &mut Series) -> Result<Vec<Outcome>> {
    let train = |name| steps::train(job, corpus.expect("the data set is opened before training"), name);
    let mut save = |name| {
        let start = Start::together(&job.background_group)?;
        let (_, writers) = series.save_each(job.plan.checkpoint_bytes)?;
        Outcome::gather(job, &job.background_group, name, start, "write", writers)
    };
    Ok(match phase {
        Phase::Load => vec![load(job)?],
        Phase::Train => vec![train("train")?],
        Phase::Checkpoint => vec![save("checkpoint")?],
        Phase::Overlap => {
            <[_; 2]>::from(job.both(|| train("train, saving"), || save("save, training"))?).into()
        }
        Phase::Restore => {
            let start = Start::together(&job.group)?;
            vec![Outcome::gather(job, &job.group, "restore", start, "restore", series.restore_each()?)?]
        }
    })
}

fn load(job: &Job) -> Result<Outcome> {
    if job.plan.options.keep.is_some() {
        let directory = &job.data_directories[0];
        job.once(&job.group, |_| fs::create_dir(directory).on("create", directory))?;
    }
    let start = Start::together(&job.group)?;
    let writers =
        job.measure_each(&job.group, job.plan.hosts, |worker, meter| write_shards(job, worker, meter))?;
    Outcome::gather(job, &job.group, "load", start, "load", writers)
}

/// The file of `--record`. It is written phase by phase, so that a run that fails leaves its earlier phases.
struct Record<'path> {
    path: &'path Path,
    file: File,
}

impl<'path> Record<'path> {
    fn open(path: &'path Path) -> Result<Self> {
        Ok(Self { path, file: File::options().append(true).create(true).open(path).on("open", path)? })
    }

    fn append(&mut self, phase: &Value) -> Result<()> {
        self.file.write_all(format!("{phase}\n").as_bytes()).on("write", self.path)
    }
}
