//! A cluster's status as text: the verdict first, then whatever needs attention, then the servers.

use catena_types::TargetId;
use catena_wire::manager::{Activity, ServerStatus, Status, TargetState, TargetStatus};

use super::{FilesAtRisk, Health, Report};
use crate::terminal::{bytes, plural, span, table};

/// A list in the text is cut to this many lines. The JSON has them all.
const LIST_LINES: usize = 20;

pub fn report(report: &Report, every_drive: bool) -> String {
    let status = &report.status;
    let sections = [
        summary(report),
        list("Warnings", status.warnings.clone()),
        list("Under way", status.activities.iter().map(activity).collect()),
        list("Drives that need attention", troubled_drives(status)),
        report.files_at_risk.as_ref().map(|files| losses(status, files)).unwrap_or_default(),
        volumes(status),
        if every_drive { drives(status) } else { servers(status) },
    ];
    sections.into_iter().filter(|section| !section.is_empty()).collect::<Vec<_>>().join("\n\n")
}

pub fn losses(status: &Status, files: &FilesAtRisk) -> String {
    format!("{}\n\n{}", list("Chains that serve nothing", unavailable_chains(status)), files_at_risk(files))
}

/// One line, for beside a spinner.
pub fn progress(status: &Status) -> String {
    let chains = format!("{} of {} chains whole", status.chains.whole, status.chains.total);
    [chains].into_iter().chain(status.activities.iter().map(activity)).collect::<Vec<_>>().join("; ")
}

fn summary(Report { health, status, .. }: &Report) -> String {
    let verdict = match health {
        Health::Forming => "forming: the chains have not been placed yet",
        Health::Healthy => "healthy",
        Health::Degraded => "DEGRADED: some chains are short of copies",
        Health::Unavailable => "UNAVAILABLE: some chains serve nothing",
    };
    let (free, capacity) = (bytes(status.space.free_bytes), bytes(status.space.capacity_bytes));
    let targets = status.targets();
    let stored = bytes(targets.clone().map(|target| target.stored_bytes).sum());
    let up = status.servers.iter().filter(|server| server.up).count();
    let (reads, writes) = rates(targets);
    let rows = [
        ("Health", verdict.into()),
        ("Chains", chains(status)),
        ("Space", format!("{free} of {capacity} free for files; {stored} stored, counting every copy")),
        ("Servers", format!("{up} of {} up; reading {reads}, writing {writes}", status.servers.len())),
        ("Manager", format!("{} leads in term {}", status.leader, status.term)),
        ("Meta", metas(status)),
    ];
    rows.map(|(name, value)| format!("{name:<9}{value}")).join("\n")
}

fn chains(status: &Status) -> String {
    let chains = status.chains;
    let whole = format!("{} of {} have all {} copies", chains.whole, chains.total, status.copies);
    let others = [
        (chains.degraded, "short of copies"),
        (chains.read_only, "read-only"),
        (chains.unavailable, "unavailable"),
        (status.abandoned.len() as u32, "more abandoned (see --lost-files)"),
    ];
    let others = others.into_iter().filter(|(count, _)| *count > 0);
    others.fold(whole, |text, (count, state)| format!("{text}, {count} {state}"))
}

fn metas(status: &Status) -> String {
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

fn activity(activity: &Activity) -> String {
    let name = activity.kind;
    let total = u64::from(activity.chains_done) + u64::from(activity.chains_left);
    let filled = (20 * u64::from(activity.chains_done) / total.max(1)) as usize;
    let pace = match activity.seconds_left {
        Some(seconds) => format!("at {}/s, about {} left", bytes(activity.bytes_per_second), span(seconds)),
        None => "(nothing is being copied now)".into(),
    };
    let (bar, left) = ("#".repeat(filled), bytes(activity.bytes_left));
    format!("{name} [{bar:.<20}] {} of {total} chains, up to {left} to copy {pace}", activity.chains_done)
}

fn troubled_drives(status: &Status) -> Vec<String> {
    let lines = status.servers.iter().flat_map(|server| {
        if !server.up {
            return vec![format!("{}: down, silent for {}", server.name, span(server.silent_ms / 1000))];
        }
        let troubled = server.targets.iter().filter(|target| target.state != TargetState::Up);
        let line = |target: &TargetStatus| {
            let reason = target.reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
            format!("{} drive {}: {}{reason}", server.name, target.slot, target.state)
        };
        troubled.map(line).collect()
    });
    lines.collect()
}

fn unavailable_chains(status: &Status) -> Vec<String> {
    let lines = status.unavailable.iter().map(|chain| {
        let holders: Vec<_> = chain.waiting_for.iter().map(|target| drive_name(status, *target)).collect();
        if holders.is_empty() {
            format!("{}: every copy is lost", chain.chain)
        } else {
            format!("{}: waiting for {}", chain.chain, holders.join(" or "))
        }
    });
    lines.collect()
}

fn drive_name(status: &Status, id: TargetId) -> String {
    let name = status.servers.iter().find_map(|server| {
        let target = server.targets.iter().find(|target| target.id == id)?;
        Some(format!("{} drive {}", server.name, target.slot))
    });
    name.unwrap_or_else(|| format!("the drive that was target {id}"))
}

fn files_at_risk(files: &FilesAtRisk) -> String {
    match files {
        FilesAtRisk::Known { count: 0, .. } => "No file has data on those chains.".into(),
        FilesAtRisk::Known { count, paths } => {
            let title = format!("{} at risk, with data on those chains", plural(*count, "file"));
            list(&title, paths.clone())
        }
        FilesAtRisk::Unknown { reason } => format!("The files at risk cannot be named now: {reason}"),
    }
}

fn servers(status: &Status) -> String {
    let rows = status.servers.iter().map(|server| {
        let names =
            [server.name.clone(), server.domain.clone(), server.address.to_string(), server_state(server)];
        [names.to_vec(), figures(&server.targets)].concat()
    });
    table(&["SERVER", "DOMAIN", "ADDRESS", "STATE"], &FIGURES, rows)
}

fn server_state(server: &ServerStatus) -> String {
    let Some(first) = server.targets.first().filter(|_| server.up) else { return "down".into() };
    if server.targets.iter().all(|target| target.state == first.state) {
        return first.state.to_string();
    }
    let up = server.targets.iter().filter(|target| target.state == TargetState::Up).count();
    format!("{up} of {} drives up", server.targets.len())
}

fn drives(status: &Status) -> String {
    let rows = status.servers.iter().flat_map(|server| {
        server.targets.iter().map(|target| {
            let names = [
                server.name.clone(),
                target.slot.to_string(),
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
    let (reads, writes) = rates(targets.iter());
    vec![
        sum(|target| target.chains.into()).to_string(),
        sum(|target| target.joining.into()).to_string(),
        bytes(sum(|target| target.stored_bytes)),
        bytes(sum(|target| target.free_bytes)),
        reads,
        writes,
    ]
}

fn rates<'a>(targets: impl Iterator<Item = &'a TargetStatus> + Clone) -> (String, String) {
    let reads = targets.clone().map(|target| target.rates.read_bytes).sum();
    let writes = targets.map(|target| target.rates.written_bytes).sum();
    (format!("{}/s", bytes(reads)), format!("{}/s", bytes(writes)))
}

fn list(title: &str, mut lines: Vec<String>) -> String {
    if lines.is_empty() {
        return String::new();
    }
    if lines.len() > LIST_LINES {
        let more = lines.drain(LIST_LINES - 1..).count();
        lines.push(format!("and {more} more: see --json"));
    }
    format!("{title}\n  {}", lines.join("\n  "))
}
