//! Hostile clients of one volume's leader, with commits, jobs, silences and failovers between their requests.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use catena_meta::Settings;
use catena_meta::decisions::{Job, JobError, Output, Reader, Ticket, Time, Volume, Work};
use catena_types::{
    CHUNK_BYTES, ChainId, ChunkId, ClientId, Epoch, FormatLevel, InodeId, Layout, Place, Run, Stripe,
};
use catena_wire::encoding;
use catena_wire::meta::*;
use catena_wire::{Scope, Volumes};
use serde::Deserialize;

use crate::source::Source;

/// Three writers, one that may only read, and one that may use only another volume.
const CLIENTS: u8 = 5;
/// Small, so that the log is rewritten and trimmed too.
const SLACK_BYTES: u64 = 1000;

/// All but the first are requests whose envelopes are in order, so that they reach their operations.
#[derive(Deserialize)]
enum Step {
    Anything(Request),
    Call(u8, Operation),
    CallReleasing(u8, Release, Operation),
    Retry(u8, u64, Operation),
    Acquire(u8, InodeId, Want, Unsynced),
    Commit(u8, InodeId, Epoch, Range<u64>, AfterCommit),
    /// Orders a record that the client writes to the chains itself, of this many times 64 KiB and one byte.
    OrderDirect(u8, InodeId, u8),
    /// Asks where the client's oldest unfinished direct record goes, and may report on the last answer.
    PlaceDirect(u8, Option<PlacementOutcome>),
    /// Opens a file for shared writes, and leases chunks: the first, how many are needed, and how many more
    /// are wanted.
    LeaseRange(u8, InodeId, u8, u8, u8),
    /// Returns the client's newest range lease, having written this many of its chunks.
    Publish(u8, u8),
    Rejoin(u8, Vec<Claim>, Vec<PendingAppend>),
    /// Rejoins with the client's unfinished direct records, as a real client does after a failover.
    Reclaim(u8),
    /// Gives up whatever has been recalled, and answers the queries.
    Oblige(u8),
    Pass(u8),
    Finish(u8),
    StoreGoesOrReturns,
    FailOver,
    /// Creates one of a directory's four snapshots, or deletes it. Then lists them, which makes their inodes known.
    Snapshot(u8, InodeId, u8, bool),
    /// Any request, with this client's credentials.
    AnythingFrom(u8, Request),
    /// The client begins a new session, names the second client's as its predecessor, and sends claims. The flag says
    /// whether they are the last.
    TakeOver(u8, u8, Vec<Claim>, bool),
    /// Changes an entry of a directory. There are few names, so that steps meet each other's entries.
    Entry(u8, InodeId, ShortName, EntryChange),
    /// Sets a directory's schedule to keep up to two snapshots.
    Schedule(u8, InodeId, u8),
    /// Becomes a file's owner, and commits a range of up to 16 MiB.
    Write(u8, InodeId, u8, u8, AfterCommit),
    /// Makes up to 255 directories, each inside the last and with the longest name.
    Nest(u8, InodeId, u8),
    /// Tells meta that an owner will write again, and has another client sync the file.
    ResumeAndSync(u8, InodeId, Unsynced),
    /// Collects a page of garbage in a cluster of this many chains, and asks whether the sweep may delete a chunk.
    Collect(u8, ChainId, ChunkId),
    /// Withdraws the oldest call that has no answer.
    Withdraw,
    /// The client follows a file's size, and the second announces a change to it.
    FollowAndAnnounce(u8, u8, InodeId, Option<u64>),
    /// The client's present session names the second client's as its predecessor, with or without its floor.
    Inherit(u8, u8, bool),
    TrimDirtyTails,
    /// Opens a file for writing, or closes it. While it is open, the client reports it whenever it obliges or reclaims.
    SetWriter(u8, InodeId, bool),
}

#[derive(Deserialize)]
struct ShortName(u8);

impl ShortName {
    /// The first five are the names that a volume begins with.
    fn name(&self) -> Name {
        if self.0 % 8 == 7 { SNAPSHOTS_DIRECTORY.into() } else { vec![self.0 % 8 + 1] }
    }
}

#[derive(Deserialize)]
enum EntryChange {
    Create(Kind),
    Link(InodeId),
    Restore(InodeId),
    Rename(InodeId, ShortName, RenameMode),
    Remove(bool),
}

impl EntryChange {
    fn operation(self, parent: InodeId, name: Name) -> Operation {
        let requester = Requester::ROOT;
        match self {
            Self::Create(kind) => Operation::Create { parent, name, inode: new_inode(kind) },
            Self::Link(inode) => Operation::Link { inode, parent, name },
            Self::Restore(view) => {
                Operation::RestoreFile { view, parent, name, inode: new_inode(Kind::File) }
            }
            Self::Rename(new_parent, new_name, mode) => {
                Operation::Rename { parent, name, new_parent, new_name: new_name.name(), mode, requester }
            }
            Self::Remove(directory) => {
                Operation::Remove { parent, name, directory, renew_parent: true, requester }
            }
        }
    }
}

#[derive(Default)]
struct Peer {
    takeovers: u64,
    /// The inode that meta described last.
    described: InodeId,
    joined: Serial,
    sequence: u64,
    notices: Vec<Notice>,
    /// The epoch of the newest grant on each file.
    epochs: BTreeMap<InodeId, Epoch>,
    /// Direct records that are ordered and have no final answer, each with its newest placement.
    direct: Vec<(PendingAppend, Option<Serial>)>,
    ranges: Vec<(InodeId, Epoch, Range<u64>)>,
    open_for_writing: BTreeSet<InodeId>,
    reports: u64,
}

struct Rig<'a> {
    source: Source<'a>,
    volume: Volume,
    store: BTreeMap<Vec<u8>, Vec<u8>>,
    store_is_up: bool,
    term: u64,
    now: Time,
    /// Who sent each ticket.
    senders: Vec<Option<u8>>,
    /// The call that each ticket carried, by which its reply is understood.
    calls: BTreeMap<u64, Call>,
    peers: [Peer; CLIENTS as usize],
    jobs: Vec<Job>,
}

pub fn run(input: &[u8]) {
    play(input);
}

/// The log that the volume wrote.
pub fn play(input: &[u8]) -> Vec<Vec<u8>> {
    let (store, now, senders, calls, peers, jobs) = Default::default();
    let (source, volume) = (Source::new(input), elect(&store, 1, now));
    let mut rig = Rig { source, volume, store, store_is_up: true, term: 1, now, senders, calls, peers, jobs };
    rig.furnish();
    while let Some(step) = rig.source.next() {
        rig.take(step);
        rig.settle();
        rig.volume.usage();
    }
    rig.check_silent_clients_are_not_awaited();
    drop(rig.volume.garbage(Default::default(), 100));
    elect(&rig.store, rig.term + 1, rig.now);
    rig.store.into_values().collect()
}

fn elect(store: &BTreeMap<Vec<u8>, Vec<u8>>, term: u64, now: Time) -> Volume {
    let mut reader = Reader::default();
    store.values().for_each(|segment| reader.read(segment).expect("a leader's own log can be read"));
    let (tree, log) = reader.into_writer(SLACK_BYTES);
    // Every other leader needs several steps to take or delete a snapshot.
    let snapshot_step_entries = if term % 2 == 0 { 4 } else { 1000 };
    let mut volume =
        Volume::new(Settings { snapshot_step_entries, ..Settings::default() }, term, tree, log, now);
    volume.raise_format_level(FormatLevel::NEWEST);
    volume
}

fn first_join(client: ClientId) -> Join {
    Join {
        client,
        floor: None,
        claims: vec![],
        appends: vec![],
        is_last_page: true,
        predecessors: Vec::new(),
        newest_level: FormatLevel::NEWEST,
    }
}

fn new_inode(kind: Kind) -> NewInode {
    NewInode {
        kind,
        permissions: 0o755,
        uid: 0,
        gid: 0,
        device: 0,
        target: None,
        wants_ownership: kind == Kind::File,
        renew_parent: false,
        unsynced: Default::default(),
    }
}

impl Peer {
    /// Zero unless the file is open for writing.
    fn writer_report(&mut self, inode: InodeId) -> u64 {
        self.reports += 1;
        if self.open_for_writing.contains(&inode) { self.reports } else { 0 }
    }

    fn claim_as_writer(&mut self, inode: InodeId) -> Claim {
        let (serial, mode, writer_report) = (self.joined, LeaseMode::None, self.writer_report(inode));
        let [names, locked, is_appender, follows] = [false; 4];
        let (may_have_stores, executes) = (true, inode.0.is_multiple_of(4));
        Claim {
            has_dropped_stores: false,
            inode,
            serial,
            names,
            mode,
            locked,
            is_appender,
            follows,
            writer_report,
            long_write_report: 0,
            may_have_stores,
            executes,
        }
    }

    /// Keeps what the later steps of a direct append or a range lease must repeat.
    fn follow(&mut self, call: Call, response: &Response) {
        match (call.operation, response) {
            (
                Operation::OrderDirectAppend { inode, length, .. },
                Ok(Reply::OrderedDirect { ordered, .. }),
            ) => {
                let (sequence, serial, bytes) = (call.sequence, ordered.serial, Default::default());
                self.direct.push((
                    PendingAppend { inode, sequence, serial, bytes, direct_length: Some(length) },
                    None,
                ));
            }
            (Operation::PlaceDirectAppend { ordered_by, .. }, Ok(Reply::Placed(placement))) => {
                let record = self.direct.iter_mut().find(|(record, _)| record.sequence == ordered_by);
                record.into_iter().for_each(|(_, newest)| *newest = Some(placement.id));
            }
            (Operation::PlaceDirectAppend { .. }, Err(Error::Rejoin { .. })) => {}
            (Operation::PlaceDirectAppend { ordered_by, .. }, _) => {
                self.direct.retain(|(record, _)| record.sequence != ordered_by);
            }
            (Operation::LeaseRange { inode, epoch, .. }, Ok(Reply::Leased(leased)))
                if !leased.indexes.is_empty() =>
            {
                self.ranges.push((inode, epoch, leased.indexes.clone()));
            }
            _ => {}
        }
    }
}

impl Rig<'_> {
    fn furnish(&mut self) {
        let parent = VolumeId(0).root();
        self.source.learn("InodeId", parent.0);
        for client in 0..CLIENTS {
            let kind = if client == 0 { Kind::Directory } else { Kind::File };
            let join = first_join(self.identity(client));
            self.post(Some(client), Request::Join(join));
            self.settle();
            let inode = new_inode(kind);
            self.call(client, None, vec![], Operation::Create { parent, name: vec![client + 1], inode });
            self.settle();
        }
    }

    /// Whatever the clients have done, the volume must stop waiting for their claims once they have expired.
    fn check_silent_clients_are_not_awaited(&mut self) {
        self.store_is_up = true;
        for _ in 0..15 {
            // One client is heard, or the leader would take itself for cut off.
            self.post(None, Request::Join(first_join(ClientId(0x1234_5678_9abc))));
            self.now.moment = self.now.moment + Duration::from_secs(1);
            self.volume.tick(self.now);
            self.settle();
        }
        assert!(!self.volume.awaits_claims());
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Anything(request) => self.post(None, request),
            Step::Call(client, operation) => self.call(client, None, vec![], operation),
            Step::CallReleasing(client, release, operation) => {
                self.call(client, None, vec![release], operation)
            }
            Step::Retry(client, sequence, operation) => self.call(client, Some(sequence), vec![], operation),
            Step::Acquire(client, inode, want, unsynced) => {
                self.call(client, None, vec![], Operation::Acquire { inode, want, unsynced })
            }
            Step::Commit(client, inode, epoch, bytes, then) => {
                let run = Run { indexes: indexes(&bytes), generation: epoch.0, stripe: stripe() };
                let bound = Some(run).filter(|run| !run.indexes.is_empty()).into_iter().collect();
                let (size, modified, discarded) = (bytes.end, None, vec![]);
                let commit = Commit {
                    inode,
                    epoch,
                    size,
                    gaps_end: 0,
                    modified,
                    bound,
                    discarded,
                    after: then,
                    emptied: Vec::new(),
                    has_only_appended: false,
                    owes_stores: size % 2 == 1,
                };
                self.call(client, None, vec![], Operation::Commit(commit));
            }
            Step::OrderDirect(client, inode, length) => {
                let oldest = self.peer(client).direct.first().map(|(record, _)| record.serial);
                let length = (u64::from(length) << 16) + 1;
                self.call(
                    client,
                    None,
                    vec![],
                    Operation::OrderDirectAppend {
                        inode,
                        length,
                        oldest_pending: oldest,
                        caller_waits: false,
                    },
                );
                self.oblige_all();
            }
            Step::PlaceDirect(client, filled) => self.place_direct(client, filled),
            Step::LeaseRange(client, inode, first, count, ahead) => {
                let first = u64::from(first % 16);
                self.lease_range(client, inode, first..first + 1 + u64::from(count % 4), ahead.into());
            }
            Step::Publish(client, written) => self.publish(client, (written % 4).into()),
            Step::Rejoin(client, claims, appends) => self.rejoin(client, claims, appends),
            Step::Reclaim(client) => {
                let appends = self.peer(client).direct.iter().map(|(record, _)| record.clone()).collect();
                let peer = self.peer(client);
                let open = peer.open_for_writing.clone();
                let claims = open.into_iter().map(|inode| peer.claim_as_writer(inode)).collect();
                self.rejoin(client, claims, appends);
            }
            Step::Oblige(client) => self.oblige(client),
            Step::Pass(ticks) => (0..ticks % 16).for_each(|_| {
                self.now.moment = self.now.moment + Duration::from_millis(if ticks < 128 { 25 } else { 900 });
                // Faster than the other clock, so that schedules run often.
                self.now.wall.seconds += i64::from(ticks / 64);
                self.volume.tick(self.now);
            }),
            Step::Finish(how) => self.finish(how),
            Step::Snapshot(client, directory, name, creates) => {
                self.snapshot(client, directory, name, creates)
            }
            Step::AnythingFrom(client, request) => self.post(Some(client), request),
            Step::TakeOver(client, from, claims, is_last_page) => {
                self.take_over(client, from, claims, is_last_page)
            }
            Step::Entry(client, parent, name, change) => {
                self.complete(client, change.operation(parent, name.name()))
            }
            Step::Schedule(client, directory, keep) => {
                let schedule = Schedule { interval_seconds: 10, keep: (keep % 3).into() };
                self.complete(
                    client,
                    Operation::SetSchedule { directory, schedule, requester: Requester::ROOT },
                );
            }
            Step::Write(client, inode, start, length, then) => {
                self.complete(
                    client,
                    Operation::Acquire { inode, want: Want::Own, unsynced: Default::default() },
                );
                let Some(&epoch) = self.peer(client).epochs.get(&inode) else { return };
                let [start, length] = [start, length].map(|mib| u64::from(mib % 16) << 20);
                self.take(Step::Commit(client, inode, epoch, start..start + length, then));
            }
            Step::Nest(client, mut parent, depth) => (0..depth).for_each(|_| {
                let name = vec![b'd'; MAX_NAME_BYTES];
                self.call(client, None, vec![], EntryChange::Create(Kind::Directory).operation(parent, name));
                self.settle();
                parent = self.peer(client).described;
            }),
            Step::ResumeAndSync(client, inode, unsynced) => {
                let Some(&epoch) = self.peer(client).epochs.get(&inode) else { return };
                self.complete(client, Operation::ResumeWriting { inode, epoch, unsynced, is_overwrite: false });
                let sync = Operation::Sync { inode, known_loss: Serial(0), is_appender: false, is_for_close: false, is_writing: false, has_written: false };
                self.call(client % CLIENTS + 1, None, vec![], sync);
            }
            Step::Collect(chains, chain, chunk) => {
                self.volume.record_chain_count(chains.into());
                let mut page = self.volume.garbage(Default::default(), 20);
                page.chunks.sort_unstable();
                self.volume.collected(&page.chunks);
                page.large.into_iter().for_each(|(number, _)| self.volume.collected_large(number));
                self.volume.is_garbage(chain, chunk);
            }
            Step::Withdraw => {
                let Some((&ticket, call)) = self.calls.first_key_value() else { return };
                self.post(
                    self.senders[ticket as usize],
                    Request::Call(Call { withdraw: true, ..call.clone() }),
                );
            }
            Step::FollowAndAnnounce(client, announcer, inode, end) => {
                self.complete(client, Operation::FollowSize { inode });
                self.call(announcer, None, vec![], Operation::AnnounceSize { inode, end });
            }
            Step::Inherit(client, from, has_floor) => {
                let (floor, predecessors) =
                    (has_floor.then(|| self.peer(client).joined), vec![self.identity(from)]);
                let join = Join { floor, predecessors, ..first_join(self.identity(client)) };
                self.post(Some(client), Request::Join(join));
            }
            Step::TrimDirtyTails => self.volume.trim_dirty_tails(),
            Step::SetWriter(client, inode, is_writer) => {
                let (want, unsynced) = (Want::Name, Unsynced::Nothing);
                self.complete(client, Operation::Acquire { inode, want, unsynced });
                let peer = self.peer(client);
                peer.open_for_writing.remove(&inode);
                peer.open_for_writing.extend(is_writer.then_some(inode));
                peer.reports += 1;
                let report = peer.reports;
                self.call(client, None, vec![], Operation::SetWriter { inode, is_writer, report });
            }
            Step::StoreGoesOrReturns => self.store_is_up ^= true,
            Step::FailOver => {
                self.term += 1;
                self.volume = elect(&self.store, self.term, self.now);
                self.jobs.clear();
            }
        }
    }

    fn identity(&mut self, client: u8) -> ClientId {
        // Only a mount is asked to confirm its locks.
        let kind = if client % CLIENTS == 2 { MOUNT_BIT } else { 0 };
        ClientId(kind | (self.peer(client).takeovers * u64::from(CLIENTS) + u64::from(client % CLIENTS)))
    }

    /// Makes a call, and has the other clients give up what it waits for.
    fn complete(&mut self, client: u8, operation: Operation) {
        self.call(client, None, vec![], operation);
        self.oblige_all();
    }

    fn take_over(&mut self, client: u8, from: u8, claims: Vec<Claim>, is_last_page: bool) {
        let (predecessors, newest_level) = (vec![self.identity(from)], FormatLevel::NEWEST);
        self.peer(client).takeovers += 1;
        let successor = self.identity(client);
        let join = Join {
            client: successor,
            floor: None,
            claims,
            appends: vec![],
            is_last_page,
            predecessors,
            newest_level,
        };
        self.post(Some(client), Request::Join(join.clone()));
        self.settle();
        let floor = Some(self.peer(client).joined);
        self.post(Some(client), Request::Join(Join { floor, ..join }));
    }

    fn peer(&mut self, client: u8) -> &mut Peer {
        &mut self.peers[usize::from(client % CLIENTS)]
    }

    fn post(&mut self, sender: Option<u8>, request: Request) {
        // Only what the decoder accepts can arrive.
        if let Ok(request) = encoding::decode(&encoding::encode(&request)) {
            if let Request::Call(call) = &request {
                self.calls.insert(self.senders.len() as u64, call.clone());
            }
            self.senders.push(sender);
            let scope = match sender.map(|client| client % CLIENTS) {
                Some(3) => Scope { read: Volumes::All, write: Volumes::NONE },
                Some(4) => Scope { read: Volumes::NONE, write: "1".parse().unwrap() },
                _ => Scope::UNLIMITED,
            };
            let id = format!("{:016x}", sender.unwrap_or(0) % CLIENTS).parse().unwrap();
            self.volume.request_within(&scope, id, Ticket(self.senders.len() as u64 - 1), request, self.now);
        }
    }

    fn call(&mut self, client: u8, sequence: Option<u64>, releases: Vec<Release>, operation: Operation) {
        let peer = self.peer(client);
        peer.sequence += 1;
        let (joined, sequence) = (peer.joined, sequence.unwrap_or(peer.sequence));
        let call = Call {
            client: self.identity(client),
            join_serial: joined,
            sequence,
            oldest_in_flight: 0,
            releases,
            operation,
            withdraw: false,
        };
        self.post(Some(client), Request::Call(call));
    }

    /// The first client from `client` on for which a step makes sense, or else `client`.
    fn first_that(&mut self, client: u8, fits: fn(&Peer) -> bool) -> u8 {
        (0..CLIENTS)
            .map(|step| client % CLIENTS + step)
            .find(|&other| fits(self.peer(other)))
            .unwrap_or(client)
    }

    fn place_direct(&mut self, client: u8, filled: Option<PlacementOutcome>) {
        let client = self.first_that(client, |peer| !peer.direct.is_empty());
        let Some((record, placement)) = self.peer(client).direct.first() else { return };
        let (inode, ordered_by, report) = (record.inode, record.sequence, placement.zip(filled));
        self.call(
            client,
            None,
            vec![],
            Operation::PlaceDirectAppend { inode, ordered_by, stripe: stripe(), last_outcome: report },
        );
    }

    fn lease_range(&mut self, client: u8, inode: InodeId, needed: Range<u64>, ahead: u64) {
        self.call(
            client,
            None,
            vec![],
            Operation::Acquire { inode, want: Want::WriteSlice, unsynced: Default::default() },
        );
        self.oblige_all();
        let Some(&epoch) = self.peer(client).epochs.get(&inode) else { return };
        self.call(client, None, vec![], Operation::LeaseRange { inode, epoch, needed, ahead });
    }

    fn publish(&mut self, client: u8, written: u64) {
        let client = self.first_that(client, |peer| !peer.ranges.is_empty());
        let Some((inode, epoch, leased)) = self.peer(client).ranges.pop() else { return };
        let indexes = leased.start..leased.end.min(leased.start + written);
        let size = if indexes.is_empty() { 0 } else { indexes.end * u64::from(CHUNK_BYTES) };
        let run = Run { indexes, generation: epoch.0, stripe: stripe() };
        let bound = Some(run).filter(|run| !run.indexes.is_empty()).into_iter().collect();
        let (returned, discarded) = (vec![leased], vec![]);
        let publication = Publication { inode, epoch, returned, bound, discarded, size, gaps_end: 0, last_write: None };
        self.call(client, None, vec![], Operation::Publish(publication));
    }

    fn snapshot(&mut self, client: u8, directory: InodeId, name: u8, creates: bool) {
        let (name, requester) = (vec![b'a' + name % 4], Requester::ROOT);
        let operation = if creates {
            Operation::CreateSnapshot { directory, name, requester }
        } else {
            Operation::DeleteSnapshot { directory, name, requester }
        };
        self.call(client, None, vec![], operation);
        self.take(Step::Pass(1));
        self.oblige_all();
        self.take(Step::Pass(1));
        self.call(client, None, vec![], Operation::ListSnapshots { directory });
    }

    fn rejoin(&mut self, client: u8, claims: Vec<Claim>, appends: Vec<PendingAppend>) {
        self.call(client, None, vec![], Operation::Release);
        self.settle();
        let floor = Some(self.peer(client).joined);
        let join = Join {
            client: self.identity(client),
            floor,
            claims,
            appends,
            is_last_page: true,
            predecessors: Vec::new(),
            newest_level: FormatLevel::NEWEST,
        };
        self.post(Some(client), Request::Join(join));
    }

    /// Lets a call that waits for other clients' leases go on.
    fn oblige_all(&mut self) {
        self.settle();
        (0..CLIENTS).for_each(|client| self.oblige(client));
        self.settle();
    }

    fn oblige(&mut self, client: u8) {
        let poll = Poll {
            client: self.identity(client),
            join_serial: self.peer(client).joined,
            received: Serial(0),
            releases: Vec::new(),
        };
        self.post(Some(client), Request::Poll(poll));
        self.settle();
        for notice in std::mem::take(&mut self.peer(client).notices) {
            let (releases, answer) = match notice {
                Notice::Recall(Recall { inode, serial, names, mode, unlinked: forget, .. }) => {
                    let release = Release {
                        inode,
                        serial,
                        names,
                        mode,
                        forget,
                        abandon: false,
                        follows: false,
                        writer_report: self.peer(client).writer_report(inode),
                        long_write_report: 0,
                    };
                    (vec![release], Operation::Release)
                }
                Notice::QuerySize { inode, serial: query } => {
                    (vec![], Operation::ReportSize { inode, query, size_and_time: None })
                }
                Notice::SizeChanged { inode, serial: query, .. } => {
                    (vec![], Operation::ConfirmSize { inode, query, follows: query.0 % 4 > 0 })
                }
                Notice::QueryLocks { inode, serial: query } => {
                    (vec![], Operation::ConfirmLocks { inode, query })
                }
                Notice::QueryOpens { inode, serial: query, .. } => {
                    (vec![], Operation::ReportOpens { inode, query, is_open: false })
                }
                Notice::RecallRange { .. } => continue,
            };
            self.call(client, None, releases, answer);
        }
    }

    fn finish(&mut self, how: u8) {
        let Some(Job { inode, epoch, work, .. }) = self.jobs.pop() else { return };
        let created = match work {
            Work::Write { offset, records, holes, bound, .. } => {
                let end = offset + records.iter().map(|record| record.len() as u64).sum::<u64>();
                let written = if records.is_empty() { 0..0 } else { indexes(&(offset..end)) };
                let new = written.filter(|&index| bound.place(index).is_none()).chain(holes);
                new.map(|index| Run::single(index, Place { generation: epoch.0, chain: ChainId(0) }))
                    .collect()
            }
            Work::Repair { .. } => Layout::default(),
            Work::Copy { chain, chunk, .. } => {
                Layout::from_iter([Run::single(chunk.index, Place { generation: epoch.0, chain })])
            }
        };
        let failure =
            [JobError::Stalled, JobError::NoSpace, JobError::Damaged].get(usize::from(how % 8)).cloned();
        self.volume.finished(inode, failure.map_or(Ok(created), Err), self.now);
    }

    fn settle(&mut self) {
        while self.store_is_up && self.volume.wants_commit() {
            for (key, value) in self.volume.seal().iter().flat_map(|batch| batch.changes()) {
                match value {
                    Some(value) => self.store.insert(key.into(), value.into()),
                    None => self.store.remove(key),
                };
            }
            self.volume.committed();
        }
        for output in self.volume.take_outputs() {
            match output {
                Output::Job(job) => self.jobs.push(job),
                Output::Reply(ticket, response) => {
                    let Some(client) = self.senders[ticket.0 as usize] else { continue };
                    self.hear(client, &response);
                    if let Some(call) = self.calls.remove(&ticket.0) {
                        self.peer(client).follow(call, &response);
                    }
                }
            }
        }
    }

    fn learn_node(&mut self, client: u8, info: &InodeInfo) {
        self.peer(client).described = info.inode;
        self.source.learn("InodeId", info.inode.0);
        self.source.learn("Serial", info.serial.0);
        if let Some(epoch) = info.grant.as_ref().and_then(|(mode, _)| mode.epoch()) {
            self.source.learn("Epoch", epoch.0);
            self.peer(client).epochs.insert(info.inode, epoch);
        }
    }

    fn hear(&mut self, client: u8, response: &Response) {
        match response {
            &Ok(Reply::Joined(Joined { join_serial: joined, .. }))
            | &Err(Error::Rejoin { floor: joined }) => {
                self.peer(client).joined = joined;
            }
            Ok(Reply::InodeInfo(info)) => self.learn_node(client, info),
            Ok(Reply::Created(created)) => self.learn_node(client, &created.info),
            Ok(Reply::Snapshots(snapshots)) => {
                let views = snapshots.iter().flat_map(|it| it.root.0..it.root.0 + it.inodes);
                views.for_each(|view| self.source.learn("InodeId", view));
            }
            Ok(Reply::Found(found)) => self.learn_node(client, &found.info),
            Ok(Reply::Ordered(ordered) | Reply::OrderedDirect { ordered, .. }) => {
                self.source.learn("Serial", ordered.serial.0);
            }
            Ok(Reply::Placed(placement)) => {
                self.source.learn("Serial", placement.id.0);
                self.source.learn("Epoch", placement.epoch.0);
            }
            Ok(Reply::Notices { notices, .. }) => {
                notices.iter().for_each(|notice| self.source.learn("Serial", notice.serial().0));
                self.peer(client).notices.clone_from(notices);
            }
            _ => {}
        }
    }
}

fn stripe() -> Stripe {
    [0, 1].map(ChainId).into()
}

fn indexes(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / u64::from(CHUNK_BYTES)..bytes.end.div_ceil(CHUNK_BYTES.into())
}
