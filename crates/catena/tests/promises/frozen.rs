//! A host that falls silent with writes that it has not synced.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use catena_lab::{Cut, Kind, Lab, Node, Options};

use crate::{MIB, assert_fails, assert_holds, close, create, noise, on_lab};

const VICTIM: Node = Kind::Mount.node(0);
/// Long enough for a host that has woken to write back whatever it is going to.
const AWAKE: Duration = Duration::from_secs(2);

/// The victim has overwritten part of one file, extended it, and holds writes to a second that nobody wants.
fn outlasts_its_lease(silence: impl FnOnce(&Lab)) {
    on_lab(Options::default(), |lab, [victim, rival, observer]| {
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
        // The close saves the rival's bytes, and reports the victim's, as an `fsync` would.
        assert_fails(close(rewriter), libc::EIO);
        let rewritten = fs::read(observer.join("wanted")).unwrap();
        assert!(rewritten.starts_with(&new));

        lab.end_faults().unwrap();
        assert_fails(wanted.sync_all(), libc::EIO);
        assert_fails(wanted.write_at(&stale, 0), libc::EIO);
        assert_fails(wanted.read_at(&mut [0; 4096], 4096), libc::EIO);
        assert_fails(wanted.sync_data(), libc::EIO);
        assert_fails(close(wanted), libc::EIO);
        close(unwanted).unwrap();
        std::thread::sleep(AWAKE);
        for mount in [observer, rival, victim] {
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

/// The victim owns one file, and shares two with a host that has finished with them.
#[test]
fn a_host_that_sleeps_through_its_lease_and_a_new_meta_leader_only_stalls_if_nobody_wants_its_files() {
    on_lab(Options::default(), |lab, [victim, other, _]| {
        fs::write(other.join("bystander"), "").unwrap();
        let append_to =
            |mount: &Path| File::options().append(true).create(true).open(mount.join("log")).unwrap();
        let [mut log, mut others_log] = [&victim, &other].map(|mount| append_to(mount));
        let [shared, others_shared] = [&victim, &other].map(|mount| create(&mount.join("shared")).unwrap());
        for _ in 0..5 {
            [&mut log, &mut others_log].iter_mut().for_each(|log| log.write_all(b"-").unwrap());
            [&shared, &others_shared].iter().for_each(|file| file.write_all_at(b"--", 0).unwrap());
        }
        [others_log, others_shared].into_iter().for_each(|file| close(file).unwrap());
        let owned = create(&victim.join("owned")).unwrap();
        [&owned, &shared].iter().for_each(|file| file.write_all_at(b"a", 0).unwrap());
        log.write_all(b"a").unwrap();

        lab.pause(VICTIM).unwrap();
        lab.kill(Kind::Meta.node(0)).unwrap();
        lab.start(Kind::Meta.node(0)).unwrap();
        // This waits until the new leader has given up on the victim, which might have had the name cached.
        fs::set_permissions(other.join("bystander"), fs::Permissions::from_mode(0o600)).unwrap();
        lab.resume(VICTIM).unwrap();

        [&owned, &shared].iter().for_each(|file| file.write_all_at(b"b", 1).unwrap());
        log.write_all(b"b").unwrap();
        [owned, shared, log].into_iter().for_each(|file| close(file).unwrap());
        assert_holds(&other.join("owned"), b"ab");
        assert_holds(&other.join("shared"), b"ab");
        assert_holds(&other.join("log"), b"----------ab");
    });
}
