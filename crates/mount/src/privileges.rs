//! What a mount of a live tree needs from its host.
//!
//! FUSE leaves facts out of its requests, which the mount reads from the caller's entries in `/proc`. The mount also makes
//! [system calls on its own files](crate::fuse::own_calls), to correct what the kernel remembers. A mount that could do
//! neither would lose data, so it does not start. Nothing in a snapshot ever changes, so any user may mount one.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, ensure};
use rustix::process::geteuid;
use rustix::thread::{CapabilitySet, capabilities};

/// The kernel gives the host's user namespace this inode number.
const HOST_USER_NAMESPACE: u64 = 0xEFFF_FFFD;
const CAPABILITIES: [(CapabilitySet, &str); 5] = [
    (CapabilitySet::SYS_ADMIN, "CAP_SYS_ADMIN"),
    (CapabilitySet::SYS_PTRACE, "CAP_SYS_PTRACE"),
    (CapabilitySet::DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"),
    (CapabilitySet::DAC_OVERRIDE, "CAP_DAC_OVERRIDE"),
    (CapabilitySet::FOWNER, "CAP_FOWNER"),
];

/// Fails, and names all that is missing, unless this process may serve a live tree.
pub fn check_privileges() -> Result<()> {
    let missing = missing();
    ensure!(
        missing.is_empty(),
        "a mount must be able to inspect its callers and to open its own files, but this process lacks {}. Mount as \
         root on the host, and give containers a bind mount; or mount only a snapshot, with --subdir \
         DIRECTORY/.snapshots/NAME",
        missing.join(", ")
    );
    Ok(())
}

fn missing() -> Vec<&'static str> {
    if !geteuid().is_root() {
        return vec!["root's user ID"];
    }
    let effective = capabilities(None).map_or(CapabilitySet::empty(), |sets| sets.effective);
    // A kernel without user namespaces has no such file.
    let is_nested =
        Path::new("/proc/self/ns/user").metadata().is_ok_and(|it| it.ino() != HOST_USER_NAMESPACE);
    let namespaces = [
        (!is_nested, "the host's user namespace"),
        (proc_id() == Some(std::process::id()), "a /proc of its own PID namespace"),
    ];
    let capabilities = CAPABILITIES.map(|(capability, name)| (effective.contains(capability), name));
    capabilities.into_iter().chain(namespaces).filter(|(has, _)| !has).map(|(_, name)| name).collect()
}

/// Whether `--subdir` seems to lead into a snapshot. Only the cluster can confirm that.
pub fn names_snapshot(subdir: &Path) -> bool {
    subdir.parent().is_some_and(|above| above.iter().any(|name| name == ".snapshots"))
}

/// This process's ID in `/proc`, which may belong to another PID namespace.
pub fn proc_id() -> Option<u32> {
    std::fs::read_link("/proc/self").ok()?.to_str()?.parse().ok()
}
