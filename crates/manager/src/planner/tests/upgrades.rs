//! Finalising an upgrade, and the ways in which the format level could be lost.

use std::net::IpAddr;

use catena_types::{FormatLevel, Release};
use catena_wire::manager::{Admin, Response, ServiceKind};
use catena_wire::upgrade::{ReleaseReport, Reporter};

use super::cluster::{Cluster, State};
use super::{ms, seconds};

const OLD: FormatLevel = FormatLevel::FIRST;
const NEW: FormatLevel = FormatLevel::NEWEST;

impl Cluster {
    fn report(&mut self, reporter: Reporter, newest_level: FormatLevel) -> Response {
        let release = Release { newest_level, ..Release::this() };
        let report = ReleaseReport { reporter, release, is_loading: false };
        self.planner.report_release(&report, IpAddr::from([10, 0, 1, 7]), self.now)
    }

    fn finalise(&mut self) -> Response {
        self.planner.admin(&Admin::Finalise(NEW), self.now)
    }

    #[track_caller]
    fn assert_refuses_to_finalise(&mut self, culprit: &str) {
        let answer = self.finalise();
        assert!(matches!(&answer, Response::Refused(reason) if reason.contains(culprit)), "{answer:?}");
    }

    fn restart_with(&mut self, index: usize, newest_level: FormatLevel) {
        self.nodes[index].heartbeat.release.newest_level = newest_level;
        self.restart(index);
    }

    fn level(&mut self) -> FormatLevel {
        self.status().releases.format_level
    }
}

#[test]
fn finalising_is_refused_for_each_node_that_might_not_cope_and_then_shuts_old_nodes_out() {
    let mut cluster = Cluster::of(4);
    cluster.restart_with(0, OLD);
    cluster.run(seconds(10));
    cluster.assert_refuses_to_finalise("storage server storage-0 runs");
    cluster.restart_with(0, NEW);
    cluster.set([1], State::Killed);
    cluster.run(seconds(10));
    cluster.assert_refuses_to_finalise("storage server storage-1 is down");
    cluster.fail_over(false);
    assert_eq!(cluster.finalise(), Response::NotYet, "old clients have had no time to report");
    cluster.run(seconds(10));
    cluster.assert_refuses_to_finalise("storage-1 is down, and its release is unknown");
    cluster.order(Admin::Forget, 1, None);
    cluster.planner.note_missed(ServiceKind::Manager, ([10, 0, 0, 8], 7000).into(), cluster.now);
    cluster.assert_refuses_to_finalise("manager 10.0.0.8:7000 is down, and its release is unknown");

    let standby = Reporter::Meta(([10, 0, 0, 9], 7001).into(), 0);
    for (reporter, level) in [(standby, OLD), (Reporter::Client, OLD), (Reporter::Client, NEW)] {
        assert_eq!(cluster.report(reporter, level), Response::FormatLevel(OLD));
    }
    cluster.assert_refuses_to_finalise("host 10.0.1.7 runs");
    cluster.run(seconds(10));
    cluster.assert_refuses_to_finalise("meta server 10.0.0.9:7001 is down");
    cluster.report(standby, NEW);

    assert_eq!(cluster.finalise(), Response::NotYet);
    assert_eq!(
        cluster.report(Reporter::Client, OLD),
        Response::NotYet,
        "it must not start at the old level now"
    );
    assert_eq!(cluster.report(standby, NEW), Response::FormatLevel(OLD), "the new level is not durable yet");
    cluster.run(ms(500));
    assert_eq!(cluster.finalise(), Response::Done);
    cluster.fail_over(false);
    assert_eq!(cluster.report(Reporter::Client, OLD), Response::FormatLevel(NEW));
    cluster.restart_with(0, OLD);
    cluster.run(seconds(1));
    assert_eq!(cluster.nodes[0].last_answer, Some(Response::FormatLevel(NEW)));
}

#[test]
fn the_drives_bring_back_a_level_that_the_store_or_its_backup_lacks() {
    let mut cluster = Cluster::of(4);
    let backup = cluster.back_up();
    assert_eq!(cluster.level(), OLD);
    cluster.nodes[2].heartbeat.format_level = NEW;
    cluster.run(seconds(1));
    assert_eq!(cluster.level(), NEW);

    let rebuild = cluster.rebuild(backup);
    cluster.restore(rebuild);
    assert_eq!(cluster.level(), NEW);
}
