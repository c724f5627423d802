//! The state of one run, and its course: start a cluster, run workloads under faults, check their histories, and stop.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::LazyLock;

use catena_os::thread::sleep;
use catena_types::FormatLevel;
use catena_wire::Credentials;

use crate::dice::{below, millis, one_in, pick};
use crate::models::{chains, manager, network, store};
use crate::scheduler::{self, Node, Preemption, Signal};
use crate::{audit, calls, doubts, durable, faults, hosts, metas, ordered, workloads};

/// The admin's, the servers' and the clients'.
pub static CREDENTIALS: LazyLock<[Credentials; 3]> = LazyLock::new(Credentials::ephemeral);

/// What the seed has chosen for the whole run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scenario {
    pub hosts: usize,
    pub chains: usize,
    pub format_level: FormatLevel,
    /// The most that a message, a write to a chain and a commit usually take.
    pub message_us: usize,
    pub write_us: usize,
    pub commit_us: usize,
    /// One message in so many is lost, and one transfer in so many is slow. Zero means none.
    pub loss: usize,
    pub slowness: usize,
    pub preemption: Preemption,
    /// The calls that a program makes in a burst, on average.
    pub burst_calls: usize,
    pub has_rollbacks: bool,
}

impl Scenario {
    fn draw() -> Self {
        Self {
            hosts: 2 + below(3),
            chains: pick(&[1, 3, 5]),
            format_level: FormatLevel(FormatLevel::NEWEST.0 - u16::from(one_in(8))),
            message_us: pick(&[100, 500, 3000]),
            write_us: pick(&[200, 2000, 20_000]),
            commit_us: pick(&[200, 2000, 20_000]),
            loss: pick(&[0, 0, 200, 30]),
            slowness: pick(&[0, 200, 30]),
            preemption: Preemption { yields: pick(&[3, 30, 300]), stalls: pick(&[0, 101, 1009]) },
            burst_calls: pick(&[2, 4, 12]),
            has_rollbacks: one_in(3),
        }
    }
}

/// No borrow of a part may last across a wait or a lock.
#[derive(Default)]
pub struct World {
    pub scenario: Cell<Scenario>,
    pub is_traced: Cell<bool>,
    pub reports_known_issues: Cell<bool>,
    /// Whether faults are still being injected, and programs still make new calls.
    pub is_stormy: Cell<bool>,
    /// Programs work in bursts, so that few calls make many races.
    pub burst: Signal,
    pub network: RefCell<network::Links>,
    pub chains: RefCell<chains::Chains>,
    pub store: RefCell<store::Store>,
    pub manager: RefCell<manager::Manager>,
    pub metas: RefCell<metas::Metas>,
    pub hosts: RefCell<Vec<hosts::Host>>,
    pub calls: RefCell<calls::Calls>,
    pub ordered: RefCell<ordered::Records>,
    pub ambush: faults::Ambush,
}

thread_local!(static WORLD: Rc<World> = Rc::default());

pub fn world() -> Rc<World> {
    WORLD.with(Rc::clone)
}

pub fn scenario() -> Scenario {
    world().scenario.get()
}

/// True once in so many times, until the faults end.
pub fn mishap(times: usize) -> bool {
    world().is_stormy.get() && one_in(times)
}

pub fn run(workload: Option<&str>) {
    let (world, scenario) = (world(), Scenario::draw());
    trace!("{scenario:?}");
    world.scenario.set(scenario);
    // Any two clocks differ by less than the 5% that leases allow for.
    for node in (0..=scenario.hosts).map(Node::Host).chain((0..metas::COUNT).map(Node::Meta)) {
        node.set_clock(millis(100_000, 10_000_000), pick(&[-0.024, 0.0, 0.024]));
    }
    (0..metas::COUNT).for_each(metas::start);
    (0..scenario.hosts).for_each(hosts::add);
    let checks = workloads::start(workload);
    scheduler::set_preemption(scenario.preemption);
    scheduler::spawn(Node::Simulator.process(), "bursts", raise_bursts);
    audit::start();
    if scenario.has_rollbacks {
        scheduler::spawn(Node::Simulator.process(), "doubts", doubts::run);
    }
    faults::inject();
    world.is_stormy.set(false);
    world.burst.raise();
    calls::await_programs();

    hosts::add(scenario.hosts);
    calls::start_program(scenario.hosts, |inspector| checks.into_iter().for_each(|check| check(inspector)));
    calls::await_programs();
    audit::check_log();
    durable::check_leader();
    if one_in(8) {
        audit::check_that_all_is_collected(one_in(2));
    }
    (0..=scenario.hosts).for_each(hosts::kill);
    (0..metas::COUNT).for_each(metas::kill);
}

fn raise_bursts() {
    while world().is_stormy.get() {
        sleep(millis(10, pick(&[300, 3000, 6000])));
        world().burst.raise();
    }
}
