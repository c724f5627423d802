//! Fetches the bytes that the kernel has in a file's pages. They come as a request of their own, `FUSE_NOTIFY_REPLY`.

use std::collections::HashMap;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use catena_types::Moment;
use parking_lot::Mutex;
use rustix::io::Result;

use super::abi::RetrieveIn;
use super::{Device, Request};

const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The kernel's own requests have even numbers, far below this.
const FIRST_NUMBER: u64 = 1 << 62;

/// The retrievals that await their bytes, by number.
#[derive(Default)]
pub struct Retrievals(Mutex<HashMap<u64, SyncSender<Vec<u8>>>>);

impl Retrievals {
    /// Overwrites `page` with the node's cached bytes at `offset`, if they can be had.
    pub fn refresh(
        &self,
        device: &Device,
        node: u64,
        offset: u64,
        page: &mut [u8],
        wait: impl FnOnce(Receiver<Vec<u8>>) -> Option<Vec<u8>>,
    ) {
        let bytes = self.ask(device, node, offset, page.len(), wait).unwrap_or_default();
        page.iter_mut().zip(bytes).for_each(|(old, new)| *old = new);
    }

    /// Whether the kernel has the node's page at `offset`, if it answers.
    pub fn has_page(
        &self,
        device: &Device,
        node: u64,
        offset: u64,
        wait: impl FnOnce(Receiver<Vec<u8>>) -> Option<Vec<u8>>,
    ) -> Option<bool> {
        self.ask(device, node, offset, 1, wait).map(|bytes| !bytes.is_empty())
    }

    /// Waits, while `may_wait`, until the kernel has handed out every request that it has queued so far, which it does in
    /// order. Returns false if the kernel no longer has the file's `node`.
    pub fn await_queue(&self, device: &Device, node: u64, may_wait: impl Fn() -> bool) -> bool {
        let wait = |answer: Receiver<_>| {
            while may_wait() && answer.recv_timeout(POLL_INTERVAL).is_err() {}
            Some(())
        };
        self.ask(device, node, 0, 0, wait).is_some()
    }

    fn ask<T>(
        &self,
        device: &Device,
        node: u64,
        offset: u64,
        length: usize,
        wait: impl FnOnce(Receiver<Vec<u8>>) -> Option<T>,
    ) -> Option<T> {
        let ((sender, bytes), mut waiting) = (sync_channel(1), self.0.lock());
        // Numbers follow the clock, so that the answer to an earlier serving process is never taken for ours.
        let first = FIRST_NUMBER + 2 * Moment::now().0.as_nanos() as u64;
        let number = (first..).step_by(2).find(|number| !waiting.contains_key(number))?;
        waiting.insert(number, sender);
        drop(waiting);
        let asked = device.retrieve(number, node, offset, length as u32);
        let bytes = asked.ok().and_then(|()| wait(bytes));
        self.0.lock().remove(&number);
        bytes
    }

    /// Serves `FUSE_NOTIFY_REPLY`, which takes no reply.
    pub fn deliver(&self, Request { header, mut arguments }: Request) -> Result<()> {
        let RetrieveIn { size, .. } = arguments.take()?;
        let bytes = arguments.bytes(size as usize)?.to_vec();
        self.0.lock().get(&header.unique).inspect(|waiting| drop(waiting.try_send(bytes)));
        Ok(())
    }
}
