use super::*;

#[test]
fn a_write_in_doubt_reaches_the_new_head_unchanged() {
    let cluster = Cluster::new();
    cluster.set(&[0], Mood::HangsUpOnce);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| cluster.write(0, deadline()));
        eventually(|| !cluster.world().chunks.is_empty());
        cluster.change(CHAIN, &[1, 2]);
        writer.join().unwrap().unwrap();
    });
    let world = cluster.world();
    assert_eq!(world.drives[0].writes[0], world.drives[1].writes[0]);
}

#[test]
fn a_write_leaves_a_frozen_head_when_the_manager_does() {
    let cluster = Cluster::with_a_chunk();
    cluster.set(&[0], Mood::Frozen);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| cluster.write(1, deadline()));
        eventually(|| !cluster.client.looks_healthy(CHAIN));
        cluster.change(CHAIN, &[1, 2]);
        assert_eq!(writer.join().unwrap().unwrap().chain, ChainVersion(2));
    });
    // The write may have learnt of the change by asking for that one chain, before the table's next page was due.
    eventually(|| cluster.world().chains_sent >= 2);
    assert_eq!(cluster.world().chains_sent, 2, "each version of the chain travels once");
}

#[test]
fn writes_to_one_chunk_arrive_in_the_order_of_their_numbers() {
    let cluster = Cluster::new();
    let write_often = || (0..20).for_each(|_| _ = cluster.write(0, deadline()).unwrap());
    std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(write_often))));
    assert!(cluster.world().drives[0].writes.iter().map(|write| write.request.sequence).eq(1..=160));
}

#[test]
fn a_forgotten_history_is_an_error_only_for_a_write_in_doubt() {
    let cluster = Cluster::new();
    let version = |sequence| Version { chain: ChainVersion(1), sequence };
    cluster.world().forgotten = version(500);
    cluster.write(0, deadline()).unwrap();

    cluster.set(&[0], Mood::HangsUpOnce);
    cluster.world().forgotten = Version::default();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| cluster.write(1, deadline()));
        eventually(|| cluster.world().chunks.len() == 2);
        cluster.world().forgotten = version(900);
        cluster.set(&[0], Mood::Well);
        assert_eq!(writer.join().unwrap(), Err(Error::Indeterminate { chunk: chunk(1) }));
    });
}

#[test]
fn bytes_are_not_sent_again_until_they_can_be_taken() {
    let cluster = Cluster::new();
    cluster.set(&[0], Mood::Refuses(Refusal::Unavailable));
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| cluster.write(0, deadline()));
        eventually(|| cluster.reads()[0] >= 5);
        cluster.set(&[0], Mood::Well);
        writer.join().unwrap().unwrap();
    });
    assert_eq!(cluster.world().drives[0].writes.len(), 2);

    cluster.change(CHAIN, &[0]);
    eventually(|| cluster.client.chain(CHAIN).unwrap().members.len() == 1);
    assert!(matches!(cluster.write(1, briefly()), Err(Error::TimedOut(_))));
    let error = cluster.write(1, deadline().without_waiting_for_copies()).unwrap_err();
    assert_eq!(error.refusal(), Some(&Refusal::TooFewCopies));
    assert_eq!(cluster.world().drives[0].writes.len(), 2);
}

#[test]
fn a_write_that_found_no_space_and_cannot_be_cancelled_is_reported_as_in_doubt() {
    let cluster = Cluster::new();
    cluster.world().are_logs_full = true;
    cluster.set(&[0], Mood::Refuses(Refusal::NoSpace));
    assert!(matches!(cluster.write(0, deadline()), Err(Error::Indeterminate { .. })));
}

#[test]
fn final_refusals_are_not_retried() {
    let cluster = Cluster::new();
    for refusal in [Refusal::Fenced, Refusal::Absent, Refusal::NoSpace] {
        cluster.set(&[0], Mood::Refuses(refusal.clone()));
        assert_eq!(cluster.write(0, deadline()), Err(Error::Refused { chain: CHAIN, refusal }));
    }
    let writes = cluster.world().drives[0].writes.clone();
    // The last is not a retry. It changes no byte, and keeps the write that found no space from ever taking effect.
    let unchanged = Operation::Patch { patch: Patch::overwrite(0, 0), create: false };
    assert!(writes.iter().map(|write| write.operation == unchanged).eq([false, false, false, true]));
    assert!(!cluster.client.looks_healthy(CHAIN));
}

#[test]
fn a_cancelled_write_releases_its_permit() {
    let cluster = Cluster::with_a_chunk();
    cluster.set(&[0], Mood::Frozen);
    let is_silent = || !cluster.client.looks_healthy(CHAIN);
    assert_eq!(cluster.write(0, deadline().unless(&is_silent)), Err(Error::Cancelled));
    cluster.set(&[0], Mood::Well);
    cluster.write(0, deadline()).unwrap();
}
