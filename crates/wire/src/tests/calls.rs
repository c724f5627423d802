use tokio::task::JoinSet;

use super::*;

#[test]
fn a_handler_sees_the_callers_role_and_source_address() {
    let cluster = Cluster::new();
    let (server, _) = cluster.start();
    let ip = [127, 0, 0, 77].into();
    for endpoint in [cluster.client, cluster.server] {
        let role = endpoint.credentials.role();
        let caller = Caller::<Echo>::new(&endpoint.with_source_ip(Some(ip)), server.address());
        assert_eq!(caller.call_blocking(&Ask::WhoAmI, TIMEOUT), Ok(Answer::YouAre(role, ip)));
    }
}

#[tokio::test]
async fn long_calls_hold_up_no_others_and_outlive_the_silence_limit() {
    let cluster = Cluster::new();
    let (server, node) = cluster.start();
    let caller = cluster.caller(server.address());
    let mut polls = JoinSet::new();
    for caller in vec![caller.clone(); 100] {
        polls.spawn(async move { caller.call(&Ask::WaitForRelease, TIMEOUT).await });
    }
    let impatient = caller.call(&Ask::WaitForRelease, Duration::from_secs(2)).await;
    assert_eq!(impatient, Err(Error::Timeout { address: server.address() }));
    assert!(caller.call(&hello(), TIMEOUT).await.is_ok());
    node.release.send_replace(true);
    assert!(polls.join_all().await.into_iter().all(|answer| answer == Ok(Answer::Released)));
}

#[tokio::test]
async fn a_lifeline_that_a_living_process_closes_reports_nothing() {
    let cluster = Cluster::new();
    let (server, node) = cluster.start();
    let mut lifeline =
        Lifeline::new::<Echo>(&cluster.client, server.address(), &Ask::WaitForRelease, Duration::ZERO);
    lifeline.await_first_attempt(TIMEOUT).await;
    drop(lifeline);
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_eq!(node.waiting.load(SeqCst), 0);
}

#[test]
fn abandoned_calls_cannot_pile_up_in_the_server() {
    let cluster = Cluster::new();
    let (server, node) = cluster.start();
    let caller = cluster.caller(server.address());
    caller.call_blocking(&hello(), TIMEOUT).unwrap();
    for _ in 0..1100 {
        let _ = caller.call_blocking(&Ask::WaitForRelease, Duration::ZERO);
    }
    assert_eq!(caller.call_blocking(&hello(), TIMEOUT), Err(Error::Busy { address: server.address() }));
    assert!(node.waiting.load(SeqCst) <= 1024);
    node.release.send_replace(true);
    eventually(|| caller.call_blocking(&hello(), TIMEOUT).is_ok());
}

#[test]
fn large_frames_pass_and_oversized_ones_fail_alone() {
    let cluster = Cluster::new();
    let (server, _) = cluster.start();
    let caller = cluster.caller(server.address());
    let call = |length, times| caller.call_blocking(&Ask::Repeat("x".repeat(length), times), TIMEOUT);
    assert!(matches!(call(2 << 20, 0), Err(Error::TooLarge { .. })));
    assert!(matches!(call(1, 2 << 20), Err(Error::TooLarge { .. })));
    assert!(call(1_000_000, 1) == Ok(Answer::Text("x".repeat(1_000_000))));
}

#[test]
fn messages_arrive_in_order() {
    let cluster = Cluster::new();
    let (server, node) = cluster.start();
    let caller = cluster.caller(server.address());
    assert!((0..10_000).all(|number| caller.send(&number)));
    caller.call_blocking(&hello(), TIMEOUT).unwrap();
    assert!(node.messages.lock().iter().copied().eq(0..10_000));
}

#[test]
fn messages_to_a_frozen_server_are_dropped_when_the_queue_is_full() {
    let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
    let caller = Cluster::new().caller(frozen.local_addr().unwrap());
    assert!(!(0..100_000).all(|number| caller.send(&number)));
}

#[test]
fn a_caller_finds_a_restarted_server() {
    let cluster = Cluster::new();
    let (server, _) = cluster.start_at(([127, 0, 0, 78], 0).into()).unwrap();
    let address = server.address();
    let caller = cluster.caller(address);
    caller.call_blocking(&hello(), TIMEOUT).unwrap();
    drop(server);
    eventually(|| matches!(caller.call_blocking(&hello(), TIMEOUT), Err(Error::Unreachable { .. })));
    let _server = cluster.start_at(address).unwrap();
    eventually(|| caller.call_blocking(&hello(), TIMEOUT).is_ok());
}

#[test]
fn a_silent_connection_is_replaced_for_calls_and_for_messages() {
    let cluster = Cluster::new();
    let (server, node) = cluster.start();
    let relay = Relay::to(server.address());
    let [calling, sending] = [(); 2].map(|()| cluster.caller(relay.address));
    calling.call_blocking(&hello(), TIMEOUT).unwrap();
    sending.call_blocking(&hello(), TIMEOUT).unwrap();

    relay.cut.store(true, SeqCst);
    sending.send(&1);
    assert!(matches!(calling.call_blocking(&hello(), TIMEOUT), Err(Error::Lost { .. })));
    relay.cut.store(false, SeqCst);
    assert!(calling.call_blocking(&hello(), TIMEOUT).is_ok());
    eventually(|| sending.send(&2) && node.messages.lock().contains(&2));
}

#[test]
fn a_handshake_lost_in_a_partition_does_not_delay_reconnecting() {
    let cluster = Cluster::new();
    let (server, _) = cluster.start();
    let relay = Relay::to(server.address());
    let caller = cluster.caller(relay.address);
    caller.call_blocking(&hello(), TIMEOUT).unwrap();

    relay.cut.store(true, SeqCst);
    assert!(matches!(caller.call_blocking(&hello(), TIMEOUT), Err(Error::Lost { .. })));
    std::thread::sleep(Duration::from_millis(100));
    relay.cut.store(false, SeqCst);
    caller.call_blocking(&hello(), TIMEOUT).unwrap();
}

#[test]
fn a_connection_that_is_only_late_is_kept_while_no_other_gets_through() {
    let cluster = Cluster::new();
    let (server, _) = cluster.start();
    let relay = Relay::to(server.address());
    let caller = cluster.caller(relay.address);
    caller.call_blocking(&hello(), TIMEOUT).unwrap();

    relay.refuses.store(true, SeqCst);
    relay.held.store(true, SeqCst);
    assert!(matches!(caller.call_blocking(&hello(), TIMEOUT), Err(Error::Lost { .. })));
    relay.held.store(false, SeqCst);
    eventually(|| caller.call_blocking(&hello(), TIMEOUT).is_ok());
}

#[test]
fn the_leader_is_found_past_frozen_dead_and_standby_servers() {
    let cluster = Cluster::new();
    let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
    let ((first, first_node), (second, second_node)) = (cluster.start(), cluster.start());
    let dead = ([127, 0, 0, 1], 1).into();
    let addresses = [frozen.local_addr().unwrap(), dead, first.address(), second.address()];
    let leader = LeaderClient::<Echo>::new(&cluster.client, &addresses);
    for (standby, leading, address) in
        [(&first_node, &second_node, second.address()), (&second_node, &first_node, first.address())]
    {
        standby.standby.store(true, SeqCst);
        leading.standby.store(false, SeqCst);
        assert_eq!(leader.call_blocking(&hello(), TIMEOUT, soon()), Ok(Answer::Text("hello".into())));
        assert_eq!(leader.addresses()[0], address);
    }
    first_node.standby.store(true, SeqCst);
    assert!(leader.call_blocking(&hello(), TIMEOUT, Instant::now() + Duration::from_millis(500)).is_err());
}

#[test]
fn a_hedged_call_accepts_a_late_leader_and_a_standby_that_takes_over_meanwhile() {
    let cluster = Cluster::new();
    for winner in [0, 1] {
        let servers = [cluster.start(), cluster.start()];
        let mut race =
            HedgedCaller::<Echo>::new(&cluster.client, &servers.each_ref().map(|(it, _)| it.address()));
        servers[1].1.standby.store(true, SeqCst);
        let call =
            runtime().spawn(async move { race.call(&Ask::WaitForRelease, Duration::ZERO, TIMEOUT).await });
        eventually(|| servers[0].1.waiting.load(SeqCst) == 2);
        let taken_over = catena_types::Moment::now();
        servers[1].1.standby.store(false, SeqCst);
        eventually(|| servers[1].1.waiting.load(SeqCst) > 0);
        servers[winner].1.release.send_replace(true);
        let (answer, sent) = runtime().block_on(call).unwrap().unwrap();
        assert_eq!(answer, Answer::Released);
        assert!(winner == 1 || sent <= taken_over, "a late answer must be timed from its own request");
    }
}
