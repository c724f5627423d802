//! Reading a lab's status, and waiting for it to start or recover.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use catena_wire::manager::{Request, Response, ServerStatus, Status};
use catena_wire::{LeaderClient, Role};

use crate::{Kind, Lab, Node, fuse, poll, sockets};

/// Generous, since hundreds of nodes may be starting on two cores.
const START_TIMEOUT: Duration = Duration::from_secs(180);
/// How long `up` waits for repairs. A cluster that was stopped while it was damaged must still come up.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// The time that the manager gets to act on a heartbeat before its status is trusted.
const REACTION_TIME: Duration = Duration::from_millis(200);

/// A state of the cluster that [`Lab::wait`] can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// Every chain has all its copies.
    FullyReplicated,
    /// Nothing is being drained or rebalanced either.
    Settled,
}

impl Lab {
    /// Waits a few seconds at most for a manager to lead.
    pub fn status(&self) -> Result<Status> {
        let manager = match self.manager.get() {
            Some(manager) => manager,
            None => {
                let endpoint = self.endpoint(Role::Admin)?;
                self.manager.get_or_init(|| LeaderClient::new(&endpoint, &self.plan().managers()))
            }
        };
        let deadline = Instant::now() + Duration::from_secs(3);
        match manager.call_blocking(&Request::Status, Duration::from_secs(1), deadline)? {
            Response::Status(status) => Ok(*status),
            other => bail!("asked for its status, the manager answered {other:?}"),
        }
    }

    /// The manager, meta or etcd member that leads, once there is one.
    pub fn leader(&self, kind: Kind) -> Result<Node> {
        let plan = self.plan();
        let ask = || match kind {
            Kind::Etcd => self.etcd_leader(),
            Kind::Manager => plan.node_at(self.status().ok()?.leader.parse().ok()?),
            Kind::Meta => plan.node_at(
                self.status()
                    .ok()?
                    .metas
                    .iter()
                    .find(|meta| meta.volume == 0 && meta.term.is_some())?
                    .address,
            ),
            Kind::Storage | Kind::Mount => None,
        };
        let mut leader = None;
        poll(RECOVERY_TIMEOUT, || {
            leader = ask();
            Ok(leader.is_some())
        })?;
        leader.with_context(|| format!("no {} leads", kind.name()))
    }

    pub fn wait(&self, goal: Goal, limit: Duration) -> Result<()> {
        self.watch(goal, limit, |_| ())
    }

    /// [`Self::wait`], showing each status on the way.
    pub fn watch(&self, goal: Goal, limit: Duration, mut show: impl FnMut(&Status)) -> Result<()> {
        let (mut tracker, mut last) = (GoalTracker::default(), String::new());
        let reached = poll(limit, || {
            self.check_managed()?;
            let status = self.status();
            last = match &status {
                Ok(status) => format!("{:?} {}", status.chains, status.warnings.join(" ")),
                Err(error) => format!("{error:#}"),
            };
            Ok(tracker.is_reached(goal, status.inspect(&mut show).ok()))
        })?;
        ensure!(reached, "still waiting after {} s: {last}", limit.as_secs());
        Ok(())
    }

    /// Waits until each listens, or is mounted.
    pub(crate) fn await_started(&self, nodes: &[Node]) -> Result<()> {
        let plan = self.plan();
        self.await_each(nodes, "start", |late| {
            let (listeners, mounts) = (sockets::listeners()?, fuse::mounted_under(&self.directory.mounts())?);
            late.retain(|node| match node.kind {
                Kind::Mount => mounts.iter().all(|mount| mount.path != self.directory.mount(node.index)),
                _ => !listeners.contains(&plan.address(*node)),
            });
            Ok(())
        })
    }

    /// Waits until every etcd member serves.
    pub fn await_etcd(&self) -> Result<()> {
        let plan = self.plan();
        self.await_each(&plan.nodes(Kind::Etcd), "join a quorum", |late| {
            late.retain(|member| !self.is_etcd_healthy(*member));
            Ok(())
        })
    }

    /// Waits until the manager hears from each of these storage servers and metas.
    pub(crate) fn await_registration(&self, nodes: &[Node]) -> Result<()> {
        let plan = self.plan();
        self.await_each(nodes, "reach a leading manager", |late| {
            let Ok(status) = self.status() else {
                return self.check_managed();
            };
            let servers = status.servers.iter().filter(|server| server.up).map(|server| server.address);
            let heard: Vec<_> = servers.chain(status.metas.iter().map(|meta| meta.address)).collect();
            late.retain(|node| !heard.contains(&plan.address(*node)));
            Ok(())
        })
    }

    /// Waits for the servers to register and, for a limited time, for full replication. It fails only if a server has
    /// stopped or no chains have been formed.
    pub(crate) fn await_service(&self) -> Result<()> {
        let plan = self.plan();
        self.await_registration(&[plan.nodes(Kind::Storage), plan.nodes(Kind::Meta)].concat())?;
        let outcome = self.wait(Goal::FullyReplicated, RECOVERY_TIMEOUT);
        plan.nodes(Kind::Storage).into_iter().try_for_each(|server| self.check_alive(server))?;
        if self.status().is_ok_and(|status| status.chains.total > 0) { Ok(()) } else { outcome }
    }

    pub(crate) fn await_mounts(&self) -> Result<()> {
        self.await_each(&self.plan().nodes(Kind::Mount), "answer", |late| {
            late.retain(|node| !fuse::answers(&self.directory.mount(node.index), RECOVERY_TIMEOUT));
            Ok(())
        })
    }

    /// Calls `remove_ready` until it has removed every node. A node that ends meanwhile is an error.
    fn await_each(
        &self,
        nodes: &[Node],
        expected: &str,
        mut remove_ready: impl FnMut(&mut Vec<Node>) -> Result<()>,
    ) -> Result<()> {
        let mut late = nodes.to_vec();
        poll(START_TIMEOUT, || {
            remove_ready(&mut late)?;
            nodes.iter().try_for_each(|node| self.check_alive(*node))?;
            Ok(late.is_empty())
        })?;
        late.first().map_or(Ok(()), |node| self.fail_with_log(*node, &format!("did not {expected} in time")))
    }

    /// An error, with the end of its log, if the node is not running.
    pub fn check_alive(&self, node: Node) -> Result<()> {
        self.process_id(node).map_or_else(|| self.fail_with_log(node, "has stopped"), |_| Ok(()))
    }

    /// An error if there is no point in waiting for a manager to answer.
    pub fn check_managed(&self) -> Result<()> {
        let root = self.directory.root().display();
        if self.processes(&self.plan().nodes(Kind::Manager)).is_empty() {
            let is_down = self.processes(&self.plan().all_nodes()).is_empty();
            ensure!(!is_down, "the lab is down; 'catena lab up {root}' starts it");
            return self.check_alive(Kind::Manager.node(0)).context("no manager is running");
        }
        Ok(())
    }

    fn fail_with_log(&self, node: Node, what: &str) -> Result<()> {
        bail!(
            "{node} {what}. {} ends:\n{}",
            self.directory.log(node).display(),
            self.directory.log_tail(node)
        )
    }
}

/// Just after a fault the manager has not noticed it, and still reports every chain as fully replicated. So a goal
/// counts as reached only if it holds from before a fresh heartbeat of every server in a chain, until a while after.
#[derive(Default)]
struct GoalTracker {
    /// The manager's term, and since when it has said that the goal holds.
    held: Option<(u64, Instant)>,
    all_heard: Option<Instant>,
}

impl GoalTracker {
    fn is_reached(&mut self, goal: Goal, status: Option<Status>) -> bool {
        let holds = |status: &Status| {
            status.is_fully_replicated() && (goal == Goal::FullyReplicated || status.activities.is_empty())
        };
        let status = status.filter(holds);
        match (&status, self.held) {
            (Some(status), Some((term, since))) if status.term == term => {
                let idle = |server: &ServerStatus| server.targets.iter().all(|target| target.chains == 0);
                let heard = |server: &ServerStatus| {
                    Duration::from_millis(server.silent_ms) + REACTION_TIME < since.elapsed()
                };
                if status.servers.iter().all(|server| idle(server) || heard(server)) {
                    self.all_heard.get_or_insert_with(Instant::now);
                }
            }
            _ => *self = Self { held: status.map(|status| (status.term, Instant::now())), all_heard: None },
        }
        self.all_heard.is_some_and(|since| since.elapsed() >= REACTION_TIME)
    }
}
