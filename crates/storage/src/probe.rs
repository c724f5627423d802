//! Trial writes that the manager orders, to compare a drive with its peers whatever clients are doing.

use std::sync::Arc;

use catena_chunks::Error;
use catena_types::Moment;
use catena_types::heartbeat::{PROBE_BYTES, Probe};
use parking_lot::Mutex;

use crate::target::Target;
use crate::workers;

#[derive(Default)]
pub struct Prober(Mutex<State>);

#[derive(Clone, Copy)]
enum State {
    Running { number: u64, began: Moment, moved_before: u64 },
    Resting(Probe),
}

impl Default for State {
    fn default() -> Self {
        Self::Resting(Probe::default())
    }
}

impl Target {
    /// The manager repeats its order until it has the result, so one that cannot begin now is dropped.
    pub fn start_probe(self: &Arc<Self>, number: u64) {
        let mut state = self.prober.0.lock();
        if matches!(*state, State::Resting(last) if last.number != number) {
            *state = State::Running { number, began: Moment::now(), moved_before: self.drive.moved_bytes() };
            let target = self.clone();
            // Not a disk worker: a slow drive may hold them all.
            workers::spawn("probe", move || target.probe());
        }
    }

    pub fn latest_probe(&self) -> Probe {
        match *self.prober.0.lock() {
            State::Resting(probe) => probe,
            State::Running { number, began, moved_before } => Probe {
                number,
                is_finished: false,
                took_us: (Moment::now() - began).as_micros() as u64,
                moved_bytes: self.drive.moved_bytes() - moved_before,
            },
        }
    }

    fn probe(&self) {
        let result = match self.meter.time_busy(&self.drive, || self.drive.probe(PROBE_BYTES)) {
            Err(Error::NoSpace) => None,
            outcome => self.check(outcome).map(|()| Probe { is_finished: true, ..self.latest_probe() }),
        };
        *self.prober.0.lock() = State::Resting(result.unwrap_or_default());
    }
}
