//! The system calls of 32-bit programs, which `/proc` shows with their own numbers and layouts, and does not mark.

use std::os::unix::fs::FileExt;

use libc::c_long;

use super::inspections::open_proc;

/// The size of a caller's pointers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Width {
    Bits32,
    Bits64,
}

const IS_X86: bool = cfg!(target_arch = "x86_64");
/// `syscall`, or `svc #0`.
const NATIVE_INSTRUCTION: &[u8] = if IS_X86 { &[0x0F, 0x05] } else { &[0x01, 0x00, 0x00, 0xD4] };

const FTRUNCATE64: c_long = 194;
/// Each call's native number, and its numbers on i386 and on ARM.
const NUMBERS: [(c_long, c_long, c_long); 25] = [
    (libc::SYS_read, 3, 3),
    (libc::SYS_write, 4, 4),
    (libc::SYS_readv, 145, 145),
    (libc::SYS_writev, 146, 146),
    (libc::SYS_pread64, 180, 180),
    (libc::SYS_pwrite64, 181, 181),
    (libc::SYS_preadv, 333, 361),
    (libc::SYS_pwritev, 334, 362),
    (libc::SYS_preadv2, 378, 392),
    (libc::SYS_pwritev2, 379, 393),
    (libc::SYS_ftruncate, 93, 93),
    (libc::SYS_ftruncate, FTRUNCATE64, FTRUNCATE64),
    (libc::SYS_io_submit, 248, 246),
    (libc::SYS_io_destroy, 246, 244),
    (libc::SYS_io_uring_enter, 426, 426),
    (libc::SYS_execve, 11, 11),
    (libc::SYS_execveat, 358, 387),
    (libc::SYS_sendfile, 187, 187),
    (libc::SYS_sendfile, 239, 239),
    (libc::SYS_splice, 313, 340),
    (libc::SYS_copy_file_range, 377, 391),
    (libc::SYS_fcntl, 55, 55),
    (libc::SYS_fcntl, 221, 221),
    (libc::SYS_openat, 295, 322),
    (libc::SYS_openat2, 437, 437),
];

/// A line of `/proc/TID/syscall`.
#[derive(Clone, Copy)]
pub struct RawCall {
    pub number: c_long,
    pub arguments: [u64; 6],
    pub width: Width,
    stack: u64,
    next_instruction: u64,
}

impl RawCall {
    /// Takes the call for a native one.
    pub fn parse(line: &str) -> Option<Self> {
        let mut words = line.split_whitespace();
        let number = words.next()?.parse().ok()?;
        let values = words.filter_map(|word| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok());
        // A thread that is in no call shows no arguments.
        let [arguments @ .., stack, next_instruction] =
            <[u64; 8]>::try_from(Vec::from_iter(values)).unwrap_or_default();
        Some(Self { number, arguments, width: Width::Bits64, stack, next_instruction })
    }

    /// On x86, 64-bit code can make 32-bit calls too.
    pub fn may_have_32_bits(&self) -> bool {
        let fit = |values: &[u64]| values.iter().all(|value| value >> 32 == 0);
        self.next_instruction != 0
            && (fit(&[self.stack, self.next_instruction])
                || (IS_X86
                    && fit(&self.arguments[..3])
                    && self.native_number().is_some_and(|it| it != self.number)))
    }

    /// The native call that does the same. This may read the caller's code, so call it only in an inspection.
    pub fn to_native(self, thread: u32) -> Self {
        let has_other_instruction = || {
            let mut found = [0; NATIVE_INSTRUCTION.len()];
            let address = self.next_instruction.wrapping_sub(found.len() as u64);
            let read = open_proc(thread, "mem").and_then(|it| it.read_exact_at(&mut found, address));
            read.is_ok() && found != NATIVE_INSTRUCTION
        };
        if self.may_have_32_bits() && has_other_instruction() { self.translate() } else { self }
    }

    /// For an `fcntl` about a lock: where its `struct flock` has the start, and how long that field is. The length follows it.
    pub fn lock_offsets(&self) -> (u64, Width) {
        let has_short_offsets =
            matches!(self.arguments[1] as i32, libc::F_GETLK | libc::F_SETLK | libc::F_SETLKW);
        match self.width {
            Width::Bits32 if has_short_offsets => (4, Width::Bits32),
            // i386 does not align 64-bit fields.
            Width::Bits32 if IS_X86 => (4, Width::Bits64),
            _ => (8, Width::Bits64),
        }
    }

    fn native_number(&self) -> Option<c_long> {
        let found = NUMBERS.iter().find(|&&(_, x86, arm)| self.number == if IS_X86 { x86 } else { arm });
        found.map(|&(native, ..)| native)
    }

    fn translate(self) -> Self {
        let number = self.native_number().unwrap_or(-1);
        let mut arguments = self.arguments.map(|value| u64::from(value as u32));
        if self.number == FTRUNCATE64 {
            let low = if IS_X86 { 1 } else { 2 };
            arguments[1] = arguments[low] | arguments[low + 1] << 32;
        }
        // An offset takes two registers. On ARM, that of `pread64` begins at an even one.
        let low = if !IS_X86 && matches!(number, libc::SYS_pread64 | libc::SYS_pwrite64) { 4 } else { 3 };
        arguments[3] = arguments[low] | arguments[low + 1] << 32;
        Self { number, arguments, width: Width::Bits32, ..self }
    }
}
