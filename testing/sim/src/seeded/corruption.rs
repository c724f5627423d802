//! The seeds from [`FIRST_CORRUPTION_SEED`] on: a block of a chunk that no client uses goes bad on one member, and the
//! chain is rebuilt from that member while the others are down. In the end every member must have the block.
//!
//! The joins, and the manager's decisions on which copies to keep and to name, are the production code. The repair is
//! a model of the storage server's: it asks the members, and the drives that the last grant named.

use std::time::Duration;

use catena_types::{ChainId, ChunkId, InodeId, Member};

use super::Cluster;
use super::coverage::Path;
use super::outages::Outage;
use super::world::Node;
use crate::model::Place;

/// The seeds below this one have no corrupt block.
pub const FIRST_CORRUPTION_SEED: u64 = 3_000_000_000;

const COLD_CHUNK: ChunkId = ChunkId { inode: InodeId(1000), generation: 0, index: 0 };
/// Repairs are slow, so that an order to discard has time to overtake them.
const REPAIRS_PERCENT: usize = 15;

impl Cluster {
    fn cold_place(&self) -> Option<Place> {
        let file = self.files.first().filter(|_| self.world.scenario.outage == Some(Outage::CorruptBlock))?;
        Some((file.chain, COLD_CHUNK))
    }

    /// The manager refuses a drive that has data before its first grant.
    pub(super) fn is_too_early_for_cold_chunk(&self) -> bool {
        self.world.scenario.outage == Some(Outage::CorruptBlock) && self.world.now < Duration::from_secs(1)
    }

    pub(super) fn store_cold_chunk(&mut self) -> Result<(), String> {
        let Some(place) = self.cold_place() else { return Ok(()) };
        for member in self.chain(place.0).expect("the file's chain exists").write_path() {
            let (server, bay) = self.place_of(member.target);
            self.servers[server].bays[bay].target.preload(&mut self.world.ledger, place)?;
        }
        Ok(())
    }

    pub(super) fn corrupt_a_block(&mut self, chain: ChainId, server: usize, bay: usize) {
        self.servers[server].bays[bay].target.drive.corrupt.insert((chain, COLD_CHUNK), false);
    }

    /// Lets some members try to repair the block. After the storm, the scrubber finds it too.
    pub(super) fn repair_blocks(&mut self) {
        let Some((place, chain)) = self.cold_place().and_then(|it| Some((it, self.chain(it.0)?))) else {
            return;
        };
        for member in &chain.members {
            let (server, bay) = self.place_of(member.target);
            let drive = &mut self.servers[server].bays[bay].target.drive;
            let Some(is_found) = drive.corrupt.get_mut(&place) else { continue };
            *is_found |= !self.world.is_stormy;
            if !*is_found || !self.world.dice.percent(REPAIRS_PERCENT) {
                continue;
            }
            let named = self.servers[server].other_copies.iter().filter(|it| it.0 == chain.id).map(|it| it.1);
            let mut sources = Vec::from_iter(chain.members.iter().copied().chain(named)).into_iter();
            if let Some(source) = sources.find(|&source| self.can_supply(source, place)) {
                self.servers[server].bays[bay].target.drive.corrupt.remove(&place);
                self.world.coverage.add(Path::RepairedFromFormerMember, !chain.has_member(source.target));
            }
        }
    }

    fn can_supply(&mut self, source: Member, place: Place) -> bool {
        self.world.machine(Node::server_at(source.address)).boot != 0
            && self.target(source.target).is_some_and(|target| target.drive.has_intact(place))
    }

    pub(super) fn unrepaired_block(&self) -> Option<String> {
        let place = self.cold_place()?;
        let mut members = self.chain(place.0)?.members.into_iter().map(|member| member.target);
        let lacking = members.find(|&id| self.target(id).is_none_or(|it| !it.drive.has_intact(place)))?;
        Some(format!("{lacking} to repair its corrupt block"))
    }
}
