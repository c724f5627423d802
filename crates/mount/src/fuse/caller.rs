//! What `/proc` tells of the thread behind a request. Of one in another process namespace, it tells nothing.

use std::fs::File;
use std::io::Read;
use std::time::Duration;

use super::asked::{AskedWrite, Source};

/// In processor time. It takes microseconds, but a running thread's count can lag by a tick of 10 ms.
const LONGEST_WAY_TO_SLEEP: Duration = Duration::from_millis(20);
const LOOK_INTERVAL: Duration = Duration::from_micros(20);

/// The kernel turns every fatal signal into a pending SIGKILL on each thread.
pub fn is_dying(thread: u32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{thread}/status")).unwrap_or_default();
    let masks =
        status.lines().filter_map(|line| line.strip_prefix("SigPnd:").or(line.strip_prefix("ShdPnd:")));
    let mut masks = masks.filter_map(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    masks.any(|mask| mask & 1 << (libc::SIGKILL - 1) != 0)
}

/// The kernel's workers for io_uring make no system calls, so what they show for one means nothing.
pub fn works_for_ring(thread: u32) -> bool {
    state_and_flags(thread).is_some_and(|(_, flags)| flags & libc::PF_IO_WORKER as u32 != 0)
}

fn state_and_flags(thread: u32) -> Option<(char, u32)> {
    let stat = read(thread, "stat");
    // They follow the thread's name, which may hold anything.
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
    Some((fields.next()?.parse().ok()?, fields.nth(5)?.parse().ok()?))
}

/// Returns once a thread that has been answered has acted on the answer: it sleeps again, or has had the processor for
/// far longer than that takes. A thread that never gets the processor is given up on.
pub fn await_progress(thread: u32) {
    const AMPLE: Duration = Duration::from_micros(500);
    let Some(first) = run_time(thread) else { return };
    for _ in 0..2000 {
        let is_runnable = state_and_flags(thread).is_some_and(|(state, _)| state == 'R');
        if !is_runnable || run_time(thread).is_none_or(|time| time > first + AMPLE) {
            return;
        }
        std::thread::sleep(Duration::from_micros(500));
    }
}

/// What a thread is waiting in.
#[derive(Debug, PartialEq, Eq)]
pub enum SystemCall {
    /// Of the `write` family. Its offset is left out.
    Write(AskedWrite),
    IoSubmit {
        list_address: u64,
        count: u64,
    },
    IoUringEnter,
    Truncate,
    Other,
}

/// Returns `None` for a thread that this process may not inspect.
///
/// A call can be seen only while its thread sleeps, and one that has just sent a request may still be on its
/// way to sleep, however long it must wait for a processor. But if it goes on computing, it left the request
/// to finish by itself.
pub fn system_call(thread: u32) -> Option<SystemCall> {
    let mut first_run_time = None;
    loop {
        let line = read(thread, "syscall");
        if !line.starts_with("running") {
            return parse_call(&line);
        }
        let run_time = run_time(thread)?;
        match first_run_time {
            None => first_run_time = Some(run_time),
            Some(first) if run_time.saturating_sub(first) > LONGEST_WAY_TO_SLEEP => {
                return Some(SystemCall::Other);
            }
            Some(_) => std::thread::sleep(LOOK_INTERVAL),
        }
    }
}

fn parse_call(line: &str) -> Option<SystemCall> {
    let mut words = line.split_whitespace();
    let number = words.next()?.parse().ok()?;
    let arguments = words.filter_map(|word| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok());
    let write = |descriptor: u64, source, flags: u64| {
        SystemCall::Write(AskedWrite {
            descriptor: Some(descriptor as u32),
            offset: None,
            flags: flags as i32,
            source,
        })
    };
    Some(match (number, &*Vec::from_iter(arguments)) {
        (libc::SYS_write | libc::SYS_pwrite64, &[descriptor, address, length, ..]) => {
            write(descriptor, Source::Buffer { address, length }, 0)
        }
        (libc::SYS_writev | libc::SYS_pwritev, &[descriptor, address, count, ..]) => {
            write(descriptor, Source::Vector { address, count }, 0)
        }
        (libc::SYS_pwritev2, &[descriptor, address, count, _, _, flags, ..]) => {
            write(descriptor, Source::Vector { address, count }, flags)
        }
        (libc::SYS_io_submit, &[_, count, list_address, ..]) => SystemCall::IoSubmit { list_address, count },
        (libc::SYS_ftruncate, _) => SystemCall::Truncate,
        (libc::SYS_io_uring_enter, _) => SystemCall::IoUringEnter,
        _ => SystemCall::Other,
    })
}

/// `None` also on a kernel that keeps no such count, and shows zeros.
fn run_time(thread: u32) -> Option<Duration> {
    let counts = read(thread, "schedstat");
    let nanoseconds = counts.split_whitespace().next()?.parse().ok()?;
    (!counts.starts_with("0 0 0")).then_some(Duration::from_nanos(nanoseconds))
}

/// Before Linux 5.14 it does not show, and any file passes.
pub fn is_open_on(thread: u32, descriptor: u32, inode: u64) -> bool {
    let about = read(thread, &format!("fdinfo/{descriptor}"));
    let shown = about.lines().find_map(|line| line.strip_prefix("ino:"));
    shown.is_none_or(|number| number.trim().parse() == Ok(inode))
}

/// For the short files, which one `read` gives whole.
fn read(thread: u32, file: &str) -> String {
    let mut text = [0; 512];
    let length = File::open(format!("/proc/{thread}/{file}")).and_then(|mut file| file.read(&mut text));
    String::from_utf8_lossy(&text[..length.unwrap_or(0)]).into()
}
