//! Large numbers of sessions that join and are never heard of again.

use super::*;
use crate::volume::LEASE_EXPIRES_AFTER;
use crate::volume::capacity::{MAX_EXPIRED_STATELESS, MAX_GUEST_HOLDS, MAX_SESSIONS};

const SECOND: Duration = Duration::from_secs(1);

impl Rig {
    fn post_join(&mut self, client: u64) -> Ticket {
        self.post(Request::Join(first_join(client)))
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
    let claim = Claim {
        inode,
        serial,
        names: false,
        mode: mode(&owned),
        locked: false,
        is_appender: false,
        follows: false,
        writer_report: 0,
        long_write_report: 0,
        may_have_stores: false,
        has_dropped_stores: false,
        executes: false,
    };
    assert!(rig.rejoin(A, vec![claim]).lost.is_empty());
}

impl Rig {
    fn ask_with_credentials(&mut self, file: u8, request: Request) -> Response {
        let reader =
            catena_wire::Scope { read: catena_wire::Volumes::All, write: catena_wire::Volumes::NONE };
        self.tickets += 1;
        self.volume.request_within(&reader, credentials(file), Ticket(self.tickets), request, self.now);
        self.answer(Ticket(self.tickets)).unwrap()
    }
}

fn first_join(client: u64) -> Join {
    Join {
        client: ClientId(client),
        floor: None,
        claims: vec![],
        appends: vec![],
        is_last_page: true,
        predecessors: Vec::new(),
        newest_level: FormatLevel::NEWEST,
    }
}

#[test]
fn the_guests_with_one_credentials_file_leave_sessions_for_the_others() {
    let (mut rig, mut clients) = (Rig::new(), MOUNT_BIT..);
    let mut join_with =
        |file| rig.ask_with_credentials(file, Request::Join(first_join(clients.next().unwrap()))).is_ok();
    let taken = (0..MAX_SESSIONS[3]).take_while(|_| join_with(1)).count();
    assert!(join_with(2));
    assert_eq!(taken, MAX_SESSIONS[3] / 4 * 3);
}

#[test]
fn the_guests_with_one_credentials_file_cannot_hold_inodes_without_limit() {
    let mut rig = Rig::new();
    let claims = Vec::from_iter((0..2000).map(|name| {
        let inode = rig.make(ROOT, &name.to_string(), Kind::File);
        Claim {
            inode,
            serial: Serial(0),
            names: false,
            mode: LeaseMode::None,
            locked: false,
            is_appender: false,
            follows: false,
            writer_report: 0,
            long_write_report: 0,
            may_have_stores: false,
            has_dropped_stores: false,
            executes: false,
        }
    }));
    let may_claim = |rig: &mut Rig, file, client| {
        let join = Join { predecessors: vec![ClientId(99)], ..first_join(client) };
        let Err(Error::Rejoin { floor }) = rig.ask_with_credentials(file, Request::Join(join.clone())) else {
            panic!()
        };
        rig.ask_with_credentials(
            file,
            Request::Join(Join { floor: Some(floor), claims: claims.clone(), ..join }),
        )
        .is_ok()
    };
    assert!((100..).take(MAX_GUEST_HOLDS / claims.len()).all(|client| may_claim(&mut rig, 1, client)));
    rig.pass_quickly(SECOND);
    assert!(!may_claim(&mut rig, 1, 10) && may_claim(&mut rig, 2, 11));
}

fn bare_claim(inode: InodeId) -> Claim {
    let (names, locked, is_appender, follows) = Default::default();
    Claim {
        inode,
        serial: Serial(0),
        names,
        mode: LeaseMode::None,
        locked,
        is_appender,
        follows,
        writer_report: 0,
        long_write_report: 0,
        may_have_stores: false,
        has_dropped_stores: false,
        executes: false,
    }
}

/// Sends the same claims for as long as meta takes them. Fails if that is far beyond the limit on holds.
fn claim_until_refused(claims: impl Fn(&mut Rig, u64) -> Vec<Claim>) {
    let mut rig = Rig::new();
    let join = Join { predecessors: vec![ClientId(99)], is_last_page: false, ..first_join(100) };
    let Err(Error::Rejoin { floor }) = rig.ask_with_credentials(1, Request::Join(join.clone())) else {
        panic!()
    };
    let mut sent = 0;
    loop {
        let claims = claims(&mut rig, sent as u64);
        sent += claims.len();
        let page = Join { floor: Some(floor), claims, ..join.clone() };
        if rig.ask_with_credentials(1, Request::Join(page)) == Err(Error::Busy) {
            return;
        }
        assert!(sent < MAX_GUEST_HOLDS / 4 * 5, "meta has kept {sent} claims");
        rig.pass_quickly(SECOND);
    }
}

#[test]
fn a_guest_cannot_fill_metas_memory_with_claims_on_inodes_that_do_not_exist() {
    claim_until_refused(|_, sent| (1000 + sent..).take(200_000).map(InodeId).map(bare_claim).collect());
}

#[test]
fn a_guest_cannot_fill_metas_memory_with_notices_that_it_never_acknowledges() {
    claim_until_refused(|rig, sent| {
        if sent == 0 {
            rig.peer(A).behaviour = Behaviour::Manual;
            rig.make(ROOT, "file", Kind::File);
            let removal = rig.send(B, unlink("file"));
            for notice in rig.notices(A) {
                rig.answer_notice(A, notice);
            }
            rig.answer(removal).unwrap().unwrap();
        }
        vec![bare_claim(*rig.volume.tree.orphans.first().unwrap()); 200_000]
    });
}

#[test]
fn reminders_of_an_unlinked_file_do_not_pile_up_for_a_client_that_acknowledges_none() {
    let mut rig = Rig::new();
    let inode = rig.make(ROOT, "file", Kind::File);
    let join = Join { predecessors: vec![ClientId(99)], is_last_page: false, ..first_join(100) };
    let Err(Error::Rejoin { floor }) = rig.ask(Request::Join(join.clone())) else { panic!() };
    let join = Join { floor: Some(floor), ..join };
    rig.ask(Request::Join(Join { claims: vec![bare_claim(inode)], ..join.clone() })).unwrap();
    rig.call(B, unlink("file")).unwrap();
    for _ in 0..60 {
        rig.ask(Request::Join(join.clone())).unwrap();
        rig.pass_quickly(SECOND);
    }
    assert_eq!(rig.volume.sessions.get(&ClientId(100)).unwrap().notices.len(), 1);
}
