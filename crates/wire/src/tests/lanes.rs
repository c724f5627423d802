use super::*;

fn pattern(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}

#[test]
fn bytes_are_encrypted_if_either_end_asks() {
    for (by_client, by_server) in [(false, false), (true, false), (false, true)] {
        let mut cluster = Cluster::new();
        cluster.server.encrypt_bulk = by_server;
        let (server, _) = cluster.start();
        let relay = Relay::to(server.address());
        let pool = LanePool::new(&cluster.client.with_encrypt_bulk(by_client));
        let mut lane = pool.get(relay.address, soon()).unwrap();
        round_trip(&mut lane, b"the weights of a secret model");
        assert_eq!(relay.saw(b"secret model"), !by_client && !by_server);
        for length in [0, 1, 16 << 10, 9 << 20, 77] {
            round_trip(&mut lane, &pattern(length));
        }
    }
}

#[test]
fn lanes_are_spread_over_a_servers_interfaces_and_avoid_one_that_cannot_be_reached() {
    let extra = std::net::IpAddr::from([127, 0, 0, 2]);
    let mut cluster = Cluster::new();
    cluster.server.extra_ips = vec![extra];
    let (server, _) = cluster.start();
    let lanes_on_extra = |address| {
        let pool = LanePool::new(&cluster.client);
        let is_on_extra = |_: &u32| {
            let mut lane = pool.get(address, soon()).unwrap();
            round_trip(&mut lane, b"hello");
            assert_eq!(lane.peer().address, address);
            socket2::SockRef::from(&lane).peer_addr().unwrap().as_socket().unwrap().ip() == extra
        };
        (0..10).filter(is_on_extra).count()
    };
    assert_eq!(lanes_on_extra(server.address()), 5);
    // Nothing listens on the relay's port at the extra address.
    assert_eq!(lanes_on_extra(Relay::to(server.address()).address), 0);
}

#[test]
fn a_lent_write_to_a_lane_that_was_reset_raises_no_sigpipe() {
    use catena_types::{Buffer, Lendable};
    let cluster = Cluster::new();
    let (server, _) = cluster.start();
    let mut lane = LanePool::new(&cluster.client).get(server.address(), soon()).unwrap();
    // SAFETY: zeros are a valid set. A blocked signal stays pending although this process ignores it.
    let is_sigpipe_pending = || unsafe {
        let (mut sigpipe, mut pending) = (std::mem::zeroed(), std::mem::zeroed());
        libc::sigaddset(&mut sigpipe, libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, &sigpipe, std::ptr::null_mut());
        libc::sigpending(&mut pending);
        libc::sigismember(&pending, libc::SIGPIPE) == 1
    };
    assert!(!is_sigpipe_pending());
    // These bytes are no request, so the server closes the lane.
    let bytes = Buffer::copy_of(&vec![0xff; 8 << 20]).freeze_lendable();
    eventually(|| {
        lane.try_lend(&mut bytes.clone()).is_err_and(|it| it.kind() == std::io::ErrorKind::BrokenPipe)
    });
    assert!(!is_sigpipe_pending());
}

#[test]
fn lent_bytes_stay_as_they_were_after_their_sender_has_given_up() {
    use catena_types::{Buffer, Lendable};
    const BYTES: usize = 8 << 20;
    let cluster = Cluster::new();
    let (server, _) = cluster.start();
    let relay = Relay::to(server.address());
    let mut lane = LanePool::new(&cluster.client).get(relay.address, soon()).unwrap();
    relay.held.store(true, SeqCst);
    lane.queue(&BYTES).unwrap();
    let mut unsent = Buffer::copy_of(&vec![b'a'; BYTES]).freeze_lendable();
    lane.try_lend(&mut unsent).unwrap();
    let sent = BYTES - unsent.len();
    assert!(sent > 0);
    drop((lane, unsent));

    let _next_writes = [(); 4].map(|()| Buffer::copy_of(&vec![b'b'; BYTES]));
    relay.held.store(false, SeqCst);
    eventually(|| relay.seen.lock().len() >= sent);
    assert!(relay.saw(&[b'a'; 16]) && !relay.saw(&[b'b'; 16]));
}

#[test]
fn many_lanes_share_few_threads() {
    let cluster = Cluster::new();
    let (server, node) = cluster.start();
    let pool = LanePool::new(&cluster.client);
    std::thread::scope(|scope| {
        for _ in 0..40 {
            let mut lane = pool.get(server.address(), soon()).unwrap();
            scope.spawn(move || (0..20).for_each(|_| round_trip(&mut lane, &pattern(100_000))));
        }
    });
    assert!(node.most_lanes_in_service.load(SeqCst) <= LANE_THREADS);
}

#[test]
fn stalled_clients_cannot_take_the_threads_that_servers_need() {
    let cluster = Cluster::new();
    let (server, node) = cluster.start();
    let pool = LanePool::new(&cluster.client);
    let mut stalled = [(); LANE_THREADS + 1].map(|()| pool.get(server.address(), soon()).unwrap());
    stalled.iter_mut().for_each(|lane| lane.send(&1usize).unwrap());
    eventually(|| node.lanes_in_service.load(SeqCst) == LANE_THREADS);
    let deadline = Instant::now() + Duration::from_secs(20);
    round_trip(&mut LanePool::new(&cluster.server).get(server.address(), deadline).unwrap(), b"forwarded");

    stalled[0].set_deadline(Instant::now() + Duration::from_millis(20));
    assert_eq!(stalled[0].receive::<Role>().unwrap_err().kind(), io::ErrorKind::TimedOut);
}

#[test]
fn a_limited_client_that_has_its_share_of_threads_waits_and_holds_up_nobody_else() {
    let directory = tempfile::tempdir().unwrap();
    let authority = Authority::create_cluster(directory.path()).unwrap();
    let load = |path: std::path::PathBuf| Endpoint::new(Credentials::load(&path).unwrap());
    let [greedy, other] = ["greedy", "other"].map(|name| {
        let (scope, path) = (Scope { read: Volumes::All, write: Volumes::NONE }, directory.path().join(name));
        authority.issue_within(scope, Expiry::after(DAY), &path).unwrap();
        load(path)
    });
    let [server, client] = [Role::Server, Role::Client].map(|role| load(role.file_in(directory.path())));
    let cluster = Cluster { server, client };
    let (server, node) = cluster.start();
    let lane_of = |endpoint| LanePool::new(endpoint).get(server.address(), soon()).unwrap();

    let mut stalled = [(); 3 * LANE_THREADS].map(|()| lane_of(&greedy));
    stalled.iter_mut().for_each(|lane| lane.send(&1usize).unwrap());
    eventually(|| node.lanes_in_service.load(SeqCst) == LANE_THREADS.div_ceil(2));
    for mut lane in [lane_of(&other), lane_of(&cluster.client)] {
        lane.set_deadline(Instant::now() + Duration::from_secs(20));
        round_trip(&mut lane, b"served");
    }

    stalled.iter_mut().for_each(|lane| lane.send_bytes(b"x").unwrap());
    stalled.iter_mut().for_each(|lane| assert_eq!(lane.receive::<Role>().unwrap(), Role::Client));
}

#[test]
fn the_pool_keeps_lanes_that_nobody_waited_for_and_drops_closed_ones() {
    let cluster = Cluster::new();
    let (server, _) = cluster.start();
    let (pool, address) = (LanePool::new(&cluster.client), server.address());
    let relay = Relay::to(address);
    let opening = pool.open(relay.address).unwrap();
    eventually(|| relay.saw(b"CATENA"));
    drop(opening);
    eventually(|| pool.take_idle(relay.address).is_some());

    pool.put(pool.get(address, soon()).unwrap());
    pool.put(pool.take_idle(address).expect("it was just put back"));
    drop(server);
    eventually(|| pool.take_idle(address).map(|lane| pool.put(lane)).is_none());
}

#[test]
fn both_ends_avoid_delays_and_pacing() {
    struct Inspect;
    impl LaneHandler for Inspect {
        fn serve(&self, lane: &mut Lane) -> io::Result<()> {
            lane.receive::<()>()?;
            lane.send(&is_tuned(lane))
        }
    }
    fn is_tuned(lane: &Lane) -> bool {
        let socket = socket2::SockRef::from(lane);
        let congestion = socket.tcp_congestion().unwrap();
        socket.tcp_nodelay().unwrap() && (congestion.starts_with(b"cubic") || congestion.starts_with(b"reno"))
    }
    let cluster = Cluster::new();
    let listener = Listener::bind(&cluster.server, ([127, 0, 0, 1], 0).into()).unwrap();
    let server = listener.with_lanes(Arc::new(Inspect), 1).unwrap().serve(Arc::new(Node::default())).unwrap();
    let mut lane = LanePool::new(&cluster.client).get(server.address(), soon()).unwrap();
    lane.send(&()).unwrap();
    assert!(lane.receive::<bool>().unwrap() && is_tuned(&lane));
}
