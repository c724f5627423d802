use std::net::TcpListener;

use super::*;

#[test]
fn a_batch_gives_each_piece_its_own_outcome() {
    let cluster = Cluster::new();
    let versions: Vec<_> = (0..40).map(|index| cluster.write(index, deadline()).unwrap()).collect();
    let mut buffers = vec![vec![0; 100_000]; 41];
    let offset = |index: usize| index * 8000;
    let mut pieces: Vec<_> = (buffers.iter_mut().enumerate())
        .map(|(index, into)| Piece::new(CHAIN, chunk(index as u64), offset(index) as u32, into))
        .collect();
    pieces[0].known = Some(versions[0]);
    pieces[1].known = Some(versions[0]);
    let outcomes = cluster.client.read(&mut pieces, deadline()).unwrap();

    assert_eq!((outcomes[0], outcomes[40]), (Outcome::Unchanged, Outcome::Absent));
    for index in 1..40 {
        let expected: Vec<_> = contents(index as u64).into_iter().skip(offset(index)).take(100_000).collect();
        let (version, bytes, chunk_length) = (versions[index], expected.len(), BYTES as u32);
        assert_eq!(outcomes[index], Outcome::Filled { version, bytes, chunk_length });
        assert!(buffers[index][..bytes] == expected);
    }
}

#[test]
fn reads_of_one_chunk_use_every_copy() {
    let cluster = Cluster::with_a_chunk();
    eventually(|| {
        let before = cluster.reads();
        cluster.read_many(300);
        cluster.reads().iter().zip(before).all(|(after, before)| (90..=110).contains(&(after - before)))
    });
}

#[test]
fn a_server_that_stops_is_left_out_until_it_returns() {
    for mood in [Mood::Frozen, Mood::Stalled, Mood::FreezesMidStream] {
        let cluster = Cluster::with_a_chunk();
        cluster.set(&[1], mood.clone());
        cluster.read_many(300);
        let counters = cluster.client.counters();
        assert!(counters.hedges_won >= 1 && counters.hedges <= 40, "{mood:?}: {counters:?}");

        cluster.set(&[1], Mood::Well);
        let before = cluster.reads()[1];
        eventually(|| cluster.read(deadline()).is_ok() && cluster.reads()[1] > before + 50);
    }
}

#[test]
fn a_handshake_that_never_ends_holds_up_no_read() {
    let cluster = Cluster::with_a_chunk();
    let mut frozen = Vec::new();
    // On a busy host a hedge can meet the server first. It is then known to be down, and no read ever waits for it.
    eventually(|| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (target, address) = (TargetId(9 + frozen.len() as u64), listener.local_addr().unwrap());
        frozen.push(listener);
        cluster.change_to(CHAIN, vec![Member { target, address }, cluster.members[1]]);
        cluster.read_many(100);
        cluster.client.counters().hedges_won >= 1
    });
    eventually(|| !cluster.client.looks_healthy(CHAIN));
}

#[test]
fn hedges_stay_rare_when_every_drive_is_slow() {
    let cluster = Cluster::with_a_chunk();
    cluster.read_many(100);
    let before = cluster.client.counters().hedges;
    cluster.set(&[0, 1, 2], Mood::Slow(Duration::from_millis(200)));
    std::thread::scope(|scope| (0..30).for_each(|_| drop(scope.spawn(|| cluster.read_many(10)))));
    let hedges = cluster.client.counters().hedges - before;
    assert!(hedges <= 60, "{hedges} hedges for 300 reads");
}

#[test]
fn slow_reads_leave_an_overloaded_server_but_are_served_when_all_are_overloaded() {
    let cluster = Cluster::with_a_chunk();
    cluster.set(&[0, 1, 2], Mood::Slow(Duration::from_millis(120)));
    cluster.read_many(1);
    for (drive, readers) in cluster.world().drives.iter_mut().zip([u32::MAX, 1 << 20, u32::MAX]) {
        drive.other_readers = readers;
    }
    eventually(|| {
        let before = cluster.reads();
        cluster.read_many(6);
        cluster.reads() == [before[0], before[1] + 6, before[2]]
    });
}

#[test]
fn a_read_that_is_turned_away_as_one_of_a_crowd_is_served_once() {
    let cluster = Cluster::with_a_chunk();
    cluster.set(&[0, 1, 2], Mood::Crowded);
    cluster.read_many(5);
    let counters = cluster.client.counters();
    assert!(cluster.reads().iter().sum::<usize>() as u64 <= 5 + counters.hedges);
    assert_eq!(counters.failed_read_attempts, 0);
}

#[test]
fn a_stuck_read_hears_of_its_chain_ahead_of_the_table() {
    let mut cluster = Cluster::with_chains(4, &[[0, 1, 2]]);
    cluster.write(0, deadline()).unwrap();
    cluster.world().pages_are_late = true;
    cluster.servers.drain(..3);
    cluster.change(CHAIN, &[3]);
    cluster.read(deadline()).unwrap();
}

#[test]
fn a_corrupt_copy_is_bypassed_and_reported() {
    let cluster = Cluster::with_a_chunk();
    cluster.set(&[0, 1], Mood::Rotten);
    eventually(|| {
        cluster.read(deadline()).unwrap();
        cluster.world().drives[..2].iter().all(|drive| drive.verifying_reads > 0)
    });
}

/// A host with enough cores splits such a read across threads, if its earlier reads were quick.
#[test]
fn a_large_read_blames_a_server_for_bad_bytes_unless_it_is_cancelled() {
    const LARGE: usize = 1 << 20;
    for is_cancelled in [true, false].repeat(5) {
        let cluster = Cluster::with_a_chunk();
        cluster.read_many(100);
        let version = cluster.world().chunks[&chunk(0)].0;
        cluster.world().chunks.insert(chunk(1), (version, Payload::checksummed(0, vec![1; LARGE].into())));
        cluster.set(&[0, 1, 2], Mood::Garbles);
        let mut into = vec![0; LARGE];
        let piece = Piece::new(CHAIN, chunk(1), 0, &mut into);
        let outcome = cluster.client.read(&mut [piece], deadline().unless(&|| is_cancelled));
        assert!(is_cancelled || outcome.is_ok());
        assert_eq!(cluster.client.counters().checksum_mismatches == 0, is_cancelled);
    }
}

#[test]
fn a_chunk_is_corrupt_only_if_every_copy_says_so() {
    let cluster = Cluster::with_a_chunk();
    cluster.set(&[0, 1, 2], Mood::Garbles);
    cluster.read(deadline()).unwrap();
    cluster.set(&[0, 1], Mood::Rotten);
    cluster.set(&[2], Mood::Refuses(Refusal::Unavailable));
    assert!(matches!(cluster.read(briefly()), Err(Error::TimedOut(_))));
    cluster.set(&[2], Mood::Rotten);
    assert_eq!(cluster.read(deadline()), Err(Error::Corrupt { chain: CHAIN, chunk: chunk(0) }));
}

#[test]
fn refusals_teach_new_versions_when_there_is_no_manager() {
    let mut cluster = Cluster::with_a_chunk();
    cluster.manager = None;
    cluster.change(CHAIN, &[1, 2]);
    cluster.read_many(3);
    cluster.change(CHAIN, &[1, 2, 0]);
    cluster.write(1, deadline()).unwrap();
    assert_eq!(cluster.client.chain(CHAIN).unwrap().version, ChainVersion(3));
}

#[test]
fn a_read_waits_for_a_chain_to_come_back_on_other_servers() {
    let mut cluster = Cluster::with_chains(4, &[[0, 1, 2]]);
    cluster.write(0, deadline()).unwrap();
    cluster.servers.drain(..3);
    cluster.change(CHAIN, &[]);
    eventually(|| cluster.client.chain(CHAIN).unwrap().members.is_empty());
    assert!(matches!(cluster.read(briefly()), Err(Error::TimedOut(_))));
    assert_eq!(cluster.read(deadline().unless(&|| true)), Err(Error::Cancelled));
    cluster.change(CHAIN, &[3]);
    cluster.read(deadline()).unwrap();
}

#[test]
fn a_listing_pages_past_a_member_that_refuses() {
    let cluster = Cluster::new();
    (0..5).for_each(|index| _ = cluster.write(index, deadline()).unwrap());
    cluster.client.delete(CHAIN, chunk(1), Epoch(1), deadline()).unwrap();
    cluster.set(&[0, 2], Mood::Refuses(Refusal::Unavailable));
    let page = |after| cluster.client.list(CHAIN, after, 3, deadline()).unwrap();
    assert_eq!(page(None), [0, 2, 3].map(chunk));
    assert_eq!(page(Some(chunk(3))), [chunk(4)]);
    assert_eq!(page(Some(chunk(4))), []);
}
