//! Carrying out episodes, and keeping the timeline of what was done.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{JoinHandle, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use catena_lab::{Cut, Goal, Kind, Lab, Node, poll};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;

use super::replace::Series;
use super::{Action, CLIENT_LEASE, FAILOVER, Fault, Menu, disks};
use crate::Random;
use crate::history::{SECOND, Time, Timeline, now};
use crate::python::{FIRST_PYTHON_HOST, PythonHosts};
use crate::round::Stage;

const SLOW_CLUSTER_MIBPS: u32 = 2;
const RECOVERY: Duration = Duration::from_secs(180);
/// A mount needs a moment to learn what it has lost, and to reconnect.
const RECONNECTING: Time = FAILOVER;

/// Injects episodes of faults into a lab, and records them in a timeline.
pub struct Injector<'a> {
    pub(super) lab: &'a Arc<Lab>,
    /// What a mount is upgraded to.
    binary: &'a Path,
    menu: &'a Menu,
    random: Random,
    python_hosts: PythonHosts,
    /// Nodes on their way up. Each thread gives the time at which its node got there.
    starting: Vec<(Node, JoinHandle<Result<Time>>)>,
    /// Crashes and upgrades of mounts that are in progress.
    replacing: Vec<JoinHandle<(Series, Result<()>)>>,
    pub(super) timeline: Timeline,
}

impl Stage for Injector<'_> {
    fn timeline(&mut self) -> &mut Timeline {
        &mut self.timeline
    }

    fn torment(&mut self, length: Duration) -> Result<()> {
        let started = Instant::now();
        sleep(Duration::from_secs(1));
        while started.elapsed() < length && !self.menu.is_empty() {
            let faults = self.menu.episode(&mut self.random);
            self.episode(faults)?;
        }
        self.timeline.calm();
        sleep(length.saturating_sub(started.elapsed()));
        Ok(())
    }

    /// Kills every process of the cluster at the same moment.
    fn crash(&mut self) -> Result<()> {
        self.note("kill everything".into());
        self.timeline.crash = now();
        for mount in 0..self.lab.plan().mounts {
            [mount, FIRST_PYTHON_HOST + mount]
                .into_iter()
                .for_each(|host| self.timeline.begin_hit(host, true));
        }
        let killed = self.kill_together(&self.lab.plan().all_nodes());
        self.timeline.mishaps.extend(self.python_hosts.kill_all().err().map(|error| format!("{error:#}")));
        killed
    }

    fn restart(&mut self) -> Result<()> {
        let outcome = self.lab.up();
        (0..self.lab.plan().mounts).for_each(|mount| self.timeline.end_hit(mount, now()));
        outcome.context("the cluster does not come back after everything was killed")
    }
}

impl<'a> Injector<'a> {
    pub fn new(
        lab: &'a Arc<Lab>,
        binary: &'a Path,
        menu: &'a Menu,
        random: Random,
        python_hosts: PythonHosts,
    ) -> Self {
        Self {
            lab,
            binary,
            menu,
            random,
            python_hosts,
            starting: Vec::new(),
            replacing: Vec::new(),
            timeline: Timeline::default(),
        }
    }

    /// Returns once the faults are over and the cluster is fully replicated.
    fn episode(&mut self, mut faults: Vec<Fault>) -> Result<()> {
        for fault in &mut faults {
            fault.node = self.resolve(fault.node)?;
            fault.neighbour = fault.neighbour.map(|neighbour| self.resolve(neighbour)).transpose()?;
            fault.roommates =
                fault.roommates.iter().map(|&node| self.resolve(node)).collect::<Result<_>>()?;
        }
        if let [fault, kill @ ..] = &faults[..]
            && fault.action.is_partial()
        {
            let played = self.partial_episode(fault, kill.first());
            played.and(self.await_starts()).with_context(|| format!("in the fault '{}'", fault.kind()))?;
            return self.recover(&faults, Instant::now());
        }
        if faults.iter().any(Fault::may_replace_meta_leader) {
            self.timeline.meta_episodes.push(self.timeline.episodes.len());
        }
        match &faults[..] {
            [only] => self.timeline.begin(only.kind(), 1, only.stall_limit()),
            _ => self.timeline.begin("several at once".into(), faults.len(), None),
        }
        for fault in faults.iter().filter(|fault| matches!(fault.action, Action::Rewind | Action::Rollback)) {
            self.copy_disks(fault.node)?;
        }
        let steps = faults.iter().flat_map(|it| [(it.delay, it, true), (it.delay + it.length, it, false)]);
        let mut steps: Vec<_> = steps.collect();
        steps.sort_by_key(|(due, ..)| *due);
        let started = Instant::now();
        let played = steps.into_iter().try_for_each(|(due, fault, begins)| {
            sleep(due.saturating_sub(started.elapsed()));
            let outcome = if begins { self.inflict(fault) } else { self.relieve(fault) };
            outcome.with_context(|| format!("in the fault '{}' on {}", fault.kind(), fault.node))
        });
        played.and(self.await_starts()).and(self.await_replacements())?;
        self.recover(&faults, started)
    }

    fn resolve(&self, node: Node) -> Result<Node> {
        if matches!(node.kind, Kind::Storage | Kind::Mount) {
            return Ok(node);
        }
        let leader = self.lab.leader(node.kind)?;
        Ok(node.kind.node((leader.index + node.index) % self.lab.plan().count(node.kind)))
    }

    pub(super) fn inflict(&mut self, fault: &Fault) -> Result<()> {
        let (lab, node, mut random) = (self.lab, fault.node, Random::seed_from_u64(fault.seed));
        let neighbour = match fault.neighbour {
            _ if fault.loses_all_storage() => " from all storage servers".into(),
            neighbour => neighbour.map(|neighbour| format!(" from {neighbour}")).unwrap_or_default(),
        };
        let roommates: String = fault.roommates.iter().map(|roommate| format!(" {roommate}")).collect();
        self.note(format!("{} {node}{roommates}{neighbour} for {:.1?}", fault.action.name(), fault.length));
        if node.kind == Kind::Mount && !fault.action.replaces_process() {
            match fault.action {
                Action::Kill => self.timeline.begin_hit(node.index, true),
                _ => self.timeline.begin_silence(node.index),
            }
            self.hit_python_host(fault)?;
        }
        match fault.action {
            Action::Kill => lab.kill(node),
            Action::Pause => lab.pause(node),
            Action::Cut | Action::Mute | Action::Split => lab.cut_all(&cuts(fault, lab)),
            Action::Wipe => lab.wipe(node),
            Action::Rewind | Action::Rollback => {
                self.kill_together(&self.victims(fault))?;
                disks::replace(&lab.directory().data(node), &self.old_disks(node))?;
                lab.start(node)
            }
            Action::Flip => self.flip(node, &mut random),
            Action::Chase => self.chase(node.kind, &mut random),
            Action::Outage | Action::MachineKill => self.kill_together(&self.victims(fault)),
            Action::MachinePause => lab.fail_together(&self.victims(fault), true),
            Action::MachineCut => lab.cut_together(&self.victims(fault)),
            Action::Crash | Action::Abort | Action::CrashInFailover | Action::Upgrade => {
                self.begin_replacements(fault)
            }
            Action::SlowCluster => self.slow_every_drive(Some(SLOW_CLUSTER_MIBPS)),
            Action::Slow => {
                let mibps = [0, 2, 10, 30].choose(&mut random).copied();
                lab.slow(node, random.random_range(0..lab.plan().drives), mibps)
            }
            partial => unreachable!("{partial:?} has an episode of its own"),
        }
    }

    pub(super) fn relieve(&mut self, fault: &Fault) -> Result<()> {
        let (lab, node) = (self.lab, fault.node);
        match fault.action {
            Action::Kill
            | Action::Wipe
            | Action::Chase
            | Action::Outage
            | Action::Rollback
            | Action::MachineKill => {
                for victim in self.victims(fault) {
                    lab.resume(victim)?;
                    self.start(victim);
                }
            }
            Action::Pause | Action::MachinePause => {
                self.victims(fault).into_iter().try_for_each(|victim| lab.resume(victim))?
            }
            Action::MachineCut => {
                self.victims(fault).into_iter().try_for_each(|victim| lab.heal(victim, None))?
            }
            Action::Cut | Action::Mute | Action::Split => {
                cuts(fault, lab).iter().try_for_each(|cut| lab.heal(node, cut.from))?
            }
            Action::Rewind => {}
            // The host was never hit, unless by another fault, which this must not end.
            Action::Crash | Action::Abort | Action::CrashInFailover | Action::Upgrade => {
                fault.roommates.iter().for_each(|&leader| self.start(leader));
                return Ok(());
            }
            // Damage that nobody has come across yet would add up with that of later episodes.
            Action::Flip => lab.wipe(node).and_then(|()| lab.start(node))?,
            Action::SlowCluster => self.slow_every_drive(None)?,
            Action::Slow => (0..lab.plan().drives).try_for_each(|drive| lab.slow(node, drive, None))?,
            partial => unreachable!("{partial:?} has an episode of its own"),
        }
        self.note(format!("end of {} {node}", fault.action.name()));
        if fault.action != Action::Kill {
            self.end_hit(node, now() + RECONNECTING);
        }
        if node.kind == Kind::Mount { self.restore_python_host(fault) } else { Ok(()) }
    }

    /// The nodes that a fault may hit.
    fn victims(&self, fault: &Fault) -> Vec<Node> {
        let plan = self.lab.plan();
        match fault.action {
            Action::Chase | Action::Rollback => plan.nodes(fault.node.kind),
            Action::Outage => plan.all_nodes().into_iter().filter(|node| node.kind != Kind::Mount).collect(),
            _ => [&[fault.node][..], &fault.roommates].concat(),
        }
    }

    fn slow_every_drive(&self, mibps: Option<u32>) -> Result<()> {
        let plan = self.lab.plan();
        let slow = |server| (0..plan.drives).try_for_each(|drive| self.lab.slow(server, drive, mibps));
        plan.nodes(Kind::Storage).into_iter().try_for_each(slow)
    }

    fn kill_together(&self, nodes: &[Node]) -> Result<()> {
        self.lab.fail_together(nodes, false)?;
        nodes.iter().try_for_each(|node| self.lab.kill(*node))
    }

    /// The successor goes down while it is still taking over, and the first comes back as that happens.
    fn chase(&mut self, kind: Kind, random: &mut Random) -> Result<()> {
        let lab = self.lab;
        let leader = lab.leader(kind)?;
        lab.fail_together(&[leader], random.random())?;
        let mut successor = leader;
        let is_replaced = poll(RECOVERY, || {
            successor = lab.leader(kind)?;
            Ok(successor != leader)
        })?;
        ensure!(is_replaced, "nothing takes over from {leader}");
        sleep(Duration::from_millis(random.random_range(0..20_u64).pow(2)));
        lab.fail_together(&[successor], random.random())?;
        self.note(format!("{leader} is followed by {successor}, which goes down too"));
        lab.resume(leader)?;
        lab.start(leader)
    }

    /// A Python host has no address of its own, so it cannot be partitioned.
    fn hit_python_host(&mut self, fault: &Fault) -> Result<()> {
        let mount = fault.node.index;
        if matches!(fault.action, Action::Kill | Action::Pause) {
            match fault.action {
                Action::Kill => self.timeline.begin_hit(FIRST_PYTHON_HOST + mount, false),
                _ => self.timeline.begin_silence(FIRST_PYTHON_HOST + mount),
            }
            self.python_hosts.signal(mount, Signal::STOP);
        }
        if fault.action == Action::Kill { self.python_hosts.kill(mount) } else { Ok(()) }
    }

    fn restore_python_host(&mut self, fault: &Fault) -> Result<()> {
        let mount = fault.node.index;
        if fault.action == Action::Kill {
            self.python_hosts.revive(mount)?;
        }
        self.python_hosts.signal(mount, Signal::CONT);
        self.timeline.end_hit(FIRST_PYTHON_HOST + mount, now() + RECONNECTING);
        Ok(())
    }

    /// Does not wait: a mount cannot come up without a manager, whose own fault may have yet to be ended.
    fn start(&mut self, node: Node) {
        let lab = self.lab.clone();
        self.starting.push((node, std::thread::spawn(move || lab.start(node).map(|()| now()))));
    }

    fn await_starts(&mut self) -> Result<()> {
        let mut outcome = Ok(());
        for (node, thread) in std::mem::take(&mut self.starting) {
            let up = thread.join().expect("starting a node does not panic");
            outcome = outcome.and(up.map(|time| self.end_hit(node, time + RECONNECTING)));
        }
        outcome.context("a node does not come back")
    }

    fn begin_replacements(&mut self, fault: &Fault) -> Result<()> {
        self.kill_together(&fault.roommates)?;
        let is_alone = self.timeline.episodes.last().is_none_or(|episode| episode.faults == 1);
        let mut series = Series::new(self.lab.clone(), self.binary.into(), fault, is_alone);
        let fault = fault.clone();
        self.replacing.push(std::thread::spawn(move || {
            let outcome = series.play(&fault).with_context(|| format!("in the fault '{}'", fault.kind()));
            (series, outcome)
        }));
        Ok(())
    }

    fn await_replacements(&mut self) -> Result<()> {
        let mut outcome = Ok(());
        for thread in std::mem::take(&mut self.replacing) {
            let (series, played) = thread.join().expect("replacing a process does not panic");
            self.timeline.process_crashes.extend(series.crashes);
            self.timeline.upgrades += series.upgrades;
            self.timeline.refused_upgrades.extend(series.refused_upgrades);
            self.timeline.notes.extend(series.notes);
            outcome = outcome.and(played);
        }
        self.timeline.notes.sort();
        outcome
    }

    fn flip(&mut self, server: Node, random: &mut Random) -> Result<()> {
        let restarts = random.random();
        if restarts {
            self.lab.kill(server)?;
        }
        let flipped = disks::flip_bits(&self.lab.directory().data(server), random);
        self.note(format!(
            "flipped {flipped} bits of {server}{}",
            if restarts { " while it was down" } else { "" }
        ));
        if restarts && self.lab.start(server).is_err() {
            self.note(format!("{server} refuses its damaged disks"));
        }
        Ok(())
    }

    fn copy_disks(&mut self, server: Node) -> Result<()> {
        self.note(format!("kill {server} to copy its disks"));
        self.lab.kill(server)?;
        disks::copy(&self.lab.directory().data(server), &self.old_disks(server))?;
        self.lab.start(server)?;
        self.await_full_replication()?;
        sleep(Duration::from_secs(1));
        Ok(())
    }

    fn old_disks(&self, server: Node) -> PathBuf {
        self.lab.directory().data(server).with_extension("old")
    }

    fn recover(&mut self, faults: &[Fault], started: Instant) -> Result<()> {
        // A killed mount's leases outlive it, and a new meta leader starts their clock again.
        let kills_mount =
            faults.iter().any(|fault| (fault.action, fault.node.kind) == (Action::Kill, Kind::Mount));
        let since = if faults.len() == 1 { started } else { Instant::now() };
        let linger = Duration::from_nanos(if kills_mount { CLIENT_LEASE + FAILOVER } else { 0 });
        for node in
            self.lab.plan().all_nodes().into_iter().filter(|node| self.lab.process_id(*node).is_none())
        {
            let log = self.lab.directory().log_tail(node);
            self.timeline.mishaps.push(format!("{node} ended by itself:\n{log}"));
            self.lab.start(node)?;
        }
        self.await_full_replication()?;
        sleep(linger.saturating_sub(since.elapsed()).max(Duration::from_nanos(SECOND)));
        Ok(())
    }

    fn await_full_replication(&self) -> Result<()> {
        self.lab.wait(Goal::FullyReplicated, RECOVERY).context("the cluster does not become whole again")
    }

    fn end_hit(&mut self, node: Node, until: Time) {
        if node.kind == Kind::Mount {
            self.timeline.end_hit(node.index, until);
        }
    }

    pub(super) fn note(&mut self, text: String) {
        eprintln!("{:9.3}  {text}", crate::report::seconds(now() - self.timeline.origin()));
        self.timeline.notes.push((now(), text));
    }
}

fn cuts(fault: &Fault, lab: &Lab) -> Vec<Cut> {
    let cut = |from| Cut { from, one_way: fault.action == Action::Mute, ..Cut::off(fault.node) };
    if fault.loses_all_storage() {
        return lab.plan().nodes(Kind::Storage).into_iter().map(Some).map(cut).collect();
    }
    vec![cut(fault.neighbour)]
}
