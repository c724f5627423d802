//! Keeps callers from using a chunk that is in doubt.
//!
//! A chain's version shows whether it has been [rolled back](ChainVersion::last_rollback). If it has not, or the chunk was
//! written since, nothing is asked. Otherwise only the chunk's volume knows whether the chain may lack a write to it.
//!
//! Invariant: no write to a chunk in doubt is sent, unless it replaces the whole chunk. So a chunk that was written after a
//! rollback has nothing in doubt from that rollback.
//!
//! A chain that withholds reads after a power cut serves a chunk only if the volume says that it is *settled* there.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use catena_os::collections::HashMap;
use catena_os::{clock, thread};
use catena_types::{Chain, ChainId, ChainVersion, ChunkId, Feature, Operation};
use catena_wire::meta::{DoubtQuery, Verdict, VolumeId};

use crate::deadline::Backoff;
use crate::write::Change;
use crate::{ChunkClient, Deadline, Error, Outcome, Piece, Shared, read};

const MAX_CLEARED: usize = 1 << 17;
const MIN_INQUIRY_PAUSE: Duration = Duration::from_millis(100);
const MAX_INQUIRY_PAUSE: Duration = Duration::from_secs(2);

/// A way to ask a chunk's volume.
pub trait Arbiter {
    /// Makes one attempt, for as long as `is_wanted`. `None` means that the caller may retry.
    fn judge(&self, query: DoubtQuery, is_wanted: &dyn Fn() -> bool) -> Option<Verdict>;

    /// Whether the members of a chain that withholds reads have every write to the chunk. After `false` the caller may retry.
    fn is_settled(&self, query: DoubtQuery, is_wanted: &dyn Fn() -> bool) -> bool;
}

/// What a verdict has cleared on one chain.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Subject {
    Volume(VolumeId),
    Chunk(ChunkId),
    /// For exactly one version of the chain.
    Settled(ChunkId),
}

/// The rollback after which each subject was found clear.
pub type Cleared = HashMap<(ChainId, Subject), ChainVersion>;

impl ChunkClient {
    /// The chains that have ever been rolled back, each with its latest known version.
    pub fn rolled_back_chains(&self) -> Vec<(ChainId, ChainVersion)> {
        self.0.table.view().rolled_back.iter().map(|(&chain, &version)| (chain, version)).collect()
    }

    /// The chains that withhold reads, each with its latest known version.
    pub fn withholding_chains(&self) -> BTreeMap<ChainId, ChainVersion> {
        self.0.table.view().withholding.clone()
    }
}

/// One read's questions about a chunk whose chain withholds reads.
#[derive(Default)]
pub struct Inquiry {
    /// The version of the chain that may serve the chunk.
    pub settled_at: Option<ChainVersion>,
    next: Option<(Instant, Duration)>,
}

impl Inquiry {
    /// Asks the volume if that is due. Returns whether the chunk has just turned out to be settled.
    pub fn pursue(&mut self, shared: &Shared, chain: &Chain, chunk: ChunkId, deadline: Deadline<'_>) -> bool {
        let (version, key, now) = (chain.version, (chain.id, Subject::Settled(chunk)), clock::now());
        let is_due = self.settled_at != Some(version) && self.next.is_none_or(|(at, _)| at <= now);
        let is_supported = || shared.table.level().level().is_some_and(|level| level.allows(Feature::Doubts));
        let Some(arbiter) = deadline.arbiter.filter(|_| is_due && is_supported()) else { return false };
        // The caller's other pieces wait meanwhile, and so does this one if the chain recovers.
        let is_wanted = || clock::since(now) < MAX_INQUIRY_PAUSE && deadline.check("meta").is_ok();
        let is_known = shared.cleared.read().get(&key) == Some(&version);
        if !is_known && !arbiter.is_settled(DoubtQuery { chain: chain.id, version, chunk }, &is_wanted) {
            let pause = self.next.map_or(MIN_INQUIRY_PAUSE, |(_, pause)| MAX_INQUIRY_PAUSE.min(2 * pause));
            self.next = Some((clock::now() + pause, pause));
            return false;
        }
        record_cleared(shared, key, version);
        self.settled_at = Some(version);
        true
    }
}

fn record_cleared(shared: &Shared, key: (ChainId, Subject), version: ChainVersion) {
    let mut cleared = shared.cleared.write();
    if cleared.len() >= MAX_CLEARED {
        cleared.clear();
    }
    cleared.insert(key, version);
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
                thread::sleep(backoff.next_pause());
                continue;
            }
        };
        record_cleared(shared, (query.chain, subject), rollback);
    }
    Ok(Verdict::ChunkIsClear)
}
