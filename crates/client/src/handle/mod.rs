//! Open files and directories, and all the state that belongs to them.
//!
//! | State | Type | Kept in |
//! |---|---|---|
//! | the open handles, and the last number issued | [`table::HandleTable`] | the client |
//! | a handle's inode, its flags and its first write error | [`table::OpenFile`] | the handle table |
//! | the position in a directory listing | [`cursor::DirectoryCursor`] | the open file |
//! | errors that calls must report | [`errors::FileErrors`] | the inode, with a snapshot in each open file |
//! | the locks held through each handle | [`locks::HeldLocks`] | the inode, because one lock owner may use several handles |
//!
//! All of it is also saved in the [recovery table](crate::recovery), so that it survives a restart.
//!
//! The calls that use this state are in [`crate::file`], [`crate::locks`] and [`crate::names::directory`].

pub(crate) mod cursor;
pub(crate) mod errors;
pub(crate) mod locks;
pub(crate) mod table;

use rustix::fs::OFlags;

/// An open file or directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Handle(pub u64);

/// How a file is opened. Every handle may read.
#[derive(Clone, Copy, Debug, Default)]
pub struct OpenOptions {
    pub write: bool,
    /// Nothing can be mapped through the descriptor. A successor is not told, and assumes that something can.
    pub write_only: bool,
    pub truncate: bool,
    /// For [`Client::create`](crate::Client::create): fail if the name exists.
    pub exclusive: bool,
    /// Every write is durable when it returns.
    pub sync: bool,
    /// The handle is for appends. It counts as such from its first append in any case.
    pub append: bool,
    /// The number by which a successor can [undo this open](crate::Client::undo_open).
    pub request: Option<u64>,
}

impl OpenOptions {
    /// From the flags of `open(2)`.
    pub fn from_flags(flags: i32) -> Self {
        let flags = OFlags::from_bits_retain(flags as u32);
        Self {
            write: flags.intersects(OFlags::WRONLY | OFlags::RDWR),
            write_only: flags & OFlags::RWMODE == OFlags::WRONLY,
            truncate: flags.contains(OFlags::TRUNC),
            exclusive: flags.contains(OFlags::EXCL),
            sync: flags.intersects(OFlags::SYNC | OFlags::DSYNC),
            append: flags.contains(OFlags::APPEND),
            request: None,
        }
    }
}
