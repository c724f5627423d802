//! What a lab consists of, and where each node listens.
//!
//! A lab takes a block of 4,096 loopback addresses at random, and four ports in a row. Every node has an address
//! of its own, by which a packet filter can tell its traffic from that of the others. Both are kept for the
//! life of the lab, because etcd's members remember them.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::{Kind, Node, sockets};

pub(crate) const SUBNET_PREFIX: u32 = 20;
const MAX_SERVERS: u16 = 2048;
const MAX_MOUNTS: u16 = 1024;
const MAX_VOLUMES: u16 = 64;

/// What to start. On a directory that holds a cluster, an option that is left out keeps its value.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Options {
    /// Storage servers [default: 6]
    #[arg(long, value_name = "N")]
    pub servers: Option<u16>,
    /// Drives in each server [default: 2]
    #[arg(long, value_name = "N")]
    pub drives: Option<u16>,
    /// Servers in each failure domain [default: 1]
    // Lets a test fail a whole rack; the gain was not measured. Off, as `--domain` is on a real server. Set
    // it to test placement across racks, as in journal/scale.md.
    #[arg(long, value_name = "N")]
    pub rack: Option<u16>,
    /// Mounts, each a separate client, at DIR/mnt/0, DIR/mnt/1, ... [default: 2]
    #[arg(long, value_name = "N")]
    pub mounts: Option<u16>,
    /// Run three etcd members, two managers and two metas, in place of one manager and one meta
    // Gives the leaders standbys; the gain was not measured. No reason for the default is recorded, but it
    // needs the `etcd` program (crates/lab/README.md). Turn it on to test failovers, as in journal/lab.md.
    #[arg(long)]
    pub etcd: bool,
    /// Volumes, each with its own metas and etcd members. All but the first appear as /volume-N [default: 1]
    #[arg(long, value_name = "N", conflicts_with = "chains_only")]
    pub volumes: Option<u16>,
    /// Give every drive this bandwidth, shared by reads and writes [default: unlimited]
    // Makes drives on one disk behave like separate devices (crates/lab/README.md); the gain was not measured. No
    // reason for the default is recorded, but it slows the lab. Set it to measure what the drives limit, as
    // in journal/drive-queues.md.
    #[arg(long, value_name = "N")]
    pub drive_mibps: Option<u32>,
    /// Give every drive this size [default: whatever its file system has free]
    // Keeps the lab from looking larger than it is; the gain was not measured. No reason for the default is
    // recorded. Set it to test full drives. No journal entry covers it; see crates/lab/README.md.
    #[arg(long, value_name = "N")]
    pub drive_gib: Option<u32>,
    /// Give every storage server and every mount this much memory for its cache [default: the servers share a quarter
    /// of the machine's and the mounts an eighth; with --drive-mibps, 64 for each drive and each mount]
    #[arg(long, value_name = "N")]
    pub cache_mib: Option<u32>,
    /// Run only the chains: no meta and no mounts
    // Leaves out the nodes that a test of the chains does not use; the saving was not measured. No reason for
    // the default is recorded, but the lab then has no files. Turn it on to use the chunk client alone, as in
    // journal/hedged-reads.md.
    #[arg(long, conflicts_with = "mounts")]
    pub chains_only: bool,
    /// Have the mounts answer `syncfs`, as `catena mount` does. While such a mount is paused, `sync` hangs for the whole
    /// machine. Other mounts buffer no writes [default: true]
    #[arg(long, env = "CATENA_SYNCFS", value_name = "BOOL")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub syncfs: Option<bool>,
    /// Pass a flag to every node of a kind, as in storage=--encrypt-bulk; may be repeated
    #[arg(long = "flag", value_name = "KIND=FLAG")]
    pub flags: Vec<Flag>,
}

/// An extra command-line argument for every node of a kind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flag {
    pub kind: Kind,
    pub argument: String,
}

impl FromStr for Flag {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (kind, argument) = text.split_once('=').context("write it as in storage=--encrypt-bulk")?;
        Ok(Self { kind: kind.parse()?, argument: argument.into() })
    }
}

/// A lab's size, settings and addresses. It is stored as `lab.json`, so its fields' names are fixed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub servers: u16,
    pub drives: u16,
    /// Servers in each failure domain, if more than one.
    pub rack: Option<u16>,
    pub mounts: u16,
    pub etcd: bool,
    /// Whether etcd wants certificates and checks permissions. It does not in a lab that an earlier release created.
    #[serde(default)]
    pub etcd_access_control: bool,
    /// How many volumes there are besides the first.
    #[serde(default)]
    pub further_volumes: u16,
    pub chains_only: bool,
    pub drive_mibps: Option<u32>,
    pub drive_gib: Option<u32>,
    #[serde(default)]
    pub cache_mib: Option<u32>,
    pub flags: Vec<Flag>,
    #[serde(default)]
    pub syncfs: bool,
    /// How many servers the cluster was formed from.
    pub(crate) founders: u16,
    pub(crate) subnet: Ipv4Addr,
    /// Every node listens here. Members of etcd also use the next port, for each other. Metrics and the status
    /// page have the two after that.
    pub(crate) port: u16,
}

impl Plan {
    pub(crate) fn new(options: &Options) -> Result<Self> {
        let servers = options.servers.unwrap_or(6);
        let (subnet, port) = vacant_addresses()?;
        let plan = Self {
            servers,
            drives: options.drives.unwrap_or(2),
            rack: options.rack,
            mounts: if options.chains_only { 0 } else { 2 },
            etcd: options.etcd,
            etcd_access_control: options.etcd,
            further_volumes: 0,
            chains_only: options.chains_only,
            drive_mibps: None,
            drive_gib: None,
            cache_mib: None,
            flags: Vec::new(),
            syncfs: true,
            founders: servers,
            subnet,
            port,
        };
        plan.amended(options)
    }

    /// Takes the changes that cannot make stored data unreachable, and refuses the others.
    pub(crate) fn amended(&self, options: &Options) -> Result<Self> {
        let volumes = options.volumes.unwrap_or(self.volumes());
        ensure!(
            (self.volumes()..=MAX_VOLUMES).contains(&volumes),
            "--volumes must be from {} to {MAX_VOLUMES}",
            self.volumes()
        );
        let plan = Self {
            further_volumes: volumes - 1,
            servers: options.servers.unwrap_or(self.servers),
            drives: options.drives.unwrap_or(self.drives),
            mounts: options.mounts.unwrap_or(self.mounts),
            drive_mibps: options.drive_mibps.or(self.drive_mibps),
            drive_gib: options.drive_gib.or(self.drive_gib),
            cache_mib: options.cache_mib.or(self.cache_mib),
            flags: if options.flags.is_empty() { self.flags.clone() } else { options.flags.clone() },
            syncfs: options.syncfs.unwrap_or(self.syncfs),
            ..self.clone()
        };
        ensure!((1..=MAX_SERVERS).contains(&plan.servers), "--servers must be from 1 to {MAX_SERVERS}");
        ensure!(plan.mounts <= MAX_MOUNTS, "--mounts must be at most {MAX_MOUNTS}");
        ensure!(plan.rack != Some(0), "--rack must be at least 1");
        ensure!(plan.drives > 0, "--drives must be at least 1");
        ensure!(plan.drive_mibps != Some(0), "--drive-mibps must be at least 1; leave it out for no limit");
        ensure!(plan.mounts == 0 || !plan.chains_only, "a lab that runs only the chains cannot be mounted");
        let is_compatible = plan.servers >= self.servers
            && plan.drives == self.drives
            && options.rack.is_none_or(|rack| rack == self.rack.unwrap_or(1))
            && (self.etcd || !options.etcd)
            && (self.chains_only || !options.chains_only);
        ensure!(
            is_compatible,
            "this directory holds a cluster of {} servers with {} drives each, {} etcd; \
             restart it with no options, or use another directory",
            self.servers,
            self.drives,
            if self.etcd { "with" } else { "without" }
        );
        Ok(plan)
    }

    pub fn count(&self, kind: Kind) -> u16 {
        match kind {
            Kind::Storage => self.servers,
            Kind::Mount => self.mounts,
            Kind::Etcd if self.etcd => 3 * self.volumes(),
            Kind::Etcd => 0,
            Kind::Meta if self.chains_only => 0,
            Kind::Manager if self.etcd => 2,
            Kind::Manager => 1,
            Kind::Meta => self.count(Kind::Manager) * self.volumes(),
        }
    }

    pub fn volumes(&self) -> u16 {
        1 + self.further_volumes
    }

    /// For a meta or an etcd member. The managers use the etcd members of volume 0.
    pub fn volume_of(&self, node: Node) -> u16 {
        node.index / (self.count(node.kind) / self.volumes())
    }

    pub fn nodes_of_volume(&self, kind: Kind, volume: u16) -> Vec<Node> {
        self.nodes(kind).into_iter().filter(|&node| self.volume_of(node) == volume).collect()
    }

    pub fn nodes(&self, kind: Kind) -> Vec<Node> {
        (0..self.count(kind)).map(|index| kind.node(index)).collect()
    }

    /// In an order in which they can be started.
    pub fn all_nodes(&self) -> Vec<Node> {
        Kind::ALL.into_iter().flat_map(|kind| self.nodes(kind)).collect()
    }

    pub(crate) fn check_has(&self, node: Node) -> Result<()> {
        match self.count(node.kind) {
            0 => bail!("this lab has no {} nodes", node.kind.name()),
            count if node.index < count => Ok(()),
            count => bail!("this lab has no {node}; the last of that kind is {}", node.kind.node(count - 1)),
        }
    }

    pub fn address(&self, node: Node) -> SocketAddr {
        let first = match node.kind {
            Kind::Etcd => 0,
            Kind::Manager => 256,
            Kind::Meta => 512,
            Kind::Mount => MAX_MOUNTS,
            Kind::Storage => MAX_SERVERS,
        };
        (Ipv4Addr::from(u32::from(self.subnet) + u32::from(first + node.index)), self.port).into()
    }

    pub fn metrics_address(&self, node: Node) -> SocketAddr {
        let offset = if node.kind == Kind::Etcd { 0 } else { 2 };
        (self.address(node).ip(), self.port + offset).into()
    }

    pub fn page_address(&self, manager: Node) -> SocketAddr {
        (self.address(manager).ip(), self.port + 3).into()
    }

    pub fn node_at(&self, address: SocketAddr) -> Option<Node> {
        self.all_nodes().into_iter().find(|node| self.address(*node) == address)
    }

    pub fn managers(&self) -> Vec<SocketAddr> {
        self.nodes(Kind::Manager).into_iter().map(|node| self.address(node)).collect()
    }
}

/// Addresses that no socket uses now. Should a stopped lab have drawn the same block, the ports still differ.
fn vacant_addresses() -> Result<(Ipv4Addr, u16)> {
    let block = |address: Ipv4Addr| u32::from(address) >> (32 - SUBNET_PREFIX);
    let listeners = sockets::listeners()?;
    for _ in 0..100 {
        let subnet = Ipv4Addr::new(127, rand::random_range(1..255), rand::random_range(0..16) << 4, 0);
        // Below the ports that the kernel gives to outgoing connections.
        let port = rand::random_range(10_000..30_000);
        let taken =
            listeners.iter().any(|at| matches!(at.ip(), IpAddr::V4(ip) if block(ip) == block(subnet)));
        if !taken && (port..=port + 3).all(|port| TcpListener::bind((subnet, port)).is_ok()) {
            return Ok((subnet, port));
        }
    }
    bail!("cannot listen on any address in 127.0.0.0/8; is the loopback interface up?")
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn the_largest_lab_gives_every_node_its_own_address_inside_the_subnet() {
        let options = Options {
            servers: Some(MAX_SERVERS),
            mounts: Some(MAX_MOUNTS),
            etcd: true,
            ..Options::default()
        };
        let plan = Plan::new(&options).unwrap();
        let mut seen = HashSet::new();
        for node in plan.all_nodes() {
            let IpAddr::V4(ip) = plan.address(node).ip() else { panic!("not IPv4") };
            assert!(seen.insert(ip));
            assert_eq!((u32::from(ip) ^ u32::from(plan.subnet)) >> (32 - SUBNET_PREFIX), 0);
        }
    }

    #[test]
    fn a_restart_keeps_the_plan_and_refuses_to_strand_data() {
        let plan = Plan::new(&Options { drive_mibps: Some(50), ..Options::default() }).unwrap();
        assert_eq!(plan.amended(&Options::default()).unwrap(), plan);
        assert_eq!(plan.amended(&Options { mounts: Some(8), ..Options::default() }).unwrap().mounts, 8);
        assert!(plan.amended(&Options { servers: Some(5), ..Options::default() }).is_err());
        assert!(plan.amended(&Options { drives: Some(1), ..Options::default() }).is_err());
        assert!(plan.amended(&Options { etcd: true, ..Options::default() }).is_err());
    }
}
