//! A simulated client's lease on the root directory, and what it believes under it.

use std::collections::BTreeSet;

use catena_types::Moment;

use super::*;

#[derive(Debug, Default)]
pub struct Directory {
    seen: Serial,
    lease: Option<Lease>,
    /// When each call in flight was first sent, and under which lease.
    asked: BTreeMap<u64, (Moment, Option<Serial>)>,
    expected: u64,
}

#[derive(Debug)]
struct Lease {
    serial: Serial,
    until: Moment,
    modified: Timestamp,
    absent: BTreeSet<Name>,
    /// The highest cookie, if a create's answer told it.
    newest: Option<u64>,
}

impl Directory {
    pub fn question(&self, name: &str, random: &mut StdRng) -> Operation {
        if self.lease.is_none() && random.random() {
            return acquire(ROOT, Want::Status);
        }
        let scan_cursor = random.random_bool(0.5).then_some(0);
        Operation::LookupWithPrefetch {
            parent: ROOT,
            name: name.into(),
            expected_cookie: self.expected,
            ahead: 2,
            scan_cursor,
        }
    }

    pub fn asks(&mut self, sequence: u64, now: Moment) {
        self.asked.insert(sequence, (now, self.lease.as_ref().map(|lease| lease.serial)));
    }

    pub fn offer(&mut self) -> Option<Release> {
        self.lease.take().map(|_| self.release())
    }

    pub fn recalled(&mut self, serial: Serial) -> Release {
        (self.seen, self.lease) = (self.seen.max(serial), None);
        self.release()
    }

    fn release(&self) -> Release {
        Release {
            inode: ROOT,
            serial: self.seen,
            names: true,
            mode: true,
            forget: false,
            abandon: false,
            follows: false,
            writer_report: 0,
            long_write_report: 0,
        }
    }

    pub fn answered(&mut self, call: &Call, response: &Response, floor: Option<Serial>) {
        let Some((sent, under)) = self.asked.remove(&call.sequence) else { return };
        match (&call.operation, response) {
            (_, Ok(Reply::InodeInfo(info))) if info.inode == ROOT => self.adopt(info, None, sent, floor),
            (_, Ok(Reply::Created(created))) => {
                self.adopt(&created.parent, Some(created.newest_cookie), sent, floor)
            }
            (_, Ok(Reply::Found(found))) => self.expected = found.next,
            (
                Operation::LookupWithPrefetch { name, .. } | Operation::Lookup { name, .. },
                Err(Error::NotFound),
            ) => {
                if let Some(lease) = self.lease.as_mut().filter(|lease| Some(lease.serial) == under) {
                    lease.absent.insert(name.clone());
                }
            }
            _ => {}
        }
    }

    fn adopt(&mut self, info: &InodeInfo, newest: Option<u64>, sent: Moment, floor: Option<Serial>) {
        let &InodeInfo { serial, attributes: Attributes { modified, .. }, .. } = info;
        if serial <= self.seen || Some(serial) < floor {
            return;
        }
        self.seen = serial;
        if info.grant.is_some() {
            let (until, absent) = (sent + DIRECTORY_LEASE, BTreeSet::new());
            self.lease = Some(Lease { serial, until, modified, absent, newest });
        }
    }

    pub fn check(&self, tree: &Tree, now: Moment) {
        let Some(lease) = self.lease.as_ref().filter(|lease| now < lease.until) else { return };
        assert_eq!(lease.modified, tree.inodes[&ROOT].record.modified, "a leased directory changed");
        assert!(lease.absent.iter().all(|name| tree.find(ROOT, name).is_none()), "an absent name exists");
        let newest = tree.entries_from(ROOT, 0).next_back().map_or(0, |(cookie, _)| cookie);
        assert!(lease.newest.is_none_or(|told| told == newest), "an entry is not on the roster");
    }
}
