//! Works out how much more file data the chains can take.
//!
//! The sum of the drives' free space overstates that. A chain is full once any of its drives is, drives may share a file
//! system, and each keeps a [reserve](reserve_bytes) for the chunks that it has already.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::time::Duration;

use catena_types::Moment;
use catena_types::heartbeat::reserve_bytes;
use catena_types::sabotage::Bug;
use rustc_hash::FxHashMap;

use super::Planner;
use super::fleet::Target;

/// A survey is repeated after this long for each chain, which keeps it to about a hundredth of the manager's time.
const INTERVAL_PER_CHAIN: Duration = Duration::from_micros(30);
/// How old a drive's figure can be when it arrives.
const REPORT_AGE: Duration = Duration::from_millis(150);

/// The cluster's space for file data at one time.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Survey {
    /// What the chains could take if they were empty.
    pub capacity_bytes: u64,
    /// What they can still take.
    pub free_bytes: u64,
    /// Some chain has no drive that is nearly full.
    pub has_roomy_chain: bool,
    /// The oldest report of a server that answers. `None` if no server does.
    oldest_report: Option<Moment>,
    next_at: Moment,
}

impl Survey {
    /// How long ago the drives were measured, at most.
    pub fn age(&self, now: Moment) -> Option<Duration> {
        Some(now - self.oldest_report? + REPORT_AGE)
    }
}

impl Planner {
    /// A drive that is down counts with its last report, so that an outage makes writes wait, and not fail.
    pub(super) fn survey_if_due(&mut self) {
        if self.now < self.survey.next_at {
            return;
        }
        let works = |target: &&Target| self.fleet.is_present(target) && target.report.failure.is_none();
        let drives = Vec::from_iter(self.fleet.targets.values().filter(works));
        let positions: FxHashMap<_, _> =
            drives.iter().zip(0..).map(|(drive, at)| (drive.record.id, at)).collect();
        let (capacities, mut free) = usable_bytes(&drives);
        let mut chains: Vec<Vec<usize>> = Vec::with_capacity(self.table.len());
        for chain in self.table.records().filter(|chain| !chain.abandoned && !chain.waits_for_room()) {
            let mut path =
                Vec::from_iter(chain.holders().filter_map(|it| positions.get(&it.target).copied()));
            if let Some(&at) = chain.joiner.and_then(|(joiner, _)| positions.get(&joiner.target))
                && !path.contains(&at)
            {
                let joiner: &Target = drives[at];
                let copied = joiner.report.chain_inventory(chain.id).map_or(0, |it| it.bytes);
                let missing = self.fleet.size_of(chain).unwrap_or(0).saturating_sub(copied);
                free[at] = u64::saturating_sub(free[at], missing);
                path.push(at);
            }
            chains.extend((!path.is_empty()).then_some(path));
        }
        let answering = self.fleet.servers.values().filter(|server| self.fleet.answers(server));
        self.survey = Survey {
            capacity_bytes: placeable_bytes(&chains, &capacities),
            free_bytes: match Bug::FreeSpaceSummed.is_on() {
                true => free.iter().sum::<u64>() / u64::from(self.settings.copies),
                false => placeable_bytes(&chains, &free),
            },
            has_roomy_chain: chains.iter().any(|path| path.iter().all(|&at| !drives[at].is_nearly_full())),
            oldest_report: answering.map(|server| server.heard_at).min().filter(|_| !chains.is_empty()),
            next_at: self.now + INTERVAL_PER_CHAIN * self.table.len() as u32,
        };
    }
}

/// What each drive can give to new chunks: in all, and from now on. Drives in one file system share its free space, in
/// proportion to what they want of it.
fn usable_bytes(drives: &[&Target]) -> (Vec<u64>, Vec<u64>) {
    let mut wanted = HashMap::<u64, u128>::new();
    for file_system in drives.iter().filter_map(|drive| drive.report.file_system) {
        *wanted.entry(file_system.id).or_default() += u128::from(file_system.wanted_bytes);
    }
    let usable = |drive: &&Target| {
        let (capacity, free) = (drive.record.capacity_bytes, drive.report.free_bytes);
        let reserve = reserve_bytes(capacity);
        let alone = (capacity - reserve, free.saturating_sub(reserve));
        let Some(file_system) = drive.report.file_system else { return alone };
        let available = u128::from(file_system.available_bytes.saturating_sub(reserve));
        let share = available * u128::from(file_system.wanted_bytes) / wanted[&file_system.id].max(1);
        let with_share = |own: u64| own.saturating_add(share as u64);
        let own_free = free.saturating_sub(file_system.wanted_bytes.min(file_system.available_bytes));
        let own_capacity = capacity.saturating_sub(file_system.wanted_bytes);
        (alone.0.min(with_share(own_capacity)), alone.1.min(with_share(own_free)))
    };
    drives.iter().map(usable).unzip()
}

/// Fills all chains at the same pace, as clients do, and stops each when one of its drives is full. Returns what they have
/// taken together. A chain is given as positions in `room`.
fn placeable_bytes(chains: &[Vec<usize>], room: &[u64]) -> u64 {
    let mut chains_on = vec![Vec::new(); room.len()];
    for (chain, path) in chains.iter().enumerate() {
        path.iter().for_each(|&drive| chains_on[drive].push(chain));
    }
    // For each drive, what the stopped chains have left of it, and how many chains go on.
    let mut drives = Vec::from_iter(room.iter().zip(&chains_on).map(|(&left, on)| (left, on.len() as u64)));
    let mut is_stopped = vec![false; chains.len()];
    // The level at which each drive is full. Levels only rise, so an entry is corrected when it comes up.
    let mut queue = BinaryHeap::from_iter((0..room.len()).map(|drive| Reverse((0, drive))));
    let mut total = 0u64;
    while let Some(Reverse((queued_level, drive))) = queue.pop() {
        let Some(level) = drives[drive].0.checked_div(drives[drive].1) else { continue };
        if level > queued_level {
            queue.push(Reverse((level, drive)));
            continue;
        }
        for &chain in chains_on[drive].iter().filter(|&&it| !std::mem::replace(&mut is_stopped[it], true)) {
            total = total.saturating_add(level);
            for &member in &chains[chain] {
                drives[member] = (drives[member].0 - level, drives[member].1 - 1);
            }
        }
    }
    total
}
