//! Measures the metadata service of a running lab that has etcd. `testing/measure/measure-volumes` runs it.

mod bulk;
mod clients;
mod crowd;
mod ranks;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use catena_client::{Client, Config, Creator, InodeId, VolumeId};
use catena_fleet::ResourceUsage;
use catena_lab::{Kind, Lab, Node, poll};
use catena_wire::Role;
use catena_wire::meta::Usage;
use clap::{Args, Subcommand};

const CREATOR: Creator = Creator { uid: 0, gid: 0, permissions: 0o755 };
const LIMIT: Duration = Duration::from_secs(600);

#[derive(Args)]
pub struct Arguments {
    lab: PathBuf,
    #[command(subcommand)]
    measurement: Measurement,
    #[arg(long, global = true, default_value_t = 0)]
    volume: u16,
    /// The files in the volume's corpus
    #[arg(long, global = true, default_value_t = 1_000_000)]
    files: u64,
    #[arg(long, global = true, default_value_t = 128)]
    clients: usize,
    #[arg(long, global = true, default_value_t = 10)]
    seconds: u64,
}

#[derive(Subcommand)]
enum Measurement {
    /// Make the corpus: one directory of files whose layouts each name a chunk, which is never written
    Fill,
    /// Create and delete files at full speed, and watch the store's size
    Churn,
    /// Set extended attributes until the volume refuses, then delete
    Flood,
    /// Open files of the corpus at random
    Opens,
    /// New clients open files at random, in the corpus and then in a snapshot of it. Compares meta's processor time
    SnapshotOpens {
        /// Opens by each client
        #[arg(long, default_value_t = 2000)]
        opens: usize,
    },
    /// Kill the leader while clients open and change files, then restart it
    Failover {
        /// Opens a second, by all clients together
        #[arg(long, default_value_t = 30_000)]
        rate: u32,
    },
    /// Restart an etcd member
    RestartEtcd,
    /// All clients create eight files each in one directory; then all cache one file, and it is changed
    Crowd,
    /// Models of mounts save, publish and delete a checkpoint, and list and lock one name. Gives meta's work for each
    Ranks,
    /// Some of the clients of another measurement
    #[command(hide = true)]
    Hosts,
}

struct Rig {
    lab: Lab,
    binary: PathBuf,
    volume: VolumeId,
    files: u64,
    clients: usize,
    span: Duration,
}

pub fn run(arguments: Arguments, binary: &Path) -> Result<()> {
    let Arguments { lab, measurement, volume, files, clients, seconds } = arguments;
    let lab = Lab::open(&lab, binary)?;
    let rig = Rig {
        lab,
        binary: binary.into(),
        volume: VolumeId(volume),
        files,
        clients,
        span: Duration::from_secs(seconds),
    };
    match measurement {
        Measurement::Fill => rig.fill(),
        Measurement::Churn => rig.churn(),
        Measurement::Flood => rig.flood(),
        Measurement::Opens => rig.opens(),
        Measurement::SnapshotOpens { opens } => rig.snapshot_opens(opens),
        Measurement::Failover { rate } => rig.failover(rate),
        Measurement::RestartEtcd => rig.restart_etcd(),
        Measurement::Crowd => rig.crowd(),
        Measurement::Ranks => rig.ranks(),
        Measurement::Hosts => rig.serve_orders(),
    }
}

fn file_name(number: u64) -> Vec<u8> {
    format!("shard-{number:010}.tar").into()
}

impl Rig {
    fn client(&self) -> Result<Client> {
        Ok(Client::connect(Config::new(self.lab.credentials(Role::Client), self.lab.plan().managers()))?)
    }

    /// A directory in the volume's root, made if need be.
    fn directory(&self, name: &str) -> Result<InodeId> {
        let (client, root, name) = (self.client()?, self.volume.root(), name.as_bytes());
        let found = client.lookup(root, name).or_else(|_| client.mkdir(root, name, CREATOR))?;
        client.shutdown()?;
        Ok(found.inode)
    }

    fn leader(&self) -> Result<Node> {
        let metas = self.lab.status()?.metas;
        let leader = metas.iter().find(|meta| meta.volume == u32::from(self.volume.0) && meta.term.is_some());
        leader.and_then(|meta| self.lab.plan().node_at(meta.address)).context("the volume has no leader")
    }

    fn usage(&self) -> Result<Usage> {
        self.lab.status()?.volumes().remove(&self.volume.0.into()).context("the volume has no leader")
    }

    fn nodes(&self, kind: Kind) -> Vec<Node> {
        self.lab.plan().nodes_of_volume(kind, self.volume.0)
    }

    fn show_sizes(&self) -> Result<()> {
        let Usage { files, record_bytes, log_bytes, store_bytes, .. } = self.usage()?;
        let memory = |kind| {
            let processes = self.nodes(kind).into_iter().filter_map(|node| self.lab.process_id(node));
            Vec::from_iter(processes.map(|process| ResourceUsage::of(&[process]).memory_bytes >> 20))
        };
        let database = self.lab.directory().data(self.nodes(Kind::Etcd)[0]).join("member/snap/db");
        let sizes = [record_bytes, log_bytes, store_bytes, database.metadata()?.len()];
        let [records, log, in_use, file] = sizes.map(|bytes| bytes >> 20);
        println!(
            "{files} files. MiB: records {records}, log {log}, etcd in use {in_use}, its file {file}; \
             memory of metas {:?}, of etcd {:?}",
            memory(Kind::Meta),
            memory(Kind::Etcd)
        );
        Ok(())
    }

    /// Starts a meta server, and returns how long it took to be ready to lead.
    fn restart_meta(&self, meta: Node) -> Result<Duration> {
        let log = self.lab.directory().log(meta);
        let loads = || Ok::<_, anyhow::Error>(std::fs::read_to_string(&log)?.matches("standing by").count());
        let (before, began) = (loads()?, Instant::now());
        self.lab.start(meta)?;
        ensure!(poll(LIMIT, || Ok(loads()? > before))?, "{meta} has not loaded the volume");
        Ok(began.elapsed())
    }

    fn restart_etcd(&self) -> Result<()> {
        let member = self.nodes(Kind::Etcd)[2];
        self.lab.kill(member)?;
        let began = Instant::now();
        self.lab.start(member)?;
        self.lab.await_etcd()?;
        println!("{member} served again after {:.1?}", began.elapsed());
        Ok(())
    }
}
