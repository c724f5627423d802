//! Starts the processes of clients, and gives orders to all of them at once.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};

use anyhow::{Context, Result};
use catena_lab::Lab;
use catena_wire::Role;

use crate::hosts::{Order, Tally};

/// With a lane to each of 240 servers, they fit the 20,000 open files that some containers allow.
const CLIENTS_IN_A_PROCESS: u32 = 50;

pub struct Crowd(Vec<Hosts>);

struct Hosts {
    process: Child,
    orders: ChildStdin,
    answers: BufReader<ChildStdout>,
    numbers: Range<u32>,
    log: PathBuf,
}

impl Crowd {
    pub fn start(lab: &Lab, clients: u32) -> Result<Self> {
        // Even shares leave no client without a neighbour to audit it.
        let processes = clients.div_ceil(CLIENTS_IN_A_PROCESS);
        let first = |process| (u64::from(clients) * u64::from(process) / u64::from(processes)) as u32;
        let start = |process| {
            let log = lab.directory().logs().join(format!("hosts-{process}.log"));
            Hosts::start(first(process)..first(process + 1), log)
        };
        (0..processes).map(start).collect::<Result<_>>().map(Self)
    }

    pub fn connect(&mut self, lab: &Lab) -> Result<Tally> {
        let (credentials, managers) = (lab.credentials(Role::Client), lab.plan().managers());
        self.order_each(|numbers| Order::Connect {
            credentials: credentials.clone(),
            managers: managers.clone(),
            numbers,
        })
    }

    pub fn order(&mut self, order: &Order) -> Result<Tally> {
        self.order_each(|_| order.clone())
    }

    pub fn process_ids(&self) -> Vec<u32> {
        self.0.iter().map(|hosts| hosts.process.id()).collect()
    }

    fn order_each(&mut self, order: impl Fn(Range<u32>) -> Order) -> Result<Tally> {
        for hosts in &mut self.0 {
            let line = serde_json::to_string(&order(hosts.numbers.clone()))?;
            writeln!(hosts.orders, "{line}").with_context(|| hosts.obituary())?;
        }
        self.0.iter_mut().try_fold(Tally::default(), |tally, hosts| Ok(tally.merge(hosts.answer()?)))
    }
}

impl Hosts {
    fn start(numbers: Range<u32>, log: PathBuf) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("hosts").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(File::create(&log)?);
        let mut process = command.spawn().context("cannot start a process of clients")?;
        let (orders, answers) = process.stdin.take().zip(process.stdout.take()).expect("both are piped");
        Ok(Self { process, orders, answers: BufReader::new(answers), numbers, log })
    }

    fn answer(&mut self) -> Result<Tally> {
        let mut line = String::new();
        self.answers.read_line(&mut line)?;
        serde_json::from_str(&line).ok().with_context(|| self.obituary())
    }

    fn obituary(&self) -> String {
        let log = std::fs::read_to_string(&self.log).unwrap_or_default();
        format!("a client has failed; {} ends: {}", self.log.display(), log.lines().last().unwrap_or(""))
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
