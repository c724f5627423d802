//! Tracks the release that each node runs, and raises the cluster's format level when the operator finalises an
//! upgrade.
//!
//! Only the level is stored. A new leader learns the releases from the nodes' next reports, and finalises nothing
//! until all have had time to report.
//!
//! Invariants:
//! - No node is told of a level before that level is committed.
//! - From the moment at which the order is accepted, no node that is too old for the new level is told the old one.
//! - The level is at least the highest that any drive has recorded, so an old backup of the store cannot lower it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use catena_types::heartbeat::{Heartbeat, MAX_NAME_BYTES};
use catena_types::{FormatLevel, Moment, Release};
use catena_wire::manager::{Response, ServiceKind};
use catena_wire::upgrade::{
    NodeKind, NodeRelease, RELEASE_REPORT_LIFETIME, ReleaseReport, Releases, Reporter,
};

use super::fleet::Server;
use super::record::Record;
use super::{Batch, Planner};

/// How long a manager or a meta server that has stopped still counts as a member, even if no other server misses
/// it.
const STOPPED_SERVER_REMEMBERED_FOR: Duration = Duration::from_secs(600);
const MAX_NODES: usize = 65_536;
/// A host's clients may be untrusted, and must not be able to fill the table with made-up releases.
const MAX_RELEASES_PER_HOST: usize = 4;

/// The format level, and the latest reports of all nodes other than storage servers.
#[derive(Clone, Debug, Default)]
pub(super) struct Upgrade {
    /// The committed level.
    pub level: FormatLevel,
    /// The level that is to be committed, if that is higher.
    wanted: FormatLevel,
    term_began: Moment,
    /// A host's port is zero. Each list is sorted, so the release that knows the fewest levels comes first.
    reports: BTreeMap<(NodeKind, SocketAddr), Vec<Heard>>,
    /// The managers and meta servers that other servers keep trying to reach, and when one last said so. This is how
    /// a new leader learns of members that stopped before its term.
    missed: BTreeMap<(NodeKind, SocketAddr), Moment>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Heard {
    release: Release,
    at: Moment,
    volume: Option<u32>,
    is_loading: bool,
}

impl Upgrade {
    pub fn new(now: Moment) -> Self {
        Self { term_began: now, ..Self::default() }
    }

    /// The level to tell a node that runs `release`, or `None` if the node must ask again after the next commit.
    fn level_for(&self, release: &Release) -> Option<FormatLevel> {
        (self.wanted <= self.level.max(release.newest_level)).then_some(self.level)
    }

    pub fn forget_silent_nodes(&mut self, now: Moment) {
        self.missed.retain(|_, at| now - *at < RELEASE_REPORT_LIFETIME);
        self.reports.retain(|&(kind, _), reports| {
            let is_client = kind == NodeKind::Client;
            let limit = if is_client { RELEASE_REPORT_LIFETIME } else { STOPPED_SERVER_REMEMBERED_FOR };
            reports.retain(|heard| now - heard.at < limit);
            !reports.is_empty()
        });
    }
}

impl Planner {
    /// The level that the store has recorded.
    pub fn format_level(&self) -> FormatLevel {
        self.upgrade.level
    }

    /// Notes the release of a node that calls from `ip`. Answers `FormatLevel`, `NotYet` or `Refused`.
    pub fn report_release(&mut self, report: &ReleaseReport, ip: IpAddr, now: Moment) -> Response {
        self.advance(now);
        let (key, volume) = match report.reporter {
            Reporter::Manager(address) => ((NodeKind::Manager, address), None),
            Reporter::Meta(address, volume) => ((NodeKind::Meta, address), Some(volume)),
            Reporter::Client => ((NodeKind::Client, SocketAddr::new(ip, 0)), None),
        };
        let is_full = self.upgrade.reports.len() >= MAX_NODES && !self.upgrade.reports.contains_key(&key);
        if is_full || report.release.version.len() > MAX_NAME_BYTES {
            return Response::Refused(format!(
                "a cluster has at most {MAX_NODES} nodes, and a version at most {MAX_NAME_BYTES} bytes"
            ));
        }
        let (release, is_loading) = (report.release.clone(), report.is_loading);
        let reports = self.upgrade.reports.entry(key).or_default();
        reports.retain(|heard| key.0 == NodeKind::Client && heard.release != release);
        reports.push(Heard { release, at: self.now, volume, is_loading });
        reports.sort();
        reports.truncate(MAX_RELEASES_PER_HOST);
        // A manager on an empty store has the newest level. Only drives can show that the store is the wrong one, and
        // they have done so by the time that there are chains.
        let level = self.upgrade.level_for(&report.release).filter(|_| self.table.revision() > 0);
        level.map_or(Response::NotYet, Response::FormatLevel)
    }

    /// A server counts this manager or meta server as a member of the cluster, and cannot reach it.
    pub fn note_missed(&mut self, service: ServiceKind, address: SocketAddr, now: Moment) {
        let kind = if service == ServiceKind::Manager { NodeKind::Manager } else { NodeKind::Meta };
        if self.upgrade.missed.len() < MAX_NODES {
            self.upgrade.missed.insert((kind, address), now);
        }
    }

    /// Takes up a higher level that a server's drives have recorded. If the server may not have a lease, returns the
    /// response to send instead.
    pub(super) fn check_release(&mut self, heartbeat: &Heartbeat) -> Result<(), Response> {
        if heartbeat.release.version.len() > MAX_NAME_BYTES {
            return Err(Response::Refused(format!("a version has at most {MAX_NAME_BYTES} bytes")));
        }
        match heartbeat.format_level.check_known() {
            Ok(level) => self.upgrade.wanted = self.upgrade.wanted.max(level),
            Err(too_old) => return Err(Response::Refused(self.stop_for(too_old.to_string()))),
        }
        match self.upgrade.level_for(&heartbeat.release) {
            Some(level) if level <= heartbeat.release.newest_level => Ok(()),
            Some(level) if self.table.revision() > 0 => Err(Response::FormatLevel(level)),
            _ => Err(Response::NotYet),
        }
    }

    pub(super) fn finalise(&mut self, level: FormatLevel) -> Result<Response, String> {
        if self.upgrade.level >= level {
            return Ok(Response::Done);
        }
        if self.upgrade.wanted >= level || self.now - self.upgrade.term_began < RELEASE_REPORT_LIFETIME {
            return Ok(Response::NotYet);
        }
        let behind = self.releases().describe_behind(level);
        if !behind.is_empty() {
            return Err(format!(
                "nothing was changed, because not every node is known to work at format level {level}: {}. Upgrade \
                 and start them. For a storage server that is gone for good, see `catena forget`",
                behind.join("; ")
            ));
        }
        self.upgrade.wanted = level.check_known().map_err(|_| "upgrade the leading manager first")?;
        Ok(Response::NotYet)
    }

    pub(super) fn record_format_level(&self, batch: &mut Batch) {
        if self.upgrade.wanted > self.upgrade.level {
            batch.put(Record::FormatLevel(self.upgrade.wanted));
        }
    }

    pub(super) fn releases(&self) -> Releases {
        let members = self.fleet.servers.values().filter(|server| self.is_member(server));
        let storage = members.map(|server| self.storage_release(server));
        let mut nodes: Vec<_> = self.reported().chain(storage).chain(self.unheard()).collect();
        nodes.sort_by_key(|node| node.kind);
        let has_bare_crcs = self.fleet.targets.values().any(|target| target.report.had_bare_crcs);
        Releases { format_level: self.upgrade.level, nodes, has_bare_crcs }
    }

    /// Whether the server is up, or has a drive that is expected back.
    fn is_member(&self, server: &Server) -> bool {
        self.fleet.answers(server)
            || server.targets.iter().any(|id| !self.fleet.is_retired(&self.fleet.targets[id]))
    }

    fn storage_release(&self, server: &Server) -> NodeRelease {
        NodeRelease {
            kind: NodeKind::Storage,
            name: server.record.name.clone(),
            release: server.release.clone(),
            up: self.fleet.answers(server),
            silent_ms: (self.now - server.heard_at).as_millis() as u64,
            is_loading: false,
        }
    }

    fn reported(&self) -> impl Iterator<Item = NodeRelease> {
        self.upgrade.reports.iter().flat_map(move |(&(kind, address), reports)| {
            reports.iter().map(move |heard| NodeRelease {
                kind,
                name: if kind == NodeKind::Client { address.ip().to_string() } else { address.to_string() },
                release: Some(heard.release.clone()),
                up: self.now - heard.at < RELEASE_REPORT_LIFETIME,
                silent_ms: (self.now - heard.at).as_millis() as u64,
                is_loading: heard.is_loading,
            })
        })
    }

    /// The servers that are missed and have never reported, and one entry for each volume none of whose meta servers has.
    fn unheard(&self) -> impl Iterator<Item = NodeRelease> {
        let Upgrade { reports, missed, term_began, .. } = &self.upgrade;
        let missed = missed.keys().filter(|key| !reports.contains_key(key));
        let served = BTreeSet::from_iter(reports.values().flatten().filter_map(|heard| heard.volume));
        let unserved = self.volumes().into_iter().filter(move |volume| !served.contains(volume));
        let silent_ms = (self.now - *term_began).as_millis() as u64;
        missed
            .map(|&(kind, address)| (kind, address.to_string()))
            .chain(unserved.map(|volume| (NodeKind::Meta, format!("of volume {volume}"))))
            .map(move |(kind, name)| NodeRelease {
                kind,
                name,
                release: None,
                up: false,
                silent_ms,
                is_loading: false,
            })
    }
}
