//! Inflates the remembered sizes of the [followed nodes](crate::fuse::followed_nodes) for a serving process that cannot do so
//! itself, before other hosts' writers stop waiting for this host.

use std::collections::HashSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use catena_client::in_parallel;
use rustix::io::Errno;
use zerocopy::IntoBytes;

use super::appenders;
use super::process::POLL_INTERVAL;
use crate::fuse::abi::{Attr, AttrOut};
use crate::fuse::followed_nodes::{Answering, Claim, FollowedNodes, Listing};
use crate::fuse::paused::LateSizes;
use crate::fuse::priority;
use crate::fuse::{Device, DeviceNumber, ProcessorUse, ThreadState, drop_usable_pages};
use crate::kernel::file::INFLATED_SIZE;

/// Far more processor time than a thread needs to send an answer, or to act on one.
const AMPLE_RUN_TIME: Duration = Duration::from_micros(500);
/// The search for writers gets this head start even if the deadline has passed, as when the whole mount has been frozen. A serving
/// process that has woken too moves the deadline meanwhile.
const MIN_ROUNDS_FOR_LOCKS: u32 = 3;
/// It takes a millisecond to see that the drop of a page is held up.
const DROPPING_THREADS: usize = 32;

/// Works until it is dropped, after which it inflates nothing more.
pub struct Inflater {
    running: Vec<Sender<()>>,
    inflating: Option<JoinHandle<()>>,
}

/// A node whose inflation has begun.
struct Pending {
    listing: Listing,
    /// The threads that may be sending a claimed answer, each followed by the caller that has yet to act on it.
    awaited: Vec<Awaited>,
}

struct Awaited {
    directory: PathBuf,
    first_run_time: Option<Duration>,
}

impl Inflater {
    pub fn start(nodes: Arc<FollowedNodes>, device: Arc<Device>, mount: DeviceNumber) -> io::Result<Self> {
        let searched = nodes.clone();
        // This search can keep a core busy for as long as the fault lasts, so it must not have a real-time priority.
        let (searching, _) = repeat(
            "find-writers",
            || (),
            move || {
                if searched.is_inflation_near() {
                    appenders::hold_up(
                        searched.listed().into_iter().map(|it| searched.node(it)).collect(),
                        mount,
                    );
                }
            },
        )?;
        // A supervisor that was killed may have left some.
        let (mut pending, mut is_first, mut rounds_near) = (Vec::<Pending>::new(), true, 0_u32);
        let mut late = LateSizes::default();
        let (running, inflating) = repeat("inflate-sizes", priority::run_first, move || {
            rounds_near = if nodes.is_inflation_near() { rounds_near.saturating_add(1) } else { 0 };
            if (rounds_near > MIN_ROUNDS_FOR_LOCKS && nodes.begin_if_due()) | std::mem::take(&mut is_first) {
                let (known, mut new) =
                    (HashSet::<Listing>::from_iter(pending.iter().map(|it| it.listing)), nodes.begun());
                new.retain(|listing| !known.contains(listing));
                pending.extend(new.into_iter().map(|it| Pending::fence(&nodes, it, &device)));
            }
            let ready = Vec::from_iter(pending.extract_if(.., Pending::is_ready).map(|it| it.listing));
            inflate(&nodes, &ready, &device);
            late.set(mount, pending.iter().map(|it| nodes.node(it.listing)));
        })?;
        Ok(Self { running: vec![searching, running], inflating: Some(inflating) })
    }
}

impl Drop for Inflater {
    fn drop(&mut self) {
        self.running.clear();
        self.inflating.take().map(JoinHandle::join);
    }
}

impl Pending {
    /// Ends the requests whose answers the serving process has claimed and not sent.
    fn fence(nodes: &FollowedNodes, listing: Listing, device: &Device) -> Self {
        let mut awaited = Vec::new();
        for (claim, Answering { request, caller, thread }) in nodes.fence(listing) {
            if claim == Claim::Seek {
                // The kernel's own size was right when the answer was claimed, and the kernel now uses only the reply's kind.
                device.drop_attributes(nodes.node(listing));
                let attr = Attr { mode: libc::S_IFREG, ..Attr::default() };
                device.reply(request, Ok(&[AttrOut { attr, ..AttrOut::default() }.as_bytes()]));
            } else {
                device.reply(request, Err(Errno::IO));
            }
            awaited.extend([thread, caller].map(Awaited::thread));
        }
        Self { listing, awaited }
    }

    /// A thread that gets no core delays only its own file, whose users are [paused](LateSizes) meanwhile.
    fn is_ready(&mut self) -> bool {
        while self.awaited.first_mut().is_some_and(Awaited::has_moved_on) {
            self.awaited.remove(0);
        }
        self.awaited.is_empty()
    }
}

impl Awaited {
    fn thread(thread: u32) -> Self {
        Self { directory: format!("/proc/{thread}").into(), first_run_time: None }
    }

    fn has_moved_on(&mut self) -> bool {
        ThreadState::of(&self.directory) != ThreadState::Runnable
            || ProcessorUse::of(&self.directory).is_none_or(|used| {
                used.run_time > *self.first_run_time.get_or_insert(used.run_time) + AMPLE_RUN_TIME
            })
    }
}

fn inflate(nodes: &FollowedNodes, ready: &[Listing], device: &Arc<Device>) {
    let inflate_one = |listing: Listing| {
        let node = nodes.node(listing);
        if let Some(size) = nodes.paged_size(listing) {
            // Or else `sendfile` would give out the zeros that fill the last page.
            drop_usable_pages(device, [(node, size.saturating_add(1))].into_iter(), &(size..u64::MAX));
        }
        nodes.end(listing, device.raise_size(node, INFLATED_SIZE).is_ok());
    };
    if !ready.is_empty() {
        let shares = Vec::from_iter(ready.chunks(ready.len().div_ceil(DROPPING_THREADS)));
        in_parallel(&shares, |share| share.iter().copied().for_each(inflate_one));
        tracing::warn!(
            "the serving process is not running, so reads of {} files now wait for it",
            ready.len()
        );
    }
}

/// Runs `prepare` on a thread, and then `work` at intervals, until the sender is dropped.
fn repeat(
    name: &str,
    prepare: fn(),
    mut work: impl FnMut() + Send + 'static,
) -> io::Result<(Sender<()>, JoinHandle<()>)> {
    let (running, ended) = channel();
    let repeat = move || {
        prepare();
        while ended.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            work();
        }
    };
    Ok((running, std::thread::Builder::new().name(name.into()).spawn(repeat)?))
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use catena_types::Moment;
    use zerocopy::FromBytes;

    use super::*;
    use crate::fuse::abi::{NOTIFY_INVAL_INODE, NOTIFY_STORE, OutHeader};

    /// The request and the error in each message that the kernel gets before the inflation of a node with this claim.
    fn messages_after(claim: Claim) -> Vec<(u64, i32)> {
        let (nodes, (mut reader, writer)) = (Arc::new(FollowedNodes::create().unwrap()), io::pipe().unwrap());
        let listing = nodes.add(7).unwrap();
        nodes.set_paged_size(listing, None);
        assert!(nodes.claim(listing, claim, Answering { request: 42, caller: 0, thread: 0 }));
        nodes.set_deadline(Moment(Duration::from_nanos(1)));
        assert!(nodes.begin_if_due());
        let device = Device::inherit(writer.into(), Default::default());
        assert!(Pending::fence(&nodes, listing, &device).is_ready());
        drop(device);
        let (mut sent, mut messages) = (Vec::new(), Vec::new());
        reader.read_to_end(&mut sent).unwrap();
        while let Ok((header, _)) = OutHeader::read_from_prefix(&sent) {
            assert_ne!(header.error, NOTIFY_STORE);
            messages.push((header.unique, header.error));
            sent.drain(..header.length as usize);
        }
        messages
    }

    #[test]
    fn a_claimed_request_ends_before_its_node_is_inflated() {
        assert_eq!(messages_after(Claim::Seek), [(0, NOTIFY_INVAL_INODE), (42, 0)]);
        assert_eq!(messages_after(Claim::Update), [(42, -libc::EIO)]);
        assert_eq!(messages_after(Claim::LastPage), [(42, -libc::EIO)]);
    }
}
