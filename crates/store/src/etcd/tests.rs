//! Against real etcd members on loopback. `--nocapture` shows what each fault cost.

use std::net::{Ipv4Addr, TcpListener};
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use catena_wire::{Authority, DAY, Expiry};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use super::*;
use crate::tests::{self as contract, full_batch, put};
use crate::{Expired, Location, Store};

/// An address for this thread alone, so that nobody takes a port between our finding and etcd's binding it.
fn loopback_host() -> Ipv4Addr {
    thread_local!(static HOST: [u8; 3] = [(); 3].map(|()| rand::random_range(1..255)));
    HOST.with(|&[second, third, fourth]| Ipv4Addr::new(127, second, third, fourth))
}

struct Etcd {
    members: Vec<Child>,
    location: String,
    _directory: TempDir,
}

impl Etcd {
    fn start(count: usize) -> Self {
        Self::start_with(count, "http", &[])
    }

    fn start_with(count: usize, scheme: &str, flags: &[String]) -> Self {
        let host = loopback_host();
        let ports: Vec<_> = (0..2 * count).map(|_| TcpListener::bind((host, 0)).unwrap()).collect();
        let addresses: Vec<_> = ports.into_iter().map(|port| port.local_addr().unwrap()).collect();
        let clients: Vec<_> =
            addresses[..count].iter().map(|address| format!("{scheme}://{address}")).collect();
        let peers: Vec<_> = addresses[count..].iter().map(|address| format!("http://{address}")).collect();
        let named: Vec<_> = peers.iter().enumerate().map(|(index, peer)| format!("{index}={peer}")).collect();
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let start = |index: usize| {
            Command::new("etcd")
                .current_dir(directory.path())
                .args(["--name", &index.to_string(), "--initial-cluster", &named.join(",")])
                .args(["--listen-client-urls", &clients[index], "--advertise-client-urls", &clients[index]])
                .args(["--listen-peer-urls", &peers[index], "--initial-advertise-peer-urls", &peers[index]])
                .args(ETCD_FLAGS)
                .args(flags)
                .stderr(Stdio::null())
                .spawn()
                .expect("these tests need etcd: install Debian's etcd-server")
        };
        Self { members: (0..count).map(start).collect(), location: clients.join(","), _directory: directory }
    }

    fn store(&self) -> Store {
        Store::open(&self.location.parse().unwrap(), None).unwrap()
    }

    fn signal(&self, member: usize, signal: Signal) {
        kill_process(Pid::from_child(&self.members[member]), signal).unwrap();
    }

    fn raw_role(&self, name: &str) -> Arc<Role> {
        let Backend::Etcd(role) = self.store().role(name).0 else { unreachable!() };
        role
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        for member in &mut self.members {
            let _ = member.kill();
            let _ = member.wait();
        }
    }
}

async fn timed<T>(what: &str, work: impl Future<Output = T>) -> T {
    let start = Instant::now();
    let outcome = timeout(Duration::from_secs(60), work).await.unwrap_or_else(|_| panic!("{what}: stuck"));
    println!("{what}: {} ms", start.elapsed().as_millis());
    outcome
}

async fn until(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timed(what, poll).await;
}

#[tokio::test]
async fn etcd_keeps_the_contract() {
    let etcd = Etcd::start(1);
    let store = etcd.store();
    timed("ranges", contract::roles_and_ranges_are_kept_apart(&store)).await;
    timed("scans", contract::a_scan_does_not_see_later_commits(&store)).await;
    timed("resigning", contract::a_standby_waits_until_the_leader_resigns(&store)).await;
}

#[tokio::test]
async fn a_server_that_listens_on_ipv6_reaches_etcd_on_ipv4() {
    let etcd = Etcd::start(1);
    let store =
        Store::open(&etcd.location.parse().unwrap(), Some(std::net::Ipv6Addr::LOCALHOST.into())).unwrap();
    assert_eq!(timed("election", store.role("manager").campaign("")).await.term(), 1);
}

#[tokio::test]
async fn a_standby_replaces_a_silent_leader_and_fences_it() {
    let etcd = Etcd::start(1);
    let role = etcd.raw_role("manager");
    let holder = Holder::new(1, CandidateId(1), "frozen");
    assert!(timed("first claim", role.acquire_term(&holder, 0)).await);
    assert!(role.acquire_term(&holder, 0).await, "a repeated claim recognises its own success");
    assert!(!role.acquire_term(&Holder::new(1, CandidateId(1), "frozen"), 0).await);

    let standby = etcd.store().role("manager");
    let successor = timed("failover", standby.campaign("standby")).await;
    assert_eq!(successor.term(), 2);
    let woken = role.become_leader(holder.clone(), Moment::now());
    assert_eq!(woken.valid().await, Err(Deposed));
    assert_eq!(Committer::new(&role, &holder).commit(&put("key", "late")).await, Err(Deposed));
    assert_eq!(standby.get(b"key").await, None);

    drop(successor);
    assert_eq!(timed("failover from a dropped leader", standby.campaign("standby")).await.term(), 3);
}

#[tokio::test]
async fn a_standby_replaces_a_leader_whose_work_is_stuck() {
    let etcd = Etcd::start(1);
    let leader = timed("first term", etcd.store().role("manager").campaign("stuck")).await;
    // Nothing polls it afterwards, as when all of the runtime's threads wait for one lock.
    let _ = timeout(Duration::from_millis(10), leader.renew_while_working(|| {})).await;
    assert_eq!(timed("failover", etcd.store().role("manager").campaign("standby")).await.term(), 2);
    timed("deposing", leader.deposed()).await;
}

#[tokio::test]
async fn a_renewal_that_was_overtaken_leaves_the_later_time() {
    let etcd = Etcd::start(1);
    let (role, holder) = (etcd.raw_role("manager"), Holder::new(1, CandidateId(1), ""));
    assert!(timed("claim", role.acquire_term(&holder, 0)).await);
    let at = |seconds| Moment(Duration::from_secs(seconds));
    for asked in [at(1), at(300), at(2)] {
        assert!(role.transact(&role.renewal(&holder, Some(asked), None), TIMEOUT).await.succeeded);
    }
    assert_eq!(role.read_election().await.renewal_time, Some(RenewalTime { term: 1, asked: at(300) }));
}

#[tokio::test]
async fn a_duplicate_batch_is_recognised_and_never_applies_late() {
    let etcd = Etcd::start(1);
    let role = etcd.raw_role("meta");
    let holder = Holder::new(1, CandidateId(1), "");
    assert!(timed("claim", role.acquire_term(&holder, 0)).await);
    let mut committer = Committer::new(&role, &holder);

    let unanswered = committer.transaction(&put("key", "a"));
    role.transact(&unanswered, TIMEOUT).await;
    assert_eq!(committer.commit(&put("key", "a")).await, Ok(()));
    assert_eq!(committer.commit(&put("key", "b")).await, Ok(()));
    assert!(!role.transact(&unanswered, TIMEOUT).await.succeeded);
    assert_eq!(etcd.store().role("meta").get(b"key").await.unwrap(), b"b");
}

#[tokio::test]
async fn a_leader_outlasts_each_member_freezing_and_the_loss_of_quorum() {
    let etcd = Etcd::start(3);
    let role = etcd.store().role("manager");
    let leader = timed("first election", role.campaign("leader")).await;
    let current = etcd.store().role("manager");
    let standby = tokio::spawn({
        let current = current.clone();
        async move { current.campaign("standby").await }
    });
    until("standby sees the leader", async || current.leader_address().as_deref() == Some("leader")).await;
    timed("largest batch", leader.commit(full_batch(1).0)).await.unwrap();

    for member in 0..3 {
        etcd.signal(member, Signal::STOP);
        timed("commit with a member frozen", leader.commit(put("frozen", &member.to_string())))
            .await
            .unwrap();
        etcd.signal(member, Signal::CONT);
        timed("commit after it woke", leader.commit(put("woke", &member.to_string()))).await.unwrap();
    }

    (0..2).for_each(|member| etcd.signal(member, Signal::STOP));
    until("validity lapses", async || !leader.is_valid(Moment::now())).await;
    let mut commit = Box::pin(leader.commit(put("outage", "over")));
    assert!(timeout(Duration::from_secs(3), &mut commit).await.is_err());
    (0..2).for_each(|member| etcd.signal(member, Signal::CONT));
    timed("commit after quorum is back", commit).await.unwrap();
    timed("valid again", leader.valid()).await.unwrap();

    etcd.signal(0, Signal::KILL);
    timed("commit with a member killed", leader.commit(put("killed", "0"))).await.unwrap();
    assert_eq!(role.get(b"outage").await.unwrap(), b"over");
    assert!(!standby.is_finished());
}

#[tokio::test]
async fn history_is_compacted_and_a_scan_of_unchanged_keys_survives_it() {
    let etcd = Etcd::start(1);
    let (role, raw) = (etcd.store().role("meta"), etcd.raw_role("meta"));
    let leader = timed("election", role.campaign("")).await;
    let (batch, entries) = full_batch(1);
    leader.commit(batch).await.unwrap();
    let (mut lucky, mut overtaken) = (role.scan_prefix(b""), role.scan_prefix(b""));
    let mut seen = lucky.next_page().await.unwrap().unwrap();
    overtaken.next_page().await.unwrap();

    let mut old = Range::of(&raw.serial_key);
    old.revision = raw.read_newest(&old, TIMEOUT).await.header.revision;
    until("compaction", async || {
        raw.client.call::<_, RangeAnswer>(messages::RANGE, &old, TIMEOUT).await.is_err()
    })
    .await;
    seen.extend(lucky.collect().await.unwrap());
    assert!(seen == entries);
    leader.commit(put("big/4095", "changed")).await.unwrap();
    assert_eq!(overtaken.next_page().await, Err(Expired));
}

#[tokio::test]
async fn a_scan_does_not_go_on_in_a_store_that_has_gone_back() {
    let etcd = Etcd::start(1);
    let leader = timed("election", etcd.store().role("meta").campaign("")).await;
    leader.commit(put("key", "old")).await.unwrap();
    let mut scan = scan::Scan::new(etcd.raw_role("meta"), b"", None);
    scan.pin_to(1 << 40);
    assert_eq!(timed("page", scan.next_page()).await, Err(Expired));
}

/// With the packaged settings, and users as the guide makes them.
#[tokio::test]
async fn etcd_admits_only_our_user_and_a_replaced_certificate_is_taken_up() {
    let directory = tempfile::tempdir().unwrap();
    let path = |name: &str| directory.path().join(name).display().to_string();
    let authority = Authority::create_cluster(directory.path()).unwrap().for_etcd(directory.path()).unwrap();
    let issue = |name, addresses: &[_], place| {
        authority.issue(name, addresses, Expiry::after(DAY), path(place).as_ref())
    };
    issue("member", &[loopback_host().into()], "member").unwrap();
    issue("root", &[], "root").unwrap();
    issue("stranger", &[], "ours").unwrap();

    let packaged = include_str!("../../../../deploy/etcd.default");
    assert!(packaged.contains(&format!("DAEMON_ARGS=\"{}\"", ETCD_FLAGS.join(" "))));
    assert!(packaged.contains(&format!("\n{}={}\n", ETCD_VARIABLE.0, ETCD_VARIABLE.1)));
    let settings = packaged.lines().filter_map(|line| line.strip_prefix("ETCD_")?.split_once('='));
    let flags = settings
        .filter(|(name, _)| {
            !name.starts_with("PEER") && *name != "DATA_DIR" && !ETCD_VARIABLE.0.ends_with(name)
        })
        .map(|(name, value)| {
            format!(
                "--{}={}",
                name.to_lowercase().replace('_', "-"),
                value.replace("/etc/etcd", &path("member"))
            )
        });
    let mut etcd = Etcd::start_with(1, "https", &flags.collect::<Vec<_>>());
    let url = etcd.location.clone();
    let trial = async |user| {
        format!("{url}?tls={}", path(user)).parse::<Location>().unwrap().try_members().await.remove(0)
    };
    until("etcd is up", async || trial("root").await.is_ok()).await;
    for order in [
        "user add root --no-password",
        "user add catena --no-password",
        "role add root",
        "user grant-role root root",
        "user grant-role catena root",
        "auth enable",
    ] {
        let mut etcdctl = Command::new("etcdctl");
        etcdctl.current_dir(path("root")).args([
            "--cacert=ca.pem",
            "--cert=cert.pem",
            "--key=key.pem",
            "--endpoints",
            &url,
        ]);
        let output = etcdctl.args(order.split(' ')).output().expect("this test needs Debian's etcd-client");
        assert!(output.status.success(), "{order}: {}", String::from_utf8_lossy(&output.stderr));
    }

    assert!(
        trial("ours").await.unwrap_err().contains("give the user that our certificate names the role root")
    );
    let foreign = tempfile::tempdir().unwrap();
    let other = Authority::create_cluster(foreign.path()).unwrap().for_etcd(foreign.path()).unwrap();
    other.issue("catena", &[], Expiry::after(DAY), path("foreign").as_ref()).unwrap();
    assert!(trial("foreign").await.unwrap_err().contains("from one authority"));
    std::fs::copy(path("root/ca.pem"), path("foreign/ca.pem")).unwrap();
    assert!(trial("foreign").await.is_err());

    etcd.location += &format!("?tls={}", path("ours"));
    let (role, raw) = (etcd.store().role("manager"), etcd.raw_role("manager"));
    let mut campaign = Box::pin(role.campaign(""));
    assert!(timeout(Duration::from_millis(300), &mut campaign).await.is_err());
    issue("catena", &[], "ours").unwrap();
    let leader = timed("election with the new certificate", campaign).await;
    assert_eq!(leader.commit(put("key", "value")).await, Ok(()));

    let mut old = Range::of(&raw.serial_key);
    old.revision = raw.read_newest(&old, TIMEOUT).await.header.revision;
    until("our user may compact", async || {
        raw.client.call::<_, RangeAnswer>(messages::RANGE, &old, TIMEOUT).await.is_err()
    })
    .await;
}
