//! `catena top`: the cluster, live.
//!
//! A separate thread polls the cluster, so that keys still work while the cluster does not answer.

mod frame;
mod screen;

use std::collections::VecDeque;
use std::io::{IsTerminal, Write};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use catena_monitor::Names;
use catena_types::heartbeat::Counters;
use catena_wire::manager::rates_of;

use self::frame::{Frame, Order};
use self::screen::{Input, Screen};
use crate::cluster::{Address, Cluster};
use crate::status::Report;
use crate::terminal::Output;

/// More than any screen is wide.
const HISTORY_POINTS: usize = 512;
/// The columns and lines of a frame that goes to a pipe.
const PAGE: (usize, usize) = (120, 50);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// The time between updates
    #[arg(long, value_name = "SECONDS", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=3600))]
    every: u64,
    /// Print so many updates one after another, and exit. With --json each is one line [default: go on until
    /// q]
    #[arg(long, value_name = "N")]
    count: Option<usize>,
    #[command(flatten)]
    output: Output,
}

/// What is known, and how it is to be shown.
struct View {
    report: Report,
    /// The latest comes first.
    history: VecDeque<Counters>,
    /// Why the report is old, if it is.
    trouble: Option<String>,
    order: Order,
    shows_drives: bool,
}

pub fn run(options: &Options) -> Result<()> {
    let cluster = options.address.connect()?;
    let names = Names::new(cluster.endpoint.clone());
    let view = View::new(Report::fetch(&cluster, &names)?);
    let updates = follow(cluster, Duration::from_secs(options.every), names);
    let is_live = std::io::stdout().is_terminal() && std::io::stdin().is_terminal();
    if is_live && !options.output.json && options.count.is_none() {
        show(view, &updates)
    } else {
        print(view, &updates, options)
    }
}

fn follow(cluster: Cluster, interval: Duration, names: Names) -> mpsc::Receiver<Result<Report>> {
    let (update, updates) = mpsc::sync_channel(1);
    std::thread::spawn(move || {
        std::thread::sleep(interval);
        while update.send(Report::fetch(&cluster, &names)).is_ok() {
            std::thread::sleep(interval);
        }
    });
    updates
}

fn show(mut view: View, updates: &mpsc::Receiver<Result<Report>>) -> Result<()> {
    let mut screen = Screen::open()?;
    loop {
        screen.draw(Frame::new(&view, screen.size()).into_lines())?;
        match screen.wait()? {
            Input::Quit => return Ok(()),
            Input::Key(b'd') => view.shows_drives ^= true,
            Input::Key(key) => view.order = Order::of_key(key).unwrap_or(view.order),
            Input::Nothing => {}
        }
        updates.try_iter().for_each(|update| view.update(update));
    }
}

fn print(mut view: View, updates: &mpsc::Receiver<Result<Report>>, options: &Options) -> Result<()> {
    for number in 0..options.count.unwrap_or(usize::MAX) {
        if number > 0 {
            view.update(Ok(updates.recv()??));
        }
        let text = match options.output.json {
            true => serde_json::to_string(&view.report)?,
            false => Frame::new(&view, PAGE).into_text(),
        };
        // Its reader has gone.
        if writeln!(std::io::stdout(), "{text}").is_err() {
            break;
        }
    }
    Ok(())
}

impl View {
    fn new(report: Report) -> Self {
        let history = [rates_of(report.status.targets())].into();
        Self { report, history, trouble: None, order: Order::Trouble, shows_drives: false }
    }

    fn update(&mut self, update: Result<Report>) {
        self.trouble = update.as_ref().err().map(|error| format!("{error:#}"));
        let Ok(report) = update else { return };
        self.history.push_front(rates_of(report.status.targets()));
        self.history.truncate(HISTORY_POINTS);
        self.report = report;
    }
}
