//! Decides what is wrong with a cluster, from the manager's status. No I/O.

use std::cmp::Reverse;

use super::{Condition, Health};
use crate::manager::{ChainHealth, Space, Status, TargetState};

/// A cluster with less than this share of its space free is nearly full.
const NEARLY_FULL_PERCENT: u64 = 15;
/// The largest write that is buffered in one piece. A cluster with less room than this is full.
const FULL_BYTES: u64 = 16 << 20;

impl Status {
    /// The health of the worst condition.
    pub fn health(&self) -> Health {
        self.conditions().first().map_or(Health::Healthy, |worst| worst.health)
    }

    /// Everything that is wrong, the worst first.
    pub fn conditions(&self) -> Vec<Condition> {
        let mut all = Vec::from_iter(self.counted_conditions());
        all.extend(self.leaderless_condition());
        all.extend(self.space_condition());
        all.extend((self.copies == 1).then(|| {
            let text = "`copies` is 1, so the loss of any drive loses data: raise it on the managers";
            Condition::new("one_copy", Health::Warning, text)
        }));
        all.extend(self.node_conditions.iter().cloned());
        let others = self.warnings.iter().filter(|&text| all.iter().all(|listed| listed.text != *text));
        all.extend(Vec::from_iter(others.map(|text| Condition::new("other", Health::Warning, text))));
        all.sort_by_key(|condition| Reverse(condition.health));
        all
    }

    /// The volumes that no meta server leads. Every cluster needs the root volume.
    pub fn leaderless_volumes(&self) -> Vec<u32> {
        let is_led = |volume| self.metas.iter().any(|meta| meta.volume == volume && meta.term.is_some());
        let others = self.recorded_volumes.iter().copied().filter(|&volume| volume != 0);
        [0].into_iter().chain(others).filter(|&volume| !is_led(volume)).collect()
    }

    #[rustfmt::skip]
    fn counted_conditions(&self) -> impl Iterator<Item = Condition> {
        let ChainHealth { total, degraded, read_only, unavailable, .. } = self.chains;
        let corrupt = self.targets().filter(|target| target.has_lost_blocks).count();
        let rolled_back = self.rolled_back.len();
        let has_doubts = self.metas.iter().filter_map(|meta| meta.usage).any(|usage| usage.chains_in_doubt > 0);
        let has_lost_files = self.volumes().values().any(|usage| usage.has_lost_files);
        let out = self.targets().filter(|it| matches!(it.state, TargetState::Down | TargetState::Failed)).count();
        [
            (total == 0, "forming", Health::Forming, "the chains have not been placed yet".into()),
            (unavailable > 0, "chains_unavailable", Health::Unavailable, format!("some chains serve nothing ({unavailable} of {total})")),
            (corrupt > 0, "blocks_lost", Health::DataLost, "some blocks have no good copy: `catena fsck --data` names their files".into()),
            (rolled_back > 0, "writes_lost", Health::DataLost, format!("some chains have lost writes ({rolled_back} of {total})")),
            (has_doubts, "files_in_doubt", Health::DataLost, "some files may hold old bytes, and give EIO: `catena accept` lists them".into()),
            (has_lost_files, "files_lost", Health::DataLost, "some files have lost bytes, which give EIO: delete or replace those that `catena fsck` lists".into()),
            (read_only > 0, "chains_read_only", Health::ReadOnly, format!("some chains take no writes ({read_only} of {total})")),
            (degraded > 0, "chains_degraded", Health::Degraded, format!("some chains are short of copies ({degraded} of {total})")),
            (out > 0, "drives_out", Health::Warning, format!("some drives are down or have failed ({out} of {})", self.targets().count())),
        ]
        .into_iter()
        .filter_map(|(applies, name, health, text)| applies.then(|| Condition::new(name, health, text)))
    }

    fn leaderless_condition(&self) -> Option<Condition> {
        let volumes = self.leaderless_volumes();
        let (first, others) = volumes.split_first()?;
        let more =
            if others.is_empty() { String::new() } else { format!(", nor have {} more", others.len()) };
        let text = format!("volume {first} has no meta leader{more}");
        Some(Condition::new("no_meta_leader", Health::Unavailable, text))
    }

    fn space_condition(&self) -> Option<Condition> {
        let Space { capacity_bytes, free_bytes } = self.space;
        let percent = (u128::from(free_bytes) * 100 / u128::from(capacity_bytes.max(1))) as u64;
        let remedy = "delete files or snapshots, or add drives";
        if self.chains.total == 0 {
            None
        } else if free_bytes < FULL_BYTES {
            let text = format!("the cluster has no room, so writes fail with ENOSPC: {remedy}");
            Some(Condition::new("full", Health::Full, text))
        } else {
            let text = format!("the cluster is nearly full, with {percent}% of its space free: {remedy}");
            (percent < NEARLY_FULL_PERCENT).then(|| Condition::new("nearly_full", Health::Warning, text))
        }
    }
}
