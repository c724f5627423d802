//! Makes `syncfs` fail, on a mount that has a [sync block](super::sync_block).
//!
//! A failed write of the block reaches only one caller. But the failed write-back of any file's page is recorded in the
//! superblock, and `syncfs` reports that once through each open file, as it does on a local disk. So the mount has two
//! *hidden files*, under names that are too long for any real file:
//!
//! - The write-back of one fails at once. It reports a failed save.
//! - That of the other, the *tripwire*, is never answered. The kernel fails it when the connection ends, so `syncfs` reports
//!   the mount's death although no process is left to do so. That works before Linux 6.16, where a write-back holds a copy
//!   of its page, and nothing waits for it.
//!
//! A child process stores to these files. In the serving process, the mapping would make its exit wait for its own requests.

use std::os::fd::AsRawFd;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use memmap2::MmapOptions;
use rustix::fs::{Mode, OFlags};
use rustix::param::page_size;
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::abi::{Attr, AttrOut, EntryOut, InHeader, OpenOut, opcode};
use super::{DeviceNumber, Request};
use crate::kernel::nodes::ROOT_NODE;

/// A hidden file's node has these bits, which no inode, alias or stand-in has, then its kind, and then its user's thread.
const HIDDEN_BITS: u64 = u64::MAX << 33;
const NAME_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HiddenFile {
    Failing = 0,
    Tripwire = 1,
}

/// What the child process does.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Errand {
    /// Calls `syncfs`. If the kernel does send `SYNCFS`, the answer stops that: it would wait for the tripwire first.
    Prepare {
        sets_tripwire: bool,
    },
    ReportFailure,
}

impl HiddenFile {
    fn name(self) -> String {
        format!("{:-<NAME_BYTES$}", format!(".catena-sync-{}", self as u8))
    }

    /// The file whose page this request writes back.
    pub fn written_by(request: InHeader) -> Option<Self> {
        let kind = if request.node >> 32 & 1 == 0 { Self::Failing } else { Self::Tripwire };
        (request.opcode == opcode::WRITE && request.node >= HIDDEN_BITS).then_some(kind)
    }

    /// `None` unless the request is about a hidden file, and is no write-back and no `FORGET`.
    pub fn answer(Request { header, arguments }: &Request) -> Option<Vec<u8>> {
        let attr = |inode| Attr {
            inode,
            size: page_size() as u64,
            mode: libc::S_IFREG | 0o600,
            links: 1,
            uid: geteuid().as_raw(),
            ..Attr::default()
        };
        if header.opcode == opcode::LOOKUP && header.node == ROOT_NODE {
            let name = arguments.clone().name().ok().filter(|name| name.len() == NAME_BYTES)?;
            let file = [Self::Failing, Self::Tripwire].into_iter().find(|it| it.name().as_bytes() == name)?;
            let node = HIDDEN_BITS | (file as u64) << 32 | u64::from(header.pid);
            let entry = EntryOut { node, attr: attr(node), ..EntryOut::default() };
            return (header.uid == entry.attr.uid).then(|| entry.as_bytes().to_vec());
        }
        Some(match header.opcode {
            _ if header.node < HIDDEN_BITS => return None,
            opcode::GETATTR => AttrOut { attr: attr(header.node), ..AttrOut::default() }.as_bytes().to_vec(),
            opcode::OPEN => OpenOut::default().as_bytes().to_vec(),
            opcode::READ => vec![0; page_size()],
            opcode::FLUSH | opcode::FSYNC | opcode::RELEASE => Vec::new(),
            _ => return None,
        })
    }
}

impl Errand {
    /// Fails if the mount point no longer leads to the mount. A private mount would wait for the `syncfs` in progress.
    pub fn run(self, mount_point: &Path, number: DeviceNumber) -> Result<()> {
        let root = rustix::fs::open(mount_point, OFlags::PATH, Mode::empty())?;
        ensure!(DeviceNumber::at(&root, Path::new(""))? == number, "the mount has been covered or detached");
        let hidden =
            if matches!(self, Self::ReportFailure) { HiddenFile::Failing } else { HiddenFile::Tripwire };
        let file = rustix::fs::openat(root, hidden.name(), OFlags::RDWR, Mode::empty())?;
        if let Self::Prepare { sets_tripwire } = self {
            // An error would concern other files.
            let _ = rustix::fs::syncfs(&file);
            if !sets_tripwire {
                return Ok(());
            }
        }
        // SAFETY: no other process has this node.
        let mut page = unsafe { MmapOptions::new().len(page_size()).map_mut(file.as_raw_fd()) }?;
        // After the store, a close would wait for the write-back. Unmapping only starts it.
        drop(file);
        page[0] = 1;
        match hidden {
            HiddenFile::Failing => page.flush().err().map(drop).context("the write-back has not failed"),
            HiddenFile::Tripwire => Ok(()),
        }
    }
}
