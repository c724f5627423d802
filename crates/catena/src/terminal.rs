//! Formats output for people. Results go to standard output, and progress to standard error.

use std::fmt::Display;
use std::io::{ErrorKind, Write};
use std::time::Duration;

use anyhow::Result;
use comfy_table::{CellAlignment, Table, presets};
use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

/// Prints a line. A closed pipe, as after `head`, is not an error.
pub fn say(line: impl Display) -> Result<()> {
    match writeln!(std::io::stdout(), "{line}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        outcome => Ok(outcome?),
    }
}

/// The choice between a report for people and one for programs.
#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
}

impl Output {
    pub fn report(self, facts: &impl Serialize, text: impl Display) -> Result<()> {
        if self.json { say(serde_json::to_string_pretty(facts)?) } else { say(text) }
    }
}

/// Something that takes a while: a spinner on a terminal, and one line when it has ended.
pub struct Step {
    spinner: ProgressBar,
}

impl Step {
    pub fn begin(title: impl Into<String>) -> Self {
        let style = ProgressStyle::with_template("{spinner} {prefix} {elapsed:.dim} {wide_msg:.dim}");
        let spinner = ProgressBar::new_spinner()
            .with_style(style.expect("the template is valid"))
            .with_prefix(title.into())
            .with_finish(ProgressFinish::AndClear);
        spinner.enable_steady_tick(Duration::from_millis(100));
        Self { spinner }
    }

    pub fn report(&self, progress: String) {
        self.spinner.set_message(progress);
    }

    pub fn elapsed(&self) -> Duration {
        self.spinner.elapsed()
    }

    pub fn end(self) {
        self.spinner.finish_and_clear();
        let seconds = self.elapsed().as_secs_f64();
        let _ = writeln!(std::io::stderr(), "{}: done in {seconds:.1} s", self.spinner.prefix());
    }
}

pub fn plural(count: impl Into<u64>, noun: &str) -> String {
    match count.into() {
        1 => format!("1 {noun}"),
        count => format!("{count} {noun}s"),
    }
}

pub fn bytes(count: u64) -> String {
    HumanBytes(count).to_string()
}

pub fn rate(bytes_per_second: u64) -> String {
    format!("{}/s", bytes(bytes_per_second))
}

/// Escapes control characters, so that a file's name cannot send commands to the operator's terminal.
pub fn printable(name: &str) -> String {
    let spell =
        |letter: char| if letter.is_control() { letter.escape_default().to_string() } else { letter.into() };
    name.chars().map(spell).collect()
}

pub fn span(seconds: u64) -> String {
    match seconds {
        0..120 => format!("{seconds} s"),
        120..7200 => format!("{} min", seconds / 60),
        7200..172_800 => format!("{} h {} min", seconds / 3600, seconds % 3600 / 60),
        _ => format!("{} days", (seconds + 43_200) / 86_400),
    }
}

/// A table whose `names` columns are aligned left, and whose `figures` columns are aligned right.
pub fn table(names: &[&str], figures: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header([names, figures].concat()).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
        if column.index >= names.len() {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}
