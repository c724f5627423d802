//! etcd: it can be slow or out of reach, and loses nothing.

use std::collections::BTreeMap;

use catena_meta::decisions::Reader;
use catena_store::simulated::{Answer, SimulatedRole, without_checksum};
use catena_store::{Batch, Deposed, Entry};
use catena_wire::task::sleep;

use super::network::{Cut, cut_of};
use crate::dice::{micros, millis};
use crate::faults::Point;
use crate::world::{mishap, scenario, world};
use crate::{durable, ordered, scheduler};

const LOG_PREFIX: &[u8] = b"log/";

#[derive(Default)]
pub struct Store {
    keys: BTreeMap<Vec<u8>, Vec<u8>>,
    pub term: u64,
    renewals: u64,
    /// The process that holds the term.
    pub leader: Option<scheduler::Process>,
    pub is_down: bool,
    /// Follows every batch, so its tree is the durable truth.
    pub durable: Reader,
}

impl Store {
    fn check(&self, term: u64) -> Result<(), Deposed> {
        if term == self.term && self.leader.is_some() { Ok(()) } else { Err(Deposed) }
    }

    fn apply(&mut self, batch: &Batch) {
        for (key, value) in batch.changes() {
            let Some(value) = value else {
                self.keys.remove(key);
                continue;
            };
            self.keys.insert(key.to_vec(), value.to_vec());
            if key.starts_with(LOG_PREFIX) {
                self.durable.read(without_checksum(key, value)).expect("the log can be read");
            }
        }
    }

    /// What a meta server that starts now would read.
    pub fn load(&self) -> Reader {
        let mut reader = Reader::default();
        for (key, segment) in self.keys.iter().filter(|(key, _)| key.starts_with(LOG_PREFIX)) {
            reader.read(without_checksum(key, segment)).expect("the log can be read");
        }
        reader
    }
}

/// Waits until the store can be reached. Fails if the caller's process has died.
async fn reach<T>(access: impl FnOnce(&mut Store) -> T) -> Result<T, Deposed> {
    let caller = scheduler::process();
    let is_cut_off = || matches!(cut_of(caller.node), Some(Cut::Everything | Cut::Store));
    let is_down = || world().store.borrow().is_down;
    sleep(micros(20, scenario().message_us)).await;
    while !caller.is_dead() && (is_cut_off() || is_down()) {
        sleep(millis(20, 200)).await;
    }
    if caller.is_dead() { Err(Deposed) } else { Ok(access(&mut world().store.borrow_mut())) }
}

/// A dead process's task is aborted, so it needs no answer.
fn ask<T: Send + 'static>(access: impl FnOnce(&mut Store) -> T + Send + 'static) -> Answer<T> {
    Box::pin(async {
        match reach(access).await {
            Ok(answer) => answer,
            Err(Deposed) => std::future::pending().await,
        }
    })
}

pub struct Etcd;

impl SimulatedRole for Etcd {
    fn renewal_revision(&self) -> Answer<u64> {
        ask(|store| if store.leader.is_some() { store.renewals } else { 0 })
    }

    fn acquire(&self, renewal_revision: u64, min_term: u64) -> Answer<Option<u64>> {
        ask(move |store| {
            (store.leader.is_none() || store.renewals == renewal_revision).then(|| {
                (store.term, store.renewals) = (min_term.max(store.term + 1), store.renewals + 1);
                store.leader = Some(scheduler::process());
                trace!("leads in term {}", store.term);
                store.term
            })
        })
    }

    fn renew(&self, term: u64) -> Answer<Result<(), Deposed>> {
        Box::pin(async move { reach(|store| store.check(term).map(|()| store.renewals += 1)).await? })
    }

    fn resign(&self, term: u64) -> Answer<()> {
        ask(move |store| _ = store.leader.take_if(|_| store.term == term))
    }

    fn commit(&self, term: u64, batch: Batch) -> Answer<Result<(), Deposed>> {
        let pass = |point| {
            world().ambush.pass(point, scheduler::process());
            sleep(if mishap(scenario().slowness) {
                millis(1, 200)
            } else {
                micros(50, scenario().commit_us / 2)
            })
        };
        Box::pin(async move {
            pass(Point::BeforeCommit).await;
            reach(|store| store.check(term).map(|()| store.apply(&batch))).await??;
            trace!("has committed");
            ordered::note_commit();
            durable::check_commit();
            pass(Point::AfterCommit).await;
            Ok(())
        })
    }

    /// The task that reads ahead in the log outlives its process, and must end too.
    fn read(&self, start: Vec<u8>, end: Option<Vec<u8>>) -> Answer<Vec<Entry>> {
        let read = reach(move |store| {
            let entries =
                store.keys.range(start..).take_while(|(key, _)| end.as_ref().is_none_or(|end| *key < end));
            entries.map(|(key, value)| (key.clone(), value.clone())).collect()
        });
        Box::pin(async { read.await.unwrap_or_default() })
    }
}
