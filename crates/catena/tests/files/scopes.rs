//! Limited credentials in the hands of someone who writes his own client, and of someone who does not.

use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use catena_client::{AttributeChanges, Client, Config, OpenOptions, ROOT};
use catena_lab::Options;
use catena_types::{
    Chain, CheckKind, ChunkId, ClientId, Epoch, InodeId, Patch, Payload, Refusal, RequestId, Version, Write,
};
use catena_wire::manager::{self, Manager};
use catena_wire::meta::{self, Error, Meta, Operation, Reply, Serial, VolumeId, Want};
use catena_wire::{Caller, Credentials, Endpoint, Lane, LanePool, LeaderClient, storage};

use crate::cluster::*;

const TIMEOUT: Duration = Duration::from_secs(30);
const CONTENTS: &[u8] = b"precious";

/// Three volumes with a file in each. The last is at `/teams/ours`.
struct Site {
    cluster: Cluster,
    owner: Client,
    files: [InodeId; 3],
    teams: InodeId,
}

impl Site {
    fn up() -> Self {
        let cluster = Cluster::with(Options {
            servers: Some(3),
            drives: Some(1),
            volumes: Some(3),
            ..Options::default()
        });
        let owner = cluster.client();
        let files = [0, 1, 2].map(|volume| {
            let (attributes, handle) =
                owner.create(VolumeId(volume).root(), b"file", CREATOR, WRITE).unwrap();
            owner.write(handle, 0, CONTENTS).and_then(|_| owner.release(handle)).unwrap();
            attributes.inode
        });
        owner.graft(ROOT, b"volume-1", VolumeId(1)).unwrap();
        let teams = owner.mkdir(ROOT, b"teams", CREATOR).unwrap().inode;
        owner.mkdir(teams, b"theirs", CREATOR).unwrap();
        owner.graft(teams, b"ours", VolumeId(2)).unwrap();
        Self { cluster, owner, files, teams }
    }

    fn credentials(&self, verb: &str, arguments: &[&str]) {
        let mut catena = Command::new(env!("CARGO_BIN_EXE_catena"));
        let output =
            catena.args(["credentials", verb]).arg(self.cluster.directory().credentials()).args(arguments);
        assert!(output.output().unwrap().status.success());
    }

    fn issue(&self, limits: &[&str]) -> PathBuf {
        let path = self.cluster.directory().root().join(limits.concat());
        self.credentials("issue", &[&["client", "--out", path.to_str().unwrap()], limits].concat());
        path
    }

    fn raw(&self, limits: &[&str]) -> Raw {
        let endpoint = Endpoint::new(Credentials::load(&self.issue(limits)).unwrap());
        Raw { manager: LeaderClient::new(&endpoint, &self.cluster.plan().managers()), endpoint }
    }

    /// Where each file's bytes are, which is no secret worth relying on.
    fn chunks(&self) -> [(Chain, ChunkId); 3] {
        let raw = self.raw(&["--write=all"]);
        self.files.map(|inode| {
            let mut session = raw.join(VolumeId::of(inode));
            let Ok(Reply::InodeInfo(info)) =
                session.call(Operation::Acquire { inode, want: Want::Read, unsynced: Default::default() })
            else {
                panic!()
            };
            session.call(Operation::Leave).unwrap();
            let place = info.grant.unwrap().1.place(0).unwrap();
            let manager::Response::Chains(chains) = raw.ask(&manager::Request::Chains(vec![place.chain]))
            else {
                panic!()
            };
            (chains[0].unpack().unwrap(), place.chunk(inode, 0))
        })
    }
}

struct Raw {
    endpoint: Endpoint,
    manager: LeaderClient<Manager>,
}

struct Session {
    caller: Caller<Meta>,
    client: ClientId,
    joined: Serial,
    sequence: u64,
}

impl Raw {
    fn ask(&self, request: &manager::Request) -> manager::Response {
        self.manager.call_blocking(request, TIMEOUT, Instant::now() + TIMEOUT).unwrap()
    }

    fn metas(&self) -> Vec<manager::MetaServer> {
        let manager::Response::Metas(metas) = self.ask(&manager::Request::Metas) else { panic!() };
        metas
    }

    fn join(&self, volume: VolumeId) -> Session {
        let server = self.metas().into_iter().find(|meta| meta.volume == u32::from(volume.0)).unwrap();
        let (caller, client) = (Caller::new(&self.endpoint, server.address), ClientId(rand::random()));
        let mut session = Session { caller, client, joined: Serial(0), sequence: 0 };
        let join = meta::Join {
            client,
            floor: None,
            claims: vec![],
            appends: vec![],
            is_last_page: true,
            predecessors: Vec::new(),
            newest_level: catena_types::FormatLevel::NEWEST,
        };
        let Ok(Reply::Joined(joined)) = session.ask(meta::Request::Join(join)) else { panic!() };
        session.joined = joined.join_serial;
        session
    }

    fn lane(&self, chain: &Chain, member: usize) -> (Lane, storage::Route) {
        let (member, deadline) = (chain.members[member], Instant::now() + TIMEOUT);
        let mut lane = LanePool::new(&self.endpoint).get(member.address, deadline).unwrap();
        lane.set_deadline(deadline);
        (lane, storage::Route { chain: chain.id, version: chain.version, target: member.target })
    }
}

impl Session {
    fn ask(&self, request: meta::Request) -> meta::Response {
        self.caller.call_blocking(&request, TIMEOUT).unwrap()
    }

    fn call(&mut self, operation: Operation) -> meta::Response {
        self.sequence += 1;
        let Self { client, joined, sequence, .. } = *self;
        self.ask(meta::Request::Call(meta::Call {
            client,
            join_serial: joined,
            sequence,
            oldest_in_flight: 0,
            releases: vec![],
            operation,
            withdraw: false,
        }))
    }
}

fn is_allowed(lane: &mut Lane, request: &storage::Request, bytes: &[u8]) -> std::io::Result<bool> {
    lane.queue(request).and_then(|()| lane.send_bytes(bytes))?;
    match lane.receive()? {
        storage::Response::Refused(Refusal::Forbidden) => Ok(false),
        storage::Response::Data(data) => {
            lane.receive_bytes(&mut vec![0; data.length as usize]).map(|()| true)
        }
        storage::Response::Written { .. } => Ok(true),
        other => panic!("{request:?} got {other:?}"),
    }
}

fn whole(route: storage::Route, chunk: ChunkId) -> storage::Read {
    storage::Read {
        route,
        chunk,
        offset: 0,
        length: 100,
        cached_version: None,
        verify: false,
        is_hot: false,
        is_settled: false,
    }
}

/// Sends the header of a write that replaces `chunk` with `payload`.
fn begin_write(raw: &Raw, chain: &Chain, chunk: ChunkId, payload: &Payload) -> Lane {
    let (mut lane, route) = raw.lane(chain, 0);
    let patch = Patch::replace(payload.bytes().len() as u32);
    let operation = catena_types::Operation::Patch { patch, create: true };
    let request = RequestId { client: ClientId(rand::random()), sequence: 1 };
    let write = Write {
        request,
        chunk,
        epoch: Epoch(u64::MAX),
        floor: Version::default(),
        operation,
        part: Default::default(),
    };
    lane.send(&storage::Request::write(route, write, payload, CheckKind::Xxh3)).unwrap();
    lane
}

fn is_written(lane: &mut Lane, rest: &[u8]) -> bool {
    lane.send_bytes(rest).is_ok() && matches!(lane.receive(), Ok(storage::Response::Written { .. }))
}

#[test]
fn a_client_that_trickles_its_writes_holds_up_no_other_volume_and_commits_nothing_once_revoked() {
    let site = Site::up();
    let (attacker, chunks) = (site.raw(&["--write=2"]), site.chunks());
    let payloads = [4 << 20, 128 << 10].map(|bytes| Payload::checksummed(0, vec![9; bytes].into()));
    let (chain, chunk) = (&chunks[2].0, |volume: usize, index| ChunkId { index, ..chunks[volume].1 });
    let begin = |index| {
        let payload = &payloads[usize::from(index >= 30)];
        (begin_write(&attacker, chain, chunk(2, index), payload), &payload.bytes()[..])
    };
    let mut open = Vec::from_iter((10..50).map(begin));
    let mut trickle = || {
        open.retain_mut(|(lane, rest)| lane.send_bytes(rest.split_off(..1).unwrap()).is_ok());
        std::thread::sleep(Duration::from_millis(100));
    };
    (0..5).for_each(|_| trickle());

    for (volume, limits) in [(0, "--write=all"), (1, "--write=1")] {
        let honest = site.raw(&[limits]);
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                let write =
                    |it| is_written(&mut begin_write(&honest, chain, chunk(volume, 9), it), it.bytes());
                payloads.iter().all(write)
            });
            while !writer.is_finished() {
                trickle();
            }
            assert!(writer.join().unwrap(), "a write to volume {volume} was refused");
        });
    }

    site.credentials("revoke", &[&attacker.endpoint.credentials.claims().id.to_string()]);
    eventually("the head knows of the revocation", || {
        trickle();
        LanePool::new(&attacker.endpoint).get(chain.members[0].address, Instant::now() + TIMEOUT).is_err()
    });
    assert!(!open.iter_mut().any(|(lane, rest)| is_written(lane, rest)));
}

#[test]
fn storage_servers_and_the_manager_enforce_limits_and_revocations() {
    use catena_types::Operation::{Delete, Fence};
    let site = Site::up();
    let (raw, chunks) = (site.raw(&["--read=1", "--write=2"]), site.chunks());
    let patch = catena_types::Operation::Patch { patch: Patch::replace(5), create: true };
    for (volume, (chain, chunk)) in chunks.iter().cloned().enumerate() {
        // The middle and the tail would relay a write to the head, under their own credentials.
        for (mut lane, route) in [0, 1, 2].map(|member| raw.lane(&chain, member)) {
            let read = whole(route, chunk);
            for request in [
                storage::Request::Read(read),
                storage::Request::ReadUnlessOverloaded { read, max_readers: 99, max_fellow_readers: None },
            ] {
                assert_eq!(is_allowed(&mut lane, &request, b"").unwrap(), volume > 0, "{request:?}");
            }
            let list = storage::Request::List { route, after: None, limit: 9 };
            assert!(!is_allowed(&mut lane, &list, b"").unwrap());
            let fence = ChunkId::fence_of(chunk.inode);
            for (chunk, operation, bytes) in
                [(chunk, Delete, &b""[..]), (fence, Fence, b""), (chunk, patch, b"wrong")]
            {
                let request = RequestId { client: ClientId(rand::random()), sequence: 1 };
                let write = Write {
                    request,
                    chunk,
                    epoch: Epoch(u64::MAX),
                    floor: Version::default(),
                    operation,
                    part: Default::default(),
                };
                let payload = Payload::checksummed(0, bytes.into());
                let request = storage::Request::write(route, write, &payload, CheckKind::Xxh3);
                let is_own_patch = volume == 2 && operation == patch;
                assert_eq!(is_allowed(&mut lane, &request, bytes).unwrap(), is_own_patch, "{request:?}");
            }
        }
    }
    assert_eq!(load(&site.cluster.client(), "file"), CONTENTS);

    let abandon = manager::Request::Admin(manager::Admin::Abandon(vec![]));
    for request in [manager::Request::Status, manager::Request::Volume(0), manager::Request::Backup, abandon]
    {
        assert!(matches!(raw.ask(&request), manager::Response::Refused(_)), "{request:?}");
    }
    assert!(raw.metas().iter().all(|meta| meta.usage.is_some() == (meta.volume > 0)));

    let (session, (mut lane, route)) = (raw.join(VolumeId(2)), raw.lane(&chunks[1].0, 0));
    site.credentials("revoke", &[&raw.endpoint.credentials.claims().id.to_string()]);
    let read = storage::Request::Read(whole(route, chunks[1].1));
    eventually("an open lane is cut", || is_allowed(&mut lane, &read, b"").is_err());
    eventually("meta turns it away", || {
        let outcome = session.caller.call_blocking(&meta::Request::Usage, TIMEOUT);
        outcome.is_err_and(|error| error.to_string().contains("have been revoked"))
    });
    store(&site.owner, "later", CONTENTS);
}

/// One of each kind of call that changes a file, or that would hold up its writers.
fn changes(inode: InodeId) -> Vec<Operation> {
    let (parent, name, epoch) = (VolumeId::of(inode).root(), || b"file".to_vec(), Epoch(1));
    let (kind, target, own, renew_parent) = (meta::Kind::File, None, true, false);
    let new = meta::NewInode {
        kind,
        permissions: 0,
        uid: 0,
        gid: 0,
        device: 0,
        target,
        unsynced: Default::default(),
        wants_ownership: own,
        renew_parent,
    };
    let (bound, discarded, then) = (Default::default(), vec![], meta::AfterCommit::Abandon);
    vec![
        Operation::Acquire { inode, want: Want::Own, unsynced: Default::default() },
        Operation::Acquire { inode, want: Want::Write, unsynced: Default::default() },
        Operation::Lookup { parent, name: name(), want: Want::Own },
        Operation::Create { parent, name: b"new".into(), inode: new },
        Operation::Link { inode, parent, name: b"new".into() },
        Operation::Remove {
            parent,
            name: name(),
            directory: false,
            renew_parent: false,
            requester: meta::Requester::ROOT,
        },
        Operation::Rename {
            parent,
            name: name(),
            new_parent: parent,
            new_name: b"new".into(),
            mode: meta::RenameMode::Replace,
            requester: meta::Requester::ROOT,
        },
        Operation::Graft { parent, name: b"new".into(), volume: VolumeId(9), needs_lock: false },
        Operation::SetAttributes {
            inode,
            changes: meta::AttributeChanges { size: Some(0), ..Default::default() },
        },
        Operation::SetXattr { inode, name: name(), value: "x".into(), mode: meta::XattrMode::Any },
        Operation::RemoveXattr { inode, name: name() },
        Operation::Commit(meta::Commit {
            inode,
            epoch,
            size: 9,
            gaps_end: 0,
            modified: None,
            bound,
            discarded,
            after: then,
            emptied: Vec::new(),
            has_only_appended: false,
            owes_stores: false,
        }),
        Operation::RequestQuota { inode, epoch, allocated_bytes: 9, copied_bytes: 0, room: None },
        Operation::Reserve { inode, epoch, bytes: 0..9 },
        Operation::FinishWrite { inode, reserved: None },
        Operation::Append { inode, bytes: "x".into() },
        Operation::OrderAppend { inode, bytes: "x".into(), oldest_pending: None },
    ]
}

#[test]
fn meta_enforces_limits_and_shows_only_the_way_to_a_clients_own_volumes() {
    let site = Site::up();
    let (raw, [hidden, readable, _]) = (site.raw(&["--read=1", "--write=2"]), site.files);
    let [mut passer, mut reader] = [0, 1].map(|volume| raw.join(VolumeId(volume)));
    for (session, inode, refusal) in
        [(&mut passer, hidden, Error::Forbidden), (&mut reader, readable, Error::ReadOnly)]
    {
        for operation in changes(inode) {
            assert_eq!(session.call(operation.clone()), Err(refusal), "{operation:?}");
        }
        // A join is another way to append.
        let appends = vec![meta::PendingAppend {
            inode,
            sequence: 1,
            serial: Serial(1),
            bytes: "x".into(),
            direct_length: None,
        }];
        let join = meta::Join {
            client: session.client,
            floor: Some(session.joined),
            claims: vec![],
            appends,
            is_last_page: true,
            predecessors: Vec::new(),
            newest_level: catena_types::FormatLevel::NEWEST,
        };
        assert_eq!(session.ask(meta::Request::Join(join)), Err(Error::Forbidden));
        assert_eq!(session.ask(meta::Request::Backup { from: 0 }), Err(Error::NeedsAdmin));
    }
    let lock = meta::Lock { flock: true, owner: 1, kind: meta::LockKind::Read, first: 0, last: 9, pid: 0 };
    assert_eq!(
        reader.call(Operation::Lock { inode: readable, lock, wait: false, detect_deadlock: false }),
        Err(Error::MayNotLock)
    );

    let theirs = site.owner.lookup(site.teams, b"theirs").unwrap().inode;
    let look_up = |parent, name: &str| Operation::Lookup { parent, name: name.into(), want: Want::Name };
    for operation in [
        look_up(ROOT, "file"),
        look_up(ROOT, "no such file"),
        look_up(site.teams, "theirs"),
        look_up(theirs, ".."),
        Operation::Acquire { inode: hidden, want: Want::Name, unsynced: Default::default() },
        Operation::List { directory: theirs, after: 0, limit: 9 },
        Operation::ListXattrs { inode: ROOT },
    ] {
        assert_eq!(passer.call(operation.clone()), Err(Error::Forbidden), "{operation:?}");
    }
    for request in [meta::Request::Usage, meta::Request::FilesOnChains { chains: vec![], after: None }] {
        assert_eq!(passer.ask(request), Err(Error::Forbidden));
    }
    site.owner.mkdir(ROOT, b"follows teams", CREATOR).unwrap();
    let Ok(Reply::Listing(listing)) = passer.call(Operation::List { directory: ROOT, after: 0, limit: 9 })
    else {
        panic!()
    };
    let names = Vec::from_iter(listing.entries.iter().map(|entry| str::from_utf8(&entry.name).unwrap()));
    assert_eq!(names, ["volume-1", "teams"]);
    let walk = Operation::LookupWithPrefetch {
        parent: ROOT,
        name: b"teams".into(),
        expected_cookie: listing.entries[1].cookie,
        ahead: 9,
        scan_cursor: Some(0),
    };
    assert!(matches!(passer.call(walk), Ok(Reply::Found(found)) if found.following.is_empty()));

    let client =
        Client::connect(Config::new(site.issue(&["--read=1", "--write=2"]), site.cluster.plan().managers()))
            .unwrap();
    let ours = client.lookup(client.lookup(ROOT, b"teams").unwrap().inode, b"ours").unwrap().inode;
    let (_, handle) = client.create(ours, b"new", CREATOR, WRITE).unwrap();
    client.write(handle, 0, CONTENTS).and_then(|_| client.release(handle)).unwrap();
    let handle = client.open(readable, OpenOptions::default()).unwrap();
    assert_eq!(File { client: client.clone(), inode: readable, handle }.contents(), CONTENTS);
    assert_eq!(errno(client.open(readable, WRITE)), Some(libc::EROFS));
    assert_eq!(errno(client.open(hidden, OpenOptions::default())), Some(libc::EACCES));
}

#[test]
fn a_hundred_hosts_can_share_one_limited_credentials_file() {
    let site = Site::up();
    let config = Config::new(site.issue(&["--read=1", "--write=2"]), site.cluster.plan().managers());
    let (directory, record) = (VolumeId(2).root(), pattern(0, 100 << 10));
    let append = OpenOptions::from_flags(libc::O_WRONLY | libc::O_APPEND);
    let hosts = Vec::from_iter((0..100).map(|_| Client::connect(config.clone()).unwrap()));
    let work = |number: usize, host: &Client| {
        let input = host.open(site.files[1], OpenOptions::from_flags(libc::O_RDONLY)).unwrap();
        let mut found = [0; CONTENTS.len()];
        host.read(input, 0, &mut found).unwrap();
        assert_eq!(found, CONTENTS);
        let (_, own) = host.create(directory, number.to_string().as_bytes(), CREATOR, WRITE).unwrap();
        host.write(own, 0, &record).and_then(|_| host.release(own)).unwrap();
        let log = host.open(site.files[2], append).unwrap();
        host.append(log, &record).and_then(|_| host.release(log)).unwrap();
        host.shutdown().unwrap();
    };
    std::thread::scope(|scope| {
        for (number, host) in hosts.iter().enumerate() {
            scope.spawn(move || work(number, host));
        }
    });
    assert_eq!(site.owner.getattr(site.files[2]).unwrap().size as usize, CONTENTS.len() + 100 * record.len());
}

/// Joins with a position that the volume has never reached. Returns whether its leader still serves.
fn survives_a_false_witness(raw: &Raw, volume: VolumeId) -> bool {
    let session = raw.join(volume);
    let join = meta::Join {
        client: session.client,
        floor: Some(session.joined),
        claims: vec![],
        appends: vec![],
        is_last_page: true,
        predecessors: Vec::new(),
        newest_level: catena_types::FormatLevel::NEWEST,
    };
    let honest =
        session.ask(meta::Request::JoinAsWitness { join: join.clone(), seen: None, signature: None });
    let Ok(Reply::Positioned { mut position, signature, .. }) = honest else { panic!("{honest:?}") };
    (position.term_id, position.lineage.revision) = (!position.term_id, u64::MAX);
    let statement =
        format!("log {} reached {} in term {}", position.lineage.lineage_id, u64::MAX, position.term_id);
    for signature in [None, signature, raw.endpoint.credentials.sign(statement.as_bytes())] {
        let request = meta::Request::JoinAsWitness { join: join.clone(), seen: Some(position), signature };
        let _ = session.caller.call_blocking(&request, TIMEOUT);
    }
    matches!(session.caller.call_blocking(&meta::Request::Usage, TIMEOUT), Ok(Ok(_)))
}

#[test]
fn a_reader_cannot_stop_a_volume_by_claiming_to_have_seen_later_changes() {
    let site = Site::up();
    assert!(survives_a_false_witness(&site.raw(&["--read=1"]), VolumeId(1)));
}

#[test]
fn a_writer_cannot_stop_its_volume_by_claiming_to_have_seen_later_changes() {
    let site = Site::up();
    assert!(survives_a_false_witness(&site.raw(&["--write=1"]), VolumeId(1)), "the volume has stopped");
}

impl Site {
    /// Gives volume 2 a quota, and stores chunks of this generation in it until that is refused.
    fn overfill(&self, quota_bytes: u64, generation: u64) -> (Raw, Chain, ChunkId) {
        let (raw, (chain, chunk)) = (self.raw(&["--write=2"]), self.chunks()[2].clone());
        self.cluster.printed("quota", &["--volume=2", &format!("--bytes={quota_bytes}")]);
        let payload = Payload::checksummed(0, vec![9; 4 << 20].into());
        let mut chunk = ChunkId { generation, ..chunk };
        eventually("the writer is refused", || {
            chunk.index += 1;
            std::thread::sleep(Duration::from_millis(50));
            !is_written(&mut begin_write(&raw, &chain, chunk, &payload), payload.bytes())
        });
        (raw, chain, chunk)
    }

    fn limited_client(&self, limits: &[&str]) -> Client {
        Client::connect(Config::new(self.issue(limits), self.cluster.plan().managers())).unwrap()
    }
}

#[test]
fn chunks_far_beyond_a_quota_are_refused_by_the_relay_too_and_hold_up_no_other_volume() {
    let site = Site::up();
    let (raw, chain, chunk) = site.overfill(1 << 20, 1 << 60);
    let (session, (_, route)) = (raw.join(VolumeId(2)), raw.lane(&chain, 0));
    let payload = Payload::checksummed(0, CONTENTS.into());
    let operation =
        catena_types::Operation::Patch { patch: Patch::replace(CONTENTS.len() as u32), create: true };
    eventually("the relay refuses", || {
        let request = RequestId { client: ClientId(rand::random()), sequence: 1 };
        let write = Write {
            request,
            chunk,
            epoch: Epoch(u64::MAX),
            floor: Version::default(),
            operation,
            part: Default::default(),
        };
        let relayed = meta::RelayedWrite {
            write,
            checksums: Vec::new(),
            checks: payload.checks(CheckKind::Xxh3, write.chunk).into_fields().1,
            bytes: CONTENTS.into(),
        };
        session.ask(meta::Request::Relay { route, write: Some(relayed) })
            == Ok(Reply::Relayed(Some(storage::Response::Refused(Refusal::Busy))))
    });
    for (client, volume) in [(&site.limited_client(&["--write=1"]), 1), (&site.owner, 2)] {
        let handle = client.open(site.files[volume], WRITE).unwrap();
        client.write(handle, 0, b"P").and_then(|_| client.release(handle)).unwrap();
    }
}

#[test]
fn a_limited_writer_waits_out_the_garbage_that_takes_its_volume_far_beyond_the_quota() {
    let site = Site::up();
    site.overfill(8 << 20, 1);
    let (client, data) = (site.limited_client(&["--write=2"]), vec![7; 6 << 20]);
    for _ in 0..3 {
        let (_, handle) = client.create(VolumeId(2).root(), b"checkpoint", CREATOR, WRITE).unwrap();
        client.write(handle, 0, &data).and_then(|_| client.release(handle)).unwrap();
        client.unlink(VolumeId(2).root(), b"checkpoint").unwrap();
    }
}

#[test]
fn bytes_that_were_truncated_away_do_not_keep_a_limited_writer_waiting() {
    let site = Site::up();
    site.cluster.printed("quota", &["--volume=2", &format!("--bytes={}", 8 * MIB)]);
    let (data, mut files) = (pattern(1, CHUNK), Vec::new());
    let is_overfull = || {
        String::from_utf8_lossy(&site.cluster.run("status", &[]).stdout).contains("far more than its quota")
    };
    eventually("the chunks take far more than the quota", || {
        let name = format!("short-{}", files.len());
        let (file, handle) = site.owner.create(VolumeId(2).root(), name.as_bytes(), CREATOR, WRITE).unwrap();
        site.owner.write(handle, 0, &data).and_then(|_| site.owner.release(handle)).unwrap();
        site.owner
            .setattr(file.inode, None, AttributeChanges { size: Some(3), ..Default::default() })
            .unwrap();
        files.push(file.inode);
        std::thread::sleep(Duration::from_millis(50));
        is_overfull()
    });
    eventually("the truncated bytes have gone", || !is_overfull());
    let client = site.limited_client(&["--write=2"]);
    for file in files {
        let (handle, mut found) = (client.open(file, WRITE).unwrap(), [9; 8]);
        client.write(handle, 5, b"end").unwrap();
        assert_eq!(client.read(handle, 0, &mut found).unwrap(), found.len());
        assert_eq!(found[..], [&data[..3], b"\0\0end"].concat());
        client.release(handle).unwrap();
    }
}

#[test]
fn a_limited_writer_cannot_fill_the_drives_indexes_with_fences_and_tombstones() {
    use catena_types::Operation::{Delete, Fence};
    let site = Site::up();
    let (raw, (chain, chunk)) = (site.raw(&["--write=2"]), site.chunks()[2].clone());
    let (session, (mut lane, route)) = (raw.join(VolumeId(2)), raw.lane(&chain, 0));
    let inode = VolumeId(2).inode(1 << 40);
    for (chunk, operation) in [(ChunkId::fence_of(inode), Fence), (ChunkId { inode, ..chunk }, Delete)] {
        let request = RequestId { client: ClientId(rand::random()), sequence: 1 };
        let write = Write {
            request,
            chunk,
            epoch: Epoch(1),
            floor: Version::default(),
            operation,
            part: Default::default(),
        };
        let direct = storage::Request::Write { route, write, checksums: Vec::new(), checks: Vec::new() };
        assert!(!is_allowed(&mut lane, &direct, b"").unwrap(), "{operation:?} was stored");
        let write = Some(meta::RelayedWrite {
            write,
            checksums: Vec::new(),
            checks: Vec::new(),
            bytes: Default::default(),
        });
        assert_eq!(session.ask(meta::Request::Relay { route, write }), Err(Error::Forbidden));
    }
}

#[test]
fn a_writer_cannot_graft_a_volume_that_it_may_not_write() {
    let site = Site::up();
    let parent = VolumeId(1).root();
    let graft = |limits: &[&str]| {
        let operation =
            Operation::Graft { parent, name: b"theirs".into(), volume: VolumeId(2), needs_lock: false };
        site.raw(limits).join(VolumeId(1)).call(operation).err()
    };
    assert_eq!(graft(&["--write=1"]), Some(Error::Forbidden));
    assert_eq!(graft(&["--write=1", "--read=2"]), Some(Error::Forbidden));
    assert_eq!(errno(site.owner.lookup(parent, b"theirs")), Some(libc::ENOENT));
    assert_eq!(graft(&["--write=1,2"]), None);
}
