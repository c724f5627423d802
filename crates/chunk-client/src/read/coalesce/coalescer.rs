//! Which fetch a reader of one range may take its answer from, as a pure state machine.
//!
//! One fetch is out at a time, and serves every reader that was waiting when it began. It names the version
//! that the last one brought, so that bytes cross the network once for each version.
//!
//! Invariant: a reader takes the answer only of a fetch that began after it arrived. The instant at which that
//! fetch took effect therefore lies within its own call, and so it is linearizable. A cached copy is never
//! trusted without such an answer.

use catena_types::Version;
use catena_types::sabotage::Bug;

/// A version of the range and its contents, or `None` if the chunk does not exist.
pub type Answer<Contents> = Option<(Version, Contents)>;

/// The state that all readers of one range share: the latest answer, and whether a fetch is in progress.
pub struct Coalescer<Contents> {
    fetches_begun: u64,
    is_fetching: bool,
    latest: Answer<Contents>,
    /// The last fetch to find `latest` current.
    validated_by: u64,
}

/// The number of the last fetch that began before a reader arrived. The reader may use only a later fetch.
#[derive(Clone, Copy)]
pub struct Arrival(u64);

/// What a reader must do next.
pub enum Next<Contents> {
    /// Return this answer.
    Take(Answer<Contents>),
    /// Wait until the fetch in progress has ended, then call [`Coalescer::next`] again.
    Wait,
    /// The reader must fetch for all, and then call [`Coalescer::end_fetch`] whatever happens.
    Fetch { known: Option<Version> },
}

/// The result of a fetch.
pub enum Fetched<Contents> {
    /// The chunk has another version than the known one, or does not exist.
    New(Answer<Contents>),
    /// The known version is still current.
    Unchanged,
    /// The fetch failed or was cancelled.
    Nothing,
}

impl<Contents> Default for Coalescer<Contents> {
    fn default() -> Self {
        Self { fetches_begun: 0, is_fetching: false, latest: None, validated_by: 0 }
    }
}

impl<Contents: Clone> Coalescer<Contents> {
    /// Registers a reader. Call it once for each read, after the read has begun.
    pub fn arrive(&self) -> Arrival {
        Arrival(self.fetches_begun - u64::from(Bug::EarlierFetchJoined.is_on() && self.is_fetching))
    }

    /// Decides the reader's next step.
    pub fn next(&mut self, arrival: Arrival) -> Next<Contents> {
        if self.validated_by > arrival.0 {
            return Next::Take(self.latest.clone());
        }
        if std::mem::replace(&mut self.is_fetching, true) {
            return Next::Wait;
        }
        self.fetches_begun += 1;
        Next::Fetch { known: self.latest.as_ref().map(|(version, _)| *version) }
    }

    /// Returns the fetcher's own answer, if it has one. The waiting readers must then call [`Self::next`] again.
    pub fn end_fetch(&mut self, fetched: Fetched<Contents>) -> Option<Answer<Contents>> {
        self.is_fetching = false;
        match fetched {
            Fetched::New(None) if Bug::DeletedCopyKept.is_on() => {}
            Fetched::New(answer) => self.latest = answer,
            Fetched::Unchanged if self.latest.is_some() => {}
            Fetched::Nothing if Bug::FailedFetchValidates.is_on() => {}
            Fetched::Unchanged | Fetched::Nothing => return None,
        }
        self.validated_by = self.fetches_begun;
        Some(self.latest.clone())
    }
}
