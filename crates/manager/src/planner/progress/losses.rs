//! Finds the links and paths that lose packets, from the share of its TCP segments that each server has to
//! send again.
//!
//! A full link loses packets too, so a high share proves nothing alone. Loss counts only where congestion
//! does not explain it:
//!
//! | Part | What it loses | Is compared with |
//! |---|---|---|
//! | Link | The share with its median neighbour, in the worse direction | The median link |
//! | Path | The share between its ends, in the worse direction | All the other traffic of each end |
//!
//! A part that loses several times as much as its peers is suspected at once. Where congestion costs every
//! link a tenth of its packets, none can lose that much. So it is enough to lose a fifth of what congestion
//! leaves, if that lasts.
//!
//! A link that is full while the others are not also stands out. `trials` exempts it, because it carries more
//! data than they do.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_types::heartbeat::Segments;
use catena_types::sabotage::Bug;

use super::Part;
use super::symptoms::median;
use crate::planner::record::ServerId;

/// A healthy link that is full has lost 18% for two seconds, while the median link lost 6%.
const HARMLESS_PERCENT: u64 = 20;
/// A share of fewer segments than this is mostly chance.
const MIN_SENT: u32 = 8;
/// A path has no second neighbour to confirm its share, and so needs more evidence than a link.
const MIN_RESENT_ON_A_PATH: u32 = 8;
const LINK_OVER_PEERS: u64 = 3;
const PATH_OVER_PEERS: u64 = 8;
/// How long a loss that is not that many times its peers' must last, without a break, to be suspected.
const MIN_LASTING_LOSS: Duration = Duration::from_secs(8);

/// The shares of segments that are sent again.
#[derive(Clone, Copy, Debug)]
pub(super) struct Loss {
    percent: u64,
    peer_percent: u64,
    /// How many times its peers' share is suspected at once.
    over_peers: u64,
}

impl Loss {
    pub fn describe(self) -> String {
        format!("it loses {}% of its packets, where its peers lose {}%", self.percent, self.peer_percent)
    }

    pub fn is_suspected_after(self, lasted: Duration) -> bool {
        self.exceeds_peers() || lasted >= MIN_LASTING_LOSS
    }

    fn stands_out(self) -> bool {
        let (excess, left) =
            (self.percent.saturating_sub(self.peer_percent), 100 - self.peer_percent.min(99));
        self.exceeds_peers() || 100 * excess >= HARMLESS_PERCENT * left
    }

    fn exceeds_peers(self) -> bool {
        self.percent >= HARMLESS_PERCENT
            && (self.percent >= self.peer_percent * self.over_peers || Bug::LossWithoutPeers.is_on())
    }
}

/// What one server has lately sent to another.
#[derive(Clone, Copy)]
pub(super) struct Flow {
    pub from: ServerId,
    pub to: ServerId,
    pub segments: Segments,
}

/// One server's flows, with the neighbour at the other end of each: first those that it sends, then those
/// that it receives.
type Directions = [Vec<(ServerId, Segments)>; 2];

/// The parts that lose clearly more packets than their peers.
pub(super) fn lossy_parts(mut flows: Vec<Flow>) -> BTreeMap<Part, Loss> {
    flows.retain(|flow| flow.segments.sent >= MIN_SENT && flow.from != flow.to);
    if flows.iter().all(|flow| percent(flow.segments) < HARMLESS_PERCENT) || Bug::LossIgnored.is_on() {
        return BTreeMap::new();
    }
    let mut servers: BTreeMap<ServerId, Directions> = BTreeMap::new();
    for flow in &flows {
        servers.entry(flow.from).or_default()[0].push((flow.to, flow.segments));
        servers.entry(flow.to).or_default()[1].push((flow.from, flow.segments));
    }
    let paths = flows.iter().filter_map(|flow| lossy_path(flow, &servers));
    paths.chain(lossy_links(&servers)).collect()
}

fn lossy_links(servers: &BTreeMap<ServerId, Directions>) -> impl Iterator<Item = (Part, Loss)> {
    let link_percent = |directions: &Directions| {
        let confirmed = directions.iter().filter(|flows| flows.len() >= 2);
        confirmed.filter_map(|flows| median(flows.iter().map(|&(_, segments)| percent(segments)))).max()
    };
    let links: Vec<_> = servers.iter().filter_map(|(&id, it)| Some((id, link_percent(it)?))).collect();
    let peer_percent = median(links.iter().map(|&(_, percent)| percent)).unwrap_or(0);
    let losses = links.into_iter().map(move |(id, percent)| {
        (Part::Link(id), Loss { percent, peer_percent, over_peers: LINK_OVER_PEERS })
    });
    losses.filter(|(_, loss)| loss.stands_out())
}

fn lossy_path(flow: &Flow, servers: &BTreeMap<ServerId, Directions>) -> Option<(Part, Loss)> {
    let elsewhere = |flows: &Vec<(ServerId, Segments)>| {
        let others = flows.iter().filter(|(neighbour, _)| ![flow.from, flow.to].contains(neighbour));
        percent(others.map(|&(_, segments)| segments).sum())
    };
    let peer_percent = [flow.from, flow.to].iter().flat_map(|end| &servers[end]).map(elsewhere).max()?;
    let loss = Loss { percent: percent(flow.segments), peer_percent, over_peers: PATH_OVER_PEERS };
    let is_lossy = flow.segments.resent >= MIN_RESENT_ON_A_PATH && loss.stands_out();
    is_lossy.then_some((Part::path(flow.from, flow.to), loss))
}

fn percent(segments: Segments) -> u64 {
    100 * u64::from(segments.resent) / u64::from(segments.sent.max(1))
}
