//! The seeds from [`FIRST_PROMISE_SEED`] on: the ordinary faults, at the format level at which members give each other
//! promises, and two more, in which several servers or all of them lose the managers.
//!
//! An evicted member may then still serve, but only for as long as it has every committed write. If the managers' outage is
//! the only fault, no replica may refuse a request as unavailable.

use std::time::Duration;

use catena_types::lease_times::MAX_OUTAGE;
use catena_types::{ChainId, FormatLevel};

use super::Cluster;
use super::dice::Dice;
use super::faults::Fault;
use super::scenario::Scenario;
use super::world::{MANAGERS, Node};

pub const FIRST_PROMISE_SEED: u64 = 9_000_000_000;

impl Scenario {
    pub fn draw_with_promises(dice: &mut Dice) -> Self {
        let mut scenario = Self { format_level: FormatLevel::NEWEST, ..Self::draw(dice) };
        if !scenario.has_one_fault {
            scenario.faults.extend([Fault::NoManagers, Fault::Island, Fault::Island]);
        } else if scenario.lasting.is_none() && dice.percent(25) {
            scenario.faults = vec![Fault::Estrange];
        } else if scenario.lasting.is_none() && dice.percent(30) {
            scenario.faults = vec![Fault::NoManagers];
            // A reorder holds writes back until a manager ends it, and a move that follows the outage waits for the promises.
            scenario.settings.reorder_after = MAX_OUTAGE;
            (scenario.has_latecomer, scenario.settings.expect_servers) = (false, Some(scenario.servers));
        }
        scenario
    }
}

impl Cluster {
    pub(super) fn lose_managers(&mut self, span: Duration) {
        self.world.forbids_refusals = self.world.scenario.has_one_fault;
        if self.world.dice.percent(50) {
            self.world.machine(Node::Store).paused_until = self.world.now + span;
        } else {
            (0..MANAGERS).for_each(|manager| self.crash(Node::Manager(manager), span));
        }
    }

    /// Each returns in its own time.
    pub(super) fn cut_servers_from_managers(&mut self, span: Duration) {
        for server in 0..self.servers.len() {
            if self.world.dice.percent(85) {
                let span = span + self.world.dice.up_to(Duration::from_secs(8));
                self.cut(vec![Node::Server(server)], (0..MANAGERS).map(Node::Manager).collect(), span);
            }
        }
    }

    pub(super) fn check_evicted_members(&self, id: ChainId) -> Result<(), String> {
        let Some(chain) = self.chain(id) else { return Ok(()) };
        for server in &self.servers {
            for bay in server.bays.iter().filter(|bay| !chain.has_member(bay.id())) {
                if bay.serves(id, self.world.clock(server.node())) {
                    self.world.ledger.check_holder(id, &bay.target.drive)?;
                }
            }
        }
        Ok(())
    }
}
