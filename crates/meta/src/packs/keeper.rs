//! A leader's thread that looks after the packs: it makes new ones, replaces lost copies, and drops needless ones.
//!
//! A pack is *suspect* if the chain table shows that one of its chains is down, was rolled back, or now shares drives with
//! the others. Each pack also becomes suspect in turn. If no copy of one is left, the log is rewritten from the leader's tree.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use catena_chunk_client::Deadline;
use catena_os::{clock, thread};
use catena_store::Batch;
use catena_types::sabotage::Bug;
use catena_types::{ChainId, ChainVersion, Place};
use catena_wire::conditions::{self, Health};

use super::copies::Unread;
use super::{ChunkOwner, Copies, Mover, Pack, StoredLog};
use crate::log::Progress;
use crate::term::Term;
use crate::volume::{Packing, Settings};
use crate::worker::in_parallel;

const NOT_MOVED: &str = "log_not_moved";
const SHORT_OF_COPIES: &str = "log_short_of_copies";
const IDLE_PAUSE: Duration = Duration::from_millis(100);
const MAX_DROPPED_AT_ONCE: usize = 256;
/// The packs are surveyed this often in the time that a pack takes to settle.
const SURVEYS_PER_SETTLING: u32 = 6;
/// A copy outlasts its record by this many of those times, for the sake of a store that loses its last commits.
const SETTLINGS_BEFORE_DELETION: u32 = 10;

/// Starts the thread, which ends with the term.
pub async fn start(term: &Arc<Term>, log: StoredLog, settings: Settings) -> Result<()> {
    let packs = Pack::load_all(&log.role).await?;
    let copies = packs.iter().flat_map(|pack| pack.copies.iter().map(|copy| (copy.generation, pack.bytes)));
    let copies = copies.collect();
    term.with_volume(|volume| volume.inherit_pack_copies(copies));
    let keeper = Keeper {
        term: term.clone(),
        copies: log.copies.clone(),
        mover: Mover::new(log, term.leader.clone(), settings),
        settling_time: settings.pack_settling_time,
        packs: packs.into_iter().map(|pack| (pack.segments.end, pack)).collect(),
        retired: VecDeque::new(),
        suspects: BTreeSet::new(),
        failing_since: BTreeMap::new(),
        rollbacks: BTreeMap::new(),
        last_checked: 0,
        last_scrubbed: None,
        survey_due: clock::now(),
        move_due: clock::now(),
        check_due: clock::now(),
    };
    Ok(thread::Builder::new().name("packs".into()).spawn(|| keeper.run()).map(drop)?)
}

/// Packs are named by the end of their segments.
struct Keeper {
    term: Arc<Term>,
    copies: Copies,
    mover: Mover,
    settling_time: Duration,
    /// As the store records them.
    packs: BTreeMap<u64, Pack>,
    /// Copies that are no longer recorded, and when to delete them.
    retired: VecDeque<(Instant, Vec<Place>)>,
    suspects: BTreeSet<u64>,
    /// The suspects that could not be repaired.
    failing_since: BTreeMap<u64, Instant>,
    /// Each chain's last rollback, as of the last survey.
    rollbacks: BTreeMap<ChainId, Option<ChainVersion>>,
    last_checked: u64,
    last_scrubbed: Option<u64>,
    survey_due: Instant,
    move_due: Instant,
    check_due: Instant,
}

impl ChunkOwner for Arc<Term> {
    fn reserve(&self, chains: &[ChainId], bytes: u32) -> Result<Vec<Place>> {
        ensure!(self.confirm(), "this server may no longer lead");
        self.with_volume(|volume| volume.reserve_pack_copies(chains, bytes)).context("the drives are full")
    }

    fn discard(&self, copies: &[Place]) {
        self.with_volume(|volume| volume.discard_pack_copies(copies));
    }
}

impl Keeper {
    fn run(mut self) {
        while !self.term.has_ended() {
            let has_table = self.copies.chunks.wait_for_table(Deadline::within(IDLE_PAUSE)).is_ok();
            let progress = self.term.with_volume(|volume| volume.log_to_pack()).filter(|_| has_table);
            let has_worked = progress.is_some_and(|progress| {
                self.delete_retired();
                self.survey();
                self.drop_needless(progress) | self.move_segments(progress) | self.check_a_suspect()
            });
            if !has_worked {
                thread::sleep(IDLE_PAUSE);
            }
        }
        [NOT_MOVED, SHORT_OF_COPIES].into_iter().for_each(conditions::clear);
    }

    fn move_segments(&mut self, progress: Progress) -> bool {
        if clock::now() < self.move_due {
            return false;
        }
        let has_work = self.mover.has_work(progress);
        let outcome = if has_work { self.mover.step(progress, &self.term) } else { Ok(None) };
        let outcome = outcome.map(|recorded| self.packs.extend(recorded.map(|it| (it.segments.end, it))));
        let packing = match &outcome {
            _ if self.packs.is_empty() => Packing::Unused,
            Ok(()) => Packing::Working,
            Err(_) => Packing::Stuck,
        };
        self.term.with_volume(|volume| volume.record_packing(packing, self.mover.moved()));
        let has_failed = outcome.is_err();
        if has_failed {
            self.move_due = self.after_interval();
        }
        // A volume without packs fits in the store, as it must in a small cluster.
        let outcome = if packing == Packing::Stuck { outcome } else { Ok(()) };
        conditions::watch(NOT_MOVED, "the volume's log cannot be moved to chains, so etcd fills up", outcome);
        has_work && !has_failed
    }

    fn drop_needless(&mut self, progress: Progress) -> bool {
        let needless = self.packs.range(..=progress.needed_from.next).take(MAX_DROPPED_AT_ONCE);
        let (ends, mut batch) = (Vec::from_iter(needless.clone().map(|(&end, _)| end)), Batch::default());
        needless.for_each(|(_, pack)| batch.delete(pack.key()));
        // The rewrite that replaces them may not be durable yet.
        if ends.is_empty()
            || self.term.durable_revision() < progress.end.next && !self.term.confirm()
            || self.term.leader.commit_blocking(batch).is_err()
        {
            return false;
        }
        let copies =
            ends.iter().filter_map(|end| self.packs.remove(end)).flat_map(|pack| pack.copies).collect();
        self.retire(copies);
        true
    }

    fn retire(&mut self, copies: Vec<Place>) {
        self.retired.push_back((clock::now() + self.settling_time * SETTLINGS_BEFORE_DELETION, copies));
    }

    fn delete_retired(&mut self) {
        while let Some((_, copies)) = self.retired.pop_front_if(|(due, _)| *due <= clock::now()) {
            self.term.discard(&copies);
        }
    }

    fn survey(&mut self) {
        if clock::now() < self.survey_due || self.packs.is_empty() || Bug::LostPackCopyIgnored.is_on() {
            return;
        }
        self.survey_due = self.after_interval();
        let rolled_back = self.copies.chunks.rolled_back_chains().into_iter();
        let rollbacks = BTreeMap::from_iter(rolled_back.map(|(chain, it)| (chain, it.last_rollback())));
        let was_rolled_back = |copy: &Place| rollbacks.get(&copy.chain) != self.rollbacks.get(&copy.chain);
        for (&end, pack) in &self.packs {
            if pack.copies.iter().any(was_rolled_back) || !self.copies.look_whole(pack) {
                self.suspects.insert(end);
            }
        }
        self.rollbacks = rollbacks;
        // Each leader begins elsewhere, so that failovers keep no pack from its turn.
        let next = match self.last_scrubbed {
            Some(last) => self.packs.range(last + 1..).chain(&self.packs).next(),
            None => self.packs.iter().nth(catena_os::random::<u32>() as usize % self.packs.len()),
        };
        self.last_scrubbed = next.map(|(&end, _)| end);
        self.suspects.extend(self.last_scrubbed);
    }

    fn check_a_suspect(&mut self) -> bool {
        let next = self.suspects.range(self.last_checked + 1..).chain(&self.suspects).next();
        let Some(&end) = next.filter(|_| clock::now() >= self.check_due) else { return false };
        self.last_checked = end;
        match self.packs.get(&end).cloned().map_or(Ok(()), |pack| self.repair(pack)) {
            Ok(()) => {
                self.suspects.remove(&end);
                if self.failing_since.remove(&end).is_some() && self.failing_since.is_empty() {
                    conditions::clear(SHORT_OF_COPIES);
                }
            }
            Err(error) => {
                self.failing_since.entry(end).or_insert_with(clock::now);
                self.check_due = self.after_interval();
                conditions::raise(SHORT_OF_COPIES, Health::Degraded, format_args!("{error:#}"));
            }
        }
        true
    }

    /// Reads every copy, and gives the pack new ones unless all is well.
    fn repair(&mut self, old: Pack) -> Result<()> {
        let read = in_parallel(&old.copies, old.copies.len(), |&copy| (copy, self.copies.read(&old, copy)));
        if read.iter().all(|(_, outcome)| outcome.is_ok()) && self.copies.look_whole(&old) {
            return Ok(());
        }
        let Some((source, bytes)) = read.iter().find_map(|(copy, it)| Some((*copy, it.clone().ok()?))) else {
            let since = self.failing_since.get(&old.segments.end);
            let is_lost = read.iter().all(|(_, outcome)| *outcome == Err(Unread::Lost))
                || since.is_some_and(|&since| clock::since(since) >= 2 * self.settling_time);
            if is_lost && !Bug::LostPackNotRewritten.is_on() {
                self.term.with_volume(|volume| volume.rewrite_log_before(old.segments.end));
            }
            bail!(
                "{}. Keep its meta servers running until they have rewritten the log",
                self.copies.describe_unreadable(&old)
            );
        };
        let mut new = old.clone();
        let chains = self.copies.choose_chains().context("no two chains that share no drive take writes");
        chains
            .and_then(|chains| self.copies.write(&mut new, bytes, &chains, &self.term))
            .and_then(|()| self.copies.verify(&mut new, &self.term))
            .context("a part of the volume's log is short of copies")?;
        // The new copies have not settled, so one that has is kept.
        new.copies.push(source);
        let mut batch = Batch::default();
        batch.put(new.key(), new.record());
        self.term.leader.commit_blocking(batch)?;
        self.packs.insert(new.segments.end, new);
        self.retire(old.copies.into_iter().filter(|&copy| copy != source).collect());
        Ok(())
    }

    fn after_interval(&self) -> Instant {
        clock::now() + self.settling_time / SURVEYS_PER_SETTLING
    }
}
