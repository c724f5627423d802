//! Measures how long calls wait when a client hands over or dies while it writes a checkpoint.
//!
//! The lab's drives are throttled, so that the write-behind is always full. Every byte is read back and checked.

use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use catena_client::{Client, Config, Creator, Handle, OpenOptions, ROOT, RecoveryTable};
use catena_lab::{Kind, Options, ScratchLab};
use catena_wire::Role;

const BLOCK_BYTES: usize = 4 << 20;
const SERVERS: u16 = 3;
const CREATOR: Creator = Creator { uid: 0, gid: 0, permissions: 0o644 };
const WRITE: OpenOptions = OpenOptions {
    write: true,
    write_only: false,
    truncate: false,
    exclusive: false,
    sync: false,
    append: false,
    request: None,
};
const WARM_UP: Duration = Duration::from_millis(500);
const OPENS: u32 = 500_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// The speed of each drive, which is also the speed of the checkpoint
    #[arg(long, default_value_t = 150)]
    drive_mibps: u32,
    #[arg(long, default_value_t = 3)]
    runs: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Restart {
    /// Stops the calls and then flushes.
    FlushLast,
    /// Syncs the file while the calls go on, and then stops them and flushes again.
    SyncFirst,
    /// Uses `Client::flush_for_handover`, as a mount does.
    ShrinkFirst,
    Crash,
    /// The successor gets an empty recovery table, so the old session must expire.
    CrashWithoutTable,
}

pub fn run(arguments: Arguments, binary: &Path) -> Result<()> {
    use Restart::*;
    let options = Options {
        servers: Some(SERVERS),
        drives: Some(1),
        mounts: Some(0),
        etcd: true,
        ..Options::default()
    };
    let lab = ScratchLab::up(binary, &options)?;
    (0..SERVERS)
        .try_for_each(|server| lab.slow(Kind::Storage.node(server), 0, Some(arguments.drive_mibps)))?;
    let config = Config::new(lab.credentials(Role::Client), lab.plan().managers());
    let other = Client::connect(config.clone())?;
    for _ in 0..arguments.runs {
        for restart in [FlushLast, SyncFirst, ShrinkFirst, Crash, CrashWithoutTable] {
            measure(&config, &other, restart)?;
        }
        let with_table = start(&config, &RecoveryTable::create_file()?)?;
        let [with, without] = [time_opens(&with_table)?, time_opens(&other)?];
        println!("an open and a release: {with:.1?} with a recovery table, {without:.1?} without");
        with_table.shutdown()?;
    }
    Ok(())
}

fn start(config: &Config, table: &OwnedFd) -> Result<Client> {
    Ok(Client::connect(Config { recovery: RecoveryTable::open(table.try_clone()?)?, ..config.clone() })?)
}

/// Each block is a different window on the same random bytes, so that making it does not slow the writer.
fn block(random: &[u8], index: u64) -> &[u8] {
    &random[index as usize * 4099 % BLOCK_BYTES..][..BLOCK_BYTES]
}

fn measure(config: &Config, other: &Client, restart: Restart) -> Result<()> {
    let (mut table, mut random) = (RecoveryTable::create_file()?, vec![0; 2 * BLOCK_BYTES]);
    rand::fill(&mut random[..]);
    let client = start(config, &table)?;
    let (file, handle) = client.create(ROOT, b"checkpoint", CREATOR, WRITE)?;
    let successor = Client::prepare(config.clone())?;
    let (blocks, longest_write) = write_until_stopped(&client, handle, &random, restart)?;

    let stopped = Instant::now();
    let is_planned = !matches!(restart, Restart::Crash | Restart::CrashWithoutTable);
    if is_planned {
        client.hand_over()?;
    } else if restart == Restart::CrashWithoutTable {
        table = RecoveryTable::create_file()?;
    }
    drop(client);
    let successor = successor.resume(RecoveryTable::open(table)?)?;
    let (reader, mut bytes) = (other.open(file.inode, OpenOptions::default())?, vec![0; BLOCK_BYTES]);
    other.read(reader, 0, &mut bytes[..1])?;
    println!(
        "{restart:?}: longest write {} ms, then {} ms until another host reads",
        longest_write.as_millis(),
        stopped.elapsed().as_millis()
    );

    ensure!(successor.fsync(handle).is_ok() == is_planned, "the sync's outcome is wrong");
    for index in (0..blocks).filter(|_| is_planned) {
        let length = other.read(reader, index * BLOCK_BYTES as u64, &mut bytes)?;
        ensure!(&bytes[..length] == block(&random, index), "block {index} is wrong");
    }
    other.release(reader)?;
    successor.shutdown()?;
    Ok(other.unlink(ROOT, b"checkpoint")?)
}

/// Writes while the restart is being prepared. Returns the number of blocks, and the longest time that one took.
fn write_until_stopped(
    client: &Client,
    handle: Handle,
    random: &[u8],
    restart: Restart,
) -> Result<(u64, Duration)> {
    let is_stopped = AtomicBool::new(false);
    let write = || {
        let (mut blocks, mut longest) = (0, Duration::ZERO);
        while !is_stopped.load(Ordering::Relaxed) {
            let (bytes, began) = (block(random, blocks), Instant::now());
            client.write(handle, blocks * BLOCK_BYTES as u64, bytes)?;
            (blocks, longest) = (blocks + 1, longest.max(began.elapsed()));
        }
        Ok((blocks, longest))
    };
    std::thread::scope(|scope| {
        let writer = scope.spawn(write);
        std::thread::sleep(WARM_UP);
        let prepared = match restart {
            Restart::SyncFirst => client.fsync(handle).map(|()| None),
            Restart::ShrinkFirst => client.flush_for_handover().map(Some),
            Restart::FlushLast | Restart::Crash | Restart::CrashWithoutTable => Ok(None),
        };
        // A mount goes on serving for a moment, while it prepares the rest of its state.
        std::thread::sleep(WARM_UP / 5);
        is_stopped.store(true, Ordering::Relaxed);
        let written = writer.join().expect("the writer does not panic");
        prepared?;
        written
    })
}

fn time_opens(client: &Client) -> Result<Duration> {
    let began = Instant::now();
    (0..OPENS).try_for_each(|_| client.release(client.opendir(ROOT)?))?;
    Ok(began.elapsed() / OPENS)
}
