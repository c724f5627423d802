//! Runs a simulation's threads one at a time, as coroutines, on a virtual clock.
//!
//! The seed chooses who runs next at each wait, and sometimes at a lock. When every thread waits, the clock jumps to the
//! next timer. Nothing here depends on an address or on the order in which threads were woken, so a seed has one run.

use std::any::Any;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Mutex;
use std::time::Duration;

use catena_os::simulation::{Key, Scheduler, set_scheduler};
use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, Yielder};

const STACK_BYTES: usize = 1 << 20;
/// What a switch between threads costs, so that time passes in a loop that never waits.
const SWITCH_NS: u64 = 500;
const MAX_LOCKS_IN_A_TURN: u32 = 1000;
/// About a hundred times what a run needs.
const MAX_SWITCHES: u64 = 5_000_000;
const BILLION: u128 = 1_000_000_000;
/// No object has this address.
const NO_KEY: Key = 0;

static FREE_STACKS: Mutex<Vec<DefaultStack>> = Mutex::new(Vec::new());

/// A machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    /// Runs the models and the faults. Its clock is the true time.
    #[default]
    Simulator,
    Host(usize),
    Meta(usize),
}

/// One life of a machine's process. The threads of a dead one run on until they end, but reach nobody.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Process {
    pub node: Node,
    life: u32,
}

impl Process {
    pub fn is_dead(self) -> bool {
        self != self.node.process()
    }
}

#[derive(Default)]
struct Machine {
    life: u32,
    /// In billionths.
    drift: i64,
    booted_ago: Duration,
    is_frozen: bool,
    /// The threads that would run if it were not frozen.
    held: Vec<usize>,
}

impl Machine {
    fn rate(&self) -> u128 {
        BILLION.saturating_add_signed(self.drift.into())
    }
}

impl Node {
    pub fn process(self) -> Process {
        with(|state| Process { node: self, life: state.machine(self).life })
    }

    pub fn end_process(self) {
        with(|state| state.machine(self).life += 1);
    }

    /// Call it before the machine runs anything.
    pub fn set_clock(self, booted_ago: Duration, drift: f64) {
        with(|state| {
            let machine = state.machine(self);
            (machine.booted_ago, machine.drift) = (booted_ago, (drift * BILLION as f64) as i64);
        });
    }

    pub fn is_frozen(self) -> bool {
        with(|state| state.machine(self).is_frozen)
    }

    /// A frozen machine's clock keeps running.
    pub fn set_frozen(self, is_frozen: bool) {
        with(|state| {
            state.machine(self).is_frozen = is_frozen;
            std::mem::take(&mut state.machine(self).held).into_iter().for_each(|id| state.make_ready(id));
        });
    }
}

/// How threads lose the processor at a lock: once in so many times.
#[derive(Clone, Copy, Debug, Default)]
pub struct Preemption {
    /// To the other threads that are ready.
    pub yields: u64,
    /// For up to 20 ms, so that messages overtake the thread.
    pub stalls: u64,
}

#[derive(Default)]
struct Thread {
    name: String,
    number: u64,
    process: Process,
    scope: Option<Key>,
    /// Absent while it runs, and once it has ended.
    coroutine: Option<Coroutine<(), (), ()>>,
    yielder: Option<*const Yielder<(), ()>>,
    awaits: Key,
    timer_ns: Option<u64>,
    was_woken: bool,
    locals: Vec<(Key, Rc<dyn Any>)>,
}

#[derive(Default)]
struct State {
    now_ns: u64,
    random: u64,
    preemption: Preemption,
    machines: BTreeMap<Node, Machine>,
    threads: Vec<Thread>,
    free_ids: Vec<usize>,
    spawned: u64,
    running: usize,
    locks_in_turn: u32,
    /// Sorted.
    ready: Vec<usize>,
    waiting: BTreeSet<(Key, usize)>,
    timers: BTreeSet<(u64, usize)>,
    totals: Totals,
    violation: Option<String>,
}

/// What a run has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub simulated: Duration,
    pub switches: u64,
    /// A hash of which thread ran when.
    pub fingerprint: u64,
}

thread_local!(static STATE: RefCell<State> = RefCell::default());

fn with<T>(access: impl FnOnce(&mut State) -> T) -> T {
    STATE.with_borrow_mut(access)
}

/// The output function of SplitMix64.
fn mix(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

impl State {
    fn machine(&mut self, node: Node) -> &mut Machine {
        self.machines.entry(node).or_default()
    }

    fn own_machine(&mut self) -> &mut Machine {
        self.machine(self.threads[self.running].process.node)
    }

    fn random(&mut self) -> u64 {
        self.random = self.random.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.random)
    }

    fn make_ready(&mut self, id: usize) {
        self.ready.insert(self.ready.partition_point(|&other| other < id), id);
    }

    fn end_wait(&mut self, id: usize, was_woken: bool) {
        let thread = &mut self.threads[id];
        thread.was_woken = was_woken;
        self.waiting.remove(&(thread.awaits, id));
        thread.timer_ns.take().map(|at| self.timers.remove(&(at, id)));
        self.make_ready(id);
    }

    /// `None` if no thread will ever run again.
    fn choose(&mut self) -> Option<usize> {
        self.now_ns += SWITCH_NS;
        loop {
            if self.ready.is_empty() {
                self.now_ns = self.now_ns.max(self.timers.first()?.0);
            }
            while let Some(&(_, id)) = self.timers.first().filter(|(at, _)| *at <= self.now_ns) {
                self.end_wait(id, false);
            }
            let position = self.random() as usize % self.ready.len();
            self.running = self.ready.remove(position);
            let id = self.running;
            if !self.own_machine().is_frozen {
                self.totals.switches += 1;
                self.totals.fingerprint = mix(self.totals.fingerprint ^ self.now_ns) ^ id as u64;
                self.locks_in_turn = 0;
                return Some(id);
            }
            self.own_machine().held.push(id);
        }
    }
}

fn suspend() {
    let yielder = with(|state| state.threads[state.running].yielder).expect("the thread has started");
    // SAFETY: the yielder lives on the stack of the running coroutine, which is the caller.
    unsafe { &*yielder }.suspend(());
}

struct Seeded;

impl Scheduler for Seeded {
    fn now(&self) -> Duration {
        with(|state| {
            let (now_ns, machine) = (u128::from(state.now_ns), state.own_machine());
            machine.booted_ago + Duration::from_nanos((now_ns * machine.rate() / BILLION) as u64)
        })
    }

    /// The machines' times of day differ as much as their times since boot.
    fn wall_time(&self) -> Duration {
        Duration::from_secs(1_800_000_000) + self.now()
    }

    fn random(&self) -> u64 {
        with(State::random)
    }

    fn preempt(&self) {
        let (draw, Preemption { yields, stalls }, locks) = with(|state| {
            state.locks_in_turn += 1;
            (state.random(), state.preemption, state.locks_in_turn)
        });
        if std::thread::panicking() {
        } else if draw.is_multiple_of(stalls) {
            self.wait(NO_KEY, Some(Duration::from_millis(20) / (1 << (self.random() % 10))));
        } else if draw.is_multiple_of(yields) || locks > MAX_LOCKS_IN_A_TURN {
            with(|state| state.make_ready(state.running));
            suspend();
        }
    }

    fn wait(&self, key: Key, timeout: Option<Duration>) -> bool {
        with(|state| {
            let (id, now_ns, rate) = (state.running, state.now_ns, state.own_machine().rate());
            let span_ns =
                timeout.and_then(|span| u64::try_from((span.as_nanos() * BILLION).div_ceil(rate)).ok());
            let timer_ns = span_ns.and_then(|span_ns| now_ns.checked_add(span_ns));
            (state.threads[id].awaits, state.threads[id].timer_ns) = (key, timer_ns);
            state.waiting.insert((key, id));
            state.timers.extend(timer_ns.map(|at| (at, id)));
        });
        suspend();
        with(|state| state.threads[state.running].was_woken)
    }

    fn wake(&self, key: Key, most: usize) -> usize {
        with(|state| {
            let waiting = state.waiting.range((key, 0)..).take_while(|(awaited, _)| *awaited == key);
            let mut ids = Vec::from_iter(waiting.map(|&(_, id)| id));
            while ids.len() > most {
                ids.swap_remove(state.random() as usize % ids.len());
            }
            ids.iter().for_each(|&id| state.end_wait(id, true));
            ids.len()
        })
    }

    fn spawn(&self, name: String, scope: Option<Key>, work: Box<dyn FnOnce()>) {
        start(name, process(), scope, work);
    }

    fn join(&self, scope: Key) {
        while with(|state| state.threads.iter().any(|thread| thread.scope == Some(scope))) {
            self.wait(scope, None);
        }
    }

    fn thread_id(&self) -> u64 {
        with(|state| state.threads[state.running].number)
    }

    fn local(&self, key: Key, initial: fn() -> Rc<dyn Any>) -> Rc<dyn Any> {
        with(|state| {
            let locals = &mut state.threads[state.running].locals;
            let position = locals.iter().position(|(other, _)| *other == key).unwrap_or_else(|| {
                locals.push((key, initial()));
                locals.len() - 1
            });
            locals[position].1.clone()
        })
    }

    fn models(&self) -> &[&dyn Any] {
        crate::models::ALL
    }
}

fn start(name: String, process: Process, scope: Option<Key>, work: Box<dyn FnOnce()>) {
    let stack = FREE_STACKS.lock().unwrap().pop();
    let stack = stack.unwrap_or_else(|| DefaultStack::new(STACK_BYTES).expect("there is room for a stack"));
    let coroutine = Some(Coroutine::with_stack(stack, |yielder: &Yielder<(), ()>, ()| {
        with(|state| state.threads[state.running].yielder = Some(yielder));
        if let Err(panic) = catch_unwind(AssertUnwindSafe(work)) {
            let text = panic.downcast_ref::<String>().map(|text| &**text).or(panic.downcast_ref().copied());
            with(|state| _ = state.violation.get_or_insert(format!("panic: {}", text.unwrap_or_default())));
        }
    }));
    with(|state| {
        let id = state.free_ids.pop().unwrap_or(state.threads.len());
        state.threads.resize_with(state.threads.len().max(id + 1), Thread::default);
        state.spawned += 1;
        state.threads[id] =
            Thread { name, number: state.spawned, process, scope, coroutine, ..Thread::default() };
        state.make_ready(id);
    });
}

/// Runs `main` and all that it starts. A thread of the operating system can do so once.
pub fn simulate(seed: u64, main: impl FnOnce() + 'static) -> Result<Totals, String> {
    with(|state| state.random = mix(seed));
    start("main".into(), Process::default(), None, Box::new(main));
    // SAFETY: `join` returns only once the scope's threads have ended, and no waiting thread is ever unwound.
    unsafe { set_scheduler(Some(&Seeded)) };
    let is_over = |state: &State| state.violation.is_some() || state.totals.switches > MAX_SWITCHES;
    while let Some(id) = with(|state| if is_over(state) { None } else { state.choose() }) {
        resume(id);
    }
    // SAFETY: no simulated thread runs again.
    unsafe { set_scheduler(None) };
    let State { threads, now_ns, totals, violation, .. } = STATE.take();
    let mut left = Vec::new();
    for Thread { name, process, coroutine, .. } in threads {
        let Some(mut coroutine) = coroutine else { continue };
        // SAFETY: whatever borrows from this stack belongs to threads that are abandoned too. Their memory leaks.
        unsafe { coroutine.force_reset() };
        FREE_STACKS.lock().unwrap().push(coroutine.into_stack());
        left.push((process.node, name));
    }
    let simulated = Duration::from_nanos(now_ns);
    match violation {
        Some(violation) => Err(format!("at {simulated:.6?}: {violation}")),
        None if left.is_empty() => Ok(Totals { simulated, ..totals }),
        None => Err(format!("at {simulated:.6?}: these threads never end: {left:?}")),
    }
}

fn resume(id: usize) {
    let mut coroutine =
        with(|state| state.threads[id].coroutine.take()).expect("a ready thread has not ended");
    coroutine.resume(());
    if !coroutine.done() {
        return with(|state| state.threads[id].coroutine = Some(coroutine));
    }
    FREE_STACKS.lock().unwrap().push(coroutine.into_stack());
    let ended = with(|state| {
        state.free_ids.push(id);
        std::mem::take(&mut state.threads[id])
    });
    ended.scope.into_iter().for_each(|scope| _ = Seeded.wake(scope, usize::MAX));
}

/// Ends the run, because a promise has been broken.
pub fn fail(violation: String) -> ! {
    with(|state| _ = state.violation.get_or_insert(violation));
    suspend();
    unreachable!("nothing runs after a violation")
}

/// The true time. No two readings are equal.
pub fn now() -> Duration {
    with(|state| {
        state.now_ns += 1;
        Duration::from_nanos(state.now_ns)
    })
}

/// As [`now`], but it leaves the run as it is.
pub fn peek_at_time() -> Duration {
    with(|state| Duration::from_nanos(state.now_ns))
}

pub fn set_preemption(preemption: Preemption) {
    with(|state| state.preemption = preemption);
}

/// The calling thread's process.
pub fn process() -> Process {
    with(|state| state.threads[state.running].process)
}

/// Moves the calling thread to another process.
pub fn enter(process: Process) {
    with(|state| state.threads[state.running].process = process);
}

pub fn spawn(process: Process, name: &str, work: impl FnOnce() + 'static) {
    start(name.into(), process, None, Box::new(work));
}

/// A condition variable for the simulator's own state, which needs no lock. The byte gives it an address.
#[derive(Default)]
pub struct Signal(u8);

impl Signal {
    /// Returns false if it timed out.
    pub fn wait(&self, timeout: Duration) -> bool {
        Seeded.wait((&raw const self.0).addr(), Some(timeout))
    }

    pub fn raise(&self) {
        Seeded.wake((&raw const self.0).addr(), usize::MAX);
    }
}
