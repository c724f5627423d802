//! Pieces that take their bytes from a request that was sent ahead.

use std::ops::Range;

use catena_chunk_client::Ahead;

use super::*;

impl Cluster {
    fn read_from(&self, ahead: &mut Ahead, index: u64, range: Range<usize>) {
        let mut bytes = vec![0; range.len()];
        let piece =
            Piece { ahead: Some(ahead), ..Piece::new(CHAIN, chunk(index), range.start as u32, &mut bytes) };
        let outcomes = self.client.read(&mut [piece], deadline()).unwrap();
        let expected = &contents(index)[range.start.min(BYTES)..range.end.min(BYTES)];
        assert!(matches!(outcomes[..], [Outcome::Filled { bytes, .. }] if bytes == expected.len()));
        assert!(bytes.starts_with(expected), "{range:?}");
    }

    /// So that no read can be hedged.
    fn with_one_member() -> Self {
        let cluster = Self::with_a_chunk();
        cluster.write(1, deadline()).unwrap();
        cluster.change(CHAIN, &[0]);
        eventually(|| cluster.client.chain(CHAIN).unwrap().members.len() == 1);
        cluster
    }
}

#[test]
fn pieces_of_any_alignment_and_with_gaps_share_one_request() {
    let cluster = Cluster::with_one_member();
    for (first, length, gap) in [(0, 65_536, 0), (1000, 50_000, 0), (5, 7000, 0), (40_000, 33_000, 70_000)] {
        let before = cluster.reads()[0];
        let mut ahead = cluster.client.ask_ahead(CHAIN, chunk(0), first as u32..CHUNK_BYTES);
        let mut starts = (first..).step_by(length + gap);
        while !ahead.remaining().is_empty()
            && let Some(start) = starts.next().filter(|&it| it < 2 * BYTES)
        {
            cluster.read_from(&mut ahead, 0, start..start + length);
        }
        assert!(starts.next().unwrap() + BLOCK_BYTES as usize > BYTES);
        assert_eq!(cluster.reads()[0], before + 1);
    }
}

#[test]
fn a_piece_that_it_does_not_cover_leaves_it_alone() {
    let cluster = Cluster::with_one_member();
    let mut ahead = cluster.client.ask_ahead(CHAIN, chunk(0), 0..200_000);
    cluster.read_from(&mut ahead, 0, 0..50_000);
    for (index, range) in [(0, 49_999..60_000), (0, 50_000..200_001), (1, 50_000..60_000)] {
        cluster.read_from(&mut ahead, index, range);
        assert_eq!(ahead.remaining(), 50_000..200_000);
    }
}

#[test]
fn an_answer_that_stops_or_is_bad_is_replaced_by_another_members() {
    for mood in [Mood::Frozen, Mood::Stalled, Mood::Rotten, Mood::Refuses(Refusal::Busy)] {
        let cluster = Cluster::with_one_member();
        cluster.read_many(1);
        cluster.set(&[0], mood);
        let mut ahead = cluster.client.ask_ahead(CHAIN, chunk(0), 0..BYTES as u32);
        cluster.change(CHAIN, &[0, 1, 2]);
        (0..6).for_each(|number| cluster.read_from(&mut ahead, 0, number * 50_000..(number + 1) * 50_000));
        assert!(ahead.remaining().is_empty() && cluster.reads()[1..] != [0, 0]);
    }
}

#[test]
fn the_lane_of_an_unwanted_answer_is_used_again() {
    let cluster = Cluster::with_one_member();
    for wanted in [0, 1000] {
        eventually(|| {
            cluster.read_many(1);
            let lane = cluster.world().drives[0].last_lane;
            let mut ahead = cluster.client.ask_ahead(CHAIN, chunk(1), 0..BYTES as u32);
            if wanted > 0 {
                cluster.read_from(&mut ahead, 1, 0..wanted);
            }
            drop(ahead);
            std::thread::sleep(Duration::from_millis(100));
            cluster.read_many(1);
            cluster.world().drives[0].last_lane == lane
        });
    }
}

#[test]
fn an_answer_from_an_earlier_version_of_the_chain_is_not_used() {
    let cluster = Cluster::with_one_member();
    let mut ahead = cluster.client.ask_ahead(CHAIN, chunk(0), 0..BYTES as u32);
    cluster.read_from(&mut ahead, 0, 0..1000);
    let merged = cluster.world().chunks[&chunk(1)].1.clone();
    cluster.world().chunks.get_mut(&chunk(0)).unwrap().1 = merged;
    cluster.change(CHAIN, &[0, 1]);
    eventually(|| cluster.client.chain(CHAIN).unwrap().members.len() == 2);

    let mut bytes = [0; 1000];
    let piece = Piece { ahead: Some(&mut ahead), ..Piece::new(CHAIN, chunk(0), 1000, &mut bytes) };
    cluster.client.read(&mut [piece], deadline()).unwrap();
    assert!(bytes == contents(1)[1000..2000] && bytes != contents(0)[1000..2000]);
}
