//! Reads from a chain that withholds them after a power cut.

use std::cell::Cell;

use catena_chunk_client::Arbiter;
use catena_types::{Era, FormatLevel};
use catena_wire::meta::{DoubtQuery, Verdict, VolumeId};

use super::*;

/// It finds every chunk settled until it is restored.
#[derive(Default)]
struct Volume(Cell<Era>);

impl Arbiter for Volume {
    fn judge(&self, _: DoubtQuery, _: &dyn Fn() -> bool) -> Option<Verdict> {
        Some(Verdict::ChainIsClear)
    }

    fn era(&self, _: VolumeId) -> Era {
        self.0.get()
    }

    fn is_settled(&self, _: DoubtQuery, _: &dyn Fn() -> bool) -> bool {
        self.0.get() == Era::default()
    }
}

fn unproven_at(level: FormatLevel) -> Cluster {
    let cluster = Cluster::at_level(level, 3, &[[0, 1, 2]]);
    eventually(|| cluster.client.format_level() == level);
    let mut unproven = catena_types::Chain { withholds_reads: true, ..cluster.world().chains[0].clone() };
    unproven.version.0 += 1;
    let revision = cluster.world().published.len() as u64 + 1;
    cluster.world().chains[0] = unproven.clone();
    cluster.world().published.push((revision, unproven));
    eventually(|| cluster.client.chain(CHAIN).unwrap().withholds_reads);
    cluster
}

#[test]
fn a_settled_chunk_is_read_only_from_its_format_level_and_until_a_restore() {
    let volume = Volume::default();
    let read = |cluster: &Cluster, deadline: Deadline<'_>| {
        cluster.client.read(&mut [Piece::new(CHAIN, chunk(0), 0, &mut [])], deadline.judged_by(&volume))
    };
    let waits = |cluster: &Cluster| {
        matches!(read(cluster, Deadline::within(Duration::from_millis(300))), Err(Error::TimedOut(_)))
    };

    assert!(waits(&unproven_at(FormatLevel(6))));
    let cluster = unproven_at(FormatLevel::NEWEST);
    read(&cluster, deadline()).unwrap();
    volume.0.set(Era::default().next().unwrap());
    assert!(waits(&cluster));
}
