//! The memory for large frames, which a frame holds from its header until it has been handled. A reply holds it
//! until it has been sent.
//!
//! A sender decides how long that takes, so each limited credentials file has a budget of its own. It is as large as
//! the one that all unlimited credentials share, since a whole cluster's hosts may use one file.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{CredentialsId, Peer};

/// All limited credentials together may use this many budgets.
const MAX_LIMITED_BUDGETS: usize = 3;

pub struct FrameBudget {
    bytes: usize,
    unlimited: Arc<Semaphore>,
    all_limited: Arc<Semaphore>,
    /// Each lasts while a frame holds it or waits for it.
    each_limited: Mutex<BTreeMap<CredentialsId, Weak<Semaphore>>>,
}

/// Dropping it gives the memory back.
pub type FramePermit = [Option<OwnedSemaphorePermit>; 2];

impl FrameBudget {
    pub fn new(bytes: usize) -> Self {
        let [unlimited, all_limited] =
            [1, MAX_LIMITED_BUDGETS].map(|count| Semaphore::new(count * bytes).into());
        Self { bytes, unlimited, all_limited, each_limited: Mutex::default() }
    }

    /// Waits for memory, in order of arrival.
    pub async fn take(&self, sender: &Peer, length: usize) -> FramePermit {
        let take = async |budget: Arc<Semaphore>| budget.acquire_many_owned(length as u32).await.ok();
        match sender.limited_id() {
            None => [take(self.unlimited.clone()).await, None],
            Some(id) => [take(self.budget_of(id)).await, take(self.all_limited.clone()).await],
        }
    }

    /// For what takes its memory already, and so cannot wait. The connection's `own` memory is used first.
    pub fn try_take(&self, own: &Arc<Semaphore>, id: CredentialsId, length: usize) -> Option<FramePermit> {
        let take = |budget: Arc<Semaphore>| budget.try_acquire_many_owned(length as u32).ok();
        if let Some(own) = take(own.clone()) {
            return Some([Some(own), None]);
        }
        Some([Some(take(self.budget_of(id))?), Some(take(self.all_limited.clone())?)])
    }

    fn budget_of(&self, id: CredentialsId) -> Arc<Semaphore> {
        let mut budgets = self.each_limited.lock();
        budgets.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            budgets.retain(|_, budget| budget.strong_count() > 0);
            let budget = Arc::new(Semaphore::new(self.bytes));
            budgets.insert(id, Arc::downgrade(&budget));
            budget
        })
    }
}
