//! Discards the rest of an answer that nobody wants, such as the loser's of a hedge.
//!
//! Closing its lane would cost both ends a handshake, and the server the pages that it has lent, whose replacements must be
//! zeroed. So the lane is closed only if the answer does not end soon.

use std::time::Duration;

use catena_wire::storage::Response;

use crate::Shared;
use crate::call::PausedCall;

/// Between looks at the lane.
const PAUSES_MS: [u64; 6] = [1, 2, 4, 8, 16, 32];

/// What is still to come of an answer whose header has arrived.
#[derive(Clone, Copy, Default)]
pub struct Rest {
    pub bytes: usize,
    pub wants_ack: bool,
}

pub struct Unwanted {
    pub call: PausedCall,
    pub rest: Option<Rest>,
}

impl Unwanted {
    /// Never blocks.
    pub fn discard(self, shared: &Shared) {
        let Some(mut unfinished) = self.discard_arrived(shared) else { return };
        let shared = shared.itself.clone();
        catena_wire::runtime().spawn(async move {
            for pause in PAUSES_MS {
                tokio::time::sleep(Duration::from_millis(pause)).await;
                unfinished = unfinished.discard_arrived(&*shared.upgrade()?)?;
            }
            Some(())
        });
    }

    /// Returns itself if more is to come.
    fn discard_arrived(self, shared: &Shared) -> Option<Self> {
        let mut call = Some(self.call.resume(shared)).filter(|call| call.has_begun())?;
        let mut rest = match self.rest {
            Some(rest) => rest,
            None => match call.try_response().ok()? {
                Some(Response::Data(data)) => Rest { bytes: data.length as usize, wants_ack: data.wants_ack },
                Some(_) => Rest::default(),
                None => return Some(Self { call: call.pause(), rest: None }),
            },
        };
        while rest.bytes > 0 {
            match call.try_discard(rest.bytes).ok()? {
                0 => return Some(Self { call: call.pause(), rest: Some(rest) }),
                bytes => rest.bytes -= bytes,
            }
        }
        call.finish_read(rest.wants_ack);
        None
    }
}
