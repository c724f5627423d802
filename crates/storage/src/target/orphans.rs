//! Verifies an orphan just before its commit. If it has a bad block, asks the chain's other holders about it, and carries
//! out the [`Verdict`].

use std::collections::BTreeMap;

use catena_chain::{Event, Fate, Verdict};
use catena_chunks::{Error, Pinned};
use catena_types::{Chain, ChainId, ChunkId, Member, Standing, Version};
use catena_wire::conditions::{self, Health};
use parking_lot::Mutex;

use super::Target;
use super::repair::{Held, Reassembly};
use crate::replica::ReplicaHandle;

const CONDITION: &str = "corrupt_unfinished_write";

/// One drive's orphans that have a bad block, each with the names of the drives that it waits for.
#[derive(Default)]
pub struct DamagedOrphans(Mutex<BTreeMap<(ChainId, ChunkId, Version), Vec<String>>>);

impl DamagedOrphans {
    pub fn new(orphans: Vec<(ChainId, ChunkId, Version)>) -> Self {
        Self(Mutex::new(orphans.into_iter().map(|orphan| (orphan, Vec::new())).collect()))
    }
}

impl Target {
    /// Whether the chunk has a staged version that is known to have a bad block.
    pub fn has_damaged_orphan(&self, chain: ChainId, chunk: ChunkId) -> bool {
        self.forget_settled_orphans();
        self.damaged_orphans.0.lock().keys().any(|orphan| (orphan.0, orphan.1) == (chain, chunk))
    }

    fn forget_settled_orphans(&self) {
        let mut damaged = self.damaged_orphans.0.lock();
        if !damaged.is_empty() {
            let staged = self.drive.staged();
            damaged.retain(|&orphan, _| staged.iter().any(|it| (it.0, it.1, it.2.version) == orphan));
        }
    }

    fn waiting_orphan(&self) -> Option<String> {
        self.forget_settled_orphans();
        let damaged = self.damaged_orphans.0.lock();
        let ((chain, chunk, _), awaited) = damaged.iter().find(|(_, awaited)| !awaited.is_empty())?;
        Some(format!(
            "an unfinished write to chunk {chunk} is corrupt. That chunk, and the recovery of chain {chain}, wait for an \
             answer from {}. Bring each back, or run `catena forget` for one that is gone for good",
            awaited.join(" and ")
        ))
    }
}

/// Tells the operator if an orphan on one of a server's drives is waiting.
pub fn report_waiting<'a>(mut targets: impl Iterator<Item = &'a Target>) {
    match targets.find_map(|target| target.waiting_orphan().filter(|_| !target.has_failed())) {
        Some(text) => conditions::raise(CONDITION, Health::Unavailable, text),
        None => conditions::clear(CONDITION),
    }
}

impl ReplicaHandle {
    /// Performs [`catena_chain::Action::CheckOrphan`]. It asks each holder once.
    pub fn check_orphan(&self, chunk: ChunkId, version: Version) -> Result<Event, Error> {
        let Target { id, drive, lost_chunks, damaged_orphans, .. } = &*self.target;
        let base = drive.pin_committed(self.id, chunk)?;
        let orphan = drive.pin(self.id, chunk, version)?.ok_or(Error::Invalid("an orphan is not staged"))?;
        let bad_blocks = orphan.bad_blocks_since(base.as_ref());
        if bad_blocks.is_empty() {
            return Ok(Event::Staged { chunk });
        }
        // The manager names the holders only of chains that have lost chunks.
        damaged_orphans.0.lock().entry((self.id, chunk, version)).or_default();
        lost_chunks.record(self.id, chunk, false);
        let (verdict, awaited) =
            self.ask_holders(chunk, base.as_ref(), Reassembly::lacking(&orphan, bad_blocks));
        damaged_orphans.0.lock().insert((self.id, chunk, version), awaited);
        match verdict {
            Verdict::Commit => Ok(Event::Staged { chunk }),
            Verdict::Wait => Ok(Event::Undecided { chunk }),
            Verdict::Drop => {
                tracing::warn!(target = %id, chain = %self.id, %chunk, ?version, "dropping a damaged write that was never acknowledged");
                drive.abort(self.id, chunk, version).map(|()| Event::Aborted { chunk })
            }
        }
    }

    /// Also returns the names of the drives that the verdict waits for.
    fn ask_holders(
        &self,
        chunk: ChunkId,
        base: Option<&Pinned>,
        mut orphan: Reassembly<'_>,
    ) -> (Verdict, Vec<String>) {
        let chain = self.chain();
        let Some(holders) = self.target.lost_chunks.holders(&chain) else {
            return (Verdict::Wait, Vec::new());
        };
        let (mut answers, mut silent) = (Vec::new(), Vec::new());
        for holder in holders {
            let fate = holder
                .is_up
                .then(|| self.ask_holder(&chain, holder.member, chunk, base, &mut orphan))
                .flatten();
            answers.push((holder.standing, fate));
            silent.extend((fate.is_none() && holder.standing > Standing::Bystander).then_some(holder.name));
        }
        let verdict =
            if orphan.gap().is_none() { Verdict::Commit } else { Verdict::on_damaged_orphan(&answers) };
        if verdict == Verdict::Drop && !answers.contains(&(Standing::Proven, Some(Fate::NeverStaged))) {
            self.target.damage.record_unproven_drop(chunk);
        }
        (verdict, if verdict == Verdict::Wait { silent } else { Vec::new() })
    }

    /// Also takes the blocks that the holder has of it. Returns `None` if the holder should be asked again.
    fn ask_holder(
        &self,
        chain: &Chain,
        holder: Member,
        chunk: ChunkId,
        base: Option<&Pinned>,
        orphan: &mut Reassembly<'_>,
    ) -> Option<Fate> {
        let (version, base) = (orphan.own.state().version, base.map(Pinned::state));
        let mut fetch = |wanted| {
            let held = self.fetch_missing(chain, holder, chunk, wanted, orphan);
            held.ok().filter(|&held| held != Held::Refused)
        };
        let held = fetch(Some(version))?;
        let has_base = match (held, base.filter(|base| !base.deleted)) {
            (Held::Version(theirs), _) if theirs >= version => {
                let is_only_staged = theirs == version && fetch(None)? == held;
                return Some(if is_only_staged { Fate::Unclear } else { Fate::Committed });
            }
            // It may have that version only as staged, and then perhaps no committed one.
            (_, Some(base)) => fetch(Some(base.version))? == Held::Version(base.version),
            // Each drive purges a tombstone in its own time.
            (_, None) => true,
        };
        Some(if has_base { Fate::NeverStaged } else { Fate::Unclear })
    }
}
