//! The scenario `checkpoint`: every client publishes a few files in one new directory, all list it, and one removes it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use catena_bench::Pattern;
use catena_client::{Client, Creator, InodeId, OpenOptions, ROOT, RenameMode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::hosts::{Order, in_parallel};
use crate::run::Run;

const DIRECTORY: &[u8] = b"checkpoint";
const FILES_OF_A_CLIENT: u32 = 8;
const FILE_BYTES: usize = 4096;
/// Each removal is durable when it returns, so a single thread would wait for one commit for each file.
const REMOVING_THREADS: usize = 128;
const MAX_STEP: Duration = Duration::from_secs(5);
const CREATOR: Creator = Creator { uid: 0, gid: 0, permissions: 0o755 };

/// All clients take each step at the same moment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Step {
    MakeDirectory,
    Publish,
    List,
    /// Each reads its neighbour's files, so that two hosts have each file cached.
    Audit,
    Remove,
    CheckRemoval,
}

impl Run<'_> {
    pub fn publish_checkpoint(&mut self) -> Result<()> {
        let clients = self.config.clients;
        let take = |run: &mut Self, step| run.clients.order(&Order::Checkpoint { step, clients });
        let time = |run: &mut Self, name, step| {
            run.phase(name, |run| {
                let began = Instant::now();
                let (stats, took) = (take(run, step)?, began.elapsed());
                run.complaints.extend((took > MAX_STEP).then(|| format!("'{name}' took {took:.1?}")));
                Ok(stats)
            })
        };
        take(self, Step::MakeDirectory)?;
        time(self, "publish", Step::Publish)?;
        time(self, "list", Step::List)?;
        self.phase("audit", |run| take(run, Step::Audit))?;
        time(self, "remove", Step::Remove)?;
        take(self, Step::CheckRemoval).map(drop)
    }
}

impl Step {
    /// Does the part of the client that has this `number`.
    pub fn take(self, client: &Client, number: u32, clients: u32) -> Result<()> {
        let directory = || client.lookup(ROOT, DIRECTORY).map(|it| it.inode);
        let files_of = |number| number * FILES_OF_A_CLIENT..(number + 1) * FILES_OF_A_CLIENT;
        match self {
            Self::MakeDirectory | Self::Remove if number > 0 => {}
            Self::MakeDirectory => _ = client.mkdir(ROOT, DIRECTORY, CREATOR)?,
            Self::Publish => files_of(number).try_for_each(|file| publish(client, directory()?, file))?,
            Self::List => {
                let mut count = 0;
                list(client, directory()?, |name| count += u32::from(name.ends_with(b".pt")))?;
                ensure!(count == clients * FILES_OF_A_CLIENT, "a listing has {count} published files");
            }
            Self::Audit => {
                files_of((number + 1) % clients).try_for_each(|file| audit(client, directory()?, file))?
            }
            Self::Remove => remove(client, directory()?, clients)?,
            Self::CheckRemoval => ensure!(directory().is_err(), "client {number} still finds the directory"),
        }
        Ok(())
    }
}

fn publish(client: &Client, directory: InodeId, file: u32) -> Result<()> {
    let options = OpenOptions { write: true, exclusive: true, ..OpenOptions::default() };
    let (temporary, mut bytes) = (format!("{file}.tmp").into_bytes(), [0; FILE_BYTES]);
    pattern(file).fill(0, &mut bytes);
    let (_, handle) = client.create(directory, &temporary, CREATOR, options)?;
    client.write(handle, 0, &bytes)?;
    client.fsync(handle)?;
    client.release(handle)?;
    Ok(client.rename(directory, &temporary, directory, &name(file), RenameMode::Replace)?)
}

fn list(client: &Client, directory: InodeId, mut visit: impl FnMut(&[u8])) -> Result<()> {
    let handle = client.opendir(directory)?;
    client.readdir(handle, 0, |entry| {
        if !matches!(entry.name, b"." | b"..") {
            visit(entry.name);
        }
        true
    })?;
    Ok(client.release(handle)?)
}

fn audit(client: &Client, directory: InodeId, file: u32) -> Result<()> {
    let handle = client.open(client.lookup(directory, &name(file))?.inode, OpenOptions::default())?;
    let mut bytes = [0; FILE_BYTES];
    ensure!(client.read(handle, 0, &mut bytes)? == FILE_BYTES, "file {file} is short");
    pattern(file).check(0, &bytes)?;
    Ok(client.release(handle)?)
}

fn remove(client: &Client, directory: InodeId, clients: u32) -> Result<()> {
    let mut names = Vec::new();
    list(client, directory, |name| names.push(name.to_vec()))?;
    let published = BTreeSet::from_iter((0..clients * FILES_OF_A_CLIENT).map(name));
    ensure!(
        names.iter().all(|name| published.contains(name)),
        "the listing has a name that nobody published"
    );
    let names = Mutex::new(names.iter());
    in_parallel(0..REMOVING_THREADS, |_| {
        Ok(std::iter::from_fn(|| names.lock().next()).try_for_each(|name| client.unlink(directory, name))?)
    })?;
    Ok(client.rmdir(ROOT, DIRECTORY)?)
}

fn name(file: u32) -> Vec<u8> {
    format!("{file}.pt").into()
}

fn pattern(file: u32) -> Pattern {
    Pattern::new(3).child(file.into())
}
