//! What `/proc` tells of the thread behind a request. Of one in another process namespace, it tells nothing.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use zerocopy::IntoBytes;

/// In processor time. It takes microseconds, but a running thread's count can lag by a tick of 10 ms.
const LONGEST_WAY_TO_SLEEP: Duration = Duration::from_millis(20);
const LOOK_INTERVAL: Duration = Duration::from_micros(20);
const COMPARED_BYTES: usize = 256;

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
    let stat = read(thread, "stat");
    let flags = stat.rsplit_once(')').and_then(|(_, fields)| fields.split_whitespace().nth(6));
    flags.and_then(|flags| flags.parse::<i32>().ok()).is_some_and(|flags| flags & libc::PF_IO_WORKER != 0)
}

/// Returns once a thread that has been answered has acted on the answer: it sleeps again, or has had the processor for
/// far longer than that takes. A thread that never gets the processor is given up on.
pub fn await_progress(thread: u32) {
    const AMPLE: Duration = Duration::from_micros(500);
    let Some(first) = run_time(thread) else { return };
    for _ in 0..2000 {
        let is_runnable =
            read(thread, "stat").rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('R'));
        if !is_runnable || run_time(thread).is_none_or(|time| time > first + AMPLE) {
            return;
        }
        std::thread::sleep(Duration::from_micros(500));
    }
}

/// What a thread is waiting in.
#[derive(Debug, PartialEq, Eq)]
pub enum SystemCall {
    Pwritev2(Pwritev2),
    IoSubmit,
    IoUringEnter,
    Other,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Pwritev2 {
    thread: u32,
    descriptor: u32,
    vector_address: u64,
    vector_length: u64,
    pub flags: i32,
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
            return parse_call(thread, &line);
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

fn parse_call(thread: u32, line: &str) -> Option<SystemCall> {
    let mut words = line.split_whitespace();
    let number = words.next()?.parse().ok()?;
    let arguments = words.filter_map(|word| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok());
    Some(match (number, &*Vec::from_iter(arguments)) {
        (libc::SYS_pwritev2, &[descriptor, vector_address, vector_length, _, _, flags, ..]) => {
            let (descriptor, flags) = (descriptor as u32, flags as i32);
            SystemCall::Pwritev2(Pwritev2 { thread, descriptor, vector_address, vector_length, flags })
        }
        (libc::SYS_io_submit, _) => SystemCall::IoSubmit,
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

impl Pwritev2 {
    /// Before Linux 5.14 it does not show, and any file passes.
    pub fn is_to(&self, inode: u64) -> bool {
        let about = read(self.thread, &format!("fdinfo/{}", self.descriptor));
        let shown = about.lines().find_map(|line| line.strip_prefix("ino:"));
        shown.is_none_or(|number| number.trim().parse() == Ok(inode))
    }

    /// Whether its first bytes are those of `bytes`. If its memory is closed to this process, any pass.
    pub fn begins_like(&self, bytes: &[u8]) -> bool {
        self.first_bytes()
            .ok()
            .is_none_or(|first| first.iter().zip(bytes).all(|(ours, theirs)| ours == theirs))
    }

    fn first_bytes(&self) -> std::io::Result<Vec<u8>> {
        let memory = File::open(format!("/proc/{}/mem", self.thread))?;
        let mut vector = vec![[0_usize; 2]; self.vector_length.min(libc::UIO_MAXIOV as u64) as usize];
        memory.read_exact_at(vector.as_mut_bytes(), self.vector_address)?;
        let [address, length] = vector.into_iter().find(|&[_, length]| length > 0).unwrap_or_default();
        let mut bytes = vec![0; length.min(COMPARED_BYTES)];
        memory.read_exact_at(&mut bytes, address as u64).map(|()| bytes)
    }
}

/// For the short files, which one `read` gives whole.
fn read(thread: u32, file: &str) -> String {
    let mut text = [0; 512];
    let length = File::open(format!("/proc/{thread}/{file}")).and_then(|mut file| file.read(&mut text));
    String::from_utf8_lossy(&text[..length.unwrap_or(0)]).into()
}
