//! Measures processes' use of resources, as the kernel reports it. A process that has ended counts as zero.

use std::fs;
use std::time::Duration;

/// Looking at all of a million sockets takes most of a minute.
const SAMPLED_PROCESSES: usize = 4;

#[derive(Clone, Copy, Default)]
/// The memory, threads and connections of a set of processes.
pub struct ResourceUsage {
    /// Their own memory. The program's code, cached files and the kernel's sockets are not in it.
    pub memory_bytes: u64,
    pub threads: u64,
    pub connections: u64,
}

impl ResourceUsage {
    pub fn of(processes: &[u32]) -> Self {
        let sum = |of: &dyn Fn(u32) -> Option<u64>| processes.iter().filter_map(|&id| of(id)).sum();
        let sampled = &processes[..processes.len().min(SAMPLED_PROCESSES)];
        Self {
            memory_bytes: sum(&|id| Some(status_field(id, "RssAnon:")? << 10)),
            threads: sum(&|id| status_field(id, "Threads:")),
            connections: sampled.iter().filter_map(|&id| sockets(id)).sum::<u64>() * processes.len() as u64
                / sampled.len().max(1) as u64,
        }
    }
}

pub fn processor_time(processes: &[u32]) -> Duration {
    let ticks: u64 = processes.iter().filter_map(|&id| ticks(id)).sum();
    Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}

fn ticks(id: u32) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{id}/stat")).ok()?;
    let user_and_system = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    user_and_system.map(|field| field.parse::<u64>().ok()).sum()
}

fn status_field(id: u32, name: &str) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{id}/status")).ok()?;
    status.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}

fn sockets(id: u32) -> Option<u64> {
    let descriptors = fs::read_dir(format!("/proc/{id}/fd")).ok()?.flatten();
    let links = descriptors.filter_map(|descriptor| fs::read_link(descriptor.path()).ok());
    Some(links.filter(|link| link.as_os_str().as_encoded_bytes().starts_with(b"socket:")).count() as u64)
}
