//! A thread's two pieces of memory that it shares with a mount: its window and its mailbox.

use core::mem::MaybeUninit;
use core::ptr::null_mut;
use rustix::fd::{AsRawFd, OwnedFd};
use rustix::io::IoSliceMut;

use catena_bypass::{MAILBOX_BYTES, Message, OpenWindow, WINDOW_FILE_BYTES};
use rustix::io::{Errno, Result, pread};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, munmap};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SocketFlags, SocketType, recvmsg,
    socketpair,
};
use rustix::process::{Resource, getrlimit};

use crate::files::File;

/// All zeros is a closed channel.
pub struct Channel {
    pub name: u64,
    pub window: *mut u8,
    mailbox: *mut u8,
}

impl Channel {
    pub fn is_open(&self) -> bool {
        self.name != 0
    }

    pub fn open(&mut self, file: File) -> Option<()> {
        self.close();
        // The program may need all the address space that it is allowed.
        getrlimit(Resource::As).current.is_none().then_some(())?;
        let (ours, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::DGRAM, SocketFlags::CLOEXEC, None).ok()?;
        let answer = file.ask(OpenWindow { socket: theirs.as_raw_fd() as u64, window: 0 }).ok()?;
        self.window = map_next(&ours, WINDOW_FILE_BYTES, ProtFlags::READ)?;
        self.mailbox = map_next(&ours, MAILBOX_BYTES, ProtFlags::READ | ProtFlags::WRITE)?;
        self.name = answer.window;
        Some(())
    }

    pub fn close(&mut self) {
        for (memory, bytes) in [(self.window, WINDOW_FILE_BYTES), (self.mailbox, MAILBOX_BYTES)] {
            if !memory.is_null() {
                // SAFETY: this is a mapping that `open` made, and nothing borrows it.
                let _ = unsafe { munmap(memory.cast(), bytes) };
            }
        }
        *self = Self { name: 0, window: null_mut(), mailbox: null_mut() };
    }

    /// As [`File::ask`], through the mailbox. Gives `ESTALE` if the channel is closed, or the mount has closed it.
    pub fn ask<M: Message>(&mut self, file: File, mut message: M) -> Result<M> {
        const { assert!(size_of::<u64>() + size_of::<M>() <= MAILBOX_BYTES) };
        if self.is_open() {
            // SAFETY: the mailbox is mapped, aligned and long enough.
            unsafe {
                self.mailbox.cast::<u64>().write(M::COMMAND.into());
                self.mailbox
                    .add(size_of::<u64>())
                    .copy_from_nonoverlapping(message.bytes().as_ptr(), size_of::<M>());
            }
            if pread(file.descriptor, message.bytes(), self.name)? == size_of::<M>() {
                return Ok(message);
            }
            self.close();
        }
        Err(Errno::STALE)
    }
}

/// Maps the next descriptor that has arrived.
fn map_next(socket: &OwnedFd, bytes: usize, access: ProtFlags) -> Option<*mut u8> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut rights = RecvAncillaryBuffer::new(&mut space);
    recvmsg(
        socket,
        &mut [IoSliceMut::new(&mut [0])],
        &mut rights,
        RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC,
    )
    .ok()?;
    let RecvAncillaryMessage::ScmRights(mut descriptors) = rights.drain().next()? else { return None };
    // SAFETY: the kernel chooses the address, so the mapping replaces nothing.
    unsafe {
        let start = mmap(null_mut(), bytes, access, MapFlags::SHARED, descriptors.next()?, 0).ok()?;
        let _ = madvise(start, bytes, Advice::LinuxDontFork);
        Some(start.cast())
    }
}
