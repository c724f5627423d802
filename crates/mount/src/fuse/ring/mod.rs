//! FUSE over io_uring. The kernel has a queue of requests for each core, and puts each request into an [`Entry`] that a
//! thread has offered through its [`Ring`]. `FORGET`, `INTERRUPT` and notifications still use the device.
//!
//! A mount that has negotiated this can never go back to the device.

mod commands;
mod entry;
mod payloads;

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, getrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

pub use self::commands::Ring;
pub use self::entry::{Contents, Entry, is_unanswered, spoil_reply};
use super::{is_linux_at_least, slots};

const SETTING: &str = "/sys/module/fuse/parameters/enable_uring";
/// Linux has had the queues since 6.14, but only later learned to free the entries of a thread that exits.
const MIN_KERNEL: (u32, u32) = (7, 3);

/// Fails, with the reason, if a mount that this process made could not use io_uring.
pub fn check_io_uring() -> Result<()> {
    ensure!(is_linux_at_least(MIN_KERNEL), "that needs Linux 7.3");
    let setting = std::fs::read_to_string(SETTING).context("this kernel was built without it")?;
    ensure!(
        setting.trim() == "Y" || std::fs::File::options().write(true).open(SETTING).is_ok(),
        "it is turned off; have root run `echo Y >{SETTING}`, outside any container"
    );
    ensure!(getrlimit(Resource::Fsize).current.is_none(), "that needs `ulimit -f unlimited`");
    entry::check_addresses(&slots::create_file()?).context("its memory cannot be mapped")?;
    let try_out = || {
        Ring::new().context("io_uring is not allowed")?;
        let mut online = CpuSet::new();
        cores("online")?.into_iter().filter(|&core| core < CpuSet::MAX_CPU).for_each(|core| online.set(core));
        sched_setaffinity(None, &online)?;
        let may_use_all = sched_getaffinity(None)? == online && queue_count()? <= CpuSet::MAX_CPU;
        ensure!(may_use_all, "the mount's cpuset lacks some of the machine's cores");
        Ok(())
    };
    std::thread::Builder::new().spawn(try_out)?.join().expect("a panic ends the process")
}

/// Has the kernel offer io_uring to the next mount. Other FUSE file systems use it only if they ask.
pub fn turn_on() -> Result<()> {
    check_io_uring()?;
    let _ = std::fs::write(SETTING, "Y");
    Ok(())
}

/// Each has its core's number.
pub fn queue_count() -> std::io::Result<usize> {
    Ok(cores("possible")?.len())
}

fn cores(kind: &str) -> std::io::Result<Vec<usize>> {
    let list = std::fs::read_to_string(format!("/sys/devices/system/cpu/{kind}"))?;
    let range = |text: &str| {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        Some(first.parse().ok()?..=last.parse().ok()?)
    };
    Ok(list.trim().split(',').filter_map(range).flatten().collect())
}
