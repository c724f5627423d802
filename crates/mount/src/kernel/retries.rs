//! The threads whose `open` has been answered with `ESTALE`, so that the kernel starts it over.
//!
//! The kernel does that once, and gives a second `ESTALE` to the application. The repeated call may find another file
//! under the name, so this is recorded for each thread and not for each file.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::io::Errno;

use super::records::{RETRY, Records, Saved};

/// How long a repeated `open` is expected. It may also never come, if its lookup fails.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

/// The repeated opens that are expected. Each is [saved](super::records).
pub struct Retries {
    expected: Mutex<Vec<Retry>>,
    records: Records,
}

struct Retry {
    thread: u32,
    /// The node that the repeated call will open, unless the name changes again.
    expected_node: Option<u64>,
    since: Instant,
    _saved: Saved,
}

impl Retries {
    pub fn restore(records: &Records) -> anyhow::Result<Self> {
        let restore = |((thread, expected_node), _saved)| Retry {
            thread,
            expected_node,
            since: Instant::now(),
            _saved,
        };
        let expected = records.inherit(RETRY).map(|found| found.map(restore)).collect::<Result<_, _>>()?;
        Ok(Self { expected: Mutex::new(expected), records: records.clone() })
    }

    /// Returns the error that makes the kernel repeat the thread's `open`.
    pub fn request(&self, thread: u32, expected_node: Option<u64>) -> Errno {
        let mut retries = self.expected.lock();
        retries.retain(|retry| retry.thread != thread || retry.expected_node != expected_node);
        let mut saved = Saved::default();
        self.records.save(&mut saved, RETRY, &(thread, expected_node));
        retries.push(Retry { thread, expected_node, since: Instant::now(), _saved: saved });
        Errno::STALE
    }

    /// Whether the `open` that `thread` is making now may be a repeated one.
    pub fn take(&self, thread: u32) -> bool {
        let mut retries = self.expected.lock();
        retries.retain(|retry| retry.since.elapsed() < RETRY_TIMEOUT);
        let may_be_repeated = retries.iter().any(|retry| retry.thread == thread);
        retries.retain(|retry| retry.thread != thread);
        may_be_repeated
    }
}
