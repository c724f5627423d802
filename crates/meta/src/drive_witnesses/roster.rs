//! The stored list of a volume's witnesses, and how many of them make a quorum.

use std::fmt;
use std::net::SocketAddr;

use anyhow::Context;
use catena_store::{Batch, Role};
use catena_types::TargetId;
use catena_types::sabotage::Bug;
use serde::{Deserialize, Serialize};

const ROSTER_KEY: &[u8] = b"witnesses";

/// One drive. A drive that has been emptied has another `target`, so it cannot answer for what it has lost. This is a
/// stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub target: TargetId,
    /// Where its server was when it was named, so that a failover needs no manager.
    pub address: SocketAddr,
    /// Such as "drive 3 of storage-7".
    pub name: String,
}

impl fmt::Display for Witness {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}

/// A volume's witnesses. A restore erases it. This is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Each had recorded a position before it was named. Empty if the volume has yet to name any.
    pub current: Vec<Witness>,
    /// Those before `current`, until enough of them have recorded a commit that came after the change.
    pub former: Vec<Witness>,
    /// Those that an operator has given up on. They are still asked, because one that returns may show a loss.
    pub dismissed: Vec<Witness>,
}

impl Roster {
    pub async fn load(role: &Role) -> anyhow::Result<Self> {
        let stored = role.get(ROSTER_KEY).await.map(|bytes| postcard::from_bytes(&bytes));
        Ok(stored.transpose().context("the volume's list of witnesses is damaged")?.unwrap_or_default())
    }

    pub fn to_batch(&self) -> Batch {
        let mut batch = Batch::default();
        batch.put(ROSTER_KEY, postcard::to_stdvec(self).expect("a vector never fills up"));
        batch
    }
}

/// The witnesses that have not been heard, if they alone may have the last position. `heard` gives `None` for those, and
/// otherwise whether the witness has missed nothing by an absence.
pub fn unheard_quorum(
    witnesses: &[Witness],
    heard: impl Fn(&Witness) -> Option<bool>,
    is_gone: impl Fn(&Witness) -> bool,
) -> Vec<Witness> {
    let unheard = Vec::from_iter(witnesses.iter().filter(|it| heard(it).is_none()).cloned());
    // What only a drive that is gone could show is beyond anyone's reach, so a majority is enough then.
    let may_have_been_excused =
        excuses_absences(witnesses) && !unheard.iter().any(is_gone) && !Bug::AbsentWitnessVouches.is_on();
    let excused = witnesses.iter().filter(|it| may_have_been_excused && heard(it) == Some(false)).count();
    let too_many = write_quorum(witnesses) + usize::from(Bug::TooFewWitnessesHeard.is_on());
    // One that is absent leaves two, which must then both record.
    if unheard.len() >= too_many || excused >= too_many { unheard } else { Vec::new() }
}

/// Whether one witness is enough while the others are [absent](catena_wire::storage::ABSENT_AFTER). So a cluster of three
/// servers outlives two, as its chains do. The price is that all three are needed after a restart of everything.
pub fn excuses_absences(witnesses: &[Witness]) -> bool {
    witnesses.len() == 3
}

/// How many of `witnesses` must record a position. Exactly half will do, so that commits outlive one of two servers.
pub fn write_quorum(witnesses: &[Witness]) -> usize {
    witnesses.len().div_ceil(2)
}
