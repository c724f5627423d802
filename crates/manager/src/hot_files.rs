//! Adds up the servers' reports of their busiest files.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use catena_types::Moment;
use catena_types::heartbeat::{FileTraffic, Heartbeat};
use parking_lot::Mutex;

/// A server reports each second.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct HotFiles(Mutex<HashMap<SocketAddr, (Moment, Vec<FileTraffic>)>>);

impl HotFiles {
    pub fn record(&self, heartbeat: &Heartbeat, now: Moment) {
        let mut lists = heartbeat.targets.iter().filter_map(|target| target.hot_files.as_ref()).peekable();
        if lists.peek().is_some() {
            let busiest = FileTraffic::busiest(lists.flatten().copied());
            self.0.lock().insert(heartbeat.address, (now, busiest));
        }
    }

    pub fn busiest(&self, now: Moment) -> Vec<FileTraffic> {
        let mut servers = self.0.lock();
        servers.retain(|_, (heard_at, _)| now - *heard_at < REPORT_LIFETIME);
        FileTraffic::busiest(servers.values().flat_map(|(_, files)| files.iter().copied()))
    }
}
