//! Renews a leader's limit on the room that it may promise to writes.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use catena_os::clock;
use catena_types::Moment;
use catena_wire::manager::{Manager, Request, Response};
use catena_wire::{LeaderClient, task};

use crate::term::Term;
use crate::volume::Supply;

const INTERVAL: Duration = Duration::from_millis(100);
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(500);

pub async fn renew_for_ever(term: &Arc<Term>, manager: &LeaderClient<Manager>) -> Infallible {
    loop {
        let asked = Moment::now();
        let request = Request::ClaimRoom(term.with_volume(|volume| volume.room_claim(term.number())));
        let set = |supply| term.with_volume(|volume| volume.set_supply(supply));
        match manager.round(&request, ATTEMPT_TIMEOUT, clock::now() + 4 * ATTEMPT_TIMEOUT).await {
            Ok(Response::Room(room)) => set(Supply::Known(room, asked)),
            // The last limit stays, and writes beyond it wait.
            answer => tracing::debug!(?answer, "the manager has not said how much room there is"),
        }
        task::sleep(INTERVAL).await;
    }
}
