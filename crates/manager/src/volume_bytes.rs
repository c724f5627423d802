//! Adds up what the drives store for each volume, and finds the volumes that are far over their quota.
//!
//! A quota counts the chunks that files name, and a client with a program of its own can store others. Nothing here is
//! durable: a new leader has heard from every server and every volume within a second or two.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::time::Duration;

use catena_types::Moment;
use catena_types::heartbeat::Heartbeat;
use parking_lot::Mutex;

/// A server reports each second. Once it is silent, other servers become the heads of its chains and report them.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct VolumeBytes(Mutex<State>);

#[derive(Default)]
struct State {
    reports: HashMap<SocketAddr, (Moment, Vec<(u16, u64)>)>,
    /// The sums of `reports`.
    totals: HashMap<u16, u128>,
    /// Each volume's `Usage::max_chunk_bytes`, as its leader last announced it.
    limits: BTreeMap<u16, u64>,
}

impl State {
    fn forget(&mut self, server: SocketAddr) {
        for (volume, bytes) in self.reports.remove(&server).into_iter().flat_map(|(_, report)| report) {
            *self.totals.entry(volume).or_default() -= u128::from(bytes);
        }
    }
}

impl VolumeBytes {
    pub fn record(&self, heartbeat: &Heartbeat, now: Moment) {
        let lists = Vec::from_iter(heartbeat.targets.iter().filter_map(|it| it.volume_bytes.as_deref()));
        if lists.is_empty() {
            return;
        }
        let (mut state, report) = (self.0.lock(), lists.concat());
        let silent = state.reports.iter().filter(|(_, (heard_at, _))| now - *heard_at >= REPORT_LIFETIME);
        for server in Vec::from_iter(silent.map(|(&server, _)| server).chain([heartbeat.address])) {
            state.forget(server);
        }
        for &(volume, bytes) in &report {
            *state.totals.entry(volume).or_default() += u128::from(bytes);
        }
        state.reports.insert(heartbeat.address, (now, report));
    }

    pub fn set_limit(&self, volume: u16, limit: Option<u64>) {
        let limits = &mut self.0.lock().limits;
        match limit {
            Some(limit) => limits.insert(volume, limit),
            None => limits.remove(&volume),
        };
    }

    /// The volumes whose chunks take more than their limit.
    pub fn overfull(&self) -> Vec<u16> {
        let state = self.0.lock();
        let is_over = |volume, limit| state.totals.get(&volume).is_some_and(|&it| it > u128::from(limit));
        state.limits.iter().filter_map(|(&volume, &limit)| is_over(volume, limit).then_some(volume)).collect()
    }

    pub fn warnings(&self) -> impl Iterator<Item = String> {
        self.overfull().into_iter().map(|volume| {
            format!(
                "the chunks of volume {volume} take far more than its quota, so writes with limited credentials \
                 wait: if this lasts, revoke the client that stores them, and raise the quota with 'catena quota'"
            )
        })
    }
}
