//! Fills the one volume of a new lab, and measures what its size costs.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use catena_client::VolumeId;
use catena_fleet::ResourceUsage;
use catena_lab::{Kind, Lab, Options};
use clap::Args;

use super::Rig;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const SAMPLES_BETWEEN_LINES: u32 = 60;
const CHECKED_FILES: usize = 10_000;

#[derive(Args)]
pub struct Arguments {
    /// A new directory for the lab
    directory: PathBuf,
    #[arg(long, default_value_t = 1_000_000)]
    files: u64,
    /// Clients that open files during the failover
    #[arg(long, default_value_t = 64)]
    clients: usize,
    /// Where to write the backup, which is removed again [default: in the lab's directory]
    #[arg(long, value_name = "FILE")]
    backup: Option<PathBuf>,
    /// Pass a flag to every node of a kind, as `catena lab up` does
    #[arg(long, value_name = "KIND=FLAG")]
    flag: Vec<String>,
}

pub fn run(arguments: Arguments, binary: &Path) -> Result<()> {
    let Arguments { directory, files, clients, backup, mut flag } = arguments;
    ensure!(!Lab::exists(&directory), "{} holds a lab already; choose a new directory", directory.display());
    flag.push("storage=--no-preallocate".into());
    let options = Options {
        servers: Some(6),
        drives: Some(1),
        mounts: Some(0),
        cache_mib: Some(16),
        etcd: true,
        flags: flag.iter().map(|flag| flag.parse()).collect::<Result<_, _>>()?,
        ..Options::default()
    };
    let lab = Lab::create(&directory, binary, &options)?;
    lab.up()?;
    let rig =
        Rig { lab, binary: binary.into(), volume: VolumeId(0), files, clients, span: Duration::from_secs(3) };
    let outcome = rig.measure_capacity(&backup.unwrap_or(directory.join("backup")));
    outcome.and(rig.lab.down())
}

impl Rig {
    fn measure_capacity(&self, backup: &Path) -> Result<()> {
        self.fill_and_watch()?;
        self.failover(5000)?;
        self.show_sizes()?;

        // From here on one meta server runs, which leaves memory for `fsck`.
        let metas = self.nodes(Kind::Meta);
        metas.iter().try_for_each(|&meta| self.lab.kill(meta))?;
        let began = Instant::now();
        self.restart_meta(metas[0])?;
        let (corpus, client) = (self.directory("corpus")?, self.client()?);
        println!("a cold start served calls after {:.1?}", began.elapsed());
        (0..CHECKED_FILES).try_for_each(|_| self.open_one(&client, corpus))?;
        client.shutdown()?;
        ensure!(self.usage()?.files > self.files, "files are missing");

        self.time_command("backup", |command| command.arg("--to").arg(backup))?;
        std::fs::remove_file(backup)?;
        self.time_command("fsck", |command| command.arg("--names"))
    }

    fn fill_and_watch(&self) -> Result<()> {
        std::thread::scope(|scope| {
            let (fill, mut most_bytes) = (scope.spawn(|| self.fill()), 0);
            for sample in (1..).take_while(|_| !fill.is_finished()) {
                sleep(SAMPLE_INTERVAL);
                most_bytes = self.usage().map_or(0, |usage| usage.store_bytes).max(most_bytes);
                if sample % SAMPLES_BETWEEN_LINES == 0 {
                    self.show_sizes().unwrap_or_else(|error| println!("{error}"));
                }
            }
            println!("etcd had at most {} MiB in use", most_bytes >> 20);
            fill.join().expect("a client does not panic")
        })
    }

    fn time_command(&self, name: &str, add_flags: impl FnOnce(&mut Command) -> &mut Command) -> Result<()> {
        let (began, mut most_bytes) = (Instant::now(), 0);
        let mut child =
            add_flags(Command::new(&self.binary).arg(name).arg(self.lab.directory().root())).spawn()?;
        while child.try_wait()?.is_none() {
            most_bytes = ResourceUsage::of(&[child.id()]).memory_bytes.max(most_bytes);
            sleep(SAMPLE_INTERVAL / 5);
        }
        ensure!(child.wait()?.success(), "`catena {name}` has failed");
        println!("{name} took {:.1?} and {} MiB of memory", began.elapsed(), most_bytes >> 20);
        Ok(())
    }
}
