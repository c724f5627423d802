//! Handles the manager's requests, and checks that the caller's role allows each.

use std::collections::{BTreeMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use catena_types::Moment;
use catena_wire::manager::{Manager, MetaServer, Request, Response, Status};
use catena_wire::meta::VolumeId;
use catena_wire::storage::WITNESSES;
use catena_wire::upgrade::Reporter;
use catena_wire::{Handler, Peer, Role, Scope};
use parking_lot::Mutex;

use crate::cached::Cached;
use crate::expiries::Expiries;
use crate::heartbeat_inbox::HeartbeatInbox;
use crate::hot_files::HotFiles;
use crate::leadership::{FORMAT, Leadership, PLAN_INTERVAL, stored_records};
use crate::node_conditions::NodeConditions;
use crate::page_rate::{PageRate, SMALL_PAGE_BYTES};
use crate::partitioned_hosts::PartitionedHosts;
use crate::planner::Planner;
use crate::planner_queue::PlannerQueue;
use crate::published::PageRequest;
use crate::unreachable::Reports;
use crate::volume_bytes::VolumeBytes;

/// A meta server that has not announced itself for this long is no longer listed.
const META_EXPIRY: Duration = Duration::from_secs(10);
/// A meta leader that has not announced itself for this long is not shown as leading. A failover takes less.
const META_LEADER_EXPIRY: Duration = Duration::from_secs(3);
const MAX_METAS: usize = 4096;

/// How many times to check whether an order has been committed, before telling the caller to ask again.
const ORDER_CHECKS: usize = 50;

/// A whole rack may be partitioned, and its hosts must not hide the other warnings.
const MAX_HOSTS_NAMED: usize = 8;

pub struct Service {
    pub leadership: Arc<Leadership>,
    store: catena_store::Role,
    metas: Mutex<BTreeMap<(u32, SocketAddr), (MetaServer, Moment)>>,
    expiries: Expiries,
    hot_files: HotFiles,
    volume_bytes: VolumeBytes,
    unreachable: Reports,
    partitioned_hosts: PartitionedHosts,
    node_conditions: NodeConditions,
    statuses: Cached<Option<Status>>,
    planner: PlannerQueue,
    heartbeats: Arc<HeartbeatInbox>,
    page_rate: PageRate,
}

impl Handler<Manager> for Service {
    async fn call(self: Arc<Self>, peer: Peer, request: Request) -> Response {
        self.expiries.record(peer, Moment::now());
        let _turn = match (&request, peer.role) {
            (
                Request::CheckIn(_)
                | Request::Table { .. }
                | Request::Chains(_)
                | Request::NewerChains(_)
                | Request::Unreachable(..)
                | Request::Metas,
                _,
            ) => None,
            (_, Role::Client) => Some(self.planner.turn_of(peer.address).await),
            _ => None,
        };
        let answer = match (request, peer.role) {
            (Request::Heartbeat(heartbeat), Role::Server) => {
                self.hot_files.record(&heartbeat, Moment::now());
                self.volume_bytes.record(&heartbeat, Moment::now());
                if !self.leadership.accepts(&heartbeat).await {
                    return Response::NotLeader;
                }
                let mut answer = self.heartbeats.answer(heartbeat).await;
                if let Some(Response::Grant(grant)) = &mut answer {
                    grant.overfull_volumes = self.volume_bytes.overfull();
                }
                answer
            }
            (Request::AnnounceMeta(meta), Role::Server) => self.announce(meta),
            (Request::CheckIn(check_in), _) => {
                Some(Response::CheckInAck(self.store.check_in(&peer, check_in)))
            }
            (Request::ReportRelease(report), role)
                if role == Role::Server || report.reporter == Reporter::Client =>
            {
                self.planner
                    .run(move |planner, now| planner.report_release(&report, peer.address.ip(), now))
                    .await
            }
            (Request::ClaimRoom(claim), Role::Server) => {
                self.leadership.while_leading(|planner, now| planner.claim_room(claim, now))
            }
            (Request::AskToReformat(target), Role::Server) => {
                self.planner.run(move |planner, now| planner.allow_reformat(target, now)).await
            }
            (Request::ShowLineage(lineage), Role::Server) => {
                let check = move |planner: &mut Planner, _| planner.check_against(lineage, peer.address.ip());
                self.planner.run(check).await.map(|()| Response::Done)
            }
            (Request::Admin(order), Role::Admin) => {
                self.durably(|planner, now| planner.admin(&order, now)).await
            }
            (Request::RecordVolume(volume, lineage), Role::Server | Role::Admin) => {
                self.durably(|planner, _| planner.record_volume(volume, lineage)).await
            }
            (
                Request::Status
                | Request::Volume(_)
                | Request::ReportConditions { .. }
                | Request::Unreachable(..)
                | Request::UnreachableStorage(_),
                _,
            ) if peer.scope.is_limited() => Some(needs("unlimited")),
            (Request::Unreachable(leadership, server), _) => {
                if peer.role == Role::Server {
                    self.planner.run(move |planner, now| planner.note_missed(leadership, server, now)).await;
                }
                self.leadership.published().map(|_| {
                    self.unreachable.record(leadership, server, peer.address.ip(), Moment::now());
                    Response::Done
                })
            }
            (Request::UnreachableStorage(servers), _) => {
                let servers = HashSet::from_iter(servers);
                let up = self.planner.run(move |planner, now| (planner.up_among(&servers), now)).await;
                up.map(|(up, now)| self.partitioned_hosts.record(peer.address.ip(), &up, now))
                    .map(|()| Response::Done)
            }
            (Request::ReportConditions { node, conditions }, _) => {
                self.node_conditions.record(&peer, &node, &conditions, Moment::now());
                self.leadership.published().map(|_| Response::Done)
            }
            (Request::Volume(volume), _) => {
                self.planner.run(move |planner, _| planner.recall_volume(volume)).await
            }
            (Request::Settled(volume, mut ids), Role::Server | Role::Admin) => {
                ids.truncate(catena_wire::manager::MAX_CHAINS_ASKED);
                self.planner.run(move |planner, _| Response::Settled(planner.settled(volume, &ids))).await
            }
            (Request::Rollbacks(volume, mut ids), Role::Server | Role::Admin) => {
                ids.truncate(catena_wire::manager::MAX_CHAINS_ASKED);
                self.planner.run(move |planner, _| Response::Rollbacks(planner.rollbacks(volume, &ids))).await
            }
            (Request::Table { since, known }, _) => self.page(PageRequest { since, known }).await,
            (Request::Chains(ids), _) => {
                self.leadership.published().map(|table| Response::Chains(table.awaited_chains(&ids)))
            }
            (Request::NewerChains(known), _) => match self.leadership.published() {
                Some(table) => Some(Response::Chains(table.newer_chains(known).await)),
                None => None,
            },
            (Request::Era, _) => self.planner.run(move |planner, _| Response::Era(planner.era())).await,
            (Request::Backup, Role::Admin) => self.back_up().await,
            (Request::Metas, _) => self
                .leadership
                .published()
                .map(|_| Response::Metas(within(&peer.scope, self.metas(Moment::now())))),
            (Request::Status, role) => match self.status().await {
                None if role != Role::Server => etcd_alarm(),
                status => status.map(|status| Response::Status(status.into())),
            },
            (
                Request::Heartbeat(_)
                | Request::AnnounceMeta(_)
                | Request::ClaimRoom(_)
                | Request::RecordVolume(..)
                | Request::Rollbacks(..)
                | Request::Settled(..)
                | Request::ReportRelease(_)
                | Request::ShowLineage(_)
                | Request::AskToReformat(_),
                _,
            ) => Some(needs("server")),
            (Request::Admin(_) | Request::Backup, _) => Some(needs("admin")),
        };
        answer.unwrap_or(Response::NotLeader)
    }
}

/// No manager can lead while etcd has an alarm, so each tells the operator why.
fn etcd_alarm() -> Option<Response> {
    let alarm =
        catena_wire::conditions::raised().into_iter().find(|it| it.name == catena_store::ETCD_ALARM)?;
    Some(Response::Refused(format!("no manager can lead, because {}", alarm.text)))
}

fn needs(role: &str) -> Response {
    Response::Refused(format!("this needs the cluster's {role} credentials"))
}

/// Every volume's servers are named, since a path may lead through any of them.
fn within(scope: &Scope, mut metas: Vec<MetaServer>) -> Vec<MetaServer> {
    let is_hidden = |meta: &&mut MetaServer| !scope.may_read(VolumeId(meta.volume as u16));
    metas.iter_mut().filter(is_hidden).for_each(|meta| meta.usage = None);
    metas
}

impl Service {
    pub fn new(leadership: Arc<Leadership>, store: catena_store::Role) -> Self {
        let answering = leadership.clone();
        Self {
            heartbeats: HeartbeatInbox::new(move |heartbeats| answering.answer(heartbeats)),
            planner: PlannerQueue::start(leadership.clone()),
            leadership,
            store,
            metas: Mutex::default(),
            expiries: Expiries::default(),
            hot_files: HotFiles::default(),
            volume_bytes: VolumeBytes::default(),
            unreachable: Reports::default(),
            partitioned_hosts: PartitionedHosts::default(),
            node_conditions: NodeConditions::default(),
            statuses: Cached::default(),
            page_rate: PageRate::default(),
        }
    }

    async fn page(&self, request: PageRequest) -> Option<Response> {
        let page = || Some(self.leadership.published()?.page(request));
        let (bytes, chain_count) = match page()? {
            page if page.bytes() <= SMALL_PAGE_BYTES => return Some(Response::Table(page.into())),
            page => (page.bytes(), page.chain_count),
        };
        if self.page_rate.turn(bytes, chain_count).await.is_none() {
            return Some(Response::NotYet);
        }
        // A client that has waited long skips the versions in between.
        Some(Response::Table(page()?.into()))
    }

    /// Repeats an order until the planner says that it has been committed or refused, for up to
    /// `ORDER_CHECKS` tries.
    async fn durably(&self, order: impl Fn(&mut Planner, Moment) -> Response) -> Option<Response> {
        for _ in 0..ORDER_CHECKS {
            match self.leadership.while_leading(&order)? {
                Response::NotYet => tokio::time::sleep(PLAN_INTERVAL).await,
                answer => return Some(answer),
            }
        }
        Some(Response::NotYet)
    }

    /// Returns `None` unless this manager leads.
    pub async fn status(&self) -> Option<Status> {
        self.statuses.get(self.take_status()).await
    }

    async fn take_status(&self) -> Option<Status> {
        let (status, recorded, now) =
            self.leadership.while_leading(|planner, now| (planner.status(now), planner.volumes(), now))?;
        let (leader, sent_bytes) = (self.leadership.address.to_string(), catena_wire::control_bytes_sent());
        let mut status = Status {
            leader,
            sent_bytes,
            metas: self.metas_for_status(now),
            node_conditions: self.node_conditions.current(now),
            unreachable: self.unreachable.current(now),
            partitioned_hosts: self.partitioned_hosts.current(now),
            file_traffic: self.hot_files.busiest(now),
            ..status
        };
        status.warnings.extend(status.unreachable.iter().map(ToString::to_string));
        status
            .warnings
            .extend(status.partitioned_hosts.iter().take(MAX_HOSTS_NAMED).map(ToString::to_string));
        let volumes = status.volumes();
        let leaderless = recorded.iter().filter(|volume| !volumes.contains_key(volume));
        let warnings = Vec::from_iter(leaderless.map(|&volume| leaderless_warning(volume, &status)));
        status.warnings.extend(warnings);
        status.warnings.extend(volumes.into_iter().flat_map(|(volume, usage)| usage.warnings(volume)));
        status.warnings.extend(self.volume_bytes.warnings());
        status.warnings.extend(self.expiries.warnings(now));
        status.warnings.extend(status.node_conditions.iter().map(|condition| condition.text.clone()));
        Some(Status { recorded_volumes: recorded, ..status })
    }

    /// Only a leader answers, since only a leader has checked its store against the drives' lineages.
    async fn back_up(&self) -> Option<Response> {
        let volumes = self.leadership.while_leading(|planner, _| planner.volumes())?;
        Some(Response::Backup { format: FORMAT, records: stored_records(&self.store).await, volumes })
    }

    fn announce(&self, meta: MetaServer) -> Option<Response> {
        let now = self.leadership.while_leading(|_, now| now)?;
        let mut metas = self.metas.lock();
        metas.retain(|_, &mut (_, heard_at)| now - heard_at < META_EXPIRY);
        let key = (meta.volume, meta.address);
        if metas.len() >= MAX_METAS && !metas.contains_key(&key) {
            return Some(Response::Refused(format!("a cluster has at most {MAX_METAS} meta servers")));
        }
        metas.insert(key, (meta, now));
        let (Ok(volume), Some(usage)) = (u16::try_from(meta.volume), meta.usage) else {
            return Some(Response::Done);
        };
        self.volume_bytes.set_limit(volume, usage.max_chunk_bytes);
        Some(if self.volume_bytes.overfull().contains(&volume) { Response::Overfull } else { Response::Done })
    }

    fn metas_for_status(&self, now: Moment) -> Vec<MetaServer> {
        let mut listed = self.metas(now);
        let metas = self.metas.lock();
        listed.retain(|meta| {
            let heard_at = metas.get(&(meta.volume, meta.address)).map_or(now, |&(_, heard_at)| heard_at);
            meta.term.is_none() || now - heard_at < META_LEADER_EXPIRY
        });
        listed
    }

    fn metas(&self, now: Moment) -> Vec<MetaServer> {
        let metas = self.metas.lock();
        let recent = metas.values().filter(|&&(_, heard_at)| now - heard_at < META_EXPIRY);
        let mut recent: Vec<MetaServer> = recent.map(|&(meta, _)| meta).collect();
        recent.sort_by_key(|meta| std::cmp::Reverse(meta.term));
        recent
    }
}

fn leaderless_warning(volume: u32, status: &Status) -> String {
    let stall = format!(
        "no meta server leads volume {volume}, so calls on it stall: check its meta servers and its store"
    );
    let servers = &status.awaited_servers;
    // A meta server that names its witnesses reports its own wait.
    if servers.len() < WITNESSES || status.releases.format_level.allows(catena_types::Feature::NamedWitnesses)
    {
        return stall;
    }
    let named = servers[..servers.len().min(MAX_HOSTS_NAMED)].join(", ");
    let more = if servers.len() > MAX_HOSTS_NAMED { " and others" } else { "" };
    let otherwise =
        if status.unproven.is_empty() { "" } else { ", or run `catena trust --drives-are-current`" };
    format!(
        "{stall}. A meta server that is new or has seen etcd restart waits for {named}{more}, which may \
         know of changes that the store has lost. Start them{otherwise}"
    )
}
