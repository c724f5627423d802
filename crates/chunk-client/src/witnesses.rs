//! A meta server's calls to the drives that witness its volume's log. One thread runs any number of them.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use catena_types::TargetId;
use catena_wire::storage::{Positions, Request, Response};

use crate::call::{Call, wait};
use crate::deadline::TICK;
use crate::{ChunkClient, Shared};

/// Calls in progress that record or ask for positions. Dropping it closes their lanes.
pub struct WitnessCalls<'a> {
    shared: &'a Shared,
    calls: Vec<(TargetId, Call<'a>)>,
    ended: Vec<(TargetId, Option<Positions>)>,
}

impl<'a> WitnessCalls<'a> {
    /// Sends a request. Its answer comes with `target`.
    pub fn start(&mut self, target: TargetId, address: SocketAddr, request: Request) {
        if let Some(chains) = crate::simulated::chains() {
            let Response::Positions(positions) = chains.answer(request) else {
                return self.ended.push((target, None));
            };
            return self.ended.push((target, Some(positions)));
        }
        match Call::start(self.shared, address, request) {
            Ok(call) => self.advance(target, call),
            Err(_) => self.ended.push((target, None)),
        }
    }

    /// The calls that have ended, with `None` for each that has failed. It does not wait.
    pub fn take_answers(&mut self) -> Vec<(TargetId, Option<Positions>)> {
        std::mem::take(&mut self.calls).into_iter().for_each(|(target, call)| self.advance(target, call));
        std::mem::take(&mut self.ended)
    }

    /// Waits until a call can go on, but no longer than `limit`.
    pub fn wait(&self, limit: Duration) {
        if self.calls.is_empty() && self.ended.is_empty() {
            catena_os::thread::sleep(limit);
        } else if self.ended.is_empty() {
            wait(&mut Vec::from_iter(self.calls.iter().map(|(_, call)| call.interest())), limit);
        }
    }

    /// The answers of the calls that succeed within `limit`.
    pub fn answers_within(mut self, limit: Duration) -> Vec<(TargetId, Positions)> {
        let (began, mut answers) = (Instant::now(), self.take_answers());
        while !self.calls.is_empty() && began.elapsed() < limit {
            self.wait(TICK);
            answers.extend(self.take_answers());
        }
        answers.into_iter().filter_map(|(target, answer)| Some((target, answer?))).collect()
    }

    fn advance(&mut self, target: TargetId, mut call: Call<'a>) {
        let answer = match poll(&mut call) {
            Ok(None) => return self.calls.push((target, call)),
            Ok(Some(Response::Positions(positions))) => Some(positions),
            Ok(Some(Response::PositionRecorded)) => {
                Some(Positions { terms: Vec::new(), is_complete: false, next_group: None })
            }
            Ok(Some(Response::Refused(_))) => None,
            _ => return self.ended.push((target, None)),
        };
        call.finish();
        self.ended.push((target, answer));
    }
}

fn poll(call: &mut Call<'_>) -> io::Result<Option<Response>> {
    let response = call.try_response()?;
    call.check_server(Instant::now()).map(|_| response)
}

impl ChunkClient {
    /// For meta servers.
    pub fn witness_calls(&self) -> WitnessCalls<'_> {
        WitnessCalls { shared: &self.0, calls: Vec::new(), ended: Vec::new() }
    }
}
