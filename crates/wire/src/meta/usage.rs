//! How much a volume holds, and how much it may.
//!
//! A *quota* is the operator's choice, and exceeding it is `EDQUOT`. *Capacity* is what the meta servers and their
//! store can carry, and exceeding it is `ENOSPC`.

use std::net::IpAddr;

use catena_types::{ClientId, FormatLevel};
use serde::{Deserialize, Serialize};

/// From this share of a limit on, the operator is warned.
const WARNING_PERCENT: u64 = 80;

/// The operator's limits on one volume. `None` means no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// The limit on file data, as `du` counts it: one copy, and no holes.
    pub bytes: Option<u64>,
    /// The limit on inodes of every kind, including the root.
    pub files: Option<u64>,
}

/// Sets or lifts one limit of a [`Quota`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuotaLimit {
    /// The new [`Quota::bytes`].
    Bytes(Option<u64>),
    /// The new [`Quota::files`].
    Files(Option<u64>),
}

/// The [room](crate::room) that an owner needs. It gives back the rest of what it had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomRequest {
    /// What it has buffered, and not yet stored on the drives.
    pub unsent_bytes: u64,
    /// What its next write takes.
    pub new_bytes: u64,
    /// Whether that write may use [`Room::margin_bytes`](crate::room::Room::margin_bytes).
    pub may_use_margin: bool,
    /// Whether the call may wait for room. If not, it is refused at once.
    pub may_wait: bool,
}

/// How much a volume holds, beside its quota and its capacity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// What [`Quota::bytes`] limits, as last committed.
    pub bytes: u64,
    /// The number of inodes of every kind.
    pub files: u64,
    /// The limits that the operator has set.
    pub quota: Quota,
    /// As many files as the meta servers have memory for.
    pub max_files: u64,
    /// The size of all current names, attributes and layouts, without the log's history.
    pub record_bytes: u64,
    /// The limit on `record_bytes`, at which creates are refused.
    pub max_record_bytes: u64,
    /// The size of the volume's log.
    pub log_bytes: u64,
    /// The size of the whole store, with its history and any other volumes. Zero for an embedded store.
    pub store_bytes: u64,
    /// The limit on `store_bytes`, at which creates are refused.
    pub max_store_bytes: u64,
    /// The number of client sessions.
    pub sessions: u64,
    /// The inodes that clients have cached or open, counted once for each client.
    pub holds: u64,
    /// Chunks that wait to be deleted.
    pub garbage_chunks: u64,
    /// The volume was restored from a backup, and keeps the chunks that the backup does not name until the operator
    /// finishes the restore.
    pub is_restoring: bool,
    /// The format level that the volume uses. It follows the cluster's within seconds.
    #[serde(default)]
    pub format_level: FormatLevel,
    /// The part of `bytes` that only snapshots keep.
    #[serde(default)]
    pub retained_bytes: u64,
    /// The most that one copy of the volume's chunks may take on the drives, including those that no file names. Beyond
    /// it, writes with limited credentials wait.
    pub max_chunk_bytes: Option<u64>,
    /// The chains on which files of the volume may be in doubt, counted once for each rollback or restore.
    #[serde(default)]
    pub chains_in_doubt: u64,
    /// It still has a file that is known to lack bytes.
    #[serde(default)]
    pub has_lost_files: bool,
    /// The part of `sessions` whose clients have been silent past their leases.
    #[serde(default)]
    pub expired_sessions: u64,
    /// How many chains the leader knows to be abandoned. Since protocol version 11.
    pub abandoned_chains: Option<u64>,
}

/// A session whose client has been silent past its lease, and the deleted files that are kept in case it has them open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SilentSession {
    /// The session's identity.
    pub client: ClientId,
    /// Where the client last joined from. Below format level 7, only the leader of that time knows.
    pub address: Option<IpAddr>,
    /// For how long the present leader has not heard from the client.
    pub silent_seconds: u64,
    /// The number of those files. Other sessions may keep them too.
    pub kept_files: u64,
    /// Their size, as `du` counts it.
    pub kept_bytes: u64,
}

impl Usage {
    /// How many more files may be created.
    pub fn free_files(&self) -> u64 {
        let by_size =
            self.max_record_bytes.saturating_sub(self.record_bytes).saturating_mul(self.files.max(1));
        let by_count = self.max_files.min(self.quota.files.unwrap_or(u64::MAX)).saturating_sub(self.files);
        by_count.min(by_size / self.record_bytes.max(1))
    }

    /// A sentence for the operator about each limit that is near, and about an unfinished restore.
    pub fn warnings(&self, volume: u32) -> Vec<String> {
        let (quota, capacity) =
            ("raise it with 'catena quota'", "put new data in another volume ('catena graft')");
        let limits = [
            (self.bytes, self.quota.bytes, "its quota of bytes", "writes", quota),
            (self.files, self.quota.files, "its quota of files", "creates", quota),
            (
                self.files,
                Some(self.max_files),
                "the files that it can hold (--max-files)",
                "creates",
                capacity,
            ),
            (
                self.record_bytes,
                Some(self.max_record_bytes),
                "its room for names and attributes",
                "creates",
                capacity,
            ),
            (
                self.store_bytes,
                Some(self.max_store_bytes),
                "the room in its etcd cluster",
                "creates",
                capacity,
            ),
        ];
        let warning = |(used, limit, what, calls, remedy): (u64, Option<u64>, &str, &str, &str)| {
            let percent = (u128::from(used) * 100).checked_div(limit?.into()).unwrap_or(100);
            let when = if percent < 100 { "will soon be" } else { "are" };
            (percent >= WARNING_PERCENT.into()).then(|| {
                format!("volume {volume} uses {percent}% of {what}, so {calls} {when} refused: delete files, or {remedy}")
            })
        };
        let restoring = self.is_restoring.then(|| {
            format!(
                "volume {volume} was restored, and keeps the data written after its backup until you run \
                 'catena restore finish --volume {volume}'"
            )
        });
        let in_doubt = (self.chains_in_doubt > 0).then(|| {
            format!(
                "volume {volume} may have files with old bytes, which give EIO: 'catena accept' lists them, and \
                 'catena accept --all' ends this warning"
            )
        });
        limits.into_iter().filter_map(warning).chain(restoring).chain(in_doubt).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_beyond_counting_does_not_wrap_around() {
        let (record_bytes, max_record_bytes) = (1 << 20, (1 << 63) + (1 << 20));
        let usage = Usage { files: 2, max_files: 10, record_bytes, max_record_bytes, ..Usage::default() };
        assert_eq!(usage.free_files(), 8);
    }
}
