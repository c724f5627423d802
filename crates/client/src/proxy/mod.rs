//! The *read proxy*: one [`Client`] that reads for all the processes of a host.
//!
//! A client costs the cluster a session, a copy of the chain table, and connections to every server. With a client in
//! each of a host's 64 loader processes, started again for every epoch, those costs would grow 64-fold. So loaders send
//! their calls to the proxy over a Unix socket, and the cluster sees one client that stays.
//!
//! - Only calls that change nothing are served. Any of them may therefore be repeated through a new proxy.
//! - A [`ProxyClient`] caches nothing and holds no lease. Each answer is the proxy's, made during the call, so pausing
//!   or killing a loader can neither make an answer stale nor delay another host.
//! - The proxy checks no permissions, so it serves only processes of its own user, and they trust no other user's
//!   proxy.

mod client;
mod copy;
mod cores;
mod message;
mod server;
#[cfg(test)]
mod tests;
mod window;

use std::io;
use std::os::unix::net::UnixStream;

use catena_types::InodeId;
use catena_wire::meta::Serial;
pub use client::ProxyClient;
pub use message::{Reply as ProxyReply, Request as ProxyRequest};
pub use server::serve_proxy;

use crate::{Attributes, Client, Handle, OpenOptions, Result};

/// The socket's directory is private when it is chosen. But a cleaner of `/tmp` may remove it while a job runs, and any
/// user can then make it again.
fn check_same_user(stream: &UnixStream) -> io::Result<()> {
    if catena_wire::unix_peer(stream)?.uid == rustix::process::geteuid().as_raw() {
        Ok(())
    } else {
        Err(io::Error::new(io::ErrorKind::PermissionDenied, "the other end belongs to another user"))
    }
}

/// The read-only calls, which both [`Client`] and [`ProxyClient`] offer. [`Client`] documents their results.
pub trait Reader: Sync {
    fn lookup(&self, parent: InodeId, name: &[u8]) -> Result<Attributes>;
    fn getattr(&self, inode: InodeId) -> Result<Attributes>;
    fn readlink(&self, inode: InodeId) -> Result<Vec<u8>>;
    /// Every name in a directory, without `.` and `..`.
    fn list(&self, directory: InodeId) -> Result<Vec<Vec<u8>>>;
    fn open_to_read(&self, inode: InodeId) -> Result<Handle>;
    fn known_loss(&self, handle: Handle) -> Result<Serial>;
    fn read(&self, handle: Handle, offset: u64, into: &mut [u8]) -> Result<usize>;
    fn release(&self, handle: Handle) -> Result<()>;
}

impl Reader for Client {
    fn lookup(&self, parent: InodeId, name: &[u8]) -> Result<Attributes> {
        self.lookup(parent, name)
    }

    fn getattr(&self, inode: InodeId) -> Result<Attributes> {
        let found = self.getattr(inode)?;
        self.await_followers(inode, found.size).map(|()| found)
    }

    fn readlink(&self, inode: InodeId) -> Result<Vec<u8>> {
        self.readlink(inode)
    }

    fn list(&self, directory: InodeId) -> Result<Vec<Vec<u8>>> {
        let (handle, mut names) = (self.opendir(directory)?, Vec::new());
        let listed = self.readdir(handle, 0, |entry| {
            names.extend((!matches!(entry.name, b"." | b"..")).then(|| entry.name.to_vec()));
            true
        });
        listed.and(self.release(handle)).map(|()| names)
    }

    fn open_to_read(&self, inode: InodeId) -> Result<Handle> {
        self.open(inode, OpenOptions::default())
    }

    fn known_loss(&self, handle: Handle) -> Result<Serial> {
        self.known_loss(handle)
    }

    fn read(&self, handle: Handle, offset: u64, into: &mut [u8]) -> Result<usize> {
        self.read(handle, offset, into)
    }

    fn release(&self, handle: Handle) -> Result<()> {
        self.release(handle)
    }
}
