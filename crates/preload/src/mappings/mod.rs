//! Has the mount [serve](catena_bypass::mappings) the faults of large read-only mappings.
//!
//! Every mapping is first made as the program asked, so the kernel checks it. That [original](served) comes back whenever
//! anything is unusual: the program changes the mapping, it forks, or the mount revokes the mapping or dies. So this module
//! imitates no system call.

mod calls;
mod link;
mod served;
mod table;
mod watcher;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use catena_bypass::Message;
use catena_bypass::mappings::Offer;

use self::link::Link;
use self::served::Served;
use self::table::{Mount, Mounts, NoSignals};
use crate::files::File;

/// How many mappings go through FUSE after a mount, or the kernel, has refused a link.
const SKIPPED_AFTER_REFUSAL: u64 = 1024;
const OFFERS_BEFORE_MAILBOX: u64 = 16;

fn count_down(count: &AtomicU64) -> bool {
    count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_ok()
}

/// Returns the address that the program is to get in place of `original`, which maps `file` from `offset`.
fn serve(file: File, original: Range<u64>, offset: u64) -> Option<u64> {
    let (no_signals, length) = (&NoSignals::begin(), original.end - original.start);
    let secret = link_for(file, no_signals)?;
    let ticket = table::take_slot()?;
    let addresses = served::reserve(length).inspect_err(|_| table::free_slot(ticket)).ok()?;
    let offer = Offer { address: addresses.start, length, offset, ticket, link: secret, ..Offer::default() };
    let served = Served { addresses, original: original.start, link: secret, ticket };
    no_signals.look(|mounts| {
        // A raw system call has unmapped whatever is still listed there.
        mounts.remove(&served.addresses, |_| true, |stale| mounts.restore(stale));
        mounts.link(secret).inspect(|link| link.board.open(ticket));
    });
    let answer = ask(file, offer).unwrap_or_default();
    no_signals.look(|mounts| {
        let link = mounts.link(secret).inspect(|link| _ = link.skip.fetch_max(answer.skip, Relaxed));
        // The watcher cannot look at the board between this check and the insertion.
        let link = link.filter(|link| answer.position != 0 && !link.board.is_revoked(ticket));
        if link.is_some_and(|link| served.attach(link, answer.position).is_ok()) {
            mounts.insert(served);
            return Some(offer.address);
        }
        mounts.close(&served);
        served.abandon();
        table::free_slot(ticket);
        None
    })
}

/// A mailbox is cheaper than an `ioctl`, once it has been opened.
fn ask(file: File, offer: Offer) -> Option<Offer> {
    let mailed = crate::slots::with_window(file.device, |window, _| {
        if !window.channel.is_open() && offer.ticket.number > OFFERS_BEFORE_MAILBOX {
            window.channel.open(file)?;
        }
        window.channel.ask(file, offer).ok()
    });
    mailed.or_else(|| offer.ask(file.descriptor).ok())
}

/// The secret of the link to the file's mount, if the file is worth offering there.
fn link_for(file: File, no_signals: &NoSignals) -> Option<u64> {
    let device = file.device.into();
    let known = |mounts: &Mounts| match mounts.get(device)? {
        Mount::Linking => Some(None),
        Mount::Refused(skip) => count_down(skip).then_some(None),
        Mount::Linked(link) => {
            link.was_used.store(true, Relaxed);
            Some((!count_down(&link.skip)).then_some(link.secret))
        }
    };
    let begin = |mounts: &mut Mounts| {
        known(mounts).or_else(|| (!mounts.set(device, Some(Mount::Linking))).then_some(None))
    };
    if let Some(secret) = no_signals.look(known).or_else(|| no_signals.change(begin)) {
        return secret;
    }
    // Starting a thread allocates, so no lock is held.
    let link = Link::open(file.descriptor).ok().filter(|_| watcher::start(device, no_signals));
    let secret = link.as_ref().map(|link| link.secret);
    let mount = link.map_or(Mount::Refused(SKIPPED_AFTER_REFUSAL.into()), Mount::Linked);
    no_signals.change(|mounts| mounts.set(device, Some(mount)));
    secret
}

/// Gives the mappings that overlap `range` back to FUSE.
fn restore(range: &Range<u64>) {
    if table::may_be_served(range) {
        NoSignals::begin().look(|mounts| mounts.remove(range, |_| true, |served| mounts.restore(served)));
    }
}

/// Call just before `range` is unmapped.
fn forget(range: &Range<u64>) {
    if table::may_be_served(range) {
        NoSignals::begin().look(|mounts| {
            let end = |served: Served| {
                if served.addresses != *range {
                    return mounts.restore(served);
                }
                mounts.close(&served);
                served.drop_original();
            };
            mounts.remove(range, |_| true, end);
        });
    }
}
