//! Decides which new chunks are written through the page cache, so that their first read needs no device.
//!
//! A data set is read soon after it is loaded. A checkpoint mostly never is, and to cache it would cost a copy
//! and the readers' memory. They look alike, but a checkpoint is written beside a job that reads. So a chunk is
//! welcome only while the drive feeds no such job, and only to memory that nothing else has a use for.

use std::path::Path;
use std::time::{Duration, Instant};

use catena_types::InodeId;

/// Shorter reads are not those of a job that memory could be the limit for.
const LEAST_READ_BYTES: u32 = 256 << 10;
/// A job may stop reading while it writes its checkpoint.
const FEEDING_FOR: Duration = Duration::from_secs(60);
const LOOK_INTERVAL: Duration = Duration::from_millis(50);
/// This part of memory stays free, which is well above where the kernel begins to evict.
const SPARED_PART: u64 = 10;

#[derive(Default)]
pub struct Welcome {
    latest_read: Option<(InodeId, Instant)>,
    latest_look: Option<(bool, Instant)>,
}

impl Welcome {
    pub fn note_read(&mut self, file: InodeId, bytes: u32, now: Instant) {
        if bytes >= LEAST_READ_BYTES {
            self.latest_read = Some((file, now));
        }
    }

    /// A job is over once what it read has been deleted.
    pub fn note_deleted(&mut self, file: InodeId) {
        self.latest_read.take_if(|(read, _)| *read == file);
    }

    pub fn is_open(&mut self, now: Instant, memory_is_free: impl FnOnce() -> bool) -> bool {
        if self.latest_read.is_some_and(|(_, read)| now - read < FEEDING_FOR) {
            return false;
        }
        self.latest_look.take_if(|(_, looked)| now - *looked >= LOOK_INTERVAL);
        self.latest_look.get_or_insert_with(|| (memory_is_free(), now)).0
    }
}

/// In the machine, and in every control group that this process is in.
pub fn memory_is_free() -> bool {
    is_free_by(&|path| std::fs::read_to_string(path).ok())
}

fn is_free_by(read: &dyn Fn(&Path) -> Option<String>) -> bool {
    let has_room = |total: u64, used: u64| used < total - total / SPARED_PART;
    let machine = read(Path::new("/proc/meminfo")).unwrap_or_default();
    let kib = |name| machine.split_once(name)?.1.split_whitespace().next()?.parse::<u64>().ok();
    let (Some(total), Some(free)) = (kib("MemTotal:"), kib("MemFree:")) else { return false };
    let groups = read(Path::new("/proc/self/cgroup")).unwrap_or_default();
    let group_has_room = |line: &str| {
        let (root, limits, used) = match line.split(':').nth(1) {
            Some("") => ("/sys/fs/cgroup", &["memory.max", "memory.high"][..], "memory.current"),
            Some("memory") => {
                ("/sys/fs/cgroup/memory", &["memory.limit_in_bytes"][..], "memory.usage_in_bytes")
            }
            _ => return true,
        };
        Path::new(line.split_once(":/").map_or("", |(_, group)| group)).ancestors().all(|group| {
            let number = |name| read(&Path::new(root).join(group).join(name))?.trim().parse().ok();
            limits
                .iter()
                .filter_map(number)
                .min()
                .zip(number(&used))
                .is_none_or(|(limit, used)| has_room(limit, used))
        })
    };
    has_room(total, total.saturating_sub(free)) && groups.lines().all(group_has_room)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_welcome_while_the_drive_feeds_a_job_or_memory_is_taken() {
        let (mut welcome, now) = (Welcome::default(), Instant::now());
        welcome.note_read(InodeId(1), 4096, now);
        assert!(welcome.is_open(now, || true));
        assert!(!welcome.is_open(now + LOOK_INTERVAL, || false));

        welcome.note_read(InodeId(1), 1 << 20, now);
        welcome.note_deleted(InodeId(2));
        assert!(!welcome.is_open(now + FEEDING_FOR / 2, || true));
        assert!(welcome.is_open(now + FEEDING_FOR, || true));
        welcome.note_read(InodeId(1), 1 << 20, now + FEEDING_FOR);
        welcome.note_deleted(InodeId(1));
        assert!(welcome.is_open(now + FEEDING_FOR, || true));
    }

    #[test]
    fn memory_must_be_free_in_the_machine_and_in_every_enclosing_group() {
        let is_free = |free_kib: u32, slice_bytes: u32| {
            is_free_by(&|path| match path.to_str()? {
                "/proc/meminfo" => Some(format!("MemTotal: 1000 kB\nMemFree: {free_kib} kB\n")),
                "/proc/self/cgroup" => Some("0::/slice/unit\n".into()),
                "/sys/fs/cgroup/slice/unit/memory.max" => Some("max\n".into()),
                "/sys/fs/cgroup/slice/memory.high" => Some("100\n".into()),
                "/sys/fs/cgroup/slice/memory.current" => Some(format!("{slice_bytes}\n")),
                _ => None,
            })
        };
        assert_eq!([is_free(500, 50), is_free(50, 50), is_free(500, 95)], [true, false, false]);
    }
}
