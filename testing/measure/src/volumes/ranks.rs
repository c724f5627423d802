//! Thousands of ranks that use one directory in step. Each is a model of a mount: it has the same connections, caches names
//! under the same leases, and makes the same requests for each system call. It costs so little that meta is the bottleneck.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use catena_fleet::processor_time;
use catena_types::lease_times::DIRECTORY_LEASE_USED;
use catena_types::{ClientId, FormatLevel, InodeId};
use catena_wire::meta::{
    Call, Error, InodeInfo, Join, Kind, Lock, LockKind, Meta, NewInode, Notice, Operation, Poll, Release,
    RenameMode, Reply, Request, Requester, Response, Serial, Want,
};
use catena_wire::{Caller, Role, runtime};

use super::{LIMIT, Rig};

const JOINING_AT_ONCE: usize = 50;
/// Long enough for the leases on directories to run out, as they do between a job's checkpoints.
const PAUSE: Duration = Duration::from_millis(1500);

static REQUESTS: AtomicU64 = AtomicU64::new(0);

#[derive(Default)]
struct Leases {
    serial: Serial,
    has_names: bool,
    cached_until: Option<Instant>,
}

#[derive(Default)]
struct Cache {
    inodes: HashMap<InodeId, Leases>,
    entries: HashMap<(InodeId, String), InodeId>,
}

impl Cache {
    fn apply(&mut self, info: &InodeInfo) {
        let leases = self.inodes.entry(info.inode).or_default();
        if info.serial > leases.serial {
            leases.serial = info.serial;
            leases.has_names |= info.names;
            leases.cached_until = info.grant.as_ref().map(|_| Instant::now() + DIRECTORY_LEASE_USED);
        }
    }

    fn release(&mut self, inode: InodeId, names: bool, mode: bool, seen: Serial) -> Release {
        let leases = self.inodes.entry(inode).or_default();
        leases.serial = leases.serial.max(seen);
        leases.has_names &= !names;
        leases.cached_until.take_if(|_| mode);
        let (serial, (forget, abandon, follows, writer_report, long_write_report)) =
            (leases.serial, Default::default());
        self.entries.retain(|_, &mut it| it != inode || !names);
        Release { inode, serial, names, mode, forget, abandon, follows, writer_report, long_write_report }
    }

    fn release_directory(&mut self, inode: InodeId) -> Option<Release> {
        self.inodes.get(&inode)?.cached_until?;
        Some(self.release(inode, false, true, Serial(0)))
    }
}

struct Rank {
    number: usize,
    root: InodeId,
    caller: Caller<Meta>,
    client: ClientId,
    joined: Serial,
    sequence: AtomicU64,
    cache: Mutex<Cache>,
}

impl Rank {
    async fn join(number: usize, root: InodeId, [poller, caller]: [Caller<Meta>; 2]) -> Result<Arc<Self>> {
        let (client, (floor, appends, claims, predecessors)) = (ClientId(rand::random()), Default::default());
        let newest_level = FormatLevel::NEWEST;
        let join = Join { client, floor, appends, claims, is_last_page: true, predecessors, newest_level };
        let Reply::Joined(reply) = poller.call(&Request::Join(join), LIMIT).await?? else {
            bail!("cannot join")
        };
        caller.ready().await?;
        let (joined, (sequence, cache)) = (reply.join_serial, Default::default());
        let rank = Arc::new(Self { number, root, caller, client, joined, sequence, cache });
        runtime().spawn(rank.clone().answer_recalls(poller));
        Ok(rank)
    }

    fn cache(&self) -> MutexGuard<'_, Cache> {
        self.cache.lock().expect("a rank does not panic")
    }

    async fn answer_recalls(self: Arc<Self>, poller: Caller<Meta>) {
        let (client, join_serial) = (self.client, self.joined);
        let mut poll = Poll { client, join_serial, received: Serial(0), releases: Vec::new() };
        loop {
            let (notices, takes_releases) = match poller.call(&Request::Poll(poll.clone()), LIMIT).await {
                Ok(Ok(Reply::Notices { notices, takes_releases, .. })) => (notices, takes_releases),
                Ok(Err(Error::SessionEnded)) => return,
                _ => continue,
            };
            REQUESTS.fetch_add(u64::from(!notices.is_empty()), Relaxed);
            poll.releases.clear();
            for notice in notices {
                poll.received = notice.serial();
                let Notice::Recall(it) = notice else { continue };
                let release = self.cache().release(it.inode, it.names, it.mode, it.serial);
                let (release, rank) = (Release { forget: it.unlinked, ..release }, self.clone());
                if takes_releases {
                    poll.releases.push(release);
                } else {
                    runtime().spawn(async move { rank.call(vec![release], Operation::Release).await });
                }
            }
        }
    }

    async fn call(&self, releases: Vec<Release>, operation: Operation) -> Response {
        let (client, join_serial, sequence) = (self.client, self.joined, self.sequence.fetch_add(1, Relaxed));
        let oldest_in_flight = sequence.saturating_sub(8);
        let call =
            Call { client, join_serial, sequence, oldest_in_flight, releases, operation, withdraw: false };
        let request = Request::CallAsWitness(call);
        loop {
            REQUESTS.fetch_add(1, Relaxed);
            let reply = match self.caller.call(&request, LIMIT).await {
                Err(_) | Ok(Err(Error::Busy | Error::NotLeader)) => continue,
                Ok(response) => response?,
            };
            let Reply::Positioned { reply, .. } = reply else { return Err(Error::Invalid) };
            let reply = catena_wire::encoding::decode(&reply).map_err(|_| Error::Invalid)?;
            match &reply {
                Reply::InodeInfo(info) => self.cache().apply(info),
                Reply::Created(it) => {
                    [&it.info, &it.parent].into_iter().for_each(|it| self.cache().apply(it))
                }
                _ => {}
            }
            return Ok(reply);
        }
    }

    /// A `GETATTR`. A permission check needs no times.
    async fn getattr(&self, inode: InodeId, is_check: bool) -> Result<(), Error> {
        let is_known = |it: &Leases| {
            it.has_names && (is_check || it.cached_until.is_some_and(|end| Instant::now() < end))
        };
        if !self.cache().inodes.get(&inode).is_some_and(is_known) {
            let unsynced = Default::default();
            self.call(Vec::new(), Operation::Acquire { inode, want: Want::Status, unsynced }).await?;
        }
        Ok(())
    }

    async fn find(&self, parent: InodeId, name: &str) -> Result<InodeId, Error> {
        self.getattr(parent, true).await?;
        if let Some(&inode) = self.cache().entries.get(&(parent, name.into())) {
            return Ok(inode);
        }
        let lookup = Operation::Lookup { parent, name: name.into(), want: Want::Name };
        self.record_entry(parent, name, self.call(Vec::new(), lookup).await?)
    }

    fn record_entry(&self, parent: InodeId, name: &str, reply: Reply) -> Result<InodeId, Error> {
        let inode = match reply {
            Reply::InodeInfo(info) => info.inode,
            Reply::Created(created) => created.info.inode,
            _ => return Err(Error::Invalid),
        };
        let mut cache = self.cache();
        if cache.inodes[&inode].has_names {
            cache.entries.insert((parent, name.into()), inode);
        }
        Ok(inode)
    }

    async fn walk(&self, path: &[&str]) -> Result<InodeId, Error> {
        let mut inode = self.root;
        for name in path {
            inode = self.find(inode, name).await?;
        }
        Ok(inode)
    }

    async fn create(&self, parent: InodeId, name: &str, kind: Kind) -> Result<InodeId, Error> {
        match self.find(parent, name).await {
            Err(Error::NotFound) => self.getattr(parent, true).await?,
            found => return Err(found.err().unwrap_or(Error::Exists)),
        }
        let (uid, gid, device, target, wants_ownership, unsynced) = Default::default();
        let (permissions, renew_parent) = (0o755, true);
        let inode =
            NewInode { kind, permissions, uid, gid, device, target, wants_ownership, renew_parent, unsynced };
        let releases = Vec::from_iter(self.cache().release_directory(parent));
        let reply = self.call(releases, Operation::Create { parent, name: name.into(), inode }).await?;
        self.record_entry(parent, name, reply)
    }

    /// Python's `os.makedirs`, with `exist_ok`.
    async fn makedirs(&self, [top, name]: [&str; 2]) -> Result<()> {
        self.getattr(self.walk(&[top]).await?, false).await?;
        match self.create(self.walk(&[top]).await?, name, Kind::Directory).await {
            Err(Error::Exists) => Ok(self.getattr(self.walk(&[top, name]).await?, false).await?),
            outcome => Ok(outcome.map(drop)?),
        }
    }

    /// The kernel has checked the directory and found the name. This is its last check, and the client's releases.
    async fn prepare_to_take(&self, parent: InodeId, inode: InodeId) -> Result<Vec<Release>> {
        self.getattr(parent, true).await?;
        let mut cache = self.cache();
        Ok(Vec::from_iter(cache.release_directory(parent).into_iter().chain([cache.release(
            inode,
            true,
            false,
            Serial(0),
        )])))
    }

    async fn rename(&self, directory: &[&str], name: &str, new_name: &str) -> Result<()> {
        let [parent, new_parent] = [self.walk(directory).await?, self.walk(directory).await?];
        let inode = self.find(parent, name).await?;
        ensure!(self.find(parent, new_name).await == Err(Error::NotFound), "{new_name} exists");
        self.getattr(parent, true).await?;
        let (name, new_name, mode, requester) =
            (name.into(), new_name.into(), RenameMode::Replace, Requester::ROOT);
        let rename = Operation::Rename { parent, name, new_parent, new_name, mode, requester };
        Ok(self.call(self.prepare_to_take(parent, inode).await?, rename).await.map(drop)?)
    }

    async fn unlink(&self, directory: &[&str], name: &str) -> Result<()> {
        let parent = self.walk(directory).await?;
        let mut releases = self.prepare_to_take(parent, self.find(parent, name).await?).await?;
        releases.iter_mut().for_each(|it| it.forget = it.names);
        let (name, renew_parent, requester) = (name.into(), releases.len() > 1, Requester::ROOT);
        let remove = Operation::Remove { parent, name, directory: false, renew_parent, requester };
        Ok(self.call(releases, remove).await.map(drop)?)
    }

    async fn list(&self, directory: &[&str]) -> Result<usize> {
        let (directory, mut after, mut count) = (self.walk(directory).await?, 0, 0);
        loop {
            let Reply::Listing(page) =
                self.call(Vec::new(), Operation::List { directory, after, limit: 1024 }).await?
            else {
                bail!("that is no listing")
            };
            (after, count) = (page.entries.last().map_or(after, |it| it.cookie), count + page.entries.len());
            if page.is_last_page {
                return Ok(count);
            }
        }
    }

    async fn lock(&self, inode: InodeId, kind: LockKind) -> Result<()> {
        let lock = Lock { flock: true, owner: 1, pid: 1, kind, first: 0, last: u64::MAX };
        loop {
            match self
                .call(Vec::new(), Operation::Lock { inode, lock, wait: true, detect_deadlock: false })
                .await
            {
                Err(Error::WouldBlock) => {}
                outcome => return Ok(outcome.map(drop)?),
            }
        }
    }

    async fn take_step(&self, step: Step, top: &str, size: usize) -> Result<()> {
        let (own, part) = (self.number.to_string(), format!("{}.part", self.number));
        let (draft, published) = ([top, "draft"], [top, "final"]);
        match step {
            Step::Prepare => self.walk(&[top]).await.map(drop)?,
            Step::Makedirs => self.makedirs(draft).await?,
            Step::Create => self.create(self.walk(&draft).await?, &part, Kind::File).await.map(drop)?,
            Step::Rename => self.rename(&draft, &part, &own).await?,
            Step::Publish if self.number == 0 => self.rename(&[top], "draft", "final").await?,
            Step::Publish => {}
            Step::List => ensure!(self.list(&published).await? == size, "a listing lacks names"),
            Step::Open => {
                self.walk(&[top, "final", &((self.number + 1) % size).to_string()]).await.map(drop)?
            }
            Step::Unlink => self.unlink(&published, &own).await?,
            Step::LockShared | Step::LockExclusive => {
                let (inode, is_shared) = (self.walk(&[top]).await?, matches!(step, Step::LockShared));
                self.lock(inode, if is_shared { LockKind::Read } else { LockKind::Write }).await?;
                self.lock(inode, LockKind::Unlock).await?;
            }
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Prepare,
    Makedirs,
    Create,
    Rename,
    Publish,
    List,
    Open,
    Unlink,
    LockShared,
    LockExclusive,
}

fn all<T: Send + 'static>(
    tasks: impl Iterator<Item = impl Future<Output = Result<T>> + Send + 'static>,
) -> Result<Vec<T>> {
    let tasks = Vec::from_iter(tasks.map(|task| runtime().spawn(task)));
    tasks.into_iter().map(|task| runtime().block_on(task)?).collect()
}

impl Rig {
    pub fn ranks(&self) -> Result<()> {
        use Step::*;
        let (endpoint, leader, mut ranks) = (self.lab.endpoint(Role::Client)?, self.leader()?, Vec::new());
        let connect = |()| Caller::new(&endpoint, self.lab.plan().address(leader));
        for numbers in Vec::from_iter(0..self.clients).chunks(JOINING_AT_ONCE) {
            let join = |&number| Rank::join(number, self.volume.root(), [(); 2].map(connect));
            ranks.extend(all(numbers.iter().map(join))?);
        }
        let (top, size) = (format!("job-{:x}", rand::random::<u32>()), ranks.len());
        let process = [self.lab.process_id(leader).context("the leader has gone")?];
        self.directory(&top)?;
        for step in
            [Prepare, Makedirs, Create, Rename, Publish, List, Open, Unlink, LockShared, LockExclusive]
        {
            if step != Create && step != Unlink {
                std::thread::sleep(PAUSE);
            }
            let (began, spent, requests) = (Instant::now(), processor_time(&process), REQUESTS.load(Relaxed));
            let take_step = |rank: &Arc<Rank>| {
                let (rank, top) = (rank.clone(), top.clone());
                async move { rank.take_step(step, &top, size).await }
            };
            all(ranks.iter().map(take_step))?;
            let (took, spent) = (began.elapsed().as_secs_f64(), processor_time(&process) - spent);
            let requests = (REQUESTS.load(Relaxed) - requests) as f64 / size as f64;
            let micros = spent.as_micros() / size as u128;
            println!(
                "{step:?}: {took:.2} s. For each rank: {requests:.1} requests, and {micros} µs of meta's time"
            );
        }
        let leave = |rank: Arc<Rank>| async move { Ok(rank.call(Vec::new(), Operation::Leave).await?) };
        all(ranks.into_iter().map(leave)).map(drop)
    }
}
