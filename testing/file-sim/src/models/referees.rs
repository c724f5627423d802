//! The members' part as referees of hosts' leases. They never restart here: `catena-sim` searches those orders.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_os::thread::sleep;
use catena_types::extension::Extensions;
use catena_types::lease_times::REFEREE_AFTER;
use catena_types::{Moment, TargetId};
use catena_wire::storage::{Request, Response};

use super::chains::{is_reachable, transit};
use crate::scheduler::{self, Node};
use crate::world::{scenario, world};

#[derive(Default)]
pub struct Referees {
    extensions: BTreeMap<TargetId, Extensions>,
    /// Until then, meta reaches only this referee, or none.
    pub hidden_from_meta: (Duration, Option<TargetId>),
}

pub fn ask(requests: Vec<Request>) -> Vec<Response> {
    sleep(transit(scenario().message_us));
    let answers = requests.into_iter().filter_map(|request| answer(&request)).collect();
    sleep(transit(scenario().message_us));
    answers
}

fn answer(request: &Request) -> Option<Response> {
    let (world, caller, route) = (world(), scheduler::process(), request.route()?);
    let (now, referees) = (scheduler::now(), &mut *world.referees.borrow_mut());
    let (hidden_until, visible) = referees.hidden_from_meta;
    let is_hidden =
        matches!(caller.node, Node::Meta(_)) && now < hidden_until && visible != Some(route.target);
    let manager = world.manager.borrow();
    if is_hidden
        || manager.chain(route.chain).version != route.version
        || caller.is_dead()
        || !is_reachable(caller.node, route.chain)
    {
        return None;
    }
    let (extensions, now) =
        (referees.extensions.entry(route.target).or_default(), Moment(now + REFEREE_AFTER));
    let member_since = manager
        .rejoined
        .get(&(route.chain, route.target))
        .map_or(Moment::ZERO, |&at| Moment(at + REFEREE_AFTER));
    match *request {
        Request::ExtendLeases { token, .. } => Some(Response::Extended(extensions.extend(token, now))),
        Request::RevokeTokens { below, .. } => {
            extensions.revoke(below, member_since, now).map(Response::ExtensionsEnded)
        }
        _ => panic!("a referee has no answer to {request:?}"),
    }
}
