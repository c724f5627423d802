//! `catena-test fleet-opens`: thousands of clients open random files of a corpus that nobody changes.
//!
//! Each open looks up the file's directory and its name, checks the file's size, and closes it. Nothing is read. In the end
//! a file is renamed and resized, which every client must see at once.

use std::io::{BufRead, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use catena_client::{AttributeChanges, Client, Creator, InodeId, OpenOptions, ROOT, RenameMode};
use catena_harness::workers::Workers;
use catena_lab::{Kind, Lab, Options};
use catena_wire::Role;
use clap::value_parser;
use serde::{Deserialize, Serialize};

use crate::hosts::in_parallel;
use crate::processor_time;

const CLIENTS_IN_A_PROCESS: u64 = 50;
const CREATING_THREADS: usize = 64;
const FILES_IN_A_DIRECTORY: u64 = 1000;
/// Longer than meta waits before it takes a file for unchanging.
const SETTLING_TIME: Duration = Duration::from_secs(4);
const CREATOR: Creator = Creator { uid: 0, gid: 0, permissions: 0o755 };

#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// A new directory for the lab
    #[arg(value_name = "DIR")]
    pub directory: PathBuf,
    /// Clients. Each needs 250 bytes of memory for each file, and 2 KiB more for each that it opens
    #[arg(long, value_name = "N", default_value_t = 3000, value_parser = value_parser!(u64).range(1..))]
    pub clients: u64,
    /// Files in the corpus
    #[arg(long, value_name = "N", default_value_t = 5000, value_parser = value_parser!(u64).range(1..))]
    pub files: u64,
    /// Opens by each client, which starts with empty caches
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = value_parser!(u64).range(1..))]
    pub opens: u64,
}

/// Each is answered with a count of first opens.
#[derive(Serialize, Deserialize)]
enum Order {
    Connect { credentials: PathBuf, managers: Vec<SocketAddr>, clients: u64 },
    Open { files: u64, opens: u64 },
    SeeChange,
}

/// Fails on any error or wrong answer.
pub fn run(config: &Config, binary: &Path) -> Result<()> {
    let directory = &config.directory;
    ensure!(!Lab::exists(directory), "{} holds a lab already; choose a new directory", directory.display());
    let lab = Lab::create(directory, binary, &Options { mounts: Some(0), etcd: true, ..Options::default() })?;
    lab.up()?;
    let outcome = play(config, &lab);
    lab.down().and(outcome)
}

fn play(&Config { clients, files, opens, .. }: &Config, lab: &Lab) -> Result<()> {
    let (credentials, managers) = (lab.credentials(Role::Client), lab.plan().managers());
    let client = Client::connect(catena_client::Config::new(credentials.clone(), managers.clone()))?;
    fill(&client, files)?;
    let (filled, program) = (Instant::now(), std::env::current_exe()?);
    let mut workers = Workers::start((0..clients.div_ceil(CLIENTS_IN_A_PROCESS)).map(|process| {
        let mut command = Command::new(&program);
        command.arg("opening-hosts");
        (command, lab.directory().logs().join(format!("hosts-{process}.log")))
    }))?;
    workers.order::<_, u64>(|process| Order::Connect {
        credentials: credentials.clone(),
        managers: managers.clone(),
        clients: CLIENTS_IN_A_PROCESS.min(clients - process as u64 * CLIENTS_IN_A_PROCESS),
    })?;
    std::thread::sleep(SETTLING_TIME.saturating_sub(filled.elapsed()));

    let metas = Vec::from_iter(
        lab.plan().nodes_of_volume(Kind::Meta, 0).into_iter().filter_map(|it| lab.process_id(it)),
    );
    let (began, used_before, total) = (Instant::now(), processor_time(&metas), (clients * opens) as f64);
    let first_opens: u64 = workers.order::<_, u64>(|_| Order::Open { files, opens })?.into_iter().sum();
    let (took, used) = (began.elapsed(), processor_time(&metas) - used_before);
    writeln!(
        std::io::stdout(),
        "{:.0} opens a second for {took:.1?}. {:.0}% were a client's first of that file. Each cost meta {:.2} µs",
        total / took.as_secs_f64(),
        100.0 * first_opens as f64 / total,
        used.as_secs_f64() * 1e6 / total
    )?;

    let (directory, began) = (directory_of(&client, 0)?, Instant::now());
    client.rename(directory, &name_of(0), directory, b"moved", RenameMode::NoReplace)?;
    resize(&client, client.lookup(directory, b"moved")?.inode, 1)?;
    let took = began.elapsed();
    workers.order::<_, u64>(|_| Order::SeeChange)?;
    Ok(writeln!(
        std::io::stdout(),
        "Renaming and resizing a file then took {took:.0?}, and every client saw both"
    )?)
}

/// A file's size is its number.
fn fill(client: &Client, files: u64) -> Result<()> {
    for directory in 0..files.div_ceil(FILES_IN_A_DIRECTORY) {
        client.mkdir(ROOT, &name_of(directory), CREATOR)?;
    }
    let create = |file| {
        let (made, handle) =
            client.create(directory_of(client, file)?, &name_of(file), CREATOR, OpenOptions::default())?;
        client.release(handle)?;
        resize(client, made.inode, file)
    };
    in_parallel(0..CREATING_THREADS as u64, |first| {
        (first..files).step_by(CREATING_THREADS).try_for_each(create)
    })
    .map(drop)
}

/// A process of clients. It returns at the end of its input.
pub fn serve() -> Result<()> {
    // Linux shares busy processors equally between sessions.
    rustix::process::setsid()?;
    let mut hosts = Vec::new();
    for line in std::io::stdin().lock().lines() {
        let mut first_opens = 0;
        match serde_json::from_str(&line?)? {
            Order::Connect { credentials, managers, clients } => {
                let config = catena_client::Config::new(credentials, managers);
                hosts = in_parallel(0..clients, |_| {
                    let client = Client::connect(config.clone())?;
                    client.getattr(ROOT)?;
                    Ok(client)
                })?;
            }
            Order::Open { files, opens } => {
                first_opens =
                    in_parallel(hosts.iter(), |it| open_at_random(it, files, opens))?.into_iter().sum();
            }
            Order::SeeChange => _ = in_parallel(hosts.iter(), see_change)?,
        }
        writeln!(std::io::stdout(), "{first_opens}")?;
    }
    Ok(())
}

/// Returns how many different files it has opened.
fn open_at_random(client: &Client, files: u64, opens: u64) -> Result<usize> {
    let mut was_opened = vec![false; files as usize];
    for file in (0..opens).map(|_| rand::random_range(0..files)) {
        let inode = client.lookup(directory_of(client, file)?, &name_of(file))?.inode;
        let handle = client.open(inode, OpenOptions::default())?;
        ensure!(client.getattr(inode)?.size == file, "file {file} has the wrong size");
        client.release(handle)?;
        was_opened[file as usize] = true;
    }
    Ok(was_opened.into_iter().filter(|&was| was).count())
}

fn see_change(client: &Client) -> Result<()> {
    let directory = directory_of(client, 0)?;
    ensure!(client.lookup(directory, &name_of(0)).is_err(), "a file still has its old name");
    ensure!(
        client.getattr(client.lookup(directory, b"moved")?.inode)?.size == 1,
        "a file still has its old size"
    );
    Ok(())
}

fn resize(client: &Client, file: InodeId, size: u64) -> Result<()> {
    Ok(client.setattr(file, None, AttributeChanges { size: Some(size), ..Default::default() }).map(drop)?)
}

fn directory_of(client: &Client, file: u64) -> Result<InodeId> {
    Ok(client.lookup(ROOT, &name_of(file / FILES_IN_A_DIRECTORY))?.inode)
}

fn name_of(number: u64) -> Vec<u8> {
    format!("{number:08}").into()
}
