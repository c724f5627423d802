//! Faults come in *episodes*: one fault, or a few that overlap, and then time for the cluster to become fully
//! replicated.
//!
//! Every episode therefore starts with three copies of everything, which is what lets [`draw`] know how much
//! it may destroy, and lets a stall be blamed on one kind of fault.

mod disks;
mod draw;
mod inject;
mod partial;
mod ranks;
mod replace;

use std::time::Duration;

use catena_lab::{Kind, Node};

pub use self::draw::Menu;
pub use self::inject::Injector;
pub use self::ranks::Checkpoint;
use crate::history::{SECOND, Time};

/// The longest stall that the loss of one server or leader may cause.
pub const FAILOVER: Time = 3 * SECOND;
/// The longest stall that a partial failure may cause, also beside a dead server.
pub const PARTIAL_FAILOVER: Time = 6 * SECOND;
/// The longest stall that a planned upgrade of a mount may cause.
pub const UPGRADE: Time = SECOND;
/// How soon the status must name the part that has partly failed.
pub const NAMING: Time = 10 * SECOND;
/// How much longer a call may wait for what a dead client holds.
pub const CLIENT_LEASE: Time = 10 * SECOND;

/// Those from `Strand` to `DeadAtBoot` are partial failures.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, clap::ValueEnum)]
pub enum Action {
    /// SIGKILL
    Kill,
    /// SIGSTOP
    Pause,
    /// Drop all its traffic
    Cut,
    /// Drop all that it sends
    Mute,
    /// Drop its traffic with one neighbour, or a mount's with every storage server
    Split,
    /// Kill it and empty its disks
    Wipe,
    /// Restart it with an old copy of its disks
    Rewind,
    /// Flip bits in its files
    Flip,
    /// Slow or stall one of its drives
    Slow,
    /// Slow every drive, so that one call takes several seconds
    SlowCluster,
    /// Kill or freeze a leader, and then its successor as soon as that leads
    Chase,
    /// Kill everything but the hosts
    Outage,
    /// Kill every storage server, and start one first, with an old copy of its disks
    Rollback,
    /// Kill a whole machine: a storage server, the leading manager and meta server, and an etcd member
    MachineKill,
    /// Freeze such a machine
    MachinePause,
    /// Cut such a machine off, while its own nodes still reach each other
    MachineCut,
    /// Kill a mount's serving process a few times: alone, twice in quick succession, or during an upgrade
    Crash,
    /// Send SIGABRT to a mount's serving process a few times, as a panic does
    Abort,
    /// Kill the leading meta server, and then a mount's serving process within two seconds
    CrashInFailover,
    /// Upgrade a mount in place a few times
    Upgrade,
    /// Cut a leader off from some or all of its users, while it still reaches etcd
    Strand,
    /// Drop 30% of a server's packets
    LossyLink,
    /// Limit a server's link to 10 Mbit/s
    SlowLink,
    /// Cut two servers off from each other, until the cluster has rebuilt around them
    Sever,
    /// A drive completes no I/O
    HungDrive,
    /// Wipe a server, and hang one of its new drives while it is being filled
    HungReplacement,
    /// Limit a drive to 1 MiB/s
    SlowDrive,
    /// All the data on a drive gives EIO until it is overwritten
    MediaErrors,
    /// Another program fills a drive's file system
    FullDrive,
    /// Restart a server with a drive that gives EIO for everything
    DeadAtBoot,
    /// Before each round, fill every drive while all mounts write one checkpoint, and then free them
    FullCluster,
    /// Before each round, kill such a checkpoint's writers inside their calls
    KillWriters,
}

#[derive(Clone, Debug)]
/// One action against one node, with its start and duration.
pub struct Fault {
    pub action: Action,
    /// Managers, metas and etcd members are counted from whichever leads when the episode starts.
    pub node: Node,
    pub neighbour: Option<Node>,
    /// The other nodes that fail with it, counted in the same way.
    pub roommates: Vec<Node>,
    /// From the start of the episode.
    pub delay: Duration,
    pub length: Duration,
    /// For the details: which drive, which bits.
    pub seed: u64,
}

impl Action {
    fn destroys(self) -> bool {
        matches!(self, Self::Wipe | Self::Rewind | Self::Flip | Self::Rollback)
    }

    pub fn all_but_partial() -> Vec<Self> {
        let all = <Self as clap::ValueEnum>::value_variants().iter().copied();
        all.filter(|action| *action < Self::Strand).collect()
    }

    fn is_partial(self) -> bool {
        (Self::Strand..=Self::DeadAtBoot).contains(&self)
    }

    /// Those of `actions` that are not drawn, but played on a [`Checkpoint`]. An empty list allows all.
    pub fn before_each_round(actions: &[Self]) -> Vec<Self> {
        let is_chosen = |action: &Self| actions.is_empty() || actions.contains(action);
        [Self::FullCluster, Self::KillWriters].into_iter().filter(is_chosen).collect()
    }

    /// Whether it hits servers beside its own.
    fn spreads(self) -> bool {
        matches!(self, Self::SlowCluster | Self::Chase | Self::Outage | Self::Rollback) || self.hits_machine()
    }

    /// Whether it replaces a mount's serving process, and leaves the host running.
    fn replaces_process(self) -> bool {
        matches!(self, Self::Crash | Self::Abort | Self::CrashInFailover | Self::Upgrade)
    }

    fn hits_machine(self) -> bool {
        matches!(self, Self::MachineKill | Self::MachinePause | Self::MachineCut)
    }

    pub fn name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).map(|value| value.get_name().into()).unwrap_or_default()
    }
}

impl Fault {
    fn may_replace_meta_leader(&self) -> bool {
        let mut nodes = self.roommates.iter().chain([&self.node]).chain(&self.neighbour);
        matches!(self.action, Action::Outage | Action::CrashInFailover)
            || nodes.any(|node| matches!(node.kind, Kind::Meta | Kind::Etcd))
    }

    fn kind(&self) -> String {
        if self.action == Action::Outage || self.action.hits_machine() {
            return self.action.name();
        }
        let neighbour = self.neighbour.map(|neighbour| format!(" from {}", neighbour.kind.name()));
        format!("{} {}{}", self.action.name(), self.node.kind.name(), neighbour.unwrap_or_default())
    }

    fn splits_mount_from_storage(&self) -> bool {
        self.node.kind == Kind::Mount && self.neighbour.is_some_and(|other| other.kind == Kind::Storage)
    }

    /// Half of those splits are from every storage server.
    fn loses_all_storage(&self) -> bool {
        self.splits_mount_from_storage() && self.seed % 2 == 1
    }

    /// When it is the only fault.
    fn stall_limit(&self) -> Option<Time> {
        match (self.action, self.node.kind) {
            (Action::Slow | Action::Flip, _) => None,
            (action, _) if action.spreads() && !action.hits_machine() => None,
            (Action::Crash | Action::Abort | Action::CrashInFailover, _) => Some(FAILOVER),
            (Action::Upgrade, _) => Some(UPGRADE),
            _ if self.splits_mount_from_storage() => Some(PARTIAL_FAILOVER),
            (_, Kind::Mount) => Some(CLIENT_LEASE + FAILOVER),
            _ => Some(FAILOVER),
        }
    }
}
