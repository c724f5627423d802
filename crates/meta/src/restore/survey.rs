//! Compares a restored tree with the chains, and records the [damage](super::damage) that it finds.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use catena_chunk_client::{ChunkClient, Deadline, Error};
use catena_types::{
    ChainId, ChainRollbacks, ChainVersion, ChunkId, Epoch, Era, Feature, InPlaceChange, InodeId,
};
use catena_wire::manager::{Admin, MAX_CHAINS_ASKED, Request, Response};
use catena_wire::meta::{Name, VolumeId};
use catena_wire::storage::ChunkCopy;

use super::damage::{BackupTime, Damage, open_doubt};
use crate::check::{Contents, Expected};
use crate::lineage::{LineageGuard, UNKNOWN_ANSWER};
use crate::tree::{Change, Tree};
use crate::worker::in_parallel;

const THREADS: usize = 32;
const TIMEOUT: Duration = Duration::from_secs(30);
const MUST_REPEAT: &str = "the volume's old store is refused from now on, so repeat the restore";

/// Fails if a survey would, because some chain does not answer.
pub fn check_chains(volume: VolumeId, chunks: &ChunkClient) -> Result<()> {
    let end = Some(ChunkId { inode: volume.last_inode(), ..ChunkId::default() });
    on_every_chain(chunks, |chain| chunks.inspect(chain, end, false, Deadline::within(TIMEOUT)).map(drop))
        .map(drop)
}

/// A drive that was away when its chain resumed brings its newer writes along, unless the chain has been written since. The survey
/// cannot see those writes, so each chain gets a fence, for a number that no file has. The sweep deletes it after the restore.
fn shut_out_late_copies(volume: VolumeId, era: Era, chunks: &ChunkClient) -> Result<()> {
    let unused = volume.inode(era.first_number() - 1);
    let fence = |chain| match chunks.chain(chain).is_some_and(|it| it.takes_writes()) {
        true => chunks.fence(chain, unused, era.first_epoch(), Deadline::within(TIMEOUT)).map(drop),
        // On one copy, a fence could cost the chain its heirs.
        false => Ok(()),
    };
    on_every_chain(chunks, fence).map(drop)
}

fn on_every_chain<T: Send>(
    chunks: &ChunkClient,
    job: impl Fn(ChainId) -> Result<T, Error> + Sync,
) -> Result<Vec<T>> {
    let run = || -> Result<_, Error> {
        chunks.wait_for_table(Deadline::within(TIMEOUT))?;
        let chains = Vec::from_iter((0..chunks.chain_count()).map(ChainId));
        in_parallel(&chains, THREADS, |&chain| job(chain)).into_iter().collect()
    };
    tokio::task::block_in_place(run).context("every chain must serve, or be abandoned: see 'catena status'")
}

/// Returns the paths of the files, live or in snapshots, that have lost bytes or may have. Those now read as an error,
/// but for the unfinished ones, whose next sync fails.
pub async fn record_damage(
    tree: &mut Tree,
    (backup, era): (&BackupTime, Era),
    guard: &LineageGuard<'_>,
    chunks: &ChunkClient,
) -> Result<Vec<Name>> {
    shut_out_late_copies(guard.volume, era, chunks).context(MUST_REPEAT)?;
    await_merges(tree, (backup, era), guard, chunks).await?;
    learn_rollbacks(tree, era, guard, chunks).await?;
    let mut contents = Contents::default();
    contents.add_sizes(tree);
    let survey =
        Survey { tree, volume: guard.volume, backup, chunks, expected: Expected::of(tree), contents };
    let Found { mut changed, in_doubt, short, unfinished } = survey.search_all().context(MUST_REPEAT)?;

    let mut missing = survey.expected.unseen();
    missing.extend(Damage::add_short(&mut changed, short, tree));
    let mut damaged = BTreeSet::from_iter(missing.iter().map(|&(_, chunk)| chunk));
    damaged.extend(changed.iter().map(|it| it.chunk));
    damaged.extend(in_doubt);
    damaged.extend(tree.chunks_with_lost_bytes().into_iter().map(|(_, chunk)| chunk));
    let mut paths = Vec::from_iter(tree.paths_naming(&damaged).map(|(path, _)| path));
    let listed = BTreeSet::from_iter(paths.iter().cloned());
    let unlisted = tree.find_below(guard.volume.root(), &unfinished).into_values();
    paths.extend(unlisted.filter(|path| !listed.contains(path)));
    let (logs, saves) = unfinished.into_iter().partition(|&file| backup.is_log(file));
    super::record_lost_tails(tree, era, logs);
    super::record_dropped(tree, era, saves);
    let chains = BTreeSet::from_iter(changed.iter().filter(|it| it.is_overwritten).map(|it| it.chain));
    for chains in Vec::from_iter(chains).chunks(MAX_CHAINS_ASKED) {
        let before = versions(guard, chains).await?;
        announce(guard, before.clone()).await?;
        for ((chain, version), (_, before)) in versions(guard, chains).await?.into_iter().zip(before) {
            let announced = version.last_rollback().context(UNKNOWN_ANSWER)?;
            open_doubt(tree, era, chain, announced);
            // That leap is no merge.
            if tree.unsurveyed_merge(chain, before).is_none()
                && let Some(merge) = tree.awaited_merges.get_mut(&chain)
            {
                merge.surveyed = announced;
            }
        }
    }
    if changed.iter().any(|it| it.is_overwritten) {
        // Until then a replica may serve its chain's old version, at which hosts ask about no doubt.
        tokio::time::sleep(super::STORAGE_LEASE_ENDS_AFTER).await;
    }
    Damage::record_all(changed, tree, era);
    let row = |is_partial| move |(_, chunk): (ChainId, ChunkId)| (chunk, is_partial);
    let cut = tree.chunks_with_lost_bytes().into_iter().map(row(true));
    tree.record_lost_chunks(&cut.chain(missing.into_iter().map(row(false))).collect());
    Ok(paths)
}

/// Call before the survey. Has the volume watch the chains that may yet merge a copy which the survey cannot see.
async fn await_merges(
    tree: &mut Tree,
    (backup, era): (&BackupTime, Era),
    guard: &LineageGuard<'_>,
    chunks: &ChunkClient,
) -> Result<()> {
    if !tree.format_level.allows(Feature::AwaitedMerges) {
        return Ok(());
    }
    let known = (0..chunks.chain_count()).filter_map(|id| chunks.chain(ChainId(id)));
    let lacking = BTreeSet::from_iter(known.filter(|it| !it.unreconciled.is_empty()).map(|it| it.id));
    let rolled_back = chunks.rolled_back_chains().into_iter().map(|(chain, _)| chain);
    let chains = BTreeSet::from_iter(rolled_back.chain(lacking.iter().copied()));
    for chains in Vec::from_iter(chains).chunks(MAX_CHAINS_ASKED) {
        // A chain announces its merges only after a first leap.
        let mut unannounced = versions(guard, chains).await?;
        unannounced.retain(|(_, version)| version.last_rollback().is_none());
        if !unannounced.is_empty() {
            announce(guard, unannounced).await?;
        }
        for ChainRollbacks { chain, version, newer_copies_before, .. } in rollbacks(guard, chains).await? {
            if newer_copies_before > ChainVersion::default() || lacking.contains(&chain) {
                backup.await_merge(tree, era, chain, version);
            }
        }
    }
    Ok(())
}

/// Has each chain leap beyond the given version, so that hosts ask meta about its chunks.
async fn announce(guard: &LineageGuard<'_>, chains: Vec<(ChainId, ChainVersion)>) -> Result<()> {
    ensure!(
        guard.ask(&Request::Admin(Admin::AnnounceDoubts(chains))).await? == Response::Done,
        UNKNOWN_ANSWER
    );
    Ok(())
}

/// Opens the doubts of the rollbacks since the backup, so that the survey lists their files too.
async fn learn_rollbacks(
    tree: &mut Tree,
    era: Era,
    guard: &LineageGuard<'_>,
    chunks: &ChunkClient,
) -> Result<()> {
    let chains = Vec::from_iter(chunks.rolled_back_chains().into_iter().map(|(chain, _)| chain));
    for chains in chains.chunks(MAX_CHAINS_ASKED) {
        for told in rollbacks(guard, chains).await? {
            if let Some(doubts) = tree.doubts_after(&told, era.first_epoch()) {
                tree.apply(Change::Doubts { chain: told.chain, doubts });
            }
        }
    }
    Ok(())
}

async fn versions(guard: &LineageGuard<'_>, chains: &[ChainId]) -> Result<Vec<(ChainId, ChainVersion)>> {
    Ok(rollbacks(guard, chains).await?.into_iter().map(|it| (it.chain, it.version)).collect())
}

async fn rollbacks(guard: &LineageGuard<'_>, chains: &[ChainId]) -> Result<Vec<ChainRollbacks>> {
    match guard.ask(&Request::Rollbacks(guard.volume.0.into(), chains.into())).await? {
        Response::Rollbacks(chains) => Ok(chains),
        _ => bail!(UNKNOWN_ANSWER),
    }
}

struct Survey<'a> {
    tree: &'a Tree,
    volume: VolumeId,
    backup: &'a BackupTime,
    chunks: &'a ChunkClient,
    expected: Expected,
    contents: Contents,
}

#[derive(Default)]
struct Found {
    changed: Vec<Damage>,
    /// The chunks that were in doubt at the backup already, or that a later rollback concerns.
    in_doubt: Vec<ChunkId>,
    /// The chunks that lack some of a dense file's bytes, whenever they lost them.
    short: Vec<(ChainId, ChunkCopy)>,
    unfinished: BTreeSet<InodeId>,
}

impl Survey<'_> {
    fn search_all(&self) -> Result<Found> {
        let mut all = Found::default();
        for Found { changed, in_doubt, short, unfinished } in
            on_every_chain(self.chunks, |chain| self.search(chain))?
        {
            all.changed.extend(changed);
            all.in_doubt.extend(in_doubt);
            all.short.extend(short);
            all.unfinished.extend(unfinished);
        }
        Ok(all)
    }

    /// Notes the chain's chunks as seen, and returns those that are damaged.
    fn search(&self, chain: ChainId) -> Result<Found, Error> {
        let (mut in_doubt, mut short, mut unfinished) = (Vec::new(), Vec::new(), BTreeSet::new());
        let mut after = Some(ChunkId { inode: self.volume.root(), ..ChunkId::default() });
        let (mut unrecorded, mut changed) = (Vec::<ChunkCopy>::new(), Vec::new());
        let damage = |copy: &ChunkCopy, change| self.backup.damage(self.tree, chain, copy, change);
        while after.is_some_and(|chunk| chunk.inode <= self.volume.last_inode())
            && let Some((_, page)) =
                self.chunks.inspect(chain, after, false, Deadline::within(TIMEOUT))?.pop()
        {
            after = page.continue_after;
            for copy in page.copies {
                if unrecorded.first().is_some_and(|first| first.chunk.inode != copy.chunk.inode) {
                    unrecorded.clear();
                }
                unfinished.extend(self.backup.shows_unfinished(self.tree, &copy).then_some(copy.chunk.inode));
                if self.expected.see(chain, copy.chunk) {
                    if self.tree.verdict(chain, copy.chunk).doubts(copy.version.chain, copy.length) {
                        in_doubt.push(copy.chunk);
                    }
                    if self.contents.is_short_and_frozen(&copy)
                        || self.contents.is_short(self.tree, chain, &copy)
                    {
                        short.push((chain, copy));
                    }
                    match copy.in_place_change.and_then(|change| damage(&copy, change)) {
                        Some(found) => changed.push(found),
                        None => unrecorded.extend(self.backup.predates_records.then_some(copy)),
                    }
                } else if copy.chunk.is_fence() {
                    // Below format level 5, a cut left no trace but the fence before it. That comes after its file's chunks.
                    let cut = InPlaceChange::Cut(copy.fence.unwrap_or(Epoch(u64::MAX)));
                    changed.extend(unrecorded.iter().filter_map(|copy| damage(copy, cut)));
                }
            }
        }
        Ok(Found { changed, in_doubt, short, unfinished })
    }
}
