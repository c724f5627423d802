//! Keeps all but the newest part of a volume's [log] on chains, so that etcd's size does not limit a volume.
//!
//! A [`Pack`] is a run of consecutive segments, compressed into one chunk. It has a *copy* on each of two or three chains
//! that share no drive, and a record in the store. A cluster without such chains keeps its logs in the store.
//!
//! - `format` has the stored forms, and `copies` chooses, writes and reads copies.
//! - `mover` turns the store's oldest segments into packs.
//! - `keeper` runs the mover for a leader, replaces lost copies, and drops the packs that a rewrite has made needless.
//!
//! Invariants:
//! - The store holds the log's last segment, and no gap. Each needed segment before those is in a recorded pack.
//! - One commit records a pack and deletes its segments, after its copies have been read back.
//! - A copy is written once, and is used only if it has the recorded hash. So an old or rolled back chain does no harm.
//! - A reader waits for a needed pack that it cannot read. It never goes on without one.

mod copies;
mod format;
pub mod keeper;
mod mover;

use std::time::Duration;

use anyhow::{Result, anyhow};
use catena_chunk_client::ChunkClient;
use catena_store::Role;
use catena_types::sabotage::Bug;
use catena_wire::conditions::{self, Health};
use catena_wire::meta::VolumeId;
use catena_wire::task;
pub use copies::Copies;
pub use format::Pack;
pub use mover::{ChunkOwner, Mover};

use crate::OnDrop;
use crate::log::{self, Page, Reader};

const UNREADABLE: &str = "log_unreadable";
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// A volume's whole log: its packs, and its newest segments in the store.
#[derive(Clone)]
pub struct StoredLog {
    pub role: Role,
    pub copies: Copies,
}

/// A page on its way. Dropping this gives it up.
struct Fetch(task::JoinHandle<Result<Page>>);

impl Drop for Fetch {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl StoredLog {
    pub fn new(volume: VolumeId, role: &Role, chunks: &ChunkClient) -> Self {
        Self { role: role.clone(), copies: Copies { volume, chunks: chunks.clone() } }
    }

    /// Reads to the end of the log, and waits for any pack that cannot be read. Dropping the future loses nothing.
    pub async fn catch_up(&self, reader: &mut Reader) -> Result<()> {
        let fetch = |from| {
            let log = self.clone();
            Fetch(task::spawn_beside(async move { log.read_page(from).await }))
        };
        let (mut outcome, mut _raised) = (self.read_page(reader.revision()).await, None);
        loop {
            let coming = match outcome {
                Ok(page) => {
                    _raised = None;
                    // The next page is on its way while this one is replayed.
                    let coming = page.next.map(fetch);
                    page.segments.iter().try_for_each(|segment| reader.read(segment))?;
                    coming
                }
                Err(error) => {
                    _raised.get_or_insert_with(|| OnDrop(|| conditions::clear(UNREADABLE)));
                    let text = format_args!(
                        "this server cannot lead, because {error:#}. Keep the volume's other meta servers running, \
                         and bring back one of those chains"
                    );
                    conditions::raise(UNREADABLE, Health::Degraded, text);
                    task::sleep(RETRY_PAUSE).await;
                    Some(fetch(reader.revision()))
                }
            };
            let Some(mut coming) = coming else { return reader.check_whole() };
            outcome = (&mut coming.0).await?;
        }
    }

    /// Reads from the segment with this number, or from the first that is left. Fails if that is in a needed pack of
    /// which no copy can be read now.
    pub async fn read_page(&self, mut from: u64) -> Result<Page> {
        loop {
            let first_stored = match log::read_window(&self.role, from, log::WINDOW_SEGMENTS).await {
                Ok(page) => return Ok(page),
                Err(first_stored) => first_stored,
            };
            // In this order, because segments leave the store in the commit that records their pack.
            let Some(pack) = Pack::load_from(&self.role, from).await? else {
                from = first_stored;
                continue;
            };
            let (copies, numbers) = (self.copies.clone(), pack.segments.clone());
            let read = task::spawn_blocking(move || copies.read_segments(&pack));
            match read.await.map_err(|error| anyhow!("{error}"))? {
                Ok(mut segments) => {
                    segments.drain(..from.saturating_sub(numbers.start) as usize);
                    return Ok(Page { segments, next: Some(numbers.end) });
                }
                Err(_) if Bug::UnreadablePackSkipped.is_on() => from = numbers.end,
                Err(error) => {
                    from = log::needed_from(&self.role).await?;
                    if from < numbers.end {
                        return Err(error);
                    }
                }
            }
        }
    }
}
