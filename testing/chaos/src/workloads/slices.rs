//! The hosts fill a series of files together, in slices that begin and end anywhere.
//!
//! Each slice is written once, made durable in one of the five ways, and read back through another host. The
//! audit reads every slice again: neither a neighbour's write nor the crash may have disturbed it.
//!
//! Short slices are written through. Long ones are written in several calls, which a host buffers under range
//! leases, and another host often reads one of those back before anything has been synced.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Workload, either, plain};
use crate::check::{Violation, group_by};
use crate::history::{Access, Call, Flush, History, Mode, Reply, Request, Stamp};
use crate::recorder::{Outcome, Recorder, rest};

pub const WORKLOAD: Workload = Workload { name: "slices", start, audit, check };

const SLICES_IN_A_FILE: u64 = 96;
const LONG_SLICES_IN_A_FILE: u64 = 16;
const MIB: u64 = 1 << 20;

fn start(recorder: &'static Recorder) -> Outcome {
    let next = Arc::new(AtomicU64::new(0));
    for host in recorder.hosts() {
        let next = next.clone();
        // Closing makes a write durable too, which would hide an fsync that had not.
        let mut left_open = None;
        recorder.spawn(move |random| {
            rest(random, 0..300);
            let (path, offset, length) = locate(recorder, next.fetch_add(1, Ordering::Relaxed));
            let ways =
                [Flush::OnRequest, Flush::OnRequest, Flush::OnRequest, Flush::Always, Flush::DataAlways];
            let flush = *ways.choose(random).expect("there are ways");
            let file = recorder.open(host, &path, Mode { flush, ..either(Access::Create, random) })?;
            let stamp = recorder.stamp();
            file.write(offset, length, stamp)?;
            if flush == Flush::OnRequest && random.random_bool(0.3) {
                file.close()?;
            } else {
                if flush == Flush::OnRequest {
                    file.sync(random.random())?;
                }
                left_open.replace(file);
            }
            if random.random() {
                let reader =
                    recorder.open(recorder.any_spared(random), &path, either(Access::Read, random))?;
                reader.compare(offset, length, stamp)?;
            }
            Ok(())
        });
    }
    start_long(recorder);
    Ok(())
}

fn start_long(recorder: &'static Recorder) {
    let next = Arc::new(AtomicU64::new(0));
    for host in recorder.hosts() {
        let next = next.clone();
        recorder.spawn(move |random| {
            // Ever longer rests keep a long run from filling the drives.
            rest(random, 0..300 + 100 * next.load(Ordering::Relaxed));
            let (path, Range { mut start, end }) =
                locate_long(recorder, next.fetch_add(1, Ordering::Relaxed));
            let file = recorder.open(host, &path, either(Access::Create, random))?;
            let reader = recorder.open(recorder.any_spared(random), &path, either(Access::Read, random))?;
            while start < end {
                let (length, stamp) = (random.random_range(MIB..4 * MIB).min(end - start), recorder.stamp());
                file.write(start, length, stamp)?;
                if random.random_bool(0.3) {
                    reader.compare(start, length, stamp)?;
                }
                start += length;
                rest(random, 0..200);
            }
            if random.random() { file.sync(random.random()) } else { file.close() }
        });
    }
}

/// A long slice's file and bytes.
fn locate_long(recorder: &Recorder, slice: u64) -> (String, Range<u64>) {
    let (file, position) = (slice / LONG_SLICES_IN_A_FILE, slice % LONG_SLICES_IN_A_FILE);
    let length = recorder.random_for(!file).random_range(3 * MIB..9 * MIB);
    (format!("slices/long-{file}"), position * length..(position + 1) * length)
}

/// A slice's file, offset and length.
fn locate(recorder: &Recorder, slice: u64) -> (String, u64, u64) {
    let file = slice / SLICES_IN_A_FILE;
    let mut random = recorder.random_for(file);
    let mut length = || {
        let longest = if random.random() { 5_000 } else { 300_000 };
        random.random_range(1..longest)
    };
    let offset = (0..slice % SLICES_IN_A_FILE).map(|_| length()).sum();
    (format!("slices/{file}"), offset, length())
}

fn audit(recorder: &Recorder, calls: &[&Call]) -> Outcome {
    let writes: Vec<&Call> = calls.iter().copied().filter(|call| call.writes()).collect();
    for (path, writes) in group_by(&writes, |call| &call.path) {
        let file = recorder.open(0, path, plain(Access::Read))?;
        for write in writes {
            if let Request::Write { offset, length, stamp } = write.request {
                file.compare(offset, length, stamp)?;
            }
        }
    }
    Ok(())
}

fn check(history: &History, calls: &[&Call]) -> Vec<Violation> {
    let mut writes: HashMap<Stamp, &Call> = HashMap::new();
    let mut violations = Vec::new();
    for &call in calls {
        match (&call.request, &call.reply) {
            (Request::Write { stamp, .. }, Reply::Done) if !history.may_be_lost(call) => {
                _ = writes.insert(*stamp, call)
            }
            (Request::Compare { length, stamp, .. }, Reply::Matched { right, .. }) if right < length => {
                let write = writes.get(stamp);
                violations
                    .extend(write.map(|write| Violation::new("a slice was lost or damaged", [*write, call])));
            }
            _ => {}
        }
    }
    violations
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::sketch::{Sketch, write};

    fn after_crash(flush: Flush, then: Option<(Request, Reply)>, right: u64) -> &'static str {
        let mut sketch = Sketch::default();
        let file = sketch.call(0, "file", Request::Open(Mode { flush, ..Mode::default() }), Reply::Done).id;
        sketch.through(file, write(3, 50, 1), Reply::Done);
        if let Some((request, reply)) = then {
            sketch.through(file, request, reply);
        }
        sketch.crash();
        let compare = Request::Compare { offset: 3, length: 50, stamp: 1 };
        sketch.and(1, "file", compare, Reply::Matched { right, read: 50 }).verdict(check)
    }

    #[test]
    fn each_way_of_making_a_slice_durable_is_held_to_it() {
        let sync = |data_only| Some((Request::Sync { data_only }, Reply::Done));
        let asked = [sync(false), sync(true), Some((Request::Close, Reply::Done))]
            .map(|then| (Flush::OnRequest, then));
        for (flush, then) in asked.into_iter().chain([(Flush::Always, None), (Flush::DataAlways, None)]) {
            assert_eq!(after_crash(flush, then.clone(), 50), "");
            assert_ne!(after_crash(flush, then, 49), "");
        }
        assert_eq!(after_crash(Flush::OnRequest, None, 0), "");
        assert_eq!(after_crash(Flush::OnRequest, Some((Request::Close, Reply::Failed(libc::EIO))), 0), "");
    }
}
