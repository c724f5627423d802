//! Keeps the conditions that nodes report, for the status. Nothing here is durable, since nodes repeat their reports.

use std::collections::BTreeMap;

use catena_types::Moment;
use catena_wire::conditions::{Condition, Health, REPORT_LIFETIME};
use catena_wire::{Peer, Role};
use parking_lot::Mutex;

/// Servers' reports are kept beyond this number, so that hosts cannot crowd them out.
const MAX_REPORTS: usize = 1024;
const MAX_CONDITIONS_PER_NODE: usize = 16;
const MAX_LISTED: usize = 64;
const MAX_NAME_CHARACTERS: usize = 64;
const MAX_TEXT_CHARACTERS: usize = 1024;

/// Each node's latest report, by the node's name.
#[derive(Default)]
pub struct NodeConditions(Mutex<BTreeMap<String, Report>>);

struct Report {
    heard_at: Moment,
    is_from_host: bool,
    conditions: Vec<Condition>,
}

impl NodeConditions {
    /// A host is named by its address. Its trouble is not the cluster's, so it counts as a warning at worst.
    pub fn record(&self, peer: &Peer, node: &str, conditions: &[Condition], now: Moment) {
        let is_from_host = peer.role != Role::Server;
        let node = if is_from_host {
            format!("host {}", peer.address.ip())
        } else {
            tidy(node, MAX_TEXT_CHARACTERS)
        };
        let conditions = conditions.iter().take(MAX_CONDITIONS_PER_NODE).map(|condition| Condition {
            name: tidy(&condition.name, MAX_NAME_CHARACTERS),
            health: if is_from_host { Health::Warning } else { condition.health },
            text: tidy(&condition.text, MAX_TEXT_CHARACTERS),
        });
        let mut reports = self.0.lock();
        if !is_from_host || reports.len() < MAX_REPORTS || reports.contains_key(&node) {
            reports.insert(node, Report { heard_at: now, is_from_host, conditions: conditions.collect() });
        }
    }

    /// Lists each kind of condition once, with one of its nodes. Also forgets the reports that have not been repeated.
    pub fn current(&self, now: Moment) -> Vec<Condition> {
        let mut reports = self.0.lock();
        reports.retain(|_, report| now - report.heard_at < REPORT_LIFETIME);
        let mut kinds = BTreeMap::new();
        for (node, report) in reports.iter() {
            for condition in &report.conditions {
                let kind = (report.is_from_host, &condition.name, condition.health);
                kinds.entry(kind).and_modify(|(_, _, others)| *others += 1).or_insert((node, condition, 0));
            }
        }
        let named = kinds.into_values().take(MAX_LISTED).map(|(node, condition, others)| {
            let more = if others > 0 { format!(" and {others} more") } else { String::new() };
            Condition { text: format!("{node}{more}: {}", condition.text), ..condition.clone() }
        });
        named.collect()
    }
}

/// The text reaches an operator's terminal.
fn tidy(text: &str, max_characters: usize) -> String {
    text.chars().take(max_characters).map(|it| if it.is_control() { ' ' } else { it }).collect()
}
