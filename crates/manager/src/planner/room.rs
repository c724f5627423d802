//! Shares the cluster's free space among the volumes' leaders, as [`catena_wire::room`] describes. Nothing here is durable.
//!
//! Invariant: no answer takes the sum of the volumes' limits above a third of the free space. Clients choose their chains
//! freely, and with three copies even the worst choices place a third of what the best would. Ordinary choices leave the
//! rest for hedged writes, and for the promises of a leader that has failed.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_types::Moment;
use catena_types::sabotage::Bug;
use catena_wire::manager::{Response, Space};
use catena_wire::room::{Room, RoomClaim};

use super::Planner;

/// A leader that has been silent for this long is taken to have no promises left. Its preallocations still count.
const CLAIM_LIFETIME: Duration = Duration::from_secs(30);
/// Twice the largest write.
const MIN_MARGIN_BYTES: u64 = 32 << 20;

/// Each volume's latest claim and when it came. Its limit is the highest that the leader may be going by.
#[derive(Clone, Debug, Default)]
pub(super) struct Claims(BTreeMap<u16, (RoomClaim, Moment)>);

impl Claims {
    fn sum(&self, of: impl Fn(&RoomClaim) -> u64) -> u64 {
        self.0.values().map(|(claim, _)| of(claim)).fold(0, u64::saturating_add)
    }

    fn expire(&mut self, now: Moment) {
        for (claim, _) in self.0.values_mut().filter(|(_, heard_at)| now - *heard_at >= CLAIM_LIFETIME) {
            (claim.promised_bytes, claim.limit_bytes) = (0, 0);
        }
    }
}

impl Planner {
    /// Answers with `Room`, or with `NotYet` if the free space is unknown or the leader has a successor.
    pub fn claim_room(&mut self, claim: RoomClaim, now: Moment) -> Response {
        let is_superseded =
            |&(later, at): &(RoomClaim, Moment)| later.term > claim.term && now - at < CLAIM_LIFETIME;
        let is_superseded = self.claims.0.get(&claim.volume).is_some_and(is_superseded);
        let Some(age) = self.survey.age(now).filter(|_| !is_superseded) else { return Response::NotYet };
        self.claims.expire(now);
        self.claims.0.remove(&claim.volume);

        let (others, margin) = (&self.claims, self.margin_bytes());
        let free = self.survey.free_bytes.saturating_sub(others.sum(|it| it.preallocated_bytes));
        let unallocated = free.saturating_sub(claim.preallocated_bytes);
        let for_all = unallocated.saturating_sub(margin).min(free / u64::from(self.settings.copies.max(3)));
        let promised_by_others = others.sum(|it| it.promised_bytes);
        let spare = for_all.saturating_sub(promised_by_others).saturating_sub(claim.promised_bytes);
        let volumes = self.volumes().len().max(others.0.len() + 1) as u64;
        let limit_bytes = match Bug::RoomOfferedTwice.is_on() {
            true => for_all,
            false => for_all
                .saturating_sub(others.sum(|it| it.limit_bytes))
                .min(claim.promised_bytes.saturating_add(spare / volumes)),
        };
        let highest = limit_bytes.max(claim.limit_bytes).max(claim.promised_bytes);
        self.claims.0.insert(claim.volume, (RoomClaim { limit_bytes: highest, ..claim }, now));
        Response::Room(Room {
            limit_bytes,
            margin_bytes: self.survey.free_bytes.min(margin) / 2,
            available_bytes: free.saturating_sub(margin).saturating_sub(promised_by_others),
            age_ms: age.as_millis() as u32,
        })
    }

    /// The space as `df` and the status show it.
    pub(super) fn space(&self) -> Space {
        let taken = self.margin_bytes().saturating_add(self.claims.sum(|it| it.preallocated_bytes));
        let capacity_bytes = self.survey.capacity_bytes - self.margin_bytes();
        Space { capacity_bytes, free_bytes: self.survey.free_bytes.saturating_sub(taken).min(capacity_bytes) }
    }

    /// What is never promised to new data: drives round chunks up and index them, and overwrites need fresh space.
    fn margin_bytes(&self) -> u64 {
        (self.survey.capacity_bytes / 1000).max(MIN_MARGIN_BYTES).min(self.survey.capacity_bytes / 8)
    }
}
