//! Recording the position of a volume's log.

use catena_types::heartbeat::{Lineage, TermPosition};
use catena_wire::storage::Request;

use super::*;

/// It does not list its positions. Meta's commits would otherwise wait throughout an upgrade.
#[test]
fn a_server_of_the_previous_release_is_not_taken_to_be_silent() {
    let cluster = Cluster::new();
    let (member, mut calls) = (cluster.members[0], cluster.client.witness_calls());
    let position = TermPosition { term_id: 1, lineage: Lineage { lineage_id: 1, revision: 1 } };
    calls.start(
        member.target,
        member.address,
        Request::RecordPosition { volume: 0, position, target: Some(member.target), is_latest: true },
    );
    let answers = calls.answers_within(Duration::from_secs(45));
    assert!(matches!(&answers[..], [(_, answer)] if answer.terms.is_empty() && !answer.is_complete));
}
