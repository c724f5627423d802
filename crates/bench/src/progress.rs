//! What the run is doing, on standard error: a live line on a terminal, otherwise a line for each phase.

use std::io::{IsTerminal, Write};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

/// Is called with the name of each phase as it begins.
pub type Observer = Box<dyn Fn(&str) + Send + Sync>;

/// Shows the current phase and its throughput.
pub struct Progress {
    line: Option<ProgressBar>,
    observer: Option<Observer>,
}

impl Progress {
    pub fn new(observer: Option<Observer>) -> Self {
        let line = std::io::stderr().is_terminal().then(|| {
            let style = ProgressStyle::with_template("{spinner} {msg}  {elapsed}  {binary_bytes_per_sec}");
            let line = ProgressBar::no_length().with_style(style.expect("the template is valid"));
            line.enable_steady_tick(Duration::from_millis(200));
            line
        });
        Self { line, observer }
    }

    pub fn phase(&self, name: impl Into<String>) {
        let name = name.into();
        self.observer.iter().for_each(|observer| observer(&name));
        match &self.line {
            Some(line) => {
                line.reset();
                line.set_message(name);
            }
            None => self.note(&name),
        }
    }

    /// Prints a line that stays.
    pub fn note(&self, text: &str) {
        match &self.line {
            Some(line) => line.println(text),
            None => drop(writeln!(std::io::stderr(), "{text}")),
        }
    }

    pub fn moved(&self, bytes: usize) {
        if let Some(line) = &self.line {
            line.inc(bytes as u64);
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if let Some(line) = &self.line {
            line.finish_and_clear();
        }
    }
}
