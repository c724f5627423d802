//! Where a session's calls go: to a client in this process, or to the host's read proxy.

use std::cell::RefCell;
use std::ffi::OsString;
use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixListener;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use catena_client::{Client, OutdatedThread, ProxyClient, Reader, Result};
use catena_types::Moment;
use rustix::io::Errno;

use crate::process::{LocalClient, is_inherited};

thread_local!(static OUTDATED: RefCell<Option<OutdatedThread>> = const { RefCell::new(None) });

/// A session's route to the cluster.
pub enum Backend {
    Own(LocalClient),
    /// A forked child has closed its descriptors already, and never drops it.
    Proxy(ManuallyDrop<ProxyClient>),
}

impl Backend {
    /// If no proxy listens at `socket`, this runs `command`, which must leave one running in the background.
    pub fn proxy(socket: PathBuf, command: Vec<OsString>) -> Result<Self> {
        let start = move |listener: UnixListener| {
            let (program, arguments) = command.split_first().ok_or(io::ErrorKind::InvalidInput)?;
            let mut command = Command::new(program);
            command
                .args(arguments)
                .stdin(OwnedFd::from(listener))
                .stdout(Stdio::null())
                .stderr(Stdio::null());
            // Waiting fails if the program reaps its children itself. A proxy that did not start refuses us
            // anyway.
            command.spawn().map(|mut child| drop(child.wait()))
        };
        Ok(Self::Proxy(ManuallyDrop::new(ProxyClient::connect(socket, start)?)))
    }

    pub fn reader(&self) -> &dyn Reader {
        match self {
            Self::Own(client) => &**client,
            Self::Proxy(proxy) => &**proxy,
        }
    }

    /// For changes, which the Python half never sends to a proxy.
    pub fn client(&self) -> Result<&Client> {
        match self {
            Self::Own(client) => Ok(client),
            Self::Proxy(_) => Err(Errno::ROFS.into()),
        }
    }

    /// Runs a call, which is restricted if this thread has [waited through a restore](OutdatedThread).
    pub fn watch_for_restore<T>(&self, call: impl FnOnce() -> Result<T>) -> Result<T> {
        // A finaliser may run after the thread's variables have been destroyed.
        let (began, known) = (Moment::now(), OUTDATED.try_with(|it| it.borrow().clone()).ok().flatten());
        let outcome = match known {
            Some(thread) => thread.guard(call),
            None => call(),
        };
        self.note_if_outdated(began);
        outcome
    }

    /// Call on the program's own thread, when its call ends.
    pub fn note_if_outdated(&self, began: Moment) {
        if let Self::Own(client) = self
            && let Some(thread) = client.outdated_by_call(began)
        {
            _ = OUTDATED.try_with(|it| it.replace(Some(thread)));
        }
    }

    pub fn close(&self) -> Result<()> {
        match self {
            Self::Own(client) => client.close()?,
            Self::Proxy(proxy) => proxy.close(),
        }
        Ok(())
    }
}

impl Drop for Backend {
    fn drop(&mut self) {
        if let Self::Proxy(proxy) = self
            && !is_inherited()
        {
            // SAFETY: it is not used again.
            unsafe { ManuallyDrop::drop(proxy) };
        }
    }
}
