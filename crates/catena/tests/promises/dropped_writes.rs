//! After a host has dropped writes to a file, no call on that host vouches for the file until a sync has reported it.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use catena_lab::{Kind, Lab, Options};
use catena_wire::meta::{Meta, QuotaLimit, Request};
use catena_wire::{Caller, Role};

use crate::{MIB, TIMEOUT, assert_fails, assert_holds, close, create, on_lab};

/// Long enough for the client to evict an inode that it neither uses nor holds.
const EVICTION: Duration = Duration::from_secs(1);

fn sync_by_path(path: &Path) -> std::io::Result<()> {
    File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?.sync_all()
}

/// Checks the calls that report dropped writes without clearing the error. Repeating them must not help.
#[track_caller]
pub fn assert_cannot_be_published(path: &Path, errno: i32) {
    for _ in 0..2 {
        assert_fails(fs::rename(path, path.with_extension("renamed")), errno);
        assert_fails(fs::hard_link(path, path.with_extension("linked")), errno);
        assert_fails(close(create(path).unwrap()), errno);
    }
}

/// Checks that a sync reports the error, that its descriptor keeps it, and that later descriptors are free of it.
#[track_caller]
pub fn assert_sync_reports_and_clears(path: &Path, errno: i32) {
    let earlier = create(path).unwrap();
    assert_fails(sync_by_path(path), errno);
    assert_fails(earlier.sync_data(), errno);
    assert_fails(earlier.write_at(b"more", 0), errno);
    sync_by_path(path).unwrap();
    close(create(path).unwrap()).unwrap();
    fs::rename(path, path.with_extension("renamed")).unwrap();
}

#[test]
fn writes_lost_with_a_lease_are_reported_through_new_descriptors() {
    on_lab(Options::default(), |lab, [victim, rival, _]| {
        let names = ["open", "closed", "logged", "rewritten", "saved"];
        let files = names.map(|name| create(&victim.join(name)).unwrap());
        for file in &files {
            file.write_all_at(b"synced", 0).unwrap();
            file.sync_all().unwrap();
        }
        files[..4].iter().for_each(|file| file.write_all_at(b" and dropped", 6).unwrap());
        lab.pause(Kind::Mount.node(0)).unwrap();
        let found = names.map(|name| fs::read(rival.join(name)).unwrap());
        lab.end_faults().unwrap();
        assert_eq!(found, [b"synced"; 5]);

        // As at the exit of a process, nobody sees what these closes return.
        let [_still_open, others @ ..] = files;
        drop(others);
        std::thread::sleep(EVICTION);
        assert_sync_reports_and_clears(&victim.join("open"), libc::EIO);
        assert_holds(&victim.join("closed"), b"synced");
        assert_cannot_be_published(&victim.join("closed"), libc::EIO);
        assert_sync_reports_and_clears(&victim.join("closed"), libc::EIO);

        let log = || File::options().append(true).custom_flags(libc::O_SYNC).open(victim.join("logged"));
        assert_fails(log().unwrap().write(b"record"), libc::EIO);
        log().unwrap().write_all(b"record").unwrap();

        let mut rewritten = File::create(victim.join("rewritten")).unwrap();
        rewritten.write_all(b"anew").unwrap();
        close(rewritten).unwrap();
        // This file lost its lease, but no write.
        sync_by_path(&victim.join("saved")).unwrap();
    });
}

fn set_quota(lab: &Lab, bytes: usize) {
    let leader = lab.plan().address(lab.leader(Kind::Meta).unwrap());
    let caller = Caller::<Meta>::new(&lab.endpoint(Role::Admin).unwrap(), leader);
    let request = Request::SetQuota(vec![QuotaLimit::Bytes(Some(bytes as u64))]);
    caller.call_blocking(&request, TIMEOUT).unwrap().unwrap();
}

#[test]
fn stores_to_a_mapping_that_a_quota_refuses_are_reported_through_new_descriptors() {
    on_lab(Options::default(), |lab, [writer, ..]| {
        set_quota(lab, MIB);
        let path = writer.join("sparse");
        let file = create(&path).unwrap();
        file.set_len(16 * MIB as u64).unwrap();
        // SAFETY: nothing else changes the file while it is mapped.
        let mut map = match unsafe { memmap2::MmapMut::map_mut(&file) } {
            Err(_) if !catena_lab::kernel_is_at_least(6, 6) => {
                return eprintln!("skipped: this test needs Linux 6.6");
            }
            map => map.unwrap(),
        };
        map[0] = 1;
        drop((map, file));
        assert_cannot_be_published(&path, libc::EDQUOT);
        // The kernel may answer the first sync with an error of its own, and then does not ask the mount.
        if sync_by_path(&path).unwrap_err().raw_os_error() != Some(libc::EDQUOT) {
            assert_sync_reports_and_clears(&path, libc::EDQUOT);
        }
    });
}
