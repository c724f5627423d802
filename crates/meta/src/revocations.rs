//! Has the referees revoke the [tokens](catena_types::extension) of silent hosts. Nothing is sent while all hosts are heard.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use catena_os::thread;
use catena_types::Moment;
use catena_wire::conditions;

use crate::term::Term;

const INTERVAL: Duration = Duration::from_millis(200);

/// The thread ends with the term.
pub fn start(term: &Arc<Term>) -> io::Result<()> {
    // A leader that goes on without storage servers cannot wait for referees, so it gives no tokens.
    if term.absences.skips_silent.load(Ordering::Relaxed) {
        return Ok(());
    }
    let term = term.clone();
    term.with_volume(|volume| volume.use_referees());
    thread::Builder::new().name("revocations".into()).spawn(move || run(&term)).map(drop)
}

fn run(term: &Arc<Term>) {
    let mut watching_since = Moment::now();
    while !term.has_ended() {
        let (wanted, overdue) =
            term.with_volume(|it| (it.wanted_revocation(), it.sessions_awaiting_referees()));
        let asked = Moment::now();
        if term.chunks.chain_count() == 0 {
            watching_since = asked + INTERVAL;
        } else if let Some(below) = wanted.filter(|_| term.leader.is_valid(asked))
            && let Some(ended_below) = term.chunks.revoke_tokens(term.volume.0, below, watching_since)
        {
            term.with_volume(|volume| volume.extensions_ended(ended_below, asked));
        }
        report(overdue);
        thread::sleep(INTERVAL);
    }
    report(0);
}

fn report(overdue_sessions: usize) {
    let advice = "no member of the first two chains confirms that they have ended; start those storage servers and a manager";
    let outcome = if overdue_sessions == 0 { Ok(()) } else { Err(advice) };
    conditions::watch("expiry_waits", "silent hosts keep their leases and locks", outcome);
}
