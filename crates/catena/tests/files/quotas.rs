//! Quotas, from the command line to the calls that meet them.

use std::time::Duration;

use catena_client::ROOT;
use catena_lab::Kind;
use catena_wire::meta::{Error, Meta, QuotaLimit, Request};
use catena_wire::{Caller, Role};
use serde_json::{Value, json};

use crate::cluster::*;

impl Cluster {
    fn quota(&self, options: &[&str]) -> Value {
        let text = self.printed("quota", &[&["--json"], options].concat());
        serde_json::from_str::<Value>(&text).unwrap()[0].take()
    }
}

#[test]
fn a_quota_refuses_the_write_that_would_pass_it_and_loses_none_before_it() {
    let cluster = Cluster::up();
    let [client, other] = cluster.clients();
    let (kept, bytes) = (pattern(1, 3 * MIB), pattern(2, 30 * MIB));
    store(&other, "kept", &kept);
    assert_eq!(cluster.quota(&["--bytes=20M", "--files=3"])["quota"], json!({"bytes": 20 * MIB, "files": 3}));
    let usage = client.statfs(ROOT).unwrap();
    assert_eq!((usage.capacity_bytes, usage.free_bytes), (20 * MIB as u64, 17 * MIB as u64));
    assert_eq!((usage.files, usage.free_files), (2, 1));

    let file = File::open(&client, "large");
    let write = |offset: usize| client.write(file.handle, offset as u64, &bytes[offset..][..MIB]);
    let (offset, error) = (0..).step_by(MIB).find_map(|offset| Some((offset, write(offset).err()?))).unwrap();
    assert_eq!((offset, error.errno()), (17 * MIB, libc::EDQUOT));
    assert!(error.to_string().contains("catena quota --bytes"), "{error}");
    write(0).expect("an overwrite takes no more room");
    file.close();
    assert_same(&load(&other, "large"), &bytes[..17 * MIB]);
    assert_eq!(errno(other.mkdir(ROOT, b"more", CREATOR)), Some(libc::EDQUOT));
    eventually("the status says so", || {
        cluster.printed("status", &[]).contains("100% of its quota of bytes")
    });

    client.unlink(ROOT, b"large").unwrap();
    store(&client, "next", &bytes[..17 * MIB]);
    assert_eq!(cluster.quota(&["--bytes=none"])["quota"], json!({"bytes": null, "files": 3}));
    store(&client, "next", &bytes);
    assert_same(&load(&other, "kept"), &kept);
    assert_eq!(cluster.quota(&[])["bytes"], 33 * MIB);
}

#[test]
fn an_owner_counts_the_chunks_that_shared_writes_have_bound_past_the_end() {
    let cluster = Cluster::up();
    cluster.quota(&["--bytes=10M"]);
    let files = cluster.clients::<2>().map(|client| File::open(&client, "file"));
    // Taking turns makes the file shared, and a punch makes its caller the owner.
    files.iter().cycle().take(6).for_each(|file| file.write(0, b"x"));
    let File { client, handle, inode, .. } = &files[0];
    files[0].write(4 * MIB, b"x");
    client.fallocate(*handle, 0, 1, libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE).unwrap();

    files[0].write(4 * MIB, &pattern(1, 5 * MIB));
    assert_eq!(client.getattr(*inode).unwrap().allocated_bytes, 9 * MIB as u64);
    assert_eq!(errno(client.write(*handle, 9 * MIB as u64, &pattern(2, 2 * MIB))), Some(libc::EDQUOT));
}

#[test]
fn a_client_cannot_set_a_quota() {
    let cluster = Cluster::up();
    let meta = cluster.plan().address(cluster.leader(Kind::Meta).unwrap());
    let caller = Caller::<Meta>::new(&cluster.endpoint(Role::Client).unwrap(), meta);
    let response =
        caller.call_blocking(&Request::SetQuota(vec![QuotaLimit::Files(Some(1))]), Duration::from_secs(60));
    assert_eq!(response.unwrap(), Err(Error::NeedsAdmin));
}
