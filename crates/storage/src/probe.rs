//! Trial writes that the manager orders, to compare a drive with its peers whatever clients are doing.
//!
//! A probe also says how long its thread waited for a processor, so that a starved server is not taken for a slow drive.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use catena_chunks::Error;
use catena_types::Moment;
use catena_types::heartbeat::{PROBE_BYTES, Probe};
use parking_lot::Mutex;

use crate::target::Target;
use crate::workers;

#[derive(Default)]
pub struct Prober(Mutex<State>);

enum State {
    /// Its thread has yet to run.
    Ordered {
        number: u64,
    },
    Running {
        number: u64,
        began: Moment,
        moved_before: u64,
        schedule: Schedule,
    },
    Resting(Probe),
}

impl Default for State {
    fn default() -> Self {
        Self::Resting(Probe::default())
    }
}

/// The kernel's account of one thread, which any other may read.
struct Schedule(Option<File>);

impl Schedule {
    fn of_this_thread() -> Self {
        Self(File::open("/proc/thread-self/schedstat").ok())
    }

    /// Since the thread was started. Nothing, if the kernel keeps no account.
    fn waited_us(&self) -> Option<u64> {
        let mut text = [0; 64];
        let length = self.0.as_ref()?.read_at(&mut text, 0).ok()?;
        let waited_ns: u64 = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(waited_ns / 1000)
    }
}

impl Target {
    /// The manager repeats its order until it has the result, so one that cannot begin now is dropped.
    pub fn start_probe(self: &Arc<Self>, number: u64) {
        let mut state = self.prober.0.lock();
        if matches!(*state, State::Resting(last) if last.number != number) {
            *state = State::Ordered { number };
            let target = self.clone();
            // Not a disk worker: a slow drive may hold them all.
            workers::spawn("probe", move || target.probe(number));
        }
    }

    pub fn latest_probe(&self) -> Probe {
        match *self.prober.0.lock() {
            State::Resting(probe) => probe,
            State::Ordered { number } => Probe { number, ..Probe::default() },
            State::Running { number, began, moved_before, ref schedule } => Probe {
                number,
                is_finished: false,
                took_us: (Moment::now() - began).as_micros() as u64,
                starved_us: schedule.waited_us().unwrap_or(0),
                moved_bytes: self.drive.moved_bytes() - moved_before,
            },
        }
    }

    fn probe(&self, number: u64) {
        let (schedule, moved_before) = (Schedule::of_this_thread(), self.drive.moved_bytes());
        *self.prober.0.lock() = State::Running { number, began: Moment::now(), moved_before, schedule };
        let result = match self.meter.time_busy(&self.drive, || self.drive.probe(PROBE_BYTES)) {
            Err(Error::NoSpace) => None,
            outcome => self.check(outcome).map(|()| Probe { is_finished: true, ..self.latest_probe() }),
        };
        tracing::debug!(target = %self.id, ?result, "a probe has ended");
        *self.prober.0.lock() = State::Resting(result.unwrap_or_default());
    }
}
