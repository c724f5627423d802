//! The machine itself: its kernel, its limits, its addresses and its drives.

use std::collections::HashMap;
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Access, access};
use rustix::process::{Resource, getrlimit};

use super::Findings;

const SETTINGS: &str = "/proc/sys";
const PAGE_LIMIT: &str = "fs/fuse/max_pages_limit";
/// A server has a few sockets for each client, and a mount for each server.
const MIN_OPEN_FILES: u64 = 65_536;

impl Findings {
    pub(super) fn fuse(&mut self) {
        match catena_mount::check_device().and_then(|()| catena_mount::check_privileges()) {
            Ok(()) => self.ok("fuse", "/dev/fuse can be opened, with the privileges that a mount needs"),
            Err(error) => self.problem("fuse", error),
        }
        let release = kernel_setting("kernel/osrelease").unwrap_or_default();
        let upgrade = "upgrade the kernel to lift this";
        match catena_mount::SharedMappings::of_this_kernel().map(catena_mount::SharedMappings::advice) {
            Ok(None) => self.ok("kernel", format!("Linux {release} allows mmap with MAP_SHARED")),
            Ok(Some(advice)) => self.warning("kernel", advice),
            Err(error) => self.warning("kernel", format!("{error:#}")),
        }
        // A mount raises the limit by itself if it may. Root in a container may not.
        let may_raise = access(Path::new(SETTINGS).join(PAGE_LIMIT), Access::WRITE_OK).is_ok();
        match kernel_setting(PAGE_LIMIT).and_then(|pages| pages.parse::<usize>().ok()) {
            Some(pages) if pages < catena_mount::wanted_pages() && !may_raise => {
                let cure = format!("sysctl fs.fuse.max_pages_limit={}", catena_mount::wanted_pages());
                self.warning("kernel", format!("large calls are split, which makes them slower; have root run `{cure}`, outside any container"));
            }
            Some(_) => self.ok("kernel", format!("Linux {release} passes calls of 16 MiB whole")),
            None => self.warning(
                "kernel",
                format!("Linux {release} splits calls of 1 MiB or more, which makes them slower; with 6.13 it does not; {upgrade}"),
            ),
        }
    }

    pub(super) fn limits(&mut self) {
        match getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX) {
            files @ ..MIN_OPEN_FILES => self.warning(
                "limits",
                format!("this user may open only {files} files; raise `ulimit -Hn` to {MIN_OPEN_FILES}, as the packaged units do"),
            ),
            files => self.ok("limits", format!("a process may open {files} files")),
        }
    }

    pub(super) fn own_address(&mut self, node: &'static str, listen: SocketAddr) {
        let ip = listen.ip();
        if ip.is_unspecified() || TcpListener::bind((ip, 0)).is_err() {
            self.problem(
                node,
                format!("{ip} is not this machine's; set `listen` to an address that `ip address` shows"),
            );
        } else {
            self.ok(node, format!("{listen} is an address of this machine"));
        }
    }

    pub(super) fn drives(&mut self, drives: &[PathBuf]) {
        let device = |path: &Path| path.metadata().map(|found| found.dev());
        let mut users =
            HashMap::<u64, &Path>::from_iter(device("/".as_ref()).map(|root| (root, "/".as_ref())));
        for drive in drives {
            let name = drive.display();
            match device(drive).map(|device| users.insert(device, drive)) {
                Err(error) => self.problem(
                    "drive",
                    format!("{name}: {error}; mount the drive, and make this directory on it"),
                ),
                Ok(Some(other)) => self.warning(
                    "drive",
                    format!(
                        "{name} shares a file system with {}; mount a drive of its own there",
                        other.display()
                    ),
                ),
                Ok(None) => self.ok("drive", format!("{name} has a file system to itself")),
            }
        }
    }
}

fn kernel_setting(name: &str) -> Option<String> {
    Some(std::fs::read_to_string(Path::new(SETTINGS).join(name)).ok()?.trim().into())
}
