//! What an operator would do with `etcdctl`, for the lab. Each call asks one member, once.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow};
use prost::Message;
use tonic::Code;

use super::client::{Client, Cluster};
use super::messages::{
    self, MemberId, MemberList, Names, NewUser, Range, RangeAnswer, StatusAnswer, UserOptions,
};

/// etcd's users, by the names in their certificates: Catena's servers, and the operator.
pub const ETCD_USERS: [&str; 2] = ["catena", ROOT];
const ROOT: &str = "root";
const TIMEOUT: Duration = Duration::from_secs(2);

/// A connection to one member of etcd.
pub struct EtcdAdmin(Client);

impl EtcdAdmin {
    /// `tls` is the directory with the certificate of the user `root`.
    pub fn new(url: &str, tls: Option<&Path>) -> Result<Self> {
        Ok(Self(Client::new(&Cluster::new(&[url.into()], tls, None)?.into())))
    }

    /// Succeeds if it can serve a linearizable read: it has caught up, and its leader has a quorum.
    pub async fn check_health(&self) -> Result<()> {
        self.ask(messages::RANGE, Range::of(b"catena/")).await.map(|_: RangeAnswer| ())
    }

    /// The term in which it leads, if it does.
    pub async fn term_as_leader(&self) -> Result<Option<u64>> {
        let StatusAnswer { header, leader, .. } = self.ask(messages::STATUS, ()).await?;
        Ok((leader == header.member_id).then_some(header.raft_term))
    }

    /// Adds a new member with this peer URL, in place of any that has it.
    pub async fn replace_member(&self, peer_url: &str) -> Result<()> {
        let list: MemberList = self.ask(messages::MEMBER_LIST, ()).await?;
        for old in list.members.iter().filter(|old| old.peer_urls == [peer_url]) {
            self.ask::<()>(messages::MEMBER_REMOVE, MemberId { id: old.id }).await?;
        }
        self.ask(messages::MEMBER_ADD, Names::new(peer_url, "")).await
    }

    /// Takes the steps of `docs/install.md` that have not been taken yet.
    pub async fn enable_access_control(&self) -> Result<()> {
        self.add(messages::ROLE_ADD, Names::new(ROOT, "")).await?;
        for user in ETCD_USERS {
            self.add(
                messages::USER_ADD,
                NewUser { name: user.into(), options: UserOptions { no_password: true } },
            )
            .await?;
            self.ask::<()>(messages::GRANT_ROLE, Names::new(user, ROOT)).await?;
        }
        self.ask(messages::AUTH_ENABLE, ()).await
    }

    async fn add(&self, method: &'static str, query: impl Message + 'static) -> Result<()> {
        match self.0.exchange(0, method, query, TIMEOUT).await {
            Err(status)
                if status.code() == Code::FailedPrecondition && status.message().contains("exists") =>
            {
                Ok(())
            }
            outcome => Ok(outcome?),
        }
    }

    async fn ask<Answer: Message + Default + 'static>(
        &self,
        method: &'static str,
        query: impl Message + 'static,
    ) -> Result<Answer> {
        let outcome = self.0.exchange(0, method, query, TIMEOUT).await;
        outcome.map_err(|status| anyhow!("etcd at {} answered: {}", self.0.urls()[0], status.message()))
    }
}
