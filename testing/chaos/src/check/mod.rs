//! Checks a history against the promises. Nothing here does any I/O.
//!
//! Each workload checks its own answers, mostly by reducing them to a [`register`] or a [`sequence`].
//! [`errors`] and [`stalls`] are judged alike for all.

mod crashes;
pub mod errors;
pub mod register;
pub mod sequence;
#[cfg(test)]
pub mod sketch;
pub mod stalls;

use std::collections::BTreeMap;

use crate::history::{Call, History};
use crate::workloads::Workload;

/// A broken promise, with the few calls that prove it.
#[derive(Debug)]
pub struct Violation {
    pub what: &'static str,
    pub calls: Vec<Call>,
}

impl Violation {
    pub fn new<'a>(what: &'static str, calls: impl IntoIterator<Item = &'a Call>) -> Self {
        let mut calls: Vec<Call> = calls.into_iter().cloned().collect();
        calls.sort_by_key(|call| (call.start, call.id));
        calls.dedup_by_key(|call| call.id);
        Self { what, calls }
    }
}

/// Everything but how long the calls took.
pub fn answers<'a>(history: &History, workloads: impl Iterator<Item = &'a Workload>) -> Vec<Violation> {
    let mut violations = errors::check(history);
    for workload in workloads {
        violations.extend((workload.check)(history, &workload.calls_among(&history.calls)));
    }
    violations
}

pub fn group_by<'a, K: Ord>(calls: &[&'a Call], key: impl Fn(&'a Call) -> K) -> BTreeMap<K, Vec<&'a Call>> {
    let mut groups: BTreeMap<K, Vec<&Call>> = BTreeMap::new();
    calls.iter().for_each(|call| groups.entry(key(call)).or_default().push(call));
    groups
}

/// Checks each file's calls by themselves.
pub fn each_path(calls: &[&Call], check: impl Fn(&[&Call]) -> Vec<Violation>) -> Vec<Violation> {
    group_by(calls, |call| &call.path).values().flat_map(|calls| check(calls)).collect()
}
