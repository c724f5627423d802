//! Notices a signal that will end its process once the thread's call returns.
//!
//! The kernel usually turns a fatal signal into a pending SIGKILL (`complete_signal` in `kernel/signal.c`). It does not if the
//! signal dumps core, if the thread has another signal pending, or if it is being traced, as in a pause.

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ};
use libc::{SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH};

/// By default these are ignored, or stop the process. Every other signal ends it.
const HARMLESS_SIGNALS: [i32; 8] = [SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH];
pub const CORE_SIGNALS: [i32; 10] =
    [SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ];

/// Whether a thread with this `status` file has such a signal, and does not block, ignore or catch it. A debugger can discard one,
/// and a thread that is writing its core file takes no more.
pub fn shows_fatal_signal(status: &str) -> bool {
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    let mask = |name| u64::from_str_radix(field(name)?, 16).ok();
    let taken = || {
        Some(
            (mask("SigPnd:")? | mask("ShdPnd:")?) & !(mask("SigBlk:")? | mask("SigIgn:")? | mask("SigCgt:")?),
        )
    };
    let harmless: u64 = HARMLESS_SIGNALS.iter().map(|signal| 1 << (signal - 1)).sum();
    field("TracerPid:") == Some("0")
        && field("CoreDumping:") != Some("1")
        && taken().is_some_and(|taken| taken & !harmless != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_signal_that_takes_its_default_action_counts() {
        let status = |set: &[&str], signal: i32| {
            let line = |name| format!("{name}:\t{:x}\n", u64::from(set.contains(&name)) << (signal - 1));
            ["TracerPid", "SigPnd", "ShdPnd", "SigBlk", "SigIgn", "SigCgt"].map(line).concat()
        };
        for pending in ["SigPnd", "ShdPnd"] {
            for signal in [SIGQUIT, libc::SIGTERM, libc::SIGUSR1, libc::SIGRTMAX()] {
                assert!(shows_fatal_signal(&status(&[pending], signal)));
            }
            assert!(!shows_fatal_signal(&status(&[pending], SIGCHLD)));
            for obstacle in ["TracerPid", "SigBlk", "SigIgn", "SigCgt"] {
                assert!(!shows_fatal_signal(&status(&[pending, obstacle], SIGQUIT)), "{obstacle}");
            }
        }
    }
}
