//! Tells whether the kernel has sent all parts of a call that was not found, from where the call's thread sleeps.

use std::sync::LazyLock;

use crate::fuse::{ThreadState, caller, is_linux_at_least};

/// How far the kernel has got with a call whose arguments are not known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Submission {
    /// The kernel is seen to have queued any further parts.
    Finished,
    /// The thread computes, or waits for something else in the kernel. It has probably gone on to other work, but
    /// that is no proof, so a long read leaves a [seam](super::seams).
    Busy,
    /// The thread is waiting for room in the kernel's queue.
    QueueFull,
    /// The thread is getting the next part's pages. A look ends with this only when its time is up.
    Pinning,
    /// Further parts may come, even after the answer.
    Hidden,
    /// An io_uring worker will send each further part of an append after the answer to the one before.
    AppendsPartByPart,
}

/// Where a thread is in the kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Activity {
    /// In `fuse_direct_IO`, which sleeps only once it has sent all parts.
    AwaitsAllParts,
    AwaitsRoom,
    AwaitsPage,
    /// It waits for the answer to a request that no asynchronous call needs. That may be a part of a synchronous transfer.
    AwaitsAnswer {
        is_transfer: bool,
    },
    Woken,
    Computing,
    Blocked,
    Asleep,
    /// The kernel does not show it.
    Hidden,
}

impl Activity {
    /// For a thread that has just been seen to sleep. `is_asynchronous` says that its call makes no synchronous transfer.
    pub fn of(thread: u32, is_asynchronous: bool) -> Self {
        static SHOWS_FUNCTIONS: LazyLock<bool> = LazyLock::new(|| is_linux_at_least((5, 16)));
        let Ok(function) = caller::waiting_function(thread) else { return Self::Hidden };
        let is_in = |words: &[&str]| words.iter().any(|word| function.contains(word));
        if is_in(&["fuse_direct_IO"]) {
            Self::AwaitsAllParts
        } else if is_in(&["fuse_get_req"]) {
            Self::AwaitsRoom
        } else if is_in(&["folio", "page", "userfault"]) {
            Self::AwaitsPage
        } else if is_in(&["request_wait_answer", "fuse_"]) {
            // The read of one page of a mapped FUSE file waits there too.
            match caller::kernel_stack(thread) {
                Ok(Some(stack)) if stack.contains("fuse_direct_IO") => Self::AwaitsPage,
                Ok(Some(stack)) => Self::AwaitsAnswer { is_transfer: stack.contains("fuse_direct_io") },
                Ok(None) => Self::Woken,
                Err(_) if is_asynchronous => Self::AwaitsPage,
                Err(_) => Self::Hidden,
            }
        } else {
            let state = ThreadState::of(format!("/proc/{thread}").as_ref());
            let has_stayed = caller::waiting_function(thread).is_ok_and(|again| again == function);
            match (state, function.as_str()) {
                _ if !has_stayed || state == ThreadState::Runnable => Self::Woken,
                (_, "0") if *SHOWS_FUNCTIONS => Self::Woken,
                (_, "0") => Self::Hidden,
                // Pinning can also wait for the process's memory map, for free memory or for a hypervisor.
                (ThreadState::Blocked, _) => match caller::kernel_stack(thread) {
                    Ok(Some(stack)) if stack.contains("fuse_direct_IO") => Self::AwaitsPage,
                    Err(_) if is_asynchronous => Self::AwaitsPage,
                    Ok(None) => Self::Woken,
                    Ok(Some(_)) | Err(_) => Self::Blocked,
                },
                _ => Self::Asleep,
            }
        }
    }

    /// `submits` says that the thread is in a call that submits requests, and `caller_waits` that it cannot have left its call.
    pub fn submission(self, submits: bool, caller_waits: bool) -> Submission {
        match self {
            Self::AwaitsAllParts => Submission::Finished,
            Self::AwaitsRoom => Submission::QueueFull,
            Self::AwaitsAnswer { .. } | Self::Hidden => Submission::Hidden,
            _ if caller_waits => Submission::Pinning,
            Self::AwaitsPage | Self::Woken if submits => Submission::Pinning,
            Self::Asleep => Submission::Finished,
            Self::AwaitsPage | Self::Woken | Self::Computing | Self::Blocked => Submission::Busy,
        }
    }
}
