//! Keeps callers from using a chunk that is in doubt.
//!
//! A chain's version shows whether it has been [rolled back](ChainVersion::last_rollback). If it has not, or the chunk was
//! written since, nothing is asked. Otherwise only the chunk's volume knows whether the chain may lack a write to it.
//!
//! Invariants:
//! - No write to a chunk in doubt is sent, unless it replaces the whole chunk. So a chunk that was written after a rollback
//!   has nothing in doubt from that rollback.
//! - No read or partial write reports a chunk in doubt as absent. The copies that are away may have it.
//! - A verdict covers no read from an earlier version of the chain than it was given for. A merge may lie in between.
//!
//! A chain that withholds reads after a power cut serves a chunk only if the volume says that it is *settled* there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use catena_os::collections::HashMap;
use catena_os::{clock, thread};
use catena_types::{Chain, ChainId, ChainVersion, ChunkId, Era, Feature, Operation};
use catena_wire::manager::{Request, Response};
use catena_wire::meta::{DoubtQuery, Verdict, VolumeId};

use crate::deadline::Backoff;
use crate::write::Change;
use crate::{ChunkClient, Deadline, Error, Outcome, Piece, Shared, read};

const MAX_CLEARED: usize = 1 << 17;
const MANAGER_TIMEOUT: Duration = Duration::from_secs(1);
const PAUSE_WHEN_OUTDATED: Duration = Duration::from_millis(50);
const MIN_INQUIRY_PAUSE: Duration = Duration::from_millis(100);
const MAX_INQUIRY_PAUSE: Duration = Duration::from_secs(2);

/// A way to ask a chunk's volume.
pub trait Arbiter {
    /// Makes one attempt, for as long as `is_wanted`. `None` means that the caller may retry.
    fn judge(&self, query: DoubtQuery, is_wanted: &dyn Fn() -> bool) -> Option<Verdict>;

    /// The latest era in which the volume is known to be. A restore may reopen doubts, so it ends every verdict.
    fn era(&self, volume: VolumeId) -> Era;

    /// Whether the members of a chain that withholds reads have every write to the chunk. After `false` the caller may retry.
    /// Meta cannot tell while [`Gate::SettledFiles`](catena_types::Gate::SettledFiles) is shut, and is not asked.
    fn is_settled(&self, _query: DoubtQuery, _is_wanted: &dyn Fn() -> bool) -> bool {
        false
    }
}

/// What a verdict has cleared on one chain.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Subject {
    Volume(VolumeId),
    Chunk(ChunkId),
    /// For exactly one version of the chain.
    Settled(ChunkId),
}

/// The version of the chain for which each subject was found clear. That holds until the chain's next rollback or merge.
pub type Cleared = HashMap<(ChainId, Subject), (Era, ChainVersion)>;

impl ChunkClient {
    /// Rises whenever this client learns of a rollback or a merge.
    pub fn rollbacks_seen(&self) -> u64 {
        self.0.table.view().rollbacks_seen
    }

    /// The chains whose chunks a rollback or a merge may have changed since the last call. No lease is recalled for that.
    pub fn take_outdated_chains(&self) -> BTreeSet<ChainId> {
        self.0.table.take_outdated_chains()
    }

    /// The chains that have ever been rolled back, each with its latest known version.
    pub fn rolled_back_chains(&self) -> Vec<(ChainId, ChainVersion)> {
        self.0.table.view().rolled_back.iter().map(|(&chain, &version)| (chain, version)).collect()
    }

    /// Whether bytes that the chain serves now may be put in doubt later, because an operator has vouched for its drives.
    /// A doubt covers only its own chain, so a copy of such bytes should stay there.
    pub fn may_come_into_doubt(&self, chain: ChainId) -> bool {
        self.0.table.view().rolled_back.contains_key(&chain)
    }

    /// Whether a drive that has yet to be merged may have a newer copy of a chunk that the chain last wrote at `written`. A merge
    /// keeps the newest version, so any write to the chunk destroys that copy. True if the manager cannot be asked.
    pub fn may_have_newer_copy(&self, chain: ChainId, chunk: ChunkId, written: ChainVersion) -> bool {
        if !self.may_come_into_doubt(chain) {
            return false;
        }
        let request = Request::Rollbacks(VolumeId::of(chunk.inode).0.into(), vec![chain]);
        match self.manager().call_blocking(&request, MANAGER_TIMEOUT, clock::now() + MANAGER_TIMEOUT) {
            Ok(Response::Rollbacks(told)) => told.iter().any(|it| written < it.newer_copies_before),
            _ => true,
        }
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
        let is_supported = || shared.table.level().level().is_some_and(|it| it.allows(Feature::SettledFiles));
        let Some(arbiter) = deadline.arbiter.filter(|_| is_supported()) else { return false };
        if self.settled_at == Some(version) || self.next.is_some_and(|(at, _)| now < at) {
            return false;
        }
        // A restore may bring back a file that names other bytes, so it ends every answer.
        let given = (arbiter.era(VolumeId::of(chunk.inode)), version);
        // The caller's other pieces wait meanwhile, and so does this one if the chain recovers.
        let is_wanted = || clock::since(now) < MAX_INQUIRY_PAUSE && deadline.check("meta").is_ok();
        let is_known = shared.cleared.read().get(&key) == Some(&given);
        if !is_known && !arbiter.is_settled(DoubtQuery::new(chain.id, version, chunk), &is_wanted) {
            let pause = self.next.map_or(MIN_INQUIRY_PAUSE, |(_, pause)| MAX_INQUIRY_PAUSE.min(2 * pause));
            self.next = Some((clock::now() + pause, pause));
            return false;
        }
        record_cleared(shared, key, given);
        self.settled_at = Some(version);
        true
    }
}

fn record_cleared(shared: &Shared, key: (ChainId, Subject), given: (Era, ChainVersion)) {
    let mut cleared = shared.cleared.write();
    if cleared.len() >= MAX_CLEARED {
        cleared.clear();
    }
    cleared.insert(key, given);
}

/// Calls `fetch` until it has read the pieces from chain versions that the verdicts cover. Fails with [`Error::InDoubt`]
/// unless the caller may use all of them.
pub fn checked_read<'a, Outcomes: AsRef<[Outcome]>>(
    shared: &Shared,
    pieces: &mut [Piece<'a>],
    deadline: Deadline<'_>,
    fetch: impl Fn(&mut [Piece<'a>]) -> Result<Outcomes, Error>,
) -> Result<Outcomes, Error> {
    'again: loop {
        let before = rolled_back_versions(shared, pieces);
        let outcomes = fetch(pieces)?;
        let after = rolled_back_versions(shared, pieces);
        for (&Piece { chain, chunk, offset, .. }, &outcome) in pieces.iter().zip(outcomes.as_ref()) {
            let Some(&version) = after.get(&chain) else { continue };
            let Some((written, stored)) = age_and_length(outcome) else { continue };
            if Some(written) >= version.last_rollback() {
                continue;
            } else if before.get(&chain) != Some(&version) {
                continue 'again;
            }
            match verdict(shared, DoubtQuery::new(chain, version, chunk), deadline)? {
                Verdict::Outdated => {
                    let known = shared.table.wait_for_chain(chain, deadline)?;
                    shared.table.pause(&known, PAUSE_WHEN_OUTDATED, deadline)?;
                    continue 'again;
                }
                verdict @ Verdict::InDoubt { length, .. }
                    if verdict.doubts(written, stored) && offset < length.max(stored) =>
                {
                    return Err(Error::InDoubt { chain, chunk });
                }
                _ => {}
            }
        }
        return Ok(outcomes);
    }
}

fn rolled_back_versions(shared: &Shared, pieces: &[Piece<'_>]) -> BTreeMap<ChainId, ChainVersion> {
    let view = shared.table.view();
    pieces.iter().filter_map(|piece| Some((piece.chain, *view.rolled_back.get(&piece.chain)?))).collect()
}

/// An absent chunk is judged as an empty one from before every rollback.
fn age_and_length(outcome: Outcome) -> Option<(ChainVersion, u32)> {
    match outcome {
        Outcome::Filled { version, chunk_length, .. } => Some((version.chain, chunk_length)),
        Outcome::Absent => Some((ChainVersion::default(), 0)),
        Outcome::Unchanged => None,
    }
}

/// Whether the change may be sent to this version of its chain, or must wait for a later one. Fails with [`Error::InDoubt`]
/// if it would patch a chunk in doubt.
pub fn may_write(
    shared: &Shared,
    change: Change<'_>,
    chain: &Chain,
    deadline: Deadline<'_>,
) -> Result<bool, Error> {
    let (chunk, version, chain) = (change.chunk, chain.version, chain.id);
    let Operation::Patch { patch, .. } = change.operation else { return Ok(true) };
    if patch.keep == 0 {
        return Ok(true);
    }
    let verdict = verdict(shared, DoubtQuery::new(chain, version, chunk), deadline)?;
    let Verdict::InDoubt { length, .. } = verdict else { return Ok(verdict != Verdict::Outdated) };
    let outcome = read::read(shared, &mut [Piece::new(chain, chunk, 0, &mut [])], deadline)?[0];
    let is_safe = age_and_length(outcome).is_some_and(|(written, stored)| {
        !verdict.doubts(written, stored) || patch.offset == 0 && patch.length >= length.max(stored)
    });
    if is_safe { Ok(true) } else { Err(Error::InDoubt { chain, chunk }) }
}

fn verdict(shared: &Shared, query: DoubtQuery, deadline: Deadline<'_>) -> Result<Verdict, Error> {
    let (Some(rollback), Some(arbiter)) = (query.version.last_rollback(), deadline.arbiter) else {
        return Ok(Verdict::ChainIsClear);
    };
    let (volume, chunk) = (Subject::Volume(VolumeId::of(query.chunk.inode)), Subject::Chunk(query.chunk));
    let era = arbiter.era(VolumeId::of(query.chunk.inode));
    let holds = |&(given_in, given_for): &(Era, ChainVersion)| {
        given_in == era
            && (rollback..=query.version).contains(&given_for)
            && !query.version.outdates_caches_from(given_for)
    };
    let is_cleared = |subject| shared.cleared.read().get(&(query.chain, subject)).is_some_and(holds);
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
        record_cleared(shared, (query.chain, subject), (era, query.version));
    }
    Ok(Verdict::ChunkIsClear)
}
