//! What `/proc` tells of the thread behind a request. Of one in another process namespace, it tells nothing.

/// The kernel turns every fatal signal into a pending SIGKILL on each thread.
pub fn is_dying(thread: u32) -> bool {
    let status = read(thread, "status");
    let masks =
        status.lines().filter_map(|line| line.strip_prefix("SigPnd:").or(line.strip_prefix("ShdPnd:")));
    let mut masks = masks.filter_map(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    masks.any(|mask| mask & 1 << (libc::SIGKILL - 1) != 0)
}

pub fn is_submitting_io(thread: u32) -> bool {
    // The thread has sent its request, but may not be asleep yet, and until then its call cannot be seen.
    for _ in 0..1000 {
        match read(thread, "syscall").split_whitespace().next() {
            Some("running") => std::thread::sleep(std::time::Duration::from_micros(100)),
            call => return call.is_some_and(|number| number.parse() == Ok(libc::SYS_io_submit)),
        }
    }
    false
}

/// Returns once a thread that has been answered has acted on the answer: it sleeps again, or has had the processor for
/// far longer than that takes. A thread that never gets the processor is given up on.
pub fn await_progress(thread: u32) {
    const AMPLE_NS: u64 = 500_000;
    let run_ns = || read(thread, "schedstat").split_whitespace().next().and_then(|ns| ns.parse::<u64>().ok());
    let Some(first_ns) = run_ns() else { return };
    for _ in 0..2000 {
        let is_runnable =
            read(thread, "stat").rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('R'));
        if !is_runnable || run_ns().is_none_or(|ns| ns > first_ns + AMPLE_NS) {
            return;
        }
        std::thread::sleep(std::time::Duration::from_micros(500));
    }
}

fn read(thread: u32, file: &str) -> String {
    std::fs::read_to_string(format!("/proc/{thread}/{file}")).unwrap_or_default()
}
