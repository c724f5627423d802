//! The adapter without a kernel, for `testing/fuzz`.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use catena_client::Client;
use serde::Deserialize;
use zerocopy::{FromZeros, IntoBytes};

use crate::adapter::Adapter;
use crate::calls::Calls;
use crate::fuse::abi::IoctlIn;
use crate::fuse::followed_nodes::FollowedNodes;
use crate::fuse::{Device, Request};
use crate::memory::{MIN_MIB, Memory};
use crate::snapshots;

/// A request may rightly wait for ever, for a lock for instance. After this long its caller is killed.
const TIMEOUT: Duration = Duration::from_millis(100);

/// The extended attribute that asks for a permit.
pub const PERMIT_XATTR: &[u8] = snapshots::PERMIT_XATTR;

/// A program's request about snapshots.
#[derive(Deserialize)]
pub struct SnapshotRequest(snapshots::Request);

impl SnapshotRequest {
    /// The arguments of the `ioctl` that carries it.
    pub fn arguments(&self) -> Option<Vec<u8>> {
        let (message, mut ioctl) = (snapshots::pack(&self.0)?, IoctlIn::new_zeroed());
        (ioctl.command, ioctl.in_size) = (snapshots::IOCTL, message.len() as u32);
        Some([ioctl.as_bytes(), &message].concat())
    }
}

pub struct Kernel {
    adapter: Adapter,
    memory: Memory,
    calls: Calls,
}

impl Kernel {
    pub fn new(client: Client) -> std::io::Result<Self> {
        let adapter = Adapter::new(
            client,
            Arc::new(Device::null()?),
            None,
            1 << 20,
            &Default::default(),
            FollowedNodes::create()?,
        )
        .map_err(std::io::Error::other)?;
        Ok(Self { adapter, memory: Memory::new((MIN_MIB as usize) << 20, 0), calls: Calls::default() })
    }

    /// The answer, which is empty after an error.
    pub fn send(&self, bytes: &[u8]) -> Vec<u8> {
        let Ok(request) = Request::parse(bytes) else { return Vec::new() };
        let mut call = self.calls.begin(request.header).expect("never closed");
        let (interrupt, (_running, ended)) = (call.interrupt.clone(), channel::<()>());
        std::thread::spawn(move || {
            (ended.recv_timeout(TIMEOUT) == Err(RecvTimeoutError::Timeout)).then(|| interrupt.raise())
        });
        let early = RefCell::new(Vec::new());
        let reply_early = |bytes: &[u8]| drop(early.replace(bytes.into()));
        match call
            .interrupt
            .clone()
            .guard(|| self.adapter.answer(request, None, &mut call, &self.memory, &reply_early))
        {
            Ok(Some(answer)) => answer.parts().concat().into(),
            Ok(None) | Err(_) => early.take(),
        }
    }
}
