//! Large numbers of sessions that join and are never heard of again.

use super::*;
use crate::volume::LEASE_EXPIRES_AFTER;
use crate::volume::capacity::{MAX_EXPIRED_STATELESS, MAX_SESSIONS};

const SECOND: Duration = Duration::from_secs(1);

impl Rig {
    fn post_join(&mut self, client: u64) -> Ticket {
        let client = ClientId(client);
        self.post(Request::Join(Join {
            client,
            floor: None,
            claims: vec![],
            appends: vec![],
            is_last_page: true,
            predecessors: Vec::new(),
            newest_level: FormatLevel::NEWEST,
        }))
    }

    fn may_join(&mut self, client: u64) -> bool {
        let ticket = self.post_join(client);
        self.answer(ticket).unwrap().is_ok()
    }

    /// With few ticks, since each looks at every session.
    fn pass_quickly(&mut self, span: Duration) {
        for _ in 0..span.as_secs() {
            self.now = later(self.now, SECOND);
            self.volume.tick(self.now);
            self.settle();
        }
    }
}

#[test]
fn killed_processes_never_keep_a_mount_out_and_soon_make_room_for_others() {
    let mut rig = Rig::new();
    let owned = rig.make_owned(A, "checkpoint");
    rig.peer(A).behaviour = Behaviour::Silent;
    rig.pass(2 * SECOND);
    (0..MAX_SESSIONS[0] as u64).for_each(|number| _ = rig.post_join(100 + number));
    assert!(!rig.may_join(99));
    assert!(rig.may_join(MOUNT_BIT));

    rig.pass_quickly(LEASE_EXPIRES_AFTER + 2 * SECOND);
    assert!(rig.may_join(99));
    rig.pass_quickly(25 * SECOND);
    assert_eq!(rig.volume.load().expired_sessions as usize, MAX_EXPIRED_STATELESS + 2);
    // The writer was silent for longest, and still has its file.
    let InodeInfo { inode, serial, .. } = owned;
    let claim = Claim { inode, serial, names: false, mode: mode(&owned), locked: false };
    assert!(rig.rejoin(A, vec![claim]).lost.is_empty());
}
