//! Runs the requests that need the planner, other than heartbeats and orders, in batches on one thread.
//!
//! So a heartbeat finds at most one short batch ahead of it. And no thread that serves clients ever waits for the
//! planner's lock, which heartbeats hold for much of the time. Clients would take such a leader for an unreachable one.

use std::sync::Arc;

use catena_types::Moment;
use tokio::sync::{mpsc, oneshot};

use crate::leadership::Leadership;
use crate::planner::Planner;

const MAX_BATCH: usize = 256;
const MAX_QUEUED: usize = 16 * MAX_BATCH;

type Act = Box<dyn FnOnce(&mut Planner, Moment) + Send>;

/// Its thread ends when this is dropped.
pub struct PlannerQueue(mpsc::Sender<Act>);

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
        Self(queue)
    }

    /// Returns `None` unless this manager leads.
    pub async fn run<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut Planner, Moment) -> T + Send + 'static,
    ) -> Option<T> {
        let (answer, answered) = oneshot::channel();
        self.0.send(Box::new(move |planner, now| drop(answer.send(act(planner, now))))).await.ok()?;
        answered.await.ok()
    }
}
