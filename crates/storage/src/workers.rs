//! Threads for work that blocks.

use std::time::Duration;

use catena_wire::reset_priority;
use tokio::runtime::{Builder, Runtime};

const IDLE_LIFETIME: Duration = Duration::from_secs(1);

/// A pool that grows on demand and shrinks when idle. Jobs beyond its size wait in order; each holds
/// part of a budget or of a window, which is what bounds them.
pub struct Workers(Option<Runtime>);

impl Workers {
    pub fn new(name: &str, max_threads: usize) -> Self {
        let mut builder = Builder::new_current_thread();
        builder.on_thread_start(reset_priority);
        let runtime = builder
            .thread_name(name)
            .max_blocking_threads(max_threads)
            .thread_keep_alive(IDLE_LIFETIME)
            .build();
        Self(Some(runtime.expect("a runtime with no drivers needs nothing from the system")))
    }

    pub fn run(&self, job: impl FnOnce() + Send + 'static) {
        if let Some(runtime) = &self.0 {
            runtime.spawn_blocking(job);
        }
    }
}

impl Drop for Workers {
    /// Does not wait: the last owner may be one of the pool's own threads.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) {
    let work = || {
        reset_priority();
        work();
    };
    std::thread::Builder::new().name(name.into()).spawn(work).expect("the process can start threads");
}
