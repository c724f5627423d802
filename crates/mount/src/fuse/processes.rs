//! Looks in `/proc` at whole processes: which files of this mount they have open or mapped, and through which handles.
//!
//! `/proc` does not show a descriptor's handle. So a *probe* borrows the descriptor and tests for a lock through it, and the mount
//! answers that request with the handle in it. A probe's `statfs` likewise shows whether a descriptor's bind mount is read-only.

use std::collections::HashSet;
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::sync::mpsc::sync_channel;
use std::time::Duration;

use catena_types::Moment;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, RawDir, StatVfsMountFlags, Statx, StatxFlags, fstatvfs, statx};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use zerocopy::IntoBytes;

use super::abi::{FileLock, StatfsOut, opcode};
use super::budgets::{Budget, DESCRIPTOR_BYTES};
use super::caller_memory::CallerMemory;
use super::own_calls::{close_descriptors_except, this_thread};
use super::{DeviceNumber, Request, own_mount};

/// The threads that are probing.
static PROBING: Mutex<Vec<u32>> = Mutex::new(Vec::new());

/// Whether the thread has gone, or has given up its memory, which it does just before it closes its files.
pub fn is_exiting(thread: u32) -> bool {
    status_field(thread, "VmSize:").is_none()
}

/// As [`is_exiting`], but gives `None` where that would wait for a free descriptor.
pub fn try_is_exiting(thread: u32) -> Option<bool> {
    let status = super::thread_state::try_read_status(format!("/proc/{thread}").as_ref()).ok()?;
    Some(!super::caller::shows_memory(&String::from_utf8_lossy(&status.unwrap_or_default())))
}

/// Whether this process may not look at the thread's descriptors.
pub fn is_hidden(thread: u32) -> bool {
    descriptors_of(thread, &Budget::unlimited())
        .is_err_and(|error| error.kind() == ErrorKind::PermissionDenied)
}

/// The user as whom the thread opens files, or `None` if it has gone.
pub fn user_of(thread: u32) -> Option<u32> {
    status_field(thread, "Uid:")?.split_whitespace().nth(3)?.parse().ok()
}

/// Whether two threads belong to one process.
pub fn are_siblings(thread: u32, other: u32) -> bool {
    std::fs::exists(format!("/proc/{thread}/task/{other}")).unwrap_or(true)
}

/// The minor and major page faults of the thread's process, and of the children that it has waited for.
pub fn page_faults(thread: u32) -> Option<u64> {
    sum_of_stat_fields(thread, 10..14)
}

/// When the thread was created, rounded down.
pub fn started_at(thread: u32) -> Option<Moment> {
    let ticks = sum_of_stat_fields(thread, 22..23)?;
    Some(Moment(Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second())))
}

/// The fields are numbered as in `proc_pid_stat(5)`.
fn sum_of_stat_fields(thread: u32, fields: Range<usize>) -> Option<u64> {
    let stat = std::fs::read(format!("/proc/{thread}/stat")).ok()?;
    let stat = String::from_utf8_lossy(&stat);
    let from_third = stat.rsplit_once(')')?.1.split_whitespace();
    from_third.skip(fields.start - 3).take(fields.len()).map(|count| count.parse::<u64>().ok()).sum()
}

pub(super) fn status_field(thread: u32, name: &str) -> Option<String> {
    let status = super::thread_state::read_status(format!("/proc/{thread}").as_ref())?;
    String::from_utf8_lossy(&status).lines().find_map(|line| Some(line.strip_prefix(name)?.trim().into()))
}

/// One live thread of each process.
pub fn all() -> io::Result<Vec<u32>> {
    let threads = |process| numbers_in(&format!("/proc/{process}/task")).unwrap_or_default().into_iter();
    let live = |process| threads(process).find(|&thread| !is_exiting(thread));
    Ok(numbers_in("/proc")?.into_iter().filter_map(live).collect())
}

pub(super) fn numbers_in(directory: &str) -> io::Result<Vec<u32>> {
    let entries = std::fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    Ok(entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect())
}

/// The handles of the thread's descriptors for `inode`. Call it only in an [inspection](super::Inspections).
pub fn handles_of(thread: u32, inode: u64, budget: &Budget) -> io::Result<Vec<u64>> {
    let mut descriptors = descriptors_of(thread, budget)?;
    descriptors.retain(|&(_, other)| other == inode);
    let handles = if descriptors.is_empty() {
        Vec::new()
    } else {
        probe(move |borrowed| borrow(thread, &descriptors, borrowed))?
    };
    // An exiting thread shows no descriptors, whichever it had when it made its request.
    if is_exiting(thread) && !super::caller::is_kernel_thread(thread) {
        Err(ErrorKind::NotFound.into())
    } else {
        Ok(handles)
    }
}

/// Whether the thread has `inode` open through a mount that is not read-only. It fails if the thread shows no descriptor for it.
/// Call it only in an inspection.
///
/// The thread's `mountinfo` would not do: that lacks a mount that is detached, outside its root, or in another namespace.
pub fn has_writable_mount(thread: u32, inode: u64) -> io::Result<bool> {
    let descriptors = descriptors_of(thread, &Budget::unlimited())?;
    probe(move |_| {
        let mut outcome = Err(io::Error::other("it shows no descriptor for the file"));
        for (descriptor, _) in descriptors.into_iter().filter(|&(_, other)| other == inode) {
            let link = format!("/proc/{thread}/fd/{descriptor}");
            let Ok(copy) = rustix::fs::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) else {
                continue;
            };
            if is_copy_of(copy.as_raw_fd(), inode)? {
                if !fstatvfs(&copy)?.f_flag.contains(StatVfsMountFlags::RDONLY) {
                    return Ok(true);
                }
                outcome = Ok(false);
            }
        }
        outcome
    })
}

/// The inodes that the thread can store to, or could map for that. Call it only in an inspection.
pub fn mappable_files(thread: u32, budget: &Budget) -> io::Result<HashSet<u64>> {
    let is_writable = |&(descriptor, _): &(u32, u64)| is_writable(thread, descriptor);
    // A file that is mapped and closed meanwhile shows in one of the two, in this order.
    let mut files =
        HashSet::from_iter(descriptors_of(thread, budget)?.into_iter().filter(is_writable).map(|it| it.1));
    let (ours, memory) = (own_mount::number()?, CallerMemory::new(thread));
    memory.maps_file(budget, |it| {
        files.extend((it.device == ours && memory.can_store_to(it)).then_some(it.inode));
        false
    })?;
    Ok(files)
}

/// Whether the thread's descriptor is open for writing.
pub fn is_writable(thread: u32, descriptor: u32) -> bool {
    let link = std::fs::symlink_metadata(format!("/proc/{thread}/fd/{descriptor}"));
    link.is_ok_and(|link| link.mode() & libc::S_IWUSR != 0)
}

/// Each of the thread's descriptors on this mount, with its inode.
fn descriptors_of(thread: u32, budget: &Budget) -> io::Result<Vec<(u32, u64)>> {
    descriptors_on(thread, own_mount::number()?, budget)
}

/// The same for the mount on `device`.
pub fn descriptors_on(thread: u32, device: DeviceNumber, budget: &Budget) -> io::Result<Vec<(u32, u64)>> {
    open_files(thread, budget, |descriptor, file| Some((descriptor, inode_on(device, file)?)))
}

/// Offers each of the thread's descriptors, with what the kernel remembers of its file.
pub fn open_files<T>(
    thread: u32,
    budget: &Budget,
    pick: impl Fn(u32, &Statx) -> Option<T>,
) -> io::Result<Vec<T>> {
    let directory = super::open_proc(thread, "fd")?;
    // Since Linux 6.2 this is the number of descriptors, so a look that cannot end does not begin.
    let paid = directory.metadata()?.len() as usize;
    budget.spend(paid * DESCRIPTOR_BYTES)?;
    // The kernel does work for each name that fits.
    let mut names = [MaybeUninit::uninit(); 2048];
    let (mut entries, mut count, mut found) = (RawDir::new(&directory, &mut names), 0, Vec::new());
    while let Some(entry) = entries.next() {
        let Some(descriptor) = entry?.file_name().to_str().ok().and_then(|it| it.parse().ok()) else {
            continue;
        };
        count += 1;
        // A budget that has been cancelled fails this too.
        budget.spend(if count > paid { DESCRIPTOR_BYTES } else { 1 })?;
        let file = file_at(&format!("/proc/{thread}/fd/{descriptor}"))?;
        found.extend(file.and_then(|file| pick(descriptor, &file)));
    }
    Ok(found)
}

/// `None` for a descriptor that has been closed, or is on another file system. Sends no request.
pub fn inode_at(link: &str, ours: DeviceNumber) -> io::Result<Option<u64>> {
    Ok(file_at(link)?.and_then(|file| inode_on(ours, &file)))
}

fn inode_on(device: DeviceNumber, file: &Statx) -> Option<u64> {
    (DeviceNumber(file.stx_dev_major, file.stx_dev_minor) == device).then_some(file.stx_ino)
}

fn file_at(link: &str) -> io::Result<Option<Statx>> {
    match statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()) {
        Ok(file) => Ok(Some(file)),
        Err(errno @ (Errno::ACCESS | Errno::PERM | Errno::NOMEM)) => Err(errno.into()),
        Err(_) => Ok(None),
    }
}

/// Runs `look` on a thread with a table of descriptors of its own. Those that it adds to its argument are closed afterwards.
fn probe<T: Send + 'static>(
    look: impl FnOnce(&mut Vec<OwnedFd>) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (finish, finished) = sync_channel(1);
    let work = move || {
        PROBING.lock().push(this_thread());
        let mut borrowed = Vec::new();
        let _ = finish
            .send(close_descriptors_except(None).map_err(io::Error::from).and_then(|()| look(&mut borrowed)));
        // A close can wait for the very request that is being checked, so it comes after the answer.
        drop(borrowed);
        PROBING.lock().retain(|&other| other != this_thread());
    };
    std::thread::Builder::new().name("probe".into()).spawn(work)?;
    finished.recv().map_err(io::Error::other)?
}

/// Copies the descriptors into this thread's table, and returns their handles.
fn borrow(thread: u32, descriptors: &[(u32, u64)], borrowed: &mut Vec<OwnedFd>) -> io::Result<Vec<u64>> {
    let (process, mut handles) = (open_pidfd(thread)?, Vec::new());
    for &(descriptor, inode) in descriptors {
        let copy = match pidfd_getfd(&process, descriptor as RawFd, PidfdGetfdFlags::empty()) {
            Err(Errno::BADF) => continue,
            copy => copy?,
        };
        let number = copy.as_raw_fd();
        borrowed.push(copy);
        if is_copy_of(number, inode)? {
            handles.extend(handle_of(number)?);
        }
    }
    Ok(handles)
}

/// A process may reuse a descriptor's number before that has been copied.
fn is_copy_of(copy: RawFd, inode: u64) -> io::Result<bool> {
    Ok(inode_at(&format!("/proc/thread-self/fd/{copy}"), own_mount::number()?)? == Some(inode))
}

/// Before Linux 6.9 only a process's first thread has one. The others normally share its descriptors.
fn open_pidfd(thread: u32) -> io::Result<OwnedFd> {
    const PIDFD_THREAD: PidfdFlags = PidfdFlags::from_bits_retain(libc::O_EXCL as u32);
    let open = |id: Option<i32>, flags| pidfd_open(id.and_then(Pid::from_raw).ok_or(Errno::SRCH)?, flags);
    let process = || status_field(thread, "Tgid:")?.parse().ok();
    Ok(open(Some(thread as i32), PIDFD_THREAD).or_else(|_| open(process(), PidfdFlags::empty()))?)
}

/// An `O_PATH` descriptor has none.
fn handle_of(descriptor: RawFd) -> io::Result<Option<u64>> {
    let mut lock = libc::flock { l_type: libc::F_RDLCK as _, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    // SAFETY: the command takes a `flock`, which outlives the call.
    match unsafe { libc::fcntl(descriptor, libc::F_GETLK, &mut lock) } {
        0 => Ok(Some(lock.l_start as u64)),
        _ if io::Error::last_os_error().raw_os_error() == Some(libc::EBADF) => Ok(None),
        _ => Err(io::Error::last_os_error()),
    }
}

/// `None` unless the request comes from a probe.
pub fn answer_probe(Request { header, arguments }: &Request) -> Option<Vec<u8>> {
    if !matches!(header.opcode, opcode::GETLK | opcode::FLUSH | opcode::STATFS)
        || !PROBING.lock().contains(&header.pid)
    {
        return None;
    } else if header.opcode == opcode::STATFS {
        return Some(StatfsOut::default().as_bytes().to_vec());
    }
    let handle = arguments.clone().take().ok()?;
    let lock = FileLock { start: handle, end: handle, kind: libc::F_RDLCK, pid: 0 };
    Some(if header.opcode == opcode::GETLK { lock.as_bytes().to_vec() } else { Vec::new() })
}
