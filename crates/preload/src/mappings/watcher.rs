//! The thread that gives a link's mappings back to FUSE when the mount has revoked them, or has died.
//!
//! No promise depends on it: the pages have been taken away already, and threads that touch them wait. It ends, with its link,
//! soon after the last mapping.

use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::time::Duration;

use rustix::net::{RecvFlags, recv};

use super::table::{EVERYWHERE, Mount, Mounts, NoSignals};

const INTERVAL_MS: i32 = 500;

/// The thread inherits the blocked signals, so it never runs a handler of the program's.
pub fn start(device: u64, _: &NoSignals) -> bool {
    extern "C" fn run(device: *mut c_void) -> *mut c_void {
        let _ = rustix::thread::set_name(c"catena-mappings");
        watch(device.addr() as u64, &NoSignals::begin());
        std::ptr::null_mut()
    }
    let (mut thread, device) = (MaybeUninit::uninit(), std::ptr::without_provenance_mut(device as usize));
    // SAFETY: the argument is only a number, and `thread` has been set if the first call succeeds.
    unsafe {
        libc::pthread_create(thread.as_mut_ptr(), std::ptr::null(), run, device) == 0
            && libc::pthread_detach(thread.assume_init()) == 0
    }
}

fn watch(device: u64, no_signals: &NoSignals) {
    loop {
        let (fd, time_ms) = no_signals.look(|mounts| match mounts.get(device) {
            Some(Mount::Linked(link)) => {
                link.socket.get().map_or((-1, 0), |it| (it.as_raw_fd(), INTERVAL_MS))
            }
            _ => (-1, 1),
        });
        // SAFETY: there is one entry.
        unsafe { libc::poll(&mut libc::pollfd { fd, events: libc::POLLIN, revents: 0 }, 1, time_ms) };
        if !no_signals.change(|mounts| tend(mounts, device) || !mounts.set(device, None)) {
            return;
        }
    }
}

/// Returns whether the link is still needed. If not, it has no mappings left.
fn tend(mounts: &Mounts, device: u64) -> bool {
    let Some(Mount::Linked(link)) = mounts.get(device) else { return true };
    link.socket.get().inspect(|socket| _ = recv(socket, &mut [0; 256], RecvFlags::DONTWAIT));
    let is_sound =
        link.stays_connected(Duration::ZERO) && link.faults.get().is_some() && link.arena.get().is_some();
    let mut is_used = link.was_used.swap(false, std::sync::atomic::Ordering::Relaxed);
    let must_go = |served: &super::served::Served| {
        is_used |= served.link == link.secret;
        served.link == link.secret && (!is_sound || link.board.is_revoked(served.ticket))
    };
    mounts.remove(&EVERYWHERE, must_go, |served| mounts.restore(served));
    is_sound && is_used
}
