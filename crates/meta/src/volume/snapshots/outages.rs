//! Keeps a schedule from deleting the snapshots that a loss may need.
//!
//! Any snapshot from before a loss may have a damaged file's last good version. A loss begins when a chain stops serving, which can
//! be hours before the operator accepts it. The chain table does not show that, since a chain keeps its dead members. So a schedule
//! deletes nothing until the manager has just been asked.
//!
//! Invariant: while any chain is down or any file is damaged, the snapshots from before the latest such event stay. A new leader dates
//! an outage to its own start, and so keeps more. Below format level 8 it does that for lost chunks too.

use std::collections::BTreeSet;
use std::time::Duration;

use catena_types::{ChainId, ChainVersion, Epoch, Moment};

use crate::volume::Volume;

/// One answer serves all the schedules that run within this time.
const ANSWER_LASTS: Duration = Duration::from_secs(2);

/// What the manager has said, and what the chain table showed afterwards.
#[derive(Debug, Default)]
pub struct ChainReport {
    /// Those that serve nothing.
    pub down: BTreeSet<ChainId>,
    pub abandoned: Vec<ChainId>,
    pub rolled_back: Vec<(ChainId, ChainVersion)>,
}

/// What a leader knows of the chains that serve nothing.
#[derive(Debug, Default)]
pub struct Outage {
    chains: BTreeSet<ChainId>,
    /// When it heard of the latest. `None` if all chains serve.
    noticed: Option<Epoch>,
    answered_at: Option<Moment>,
    is_report_wanted: bool,
}

impl Outage {
    /// Only another report can end it.
    pub(super) fn may_last(&self) -> bool {
        self.noticed.is_some()
    }
}

impl Volume {
    /// Whether a schedule waits for [`Self::learn_chain_report`].
    pub fn wants_chain_report(&self) -> bool {
        self.outage.is_report_wanted
    }

    /// `None` means that no manager has answered, so any chain may be down.
    pub fn learn_chain_report(&mut self, report: Option<ChainReport>) {
        let now = self.next_epoch();
        (self.outage.answered_at, self.outage.is_report_wanted) = (Some(self.now.moment), false);
        let Some(ChainReport { mut down, abandoned, rolled_back }) = report else {
            self.outage.noticed.get_or_insert(now);
            return;
        };
        // An outage must not end before the loss that follows from it is on record.
        self.learn_abandoned_chains(abandoned);
        down.extend(rolled_back.iter().filter(|it| !self.tree.doubts.knows(it.0, it.1)).map(|it| it.0));
        if down.is_empty() {
            self.outage.noticed = None;
        } else if !down.is_subset(&self.outage.chains) {
            self.outage.noticed = Some(now);
        }
        self.outage.chains = down;
    }

    /// Whether the last report is recent enough for a deletion. If not, asks for another.
    pub(super) fn check_chain_report(&mut self) -> bool {
        let is_recent = self.outage.answered_at.is_some_and(|at| self.now.moment - at < ANSWER_LASTS);
        self.outage.is_report_wanted |= !is_recent;
        is_recent
    }

    pub(super) fn predates_a_loss(&self, snapshot: u64) -> bool {
        let dates = [self.outage.noticed, self.lost_files_noticed(), Some(self.tree.doubts.last_noticed())];
        dates.into_iter().flatten().any(|date| self.tree.snapshots.table[&snapshot].frozen_below < date.0)
    }
}
