//! `catena lab`: a cluster on this machine.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use catena_client::{Client, Config, ROOT, VolumeId};
use catena_lab::{Cut, DriveFault, Drops, Goal, Kind, Lab, Node, Options};
use catena_wire::Role;

use crate::terminal::{Output, Step, plural, say};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster in DIR, or restart the one that is there, and wait until its mounts work
    Up {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        options: Options,
        #[command(flatten)]
        output: Output,
    },
    /// Stop and unmount everything, whatever state it is in, and keep the data
    Down(Place),
    /// Kill a node with SIGKILL
    Kill(Subject),
    /// Kill only a mount's serving process, which the mount then restarts
    Crash(Subject),
    /// Start a node that was killed or wiped
    Start(Subject),
    /// Freeze a node with SIGSTOP
    Pause(Subject),
    /// Wake a paused node
    Resume(Subject),
    /// Kill a node and empty its disks
    Wipe(Subject),
    /// Partition a node, by silently dropping its traffic (needs root and nftables)
    Cut {
        #[command(flatten)]
        subject: Subject,
        /// Drop only its traffic with this node
        #[arg(long, value_name = "NODE")]
        from: Option<Node>,
        /// Drop only what it sends
        #[arg(long)]
        one_way: bool,
        /// Drop only this percentage of the packets, at random
        #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..=100))]
        loss: Option<u8>,
        /// Drop only the packets beyond this rate in Mbit/s, each way
        #[arg(long, value_name = "N", conflicts_with = "loss", value_parser = clap::value_parser!(u32).range(1..))]
        mbit: Option<u32>,
    },
    /// End every cut that involves a node
    Heal {
        #[command(flatten)]
        subject: Subject,
        /// End only its cuts from this node
        #[arg(long, value_name = "NODE")]
        from: Option<Node>,
    },
    /// Throttle one drive while it runs, without telling any other node
    Slow {
        #[command(flatten)]
        subject: Subject,
        /// Which of its drives, counting from 0
        #[arg(long, value_name = "N", default_value_t = 0)]
        drive: u16,
        /// MiB/s, shared by reads and writes; 0 stalls the drive [default: back to the lab's own]
        #[arg(long, value_name = "N")]
        mibps: Option<u32>,
    },
    /// Give one drive media errors, a full file system or a dead controller. With no fault named, end the
    /// current fault
    DriveFault {
        #[command(flatten)]
        subject: Subject,
        /// Which of its drives, counting from 0
        #[arg(long, value_name = "N", default_value_t = 0, global = true)]
        drive: u16,
        #[command(subcommand)]
        fault: Option<DriveFault>,
    },
    /// Wait until every chain has all its copies
    Wait {
        #[command(flatten)]
        place: Place,
        /// Also wait for draining and rebalancing to end
        #[arg(long)]
        settled: bool,
        /// Give up after this long [default: never]
        #[arg(long, value_name = "N")]
        seconds: Option<u64>,
    },
    /// Print the environment variables that point a client at the lab, for `eval "$(catena lab env DIR)"`
    Env(Place),
    /// Add a storage server, and print its name
    Add(Place),
    /// Restart every server in turn, waiting after each until the cluster has recovered
    Roll(Place),
    /// Move a node to another binary as an operator would, and wait until it is back in service
    Upgrade {
        #[command(flatten)]
        subject: Subject,
        /// The `catena` that the node runs from now on; an older one rolls it back
        #[arg(long, value_name = "PATH")]
        binary: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Place {
    /// The lab's directory
    #[arg(value_name = "DIR")]
    directory: PathBuf,
}

#[derive(clap::Args)]
pub struct Subject {
    #[command(flatten)]
    place: Place,
    /// storage-N, manager-N, meta-N, etcd-N or mount-N, counting from 0
    node: Node,
}

impl Place {
    fn open(&self) -> Result<Lab> {
        Lab::open(&self.directory, &std::env::current_exe()?)
    }
}

impl Subject {
    fn apply(self, action: impl FnOnce(&Lab, Node) -> Result<()>) -> Result<()> {
        action(&self.place.open()?, self.node)
    }
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Up { place, options, output } => up(&place, &options, output),
        // So that a script can always clean up, even after an `up` that was refused.
        Command::Down(place) if !Lab::exists(&place.directory) => {
            say(format!("There is no lab at {}, so nothing to stop.", place.directory.display()))
        }
        Command::Down(place) => place.open()?.down(),
        Command::Kill(subject) => subject.apply(Lab::kill),
        Command::Crash(subject) => subject.apply(Lab::crash),
        Command::Start(subject) => subject.apply(Lab::start),
        Command::Pause(subject) => subject.apply(Lab::pause),
        Command::Resume(subject) => subject.apply(Lab::resume),
        Command::Wipe(subject) => subject.apply(Lab::wipe),
        Command::Cut { subject, from, one_way, loss, mbit } => {
            let drops = loss.map(Drops::Percent).or(mbit.map(Drops::OverMbit)).unwrap_or_default();
            subject.apply(|lab, node| lab.cut(Cut { node, from, one_way, drops }))
        }
        Command::Heal { subject, from } => subject.apply(|lab, node| lab.heal(node, from)),
        Command::Slow { subject, drive, mibps } => subject.apply(|lab, node| lab.slow(node, drive, mibps)),
        Command::DriveFault { subject, drive, fault } => {
            subject.apply(|lab, node| lab.drive_fault(node, drive, fault.as_ref()))
        }
        Command::Wait { place, settled, seconds } => {
            let goal = if settled { Goal::Settled } else { Goal::FullyReplicated };
            wait(&place.open()?, goal, seconds.map_or(Duration::MAX, Duration::from_secs))
        }
        Command::Env(place) => print_environment(&place.open()?),
        Command::Add(place) => say(place.open()?.add()?),
        Command::Roll(place) => roll(&place.open()?),
        Command::Upgrade { subject, binary } => subject.apply(|lab, node| lab.upgrade(node, &binary)),
    }
}

fn up(place: &Place, options: &Options, output: Output) -> Result<()> {
    let lab = Lab::create(&place.directory, &std::env::current_exe()?, options)?;
    let step = Step::begin(format!("Starting {}", describe(&lab)));
    lab.up()?;
    graft_volumes(&lab)?;
    step.end();
    let page = format!("http://{}/", lab.plan().page_address(lab.leader(Kind::Manager)?));
    if output.json {
        let (mounts, managers) = (lab.mounts(), lab.plan().managers());
        let credentials = lab.directory().credentials();
        return say(
            serde_json::json!({ "mounts": mounts, "managers": managers, "credentials": credentials, "page": page }),
        );
    }
    lab.mounts().iter().try_for_each(|mount| say(format!("Mounted at {}", mount.display())))?;
    say(format!("Status page at {page}"))
}

fn print_environment(lab: &Lab) -> Result<()> {
    let managers: Vec<_> = lab.plan().managers().iter().map(ToString::to_string).collect();
    let credentials = lab.credentials(Role::Client).display().to_string().replace('\'', r"'\''");
    say(format!("export CATENA_MANAGERS={} CATENA_CREDENTIALS='{credentials}'", managers.join(",")))
}

fn graft_volumes(lab: &Lab) -> Result<()> {
    let plan = lab.plan();
    if plan.volumes() == 1 {
        return Ok(());
    }
    let client = Client::connect(Config::new(lab.credentials(Role::Admin), plan.managers()))?;
    for volume in 1..plan.volumes() {
        let name = format!("volume-{volume}");
        if client.lookup(ROOT, name.as_bytes()).is_err() {
            client.graft(ROOT, name.as_bytes(), VolumeId(volume))?;
        }
    }
    Ok(client.shutdown()?)
}

pub fn describe(lab: &Lab) -> String {
    let plan = lab.plan();
    let servers = plural(plan.servers, "storage server");
    let others = [
        (Kind::Manager, "manager"),
        (Kind::Meta, "meta"),
        (Kind::Etcd, "etcd member"),
        (Kind::Mount, "mount"),
    ];
    let others = others.into_iter().filter(|(kind, _)| plan.count(*kind) > 0);
    let others: Vec<_> = others.map(|(kind, noun)| plural(plan.count(kind), noun)).collect();
    format!("{servers} of {}, {}", plural(plan.drives, "drive"), others.join(", "))
}

pub fn wait(lab: &Lab, goal: Goal, limit: Duration) -> Result<()> {
    let step = Step::begin("Waiting until every chain has all its copies");
    lab.watch(goal, limit, |status| step.report(crate::status::progress(status)))?;
    step.end();
    Ok(())
}

fn roll(lab: &Lab) -> Result<()> {
    let step = Step::begin("Restarting every server in turn");
    lab.roll(Duration::MAX, |node, done, total| {
        let left = (done > 0).then(|| step.elapsed().mul_f64((total - done) as f64 / done as f64));
        let left = left.map(|left| format!(", about {} left", crate::terminal::span(left.as_secs())));
        step.report(format!("{node}, {} of {total}{}", done + 1, left.unwrap_or_default()));
    })?;
    step.end();
    Ok(())
}
