//! Seeded programs that take locks on one file, on the rig's clock.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::volume::lock_turns::MAX_PAUSE;

const SEEDS: u64 = 20;
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum Step {
    /// By this owner, whose number also chooses its host.
    Lock(u64, LockKind),
    Sleep(Duration),
}

struct Program {
    steps: Vec<Step>,
    repeats: bool,
    /// How many steps it has finished.
    done: usize,
    call: Option<Ticket>,
    since: Duration,
    longest_wait: Duration,
}

impl Program {
    fn step(&self) -> Option<Step> {
        (self.repeats || self.done < self.steps.len()).then(|| self.steps[self.done % self.steps.len()])
    }
}

struct World {
    rig: Rig,
    random: StdRng,
    inode: InodeId,
    flock: bool,
    programs: Vec<Program>,
}

impl World {
    fn new(seed: u64) -> Self {
        let (mut rig, mut random) = (Rig::new(), StdRng::seed_from_u64(seed));
        let inode = rig.make(ROOT, "file", Kind::File);
        Self { rig, flock: random.random(), random, inode, programs: Vec::new() }
    }

    fn start(&mut self, steps: Vec<Step>, repeats: bool) -> usize {
        let (done, call, longest_wait, since) = (0, None, Duration::ZERO, self.rig.now.moment.0);
        self.programs.push(Program { steps, repeats, done, call, since, longest_wait });
        self.programs.len() - 1
    }

    /// Starts programs whose shared locks always overlap, and last for up to `hold`.
    fn start_pollers(&mut self, hold: Duration) {
        for owner in 100..112 {
            let hold = hold.mul_f64(self.random.random_range(0.3..1.0));
            self.start(holding(owner, LockKind::Read, hold), true);
            self.run_for(TICK);
        }
    }

    fn advance(&mut self, index: usize) {
        let (program, now) = (&mut self.programs[index], self.rig.now.moment.0);
        let is_done = match (program.step(), program.call) {
            (None, _) => false,
            (Some(Step::Sleep(span)), _) => now - program.since >= span,
            (Some(Step::Lock(owner, kind)), None) => {
                let lock = Lock { flock: self.flock, owner, kind, first: 0, last: u64::MAX, pid: 0 };
                let (inode, wait) = (self.inode, kind != LockKind::Unlock);
                let operation = Operation::Lock { inode, lock, wait, detect_deadlock: true };
                program.call = Some(self.rig.send([A, B, C][owner as usize % 3], operation));
                false
            }
            (Some(Step::Lock(..)), Some(ticket)) => {
                program.longest_wait = program.longest_wait.max(now - program.since);
                let Some(response) = self.rig.answer(ticket) else { return };
                assert!(matches!(response, Ok(_) | Err(Error::WouldBlock)), "{response:?}");
                program.call = None;
                response.is_ok()
            }
        };
        if is_done {
            (program.done, program.since) = (program.done + 1, now);
        }
    }

    fn run_for(&mut self, span: Duration) {
        for _ in 0..span.as_nanos() / TICK.as_nanos() {
            for _ in 0..4 * self.programs.len() {
                let index = self.random.random_range(0..self.programs.len());
                self.advance(index);
            }
            self.rig.pass(TICK);
        }
    }

    fn has_ended(&self, program: usize) -> bool {
        self.programs[program].step().is_none()
    }
}

fn holding(owner: u64, kind: LockKind, hold: Duration) -> Vec<Step> {
    vec![Step::Lock(owner, kind), Step::Sleep(hold), Step::Lock(owner, LockKind::Unlock)]
}

/// Holds a shared lock while `count` others are taken and dropped, one after another, by other owners.
fn nesting(owner: u64, count: u64) -> Vec<Step> {
    let inner = (1..=count).flat_map(|number| holding(1000 * number + owner, LockKind::Read, Duration::ZERO));
    let mut steps = holding(owner, LockKind::Read, 4 * TICK);
    steps.splice(2..2, inner);
    steps
}

#[test]
fn an_exclusive_lock_is_granted_among_shared_ones_that_always_overlap() {
    for (hold, limit) in [(SECOND / 5, SECOND), (3 * SECOND, 6 * MAX_PAUSE)] {
        for seed in 0..SEEDS {
            let mut world = World::new(seed);
            world.start_pollers(hold);
            let writer = world.start(holding(1, LockKind::Write, TICK), false);
            world.run_for(limit);
            assert!(world.has_ended(writer), "seed {seed}: starved by locks of {hold:?}");
        }
    }
}

#[test]
fn neither_kind_of_lock_starves_the_other() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed);
        world.start_pollers(4 * TICK);
        (1..4).for_each(|owner| _ = world.start(holding(owner, LockKind::Write, TICK), true));
        world.run_for(5 * SECOND);
        assert!(world.programs.iter().all(|it| it.done > 3 && it.longest_wait < SECOND), "seed {seed}");
    }
}

#[test]
fn a_holder_that_waits_for_further_shared_locks_is_delayed_only_once() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed);
        let holder = world.start(nesting(1, 20), false);
        world.run_for(2 * TICK);
        let writer = world.start(holding(2, LockKind::Write, TICK), false);
        world.run_for(4 * SECOND);
        assert!(world.has_ended(holder) && world.has_ended(writer), "seed {seed}");
    }
}

#[test]
fn a_stream_of_such_holders_keeps_running_beside_an_exclusive_waiter() {
    for seed in 0..SEEDS / 4 {
        let mut world = World::new(seed);
        let holders = Vec::from_iter((1..9).map(|owner| world.start(nesting(owner, owner), true)));
        world.run_for(SECOND);
        world.start(holding(20, LockKind::Write, TICK), true);
        world.run_for(10 * MAX_PAUSE);
        for holder in holders.into_iter().map(|index| &world.programs[index]) {
            assert!(holder.longest_wait < MAX_PAUSE + SECOND, "seed {seed}");
            assert!(holder.done > 10 * holder.steps.len(), "seed {seed}");
        }
    }
}

#[test]
fn only_a_waiting_call_for_the_same_bytes_by_a_newcomer_pauses() {
    let World { mut rig, inode, .. } = World::new(0);
    let lock = |owner, kind, first, wait| {
        let lock = Lock { flock: false, owner, kind, first, last: first + 9, pid: 0 };
        Operation::Lock { inode, lock, wait, detect_deadlock: false }
    };
    rig.call(A, lock(1, LockKind::Read, 0, true)).unwrap();
    rig.send(B, lock(2, LockKind::Write, 0, true));
    let paused = rig.send(C, lock(3, LockKind::Read, 5, true));
    rig.call(A, lock(1, LockKind::Read, 5, true)).unwrap();
    rig.call(C, lock(4, LockKind::Read, 0, false)).unwrap();
    rig.call(C, lock(5, LockKind::Read, 10, true)).unwrap();
    assert_eq!(rig.answer(paused), None);
    assert_eq!(rig.wait(paused, SECOND), Some(Ok(Reply::Done)));
}

/// A release build has no way to plant a bug.
#[cfg(debug_assertions)]
#[test]
fn the_programs_catch_each_planted_bug() {
    use catena_types::sabotage::Bug;
    let tests: [(Bug, fn()); 2] = [
        (Bug::SharedLocksOvertake, an_exclusive_lock_is_granted_among_shared_ones_that_always_overlap),
        (Bug::SharedLocksPauseForEver, a_holder_that_waits_for_further_shared_locks_is_delayed_only_once),
    ];
    for (bug, test) in tests {
        let search = move || {
            bug.plant();
            test();
        };
        assert!(std::thread::spawn(search).join().is_err(), "{bug:?} went unnoticed");
    }
}
