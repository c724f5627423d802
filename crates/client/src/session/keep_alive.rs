//! The thread that keeps a session alive: it finds the leader, reclaims leases after a failover, renews the session,
//! and dispatches recalls. It never waits for a flush or for any caller.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use catena_os::{clock, thread};
use catena_types::{ClientId, Epoch, Era, FormatLevel, Moment};
use catena_wire::manager::Manager;
use catena_wire::meta::{
    self, Claim, Join, Meta, Notice, PendingAppend, Poll, Recall, Release, Reply, Request, Serial, VolumeId,
};
use catena_wire::{Endpoint, LeaderClient, task};

use super::discovery::Discovery;
use super::lifeline::SessionLifeline;
use super::{Joined, Link, Session};

/// Allows for a clock that runs slower than the leader's.
const LEASE: Duration = meta::SESSION_LEASE.saturating_sub(Duration::from_millis(500));
const POLL_TIMEOUT: Duration = meta::POLL_WAIT.saturating_add(Duration::from_millis(800));
const JOIN_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_PAGE_BYTES: usize = 4 << 20;
/// Standbys come and go, and must be known before they are needed.
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(10);

/// Whatever caches state under a session's leases. The keep-alive thread calls it, so no method may wait for a flush.
pub(crate) trait LeaseHolder {
    /// Passes the holder's claims and pending appends to `join`, then drops the leases that the answer shows to be
    /// lost. `join` returns the leader's answer and the time at which it was asked, and so does this.
    fn reclaim(
        &self,
        session: &Session,
        join: impl FnOnce(&[Claim], &[PendingAppend]) -> JoinResult,
    ) -> JoinResult;

    /// Starts to answer a recall or a query.
    fn handle_notice(self: &Arc<Self>, session: &Arc<Session>, notice: Notice);

    /// Obeys a recall if that needs no wait, and returns the release to send. Otherwise it changes nothing.
    fn obey_at_once(&self, session: &Arc<Session>, recall: Recall) -> Option<Release>;

    /// Starts to send releases in a call.
    fn send_releases(&self, session: &Arc<Session>, releases: Vec<Release>);

    /// Meta has ended the session, and forgotten all its leases and locks. The volume may even have been restored.
    fn end_session(&self, volume: VolumeId);

    /// The volume has been restored from a backup, so even what its writers had synced may be gone.
    fn fail_writers(&self, volume: VolumeId);

    /// The cluster's format level, as last heard.
    fn format_level(&self) -> FormatLevel;
}

pub(crate) type JoinResult = Result<(meta::Joined, Moment), meta::Error>;

/// The state of one session's keep-alive thread.
pub(crate) struct KeepAlive<Holder> {
    holder: Arc<Holder>,
    managers: LeaderClient<Manager>,
    session: Arc<Session>,
    /// These connections carry no calls, so a renewal never queues behind a call.
    servers: LeaderClient<Meta>,
    /// The connections that calls use, to the same servers.
    callers: LeaderClient<Meta>,
    discovery: Arc<Discovery>,
    discovered: Moment,
    client: ClientId,
    received: Serial,
    /// For the next poll. A recall from thousands of hosts then costs the leader no call of each.
    releases: Vec<Release>,
    joined_at: Moment,
    lifeline: Option<SessionLifeline>,
}

#[derive(Clone, Copy)]
enum Step {
    Join(Option<Serial>),
    Poll(Serial),
}

impl<Holder: LeaseHolder> KeepAlive<Holder> {
    pub fn new(
        holder: Arc<Holder>,
        session: Arc<Session>,
        endpoint: &Endpoint,
        managers: LeaderClient<Manager>,
        ends_with_process: bool,
    ) -> Self {
        let known = session.identity.lock().metas.as_ref().map_or(Vec::new(), |it| it.addresses.clone());
        let [servers, callers] = [(); 2].map(|()| LeaderClient::new(endpoint, &known));
        let client = session.identity.lock().client;
        let discovery = Discovery::new(session.volume, [servers.clone(), callers.clone()]).into();
        Self {
            holder,
            managers,
            session,
            servers,
            callers,
            discovery,
            discovered: Moment::ZERO,
            client,
            received: Serial(0),
            releases: Vec::new(),
            joined_at: Moment::ZERO,
            lifeline: ends_with_process.then(|| SessionLifeline::new(endpoint)),
        }
    }

    pub fn run(mut self) {
        let (servers, managers) = (self.servers.clone(), self.managers.clone());
        let check_ins = task::spawn(async move { servers.check_in_for_ever(&managers).await });
        let mut step = Step::Join(None);
        while self.session.check_alive().is_ok() {
            // The upgrade was finalised while this client was frozen or cut off. It might misread the new formats.
            if let Err(too_old) = self.holder.format_level().check_known() {
                tracing::error!("every call fails from now on: {too_old}");
                self.session.end(crate::Error::io(too_old.to_string()));
                break;
            }
            self.discover();
            self.session.identity.lock().record_metas(self.servers.addresses());
            let outcome = match step {
                Step::Join(floor) => self.join(floor),
                Step::Poll(joined) => self.poll(joined),
            };
            step = outcome.unwrap_or_else(|refusal| self.recover(step, refusal));
        }
        check_ins.abort();
    }

    fn recover(&mut self, step: Step, refusal: meta::Error) -> Step {
        // Shutting the client down also ends the poll in flight, which is no failure.
        if self.session.check_alive().is_err() {
            return step;
        }
        if !self.releases.is_empty() {
            self.holder.send_releases(&self.session, std::mem::take(&mut self.releases));
        }
        let volume = self.session.volume.0;
        if self.publish(Link::Searching, None) {
            tracing::info!(volume, "calls wait for the meta leader: {refusal}");
        }
        match refusal {
            meta::Error::Rejoin { floor } => Step::Join(Some(floor)),
            meta::Error::SessionEnded => {
                tracing::warn!(volume, "starting a new session: {refusal}");
                self.session.floor.store(u64::MAX, Ordering::Release);
                self.holder.end_session(self.session.volume);
                self.client = self.session.identity.lock().renew();
                Step::Join(None)
            }
            _ => {
                self.discovered = Moment::ZERO;
                thread::sleep(super::RETRY_PAUSE);
                step
            }
        }
    }

    /// Waits for the manager only while it knows no meta server at all.
    fn discover(&mut self) {
        if Moment::now() - self.discovered < DISCOVERY_INTERVAL {
            return;
        }
        self.discovered = Moment::now();
        let (discovery, managers) = (self.discovery.clone(), self.managers.clone());
        let search = async move { discovery.refresh(&managers).await };
        if self.servers.addresses().is_empty() {
            return task::block_on(search);
        }
        task::spawn(search);
    }

    fn join(&mut self, floor: Option<Serial>) -> Result<Step, meta::Error> {
        if let Some(floor) = floor {
            self.session.floor.store(floor.0, Ordering::Release);
        }
        let (joined, sent) = self.holder.reclaim(&self.session, |claims, appends| {
            let sent = Moment::now();
            Ok((self.send_claims(floor, claims, appends)?, sent))
        })?;
        // Serials and epochs come from one counter.
        let era = Era::of_epoch(Epoch(joined.join_serial.0));
        if self.session.identity.lock().era.as_ref().is_some_and(|saved| saved.era < era) {
            self.session.restored_at.store(Moment::now().0.as_nanos() as u64, Ordering::Release);
            self.holder.fail_writers(self.session.volume);
        }
        self.session.identity.lock().record_joined(era);
        if floor.is_none() {
            self.session.floor.store(joined.join_serial.0, Ordering::Release);
        }
        self.session.rollbacks.may_have_lost_files.store(joined.may_have_lost_files, Ordering::Relaxed);
        let _ = self.session.first_join.set((Moment::now(), joined.follows_expiry));
        self.renew(joined.join_serial, sent);
        self.joined_at = Moment::now();
        Ok(Step::Poll(joined.join_serial))
    }

    fn send_claims(
        &self,
        floor: Option<Serial>,
        mut claims: &[Claim],
        mut appends: &[PendingAppend],
    ) -> Result<meta::Joined, meta::Error> {
        let (mut lost, mut unlocked, mut overtaken, mut lapses) = (vec![], vec![], vec![], vec![]);
        loop {
            let (claim_page, append_page);
            (claim_page, claims) = claims.split_at(claims.len().min(meta::MAX_PAGE_ITEMS));
            (append_page, appends) = appends.split_at(page_length(appends));
            let last = claims.is_empty() && appends.is_empty();
            let join = Join {
                client: self.client,
                floor,
                claims: claim_page.to_vec(),
                appends: append_page.to_vec(),
                is_last_page: last,
                predecessors: self.session.identity.lock().predecessors.clone(),
                newest_level: FormatLevel::NEWEST,
            };
            let Reply::Joined(joined) = self.send_join(join)? else {
                return Err(meta::Error::Invalid);
            };
            lost.extend(joined.lost);
            unlocked.extend(joined.unlocked);
            overtaken.extend(joined.overtaken);
            lapses.extend(joined.lapses);
            if last {
                return Ok(meta::Joined { lost, unlocked, overtaken, lapses, ..joined });
            }
        }
    }

    fn poll(&mut self, joined: Serial) -> Result<Step, meta::Error> {
        let sent = Moment::now();
        let releases = self.releases.clone();
        let poll = Poll { client: self.client, join_serial: joined, received: self.received, releases };
        let Reply::Notices { notices, max_holds, may_have_lost_files, takes_releases } =
            self.send(&Request::Poll(poll), POLL_TIMEOUT)?
        else {
            return Err(meta::Error::Invalid);
        };
        self.session.rollbacks.may_have_lost_files.store(may_have_lost_files, Ordering::Relaxed);
        self.renew(joined, sent);
        self.session.max_holds.store(max_holds, Ordering::Relaxed);
        // Meta sends a notice only at the tick after it has become durable, and a full page may have left some out.
        let has_all = sent >= self.joined_at + meta::POLL_WAIT && notices.len() < meta::MAX_PAGE_ITEMS;
        self.releases.clear();
        for notice in notices {
            self.received = self.received.max(notice.serial());
            let release = match notice {
                Notice::Recall(recall) if takes_releases => self.holder.obey_at_once(&self.session, recall),
                _ => None,
            };
            match release {
                Some(release) => self.releases.push(release),
                None => self.holder.handle_notice(&self.session, notice),
            }
        }
        if has_all {
            self.session.first_notices.record_all_arrived();
        }
        Ok(Step::Poll(joined))
    }

    fn send_join(&self, join: Join) -> meta::Response {
        let (seen, signature) = self.session.seen.lock().clone().unzip();
        let request = Request::JoinAsWitness { join, seen, signature: signature.flatten() };
        self.send(&request, JOIN_TIMEOUT).and_then(|reply| self.session.witness(reply))
    }

    fn send(&self, request: &Request, limit: Duration) -> meta::Response {
        if self.servers.addresses().is_empty() {
            return Err(meta::Error::NotLeader);
        }
        self.servers.call_blocking(request, limit, clock::now() + limit).unwrap_or_else(|error| {
            tracing::debug!(%error, "no meta leader answered");
            Err(meta::Error::NotLeader)
        })
    }

    /// Extends the lease from the moment at which the request was `sent`, and directs calls to the server that answered
    /// it.
    fn renew(&mut self, serial: Serial, sent: Moment) {
        let Some(&address) = self.servers.addresses().first() else { return };
        self.lifeline.iter_mut().for_each(|lifeline| lifeline.follow(address, self.client));
        let caller = self.callers.caller(address);
        self.publish(Link::Joined(Joined { caller, client: self.client, serial }), Some(sent + LEASE));
    }

    /// Tells callers the state of the link. Returns whether it has changed.
    fn publish(&self, new: Link, valid_until: Option<Moment>) -> bool {
        self.session.link.send_if_modified(|link| {
            let has_changed = match (&*link, &new) {
                (Link::Ended(_), _) => return false,
                (Link::Searching, Link::Searching) => false,
                (Link::Joined(old), Link::Joined(new)) => {
                    (old.serial, old.caller.address()) != (new.serial, new.caller.address())
                }
                _ => true,
            };
            if let Some(until) = valid_until {
                if has_changed {
                    self.session.linked_at.store(Moment::now().0.as_nanos() as u64, Ordering::Release);
                }
                self.session.valid_until.store(until.0.as_nanos() as u64, Ordering::Release);
            }
            if has_changed {
                *link = new;
            }
            has_changed
        })
    }
}

fn page_length(appends: &[PendingAppend]) -> usize {
    let mut bytes = 0;
    let fits = |append: &&PendingAppend| {
        bytes += append.bytes.len();
        bytes <= MAX_PAGE_BYTES
    };
    appends.iter().take(meta::MAX_PAGE_ITEMS).take_while(fits).count()
}
