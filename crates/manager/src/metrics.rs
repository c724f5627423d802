//! A manager's metrics: the state of the cluster as a whole. Each storage server exports its own drives'
//! traffic.

use std::collections::BTreeSet;
use std::time::Duration;

use catena_monitor::{Encoder, Labels};
use catena_wire::manager::{ActivityKind, Status, TargetState};

use crate::leadership::Leadership;

#[rustfmt::skip]
pub fn measure(leadership: &Leadership, status: Option<&Status>, encoder: &mut Encoder) {
    encoder.gauge("catena_manager_leads", &[], status.is_some(), "1 if this manager is the leader, 0 if it is a standby.");
    encoder.histogram("catena_manager_commit_seconds", &[], &leadership.commits, "Time to commit a batch of changes to the store.");
    let Some(status) = status else { return };
    encoder.gauge("catena_manager_term", &[], status.term, "The leader's term, which rises at each election.");
    encoder.counter("catena_manager_sent_bytes_total", &[], status.sent_bytes, "Bytes sent on control connections, such as leases and chain tables.");
    encoder.counter("catena_cluster_chain_changes_total", &[], status.revision, "Changes to the chain table.");
    encoder.gauge("catena_cluster_capacity_bytes", &[], status.space.capacity_bytes, "Capacity for file data, after replication.");
    encoder.gauge("catena_cluster_free_bytes", &[], status.space.free_bytes, "Free space for file data, after replication.");
    encoder.gauge("catena_cluster_warnings", &[], status.warnings.len(), "Warnings in the status.");
    let diverged = status.rolled_back.iter().filter(|chain| !chain.preserved_on.is_empty()).count();
    for (state, count) in [("diverged", diverged), ("restored", status.rolled_back.len() - diverged)] {
        encoder.gauge("catena_cluster_rolled_back_chains", &[("state", &state)], count, "Chains that served without writes they had committed.");
    }
    encoder.gauge("catena_cluster_possibly_rolled_back_chains", &[], status.possibly_rolled_back.len(), "Chains that lack writes which may have been acknowledged.");
    let chains = status.chains;
    for (state, count) in [
        ("healthy", chains.healthy),
        ("degraded", chains.degraded),
        ("read_only", chains.read_only),
        ("unavailable", chains.unavailable),
        ("abandoned", status.abandoned.len() as u32),
    ] {
        encoder.gauge("catena_cluster_chains", &[("state", &state)], count, "Chains, by how many members answer.");
    }
    let unreachable = status.unreachable.iter().map(|it| ([("service", it.service.to_string()), ("address", it.address.to_string())], it.machines));
    encoder.gauges("catena_cluster_unreachable_from", unreachable, "Machines that cannot reach a manager or a meta server.");
    encoder.gauge("catena_cluster_partitioned_hosts", &[], status.partitioned_hosts.len(), "Hosts that cannot reach a storage server which is up.");
    measure_conditions(status, encoder);
    measure_work(status, encoder);
    measure_fleet(status, encoder);
}

#[rustfmt::skip]
fn measure_conditions(status: &Status, encoder: &mut Encoder) {
    encoder.gauge("catena_cluster_health", &[("health", &status.health())], true, "The health of the worst condition, as in the status.");
    let kinds = BTreeSet::from_iter(status.conditions().into_iter().map(|it| [("name", it.name), ("health", it.health.to_string())]));
    encoder.gauges("catena_cluster_condition", kinds.into_iter().map(|labels| (labels, true)), "Each kind of condition that the status lists.");
}

#[rustfmt::skip]
fn measure_work(status: &Status, encoder: &mut Encoder) {
    for kind in ActivityKind::ALL {
        let activity = status.activities.iter().find(|activity| activity.kind == kind);
        let (chains, bytes) = activity.map_or((0, 0), |activity| (activity.chains_left, activity.bytes_left));
        let labels: Labels = &[("kind", &kind)];
        encoder.gauge("catena_cluster_work_chains", labels, chains, "Chains still to repair or move.");
        encoder.gauge("catena_cluster_work_bytes", labels, bytes, "Upper bound on the bytes still to copy.");
        if let Some(seconds) = activity.and_then(|activity| activity.seconds_left) {
            encoder.gauge("catena_cluster_work_left_seconds", labels, Duration::from_secs(seconds), "Estimated time left, at the current copy rate.");
        }
    }
}

#[rustfmt::skip]
fn measure_fleet(status: &Status, encoder: &mut Encoder) {
    for state in TargetState::ALL {
        let count = status.targets().filter(|target| target.state == state).count();
        encoder.gauge("catena_cluster_drives", &[("state", &state)], count, "Drives, as the manager sees them.");
    }
    let faulty = status.faulty_parts.iter().map(|part| ([("part", &part.name)], true));
    encoder.gauges("catena_cluster_faulty_part", faulty, "Drives, links and paths that are up, but slow or stalled.");
    for server in &status.servers {
        let labels: Labels = &[("server", &server.name), ("domain", &server.domain)];
        encoder.gauge("catena_cluster_server_up", labels, server.up, "1 if the storage server's heartbeats are arriving.");
        for target in server.targets.iter().filter(|target| server.up && target.state != TargetState::Up) {
            let labels: Labels = &[labels[0], ("drive", &target.drive_number), ("state", &target.state)];
            encoder.gauge("catena_cluster_drive_state", labels, true, "The state of each drive that is not healthy, on servers that are up.");
        }
    }
}
