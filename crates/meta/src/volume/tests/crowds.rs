//! Thousands of clients do the same thing at once. The leader's [work](crate::work) for each must not grow with their number.

mod tailed_logs;

use std::collections::{BTreeSet, VecDeque};

use catena_types::Epoch;

use super::*;
use crate::work;

const SIZES: [u64; 3] = [300, 3000, 12_500];
/// The clients answer their notices over this many ticks, however many they are.
const TICKS_TO_ANSWER: usize = 20;

#[derive(Default)]
struct Host {
    joined: Serial,
    sequence: u64,
    received: Serial,
    /// For its next poll.
    releases: Vec<Release>,
}

/// A leader whose commits take no time, and its clients.
struct Crowd {
    volume: Volume,
    now: Time,
    hosts: Vec<Host>,
    tickets: u64,
    polls: BTreeMap<Ticket, usize>,
    /// The hosts that have no poll at the leader.
    idle: Vec<usize>,
    notices: VecDeque<(usize, Notice)>,
    replies: BTreeMap<Ticket, Response>,
    jobs: Vec<Job>,
}

fn client(host: usize) -> ClientId {
    ClientId(host as u64 + 1)
}

fn release_for(notice: Notice) -> Option<Release> {
    let Notice::Recall(Recall { inode, serial, names, mode, .. }) = notice else { return None };
    let (forget, abandon, follows, writer_report, long_write_report) = Default::default();
    Some(Release { inode, serial, names, mode, forget, abandon, follows, writer_report, long_write_report })
}

impl Crowd {
    fn new(size: u64) -> Self {
        let now = later(Time::default(), Duration::from_secs(100));
        let (tree, log) = Reader::default().into_writer(u32::MAX.into());
        let volume = Volume::new(Settings::default(), 1, tree, log, now);
        let (hosts, polls, idle, notices, replies, jobs) = Default::default();
        let mut crowd = Self { volume, now, hosts, tickets: 0, polls, idle, notices, replies, jobs };
        crowd.volume.raise_format_level(FormatLevel::NEWEST);
        let joins = Vec::from_iter((0..size as usize).map(|host| crowd.post(first_join(client(host)))));
        for response in crowd.answers(joins) {
            let Ok(Reply::Joined(joined)) = response else { panic!("{response:?}") };
            crowd.idle.push(crowd.hosts.len());
            crowd.hosts.push(Host { joined: joined.join_serial, ..Host::default() });
        }
        crowd
    }

    fn post(&mut self, request: Request) -> Ticket {
        self.tickets += 1;
        self.volume.request(Ticket(self.tickets), request, self.now);
        Ticket(self.tickets)
    }

    fn send_with(&mut self, host: usize, releases: Vec<Release>, operation: Operation) -> Ticket {
        self.hosts[host].sequence += 1;
        let Host { joined: join_serial, sequence, .. } = self.hosts[host];
        let (client, oldest_in_flight) = (client(host), 0);
        let call =
            Call { client, join_serial, sequence, oldest_in_flight, releases, operation, withdraw: false };
        self.post(Request::Call(call))
    }

    fn send(&mut self, host: usize, operation: Operation) -> Ticket {
        self.send_with(host, Vec::new(), operation)
    }

    fn all_send(&mut self, operation: impl Fn(usize) -> Operation) -> Vec<Ticket> {
        (0..self.hosts.len()).map(|host| self.send(host, operation(host))).collect()
    }

    /// For calls that wait for nothing but a commit.
    fn all_call(&mut self, operation: impl Fn(usize) -> Operation) -> Vec<Response> {
        let tickets = self.all_send(operation);
        self.answers(tickets)
    }

    fn answers(&mut self, tickets: Vec<Ticket>) -> Vec<Response> {
        self.settle();
        tickets.iter().map(|ticket| self.replies.remove(ticket).expect("the call is answered")).collect()
    }

    fn settle(&mut self) {
        while self.volume.wants_commit() {
            self.volume.seal();
            self.volume.committed();
        }
        for output in self.volume.take_outputs() {
            match output {
                Output::Job(job) => self.jobs.push(job),
                Output::Reply(ticket, response) => match (self.polls.remove(&ticket), response) {
                    (None, response) => _ = self.replies.insert(ticket, response),
                    (Some(host), Ok(Reply::Notices { notices, .. })) => {
                        notices.last().inspect(|last| self.hosts[host].received = last.serial());
                        self.notices.extend(notices.into_iter().map(|notice| (host, notice)));
                        self.idle.push(host);
                    }
                    (Some(host), other) => panic!("host {host} polled: {other:?}"),
                },
            }
        }
    }

    fn tick_unheard(&mut self, span: Duration) {
        self.now = later(self.now, span);
        self.volume.tick(self.now);
        self.settle();
    }

    fn poll(&mut self, host: usize) {
        let Host { joined: join_serial, received, .. } = self.hosts[host];
        let releases = std::mem::take(&mut self.hosts[host].releases);
        let ticket = self.post(Request::Poll(Poll { client: client(host), join_serial, received, releases }));
        self.polls.insert(ticket, host);
    }

    fn tick(&mut self) {
        std::mem::take(&mut self.idle).into_iter().for_each(|host| self.poll(host));
        self.tick_unheard(TICK);
    }

    /// Lets the hosts answer their notices, a share at each tick, until the calls have been answered.
    fn serve(
        &mut self,
        tickets: Vec<Ticket>,
        mut answer: impl FnMut(&mut Self, usize, Notice),
    ) -> Vec<Response> {
        for _ in 0..10 * TICKS_TO_ANSWER {
            self.tick();
            for _ in 0..self.hosts.len() / TICKS_TO_ANSWER {
                let Some((host, notice)) = self.notices.pop_front() else { break };
                answer(self, host, notice);
            }
            for job in std::mem::take(&mut self.jobs) {
                self.volume.finished(job.inode, Ok(bound_by(&job)), self.now);
            }
            if tickets.iter().all(|ticket| self.replies.contains_key(ticket)) {
                break;
            }
        }
        self.answers(tickets)
    }

    fn give_back(&mut self, host: usize, notice: Notice) {
        if let Some(release) = release_for(notice) {
            self.send_with(host, vec![release], Operation::Release);
        }
    }

    /// A file that every host has open for writing, with a shared lease.
    fn share_file(&mut self) -> (InodeId, Epoch) {
        let creation = self.send(0, create(ROOT, "shared", new_inode(Kind::File)));
        let inode = info(self.answers(vec![creation]).remove(0)).inode;
        self.all_call(|_| acquire(inode, Want::Name));
        self.all_call(|_| Operation::SetWriter { inode, is_writer: true, report: 1 });
        let grants = self.all_send(|_| acquire(inode, Want::WriteSlice));
        let modes = Vec::from_iter(self.serve(grants, Self::give_back).into_iter().map(|it| mode(&info(it))));
        let LeaseMode::SharedWrite(epoch) = modes[0] else { panic!("{:?}", modes[0]) };
        assert!(modes.iter().all(|&mode| mode == modes[0]));
        (inode, epoch)
    }
}

/// `scene` returns the steps of the part that is measured.
fn assert_scales(scene: impl Fn(&mut Crowd) -> u64) {
    let mut limit = f64::INFINITY;
    for size in SIZES {
        let steps_each = scene(&mut Crowd::new(size)) as f64 / size as f64;
        println!("{size} clients: {steps_each:.1} steps each");
        let logarithm = (size as f64).ln();
        assert!(
            steps_each >= 1.0 && steps_each <= limit * logarithm,
            "{steps_each} steps for each of {size} clients"
        );
        limit = limit.min(steps_each / logarithm);
    }
}

fn steps_of(action: impl FnOnce()) -> u64 {
    let before = work::steps();
    action();
    work::steps() - before
}

#[test]
fn calls_after_a_stall_do_not_pay_for_other_hosts_write_leases() {
    assert_scales(|crowd| {
        let owned = NewInode { wants_ownership: true, ..new_inode(Kind::File) };
        assert!(
            crowd.all_call(|host| create(ROOT, &host.to_string(), owned.clone())).iter().all(Result::is_ok)
        );
        (0..5).for_each(|_| crowd.tick_unheard(Duration::from_millis(500)));
        steps_of(|| {
            crowd.tick();
            let missing = |_| Operation::Lookup { parent: ROOT, name: "missing".into(), want: Want::Name };
            assert!(crowd.all_call(missing).iter().all(|it| matches!(it, Err(Error::NotFound))));
        })
    });
}

fn append(inode: InodeId) -> Operation {
    Operation::Append { inode, bytes: b"record".as_slice().into() }
}

#[test]
fn a_crowd_opens_one_file_for_writing() {
    assert_scales(|crowd| steps_of(|| _ = crowd.share_file()));
}

#[test]
fn a_log_is_repaired_under_a_crowd_of_appenders() {
    assert_scales(|crowd| {
        let (inode, _) = crowd.share_file();
        steps_of(|| {
            let mut appends = crowd.all_send(|_| append(inode));
            (0..TICKS_TO_ANSWER).for_each(|_| crowd.tick());
            crowd.jobs.pop().expect("the first record is being written");
            crowd.volume.finished(inode, Err(JobError::Stalled), crowd.now);
            appends.extend(crowd.all_send(|_| append(inode)));
            let offsets =
                Vec::from_iter(crowd.serve(appends, Crowd::give_back).into_iter().map(|it| match it {
                    Ok(Reply::Appended { offset, .. }) => offset,
                    other => panic!("{other:?}"),
                }));
            assert!(offsets.is_sorted_by(|earlier, later| earlier < later), "appends keep their order");
        })
    });
}

#[test]
fn a_crowd_closes_a_log_while_its_appends_are_being_written() {
    assert_scales(|crowd| {
        let (inode, _) = crowd.share_file();
        let (known_loss, is_appender, is_writing) = (Serial(u64::MAX), false, false);
        let close = Operation::Sync {
            inode,
            known_loss,
            is_appender,
            is_for_close: true,
            is_writing,
            has_written: true,
        };
        let appends = crowd.all_send(|_| append(inode));
        steps_of(|| {
            let closes = crowd.all_send(|_| close.clone());
            assert!(crowd.serve(closes, Crowd::give_back).iter().all(|it| matches!(it, Ok(Reply::Done))));
            assert!(crowd.serve(appends, Crowd::give_back).iter().all(Result::is_ok));
        })
    });
}

#[test]
fn a_crowd_makes_one_directory() {
    assert_scales(|crowd| {
        assert!(
            crowd
                .all_call(|_| acquire(ROOT, Want::Status))
                .into_iter()
                .all(|it| mode(&info(it)) == LeaseMode::Cached)
        );
        steps_of(|| {
            let calls = crowd.all_send(|_| create(ROOT, "step-100", new_inode(Kind::Directory)));
            let answers = crowd.serve(calls, Crowd::give_back);
            assert!(answers[0].is_ok() && answers[1..].iter().all(|it| matches!(it, Err(Error::Exists))));
        })
    });
}

#[test]
fn a_crowd_lists_its_own_files_and_sees_the_next_change() {
    let list = |crowd: &mut Crowd| {
        let pages = crowd.all_call(|_| Operation::List { directory: ROOT, after: 0, limit: 1024 });
        let first_name = |page| match page {
            Ok(Reply::Listing(page)) => page.entries[0].name.clone(),
            other => panic!("{other:?}"),
        };
        BTreeSet::from_iter(pages.into_iter().map(first_name))
    };
    assert_scales(|crowd| {
        crowd.all_call(|host| create(ROOT, &host.to_string(), new_inode(Kind::File)));
        let steps = steps_of(|| assert_eq!(list(crowd), [b"0".to_vec()].into()));
        let removal = crowd.send(0, unlink("0"));
        assert!(crowd.serve(vec![removal], Crowd::give_back)[0].is_ok());
        assert_eq!(list(crowd), [b"1".to_vec()].into());
        steps
    });
}

#[test]
fn a_crowd_answers_recalls_in_its_polls() {
    let mut crowd = Crowd::new(100);
    crowd.tick();
    crowd.all_call(|_| acquire(ROOT, Want::Status));
    let creation = crowd.send(0, create(ROOT, "step-100", new_inode(Kind::Directory)));
    crowd.settle();
    assert_eq!(crowd.notices.len(), 100);
    for (host, notice) in std::mem::take(&mut crowd.notices) {
        assert!(!crowd.replies.contains_key(&creation));
        crowd.hosts[host].releases.extend(release_for(notice));
        crowd.poll(host);
        crowd.settle();
    }
    assert!(crowd.answers(vec![creation])[0].is_ok());
}

#[test]
fn a_crowd_takes_one_lock_in_the_order_of_arrival() {
    assert_scales(|crowd| {
        let call = |kind| Operation::Lock {
            inode: ROOT,
            lock: Lock { flock: true, owner: 1, pid: 1, kind, first: 0, last: u64::MAX },
            wait: true,
            detect_deadlock: false,
        };
        steps_of(|| {
            for (host, ticket) in crowd.all_send(|_| call(LockKind::Write)).into_iter().enumerate() {
                assert!(crowd.answers(vec![ticket])[0].is_ok());
                crowd.send(host, call(LockKind::Unlock));
            }
        })
    });
}

#[test]
fn a_crowds_shared_locks_are_each_logged_once() {
    let call = |kind, host: usize| Operation::Lock {
        inode: ROOT,
        lock: Lock { flock: true, owner: host as u64, pid: 1, kind, first: 0, last: u64::MAX },
        wait: true,
        detect_deadlock: false,
    };
    let mut crowd = Crowd::new(3000);
    for (kind, holders) in [(LockKind::Read, 3000), (LockKind::Unlock, 0)] {
        let tickets = crowd.all_send(|host| call(kind, host));
        let logged = crowd.volume.journal.open_bytes();
        assert!(logged < 100 * 3000, "{logged} bytes are logged");
        assert!(crowd.answers(tickets).iter().all(Result::is_ok));
        assert!(crowd.volume.tree.locks(ROOT).iter().map(|held| held.client).eq((0..holders).map(client)));
    }
}

#[test]
fn a_call_deep_in_a_queue_is_withdrawn_at_once() {
    let mut crowd = Crowd::new(100);
    crowd.all_call(|_| acquire(ROOT, Want::Status));
    let operation = create(ROOT, "step-100", new_inode(Kind::Directory));
    crowd.all_send(|_| operation.clone());
    let Host { joined: join_serial, sequence, .. } = crowd.hosts[50];
    let (client, releases) = (client(50), Vec::new());
    let call =
        Call { client, join_serial, sequence, oldest_in_flight: 0, releases, operation, withdraw: true };
    let withdrawal = crowd.post(Request::Call(call));
    assert!(matches!(crowd.answers(vec![withdrawal])[0], Err(Error::Withdrawn)));
}

fn sync(inode: InodeId) -> Operation {
    Operation::Sync {
        inode,
        known_loss: Serial(0),
        is_appender: false,
        is_for_close: false,
        is_writing: false,
        has_written: false,
    }
}

fn lease_chunk((inode, epoch): (InodeId, Epoch), index: usize) -> Operation {
    Operation::LeaseRange { inode, epoch, needed: index as u64..index as u64 + 1, ahead: 0 }
}

fn publish_chunk((inode, epoch): (InodeId, Epoch), index: usize) -> Operation {
    let indexes = index as u64..index as u64 + 1;
    let (size, bound) = (indexes.end * CHUNK, striped(indexes.clone(), epoch.0));
    let (returned, discarded) = (vec![indexes], Vec::new());
    Operation::Publish(Publication {
        inode,
        epoch,
        returned,
        bound,
        discarded,
        size,
        gaps_end: 0,
        last_write: None,
    })
}

#[test]
fn a_crowd_syncs_its_slices_of_one_file() {
    assert_scales(|crowd| {
        let file = crowd.share_file();
        let steps = steps_of(|| {
            assert!(crowd.all_call(|host| lease_chunk(file, host)).iter().all(Result::is_ok));
            let syncs = crowd.all_send(|_| sync(file.0));
            let mut has_published = vec![false; crowd.hosts.len()];
            let answers = crowd.serve(syncs, |crowd, host, _| {
                if !std::mem::replace(&mut has_published[host], true) {
                    crowd.send(host, publish_chunk(file, host));
                }
            });
            assert!(answers.iter().all(|it| matches!(it, Ok(Reply::Done))));
        });
        assert_eq!(crowd.volume.tree.inodes[&file.0].layout.chunk_count(), crowd.hosts.len() as u64);
        steps
    });
}

#[test]
fn a_crowd_stats_a_file_whose_slices_it_is_writing() {
    assert_scales(|crowd| {
        let (inode, epoch) = crowd.share_file();
        let size = crowd.hosts.len();
        crowd.send(0, lease_chunk((inode, epoch), size));
        crowd.send(0, publish_chunk((inode, epoch), size));
        crowd.all_call(|host| lease_chunk((inode, epoch), host));
        steps_of(|| {
            let stats = crowd.all_send(|_| acquire(inode, Want::Status));
            let answers = crowd.serve(stats, |crowd, host, notice| {
                crowd
                    .send(host, Operation::ReportSize { inode, query: notice.serial(), size_and_time: None });
            });
            assert!(answers.into_iter().all(|it| info(it).attributes.size == (size as u64 + 1) * CHUNK));
        })
    });
}

#[test]
fn a_sync_waits_for_earlier_range_leases_and_holds_up_no_later_one() {
    let mut crowd = Crowd::new(20);
    let file = crowd.share_file();
    crowd.send(1, lease_chunk(file, 1));
    let waiting = crowd.send(0, sync(file.0));
    let later = crowd.send(2, lease_chunk(file, 2));
    assert!(matches!(&crowd.answers(vec![later])[0], Ok(Reply::Leased(leased)) if leased.indexes == (2..3)));
    (0..40).for_each(|_| crowd.tick());
    assert!(!crowd.replies.contains_key(&waiting));
    assert!(crowd.notices.iter().all(|&(host, _)| host == 1) && (2..=6).contains(&crowd.notices.len()));
    crowd.send(1, publish_chunk(file, 1));
    assert!(matches!(crowd.answers(vec![waiting])[0], Ok(Reply::Done)));
}

#[test]
fn all_but_one_of_a_files_writers_die_together() {
    assert_scales(|crowd| {
        let (inode, _) = crowd.share_file();
        steps_of(|| {
            for _ in 0..25 {
                crowd.idle.retain(|&host| host == 0);
                crowd.tick();
                crowd.tick_unheard(Duration::from_millis(500));
            }
            assert!(crowd.volume.tree.writers_of(inode).all(|writer| writer == client(0)));
        })
    });
}

#[test]
fn no_silence_is_counted_while_the_leader_is_starved() {
    let mut crowd = Crowd::new(3);
    let mut is_expired_after_a_while = |is_starved: bool| {
        for _ in 0..30 {
            crowd.idle.retain(|&host| host == 0);
            crowd.tick();
            if is_starved {
                crowd.volume.record_starvation();
            }
            crowd.tick_unheard(Duration::from_millis(900));
        }
        crowd.volume.tree.is_expired(client(1))
    };
    assert_eq!([true, false].map(&mut is_expired_after_a_while), [false, true]);
}
