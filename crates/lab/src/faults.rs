//! Injecting faults into nodes and the network. Each has taken effect when its call returns, and no other node has been
//! told.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use crate::process::Process;
use crate::{Cut, Kind, Lab, Node, directory, network, poll};

impl Lab {
    /// SIGKILL. Does nothing to a node that is not running.
    pub fn kill(&self, node: Node) -> Result<()> {
        self.plan().check_has(node)?;
        self.kill_all(&[node])
    }

    /// Kills a mount's serving process alone. The mount's supervisor restarts it, which this does not wait for.
    pub fn crash(&self, node: Node) -> Result<()> {
        let supervisor = self.running(node)?;
        ensure!(node.kind == Kind::Mount, "only a mount can crash and recover by itself; use kill");
        // After an earlier crash, the successor may not have taken over yet.
        let mut serving = None;
        poll(Duration::from_secs(30), || {
            serving = self
                .directory
                .serving_process(node)
                .filter(|found| *found != supervisor && !found.is_dying());
            Ok(serving.is_some())
        })?;
        serving.with_context(|| format!("{node} has no serving process"))?.signal_alone(Signal::KILL)
    }

    /// Kills or freezes several nodes at one moment. Unlike the other faults, it is not waited for.
    pub fn fail_together(&self, nodes: &[Node], freeze: bool) -> Result<()> {
        self.signal(nodes, if freeze { Signal::STOP } else { Signal::KILL })
    }

    /// SIGSTOP.
    pub fn pause(&self, node: Node) -> Result<()> {
        let process = self.running(node)?;
        process.signal(Signal::STOP)?;
        let serving = self.directory.serving_process(node);
        let is_stopped = || Ok(process.is_stopped() && serving.iter().all(Process::is_stopped));
        let stopped = poll(Duration::from_secs(30), is_stopped)?;
        ensure!(stopped, "{node} still runs after SIGSTOP; has something resumed it?");
        Ok(())
    }

    /// Does nothing to a node that is not paused.
    pub fn resume(&self, node: Node) -> Result<()> {
        self.plan().check_has(node)?;
        self.signal(&[node], Signal::CONT)
    }

    /// Kills a node and empties its disks.
    pub fn wipe(&self, node: Node) -> Result<()> {
        self.kill(node)?;
        let disks = match node.kind {
            Kind::Storage => (0..self.plan().drives).map(|drive| self.directory.drive(node, drive)).collect(),
            _ => vec![self.directory.data(node)],
        };
        disks.iter().try_for_each(|disk| {
            directory::empty(disk).with_context(|| format!("cannot empty {}", disk.display()))
        })
    }

    /// Drops traffic silently, on top of the cuts that are in force. A cut outlasts its node's restart.
    pub fn cut(&self, cut: Cut) -> Result<()> {
        cut.ends().try_for_each(|node| self.plan().check_has(node))?;
        ensure!(cut.from != Some(cut.node), "{} cannot be cut off from itself", cut.node);
        let _lock = self.directory.lock()?;
        self.change_cuts(|cuts| cuts.extend((!cuts.contains(&cut)).then_some(cut)))
    }

    /// Cuts several nodes off from all other nodes at one moment, as if they shared a machine.
    pub fn cut_together(&self, nodes: &[Node]) -> Result<()> {
        let others = self.plan().all_nodes().into_iter().filter(|other| !nodes.contains(other));
        let links = others.flat_map(|other| nodes.iter().map(move |&node| Cut::between(node, other)));
        self.cut_all(&Vec::from_iter(links))
    }

    /// Makes several cuts at one moment.
    pub fn cut_all(&self, new: &[Cut]) -> Result<()> {
        let _lock = self.directory.lock()?;
        self.change_cuts(|cuts| cuts.extend(new))
    }

    /// Ends every cut that names the node, or only those between it and `from`.
    pub fn heal(&self, node: Node, from: Option<Node>) -> Result<()> {
        let named = Cut { from, ..Cut::off(node) };
        named.ends().try_for_each(|node| self.plan().check_has(node))?;
        let _lock = self.directory.lock()?;
        self.change_cuts(|cuts| {
            cuts.retain(|cut| !named.ends().all(|node| cut.ends().any(|end| end == node)))
        })
    }

    /// Sets one drive's bandwidth. Zero stalls it, and `None` restores the lab's default.
    pub fn slow(&self, server: Node, drive: u16, mibps: Option<u32>) -> Result<()> {
        self.check_has_drive(server, drive)?;
        self.directory.throttle(server, drive, mibps.or(self.plan().drive_mibps))
    }

    pub(crate) fn check_has_drive(&self, server: Node, drive: u16) -> Result<()> {
        let plan = self.plan();
        plan.check_has(server)?;
        ensure!(server.kind == Kind::Storage, "only storage nodes have drives");
        ensure!(drive < plan.drives, "{server} has drives 0 to {}", plan.drives - 1);
        Ok(())
    }

    /// Resumes every node, heals every cut, and ends every drive's slowness and fault. Starts nothing.
    pub fn end_faults(&self) -> Result<()> {
        let _lock = self.directory.lock()?;
        let plan = self.plan();
        self.change_cuts(Vec::clear)?;
        for server in plan.nodes(Kind::Storage) {
            (0..plan.drives).try_for_each(|drive| self.slow(server, drive, None))?;
            (0..plan.drives).try_for_each(|drive| self.drive_fault(server, drive, None))?;
        }
        self.signal(&plan.all_nodes(), Signal::CONT)
    }

    /// The caller holds the lock. A lab that was never cut needs neither nft nor privileges.
    pub(crate) fn change_cuts(&self, change: impl FnOnce(&mut Vec<Cut>)) -> Result<()> {
        let before = self.directory.cuts();
        let mut cuts = before.clone();
        change(&mut cuts);
        if cuts == before {
            return Ok(());
        }
        network::enforce(&self.plan(), &cuts)?;
        self.directory.save_cuts(&cuts)
    }

    pub(crate) fn running(&self, node: Node) -> Result<Process> {
        self.plan().check_has(node)?;
        self.directory.process(node).with_context(|| format!("{node} is not running"))
    }
}
