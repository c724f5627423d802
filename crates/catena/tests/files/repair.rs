//! Disks that are emptied, old, corrupt or gone, and a fleet that changes under its users.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::{JoinHandle, scope, spawn};
use std::time::Duration;

use catena_chunk_client::{ChunkClient, Deadline};
use catena_client::{Client, ROOT};
use catena_lab::{Goal, Kind, Node, Options};
use catena_types::{BLOCK_BYTES, ChainId};
use catena_wire::Role;
use catena_wire::manager::{ActivityKind, Status, TargetState, TargetStatus};

use crate::cluster::{CHUNK, Cluster, File, MIB, assert_same, eventually, load, pattern, store};
use crate::sharing::{Tail, record, while_watching};

pub const TIMEOUT: Duration = Duration::from_secs(120);
/// How long a call that must not finish is watched.
const WATCH: Duration = Duration::from_secs(1);
const BLOCK: usize = BLOCK_BYTES as usize;

pub fn server(index: u16) -> Node {
    Kind::Storage.node(index)
}

impl Cluster {
    pub fn of(servers: u16, drives: u16) -> Self {
        Self::with(Options { servers: Some(servers), drives: Some(drives), ..Options::default() })
    }

    pub fn now(&self) -> Status {
        self.status().unwrap()
    }

    pub fn drives(&self, index: u16) -> Vec<TargetStatus> {
        self.now().servers.into_iter().find(|it| it.name == server(index).to_string()).unwrap().targets
    }

    pub fn whole(&self) {
        self.wait(Goal::FullyReplicated, TIMEOUT).unwrap();
    }

    pub fn start_all(&self, servers: &[u16]) {
        servers.iter().for_each(|&index| self.start(server(index)).unwrap());
    }

    pub fn wipe_all(&self, servers: &[u16]) {
        servers.iter().for_each(|&index| self.wipe(server(index)).unwrap());
    }

    pub fn evict(&self, index: u16) {
        self.kill(server(index)).unwrap();
        eventually("it has left its chains", || self.drives(index).iter().all(|drive| drive.chains == 0));
    }

    pub fn assert_holds(&self, files: &[Vec<u8>]) {
        let client = self.client();
        files
            .iter()
            .enumerate()
            .for_each(|(name, bytes)| assert_same(&load(&client, &name.to_string()), bytes));
    }

    /// Flips one bit of a server's copy of these bytes.
    pub fn flip(&self, index: u16, bytes: &[u8]) {
        let path = self.directory().drive(server(index), 0).join("data-0");
        let at = fs::read(&path).unwrap().chunks(4096).position(|page| page == &bytes[..4096]).unwrap();
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&[bytes[0] ^ 1], at as u64 * 4096).unwrap();
        file.sync_all().unwrap();
    }

    fn members_of_a_chain_in_use(&self) -> Vec<u16> {
        let chunks = ChunkClient::new(&self.endpoint(Role::Admin).unwrap(), &self.plan().managers());
        let has_data =
            |chain: &ChainId| !chunks.list(*chain, None, 1, Deadline::default()).unwrap().is_empty();
        let chain = chunks.chain((0..).map(ChainId).find(has_data).unwrap()).unwrap();
        chain.members.iter().map(|member| self.plan().node_at(member.address).unwrap().index).collect()
    }

    pub fn has_repaired(&self, index: u16) -> bool {
        self.drives(index)[0].counters.repaired_chunks > 0
    }
}

/// Small files named by their numbers, enough of them to be on most chains.
pub fn populate(client: &Client, seed: u64) -> Vec<Vec<u8>> {
    let files: Vec<_> = (0..48).map(|name| pattern(seed * 100 + name, 3 * BLOCK + 77)).collect();
    files.iter().enumerate().for_each(|(name, bytes)| store(client, &name.to_string(), bytes));
    files
}

/// Overwrites and checks the files all through `fault`, and keeps `files` up to date.
pub fn under_load(client: &Client, files: &mut [Vec<u8>], fault: impl FnOnce() + Send) {
    let (is_over, rounds) = (AtomicBool::new(false), AtomicUsize::new(0));
    scope(|scope| {
        for (part, files) in files.chunks_mut(12).enumerate() {
            let (is_over, rounds) = (&is_over, &rounds);
            scope.spawn(move || {
                while !is_over.load(Relaxed) {
                    let (round, which) = (rounds.fetch_add(1, Relaxed), rand::random_range(0..files.len()));
                    let (file, bytes) =
                        (File::open(client, &(part * 12 + which).to_string()), &mut files[which]);
                    assert_same(&file.contents(), bytes);
                    let (offset, patch) = (rand::random_range(0..3 * BLOCK), pattern(round as u64, 5000));
                    file.write(offset, &patch);
                    bytes.resize(bytes.len().max(offset + patch.len()), 0);
                    bytes[offset..][..patch.len()].copy_from_slice(&patch);
                    file.close();
                    std::thread::sleep(Duration::from_millis(5));
                }
            });
        }
        // A fault may hold up every write for as long as it lasts. Each thread begins one round without ending any.
        let await_load = || {
            let begun = rounds.load(Relaxed);
            eventually("the load has made progress", || rounds.load(Relaxed) > begun + 4);
        };
        let outcome = scope.spawn(move || (await_load(), fault(), await_load())).join();
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
}

fn read_in_background(client: &Client, name: &str) -> JoinHandle<Result<Vec<u8>, i32>> {
    let file = File::open(client, name);
    spawn(move || file.try_read(0, MIB))
}

/// A running server replaces its small files by rename, and `cp` fails if a name that it has listed is gone.
pub fn copy_directory(from: &Path, to: &Path) {
    let copy = |_| {
        let _ = fs::remove_dir_all(to);
        Command::new("cp").args(["-a", "--sparse=always"]).args([from, to]).status().unwrap().success()
    };
    assert!((0..3).any(copy), "cannot copy {}", from.display());
}

#[test]
fn a_server_that_was_refilled_under_load_alone_holds_every_acknowledged_write() {
    let cluster = Cluster::up();
    let client = cluster.client();
    let mut files = populate(&client, 1);
    under_load(&client, &mut files, || {
        cluster.wipe_all(&[0]);
        cluster.start_all(&[0]);
        cluster.whole();
    });
    cluster.wipe_all(&[1, 2]);
    cluster.assert_holds(&files);
}

/// In a new cluster of three, each server is the head of some chains, the middle of some and the tail of others.
#[test]
fn any_one_member_serves_reads_and_holds_writes_until_it_has_a_second() {
    let cluster = Cluster::up();
    let client = cluster.client();
    let mut files = populate(&client, 1);
    cluster.wipe_all(&[0, 2]);
    eventually("one copy is left", || cluster.now().chains.read_only == cluster.now().chains.total);
    cluster.assert_holds(&files);

    files[0][..4].copy_from_slice(b"held");
    let writer = spawn(move || store(&client, "0", b"held"));
    std::thread::sleep(WATCH);
    assert!(!writer.is_finished());
    cluster.start_all(&[0]);
    writer.join().unwrap();
    eventually("every chain has two copies", || cluster.now().chains.read_only == 0);
    cluster.wipe_all(&[1]);
    cluster.assert_holds(&files);
}

#[test]
fn new_files_go_round_the_chains_that_hold_writes() {
    let cluster = Cluster::of(6, 1);
    let client = cluster.client();
    store(&client, "old", &pattern(1, BLOCK));
    let members = cluster.members_of_a_chain_in_use();
    // With its drive stalled, the last member cannot hand out a second copy.
    cluster.slow(server(members[0]), 0, Some(0)).unwrap();
    cluster.wipe_all(&members[1..]);
    eventually("both have left", || members[1..].iter().all(|&index| cluster.drives(index)[0].chains == 0));
    let files = populate(&client, 2);
    assert!(cluster.now().chains.read_only > 0);
    cluster.end_faults().unwrap();
    cluster.whole();
    cluster.assert_holds(&files);
}

#[test]
fn files_on_lost_chains_are_named_and_stall_until_the_operator_gives_them_up() {
    let cluster = Cluster::of(4, 1);
    let client = cluster.client();
    let files = populate(&client, 1);
    assert!(cluster.run("abandon", &["--accept-data-loss"]).status.success());
    let victims = cluster.members_of_a_chain_in_use();
    victims.iter().for_each(|&index| cluster.pause(server(index)).unwrap());
    cluster.wipe_all(&victims);
    cluster.start_all(&victims);
    eventually("all else is whole", || {
        let Status { chains, servers, .. } = cluster.now();
        servers.iter().all(|server| server.up)
            && chains.unavailable > 0
            && chains.unavailable + chains.healthy == chains.total
    });

    let status: serde_json::Value =
        serde_json::from_slice(&cluster.run("status", &["--json"]).stdout).unwrap();
    let lost: BTreeSet<String> = serde_json::from_value(status["files_at_risk"]["paths"].clone()).unwrap();
    let stalled = read_in_background(&cluster.client(), &lost.first().expect("some file is at risk")[1..]);
    assert!(!cluster.run("abandon", &[]).status.success());
    std::thread::sleep(WATCH);
    assert!(!stalled.is_finished());

    assert!(cluster.run("abandon", &["--accept-data-loss"]).status.success());
    assert_eq!(stalled.join().unwrap(), Err(libc::EIO));
    cluster.whole();
    let listed = || String::from_utf8(cluster.run("status", &["--lost-files"]).stdout).unwrap();
    assert_eq!(listed().lines().map(String::from).collect::<BTreeSet<_>>(), lost);
    let reader = cluster.client();
    for (name, bytes) in files.iter().enumerate() {
        let expected = if lost.contains(&format!("/{name}")) { Err(libc::EIO) } else { Ok(bytes.clone()) };
        assert!(read_in_background(&reader, &name.to_string()).join().unwrap() == expected, "file {name}");
    }
    lost.iter().for_each(|path| client.unlink(ROOT, &path.as_bytes()[1..]).unwrap());
    assert_eq!(listed(), "");
    cluster.assert_holds(&populate(&client, 2));
}

#[test]
fn a_server_with_an_old_copy_of_its_disks_serves_nothing_until_it_has_caught_up() {
    let cluster = Cluster::up();
    let (client, backup) = (cluster.client(), cluster.directory().root().join("backup"));
    populate(&client, 1);
    cluster.kill(server(0)).unwrap();
    copy_directory(&cluster.directory().data(server(0)), &backup);
    cluster.start_all(&[0]);
    cluster.whole();
    let files = populate(&client, 2);
    cluster.whole();

    (0..3).for_each(|index| cluster.kill(server(index)).unwrap());
    copy_directory(&backup, &cluster.directory().data(server(0)));
    cluster.start_all(&[0]);
    let stalled = read_in_background(&cluster.client(), "0");
    eventually("it alone is up", || cluster.now().servers.iter().map(|it| it.up).eq([true, false, false]));
    // Long enough for the others to count as dead, and for it to take over if it could.
    std::thread::sleep(6 * WATCH);
    assert!(!stalled.is_finished());
    cluster.start_all(&[1, 2]);
    assert_same(&stalled.join().unwrap().unwrap(), &files[0]);
    cluster.whole();
    cluster.wipe_all(&[1, 2]);
    cluster.assert_holds(&files);
}

#[test]
fn a_copy_too_recent_to_be_recognised_loses_nothing_though_it_returns_first() {
    let cluster = Cluster::up();
    let (client, manager) = (cluster.client(), Kind::Manager.node(0));
    let backup = |node: Node| cluster.directory().root().join(format!("backup-{node}"));
    populate(&client, 1);
    // The manager's store goes back too, as if it had had no time to record the drive's later marks.
    [manager, server(0)]
        .iter()
        .for_each(|&node| copy_directory(&cluster.directory().data(node), &backup(node)));
    let files = populate(&client, 2);

    cluster.kill(manager).unwrap();
    (0..3).for_each(|index| cluster.kill(server(index)).unwrap());
    for node in [manager, server(0)] {
        copy_directory(&backup(node), &cluster.directory().data(node));
        cluster.start(node).unwrap();
    }
    eventually("it has taken over", || {
        cluster
            .status()
            .is_ok_and(|it| !it.unproven.is_empty() && it.unproven.len() == it.chains.total as usize)
    });
    let stalled = read_in_background(&cluster.client(), "0");
    std::thread::sleep(WATCH);
    cluster.start_all(&[1, 2]);
    assert_same(&stalled.join().unwrap().unwrap(), &files[0]);
    cluster.whole();
    cluster.wipe_all(&[1, 2]);
    cluster.assert_holds(&files);
}

/// Servers 0 and 1 lose the last writes in an outage, and the operator lets them resume without server 2. Returns the files as written.
fn roll_two_servers_back(cluster: &Cluster) -> Vec<Vec<u8>> {
    let client = cluster.client();
    let backup = |node: Node| cluster.directory().root().join(format!("backup-{node}"));
    // The manager's store goes back too, as if it had had no time to record the drives' later marks.
    let rolled_back = [Kind::Manager.node(0), server(0), server(1)];
    populate(&client, 1);
    let overwrite = |seed: u64| {
        let overwrite = |name: u64| {
            let (file, bytes) =
                (File::open(&client, &name.to_string()), pattern(seed + name, 3 * BLOCK + 77));
            file.write(0, &bytes);
            file.close();
            bytes
        };
        Vec::from_iter((0..48).map(overwrite))
    };
    rolled_back.iter().for_each(|&node| copy_directory(&cluster.directory().data(node), &backup(node)));
    // Staging the second round makes the first one's commits durable.
    overwrite(200);
    let files = overwrite(300);
    cluster.fail_together(&[rolled_back[0], server(0), server(1), server(2)], false).unwrap();
    cluster.kill(server(2)).unwrap();
    for node in rolled_back {
        cluster.kill(node).unwrap();
        copy_directory(&backup(node), &cluster.directory().data(node));
        cluster.start(node).unwrap();
    }
    eventually("the two have been compared, and wait for the third", || {
        cluster.status().is_ok_and(|it| {
            let memberships: u32 = it.targets().map(|target| target.chains).sum();
            it.unproven.len() == it.chains.total as usize && memberships == 2 * it.chains.total
        })
    });
    assert!(cluster.run("trust", &["--drives-are-current"]).status.success());
    eventually("the two serve", || cluster.status().is_ok_and(|it| it.chains.degraded == it.chains.total));
    files
}

fn warns_of_data_loss(cluster: &Cluster) -> bool {
    cluster.now().warnings.iter().any(|warning| warning.starts_with("DATA LOSS"))
}

#[test]
fn writes_that_two_replicas_lost_come_back_with_the_third_and_raise_an_alert() {
    let cluster = Cluster::up();
    let files = roll_two_servers_back(&cluster);
    cluster.start_all(&[2]);
    cluster.whole();
    cluster.assert_holds(&files);
    assert!(warns_of_data_loss(&cluster));
    assert!(cluster.run("lost-writes", &["--acknowledge"]).status.success());
    assert!(!warns_of_data_loss(&cluster));
}

#[test]
fn a_copy_with_lost_writes_is_kept_for_the_operator_if_its_chain_has_been_written_since() {
    let cluster = Cluster::up();
    let mut files = roll_two_servers_back(&cluster);
    files[0] = pattern(9, 3 * BLOCK + 77);
    let client = cluster.client();
    let file = File::open(&client, "0");
    file.write(0, &files[0]);
    file.close();
    cluster.start_all(&[2]);
    eventually("the status warns", || warns_of_data_loss(&cluster));
    eventually("only diverged chains are short of a copy", || {
        let status = cluster.now();
        let diverged =
            status.rolled_back.iter().filter(|chain| !chain.preserved_on.is_empty()).count() as u32;
        diverged > 0 && status.chains.healthy + diverged == status.chains.total
    });
    cluster.restart(Kind::Manager.node(0)).unwrap();
    eventually("the next manager warns too", || cluster.status().is_ok_and(|it| !it.rolled_back.is_empty()));
    assert!(!cluster.run("lost-writes", &["--acknowledge"]).status.success());
    eventually("every server is heard", || cluster.now().servers.iter().all(|server| server.up));
    assert!(cluster.run("lost-writes", &["--merge"]).status.success());
    cluster.whole();
    cluster.assert_holds(&files);
    assert!(!warns_of_data_loss(&cluster));
}

#[test]
fn a_lone_survivor_serves_after_a_restart_but_after_a_reboot_only_at_the_operators_word() {
    let cluster = Cluster::up();
    let files = populate(&cluster.client(), 1);
    cluster.fail_together(&[0, 1, 2].map(server), false).unwrap();
    cluster.wipe_all(&[1, 2]);
    cluster.restart(server(0)).unwrap();
    cluster.assert_holds(&files);

    cluster.kill(server(0)).unwrap();
    fs::remove_dir_all(cluster.directory().memory(server(0))).unwrap();
    cluster.start_all(&[0]);
    let all_wait = |status: Status| status.unproven.len() == status.chains.total as usize;
    eventually("every chain waits", || all_wait(cluster.now()));
    let stalled = read_in_background(&cluster.client(), "0");
    cluster.start_all(&[1, 2]);
    assert!(!cluster.run("trust", &[]).status.success());
    std::thread::sleep(WATCH);
    assert!(!stalled.is_finished() && all_wait(cluster.now()));
    assert!(cluster.run("trust", &["--drives-are-current"]).status.success());
    assert_same(&stalled.join().unwrap().unwrap(), &files[0]);
    cluster.whole();
}

#[test]
fn a_short_outage_costs_only_the_bytes_that_were_missed() {
    let cluster = Cluster::up();
    let (client, mut bytes) = (cluster.client(), pattern(1, 2 * CHUNK));
    store(&client, "0", &bytes);
    cluster.evict(0);
    let file = File::open(&client, "0");
    for offset in [7, 3 * BLOCK - 10, CHUNK - 500, CHUNK + MIB] {
        bytes[offset..][..1000].fill(9);
        file.write(offset, &[9; 1000]);
        file.sync();
    }
    cluster.start_all(&[0]);
    cluster.whole();
    let copied = cluster.drives(0)[0].counters.copied_bytes;
    assert!((4000..=8000).contains(&copied), "{copied}");
    cluster.wipe_all(&[1, 2]);
    cluster.assert_holds(&[bytes]);
}

#[test]
fn readers_and_the_scrubber_repair_chunks_of_which_every_copy_has_a_bad_block() {
    let cluster = Cluster::up_without_cache();
    let (client, files) = (cluster.client(), [pattern(1, 3 * BLOCK), pattern(2, 3 * BLOCK)]);
    store(&client, "0", &files[0]);
    store(&client, "1", &files[1]);
    for index in 0..3 {
        files.iter().for_each(|bytes| cluster.flip(index, &bytes[usize::from(index) * BLOCK..]));
    }
    cluster.assert_holds(&files[..1]);
    eventually("all six are repaired", || {
        (0..3).all(|index| cluster.drives(index)[0].counters.repaired_chunks >= 2)
    });
    cluster.wipe_all(&[0, 1]);
    cluster.assert_holds(&files);
}

#[test]
fn a_block_that_was_copied_as_lost_is_an_error_until_a_good_copy_turns_up() {
    let cluster = Cluster::up_without_cache();
    let bytes = pattern(1, 3 * BLOCK);
    store(&cluster.client(), "0", &bytes);
    cluster.evict(0);
    cluster.flip(1, &bytes[BLOCK..]);
    cluster.wipe_all(&[2]);
    cluster.start_all(&[2]);
    eventually("it is refilled", || cluster.drives(2).iter().any(|drive| drive.counters.copied_bytes > 0));
    eventually("every chain has two copies", || cluster.now().chains.degraded == cluster.now().chains.total);
    let read = |offset| File::open(&cluster.client(), "0").try_read(offset, 100);
    assert_eq!(read(BLOCK), Err(libc::EIO));

    cluster.start_all(&[0]);
    cluster.whole();
    eventually("the new copy is repaired", || read(BLOCK).is_ok() && cluster.has_repaired(2));
    cluster.wipe_all(&[0, 1]);
    cluster.assert_holds(&[bytes]);
}

#[test]
fn a_lone_member_with_a_corrupt_copy_waits_for_an_heir_and_does_not_overwrite_it() {
    let cluster = Cluster::up_without_cache();
    let bytes = pattern(1, 3 * BLOCK);
    store(&cluster.client(), "0", &bytes);
    cluster.flip(0, &bytes[BLOCK..]);
    [1, 2].iter().for_each(|&index| cluster.kill(server(index)).unwrap());
    eventually("both have left", || [1, 2].iter().all(|&index| cluster.drives(index)[0].chains == 0));
    let stalled = read_in_background(&cluster.client(), "0");
    std::thread::sleep(WATCH);
    cluster.start_all(&[1, 2]);
    assert_same(&stalled.join().unwrap().unwrap(), &bytes);
    cluster.whole();
    cluster.wipe_all(&[0]);
    cluster.assert_holds(&[bytes]);
}

#[test]
fn a_drive_with_flipped_bits_in_its_index_or_log_is_refilled_and_its_neighbour_is_not() {
    let cluster = Cluster::of(3, 2);
    let files = populate(&cluster.client(), 1);
    for (drive_number, names) in [(0, &["index"][..]), (1, &["log", "log-mirror"])] {
        let ids = || cluster.drives(0).iter().map(|drive| drive.id).collect::<BTreeSet<_>>();
        let (damaged, intact) = (cluster.drives(0)[drive_number].id, cluster.drives(0)[1 - drive_number].id);
        cluster.kill(server(0)).unwrap();
        for name in names {
            let path = cluster.directory().drive(server(0), drive_number as u16).join(name);
            let mut bytes = fs::read(&path).unwrap();
            bytes.iter_mut().skip(100).step_by(4096).for_each(|byte| *byte ^= 4);
            fs::write(path, bytes).unwrap();
        }
        cluster.start_all(&[0]);
        eventually("it has started over", || !ids().contains(&damaged) && ids().len() == 2);
        assert!(ids().contains(&intact));
        cluster.whole();
    }
    cluster.wipe_all(&[1, 2]);
    cluster.assert_holds(&files);
}

#[test]
fn a_running_drive_repairs_one_flipped_bit_in_its_index_and_is_refilled_after_more() {
    let cluster = Cluster::up();
    for (index, bits) in [(0, 1), (1, 7)] {
        let path = cluster.directory().drive(server(index), 0).join("index");
        let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
        file.read_exact_at(&mut byte, 5000).unwrap();
        file.write_all_at(&[byte[0] ^ bits], 5000).unwrap();
    }
    let ids = || [0, 1].map(|index| cluster.drives(index)[0].id);
    let before = ids();
    eventually("the scrubber has found both", || cluster.has_repaired(0) && ids()[1] != before[1]);
    assert_eq!(ids()[0], before[0]);
}

#[test]
fn a_drive_that_fails_in_use_or_at_the_start_takes_out_only_its_own_target() {
    let cluster = Cluster::of(4, 2);
    let states = |index| cluster.drives(index).iter().map(|drive| drive.state).collect::<Vec<_>>();
    // Its first write must make a data file, and cannot.
    fs::create_dir(cluster.directory().drive(server(0), 0).join("data-0")).unwrap();
    let files = populate(&cluster.client(), 1);
    eventually("the drive has failed", || states(0) == [TargetState::Failed, TargetState::Up]);

    cluster.restart(server(0)).unwrap();
    cluster.whole();
    assert_eq!(states(0), [TargetState::Failed, TargetState::Up]);
    assert!(cluster.drives(0)[1].chains > 0);
    cluster.assert_holds(&files);
}

#[test]
fn a_cluster_grows_drains_and_restarts_under_load() {
    let cluster = Cluster::up();
    let client = cluster.client();
    let mut files = populate(&client, 1);
    let shows = |kind| cluster.now().activities.iter().any(|it| it.kind == kind && it.chains_left > 0);
    let stall = |index, mibps| cluster.slow(server(index), 0, mibps).unwrap();
    under_load(&client, &mut files, || {
        // A copy cannot end while its drive is stalled, so the status cannot miss it.
        fs::create_dir_all(cluster.directory().drive(server(3), 0)).unwrap();
        fs::write(cluster.directory().drive(server(3), 0).join("throttle"), "0").unwrap();
        cluster.add().unwrap();
        eventually("it shows the rebalancing", || shows(ActivityKind::Rebalance));
        stall(3, None);
        eventually("it has its share", || cluster.drives(3)[0].chains >= 21);
        cluster.wait(Goal::Settled, TIMEOUT).unwrap();

        assert!(cluster.run("drain", &["storage-0", "--wait"]).status.success());
        cluster.roll(TIMEOUT, |_, _, _| ()).unwrap();
    });
    assert_eq!(cluster.drives(0)[0].state, TargetState::Drained);
    cluster.wipe_all(&[0, 1, 2]);
    cluster.assert_holds(&files);
}

#[test]
fn losing_half_of_the_servers_at_once_or_more_is_only_a_stall() {
    for (servers, victims) in [(3, &[0, 1][..]), (6, &[0, 1, 2])] {
        let cluster = Cluster::of(servers, 1);
        let [client, other] = cluster.clients();
        let mut files = populate(&client, 1);
        let (logs, mut tail) =
            ([&client, &other].map(|it| File::open(it, "log")), Tail::new(File::open(&other, "log")));
        let mut counts = [0, 0];
        let appenders = logs.iter().zip(0..).zip(&mut counts).map(|((log, writer), count)| {
            Box::new(move || {
                log.client.append(log.handle, &record(writer, *count)).unwrap();
                *count += 1;
            }) as Box<dyn FnMut() + Send>
        });
        while_watching(appenders.collect(), || {
            under_load(&client, &mut files, || {
                eventually("the log is in use", || logs[0].size() > 0);
                victims.iter().for_each(|&index| cluster.kill(server(index)).unwrap());
                // Past the manager's doubt, and past the patience of the meta server's own writes.
                std::thread::sleep(7 * WATCH);
                cluster.start_all(victims);
                cluster.whole();
            })
        });
        tail.catch_up();
        assert_eq!(tail.counts[..2], counts);
        cluster.assert_holds(&files);
    }
}
