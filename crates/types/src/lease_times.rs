//! How long each kind of lease lasts, and how long its grantor waits for it. The compiler checks how they relate.
//!
//! A holder counts from when it asked, and a grantor from when it answered. Each uses its own clock. Nodes of the
//! previous release have these values built in, so a holder's time may only shrink and a grantor's only grow.

use std::time::Duration;

/// The rates of two clocks differ by at most one part in this many.
pub const DRIFT_DIVISOR: u32 = 20;

/// The longest that a span on another machine's clock can be on this one's.
pub const fn with_drift(span: Duration) -> Duration {
    span.saturating_add(span.checked_div(DRIFT_DIVISOR).unwrap())
}

// A client's session with meta.

/// How long a client may rely on its leases after sending a poll or a join that succeeded.
pub const SESSION_LEASE: Duration = Duration::from_secs(10);
/// How long it does rely on them.
pub const SESSION_LEASE_USED: Duration = SESSION_LEASE.saturating_sub(Duration::from_millis(500));
/// How long meta waits for a silent client.
pub const LEASE_EXPIRES_AFTER: Duration = with_drift(SESSION_LEASE);
/// After this long a silence, a client loses even the files and locks that nobody else has asked for.
pub const SESSION_ENDS_AFTER: Duration = Duration::from_secs(3600);
/// A poll with nothing to report is answered after this long.
pub const POLL_WAIT: Duration = Duration::from_millis(400);
/// After this long without an answer, a client looks for another leader.
pub const POLL_TIMEOUT: Duration = POLL_WAIT.saturating_add(Duration::from_millis(800));
/// A client has the kernel's pages dropped this long before its lease ends.
pub const PAGE_DROP_MARGIN: Duration = Duration::from_millis(1500);
/// A leader that hears no client at all for this long may be the one that is cut off.
pub const ISOLATED_AFTER: Duration = Duration::from_secs(2);
/// A longer silence is stored, so that the next leader continues the count.
pub const MIN_STORED_SILENCE: Duration = Duration::from_secs(2);
/// How long a client may need to notice that a partition has healed.
pub const RECONNECTION_TIME: Duration = Duration::from_secs(3);

const _: () = {
    assert!(
        fit(&[with_drift(SESSION_LEASE_USED)], LEASE_EXPIRES_AFTER),
        "a lease ends before meta takes it away"
    );
    assert!(fit(&[LEASE_EXPIRES_AFTER], SESSION_ENDS_AFTER), "a session expires before it ends");
    assert!(fit(&[POLL_WAIT, POLL_TIMEOUT], ISOLATED_AFTER), "one lost poll does not isolate a leader");
    assert!(fit(&[POLL_WAIT, POLL_TIMEOUT], MIN_STORED_SILENCE), "one lost poll costs no commit");
    assert!(fit(&[POLL_TIMEOUT, POLL_TIMEOUT], RECONNECTION_TIME), "a client has time to try a standby too");
    assert!(
        fit(&[POLL_WAIT, LEADER_SILENCE, RECONNECTION_TIME, PAGE_DROP_MARGIN], SESSION_LEASE_USED),
        "a failover of meta costs no client its pages"
    );
};

// The extensions of that session's leases, through storage servers, while meta does not answer.

/// How long a client relies on an extension after asking for it.
pub const EXTENSION: Duration = Duration::from_secs(6);
/// It asks once less than this is left of its lease.
pub const EXTENDS_WITH_LEFT: Duration = Duration::from_secs(5);
/// It asks no later than this after its last poll that succeeded.
pub const MAX_EXTENDED: Duration = Duration::from_secs(55 * 60);
/// Meta has a client's token revoked after this long a silence.
pub const REVOKED_AFTER: Duration = Duration::from_secs(3);
/// After this long a silence a client has a lease only if it has extended it.
pub const UNEXTENDED_LEASE_ENDS_AFTER: Duration = with_drift(SESSION_LEASE_USED);
/// No extension that was granted without a new member lasts longer than this after it joined.
pub const REFEREE_AFTER: Duration = with_drift(STORAGE_LEASE.saturating_add(EXTENSION));

const _: () = {
    assert!(
        fit(&[with_drift(MAX_EXTENDED), with_drift(EXTENSION)], SESSION_ENDS_AFTER),
        "no lease outlasts its session"
    );
    assert!(
        fit(&[MIN_STORED_SILENCE, POLL_WAIT], REVOKED_AFTER),
        "the other clients have a new token by then"
    );
    assert!(
        fit(&[REVOKED_AFTER, with_drift(EXTENSION)], UNEXTENDED_LEASE_ENDS_AFTER),
        "extensions delay no expiry"
    );
    assert!(
        fit(&[POLL_WAIT, LEADER_SILENCE, RECONNECTION_TIME, EXTENDS_WITH_LEFT], SESSION_LEASE_USED),
        "a failover of meta needs no extension"
    );
    assert!(
        fit(&[STORAGE_LEASE_ENDS_AFTER, PAGE_DROP_MARGIN], EXTENDS_WITH_LEFT),
        "the death of a referee costs no client its pages"
    );
};

// A client's cached lease on a directory, which is never renewed, so that a dead client cannot hold up creates.

/// It ends this long after the call that got it was *sent*.
pub const DIRECTORY_LEASE: Duration = Duration::from_secs(1);
/// How long a client relies on it.
pub const DIRECTORY_LEASE_USED: Duration = DIRECTORY_LEASE.saturating_sub(Duration::from_millis(50));
/// How long meta waits for it.
pub const DIRECTORY_LEASE_WAIT: Duration = with_drift(DIRECTORY_LEASE);

const _: () =
    assert!(fit(&[with_drift(DIRECTORY_LEASE_USED)], DIRECTORY_LEASE_WAIT), "no leased directory changes");

// A storage server's lease from the manager.

pub const STORAGE_LEASE: Duration = Duration::from_secs(2);
/// How often a storage server reports to the manager, which renews the lease.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// How long a restore waits for the leases that were granted before it.
pub const STORAGE_LEASE_ENDS_AFTER: Duration = Duration::from_millis(2500);

const _: () = {
    assert!(fit(&[with_drift(STORAGE_LEASE)], STORAGE_LEASE_ENDS_AFTER), "no server misses a restore");
    assert!(
        fit(&[HEARTBEAT_INTERVAL, LEADER_RENEWAL_INTERVAL, with_drift(LEADER_SILENCE)], STORAGE_LEASE),
        "a failover of the manager costs no server its lease"
    );
};

// The promises that a chain's members give each other while no manager answers.

/// How long a member relies on a promise after asking for it.
pub const PROMISE: Duration = Duration::from_secs(1);
/// How long its giver is bound by it.
pub const PROMISE_KEPT: Duration = with_drift(PROMISE);
pub const PROMISE_INTERVAL: Duration = Duration::from_millis(200);
/// A member asks for promises once less than this is left of the manager's lease.
pub const ASKS_PEERS_WITH_LEFT: Duration = Duration::from_millis(600);
/// A replica gives promises once less than this is left of its own.
pub const PROMISES_WITH_LEFT: Duration = Duration::from_secs(1);
/// No promise is given later than this after the manager's last lease has ended.
pub const MAX_OUTAGE: Duration = Duration::from_secs(3600);

const _: () = {
    assert!(fit(&[PROMISE_INTERVAL; 4], PROMISE), "a member outlasts three lost promises");
    assert!(
        fit(&[ASKS_PEERS_WITH_LEFT, HEARTBEAT_INTERVAL], PROMISES_WITH_LEFT),
        "the first request is granted"
    );
    assert!(
        fit(
            &[HEARTBEAT_INTERVAL, LEADER_RENEWAL_INTERVAL, with_drift(LEADER_SILENCE), ASKS_PEERS_WITH_LEFT],
            STORAGE_LEASE
        ),
        "a failover of the manager needs no promises"
    );
};

// The lease of the manager's or a volume's leader, from etcd.

/// How often a leader renews, and a standby reads the renewal record.
pub const LEADER_RENEWAL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a leader may act after asking for a renewal that succeeded.
pub const LEADER_VALIDITY: Duration = Duration::from_millis(700);
/// How long a standby must watch an unchanged renewal record before it acquires the next term.
pub const LEADER_SILENCE: Duration = Duration::from_millis(800);

const _: () = {
    assert!(fit(&[with_drift(LEADER_VALIDITY)], LEADER_SILENCE), "two leaders are never valid at once");
    assert!(fit(&[LEADER_RENEWAL_INTERVAL; 3], LEADER_VALIDITY), "a leader outlasts two lost renewals");
};

/// Whether the spans, one after another, end before `limit`.
const fn fit(spans: &[Duration], limit: Duration) -> bool {
    match spans {
        [] => !limit.is_zero(),
        [first, rest @ ..] => fit(rest, limit.saturating_sub(*first)),
    }
}
