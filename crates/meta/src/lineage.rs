//! Makes sure that a store is the volume's own, and up to date, before anything is served or collected from
//! it.
//!
//! A leader on an empty, wrong or old store would hand out inode numbers that are in use, and its sweep would
//! delete every chunk that its store does not name. So the manager and the drives keep each volume's
//! [`Lineage`]. Running clients and a few drives [know of later changes](crate::witnesses).
//!
//! Invariants:
//! - The lineage ID is in the store before the manager records it, and the manager records it before the log
//!   begins.
//! - The manager hears only of revisions that are durable, so the true store is never behind it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use catena_os::clock;
use catena_store::{Batch, Deposed, Leader, Role};
use catena_types::Era;
use catena_types::heartbeat::Lineage;
use catena_wire::manager::{CHECK_ADDRESSES, Manager, Request, Response, Status};
use catena_wire::meta::VolumeId;
use catena_wire::task::sleep;

use crate::log::Reader;
use crate::witnesses::History;

const LINEAGE_ID_KEY: &[u8] = b"founding";
pub const UNKNOWN_ANSWER: &str =
    "the manager gave an answer that this server does not know; run the same version on both";
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// The drives take up to a second more. Later changes are shown by [witnesses](crate::witnesses).
const RECORD_INTERVAL: Duration = Duration::from_secs(1);

/// Compares a volume's store with the lineage that the manager has recorded for it.
pub struct LineageGuard<'a> {
    pub volume: VolumeId,
    pub role: &'a Role,
    pub manager: &'a catena_wire::LeaderClient<Manager>,
    /// Whether a manager has ever answered this process. From then on a rejection is an outage, as when credentials
    /// have expired, and no longer a mistake in the settings.
    pub was_answered: &'a AtomicBool,
}

impl LineageGuard<'_> {
    /// Brings the reader up to date, and returns the lineage ID if the manager has it. It waits for a
    /// manager.
    ///
    /// A leader may be advancing both the store and the manager's record meanwhile. So whichever of the two
    /// must not be behind is read second.
    pub async fn check(&self, reader: &mut Reader) -> anyhow::Result<Option<u64>> {
        let volume = self.volume.0;
        reader.catch_up(self.role).await?;
        let Some(known) = self.known().await? else {
            // A manager that was restored does not know the volumes that were created after its backup.
            ensure!(
                reader.revision() == 0 || Era::of_revision(reader.revision()) < self.era().await?,
                "the manager does not know volume {volume}, though this store holds it. One of the two was \
                 started on the wrong --store"
            );
            return Ok(None);
        };
        reader.catch_up(self.role).await?;
        match self.lineage_id().await? {
            None => Err(self.refusal("is empty")),
            Some(lineage_id) if lineage_id != known.lineage_id => Err(self.refusal("is another cluster's")),
            Some(_) if reader.revision() < known.revision => Err(self.old_copy()),
            lineage_id => self.history().await.map(|_| lineage_id),
        }
    }

    /// Fails if an earlier leader has found the store to be an old copy.
    pub async fn history(&self) -> anyhow::Result<History> {
        let history = History::load(self.role).await?;
        if history.is_old_copy { Err(self.old_copy()) } else { Ok(history) }
    }

    pub async fn known(&self) -> anyhow::Result<Option<Lineage>> {
        let Response::Volume(known) = self.ask(&Request::Volume(self.volume.0.into())).await? else {
            bail!(UNKNOWN_ANSWER)
        };
        Ok(known)
    }

    /// The cluster's current era.
    pub async fn era(&self) -> anyhow::Result<Era> {
        let Response::Era(era) = self.ask(&Request::Era).await? else { bail!(UNKNOWN_ANSWER) };
        Ok(era)
    }

    pub async fn status(&self) -> anyhow::Result<Box<Status>> {
        let Response::Status(status) = self.ask(&Request::Status).await? else { bail!(UNKNOWN_ANSWER) };
        Ok(status)
    }

    /// Checks that the store was not replaced while this server stood by. Call it after the election, with
    /// the log read to its end.
    pub async fn check_again(&self, reader: &Reader) -> anyhow::Result<()> {
        if reader.is_still_stored(self.role).await {
            Ok(())
        } else {
            Err(self.refusal("has gone back in time"))
        }
    }

    /// Gives the volume a lineage ID if it has none, and records the ID with the manager. Returns `None` if
    /// the leader was deposed.
    pub async fn establish(&self, leader: &Leader, revision: u64) -> anyhow::Result<Option<u64>> {
        let lineage_id = self.lineage_id().await?.unwrap_or_else(catena_os::random);
        let Ok(()) = write_lineage_id(leader, lineage_id).await else { return Ok(None) };
        self.record(Lineage { lineage_id, revision }).await.map(|_| Some(lineage_id))
    }

    /// Keeps the manager up to date. It returns if the manager knows of a revision that this leader lacks, and fails if
    /// the manager rejects the store.
    pub async fn follow(&self, lineage_id: u64, durable_revision: impl Fn() -> u64) -> anyhow::Result<()> {
        while self.record(Lineage { lineage_id, revision: durable_revision() }).await? <= durable_revision() {
            sleep(RECORD_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns the latest revision that the manager knows of.
    pub async fn record(&self, lineage: Lineage) -> anyhow::Result<u64> {
        match self.ask(&Request::RecordVolume(self.volume.0.into(), lineage)).await? {
            Response::Refused(reason) => bail!("the manager refuses this server: {reason}"),
            Response::Volume(Some(later)) => Ok(later.revision),
            _ => Ok(lineage.revision),
        }
    }

    pub async fn lineage_id(&self) -> anyhow::Result<Option<u64>> {
        read_lineage_id(self.role).await
    }

    pub async fn ask(&self, request: &Request) -> anyhow::Result<Response> {
        loop {
            let outcome =
                self.manager.call(request, ATTEMPT_TIMEOUT, clock::now() + 10 * ATTEMPT_TIMEOUT).await;
            let was_answered = self.was_answered.fetch_or(outcome.is_ok(), Ordering::Relaxed);
            match outcome {
                Ok(Response::NotYet) => {}
                Ok(response) => return Ok(response),
                Err(error) if error.is_permanent() && !was_answered => return Err(error.into()),
                Err(error) if error.is_permanent() => {
                    tracing::warn!(%error, "waiting for a manager");
                    sleep(ATTEMPT_TIMEOUT).await;
                }
                Err(error) => tracing::warn!(%error, "waiting for a manager; {CHECK_ADDRESSES}"),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    pub fn old_copy(&self) -> anyhow::Error {
        self.refusal("is an old copy")
    }

    fn refusal(&self, flaw: &str) -> anyhow::Error {
        anyhow::anyhow!(
            "volume {} exists, but this server's store {flaw}. Serving from it would destroy the files that it \
             lacks, so nothing has been touched. Start the server with the --store that the volume last used. If \
             that is lost, see 'catena restore', and 'When a store is refused' in recovery.md",
            self.volume.0
        )
    }
}

pub async fn read_lineage_id(role: &Role) -> anyhow::Result<Option<u64>> {
    let stored = role.get(LINEAGE_ID_KEY).await.map(|bytes| <[u8; 8]>::try_from(&bytes[..]));
    Ok(stored.transpose().context("the volume's lineage ID is damaged")?.map(u64::from_be_bytes))
}

pub async fn write_lineage_id(leader: &Leader, lineage_id: u64) -> Result<(), Deposed> {
    let mut batch = Batch::default();
    batch.put(LINEAGE_ID_KEY, lineage_id.to_be_bytes());
    leader.commit(batch).await
}
