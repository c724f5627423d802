//! Asks the manager which chains serve nothing, whenever a schedule is about to delete a snapshot.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use catena_os::clock;
use catena_wire::manager::{Request, Response};
use catena_wire::task::{sleep, timeout};

use crate::term::Term;
use crate::volume::{ChainReport, TICK};

/// The volume's other schedules wait meanwhile.
const TIMEOUT: Duration = Duration::from_secs(3);

pub async fn answer_for_ever(term: &Arc<Term>) -> Infallible {
    loop {
        term.chain_report_wanted.notified().await;
        if term.with_volume(|volume| volume.wants_chain_report()) {
            let report = timeout(TIMEOUT, ask(term)).await.ok().flatten();
            term.with_volume(|volume| volume.learn_chain_report(report));
        }
    }
}

async fn ask(term: &Term) -> Option<ChainReport> {
    let chunks = &term.chunks;
    let answer = chunks.manager().call(&Request::Status, TIMEOUT, clock::now() + TIMEOUT).await;
    let Ok(Response::Status(status)) = answer else { return None };
    // Otherwise a chain that has just been abandoned or rolled back could pass for sound.
    while chunks.table_revision() < status.revision {
        sleep(TICK).await;
    }
    let mut down = BTreeSet::from_iter(chunks.withholding_chains().into_keys());
    down.extend(status.unavailable.iter().map(|it| it.chain));
    Some(ChainReport { down, abandoned: chunks.abandoned_chains(), rolled_back: chunks.rolled_back_chains() })
}
