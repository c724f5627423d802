//! The little that the lab asks of etcd itself, through its JSON gateway.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::launch::commas;
use crate::{Kind, Node, Plan, poll};

impl Plan {
    /// The URLs of a volume's etcd members, as `--store` takes them.
    pub fn etcd_endpoints(&self, volume: u16) -> String {
        commas(self.nodes_of_volume(Kind::Etcd, volume), |member| client_url(self, member))
    }
}

pub(crate) fn client_url(plan: &Plan, member: Node) -> String {
    format!("http://{}", plan.address(member))
}

pub(crate) fn peer_url(plan: &Plan, member: Node) -> String {
    format!("http://{}:{}", plan.address(member).ip(), plan.port + 1)
}

/// Whether it can serve a linearizable read: it has caught up, and its leader has a quorum.
pub(crate) fn is_healthy(plan: &Plan, member: Node) -> bool {
    call(plan, member, "kv/range", json!({ "key": "AA==" })).is_ok()
}

/// The member that leads the first volume's cluster in the latest term.
pub(crate) fn leader(plan: &Plan) -> Option<Node> {
    let leaders = plan.nodes_of_volume(Kind::Etcd, 0).into_iter().filter_map(|member| {
        let status = call(plan, member, "maintenance/status", json!({})).ok()?;
        let term: u64 = status["raftTerm"].as_str()?.parse().ok()?;
        (status["leader"] == status["header"]["member_id"]).then_some((term, member))
    });
    leaders.max().map(|(_, member)| member)
}

/// Removes and adds again a member that lost its disk. It has forgotten its votes, so it must return as a new one.
pub(crate) fn readmit(plan: &Plan, member: Node) -> Result<()> {
    let members = plan.nodes_of_volume(Kind::Etcd, plan.volume_of(member));
    let mut others = members.into_iter().filter(|other| *other != member).cycle();
    let mut outcome = Ok(());
    // etcd refuses to change its members until those that remain have been connected for five seconds.
    poll(Duration::from_secs(30), || {
        outcome = others.next().map_or(Ok(()), |other| replace(plan, other, member));
        Ok(outcome.is_ok())
    })?;
    outcome.with_context(|| format!("{member} has lost its data, and needs both other members to rejoin"))
}

fn replace(plan: &Plan, through: Node, member: Node) -> Result<()> {
    let urls = json!([peer_url(plan, member)]);
    let list = call(plan, through, "cluster/member/list", json!({}))?;
    if let Some(old) = list["members"].as_array().into_iter().flatten().find(|old| old["peerURLs"] == urls) {
        call(plan, through, "cluster/member/remove", json!({ "ID": old["ID"] }))?;
    }
    call(plan, through, "cluster/member/add", json!({ "peerURLs": urls })).map(drop)
}

fn call(plan: &Plan, member: Node, method: &str, request: Value) -> Result<Value> {
    let config = ureq::post(format!("{}/v3/{method}", client_url(plan, member))).config();
    let config = config.proxy(None).http_status_as_error(false).timeout_global(Some(Duration::from_secs(2)));
    let mut response = config.build().send(request.to_string())?;
    let text = response.body_mut().read_to_string()?;
    ensure!(response.status().is_success(), "{member} answered {text}");
    Ok(serde_json::from_str(&text)?)
}
