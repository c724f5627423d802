//! The faults besides delays. Each kind has a thread of its own, so they overlap.

use std::ops::Range;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use catena_lab::{Goal, Kind, Lab, Node};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::Random;
use crate::host::Host;
use crate::relay::Relay;

const RECOVERY: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// Connections break, and what was on its way arrives late
    Reset,
    /// The meta leader is killed, or frozen until another has taken over
    Meta,
    /// The same for the manager
    Manager,
    /// A storage server is killed, frozen, or cut off from all but its clients
    Storage,
    /// One more host takes part, and is cut off until its lease has run out
    Expiry,
    /// The last mount takes the place of that host, and is frozen until its lease has run out
    Pause,
    /// The last mount takes the place of that host, and its serving process is killed
    Crash,
    /// A mount's serving process is replaced as for an upgrade, which no call may notice
    Upgrade,
    /// One more host takes part, or that of `expiry`. It is cut off for a moment, and the callers of its changes are killed
    Kill,
}

/// Injects faults into a lab while rounds run.
pub struct Injector<'a> {
    pub lab: &'a Lab,
    pub relay: &'a Relay,
    pub frail: Node,
    pub frail_host: Option<&'a Host>,
    /// The `catena` under test.
    pub binary: &'a Path,
    pub random: Random,
}

impl Injector<'_> {
    /// Lets the cluster run for a while, has the fault happen once, and ends it.
    pub fn inject(&mut self, fault: Fault) -> Result<()> {
        let plan = self.lab.plan();
        let is_brief = matches!(fault, Fault::Crash | Fault::Upgrade | Fault::Kill);
        sleep(self.milliseconds(if is_brief { 50..1000 } else { 1000..4000 }));
        match fault {
            Fault::Reset => Ok(()),
            Fault::Meta => {
                // A new leader gives every session a whole lease, so it must sometimes live to see one end.
                if self.random.random_bool(0.2) {
                    sleep(Duration::from_secs(15));
                }
                self.fail(self.lab.leader(Kind::Meta)?)
            }
            Fault::Manager => self.fail(self.lab.leader(Kind::Manager)?),
            Fault::Storage => {
                let server = *plan.nodes(Kind::Storage).choose(&mut self.random).expect("a lab has servers");
                match self.random.random_range(0..3) {
                    0 => self.silence(server, &[Kind::Manager, Kind::Storage], 1500..5000),
                    _ => self.fail(server)?,
                }
                self.lab.wait(Goal::FullyReplicated, RECOVERY)
            }
            Fault::Expiry => {
                let kinds = if self.random.random() { &[Kind::Meta][..] } else { &Kind::ALL };
                self.silence(self.frail, kinds, 10_500..14_000);
                Ok(())
            }
            Fault::Pause => {
                self.lab.pause(self.frail)?;
                sleep(self.milliseconds(10_500..14_000));
                self.lab.resume(self.frail)
            }
            Fault::Kill => {
                let (towards, delay) = (
                    if self.random.random() { Kind::Meta } else { Kind::Storage },
                    self.milliseconds(0..150),
                );
                let killer = &self.frail_host.expect("this fault adds a host").killer;
                std::thread::scope(|scope| {
                    scope.spawn(|| {
                        sleep(delay);
                        std::mem::take(&mut *killer.lock()).raise();
                    });
                    self.silence(self.frail, &[towards], 200..500);
                });
                Ok(())
            }
            Fault::Crash => self.lab.crash(self.frail),
            Fault::Upgrade => {
                let mut mounts = plan.nodes(Kind::Mount);
                mounts.retain(|&mount| mount != self.frail);
                self.lab.upgrade(*mounts.choose(&mut self.random).expect("checked at the start"), self.binary)
            }
        }
    }

    fn fail(&mut self, node: Node) -> Result<()> {
        if self.random.random() {
            self.lab.kill(node)?;
            return self.lab.start(node);
        }
        self.lab.pause(node)?;
        sleep(self.milliseconds(500..3000));
        self.lab.resume(node)
    }

    fn silence(&mut self, node: Node, towards: &[Kind], length_ms: Range<u64>) {
        let plan = self.lab.plan();
        let others = towards.iter().flat_map(|&kind| plan.nodes(kind)).filter(|&other| other != node);
        let others = Vec::from_iter(others.map(|other| plan.address(other).ip()));
        self.relay.silence(plan.address(node).ip(), &others, self.milliseconds(length_ms));
    }

    fn milliseconds(&mut self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.random.random_range(range))
    }
}
