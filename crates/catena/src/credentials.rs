//! `catena credentials`: founding a cluster, and issuing and renewing what proves membership of it.

use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use catena_types::ClusterId;
use catena_wire::{Authority, Claims, DAY, Expiry, Role};
use serde::Serialize;

use crate::terminal::Output;

/// etcd's users, by the names in their certificates: Catena's servers, and the operator.
const ETCD_USERS: [&str; 2] = ["catena", "root"];
const ETCD_MEMBER: &str = "member";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Found a cluster: write its authority into DIR, with admin.pem, server.pem and client.pem
    Create {
        #[command(flatten)]
        terms: Terms,
        /// Replace the lost or leaked authority of this cluster, in place of founding one
        #[arg(long, value_name = "ID", value_parser = parse_cluster)]
        cluster: Option<ClusterId>,
    },
    /// Issue or renew credentials. A running node takes them up as soon as they replace its file
    Issue {
        #[command(flatten)]
        terms: Terms,
        /// admin, server or client
        #[arg(value_name = "ROLE", required = true)]
        roles: Vec<Role>,
        /// Where to write them [default: DIR/ROLE.pem]
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Issue or renew certificates for etcd's members and for its users, catena and root, in DIR/etcd
    Etcd {
        #[command(flatten)]
        terms: Terms,
        /// The address of every member
        #[arg(long, value_name = "IP,...", value_delimiter = ',', required = true)]
        members: Vec<IpAddr>,
    },
    /// Say whom a credentials file is for, and until when
    Show {
        file: PathBuf,
        #[command(flatten)]
        output: Output,
    },
}

#[derive(clap::Args)]
pub struct Terms {
    /// The authority's directory. Whoever can read it can do anything to the cluster
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// How long the credentials last
    #[arg(long, value_name = "N", default_value_t = Authority::USUAL_DAYS, value_parser = clap::value_parser!(u32).range(1..=36500))]
    days: u32,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Issued {
    path: PathBuf,
    holder: String,
    cluster: String,
    expiry: Expiry,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { terms, cluster } => {
            let authority = Authority::create(&terms.directory, cluster)?;
            issue(&authority, &terms, &Role::ALL, None)
        }
        Command::Issue { terms, roles, out } => {
            issue(&Authority::open(&terms.directory)?, &terms, &roles, out)
        }
        Command::Etcd { terms, members } => issue_for_etcd(&terms, &members),
        Command::Show { file, output } => {
            let Claims { role, cluster, expiry } = Claims::in_file(&file)?;
            report(
                output,
                &[Issued { path: file, holder: role.to_string(), cluster: cluster.to_string(), expiry }],
            )
        }
    }
}

fn issue(authority: &Authority, terms: &Terms, roles: &[Role], out: Option<PathBuf>) -> Result<()> {
    ensure!(out.is_none() || roles.len() == 1, "--out takes the credentials of one role");
    let (expiry, cluster) = (Expiry::after(DAY * terms.days), authority.cluster());
    let issued = roles.iter().map(|&role| {
        let path = out.clone().unwrap_or_else(|| role.file_in(&terms.directory));
        let is_credentials = !path.exists() || Claims::in_file(&path).is_ok();
        ensure!(is_credentials, "{} holds something other than credentials; remove it first", path.display());
        authority.issue(role, expiry, &path)?;
        Ok(Issued { path, holder: role.to_string(), cluster: cluster.to_string(), expiry })
    });
    report(terms.output, &issued.collect::<Result<Vec<_>>>()?)
}

fn issue_for_etcd(terms: &Terms, members: &[IpAddr]) -> Result<()> {
    let ours = Authority::open(&terms.directory)?;
    let (authority, expiry) = (ours.for_etcd(&terms.directory)?, Expiry::after(DAY * terms.days));
    let holders = [(ETCD_MEMBER, members)].into_iter().chain(ETCD_USERS.map(|user| (user, &[][..])));
    let issued = holders.map(|(name, addresses)| {
        let path = terms.directory.join("etcd").join(name);
        authority.issue(name, addresses, expiry, &path)?;
        Ok(Issued { path, holder: format!("etcd's {name}"), cluster: ours.cluster().to_string(), expiry })
    });
    report(terms.output, &issued.collect::<Result<Vec<_>>>()?)
}

fn report(output: Output, issued: &[Issued]) -> Result<()> {
    let lines = issued.iter().map(|Issued { path, holder, cluster, expiry }| {
        let left = match expiry.has_passed() {
            true => "EXPIRED".into(),
            false => crate::terminal::span(expiry.left().as_secs()),
        };
        format!("{}: {holder} of cluster {cluster}, until {expiry} ({left})", path.display())
    });
    output.report(&issued, lines.collect::<Vec<_>>().join("\n"))
}

fn parse_cluster(text: &str) -> Result<ClusterId> {
    u64::from_str_radix(text, 16).map(ClusterId).context("`catena credentials show FILE` gives it")
}
