//! Moving one node to another binary, in the steps that docs/operations.md gives an operator.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use catena_wire::upgrade::{NodeKind, NodeRelease};

use crate::process::without_descriptors;
use crate::{Goal, Kind, Lab, Node, poll};

/// How long the cluster may take to become ready for a server's restart, and to recover from it.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(300);

impl Lab {
    /// The binary that the node is started from: the one it was last upgraded to, or else this handle's.
    pub fn binary_of(&self, node: Node) -> PathBuf {
        self.directory.binary(node).unwrap_or_else(|| self.binary.clone())
    }

    /// Moves a node to `binary`, which may be older or newer, and returns once the node is back in service. If the
    /// binary refuses to run, the node goes back to the one that it had.
    pub fn upgrade(&self, node: Node, binary: &Path) -> Result<()> {
        self.plan().check_has(node)?;
        ensure!(node.kind != Kind::Etcd, "{node} is not a Catena node, so it has no Catena binary");
        let binary = check_binary(binary)?;
        self.record_running_binaries()?;
        if node.kind == Kind::Mount {
            if self.process_id(node).is_none() {
                return self.directory.save_binary(node, &binary).and_then(|()| self.start(node));
            }
            return self
                .upgrade_mount(node, &binary)
                .and_then(|()| self.directory.save_binary(node, &binary));
        }
        if self.process_id(node).is_some() {
            self.await_redundancy().with_context(|| format!("it is not safe to stop {node}"))?;
        }
        let previous = self.binary_of(node);
        let Err(error) = self.restart_from(node, &binary) else { return self.await_redundancy() };
        self.restart_from(node, &previous)
            .with_context(|| format!("{error:#}\nNor does its previous binary run"))?;
        Err(error.context(format!("{node} runs {} again", previous.display())))
    }

    /// Has `binary` take over a running mount, by its `catena remount`.
    pub fn upgrade_mount(&self, node: Node, binary: &Path) -> Result<()> {
        self.running(node)?;
        let mut command = Command::new(binary);
        command.arg("remount").arg(self.directory.mount(node.index)).stdin(Stdio::null());
        let output = without_descriptors(move || command.output());
        let output = output.with_context(|| format!("cannot run {}", binary.display()))?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{node} was not upgraded: {}", complaint.trim());
        Ok(())
    }

    /// Without a record, a node would move to whichever binary ran the next `lab start`.
    fn record_running_binaries(&self) -> Result<()> {
        let nodes = self.plan().all_nodes().into_iter();
        for node in nodes.filter(|node| node.kind != Kind::Etcd && self.directory.binary(*node).is_none()) {
            let running = self.process_id(node).and_then(|id| fs::read_link(format!("/proc/{id}/exe")).ok());
            if let Some(binary) = running.filter(|binary| binary.exists()) {
                self.directory.save_binary(node, &binary)?;
            }
        }
        Ok(())
    }

    /// Waits until every chain has all its copies, and every running manager and meta server could take over.
    fn await_redundancy(&self) -> Result<()> {
        self.wait(Goal::FullyReplicated, RECOVERY_TIMEOUT)?;
        let servers = [Kind::Manager, Kind::Meta].map(|kind| self.plan().nodes(kind)).concat();
        let mut running = servers.into_iter().filter(|node| self.process_id(*node).is_some());
        running.try_for_each(|node| self.await_report(node, None))
    }

    fn restart_from(&self, node: Node, binary: &Path) -> Result<()> {
        self.stop(&[node])?;
        let stopped = Instant::now();
        self.directory.save_binary(node, binary)?;
        self.start(node)?;
        self.await_report(node, Some(stopped))
    }

    /// Waits until the manager lists the server as ready, by a report that it has had after `since`.
    fn await_report(&self, node: Node, since: Option<Instant>) -> Result<()> {
        let (kind, name) = match node.kind {
            Kind::Storage => (NodeKind::Storage, node.to_string()),
            Kind::Manager => (NodeKind::Manager, self.plan().address(node).to_string()),
            _ => (NodeKind::Meta, self.plan().address(node).to_string()),
        };
        let is_ready = poll(RECOVERY_TIMEOUT, || {
            self.check_alive(node)?;
            let max_silence = since.map_or(Duration::MAX, |since| since.elapsed());
            let is_ready = |listed: &NodeRelease| {
                (listed.kind, &listed.name) == (kind, &name)
                    && (listed.up && !listed.is_loading)
                    && Duration::from_millis(listed.silent_ms + 1) < max_silence
            };
            Ok(self.status().is_ok_and(|status| status.releases.nodes.iter().any(is_ready)))
        })?;
        ensure!(is_ready, "{node} has not reported to a manager as ready");
        Ok(())
    }
}

/// Returns the absolute path. A mistake must be found before the node is stopped.
fn check_binary(binary: &Path) -> Result<PathBuf> {
    let path = binary.canonicalize().with_context(|| format!("cannot find {}", binary.display()))?;
    let output = Command::new(&path).arg("--version").output();
    let output = output.with_context(|| format!("cannot run {}", path.display()))?;
    ensure!(output.stdout.starts_with(b"catena "), "{} is not a Catena binary", path.display());
    Ok(path)
}
