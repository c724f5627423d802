//! How nodes tell the manager which release they run, and learn the cluster's [`FormatLevel`] in return.
//!
//! Managers, meta servers and clients send a [`ReleaseReport`] every few seconds. A storage server does not, because
//! its heartbeats and their grants carry the same facts.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use catena_os::clock;
use catena_types::{FormatLevel, Release, ReleaseTooOld};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::Backoff;
use crate::manager::{Manager, Request, Response};
use crate::task::sleep;
use crate::{LeaderClient, conditions};

const RELEASE_REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// A node that has sent no report for this long counts as stopped.
pub const RELEASE_REPORT_LIFETIME: Duration = Duration::from_secs(6);
/// The pause between reports while a node waits for its first answer.
const FIRST_REPORT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_millis(600));
/// A list of nodes in a message names this many.
const MAX_NAMED: usize = 10;

/// The kinds of node, in the order in which they are upgraded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeKind {
    /// A manager, leader or standby.
    Manager,
    /// A meta server, leader or standby.
    Meta,
    /// A storage server.
    Storage,
    /// The mounts and Python processes of one host.
    Client,
}

impl fmt::Display for NodeKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Manager => "manager",
            Self::Meta => "meta server",
            Self::Storage => "storage server",
            Self::Client => "host",
        })
    }
}

/// Who sends a [`ReleaseReport`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reporter {
    /// The manager that listens at this address.
    Manager(SocketAddr),
    /// The meta server that listens at this address, and its volume.
    Meta(SocketAddr, u32),
    /// A client. The manager knows it by the address that it calls from.
    Client,
}

/// Tells the manager which release a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseReport {
    /// The sender.
    pub reporter: Reporter,
    /// The sender's release.
    pub release: Release,
    /// A meta server is still reading its volume, so it could not take over yet.
    pub is_loading: bool,
}

/// What the manager knows of one node's release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRelease {
    /// The kind of node.
    pub kind: NodeKind,
    /// A storage server's name, another server's address, or a host's IP address.
    pub name: String,
    /// `None` for a member of the cluster that has not reported to this manager.
    pub release: Option<Release>,
    /// Whether its reports are arriving.
    pub up: bool,
    /// The time since its last report, or since this manager began to lead.
    pub silent_ms: u64,
    /// See [`ReleaseReport::is_loading`].
    pub is_loading: bool,
}

impl NodeRelease {
    /// Whether the node is sure to work at `level`. A storage server that is down may come back with any release.
    pub fn knows(&self, level: FormatLevel) -> bool {
        self.release.as_ref().is_some_and(|release| release.newest_level >= level)
            && (self.up || self.kind != NodeKind::Storage)
    }
}

impl fmt::Display for NodeRelease {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {} ", self.kind, self.name)?;
        match (&self.release, self.up) {
            (Some(release), true) => write!(formatter, "runs {release}"),
            (Some(release), false) => write!(formatter, "is down, and last ran {release}"),
            (None, _) => write!(formatter, "is down, and its release is unknown"),
        }
    }
}

/// The cluster's format level, and the releases that its nodes run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Releases {
    /// The cluster's level.
    pub format_level: FormatLevel,
    /// A host that runs several releases is listed once for each.
    pub nodes: Vec<NodeRelease>,
    /// Some drive was opened with a block that has a CRC and no hash, so finalising must first compare the copies.
    #[serde(default)]
    pub has_bare_crcs: bool,
}

impl Releases {
    /// The releases that are running, oldest level first, each with the number of its nodes of each kind.
    pub fn running(&self) -> BTreeMap<&Release, BTreeMap<NodeKind, u64>> {
        let mut running = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (release, kind) in self.up().filter_map(|node| Some((node.release.as_ref()?, node.kind))) {
            *running.entry(release).or_default().entry(kind).or_default() += 1;
        }
        running
    }

    /// The level that finalising would reach: the highest that a running server knows.
    pub fn newest_level(&self) -> FormatLevel {
        let servers = self.up().filter(|node| node.kind != NodeKind::Client);
        let known = servers.filter_map(|node| Some(node.release.as_ref()?.newest_level));
        known.fold(self.format_level, FormatLevel::max)
    }

    /// Whether several releases are running, or the upgrade has yet to be finalised.
    pub fn is_upgrade_unfinished(&self) -> bool {
        self.running().len() > 1 || self.newest_level() > self.format_level
    }

    /// The nodes that keep the cluster from reaching `level`.
    pub fn behind(&self, level: FormatLevel) -> impl Iterator<Item = &NodeRelease> {
        self.nodes.iter().filter(move |node| !node.knows(level))
    }

    /// Describes the first few of the nodes that are [behind](Self::behind), and counts the rest.
    pub fn describe_behind(&self, level: FormatLevel) -> Vec<String> {
        let named = self.behind(level).take(MAX_NAMED).map(ToString::to_string);
        let more = self.behind(level).skip(MAX_NAMED).count();
        named.chain((more > 0).then(|| format!("{more} more, which `catena upgrade status` lists"))).collect()
    }

    fn up(&self) -> impl Iterator<Item = &NodeRelease> {
        self.nodes.iter().filter(|node| node.up)
    }
}

/// Reports a node's release, and keeps the format level that the manager answers with.
pub struct LevelFollower {
    reporter: Reporter,
    is_loading: AtomicBool,
    level: watch::Sender<Option<FormatLevel>>,
}

impl LevelFollower {
    /// Sends nothing until [`Self::report_for_ever`] runs. A meta server starts as loading.
    pub fn new(reporter: Reporter) -> Self {
        let is_loading = matches!(reporter, Reporter::Meta(..)).into();
        Self { reporter, is_loading, level: watch::Sender::new(None) }
    }

    /// The cluster's level, or `None` until the manager has answered. This release may be too old for it.
    pub fn level(&self) -> Option<FormatLevel> {
        *self.level.borrow()
    }

    /// Sets [`ReleaseReport::is_loading`] for the next reports.
    pub fn set_loading(&self, is_loading: bool) {
        self.is_loading.store(is_loading, Relaxed);
    }

    /// Returns once the cluster is at a level that this release does not know.
    pub async fn until_too_old(&self) -> ReleaseTooOld {
        let is_unknown = |level: &Option<FormatLevel>| *level > Some(FormatLevel::NEWEST);
        let level = self.level.subscribe().wait_for(is_unknown).await.ok().and_then(|level| *level);
        ReleaseTooOld(level.expect("the sender outlives the wait"))
    }

    /// The request that reports this node.
    pub fn request(&self) -> Request {
        let (reporter, is_loading) = (self.reporter, self.is_loading.load(Relaxed));
        Request::ReportRelease(ReleaseReport { reporter, release: Release::this(), is_loading })
    }

    /// Takes the level from the manager's answer to [`Self::request`].
    pub fn learn(&self, level: FormatLevel) {
        self.level.send_modify(|known| *known = Some(level).max(*known));
    }

    /// Reports the node's release and its [`conditions`] to whichever of `managers` leads.
    pub async fn report_for_ever(&self, managers: &LeaderClient<Manager>) -> Infallible {
        let node = match self.reporter {
            Reporter::Manager(address) => format!("{} {address}", NodeKind::Manager),
            Reporter::Meta(address, volume) => format!("{} {address} of volume {volume}", NodeKind::Meta),
            Reporter::Client => String::new(),
        };
        tokio::select! {
            biased;
            never = self.report_release_for_ever(managers) => never,
            never = conditions::report_for_ever(node, managers) => never,
        }
    }

    async fn report_release_for_ever(&self, managers: &LeaderClient<Manager>) -> Infallible {
        let mut backoff = FIRST_REPORT_BACKOFF;
        loop {
            let deadline = clock::now() + RELEASE_REPORT_LIFETIME;
            let answer = managers.round(&self.request(), RELEASE_REPORT_INTERVAL, deadline).await;
            let pause = match answer {
                Ok(Response::FormatLevel(level)) => {
                    self.learn(level);
                    RELEASE_REPORT_INTERVAL
                }
                _ if self.level().is_none() => backoff.next_pause(),
                _ => RELEASE_REPORT_INTERVAL / 2,
            };
            sleep(pause).await;
        }
    }
}
