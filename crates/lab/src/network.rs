//! Cuts between nodes, as a packet filter table that belongs to one lab and touches only its addresses.
//!
//! Packets are dropped as they arrive. Dropped on the way out, they would give the sender an error at once,
//! which a broken cable never does.
//!
//! Catena's nodes send from their own addresses. etcd cannot be told to, and calls its peers from 127.0.0.1.
//! So each member runs under a group id of its own, and a connection is marked as that member's by the first
//! packet that it sends on it after the cut.

use std::collections::BTreeSet;
use std::io::{Error, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixDatagram;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::plan::SUBNET_PREFIX;
use crate::process::{find_program, without_descriptors};
use crate::{Kind, Lab, Node, Plan};

/// The `SO_MARK` of the sockets by which a relay reaches the nodes.
pub const RELAY_MARK: u32 = 1;

/// An injected network fault: packets between `node` and `from` are dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub node: Node,
    /// `None` means everyone, including programs outside the lab.
    pub from: Option<Node>,
    /// Only what `node` sends is lost.
    pub one_way: bool,
    #[serde(default)]
    pub drops: Drops,
}

/// Which packets a [`Cut`] drops, in each direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Drops {
    #[default]
    All,
    /// This many in a hundred, at random, as a bad cable does.
    Percent(u8),
    /// Those beyond this rate in Mbit/s, as a link that has fallen back to a low speed does.
    OverMbit(u32),
}

impl Drops {
    fn verdict(self) -> String {
        match self {
            Self::All | Self::Percent(100..) => "drop".into(),
            Self::Percent(percent) => format!("numgen random mod 100 < {percent} drop"),
            // The burst must hold the largest packet on loopback, which is 64 KiB.
            Self::OverMbit(mbit) => {
                format!("limit rate over {} bytes/second burst 256 kbytes drop", u64::from(mbit) * 125_000)
            }
        }
    }
}

impl Cut {
    pub fn off(node: Node) -> Self {
        Self { node, from: None, one_way: false, drops: Drops::All }
    }

    pub fn between(node: Node, other: Node) -> Self {
        Self { from: Some(other), ..Self::off(node) }
    }

    pub(crate) fn ends(self) -> impl Iterator<Item = Node> {
        [self.node].into_iter().chain(self.from)
    }
}

/// The group that an etcd member runs under, and the mark on its connections: its address, as a number.
pub(crate) fn group(plan: &Plan, member: Node) -> u32 {
    u32::from(plan.subnet) + u32::from(member.index)
}

/// Replaces the lab's table in one step. With no cuts, there is no table.
pub(crate) fn enforce(plan: &Plan, cuts: &[Cut]) -> Result<()> {
    change_filter(script(plan, cuts))
}

/// Gives this thread, and all that it starts from now on, a network of their own that has only loopback.
pub fn isolate() -> Result<()> {
    // SAFETY: it takes no pointer, and descriptors that are open keep the network that they have.
    let has_left = unsafe { libc::unshare(libc::CLONE_NEWNET) } == 0;
    ensure!(has_left, "cannot make a network namespace, which needs root: {}", Error::last_os_error());
    let socket = UnixDatagram::unbound()?;
    let mut ifr_name = [0; libc::IFNAMSIZ];
    ifr_name[..2].copy_from_slice(&b"lo".map(|byte| byte as libc::c_char));
    let request =
        libc::ifreq { ifr_name, ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags: libc::IFF_UP as _ } };
    // SAFETY: the command reads one `ifreq`, which outlives the call.
    let is_up = unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS as _, &raw const request) } == 0;
    ensure!(is_up, "cannot bring the loopback interface up: {}", Error::last_os_error());
    Ok(())
}

impl Lab {
    /// Sends every new connection to a node to this port of 127.0.0.1, unless its socket has [`RELAY_MARK`].
    /// It lasts as long as the network does, so [`isolate`] first.
    pub fn divert(&self, relay_port: u16) -> Result<()> {
        let port = self.plan().port;
        change_filter(format!(
            "table ip catena_relay {{\nchain divert {{ type nat hook output priority -100;\n\
             meta mark != {RELAY_MARK} tcp dport {port} redirect to :{relay_port}\n}}\n}}\n"
        ))
    }
}

fn change_filter(script: String) -> Result<()> {
    let nft = find_program("nft").context("this needs nft, from Debian's package nftables")?;
    let output = without_descriptors(move || {
        let mut command = Command::new(nft);
        command.args(["-f", "-"]).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = command.spawn()?;
        // If nft has already exited, its own message is more useful than the broken pipe.
        let _ = child.stdin.take().map(|mut input| input.write_all(script.as_bytes()));
        child.wait_with_output()
    });
    let output = output.context("cannot run nft")?;
    ensure!(
        output.status.success(),
        "cannot change the packet filter, which needs root (CAP_NET_ADMIN) and a kernel with nftables: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

fn script(plan: &Plan, cuts: &[Cut]) -> String {
    let table = format!("table ip catena_{:x}_{}", u32::from(plan.subnet), plan.port);
    let mut lines = vec![format!("add {table}"), format!("delete {table}")];
    if !cuts.is_empty() {
        lines.push(format!("{table} {{\nchain mark_etcd {{ type filter hook output priority 0;"));
        lines.extend(marks(plan, cuts));
        lines.push("}\nchain cut { type filter hook input priority 0;".into());
        for cut in cuts {
            lines.extend(drops(plan, Some(cut.node), cut.from, cut.drops));
            if !cut.one_way {
                lines.extend(drops(plan, cut.from, Some(cut.node), cut.drops));
            }
        }
        lines.push("}\n}".into());
    }
    lines.join("\n") + "\n"
}

/// Tracking connections slows all of a machine's traffic, so only cuts of etcd members turn it on.
fn marks(plan: &Plan, cuts: &[Cut]) -> impl Iterator<Item = String> {
    let ends: BTreeSet<_> = cuts.iter().flat_map(|cut| cut.ends()).collect();
    ends.into_iter().filter(|node| node.kind == Kind::Etcd).map(|member| {
        let group = group(plan, member);
        format!(
            "ip saddr 127.0.0.1 ip daddr {}/{SUBNET_PREFIX} meta skgid {group} ct mark set {group}",
            plan.subnet
        )
    })
}

fn drops(plan: &Plan, sender: Option<Node>, receiver: Option<Node>, which: Drops) -> Vec<String> {
    let (receivers, verdict) = (matches(plan, "daddr", receiver), &which.verdict());
    let rules = |from: String| receivers.iter().map(move |to| format!("{from} {to} {verdict}"));
    matches(plan, "saddr", sender).into_iter().flat_map(rules).collect()
}

/// The ways in which one end of a packet can belong to the node.
fn matches(plan: &Plan, end: &str, node: Option<Node>) -> Vec<String> {
    let Some(node) = node else { return vec![String::new()] };
    let mut ways = vec![format!("ip {end} {}", plan.address(node).ip())];
    if node.kind == Kind::Etcd {
        ways.push(format!("ip {end} 127.0.0.1 ct mark {}", group(plan, node)));
    }
    ways
}
