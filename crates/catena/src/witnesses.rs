//! The part of `catena trust` that lets volumes go on without the witnesses that their meta servers wait for.

use std::collections::BTreeSet;
use std::time::Duration;

use catena_wire::manager::{MetaServer, Status};
use catena_wire::meta::{Meta, Reply, Request};
use catena_wire::{Caller, runtime};

use crate::cluster::Cluster;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// A volume that lacks witnesses.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Awaited {
    pub sentence: String,
    pub is_dismissed: bool,
}

/// The volumes that wait for witnesses. The meta servers for which `dismisses` holds stop waiting.
pub fn awaited(cluster: &Cluster, status: &Status, dismisses: impl Fn(&MetaServer) -> bool) -> Vec<Awaited> {
    let ask = |meta: &MetaServer| {
        let (volume, address, dismiss) = (meta.volume, meta.address, dismisses(meta));
        let caller = Caller::<Meta>::new(&cluster.endpoint, address);
        runtime().spawn(async move {
            match caller.call(&Request::AwaitedWitnesses { dismiss }, ANSWER_TIMEOUT).await {
                Ok(Ok(Reply::Witnesses(names))) => return describe(volume, &names, dismiss),
                Ok(other) => {
                    tracing::warn!("asked for its witnesses, the meta server at {address} answered {other:?}")
                }
                Err(error) => {
                    tracing::warn!("cannot ask the meta server at {address} for its witnesses: {error}")
                }
            }
            None
        })
    };
    let calls = Vec::from_iter(status.metas.iter().map(ask));
    let sentences =
        calls.into_iter().filter_map(|call| runtime().block_on(call).expect("asking does not panic"));
    BTreeSet::from_iter(sentences).into_iter().collect()
}

fn describe(volume: u32, names: &[String], is_dismissed: bool) -> Option<Awaited> {
    let verb = if is_dismissed { "goes on without" } else { "waits for" };
    let sentence = format!(
        "Volume {volume} {verb} {}, which alone may show whether its store has lost its last changes.",
        names.join(", ")
    );
    (!names.is_empty()).then_some(Awaited { sentence, is_dismissed })
}
