//! The first contact with a cluster. A wrong address looks like an outage, so this wait, unlike the client's others,
//! has a timeout.

use std::time::Duration;

use catena_os::{clock, thread};
use catena_wire::manager::{Manager, Request, Response};
use catena_wire::{Backoff, LeaderClient, task};

use crate::{Error, Result, interrupt};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// Thousands of hosts may start at once.
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(800));

/// Returns once the root volume has a leader, which it can have only after the cluster has formed.
pub(crate) fn await_service(managers: &LeaderClient<Manager>, limit: Duration) -> Result<()> {
    let (began, mut backoff) = (clock::now(), BACKOFF);
    loop {
        let round = managers.round(&Request::Metas, ATTEMPT_TIMEOUT, clock::now() + ATTEMPT_TIMEOUT);
        let obstacle = match task::block_on(round) {
            Ok(Response::Metas(metas))
                if metas.iter().any(|meta| meta.volume == 0 && meta.term.is_some()) =>
            {
                return Ok(());
            }
            Ok(_) => "no meta server leads the root volume; `catena status` shows what is missing".into(),
            Err(error) if error.is_permanent() => return Err(Error::io(error.to_string())),
            Err(error) => format!("{error}; {}", catena_wire::manager::CHECK_ADDRESSES),
        };
        if clock::since(began) >= limit {
            return Err(Error::timed_out(format!("gave up after {} s: {obstacle}", limit.as_secs())));
        }
        interrupt::check()?;
        thread::sleep(backoff.next_pause());
    }
}
