//! The parts of `linux/fuse.h` that Catena uses, at protocol 7.39. Fields that it ignores start with `_`.

use zerocopy::{FromBytes, Immutable, IntoBytes};

pub const MAJOR: u32 = 7;
pub const MINOR: u32 = 39;
/// Linux 3.15; the structures below have had their sizes since.
pub const MIN_MINOR: u32 = 23;
/// Linux 5.2, in which `Device::reclaim` works.
pub const RECLAIM_MINOR: u32 = 31;
/// Set in a request's number, it names the `INTERRUPT` for that request.
pub const INTERRUPT_BIT: u64 = 1;

pub mod opcode {
    pub const LOOKUP: u32 = 1;
    pub const FORGET: u32 = 2;
    pub const GETATTR: u32 = 3;
    pub const SETATTR: u32 = 4;
    pub const READLINK: u32 = 5;
    pub const SYMLINK: u32 = 6;
    pub const MKNOD: u32 = 8;
    pub const MKDIR: u32 = 9;
    pub const UNLINK: u32 = 10;
    pub const RMDIR: u32 = 11;
    pub const RENAME: u32 = 12;
    pub const LINK: u32 = 13;
    pub const OPEN: u32 = 14;
    pub const READ: u32 = 15;
    pub const WRITE: u32 = 16;
    pub const STATFS: u32 = 17;
    pub const RELEASE: u32 = 18;
    pub const FSYNC: u32 = 20;
    pub const SETXATTR: u32 = 21;
    pub const GETXATTR: u32 = 22;
    pub const LISTXATTR: u32 = 23;
    pub const REMOVEXATTR: u32 = 24;
    pub const FLUSH: u32 = 25;
    pub const INIT: u32 = 26;
    pub const OPENDIR: u32 = 27;
    pub const READDIR: u32 = 28;
    pub const RELEASEDIR: u32 = 29;
    pub const FSYNCDIR: u32 = 30;
    pub const GETLK: u32 = 31;
    pub const SETLK: u32 = 32;
    pub const SETLKW: u32 = 33;
    pub const CREATE: u32 = 35;
    pub const INTERRUPT: u32 = 36;
    pub const DESTROY: u32 = 38;
    pub const IOCTL: u32 = 39;
    pub const NOTIFY_REPLY: u32 = 41;
    pub const BATCH_FORGET: u32 = 42;
    pub const FALLOCATE: u32 = 43;
    pub const RENAME2: u32 = 45;
    pub const COPY_FILE_RANGE: u32 = 47;
    pub const SYNCFS: u32 = 50;
}

pub mod capability {
    pub const ASYNC_READ: u64 = 1 << 0;
    pub const POSIX_LOCKS: u64 = 1 << 1;
    pub const BIG_WRITES: u64 = 1 << 5;
    pub const FLOCK_LOCKS: u64 = 1 << 10;
    pub const ASYNC_DIO: u64 = 1 << 15;
    pub const PARALLEL_DIROPS: u64 = 1 << 18;
    pub const MAX_PAGES: u64 = 1 << 22;
    pub const CACHE_SYMLINKS: u64 = 1 << 23;
    pub const HANDLE_KILLPRIV_V2: u64 = 1 << 28;
    pub const INIT_EXT: u64 = 1 << 30;
    pub const DIRECT_IO_ALLOW_MMAP: u64 = 1 << 36;
}

/// In the flags with which a `GETATTR` begins: it is for an open file. That of `lseek` is, and that of `fstat` is not.
pub const GETATTR_FH: u32 = 1;

/// The bits of `SetattrIn::valid`.
pub mod set {
    pub const MODE: u32 = 1 << 0;
    pub const UID: u32 = 1 << 1;
    pub const GID: u32 = 1 << 2;
    pub const SIZE: u32 = 1 << 3;
    pub const ATIME: u32 = 1 << 4;
    pub const MTIME: u32 = 1 << 5;
    pub const HANDLE: u32 = 1 << 6;
    pub const ATIME_NOW: u32 = 1 << 7;
    pub const MTIME_NOW: u32 = 1 << 8;
    pub const KILL_SUIDGID: u32 = 1 << 11;
}

pub const FOPEN_DIRECT_IO: u32 = 1 << 0;
pub const FOPEN_KEEP_CACHE: u32 = 1 << 1;
pub const FOPEN_NONSEEKABLE: u32 = 1 << 2;
pub const FOPEN_CACHE_DIR: u32 = 1 << 3;
pub const FOPEN_NOFLUSH: u32 = 1 << 5;
pub const OPEN_KILL_SUIDGID: u32 = 1 << 0;
/// Set on reads for a caller's own buffer, and not on those that fill the page cache.
pub const READ_LOCKOWNER: u32 = 1 << 1;
pub const WRITE_CACHE: u32 = 1 << 0;
pub const WRITE_KILL_SUIDGID: u32 = 1 << 2;
pub const LOCK_FLOCK: u32 = 1 << 0;
pub const NOTIFY_INVAL_INODE: i32 = 2;
pub const NOTIFY_STORE: i32 = 4;
pub const NOTIFY_RETRIEVE: i32 = 5;
pub const NOTIFY_RESEND: i32 = 7;

/// Declares structures without padding, and checks each one's size against the kernel's.
macro_rules! structures {
    ($($name:ident = $size:literal { $($field:ident: $type:ty),* $(,)? })*) => {$(
        #[derive(Clone, Copy, Default, FromBytes, Immutable, IntoBytes)]
        #[repr(C)]
        pub struct $name { $(pub $field: $type),* }
        const _: () = assert!(size_of::<$name>() == $size);
    )*};
}

structures! {
    InHeader = 40 { length: u32, opcode: u32, unique: u64, node: u64, uid: u32, gid: u32, pid: u32, _pad: u32 }
    OutHeader = 16 { length: u32, error: i32, unique: u64 }

    InitIn = 16 { major: u32, minor: u32, max_readahead: u32, flags: u32 }
    InitOut = 64 {
        major: u32, minor: u32, max_readahead: u32, flags: u32, max_background: u16, congestion_threshold: u16,
        max_write: u32, time_granularity_ns: u32, max_pages: u16, _map_alignment: u16, flags2: u32,
        _unused: [u32; 7],
    }
    InterruptIn = 8 { unique: u64 }
    BatchForgetIn = 8 { _count: u32, _pad: u32 }
    ForgetOne = 16 { node: u64, lookups: u64 }
    InvalInodeOut = 24 { node: u64, offset: i64, length: i64 }
    StoreOut = 24 { node: u64, offset: u64, size: u32, _pad: u32 }
    RetrieveOut = 32 { unique: u64, node: u64, offset: u64, size: u32, _pad: u32 }
    RetrieveIn = 40 { _handle: u64, _offset: u64, size: u32, _unused: [u32; 5] }

    Attr = 88 {
        inode: u64, size: u64, blocks: u64, atime: i64, mtime: i64, ctime: i64, atime_ns: u32, mtime_ns: u32,
        ctime_ns: u32, mode: u32, links: u32, uid: u32, gid: u32, device: u32, block_size: u32, _flags: u32,
    }
    EntryOut = 128 { node: u64, _generation: u64, entry_seconds: u64, attr_seconds: u64, _nanoseconds: u64, attr: Attr }
    AttrOut = 104 { attr_seconds: u64, _nanoseconds: u64, attr: Attr }
    SetattrIn = 88 {
        valid: u32, _pad: u32, handle: u64, size: u64, _lock_owner: u64, atime: i64, mtime: i64, _ctime: i64,
        atime_ns: u32, mtime_ns: u32, _ctime_ns: u32, mode: u32, _unused: u32, uid: u32, gid: u32, _end: u32,
    }
    StatfsOut = 80 {
        blocks: u64, free_blocks: u64, available_blocks: u64, files: u64, free_files: u64, block_size: u32,
        name_length: u32, fragment_size: u32, _unused: [u32; 7],
    }

    MknodIn = 16 { mode: u32, device: u32, _umask: u32, _pad: u32 }
    MkdirIn = 8 { mode: u32, _umask: u32 }
    Rename2In = 16 { new_parent: u64, flags: u32, _pad: u32 }
    Dirent = 24 { inode: u64, next_offset: u64, name_length: u32, kind: u32 }
    SetxattrIn = 8 { size: u32, flags: i32 }
    XattrSize = 8 { size: u32, _pad: u32 }

    OpenIn = 8 { flags: i32, open_flags: u32 }
    CreateIn = 16 { flags: i32, mode: u32, _umask: u32, open_flags: u32 }
    OpenOut = 16 { handle: u64, open_flags: u32, _backing: u32 }
    FlushIn = 24 { handle: u64, _unused: u64, lock_owner: u64 }
    TransferIn = 40 {
        handle: u64, offset: u64, size: u32, transfer_flags: u32, lock_owner: u64, flags: i32, _pad: u32,
    }
    WriteOut = 8 { size: u32, _pad: u32 }
    FallocateIn = 32 { handle: u64, offset: u64, length: u64, mode: i32, _pad: u32 }
    CopyFileRangeIn = 56 {
        source: u64, source_offset: u64, target_node: u64, target: u64, target_offset: u64, length: u64,
        _flags: u64,
    }
    IoctlIn = 32 { handle: u64, _flags: u32, command: u32, _address: u64, in_size: u32, _out_size: u32 }
    IoctlOut = 16 { _result: i32, _unused: [u32; 3] }

    FileLock = 24 { start: u64, end: u64, kind: i32, pid: u32 }
    LockIn = 48 { handle: u64, owner: u64, lock: FileLock, flags: u32, _pad: u32 }
}
