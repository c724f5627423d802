//! A storage server's check-ins with the managers, driven by the production rules.

use catena_types::Moment;
use catena_wire::{CHECK_IN_TIMEOUT, CandidateId, CheckInAck, Contacts};

use super::world::{MANAGERS, Node, Packet, World, address_of};

#[derive(Default)]
/// The state of one server's check-ins.
pub struct CheckIns {
    /// Nothing until the first tick.
    contacts: Option<Contacts>,
    /// For each manager: when the check-in in flight was sent, and when the next is due.
    sent: [Option<Moment>; MANAGERS],
    due: [Moment; MANAGERS],
}

impl CheckIns {
    pub fn tick(&mut self, world: &mut World, node: Node) {
        let now = world.clock(node);
        for manager in 0..MANAGERS {
            if self.sent[manager].is_some_and(|sent| now - sent >= CHECK_IN_TIMEOUT) {
                self.note(manager, None, now);
            }
            if self.sent[manager].is_none() && now >= self.due[manager] {
                self.sent[manager] = Some(now);
                let check_in = self.contacts(now).check_in(address_of(manager), now);
                world.send(node, Node::Manager(manager), Packet::CheckIn(now, check_in));
            }
        }
    }

    pub fn take_check_in_ack(&mut self, from: Node, sent: Moment, check_in_ack: CheckInAck, now: Moment) {
        let Node::Manager(manager) = from else { unreachable!("only managers send receipts") };
        if self.sent[manager] == Some(sent) {
            self.note(manager, Some(check_in_ack.candidate), now);
            self.due[manager] = now + check_in_ack.interval;
        }
    }

    fn note(&mut self, manager: usize, answered: Option<CandidateId>, now: Moment) {
        let sent = self.sent[manager].take().expect("a check-in is in flight");
        if self.contacts(now).note(address_of(manager), answered, sent, now) {
            self.due = [now; MANAGERS];
        }
    }

    fn contacts(&mut self, now: Moment) -> &mut Contacts {
        self.contacts.get_or_insert_with(|| {
            let mut contacts = Contacts::default();
            contacts.set_addresses(&Vec::from_iter((0..MANAGERS).map(address_of)), now);
            contacts
        })
    }
}
