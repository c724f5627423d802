//! Scenarios and a seeded simulation, on a volume with a store in memory and a clock of its own.

mod access;
mod appends;
mod capacity;
mod crowds;
mod direct_appends;
mod doubts;
mod executions;
mod follower_model;
mod followers;
mod frozen_chunks;
mod lapses;
mod late_changes;
mod leases;
mod lock_turns;
mod namespace;
mod proposals;
mod quota;
mod recovery;
mod room;
mod scale;
mod senseless_logs;
mod simulation;
mod snapshots;
mod stores;
mod syncs;
mod takeovers;
mod writing;

use std::collections::BTreeMap;
use std::time::Duration;

use catena_store::Batch;
use catena_types::{CHUNK_BYTES, ChainId, ClientId, FormatLevel, InodeId, Layout, Run};
use catena_wire::meta::*;

use super::{Job, JobError, Output, Settings, TICK, Ticket, Time, Volume};
use crate::log::Reader;

const ROOT: InodeId = VolumeId(0).root();
const CHUNK: u64 = CHUNK_BYTES as u64;
const A: ClientId = ClientId(1);
const B: ClientId = ClientId(2);
const C: ClientId = ClientId(3);
/// Small, so that every test also rewrites and trims its log.
const SLACK_BYTES: u64 = 1000;

#[derive(Default)]
struct Store(BTreeMap<Vec<u8>, Vec<u8>>);

impl Store {
    fn apply(&mut self, batch: &Batch) {
        assert!(batch.has_room_for(0, 0));
        for (key, value) in batch.changes() {
            match value {
                Some(value) => self.0.insert(key.to_vec(), value.to_vec()),
                None => self.0.remove(key),
            };
        }
    }

    fn follow(&self, reader: &mut Reader) {
        self.0.range(reader.unread()).for_each(|(_, segment)| reader.read(segment).unwrap());
    }

    fn load(&self) -> Reader {
        let mut reader = Reader::default();
        self.follow(&mut reader);
        reader
    }

    fn elect(&self, settings: Settings, term: u64, now: Time) -> Volume {
        let (tree, log) = self.load().into_writer(SLACK_BYTES);
        Volume::new(settings, term, tree, log, now)
    }
}

fn later(time: Time, span: Duration) -> Time {
    let moment = time.moment + span;
    Time {
        moment,
        wall: Timestamp { seconds: moment.0.as_secs() as i64, nanoseconds: moment.0.subsec_nanos() },
    }
}

fn credentials(number: u8) -> catena_wire::CredentialsId {
    format!("{number:016x}").parse().unwrap()
}

fn new_inode(kind: Kind) -> NewInode {
    NewInode {
        kind,
        permissions: 0o644,
        uid: 5,
        gid: 6,
        device: 0,
        target: None,
        wants_ownership: false,
        renew_parent: false,
        unsynced: Default::default(),
    }
}

fn create(parent: InodeId, name: &str, inode: NewInode) -> Operation {
    Operation::Create { parent, name: name.into(), inode }
}

fn unlink(name: &str) -> Operation {
    Operation::Remove {
        parent: ROOT,
        name: name.into(),
        directory: false,
        renew_parent: false,
        requester: Requester::ROOT,
    }
}

fn truncate(inode: InodeId, size: u64) -> Operation {
    Operation::SetAttributes { inode, changes: AttributeChanges { size: Some(size), ..Default::default() } }
}

fn acquire(inode: InodeId, want: Want) -> Operation {
    Operation::Acquire { inode, want, unsynced: Default::default() }
}

fn striped(indexes: std::ops::Range<u64>, generation: u64) -> Layout {
    [Run { indexes, generation, stripe: [0, 1, 2].map(ChainId).into() }].into_iter().collect()
}

/// What a job binds, in a file that stays within its first chunk.
fn bound_by(job: &Job) -> Layout {
    let is_first_write = matches!(&job.work, super::Work::Write { bound, .. } if bound.is_empty());
    if is_first_write { striped(0..1, job.epoch.0) } else { Layout::default() }
}

/// Commits every chunk below `size`, as the owner that `info` made.
fn commit(info: &InodeInfo, size: u64, then: AfterCommit) -> Operation {
    let epoch = mode(info).epoch().unwrap();
    let bound = striped(0..size.div_ceil(CHUNK), epoch.0);
    Operation::Commit(Commit {
        inode: info.inode,
        epoch,
        size,
        gaps_end: 0,
        modified: None,
        bound,
        discarded: vec![],
        after: then,
        emptied: Vec::new(),
        has_only_appended: false,
        owes_stores: false,
    })
}

fn mode(info: &InodeInfo) -> LeaseMode {
    info.grant.as_ref().map_or(LeaseMode::None, |(mode, _)| *mode)
}

fn info(response: Response) -> InodeInfo {
    match response {
        Ok(Reply::InodeInfo(info)) => *info,
        other => panic!("expected inode info, got {other:?}"),
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Behaviour {
    /// Polls, and gives up whatever is recalled.
    #[default]
    Cooperative,
    /// Polls, and leaves the notices to the test.
    Manual,
    Silent,
}

#[derive(Default)]
struct Peer {
    joined: Serial,
    sequence: u64,
    received: Serial,
    poll: Option<Ticket>,
    behaviour: Behaviour,
    notices: Vec<Notice>,
}

/// A leader and three clients. Commits and polls happen by themselves; jobs and time do not.
struct Rig {
    store: Store,
    volume: Volume,
    term: u64,
    now: Time,
    tickets: u64,
    replies: BTreeMap<Ticket, Response>,
    jobs: Vec<Job>,
    peers: BTreeMap<ClientId, Peer>,
    store_is_up: bool,
    /// What the manager reports, or `None` while it does not answer.
    down_chains: Option<Vec<u32>>,
}

impl Rig {
    fn new() -> Self {
        Self::with(Settings::default())
    }

    fn with(settings: Settings) -> Self {
        let (store, now) = (Store::default(), later(Time::default(), Duration::from_secs(100)));
        let volume = store.elect(settings, 1, now);
        let (replies, jobs, peers) = Default::default();
        let (store_is_up, down_chains) = (true, Some(Vec::new()));
        let mut rig =
            Self { store, volume, term: 1, now, tickets: 0, replies, jobs, peers, store_is_up, down_chains };
        for client in [A, B, C] {
            rig.peers.insert(client, Peer::default());
            rig.join(client, None, vec![]);
        }
        rig
    }

    fn peer(&mut self, client: ClientId) -> &mut Peer {
        self.peers.get_mut(&client).unwrap()
    }

    fn post(&mut self, request: Request) -> Ticket {
        self.tickets += 1;
        self.volume.request(Ticket(self.tickets), request, self.now);
        Ticket(self.tickets)
    }

    fn ask(&mut self, request: Request) -> Response {
        let ticket = self.post(request);
        self.answer(ticket).expect("the request is answered")
    }

    fn answer(&mut self, ticket: Ticket) -> Option<Response> {
        self.settle();
        self.replies.remove(&ticket)
    }

    fn join(&mut self, client: ClientId, floor: Option<Serial>, claims: Vec<Claim>) -> Joined {
        let Ok(Reply::Joined(joined)) = self.ask(Request::Join(Join {
            client,
            floor,
            claims,
            appends: Vec::new(),
            is_last_page: true,
            predecessors: Vec::new(),
            newest_level: FormatLevel::NEWEST,
        })) else {
            panic!("{client} cannot join")
        };
        let peer = self.peer(client);
        (peer.joined, peer.behaviour, peer.poll) = (joined.join_serial, Behaviour::Cooperative, None);
        joined
    }

    fn rejoin(&mut self, client: ClientId, claims: Vec<Claim>) -> Joined {
        let Err(Error::Rejoin { floor }) = self.call(client, Operation::Release) else {
            panic!("still joined")
        };
        self.join(client, Some(floor), claims)
    }

    fn post_call(
        &mut self,
        client: ClientId,
        sequence: u64,
        releases: Vec<Release>,
        operation: Operation,
    ) -> Ticket {
        let joined = self.peer(client).joined;
        self.post(Request::Call(Call {
            client,
            join_serial: joined,
            sequence,
            oldest_in_flight: 0,
            releases,
            operation,
            withdraw: false,
        }))
    }

    fn send(&mut self, client: ClientId, operation: Operation) -> Ticket {
        self.peer(client).sequence += 1;
        let sequence = self.peer(client).sequence;
        self.post_call(client, sequence, vec![], operation)
    }

    fn call(&mut self, client: ClientId, operation: Operation) -> Response {
        let ticket = self.send(client, operation);
        self.answer(ticket).or_else(|| self.wait(ticket, 2 * TICK)).expect("the call does not wait")
    }

    fn info(&mut self, client: ClientId, operation: Operation) -> InodeInfo {
        info(self.call(client, operation))
    }

    fn lookup(&mut self, parent: InodeId, name: &str) -> Result<InodeId, Error> {
        let response = self.call(A, Operation::Lookup { parent, name: name.into(), want: Want::Name });
        response.map(|reply| info(Ok(reply)).inode)
    }

    fn make(&mut self, parent: InodeId, name: &str, kind: Kind) -> InodeId {
        self.info(A, create(parent, name, new_inode(kind))).inode
    }

    fn make_owned(&mut self, client: ClientId, name: &str) -> InodeInfo {
        self.info(client, create(ROOT, name, NewInode { wants_ownership: true, ..new_inode(Kind::File) }))
    }

    /// A file of this size, that nobody has a mode on.
    fn make_written(&mut self, name: &str, size: u64) -> InodeId {
        let info = self.make_owned(A, name);
        self.call(A, commit(&info, size, AfterCommit::Release)).unwrap();
        info.inode
    }

    fn stat(&mut self, inode: InodeId) -> Attributes {
        self.info(C, acquire(inode, Want::Status)).attributes
    }

    fn release(&mut self, client: ClientId, release: Release) {
        self.post_call(client, 0, vec![release], Operation::Release);
    }

    fn answer_notice(&mut self, client: ClientId, notice: Notice) {
        match notice {
            Notice::Recall(Recall { inode, serial, names, mode, unlinked, .. }) => {
                self.release(
                    client,
                    Release {
                        inode,
                        serial,
                        names,
                        mode,
                        forget: unlinked,
                        abandon: false,
                        follows: false,
                        writer_report: 0,
                        long_write_report: 0,
                    },
                );
            }
            Notice::RecallRange { .. } | Notice::QueryLocks { .. } | Notice::SizeChanged { .. } => {}
            Notice::QueryOpens { inode, serial: query, .. } => {
                self.send(client, Operation::ReportOpens { inode, query, is_open: false });
            }
            Notice::QuerySize { inode, serial } => {
                self.send(client, Operation::ReportSize { inode, query: serial, size_and_time: None });
            }
        }
    }

    fn notices(&mut self, client: ClientId) -> Vec<Notice> {
        self.pass(2 * TICK);
        std::mem::take(&mut self.peer(client).notices)
    }

    fn finish(&mut self, result: Result<Layout, JobError>) {
        let job = self.jobs.remove(0);
        self.volume.finished(job.inode, result, self.now);
        self.settle();
    }

    fn pass(&mut self, span: Duration) {
        for _ in 0..span.as_nanos().div_ceil(TICK.as_nanos()) {
            self.settle();
            self.now = later(self.now, TICK);
            self.volume.tick(self.now);
        }
        self.settle();
    }

    fn wait(&mut self, ticket: Ticket, span: Duration) -> Option<Response> {
        self.pass(span);
        self.answer(ticket)
    }

    /// Loses whatever was not committed. Each client is silent until it rejoins.
    fn fail_over(&mut self) {
        self.term += 1;
        self.volume = self.store.elect(self.volume.settings, self.term, self.now);
        self.peers.values_mut().for_each(|peer| peer.behaviour = Behaviour::Silent);
        self.jobs.clear();
        self.store_is_up = true;
    }

    fn settle(&mut self) {
        if self.volume.wants_chain_report() {
            self.volume.learn_chain_report(self.down_chains.as_ref().map(|chains| super::ChainReport {
                down: chains.iter().copied().map(catena_types::ChainId).collect(),
                ..Default::default()
            }));
        }
        loop {
            while self.store_is_up && self.volume.wants_commit() {
                self.volume.seal().iter().for_each(|batch| self.store.apply(batch));
                self.volume.committed();
            }
            for output in self.volume.take_outputs() {
                match output {
                    Output::Reply(ticket, response) => {
                        assert!(self.replies.insert(ticket, response).is_none())
                    }
                    Output::Job(job) => self.jobs.push(job),
                }
            }
            let tickets = self.tickets;
            [A, B, C].into_iter().for_each(|client| self.poll(client));
            if tickets == self.tickets {
                return;
            }
        }
    }

    fn poll(&mut self, client: ClientId) {
        let Some(peer) = self.peers.get(&client) else { return };
        let behaviour = peer.behaviour;
        if behaviour == Behaviour::Silent || peer.joined == Serial::default() {
            return;
        }
        if let Some(ticket) = peer.poll {
            let Some(response) = self.replies.remove(&ticket) else { return };
            let Ok(Reply::Notices { notices, .. }) = response else {
                panic!("{client} polled: {response:?}")
            };
            for notice in notices {
                self.peer(client).received = notice.serial();
                self.peer(client).notices.push(notice);
                if behaviour == Behaviour::Cooperative {
                    self.answer_notice(client, notice);
                }
            }
        }
        let Peer { joined, received, .. } = *self.peer(client);
        self.peer(client).poll = Some(self.post(Request::Poll(Poll {
            client,
            join_serial: joined,
            received,
            releases: Vec::new(),
        })));
    }

    fn garbage(&self) -> Vec<u64> {
        let page = self.volume.garbage(Default::default(), usize::MAX);
        page.chunks.iter().map(|(_, _, chunk)| chunk.index).collect()
    }
}

fn first_join(client: ClientId) -> Request {
    Request::Join(Join {
        client,
        floor: None,
        claims: Vec::new(),
        appends: Vec::new(),
        is_last_page: true,
        predecessors: Vec::new(),
        newest_level: FormatLevel::NEWEST,
    })
}
