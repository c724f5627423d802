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

fn read(thread: u32, file: &str) -> String {
    std::fs::read_to_string(format!("/proc/{thread}/{file}")).unwrap_or_default()
}
