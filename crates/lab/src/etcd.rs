//! The lab's etcd: its addresses, its certificates and users, and the little that the lab asks of it.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use catena_store::{ETCD_USERS, EtcdAdmin, Location};
use catena_wire::{Authority, DAY, Expiry, runtime};

use crate::{Kind, Lab, Node, Plan, poll};

/// etcd refuses to change its members until those that remain have been connected for five seconds.
const ORDER_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) fn client_url(plan: &Plan, member: Node) -> String {
    format!("{}://{}", if plan.etcd_access_control { "https" } else { "http" }, plan.address(member))
}

pub(crate) fn peer_url(plan: &Plan, member: Node) -> String {
    format!("http://{}:{}", plan.address(member).ip(), plan.port + 1)
}

/// etcd follows a complaint about its flags with its usage, which would hide the complaint.
pub(crate) fn without_usage(log: &str) -> &str {
    let is_log_line = |line: &str| line.starts_with(|first: char| first == '{' || first.is_ascii_digit());
    match log.rsplit_once("\nUsage:") {
        Some((before, after)) if !after.lines().any(is_log_line) => before,
        _ => log,
    }
}

impl Lab {
    /// A volume's etcd members, as `--store` takes them.
    pub fn etcd_location(&self, volume: u16) -> Location {
        let plan = self.plan();
        let members = plan.nodes_of_volume(Kind::Etcd, volume).into_iter();
        Location::Etcd {
            endpoints: members.map(|it| client_url(&plan, it)).collect(),
            tls: self.etcd_certificate("catena"),
        }
    }

    /// The directory with the certificate of one of etcd's users or members.
    pub(crate) fn etcd_certificate(&self, holder: &str) -> Option<PathBuf> {
        self.plan().etcd_access_control.then(|| self.directory.root().join("etcd-certificates").join(holder))
    }

    /// Issues those that are missing.
    pub(crate) fn issue_etcd_certificates(&self) -> Result<()> {
        let (plan, directory) = (self.plan(), self.directory.credentials());
        let members =
            plan.nodes(Kind::Etcd).into_iter().map(|it| (it.to_string(), vec![plan.address(it).ip()]));
        for (holder, addresses) in members.chain(ETCD_USERS.map(|user| (user.into(), Vec::new()))) {
            if let Some(path) = self.etcd_certificate(&holder).filter(|path| !path.join("key.pem").exists()) {
                let authority = Authority::open(&directory)?.for_etcd(&directory)?;
                authority.issue(&holder, &addresses, Expiry::after(DAY * Authority::DEFAULT_DAYS), &path)?;
            }
        }
        Ok(())
    }

    /// Does for each volume's etcd what the installation guide does.
    pub(crate) fn enable_etcd_access_control(&self) -> Result<()> {
        let plan = self.plan();
        (0..plan.volumes()).filter(|_| plan.etcd_access_control).try_for_each(|volume| {
            self.order_etcd(&plan.nodes_of_volume(Kind::Etcd, volume), EtcdAdmin::enable_access_control)
                .context("cannot turn on etcd's access control")
        })
    }

    pub(crate) fn is_etcd_healthy(&self, member: Node) -> bool {
        self.ask_etcd(member, EtcdAdmin::check_health).is_ok()
    }

    /// The member that leads the first volume's cluster in the latest term.
    pub(crate) fn etcd_leader(&self) -> Option<Node> {
        let members = self.plan().nodes_of_volume(Kind::Etcd, 0).into_iter();
        let leaders =
            members.filter_map(|it| Some((self.ask_etcd(it, EtcdAdmin::term_as_leader).ok()??, it)));
        leaders.max().map(|(_, member)| member)
    }

    /// Removes and adds again a member that lost its disk. It has forgotten its votes, so it must return as a new one.
    pub(crate) fn readmit_to_etcd(&self, member: Node) -> Result<()> {
        let plan = self.plan();
        let (mut others, url) =
            (plan.nodes_of_volume(Kind::Etcd, plan.volume_of(member)), peer_url(&plan, member));
        others.retain(|other| *other != member);
        self.order_etcd(&others, async |admin| admin.replace_member(&url).await)
            .with_context(|| format!("{member} has lost its data, and needs both other members to rejoin"))
    }

    /// Tries the members in turn.
    fn order_etcd(&self, members: &[Node], order: impl AsyncFn(&EtcdAdmin) -> Result<()>) -> Result<()> {
        let (mut members, mut outcome) = (members.iter().cycle(), Ok(()));
        poll(ORDER_TIMEOUT, || {
            outcome = members.next().map_or(Ok(()), |&member| self.ask_etcd(member, &order));
            Ok(outcome.is_ok())
        })?;
        outcome
    }

    fn ask_etcd<T>(&self, member: Node, question: impl AsyncFn(&EtcdAdmin) -> Result<T>) -> Result<T> {
        let admin =
            EtcdAdmin::new(&client_url(&self.plan(), member), self.etcd_certificate("root").as_deref())?;
        runtime().block_on(question(&admin))
    }
}
