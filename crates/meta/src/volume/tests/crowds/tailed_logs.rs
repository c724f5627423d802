//! A crowd appends to one log, and a sixth of it tails that log.

use super::*;

/// Returns the log, and how many of the first hosts follow it.
fn tailed_log(crowd: &mut Crowd) -> (InodeId, usize) {
    let ((inode, _), tailers) = (crowd.share_file(), crowd.hosts.len() / 6);
    let follows = Vec::from_iter((0..tailers).map(|host| crowd.send(host, Operation::FollowSize { inode })));
    assert!(crowd.serve(follows, answer).iter().all(Result::is_ok));
    (inode, tailers)
}

fn answer(crowd: &mut Crowd, host: usize, notice: Notice) {
    let operation = match notice {
        Notice::QuerySize { inode, serial } => {
            Operation::ReportSize { inode, query: serial, size_and_time: None }
        }
        Notice::SizeChanged { inode, serial, .. } => {
            Operation::ConfirmSize { inode, query: serial, follows: true }
        }
        _ => return crowd.give_back(host, notice),
    };
    crowd.send(host, operation);
}

#[test]
fn an_append_takes_one_call_and_pays_for_no_tailer() {
    assert_scales(|crowd| {
        let (inode, _) = tailed_log(crowd);
        steps_of(|| {
            let appends = crowd.all_send(|_| append(inode));
            let answers = crowd.serve(appends, answer);
            assert!(answers.iter().all(|it| matches!(it, Ok(Reply::Appended { is_announced: true, .. }))));
        })
    });
}

#[test]
fn an_announcement_pays_for_no_tailer() {
    assert_scales(|crowd| {
        let (inode, _) = tailed_log(crowd);
        steps_of(|| {
            let announcements = crowd.all_send(|_| Operation::AnnounceSize { inode, end: None });
            assert!(crowd.serve(announcements, answer).iter().all(Result::is_ok));
        })
    });
}

#[test]
fn a_read_at_the_end_pays_for_no_other_tailer_and_no_waiting_append() {
    assert_scales(|crowd| {
        let (inode, tailers) = tailed_log(crowd);
        let first = crowd.send(tailers, append(inode));
        crowd.serve(vec![first], answer);
        crowd.all_send(|_| append(inode));
        steps_of(|| {
            let located = crowd.all_call(|_| Operation::Locate { inode, bytes: 0..CHUNK });
            assert!(located.into_iter().all(|it| info(it).attributes.size == 6));
            assert!(
                crowd.all_call(|_| Operation::AwaitFollowers { inode, size: 6 }).iter().all(Result::is_ok)
            );
        })
    });
}
