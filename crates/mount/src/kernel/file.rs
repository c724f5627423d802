//! The state that [`files`](super::files) keeps for one FUSE node, and how a successor process gets it.

use std::collections::HashMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::files::Listed;
use super::records::{FAILED_WRITE, FILE, Records, Saved};
use super::refusals::Refusals;
use super::sizes::{Caller, RememberedSize, Update};

/// The remembered size of a file whose growth this host may miss. No read ends at it.
pub const INFLATED_SIZE: u64 = 1 << 62;

/// What the kernel has cached for one FUSE node.
#[derive(Default)]
pub struct KernelFile {
    pub size: RememberedSize,
    pub refusals: Refusals,
    /// The file must not be opened until the kernel has applied the last update. Either that zeroes part of a page, or its
    /// caller may not write the file, and so must not get to hold up other hosts' writes.
    pub must_precede_open: bool,
    /// The last request whose answer makes the kernel zero part of a page.
    pub zeroing_request: Option<u64>,
    /// The owner, the group and the mode at the last lookup. Only a predecessor release reads them, after a rollback.
    pub access: (u32, u32, u16),
    /// This host has removed a name of the file since the kernel's count of its links was last set.
    pub may_miscount_links: bool,
    /// A process with `RLIMIT_FSIZE` has opened the file to append.
    pub has_had_limited_appender: bool,
    pub has_pages: bool,
    /// The file's size when a page was last read.
    pub paged_size: u64,
    /// The file has been open for writing while this node had pages.
    pub may_have_writable_mapping: bool,
    /// A truncate holds up write-backs, so a lowering that it waits for must stop waiting for drops.
    pub has_waiting_truncate: bool,
    pub lowering: Option<catena_client::Interrupt>,
    pub written_back_at: Option<std::time::Instant>,
    pub(super) listed: Option<Box<Listed>>,
    /// What `saved` holds.
    summary: Option<Summary>,
    saved: Saved,
}

/// What a successor is told.
#[derive(Clone, PartialEq)]
struct Summary {
    sizes: [u64; 3],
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
}

impl KernelFile {
    pub fn new(size: u64) -> Box<Self> {
        Box::new(Self { size: RememberedSize::exactly(size), ..Self::default() })
    }

    /// Whether the kernel must ignore a reply to a `stat` or a lookup that has this size.
    pub fn must_void(&self, size: u64) -> bool {
        self.may_miscount_links || self.size.must_void(size, self.has_pages)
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
            (node, Box::new(Self { size, access, has_pages, paged_size, saved, ..Self::default() }))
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
        let summary = Some(Summary { sizes, passed: passed.clone(), updater, access, has_pages });
        if std::mem::replace(&mut self.summary, summary) == self.summary {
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
            ..Record::default()
        };
        records.save(&mut self.saved, FILE, &record);
    }
}
