//! Shares the cluster's free space among the volumes' leaders, as [`catena_wire::room`] describes. Only their preallocations are stored.
//!
//! Invariant: no answer takes the sum of the volumes' limits above a third of the free space. Clients choose their chains
//! freely, and with three copies even the worst choices place a third of what the best would. Ordinary choices leave the
//! rest for hedged writes. What a failed or silent leader may have promised is *withheld*: it does not count as free.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_types::sabotage::Bug;
use catena_types::{Feature, Moment};
use catena_wire::manager::{Response, Space};
use catena_wire::room::{Room, RoomClaim};

use super::record::Record;
use super::{Batch, Planner};

/// A leader that has been silent for this long is taken to have no promises left. Its preallocations still count.
const CLAIM_LIFETIME: Duration = Duration::from_secs(30);
/// Twenty of a leader's renewals.
const SILENT_AFTER: Duration = Duration::from_secs(2);
/// Whatever the other volumes' clients ask for, a volume can get this part of an even share.
const MIN_SHARE_DIVISOR: u64 = 4;
/// Twice the largest write, and the inner margin.
const MIN_MARGIN_BYTES: u64 = 40 << 20;
/// This part of the margin is the [inner margin](Room::inner_margin_bytes).
const INNER_MARGIN_DIVISOR: u64 = 5;

/// What the volumes have taken.
#[derive(Clone, Debug, Default)]
pub(super) struct Claims {
    /// Each volume's latest claim and when it came. Its limit is the highest that the leader may be going by.
    latest: BTreeMap<u16, (RoomClaim, Moment)>,
    /// The most that failed leaders can have promised without their successors knowing.
    unknown_bytes: u64,
    /// Each volume's preallocated bytes, as the store has them.
    stored: BTreeMap<u16, u64>,
}

impl Claims {
    /// The stored figure stands for a volume's claim until its leader has made one.
    pub fn apply_stored(&mut self, volume: u16, preallocated_bytes: u64, now: Moment) {
        self.stored.insert(volume, preallocated_bytes);
        self.latest
            .entry(volume)
            .or_insert((RoomClaim { volume, preallocated_bytes, ..RoomClaim::default() }, now));
    }

    fn stored_bytes(&self, volume: u16) -> u64 {
        self.stored.get(&volume).copied().unwrap_or(0)
    }

    fn sum(&self, of: impl Fn(&RoomClaim) -> u64) -> u64 {
        self.latest.values().map(|(claim, _)| of(claim)).fold(0, u64::saturating_add)
    }

    fn sum_if_silent(&self, is_silent: bool, now: Moment, of: impl Fn(&RoomClaim) -> u64) -> u64 {
        let chosen =
            self.latest.values().filter(|&&(_, heard_at)| (now - heard_at >= SILENT_AFTER) == is_silent);
        chosen.map(|(claim, _)| of(claim)).fold(0, u64::saturating_add)
    }

    /// What may have been promised, although no leader says so. All volumes together may promise `max_bytes` at present.
    fn withhold(&mut self, max_bytes: u64, now: Moment) -> u64 {
        let is_any_unknown = self.latest.values().any(|(claim, _)| claim.has_unknown_promises);
        self.unknown_bytes = if is_any_unknown { self.unknown_bytes.max(max_bytes) } else { 0 };
        self.unknown_bytes.max(self.sum_if_silent(true, now, |it| it.limit_bytes))
    }

    /// A silent volume that is not among `volumes` has been forgotten, and so are its preallocations.
    fn expire(&mut self, volumes: &[u32], now: Moment) {
        self.latest.retain(|&volume, &mut (_, heard_at)| {
            now - heard_at < CLAIM_LIFETIME || volumes.contains(&volume.into())
        });
        for (claim, _) in self.latest.values_mut().filter(|(_, heard_at)| now - *heard_at >= CLAIM_LIFETIME) {
            (claim.promised_bytes, claim.limit_bytes, claim.has_unknown_promises) = (0, 0, false);
        }
    }
}

impl Planner {
    /// Answers with `Room`, or with `NotYet` if the free space is unknown or the leader has a successor.
    pub fn claim_room(&mut self, mut claim: RoomClaim, now: Moment) -> Response {
        let is_superseded =
            |&(later, at): &(RoomClaim, Moment)| later.term > claim.term && now - at < CLAIM_LIFETIME;
        let is_superseded = self.claims.latest.get(&claim.volume).is_some_and(is_superseded);
        self.survey_if_due();
        let Some(age) = self.survey.age(now).filter(|_| !is_superseded) else { return Response::NotYet };
        let volumes = self.volumes();
        self.claims.expire(&volumes, now);
        self.claims.latest.insert(claim.volume, (claim, now));
        let volumes = volumes.len().max(self.claims.latest.len()) as u64;
        let (free, margin) = (self.survey.free_bytes, self.margin_bytes());
        let share_of = |bytes: u64| bytes / u64::from(self.settings.copies.max(3));
        let withheld_bytes = self.claims.withhold(share_of(free), now).min(free);

        self.claims.latest.remove(&claim.volume);
        let others = &self.claims;
        let promised_by_others = others.sum_if_silent(false, now, |it| it.promised_bytes);
        let unallocated = free.saturating_sub(margin).saturating_sub(others.sum(|it| it.preallocated_bytes));
        let left = unallocated.saturating_sub(withheld_bytes);
        let available_bytes = left.saturating_sub(promised_by_others);
        if claim.wished_bytes <= available_bytes.saturating_sub(claim.preallocated_bytes) {
            claim.preallocated_bytes += claim.wished_bytes;
        }
        let for_all = left.saturating_sub(claim.preallocated_bytes).min(share_of(free - withheld_bytes));
        let spare = for_all.saturating_sub(promised_by_others).saturating_sub(claim.promised_bytes);
        let limit_bytes = match Bug::RoomOfferedTwice.is_on() {
            true => for_all,
            false => for_all
                .saturating_sub(others.sum_if_silent(false, now, |it| it.limit_bytes))
                .min(claim.promised_bytes.saturating_add(spare / volumes))
                .min(for_all - for_all / volumes / MIN_SHARE_DIVISOR * (volumes - 1)),
        };
        let highest = limit_bytes.max(claim.limit_bytes).max(claim.promised_bytes);
        self.claims.latest.insert(claim.volume, (RoomClaim { limit_bytes: highest, ..claim }, now));
        let unpreallocated = free.saturating_sub(
            self.claims.sum(|it| it.preallocated_bytes.saturating_sub(it.lapsed_preallocated_bytes)),
        );
        let uncontested = unpreallocated.saturating_sub(withheld_bytes).saturating_sub(promised_by_others);
        let inner_margin = margin / INNER_MARGIN_DIVISOR;
        let margin_within = |bytes: u64| bytes.min(margin).saturating_sub(inner_margin) / 2;
        Response::Room(Room {
            limit_bytes,
            margin_bytes: margin_within(unpreallocated),
            contested_margin_bytes: margin_within(unpreallocated) - margin_within(uncontested),
            inner_margin_bytes: unpreallocated.min(inner_margin),
            is_filling_preallocations: self
                .claims
                .sum_if_silent(false, now, |it| it.is_filling_preallocations.into())
                > 0,
            storable_bytes: Some(free.saturating_sub(inner_margin).saturating_sub(promised_by_others)),
            available_bytes,
            age_ms: age.as_millis() as u32,
            withheld_bytes: unallocated.saturating_sub(promised_by_others) - available_bytes,
            promised_elsewhere_bytes: left - available_bytes,
            preallocated_bytes: Some(match self.upgrade.level.allows(Feature::StoredClaims) {
                true => claim.preallocated_bytes.min(self.claims.stored_bytes(claim.volume)),
                false => claim.preallocated_bytes,
            }),
        })
    }

    /// A call may be waiting for a rise. Every write lowers the figure, so that is stored only now and then.
    pub(super) fn record_preallocations(&self, batch: &mut Batch) {
        for (&volume, (claim, _)) in &self.claims.latest {
            let (bytes, stored) = (claim.preallocated_bytes, self.claims.stored_bytes(volume));
            let is_due = bytes > stored || bytes < stored && self.now >= self.next_maintenance;
            if is_due && self.upgrade.level.allows(Feature::StoredClaims) && !batch.is_full() {
                batch.put(Record::Preallocated(volume, claim.preallocated_bytes));
            }
        }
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
