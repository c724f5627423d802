//! Notices a signal that will make its process dump core.
//!
//! The kernel turns other fatal signals into a pending SIGKILL, but leaves these for the thread to take when its call returns
//! (`complete_signal` in `kernel/signal.c`).

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ};

pub const CORE_SIGNALS: [i32; 10] =
    [SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ];

/// Whether a thread with this `status` file has such a signal, and does not block, ignore or catch it. A debugger can discard one.
pub fn shows_core_signal(status: &str) -> bool {
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    let mask = |name| u64::from_str_radix(field(name)?, 16).ok();
    let taken = || {
        Some(
            (mask("SigPnd:")? | mask("ShdPnd:")?) & !(mask("SigBlk:")? | mask("SigIgn:")? | mask("SigCgt:")?),
        )
    };
    field("TracerPid:") == Some("0")
        && taken().is_some_and(|taken| CORE_SIGNALS.iter().any(|signal| taken & 1 << (signal - 1) != 0))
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
            assert!(shows_core_signal(&status(&[pending], SIGQUIT)));
            assert!(!shows_core_signal(&status(&[pending], libc::SIGCHLD)));
            for obstacle in ["TracerPid", "SigBlk", "SigIgn", "SigCgt"] {
                assert!(!shows_core_signal(&status(&[pending, obstacle], SIGQUIT)), "{obstacle}");
            }
        }
    }
}
