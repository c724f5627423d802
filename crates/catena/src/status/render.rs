//! A cluster's status as text: the verdict first, then whatever needs attention, then the servers.

use std::collections::BTreeMap;

use catena_monitor::HotFile;
use catena_types::TargetId;
use catena_wire::conditions::Condition;
use catena_wire::manager::{Activity, Health, ServerStatus, Status, TargetState, TargetStatus, rates_of};

use super::{FilesAtRisk, Options, Report};
use crate::terminal::{bytes, plural, printable, rate, span, table};

/// A list in the text is cut to this many lines. The JSON has them all.
const LIST_LINES: usize = 20;
const HOT_FILES: usize = 5;
/// With more servers than this, the table has a row for each failure domain.
const SERVER_LINES: usize = 24;
const NAMED_METAS: usize = 3;

pub fn report(report: &Report, options: &Options) -> String {
    let status = &report.status;
    let sections = [
        summary(report),
        list("Warnings", other_conditions(report)),
        list("Under way", status.activities.iter().map(activity).collect()),
        list("Drives that need attention", troubled_drives(status)),
        report.files_at_risk.as_ref().map(|files| losses(status, files)).unwrap_or_default(),
        report.waiting_files.as_ref().map(waiting_files).unwrap_or_default(),
        crate::silent_hosts::render(&report.silent_hosts),
        hot_files(&report.hot_files[..report.hot_files.len().min(HOT_FILES)]),
        volumes(status),
        match status.servers.len() {
            _ if options.drives => drives(status),
            count if options.servers || count <= SERVER_LINES => servers(status),
            _ => domains(status),
        },
    ];
    sections.into_iter().filter(|section| !section.is_empty()).collect::<Vec<_>>().join("\n\n")
}

pub fn losses(status: &Status, files: &FilesAtRisk) -> String {
    format!("{}\n\n{}", list("Chains that serve nothing", unavailable_chains(status)), files_at_risk(files))
}

/// One line, for beside a spinner.
pub fn progress(status: &Status) -> String {
    let chains = format!("{} of {} chains fully replicated", status.chains.healthy, status.chains.total);
    [chains].into_iter().chain(status.activities.iter().map(activity)).collect::<Vec<_>>().join("; ")
}

fn summary(report: &Report) -> String {
    let (status, rates) = (&report.status, rates_of(report.status.targets()));
    let (reads, writes) = (rate(rates.read_bytes), rate(rates.written_bytes));
    let rest = [
        labelled("Traffic", format!("reading {reads}, writing {writes} counting every copy")),
        labelled("Manager", format!("{} leads in term {}", status.leader, status.term)),
        labelled("Meta", metas(status)),
        labelled(
            "Format",
            crate::upgrade::describe(&status.releases).join(&format!("\n{}", labelled("", String::new()))),
        ),
    ];
    [&key_figures(report)[..], &rest].concat().join("\n")
}

/// The conditions that the verdict leaves out.
pub fn other_conditions(report: &Report) -> Vec<String> {
    let describe = |it: &Condition| if it.health == Health::Warning { it.text.clone() } else { verdict(it) };
    report.conditions.iter().skip(1).map(describe).collect()
}

pub fn verdict(Condition { health, text, .. }: &Condition) -> String {
    format!("{}: {text}", health.to_string().to_uppercase().replace('_', " "))
}

/// The verdict comes first.
pub fn key_figures(Report { conditions, status, .. }: &Report) -> [String; 4] {
    let verdict = conditions.first().map_or_else(|| Health::Healthy.to_string(), verdict);
    let (free, capacity) = (bytes(status.space.free_bytes), bytes(status.space.capacity_bytes));
    let stored = bytes(status.targets().map(|target| target.stored_bytes).sum());
    let (up, all) = (status.servers.iter().filter(|server| server.up).count(), status.servers.len());
    let drives_up = status.targets().filter(|target| target.state == TargetState::Up).count();
    [
        labelled("Health", verdict),
        labelled("Chains", chains(status)),
        labelled(
            "Space",
            format!("{free} of {capacity} free for files; {stored} stored, counting every copy"),
        ),
        labelled(
            "Servers",
            format!("{up} of {all} up, with {drives_up} of {} drives", status.targets().count()),
        ),
    ]
}

fn labelled(label: &str, text: String) -> String {
    format!("{label:<9}{text}")
}

pub fn hot_files(files: &[HotFile]) -> String {
    let rows = files.iter().map(|file| {
        let name = file.path.as_deref().map_or_else(|| format!("inode {}", file.inode), printable);
        let name = if file.is_deleted { name + " (deleted)" } else { name };
        vec![name, rate(file.read_bytes), rate(file.written_bytes)]
    });
    if files.is_empty() { String::new() } else { table(&["HOT FILE"], &["READING", "WRITING"], rows) }
}

fn chains(status: &Status) -> String {
    let chains = status.chains;
    let healthy = format!("{} of {} have all {} copies", chains.healthy, chains.total, status.copies);
    let others = [
        (chains.degraded, "short of copies"),
        (chains.read_only, "read-only"),
        (chains.unavailable, "unavailable"),
        (status.abandoned.len() as u32, "more abandoned (see --lost-files)"),
    ];
    let others = others.into_iter().filter(|(count, _)| *count > 0);
    others.fold(healthy, |text, (count, state)| format!("{text}, {count} {state}"))
}

fn metas(status: &Status) -> String {
    if status.metas.len() > NAMED_METAS {
        let standbys = status.metas.iter().filter(|meta| meta.term.is_none()).count() as u64;
        return format!(
            "{}, {}",
            plural(status.volumes().len() as u64, "leader"),
            plural(standbys, "standby")
        );
    }
    let metas = status.metas.iter().map(|meta| {
        let role = if meta.term.is_some() { "leads" } else { "stands by for" };
        format!("{} {role} volume {}", meta.address, meta.volume)
    });
    metas.reduce(|text, meta| format!("{text}; {meta}")).unwrap_or_else(|| "none has announced itself".into())
}

fn volumes(status: &Status) -> String {
    let volumes = status.volumes();
    if volumes.is_empty() { String::new() } else { crate::quota::render(volumes.into_iter()) }
}

pub fn activity(activity: &Activity) -> String {
    let name = activity.kind;
    let total = u64::from(activity.chains_done) + u64::from(activity.chains_left);
    let filled = (20 * u64::from(activity.chains_done) / total.max(1)) as usize;
    let (outlook, pace) = match activity.seconds_left {
        Some(seconds) => {
            (format!("about {} left", span(seconds)), format!(" at {}", rate(activity.bytes_per_second)))
        }
        None => ("nothing is being copied now".into(), String::new()),
    };
    let (bar, done, left) = ("#".repeat(filled), activity.chains_done, bytes(activity.bytes_left));
    format!("{name} [{bar:.<20}] {outlook}: {done} of {total} chains, up to {left} to copy{pace}")
}

pub fn troubled_drives(status: &Status) -> Vec<String> {
    let lines = in_order(status).into_iter().flat_map(|server| {
        if !server.up {
            return vec![format!("{}: down, silent for {}", server.name, span(server.silent_ms / 1000))];
        }
        let troubled =
            server.targets.iter().filter(|target| target.state != TargetState::Up || target.reason.is_some());
        let line = |target: &TargetStatus| {
            let reason = target.reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
            format!("{} drive {}: {}{reason}", server.name, target.drive_number, target.state)
        };
        troubled.map(line).collect()
    });
    lines.collect()
}

fn unavailable_chains(status: &Status) -> Vec<String> {
    let lines = status.unavailable.iter().map(|chain| {
        let holders: Vec<_> = chain.waiting_for.iter().map(|target| drive_name(status, *target)).collect();
        let copies: Vec<_> = chain.older_copies.iter().map(|target| drive_name(status, *target)).collect();
        let older = format!("an older copy is on {}: see `catena trust`", copies.join(" and "));
        match (holders.is_empty(), copies.is_empty()) {
            (true, true) => format!("{}: every copy is lost", chain.chain),
            (true, false) => format!("{}: {older}", chain.chain),
            (false, true) => format!("{}: waiting for {}", chain.chain, holders.join(" or ")),
            (false, false) => format!("{}: waiting for {}; {older}", chain.chain, holders.join(" or ")),
        }
    });
    lines.collect()
}

pub fn drive_name(status: &Status, id: TargetId) -> String {
    let name =
        status.drive(id).map(|(server, target)| format!("{} drive {}", server.name, target.drive_number));
    name.unwrap_or_else(|| format!("the drive that was target {id}"))
}

fn files_at_risk(files: &FilesAtRisk) -> String {
    match files {
        FilesAtRisk::Known { count: 0, .. } => "No file has data on those chains.".into(),
        FilesAtRisk::Known { count, paths } => {
            let title = format!("{} at risk, with data on those chains", plural(*count, "file"));
            list(&title, paths.iter().map(|path| printable(path)).collect())
        }
        FilesAtRisk::Unknown { reason } => format!("The files at risk cannot be named now: {reason}"),
    }
}

fn waiting_files(files: &FilesAtRisk) -> String {
    match files {
        FilesAtRisk::Known { count: 0, .. } => "No file waits for the missing drives.".into(),
        FilesAtRisk::Known { count, paths } => {
            let title =
                format!("{} waiting for the missing drives or `catena trust`", plural(*count, "file"));
            list(&title, paths.iter().map(|path| printable(path)).collect())
        }
        FilesAtRisk::Unknown { reason } => format!("The files that wait cannot be named now: {reason}"),
    }
}

/// So that storage-9 comes before storage-10.
pub fn in_order(status: &Status) -> Vec<&ServerStatus> {
    let mut servers = Vec::from_iter(&status.servers);
    servers.sort_by_key(|server| natural(&server.name));
    servers
}

fn natural(name: &str) -> (&str, usize, &str) {
    (name.trim_end_matches(|letter: char| letter.is_ascii_digit()), name.len(), name)
}

/// Those with trouble come first, since there may be too many to show.
fn domains(status: &Status) -> String {
    let mut domains = BTreeMap::<_, Vec<_>>::new();
    status.servers.iter().for_each(|server| domains.entry(natural(&server.domain)).or_default().push(server));
    let mut rows = Vec::from_iter(domains.into_values().map(|servers| {
        let targets = Vec::from_iter(servers.iter().flat_map(|server| server.targets.clone()));
        let up = servers.iter().filter(|server| server.up).count();
        let drives_up = targets.iter().filter(|target| target.state == TargetState::Up).count();
        let names = vec![
            servers[0].domain.clone(),
            format!("{up} of {}", servers.len()),
            format!("{drives_up} of {}", targets.len()),
        ];
        (drives_up == targets.len(), [names, figures(&targets)].concat())
    }));
    rows.sort_by_key(|(is_well, _)| *is_well);
    let more = rows.len().checked_sub(SERVER_LINES + 1).map(|more| format!("And {} more. ", more + 1));
    let rows = rows.into_iter().take(SERVER_LINES).map(|(_, row)| row);
    let table = table(&["DOMAIN", "SERVERS UP", "DRIVES UP"], &FIGURES, rows);
    format!("{table}\n{}For each one, add --servers or --drives.", more.unwrap_or_default())
}

fn servers(status: &Status) -> String {
    let rows = in_order(status).into_iter().map(|server| {
        let names =
            [server.name.clone(), server.domain.clone(), server.address.to_string(), server_state(server)];
        [names.to_vec(), figures(&server.targets)].concat()
    });
    table(&["SERVER", "DOMAIN", "ADDRESS", "STATE"], &FIGURES, rows)
}

pub fn server_state(server: &ServerStatus) -> String {
    let Some(first) = server.targets.first().filter(|_| server.up) else { return "down".into() };
    if server.targets.iter().all(|target| target.state == first.state) {
        return first.state.to_string();
    }
    let up = server.targets.iter().filter(|target| target.state == TargetState::Up).count();
    format!("{up} of {} drives up", server.targets.len())
}

fn drives(status: &Status) -> String {
    let rows = in_order(status).into_iter().flat_map(|server| {
        server.targets.iter().map(|target| {
            let names = [
                server.name.clone(),
                target.drive_number.to_string(),
                target.id.to_string(),
                target.state.to_string(),
            ];
            [names.to_vec(), figures(std::slice::from_ref(target))].concat()
        })
    });
    table(&["SERVER", "DRIVE", "TARGET", "STATE"], &FIGURES, rows)
}

const FIGURES: [&str; 6] = ["CHAINS", "JOINING", "STORED", "FREE", "READING", "WRITING"];

fn figures(targets: &[TargetStatus]) -> Vec<String> {
    let sum = |figure: fn(&TargetStatus) -> u64| targets.iter().map(figure).sum::<u64>();
    vec![
        sum(|target| target.chains.into()).to_string(),
        sum(|target| target.joining.into()).to_string(),
        bytes(sum(|target| target.stored_bytes)),
        bytes(sum(|target| target.free_bytes)),
        rate(sum(|target| target.rates.read_bytes)),
        rate(sum(|target| target.rates.written_bytes)),
    ]
}

pub fn list(title: &str, lines: Vec<String>) -> String {
    if lines.is_empty() {
        String::new()
    } else {
        format!("{title}\n  {}", truncate(lines, LIST_LINES).join("\n  "))
    }
}

pub fn truncate(mut lines: Vec<String>, most: usize) -> Vec<String> {
    if lines.len() > most {
        let more = lines.drain(most - 1..).count();
        lines.push(format!("and {more} more: see --json"));
    }
    lines
}
