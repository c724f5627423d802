//! The state that [`files`](super::files) keeps for one FUSE node, and how a successor process gets it.

use std::collections::HashMap;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize};

use super::files::{Creation, Listed};
use super::least_sizes::{LeastSizes, SavedSizes};
use super::records::{FAILED_WRITE, FILE, Records, Saved};
use super::refusals::Refusals;
use super::sizes::{Caller, RememberedSize, Update};

/// The least remembered size of a file whose growth this host may miss. No read ends at it.
pub const INFLATED_SIZE: u64 = 1 << 62;

/// What `size` is inflated to. It keeps the low 32 bits, from which the kernel answers `FIONREAD` without a request.
pub fn inflated(size: u64) -> u64 {
    INFLATED_SIZE + u64::from(size as u32)
}

pub fn is_inflation(size: u64) -> bool {
    inflated(size) == size
}

/// What the kernel has cached for one FUSE node.
#[derive(Default)]
pub struct KernelFile {
    pub size: RememberedSize,
    pub refusals: Refusals,
    pub least_sizes: LeastSizes,
    /// The file must not be opened until the kernel has applied the last update. Either that zeroes part of a page, or its
    /// caller may not write the file, and so must not get to hold up other hosts' writes.
    pub must_precede_open: bool,
    /// The last request whose answer makes the kernel zero part of a page.
    pub zeroing_request: Option<u64>,
    /// The owner, the group and the mode at the last lookup. Only a predecessor release reads them, after a rollback.
    pub access: (u32, u32, u16),
    /// This host has removed a name of the file since the kernel's count of its links was last set.
    pub may_miscount_links: bool,
    pub has_pages: bool,
    /// The file's size when a page was last read.
    pub paged_size: u64,
    /// The file has been open for writing while this node had pages.
    pub may_have_writable_mapping: bool,
    /// A truncate holds up write-backs, so a lowering that it waits for must stop waiting for drops.
    pub has_waiting_truncate: bool,
    pub lowering: Option<catena_client::Interrupt>,
    pub written_back_at: Option<std::time::Instant>,
    pub(super) creation: Option<Box<Creation>>,
    pub(super) listed: Option<Box<Listed>>,
    /// What `saved` holds.
    summary: Option<Summary>,
    saved: Saved,
}

/// What a successor is told.
#[derive(Clone, PartialEq)]
struct Summary {
    sizes: [u64; 3],
    size_limit: u64,
    passed: Option<Range<u64>>,
    updater: Option<u32>,
    access: (u32, u32, u16),
    has_pages: bool,
}

/// The layout of a [`Summary`] in the recovery table.
#[derive(Default, Serialize, Deserialize)]
struct Record {
    node: u64,
    min_size: u64,
    min_size_before_growth: Option<u64>,
    latest: [u64; 2],
    earlier_sizes: Vec<Range<u64>>,
    lowest: u64,
    highest: u64,
    ambiguous_write: Option<(u64, bool, u64)>,
    raising: Vec<u64>,
    updater: Option<u32>,
    access: ((u32, u32, u16), u8),
    has_pages: bool,
    /// Those of `earlier_sizes` that a raise has passed.
    passed: Option<Vec<Range<u64>>>,
    /// Release 0.3.0 ends its records before it.
    #[serde(deserialize_with = "unless_ended")]
    least_sizes: Option<SavedSizes>,
}

fn unless_ended<'de, D: Deserializer<'de>, T: Deserialize<'de>>(rest: D) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(rest).unwrap_or(None))
}

impl KernelFile {
    pub fn new(size: u64) -> Box<Self> {
        Box::new(Self { size: RememberedSize::exactly(size), ..Self::default() })
    }

    /// Whether the kernel must ignore a reply to a `stat` or a lookup that has this size.
    pub fn must_void(&self, size: u64) -> bool {
        self.may_miscount_links || self.size.must_void(size, self.has_pages)
    }

    /// No earlier size that is larger can be relied on. A lowering behind a barrier leaves the highest possible size as it is.
    pub fn size_limit(&self) -> u64 {
        if self.size.is_barred() { self.size.low() } else { self.size.high() }
    }

    /// The files that earlier processes saved, by node.
    pub fn restore_all(records: &Records) -> anyhow::Result<HashMap<u64, Box<Self>>> {
        let (count, inherited) = records.inherit_many(FILE, |record: Record, saved| {
            let Record { node, earlier_sizes, updater, access: (access, _), has_pages, .. } = record;
            let passed = record.passed.unwrap_or(earlier_sizes);
            let passed = passed.first().zip(passed.last()).map(|(first, last)| first.start..=last.end - 1);
            let highest = record.raising.into_iter().chain(record.latest).fold(record.highest, u64::max);
            let (size, paged_size) =
                (RememberedSize::inherited(highest, passed, updater), highest % INFLATED_SIZE);
            let least_sizes = LeastSizes::inherited(record.least_sizes, record.latest[1]);
            (
                node,
                Box::new(Self { size, least_sizes, access, has_pages, paged_size, saved, ..Self::default() }),
            )
        })?;
        let mut files = HashMap::with_capacity(count);
        files.extend(inherited);
        records.inherit::<u64>(FAILED_WRITE).try_for_each(|unused| unused.map(drop)).map(|()| files)
    }

    /// Call after each change, before the kernel is told of it.
    pub fn save(&mut self, node: u64, records: &Records) {
        let Self { ref size, access, has_pages, .. } = *self;
        let updater = match size.update() {
            Update::Answered { caller: Caller::Thread(thread), .. } => Some(thread),
            _ => None,
        };
        let sizes @ [low, high, highest] = [size.low(), size.high(), size.highest()];
        let passed = size.passed().map(|sizes| *sizes.start()..sizes.end() + 1);
        let size_limit = self.size_limit();
        let summary = Some(Summary { sizes, size_limit, passed: passed.clone(), updater, access, has_pages });
        let before = std::mem::replace(&mut self.summary, summary);
        if before.as_ref().is_none_or(|before| size_limit < before.size_limit) {
            self.least_sizes.lower(size_limit);
        }
        if before.as_ref().is_some_and(|before| high > before.sizes[1]) {
            self.least_sizes.note_growth();
        }
        if !self.least_sizes.take_unsaved() && before == self.summary {
            return;
        }
        let earlier_sizes = match passed.clone() {
            Some(passed) if low < high => {
                vec![Range { start: passed.start.min(low), end: passed.end.max(high) }]
            }
            passed => Vec::from_iter(passed.or((low < high).then_some(low..high))),
        };
        let (latest, lowest, access) = ([high; 2], low, (access, 0));
        let record = Record {
            node,
            latest,
            earlier_sizes,
            lowest,
            highest,
            updater,
            access,
            has_pages,
            passed: Some(Vec::from_iter(passed)),
            least_sizes: Some(self.least_sizes.to_save()),
            ..Record::default()
        };
        records.save(&mut self.saved, FILE, &record);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_may_end_before_its_least_sizes() {
        let decode = |bytes: &[u8]| {
            postcard::from_bytes::<Record>(bytes).map(|it| (it.passed, it.least_sizes.is_some()))
        };
        let least_sizes = Some(LeastSizes::default().to_save());
        let record = Record { passed: Some(Vec::new()), least_sizes, ..Record::default() };
        let mut buffer = [0; 64];
        let bytes = postcard::to_slice(&record, &mut buffer).unwrap();
        assert_eq!(decode(bytes), Ok((Some(Vec::new()), true)));
        assert_eq!(decode(&bytes[..bytes.len() - 4]), Ok((Some(Vec::new()), false)));
    }
}
