//! Clients that follow the protocol, against the production volume and log, under seeded faults: messages
//! that are delayed, doubled and lost; clients that freeze; leaders that die between the batches of a commit;
//! chunk writes that land long after their writer was given up on. Further seeds also restart clients, take snapshots,
//! keep files open for writing, or have rollbacks and restores.
//!
//! After every step, all that any client may believe is compared with what is durable. For a longer run:
//! `SEEDS=100000 cargo test --release -p catena-meta simulation`. `SEED=n` replays one, with a trace.

mod chains;
mod client;
mod closes;
mod direct_appends;
mod directory;
mod doubts;
mod outages;

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::chains::{Chains, ChunkWrite};
use self::client::Client;
use self::client::snapshots::Images;
use super::*;
use crate::tree::Tree;
use crate::volume::sessions::LEASE_EXPIRES_AFTER;

const FAULTY_STEPS: usize = 4000;
const MAX_CALM_STEPS: usize = 100_000;

/// Something on its way.
#[derive(Clone, Debug)]
enum Event {
    Request(usize, Request),
    /// A copy whose answer nobody waits for.
    Echo(Request),
    Response(usize, Request, Response),
    Write(usize, ChunkWrite),
    /// A write that creates a chunk from the frozen one at this place.
    CopyOnWrite(usize, catena_types::Place, ChunkWrite),
    /// Part of a record that its writer appends directly, after the sequence number of the call that ordered
    /// it.
    AppendWrite(usize, u64, ChunkWrite),
    /// Such a part that its writer has given up on.
    LateWrite(ChunkWrite),
    WriteLeased(usize, ChunkWrite),
    /// The term that started it.
    Job(u64, Job),
    /// What a job that was given up on may still do.
    Late(Job),
}

/// What happens in a run besides the usual calls and faults.
#[derive(Clone, Copy, PartialEq)]
enum Extra {
    Nothing,
    Restarts,
    Snapshots,
    /// With restarts too.
    Descriptors,
    /// With snapshots too.
    Doubts,
    /// The clients mostly write and read, and truncate nothing.
    Slices,
    /// The clients mostly append, write and read, and often restart in a write. At the newest format level.
    Appenders,
    /// The leader is cut off from every client, or is slow to read one client's renewals.
    Outages,
}

struct World {
    random: StdRng,
    now: Time,
    store: Store,
    /// Follows every batch, so it is always the durable truth.
    standby: Reader,
    volume: Volume,
    term: u64,
    committing: Option<Vec<Batch>>,
    asked: BTreeMap<Ticket, Option<(usize, Request)>>,
    tickets: u64,
    events: Vec<Event>,
    chains: Chains,
    clients: Vec<Client>,
    frozen_until: Vec<catena_types::Moment>,
    /// The files of which a writer has lost its lease, restarted or given up. Only these may have dropped writes.
    with_lost_writers: BTreeSet<InodeId>,
    faulty: bool,
    extra: Extra,
    images: Images,
    doubts: doubts::Doubts,
    traced: bool,
}

impl World {
    fn new(seed: u64, extra: Extra) -> Self {
        let (store, now) = (Store::default(), later(Time::default(), Duration::from_secs(100)));
        let mut random = StdRng::seed_from_u64(seed);
        let count = random.random_range(2..=4);
        Self {
            clients: (0..count).map(|index| Client::new(index, random.random(), seed)).collect(),
            frozen_until: vec![now.moment; count],
            volume: store.elect(Settings::default(), 1, now),
            random,
            now,
            store,
            standby: Reader::default(),
            term: 1,
            committing: None,
            asked: BTreeMap::new(),
            tickets: 0,
            events: Vec::new(),
            chains: Chains::default(),
            with_lost_writers: BTreeSet::new(),
            faulty: true,
            extra,
            images: Images::default(),
            doubts: Default::default(),
            traced: std::env::var_os("SEED").is_some(),
        }
    }

    fn fault(&mut self, one_in: u32) -> bool {
        self.faulty && self.random.random_ratio(1, one_in)
    }

    fn step(&mut self) {
        let client = self.random.random_range(0..self.clients.len());
        match self.random.random_range(0..100) {
            _ if self.fault(700) => self.fail_over(),
            _ if self.extra == Extra::Outages && self.fault(1000) => self.isolate_leader(),
            _ if self.extra == Extra::Outages && self.fault(1000) => self.leave_renewal_unread(client),
            _ if self.extra == Extra::Restarts && self.fault(150) => self.restart(client),
            _ if self.extra == Extra::Appenders && self.clients[client].is_writing() && self.fault(30) => {
                self.restart(client)
            }
            _ if self.extra == Extra::Descriptors && self.fault(1000) => self.restart(client),
            _ if self.extra == Extra::Descriptors && self.is_awake(client) && self.fault(15) => {
                self.clients[client].use_descriptors(self.now.moment);
            }
            _ if self.extra == Extra::Doubts && self.fault(300) => self.raise_doubts(),
            _ if self.extra == Extra::Doubts && self.random.random_ratio(1, 50) => self.tell_of_rollbacks(),
            _ if matches!(self.extra, Extra::Snapshots | Extra::Doubts)
                && self.is_awake(client)
                && self.random.random_ratio(1, 150) =>
            {
                self.clients[client].use_snapshots(self.faulty);
            }
            _ if self.fault(500)
                || self.clients[client].is_writing() && self.is_awake(client) && self.fault(100) =>
            {
                self.frozen_until[client] =
                    self.now.moment + LEASE_EXPIRES_AFTER.mul_f64(self.random.random_range(0.5..2.0));
            }
            0..60 => self.deliver(),
            60..72 => self.commit(),
            72..90 if self.is_awake(client) => self.clients[client].act(self.now.moment, self.faulty),
            72..97 => self.tick(),
            _ => self.collect(),
        }
        self.send_outputs();
        for client in &mut self.clients {
            self.events.append(&mut client.outbox);
            client.step += 1;
        }
        self.check();
        self.check_dropped_writes();
        if self.extra == Extra::Doubts {
            self.check_doubts();
        }
    }

    fn send_outputs(&mut self) {
        for output in self.volume.take_outputs() {
            match output {
                Output::Job(job) => self.events.push(Event::Job(self.term, job)),
                Output::Reply(ticket, response) => {
                    let caller = self.asked.remove(&ticket).expect("a ticket is answered once");
                    self.events
                        .extend(caller.map(|(client, request)| Event::Response(client, request, response)));
                }
            }
        }
    }

    fn note_lost_writers(&mut self) {
        let silent = self.clients.iter().filter(|client| client.live_session(self.now.moment).is_none());
        self.with_lost_writers.extend(silent.flat_map(Client::appending_to));
        self.with_lost_writers.extend(self.clients.iter().flat_map(Client::abandoning));
        for tree in [&self.volume.tree, self.standby.tree()] {
            for &(inode, writer) in &tree.writers {
                if !self.clients.iter().any(|client| client.live_session(self.now.moment) == Some(writer)) {
                    self.with_lost_writers.insert(inode);
                }
            }
        }
    }

    fn check_dropped_writes(&mut self) {
        self.note_lost_writers();
        for (inode, state) in self.volume.tree.sync_states.iter().chain(&self.volume.unstored_sync_states) {
            assert!(
                state.dropped.is_none() || self.with_lost_writers.contains(inode),
                "{inode} lost no writer"
            );
        }
    }

    fn is_awake(&self, client: usize) -> bool {
        self.frozen_until[client] <= self.now.moment
    }

    fn tick(&mut self) {
        let anyone_frozen = (0..self.clients.len()).any(|client| !self.is_awake(client));
        self.now = later(self.now, TICK * self.random.random_range(1..if anyone_frozen { 10 } else { 4 }));
        self.volume.tick(self.now);
    }

    fn deliver(&mut self) {
        if self.events.is_empty() {
            return;
        }
        let event = self.events.swap_remove(self.random.random_range(0..self.events.len()));
        let held_up = match &event {
            Event::Response(client, ..) => !self.is_awake(*client),
            Event::Write(client, _)
            | Event::CopyOnWrite(client, ..)
            | Event::AppendWrite(client, ..)
            | Event::WriteLeased(client, _) => !self.is_awake(*client),
            Event::Late(_) | Event::LateWrite(_) | Event::Echo(_) => {
                self.faulty && !self.random.random_ratio(1, 20)
            }
            Event::Request(..) | Event::Job(..) => false,
        };
        if self.traced && !held_up {
            println!("{:?} {event:?}", self.now.moment);
        }
        match event {
            _ if held_up => self.events.push(event),
            Event::Request(client, request) => {
                if self.fault(30) {
                    self.events.push(Event::Echo(request.clone()));
                }
                self.ask(Some(client), request);
            }
            Event::Echo(request) => self.ask(None, request),
            Event::Response(client, request, response) => {
                let response = if self.fault(30) { Err(Error::NotLeader) } else { response };
                self.clients[client].receive(request, response, self.now.moment);
            }
            Event::Write(client, write) => {
                let landed = self.write(&write);
                self.clients[client].written(landed);
            }
            Event::CopyOnWrite(client, frozen, write) => {
                let landed = self.chains.copy_and_write(frozen, &write);
                self.clients[client].written(landed);
            }
            Event::AppendWrite(client, ordered_by, write) if self.fault(40) => {
                self.clients[client].append_written(ordered_by, false);
                self.events.push(Event::LateWrite(write));
            }
            Event::AppendWrite(client, ordered_by, write) => {
                let landed = self.write(&write);
                self.clients[client].append_written(ordered_by, landed)
            }
            Event::LateWrite(write) => _ = self.write(&write),
            Event::WriteLeased(client, write) => {
                let landed = self.chains.write(&write);
                self.clients[client].leased_chunk_written(&write, landed);
            }
            Event::Job(term, job) if term != self.term => self.events.push(Event::Late(job)),
            Event::Job(_, job) if self.fault(10) => {
                self.volume.finished(job.inode, Err(JobError::Stalled), self.now);
                self.events.push(Event::Late(job));
            }
            Event::Job(_, job) => {
                let created = self.chains.perform(&job).expect("a leader is not fenced by its own past");
                self.volume.finished(job.inode, Ok(created), self.now);
            }
            Event::Late(job) => _ = self.chains.perform(&job),
        }
    }

    /// Returns whether a client's write has landed. None may reach a chunk of the file once its write epoch has ended.
    fn write(&mut self, write: &ChunkWrite) -> bool {
        let (has_landed, tree) = (self.chains.write(write), self.standby.tree());
        let bound = tree.inodes.get(&write.inode).and_then(|file| file.layout.place(write.offset / CHUNK));
        let is_late = tree.write_epochs.get(&write.inode).is_none_or(|it| it.epoch != write.epoch);
        assert!(!(has_landed && is_late && bound == Some(write.place)), "{write:?} was not fenced");
        has_landed
    }

    fn is_finalised(&self) -> bool {
        matches!(self.extra, Extra::Snapshots | Extra::Doubts | Extra::Appenders)
            || self.extra == Extra::Descriptors && self.clients.len() != 3
    }

    fn ask(&mut self, client: Option<usize>, request: Request) {
        if self.is_finalised() {
            self.volume.raise_format_level(FormatLevel::NEWEST);
        }
        self.note_lost_writers();
        self.tickets += 1;
        self.asked.insert(Ticket(self.tickets), client.map(|client| (client, request.clone())));
        self.volume.request(Ticket(self.tickets), request, self.now);
    }

    /// A batch at a time, and the leader hears of the last only at a later step.
    fn commit(&mut self) {
        match &mut self.committing {
            None if self.volume.wants_commit() => self.committing = Some(self.volume.seal()),
            None => {}
            Some(batches) if batches.is_empty() => {
                self.committing = None;
                self.volume.committed();
            }
            Some(batches) => {
                self.store.apply(&batches.remove(0));
                self.store.follow(&mut self.standby);
            }
        }
    }

    fn fail_over(&mut self) {
        assert_eq!(self.store.load().tree(), self.standby.tree(), "a trimmed log holds everything");
        self.term += 1;
        self.volume = self.store.elect(Settings::default(), self.term, self.now);
        self.committing = None;
        for (client, request) in std::mem::take(&mut self.asked).into_values().flatten() {
            self.events.push(Event::Response(client, request, Err(Error::NotLeader)));
        }
    }

    /// What the dead process had sent may still arrive, but its answers reach nobody.
    fn restart(&mut self, dead: usize) {
        self.with_lost_writers.extend(self.clients[dead].appending_to());
        self.clients[dead].restart();
        self.frozen_until[dead] = self.now.moment;
        self.asked.values_mut().for_each(|caller| _ = caller.take_if(|(client, _)| *client == dead));
        let orphaned = |event| match event {
            Event::Response(client, ..) if client == dead => None,
            Event::Request(client, request) if client == dead => Some(Event::Echo(request)),
            Event::Write(client, write)
            | Event::AppendWrite(client, _, write)
            | Event::WriteLeased(client, write)
                if client == dead =>
            {
                Some(Event::LateWrite(write))
            }
            event => Some(event),
        };
        self.events = std::mem::take(&mut self.events).into_iter().filter_map(orphaned).collect();
    }

    /// With nothing left to commit, a barrier would pass.
    fn collect(&mut self) {
        if self.committing.is_none() && !self.volume.wants_commit() {
            let listed = self.volume.garbage(Default::default(), 3).chunks;
            self.chains.delete(|chain, chunk| {
                listed.iter().any(|entry| (entry.1, entry.2) == (chain, chunk))
                    || self.volume.is_garbage(chain, chunk)
            });
            self.volume.collected(&listed);
        }
    }

    fn check(&mut self) {
        let tree = self.standby.tree();
        self.chains.check(tree);
        self.images.check(tree, &self.chains, &mut self.clients[0]);
        client::descriptors::check(&self.clients, &self.volume, tree, self.now.moment);
        for client in &mut self.clients {
            client.check(tree, &self.chains, self.now.moment);
        }
    }

    fn is_at_rest(&self) -> bool {
        let Tree { orphans, garbage, reservations, range_leases, snapshots, .. } = self.standby.tree();
        self.clients.iter().all(Client::is_at_rest)
            && (orphans.is_empty()
                && garbage.is_empty()
                && reservations.is_empty()
                && range_leases.is_empty()
                && snapshots.table.is_empty())
            && !self.chains.has_unreferenced_chunks(self.standby.tree())
            && self.standby.tree() == &self.volume.tree
    }
}

fn run(seed: u64, extra: Extra) {
    let mut world = World::new(seed, extra);
    if extra == Extra::Slices {
        world.clients.iter_mut().for_each(Client::prefer_slices);
    } else if extra == Extra::Appenders {
        world.clients.iter_mut().for_each(Client::prefer_appends);
    }
    let is_finalised = world.is_finalised();
    world.clients.iter_mut().for_each(|client| client.announces_overwrites = is_finalised);
    (0..FAULTY_STEPS).for_each(|_| world.step());
    world.faulty = false;
    for _ in 0..MAX_CALM_STEPS {
        if world.is_at_rest() {
            closes::check(
                &Vec::from_iter(world.clients.iter().map(|client| &client.closes)),
                world.standby.tree(),
                &world.chains,
            );
            client::ranges::check(&world.clients, world.standby.tree(), &world.chains);
            return client::appends::check(&world.clients, world.standby.tree(), &world.chains);
        }
        world.step();
    }
    panic!("no rest after the faults ended: {:?}\n{:?}", world.clients, world.volume);
}

#[test]
fn no_client_ever_believes_what_is_not_so() {
    run_seeds(1500, Extra::Nothing);
}

#[test]
fn no_client_is_misled_when_clients_restart_and_take_over_their_sessions() {
    run_seeds(150, Extra::Restarts);
}

#[test]
fn a_snapshot_holds_what_had_returned_and_never_changes() {
    run_seeds(100, Extra::Snapshots);
}

#[test]
fn no_owner_buffers_unknown_to_meta_or_beside_another_clients_descriptor() {
    run_seeds(200, Extra::Descriptors);
}

#[test]
fn no_chunk_with_old_or_later_bytes_passes_for_intact_after_a_rollback_or_a_restore() {
    run_seeds(150, Extra::Doubts);
}

#[test]
fn no_answer_misses_a_write_under_a_range_lease() {
    run_seeds(100, Extra::Slices);
}

#[test]
fn no_late_write_lands_when_only_the_end_of_a_log_is_fenced() {
    run_seeds(200, Extra::Appenders);
}

#[test]
fn no_client_loses_anything_because_the_leader_was_behind_or_cut_off() {
    run_seeds(100, Extra::Outages);
}

fn run_seeds(default_count: u64, extra: Extra) {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let seeds: Vec<_> =
        number("SEED").map_or(0..number("SEEDS").unwrap_or(default_count), |seed| seed..seed + 1).collect();
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let fails = |&seed: &u64| std::panic::catch_unwind(|| run(seed, extra)).is_err().then_some(seed);
    let failed: Vec<_> = crate::worker::in_parallel(&seeds, threads, fails).into_iter().flatten().collect();
    assert!(failed.is_empty(), "replay these with SEED=n: {failed:?}");
}

/// A release build has no way to plant a bug.
#[cfg(debug_assertions)]
#[test]
fn some_seed_catches_each_planted_bug() {
    use catena_types::sabotage::Bug;
    let extra_for = |bug| match bug {
        Bug::ReadIgnoresRangeLeases => Extra::Slices,
        Bug::OverwriterTakenForAppender => Extra::Appenders,
        Bug::LeaseTakenDuringIsolation | Bug::BacklogTakenForSilence => Extra::Outages,
        _ => Extra::Nothing,
    };
    let usual = Bug::FOR_META_SIMULATION.iter().map(|&bug| (bug, extra_for(bug)));
    for (bug, extra) in usual.chain(Bug::FOR_DOUBTS.iter().map(|&bug| (bug, Extra::Doubts))) {
        let search = move || {
            bug.plant();
            (0..1000).for_each(|seed| run(seed, extra));
        };
        assert!(std::thread::spawn(search).join().is_err(), "{bug:?} went unnoticed");
    }
}
