//! Starts the processes of clients, and gives orders to all of them at once.

use std::ops::Range;
use std::process::Command;

use anyhow::Result;
use catena_harness::workers::Workers;
use catena_lab::Lab;
use catena_wire::Role;

use crate::hosts::{Order, Stats};

/// With a lane to each of 240 servers, they fit the 20,000 open files that some containers allow.
const CLIENTS_IN_A_PROCESS: u32 = 50;

/// The worker processes that hold all the clients.
pub struct Clients {
    workers: Workers,
    /// The clients of each worker.
    numbers: Vec<Range<u32>>,
}

impl Clients {
    pub fn start(lab: &Lab, clients: u32) -> Result<Self> {
        // Even shares leave no client without a neighbour to audit it.
        let processes = clients.div_ceil(CLIENTS_IN_A_PROCESS);
        let first = |process| (u64::from(clients) * u64::from(process) / u64::from(processes)) as u32;
        let program = std::env::current_exe()?;
        let workers = Workers::start((0..processes).map(|process| {
            let mut command = Command::new(&program);
            command.arg("hosts");
            (command, lab.directory().logs().join(format!("hosts-{process}.log")))
        }))?;
        Ok(Self {
            workers,
            numbers: (0..processes).map(|process| first(process)..first(process + 1)).collect(),
        })
    }

    pub fn connect(&mut self, lab: &Lab) -> Result<Stats> {
        let (credentials, managers) = (lab.credentials(Role::Client), lab.plan().managers());
        self.order_each(|numbers| Order::Connect {
            credentials: credentials.clone(),
            managers: managers.clone(),
            numbers,
        })
    }

    pub fn order(&mut self, order: &Order) -> Result<Stats> {
        self.order_each(|_| order.clone())
    }

    pub fn process_ids(&self) -> Vec<u32> {
        self.workers.process_ids()
    }

    fn order_each(&mut self, order: impl Fn(Range<u32>) -> Order) -> Result<Stats> {
        let all_stats = self.workers.order(|index| order(self.numbers[index].clone()))?;
        Ok(all_stats.into_iter().fold(Stats::default(), Stats::merge))
    }
}
