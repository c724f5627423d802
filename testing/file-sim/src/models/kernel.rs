//! The size that a host's kernel remembers for a file, and the least that a mount does to keep it large enough.

use catena_client::{Client, Handle, InodeId, Result};
use catena_os::thread::sleep;

use crate::dice::{micros, pick};
use crate::hosts;

const INFLATED: u64 = 1 << 62;

#[derive(Default)]
pub struct RememberedSize {
    size: u64,
    /// While it is being lowered, the largest raise since that began.
    promised: Option<u64>,
}

/// One file on one host.
#[derive(Clone, Copy)]
pub struct KernelFile {
    pub host: usize,
    pub inode: InodeId,
}

pub fn follow_sizes(host: usize, client: &Client) {
    client.on_new_size(move |inode, _| {
        let (file, client) = (KernelFile { host, inode }, hosts::with(host, |host| host.client.clone()));
        match client {
            Some(client) if file.inflate(&client) => {}
            client => file.raise(
                client
                    .and_then(|it| it.size_to_follow(inode).or_else(|| it.size(inode).ok()))
                    .unwrap_or(INFLATED),
            ),
        }
    });
}

impl KernelFile {
    fn with<T>(self, access: impl FnOnce(&mut RememberedSize) -> T) -> T {
        hosts::with(self.host, |host| access(host.sizes.entry(self.inode).or_default()))
    }

    pub fn size(self) -> u64 {
        self.with(|it| it.size)
    }

    pub fn raise(self, size: u64) {
        self.with(|it| (it.size, it.promised) = (it.size.max(size), it.promised.map(|it| it.max(size))));
    }

    fn inflate(self, client: &Client) -> bool {
        client.inflate_size(self.inode, |is_wanted| {
            self.raise(if is_wanted() { INFLATED } else { 0 });
            sleep(micros(0, pick(&[0, 20_000])));
            true
        })
    }

    pub fn open(self, client: &Client, handle: Handle) -> Result<()> {
        client.follow_size_after(handle, || _ = self.inflate(client))?;
        client.size(self.inode).map(|size| self.raise(size))
    }

    /// Gives the kernel the true size, as for `lseek`.
    pub fn lower(self, client: &Client) -> Result<()> {
        let pin = client.pin_size(self.inode)?;
        client.resume_following(self.inode)?;
        if self.with(|it| it.promised.is_none() && it.promised.replace(0).is_none()) {
            let size = client.size(self.inode).unwrap_or(INFLATED);
            self.with(|it| it.size = size.max(it.promised.take().unwrap_or(0)));
        }
        drop(pin);
        self.inflate(client);
        Ok(())
    }
}
