//! Worker processes that all take an order at the same time. Tests with thousands of clients spread them over
//! such processes, because one process runs out of threads and descriptors.
//!
//! An order is a line of JSON on a worker's standard input, and the answer a line of JSON on its standard
//! output.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A group of running workers. Dropping it kills them.
pub struct Workers(Vec<Worker>);

struct Worker {
    process: Child,
    answers: BufReader<ChildStdout>,
    log: PathBuf,
}

impl Workers {
    /// Starts one worker for each command. Its standard error goes to the file that is paired with the
    /// command.
    pub fn start(commands: impl IntoIterator<Item = (Command, PathBuf)>) -> Result<Self> {
        commands
            .into_iter()
            .map(|(command, log)| Worker::start(command, log))
            .collect::<Result<_>>()
            .map(Self)
    }

    /// Sends each worker the order for its index, and then waits for all the answers.
    pub fn order<O: Serialize, A: DeserializeOwned>(&mut self, order: impl Fn(usize) -> O) -> Result<Vec<A>> {
        for (index, worker) in self.0.iter_mut().enumerate() {
            worker.send(&serde_json::to_string(&order(index))?)?;
        }
        self.0.iter_mut().map(Worker::receive).collect()
    }

    pub fn process_ids(&self) -> Vec<u32> {
        self.0.iter().map(|worker| worker.process.id()).collect()
    }

    /// Closes the workers' input, and waits for them to end by themselves.
    pub fn finish(mut self) -> Result<()> {
        self.0.iter_mut().for_each(|worker| worker.process.stdin = None);
        for worker in &mut self.0 {
            ensure!(worker.process.wait()?.success(), worker.failure());
        }
        Ok(())
    }
}

impl Worker {
    fn start(mut command: Command, log: PathBuf) -> Result<Self> {
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(File::create(&log)?);
        let mut process = command.spawn().context("cannot start a process of clients")?;
        let answers = BufReader::new(process.stdout.take().expect("it is piped"));
        Ok(Self { process, answers, log })
    }

    fn send(&mut self, line: &str) -> Result<()> {
        writeln!(self.process.stdin.as_mut().expect("it is piped"), "{line}").with_context(|| self.failure())
    }

    fn receive<A: DeserializeOwned>(&mut self) -> Result<A> {
        let mut line = String::new();
        self.answers.read_line(&mut line)?;
        serde_json::from_str(&line).ok().with_context(|| self.failure())
    }

    fn failure(&self) -> String {
        let log = std::fs::read_to_string(&self.log).unwrap_or_default();
        format!("a client has failed; {} ends: {}", self.log.display(), log.lines().last().unwrap_or(""))
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
