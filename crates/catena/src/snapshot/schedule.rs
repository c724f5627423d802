//! `catena snapshot schedule`: shows and changes a directory's schedules, which its meta leader carries out.

use std::path::PathBuf;

use anyhow::{Context, Result};
use catena_client::{Schedule, ScheduleInfo};
use catena_mount::snapshots;
use serde::Serialize;

use super::{open_directory, show};
use crate::terminal::{Output, printable, table};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").requires("every"))]
pub struct Options {
    /// A directory on a mount. To change its schedules, you must own it or be root
    path: PathBuf,
    /// The time between snapshots, such as 15m, 1h, 1d or 7d. Each interval has its own schedule
    // Takes snapshots with no host up; the gain was not measured. With 100 snapshots, the benchmarks' medians
    // were within 4% of those without (three pairs of runs, data in memory; single pairs differed by up to
    // 25%). Off until the owner chooses an interval. Set it where old versions are worth their space. See
    // journal/snapshot-commands.md.
    #[arg(long, value_name = "INTERVAL", value_parser = parse_interval, requires = "change")]
    every: Option<u32>,
    /// Keep this many of the schedule's snapshots. After each new one, older ones are deleted
    #[arg(long, value_name = "N", group = "change", value_parser = clap::value_parser!(u32).range(1..))]
    keep: Option<u32>,
    /// Remove the schedule. Its snapshots stay
    #[arg(long, group = "change")]
    stop: bool,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Row {
    every: String,
    interval_seconds: u32,
    keep: u32,
    /// In UTC, as in RFC 3339.
    due: String,
    /// Why the last attempt failed, if it did.
    failure: Option<String>,
    /// The name of its newest snapshot, if that is incomplete.
    incomplete_snapshot: Option<String>,
}

pub fn run(options: &Options) -> Result<()> {
    let path = show(&options.path);
    let directory = open_directory(&options.path).with_context(|| format!("cannot open {path}"))?;
    if let Some(interval_seconds) = options.every {
        snapshots::set_schedule(&directory, Schedule { interval_seconds, keep: options.keep.unwrap_or(0) })
            .with_context(|| format!("cannot change the schedules of {path}"))?;
    }
    let found =
        snapshots::schedules(&directory).with_context(|| format!("cannot list the schedules of {path}"))?;
    let rows = Vec::from_iter(found.into_iter().map(
        |ScheduleInfo { schedule, due, failure, incomplete_snapshot }| Row {
            every: schedule.interval(),
            interval_seconds: schedule.interval_seconds,
            keep: schedule.keep,
            due: due.to_string(),
            failure,
            incomplete_snapshot: incomplete_snapshot.map(|name| String::from_utf8_lossy(&name).into()),
        },
    ));
    options
        .output
        .report(&rows, if rows.is_empty() { format!("{path} has no schedules.") } else { render(&rows) })
}

fn render(rows: &[Row]) -> String {
    let cells = rows.iter().map(|row| vec![row.every.clone(), row.due.clone(), row.keep.to_string()]);
    let warn = |row: &Row| {
        Some(format!(
            "\nWarning: the last snapshot for every {} failed: {}",
            row.every,
            row.failure.as_ref()?
        ))
    };
    let incomplete = rows.iter().filter_map(|row| row.incomplete_snapshot.as_deref()).map(|name| {
        format!(
            "\nWarning: snapshot '{}' is incomplete; 'catena snapshot list' names the files",
            printable(name)
        )
    });
    table(&["EVERY", "NEXT"], &["KEEP"], cells)
        + &String::from_iter(rows.iter().filter_map(warn).chain(incomplete))
}

fn parse_interval(text: &str) -> Result<u32> {
    let parse =
        |(unit, seconds): (char, u32)| text.strip_suffix(unit)?.parse::<u32>().ok()?.checked_mul(seconds);
    Schedule::UNITS
        .into_iter()
        .find_map(parse)
        .context("write a whole number and then s, m, h or d, as in 6h")
}
