//! `catena doctor`: whether this host is fit for what its configuration asks of it, and what is wrong with its cluster.
//! It changes nothing.

mod etcd;
mod host;
mod reach;

use std::fmt::Display;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use catena_lab::Lab;
use catena_wire::{Credentials, Endpoint, Expiry, RENEW, Role};
use serde::Serialize;

use crate::settings::{ADMIN, Settings};
use crate::terminal::{Output, plural};
use crate::{Arguments, Command};

#[derive(clap::Args)]
pub struct Options {
    /// A lab's directory, to check that lab instead of what the configuration file describes
    #[arg(value_name = "DIR")]
    lab: Option<PathBuf>,
    /// Every manager's address
    #[arg(long, value_name = "IP:PORT,...", value_delimiter = ',')]
    managers: Vec<SocketAddr>,
    #[command(flatten)]
    output: Output,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Ok,
    /// It works, but less well than it could, or not for long.
    Warning,
    Problem,
}

#[derive(PartialEq, Serialize)]
struct Finding {
    verdict: Verdict,
    subject: &'static str,
    /// What was found and, unless all is well, what to do.
    detail: String,
}

#[derive(Default, Serialize)]
struct Findings(Vec<Finding>);

pub fn run(options: &Options, settings: &Settings) -> Result<()> {
    let mut findings = Findings::default();
    let (held, managers) = match &options.lab {
        Some(directory) => {
            let lab = Lab::open(directory, &std::env::current_exe()?)?;
            lab.check_managed()?;
            let with_etcd = (0..lab.plan().volumes()).filter(|_| lab.plan().etcd);
            with_etcd.for_each(|volume| findings.store(&lab.etcd_location(volume)));
            (Role::ALL.map(|role| (lab.credentials(role), role)).into(), lab.plan().managers())
        }
        None => (findings.configured_credentials(settings), options.managers.clone()),
    };
    if held.is_empty() {
        let path = settings.path.display();
        findings.problem(
            "credentials",
            format!("this host has none; put them where {path} says, as docs/install.md shows"),
        );
    }
    if held.is_empty() || held.iter().any(|(_, role)| *role == Role::Client) {
        findings.fuse();
    }
    findings.limits();
    let endpoints = Vec::from_iter(
        held.iter().filter_map(|(path, role)| Some((path, findings.credentials(path, *role)?))),
    );
    if let Some(((_, endpoint), others)) = endpoints.split_first() {
        findings.cluster(endpoint, &managers);
        others.iter().for_each(|(path, endpoint)| findings.acceptance(path, endpoint, &managers));
    }
    options.output.report(&findings, &findings)?;
    let problems = findings.0.iter().filter(|finding| finding.verdict == Verdict::Problem).count();
    ensure!(problems == 0, "found {}", plural(problems as u64, "problem"));
    Ok(())
}

impl Findings {
    fn note(&mut self, verdict: Verdict, subject: &'static str, detail: impl Display) {
        let finding = Finding { verdict, subject, detail: detail.to_string() };
        if !self.0.contains(&finding) {
            self.0.push(finding);
        }
    }

    fn ok(&mut self, subject: &'static str, detail: impl Display) {
        self.note(Verdict::Ok, subject, detail);
    }

    fn warning(&mut self, subject: &'static str, detail: impl Display) {
        self.note(Verdict::Warning, subject, detail);
    }

    fn problem(&mut self, subject: &'static str, detail: impl Display) {
        self.note(Verdict::Problem, subject, detail);
    }

    /// The credentials that this machine's servers, mount and commands use. Checks the servers' settings too.
    fn configured_credentials(&mut self, settings: &Settings) -> Vec<(PathBuf, Role)> {
        let mut held = self.servers(settings);
        for (section, role) in [("mount", Role::Client), (ADMIN, Role::Admin)] {
            let path = settings.values(section, "credentials").and_then(<[_]>::first).map(PathBuf::from);
            held.extend(path.filter(|path| !matches!(path.try_exists(), Ok(false))).map(|path| (path, role)));
        }
        held.dedup();
        held
    }

    /// Checks each server that the file gives an address, and returns the credentials that they need.
    fn servers(&mut self, settings: &Settings) -> Vec<(PathBuf, Role)> {
        let nodes = ["storage", "manager", "meta"]
            .into_iter()
            .filter(|node| settings.values(node, "listen").is_some());
        nodes.filter_map(|node| Some((self.server(settings, node)?, Role::Server))).collect()
    }

    fn server(&mut self, settings: &Settings, node: &'static str) -> Option<PathBuf> {
        let (listen, credentials) = match Arguments::read(settings, ["catena", node]).map(|read| read.command)
        {
            Ok(Command::Storage(config)) => {
                self.drives(&config.drives);
                (config.listen, config.credentials)
            }
            Ok(Command::Manager(config)) => {
                self.store(&config.store);
                (config.listen, config.credentials)
            }
            Ok(Command::Meta(config)) => {
                self.store(&config.store);
                (config.listen, config.credentials)
            }
            Ok(_) => unreachable!("{node} is a server"),
            Err(error) => {
                let lacking = error.get(clap::error::ContextKind::InvalidArg).map(ToString::to_string);
                let (lacking, path) = (lacking.unwrap_or_else(|| error.to_string()), settings.path.display());
                self.problem(node, format!("it cannot start without {lacking}; set that in {path}"));
                return None;
            }
        };
        self.own_address(node, listen);
        Some(credentials)
    }

    fn credentials(&mut self, path: &Path, wanted: Role) -> Option<Endpoint> {
        let credentials = Credentials::load(path).map_err(|error| self.problem("credentials", error)).ok()?;
        let (claims, name) = (credentials.claims(), path.display());
        if claims.role != wanted && wanted != Role::Client {
            self.problem(
                "credentials",
                format!("{name} is for the {} role; put {wanted}.pem there", claims.role),
            );
        }
        if path.metadata().is_ok_and(|file| file.permissions().mode() & 0o004 != 0) {
            self.warning("credentials", format!("every user can read {name}; run `chmod o-r {name}`"));
        }
        self.expiry(format!("{name} ({} of cluster {})", claims.role, claims.cluster), claims.expiry);
        Some(Endpoint::new(credentials))
    }

    fn expiry(&mut self, what: impl Display, expiry: Expiry) {
        match (expiry.has_passed(), expiry.is_near()) {
            (true, _) => self.problem("credentials", format!("{what} expired at {expiry}; {RENEW}")),
            (_, true) => self.warning("credentials", format!("{what} expires at {expiry}; {RENEW}")),
            _ => self.ok("credentials", format!("{what} lasts until {expiry}")),
        }
    }
}

impl Display for Findings {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let lines = self.0.iter().map(|Finding { verdict, subject, detail }| {
            let verdict = match verdict {
                Verdict::Ok => "ok",
                Verdict::Warning => "WARNING",
                Verdict::Problem => "PROBLEM",
            };
            format!("{verdict:<9}{subject:<13}{detail}")
        });
        formatter.write_str(&lines.collect::<Vec<_>>().join("\n"))
    }
}
