//! Calls to the [referees](catena_types::extension) of hosts' leases. Each makes one attempt, on all referees at once.

use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_types::extension::{Referees, Token};
use catena_types::lease_times::REFEREE_AFTER;
use catena_types::{Chain, ChainId, Moment, Refusal};
use catena_wire::storage::{Request, Response, Route};

use crate::ChunkClient;
use crate::call::{Call, CallOutcome, route, wait};
use crate::deadline::TICK;

/// A host needs all their members, and meta any one.
const REFEREE_CHAINS: usize = 2;
const TIMEOUT: Duration = Duration::from_secs(3);
/// Once one answer has settled the matter, the others get this long, so that their lanes are not closed.
const LINGER: Duration = Duration::from_millis(100);

/// The outcome of a request to extend a host's leases.
pub enum Extension {
    /// Every member of these chain versions has agreed.
    Granted(Referees),
    Revoked,
    Unanswered,
}

impl ChunkClient {
    /// The referees, as this client knows them now.
    pub fn referees(&self) -> Referees {
        versions(&self.referee_chains())
    }

    pub fn extend_leases(&self, volume: u16, token: Token) -> Extension {
        let (chains, revoked) = (self.referee_chains(), Response::Extended(false));
        let request = |route| Request::ExtendLeases { route, volume, token };
        let answers = self.ask_members(&chains, request, |answer| *answer == revoked);
        let granted = answers.iter().filter(|&answer| *answer == Response::Extended(true)).count();
        let needed: usize = chains.iter().map(|chain| chain.members.len().max(1)).sum();
        if granted == needed && chains.len() == REFEREE_CHAINS {
            Extension::Granted(versions(&chains))
        } else if answers.contains(&revoked) {
            Extension::Revoked
        } else {
            Extension::Unanswered
        }
    }

    /// Has lower tokens revoked. Returns the token below which all extensions have ended, if a referee can tell. For servers
    /// and admins. This client must have had the chain table at `watching_since`.
    pub fn revoke_tokens(&self, volume: u16, below: Token, watching_since: Moment) -> Option<Token> {
        let chains = self.referee_chains();
        // A chain that takes the place of an abandoned one knows nothing of the extensions that are still running.
        let ids = (0..chains.last()?.id.0).map(ChainId);
        let mut abandoned = ids.filter(|&id| chains.iter().all(|chain| chain.id != id));
        if abandoned
            .any(|id| Moment::now() < self.0.table.view().learned_at(id).max(watching_since) + REFEREE_AFTER)
        {
            return None;
        }
        let ended_below =
            |answer: &Response| if let Response::ExtensionsEnded(it) = answer { Some(*it) } else { None };
        let request = |route| Request::RevokeTokens { route, volume, below };
        self.ask_members(&chains, request, |it| ended_below(it).is_some())
            .iter()
            .filter_map(ended_below)
            .max()
    }

    fn referee_chains(&self) -> Vec<Arc<Chain>> {
        let chains = (0..).map_while(|id| self.chain(ChainId(id)));
        chains.filter(|chain| !chain.abandoned).take(REFEREE_CHAINS).collect()
    }

    /// Returns the answers that came.
    fn ask_members(
        &self,
        chains: &[Arc<Chain>],
        request: impl Fn(Route) -> Request,
        settles: impl Fn(&Response) -> bool,
    ) -> Vec<Response> {
        let members =
            chains.iter().flat_map(|chain| chain.members.iter().map(move |&member| (chain, member)));
        let requests = members.map(|(chain, member)| (member.address, request(route(chain, member))));
        if let Some(simulated) = crate::simulated::chains() {
            return simulated.ask_members(requests.map(|(_, request)| request).collect());
        }
        let mut calls =
            Vec::from_iter(requests.filter_map(|(to, request)| Call::start(&self.0, to, request).ok()));
        let (mut answers, mut deadline) = (Vec::new(), Instant::now() + TIMEOUT);
        loop {
            for mut call in std::mem::take(&mut calls) {
                let Some(outcome) = call.try_complete(|| true) else {
                    calls.push(call);
                    continue;
                };
                match call.end(outcome) {
                    CallOutcome::Answered(Response::Refused(Refusal::NewerChain(newer))) => {
                        self.0.table.learn(*newer)
                    }
                    CallOutcome::Answered(answer) => answers.push(answer),
                    CallOutcome::Unanswered | CallOutcome::Unsent => {}
                }
            }
            if answers.iter().any(&settles) {
                deadline = deadline.min(Instant::now() + LINGER);
            }
            if calls.is_empty() || Instant::now() >= deadline || self.referees() != versions(chains) {
                return answers;
            }
            wait(&mut Vec::from_iter(calls.iter().map(Call::interest)), TICK);
        }
    }
}

fn versions(chains: &[Arc<Chain>]) -> Referees {
    chains.iter().map(|chain| (chain.id, chain.version)).collect()
}
