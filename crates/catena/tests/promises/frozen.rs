//! A host that falls silent with writes that it has not synced.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use catena_lab::{Cut, Kind, Lab, Node, Options};

use crate::{MIB, assert_fails, assert_holds, close, create, noise, on_lab};

const VICTIM: Node = Kind::Mount.node(0);
/// Long enough for a host that has woken to write back whatever it is going to.
const AWAKE: Duration = Duration::from_secs(2);

/// The victim has overwritten part of one file, extended it, and holds writes to a second that nobody wants.
fn outlasts_its_lease(silence: impl FnOnce(&Lab)) {
    on_lab(Options::default(), |lab, [victim, rival, witness]| {
        let (old, stale, new, private) = (noise(5 * MIB), noise(100_000), noise(6 * MIB), noise(100_000));
        let (wanted, unwanted) =
            (create(&victim.join("wanted")).unwrap(), create(&victim.join("unwanted")).unwrap());
        wanted.write_all_at(&old, 0).unwrap();
        wanted.sync_all().unwrap();
        for offset in [4096, 5 * MIB, 9 * MIB] {
            wanted.write_all_at(&stale, offset as u64).unwrap();
        }
        unwanted.write_all_at(&private, 0).unwrap();
        silence(lab);

        // In place: replacing or truncating the file would give it new chunks, out of the victim's reach.
        let rewriter = create(&rival.join("wanted")).unwrap();
        rewriter.write_all_at(&new, 0).unwrap();
        close(rewriter).unwrap();
        let rewritten = fs::read(witness.join("wanted")).unwrap();
        assert!(rewritten.starts_with(&new));

        lab.end_faults().unwrap();
        assert_fails(wanted.sync_all(), libc::EIO);
        assert_fails(wanted.write_at(&stale, 0), libc::EIO);
        assert_fails(wanted.read_at(&mut [0; 4096], 4096), libc::EIO);
        assert_fails(wanted.sync_data(), libc::EIO);
        assert_fails(close(wanted), libc::EIO);
        close(unwanted).unwrap();
        std::thread::sleep(AWAKE);
        for mount in [witness, rival, victim] {
            assert_holds(&mount.join("wanted"), &rewritten);
            assert_holds(&mount.join("unwanted"), &private);
        }
    });
}

#[test]
fn a_frozen_owner_overwrites_nothing_and_loses_only_what_another_wanted() {
    outlasts_its_lease(|lab| lab.pause(VICTIM).unwrap());
}

#[test]
fn so_does_an_owner_that_still_reaches_the_storage_servers() {
    outlasts_its_lease(|lab| lab.cut(Cut::between(VICTIM, Kind::Meta.node(0))).unwrap());
}
