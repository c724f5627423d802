//! Quotas, capacity, and the size of the log.

use super::*;
use crate::tree::{Preallocation, Rewrite, Tree};
use crate::volume::preallocations::MAX_RANGES;
use crate::volume::sessions::fair_share;

const MIB: u64 = 1 << 20;

impl Rig {
    fn limit(&mut self, limit: QuotaLimit) {
        self.ask(Request::SetQuota(vec![limit])).unwrap();
    }

    fn request_quota(
        &mut self,
        client: ClientId,
        info: &InodeInfo,
        allocated_bytes: u64,
    ) -> Result<u64, Error> {
        let (inode, epoch) = (info.inode, mode(info).epoch().unwrap());
        let written = self.volume.tree.inodes.get(&inode).map_or(0, |file| file.allocated_bytes());
        let growth = allocated_bytes.saturating_sub(written);
        let new_bytes = growth.min(catena_wire::meta::MAX_RESERVE_BYTES);
        let room = Some(catena_wire::meta::RoomRequest {
            unsent_bytes: growth - new_bytes,
            new_bytes,
            may_use_margin: false,
            may_wait: true,
        });
        match self
            .call(client, Operation::RequestQuota { inode, epoch, allocated_bytes, copied_bytes: 0, room })?
        {
            Reply::QuotaGrant(quota_grant) => Ok(quota_grant),
            other => panic!("{other:?}"),
        }
    }
}

fn set_xattr(inode: InodeId, name: String, bytes: usize) -> Operation {
    Operation::SetXattr { inode, name: name.into(), value: vec![7; bytes].into(), mode: XattrMode::Any }
}

#[test]
fn owners_are_never_promised_more_than_the_quota_together() {
    let mut rig = Rig::new();
    rig.limit(QuotaLimit::Bytes(Some(100 * MIB)));
    let (one, other) = (rig.make_owned(A, "one"), rig.make_owned(B, "other"));
    let first = rig.request_quota(A, &one, 60 * MIB).unwrap();
    assert_eq!(rig.request_quota(B, &other, 41 * MIB), Err(Error::ByteQuota));
    let second = rig.request_quota(B, &other, 30 * MIB).unwrap();
    assert!(first >= 60 * MIB && second >= 30 * MIB && first + second <= 100 * MIB);

    // What was promised and not used comes back with the file.
    rig.call(A, commit(&one, 10 * MIB, AfterCommit::Cache)).unwrap();
    assert_eq!(rig.request_quota(B, &other, 90 * MIB), Ok(90 * MIB));
    assert_eq!(rig.request_quota(B, &other, 90 * MIB + 1), Err(Error::ByteQuota));
    rig.call(B, commit(&other, 50 * MIB, AfterCommit::Keep)).unwrap();
    assert_eq!(rig.request_quota(B, &other, 90 * MIB + 1), Err(Error::ByteQuota));
    assert_eq!(rig.volume.usage().bytes, 60 * MIB);
}

#[test]
fn writes_from_before_a_quota_are_kept_and_their_owner_then_learns_of_it() {
    let mut rig = Rig::new();
    let file = rig.make_owned(A, "file");
    assert_eq!(file.quota_grant, UNLIMITED);
    rig.limit(QuotaLimit::Bytes(Some(MIB)));
    assert_eq!(rig.call(A, commit(&file, 9 * MIB, AfterCommit::Keep)), Ok(Reply::QuotaGrant(9 * MIB)));
    assert_eq!(rig.request_quota(A, &file, 9 * MIB + 1), Err(Error::ByteQuota));
    rig.limit(QuotaLimit::Bytes(None));
    assert_eq!(rig.request_quota(A, &file, 9 * MIB + 1), Ok(UNLIMITED));
}

#[test]
fn appends_and_growth_obey_the_quota_but_holes_and_shrinking_are_free() {
    let mut rig = Rig::new();
    let (partial, whole) = (rig.make_written("partial", 100), rig.make_written("whole", CHUNK));
    rig.limit(QuotaLimit::Bytes(Some(CHUNK + 105)));
    let append = |bytes: usize| Operation::Append { inode: partial, bytes: vec![1; bytes].into() };
    assert_eq!(rig.call(B, append(6)), Err(Error::ByteQuota));
    assert_eq!(rig.call(B, truncate(partial, 106)), Err(Error::ByteQuota));
    rig.call(B, truncate(whole, 1 << 40)).unwrap();
    rig.call(B, truncate(whole, 0)).unwrap();
    rig.send(B, append(6));
    rig.settle();
    assert_eq!(rig.jobs.len(), 1);
}

#[test]
fn a_create_just_after_an_unlink_waits_for_its_space_and_a_quota_outlives_leaders() {
    let mut rig = Rig::new();
    rig.limit(QuotaLimit::Files(Some(2)));
    rig.make(ROOT, "one", Kind::File);
    assert_eq!(rig.call(A, create(ROOT, "two", new_inode(Kind::Directory))), Err(Error::FileQuota));
    rig.call(A, unlink("one")).unwrap();
    let ticket = rig.send(A, create(ROOT, "two", new_inode(Kind::File)));
    assert!(matches!(rig.wait(ticket, Duration::from_millis(1200)), Some(Ok(_))));

    let before = rig.volume.usage();
    rig.fail_over();
    assert_eq!(Usage { holds: before.holds, ..rig.volume.usage() }, before);
}

#[test]
fn a_volume_that_fills_with_attributes_warns_then_refuses_and_its_log_stays_within_the_store() {
    let mut rig = Rig::with(Settings { store_bytes: 4 * MIB, ..Settings::default() });
    let files: Vec<_> = (0..10).map(|name| rig.make(ROOT, &name.to_string(), Kind::File)).collect();
    let (mut warned_at, mut count) = (None, 0);
    while rig.call(A, set_xattr(files[count % 10], format!("user.{count}"), 10_000)).is_ok() {
        count += 1;
        warned_at = warned_at.or((!rig.volume.usage().warnings(0).is_empty()).then_some(count));
    }
    assert!(warned_at.is_some_and(|at| at <= count * 85 / 100), "{warned_at:?} of {count}");
    assert_eq!(rig.call(A, create(ROOT, "more", new_inode(Kind::File))), Err(Error::VolumeFull));
    assert_eq!(rig.volume.usage().free_files(), 0);

    rig.call(A, unlink("0")).unwrap();
    rig.pass(Duration::from_secs(2));
    for _ in 0..500 {
        rig.call(A, set_xattr(files[1], "user.churn".into(), 60_000)).unwrap();
        assert!(rig.store.0.values().map(Vec::len).sum::<usize>() < 3 << 20);
    }
}

#[test]
fn a_store_that_is_full_holds_creates_back_for_a_compaction_then_refuses_them_and_still_deletes() {
    let mut rig = Rig::new();
    rig.make(ROOT, "old", Kind::File);
    let full = rig.volume.usage().max_store_bytes;
    for (name, after, outcome) in [("kept", 0, Ok(())), ("refused", full, Err(Error::VolumeFull))] {
        rig.volume.record_store_bytes(full);
        let ticket = rig.send(A, create(ROOT, name, new_inode(Kind::File)));
        assert_eq!(rig.wait(ticket, Duration::from_secs(10)), None);
        rig.volume.record_store_bytes(after);
        assert_eq!(
            rig.wait(ticket, Duration::from_secs(21)).map(|response| response.map(drop)),
            Some(outcome)
        );
    }
    rig.call(A, unlink("old")).unwrap();
}

#[test]
fn leaders_that_each_die_before_a_rewrite_ends_still_keep_the_log_short() {
    let mut rig = Rig::new();
    (0..300).for_each(|name| _ = rig.make(ROOT, &name.to_string(), Kind::File));
    let record_bytes = rig.volume.usage().record_bytes as usize;
    for _ in 0..300 {
        rig.fail_over();
        for _ in 0..3 {
            rig.volume.seal().iter().for_each(|batch| rig.store.apply(batch));
            rig.volume.committed();
        }
        assert!(rig.store.0.values().map(Vec::len).sum::<usize>() < 4 * record_bytes);
    }
    assert!(rig.store.load().tree() == &rig.volume.tree);
}

#[test]
fn the_totals_are_near_the_size_of_a_rewrite() {
    let mut rig = Rig::new();
    rig.now.wall.seconds = 1_800_000_000;
    (0..300).for_each(|number| _ = rig.make_written(&format!("shard-{number:06}.tar"), 1000));
    let (mut rewrite, mut group) = (crate::tree::Rewrite::default(), crate::log::Group::default());
    let steps = std::iter::from_fn(|| Some(rewrite.step(&rig.volume.tree)).filter(|step| !step.is_empty()));
    let is_of_files = |change: &_| !matches!(change, crate::tree::Change::Outcome { .. });
    steps.flatten().filter(is_of_files).for_each(|change| group.push(&change));
    let counted = rig.volume.usage().record_bytes as usize;
    assert!((group.bytes()..group.bytes() * 3 / 2).contains(&counted), "{counted} for {}", group.bytes());
}

#[test]
fn holds_are_taken_only_from_the_sessions_that_have_most() {
    assert_eq!(fair_share(vec![], 1000), 1000);
    assert_eq!(fair_share(vec![10, 20, 500], 1000), 970);
    assert_eq!(fair_share(vec![5000, 100, 700], 1000), 450);
    assert_eq!(fair_share(vec![400; 4], 1000), 250);
}

#[test]
fn the_limit_on_chunks_allows_for_writes_from_before_the_quota_and_no_later_commit_raises_it() {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(catena_types::FormatLevel::NEWEST);
    let file = rig.make_owned(A, "file");
    rig.limit(QuotaLimit::Bytes(Some(MIB)));
    rig.pass(Duration::from_secs(5));
    assert_eq!(rig.volume.usage().max_chunk_bytes, None);
    rig.call(A, commit(&file, 400 * MIB, AfterCommit::Keep)).unwrap();
    rig.pass(Duration::from_secs(60));
    let limit = rig.volume.usage().max_chunk_bytes;
    assert!((1200 * MIB..1300 * MIB).contains(&limit.unwrap()));

    rig.call(A, commit(&file, 4000 * MIB, AfterCommit::Cache)).unwrap();
    rig.limit(QuotaLimit::Bytes(Some(2 * MIB)));
    rig.fail_over();
    rig.pass(Duration::from_secs(1));
    assert_eq!(rig.volume.usage().max_chunk_bytes, limit);
    rig.limit(QuotaLimit::Bytes(None));
    assert_eq!(rig.volume.usage().max_chunk_bytes, None);
}

#[test]
fn an_idle_owner_learns_of_a_quota_before_it_writes_again() {
    let mut rig = Rig::new();
    let file = rig.make_owned(A, "file");
    rig.call(A, commit(&file, 9 * MIB, AfterCommit::Keep)).unwrap();
    rig.limit(QuotaLimit::Bytes(Some(MIB)));
    let (inode, epoch) = (file.inode, mode(&file).epoch().unwrap());
    let resume = Operation::ResumeWriting {
        inode,
        epoch,
        unsynced: catena_wire::meta::Unsynced::Writes,
        is_overwrite: false,
    };
    assert_eq!(rig.call(A, resume), Ok(Reply::QuotaGrant(9 * MIB)));
}

#[test]
fn a_preallocation_counts_each_hole_once_until_its_file_is_cut_or_deleted() {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    let inode = rig.make_written("file", 2 * CHUNK);
    let mut chunks_after = |operation| {
        rig.call(A, operation).unwrap();
        rig.volume.usage().bytes / CHUNK
    };
    let preallocate = |start, end| Operation::Preallocate {
        inode,
        bytes: start * CHUNK..end * CHUNK,
        cluster_free_bytes: u64::MAX,
    };
    for (start, end, expected) in [(1, 3, 3), (8, 10, 5), (5, 6, 6), (5, 6, 6), (4, 9, 9), (0, 10, 10)] {
        assert_eq!(chunks_after(preallocate(start, end)), expected);
    }
    assert_eq!(chunks_after(truncate(inode, 20 * CHUNK)), 10);
    assert_eq!(chunks_after(truncate(inode, 7 * CHUNK)), 7);
    for (bytes, expected) in
        [(3 * CHUNK + 1..5 * CHUNK + 1, 6), (CHUNK..3 * CHUNK, 5), (6 * CHUNK..u64::MAX, 4)]
    {
        assert_eq!(chunks_after(Operation::Deallocate { inode, bytes }), expected);
    }
    rig.call(A, unlink("file")).unwrap();
    rig.pass(Duration::from_secs(5));
    assert_eq!(rig.volume.usage().bytes, 0);
    assert!(rig.store.load().tree().preallocations.is_empty());
}

#[test]
fn a_preallocation_that_cannot_be_stored_is_refused_and_the_others_outlast_a_rewrite() {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    let (full, other) = (rig.make(ROOT, "full", Kind::File), rig.make(ROOT, "other", Kind::File));
    let preallocate = |inode, index: u64| Operation::Preallocate {
        inode,
        bytes: index * CHUNK..(index + 1) * CHUNK,
        cluster_free_bytes: u64::MAX,
    };
    let ranges = MAX_RANGES as u64;
    let chunks = Vec::from_iter((0..ranges).map(|range| (2 * range, 2 * range + 1)));
    rig.volume.set_preallocation(
        full,
        Preallocation { chunks, end: (2 * ranges - 1) * CHUNK, allocated_bytes: ranges * CHUNK },
    );
    assert_eq!(rig.call(A, preallocate(full, 2 * ranges)), Err(Error::NoSpace));
    rig.call(A, preallocate(other, 0)).unwrap();
    rig.call(A, preallocate(full, 1)).unwrap();
    assert_eq!(rig.volume.usage().bytes, (ranges + 2) * CHUNK);

    let (tree, mut rewrite, mut copy) = (&rig.volume.tree, Rewrite::default(), Tree::default());
    let steps = std::iter::repeat_with(|| rewrite.step(tree)).take_while(|changes| !changes.is_empty());
    steps.flatten().for_each(|change| copy.apply(change));
    assert_eq!((&copy.preallocations, copy.totals), (&tree.preallocations, tree.totals));
}
