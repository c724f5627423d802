//! Writes a restored tree into an empty store, as a new log. The older part goes on into packs, as a leader's does.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result};
use catena_store::{Batch, Leader, MAX_BATCH_BYTES};
use catena_types::{ChainId, Epoch, Era, Feature, Place};

use crate::log::{Group, Progress, Writer};
use crate::packs::{ChunkOwner, Mover, StoredLog};
use crate::tree::Tree;
use crate::volume::Settings;

const MAX_FAILURES: u32 = 10;
const RETRY_PAUSE: Duration = Duration::from_secs(3);

/// The last epoch that the restore's own term has used.
struct Generations(Cell<u64>);

impl ChunkOwner for Generations {
    fn reserve(&self, chains: &[ChainId], _: u32) -> Result<Vec<Place>> {
        let place = |&chain| Place { generation: self.0.replace(self.0.get() + 1) + 1, chain };
        Ok(chains.iter().map(place).collect())
    }

    /// The sweep finds them once the restore is finished.
    fn discard(&self, _: &[Place]) {}
}

/// Blocks, and returns the log's revision.
pub fn write(log: StoredLog, leader: &Leader, tree: &Tree, era: Era) -> Result<u64> {
    // A restore can be repeated, so its packs need not settle. The tail must cover the batch that is being filled.
    let settings = Settings {
        pack_settling_time: Duration::ZERO,
        log_tail_bytes: 2 * MAX_BATCH_BYTES as u64,
        ..Settings::default()
    };
    let fits_store = tree.totals.record_bytes < settings.store_bytes / 2;
    let makes_packs =
        tree.format_level.allows(Feature::LogPacks) && (!fits_store || log.copies.choose_chains().is_some());
    let mut mover = makes_packs.then(|| Mover::new(log, leader.clone(), settings));
    let generations = Generations(Cell::new(leader.term() << Epoch::TERM_SHIFT));
    let (mut writer, mut full) = (Writer::for_empty_store(era), Batch::default());
    while writer.needs_compaction() {
        for batch in writer.write(Group::default(), tree) {
            if !full.has_room_for(batch.len(), batch.bytes()) {
                leader.commit_blocking(std::mem::take(&mut full))?;
            }
            full.append(batch);
        }
        match mover.as_mut().map_or(Ok(()), |it| make_packs(it, writer.progress(), &generations)) {
            Err(_) if fits_store => mover = None,
            outcome => {
                outcome.context("the volume is too large for etcd, and its log cannot be moved to chains")?
            }
        }
    }
    leader.commit_blocking(full)?;
    Ok(writer.revision())
}

fn make_packs(mover: &mut Mover, progress: Progress, owner: &Generations) -> Result<()> {
    let mut failures_left = MAX_FAILURES;
    while mover.has_work(progress) {
        if let Err(error) = mover.step(progress, owner) {
            failures_left = failures_left.checked_sub(1).ok_or(error)?;
            std::thread::sleep(RETRY_PAUSE);
        }
    }
    Ok(())
}
