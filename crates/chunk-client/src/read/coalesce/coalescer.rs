//! Which fetch a reader of one range may take its answer from, as a pure state machine.
//!
//! One fetch is out at a time, and serves every reader that was waiting when it began. It names the version
//! that the last one brought, so that bytes cross the network once for each version.
//!
//! Invariant: a reader takes the answer only of a fetch that began after it arrived. The instant at which that
//! fetch took effect therefore lies within its own call, and so it is linearizable. A kept copy is never
//! trusted without such an answer.

use catena_types::Version;
use catena_types::sabotage::Bug;

/// `None` if the chunk does not exist.
pub type Answer<Contents> = Option<(Version, Contents)>;

pub struct Coalescer<Contents> {
    fetches_begun: u64,
    is_fetching: bool,
    latest: Answer<Contents>,
    /// The last fetch to find `latest` current.
    validated_by: u64,
}

/// The last fetch to begin before a reader came, which is therefore too old for it.
#[derive(Clone, Copy)]
pub struct Arrival(u64);

pub enum Next<Contents> {
    Take(Answer<Contents>),
    /// Until the fetch that is out has ended.
    Wait,
    /// The reader must fetch for all, and then call [`Coalescer::end_fetch`] whatever happens.
    Fetch {
        known: Option<Version>,
    },
}

pub enum Fetched<Contents> {
    New(Answer<Contents>),
    Unchanged,
    Nothing,
}

impl<Contents> Default for Coalescer<Contents> {
    fn default() -> Self {
        Self { fetches_begun: 0, is_fetching: false, latest: None, validated_by: 0 }
    }
}

impl<Contents: Clone> Coalescer<Contents> {
    pub fn arrive(&self) -> Arrival {
        Arrival(self.fetches_begun - u64::from(Bug::EarlierFetchJoined.is_on() && self.is_fetching))
    }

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

    /// Returns the fetcher's own answer, if it has one. Those who wait must then take their turns again.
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
