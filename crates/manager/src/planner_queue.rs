//! Runs the requests that need the planner, other than heartbeats and orders, in batches on one thread.
//!
//! So a heartbeat finds at most one short batch ahead of it. And no thread that serves clients ever waits for the
//! planner's lock, which heartbeats hold for much of the time. Clients would take such a leader for an unreachable one.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use catena_types::Moment;
use tokio::sync::{Mutex, MutexGuard, mpsc, oneshot};

use crate::leadership::Leadership;
use crate::planner::Planner;

const MAX_BATCH: usize = 256;
const MAX_QUEUED: usize = 16 * MAX_BATCH;
/// Hosts share turns by their addresses, and the clients at one address, as behind a gateway, by their ports.
const HOSTS: usize = 251;
const PORTS: usize = 17;

type Act = Box<dyn FnOnce(&mut Planner, Moment) + Send>;

/// Its thread ends when this is dropped.
pub struct PlannerQueue {
    queue: mpsc::Sender<Act>,
    turns: Vec<[Mutex<()>; PORTS]>,
}

impl PlannerQueue {
    pub fn start(leadership: Arc<Leadership>) -> Self {
        let (queue, mut queued) = mpsc::channel::<Act>(MAX_QUEUED);
        std::thread::spawn(move || {
            let mut batch = Vec::new();
            while queued.blocking_recv_many(&mut batch, MAX_BATCH) > 0 {
                leadership.while_leading(|planner, now| batch.drain(..).for_each(|act| act(planner, now)));
                batch.clear();
            }
        });
        Self { queue, turns: std::iter::repeat_with(Default::default).take(HOSTS).collect() }
    }

    /// A client holds its turn while it has a request queued, so that its flood delays nobody else.
    pub async fn turn_of(&self, client: SocketAddr) -> MutexGuard<'_, ()> {
        let host = match client.ip() {
            IpAddr::V4(address) => u128::from(address.to_bits()),
            IpAddr::V6(address) => address.to_bits(),
        };
        self.turns[(host % HOSTS as u128) as usize][usize::from(client.port()) % PORTS].lock().await
    }

    /// Returns `None` unless this manager leads.
    pub async fn run<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut Planner, Moment) -> T + Send + 'static,
    ) -> Option<T> {
        let (answer, answered) = oneshot::channel();
        self.queue.send(Box::new(move |planner, now| drop(answer.send(act(planner, now))))).await.ok()?;
        answered.await.ok()
    }
}
