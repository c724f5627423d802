//! A simulated client's descriptors for writing, and its right to buffer writes as an owner.

use catena_types::Epoch;
use catena_wire::meta::Unsynced;

use super::*;

#[derive(Debug, Default)]
pub struct Descriptors {
    open: BTreeMap<InodeId, Open>,
    reports: u64,
    /// By file: the sequence number of the call that asks to buffer.
    resuming: BTreeMap<InodeId, u64>,
    /// The ownerships under which meta has allowed it to buffer, and that have had no commit since.
    buffering: BTreeMap<InodeId, Epoch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Open {
    /// The `open` waits for the answer to this report.
    Reporting(u64),
    /// It returned under this join serial.
    Returned(Serial),
}

impl Descriptors {
    /// Zero unless the file is open.
    pub fn report(&mut self, inode: InodeId) -> u64 {
        if self.open.contains_key(&inode) { self.next_report() } else { 0 }
    }

    fn next_report(&mut self) -> u64 {
        self.reports += 1;
        self.reports
    }

    /// Adds the reports that a call must carry.
    pub fn sending(&mut self, releases: &mut Vec<Release>, operation: &Operation) {
        if let Operation::Commit(Commit { inode, .. }) | Operation::Propose { inode, .. } = *operation {
            self.resuming.remove(&inode);
            self.buffering.remove(&inode);
        }
        if let Operation::Commit(Commit { inode, after, .. }) = *operation
            && after != AfterCommit::Keep
            && self.open.contains_key(&inode)
        {
            let (serial, writer_report) = Default::default();
            let [names, mode, forget, abandon, follows] = [false; 5];
            releases.push(Release {
                inode,
                serial,
                names,
                mode,
                forget,
                abandon,
                follows,
                writer_report,
                long_write_report: 0,
            });
        }
        for release in releases {
            if release.forget {
                self.open.remove(&release.inode);
            }
            release.writer_report = self.report(release.inode);
        }
    }

    pub fn answered(&mut self, call: &Call, response: &Response) {
        match (&call.operation, response) {
            (&Operation::SetWriter { inode, report, .. }, Ok(_))
                if self.open.get(&inode) == Some(&Open::Reporting(report)) =>
            {
                self.open.insert(inode, Open::Returned(call.join_serial));
            }
            (&Operation::ResumeWriting { inode, epoch, .. }, Ok(reply))
                if self.resuming.get(&inode) == Some(&call.sequence) && *reply != Reply::WriteThrough =>
            {
                self.buffering.insert(inode, epoch);
            }
            _ => {}
        }
    }

    /// A successor has the same files open, and numbers its reports afresh.
    pub fn inherited(&self) -> Self {
        let returned = self.open.iter().filter(|(_, open)| matches!(open, Open::Returned(_)));
        Self { open: returned.map(|(&inode, &open)| (inode, open)).collect(), ..Self::default() }
    }
}

impl Client {
    /// Opens or closes a file, or asks to buffer in one that it owns.
    pub fn use_descriptors(&mut self, now: Moment) {
        let files = Vec::from_iter(self.known.iter().filter(|(_, known)| known.held));
        let Some(joined) = self.joined.filter(|_| !files.is_empty() && self.calls.len() < 6) else { return };
        let owned = files.iter().find(|(_, known)| matches!(known.mode, LeaseMode::Owned(_)));
        let any = &files[self.random.random_range(0..files.len())];
        let &(&inode, known) = owned.filter(|_| self.random.random()).unwrap_or(any);
        let is_committing = self.calls.values().any(|call| {
            matches!(call.operation, Operation::Commit(Commit { inode: it, .. }) | Operation::Propose { inode: it, .. } if it == inode)
        });
        let has_no_other_writer = matches!(known.mode, LeaseMode::Cached | LeaseMode::Owned(_))
            && !known.recalled
            && now < self.valid_until;
        let descriptors = &mut self.descriptors;
        let operation = match known.mode {
            LeaseMode::Owned(epoch) if !is_committing && self.random.random_ratio(3, 4) => {
                descriptors.resuming.insert(inode, self.sequence + 1);
                Operation::ResumeWriting { inode, epoch, unsynced: Unsynced::Writes, is_overwrite: false }
            }
            _ if descriptors.open.remove(&inode).is_some() => {
                Operation::SetWriter { inode, is_writer: false, report: descriptors.next_report() }
            }
            _ if has_no_other_writer => {
                descriptors.open.insert(inode, Open::Returned(joined));
                return;
            }
            _ => {
                let report = descriptors.next_report();
                descriptors.open.insert(inode, Open::Reporting(report));
                Operation::SetWriter { inode, is_writer: true, report }
            }
        };
        self.call(vec![], operation);
    }

    fn buffering(&self) -> impl Iterator<Item = InodeId> {
        let is_owned = |&(inode, &epoch): &(_, _)| self.known[inode].mode == LeaseMode::Owned(epoch);
        self.descriptors.buffering.iter().filter(is_owned).map(|(&inode, _)| inode)
    }
}

/// Meta knows of every owner that may be buffering, so that its loss is reported. No owner buffers beside another client's
/// descriptor. If it began to while the leader could not know of that descriptor, it has been recalled.
pub fn check(clients: &[Client], volume: &Volume, durable: &Tree, now: Moment) {
    let live = || clients.iter().filter(|client| now < client.valid_until);
    let is_current = |client: &Client, joined: Option<Serial>| {
        volume.sessions.get(&client.id).zip(joined).is_some_and(|(it, joined)| it.check(joined).is_ok())
    };
    for (owner, inode) in live().flat_map(|owner| owner.buffering().map(move |inode| (owner, inode))) {
        assert!(volume.may_have_unsynced_writes(inode, owner.id), "{inode} could lose writes unnoticed");
        assert!(
            !durable.format_level.allows(catena_types::Feature::StoredSyncStates)
                || durable.sync_states.get(&inode).is_none_or(|it| it.unsynced > Unsynced::Nothing),
            "{inode} could lose writes unnoticed by the next leader"
        );
        for other in live().filter(|other| other.id != owner.id && is_current(other, other.joined)) {
            let Some(&Open::Returned(opened_under)) = other.descriptors.open.get(&inode) else { continue };
            let is_recalled = volume.leases.get(inode, owner.id).is_some_and(|hold| hold.mode_recalled);
            assert!(
                !is_current(other, Some(opened_under)) && (is_recalled || !is_current(owner, owner.joined)),
                "{} buffers in {inode}, which {} has open for writing",
                owner.id,
                other.id
            );
        }
    }
}
