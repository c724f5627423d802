//! The faults. Most lie in ambush, and strike a process just as it sends a write, gets a reply or commits.
//!
//! Each fault says for how long it may stall calls. For a fault that comes alone, that is what docs/semantics.md promises.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use catena_os::thread::{self, sleep};
use catena_types::ChainId;

use crate::dice::{below, micros, millis, mixture, one_in, pick};
use crate::models::network::Cut;
use crate::scheduler::{self, Node, Process, Signal};
use crate::world::{scenario, world};
use crate::{hosts, metas};

pub const FAILOVER: Duration = Duration::from_secs(3);
pub const SILENT_HOST: Duration = Duration::from_secs(13);
/// By then every node knows of a chain's new version.
const TABLE_DELAY: Duration = Duration::from_millis(1500);
/// After a shorter silence, a host has lost nothing.
const HARMLESS_SILENCE: Duration = Duration::from_secs(7);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Point {
    /// A host sends a call to meta.
    Request,
    Join,
    /// Meta sends a host a reply or a notice.
    Reply,
    Read,
    Write,
    /// A program's call returns.
    Return,
    BeforeCommit,
    /// The store has a batch, and the leader does not know that yet.
    AfterCommit,
}

struct Trap {
    point: Point,
    is_for_meta: bool,
    victim: Cell<Option<usize>>,
    sprung: Signal,
}

#[derive(Default)]
pub struct Ambush {
    traps: RefCell<Vec<Rc<Trap>>>,
    /// A machine has one fault at a time.
    victims: RefCell<BTreeSet<Node>>,
    /// Every fault silences a host as it sends a write, for longer than its leases last.
    pub strands_writes: Cell<bool>,
    /// Every fault leaves chains with one copy.
    pub shortens_chains: Cell<bool>,
}

impl Ambush {
    pub fn is_laid(&self) -> bool {
        !self.traps.borrow().is_empty()
    }

    pub fn pass(&self, point: Point, process: Process) {
        let (Node::Host(number) | Node::Meta(number)) = process.node else { return };
        let is_meta = process.node == Node::Meta(number);
        for trap in
            self.traps.borrow_mut().extract_if(.., |it| (it.point, it.is_for_meta) == (point, is_meta))
        {
            trap.victim.set(Some(number));
            trap.sprung.raise();
        }
    }

    /// Returns the number of the first host or meta server that passes one of the points, if any does soon.
    fn lie_in_wait(&self, points: &[Point], is_for_meta: bool) -> Option<usize> {
        world().burst.raise();
        sleep(micros(0, pick(&[0, 3000, 50_000])));
        let (victim, sprung) = Default::default();
        let trap = Rc::new(Trap { point: pick(points), is_for_meta, victim, sprung });
        self.traps.borrow_mut().push(trap.clone());
        trap.sprung.wait(if trap.point == Point::Join { SILENT_HOST } else { millis(0, 1000) });
        trap.victim.get()
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Host(Harm),
    Meta(Harm),
    /// The serving process dies, and its successor takes over.
    Crash,
    Handover,
    /// A program is killed in the middle of a call.
    Interrupt,
    /// A few writes fail, and may land all the same.
    Indeterminate,
    ChainDown,
    /// One chain after another is down to one copy. A host may fail meanwhile.
    ShortChains,
    StoreDown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Harm {
    Freeze,
    Kill,
    Cut(Cut),
}

const FAULTS: &[Fault] = &[
    Fault::Host(Harm::Freeze),
    Fault::Host(Harm::Kill),
    Fault::Host(Harm::Cut(Cut::Everything)),
    Fault::Host(Harm::Cut(Cut::Meta)),
    Fault::Host(Harm::Cut(Cut::Replies)),
    Fault::Meta(Harm::Freeze),
    Fault::Meta(Harm::Kill),
    Fault::Meta(Harm::Cut(Cut::Everything)),
    Fault::Meta(Harm::Cut(Cut::Store)),
    Fault::Crash,
    Fault::Handover,
    Fault::Interrupt,
    Fault::Indeterminate,
    Fault::ChainDown,
    Fault::ShortChains,
    Fault::StoreDown,
];

/// Returns once every fault has been undone.
pub fn inject() {
    let stranding = [Fault::Host(Harm::Freeze), Fault::Host(Harm::Cut(Cut::Everything))];
    let choices = if world().ambush.strands_writes.get() { &stranding } else { FAULTS };
    let choices = if world().ambush.shortens_chains.get() { &[Fault::ShortChains] } else { choices };
    let (faults, injectors) = (mixture(choices), pick(&[1, 1, 2, 3]));
    let inject = || {
        for _ in 0..1 + below(4) {
            sleep(millis(0, pick(&[100, 3000])));
            Injector { is_alone: injectors == 1 }.inflict(pick(&faults));
        }
    };
    thread::scope(|scope| (0..injectors).for_each(|_| _ = scope.spawn(inject)));
    for _ in 0..3 {
        world().burst.raise();
        sleep(millis(10, 1500));
    }
}

struct Injector {
    is_alone: bool,
}

impl Injector {
    fn inflict(&self, fault: Fault) {
        let world = world();
        if one_in(3) {
            self.jam();
        }
        let (node, number) = self.choose_victim(fault);
        let needs_client = matches!(fault, Fault::Host(Harm::Kill) | Fault::Crash | Fault::Handover);
        if needs_client && hosts::with(number, |host| host.client.is_none())
            || !world.ambush.victims.borrow_mut().insert(node)
        {
            return;
        }
        trace!("FAULT {fault:?} strikes {node:?}");
        match fault {
            Fault::Host(harm) => self.silence_host(number, harm),
            Fault::Meta(harm) => {
                let span = millis(100, pick(&[1500, 5000]));
                self.excuse(None, FAILOVER, span);
                harm.inflict(node, span);
                // The next fault must find a standby.
                sleep(if self.is_alone { millis(500, 1000) } else { Duration::ZERO });
            }
            Fault::Crash => {
                let span = millis(0, 500);
                self.excuse(None, span, span);
                hosts::with(number, |host| host.is_troubled = true);
                hosts::crash(number);
                sleep(span);
                hosts::start(number);
            }
            Fault::Handover => hosts::hand_over(number),
            Fault::Interrupt => {
                // A call notices an interrupt only while it waits.
                let span = millis(60, pick(&[400, 400, 7000]));
                self.excuse(None, span + Duration::from_secs(1), span);
                world.calls.borrow().interrupt(number);
                Harm::Cut(Cut::Everything).inflict(node, span);
            }
            Fault::Indeterminate => world.chains.borrow_mut().indeterminate = 1 + below(4),
            Fault::ChainDown => {
                let (chain, span) =
                    (ChainId(below(scenario().chains) as u32), millis(100, pick(&[3000, 14_000])));
                self.excuse(None, span, span);
                world.chains.borrow_mut().down.insert(chain);
                sleep(span);
                world.chains.borrow_mut().down.remove(&chain);
            }
            Fault::ShortChains => (0..1 + below(4)).for_each(|_| self.shorten_chain()),
            Fault::StoreDown => {
                let span = millis(100, pick(&[3000, 14_000]));
                self.excuse(None, span + FAILOVER, span);
                world.store.borrow_mut().is_down = true;
                sleep(span);
                world.store.borrow_mut().is_down = false;
            }
        }
        trace!("FAULT {fault:?} has ended on {node:?}");
        world.ambush.victims.borrow_mut().remove(&node);
        world.burst.raise();
    }

    fn shorten_chain(&self) {
        let (world, any) = (world(), ChainId(below(scenario().chains) as u32));
        let chain = pick(&Vec::from_iter(world.chains.borrow().chunks.keys().map(|it| it.0).chain([any])));
        let (began, span) = (scheduler::now(), millis(5, pick(&[50, 3000, 25_000])));
        self.excuse(None, span + TABLE_DELAY, span);
        trace!("chain {chain} is down to one copy for {span:?}");
        world.manager.borrow_mut().publish(chain, |chain| chain.members.truncate(1));
        world.burst.raise();
        thread::scope(|scope| {
            if span > SILENT_HOST {
                scope.spawn(|| self.inflict(Fault::Host(pick(&[Harm::Kill, Harm::Freeze]))));
            }
            sleep((began + span).saturating_sub(scheduler::now()));
            trace!("chain {chain} has its copies again");
            self.excuse(None, TABLE_DELAY, Duration::ZERO);
            world.manager.borrow_mut().publish(chain, |_| ());
        });
    }

    /// Holds up all writes to chains for a moment, so that the fault finds much work half done.
    fn jam(&self) {
        let span = millis(100, 1500);
        self.excuse(None, span, span);
        world().chains.borrow_mut().jammed_until = scheduler::now() + span;
    }

    fn choose_victim(&self, fault: Fault) -> (Node, usize) {
        let ambush = &world().ambush;
        if !self.is_alone && one_in(8) {
            ambush.lie_in_wait(&[Point::Join], false);
        }
        if let Fault::Meta(_) = fault {
            let meta = ambush.lie_in_wait(&[Point::BeforeCommit, Point::AfterCommit, Point::Write], true);
            let meta = meta.unwrap_or_else(|| below(metas::COUNT));
            return (Node::Meta(meta), meta);
        }
        let points = [Point::Request, Point::Reply, Point::Read, Point::Write, Point::Return];
        let host =
            ambush.lie_in_wait(if ambush.strands_writes.get() { &[Point::Write] } else { &points }, false);
        let host = host.filter(|_| !one_in(4)).unwrap_or_else(|| below(scenario().hosts));
        let is_shared = matches!(fault, Fault::ChainDown | Fault::ShortChains | Fault::StoreDown);
        (if is_shared { Node::Simulator } else { Node::Host(host) }, host)
    }

    fn silence_host(&self, host: usize, harm: Harm) {
        let spans = [millis(100, 5000), millis(9000, 11_500), millis(11_000, 16_000), millis(16_000, 20_000)];
        let span = pick(if world().ambush.strands_writes.get() { &spans[2..] } else { &spans });
        self.excuse(None, SILENT_HOST, span);
        self.excuse(Some(host), span + FAILOVER, span);
        // Silences that follow each other add up.
        let is_harmless = self.is_alone && harm != Harm::Kill && span < HARMLESS_SILENCE;
        hosts::with(host, |host| host.is_troubled |= !is_harmless);
        harm.inflict(Node::Host(host), span);
        if self.is_alone {
            world().burst.raise();
            sleep(millis(2000, 3000));
        }
    }

    /// Lets calls stall from now on, for a fault that lasts for `span`.
    fn excuse(&self, host: Option<usize>, promised: Duration, span: Duration) {
        let stall = if self.is_alone { promised } else { span + SILENT_HOST + FAILOVER };
        world().calls.borrow_mut().excuse(host, scheduler::now()..scheduler::now() + stall);
    }
}

impl Harm {
    fn inflict(self, node: Node, span: Duration) {
        self.set(node, true);
        sleep(span);
        self.set(node, false);
    }

    fn set(self, node: Node, is_on: bool) {
        match (self, node) {
            (Self::Freeze, _) => {
                if let Node::Host(host) = node {
                    hosts::with(host, |host| host.pages.drop_all());
                }
                node.set_frozen(is_on);
            }
            (Self::Cut(cut), _) if is_on => _ = world().network.borrow_mut().insert(node, cut),
            (Self::Cut(_), _) => _ = world().network.borrow_mut().remove(&node),
            (Self::Kill, Node::Host(host)) if is_on => hosts::kill(host),
            (Self::Kill, Node::Host(host)) => hosts::start(host),
            (Self::Kill, Node::Meta(meta)) if is_on => metas::kill(meta),
            (Self::Kill, Node::Meta(meta)) => metas::start(meta),
            (Self::Kill, Node::Simulator) => unreachable!("no fault chooses it"),
        }
    }
}
