//! What holds for every kind of store, shown on the embedded one. `etcd::tests` shows it on etcd.

use std::time::Duration;

use catena_types::Moment;
use tokio::time::timeout;

use crate::{Batch, Deposed, Entry, Location, MAX_BATCH_BYTES, MAX_BATCH_OPERATIONS, Store};

pub fn put(key: &str, value: &str) -> Batch {
    let mut batch = Batch::default();
    batch.put(key, value);
    batch
}

/// The largest batch there can be, with its entries.
pub fn full_batch(fill: u8) -> (Batch, Vec<Entry>) {
    let value = vec![fill; MAX_BATCH_BYTES / MAX_BATCH_OPERATIONS - 8];
    let entries: Vec<Entry> =
        (0..MAX_BATCH_OPERATIONS).map(|index| (format!("big/{index:04}").into(), value.clone())).collect();
    let mut batch = Batch::default();
    entries.iter().cloned().for_each(|(key, value)| batch.put(key, value));
    (batch, entries)
}

pub async fn roles_and_ranges_are_kept_apart(store: &Store) {
    let (role, other) = (store.role("meta"), store.role("meta/1"));
    assert_eq!(role.load(b"").await, []);
    other.campaign("").await.commit(put("a", "other")).await.unwrap();
    let keys: [&[u8]; 6] = [b"", b"a", b"a\0", b"a\xff", b"b", b"\xff\xff"];
    let mut batch = Batch::default();
    keys.iter().for_each(|&key| batch.put(key, key));
    batch.delete(b"never there");
    role.campaign("").await.commit(batch).await.unwrap();

    let entries = keys.map(|key| (key.to_vec(), key.to_vec()));
    assert_eq!(role.load(b"").await, entries);
    assert_eq!(role.load(b"a").await, entries[1..4]);
    assert_eq!(role.load(b"\xff").await, entries[5..]);
    assert_eq!(role.scan(b"a\0".to_vec()..b"b".to_vec()).collect().await.unwrap(), entries[2..4]);
    assert_eq!(role.scan(b"b".to_vec()..b"a".to_vec()).next_page().await, Ok(None));
    assert_eq!(role.get(b"a").await.unwrap(), b"a");
    assert_eq!(role.get(b"c").await, None);
}

pub async fn a_scan_does_not_see_later_commits(store: &Store) {
    let role = store.role("scanned");
    let leader = role.campaign("").await;
    let (batch, mut expected) = full_batch(1);
    leader.commit(batch).await.unwrap();
    leader.commit(put("last", "old")).await.unwrap();
    expected.push(("last".into(), "old".into()));

    let mut scan = role.scan_prefix(b"");
    let mut seen = scan.next_page().await.unwrap().unwrap();
    assert!(seen.len() < expected.len());
    leader.commit(put("last", "new")).await.unwrap();
    seen.extend(scan.collect().await.unwrap());
    assert!(seen == expected);
}

pub async fn a_standby_waits_until_the_leader_resigns(store: &Store) {
    let first = store.role("contested").campaign("first").await;
    first.commit(put("key", "first")).await.unwrap();
    let role = store.role("contested");
    let mut standby = Box::pin(role.campaign("second"));
    assert!(timeout(Duration::from_millis(300), &mut standby).await.is_err());
    first.resign().await;
    assert!(!first.is_valid(Moment::now()));
    assert_eq!((first.term(), standby.await.term()), (1, 2));
    assert_eq!(first.commit(put("key", "late")).await, Err(Deposed));
    assert_eq!(role.get(b"key").await.unwrap(), b"first");
}

#[tokio::test]
async fn the_embedded_store_keeps_the_contract() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(&Location::Embedded(directory.path().join("new")), None).unwrap();
    roles_and_ranges_are_kept_apart(&store).await;
    a_scan_does_not_see_later_commits(&store).await;
    a_standby_waits_until_the_leader_resigns(&store).await;
}

#[tokio::test]
async fn an_embedded_store_has_one_owner_and_outlives_it() {
    let directory = tempfile::tempdir().unwrap();
    let location = Location::Embedded(directory.path().to_owned());
    let leader = Store::open(&location, None).unwrap().role("manager").campaign("").await;
    leader.commit(put("key", "value")).await.unwrap();
    let refusal = Store::open(&location, None).err().unwrap();
    assert!(format!("{refusal:#}").contains("another process has it"));
    drop(leader);

    // A child that another test is just starting holds a copy of the lock until it has loaded its program.
    let reopen = async {
        loop {
            match Store::open(&location, None) {
                Ok(store) => return store.role("manager"),
                Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    let role = timeout(Duration::from_secs(30), reopen).await.unwrap();
    assert_eq!(role.campaign("").await.term(), 2);
    assert_eq!(role.get(b"key").await.unwrap(), b"value");
}
