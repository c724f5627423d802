//! Inspects the thread behind a request through `/proc`.
//!
//! A thread in `execve` can hold a lock that its `syscall`, `stat`, `maps` and `mem` files need, and on some kernels its
//! `wchan`, while it waits for its asynchronous requests. And any caller can make its `maps`, `mem` and `fdinfo` wait for
//! ever. So these files are read through [`Inspections`](super::Inspections), but for the `syscall` and the `stack` of a thread
//! that waits for the request.

use std::cell::OnceCell;
use std::io::{self, Read};
use std::path::PathBuf;
use std::sync::LazyLock;
use std::task::Poll;
use std::time::Duration;

use catena_client::Owners;
use rustix::thread::CapabilitySet;

use super::abi::InHeader;
use super::caller_memory::{CallerWrite, Source, Submission};
use super::compat::{RawCall, Width};
use super::computation::{Computation, USER_TICKS};
use super::fatal_signals::shows_fatal_signal;
use super::inspections::open_proc;
use super::kernel_functions;
use super::thread_state::{ProcessorUse, ThreadState};

/// The processor time that a thread may use between sending a request and sleeping. It takes microseconds, but a
/// running thread's count can lag by a tick of 10 ms.
pub const MAX_RUN_TIME_BEFORE_SLEEP: Duration = Duration::from_millis(20);
/// The pause between two looks at a thread starts here, and grows by a quarter each time.
const MIN_POLL_INTERVAL: Duration = Duration::from_micros(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Far longer than a thread takes to act on an answer.
const AMPLE_RUN_TIME: Duration = Duration::from_micros(500);
/// The place of the `PF_` flags, for [`stat_field`].
const FLAGS: usize = 6;
/// About 7 ms of pauses.
const BRIEF_POLLS: usize = 20;

/// Whether a signal will end the thread as soon as its call returns.
pub fn is_dying(thread: u32) -> bool {
    let status = read_whole(thread, "status").unwrap_or_default();
    shows_sigkill(&status) || shows_fatal_signal(&status)
}

pub(super) fn shows_sigkill(status: &str) -> bool {
    let masks =
        status.lines().filter_map(|line| line.strip_prefix("SigPnd:").or(line.strip_prefix("ShdPnd:")));
    let mut masks = masks.filter_map(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    masks.any(|mask| mask & 1 << (libc::SIGKILL - 1) != 0)
}

/// Whether the thread is in `execve`, and has left its old program. Only then does it have memory, but none that is
/// executable. No thread can make this wait.
pub fn is_between_programs(thread: u32) -> bool {
    let status = read_whole(thread, "status").unwrap_or_default();
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    ["VmExe:", "VmLib:"].map(field) == [Some("0 kB"); 2]
}

/// What a caller may do to an inode, apart from what its user ID allows.
pub struct Rights {
    pub groups: Vec<u32>,
    pub capabilities: CapabilitySet,
}

/// The rights of a request's caller over an inode with these `owners`. `None` for a thread that cannot be seen, or that
/// made the request in another user's name, as on an overlay file system.
pub fn rights(InHeader { pid: thread, uid, gid, .. }: InHeader, owners: Owners) -> Option<Rights> {
    let status = read_whole(thread, "status")?;
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
    numbers(field("Uid:")?).nth(3).filter(|&file_system_uid| file_system_uid == uid)?;
    // A capability covers only the files of the users and groups in the thread's user namespace.
    let is_mapped = |file, id: u32| {
        let Some(map) = read_whole(thread, file) else { return false };
        let covers = |line| match Vec::from_iter(numbers(line))[..] {
            [_, first, count] => id.checked_sub(first).is_some_and(|index| index < count),
            _ => false,
        };
        std::fs::read_to_string(format!("/proc/self/{file}")).is_ok_and(|ours| ours == map)
            || map.lines().any(covers)
    };
    let has_capabilities = is_mapped("uid_map", owners.uid) && is_mapped("gid_map", owners.gid);
    let capabilities = u64::from_str_radix(field("CapEff:")?.trim(), 16).ok()?;
    Some(Rights {
        groups: numbers(field("Groups:")?).chain([gid]).collect(),
        capabilities: CapabilitySet::from_bits_retain(if has_capabilities { capabilities } else { 0 }),
    })
}

fn numbers(text: &str) -> impl Iterator<Item = u32> {
    text.split_whitespace().filter_map(|word| word.parse().ok())
}

/// Whether the thread is, or may be, one of the kernel's io_uring workers. They make no system calls, so their
/// `syscall` file means nothing.
pub fn is_io_uring_worker(thread: u32) -> bool {
    stat_field(thread, FLAGS).is_none_or(|flags| flags & libc::PF_IO_WORKER as u64 != 0)
}

/// Whether the thread belongs to no program, as those that serve a loop device.
pub fn is_kernel_thread(thread: u32) -> bool {
    stat_field(thread, FLAGS).is_some_and(|flags| flags & libc::PF_KTHREAD as u64 != 0)
}

/// Whether the thread has acted on a fatal signal, and is not the one that writes the core file.
pub(super) fn has_taken_fatal_signal(thread: u32) -> bool {
    let [signalled, dumps] = [libc::PF_SIGNALED, libc::PF_DUMPCORE].map(|flag| flag as u64);
    stat_field(thread, FLAGS).is_some_and(|flags| flags & (signalled | dumps) == signalled)
}

/// Whether the thread is seen to have left its program, through `execve` or `exit`. No thread can make this wait.
pub fn has_left_program(thread: u32) -> bool {
    match read_whole(thread, "status") {
        Some(status) => !shows_memory(&status) || is_between_programs(thread),
        None => std::fs::exists(directory(thread)).is_ok_and(|exists| !exists),
    }
}

pub(super) fn shows_memory(status: &str) -> bool {
    status.contains("\nVmSize:")
}

/// The kernel function in which the thread sleeps. It is "0" if the thread has woken, or has only just gone to sleep.
pub fn waiting_function(thread: u32) -> io::Result<String> {
    kernel_functions::check()?;
    read(thread, "wchan")
}

/// The kernel functions through which the thread went to sleep. `Ok(None)` if it ran during the look.
pub fn kernel_stack(thread: u32) -> io::Result<Option<String>> {
    kernel_functions::check()?;
    let (used, was_asleep) = (ProcessorUse::of(&directory(thread)), !is_runnable(thread));
    let stack = io::read_to_string(open_proc(thread, "stack")?)?;
    Ok((was_asleep && !is_runnable(thread) && ProcessorUse::of(&directory(thread)) == used).then_some(stack))
}

/// Whether a thread that waits for a `GETATTR` is seen to have sent it only to check a permission.
pub fn awaits_permission_check(thread: u32) -> bool {
    const LOOKS: u32 = 6;
    // Before that, `execve` walked its path under the lock that these files need.
    static MAY_LOOK: LazyLock<bool> = LazyLock::new(|| super::is_linux_at_least((5, 11)));
    if !*MAY_LOOK {
        return false;
    }
    // Until the thread has gone to sleep in this request, some kernels show the stack of an earlier one.
    for look in 0..LOOKS {
        match read(thread, "syscall") {
            Ok(line) if line.starts_with("running") => std::thread::sleep(MIN_POLL_INTERVAL * (1 << look)),
            Ok(_) => return read(thread, "stack").is_ok_and(|stack| stack.contains("] fuse_permission")),
            Err(_) => break,
        }
    }
    false
}

/// The places count from the field after the thread's name, which may hold anything.
pub(super) fn stat_fields<const COUNT: usize>(thread: u32, places: [usize; COUNT]) -> Option<[u64; COUNT]> {
    // Outside `task`, the times and the faults are those of the whole process.
    let stat = read(thread, &format!("task/{thread}/stat")).ok()?;
    let fields = stat.rsplit_once(')')?.1.split_whitespace();
    let found = places.iter().map_while(|&place| fields.clone().nth(place)?.parse().ok());
    Vec::from_iter(found).try_into().ok()
}

fn stat_field(thread: u32, place: usize) -> Option<u64> {
    stat_fields(thread, [place]).map(|[field]| field)
}

/// Whether the thread belongs to this process.
pub fn is_own_thread(thread: u32) -> bool {
    std::fs::exists(format!("/proc/self/task/{thread}")).unwrap_or(false)
}

/// Whether the thread may be waiting for the answer to a request. Only the function in which it sleeps shows that.
pub fn may_await_answer(thread: u32) -> bool {
    const LOOKS: usize = 20;
    // The function is "0" if the kernel hides it, but also if the thread has just woken.
    for _ in 0..LOOKS {
        if ThreadState::of(&directory(thread)) == ThreadState::Runnable {
            return false;
        }
        let function = read(thread, "wchan").unwrap_or_default();
        if function != "0" && kernel_functions::are_known() {
            return function.contains("request_wait_answer") || function.contains("fuse_");
        }
    }
    true
}

/// False also if the kernel does not show that.
pub fn waits_in_synchronous_request(thread: u32) -> bool {
    read(thread, "wchan")
        .is_ok_and(|it| it.contains("request_wait_answer") || it.contains("fuse_simple_request"))
}

/// Whether the kernel keeps the thread in an asynchronous write to a FUSE file, as it does if the write extends the file.
pub fn waits_in_asynchronous_write(thread: u32) -> bool {
    read(thread, "wchan").is_ok_and(|function| function.contains("fuse_direct_IO"))
}

/// Whether the thread has a core, or waits for one.
pub fn is_runnable(thread: u32) -> bool {
    ThreadState::of(&directory(thread)) == ThreadState::Runnable
}

/// The result is true for as long as [`await_progress`] would wait, if that began with the result's first call.
pub fn watch_progress(thread: u32) -> impl FnMut() -> bool {
    let mut first = None;
    move || {
        is_runnable(thread)
            && run_time(thread).is_some_and(|time| time <= *first.get_or_insert(time) + AMPLE_RUN_TIME)
    }
}

/// Returns once a thread that has been answered has acted on the answer: it sleeps again, or has had the processor for
/// far longer than that takes. A thread that waits for a core is waited for, however long that takes.
pub fn await_progress(thread: u32) {
    let (mut is_waiting, mut pause) = (watch_progress(thread), AMPLE_RUN_TIME);
    while is_waiting() {
        std::thread::sleep(pause);
        pause = MAX_POLL_INTERVAL.min(pause + pause / 4);
    }
}

/// A thread's truncate, punch, copy or other change of attributes, which has been answered.
pub struct AnsweredCall {
    thread: u32,
    /// How long the thread had run its own code when it was first seen running.
    user_ticks: OnceCell<Option<u64>>,
}

impl AnsweredCall {
    pub fn of(thread: u32) -> Self {
        Self { thread, user_ticks: OnceCell::new() }
    }

    /// True only if the thread is seen to have left that call, whose remaining waits are all for pages.
    pub fn has_returned(&self) -> bool {
        let thread = self.thread;
        match ThreadState::of(&directory(thread)) {
            ThreadState::Asleep => true,
            _ if is_between_programs(thread) => true,
            ThreadState::Runnable => {
                let ticks = stat_field(thread, USER_TICKS);
                ticks.zip(*self.user_ticks.get_or_init(|| ticks)).is_some_and(|(now, first)| now > first + 1)
            }
            ThreadState::Blocked => {
                // The function is "0" if the thread has just woken, and the call is -1 in a page fault.
                let may_await_page = |it: String| {
                    it == "0" || ["folio", "page", "mapping"].iter().any(|word| it.contains(word))
                };
                let is_other_call = |line: String| {
                    let call = RawCall::parse(&line).filter(|call| !call.may_have_32_bits()).map(interpret);
                    let is_copy = line.starts_with(&format!("{} ", libc::SYS_copy_file_range));
                    line.starts_with('-')
                        || matches!(call, Some(SystemCall::Write(_) | SystemCall::Read { .. }))
                        || (call == Some(SystemCall::Splice) && !is_copy)
                };
                !read(thread, "wchan").map_or(true, may_await_page)
                    || (read(thread, "syscall").is_ok_and(is_other_call) && !is_io_uring_worker(thread))
            }
        }
    }
}

/// What a thread is waiting in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SystemCall {
    /// Of the `write` family.
    Write(CallerWrite),
    /// Of the `read` family.
    Read {
        descriptor: u32,
        /// `None` is the descriptor's position.
        offset: Option<u64>,
        buffer: Source,
    },
    IoSubmit(Submission),
    /// `io_destroy`, `io_uring_enter` or `execve`, in which a thread can wait for a ring that is not mapped.
    OnRing,
    /// It is in no call, and goes on running.
    Computing,
    Truncate {
        descriptor: u32,
        size: u64,
    },
    Rename {
        /// The addresses of the old and the new path.
        paths: [u64; 2],
    },
    /// A call that checks an inode's attributes and follows no path, such as `fstat` or `fchmod`.
    OnDescriptor,
    /// `sendfile`, `splice` or `copy_file_range`.
    Splice,
    /// `open` with `O_CREAT`.
    Create,
    /// `fcntl` with `F_SETLKW`.
    AwaitProcessLock,
    Other,
}

/// Returns `None` for a thread that this process may not inspect.
///
/// A call can be seen only while its thread sleeps, and one that has just sent a request may still be on its
/// way to sleep. If it goes on computing, it left the request to finish by itself. One that gets no core is waited for,
/// so call this only in an inspection.
pub fn system_call(thread: u32) -> Option<SystemCall> {
    match poll_system_call(thread, usize::MAX, |call| Poll::Ready(call.to_native(thread))) {
        Poll::Ready(call) => call,
        Poll::Pending => None,
    }
}

/// As [`system_call`], but waits neither for a thread that gets no core, nor for its memory.
pub fn system_call_if_prompt(thread: u32) -> Poll<Option<SystemCall>> {
    let if_native = |call: RawCall| if call.may_have_32_bits() { Poll::Pending } else { Poll::Ready(call) };
    poll_system_call(thread, BRIEF_POLLS, if_native)
}

fn poll_system_call(
    thread: u32,
    polls: usize,
    to_native: impl Fn(RawCall) -> Poll<RawCall>,
) -> Poll<Option<SystemCall>> {
    let (mut computation, mut pause) = (None, MIN_POLL_INTERVAL);
    for _ in 0..polls {
        match read(thread, "syscall") {
            Ok(line) if line.starts_with("running") => {}
            line => {
                let call = line.ok().and_then(|line| RawCall::parse(&line));
                return call.map_or(Poll::Ready(None), |call| to_native(call).map(interpret).map(Some));
            }
        }
        let is_computing = match &mut computation {
            None => Computation::of(thread).map(|first| computation = Some(first)).map(|()| false),
            Some(watched) => watched.is_seen_or_overdue().inspect(|&is_seen| {
                if !is_seen {
                    std::thread::sleep(pause);
                }
            }),
        };
        if is_computing != Some(false) {
            return Poll::Ready(is_computing.map(|_| SystemCall::Computing));
        }
        pause = MAX_POLL_INTERVAL.min(pause + pause / 4);
    }
    Poll::Pending
}

/// The arguments of the thread's system call, if it is seen to be in the call with this `number`. As [`system_call`], this waits.
pub fn arguments(thread: u32, number: libc::c_long) -> Option<[u64; 6]> {
    raw_call(thread).filter(|call| call.number == number).map(|call| call.arguments)
}

/// Whether the thread's call may set the mode, the owners or the times of a path. As [`system_call`], this waits.
pub fn may_change_attributes(thread: u32) -> Option<bool> {
    const FCHMODAT2: libc::c_long = 452;
    let call = raw_call(thread)?;
    Some(match call.number {
        libc::SYS_fchmodat | FCHMODAT2 | libc::SYS_fchownat | libc::SYS_utimensat => true,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_chmod
        | libc::SYS_chown
        | libc::SYS_lchown
        | libc::SYS_utime
        | libc::SYS_utimes
        | libc::SYS_futimesat => true,
        _ => call.width == Width::Bits32,
    })
}

/// Whether the thread's call may rename, link or remove a name. As [`system_call`], this waits.
pub fn may_change_names(thread: u32) -> Option<bool> {
    let call = raw_call(thread)?;
    Some(match call.number {
        libc::SYS_linkat | libc::SYS_unlinkat => true,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_link | libc::SYS_unlink | libc::SYS_rmdir => true,
        _ => call.width == Width::Bits32 || matches!(interpret(call), SystemCall::Rename { .. }),
    })
}

/// As [`system_call`], this waits.
pub fn raw_call(thread: u32) -> Option<RawCall> {
    system_call(thread)?;
    Some(RawCall::parse(&read(thread, "syscall").ok()?)?.to_native(thread))
}

/// Whether the thread is seen to have an `RLIMIT_FSIZE`.
pub fn has_file_size_limit(thread: u32) -> bool {
    let limits = read(thread, "limits").unwrap_or_default();
    limits
        .lines()
        .filter_map(|line| line.strip_prefix("Max file size"))
        .any(|it| !it.trim_start().starts_with("unlimited"))
}

/// Whether any thread but `except` has a limit on file sizes, and waits for a lock in a write to a FUSE file. This visits all processes.
pub fn is_limited_writer_blocked(except: u32) -> bool {
    let ids_in = |path: PathBuf| {
        let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
        entries.filter_map(|entry| entry.file_name().to_str()?.parse::<u32>().ok())
    };
    let is_blocked = |thread| {
        thread != except
            && waiting_function(thread)
                .is_ok_and(|it| it.starts_with("fuse_") && (it.contains("write") || it.contains("lock")))
    };
    ids_in("/proc".into())
        .filter(|&process| has_file_size_limit(process))
        .any(|process| ids_in(directory(process).join("task")).any(is_blocked))
}

/// Whether the thread is seen to have its process to itself.
pub fn is_only_thread(thread: u32) -> bool {
    std::fs::read_dir(directory(thread).join("task")).is_ok_and(|threads| threads.take(2).count() == 1)
}

/// Whether some thread of the same process has a core, or waits for one.
pub fn has_runnable_sibling(thread: u32) -> bool {
    let mut siblings = std::fs::read_dir(directory(thread).join("task")).into_iter().flatten().flatten();
    siblings.any(|sibling| ThreadState::of(&sibling.path()) == ThreadState::Runnable)
}

fn interpret(RawCall { number, arguments, width, .. }: RawCall) -> SystemCall {
    let write = |descriptor: u64, source, offset: u64, flags: u64| {
        let (descriptor, offset) = (Some(descriptor as u32), (offset != u64::MAX).then_some(offset));
        SystemCall::Write(CallerWrite { descriptor, offset, flags: flags as i32, source })
    };
    let read = |descriptor: u64, buffer, offset: u64| {
        let has_offset = !matches!(number, libc::SYS_read | libc::SYS_readv) && offset != u64::MAX;
        SystemCall::Read { descriptor: descriptor as u32, offset: has_offset.then_some(offset), buffer }
    };
    match (number, &arguments) {
        (libc::SYS_read | libc::SYS_pread64, &[descriptor, address, length, offset, ..]) => {
            read(descriptor, Source::Buffer { address, length }, offset)
        }
        (
            libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2,
            &[descriptor, address, count, offset, ..],
        ) => read(descriptor, Source::Vector { address, count, width }, offset),
        (libc::SYS_write | libc::SYS_pwrite64, &[descriptor, address, length, offset, ..]) => {
            let offset = if number == libc::SYS_write { u64::MAX } else { offset };
            write(descriptor, Source::Buffer { address, length }, offset, 0)
        }
        (libc::SYS_writev | libc::SYS_pwritev, &[descriptor, address, count, offset, ..]) => {
            let offset = if number == libc::SYS_writev { u64::MAX } else { offset };
            write(descriptor, Source::Vector { address, count, width }, offset, 0)
        }
        (libc::SYS_pwritev2, &[descriptor, address, count, offset, _, flags, ..]) => {
            write(descriptor, Source::Vector { address, count, width }, offset, flags)
        }
        (libc::SYS_io_submit, &[_, count, list_address, ..]) => {
            SystemCall::IoSubmit(Submission { list_address, count, width })
        }
        (libc::SYS_io_destroy | libc::SYS_io_uring_enter | libc::SYS_execve | libc::SYS_execveat, _) => {
            SystemCall::OnRing
        }
        (libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range, _) => SystemCall::Splice,
        (libc::SYS_ftruncate, &[descriptor, size, ..]) => {
            SystemCall::Truncate { descriptor: descriptor as u32, size }
        }
        (libc::SYS_fcntl, &[_, command, ..]) if command as i32 == libc::F_SETLKW => {
            SystemCall::AwaitProcessLock
        }
        (libc::SYS_openat, &[_, _, flags, ..]) if flags as i32 & libc::O_CREAT != 0 => SystemCall::Create,
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_open, &[_, flags, ..]) if flags as i32 & libc::O_CREAT != 0 => SystemCall::Create,
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_creat, _) => SystemCall::Create,
        (libc::SYS_renameat2, &[_, old, _, new, ..]) => SystemCall::Rename { paths: [old, new] },
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_rename, &[old, new, ..]) => SystemCall::Rename { paths: [old, new] },
        #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
        (libc::SYS_renameat, &[_, old, _, new, ..]) => SystemCall::Rename { paths: [old, new] },
        (libc::SYS_fchdir | libc::SYS_fstat | libc::SYS_fchmod | libc::SYS_fchown, _)
        | (libc::SYS_fgetxattr | libc::SYS_fsetxattr | libc::SYS_fremovexattr, _)
        | (libc::SYS_fallocate, _)
        | (libc::SYS_utimensat, &[_, 0, ..]) => SystemCall::OnDescriptor,
        (libc::SYS_newfstatat, &[_, _, _, flags, ..]) | (libc::SYS_statx, &[_, _, flags, ..])
            if flags as i32 & libc::AT_EMPTY_PATH != 0 =>
        {
            SystemCall::OnDescriptor
        }
        _ => SystemCall::Other,
    }
}

/// The processor time that the thread has used.
pub fn run_time(thread: u32) -> Option<Duration> {
    ProcessorUse::of(&directory(thread)).map(|used| used.run_time)
}

fn directory(thread: u32) -> PathBuf {
    format!("/proc/{thread}").into()
}

/// The descriptor's position, if it is open on `inode`. Before Linux 5.14 the inode does not show, and any file passes.
pub fn position_in(thread: u32, descriptor: u32, inode: u64) -> Option<u64> {
    let about = read(thread, &format!("fdinfo/{descriptor}")).ok()?;
    let field = |name| about.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
    field("pos:").filter(|_| field("ino:").is_none_or(|shown| shown == inode))
}

/// A thread's name need not be UTF-8: the kernel cuts it at 15 bytes, even within a character.
pub(super) fn read_whole(thread: u32, file: &str) -> Option<String> {
    Some(String::from_utf8_lossy(&std::fs::read(directory(thread).join(file)).ok()?).into())
}

/// The start of one of the thread's files.
fn read(thread: u32, file: &str) -> io::Result<String> {
    let mut text = [0; 512];
    let length = open_proc(thread, file)?.read(&mut text)?;
    Ok(String::from_utf8_lossy(&text[..length]).into())
}
