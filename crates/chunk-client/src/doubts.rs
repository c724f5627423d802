//! Keeps callers from using a chunk that is in doubt.
//!
//! A chain's version shows whether it has been [rolled back](ChainVersion::last_rollback). If it has not, or the chunk was
//! written since, nothing is asked. Otherwise only the chunk's volume knows whether the chain may lack a write to it.
//!
//! Invariant: no write to a chunk in doubt is sent, unless it replaces the whole chunk. So a chunk that was written after a
//! rollback has nothing in doubt from that rollback.

use std::collections::HashMap;

use catena_types::{Chain, ChainId, ChainVersion, ChunkId, Operation};
use catena_wire::meta::{DoubtQuery, Verdict, VolumeId};

use crate::deadline::Backoff;
use crate::write::Change;
use crate::{ChunkClient, Deadline, Error, Outcome, Piece, Shared, read};

const MAX_CLEARED: usize = 1 << 17;

/// A way to ask a chunk's volume.
pub trait Arbiter {
    /// Makes one attempt, for as long as `is_wanted`. `None` means that the caller may retry.
    fn judge(&self, query: DoubtQuery, is_wanted: &dyn Fn() -> bool) -> Option<Verdict>;
}

/// What a verdict has cleared on one chain.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Subject {
    Volume(VolumeId),
    Chunk(ChunkId),
}

/// The rollback after which each subject was found clear.
pub type Cleared = HashMap<(ChainId, Subject), ChainVersion>;

impl ChunkClient {
    /// The chains that have ever been rolled back, each with its latest known version.
    pub fn rolled_back_chains(&self) -> Vec<(ChainId, ChainVersion)> {
        self.0.table.view().rolled_back.iter().map(|(&chain, &version)| (chain, version)).collect()
    }
}

/// Fails with [`Error::InDoubt`] unless the caller may use what it has just read.
pub fn check_read(
    shared: &Shared,
    piece: &Piece<'_>,
    outcome: Outcome,
    deadline: Deadline<'_>,
) -> Result<(), Error> {
    let &Piece { chain, chunk, offset, .. } = piece;
    let Some(version) = shared.table.view().rolled_back.get(&chain).copied() else { return Ok(()) };
    let Outcome::Filled { version: written, bytes, chunk_length } = outcome else { return Ok(()) };
    if Some(written.chain) < version.last_rollback()
        && let verdict @ Verdict::InDoubt { length, .. } =
            verdict(shared, DoubtQuery { chain, version, chunk }, deadline)?
        && verdict.doubts(written.chain, chunk_length)
        && (bytes > 0 || offset < length)
    {
        return Err(Error::InDoubt { chain, chunk });
    }
    Ok(())
}

/// Fails with [`Error::InDoubt`] unless the change may be sent to this version of its chain.
pub fn check_write(
    shared: &Shared,
    change: Change<'_>,
    chain: &Chain,
    deadline: Deadline<'_>,
) -> Result<(), Error> {
    let (chunk, version, chain) = (change.chunk, chain.version, chain.id);
    let Operation::Patch { patch, create } = change.operation else { return Ok(()) };
    if patch.keep == 0 {
        return Ok(());
    }
    let verdict @ Verdict::InDoubt { length, .. } =
        verdict(shared, DoubtQuery { chain, version, chunk }, deadline)?
    else {
        return Ok(());
    };
    let replaces = |stored: u32| patch.offset == 0 && patch.length >= length.max(stored);
    let is_safe = match read::read(shared, &mut [Piece::new(chain, chunk, 0, &mut [])], deadline)?[0] {
        Outcome::Filled { version, chunk_length, .. } => {
            !verdict.doubts(version.chain, chunk_length) || replaces(chunk_length)
        }
        // The chain refuses a patch that may not create its chunk.
        _ => !create || replaces(0),
    };
    if is_safe { Ok(()) } else { Err(Error::InDoubt { chain, chunk }) }
}

fn verdict(shared: &Shared, query: DoubtQuery, deadline: Deadline<'_>) -> Result<Verdict, Error> {
    let (Some(rollback), Some(arbiter)) = (query.version.last_rollback(), deadline.arbiter) else {
        return Ok(Verdict::ChainIsClear);
    };
    let (volume, chunk) = (Subject::Volume(VolumeId::of(query.chunk.inode)), Subject::Chunk(query.chunk));
    let is_cleared = |subject| shared.cleared.read().get(&(query.chain, subject)) >= Some(&rollback);
    let mut backoff = Backoff::default();
    while !is_cleared(volume) && !is_cleared(chunk) {
        let check = || deadline.check(format_args!("meta to say whether chunk {} is in doubt", query.chunk));
        let subject = match arbiter.judge(query, &|| check().is_ok()) {
            Some(Verdict::ChainIsClear) => volume,
            Some(Verdict::ChunkIsClear) => chunk,
            Some(in_doubt) => return Ok(in_doubt),
            None => {
                check()?;
                std::thread::sleep(backoff.next_pause());
                continue;
            }
        };
        let mut cleared = shared.cleared.write();
        if cleared.len() >= MAX_CLEARED {
            cleared.clear();
        }
        cleared.insert((query.chain, subject), rollback);
    }
    Ok(Verdict::ChunkIsClear)
}
