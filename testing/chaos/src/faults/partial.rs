//! Partial failures: a leader, a link or a drive that still half works, alone or beside a dead storage
//! server.
//!
//! The cluster has to cope with these by itself. So a partial failure is not ended on a timer alone: it lasts
//! until the status has named the faulty part and every chain has all its copies again.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use catena_lab::{Cut, DriveFault, Drops, Kind, Lab, Node, poll};
use catena_wire::manager::{Status, TargetState, TargetStatus};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::{Action, Fault, Injector, PARTIAL_FAILOVER};
use crate::Random;
use crate::history::now;

/// How long the cluster gets to name the fault and to rebuild around it.
const COPING: Duration = Duration::from_secs(60);
const STATUS_INTERVAL: Duration = Duration::from_millis(200);
const LOSS_PERCENT: u8 = 30;
const SLOW_LINK_MBIT: u32 = 10;
const SLOW_DRIVE_MIBPS: u32 = 1;
/// How long a replacement drive may take to start copying before it is hung anyway.
const JOINING: Duration = Duration::from_secs(5);

/// One partial failure, with the details that its seed decides.
struct Partial<'a> {
    lab: &'a Lab,
    fault: &'a Fault,
    drive: u16,
    /// Empty for a drive's faults.
    cuts: Vec<Cut>,
}

impl Injector<'_> {
    /// Plays `fault`, and `kill` beside it. Returns once both have been ended.
    pub(super) fn partial_episode(&mut self, fault: &Fault, kill: Option<&Fault>) -> Result<()> {
        let partial = Partial::new(self.lab, fault);
        let kind = fault.kind() + if kill.is_some() { " + kill" } else { "" };
        self.timeline.begin(kind, 1 + usize::from(kill.is_some()), Some(PARTIAL_FAILOVER));
        if let Some(kill) = kill.filter(|kill| kill.seed % 2 == 0) {
            self.inflict(kill)?;
            sleep(kill.delay);
        }
        self.note(partial.describe());
        let left_over = partial.mentions(&self.lab.status().unwrap_or_default());
        partial.inflict()?;
        let endured = self.endure(&partial, kill, left_over);
        self.note(format!("end of {} {}", fault.action.name(), fault.node));
        partial.relieve()?;
        kill.map_or(Ok(()), |kill| self.relieve(kill)).and(endured)
    }

    /// What is `left_over` in the status from earlier faults does not count as naming this one.
    fn endure(
        &mut self,
        partial: &Partial,
        kill: Option<&Fault>,
        mut left_over: BTreeSet<String>,
    ) -> Result<()> {
        let (began, began_at) = (Instant::now(), now());
        let unaffected = self.lab.plan().servers - 1 - u16::from(kill.is_some());
        let mut kill = kill.filter(|kill| self.lab.process_id(kill.node).is_some());
        let (mut named_after, mut is_rebuilt) = (None, false);
        while began.elapsed() < partial.fault.length
            || began.elapsed() < COPING && !(named_after.is_some() && is_rebuilt)
        {
            if let Some(kill) = kill.take_if(|kill| began.elapsed() >= kill.delay) {
                self.inflict(kill)?;
            }
            if let Ok(status) = self.lab.status() {
                let mentions = partial.mentions(&status);
                left_over.retain(|mention| mentions.contains(mention));
                named_after = named_after.or_else(|| (mentions != left_over).then(|| now() - began_at));
                is_rebuilt = unaffected < status.copies.into() || partial.is_rebuilt(&status);
            }
            sleep(STATUS_INTERVAL);
        }
        self.timeline.episodes.last_mut().context("an episode has begun")?.named_after = named_after;
        let misses = [(named_after.is_none(), "the status did not name"), (!is_rebuilt, "nothing replaced")];
        for (_, miss) in misses.into_iter().filter(|&(is_missed, _)| is_missed) {
            self.timeline.mishaps.push(format!("within {COPING:?}, {miss}: {}", partial.describe()));
        }
        Ok(())
    }
}

impl<'a> Partial<'a> {
    fn new(lab: &'a Lab, fault: &'a Fault) -> Self {
        let mut random = Random::seed_from_u64(fault.seed);
        let link = |drops| vec![Cut { drops, ..Cut::off(fault.node) }];
        let cuts = match (fault.action, fault.neighbour) {
            (Action::Strand, Some(user)) => strand(fault.node, &lab.plan().nodes(user.kind), &mut random),
            (Action::Sever, Some(neighbour)) => vec![Cut::between(fault.node, neighbour)],
            (Action::LossyLink, _) => link(Drops::Percent(LOSS_PERCENT)),
            (Action::SlowLink, _) => link(Drops::OverMbit(SLOW_LINK_MBIT)),
            _ => Vec::new(),
        };
        Self { lab, fault, drive: random.random_range(0..lab.plan().drives), cuts }
    }

    fn describe(&self) -> String {
        let Fault { action, node, .. } = *self.fault;
        let link =
            |cut: &Cut| Some(format!(" {}{}{}", cut.node, if cut.one_way { ">" } else { "<>" }, cut.from?));
        let details = match self.cuts.is_empty() {
            true => format!(" drive {}", self.drive),
            false => self.cuts.iter().filter_map(link).collect(),
        };
        format!("{} {node}{details}", action.name())
    }

    fn inflict(&self) -> Result<()> {
        let Self { lab, drive, fault: &Fault { action, node, .. }, .. } = *self;
        match action {
            Action::HungDrive => lab.slow(node, drive, Some(0)),
            Action::SlowDrive => lab.slow(node, drive, Some(SLOW_DRIVE_MIBPS)),
            Action::HungReplacement => {
                lab.wipe(node)?;
                lab.slow(node, drive, Some(SLOW_DRIVE_MIBPS))?;
                lab.start(node)?;
                let is_joining = |status| self.drives(&status).any(|target| target.joining > 0);
                poll(JOINING, || Ok(lab.status().is_ok_and(is_joining)))?;
                lab.slow(node, drive, Some(0))
            }
            Action::MediaErrors => lab.drive_fault(node, drive, Some(&DriveFault::unreadable_data())),
            Action::FullDrive => lab.drive_fault(node, drive, Some(&DriveFault::Full)),
            Action::DeadAtBoot => {
                lab.kill(node)?;
                lab.drive_fault(node, drive, Some(&DriveFault::Dead))?;
                lab.start(node)
            }
            _ => lab.cut_all(&self.cuts),
        }
    }

    fn relieve(&self) -> Result<()> {
        let node = self.fault.node;
        if self.cuts.is_empty() {
            self.lab.slow(node, self.drive, None)?;
            self.lab.drive_fault(node, self.drive, None)
        } else {
            self.lab.heal(node, None)
        }
    }

    /// The faulty drive, or all the drives of a server whose link is at fault.
    fn drives<'s>(&self, status: &'s Status) -> impl Iterator<Item = &'s TargetStatus> {
        let (fault, plan) = (self.fault, self.lab.plan());
        let ends: Vec<_> =
            [fault.node].into_iter().chain(fault.neighbour).map(|node| plan.address(node)).collect();
        let drive_number = self.cuts.is_empty().then_some(self.drive);
        let servers = status.servers.iter().filter(move |server| ends.contains(&server.address));
        servers
            .flat_map(|server| &server.targets)
            .filter(move |target| drive_number.is_none_or(|drive_number| drive_number == target.drive_number))
    }

    /// All that the status says against the faulty part.
    fn mentions(&self, status: &Status) -> BTreeSet<String> {
        let Fault { action, node, .. } = *self.fault;
        let part = match action {
            Action::Strand => self.lab.plan().address(node).to_string(),
            _ if self.cuts.is_empty() => format!("drive {} of {node}", self.drive),
            _ => node.to_string(),
        };
        // These leave the drive up, with a remark.
        let is_mild = matches!(action, Action::MediaErrors | Action::FullDrive);
        let troubled = self.drives(status).filter(|target| match target.state {
            _ if action == Action::Strand => false,
            TargetState::Up => is_mild && target.reason.is_some(),
            _ => true,
        });
        let warnings = status.warnings.iter().filter(|warning| warning.contains(&part)).cloned();
        warnings
            .chain(troubled.map(|target| format!("{} {} {:?}", target.id, target.state, target.reason)))
            .collect()
    }

    /// A drive that completes no I/O must not count as a copy.
    fn is_rebuilt(&self, status: &Status) -> bool {
        let is_useless =
            matches!(self.fault.action, Action::HungDrive | Action::HungReplacement | Action::DeadAtBoot);
        status.is_fully_replicated() && (!is_useless || self.drives(status).all(|target| target.chains == 0))
    }
}

/// Cuts `leader` from all of `users` or from some, in one direction or in both.
fn strand(leader: Node, users: &[Node], random: &mut Random) -> Vec<Cut> {
    // Of several managers, only the one that leads matters to a meta server.
    let takes_all = users[0].kind == Kind::Manager || random.random();
    let count = if takes_all { users.len() } else { random.random_range(1..=users.len()) };
    let (one_way, is_inward): (bool, bool) = random.random();
    let cut = |&user: &Node| {
        let (node, from) = if is_inward { (user, leader) } else { (leader, user) };
        Cut { one_way, ..Cut::between(node, from) }
    };
    users.sample(random, count).map(cut).collect()
}
