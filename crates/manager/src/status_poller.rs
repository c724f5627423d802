//! Takes the cluster's status about once a second, for the metrics and the status page.
//!
//! Requests over HTTP see only this copy. So however many there are, none touches the lock that heartbeats
//! need.

use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_wire::manager::Status;
use tokio::sync::watch;

use crate::service::Service;

const INTERVAL: Duration = Duration::from_secs(1);
/// However large the cluster is, polling takes no more than one part in this many of the manager's time.
const PAUSE_FACTOR: u32 = 100;
const MAX_INTERVAL: Duration = Duration::from_secs(5);

/// The latest status, or `None` while this manager is a standby.
pub type Latest = watch::Receiver<Option<Arc<Status>>>;

pub fn start(service: Arc<Service>) -> Latest {
    let (publish, latest) = watch::channel(None);
    tokio::spawn(async move {
        while !publish.is_closed() {
            let began = Instant::now();
            publish.send_replace(service.status().await.map(Arc::new));
            tokio::time::sleep((began.elapsed() * PAUSE_FACTOR).clamp(INTERVAL, MAX_INTERVAL)).await;
        }
    });
    latest
}
