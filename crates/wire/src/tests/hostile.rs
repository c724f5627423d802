use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::handshake::{Purpose, dial};

fn rejection<S: Service<Request = Ask>>(endpoint: &Endpoint, address: SocketAddr) -> String {
    match LeaderClient::<S>::new(endpoint, &[address]).call_blocking(&hello(), TIMEOUT, soon()) {
        Err(Error::Rejected { reason, .. }) => reason,
        other => panic!("not rejected: {:?}", other.err()),
    }
}

fn greeting(cluster: &Cluster, version: u16) -> Vec<u8> {
    let cluster = cluster.server.credentials.cluster().0;
    [&b"CATENA"[..], &version.to_be_bytes(), &cluster.to_be_bytes()].concat()
}

fn assert_closed(mut socket: TcpStream) {
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let outcome = socket.read_to_end(&mut Vec::new());
    assert!(!outcome.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock), "it stayed open");
}

#[test]
fn mistakes_are_explained() {
    struct Other;
    impl Service for Other {
        const NAME: &'static str = "other";
        type Request = Ask;
        type Response = ();
        type Message = ();
    }
    let cluster = Cluster::new();
    let (server, _) = cluster.start();
    assert!(rejection::<Echo>(&Cluster::new().client, server.address()).contains("belongs to cluster"));
    assert!(rejection::<Other>(&cluster.client, server.address()).contains("echo server"));
    assert!(Listener::bind(&cluster.client, ([127, 0, 0, 1], 0).into()).is_err());

    for version in [PROTOCOL_VERSION - 2, PROTOCOL_VERSION + 2] {
        let future = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, greeting) = (future.local_addr().unwrap(), greeting(&cluster, version));
        std::thread::spawn(move || {
            // A client whose handshake has timed out dials again.
            for mut socket in future.incoming().map(Result::unwrap) {
                if socket.write_all(&greeting).is_ok() {
                    assert_closed(socket);
                }
            }
        });
        assert!(
            rejection::<Echo>(&cluster.client, address)
                .contains(&format!("speaks protocol version {version} and"))
        );
    }
}

#[test]
fn an_answer_from_a_build_with_other_messages_is_an_error_even_if_its_beginning_can_be_read() {
    struct Misreading<T>(T);
    impl<T: Serialize + serde::de::DeserializeOwned + Send + Sync + 'static> Service for Misreading<T> {
        const NAME: &'static str = Echo::NAME;
        type Request = Ask;
        type Response = T;
        type Message = ();
    }
    let cluster = Cluster::new();
    let (server, _) = cluster.start();
    let errors = [
        Caller::<Misreading<u8>>::new(&cluster.client, server.address())
            .call_blocking(&hello(), TIMEOUT)
            .err(),
        Caller::<Misreading<[u8; 30]>>::new(&cluster.client, server.address())
            .call_blocking(&hello(), TIMEOUT)
            .err(),
    ];
    assert!(errors.iter().all(|error| matches!(error, Some(Error::Unreadable { .. }))), "{errors:?}");
}

#[test]
fn no_certificate_and_a_foreign_certificate_are_refused() {
    struct Present(Option<Arc<dyn rustls::client::ResolvesClientCert>>);
    impl std::fmt::Debug for Present {
        fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            formatter.write_str("Present")
        }
    }
    impl rustls::client::ResolvesClientCert for Present {
        fn resolve(
            &self,
            _hints: &[&[u8]],
            schemes: &[rustls::SignatureScheme],
        ) -> Option<Arc<rustls::sign::CertifiedKey>> {
            self.0.as_ref()?.resolve(&[], schemes)
        }
        fn has_certs(&self) -> bool {
            self.0.is_some()
        }
    }
    let cluster = Cluster::new();
    let (server, _) = cluster.start();
    let foreign = Cluster::new().server.credentials.keys().dialing.client_auth_cert_resolver.clone();
    for certificate in [None, Some(foreign)] {
        let mut keys = Arc::unwrap_or_clone(cluster.client.credentials.keys());
        Arc::make_mut(&mut keys.dialing).client_auth_cert_resolver = Arc::new(Present(certificate));
        let intruder = Endpoint::new(keys.into());
        assert!(Caller::<Echo>::new(&intruder, server.address()).call_blocking(&hello(), TIMEOUT).is_err());
        assert!(LanePool::new(&intruder).get(server.address(), soon()).is_err());
    }
    cluster.assert_serves(server.address());
}

#[test]
fn a_client_cannot_pose_as_a_server() {
    let mut cluster = Cluster::new();
    let mut keys = Arc::unwrap_or_clone(cluster.server.credentials.keys());
    keys.accepting = cluster.client.credentials.keys().accepting.clone();
    cluster.server.credentials = keys.into();
    let (impostor, _) = cluster.start();
    assert!(rejection::<Echo>(&cluster.client, impostor.address()).contains("certificate"));
}

#[test]
fn garbage_before_the_handshake_harms_nothing() {
    let cluster = Cluster::new();
    let (server, _) = cluster.start();
    let mut random = StdRng::seed_from_u64(1);
    for round in 0..100 {
        let mut garbage = vec![0; 70_000];
        random.fill_bytes(&mut garbage);
        let prefix = [
            Vec::new(),
            greeting(&cluster, PROTOCOL_VERSION),
            [greeting(&cluster, PROTOCOL_VERSION), vec![22, 3, 3]].concat(),
        ];
        let mut socket = TcpStream::connect(server.address()).unwrap();
        let _ = socket.write_all(&[&prefix[round % 3][..], &garbage].concat());
        assert_closed(socket);
    }
    cluster.assert_serves(server.address());
}

#[test]
fn idle_strangers_neither_stay_nor_lock_others_out() {
    let cluster = Cluster::new();
    let (server, _) = cluster.start();
    let idle: Vec<_> = (0..crate::listener::max_handshakes() + 188)
        .map(|_| TcpStream::connect(server.address()).unwrap())
        .collect();
    cluster.assert_serves(server.address());
    idle.into_iter().for_each(assert_closed);
}

#[test]
fn bad_frames_end_only_their_own_connection() {
    let cluster = Cluster::new();
    let (server, node) = cluster.start();
    let bystander = cluster.caller(server.address());
    let waiting = runtime().spawn(async move { bystander.call(&Ask::WaitForRelease, TIMEOUT).await });
    let frame =
        |length: u32, kind: u8, body: &[u8]| [&length.to_le_bytes()[..], &[kind], &[0; 8], body].concat();
    let oversized = frame(u32::MAX, 0, &[]);
    let unknown_kind = frame(0, 99, &[]);
    let undecodable = frame(3, 0, &[255; 3]);
    let unasked_response = frame(0, 1, &[]);
    for bytes in [oversized, unknown_kind, undecodable, unasked_response] {
        runtime().block_on(async {
            let purpose = Purpose::Control { service: Echo::NAME.into() };
            let mut stream = dial(&cluster.client, server.address(), purpose).await.unwrap().stream;
            stream.write_all(&bytes).await.unwrap();
            stream.flush().await.unwrap();
            assert!(tokio::time::timeout(TIMEOUT, stream.read_u8()).await.unwrap().is_err());
        });
    }
    node.release.send_replace(true);
    assert_eq!(runtime().block_on(waiting).unwrap(), Ok(Answer::Released));
}

fn cluster_with_limited_client() -> (Cluster, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let (scope, path) =
        (Scope { read: Volumes::All, write: Volumes::NONE }, directory.path().join("limited"));
    let authority = Authority::create_cluster(directory.path()).unwrap();
    authority.issue_within(scope, Expiry::after(DAY), &path).unwrap();
    let [server, client] = [Role::Server.file_in(directory.path()), path]
        .map(|path| Endpoint::new(Credentials::load(&path).unwrap()));
    (Cluster { server, client }, directory)
}

#[test]
fn a_limited_clients_calls_in_progress_are_bounded_however_many_connections_it_has() {
    const CONNECTIONS: usize = 80;
    const PING: u8 = 5;
    const PONG: u8 = 6;
    let (cluster, _directory) = cluster_with_limited_client();
    let (server, node) = cluster.start();
    let frame =
        |kind: u8, body: Vec<u8>| [&(body.len() as u32).to_le_bytes()[..], &[kind], &[0; 8], &body].concat();
    let calls = frame(0, encoding::encode(&Ask::WaitForRelease)).repeat(MAX_CALLS);
    let (mut streams, mut refused) = (Vec::new(), 0);
    runtime().block_on(async {
        for _ in 0..CONNECTIONS {
            let purpose = Purpose::Control { service: Echo::NAME.into() };
            let mut stream = dial(&cluster.client, server.address(), purpose).await.unwrap().stream;
            stream.write_all(&[calls.clone(), frame(PING, Vec::new())].concat()).await.unwrap();
            stream.flush().await.unwrap();
            let mut header = [0; 13];
            while stream.read_exact(&mut header).await.map(|_| header[4] != PONG).unwrap() {
                stream.read_exact(&mut vec![0; header[0].into()]).await.unwrap();
                refused += 1;
            }
            streams.push(stream);
        }
    });
    let admitted = CONNECTIONS * MAX_CALLS - refused;
    let call_bytes = (4 << 10) + encoding::encode(&Ask::WaitForRelease).len();
    assert_eq!(admitted, (256 << 20) / call_bytes + (32 << 10) / call_bytes * CONNECTIONS);
    eventually(|| node.waiting.load(SeqCst) == admitted);
    cluster.assert_serves(server.address());
    node.release.send_replace(true);
}

#[test]
fn a_limited_client_that_reads_no_replies_loses_its_connection_and_gets_its_budget_back() {
    let (cluster, _directory) = cluster_with_limited_client();
    let (server, _) = cluster.start();
    let large = Ask::Repeat("x".repeat(1000), 1000);
    let body = encoding::encode(&large);
    let request = [&(body.len() as u32).to_le_bytes()[..], &[0; 9], &body].concat();
    let ping = [&[0, 0, 0, 0, 5][..], &[0; 8]].concat();
    runtime().block_on(async {
        let purpose = Purpose::Control { service: Echo::NAME.into() };
        let mut stream = dial(&cluster.client, server.address(), purpose).await.unwrap().stream;
        let _ = stream.write_all(&request.repeat(400)).await;
        let deadline = soon();
        while stream.write_all(&ping).await.is_ok() && stream.flush().await.is_ok() {
            assert!(Instant::now() < deadline, "the server keeps 400 MB of replies");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
    eventually(|| cluster.caller(server.address()).call_blocking(&large, TIMEOUT).is_ok());
}

#[test]
fn bad_headers_end_only_their_own_lane() {
    let cluster = Cluster::new();
    let (server, _) = cluster.start();
    let (oversized, undecodable) = ([255; 5], [1, 0, 0, 0, 255]);
    for bytes in [oversized, undecodable].repeat(LANE_THREADS) {
        let mut lane = LanePool::new(&cluster.client).get(server.address(), soon()).unwrap();
        lane.send_bytes(&bytes).unwrap();
        assert_ne!(lane.receive::<Role>().unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
    cluster.assert_serves(server.address());
}

#[test]
fn credentials_that_expire_end_a_clients_connection_and_are_named_by_either_side() {
    let directory = tempfile::tempdir().unwrap();
    let authority = Authority::create_cluster(directory.path()).unwrap();
    let load = |role: Role, name: &str, lifetime| {
        let path = directory.path().join(format!("{name}-{role}"));
        authority.issue(role, Expiry::after(lifetime), &path).unwrap();
        Endpoint::new(Credentials::load(&path).unwrap())
    };
    let cluster = |name, lifetime| Cluster {
        server: load(Role::Server, name, lifetime),
        client: load(Role::Client, name, lifetime),
    };
    let (lasting, brief) = (cluster("lasting", DAY), cluster("brief", Duration::from_secs(3)));
    let ((lasting_server, _), (brief_server, _)) = (lasting.start(), brief.start());
    let caller = brief.caller(lasting_server.address());
    let mut lane = LanePool::new(&brief.client).get(lasting_server.address(), soon()).unwrap();
    round_trip(&mut lane, b"in time");
    assert!(
        caller
            .call_blocking(&Ask::WaitForRelease, TIMEOUT)
            .is_err_and(|e| !matches!(e, Error::Timeout { .. }))
    );

    lane.send(&0_usize).unwrap();
    assert_ne!(lane.receive::<Role>().unwrap_err().kind(), io::ErrorKind::TimedOut);

    let is_rejected = || caller.call_blocking(&hello(), TIMEOUT).is_err_and(|error| error.is_permanent());
    eventually(is_rejected);
    assert!(
        rejection::<Echo>(&brief.client, lasting_server.address()).contains("our credentials have expired")
    );
    eventually(|| lasting.caller(brief_server.address()).call_blocking(&hello(), TIMEOUT).is_err());
    assert!(
        rejection::<Echo>(&lasting.client, brief_server.address()).contains("its credentials have expired")
    );
}
