//! Lets a successor finish an asynchronous split read with the same bytes as its predecessor began it.
//!
//! The parts of such a read are answered one by one, and the process can die in between. So before any part of a chunk is answered,
//! the recovery table gets a hash of each part's bytes. A successor that finds other bytes fails the read.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use catena_types::xxh3::xxh3_64;
use parking_lot::Mutex;
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};

use super::Part;
use super::steps::take_front;
use crate::kernel::records::{READ_ANSWER, Records, Saved};

/// What one request's answer begins with.
#[derive(Clone, Serialize, Deserialize)]
struct Answer {
    request: u64,
    /// The length and the hash of each piece.
    pieces: Vec<(usize, u64)>,
    /// The read has no further bytes.
    is_complete: bool,
}

/// The answers that have been decided and not yet sent, by request.
pub struct Answers {
    inherited: HashMap<u64, Answer>,
    saved: Mutex<HashMap<u64, Saved>>,
    /// Spares the other requests the lock.
    has_any: AtomicBool,
    records: Records,
}

impl Answers {
    pub(super) fn restore(records: &Records, is_unanswered: impl Fn(u64) -> bool) -> anyhow::Result<Self> {
        let mut found: Vec<(Answer, Saved)> = records.inherit(READ_ANSWER).collect::<anyhow::Result<_>>()?;
        found.retain(|(answer, _)| is_unanswered(answer.request));
        Ok(Self {
            inherited: found.iter().map(|(answer, _)| (answer.request, answer.clone())).collect(),
            has_any: AtomicBool::new(!found.is_empty()),
            saved: Mutex::new(found.into_iter().map(|(answer, saved)| (answer.request, saved)).collect()),
            records: records.clone(),
        })
    }

    /// `fetched` is what has been read for these consecutive parts. It `is_complete` if no more will be.
    pub fn decide(&self, parts: impl Iterator<Item = Part>, mut fetched: Vec<Bytes>, is_complete: bool) {
        for part in parts {
            let (request, pieces) =
                (part.header.unique, take_front(&mut fetched, part.transfer.size as usize));
            if !self.inherited.contains_key(&request) {
                let answer = Answer {
                    request,
                    pieces: pieces.iter().map(|it| (it.len(), xxh3_64(it))).collect(),
                    is_complete,
                };
                let mut saved = self.saved.lock();
                self.records.save(saved.entry(request).or_default(), READ_ANSWER, &answer);
                self.has_any.store(true, SeqCst);
            }
            if pieces.is_empty() {
                break;
            }
        }
    }

    /// Makes `fetched` the answer that a predecessor had decided on, if any, or fails.
    pub fn conform(&self, part: &Part, fetched: &mut Vec<Bytes>) -> Result<()> {
        let Some(answer) = self.inherited.get(&part.header.unique) else { return Ok(()) };
        let mut rest = fetched.clone();
        if !answer
            .pieces
            .iter()
            .all(|&(length, hash)| xxh3_64(&take_front(&mut rest, length).concat()) == hash)
        {
            tracing::warn!(
                "a read fails with EIO, because its bytes changed after the process that had begun to answer it died"
            );
            return Err(Errno::IO);
        }
        if answer.is_complete {
            *fetched = take_front(fetched, answer.pieces.iter().map(|(length, _)| length).sum());
        }
        Ok(())
    }

    pub(super) fn forget(&self, request: u64) {
        if let Some(mut saved) = self.has_any.load(SeqCst).then(|| self.saved.lock()) {
            saved.remove(&request);
            self.has_any.store(!saved.is_empty(), SeqCst);
        }
    }
}
