//! The faults that the simulator injects, and how each ends.

use std::time::Duration;

use catena_types::TargetId;
use catena_wire::manager::{Admin, Drives};

use super::Cluster;
use super::coverage::Path;
use super::manager::Manager;
use super::outages::OutageStep;
use super::server::{Bay, name_of};
use super::world::{Happening, MANAGERS, Node};
use crate::model::Drive;

pub const OPERATOR_DELAY: Duration = Duration::from_secs(10);
const STORE_ELECTION: Duration = Duration::from_millis(1000);
/// Several times the longest stall that is allowed.
const LONG_CUT: Duration = Duration::from_secs(12);
const RECENTLY: Duration = Duration::from_millis(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
/// The kinds of fault that a storm can contain.
pub enum Fault {
    Crash,
    ManagerCrash,
    /// Every server at once, and perhaps the managers. Each comes back in its own time.
    PowerLoss,
    Pause,
    /// A server and the leading manager share a machine, which dies, freezes or is cut off. Perhaps the
    /// store's own leader was on it too.
    Machine,
    /// The nodes fall into two sides.
    Split,
    /// One server or manager loses everyone.
    Isolate,
    /// One server loses the managers, and nothing else.
    Estrange,
    /// The leading manager loses most or all of the servers, and still reaches the store.
    StrandLeader,
    /// Each manager loses one server, so neither is the better leader.
    StrandBoth,
    /// Two nodes lose each other.
    Sever,
    FullDrive,
    SlowDrive,
    HungDrive,
    /// A server's link lets heartbeats through, and hardly any data.
    BadLink,
    FailedDrive,
    Wipe,
    /// Puts back a copy of a drive that was taken at an earlier fault.
    OldCopy,
    /// Copies a drive, and a moment later cuts the power and puts the copy back. Only for scenarios made for
    /// it.
    RecentCopy,
    /// A server is destroyed and never replaced.
    Retire,
    Drain,
    /// The store or both managers are down. Only in the seeds with promises.
    NoManagers,
    /// Most servers lose the managers, and nothing else. Only in those seeds too.
    Island,
}

impl Fault {
    pub const ALL: &[Self] = &[
        Self::Crash,
        Self::ManagerCrash,
        Self::PowerLoss,
        Self::Pause,
        Self::Machine,
        Self::Split,
        Self::Isolate,
        Self::Estrange,
        Self::StrandLeader,
        Self::Sever,
        Self::FullDrive,
        Self::SlowDrive,
        Self::HungDrive,
        Self::BadLink,
        Self::FailedDrive,
        Self::Wipe,
        Self::OldCopy,
        Self::Retire,
        Self::Drain,
    ];
}

#[derive(Clone, Copy, Debug)]
/// A scheduled step that ends a fault, or moves it to its next stage.
pub enum Cure {
    Start(Node),
    Reboot(usize),
    MakeRoom(usize),
    SpeedUp(usize),
    RepairLink(usize),
    /// A drive stops being slower than its peers, because they all become as slow.
    SlowAllDown,
    RollBack {
        server: usize,
        bay: usize,
    },
    Outage(OutageStep),
    Everything,
}

impl Cluster {
    pub(super) fn strike(&mut self, is_ambush: bool) {
        let world = &mut self.world;
        if !world.is_stormy {
            return;
        }
        if let Some(lasting) = world.scenario.lasting {
            return self.strike_lastingly(lasting.fault);
        }
        if !is_ambush && !world.scenario.has_one_fault {
            let gap = world.dice.up_to(world.scenario.fault_gap * 2);
            world.schedule(gap, Happening::Fault { is_ambush });
        }
        let fault = world.dice.pick(&world.scenario.faults);
        let (server, bay) =
            (world.dice.below(self.servers.len()), world.dice.below(world.scenario.drives_per_server));
        let span = self.draw_span();
        self.world.trace(format_args!("FAULT {fault:?} for {span:?}, at server {server} if at one"));
        match fault {
            Fault::Crash => self.crash(Node::Server(server), span),
            Fault::ManagerCrash => self.crash(Node::Manager(server % MANAGERS), span),
            Fault::PowerLoss => self.lose_power(),
            Fault::Pause => self.pause(span),
            Fault::Machine => self.lose_machine(server, span),
            Fault::Split | Fault::Isolate | Fault::Estrange | Fault::Sever => {
                self.partition(fault, server, span)
            }
            Fault::StrandLeader => {
                let leader = self.leading_manager();
                let lost = (self.world.dice.below(2)..self.servers.len()).map(Node::Server).collect();
                let span = if self.world.scenario.has_one_fault { LONG_CUT } else { span };
                self.cut(vec![leader], lost, span);
            }
            Fault::StrandBoth => {
                let until = self.world.now + LONG_CUT;
                for manager in 0..MANAGERS {
                    let server = Node::Server((server + manager) % self.servers.len());
                    self.world.link(server, Node::Manager(manager)).cut_until = until;
                }
            }
            Fault::FullDrive => {
                self.servers[server].bays[bay].target.drive.is_full = true;
                self.world.schedule(span, Happening::Cure(Cure::MakeRoom(server)));
            }
            Fault::SlowDrive => {
                self.servers[server].bays[bay].is_slow = true;
                self.world.schedule(2 * span, Happening::Cure(Cure::SpeedUp(server)));
            }
            Fault::HungDrive => {
                self.servers[server].bays[bay].is_hung = true;
                self.world.schedule(2 * span, Happening::Cure(Cure::SpeedUp(server)));
            }
            Fault::BadLink => {
                self.world.bad_links[server] = true;
                self.world.schedule(2 * span, Happening::Cure(Cure::RepairLink(server)));
            }
            Fault::FailedDrive => self.fail_drive(server, bay, span),
            Fault::Wipe => self.wipe(server, bay, span),
            Fault::OldCopy => self.restore_old_copy(server, bay, span),
            Fault::RecentCopy => {
                let Bay { target, backup, .. } = &mut self.servers[server].bays[bay];
                *backup = Some(target.drive.clone());
                let after = self.world.dice.up_to(RECENTLY);
                self.world.schedule(after, Happening::Cure(Cure::RollBack { server, bay }));
            }
            Fault::Retire => self.retire(server),
            Fault::Drain => self.drain(server),
            Fault::NoManagers => {
                self.lose_managers(if self.world.scenario.has_one_fault { LONG_CUT } else { span })
            }
            Fault::Island => self.cut_servers_from_managers(span),
        }
        for Bay { target, backup, .. } in self.servers.iter_mut().flat_map(|server| &mut server.bays) {
            backup.get_or_insert_with(|| target.drive.clone());
        }
    }

    pub(super) fn cure(&mut self, cure: Cure) {
        match cure {
            Cure::Start(Node::Server(server)) => self.servers[server].start(&mut self.world),
            Cure::Start(node) if self.world.machine(node).boot == 0 => _ = self.world.boot(node),
            Cure::Start(_) => {}
            Cure::Reboot(server) if self.servers[server].bays.iter().any(|bay| bay.has_failed) => {
                self.servers[server].crash(&mut self.world);
                self.servers[server].start(&mut self.world);
            }
            Cure::Reboot(_) => {}
            Cure::MakeRoom(server) => {
                self.servers[server].bays.iter_mut().for_each(|bay| bay.target.drive.is_full = false);
            }
            Cure::SpeedUp(server) => self.servers[server]
                .bays
                .iter_mut()
                .for_each(|bay| (bay.is_slow, bay.is_hung) = (false, false)),
            Cure::RepairLink(server) => self.world.bad_links[server] = false,
            Cure::SlowAllDown => {
                self.servers.iter_mut().flat_map(|server| &mut server.bays).for_each(|bay| bay.is_slow = true)
            }
            Cure::RollBack { server, bay } => self.restore_recent_copy(server, bay),
            Cure::Outage(step) => self.advance_outage(step),
            Cure::Everything => {
                self.world.calm();
                (0..MANAGERS).for_each(|manager| self.cure(Cure::Start(Node::Manager(manager))));
                for server in 0..self.servers.len() {
                    for cure in [
                        Cure::MakeRoom(server),
                        Cure::SpeedUp(server),
                        Cure::Reboot(server),
                        Cure::Start(Node::Server(server)),
                    ] {
                        self.cure(cure);
                    }
                }
            }
        }
    }

    /// Unnoticed, or about a lease, or well beyond one.
    fn draw_span(&mut self) -> Duration {
        let dice = &mut self.world.dice;
        let (least_ms, spread_ms) = dice.pick(&[(0, 200), (0, 1500), (1500, 1500), (2500, 4500)]);
        Duration::from_millis(least_ms) + dice.up_to(Duration::from_millis(spread_ms))
    }

    pub(super) fn crash(&mut self, node: Node, span: Duration) {
        match node {
            Node::Server(server) => {
                self.world.coverage.hit(Path::Crash);
                self.servers[server].crash(&mut self.world);
            }
            Node::Manager(manager) => {
                self.world.machine(node).boot = 0;
                self.managers[manager] = Manager::new(manager);
            }
            Node::Store | Node::Client(_) => return,
        }
        self.world.schedule(span, Happening::Cure(Cure::Start(node)));
    }

    pub(super) fn lose_power(&mut self) {
        self.world.coverage.hit(Path::PowerLoss);
        let spares_managers = self.world.dice.percent(50);
        // A server that keeps its continuity tokens stands for one whose process alone was killed.
        for server in self.servers.iter_mut().filter(|_| self.world.dice.percent(70)) {
            server.bays.iter_mut().for_each(|bay| bay.continuity_token += 1);
        }
        for node in self.world.nodes() {
            let span = self.draw_span();
            if !(spares_managers && matches!(node, Node::Manager(_))) {
                self.crash(node, span);
            }
        }
    }

    fn pause(&mut self, span: Duration) {
        let world = &mut self.world;
        // The store stands for a whole etcd cluster, whose pause is more than one fault.
        let spares_store = world.scenario.has_one_fault;
        let nodes: Vec<_> = world
            .nodes()
            .into_iter()
            .filter(|&node| !(matches!(node, Node::Client(_)) || (spares_store && node == Node::Store)))
            .collect();
        let (node, until) = (world.dice.pick(&nodes), world.now + span);
        world.trace(format_args!("FAULT pauses {node:?}"));
        world.coverage.hit(Path::Pause);
        world.machine(node).paused_until = until;
    }

    fn leading_manager(&mut self) -> Node {
        let leader = self.managers.iter_mut().position(|manager| manager.leading(&self.world).is_some());
        Node::Manager(leader.unwrap_or(0))
    }

    fn lose_machine(&mut self, server: usize, span: Duration) {
        let (machine, until) = ([Node::Server(server), self.leading_manager()], self.world.now + span);
        self.world.coverage.hit(Path::MachineLost);
        match self.world.dice.below(3) {
            0 => machine.into_iter().for_each(|node| self.crash(node, span)),
            1 => machine.into_iter().for_each(|node| self.world.machine(node).paused_until = until),
            _ => {
                for other in self.world.nodes().into_iter().filter(|node| !machine.contains(node)) {
                    for (from, to) in machine.into_iter().flat_map(|node| [(node, other), (other, node)]) {
                        self.world.link(from, to).cut_until = until;
                    }
                }
            }
        }
        if self.world.dice.percent(50) {
            let elected = self.world.now + self.world.dice.up_to(STORE_ELECTION);
            self.world.machine(Node::Store).paused_until = elected;
        }
    }

    fn partition(&mut self, fault: Fault, server: usize, span: Duration) {
        let world = &mut self.world;
        let nodes = world.nodes();
        let (near, far): (Vec<_>, Vec<_>) = match fault {
            Fault::Isolate => {
                let alone = world.dice.pick(&[Node::Server(server), Node::Manager(server % MANAGERS)]);
                nodes.iter().partition(|&&node| node == alone)
            }
            Fault::Estrange => (vec![Node::Server(server)], (0..MANAGERS).map(Node::Manager).collect()),
            Fault::Sever => {
                (vec![Node::Server(server)], vec![Node::Server(world.dice.below(self.servers.len()))])
            }
            _ => nodes.iter().partition(|_| world.dice.percent(30)),
        };
        self.cut(near, far, span);
    }

    /// In one direction or in both.
    pub(super) fn cut(&mut self, near: Vec<Node>, far: Vec<Node>, span: Duration) {
        let world = &mut self.world;
        let (outward, inward) = world.dice.pick(&[(true, true), (true, true), (true, false), (false, true)]);
        let (is_held, until) = (world.dice.percent(40), world.now + span);
        world.trace(format_args!(
            "FAULT {near:?} | {far:?}, outward {outward}, inward {inward}, held {is_held}"
        ));
        world.coverage.hit(Path::Partition);
        for (&one, &other) in near.iter().flat_map(|one| far.iter().map(move |other| (one, other))) {
            for (_, from, to) in [(outward, one, other), (inward, other, one)].into_iter().filter(|way| way.0)
            {
                let link = world.link(from, to);
                *(if is_held { &mut link.held_until } else { &mut link.cut_until }) = until;
            }
        }
    }

    fn fail_drive(&mut self, server: usize, bay: usize, span: Duration) {
        let bay = &mut self.servers[server].bays[bay];
        bay.crash(&mut self.world);
        bay.has_failed = true;
        self.world.coverage.hit(Path::DriveFailed);
        self.world.schedule(span, Happening::Cure(Cure::Reboot(server)));
    }

    pub(super) fn wipe(&mut self, server: usize, bay: usize, span: Duration) {
        if self.may_destroy(&[self.servers[server].bays[bay].id()]) {
            self.crash(Node::Server(server), span);
            self.servers[server].bays[bay] = Bay::new(&mut self.world);
            self.world.coverage.hit(Path::Wipe);
        }
    }

    /// Only a copy from before the commit sequence that the manager has on record, which it must therefore
    /// recognise.
    fn restore_old_copy(&mut self, server: usize, bay: usize, span: Duration) {
        let Bay { target, backup, .. } = &mut self.servers[server].bays[bay];
        let (id, backup_sequence) =
            (target.drive.id, backup.as_ref().map_or(u64::MAX, |backup| backup.commit_sequence));
        let recorded_sequence = self.recorded_sequence(id);
        if recorded_sequence > backup_sequence && self.may_destroy(&[id]) {
            self.crash(Node::Server(server), span);
            let bay = &mut self.servers[server].bays[bay];
            let mut backup = bay.backup.take().expect("the bay has a backup");
            backup.is_full = false;
            bay.continuity_token += 1;
            bay.target.drive = backup.clone();
            bay.crash(&mut self.world);
            if bay.target.drive.commit_sequence >= recorded_sequence {
                // The jobs that were under way when it was copied have carried it up to that commit sequence.
                bay.target.drive = backup;
                bay.target.crash(|| false);
            }
            self.world.coverage.hit(Path::OldCopy);
            // An old copy is dangerous when no member is left to compare it with.
            if self.world.dice.percent(50) {
                self.lose_power();
            }
        }
    }

    /// The bay's backup, unless it holds a write that has since been dropped, as that would come back.
    pub(super) fn recent_copy(&self, server: usize, bay: usize) -> Option<Drive> {
        let Bay { target, backup, .. } = &self.servers[server].bays[bay];
        let mut copy = backup.clone()?;
        copy.crash(|| false);
        copy.is_full = false;
        let revives = copy.inventory().iter().any(|chain_inventory| {
            copy.all_staged(chain_inventory.chain).any(|(chunk, staged)| {
                let (place, version) = ((chain_inventory.chain, chunk), staged.state.version);
                !self.world.ledger.is_committed(place, version) && target.drive.find(place, version).is_none()
            })
        });
        (!revives).then_some(copy)
    }

    /// The copy returns first.
    fn restore_recent_copy(&mut self, server: usize, bay: usize) {
        let Some(copy) = self.recent_copy(server, bay) else { return };
        let target = &self.servers[server].bays[bay].target;
        let is_unrecognisable =
            (self.recorded_sequence(copy.id)..target.drive.commit_sequence).contains(&copy.commit_sequence);
        if self.world.is_stormy && is_unrecognisable && self.may_roll_back(copy.id) {
            self.lose_power();
            // Long enough for the copy to be left alone with its chains.
            let late = self.world.now + self.world.dice.pick(&[Duration::ZERO, Duration::from_secs(8)]);
            for other in (0..self.servers.len()).filter(|&other| other != server) {
                self.world.link(Node::Server(other), Node::Manager(0)).cut_until = late;
                self.world.link(Node::Server(other), Node::Manager(1)).cut_until = late;
            }
            (0..MANAGERS).for_each(|manager| self.crash(Node::Manager(manager), Duration::ZERO));
            self.servers[server].bays[bay].target.drive = copy;
            self.servers[server].bays[bay].continuity_token += 1;
            self.servers[server].start(&mut self.world);
            self.world.coverage.hit(Path::RecentCopy);
        }
    }

    fn retire(&mut self, server: usize) {
        let targets: Vec<_> = self.servers[server].bays.iter().map(Bay::id).collect();
        if self.has_spare_server && self.may_destroy(&targets) {
            self.has_spare_server = false;
            self.servers[server].is_retired = true;
            self.servers[server].crash(&mut self.world);
        }
    }

    /// Does what an operator would, once every holder that will ever return has done so. A chain whose
    /// unreconciled replica is back gets no help.
    pub(super) fn trust_last_survivors(&mut self) {
        let bays = || self.servers.iter().filter(|server| !server.is_retired).flat_map(|server| &server.bays);
        let is_back = |&replica: &TargetId| bays().any(|bay| bay.id() == replica);
        let alone =
            self.chains().filter(|chain| !chain.unreconciled.iter().any(is_back) && !self.is_lost(chain));
        let alone: Vec<_> = alone.map(|chain| chain.id).collect();
        let leader = self.managers.iter_mut().find_map(|manager| manager.leading(&self.world));
        if let Some((planner, now)) = leader.filter(|_| self.world.now > self.storm_end + OPERATOR_DELAY) {
            let unproven = planner.status(now).unproven.into_iter().map(|unproven| unproven.chain);
            planner.admin(&Admin::Trust(unproven.filter(|chain| alone.contains(chain)).collect()), now);
        }
    }

    fn drain(&mut self, server: usize) {
        let leader = self.managers.iter_mut().find_map(|manager| manager.leading(&self.world));
        if let Some((planner, now)) = leader.filter(|_| self.has_spare_server) {
            self.has_spare_server = false;
            planner.admin(&Admin::Drain(Drives { server: name_of(server), drive_number: None }), now);
        }
    }
}
