//! What a sync learns of other clients' writes.

use catena_wire::meta::Unsynced;

use super::appends::{order, rejoin_with, write_all};
use super::writing::shared_file;
use super::*;
use crate::tree::Change;
use crate::volume::searches::Goal;
use crate::volume::sessions::LEASE_EXPIRES_AFTER;

/// Through a descriptor that has just been opened.
fn sync(inode: InodeId) -> Operation {
    Operation::Sync {
        inode,
        known_loss: Serial(u64::MAX),
        is_appender: false,
        is_for_close: false,
        is_writing: false,
        has_written: false,
    }
}

pub(super) fn has_dropped_writes(rig: &mut Rig, inode: InodeId) -> bool {
    matches!(rig.call(B, sync(inode)).unwrap(), Reply::DroppedWrites(_))
}

pub(super) fn expire(rig: &mut Rig, client: ClientId) {
    rig.peer(client).behaviour = Behaviour::Silent;
    rig.pass(LEASE_EXPIRES_AFTER + TICK);
}

#[test]
fn before_the_format_allows_it_nothing_is_stored_and_a_new_leader_trusts_no_owner() {
    let mut rig = Rig::new();
    let [early, late] = ["early", "late"].map(|name| rig.make_owned(A, name));
    rig.call(A, commit(&early, 10, AfterCommit::Keep)).unwrap();
    assert!(!has_dropped_writes(&mut rig, early.inode));
    assert!(rig.store.load().tree().sync_states.is_empty());
    rig.fail_over();
    [B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    expire(&mut rig, A);
    assert!(has_dropped_writes(&mut rig, early.inode) && has_dropped_writes(&mut rig, late.inode));
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    rig.settle();
    assert_eq!(rig.store.load().tree().sync_states.len(), 2);
}

#[test]
fn a_writer_that_is_lost_with_the_leader_may_have_lost_appends() {
    let mut rig = Rig::new();
    let (inode, _) = shared_file(&mut rig);
    rig.call(A, Operation::OrderAppend { inode, bytes: vec![1].into(), oldest_pending: None }).unwrap();
    rig.fail_over();
    [B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    expire(&mut rig, A);
    assert!(has_dropped_writes(&mut rig, inode));
}

#[test]
fn a_report_clears_only_the_loss_that_it_saw() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", CHUNK);
    let drop_append_of = |rig: &mut Rig, client| {
        rig.call(
            client,
            Operation::OrderDirectAppend { inode, length: CHUNK, oldest_pending: None, caller_waits: false },
        )
        .unwrap();
        expire(rig, client);
        let Ok(Reply::DroppedWrites(serial)) = rig.call(B, sync(inode)) else { panic!("no loss") };
        serial
    };
    let [first, second] = [A, C].map(|client| drop_append_of(&mut rig, client));
    for (serial, remains) in [(first, true), (second, false)] {
        rig.call(B, Operation::ClearDroppedWrites { inode, serial }).unwrap();
        assert_eq!(has_dropped_writes(&mut rig, inode), remains);
    }
}

pub(super) fn rig_that_stores_sync_states() -> Rig {
    let mut rig = Rig::new();
    rig.volume.raise_format_level(FormatLevel::NEWEST);
    rig
}

fn give_lease_back(rig: &mut Rig, client: ClientId, inode: InodeId) {
    let serial = Serial(u64::MAX);
    rig.release(
        client,
        Release {
            inode,
            serial,
            names: false,
            mode: true,
            forget: false,
            abandon: false,
            follows: false,
            writer_report: 0,
            long_write_report: 0,
        },
    );
    rig.settle();
}

fn lose_with_the_leader(rig: &mut Rig) {
    rig.fail_over();
    [B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    expire(rig, A);
}

#[test]
fn appends_that_outlast_their_writers_lease_count_as_dropped_until_they_are_written() {
    for (leaves_first, is_written) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut rig = rig_that_stores_sync_states();
        let (inode, _) = shared_file(&mut rig);
        if leaves_first {
            give_lease_back(&mut rig, A, inode);
        }
        order(&mut rig, A, inode, 1);
        give_lease_back(&mut rig, A, inode);
        if is_written {
            write_all(&mut rig);
        }
        lose_with_the_leader(&mut rig);
        assert_eq!(has_dropped_writes(&mut rig, inode), !is_written, "{leaves_first} {is_written}");
    }
}

#[test]
fn a_mount_that_crashes_with_the_leader_may_have_lost_appends_that_outlasted_its_lease() {
    let mut rig = rig_that_stores_sync_states();
    let (inode, _) = shared_file(&mut rig);
    order(&mut rig, A, inode, 1);
    give_lease_back(&mut rig, A, inode);
    rig.fail_over();
    [B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    // As its successor's takeover does.
    rig.volume.end_session(A);
    assert!(has_dropped_writes(&mut rig, inode));
}

#[test]
fn a_writer_that_returns_does_not_spoil_a_file_that_has_been_written_again() {
    let mut rig = rig_that_stores_sync_states();
    let (inode, _) = shared_file(&mut rig);
    let kept = order(&mut rig, A, inode, 1);
    lose_with_the_leader(&mut rig);
    assert!(has_dropped_writes(&mut rig, inode));
    rig.call(B, truncate(inode, 0)).unwrap();
    for _ in 0..2 {
        rejoin_with(&mut rig, A, vec![kept.clone()]);
        assert!(!has_dropped_writes(&mut rig, inode));
        rig.fail_over();
        [B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
    }
}

#[test]
fn an_appender_that_a_new_leader_does_not_know_of_is_told_of_lost_appends() {
    let mut rig = rig_that_stores_sync_states();
    let (inode, _) = shared_file(&mut rig);
    order(&mut rig, A, inode, 1);
    lose_with_the_leader(&mut rig);
    let appenders_sync = Operation::Sync {
        inode,
        known_loss: Serial(0),
        is_appender: true,
        is_for_close: false,
        is_writing: false,
        has_written: false,
    };
    assert!(matches!(rig.call(B, appenders_sync), Ok(Reply::DroppedWrites(_))));
}

fn set_appender(inode: InodeId) -> Operation {
    Operation::SetAppender { inode, is_appender: true }
}

#[test]
fn an_owner_that_never_got_its_grant_has_lost_nothing() {
    let mut rig = rig_that_stores_sync_states();
    let inode = rig.make_written("log", CHUNK);
    rig.call(A, Operation::Acquire { inode, want: Want::Own, unsynced: Unsynced::Writes }).unwrap();
    let created = rig.make_owned(A, "created");
    expire(&mut rig, A);
    assert!(!has_dropped_writes(&mut rig, inode) && !has_dropped_writes(&mut rig, created.inode));
}

#[test]
fn beside_an_appender_no_large_append_returns_early_and_a_new_leader_assumes_no_loss() {
    let mut rig = rig_that_stores_sync_states();
    let (inode, _) = shared_file(&mut rig);
    order(&mut rig, A, inode, 1);
    write_all(&mut rig);
    rig.call(B, set_appender(inode)).unwrap();
    let large =
        Operation::OrderDirectAppend { inode, length: CHUNK, oldest_pending: None, caller_waits: false };
    assert!(matches!(rig.call(A, large), Ok(Reply::OrderedDirect { may_return: false, .. })));
    lose_with_the_leader(&mut rig);
    assert!(!has_dropped_writes(&mut rig, inode));
}

#[test]
fn beside_an_appender_a_small_append_returns_early_only_once_the_backlog_is_late() {
    for is_late in [false, true] {
        let mut rig = rig_that_stores_sync_states();
        let (inode, _) = shared_file(&mut rig);
        rig.call(B, set_appender(inode)).unwrap();
        let call = rig.send(A, Operation::OrderAppend { inode, bytes: vec![1].into(), oldest_pending: None });
        rig.pass(Duration::from_secs(is_late.into()));
        assert_eq!(matches!(rig.answer(call), Some(Ok(Reply::Ordered(_)))), is_late);
        lose_with_the_leader(&mut rig);
        assert_eq!(has_dropped_writes(&mut rig, inode), is_late);
    }
}

#[test]
fn an_appender_is_told_of_a_loss_that_it_could_not_prevent() {
    let mut rig = rig_that_stores_sync_states();
    let (inode, _) = shared_file(&mut rig);
    order(&mut rig, A, inode, 1);
    rig.fail_over();
    let claim = Claim {
        inode,
        serial: Serial(0),
        names: false,
        mode: LeaseMode::None,
        locked: false,
        is_appender: true,
        follows: false,
        writer_report: 0,
        long_write_report: 0,
        may_have_stores: false,
        has_dropped_stores: false,
        executes: false,
    };
    rig.rejoin(B, vec![claim]);
    rig.rejoin(C, vec![]);
    expire(&mut rig, A);
    let appenders_sync = Operation::Sync {
        inode,
        known_loss: Serial(0),
        is_appender: true,
        is_for_close: false,
        is_writing: false,
        has_written: false,
    };
    assert!(matches!(rig.call(B, appenders_sync), Ok(Reply::DroppedWrites(_))));
}

#[test]
fn beside_a_writer_no_append_returns_early_until_its_latest_report_says_that_it_has_closed() {
    for (reports, is_writer) in
        [([(true, 1), (false, 2)], false), ([(false, 2), (true, 1)], false), ([(true, 2), (false, 1)], true)]
    {
        let mut rig = rig_that_stores_sync_states();
        let (inode, _) = shared_file(&mut rig);
        for (is_writer, report) in reports {
            rig.call(B, Operation::SetWriter { inode, is_writer, report }).unwrap();
        }
        let call = rig.send(A, Operation::OrderAppend { inode, bytes: vec![1].into(), oldest_pending: None });
        rig.settle();
        assert_eq!(rig.answer(call).is_none(), is_writer);
    }
}

#[test]
fn an_appender_that_has_expired_holds_up_no_append() {
    let mut rig = rig_that_stores_sync_states();
    let (inode, _) = shared_file(&mut rig);
    rig.call(C, set_appender(inode)).unwrap();
    expire(&mut rig, C);
    let call = rig.send(A, Operation::OrderAppend { inode, bytes: vec![1].into(), oldest_pending: None });
    rig.settle();
    assert!(matches!(rig.answer(call), Some(Ok(Reply::Ordered(_)))));
}

#[test]
fn a_large_append_that_had_not_returned_is_no_dropped_write() {
    let mut rig = Rig::new();
    let inode = rig.make_written("log", CHUNK);
    let order =
        Operation::OrderDirectAppend { inode, length: CHUNK, oldest_pending: None, caller_waits: true };
    rig.call(A, order).unwrap();
    expire(&mut rig, A);
    assert!(!has_dropped_writes(&mut rig, inode));
}

/// An owner whose commit was refused. Once answered, it would give the next leader an ordinary release.
#[test]
fn a_release_that_drops_writes_is_answered_only_once_the_next_leader_would_know() {
    for store_is_up in [false, true] {
        let mut rig = rig_that_stores_sync_states();
        let info = rig.make_owned(A, "checkpoint");
        let (inode, epoch) = (info.inode, info.grant.unwrap().0.epoch().unwrap());
        rig.call(
            A,
            Operation::ResumeWriting { inode, epoch, unsynced: Unsynced::Writes, is_overwrite: false },
        )
        .unwrap();
        rig.store_is_up = store_is_up;
        let release = Release {
            inode,
            serial: Serial(u64::MAX),
            names: false,
            mode: true,
            forget: false,
            abandon: true,
            follows: false,
            writer_report: 0,
            long_write_report: 0,
        };
        let ticket = rig.post_call(A, 0, vec![release], Operation::Release);
        let is_answered = rig.answer(ticket).is_some();
        rig.fail_over();
        [A, B, C].into_iter().for_each(|client| _ = rig.rejoin(client, vec![]));
        if !is_answered {
            rig.release(A, release);
        }
        rig.pass(4 * TICK);
        assert!(has_dropped_writes(&mut rig, inode), "{store_is_up}");
    }
}

/// The file is granted again to an owner that has not heard of the refusal yet, which makes the release look out of date.
#[test]
fn a_release_that_drops_writes_counts_even_if_a_grant_has_overtaken_it() {
    let mut rig = rig_that_stores_sync_states();
    let info = rig.make_owned(A, "checkpoint");
    let (inode, epoch) = (info.inode, mode(&info).epoch().unwrap());
    rig.call(A, Operation::ResumeWriting { inode, epoch, unsynced: Unsynced::Writes, is_overwrite: false })
        .unwrap();
    rig.info(A, acquire(inode, Want::Write));
    let release = Release {
        inode,
        serial: info.serial,
        names: false,
        mode: true,
        forget: false,
        abandon: true,
        follows: false,
        writer_report: 0,
        long_write_report: 0,
    };
    rig.release(A, release);
    assert!(has_dropped_writes(&mut rig, inode));

    // A late copy says nothing about the next ownership.
    rig.call(B, truncate(inode, 0)).unwrap();
    let epoch = mode(&rig.info(A, acquire(inode, Want::Own))).epoch().unwrap();
    rig.call(A, Operation::ResumeWriting { inode, epoch, unsynced: Unsynced::Writes, is_overwrite: false })
        .unwrap();
    rig.release(A, release);
    assert!(!has_dropped_writes(&mut rig, inode));
}

/// Whether B's call ends within ten seconds, while A keeps writing the `files` and C keeps using the root directory. A needs
/// 200 ms to give a lease back and asks for the next at once. C needs 75 ms.
fn ends_beside_a_busy_writer(rig: &mut Rig, call: Operation, files: &[InodeId], in_slices: bool) -> bool {
    [A, C].into_iter().for_each(|client| rig.peer(client).behaviour = Behaviour::Manual);
    let (mut unanswered, mut asking, mut ticket) = (Vec::new(), BTreeMap::new(), None);
    let want = if in_slices { Want::Write } else { Want::Own };
    let leased = 10..11;
    for step in 0..400 {
        for &inode in files {
            let asked = *asking.entry(inode).or_insert_with(|| rig.send(A, acquire(inode, want)));
            let Some(response) = rig.answer(asked) else { continue };
            asking.remove(&inode);
            let Ok(Reply::InodeInfo(info)) = response else { continue };
            let is_leased = rig.volume.tree.is_leased(inode, leased.start);
            let next = match mode(&info) {
                LeaseMode::Owned(epoch) => {
                    Operation::ResumeWriting { inode, epoch, unsynced: Unsynced::Writes, is_overwrite: false }
                }
                LeaseMode::SharedWrite(epoch) if !is_leased => {
                    Operation::LeaseRange { inode, epoch, needed: leased.clone(), ahead: 0 }
                }
                _ => continue,
            };
            asking.insert(inode, rig.send(A, next));
        }
        rig.send(C, acquire(ROOT, Want::Status));
        if in_slices {
            // Another writer keeps the file shared.
            rig.send(C, acquire(files[0], Want::Write));
        }
        rig.pass(TICK);
        for (client, delay) in [(A, 8), (C, 3)] {
            unanswered.extend(rig.peer(client).notices.drain(..).map(|it| (step + delay, client, it)));
        }
        for (_, client, notice) in Vec::from_iter(unanswered.extract_if(.., |it| it.0 <= step)) {
            let Notice::RecallRange { inode, .. } = notice else {
                rig.answer_notice(client, notice);
                continue;
            };
            unanswered.retain(|it| !matches!(it.2, Notice::RecallRange { .. }));
            let (epoch, returned) = (rig.volume.tree.write_epochs[&inode].epoch, vec![leased.clone()]);
            let (bound, discarded, size, gaps_end) = Default::default();
            rig.send(
                A,
                Operation::Publish(Publication {
                    inode,
                    epoch,
                    returned,
                    bound,
                    discarded,
                    size,
                    gaps_end,
                    last_write: None,
                }),
            );
        }
        if step == 2 {
            ticket = Some(rig.send(B, call.clone()));
        } else if let Some(response) = ticket.and_then(|ticket| rig.answer(ticket)) {
            return response.is_ok();
        }
    }
    false
}

#[test]
fn a_writer_and_a_busy_directory_cannot_starve_a_rename_or_a_link() {
    let rename = |mode| Operation::Rename {
        parent: ROOT,
        name: "file".into(),
        new_parent: ROOT,
        new_name: "other".into(),
        mode,
        requester: Requester::ROOT,
    };
    let mut starved = Vec::new();
    for in_slices in [false, true] {
        for name in ["rename", "link"] {
            let mut rig = rig_that_stores_sync_states();
            let inode = if in_slices { shared_file(&mut rig).0 } else { rig.make_written("file", CHUNK) };
            let link = Operation::Link { inode, parent: ROOT, name: "other".into() };
            let call = if name == "link" { link } else { rename(RenameMode::Replace) };
            if !ends_beside_a_busy_writer(&mut rig, call, &[inode], in_slices) {
                starved.push((name, in_slices));
            }
        }
    }
    let mut rig = rig_that_stores_sync_states();
    let files = ["file", "other"].map(|name| rig.make_written(name, CHUNK));
    if !ends_beside_a_busy_writer(&mut rig, rename(RenameMode::Exchange), &files, false) {
        starved.push(("exchange", false));
    }
    assert_eq!(starved, []);
}

fn make_unsynced(rig: &mut Rig, client: ClientId, parent: InodeId, name: &str) -> InodeId {
    let file =
        rig.info(client, create(parent, name, NewInode { wants_ownership: true, ..new_inode(Kind::File) }));
    let (inode, epoch) = (file.inode, mode(&file).epoch().unwrap());
    rig.call(
        client,
        Operation::ResumeWriting { inode, epoch, unsynced: Unsynced::Writes, is_overwrite: false },
    )
    .unwrap();
    inode
}

/// `job` has the directories `early`, which is read first, and `late`, with 60 files. A has unsynced writes outside `job`.
fn large_directory() -> (Rig, [InodeId; 3]) {
    let mut rig = rig_that_stores_sync_states();
    rig.volume.settings.snapshot_step_entries = 10;
    let job = rig.make(ROOT, "job", Kind::Directory);
    let late = rig.make(job, "late", Kind::Directory);
    let early = rig.make(job, "early", Kind::Directory);
    (0..60).for_each(|number| _ = rig.make(late, &number.to_string(), Kind::File));
    make_unsynced(&mut rig, A, ROOT, "outside");
    (rig, [job, early, late])
}

pub(super) fn rename(parent: InodeId, name: &str, new_parent: InodeId, new_name: &str) -> Operation {
    let (mode, requester) = (RenameMode::Replace, Requester::ROOT);
    Operation::Rename { parent, name: name.into(), new_parent, new_name: new_name.into(), mode, requester }
}

#[test]
fn a_large_directory_is_renamed_in_steps_and_a_loss_at_its_end_is_found() {
    for has_loss in [false, true] {
        let (mut rig, [.., late]) = large_directory();
        if has_loss {
            make_unsynced(&mut rig, C, late, "shard");
            expire(&mut rig, C);
        }
        let ticket = rig.send(B, rename(ROOT, "job", ROOT, "done"));
        assert!(rig.wait(ticket, 4 * TICK).is_none(), "the walk takes seven steps");
        assert!(rig.lookup(ROOT, "outside").is_ok());
        let outcome = rig.wait(ticket, 40 * TICK).expect("the rename ends");
        assert_eq!(outcome.err(), has_loss.then_some(Error::DroppedWrites));
    }
}

#[test]
fn a_large_directory_is_checked_for_lost_chunks_in_steps() {
    for (is_below, is_lost_meanwhile) in [(false, false), (true, false), (true, true)] {
        let (mut rig, [_, early, late]) = large_directory();
        let files = ["elsewhere", "shard"].map(|name| rig.make_written(name, 10));
        let lose = |rig: &mut Rig, inode| {
            let mut record = rig.volume.tree.inodes[&inode].record.clone();
            record.set_detail(false, std::iter::once(0..10).collect());
            rig.volume.change(Change::Inode { inode, record: Some(record) });
        };
        if is_below {
            let directory = if is_lost_meanwhile { early } else { late };
            rig.call(B, rename(ROOT, "shard", directory, "shard")).unwrap();
        }
        files[..if is_lost_meanwhile { 1 } else { 2 }].iter().for_each(|&file| lose(&mut rig, file));
        let ticket = rig.send(B, rename(ROOT, "job", ROOT, "done"));
        let is_checking = |rig: &Rig| rig.volume.searches.keys().any(|key| key.2 == Goal::Damage);
        while !is_checking(&rig) {
            assert!(rig.wait(ticket, TICK).is_none(), "the check took one step");
        }
        assert!(rig.wait(ticket, 2 * TICK).is_none() && rig.lookup(ROOT, "outside").is_ok());
        if is_lost_meanwhile {
            let chain = rig.volume.tree.inodes[&files[1]].layout.place(0).unwrap().chain;
            rig.volume.learn_abandoned_chains(vec![chain]);
        }
        let outcome = rig.wait(ticket, 60 * TICK).expect("the rename ends");
        assert_eq!(outcome.err(), is_below.then_some(Error::DroppedWrites));
    }
}

#[test]
fn a_search_finds_a_file_that_is_moved_to_where_it_has_been() {
    let (mut rig, [_, early, late]) = large_directory();
    let shard = make_unsynced(&mut rig, C, late, "shard");
    rig.peer(C).behaviour = Behaviour::Manual;
    let ticket = rig.send(B, rename(ROOT, "job", ROOT, "done"));
    rig.pass(2 * TICK);
    assert!(!rig.volume.searches.is_empty());
    // As does a rename that has synced the file before its latest write.
    rig.volume.set_entry((late, b"shard"), None);
    rig.volume.set_entry((early, b"shard"), Some((shard, Kind::File)));
    assert!(rig.wait(ticket, 40 * TICK).is_none(), "the rename waits for the writer");
    assert!(
        rig.peer(C).notices.iter().any(|it| matches!(it, Notice::Recall(recall) if recall.inode == shard))
    );
}

/// A has a file of ten bytes, announces these writes, and is lost.
fn file_with_loss(rig: &mut Rig, are_overwrites: &[bool]) -> InodeId {
    let info = rig.make_owned(A, "checkpoint");
    let (inode, epoch) = (info.inode, mode(&info).epoch().unwrap());
    rig.call(A, commit(&info, 10, AfterCommit::Keep)).unwrap();
    for &is_overwrite in are_overwrites {
        rig.call(A, Operation::ResumeWriting { inode, epoch, unsynced: Unsynced::Writes, is_overwrite })
            .unwrap();
    }
    expire(rig, A);
    assert!(has_dropped_writes(rig, inode));
    inode
}

#[test]
fn rewriting_a_file_ends_its_loss_only_if_the_lost_writes_lay_within_it() {
    for (are_overwrites, ends) in [([true, true], true), ([true, false], false), ([false, true], false)] {
        let mut rig = rig_that_stores_sync_states();
        let inode = file_with_loss(&mut rig, &are_overwrites);
        let began = rig.info(B, acquire(inode, Want::Name)).serial;
        rig.call(B, Operation::ReportRewrites { inode, began, ranges: vec![(0, 10)] }).unwrap();
        assert_eq!(has_dropped_writes(&mut rig, inode), !ends, "{are_overwrites:?}");
    }
}

#[test]
fn a_rewrite_replaces_only_the_stores_that_were_lost_before_it() {
    let mut rig = rig_that_stores_sync_states();
    let inode = file_with_loss(&mut rig, &[true]);
    let report = catena_wire::meta::MappingReport::UnreportedLoss;
    let lose_stores = |after| Operation::ReportMapping { inode, report, lost_after: Some(after) };
    let rewrite = |began| Operation::ReportRewrites { inode, began, ranges: vec![(0, 10)] };
    let early = rig.info(B, acquire(inode, Want::Name)).serial;
    rig.call(C, lose_stores(early)).unwrap();
    rig.call(B, rewrite(early)).unwrap();
    assert!(has_dropped_writes(&mut rig, inode));
    let late = rig.info(B, acquire(inode, Want::Name)).serial;
    rig.call(B, rewrite(late)).unwrap();
    for (after, counts) in [(early, false), (late, true)] {
        rig.call(C, lose_stores(after)).unwrap();
        assert_eq!(has_dropped_writes(&mut rig, inode), counts);
    }
}
