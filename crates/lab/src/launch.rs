//! Each node's command line. It differs from production only in the wait before rebuilding, and in that storage
//! servers accept injected faults and drives on the system disk.

use std::os::unix::process::CommandExt;
use std::process::Command;

use catena_wire::Role;

use crate::process::find_program;
use crate::{Kind, Lab, Node, Plan, etcd, network};

/// Long enough for a restart to count as an outage, and short enough to watch a rebuild.
const REBUILD_AFTER_SECONDS: u32 = 10;
const COPIES: u16 = 3;

pub(crate) fn command(lab: &Lab, node: Node) -> Command {
    let plan = lab.plan();
    let mut command = match node.kind {
        Kind::Etcd => etcd_member(lab, &plan, node),
        Kind::Manager => manager(lab, &plan, node),
        Kind::Storage => storage(lab, &plan, node),
        Kind::Meta => meta(lab, &plan, node),
        Kind::Mount => mount(lab, &plan, node),
    };
    if node.kind != Kind::Etcd {
        command.arg(format!("--metrics-listen={}", plan.metrics_address(node)));
    }
    command.args(plan.flags.iter().filter(|flag| flag.kind == node.kind).map(|flag| &flag.argument));
    command.current_dir(lab.directory.root());
    command
}

fn manager(lab: &Lab, plan: &Plan, node: Node) -> Command {
    let mut command = server(lab, plan, node);
    add_store(&mut command, lab, plan, node, 0);
    command.arg(format!("--status-listen={}", plan.page_address(node)));
    command.arg(format!("--expect-servers={}", plan.founders));
    if !plan.flags.iter().any(|flag| flag.argument.starts_with("--rebuild-after-seconds")) {
        command.arg(format!("--rebuild-after-seconds={REBUILD_AFTER_SECONDS}"));
    }
    if plan.founders < COPIES {
        command.args([format!("--copies={}", plan.founders), "--min-copies=1".into()]);
    }
    command
}

fn storage(lab: &Lab, plan: &Plan, node: Node) -> Command {
    let mut command = server(lab, plan, node);
    let rack = node.index / plan.rack.unwrap_or(1);
    command.args([managers(plan), format!("--name={node}"), format!("--domain=rack-{rack}")]);
    for drive in 0..plan.drives {
        command.arg("--drive").arg(lab.directory.drive(node, drive));
    }
    command.args(["--inject-faults", "--allow-system-disk"]);
    command.arg("--run-dir").arg(lab.directory.memory(node));
    command.args(plan.drive_gib.map(|gib| format!("--drive-gib={gib}")));
    command.arg(format!("--cache-mib={}", cache_mib(plan)));
    command
}

/// The servers share one machine. Drives are throttled in order to be the bottleneck, so they get a cache with room for
/// hot chunks and not for a corpus.
fn cache_mib(plan: &Plan) -> u32 {
    let share = catena_types::default_cache_mib() / u32::from(plan.servers);
    let throttled = plan.drive_mibps.map(|_| share.min(64 * u32::from(plan.drives)));
    plan.cache_mib.or(throttled).unwrap_or(share)
}

fn meta(lab: &Lab, plan: &Plan, node: Node) -> Command {
    let mut command = server(lab, plan, node);
    let volume = plan.volume_of(node);
    add_store(&mut command, lab, plan, node, volume);
    command.args([managers(plan), format!("--volume={volume}")]);
    command
}

fn mount(lab: &Lab, plan: &Plan, node: Node) -> Command {
    let mut command = catena(lab, node, Role::Client);
    command.args([managers(plan), format!("--source-ip={}", plan.address(node).ip())]);
    let is_given =
        |name| plan.flags.iter().any(|flag| flag.kind == Kind::Mount && flag.argument.starts_with(name));
    if !is_given("--cache-mib") {
        command.arg(format!("--cache-mib={}", mount_cache_mib(plan)));
    }
    // Not flags, which older releases would refuse.
    command.env("CATENA_SYNCFS", plan.syncfs.to_string());
    command.env("CATENA_MOUNT_PID_FILE", lab.directory.pid_file(node));
    command.arg(lab.directory.mount(node.index));
    command
}

/// As [`cache_mib`]: the mounts share one machine too, and must not hide throttled drives.
fn mount_cache_mib(plan: &Plan) -> u32 {
    let share = catena_types::default_host_cache_mib() / u32::from(plan.mounts.max(1));
    plan.cache_mib.or(plan.drive_mibps.map(|_| share.min(64))).unwrap_or(share)
}

fn server(lab: &Lab, plan: &Plan, node: Node) -> Command {
    let mut command = catena(lab, node, Role::Server);
    command.arg(format!("--listen={}", plan.address(node)));
    command
}

fn catena(lab: &Lab, node: Node, role: Role) -> Command {
    let mut command = Command::new(lab.binary_of(node));
    // The machine may belong to a real cluster too.
    command.env("CATENA_CONFIG", "/dev/null");
    command.arg(node.kind.name()).arg("--credentials").arg(lab.credentials(role));
    command
}

fn managers(plan: &Plan) -> String {
    format!("--managers={}", commas(plan.nodes(Kind::Manager), |manager| plan.address(manager).to_string()))
}

fn add_store(command: &mut Command, lab: &Lab, plan: &Plan, node: Node, volume: u16) {
    command.arg("--store");
    if plan.etcd {
        command.arg(lab.etcd_location(volume).to_string());
    } else {
        command.arg(lab.directory.data(node));
    }
}

fn etcd_member(lab: &Lab, plan: &Plan, node: Node) -> Command {
    let (clients, peers) = (etcd::client_url(plan, node), etcd::peer_url(plan, node));
    let members = plan.nodes_of_volume(Kind::Etcd, plan.volume_of(node));
    let members = commas(members, |member| format!("{member}={}", etcd::peer_url(plan, member)));
    let mut command = Command::new(find_program("etcd").unwrap_or_else(|| "etcd".into()));
    command.args(catena_store::ETCD_FLAGS).arg("--data-dir").arg(lab.directory.data(node)).args([
        format!("--name={node}"),
        format!("--listen-client-urls={clients}"),
        format!("--advertise-client-urls={clients}"),
        format!("--listen-peer-urls={peers}"),
        format!("--initial-advertise-peer-urls={peers}"),
        format!("--initial-cluster={members}"),
    ]);
    if let Some(directory) = lab.etcd_certificate(&node.to_string()) {
        command.args(["--client-cert-auth=true", "--enable-grpc-gateway=false"]);
        for (flag, file) in
            [("--trusted-ca-file", "ca.pem"), ("--cert-file", "cert.pem"), ("--key-file", "key.pem")]
        {
            command.arg(flag).arg(directory.join(file));
        }
    }
    // etcd takes settings from ETCD_* variables too, and 3.4 wants to be told that ARM is all right.
    command.env_clear().envs([catena_store::ETCD_VARIABLE]);
    if cfg!(target_arch = "aarch64") {
        command.env("ETCD_UNSUPPORTED_ARCH", "arm64");
    }
    let group = network::group(plan, node);
    // SAFETY: one system call, which is safe between fork and exec. It fails only without privileges, and then cuts are
    // impossible anyway.
    unsafe { command.pre_exec(move || Ok(_ = libc::setgid(group))) };
    command
}

/// Makes Prometheus scrape every node. An instance has its node's name.
pub(crate) fn scrape_configuration(plan: &Plan) -> String {
    let mut text = "global:\n  scrape_interval: 2s\n  evaluation_interval: 2s\nscrape_configs:\n".to_owned();
    for kind in Kind::ALL.into_iter().filter(|&kind| plan.count(kind) > 0) {
        text += &format!("  - job_name: catena-{}\n    static_configs:\n", kind.name());
        for node in plan.nodes(kind) {
            let address = plan.metrics_address(node);
            text += &format!("      - {{targets: ['{address}'], labels: {{instance: {node}}}}}\n");
        }
    }
    text
}

pub(crate) fn commas(nodes: Vec<Node>, text: impl Fn(Node) -> String) -> String {
    nodes.into_iter().map(text).collect::<Vec<_>>().join(",")
}
