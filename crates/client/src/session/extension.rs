//! [Extends a session's leases](catena_types::extension) through storage servers, while meta does not answer.
//!
//! The thread runs only then. The keep-alive thread cannot do this, because it may be waiting for meta for seconds.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use catena_chunk_client::{ChunkClient, Extension};
use catena_os::thread;
use catena_types::Moment;
use catena_types::extension::Token;
use catena_types::lease_times::{EXTENDS_WITH_LEFT, EXTENSION};

use super::{Link, Session};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

impl Session {
    /// Call it a few times a second.
    pub fn extend_if_due(self: &Arc<Self>, chunks: &ChunkClient) {
        if self.lease_left() < EXTENDS_WITH_LEFT
            && self.token(Moment::now()).is_some()
            && !self.is_extending.swap(true, Ordering::Relaxed)
        {
            let (session, chunks) = (self.clone(), chunks.clone());
            let extend = move || {
                session.extend_until_renewed(&chunks);
                session.is_extending.store(false, Ordering::Relaxed);
            };
            if crate::client::spawn("extension", extend).is_err() {
                self.is_extending.store(false, Ordering::Relaxed);
            }
        }
    }

    fn extend_until_renewed(&self, chunks: &ChunkClient) {
        tracing::info!(
            volume = self.volume.0,
            "asking storage servers to extend the leases, as meta does not answer"
        );
        while self.lease_left() <= EXTENSION && self.check_alive().is_ok() {
            let asked = Moment::now();
            let Some(token) = self.token(asked) else { return };
            match chunks.extend_leases(self.volume.0, token) {
                Extension::Granted(referees) => {
                    let is_leased = self.is_valid();
                    let until =
                        self.extender.lock().as_mut().and_then(|it| it.accept(referees, asked, is_leased));
                    until.into_iter().for_each(|until| self.extend_to(until));
                }
                Extension::Revoked => _ = self.extender.lock().take_if(|it| it.token == token),
                Extension::Unanswered => {}
            }
            // Thousands of hosts may be asking the same few servers.
            let pause = if self.is_valid() { RETRY_PAUSE } else { EXTENSION - EXTENDS_WITH_LEFT };
            thread::sleep(self.lease_left().saturating_sub(EXTENDS_WITH_LEFT).max(pause));
        }
    }

    fn token(&self, now: Moment) -> Option<Token> {
        self.extender.lock().as_ref().filter(|it| it.may_ask(now)).map(|it| it.token)
    }

    fn lease_left(&self) -> Duration {
        Moment(Duration::from_nanos(self.valid_until.load(Ordering::Acquire))) - Moment::now()
    }

    fn extend_to(&self, until: Moment) {
        self.link.send_if_modified(|link| {
            if !matches!(link, Link::Ended(_)) {
                self.valid_until.fetch_max(until.0.as_nanos() as u64, Ordering::Release);
            }
            false
        });
    }
}
