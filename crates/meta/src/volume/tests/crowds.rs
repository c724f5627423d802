//! Thousands of clients do the same thing at once. The leader's [work](crate::work) for each must not grow with their number.

use std::collections::VecDeque;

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

    fn tick(&mut self) {
        for host in std::mem::take(&mut self.idle) {
            let Host { joined: join_serial, received, .. } = self.hosts[host];
            let ticket = self.post(Request::Poll(Poll { client: client(host), join_serial, received }));
            self.polls.insert(ticket, host);
        }
        self.tick_unheard(TICK);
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
