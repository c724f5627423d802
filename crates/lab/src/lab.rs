//! Bringing a lab and its nodes up and down.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use catena_wire::manager::Manager;
use catena_wire::{Authority, Credentials, Endpoint, LeaderClient, Role};
use parking_lot::Mutex;
use rustix::process::Signal;

use crate::directory::{self, Directory};
use crate::process::{Process, await_exit, find_program};
use crate::{Goal, Kind, Node, Options, Plan, fuse, launch};

/// How long a node that was asked to stop may take before it is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
/// A killed process still has to finish the disk writes that it is in.
const KILL_TIMEOUT: Duration = Duration::from_secs(120);

/// A handle on a lab's directory, through which its nodes are started, stopped and given faults. Dropping it leaves the
/// nodes running.
pub struct Lab {
    pub(crate) directory: Directory,
    pub(crate) binary: PathBuf,
    plan: Mutex<Plan>,
    pub(crate) manager: OnceLock<LeaderClient<Manager>>,
}

impl Lab {
    /// Plans a lab in `root`, or amends the plan of the one that is there. `binary` is `catena` itself.
    pub fn create(root: &Path, binary: &Path, options: &Options) -> Result<Self> {
        directory::create(root)?;
        let directory = Directory::open(root)?;
        let _lock = directory.lock()?;
        let earlier = directory.plan()?;
        let plan = earlier.as_ref().map_or_else(|| Plan::new(options), |plan| plan.amended(options))?;
        check_machine(&plan)?;
        if earlier.is_none() && !directory.credentials().exists() {
            Authority::create_cluster(&directory.credentials())?;
        }
        let lab = Self::new(directory, binary, plan.clone());
        lab.issue_etcd_certificates()?;
        let mounts = earlier.map_or(0, |earlier| earlier.mounts);
        lab.stop(&(plan.mounts..mounts).map(|index| Kind::Mount.node(index)).collect::<Vec<_>>())?;
        lab.directory.save_plan(&plan)?;
        Ok(lab)
    }

    pub fn open(root: &Path, binary: &Path) -> Result<Self> {
        let directory = Directory::open(root)?;
        let missing = || format!("there is no lab at {0}; 'catena lab up {0}' starts one", root.display());
        let plan = directory.plan()?.with_context(missing)?;
        Ok(Self::new(directory, binary, plan))
    }

    fn new(directory: Directory, binary: &Path, plan: Plan) -> Self {
        Self { directory, binary: binary.into(), plan: Mutex::new(plan), manager: OnceLock::new() }
    }

    /// Whether `root` holds a lab, running or not.
    pub fn exists(root: &Path) -> bool {
        Directory::open(root).is_ok_and(|directory| !matches!(directory.plan(), Ok(None)))
    }

    pub fn plan(&self) -> Plan {
        self.plan.lock().clone()
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub fn credentials(&self, role: Role) -> PathBuf {
        role.file_in(&self.directory.credentials())
    }

    /// For talking to the lab's nodes from outside it.
    pub fn endpoint(&self, role: Role) -> Result<Endpoint> {
        Ok(Endpoint::new(Credentials::load(&self.credentials(role))?))
    }

    pub fn mounts(&self) -> Vec<PathBuf> {
        (0..self.plan().mounts).map(|index| self.directory.mount(index)).collect()
    }

    /// None unless the node is running or paused. For a mount it is the serving process, except during a restart.
    pub fn process_id(&self, node: Node) -> Option<u32> {
        self.directory
            .serving_process(node)
            .or_else(|| self.directory.process(node))
            .map(|process| process.id)
    }

    /// Ends every fault, starts every node that is not running, and returns once the mounts work.
    /// If nothing was running and it fails, nothing is left running.
    pub fn up(&self) -> Result<()> {
        let was_down = self.processes(&self.plan().all_nodes()).iter().all(Process::is_dying);
        self.bring_up().inspect_err(|_| {
            if was_down {
                // The reason why it did not come up is the error worth reporting.
                let _ = self.down();
            }
        })
    }

    fn bring_up(&self) -> Result<()> {
        let plan = self.plan();
        self.end_faults()?;
        self.start_etcd(&plan.nodes(Kind::Etcd))?;
        self.await_etcd()?;
        self.enable_etcd_access_control()?;
        let servers = [Kind::Manager, Kind::Storage, Kind::Meta].map(|kind| plan.nodes(kind)).concat();
        self.start_all(&servers)?;
        self.await_service()?;
        self.start_all(&plan.nodes(Kind::Mount))?;
        self.await_mounts()
    }

    /// Stops and unmounts everything, whatever state it is in, and keeps the data.
    pub fn down(&self) -> Result<()> {
        let _lock = self.directory.lock()?;
        let nodes = self.reload_plan()?.all_nodes();
        // With the cuts healed and every node resumed, the mounts can still write back what they hold, and end their
        // sessions.
        let healed = self.change_cuts(Vec::clear);
        let woken = self.signal(&nodes, Signal::CONT);
        let (mounts, servers): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| node.kind == Kind::Mount);
        let unmounted = self.stop(&mounts);
        // Every server must survive a crash, so they are simply killed.
        let killed = self.kill_all(&servers);
        [healed, woken, unmounted, killed].into_iter().collect()
    }

    /// Starts a node that is not running, and returns once it listens or is mounted.
    pub fn start(&self, node: Node) -> Result<()> {
        self.plan().check_has(node)?;
        match node.kind {
            Kind::Etcd => self.start_etcd(&[node]),
            _ => self.start_all(&[node]),
        }
    }

    /// Asks a node to stop, as an operator would, and starts it again.
    pub fn restart(&self, node: Node) -> Result<()> {
        self.plan().check_has(node)?;
        self.stop(&[node])?;
        self.start(node)
    }

    /// Restarts every server, one at a time, each only once the cluster has recovered from the one before. `begin` is
    /// called with each node, how many are done, and how many there are.
    pub fn roll(&self, limit: Duration, mut begin: impl FnMut(Node, usize, usize)) -> Result<()> {
        let mut servers = self.plan().all_nodes();
        servers.retain(|node| node.kind != Kind::Mount);
        let recovered = || self.await_etcd().and_then(|()| self.wait(Goal::FullyReplicated, limit));
        recovered()?;
        for (done, node) in servers.iter().enumerate() {
            begin(*node, done, servers.len());
            self.restart(*node)?;
            recovered().with_context(|| format!("the cluster has not recovered from restarting {node}"))?;
        }
        Ok(())
    }

    /// Starts a new storage server, and returns once the manager knows it.
    pub fn add(&self) -> Result<Node> {
        let lock = self.directory.lock()?;
        let plan = self.reload_plan()?;
        self.directory
            .save_plan(&plan.amended(&Options { servers: Some(plan.servers + 1), ..Options::default() })?)?;
        self.reload_plan()?;
        drop(lock);
        let server = Kind::Storage.node(plan.servers);
        self.start(server)?;
        self.await_registration(&[server])?;
        Ok(server)
    }

    fn reload_plan(&self) -> Result<Plan> {
        if let Some(plan) = self.directory.plan()? {
            *self.plan.lock() = plan;
        }
        Ok(self.plan())
    }

    /// Starts these etcd members. One that has lost its data rejoins as a new member. If all of a cluster's members
    /// have lost their data, they form a new cluster.
    pub fn start_etcd(&self, members: &[Node]) -> Result<()> {
        let plan = self.plan();
        let has_data = |member: &Node| self.directory.data(*member).join("member/wal").exists();
        let is_founded =
            |member| plan.nodes_of_volume(Kind::Etcd, plan.volume_of(member)).iter().any(has_data);
        let (wiped, intact): (Vec<_>, Vec<_>) =
            members.iter().partition(|&&member| is_founded(member) && !has_data(&member));
        self.start_all(&intact)?;
        for member in wiped.into_iter().filter(|member| self.process_id(*member).is_none()) {
            self.readmit_to_etcd(member)?;
            self.launch(member, &["--initial-cluster-state=existing"])?;
            self.await_started(&[member])?;
        }
        Ok(())
    }

    fn start_all(&self, nodes: &[Node]) -> Result<()> {
        nodes.iter().try_for_each(|node| self.launch(*node, &[]))?;
        self.await_started(nodes)
    }

    fn launch(&self, node: Node, extra_flags: &[&str]) -> Result<()> {
        let _lock = self.directory.lock()?;
        if self.directory.process(node).is_some_and(|process| !process.is_dying()) {
            return Ok(());
        }
        self.kill_all(&[node])?;
        self.prepare(node)?;
        let mut command = launch::command(self, node);
        command.args(extra_flags);
        let log = self.directory.log(node);
        let process = Process::spawn(command, &log);
        self.directory.save_process(node, &process.with_context(|| format!("cannot start {node}"))?)
    }

    fn prepare(&self, node: Node) -> Result<()> {
        let plan = self.plan();
        directory::create(&self.directory.logs())?;
        directory::create(&self.directory.data(node))?;
        match node.kind {
            Kind::Storage => (0..plan.drives)
                .filter(|drive| !self.directory.drive(node, *drive).exists())
                .try_for_each(|drive| {
                    directory::create(&self.directory.drive(node, drive))?;
                    self.directory.throttle(node, drive, plan.drive_mibps)
                }),
            Kind::Mount => {
                self.unmount(&[node])?;
                directory::create(&self.directory.mount(node.index))
            }
            Kind::Etcd | Kind::Manager | Kind::Meta => Ok(()),
        }
    }

    pub(crate) fn stop(&self, nodes: &[Node]) -> Result<()> {
        let asked = self.signal(nodes, Signal::TERM).and_then(|()| self.signal(nodes, Signal::CONT));
        await_exit(&self.processes(nodes), STOP_TIMEOUT);
        [asked, self.kill_all(nodes), self.unmount(nodes)].into_iter().collect()
    }

    /// A killed mount stays mounted if it can, so that its users get errors, not the directory beneath it.
    pub(crate) fn kill_all(&self, nodes: &[Node]) -> Result<()> {
        let mut processes = self.processes(nodes);
        processes.extend(nodes.iter().filter_map(|node| self.directory.serving_process(*node)));
        self.signal(nodes, Signal::KILL)?;
        if !await_exit(&processes, STOP_TIMEOUT) {
            // A daemon can be stuck in the kernel, behind a call that waits for that very daemon.
            self.unmount(nodes)?;
            ensure!(
                await_exit(&processes, KILL_TIMEOUT),
                "one of {nodes:?} outlives SIGKILL; is a disk stuck?"
            );
        }
        nodes.iter().for_each(|node| self.directory.forget_process(*node));
        Ok(())
    }

    fn unmount(&self, nodes: &[Node]) -> Result<()> {
        for node in nodes.iter().filter(|node| node.kind == Kind::Mount) {
            fuse::mounted_under(&self.directory.mount(node.index))?
                .iter()
                .try_for_each(fuse::Mounted::remove)?;
        }
        Ok(())
    }

    pub(crate) fn signal(&self, nodes: &[Node], signal: Signal) -> Result<()> {
        self.processes(nodes).iter().try_for_each(|process| process.signal(signal))
    }

    pub(crate) fn processes(&self, nodes: &[Node]) -> Vec<Process> {
        nodes.iter().filter_map(|node| self.directory.process(*node)).collect()
    }
}

fn check_machine(plan: &Plan) -> Result<()> {
    ensure!(
        !plan.etcd || find_program("etcd").is_some(),
        "--etcd needs the program etcd, from Debian's package etcd-server"
    );
    if plan.mounts > 0 { fuse::check_available() } else { Ok(()) }
}
