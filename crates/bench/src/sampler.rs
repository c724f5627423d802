//! One thread of a data loader: it chooses samples from the corpus, reads them as real loaders do, and verifies them.

use std::fs::File;
use std::num::NonZeroU64;

use anyhow::{Context, Result};
use catena_types::Buffer;
use rand::RngExt;
use rand::rngs::SmallRng;
use rustix::fs::{Advice, fadvise};

use crate::config::{Access, MIB, Method};
use crate::corpus::{Corpus, PAGE_BYTES, REGION_BYTES, Shard, read_whole, shard_path, shard_pattern};
use crate::stats::Meter;

/// With `--cold`, this much on each side of a sample is dropped with it. Otherwise pages that were read ahead and
/// not used would serve later samples, and the waste would not show.
const COLD_MARGIN_BYTES: u64 = 4 * MIB;

/// One thread's source of samples.
pub struct Sampler<'corpus> {
    corpus: &'corpus Corpus<'corpus>,
    methods: &'corpus [Method],
    /// The index of the method for the next sample.
    next_method: usize,
    mount: usize,
    random: SmallRng,
    buffer: Buffer,
    previous: Option<Sample>,
}

#[derive(Clone, Copy)]
struct Sample {
    shard: usize,
    offset: u64,
    length: usize,
}

impl Sample {
    fn end(self) -> u64 {
        self.offset + self.length as u64
    }
}

impl<'corpus> Sampler<'corpus> {
    /// Reads through `mount`, with each of `methods` in turn.
    pub fn new(corpus: &'corpus Corpus<'corpus>, mount: usize, methods: &'corpus [Method]) -> Self {
        let buffer = Buffer::new(corpus.job.plan.sizes.max.next_multiple_of(PAGE_BYTES) as usize);
        let mut random: SmallRng = rand::make_rng();
        let next_method = random.random_range(0..methods.len());
        Self { corpus, methods, next_method, mount, random, buffer, previous: None }
    }

    /// The index of the method that the next [`Self::read`] will use.
    pub fn next_method(&self) -> usize {
        self.next_method
    }

    /// Reads and verifies a sample, and returns its length.
    pub fn read(&mut self, meter: &mut Meter) -> Result<usize> {
        let (corpus, mount, method) = (self.corpus, self.mount, self.methods[self.next_method]);
        self.next_method = (self.next_method + 1) % self.methods.len();
        let sample = self.choose(corpus.direct(method.access).alignment());
        let path = || shard_path(&corpus.job.data_directories[mount], sample.shard).display().to_string();
        let checked = meter.time(sample.length, || {
            if !method.reopens {
                let shard = &corpus.opened[mount][sample.shard];
                let checked = self.fetch(shard, sample, method.access)?;
                return self.drop_from_page_cache(&shard.file, sample, method.access).map(|()| checked);
            }
            let shard = corpus.open(mount, sample.shard, method.access)?;
            let checked = self.fetch(&shard, sample, method.access)?;
            // Pages that are mapped cannot be dropped.
            drop(shard.mapping);
            self.drop_from_page_cache(&shard.file, sample, method.access).map(|()| checked)
        });
        let checked = checked.with_context(|| format!("cannot read {}", path()))?;
        checked.unwrap_or_else(|| self.check(sample, &self.buffer[..sample.length])).with_context(path)?;
        Ok(sample.length)
    }

    /// Reads the sample into the buffer. A mapping is instead read by checking it, and that outcome is returned.
    fn fetch(&mut self, shard: &Shard, sample: Sample, access: Access) -> Result<Option<Result<()>>> {
        if let Some(mapping) = &shard.mapping {
            let bytes = mapping.get(sample.offset as usize..sample.end() as usize);
            return Ok(Some(self.check(sample, bytes.context("the file is short")?)));
        }
        let call_bytes = match access {
            Access::Calls => self.corpus.job.plan.options.call_size.pick(self.random.random()),
            _ => sample.length,
        };
        let offsets = (sample.offset..).step_by(call_bytes);
        let mut calls = self.buffer[..sample.length].chunks_mut(call_bytes).zip(offsets);
        calls.try_for_each(|(piece, offset)| read_whole(&shard.file, piece, offset)).map(|()| None)
    }

    fn check(&self, sample: Sample, bytes: &[u8]) -> Result<()> {
        Ok(shard_pattern(self.corpus.job, sample.shard).check(sample.offset, bytes)?)
    }

    /// Does the work that the kernel's reclaim would do if the corpus were far larger than the host's memory.
    fn drop_from_page_cache(&self, file: &File, sample: Sample, access: Access) -> Result<()> {
        if self.corpus.job.plan.is_cold && access != Access::Direct {
            let start = sample.offset.saturating_sub(COLD_MARGIN_BYTES);
            fadvise(
                file,
                start,
                NonZeroU64::new(sample.end() + COLD_MARGIN_BYTES - start),
                Advice::DontNeed,
            )?;
        }
        Ok(())
    }

    fn choose(&mut self, alignment: u64) -> Sample {
        let Corpus { job, shard_bytes, ref regions, .. } = *self.corpus;
        let shards = u64::from(job.plan.options.shards);
        let length = (job.plan.sizes.pick(self.random.random()) as u64).next_multiple_of(alignment);
        let (shard, offset) = match self.previous.filter(|_| job.plan.options.sequential) {
            Some(previous) if previous.end() + length <= shard_bytes => (previous.shard, previous.end()),
            Some(previous) => ((previous.shard + 1) % shards as usize, 0),
            None => {
                let region = regions.pick(&mut self.random);
                let offset = region / shards * REGION_BYTES + self.random.random_range(0..REGION_BYTES);
                ((region % shards) as usize, offset % (shard_bytes - length + 1))
            }
        };
        *self.previous.insert(Sample { shard, offset: offset - offset % alignment, length: length as usize })
    }
}
