//! How an operator's command finds its cluster: by a lab's directory, or by addresses and credentials.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use catena_lab::Lab;
use catena_wire::manager::{Admin, CHECK_ADDRESSES, Manager, Request, Response, Status};
use catena_wire::meta::Meta;
use catena_wire::{Credentials, Endpoint, LeaderClient, Role};

/// Long enough to wait out a leader's failover.
pub const TIMEOUT: Duration = Duration::from_secs(5);
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Address {
    /// A lab's directory, in place of --managers and --credentials
    #[arg(value_name = "DIR")]
    lab: Option<PathBuf>,
    /// Every manager's address
    #[arg(long, env = "CATENA_MANAGERS", value_name = "IP:PORT,...", value_delimiter = ',')]
    managers: Vec<SocketAddr>,
    /// The cluster's admin.pem
    #[arg(long, env = "CATENA_CREDENTIALS", value_name = "FILE")]
    credentials: Option<PathBuf>,
}

/// A connection to a cluster's managers, for an operator's command.
pub struct Cluster {
    pub endpoint: Endpoint,
    manager: LeaderClient<Manager>,
}

impl Address {
    pub fn connect(&self) -> Result<Cluster> {
        let (credentials, managers) = self.resolve()?;
        Cluster::new(&credentials, &managers)
    }

    /// For a command whose last argument is optional too. If only one was given, it was parsed as the directory.
    pub fn take_lone_argument(&mut self) -> Option<String> {
        self.lab.take().map(|word| word.to_string_lossy().into())
    }

    /// The directory that was given, if it is in a FUSE mount and so is no lab's.
    pub fn mounted_directory(&self) -> Option<&Path> {
        const FUSE_SUPER_MAGIC: rustix::fs::FsWord = 0x6573_5546;
        self.lab
            .as_deref()
            .filter(|&path| rustix::fs::statfs(path).is_ok_and(|it| it.f_type == FUSE_SUPER_MAGIC))
    }

    /// Returns the path of the credentials, and the managers' addresses.
    pub fn resolve(&self) -> Result<(PathBuf, Vec<SocketAddr>)> {
        match (&self.lab, &self.credentials) {
            (Some(directory), _) => {
                let lab = Lab::open(directory, &std::env::current_exe()?)?;
                lab.check_managed()?;
                Ok((lab.credentials(Role::Admin), lab.plan().managers()))
            }
            (None, Some(credentials)) if !self.managers.is_empty() => {
                Ok((credentials.clone(), self.managers.clone()))
            }
            _ => bail!(
                "say which cluster: give a lab's directory, or set managers and credentials in /etc/catena/catena.toml or as flags"
            ),
        }
    }
}

impl Cluster {
    fn new(credentials: &Path, managers: &[SocketAddr]) -> Result<Self> {
        let endpoint = Endpoint::new(Credentials::load(credentials)?);
        Ok(Self { manager: LeaderClient::new(&endpoint, managers), endpoint })
    }

    pub fn status(&self) -> Result<Status> {
        match self.ask(&Request::Status)? {
            Response::Status(status) => Ok(*status),
            other => bail!("asked for its status, the manager answered {other:?}"),
        }
    }

    pub fn meta(&self, status: &Status, volume: u32) -> Result<LeaderClient<Meta>> {
        let addresses = status.metas_of(volume);
        ensure!(
            !addresses.is_empty(),
            "volume {volume} has no meta server: start `catena meta --volume {volume}`"
        );
        Ok(LeaderClient::new(&self.endpoint, &addresses))
    }

    /// Returns once the order is durable.
    pub fn order(&self, order: Admin) -> Result<()> {
        let response = self.ask(&Request::Admin(order))?;
        ensure!(response == Response::Done, "the manager answered {response:?}");
        Ok(())
    }

    pub fn ask(&self, request: &Request) -> Result<Response> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match self.manager.call_blocking(request, ATTEMPT_TIMEOUT, deadline).map_err(unanswered)? {
                Response::NotYet => std::thread::sleep(Duration::from_millis(50)),
                Response::Refused(reason) => bail!("the manager refuses: {reason}"),
                response => return Ok(response),
            }
        }
    }
}

/// All volumes in order, including those whose meta servers are down.
pub fn volumes(status: &Status) -> Result<Vec<u32>> {
    let announced = status.metas.iter().map(|meta| meta.volume);
    let volumes = BTreeSet::from_iter(announced.chain(status.recorded_volumes.iter().copied()));
    ensure!(!volumes.is_empty(), "no meta server has announced itself");
    Ok(volumes.into_iter().collect())
}

fn unanswered(error: catena_wire::Error) -> anyhow::Error {
    if error.is_permanent() {
        error.into()
    } else {
        anyhow!("no manager answers: {error}; {CHECK_ADDRESSES}")
    }
}
