//! Tells how far each chain had come on a drive whose index is damaged. After an outage the manager must know whether
//! such a drive took writes that the others have lost.
//!
//! Each checkpoint saves every chain's newest versions in a file beside the index, and the log has the rest. If either is
//! incomplete there is no answer, and never one that is too low.

use std::collections::BTreeMap;

use catena_types::heartbeat::NewestVersions;
use catena_types::{ChainId, Version};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::disk::directory::{Directory, LOG_FILE, NEWEST_FILE, decode_checked, encode_checked};
use crate::disk::{DiskFile, PAGE_BYTES, unless_full};
use crate::index::{Index, Summary};
use crate::log::{Log, Position};
use crate::record::{Change, StagedByChain};

/// A stored format.
#[derive(Serialize, Deserialize)]
struct Newest {
    checkpointed: Position,
    log_secret: u64,
    versions: BTreeMap<ChainId, Version>,
    staged_versions: StagedByChain,
}

/// Absent if the drive had none, and no room to make one.
pub struct NewestFile(Option<DiskFile>);

impl NewestFile {
    pub fn open(directory: &Directory) -> Result<Self> {
        match directory.create(NEWEST_FILE) {
            Err(_) if directory.file_system_space()?.1 == 0 => Ok(Self(None)),
            file => Ok(Self(Some(file?))),
        }
    }

    /// Call it after a checkpoint, before the log's pages are reused.
    pub fn save(&self, index: &Index) -> Result<()> {
        let Some(file) = &self.0 else { return Ok(()) };
        let Summary { checkpointed, log_secret, inventory, staged_versions, .. } = index.summary()?;
        let versions = inventory.to_vec().into_iter().map(|it| (it.chain, it.highest)).collect();
        let bytes = encode_checked(&Newest { checkpointed, log_secret, versions, staged_versions });
        unless_full(file.write(0, &bytes).and_then(|()| file.sync()))?;
        Ok(())
    }
}

/// It does not read the index.
pub fn read(directory: &Directory) -> Option<Vec<NewestVersions>> {
    let saved = std::fs::read(directory.path().join(NEWEST_FILE)).ok()?;
    let Newest { checkpointed, log_secret, mut versions, mut staged_versions } = decode_checked(&saved)?;
    let pages = directory.open(LOG_FILE).ok()?.length().ok()? / PAGE_BYTES as u64;
    let log = Log::open(directory, pages, log_secret).ok()?;
    let replay = log.replay(checkpointed).ok().filter(|replay| log.has_batch_before(replay.end))?;
    for ((chain, _), change) in replay.changes {
        staged_versions.account(chain, &change);
        if let Change::Stage(record) | Change::Replace(Some(record)) = change {
            let newest = versions.entry(chain).or_default();
            *newest = record.state.version.max(*newest);
        }
    }
    let of_chain = |(chain, highest)| NewestVersions {
        chain,
        highest,
        staged: staged_versions.0.remove(&chain).unwrap_or_default(),
    };
    Some(versions.into_iter().map(of_chain).collect())
}
