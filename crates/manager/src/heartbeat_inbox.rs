//! Queues heartbeats for the planner, one for each server process.
//!
//! Only one thread waits for the planner's lock, so the others go on answering pings, and servers do not dial again. A
//! heartbeat takes the place of its sender's earlier one, so however late the planner is, its backlog is one round.
//! The whole backlog is answered in one turn at the lock, because a plan or a status may take the next.

use std::sync::Arc;

use catena_types::heartbeat::Heartbeat;
use catena_wire::manager::Response;
use indexmap::IndexMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;

type Answer = Box<dyn Fn(&[Heartbeat]) -> Vec<Response> + Send + Sync>;
type Process = (String, u64);

pub struct HeartbeatInbox {
    answer: Answer,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each process's latest heartbeat, and those who await an answer, of whom the last has sent it.
    waiting: IndexMap<Process, (Heartbeat, Vec<oneshot::Sender<Response>>)>,
    is_being_served: bool,
}

impl HeartbeatInbox {
    /// `answer` may stop short of the last heartbeats.
    pub fn new(answer: impl Fn(&[Heartbeat]) -> Vec<Response> + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { answer: Box::new(answer), state: Mutex::default() })
    }

    /// `None` also if a later heartbeat has been answered in place of this one. A grant is only for the heartbeat that it
    /// answers.
    pub async fn answer(self: &Arc<Self>, heartbeat: Heartbeat) -> Option<Response> {
        let (sender, answer) = oneshot::channel();
        let is_being_served = {
            let (mut state, process) = (self.state.lock(), (heartbeat.server.clone(), heartbeat.incarnation));
            let earlier = state.waiting.get_mut(&process).map(|(_, senders)| std::mem::take(senders));
            state
                .waiting
                .insert(process, (heartbeat, earlier.into_iter().flatten().chain([sender]).collect()));
            std::mem::replace(&mut state.is_being_served, true)
        };
        if !is_being_served {
            self.serve();
        }
        answer.await.ok()
    }

    fn serve(self: &Arc<Self>) {
        let waiting = std::mem::take(&mut self.state.lock().waiting);
        let (heartbeats, senders): (Vec<_>, Vec<_>) = waiting.into_values().unzip();
        for (answer, mut senders) in (self.answer)(&heartbeats).into_iter().zip(senders) {
            let _ = senders.pop().map(|sender| sender.send(answer));
        }
        let mut state = self.state.lock();
        state.is_being_served = !state.waiting.is_empty();
        if state.is_being_served {
            let inbox = self.clone();
            tokio::task::spawn_blocking(move || inbox.serve());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use super::*;
    use crate::tests::heartbeat;

    #[tokio::test]
    async fn a_late_planner_answers_only_each_servers_latest_heartbeat() {
        let inbox = HeartbeatInbox::new(|heartbeats| heartbeats.iter().map(|_| Response::Done).collect());
        inbox.state.lock().is_being_served = true;
        let mut calls = [1, 2, 1, 1].map(|server| Box::pin(inbox.answer(heartbeat(server))));
        let mut context = Context::from_waker(Waker::noop());
        assert!(calls.iter_mut().all(|call| call.as_mut().poll(&mut context).is_pending()));
        inbox.serve();
        for (call, is_answered) in calls.into_iter().zip([false, true, false, true]) {
            assert_eq!(call.await.is_some(), is_answered);
        }
    }
}
