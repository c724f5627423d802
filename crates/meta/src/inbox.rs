//! The requests that wait for a volume's lock.
//!
//! Renewals have a queue of their own, so no backlog of calls delays them. Each is stamped when it arrives, and the volume
//! is told of the oldest that it has yet to read: from that moment on, it counts no client's silence.
//!
//! The queues are bounded by the calls that each connection may have in flight.

use std::collections::VecDeque;

use catena_types::Moment;

/// A turn of the lock serves this many renewals at most, and as many other requests.
const REQUESTS_PER_TURN: usize = 32;

pub struct Inbox<Request> {
    renewals: VecDeque<(Moment, Request)>,
    others: VecDeque<Request>,
    /// A task is serving the inbox, or is about to.
    pub is_being_served: bool,
}

/// The requests for one turn of the lock.
pub struct Turn<Request> {
    /// Each with the moment at which it arrived.
    pub renewals: Vec<(Moment, Request)>,
    pub others: Vec<Request>,
}

impl<Request> Default for Inbox<Request> {
    fn default() -> Self {
        Self { renewals: VecDeque::new(), others: VecDeque::new(), is_being_served: false }
    }
}

impl<Request> Inbox<Request> {
    pub fn push_renewal(&mut self, request: Request, now: Moment) {
        self.renewals.push_back((now, request));
    }

    pub fn push(&mut self, request: Request) {
        self.others.push_back(request);
    }

    pub fn is_empty(&self) -> bool {
        self.renewals.is_empty() && self.others.is_empty()
    }

    /// When the oldest renewal that is still here arrived.
    pub fn unread_since(&self) -> Option<Moment> {
        self.renewals.front().map(|&(arrived, _)| arrived)
    }

    pub fn take_turn(&mut self) -> Turn<Request> {
        Turn {
            renewals: self.renewals.drain(..self.renewals.len().min(REQUESTS_PER_TURN)).collect(),
            others: self.others.drain(..self.others.len().min(REQUESTS_PER_TURN)).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn renewals_and_calls_do_not_wait_for_each_other() {
        let (mut inbox, at) = (Inbox::default(), |ms| Moment(Duration::from_millis(ms)));
        (0..1000).for_each(|call| inbox.push(call));
        (1000..1040).for_each(|renewal| inbox.push_renewal(renewal, at(renewal)));
        let turn = inbox.take_turn();
        assert_eq!((turn.renewals[0], turn.others), ((at(1000), 1000), Vec::from_iter(0..32)));
        assert_eq!(inbox.unread_since(), Some(at(1032)));
        assert_eq!((inbox.take_turn().renewals.len(), inbox.unread_since()), (8, None));
    }
}
