//! A seeded model of hosts that append to one log, truncate it, open it and close it, around the production volume.
//!
//! Each host has a kernel's size, which only its own `open` and meta's notices change. Its threads, the chains and the store are
//! delayed at random, appends are withdrawn, and the leader fails over.
//!
//! The invariants: once an append has returned, every other host that has the log open knows its end, unless that has been cut off.
//! The append is durable by then, and no kernel has a size that has never been durable.

use std::collections::BTreeSet;

use catena_types::sabotage::Bug;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::volume::Work;

const HOSTS: [ClientId; 3] = [A, B, C];
const SEEDS: u64 = 2000;
const STEPS: usize = 400;
const BREACH: &str = "an invariant is broken";

/// What a host's thread does when its call is answered.
#[derive(Clone, Copy)]
enum Next {
    /// `cut_to` is the smallest size of a truncate that may be ordered after the record.
    ReturnFromAppend {
        cut_to: u64,
    },
    ReturnFromAnnouncement {
        end: u64,
    },
    AnnounceCut,
    ReturnFromTruncate,
    FetchAtOpen,
    ReturnFromOpen,
    Raise {
        query: Serial,
        was_cut: bool,
    },
    Nothing,
}

struct Thread {
    host: ClientId,
    call: Call,
    /// `None` until its host has joined the present leader.
    ticket: Option<Ticket>,
    next: Next,
}

#[derive(Default)]
struct Host {
    follows: bool,
    is_open: bool,
    kernel_size: u64,
    /// The furthest end of another host's append that has returned, and has not been cut off.
    promised: u64,
}

struct Model {
    rig: Rig,
    random: StdRng,
    inode: InodeId,
    hosts: BTreeMap<ClientId, Host>,
    threads: Vec<Thread>,
    /// The size of the truncate that is in progress.
    cutting_to: Option<u64>,
    /// That of any write or truncate that this leader may have published, and that of any which the store may have.
    largest_size: u64,
    largest_saved_size: u64,
    /// The calls whose outcomes the store has had.
    saved_calls: BTreeSet<(ClientId, u64)>,
    announced_appends: usize,
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut rig = Rig::new();
        let inode = rig.make(ROOT, "log", Kind::File);
        HOSTS.into_iter().for_each(|host| rig.peer(host).behaviour = Behaviour::Manual);
        let (random, hosts) = (StdRng::seed_from_u64(seed), HOSTS.map(|it| (it, Host::default())).into());
        Self {
            rig,
            random,
            inode,
            hosts,
            threads: Vec::new(),
            cutting_to: None,
            largest_size: 0,
            largest_saved_size: 0,
            saved_calls: BTreeSet::new(),
            announced_appends: 0,
        }
    }

    fn host(&mut self, host: ClientId) -> &mut Host {
        self.hosts.get_mut(&host).unwrap()
    }

    fn is_joined(&mut self, host: ClientId) -> bool {
        self.rig.peer(host).behaviour != Behaviour::Silent
    }

    fn start(&mut self, host: ClientId, operation: Operation, next: Next) {
        self.rig.peer(host).sequence += 1;
        let (sequence, (join_serial, oldest_in_flight, releases)) =
            (self.rig.peer(host).sequence, Default::default());
        let call = Call {
            client: host,
            join_serial,
            sequence,
            oldest_in_flight,
            releases,
            operation,
            withdraw: false,
        };
        self.threads.push(Thread { host, call, ticket: None, next });
        self.send(self.threads.len() - 1);
    }

    fn send(&mut self, index: usize) {
        let host = self.threads[index].host;
        let call = Call { join_serial: self.rig.peer(host).joined, ..self.threads[index].call.clone() };
        self.threads[index].ticket = self.is_joined(host).then(|| self.rig.post(Request::Call(call)));
    }

    fn is_busy(&self, host: ClientId, is_meant: impl Fn(Next) -> bool) -> bool {
        self.threads.iter().any(|it| it.host == host && is_meant(it.next))
    }

    fn step(&mut self) {
        let (inode, host) = (self.inode, HOSTS[self.random.random_range(0..HOSTS.len())]);
        let is_append = |next| matches!(next, Next::ReturnFromAppend { .. });
        match self.random.random_range(0..100) {
            0..12 if !self.is_busy(host, is_append) => {
                let length = if self.random.random_bool(0.5) { 1 } else { 10 };
                let append = Operation::Append { inode, bytes: vec![0; length].into() };
                self.start(
                    host,
                    append,
                    Next::ReturnFromAppend { cut_to: self.cutting_to.unwrap_or(u64::MAX) },
                );
            }
            12..16 if !self.host(host).follows => {
                self.host(host).follows = true;
                self.start(host, Operation::FollowSize { inode }, Next::FetchAtOpen);
            }
            16 if self.host(host).is_open => {
                (self.host(host).follows, self.host(host).is_open) = (false, false)
            }
            17 | 95.. if self.cutting_to.is_none() => self.truncate(host),
            18 => {
                let Some(index) = self.threads.iter().position(|it| is_append(it.next)) else { return };
                self.threads[index].call.withdraw = true;
                self.send(index);
            }
            19 if self.random.random_bool(0.3) => {
                self.rig.fail_over();
                self.largest_size = self.largest_saved_size.max(self.cutting_to.unwrap_or(0));
                self.threads.iter_mut().for_each(|thread| thread.ticket = None);
            }
            20..26 if !self.is_joined(host) => self.rejoin(host),
            26..32 => self.rig.store_is_up = self.random.random_bool(0.5),
            32..35 => self.rig.pass(TICK),
            35..45 if !self.rig.jobs.is_empty() => self.finish_job(),
            45..65 if !self.rig.peer(host).notices.is_empty() && self.is_joined(host) => {
                self.take_notice(host)
            }
            65..95 if !self.threads.is_empty() => {
                let index = self.random.random_range(0..self.threads.len());
                self.resume(index);
            }
            _ => {}
        }
        self.rig.settle();
        if self.rig.store_is_up {
            self.largest_saved_size = self.largest_size;
            self.saved_calls.extend(self.rig.volume.tree.outcomes.keys());
        }
        for (host, Host { is_open, kernel_size, promised, .. }) in &self.hosts {
            assert!(*kernel_size <= self.largest_saved_size, "{BREACH}: {host} has an unsaved {kernel_size}");
            assert!(
                !is_open || kernel_size >= promised,
                "{BREACH}: {host} has {kernel_size} of {promised} bytes"
            );
        }
    }

    fn finish_job(&mut self) {
        if let Work::Write { offset, records, .. } = &self.rig.jobs[0].work {
            self.largest_size =
                self.largest_size.max(offset + records.iter().map(|it| it.len() as u64).sum::<u64>());
        }
        self.rig.finish(Ok(bound_by(&self.rig.jobs[0])));
    }

    fn truncate(&mut self, host: ClientId) {
        let present = self.rig.volume.tree.inodes[&self.inode].record.size;
        let size = (present + 1).saturating_sub(self.random.random_range(0..8));
        (self.cutting_to, self.largest_size) = (Some(size), self.largest_size.max(size));
        self.hosts.values_mut().for_each(|it| it.promised = it.promised.min(size));
        for thread in &mut self.threads {
            if let Next::ReturnFromAppend { cut_to: end } | Next::ReturnFromAnnouncement { end } =
                &mut thread.next
            {
                *end = size.min(*end);
            }
        }
        self.start(host, truncate(self.inode, size), Next::AnnounceCut);
    }

    fn rejoin(&mut self, host: ClientId) {
        let claim = super::followers::claim(self.inode, LeaseMode::None, self.host(host).follows);
        self.rig.store_is_up = true;
        self.rig.rejoin(host, vec![claim]);
        (self.rig.peer(host).behaviour, self.rig.peer(host).notices) = (Behaviour::Manual, Vec::new());
        for index in 0..self.threads.len() {
            if self.threads[index].host == host {
                self.send(index);
            }
        }
    }

    fn take_notice(&mut self, host: ClientId) {
        match self.rig.peer(host).notices.remove(0) {
            Notice::SizeChanged { inode, serial: query, .. } if !self.host(host).follows => {
                self.start(host, Operation::ConfirmSize { inode, query, follows: false }, Next::Nothing);
            }
            Notice::SizeChanged { inode, serial: query, published_size: Some(size), .. } => {
                self.host(host).kernel_size = size.max(self.host(host).kernel_size);
                self.start(host, Operation::ConfirmSize { inode, query, follows: true }, Next::Nothing);
            }
            Notice::SizeChanged { inode, serial: query, buffered_size, was_cut, .. } => {
                let want = if buffered_size.is_some() { Want::Name } else { Want::Status };
                self.start(host, acquire(inode, want), Next::Raise { query, was_cut });
            }
            notice => self.rig.answer_notice(host, notice),
        }
    }

    fn resume(&mut self, index: usize) {
        let Some(response) = self.threads[index].ticket.and_then(|it| self.rig.answer(it)) else { return };
        let (Thread { host, call, next, .. }, inode) = (self.threads.swap_remove(index), self.inode);
        let announcement = Operation::AnnounceSize { inode, end: None };
        match (next, response) {
            (Next::ReturnFromAppend { cut_to }, Ok(Reply::Appended { offset, is_announced })) => {
                let end = cut_to.min(offset + call.operation.record().unwrap().len() as u64);
                assert!(
                    self.saved_calls.contains(&(host, call.sequence)),
                    "{BREACH}: an unsaved append has returned"
                );
                self.announced_appends += usize::from(is_announced);
                match is_announced {
                    true => self.promise(host, end),
                    false => self.start(host, announcement, Next::ReturnFromAnnouncement { end }),
                }
            }
            (Next::ReturnFromAppend { .. }, Err(Error::Withdrawn | Error::Unfinished)) => {}
            (Next::ReturnFromAnnouncement { end }, Ok(_)) => self.promise(host, end),
            (Next::AnnounceCut, Ok(_)) => self.start(host, announcement, Next::ReturnFromTruncate),
            (Next::ReturnFromTruncate, Ok(_)) => self.cutting_to = None,
            (Next::FetchAtOpen, Ok(_)) => {
                self.start(host, acquire(inode, Want::Status), Next::ReturnFromOpen)
            }
            (Next::ReturnFromOpen, response) => {
                let (size, host) = (info(response).attributes.size, self.host(host));
                (host.is_open, host.kernel_size) = (true, host.kernel_size.max(size));
            }
            (Next::Raise { query, was_cut }, response) => {
                let (size, state) = (info(response).attributes.size, self.host(host));
                state.kernel_size = if was_cut { size } else { state.kernel_size.max(size) };
                let follows = state.follows;
                self.start(host, Operation::ConfirmSize { inode, query, follows }, Next::Nothing);
            }
            (Next::Nothing, Ok(_)) => {}
            (_, response) => panic!("{host} was answered {response:?}"),
        }
    }

    fn promise(&mut self, writer: ClientId, end: u64) {
        let others = self.hosts.iter_mut().filter(|(host, _)| **host != writer);
        others.for_each(|(_, host)| host.promised = host.promised.max(end));
    }
}

#[test]
fn no_append_returns_before_every_follower_has_its_end() {
    let mut announced_appends = 0;
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut model = Model::new(seed);
        (0..STEPS).for_each(|_| model.step());
        announced_appends += model.announced_appends;
    }
    assert!(announced_appends > SEEDS as usize, "only {announced_appends} appends returned");
}

#[test]
fn the_model_finds_its_planted_bugs() {
    for bug in [Bug::AppendOvertakesFollowers, Bug::UnsavedSizeTold, Bug::AppendOvertakesClaims] {
        let search = move || {
            bug.plant();
            no_append_returns_before_every_follower_has_its_end();
        };
        let failure = std::thread::spawn(search).join().expect_err("the bug is noticed");
        assert!(failure.downcast_ref::<String>().is_some_and(|it| it.contains(BREACH)), "{bug:?}");
    }
}
