//! `catena drain`, `catena forget` and `catena drive`: add drives to a cluster, and remove them.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use catena_types::heartbeat::BayInfo;
use catena_wire::LanePool;
use catena_wire::manager::{Admin, Drives, ServerStatus, Status, TargetState};
use catena_wire::storage::{Request, Response};
use serde_json::json;

use crate::cluster::{Address, Cluster, TIMEOUT};
use crate::status;
use crate::terminal::{Output, Step};

/// Opening a drive replays its log, and closing one waits for its last writes.
const SERVER_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(allow_missing_positional = true)]
pub struct Selection {
    #[command(flatten)]
    address: Address,
    /// The server's name, as in `catena status`
    server: String,
    /// Only this drive of the server, counting from 0
    #[arg(long, value_name = "N")]
    drive: Option<u16>,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub struct Drain {
    #[command(flatten)]
    selection: Selection,
    /// Show progress, and return once the server or drive is safe to remove
    #[arg(long)]
    wait: bool,
    /// Cancel the drain, and put the server or drive back into use
    #[arg(long, conflicts_with = "wait")]
    undo: bool,
}

#[derive(clap::Subcommand)]
pub enum Change {
    /// Open the drive in a directory of the server, formatting the directory if it is empty
    #[command(allow_missing_positional = true)]
    Add {
        #[command(flatten)]
        address: Address,
        /// The server's name, as in `catena status`
        server: String,
        /// A directory on the new drive, as an absolute path on that server
        #[arg(long, value_name = "PATH")]
        directory: String,
        #[command(flatten)]
        output: Output,
    },
    /// Drain a drive if it still works, close it so that it can be unmounted, and forget it
    #[command(mut_arg("drive", |drive| drive.required(true).help("Which of its drives, as in `catena status --drives`")))]
    Remove(Selection),
}

impl Selection {
    fn drives(&self) -> Drives {
        Drives { server: self.server.clone(), drive_number: self.drive }
    }

    fn report(&self, state: &str, text: String) -> Result<()> {
        self.output.report(&json!({ "server": self.server, "drive": self.drive, "state": state }), text)
    }
}

pub fn drain(drain: &Drain) -> Result<()> {
    let (cluster, drives) = (drain.selection.address.connect()?, drain.selection.drives());
    if drain.undo {
        cluster.order(Admin::Undrain(drives.clone()))?;
        return drain.selection.report("in_use", format!("{drives} is back in use."));
    }
    cluster.order(Admin::Drain(drives.clone()))?;
    if !drain.wait {
        return drain.selection.report(
            "draining",
            format!("Draining {drives}. It is safe to remove once 'catena status' calls it drained."),
        );
    }
    await_drained(&cluster, &drives);
    drain.selection.report("drained", format!("{drives} is drained, and safe to remove."))
}

pub fn change(change: &Change) -> Result<()> {
    match change {
        Change::Add { address, server, directory, output } => {
            add(&address.connect()?, server, directory, output)
        }
        Change::Remove(selection) => remove(selection),
    }
}

fn add(cluster: &Cluster, name: &str, directory: &str, output: &Output) -> Result<()> {
    ensure!(directory.starts_with('/'), "--directory must be an absolute path on {name}");
    let bay = ask_server(cluster, &find_server(cluster, name)?, &Request::AddDrive(directory.into()))?;
    let number = bay.context("the server did not say which drive it added")?.number;
    output.report(
        &json!({ "server": name, "drive": number, "state": "in_use" }),
        format!(
            "{directory} is drive {number} of {name}. Make sure that it is listed under `drives` in that server's \
             configuration, or the server will start without it next time."
        ),
    )
}

fn remove(selection: &Selection) -> Result<()> {
    let (cluster, drives) = (selection.address.connect()?, selection.drives());
    let number = selection.drive.context("say which drive, with --drive")?;
    let server = find_server(&cluster, &drives.server)?;
    let states =
        Vec::from_iter(server.targets.iter().filter(|it| it.drive_number == number).map(|it| it.state));
    if states.iter().any(|state| !matches!(state, TargetState::Failed | TargetState::Down)) {
        cluster.order(Admin::Drain(drives.clone()))?;
        await_drained(&cluster, &drives);
    } else if !states.is_empty() {
        // The manager refuses if the drive may have a last copy, and its server must then go on reopening it.
        cluster.order(Admin::Forget(drives.clone()))?;
    }
    // The server and the manager each learn of the other's last step with the next heartbeat.
    let bay = retry(|| ask_server(&cluster, &server, &Request::RemoveDrive(number)))?;
    ensure!(bay.is_some() || !states.is_empty(), "there is no {drives}; `catena status --drives` lists them");
    retry(|| {
        let targets = find_server(&cluster, &drives.server)?.targets;
        let is_on_record = targets.iter().any(|it| it.drive_number == number);
        if is_on_record { cluster.order(Admin::Forget(drives.clone())) } else { Ok(()) }
    })?;
    let advice =
        bay.map(|bay| format!(" Take {} out of `drives` in that server's configuration.", bay.directory));
    selection.report(
        "removed",
        format!("{drives} is removed, and can be unmounted.{}", advice.unwrap_or_default()),
    )
}

fn find_server(cluster: &Cluster, name: &str) -> Result<ServerStatus> {
    let server = cluster.status()?.servers.into_iter().find(|server| server.name == name);
    let server = server
        .with_context(|| format!("{name} is not part of this cluster; `catena status` lists what is"))?;
    ensure!(server.up, "{name} is down; change `drives` in its configuration before you start it");
    Ok(server)
}

fn ask_server(cluster: &Cluster, server: &ServerStatus, request: &Request) -> Result<Option<BayInfo>> {
    let exchange = || {
        let mut lane =
            LanePool::new(&cluster.endpoint).get(server.address, Instant::now() + SERVER_TIMEOUT)?;
        lane.send(request)?;
        lane.receive()
    };
    match exchange().with_context(|| format!("{} does not answer", server.name))? {
        Response::Bay(outcome) => outcome.map_err(|reason| anyhow!("{} refuses: {reason}", server.name)),
        other => bail!("{} answered {other:?}; this command needs admin credentials", server.name),
    }
}

fn retry<T>(mut step: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match step() {
            Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(100)),
            outcome => return outcome,
        }
    }
}

fn await_drained(cluster: &Cluster, drives: &Drives) {
    let step = Step::begin(format!("Draining {drives}"));
    loop {
        match cluster.status() {
            Ok(status) if is_drained(&status, drives) => return step.end(),
            Ok(status) => step.report(status::progress(&status)),
            // The order is durable, and the next manager will carry on with it.
            Err(error) => step.report(format!("{error:#}")),
        }
        std::thread::sleep(Duration::from_millis(250));
    }
}

fn is_drained(status: &Status, drives: &Drives) -> bool {
    let servers = status.servers.iter().filter(|server| server.name == drives.server);
    let mut targets = servers.flat_map(|server| &server.targets);
    targets.all(|target| {
        drives.drive_number.is_some_and(|drive_number| drive_number != target.drive_number)
            || target.state == TargetState::Drained
    })
}
