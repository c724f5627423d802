//! Asking servers for the positions of a volume's log.

use super::*;

/// Meta would take it for a witness that is late, and wait.
#[test]
fn a_server_of_the_previous_release_is_not_taken_to_be_silent() {
    let cluster = Cluster::new();
    let answers = cluster.client.positions(0, &[cluster.members[0].address], Duration::from_secs(45));
    assert!(matches!(&answers[..], [(_, answer)] if answer.terms.is_empty() && !answer.is_complete));
}
