//! Faults of the leader that look like the clients' silence. A client that was being heard must lose nothing by them.

use super::*;

/// Longer than a leader takes to give up on all its sessions.
const ISOLATION: Duration = Duration::from_secs(320);
/// Too short for the leader to take a gap between ticks for a stall of its own.
const STRIDE: Duration = Duration::from_millis(900);

impl World {
    /// The leader reaches its store, but no client and no chain.
    pub(super) fn isolate_leader(&mut self) {
        let writers = self.volume.tree.writers.iter().copied();
        let heard = Vec::from_iter(writers.filter(|&(_, writer)| self.volume.is_heard(writer)));
        let end = self.now.moment + ISOLATION;
        while self.now.moment < end {
            self.pass_stride();
            let is_running = |event: &mut Event| matches!(event, Event::Job(term, _) if *term == self.term);
            for event in Vec::from_iter(self.events.extract_if(.., is_running)) {
                let Event::Job(_, job) = event else { continue };
                self.volume.finished(job.inode, Err(JobError::Stalled), self.now);
            }
        }
        for writer in heard {
            assert!(
                self.volume.tree.writers.contains(&writer),
                "{writer:?} lost its lease to the leader's outage"
            );
        }
    }

    /// The client's poll waits in the inbox for two leases, while a client that has just arrived is served.
    pub(super) fn leave_renewal_unread(&mut self, client: usize) {
        let Some(session) = self.clients[client].live_session(self.now.moment) else { return };
        if !self.volume.is_heard(session) {
            return;
        }
        self.volume.set_unread_since(Some(self.now.moment));
        let (newcomer, end) = (ClientId(1 << 40 | self.tickets), self.now.moment + 2 * LEASE_EXPIRES_AFTER);
        while self.now.moment < end {
            self.ask(None, first_join(newcomer));
            self.pass_stride();
            assert!(!self.volume.tree.is_expired(session), "{session} expired while its renewal was unread");
        }
        self.volume.end_session(newcomer);
        self.volume.set_unread_since(None);
        // Or the next leader would keep unlinked files for it.
        while self.committing.is_some() || self.volume.wants_commit() {
            self.commit();
        }
    }

    fn pass_stride(&mut self) {
        self.now = later(self.now, STRIDE);
        self.note_lost_writers();
        self.volume.tick(self.now);
        self.commit();
        self.send_outputs();
    }
}
