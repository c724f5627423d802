//! How a volume is stored: as a log of [`Change`]s, which the leader compacts.
//!
//! Each group commit adds a few numbered segments, however many operations it holds. Standbys replay them as
//! they appear, so taking over costs the same for ten files as for ten million. When the log is half as large
//! again as the tree, the leader *rewrites* the tree into the log, a page with each commit, and then deletes
//! the segments from before the rewrite.
//!
//! Invariants:
//! - Segment numbers have no gaps, and the log always holds one whole rewrite or the whole history.
//! - A group counts only once its closing segment is stored. A group that a leader left open is dropped.
//! - A new leader carries on with the last one's rewrite, or failovers could grow the log without end.
//! - A store that loses its last segments gets others with the same numbers. So a reader goes on only from a
//!   page that begins with the very segment that it read last.

use anyhow::{Context, ensure};
use catena_store::{Batch, Role};
use catena_types::{Epoch, Era};
use catena_wire::task;
use serde::{Deserialize, Serialize};

use crate::tree::{Change, Rewrite, Tree};

/// Raised by any change to the log that another release would misread.
pub const FORMAT: u8 = 3;
/// Format 2 lacks only [`Change::Overwritable`] and [`Change::Proposal`].
const OLDEST_FORMAT: u8 = 2;
const PREFIX: &[u8] = b"log/";
/// Below the smallest limit on a value among the stores that might back a volume.
const SEGMENT_BYTES: usize = 64 << 10;
/// What a key costs the store besides its value.
const KEY_COST_BYTES: u64 = 256;
/// The segments to ask the store for at once.
const WINDOW_SEGMENTS: u64 = 128;
/// Each commit carries about this much of a rewrite, and deletes at most so many segments.
const PAGE_BYTES: usize = 48 << 10;
const TRIM_SEGMENTS: u64 = 256;

/// How far the log may grow past one and a half times the tree.
pub const SLACK_BYTES: u64 = 16 << 20;

/// Encoded changes that take effect together.
#[derive(Debug, Default)]
pub struct Group {
    encoded: Vec<u8>,
    /// Whether any of the changes [needs witnesses](crate::drive_witnesses::needs_witnesses).
    pub needs_witnesses: bool,
}

impl Group {
    pub fn push(&mut self, change: &Change) {
        self.encoded =
            postcard::to_extend(change, std::mem::take(&mut self.encoded)).expect("a vector never fills up");
    }

    pub fn bytes(&self) -> usize {
        self.encoded.len()
    }

    pub fn is_empty(&self) -> bool {
        self.encoded.is_empty()
    }

    fn replay(&self, tree: &mut Tree, latest_epoch: &mut Epoch) -> anyhow::Result<()> {
        let mut rest = self.encoded.as_slice();
        while !rest.is_empty() {
            let change;
            (change, rest) = postcard::take_from_bytes(rest)
                .context("the volume's log holds a damaged or unknown change")?;
            if let Change::WriteEpoch { write_epoch: Some(begun), .. } = change {
                *latest_epoch = begun.epoch.max(*latest_epoch);
            }
            tree.apply(change);
            tree.format_level.check_known()?;
        }
        Ok(())
    }
}

/// The log's extent. Every segment carries it, so that a new leader can carry on.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Extent {
    /// No segment below this is left.
    first: u64,
    next: u64,
    /// All bytes ever written, including the overhead of each key.
    written_bytes: u64,
}

/// How far compaction has come. A group's closing segment carries it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Compaction {
    pass: Option<Pass>,
    /// Where the last whole rewrite began. What lies before is no longer needed.
    needed_from: Extent,
    /// How much larger that rewrite was than the tree's totals said.
    uncounted_bytes: u64,
}

impl Extent {
    fn start_of(era: Era) -> Self {
        Self { first: era.first_revision(), next: era.first_revision(), written_bytes: 0 }
    }
}

#[derive(Serialize, Deserialize)]
struct Header {
    opens: bool,
    closes: Option<Compaction>,
    extent: Extent,
}

impl Header {
    /// Whether the counters are consistent, and small enough that a leader can go on from them without
    /// overflow.
    fn is_possible(&self) -> bool {
        let compaction = self.closes.iter();
        let counted = compaction
            .flat_map(|it| [it.uncounted_bytes, it.pass.as_ref().map_or(0, |pass| pass.rewritten_bytes)]);
        let Extent { first, next, written_bytes } = self.extent;
        first < next && counted.chain([next, written_bytes]).all(|count| count < 1 << 62)
    }
}

fn key(number: u64) -> Vec<u8> {
    [PREFIX, &number.to_be_bytes()].concat()
}

/// Consecutive segments, as the store had them at one instant.
pub struct Page {
    pub segments: Vec<Vec<u8>>,
    /// Where to go on, unless the log ended here.
    pub next: Option<u64>,
}

/// Reads from the segment with this number, or from the first that is left.
///
/// It asks for a range of numbers, and not for so many keys: etcd would count all the rest for every page.
pub async fn read_page(role: &Role, mut from: u64) -> Page {
    loop {
        let end = from.saturating_add(WINDOW_SEGMENTS);
        let entries = role.load_range(key(from)..key(end)).await;
        if let Some((last, _)) = entries.last() {
            let next = (*last == key(end - 1)).then_some(end);
            return Page { segments: entries.into_iter().map(|(_, segment)| segment).collect(), next };
        }
        let first = role.first_key(key(from)..key(u64::MAX)).await;
        match first.as_ref().and_then(|key| key.last_chunk()) {
            Some(number) => from = u64::from_be_bytes(*number),
            None => return Page { segments: Vec::new(), next: None },
        }
    }
}

/// Whether the stored log has reached this revision.
pub async fn has_reached(role: &Role, revision: u64) -> bool {
    revision == 0 || role.first_key(key(revision - 1)..key(u64::MAX)).await.is_some()
}

/// Rebuilds a volume's tree from its log, one segment at a time.
#[derive(Debug, Default)]
pub struct Reader {
    tree: Tree,
    extent: Extent,
    compaction: Compaction,
    open: Option<Group>,
    latest_epoch: Epoch,
    /// The number of the segment from which the tree was built.
    first_read: u64,
    /// The last segment that came from the store.
    last_segment: Option<Vec<u8>>,
}

impl Reader {
    /// Reads to the end of the log. Dropping the future loses nothing.
    pub async fn catch_up(&mut self, role: &Role) -> anyhow::Result<()> {
        let fetch = |from| {
            let role = role.clone();
            task::spawn_beside(async move { read_page(&role, from).await })
        };
        let mut page = read_page(role, self.revision().saturating_sub(1)).await;
        loop {
            if self
                .last_segment
                .as_ref()
                .zip(page.segments.first())
                .is_some_and(|(read, stored)| read != stored)
            {
                tracing::info!("reading the log again, since the last segment read was trimmed or replaced");
                page = read_page(role, 0).await;
                if !page.segments.is_empty() {
                    *self = Self::default();
                }
            }
            // The next page is on its way while this one is replayed.
            let coming = page.next.map(|next| fetch(next - 1));
            let overlap = usize::from(self.last_segment.is_some());
            page.segments.iter().skip(overlap).try_for_each(|segment| self.read(segment))?;
            self.last_segment = page.segments.pop().or(self.last_segment.take());
            let Some(coming) = coming else { return self.check_whole() };
            page = coming.await?;
        }
    }

    /// At the log's end, fails if a segment was missing that no leader has trimmed.
    pub fn check_whole(&self) -> anyhow::Result<()> {
        ensure!(
            self.first_read <= self.extent.first.max(self.compaction.needed_from.next),
            "the volume's log lacks segment {}, so its store is damaged; see 'When a store is refused' in recovery.md",
            self.first_read - 1
        );
        Ok(())
    }

    /// Counts the segments that were ever written, up to the last that was read.
    pub fn revision(&self) -> u64 {
        self.extent.next
    }

    /// The latest write epoch in the segments that were read.
    pub fn latest_epoch(&self) -> Epoch {
        self.latest_epoch
    }

    /// Whether the store still has the last segment that was read. The log's last is never trimmed.
    pub async fn is_still_stored(&self, role: &Role) -> bool {
        self.revision() == 0 || role.get(&key(self.revision() - 1)).await == self.last_segment
    }

    #[cfg(test)]
    pub fn unread(&self) -> std::ops::Range<Vec<u8>> {
        key(self.extent.next)..key(u64::MAX)
    }

    /// Replays the next segment. A group's changes take effect with its closing segment.
    pub fn read(&mut self, segment: &[u8]) -> anyhow::Result<()> {
        let (format, rest) = segment.split_first().context("the volume's log has an empty segment")?;
        ensure!(
            (OLDEST_FORMAT..=FORMAT).contains(format),
            "the volume is stored in meta format {format}, and this release reads only {OLDEST_FORMAT} to {FORMAT}; nothing was changed, so run the release that wrote it"
        );
        let (header, body): (Header, _) = postcard::take_from_bytes(rest).context("a damaged log segment")?;
        ensure!(header.is_possible(), "a damaged log segment");
        if header.extent.next != self.extent.next + 1 {
            // What lay between has been trimmed, so what is left holds a whole rewrite.
            *self = Self { first_read: header.extent.next - 1, ..Self::default() };
        }
        self.extent = header.extent;
        if header.opens {
            self.open = Some(Group::default());
        }
        if let Some(group) = &mut self.open {
            group.encoded.extend_from_slice(body);
        }
        if let Some(group) = self.open.take_if(|_| header.closes.is_some()) {
            group.replay(&mut self.tree, &mut self.latest_epoch)?;
        }
        if let Some(compaction) = header.closes {
            self.compaction = compaction;
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// Makes an empty volume start in `era`. It does nothing to a volume that has a log.
    pub fn begin_in(&mut self, era: Era) {
        if self.revision() == 0 {
            (self.extent, self.tree.next_number) = (Extent::start_of(era), era.first_number());
        }
    }

    /// The tree as of the last complete group.
    pub fn into_tree(self) -> Tree {
        self.tree
    }

    /// For a new leader. The log is compacted once it is `slack_bytes` larger than one and a half times the
    /// tree.
    pub fn into_writer(self, slack_bytes: u64) -> (Tree, Writer) {
        (
            self.tree,
            Writer { extent: self.extent, compaction: self.compaction, slack_bytes, needs_witnesses: false },
        )
    }
}

/// Turns groups into batches for the store. Each must be committed, in order, before the next is asked for.
#[derive(Debug)]
pub struct Writer {
    extent: Extent,
    compaction: Compaction,
    slack_bytes: u64,
    needs_witnesses: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Pass {
    rewrite: Rewrite,
    began: Extent,
    rewritten_bytes: u64,
}

impl Writer {
    /// A writer for an empty store. [`Self::needs_compaction`] is true until it has written the whole tree.
    pub fn for_empty_store(era: Era) -> Self {
        let extent = Extent::start_of(era);
        let pass = Some(Pass { rewrite: Rewrite::default(), began: extent, rewritten_bytes: 0 });
        Self {
            extent,
            compaction: Compaction { pass, ..Compaction::default() },
            slack_bytes: SLACK_BYTES,
            needs_witnesses: false,
        }
    }

    /// As [`Reader::revision`], once every batch so far has been committed.
    pub fn revision(&self) -> u64 {
        self.extent.next
    }

    /// [`Group::needs_witnesses`] of the last group.
    pub fn needs_witnesses(&self) -> bool {
        self.needs_witnesses
    }

    pub fn stored_bytes(&self) -> u64 {
        self.extent.written_bytes.saturating_sub(self.compaction.needed_from.written_bytes)
    }

    /// What a rewrite has yet to add before anything can be trimmed: the one under way, or else the next.
    pub fn rewrite_bytes_left(&self, tree: &Tree) -> u64 {
        let rewritten_bytes = self.compaction.pass.as_ref().map_or(0, |pass| pass.rewritten_bytes);
        (tree.totals.record_bytes + self.compaction.uncounted_bytes).saturating_sub(rewritten_bytes)
    }

    /// Whether a commit would be useful even with no changes.
    pub fn needs_compaction(&self) -> bool {
        self.compaction.pass.is_some() || self.extent.first < self.compaction.needed_from.next
    }

    /// Encodes a group, with the next step of compaction. `tree` must have had `group` applied, and nothing
    /// later.
    pub fn write(&mut self, mut group: Group, tree: &Tree) -> Vec<Batch> {
        self.needs_witnesses = group.needs_witnesses;
        let mut batch = Batch::default();
        // Before the rewrite goes on: a rewrite that ends in this group is not durable yet.
        let trimmed = self.extent.first
            ..self.compaction.needed_from.next.clamp(self.extent.first, self.extent.first + TRIM_SEGMENTS);
        self.extent.first = trimmed.end;
        trimmed.for_each(|number| batch.delete(key(number)));
        self.rewrite(&mut group, tree);

        let mut batches = Vec::new();
        let count = group.bytes().div_ceil(SEGMENT_BYTES).max(1);
        for position in 0..count {
            let body =
                &group.encoded[position * SEGMENT_BYTES..group.bytes().min((position + 1) * SEGMENT_BYTES)];
            if !batch.has_room_for(1, 2 * SEGMENT_BYTES) {
                batches.push(std::mem::take(&mut batch));
            }
            batch.put(key(self.extent.next), self.segment(body, position == 0, position + 1 == count));
        }
        batches.push(batch);
        batches
    }

    fn segment(&mut self, body: &[u8], opens: bool, closes: bool) -> Vec<u8> {
        self.extent.next += 1;
        self.extent.written_bytes += body.len() as u64 + KEY_COST_BYTES;
        let header = Header { opens, closes: closes.then(|| self.compaction.clone()), extent: self.extent };
        let mut segment = postcard::to_extend(&header, vec![FORMAT]).expect("a vector never fills up");
        segment.extend_from_slice(body);
        segment
    }

    fn rewrite(&mut self, group: &mut Group, tree: &Tree) {
        let live_bytes = tree.totals.record_bytes + self.compaction.uncounted_bytes;
        if self.compaction.pass.is_none() && self.stored_bytes() > live_bytes / 2 * 3 + self.slack_bytes {
            self.compaction.pass =
                Some(Pass { rewrite: Rewrite::default(), began: self.extent, rewritten_bytes: 0 });
        }
        let Some(pass) = &mut self.compaction.pass else { return };
        let before = group.bytes();
        // Twice as much as the group itself, so that under any load the log stays within three times the
        // tree.
        let page_bytes = PAGE_BYTES.min(self.slack_bytes as usize).max(2 * before);
        let mut over = false;
        while !over && group.bytes() - before < page_bytes {
            let changes = pass.rewrite.step(tree);
            changes.iter().for_each(|change| group.push(change));
            over = changes.is_empty();
        }
        pass.rewritten_bytes += (group.bytes() - before) as u64;
        if over {
            let uncounted_bytes = pass.rewritten_bytes.saturating_sub(tree.totals.record_bytes);
            self.compaction = Compaction { pass: None, needed_from: pass.began, uncounted_bytes };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tree::Link;

    #[test]
    fn an_entry_that_comes_back_under_another_name_leaves_no_trace_of_the_first() {
        let (mut tree, inode) = (Tree::default(), catena_types::InodeId(1));
        let link = |name: &[u8]| Link { name: name.into(), inode, kind: catena_wire::meta::Kind::File };
        for link in [Some(link(b"a")), Some(link(b"a longer name")), None] {
            tree.apply(Change::Entry { directory: inode, cookie: 3, link });
        }
        assert_eq!(tree, Tree::default());
    }

    #[test]
    fn a_missing_segment_is_not_taken_for_a_trimmed_one() {
        let (_, mut writer) = Reader::default().into_writer(SLACK_BYTES);
        let segments = [(); 3].map(|()| writer.segment(&[], true, true));
        for present in [&[0, 1, 2][..], &[0, 2], &[1, 2]] {
            let mut reader = Reader::default();
            present.iter().for_each(|&number| reader.read(&segments[number]).unwrap());
            assert_eq!(reader.check_whole().is_ok(), present.len() == segments.len());
        }
    }

    #[test]
    fn a_segment_with_an_impossible_extent_is_damaged() {
        for (first, next, written_bytes) in [(0, u64::MAX, 0), (0, 1, u64::MAX), (u64::MAX, 1, 0), (0, 1, 0)]
        {
            let header = Header { opens: true, closes: None, extent: Extent { first, next, written_bytes } };
            let outcome = Reader::default().read(&postcard::to_extend(&header, vec![FORMAT]).unwrap());
            assert_eq!(outcome.is_ok(), (first, next, written_bytes) == (0, 1, 0));
        }
    }
}
