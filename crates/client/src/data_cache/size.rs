//! The cache's default size: a share of the memory that this process may use.

use std::path::Path;

const SHARES: u64 = 8;
const MOST_BYTES: u64 = 16 << 30;

/// An eighth of the host's memory, or of this process's control group's limit if that is lower. At most 16 GiB.
pub fn default_cache_mib() -> usize {
    let host = rustix::system::sysinfo();
    let host_bytes = (host.totalram as u64).saturating_mul(host.mem_unit.into());
    let limit = group_limit(|path| std::fs::read_to_string(path).ok()).unwrap_or(u64::MAX);
    ((host_bytes.min(limit) / SHARES).min(MOST_BYTES) >> 20) as usize
}

/// The lowest memory limit of this process's control group and the groups above it, in version 1 or 2.
fn group_limit(read: impl Fn(&Path) -> Option<String>) -> Option<u64> {
    let memberships = read(Path::new("/proc/self/cgroup"))?;
    let limits = memberships.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, files) = match controllers {
            "" => ("/sys/fs/cgroup", &["memory.max", "memory.high"][..]),
            "memory" => ("/sys/fs/cgroup/memory", &["memory.limit_in_bytes"][..]),
            _ => return None,
        };
        let groups = Path::new(group).ancestors().map(|group| Path::new(root).join(group));
        let paths = groups.flat_map(|group| files.iter().map(move |file| group.join(file)));
        paths.filter_map(|path| read(&path)?.trim().parse().ok()).min()
    });
    limits.min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_above_the_process_counts() {
        let read = |path: &Path| match path.to_str()? {
            "/proc/self/cgroup" => Some("3:cpu:/other\n0::/slice/unit\n".into()),
            "/sys/fs/cgroup/slice/unit/memory.max" => Some("max\n".into()),
            "/sys/fs/cgroup/slice/unit/memory.high" => Some("9000\n".into()),
            "/sys/fs/cgroup/slice/memory.max" => Some("7000\n".into()),
            _ => None,
        };
        assert_eq!(group_limit(read), Some(7000));
    }
}
