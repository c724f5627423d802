//! How much memory this process may count on.

use std::path::Path;

/// The rest is for buffers, for the drives' indexes in the page cache, and for whatever else runs on the machine.
const CACHE_SHARE: u64 = 4;

/// What the storage servers on one machine give their caches, unless they are told otherwise: a quarter of the
/// machine's memory, or of the tightest limit of the control groups that this process is in.
pub fn default_cache_mib() -> u32 {
    let bytes = usable_bytes(&|path| std::fs::read_to_string(path).ok()).unwrap_or(1 << 30);
    ((bytes / CACHE_SHARE) >> 20).try_into().unwrap_or(u32::MAX)
}

/// What a mount gives its cache of file data, unless it is told otherwise: an eighth of that memory, and at most 16
/// GiB. Most of a training host's memory is for the job.
pub fn default_host_cache_mib() -> u32 {
    (default_cache_mib() / 2).min(16 << 10)
}

fn usable_bytes(read: &dyn Fn(&Path) -> Option<String>) -> Option<u64> {
    let machine = read(Path::new("/proc/meminfo"))?;
    let machine_kib: u64 = machine.split_once("MemTotal:")?.1.split_whitespace().next()?.parse().ok()?;
    let groups = read(Path::new("/proc/self/cgroup")).unwrap_or_default();
    groups.lines().filter_map(|line| group_limit(line, read)).chain([machine_kib << 10]).min()
}

/// For a line of `/proc/self/cgroup`, of either version. The limits of enclosing groups apply too.
fn group_limit(line: &str, read: &dyn Fn(&Path) -> Option<String>) -> Option<u64> {
    let (root, files) = match line.split(':').nth(1)? {
        "" => ("/sys/fs/cgroup", &["memory.max", "memory.high"][..]),
        "memory" => ("/sys/fs/cgroup/memory", &["memory.limit_in_bytes"][..]),
        _ => return None,
    };
    let groups = Path::new(line.split_once(":/")?.1).ancestors();
    let paths = groups.flat_map(|group| files.iter().map(move |file| Path::new(root).join(group).join(file)));
    paths.filter_map(|path| read(&path)?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_of_the_machine_and_every_enclosing_group_counts() {
        let usable = |slice_bytes: u32| {
            usable_bytes(&|path| match path.to_str()? {
                "/proc/meminfo" => Some("MemTotal: 4 kB\nMemFree: 1 kB\n".into()),
                "/proc/self/cgroup" => Some("0::/slice/unit\n".into()),
                "/sys/fs/cgroup/slice/unit/memory.max" => Some("max\n".into()),
                "/sys/fs/cgroup/slice/memory.high" => Some(format!("{slice_bytes}\n")),
                _ => None,
            })
        };
        assert_eq!([usable(100), usable(10_000)], [Some(100), Some(4096)]);
    }
}
