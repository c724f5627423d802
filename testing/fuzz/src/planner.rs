//! The manager: hostile heartbeats and orders, and hostile records in its store.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use catena_manager::planner::{Key, Planner, Record, Settings, TableRebuild};
use catena_types::heartbeat::{GrantId, Heartbeat, Lineage, ReplicaNote, TargetReport};
use catena_types::{ChainId, FormatLevel, Moment, Release, TargetId};
use catena_wire::manager::{Admin, Response};
use serde::Deserialize;

use crate::source::{Edit, Source};

const SERVERS: usize = 4;

#[derive(Deserialize)]
enum Step {
    Anything(Heartbeat),
    /// From now on, a server that is otherwise in order says this of its drive.
    Report(u8, TargetReport),
    Note(u8, ReplicaNote),
    Restart(u8),
    /// So many heartbeats from the servers whose bits are set.
    Pass(u8, u8),
    Order(Admin),
    Volume(u32, Lineage),
    Ask(u64, Vec<ChainId>),
    FailOver,
}

#[derive(Clone)]
struct Rig {
    planner: Planner,
    records: BTreeMap<Key, Record>,
    servers: [Heartbeat; SERVERS],
    term: u64,
    now: Moment,
}

static FORMED: LazyLock<Rig> = LazyLock::new(|| {
    let (records, now) = (BTreeMap::from([(Key::LineageId, Record::LineageId(1))]), Moment::ZERO);
    let planner = Planner::new(settings(), 1, records.values().cloned(), now);
    let mut rig = Rig { planner, records, servers: std::array::from_fn(server), term: 1, now };
    (0..8).for_each(|_| rig.take(&mut Source::new(&[]), Step::Pass(15, u8::MAX)));
    assert!(rig.planner.status(rig.now).is_fully_replicated());
    rig
});

fn settings() -> Settings {
    let (expect_servers, rebuild_after) = (Some(SERVERS), Duration::from_secs(3));
    Settings { chains_per_target: 2, expect_servers, rebuild_after, ..Settings::default() }
}

fn server(number: usize) -> Heartbeat {
    let (id, capacity_bytes) = (TargetId(number as u64), 1 << 40);
    let inventory = Some(Vec::new());
    let target =
        TargetReport { id, capacity_bytes, free_bytes: capacity_bytes, inventory, ..Default::default() };
    let (server, address) = ("s".repeat(number + 1), ([127, 0, 0, 1], number as u16).into());
    let domain = server.clone();
    Heartbeat {
        server,
        domain,
        address,
        incarnation: 1,
        replaces: None,
        applied: None,
        delay: Duration::ZERO,
        unusable: Vec::new(),
        release: Release::this(),
        format_level: FormatLevel::FIRST,
        is_stopping: false,
        volumes: Default::default(),
        network: Default::default(),
        probes: Vec::new(),
        targets: vec![target],
    }
}

pub fn heartbeats(input: &[u8]) {
    FORMED.clone().play(&mut Source::new(input));
}

pub fn records(input: &[u8]) {
    let (mut source, mut rig) = (Source::new(input), FORMED.clone());
    let mut stored = Vec::from_iter(rig.records.values().map(|record| postcard::to_stdvec(record).unwrap()));
    while let Some(Some((which, record, edit))) = source.next::<Option<(u8, Option<Record>, Option<Edit>)>>()
    {
        let which = usize::from(which) % stored.len();
        record.inspect(|record| stored[which] = postcard::to_stdvec(record).unwrap());
        edit.inspect(|edit| edit.apply(&mut stored[which]));
    }
    let Ok(records) = catena_manager::decode(&stored) else { return };
    let mut table_rebuild = TableRebuild::new(records.clone());
    rig.servers.iter().for_each(|heartbeat| _ = table_rebuild.hear(heartbeat));
    drop(table_rebuild.into_records());
    rig.planner = Planner::new(settings(), 2, records, rig.now);
    rig.take(&mut source, Step::Pass(8, u8::MAX));
    drop((rig.planner.status(rig.now), rig.planner.table(0)));
}

impl Rig {
    fn play(&mut self, source: &mut Source) {
        while let Some(step) = source.next() {
            self.take(source, step);
        }
        drop(self.planner.status(self.now));
    }

    fn take(&mut self, source: &mut Source, step: Step) {
        let (planner, now) = (&mut self.planner, self.now);
        match step {
            Step::Anything(heartbeat) => drop(planner.heartbeat(&heartbeat, now, now)),
            Step::Report(server, report) => {
                let target = &mut self.servers[usize::from(server) % SERVERS].targets[0];
                *target = TargetReport { id: target.id, drive_number: 0, lineage: None, ..report };
            }
            Step::Note(server, note) => {
                self.servers[usize::from(server) % SERVERS].targets[0].notes = vec![note]
            }
            Step::Restart(server) => {
                let server = &mut self.servers[usize::from(server) % SERVERS];
                (server.incarnation, server.applied) = (server.incarnation + 1, None::<GrantId>);
            }
            Step::Pass(count, heard) => (0..count % 16).for_each(|_| self.beat(source, heard)),
            Step::Order(order) => drop(planner.admin(&order, now)),
            Step::Volume(volume, lineage) => drop(planner.record_volume(volume, lineage)),
            Step::Ask(since, chains) => {
                planner.note_awaited(chains);
                drop((planner.table(since), planner.status(now)))
            }
            Step::FailOver => {
                let stored =
                    Vec::from_iter(self.records.values().map(|record| postcard::to_stdvec(record).unwrap()));
                self.term += 1;
                let records = catena_manager::decode(&stored).expect("a leader's own records can be read");
                self.planner = Planner::new(settings(), self.term, records, now);
            }
        }
    }

    fn beat(&mut self, source: &mut Source, heard: u8) {
        self.now = self.now + Duration::from_millis(300);
        for (_, server) in self.servers.iter_mut().enumerate().filter(|(bit, _)| heard >> bit & 1 == 1) {
            match self.planner.heartbeat(server, self.now, self.now) {
                Response::NameInUse(incarnation) => server.replaces = Some(incarnation),
                Response::Grant(grant) => {
                    server.applied = Some(grant.id);
                    grant.chains.iter().for_each(|chain| source.learn("ChainVersion", chain.version.0));
                }
                _ => {}
            }
        }
        if let Some(changes) = self.planner.plan(self.now) {
            for change in changes {
                match change.record {
                    Some(record) => self.records.insert(change.key, record),
                    None => self.records.remove(&change.key),
                };
            }
            self.planner.committed(self.now);
        }
    }
}
