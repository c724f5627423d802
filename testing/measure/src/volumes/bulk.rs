//! Loads that speak meta's protocol themselves, with hundreds of calls in flight, to make many files quickly.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use catena_client::XattrMode;
use catena_types::{ChainId, ClientId, InodeId, Place, Run};
use catena_wire::meta::{
    AfterCommit, Call, Commit, Error, InodeInfo, Join, Kind, Meta, NewInode, Operation, Poll, Release, Reply,
    Request, Serial, Timestamp,
};
use catena_wire::{Caller, Role, runtime};

use super::clients::each;
use super::{CREATOR, LIMIT, Rig, file_name};

const SESSIONS: usize = 6;
const BATCH: u64 = 200;

impl Rig {
    pub fn fill(&self) -> Result<()> {
        let (corpus, next, began) = (self.directory("corpus")?, AtomicU64::new(0), Instant::now());
        each(0..SESSIONS, |_| {
            let mut session = Session::open(self)?;
            while let Some(first) = Some(next.fetch_add(BATCH, Relaxed)).filter(|&first| first < self.files) {
                session.add_files(corpus, first..self.files.min(first + BATCH))?;
            }
            session.leave()
        })?;
        println!(
            "{:.0} files created and closed a second",
            self.files as f64 / began.elapsed().as_secs_f64()
        );
        self.show_sizes()
    }

    pub fn churn(&self) -> Result<()> {
        let (parent, next) = (self.directory("churn")?, AtomicU64::new(0));
        let churn = |end: Instant| {
            let mut session = Session::open(self)?;
            while Instant::now() < end {
                let first = next.fetch_add(BATCH, Relaxed);
                let numbers = first..first + BATCH;
                let nodes = session.create(parent, numbers.clone(), false)?;
                session.forget(&nodes)?;
                session.call_all(numbers.map(|n| Operation::Remove {
                    renew_parent: false,
                    requester: catena_wire::meta::Requester::ROOT,
                    parent,
                    name: file_name(n),
                    directory: false,
                }))?;
            }
            session.leave()
        };
        for _ in 0..6 {
            let end = Instant::now() + self.span / 6;
            each(0..SESSIONS, |_| churn(end))?;
            print!("after {} creates and deletes: ", next.load(Relaxed));
            self.show_sizes()?;
        }
        Ok(())
    }

    pub fn flood(&self) -> Result<()> {
        let (parent, client, value) = (self.directory("flood")?, self.client()?, vec![7; 60_000]);
        let (next, was_warned) = (AtomicU64::new(0), AtomicBool::new(false));
        let create = |name: &[u8]| client.mknod(parent, name, Kind::File, 0, CREATOR).map(|file| file.inode);
        let set = |file| client.setxattr(file, b"user.filler", &value, XattrMode::Any);
        let refusals = each(0..16, |_| {
            loop {
                let number = next.fetch_add(1, Relaxed);
                if let Err(error) = create(&file_name(number)).and_then(set) {
                    return Ok(error);
                }
                let warnings = if number % 50 == 0 { self.lab.status()?.warnings } else { Vec::new() };
                if !warnings.is_empty() && !was_warned.swap(true, Relaxed) {
                    println!("at file {number}: {}", warnings[0]);
                }
            }
        })?;
        println!("at file {}, error {}: {}", next.load(Relaxed), refusals[0].errno(), refusals[0]);
        self.show_sizes()?;
        (0..next.load(Relaxed) / 20).try_for_each(|number| client.unlink(parent, &file_name(number)))?;

        let (end, sets) = (Instant::now() + self.span, AtomicU64::new(0));
        each(0..16, |number| {
            let file = create(format!("rewritten-{number}").as_bytes())?;
            while Instant::now() < end {
                set(file)?;
                sets.fetch_add(1, Relaxed);
            }
            Ok(())
        })?;
        println!(
            "deleted a twentieth, then rewrote {} MiB of attributes",
            (sets.into_inner() * 60_000) >> 20
        );
        client.shutdown()?;
        self.show_sizes()
    }
}

struct Session {
    caller: Caller<Meta>,
    client: ClientId,
    joined: Serial,
    sequence: u64,
}

impl Session {
    fn open(rig: &Rig) -> Result<Self> {
        let caller =
            Caller::<Meta>::new(&rig.lab.endpoint(Role::Client)?, rig.lab.plan().address(rig.leader()?));
        let client = ClientId(rand::random());
        let join = Request::Join(Join {
            client,
            floor: None,
            appends: Vec::new(),
            claims: Vec::new(),
            is_last_page: true,
            predecessors: Vec::new(),
            newest_level: catena_types::FormatLevel::NEWEST,
        });
        let Reply::Joined(reply) = caller.call_blocking(&join, LIMIT)?? else { bail!("cannot join") };
        let (poller, mut poll) = (
            caller.clone(),
            Poll { client, join_serial: reply.join_serial, received: Serial(0), releases: Vec::new() },
        );
        runtime().spawn(async move {
            while let Ok(Ok(Reply::Notices { notices, .. })) =
                poller.call(&Request::Poll(poll.clone()), LIMIT).await
            {
                poll.received = notices.last().map_or(poll.received, |notice| notice.serial());
            }
        });
        Ok(Self { caller, client, joined: reply.join_serial, sequence: 0 })
    }

    fn add_files(&mut self, parent: InodeId, numbers: Range<u64>) -> Result<()> {
        let nodes = self.create(parent, numbers, true)?;
        let commit = |info: &InodeInfo| {
            let epoch = info.grant.as_ref().and_then(|(mode, _)| mode.epoch()).context("not the owner")?;
            let place = Place { generation: epoch.0, chain: ChainId(rand::random_range(0..30_000)) };
            let (bound, modified) = ([Run::single(0, place)].into_iter().collect(), Some(Timestamp::now()));
            let (inode, size, discarded) = (info.inode, 100_000, Vec::new());
            Ok(Operation::Commit(Commit {
                inode,
                epoch,
                size,
                gaps_end: 0,
                modified,
                bound,
                discarded,
                after: AfterCommit::Release,
                emptied: Vec::new(),
                has_only_appended: false,
                owes_stores: false,
            }))
        };
        self.call_all(nodes.iter().map(commit).collect::<Result<Vec<_>>>()?.into_iter())?;
        self.forget(&nodes)
    }

    fn create(&mut self, parent: InodeId, numbers: Range<u64>, own: bool) -> Result<Vec<InodeInfo>> {
        let new = NewInode {
            renew_parent: false,
            unsynced: Default::default(),
            kind: Kind::File,
            permissions: 0o644,
            uid: 1000,
            gid: 1000,
            device: 0,
            target: None,
            wants_ownership: own,
        };
        let creates =
            numbers.map(|number| Operation::Create { parent, name: file_name(number), inode: new.clone() });
        let info = |reply| if let Reply::InodeInfo(info) = reply { Ok(*info) } else { bail!("{reply:?}") };
        self.call_all(creates)?.into_iter().map(info).collect()
    }

    fn forget(&mut self, nodes: &[InodeInfo]) -> Result<()> {
        let release = |&InodeInfo { inode, serial, .. }: &InodeInfo| Release {
            inode,
            serial,
            names: true,
            mode: true,
            forget: true,
            abandon: false,
            follows: false,
            writer_report: 0,
            long_write_report: 0,
        };
        let call = Call { releases: nodes.iter().map(release).collect(), ..self.call(Operation::Release) };
        runtime().block_on(deliver(self.caller.clone(), call)).map(drop)
    }

    fn leave(mut self) -> Result<()> {
        self.call_all([Operation::Leave].into_iter()).map(drop)
    }

    fn call(&mut self, operation: Operation) -> Call {
        self.sequence += 1;
        let Self { client, joined, sequence, .. } = *self;
        Call {
            client,
            join_serial: joined,
            sequence,
            oldest_in_flight: sequence,
            releases: Vec::new(),
            operation,
            withdraw: false,
        }
    }

    fn call_all(&mut self, operations: impl Iterator<Item = Operation>) -> Result<Vec<Reply>> {
        let (settled, caller) = (self.sequence + 1, self.caller.clone());
        let start = |operation| {
            runtime()
                .spawn(deliver(caller.clone(), Call { oldest_in_flight: settled, ..self.call(operation) }))
        };
        let calls: Vec<_> = operations.map(start).collect();
        calls.into_iter().map(|call| runtime().block_on(call)?).collect()
    }
}

async fn deliver(caller: Caller<Meta>, call: Call) -> Result<Reply> {
    let (request, began) = (Request::Call(call), Instant::now());
    loop {
        match caller.call(&request, LIMIT).await {
            Err(_) | Ok(Err(Error::Busy | Error::NotLeader)) => {
                ensure!(began.elapsed() < Duration::from_secs(10), "the leader has gone");
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Ok(response) => return Ok(response?),
        }
    }
}
