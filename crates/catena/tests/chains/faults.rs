//! The head, the middle, the tail and the manager's leader each fail in turn, under reads and writes of the
//! same chunks. No call may fail, and the history must be linearizable.

use anyhow::Result;
use catena_lab::{Cut, Kind, Lab, Node};

use crate::cluster::{Cluster, eventually, report};
use crate::workload::Workload;

type Change = fn(&Lab, Node) -> Result<()>;

#[test]
fn history_is_linearizable_through_kills() {
    run(&Cluster::up(), "kill", Lab::kill, Lab::start);
}

#[test]
fn history_is_linearizable_through_pauses() {
    run(&Cluster::up(), "pause", Lab::pause, Lab::resume);
}

#[test]
fn history_is_linearizable_through_cuts() {
    let Some(cluster) = Cluster::up_for_cuts() else { return };
    run(&cluster, "cut", |lab, node| lab.cut(Cut::off(node)), |lab, node| lab.heal(node, None));
}

fn run(cluster: &Cluster, fault: &str, inflict: Change, undo: Change) {
    let workload = Workload::start(cluster);
    let mut episodes = Vec::new();
    for (role, position) in [("head", Some(0)), ("middle", Some(1)), ("tail", Some(2)), ("manager", None)] {
        workload.await_progress();
        let victim = match position {
            Some(position) => cluster.node_of(cluster.chain().members[position]),
            None => cluster.leader(Kind::Manager).unwrap(),
        };
        let began = workload.now();
        inflict(cluster, victim).unwrap();
        eventually("the cluster goes on without it", || match position {
            Some(_) => cluster.chain().members.iter().all(|member| cluster.node_of(*member) != victim),
            None => cluster.leader(Kind::Manager).unwrap() != victim,
        });
        workload.await_progress();
        undo(cluster, victim).unwrap();
        cluster.settle();
        workload.await_progress();
        episodes.push((role, began..workload.now()));
    }
    let history = workload.finish(cluster);
    history.assert_linearizable();
    for (role, span) in episodes {
        report(format!("{fault:>5} the {role:<8}{}", history.summary(&span)));
    }
}
