//! Lays out one screen of `catena top`. Problems get their lines first, and the table of servers takes the
//! rest.

use std::cmp::Reverse;

use catena_types::heartbeat::Counters;
use catena_wire::manager::{Health, TargetState, TargetStatus, rates_of};
use console::{Style, truncate_str};

use super::View;
use crate::status::render;
use crate::terminal::{rate, table};

const LEVELS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
const KEYS: &str = "q quit  d drives  sort by: t trouble  r reading  w writing  l latency  f full";

#[derive(Clone, Copy)]
pub enum Order {
    Trouble,
    Reading,
    Writing,
    Latency,
    Fullness,
}

impl Order {
    pub fn of_key(key: u8) -> Option<Self> {
        let keys = [
            (b't', Self::Trouble),
            (b'r', Self::Reading),
            (b'w', Self::Writing),
            (b'l', Self::Latency),
            (b'f', Self::Fullness),
        ];
        keys.into_iter().find(|(known, _)| *known == key).map(|(_, order)| order)
    }
}

/// A server, or one drive.
struct Row<'a> {
    name: String,
    state: String,
    targets: &'a [TargetStatus],
}

impl Row<'_> {
    fn is_troubled(&self) -> bool {
        self.targets.iter().any(|target| target.state != TargetState::Up)
    }

    /// Of its slowest drive, so that one straggler is not averaged away.
    fn write_us(&self) -> Option<u64> {
        self.targets.iter().filter_map(|target| target.rates.write_us.checked_div(target.rates.writes)).max()
    }

    /// Of its fullest drive.
    fn full_percent(&self) -> u64 {
        let free =
            |target: &TargetStatus| target.free_bytes.saturating_mul(100) / target.capacity_bytes.max(1);
        100_u64.saturating_sub(self.targets.iter().map(free).min().unwrap_or(100))
    }

    fn rank(&self, order: Order) -> u64 {
        match order {
            Order::Trouble => self.is_troubled().into(),
            Order::Reading => rates_of(self.targets).read_bytes,
            Order::Writing => rates_of(self.targets).written_bytes,
            Order::Latency => self.write_us().unwrap_or(0),
            Order::Fullness => self.full_percent(),
        }
    }

    fn cells(&self) -> Vec<String> {
        let rates = rates_of(self.targets);
        vec![
            self.name.clone(),
            self.state.clone(),
            format!("{:>12}", rate(rates.read_bytes)),
            format!("{:>12}", rate(rates.written_bytes)),
            self.write_us().map_or("-".into(), |us| format!("{:.1}", us as f64 / 1000.0)),
            format!("{}%", self.full_percent()),
            rate(rates.copied_bytes),
        ]
    }
}

pub struct Frame {
    columns: usize,
    height: usize,
    lines: Vec<String>,
}

impl Frame {
    pub fn new(view: &View, (columns, height): (usize, usize)) -> Self {
        let mut frame = Self { columns, height, lines: Vec::new() };
        let (status, share) = (&view.report.status, (height / 8).max(2));
        frame.add(
            view.trouble.iter().map(|trouble| format!("NOT CURRENT: {trouble}")),
            Style::new().red().reverse(),
        );
        frame.add_summary(view);
        frame.add(status.activities.iter().map(render::activity), Style::new().cyan());
        let attention = [render::other_conditions(&view.report), render::troubled_drives(status)].concat();
        frame.add(render::truncate(attention, share), Style::new().yellow());
        let hot_files = &view.report.hot_files;
        frame.add_table(&render::hot_files(&hot_files[..hot_files.len().min(share)]), |_| false);
        frame.add_rows(view);
        frame
    }

    /// Exactly as many as the screen has.
    pub fn into_lines(mut self) -> Vec<String> {
        self.lines.resize(self.height - 1, String::new());
        self.add([KEYS.into()], Style::new().dim());
        self.lines
    }

    pub fn into_text(self) -> String {
        self.lines.join("\n") + "\n"
    }

    fn add(&mut self, lines: impl IntoIterator<Item = String>, style: Style) {
        for line in lines {
            self.lines.push(style.apply_to(truncate_str(&line, self.columns, "…")).to_string());
        }
    }

    fn add_summary(&mut self, view: &View) {
        let style = match view.report.health {
            Health::Healthy => Style::new().green(),
            health if health.affects_applications() => Style::new().red(),
            _ => Style::new().yellow(),
        };
        let mut lines = render::key_figures(&view.report).into_iter();
        self.add(lines.next(), style.bold());
        self.add(lines, Style::new());
        self.add_plot("Reading", view, |rates| rates.read_bytes, Style::new().blue());
        self.add_plot("Writing", view, |rates| rates.written_bytes, Style::new().magenta());
    }

    fn add_plot(&mut self, name: &str, view: &View, figure: fn(&Counters) -> u64, style: Style) {
        let label = format!("{name:<9}{:<14}", rate(figure(&view.history[0])));
        let values = view.history.iter().take(self.columns.saturating_sub(label.len())).map(figure);
        let peak = values.clone().max().unwrap_or(0).max(1);
        let plot = values.rev().map(|value| LEVELS[(7.0 * value as f64 / peak as f64).round() as usize]);
        self.add([label + &String::from_iter(plot)], style);
    }

    fn add_rows(&mut self, view: &View) {
        let mut rows = rows(view);
        rows.sort_by_cached_key(|row| Reverse(row.rank(view.order)));
        // A gap, the heading and the keys.
        rows.truncate(self.height.saturating_sub(self.lines.len() + 3));
        let names = [if view.shows_drives { "DRIVE" } else { "SERVER" }, "STATE"];
        let text = table(
            &names,
            &["READING", "WRITING", "WRITE MS", "FULL", "COPYING"],
            rows.iter().map(Row::cells),
        );
        self.add_table(&text, |row| rows.get(row).is_some_and(Row::is_troubled));
    }

    fn add_table(&mut self, text: &str, is_troubled: impl Fn(usize) -> bool) {
        let mut lines = text.lines().map(str::to_owned);
        let Some(heading) = lines.next() else { return };
        self.lines.push(String::new());
        self.add([heading], Style::new().reverse());
        for (row, line) in lines.enumerate() {
            self.add([line], if is_troubled(row) { Style::new().yellow() } else { Style::new() });
        }
    }
}

fn rows(view: &View) -> Vec<Row<'_>> {
    let mut rows = Vec::new();
    for server in render::in_order(&view.report.status) {
        if view.shows_drives {
            rows.extend(server.targets.iter().map(|target| Row {
                name: format!("{} drive {}", server.name, target.drive_number),
                state: target.state.to_string(),
                targets: std::slice::from_ref(target),
            }));
        } else {
            rows.push(Row {
                name: server.name.clone(),
                state: render::server_state(server),
                targets: &server.targets,
            });
        }
    }
    rows
}
