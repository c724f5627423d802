//! The smallest client that keeps its side of the protocol, written from the protocol's description.

pub mod appends;
pub mod descriptors;
pub mod ranges;
mod restart;
pub mod snapshots;

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use catena_types::{Moment, Place};

use self::descriptors::Descriptors;
use self::ranges::Ranges;
use super::chains::Contents;
use super::closes::Closes;
use super::direct_appends::DirectAppend;
use super::directory::Directory;
use super::*;
use crate::volume::tests::snapshots::{create_snapshot, delete_snapshot};

/// Only ever appended to, and never renamed or removed.
const LOG: &str = "log";
const NAMES: [&str; 3] = ["a", "b", "c"];
const RECORD_BYTES: usize = 3;

#[derive(Debug, Default)]
struct Known {
    seen: Serial,
    held: bool,
    names: Option<(Attributes, BTreeSet<Name>)>,
    mode: LeaseMode,
    size: u64,
    layout: Layout,
    frozen_below: u64,
    /// What the first look under a `Cached` lease found.
    cached: Option<Contents>,
    given_up: LeaseMode,
    /// The mode under which it last got a reservation.
    reserved_under: LeaseMode,
    recalled: bool,
}

/// The one write in progress. From its reservation or patch on, it pins its lease.
#[derive(Clone, Debug)]
struct Writing {
    inode: InodeId,
    bytes: Range<u64>,
    mode: LeaseMode,
    created: Option<Place>,
    extends: bool,
    /// While a proposal and its chunk are both on their way: whether the first to be answered succeeded.
    proposing: Option<Option<bool>>,
}

#[derive(Debug)]
struct Appended {
    bytes: Bytes,
    /// With the zeros that follow `bytes`.
    length: u64,
    /// In steps, from the call to its answer.
    during: Range<u64>,
    offset: Option<u64>,
    /// Its client has reported that it may be lost.
    is_suspected: bool,
}

#[derive(Debug)]
pub struct Client {
    index: usize,
    id: ClientId,
    predecessors: Vec<ClientId>,
    random: StdRng,
    /// How likely each kind of action is. It differs between seeds, so that some dwell on rare states.
    weights: [u32; 9],
    floor: Option<Serial>,
    joined: Option<Serial>,
    /// The join or poll in flight, and when the first copy of it was sent.
    keeper: Option<(Request, Moment)>,
    valid_until: Moment,
    received: Serial,
    /// The releases that its polls carry, until one of them is answered.
    for_poll: Vec<Release>,
    sequence: u64,
    calls: BTreeMap<u64, Call>,
    unsent: Vec<u64>,
    known: BTreeMap<InodeId, Known>,
    root: Directory,
    pub closes: Closes,
    ranges: Ranges,
    descriptors: Descriptors,
    log: Option<InodeId>,
    writing: Option<Writing>,
    /// By the sequence number of the call that orders each.
    direct_appends: BTreeMap<u64, DirectAppend>,
    /// Every append to the log that was acknowledged.
    appended: Vec<Appended>,
    /// Appends that have their places, by file and serial. A direct one has its label for its bytes.
    kept: BTreeMap<(InodeId, Serial), PendingAppend>,
    /// When each call in flight was first sent.
    began: BTreeMap<u64, u64>,
    /// When each question about the log's size was asked, and its answer.
    looks: Vec<(u64, u64)>,
    /// The number of the world's current step.
    pub step: u64,
    was_expired: bool,
    /// It asks before its first write in place, as it must from [`catena_types::Feature::AnnouncedOverwrites`] on.
    pub announces_overwrites: bool,
    /// The snapshots that it has asked for, and not yet deleted.
    snapshots: Vec<String>,
    pub outbox: Vec<Event>,
}

impl Client {
    pub fn new(index: usize, own_seed: u64, world_seed: u64) -> Self {
        let mut shared = StdRng::seed_from_u64(world_seed);
        Self {
            index,
            id: ClientId(index as u64),
            predecessors: Vec::new(),
            random: StdRng::seed_from_u64(own_seed),
            weights: std::array::from_fn(|_| 1 << shared.random_range(0..6)),
            floor: None,
            joined: None,
            keeper: None,
            valid_until: Moment::ZERO,
            received: Serial::default(),
            for_poll: Vec::new(),
            sequence: 0,
            calls: BTreeMap::new(),
            unsent: Vec::new(),
            known: BTreeMap::new(),
            root: Directory::default(),
            closes: Closes::default(),
            ranges: Ranges::default(),
            descriptors: Descriptors::default(),
            log: None,
            writing: None,
            direct_appends: BTreeMap::new(),
            appended: Vec::new(),
            kept: BTreeMap::new(),
            began: BTreeMap::new(),
            looks: Vec::new(),
            step: 0,
            was_expired: false,
            announces_overwrites: false,
            snapshots: Vec::new(),
            outbox: Vec::new(),
        }
    }

    /// See [`Self::start`] for the actions.
    pub fn prefer_slices(&mut self) {
        self.weights = [4, 1, 0, 16, 0, 0, 1, 8, 8];
    }

    pub fn prefer_appends(&mut self) {
        self.weights = [2, 0, 1, 12, 3, 0, 1, 8, 8];
    }

    pub fn is_at_rest(&self) -> bool {
        self.joined.is_some()
            && self.calls.is_empty()
            && !self.is_writing()
            && self.kept.is_empty()
            && self.snapshots.is_empty()
    }

    pub fn is_writing(&self) -> bool {
        self.writing.is_some() || !self.direct_appends.is_empty() || !self.ranges.is_empty()
    }

    fn is_pinned(&self, inode: InodeId) -> bool {
        self.writing.as_ref().is_some_and(|writing| writing.inode == inode) || self.ranges.holds(inode)
    }

    pub fn act(&mut self, now: Moment, busy: bool) {
        self.keep_alive(now);
        if self.joined.is_none() {
            return;
        }
        std::mem::take(&mut self.unsent).into_iter().for_each(|sequence| self.transmit(sequence));
        let mut draw = self.random.random_range(0..self.weights.iter().sum::<u32>());
        let action = self
            .weights
            .iter()
            .position(|&weight| draw.checked_sub(weight).map(|rest| draw = rest).is_none());
        let files: Vec<_> = self
            .known
            .iter()
            .filter(|(inode, known)| known.held && Some(**inode) != self.log)
            .map(|(inode, _)| *inode)
            .collect();
        let file = files.get(self.random.random_range(0..files.len().max(1))).copied();
        if let Some(&(inode, oldest)) = self.kept.keys().next()
            && (!busy && self.calls.is_empty() || self.random.random_ratio(1, 50))
        {
            self.call(vec![], Operation::AwaitAppends { inode, oldest_pending: oldest });
        } else if !busy {
            file.into_iter().for_each(|inode| self.give_up(inode, true, true, true));
        } else if self.calls.len() < 4 {
            self.start(action.unwrap(), file, now);
        }
    }

    fn start(&mut self, action: usize, file: Option<InodeId>, now: Moment) {
        let (name, other) = (NAMES[self.random.random_range(0..3)], NAMES[self.random.random_range(0..3)]);
        let offset = self.random.random_range(0..3) * CHUNK + self.random.random_range(0..30);
        let flip = self.random.random();
        let want = [Want::Name, Want::Status, Want::Read][self.random.random_range(0..3)];
        let mut releases = Vec::new();
        let operation = match (action, file, self.log) {
            (.., None) if flip => create(ROOT, LOG, new_inode(Kind::File)),
            (.., None) => Operation::Lookup { parent: ROOT, name: LOG.into(), want },
            (0, ..) | (3.., None, _) if flip => {
                releases.extend(self.root.offer());
                let renew_parent = !releases.is_empty();
                create(ROOT, name, NewInode { wants_ownership: true, renew_parent, ..new_inode(Kind::File) })
            }
            (0, ..) | (3.., None, _) => Operation::Lookup { parent: ROOT, name: name.into(), want },
            (1, ..) if offset % 3 == 1 => self.root.question(name, &mut self.random),
            (1, ..) if flip => unlink(name),
            (1, ..) => {
                let how = if offset.is_multiple_of(2) { RenameMode::Replace } else { RenameMode::Exchange };
                Operation::Rename {
                    parent: ROOT,
                    name: name.into(),
                    new_parent: ROOT,
                    new_name: other.into(),
                    mode: how,
                    requester: Requester::ROOT,
                }
            }
            (2, _, Some(inode)) if flip => acquire(inode, want),
            (2, _, Some(inode)) => self.append(inode),
            (3, Some(inode), _) if offset.is_multiple_of(2) => {
                Operation::Locate { inode, bytes: offset / CHUNK * CHUNK..offset + 10 }
            }
            (3, Some(inode), _) => acquire(inode, want),
            (4, Some(inode), _) if flip => truncate(inode, offset),
            (4, Some(inode), _) => self.append(inode),
            (5, Some(inode), _) if flip => Operation::Link { inode, parent: ROOT, name: name.into() },
            (5, Some(inode), _) => {
                let changes = AttributeChanges { permissions: Some(offset as u16), ..Default::default() };
                Operation::SetAttributes { inode, changes }
            }
            (6, Some(inode), _) => {
                return self.give_up(inode, flip, offset.is_multiple_of(2), offset.is_multiple_of(5));
            }
            (_, Some(inode), _) => return self.write(inode, offset..offset + 10, now),
        };
        self.root.asks(self.sequence + 1, now);
        self.call(releases, operation);
    }

    fn append(&mut self, inode: InodeId) -> Operation {
        let bytes = self.record().into();
        let oldest = self.kept.keys().find(|key| key.0 == inode).map(|key| key.1);
        if self.direct_appends.len() < 2 && self.random.random_ratio(1, 3) {
            let append = DirectAppend::new(inode, bytes, &mut self.random);
            let length = append.length;
            self.direct_appends.insert(self.sequence + 1, append);
            return Operation::OrderDirectAppend {
                inode,
                length,
                oldest_pending: oldest,
                caller_waits: false,
            };
        }
        if self.random.random_ratio(1, 4) {
            return Operation::Append { inode, bytes };
        }
        Operation::OrderAppend { inode, bytes, oldest_pending: oldest }
    }

    fn ask_for_place(&mut self, ordered_by: u64) {
        let operation = self.direct_appends[&ordered_by].ask_for_place(ordered_by, &mut self.random);
        self.call(vec![], operation);
    }

    pub fn append_written(&mut self, ordered_by: u64, has_landed: bool) {
        if self.direct_appends.get_mut(&ordered_by).unwrap().written(has_landed) {
            self.ask_for_place(ordered_by);
        }
    }

    fn continue_direct_append(&mut self, ordered_by: u64, response: Response) {
        let append = self.direct_appends.get_mut(&ordered_by).unwrap();
        match response {
            Ok(Reply::OrderedDirect { .. }) => self.ask_for_place(ordered_by),
            Ok(Reply::Placed(placement)) => {
                let send = |write| Event::AppendWrite(self.index, ordered_by, write);
                self.outbox.extend(append.placed(&placement).into_iter().map(send));
            }
            Ok(Reply::Appended { offset, .. }) => {
                let noted = self.appended.iter_mut().find(|it| it.bytes == append.label);
                noted.into_iter().for_each(|it| it.offset = Some(offset));
                self.kept.retain(|_, kept| kept.sequence != ordered_by);
                self.direct_appends.remove(&ordered_by);
            }
            Err(Error::Stale | Error::Revoked) => _ = self.direct_appends.remove(&ordered_by),
            other => panic!("{other:?}"),
        }
    }

    /// Never holds a zero.
    fn record(&self) -> Vec<u8> {
        vec![self.index as u8 + 1, (self.sequence / 255) as u8 + 1, (self.sequence % 255) as u8 + 1]
    }

    fn write(&mut self, inode: InodeId, bytes: Range<u64>, now: Moment) {
        let known = &self.known[&inode];
        if self.writing.is_some() || known.recalled || now >= self.valid_until {
            return;
        }
        let writing = Writing {
            inode,
            bytes: bytes.clone(),
            mode: known.mode,
            created: None,
            extends: false,
            proposing: None,
        };
        let bound = known.layout.place(bytes.start / CHUNK).is_some();
        if let LeaseMode::SharedWrite(epoch) = writing.mode
            && self.write_leased(&writing, epoch, !bound)
        {
            return;
        }
        let known = &self.known[&inode];
        let is_frozen =
            known.layout.place(bytes.start / CHUNK).is_some_and(|it| it.generation < known.frozen_below);
        let is_first = self.announces_overwrites && known.reserved_under != known.mode;
        match known.mode {
            LeaseMode::SharedWrite(_) if is_frozen => self.call(vec![], acquire(inode, Want::Own)),
            LeaseMode::SharedWrite(epoch) if is_first || !bound || bytes.end > known.size => {
                self.writing = Some(writing);
                self.call(vec![], Operation::Reserve { inode, epoch, bytes });
            }
            LeaseMode::SharedWrite(_) | LeaseMode::Owned(_) => {
                self.patch(writing, known.layout.place(bytes.start / CHUNK))
            }
            _ if bytes.start >= 2 * CHUNK => self.call(vec![], acquire(inode, Want::WriteSlice)),
            _ => self.call(vec![], acquire(inode, Want::Write)),
        }
    }

    fn patch(&mut self, mut writing: Writing, bound: Option<Place>) {
        let epoch = writing.mode.epoch().unwrap();
        // A shared writer relies on meta not to reserve a frozen chunk for it.
        let is_owner = matches!(writing.mode, LeaseMode::Owned(_));
        let frozen = bound.filter(|it| is_owner && it.generation < self.known[&writing.inode].frozen_below);
        let bound = bound.filter(|_| frozen.is_none());
        let place =
            bound.unwrap_or(Place { generation: epoch.0, chain: ChainId(self.random.random_range(0..4)) });
        writing.created = bound.is_none().then_some(place);
        let is_small = self.known[&writing.inode].layout.is_empty() && writing.bytes.end < CHUNK;
        let size = self.known[&writing.inode].size.max(writing.bytes.end);
        if matches!(writing.mode, LeaseMode::Owned(_)) && is_small && size < CHUNK && self.random.random() {
            writing.proposing = Some(None);
            let proposal = Proposal { epoch, chain: place.chain, size, modified: Timestamp::default() };
            self.call(vec![], Operation::Propose { inode: writing.inode, proposal });
        }
        let bytes = vec![self.random.random_range(1..=255); writing.bytes.clone().count()];
        let write = ChunkWrite {
            inode: writing.inode,
            place,
            epoch,
            offset: writing.bytes.start,
            bytes,
            create: bound.is_none(),
        };
        self.outbox.push(match frozen {
            Some(frozen) => Event::CopyOnWrite(self.index, frozen, write),
            None => Event::Write(self.index, write),
        });
        self.writing = Some(writing);
    }

    /// For the answer to a proposal too.
    pub fn written(&mut self, mut landed: bool) {
        let Writing { inode, bytes, mode, created, extends, proposing } = self.writing.clone().unwrap();
        match proposing {
            Some(None) => return self.writing.as_mut().unwrap().proposing = Some(Some(landed)),
            Some(Some(first)) => landed &= first,
            None => {}
        }
        let is_closed = landed && proposing.is_some();
        if is_closed {
            self.closes.returned(inode, bytes.clone(), self.step);
        }
        match mode {
            _ if !landed => self.end_write(true),
            // As if a later write had failed.
            _ if is_closed && self.random.random() => self.end_write(true),
            LeaseMode::Owned(epoch) => {
                let then = [AfterCommit::Keep, AfterCommit::Keep, AfterCommit::Cache, AfterCommit::Release]
                    [self.random.random_range(0..4)];
                let bound: Layout =
                    created.map(|place| Run::single(bytes.start / CHUNK, place)).into_iter().collect();
                let known = self.known.get_mut(&inode).unwrap();
                let has_only_appended = known.mode == mode && bytes.start >= known.size;
                let gaps_end = if bytes.start > known.size { bytes.start } else { 0 };
                if known.mode == mode {
                    known.layout.overlay(&bound);
                    known.size = known.size.max(bytes.end);
                }
                if then != AfterCommit::Keep {
                    known.given_up = mode;
                    known.mode = if known.mode == mode { LeaseMode::None } else { known.mode };
                }
                let commit = Commit {
                    inode,
                    epoch,
                    size: bytes.end,
                    gaps_end,
                    modified: None,
                    bound,
                    discarded: vec![],
                    after: then,
                    emptied: Vec::new(),
                    has_only_appended,
                    owes_stores: false,
                };
                self.call(vec![], Operation::Commit(commit));
            }
            _ => self.call(vec![], Operation::FinishWrite { inode, reserved: extends.then_some(bytes) }),
        }
    }

    fn end_write(&mut self, failed: bool) {
        let inode = self.writing.take().unwrap().inode;
        let is_recalled = self.known[&inode].recalled;
        if is_recalled && !failed && self.ranges.holds(inode) {
            self.publish(inode, 0..u64::MAX);
        } else if is_recalled || failed {
            self.release(inode, false, true, false, failed);
        }
    }

    /// Without a recall.
    fn give_up(&mut self, inode: InodeId, names: bool, mode: bool, forget: bool) {
        if self.is_pinned(inode) {
            return self.publish(inode, 0..u64::MAX);
        }
        let known = self.known.get_mut(&inode).unwrap();
        if let LeaseMode::Owned(epoch) = known.mode {
            known.given_up = std::mem::take(&mut known.mode);
            let (bound, then) = (Layout::default(), AfterCommit::Release);
            return self.call(
                vec![],
                Operation::Commit(Commit {
                    inode,
                    epoch,
                    size: 0,
                    gaps_end: 0,
                    modified: None,
                    bound,
                    discarded: vec![],
                    after: then,
                    emptied: Vec::new(),
                    has_only_appended: false,
                    owes_stores: false,
                }),
            );
        }
        self.release(inode, names || forget, mode || forget, forget, false);
    }

    /// Its session, unless the lease has run out.
    pub fn live_session(&self, now: Moment) -> Option<ClientId> {
        (now < self.valid_until).then_some(self.id)
    }

    /// The files whose writes it has given up, in releases that have not been answered.
    pub fn abandoning(&self) -> impl Iterator<Item = InodeId> {
        self.calls.values().flat_map(|call| &call.releases).filter(|it| it.abandon).map(|it| it.inode)
    }

    /// The files in which it has appends that are not durable.
    pub fn appending_to(&self) -> impl Iterator<Item = InodeId> {
        let asked = self.calls.values().filter_map(|call| self.record_of(call)).map(|record| record.0);
        asked.chain(self.kept.keys().map(|key| key.0))
    }

    fn release(&mut self, inode: InodeId, names: bool, mode: bool, forget: bool, abandon: bool) {
        let known = self.known.get_mut(&inode).unwrap();
        known.names.take_if(|_| names);
        known.held &= !forget;
        if mode {
            // The real client never returns to an ownership that has ended, however it ended.
            if matches!(known.mode, LeaseMode::Owned(_)) {
                known.given_up = known.mode;
            }
            (known.mode, known.cached, known.recalled) = (LeaseMode::None, None, false);
            self.ranges.lose(inode);
        }
        let release = Release {
            inode,
            serial: known.seen,
            names,
            mode,
            forget,
            abandon,
            follows: false,
            writer_report: 0,
            long_write_report: 0,
        };
        self.call(vec![release], Operation::Release);
    }

    fn call(&mut self, mut releases: Vec<Release>, operation: Operation) {
        self.descriptors.sending(&mut releases, &operation);
        self.sequence += 1;
        let call = Call {
            client: self.id,
            join_serial: Serial::default(),
            sequence: self.sequence,
            oldest_in_flight: 0,
            releases,
            operation,
            withdraw: false,
        };
        self.calls.insert(self.sequence, call);
        self.began.insert(self.sequence, self.step);
        self.transmit(self.sequence);
    }

    fn transmit(&mut self, sequence: u64) {
        let Some((call, joined)) = self.calls.get(&sequence).zip(self.joined) else {
            return self.unsent.push(sequence);
        };
        let kept = self.kept.values().map(|kept| &kept.sequence).chain(self.direct_appends.keys());
        let settled = *self.calls.keys().chain(kept).min().unwrap();
        self.outbox.push(Event::Request(
            self.index,
            Request::Call(Call { join_serial: joined, oldest_in_flight: settled, ..call.clone() }),
        ));
    }

    fn keep_alive(&mut self, now: Moment) {
        if self.keeper.is_some() {
            return;
        }
        let claim = |(&inode, known): (&InodeId, &Known)| {
            known.held.then(|| Claim {
                inode,
                serial: known.seen,
                names: known.names.is_some(),
                mode: known.mode,
                locked: false,
                is_appender: false,
                follows: false,
                writer_report: self.descriptors.report(inode),
                long_write_report: 0,
                may_have_stores: false,
                has_dropped_stores: false,
                executes: false,
            })
        };
        let listed = |kept: &PendingAppend| {
            let bytes = if kept.direct_length.is_some() { Bytes::new() } else { kept.bytes.clone() };
            PendingAppend { bytes, ..kept.clone() }
        };
        let request = match self.joined {
            Some(joined) => Request::Poll(Poll {
                client: self.id,
                join_serial: joined,
                received: self.received,
                releases: self.for_poll.clone(),
            }),
            None => Request::Join(Join {
                client: self.id,
                floor: self.floor,
                claims: self.known.iter().filter_map(claim).collect(),
                appends: self.kept.values().map(listed).collect(),
                is_last_page: true,
                predecessors: self.predecessors.clone(),
                newest_level: catena_types::FormatLevel::NEWEST,
            }),
        };
        self.outbox.push(Event::Request(self.index, request.clone()));
        self.keeper = Some((request, now));
    }

    pub fn receive(&mut self, request: Request, response: Response, now: Moment) {
        if let Err(Error::Rejoin { floor }) = response
            && self.floor.is_none_or(|known| floor > known)
        {
            (self.floor, self.joined, self.keeper) = (Some(floor), None, None);
            self.root.offer();
        }
        match (request, response) {
            (Request::Call(call), _) if !self.calls.contains_key(&call.sequence) => {}
            (Request::Call(call), Err(Error::NotLeader | Error::Busy | Error::Rejoin { .. })) => {
                if !self.unsent.contains(&call.sequence) {
                    self.unsent.push(call.sequence);
                }
            }
            (
                Request::Call(call),
                Ok(Reply::Ordered(Ordered { serial: as_of, .. }) | Reply::OrderedDirect { as_of, .. }),
            ) if Some(as_of) < self.floor => {
                self.unsent.push(call.sequence);
            }
            (Request::Call(call), response) => {
                self.closes.answered(&call.operation, &response, self.began[&call.sequence]);
                self.ranges.note_answer(&call.operation, &response, self.began[&call.sequence]);
                self.descriptors.answered(&call, &response);
                self.note_appends(&call, &response);
                self.calls.remove(&call.sequence);
                self.unsent.retain(|&sequence| sequence != call.sequence);
                self.root.answered(&call, &response, self.floor);
                self.answered(call.sequence, call.operation, response, now);
            }
            (request, response) => {
                if let Some((_, sent)) = self.keeper.take_if(|(waiting, _)| *waiting == request) {
                    response.into_iter().for_each(|reply| self.renewed(reply, sent));
                }
                self.keep_alive(now);
            }
        }
    }

    fn renewed(&mut self, reply: Reply, sent: Moment) {
        self.valid_until = sent + SESSION_LEASE;
        match reply {
            Reply::Notices { notices, .. } => {
                self.for_poll.clear();
                notices.into_iter().for_each(|notice| self.notice(notice))
            }
            Reply::Joined(Joined { join_serial: joined, expired, lost, .. }) => {
                (self.floor, self.joined) = (Some(joined), Some(joined));
                self.was_expired |= expired;
                if !self.for_poll.is_empty() {
                    let releases = std::mem::take(&mut self.for_poll);
                    self.call(releases, Operation::Release);
                }
                self.root.offer();
                for (inode, known) in &mut self.known {
                    known.names.take_if(|_| expired || lost.contains(inode));
                    if lost.contains(inode) || expired && known.mode.epoch().is_none() {
                        (known.mode, known.cached) = (LeaseMode::None, None);
                        self.ranges.lose(*inode);
                    }
                }
            }
            other => panic!("{other:?}"),
        }
    }

    fn notice(&mut self, notice: Notice) {
        if notice.serial() <= self.received {
            return;
        }
        self.received = notice.serial();
        match notice {
            Notice::QuerySize { inode, serial } => {
                self.call(vec![], Operation::ReportSize { inode, query: serial, size_and_time: None })
            }
            Notice::QueryLocks { .. } | Notice::QueryOpens { .. } | Notice::SizeChanged { .. } => {
                unreachable!("no simulated client is a mount")
            }
            Notice::RecallRange { inode, first, end, .. } => self.publish(inode, first..end),
            Notice::Recall(Recall { inode: ROOT, serial, .. }) => {
                let release = self.root.recalled(serial);
                self.for_poll.push(release);
            }
            Notice::Recall(Recall { inode, serial, names, mode, .. }) => {
                let pinned = self.is_pinned(inode);
                self.publish(inode, 0..if mode { u64::MAX } else { 0 });
                let known = self.known.entry(inode).or_default();
                known.seen = known.seen.max(serial);
                known.recalled |= mode;
                let forget = !known.held && !pinned;
                self.release(inode, names, mode && !pinned, forget, false);
            }
        }
    }

    fn note_appends(&mut self, call: &Call, response: &Response) {
        let during = self.began.remove(&call.sequence).unwrap()..self.step;
        let record = self.record_of(call);
        let mut forget = |inode, serials: Range<Serial>| {
            Vec::from_iter(self.kept.extract_if(.., |key, _| key.0 == inode && serials.contains(&key.1)))
        };
        match (&call.operation, response) {
            (
                &(Operation::OrderAppend { inode, oldest_pending: oldest, .. }
                | Operation::OrderDirectAppend { inode, oldest_pending: oldest, .. }),
                &Ok(Reply::Ordered(ordered) | Reply::OrderedDirect { ordered, .. }),
            ) => {
                oldest.map(|oldest| forget(inode, oldest..ordered.durable_below));
                let ((_, bytes, length), serial) = (record.clone().unwrap(), ordered.serial);
                let direct_length = call.operation.record().is_none().then_some(length);
                let kept = PendingAppend { inode, sequence: call.sequence, serial, bytes, direct_length };
                self.kept.insert((inode, serial), kept);
            }
            // Later ones may have come since.
            (&Operation::AwaitAppends { inode, oldest_pending: oldest }, Ok(_)) => {
                _ = forget(inode, oldest..Serial(oldest.0 + 1))
            }
            (&Operation::AwaitAppends { inode, .. }, Err(_)) => {
                assert!(self.was_expired, "only a silent host loses its appends");
                for (_, PendingAppend { bytes, .. }) in forget(inode, Serial(0)..Serial(u64::MAX)) {
                    self.appended
                        .iter_mut()
                        .filter(|it| it.bytes == bytes)
                        .for_each(|it| it.is_suspected = true);
                }
            }
            (
                &Operation::Acquire { inode, want: Want::Status | Want::Read, .. },
                Ok(Reply::InodeInfo(info)),
            ) if Some(inode) == self.log => {
                self.looks.push((during.start, info.attributes.size));
            }
            _ => {}
        }
        if let (Some((inode, bytes, length)), Ok(reply)) = (record, response)
            && Some(inode) == self.log
        {
            let offset = if let Reply::Appended { offset, .. } = reply { Some(*offset) } else { None };
            self.appended.push(Appended { bytes, length, during, offset, is_suspected: false });
        }
    }

    /// The file, first bytes and length of the record that a call appends.
    fn record_of(&self, call: &Call) -> Option<(InodeId, Bytes, u64)> {
        match call.operation {
            Operation::Append { inode, ref bytes } | Operation::OrderAppend { inode, ref bytes, .. } => {
                Some((inode, bytes.clone(), bytes.len() as u64))
            }
            Operation::OrderDirectAppend { inode, length, .. } => {
                Some((inode, self.direct_appends[&call.sequence].label.clone(), length))
            }
            _ => None,
        }
    }

    fn answered(&mut self, sequence: u64, operation: Operation, response: Response, now: Moment) {
        match (operation, response) {
            (Operation::Reserve { bytes, .. }, Ok(Reply::Reserved(reserved))) => {
                let writing = Writing { extends: reserved.extends, ..self.writing.take().unwrap() };
                self.known.get_mut(&writing.inode).unwrap().reserved_under = writing.mode;
                self.patch(
                    writing,
                    Some(
                        reserved
                            .bound
                            .place(bytes.start / CHUNK)
                            .unwrap_or(Place { generation: 0, chain: ChainId(0) }),
                    ),
                );
            }
            (Operation::Reserve { inode, .. }, Err(error)) => {
                self.end_write(false);
                if error == Error::NeedsOwnership {
                    self.call(vec![], acquire(inode, Want::Own));
                }
            }
            (Operation::OrderDirectAppend { .. }, response) => {
                self.continue_direct_append(sequence, response)
            }
            (Operation::PlaceDirectAppend { ordered_by, .. }, response) => {
                self.continue_direct_append(ordered_by, response)
            }
            (Operation::LeaseRange { inode, epoch, .. }, response) => {
                self.leased(inode, epoch, response, now)
            }
            (Operation::Publish(publication), response) => self.published(&publication, response),
            (Operation::Propose { .. }, response) => self.written(response.is_ok()),
            (Operation::FinishWrite { .. }, response) => self.end_write(response.is_err()),
            (Operation::Commit(commit), response) if commit.size > 0 => self.end_write(response.is_err()),
            (
                Operation::Lookup { name, .. }
                | Operation::Create { name, .. }
                | Operation::Link { name, .. },
                Ok(Reply::InodeInfo(info)),
            ) => {
                self.log = self.log.or((name == LOG.as_bytes()).then_some(info.inode));
                self.adopt(*info, Some(name));
            }
            (Operation::Create { name, .. }, Ok(Reply::Created(created))) => {
                self.adopt(created.info, Some(name))
            }
            (Operation::LookupWithPrefetch { name, .. }, Ok(Reply::Found(found))) => {
                let entries = found.following.into_iter().chain([(name, found.info)]);
                for (name, info) in entries
                    .filter(|(name, _)| name != LOG.as_bytes() || self.log.is_some())
                    .collect::<Vec<_>>()
                {
                    self.adopt(info, Some(name));
                }
            }
            (_, Ok(Reply::InodeInfo(info))) if info.inode != ROOT => self.adopt(*info, None),
            (_, Ok(_) | Err(Error::NotFound | Error::Exists | Error::Stale | Error::Revoked)) => {}
            (Operation::CreateSnapshot { name, .. }, Err(Error::SnapshotTimedOut)) => {
                self.snapshots.retain(|other| other.as_bytes() != name);
            }
            // `World::check_dropped_writes` checks that a writer of the file has been lost.
            (Operation::Rename { .. } | Operation::Link { .. }, Err(Error::DroppedWrites)) => {}
            (Operation::ResumeWriting { .. }, Err(Error::Recalled)) => {}
            (operation, Err(error)) => panic!("{operation:?}: {error}"),
        }
    }

    fn adopt(&mut self, info: InodeInfo, name: Option<Name>) {
        let known = self.known.entry(info.inode).or_default();
        if info.serial <= known.seen || Some(info.serial) < self.floor {
            return;
        }
        (known.seen, known.held) = (info.serial, true);
        if info.names {
            let entries = known.names.take().map(|(_, entries)| entries).unwrap_or_default();
            known.names = Some((info.attributes, entries.into_iter().chain(name).collect()));
        }
        let ours_is_newer =
            |mode| matches!(mode, LeaseMode::Owned(_)) && [known.mode, known.given_up].contains(&mode);
        if let Some((mode, layout)) = info.grant.filter(|(mode, _)| !ours_is_newer(*mode)) {
            known.cached.take_if(|_| mode != LeaseMode::Cached);
            (known.mode, known.size, known.layout) = (mode, info.attributes.size, layout);
            known.frozen_below = info.frozen_below;
        }
    }

    pub fn check(&mut self, tree: &Tree, chains: &Chains, now: Moment) {
        if now < self.valid_until {
            self.root.check(tree, now);
            self.ranges.check(self.id, tree);
        }
        let trusted = |known: &Known| {
            now < self.valid_until && (known.names.is_some() || known.mode != LeaseMode::None)
        };
        for (&inode, known) in self.known.iter_mut().filter(|(_, known)| trusted(known)) {
            let file = tree.inodes.get(&inode).expect("a leased inode exists");
            if let Some((attributes, entries)) = &known.names {
                assert_eq!(
                    (attributes.permissions, attributes.links),
                    (file.record.permissions, file.record.links)
                );
                assert!(
                    entries
                        .iter()
                        .all(|name| tree.find(ROOT, name).is_some_and(|(_, link)| link.inode == inode))
                );
            }
            let writers: Vec<_> = tree.writers_of(inode).collect();
            match known.mode {
                LeaseMode::None => {}
                LeaseMode::Cached => {
                    assert!(known.size == file.record.size && known.layout.places().eq(file.layout.places()));
                    let mut contents = chains.contents(inode, &known.layout);
                    contents.retain(|&offset, _| offset < known.size);
                    assert_eq!(
                        &contents,
                        known.cached.get_or_insert_with(|| contents.clone()),
                        "cached bytes changed"
                    );
                    // Its own step up to ownership recalls nothing, and the grant may be on its way.
                    let own_step_up = writers == [self.id] && tree.write_epochs[&inode].owned;
                    assert!(
                        writers.is_empty() || own_step_up,
                        "{inode} is cached by {}, and written",
                        self.id
                    );
                }
                LeaseMode::Owned(epoch) => {
                    assert!(writers == [self.id] && tree.write_epochs[&inode].epoch == epoch)
                }
                LeaseMode::SharedRead | LeaseMode::SharedWrite(_) => {
                    assert!(
                        known.size <= file.record.size
                            && (writers.is_empty() || !tree.write_epochs[&inode].owned)
                    );
                    assert!(
                        known.layout.places().all(|(index, place)| file.layout.place(index) == Some(place))
                    );
                    assert!(known.mode == LeaseMode::SharedRead || writers.contains(&self.id));
                }
            }
        }
    }
}
