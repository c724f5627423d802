//! Programs, and the two checks that every call gets: it ends in time, and it fails only with a reason.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;
use std::time::Duration;

use catena_client::{Client, Interrupt, ROOT};
use catena_os::thread::sleep;

use crate::dice::{micros, millis, one_in, pick};
use crate::faults::Point;
use crate::hosts;
use crate::scheduler::{self, Node};
use crate::world::{scenario, world};

/// The longest that a call may take, not counting the stalls that faults excuse.
const MAX_CALL_TIME: Duration = Duration::from_secs(2);
/// In a run whose messages are lost or slow, each of a call's many steps may be.
const MAX_CALL_TIME_WITH_MISHAPS: Duration = Duration::from_secs(5);
/// How long programs may run on after the last fault.
const MAX_WINDING_DOWN: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Calls {
    /// By when they began.
    running: BTreeMap<Duration, (usize, String, Option<Interrupt>)>,
    /// When calls may stall, on one host or on all. Sorted by their starts.
    excuses: Vec<(Option<usize>, Range<Duration>)>,
    programs: usize,
}

impl Calls {
    pub fn excuse(&mut self, host: Option<usize>, during: Range<Duration>) {
        self.excuses.push((host, during));
    }

    pub fn has_any_on(&self, host: usize) -> bool {
        self.running.values().any(|call| call.0 == host)
    }

    pub fn interrupt(&self, host: usize) {
        self.running
            .values()
            .filter(|call| call.0 == host)
            .flat_map(|call| &call.2)
            .for_each(Interrupt::raise);
    }

    fn unexcused(&self, host: usize, time: &Range<Duration>) -> Duration {
        let (mut total, mut reached) = (Duration::ZERO, time.start);
        for (_, excuse) in self.excuses.iter().filter(|(only, _)| only.is_none_or(|only| only == host)) {
            total += excuse.start.min(time.end).saturating_sub(reached);
            reached = reached.max(excuse.end);
        }
        total + time.end.saturating_sub(reached)
    }
}

/// What sets a call apart for the checks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Plain,
    /// It fails if any host has lost writes to the file.
    Sync,
    /// It waits for other programs, for any length of time.
    Lock,
    /// It cannot be interrupted, and a successor serves it again.
    Close,
}

/// A call that has ended.
pub struct Call<T> {
    /// When it may have taken effect. That has no end if the host died meanwhile.
    pub time: Range<Duration>,
    /// An error is its number.
    pub result: Result<T, i32>,
}

/// One thread of an application.
#[derive(Clone, Copy)]
pub struct Program {
    pub host: usize,
}

pub fn start_program(host: usize, run: impl FnOnce(Program) + 'static) {
    world().calls.borrow_mut().programs += 1;
    scheduler::spawn(Node::Host(host).process(), "program", move || {
        run(Program { host });
        world().calls.borrow_mut().programs -= 1;
    });
}

pub fn await_programs() {
    let (world, began) = (world(), scheduler::now());
    while world.calls.borrow().programs > 0 {
        ensure!(
            scheduler::now() < began + MAX_WINDING_DOWN,
            "calls hang: {:?}",
            world.calls.borrow().running
        );
        sleep(millis(20, 20));
    }
}

impl Program {
    /// Pauses between two calls. Returns whether the program should go on.
    pub fn goes_on(self) -> bool {
        let world = world();
        if world.is_stormy.get() && one_in(scenario().burst_calls) {
            world.burst.wait(Duration::MAX);
        }
        sleep(micros(0, pick(&[0, 300, 5000])));
        world.is_stormy.get()
    }

    pub fn boot(self) -> u32 {
        hosts::with(self.host, |host| host.boot)
    }

    /// Waits until a process serves the host's calls, and moves this thread into it.
    fn client(self) -> Client {
        loop {
            if let Some(client) = hosts::with(self.host, |host| host.client.clone()) {
                scheduler::enter(Node::Host(self.host).process());
                return client;
            }
            sleep(millis(1, 100));
        }
    }

    /// Makes a call that uses no descriptor. `answers` are the errors that are no failures.
    pub fn call<T: Debug>(
        self,
        what: String,
        (kind, answers): (Kind, &[i32]),
        call: impl FnMut(&Client) -> catena_client::Result<T>,
    ) -> Call<T> {
        self.call_in(self.boot(), what, (kind, answers), call)
    }

    /// As [`Self::call`], but it fails if the machine has died since `boot`.
    pub fn call_in<T: Debug>(
        self,
        boot: u32,
        what: String,
        (kind, answers): (Kind, &[i32]),
        mut call: impl FnMut(&Client) -> catena_client::Result<T>,
    ) -> Call<T> {
        let (world, client, began) = (world(), self.client(), scheduler::now());
        if self.boot() != boot {
            return Call { time: began..began, result: Err(libc::EIO) };
        }
        trace!("CALL {what}");
        let interrupt = Interrupt::default();
        let entry = (self.host, what.clone(), (kind != Kind::Close).then(|| interrupt.clone()));
        world.calls.borrow_mut().running.insert(began, entry);
        let result = interrupt.guard(|| call(&client));
        let time = began..scheduler::now();
        world.calls.borrow_mut().running.remove(&began);

        if scheduler::process().is_dead() {
            trace!("CALL {what} has died with its process");
            return match kind {
                Kind::Close => self.call_in(boot, what, (kind, &[libc::EBADF]), call),
                _ => Call { time: began..self.await_takeover(boot), result: Err(libc::EIO) },
            };
        }
        trace!("CALL {what} returns {:.300}", format!("{result:?}"));
        world.ambush.pass(Point::Return, scheduler::process());
        if let Some(error) = result.as_ref().err().filter(|error| !answers.contains(&error.errno())) {
            let is_excused = match error.errno() {
                libc::EINTR => interrupt.is_raised(),
                libc::EIO => interrupt.is_raised() || self.may_fail(kind),
                _ => false,
            };
            ensure!(is_excused, "{what} fails on host {} for no reason: {error}", self.host);
        }
        let unexcused = world.calls.borrow().unexcused(self.host, &time);
        let has_mishaps = scenario().loss + scenario().slowness > 0;
        let limit = if has_mishaps { MAX_CALL_TIME_WITH_MISHAPS } else { MAX_CALL_TIME };
        ensure!(
            unexcused <= limit || kind == Kind::Lock,
            "{what} stalls on host {} during {time:?}, of which no fault excuses {unexcused:?}",
            self.host
        );
        Call { time, result: result.map_err(|error| error.errno()) }
    }

    fn may_fail(self, kind: Kind) -> bool {
        hosts::with(self.host, |host| host.is_troubled) || kind == Kind::Sync && hosts::is_any_troubled()
    }

    /// Returns the time after which a request of the dead process to meta can no longer take effect.
    fn await_takeover(self, boot: u32) -> Duration {
        let has_taken_over = self.client().await_takeover(ROOT).is_ok() && self.boot() == boot;
        if has_taken_over { scheduler::now() } else { Duration::MAX }
    }
}
