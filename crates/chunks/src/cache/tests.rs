//! The admission policy, on a corpus that exists only as addresses.

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

const ITEMS: u64 = 3000;
const ITEM_BLOCKS: u32 = 2;
static ZEROS: [u8; (ITEM_BLOCKS * BLOCK_BYTES) as usize] = [0; _];

struct Corpus {
    cache: Cache,
    drive: DriveCache,
    random: SmallRng,
    check: Check,
}

impl Corpus {
    /// The cache holds a tenth of it.
    fn new() -> Self {
        let cache = Cache::new(ITEMS as usize / 10 * ZEROS.len());
        let check = Check::of(catena_types::CheckKind::Xxh3, &ZEROS[..BLOCK_BYTES as usize]);
        Self { drive: cache.add_drive(), cache, random: SmallRng::seed_from_u64(1), check }
    }

    fn places(&self, item: u64) -> Vec<BlockInfo> {
        let block_id = BlockId::of_blocks(ChunkId { index: item, ..ChunkId::default() });
        // Popularity has nothing to do with addresses.
        let start = (item.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24) << 16;
        let shape = Shape { length: BLOCK_BYTES, stored_bytes: BLOCK_BYTES };
        let place = |block| BlockInfo {
            address: Some(start + u64::from(block * BLOCK_BYTES)),
            shape,
            block_id: block_id(block),
            check: self.check,
        };
        (0..ITEM_BLOCKS).map(place).collect()
    }

    /// Whether it was all cached.
    fn read(&self, item: u64) -> bool {
        let places = self.places(item);
        self.drive.count_read(&places);
        match self.drive.look_up(&places, places.len()) {
            Lookup::Hit(blocks) if blocks.len() == places.len() => return true,
            Lookup::Hit(blocks) => self.load(&places[blocks.len()..]),
            Lookup::Miss { fill, .. } => fill.complete(&ZEROS),
        }
        false
    }

    fn load(&self, places: &[BlockInfo]) {
        if let Lookup::Miss { fill, .. } = self.drive.look_up(places, places.len()) {
            fill.complete(&ZEROS);
        }
    }

    /// The hit rate under Zipf 0.99, and that of a cache that held just the most popular items.
    fn read_by_zipf(&mut self, first_item: u64, reads: usize) -> (f64, f64) {
        let weights: Vec<f64> = (1..=ITEMS).map(|rank| (rank as f64).powf(-0.99)).collect();
        let best = weights[..ITEMS as usize / 10].iter().sum::<f64>() / weights.iter().sum::<f64>();
        let ranks: Vec<_> =
            WeightedIndex::new(weights).unwrap().sample_iter(&mut self.random).take(reads).collect();
        let hits = ranks.into_iter().filter(|&rank| self.read(first_item + rank as u64)).count();
        (hits as f64 / reads as f64, best)
    }

    fn cached_items(&self) -> Vec<u64> {
        (0..ITEMS).filter(|&item| self.drive.peek(&self.places(item)[0]).is_some()).collect()
    }
}

#[test]
fn zipf_comes_within_five_points_of_the_best_fixed_choice_and_again_after_popularity_moves() {
    let mut corpus = Corpus::new();
    for (first_item, warm_up) in [(0, 6000), (ITEMS, 20_000)] {
        corpus.read_by_zipf(first_item, warm_up);
        let (rate, best) = corpus.read_by_zipf(first_item, 10_000);
        assert!(rate > best - 0.05, "{rate} against {best}");
    }
}

#[test]
fn neither_a_scan_nor_a_checkpoint_evicts_what_is_popular() {
    let mut corpus = Corpus::new();
    corpus.read_by_zipf(0, 10_000);
    let before = corpus.cached_items();
    (ITEMS..2 * ITEMS).for_each(|item| _ = corpus.read(item));
    (2 * ITEMS..4 * ITEMS).for_each(|item| corpus.drive.offer_written(&corpus.places(item), &ZEROS, true));
    let after = corpus.cached_items();
    assert!(after.len() * 100 >= before.len() * 98, "{} of {} are left", after.len(), before.len());
}

#[test]
fn a_checkpoint_that_filled_the_free_room_gives_way_to_first_reads() {
    let corpus = Corpus::new();
    (ITEMS..2 * ITEMS).for_each(|item| corpus.drive.offer_written(&corpus.places(item), &ZEROS, true));
    (0..100).for_each(|item| _ = corpus.read(item));
    assert_eq!(corpus.cached_items().len(), 100);
}

#[test]
fn a_corpus_that_is_read_evenly_is_seldom_copied() {
    let mut corpus = Corpus::new();
    let items: Vec<_> = (0..40_000).map(|_| corpus.random.random_range(0..ITEMS)).collect();
    items.into_iter().for_each(|item| _ = corpus.read(item));
    let copied = corpus.cache.statistics().admitted_bytes as usize / ZEROS.len();
    assert!(copied < 4000, "{copied} of 40,000 reads");
}

#[test]
fn bytes_that_fail_their_checksum_are_not_cached() {
    let corpus = Corpus::new();
    let (places, mut bytes) = (corpus.places(0), ZEROS.to_vec());
    bytes[5] = 1;
    let Lookup::Miss { fill, .. } = corpus.drive.look_up(&places, places.len()) else { panic!("a hit") };
    fill.complete(&bytes);
    assert!(corpus.drive.peek(&places[0]).is_none() && corpus.drive.peek(&places[1]).is_some());
}
