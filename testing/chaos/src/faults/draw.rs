//! Choosing an episode's faults: a pure function of the seed.

use std::time::Duration;

use catena_lab::{Kind, Node, Plan};
use clap::ValueEnum;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Action, Fault};
use crate::Random;

/// The main job runs on these mounts, and it does not survive errors.
const SPARED_MOUNTS: u16 = 2;

/// The faults that a run may draw.
pub struct Menu {
    choices: Vec<(Action, Kind)>,
    counts: Vec<(Kind, u16)>,
    max_at_once: usize,
}

impl Menu {
    /// An empty list of actions or kinds allows all.
    pub fn new(plan: &Plan, actions: &[Action], kinds: &[Kind], max_at_once: usize) -> Self {
        Self::of(Kind::ALL.map(|kind| (kind, plan.count(kind))).into(), actions, kinds, max_at_once)
    }

    fn of(counts: Vec<(Kind, u16)>, actions: &[Action], kinds: &[Kind], max_at_once: usize) -> Self {
        let actions = if actions.is_empty() { Action::value_variants() } else { actions };
        let mut choices = Vec::new();
        let can_fail_over = counts.iter().any(|&(kind, count)| kind == Kind::Meta && has_spare(kind, count));
        for &(kind, count) in counts.iter().filter(|(kind, _)| kinds.is_empty() || kinds.contains(kind)) {
            let enough = has_spare(kind, count);
            let fitting =
                actions.iter().filter(|action| enough && max_at_once > 0 && applies(**action, kind));
            let fitting = fitting.filter(|action| **action != Action::CrashInFailover || can_fail_over);
            choices.extend(fitting.map(|action| (*action, kind)));
        }
        Self { choices, counts, max_at_once }
    }

    pub fn is_empty(&self) -> bool {
        self.choices.is_empty()
    }

    /// How many of the mounts, counting from the first, are never hit.
    pub fn spared(&self) -> u16 {
        let hits_mounts = self.choices.iter().any(|(_, kind)| *kind == Kind::Mount);
        if hits_mounts { SPARED_MOUNTS } else { self.count(Kind::Mount) }
    }

    pub fn episode(&self, random: &mut Random) -> Vec<Fault> {
        let wanted = if self.max_at_once > 1 && random.random() {
            random.random_range(2..=self.max_at_once)
        } else {
            1
        };
        let mut faults: Vec<Fault> = Vec::new();
        for _ in 0..wanted * 10 {
            faults.extend(self.fault(faults.is_empty(), random));
            if let [partial] = &faults[..]
                && partial.action.is_partial()
            {
                faults.extend((wanted > 1).then(|| self.dead_server_beside(partial, random)).flatten());
                break;
            }
            if !is_survivable(&faults) {
                faults.pop();
            }
            if faults.len() == wanted {
                break;
            }
        }
        faults
    }

    fn fault(&self, first: bool, random: &mut Random) -> Option<Fault> {
        let &(action, kind) = self.choices.choose(random)?;
        let node = match kind {
            Kind::Mount => kind.node(random.random_range(SPARED_MOUNTS..self.count(kind))),
            Kind::Manager | Kind::Meta if first => kind.node(0),
            Kind::Etcd if random.random() => kind.node(0),
            _ => kind.node(random.random_range(0..self.count(kind))),
        };
        let neighbour = match action {
            Action::Split => Some(self.neighbour(node, random)?),
            Action::Sever => Some(self.other_server(&[node], random)?),
            Action::Strand => Some(self.user_of(kind, random)?),
            _ => None,
        };
        // Too short to be noticed; long enough for a failover; past the wait for a rebuild and a client's
        // lease.
        let length_ms = match random.random_range(0..10) {
            _ if action.is_partial() => 12_000..14_000,
            _ if action.replaces_process() => 3_000..6_000,
            0..2 => 100..2_500,
            2..9 if kind != Kind::Mount => 4_000..6_000,
            2..4 => 4_000..10_000,
            _ => 14_000..16_000,
        };
        let delay = Duration::from_millis(if first { 0 } else { random.random_range(0..3_000) });
        let length = Duration::from_millis(random.random_range(length_ms));
        let roommates = match action {
            Action::CrashInFailover => vec![Kind::Meta.node(0)],
            _ if action.hits_machine() => self.roommates(random),
            _ => Vec::new(),
        };
        Some(Fault { action, node, neighbour, roommates, delay, length, seed: random.random() })
    }

    /// Nothing, in a lab too small to keep two copies of every chunk beside both faults.
    fn dead_server_beside(&self, partial: &Fault, random: &mut Random) -> Option<Fault> {
        let taken = Vec::from_iter([partial.node].into_iter().chain(partial.neighbour));
        let node = self.other_server(&taken, random).filter(|_| self.count(Kind::Storage) > 3)?;
        let delay = Duration::from_millis(random.random_range(0..3_000));
        Some(Fault {
            action: Action::Kill,
            node,
            neighbour: None,
            delay,
            seed: random.random(),
            ..partial.clone()
        })
    }

    fn other_server(&self, taken: &[Node], random: &mut Random) -> Option<Node> {
        let servers = (0..self.count(Kind::Storage)).map(|index| Kind::Storage.node(index));
        Vec::from_iter(servers.filter(|server| !taken.contains(server))).choose(random).copied()
    }

    /// Stands for all the nodes of its kind.
    fn user_of(&self, leader: Kind, random: &mut Random) -> Option<Node> {
        let kinds: &[Kind] = match leader {
            Kind::Manager => &[Kind::Storage, Kind::Storage, Kind::Mount],
            _ => &[Kind::Mount, Kind::Mount, Kind::Storage, Kind::Manager],
        };
        kinds.choose(random).map(|kind| kind.node(0))
    }

    /// As the guide to installing arranges them, at its worst: etcd's member is its leader two times in
    /// three.
    fn roommates(&self, random: &mut Random) -> Vec<Node> {
        let nodes =
            [Kind::Manager.node(0), Kind::Meta.node(0), Kind::Etcd.node(random.random_range(0..3) / 2)];
        nodes.into_iter().filter(|node| has_spare(node.kind, self.count(node.kind))).collect()
    }

    fn neighbour(&self, node: Node, random: &mut Random) -> Option<Node> {
        let kinds: &[Kind] = match node.kind {
            Kind::Storage => &[Kind::Storage, Kind::Storage, Kind::Manager],
            Kind::Manager => &[Kind::Etcd, Kind::Meta],
            Kind::Meta => &[Kind::Etcd, Kind::Storage],
            Kind::Etcd => &[Kind::Etcd],
            Kind::Mount => &[Kind::Meta, Kind::Storage],
        };
        let kind = *kinds.choose(random)?;
        let among = if matches!(kind, Kind::Manager | Kind::Meta) { 1 } else { self.count(kind) };
        let others: Vec<Node> =
            (0..among).map(|index| kind.node(index)).filter(|other| *other != node).collect();
        others.choose(random).copied()
    }

    fn count(&self, kind: Kind) -> u16 {
        self.counts.iter().find(|(other, _)| *other == kind).map_or(0, |(_, count)| *count)
    }
}

fn has_spare(kind: Kind, count: u16) -> bool {
    match kind {
        Kind::Manager | Kind::Meta => count >= 2,
        Kind::Storage | Kind::Etcd => count >= 3,
        Kind::Mount => count > SPARED_MOUNTS,
    }
}

fn applies(action: Action, kind: Kind) -> bool {
    match action {
        Action::Kill | Action::Pause | Action::Cut | Action::Mute | Action::Split => true,
        Action::Wipe => matches!(kind, Kind::Storage | Kind::Etcd),
        Action::Rewind | Action::Flip | Action::Slow | Action::Rollback => kind == Kind::Storage,
        Action::MachineKill | Action::MachinePause | Action::MachineCut => kind == Kind::Storage,
        Action::SlowCluster => kind == Kind::Storage,
        Action::Chase | Action::Strand => matches!(kind, Kind::Manager | Kind::Meta),
        Action::Outage => kind == Kind::Meta,
        Action::Crash | Action::Abort | Action::CrashInFailover | Action::Upgrade => kind == Kind::Mount,
        Action::LossyLink | Action::SlowLink | Action::Sever => kind == Kind::Storage,
        Action::HungDrive | Action::HungReplacement | Action::SlowDrive => kind == Kind::Storage,
        Action::MediaErrors | Action::FullDrive | Action::DeadAtBoot => kind == Kind::Storage,
        Action::FullCluster | Action::KillWriters => false,
    }
}

/// Whether the promises still hold under all of these at once.
///
/// A write is acknowledged by two servers at least, so one may always lose its disks. Two may only if nothing
/// else can have put the third out of the chain. A server with flipped bits must not be the only one to ask.
/// etcd needs a quorum to take a wiped member back. A fault that spreads leaves only the mounts to hit. A
/// partial failure overlaps with nothing but a dead server, which [`Menu::episode`] adds itself. The only two
/// faults that one node can have at once are a mount's crash and its partition.
fn is_survivable(faults: &[Fault]) -> bool {
    let touching = |kind: Kind| {
        let touches =
            |fault: &&Fault| [Some(fault.node), fault.neighbour].iter().flatten().any(|end| end.kind == kind);
        faults.iter().filter(touches).count()
    };
    let has = |action: Action, kind: Kind| {
        faults.iter().any(|fault| (fault.action, fault.node.kind) == (action, kind))
    };
    let destroyed =
        faults.iter().filter(|fault| fault.node.kind == Kind::Storage && fault.action.destroys()).count();
    let can_share = |one: &Fault, other: &Fault| {
        one.action == Action::Crash && matches!(other.action, Action::Cut | Action::Mute | Action::Split)
    };
    let distinct = faults.iter().enumerate().all(|(index, fault)| {
        faults[..index].iter().all(|it| it.node != fault.node || can_share(it, fault) || can_share(fault, it))
    });
    let on_servers = faults.iter().filter(|fault| fault.node.kind != Kind::Mount).count();
    distinct
        && faults.iter().all(|fault| !fault.action.is_partial())
        && (on_servers == 1 || faults.iter().all(|fault| !fault.action.spreads()))
        && (on_servers == 0 || !has(Action::CrashInFailover, Kind::Mount))
        && faults.iter().filter(|fault| fault.action == Action::CrashInFailover).count() <= 1
        && (destroyed <= 1 || (destroyed == 2 && faults.len() == 2))
        && (!has(Action::Flip, Kind::Storage) || touching(Kind::Storage) == 1)
        && (!has(Action::Wipe, Kind::Etcd) || touching(Kind::Etcd) == 1)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::SeedableRng;

    use super::*;

    #[test]
    fn every_fault_is_drawn_and_no_episode_destroys_a_last_copy() {
        let counts =
            [(Kind::Etcd, 3), (Kind::Manager, 2), (Kind::Storage, 6), (Kind::Meta, 2), (Kind::Mount, 4)];
        let (menu, mut random) = (Menu::of(counts.into(), &[], &[], 3), Random::seed_from_u64(1));
        let mut drawn = HashSet::new();
        for faults in (0..5_000).map(|_| menu.episode(&mut random)) {
            let servers: Vec<_> = faults.iter().filter(|fault| fault.node.kind == Kind::Storage).collect();
            assert!(servers.len() < 3 || servers.iter().filter(|fault| fault.action.destroys()).count() < 2);
            assert!(
                faults
                    .iter()
                    .all(|fault| fault.node.kind != Kind::Mount || fault.node.index >= menu.spared())
            );
            drawn.extend(faults.iter().map(|fault| (fault.action.name(), fault.node.kind)));
        }
        assert_eq!(drawn.len(), menu.choices.len());
    }
}
