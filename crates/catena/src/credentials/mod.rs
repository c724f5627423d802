//! `catena credentials`: creates a cluster's certificate authority, and issues, renews and revokes
//! credentials.

mod ledger;

use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use catena_store::ETCD_USERS;
use catena_types::ClusterId;
use catena_wire::{Authority, Claims, CredentialsId, DAY, Expiry, Role, Scope, Volumes};
use serde::Serialize;

use self::ledger::Ledger;
use crate::terminal::Output;

const ETCD_MEMBER: &str = "member";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a cluster's certificate authority in DIR, with admin.pem, server.pem and client.pem
    Create {
        #[command(flatten)]
        terms: Terms,
        /// Replace the lost or leaked authority of this existing cluster, and keep its ID
        #[arg(long, value_name = "ID", value_parser = parse_cluster)]
        cluster: Option<ClusterId>,
    },
    /// Issue or renew credentials. A running node starts using them as soon as they replace its file
    Issue {
        #[command(flatten)]
        terms: Terms,
        /// admin, server or client
        #[arg(value_name = "ROLE", required = true)]
        roles: Vec<Role>,
        /// Where to write them [default: DIR/ROLE.pem]
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
        /// Limit a client to reading these volumes, and to whatever --write adds. `--read all` is read-only
        // Keeps a host from changing or deleting data that it only has to read; the gain was not measured. No
        // reason for the default, which allows everything, is recorded. Set it for hosts that only read a
        // volume. See journal/limited-credentials.md.
        #[arg(long, value_name = "all|N,...", requires = "out")]
        read: Option<Volumes>,
        /// Limit a client to reading and writing these volumes, and to whatever --read adds
        // Keeps a host from touching other volumes; the gain was not measured. No reason for the default,
        // which allows everything, is recorded. Set it for a job that has its own volume. See
        // journal/limited-credentials.md.
        #[arg(long, value_name = "N,...", requires = "out")]
        write: Option<Volumes>,
    },
    /// Revoke credentials. Writes a new DIR/server.pem, which every server must be given
    Revoke {
        #[command(flatten)]
        terms: Terms,
        /// The credentials' ID, as `issue` and `show` print it
        #[arg(value_name = "ID", required = true)]
        ids: Vec<CredentialsId>,
    },
    /// Issue or renew certificates for etcd's members and for its users, catena and root, in DIR/etcd
    Etcd {
        #[command(flatten)]
        terms: Terms,
        /// The address of every member
        #[arg(long, value_name = "IP,...", value_delimiter = ',', required = true)]
        members: Vec<IpAddr>,
    },
    /// Show a credentials file's role, cluster and expiry
    Show {
        file: PathBuf,
        #[command(flatten)]
        output: Output,
    },
}

#[derive(clap::Args)]
pub struct Terms {
    /// The authority's directory. Anyone who can read it has full control of the cluster
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// How long the credentials last
    #[arg(long, value_name = "N", default_value_t = Authority::DEFAULT_DAYS, value_parser = clap::value_parser!(u32).range(1..=36500))]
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
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    limits: Option<String>,
}

impl Issued {
    fn in_file(path: PathBuf) -> Result<Self> {
        let Claims { role, cluster, expiry, scope, id } = Claims::in_file(&path)?;
        let (id, limits) = (Some(id.to_string()), scope.is_limited().then(|| scope.to_string()));
        Ok(Self { path, holder: role.to_string(), cluster: cluster.to_string(), expiry, id, limits })
    }
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { terms, cluster } => {
            let authority = Authority::create(&terms.directory, cluster)?;
            Ledger::create(&terms.directory)?;
            issue(&authority, &terms, &Role::ALL, Scope::UNLIMITED, None)
        }
        Command::Issue { terms, roles, out, read, write } => {
            let limited =
                Scope { read: read.unwrap_or(Volumes::NONE), write: write.unwrap_or(Volumes::NONE) };
            let scope = read.or(write).map_or(Scope::UNLIMITED, |_| limited);
            issue(&Authority::open(&terms.directory)?, &terms, &roles, scope, out)
        }
        Command::Revoke { terms, ids } => revoke(&terms, &ids),
        Command::Etcd { terms, members } => issue_for_etcd(&terms, &members),
        Command::Show { file, output } => report(output, &[Issued::in_file(file)?]),
    }
}

/// An ID that matches nothing is revoked too: an earlier release, or a copy of the authority, may have issued it.
fn revoke(terms: &Terms, ids: &[CredentialsId]) -> Result<()> {
    let (mut authority, mut ledger) = (Authority::open(&terms.directory)?, Ledger::open(&terms.directory)?);
    Role::ALL.iter().try_for_each(|role| ledger.add(&role.file_in(&terms.directory)))?;
    let last_issued = Claims::in_file(&Role::Server.file_in(&terms.directory));
    authority.revoke(&terms.directory, ids)?;
    ids.iter().filter_map(|&id| ledger.find(id)).for_each(|line| eprintln!("Revoked {line}"));
    issue(&authority, terms, &[Role::Server], Scope::UNLIMITED, None)?;
    eprintln!("Install that file on every server. Each refuses the revoked credentials from then on.");
    if last_issued.is_ok_and(|claims| ids.contains(&claims.id)) {
        eprintln!(
            "You have revoked the previous server.pem. Servers that have the new one refuse those that \
             do not, so install it on all of them at once. Then renew the clients' and admins' credentials."
        );
    }
    let unmatched =
        Vec::from_iter(ids.iter().filter(|&&id| ledger.find(id).is_none()).map(ToString::to_string));
    if !unmatched.is_empty() {
        let doubt = format!(
            "{} matches no credentials in {}. It has been revoked anyway, but if it is mistyped, the credentials that you \
             meant still work. `catena credentials show FILE` gives their ID",
            unmatched.join(", "),
            ledger.path().display()
        );
        ensure!(!ledger.is_complete(), doubt);
        eprintln!("Warning: {doubt}. That list lacks most credentials that earlier releases issued.");
    }
    Ok(())
}

fn issue(
    authority: &Authority,
    terms: &Terms,
    roles: &[Role],
    scope: Scope,
    out: Option<PathBuf>,
) -> Result<()> {
    ensure!(out.is_none() || roles.len() == 1, "--out takes the credentials of one role");
    ensure!(
        !scope.is_limited() || roles == [Role::Client],
        "only a client can be limited by --read and --write"
    );
    let expiry = Expiry::after(DAY * terms.days);
    let mut ledger = Ledger::open(&terms.directory)?;
    let issued = roles.iter().map(|&role| {
        let path = out.clone().unwrap_or_else(|| role.file_in(&terms.directory));
        let is_credentials = !path.exists() || Claims::in_file(&path).is_ok();
        ensure!(is_credentials, "{} holds something other than credentials; remove it first", path.display());
        ledger.add(&path)?;
        match role {
            Role::Client => authority.issue_within(scope, expiry, &path)?,
            Role::Admin | Role::Server => authority.issue(role, expiry, &path)?,
        }
        ledger.add(&path)?;
        Issued::in_file(path)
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
        Ok(Issued {
            path,
            holder: format!("etcd's {name}"),
            cluster: ours.cluster().to_string(),
            expiry,
            id: None,
            limits: None,
        })
    });
    report(terms.output, &issued.collect::<Result<Vec<_>>>()?)
}

fn report(output: Output, issued: &[Issued]) -> Result<()> {
    let lines = issued.iter().map(|Issued { path, holder, cluster, expiry, id, limits }| {
        let left = match expiry.has_passed() {
            true => "EXPIRED".into(),
            false => crate::terminal::span(expiry.left().as_secs()),
        };
        let id = id.iter().map(|id| format!(", ID {id}"));
        let rest: String = id.chain(limits.iter().map(|limits| format!(", limited to {limits}"))).collect();
        format!("{}: {holder} of cluster {cluster}, until {expiry} ({left}){rest}", path.display())
    });
    output.report(&issued, lines.collect::<Vec<_>>().join("\n"))
}

fn parse_cluster(text: &str) -> Result<ClusterId> {
    u64::from_str_radix(text, 16).map(ClusterId).context("`catena credentials show FILE` gives it")
}
