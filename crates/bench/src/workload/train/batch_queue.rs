//! One host's data loader: threads that read samples, at most a few batches ahead of the accelerator.

use std::collections::VecDeque;
use std::time::Instant;

use anyhow::Result;
use parking_lot::{Condvar, Mutex};

use crate::job::{Job, POLL};
use crate::sampler::Sampler;
use crate::stats::Meter;

/// A bounded queue of batches between one host's loader threads and its accelerator.
pub struct BatchQueue<'job> {
    job: &'job Job,
    max_batches: u64,
    state: Mutex<State>,
    room: Condvar,
    filled: Condvar,
}

struct State {
    samples_reserved: u64,
    batches_taken: u64,
    /// The batches after those taken, as far as the loaders may run ahead.
    window: VecDeque<Batch>,
    closed: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Batch {
    samples: u64,
    pub bytes: u64,
    /// When its last sample arrived.
    pub ready: Option<Instant>,
}

impl<'job> BatchQueue<'job> {
    pub fn new(job: &'job Job) -> Self {
        Self::ending_after(job, u64::MAX)
    }

    /// A queue whose loaders stop once they have read this many batches.
    pub fn ending_after(job: &'job Job, max_batches: u64) -> Self {
        let window = vec![Batch::default(); job.plan.options.prefetch as usize].into();
        let state = Mutex::new(State { samples_reserved: 0, batches_taken: 0, window, closed: false });
        Self { job, max_batches, state, room: Condvar::new(), filled: Condvar::new() }
    }

    /// Runs one loader thread until the queue is closed. There is a meter for each of the sampler's methods.
    pub fn load(&self, mut sampler: Sampler, meters: &mut [Meter]) -> Result<()> {
        while let Some(batch) = self.reserve_sample()? {
            let bytes = sampler.read(&mut meters[sampler.next_method()])?;
            self.deliver(batch, bytes);
        }
        Ok(())
    }

    /// Waits for room, and returns the batch that the next sample belongs to.
    fn reserve_sample(&self) -> Result<Option<u64>> {
        let mut state = self.state.lock();
        while !state.closed {
            self.job.check()?;
            let batch = state.samples_reserved / self.job.plan.options.batch;
            if batch == self.max_batches {
                break;
            }
            if batch < state.batches_taken + state.window.len() as u64 {
                state.samples_reserved += 1;
                return Ok(Some(batch));
            }
            self.room.wait_for(&mut state, POLL);
        }
        Ok(None)
    }

    fn deliver(&self, batch: u64, bytes: usize) {
        let mut state = self.state.lock();
        let position = (batch - state.batches_taken) as usize;
        let batch = &mut state.window[position];
        batch.samples += 1;
        batch.bytes += bytes as u64;
        if batch.samples == self.job.plan.options.batch {
            batch.ready = Some(Instant::now());
            self.filled.notify_one();
        }
    }

    /// Waits for the next batch, which makes room for another.
    pub fn take(&self) -> Result<Batch> {
        let mut state = self.state.lock();
        while state.window[0].ready.is_none() {
            self.job.check()?;
            self.filled.wait_for(&mut state, POLL);
        }
        let batch = std::mem::take(&mut state.window[0]);
        state.window.rotate_left(1);
        state.batches_taken += 1;
        self.room.notify_all();
        Ok(batch)
    }

    pub fn close(&self) {
        self.state.lock().closed = true;
        self.room.notify_all();
    }
}
