//! Tells a link that is full from one that is cut.
//!
//! A replica complains of a neighbour that has been silent for over a second, and the manager then parts the
//! two. A full link drops packets, and a few losses in a row make such a silence. So while bytes get through
//! to several servers only by being sent again, a complaint must last longer before the manager hears it.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use catena_types::heartbeat::{Note, ReplicaNote, TargetReport};
use catena_types::{Moment, TargetId};

const LOSS_REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// Losses on the way to one server may be a cut that has healed.
const LOSSY_SERVERS: usize = 2;
const FURTHER_SILENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Losses {
    /// When a parcel last reached each server in spite of a loss.
    latest: HashMap<SocketAddr, Moment>,
    complaints_since: HashMap<(TargetId, ReplicaNote), Moment>,
}

impl Losses {
    pub fn note(&mut self, server: SocketAddr, now: Moment) {
        self.latest.insert(server, now);
    }

    /// It must see every heartbeat, to know how long each complaint has lasted.
    pub fn hold_back_complaints(&mut self, reports: &mut [TargetReport], now: Moment) {
        self.latest.retain(|_, at| now - *at < LOSS_REMEMBERED_FOR);
        let is_lossy = self.latest.len() >= LOSSY_SERVERS;
        let earlier = std::mem::take(&mut self.complaints_since);
        for TargetReport { id, notes, .. } in reports {
            notes.retain(|note| {
                let Note::Silent(_) = note.note else { return true };
                let since = earlier.get(&(*id, *note)).copied().unwrap_or(now);
                self.complaints_since.insert((*id, *note), since);
                !is_lossy || now - since >= FURTHER_SILENCE
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use catena_types::{ChainId, ChainVersion};

    use super::*;

    fn at(seconds: u64) -> Moment {
        Moment(Duration::from_secs(seconds))
    }

    /// How many notes get through, of a complaint and one other.
    fn passed(losses: &mut Losses, seconds: u64) -> usize {
        let note = |note| ReplicaNote { chain: ChainId(0), version: ChainVersion(1), note };
        let notes = vec![note(Note::Silent(TargetId(1))), note(Note::CaughtUp)];
        let mut reports = [TargetReport { notes, ..TargetReport::default() }];
        losses.hold_back_complaints(&mut reports, at(seconds));
        reports[0].notes.len()
    }

    #[test]
    fn losses_towards_several_servers_delay_a_complaint_but_do_not_silence_it() {
        let mut losses = Losses::default();
        losses.note(([10, 0, 0, 1], 1).into(), at(0));
        assert_eq!(passed(&mut losses, 0), 2);
        losses.note(([10, 0, 0, 2], 1).into(), at(0));
        assert_eq!([1, 2, 3].map(|seconds| passed(&mut losses, seconds)), [1, 1, 2]);
    }
}
