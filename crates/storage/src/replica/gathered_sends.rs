//! Lets a thread that handles many deletions at once send their messages to each server together.
//!
//! A deletion takes six small messages, and each would otherwise cost a system call here and a wake-up there.

use std::cell::RefCell;
use std::net::SocketAddr;

use catena_chain::Envelope;

use super::peers::Peers;

thread_local! {
    static GATHERED: RefCell<Option<Vec<(SocketAddr, Envelope)>>> = const { RefCell::new(None) };
}

impl Peers {
    /// Holds back the small messages that `work` sends until it returns. So it must not wait for any answer to them.
    pub fn gathering<T>(&self, work: impl FnOnce() -> T) -> T {
        assert!(GATHERED.replace(Some(Vec::new())).is_none(), "a thread gathers for one caller at a time");
        let result = work();
        let mut gathered = GATHERED.take().unwrap_or_default();
        gathered.sort_by_key(|&(to, _)| to);
        for messages in gathered.chunk_by(|one, next| one.0 == next.0) {
            self.caller(messages[0].0).send_all(messages.iter().map(|(_, envelope)| envelope));
        }
        result
    }

    pub fn send_small(&self, to: SocketAddr, envelope: &Envelope) {
        let gather = |gathered: &mut Vec<_>| gathered.push((to, envelope.clone()));
        if GATHERED.with_borrow_mut(|gathered| gathered.as_mut().map(gather)).is_none() {
            self.caller(to).send(envelope);
        }
    }
}
