//! Writes to files that snapshots hold, files that are restored from them, and the space that they take.

use catena_client::{AttributeChanges, Client, InodeId, OpenOptions, ROOT, Requester, SNAPSHOTS_DIRECTORY};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use crate::cluster::*;
use crate::leases::Chains;
use crate::model::{change_contents, setting};

fn snapshot(client: &Client, name: &str) {
    client.create_snapshot(Requester::ROOT, ROOT, name.as_bytes()).unwrap();
}

fn delete(client: &Client, name: &str) {
    client.delete_snapshot(Requester::ROOT, ROOT, name.as_bytes()).unwrap();
}

fn view(client: &Client, snapshot: &str, name: &str) -> InodeId {
    let path = [SNAPSHOTS_DIRECTORY, snapshot.as_bytes(), name.as_bytes()];
    path.into_iter().fold(ROOT, |parent, name| client.lookup(parent, name).unwrap().inode)
}

fn open(client: &Client, inode: InodeId) -> File {
    File { client: client.clone(), inode, handle: client.open(inode, OpenOptions::default()).unwrap() }
}

fn used_bytes(cluster: &Cluster) -> usize {
    let usage: Value = serde_json::from_str(&cluster.printed("quota", &["--json"])).unwrap();
    usage[0]["bytes"].as_u64().unwrap() as usize
}

/// Two hosts keep one file open throughout. It is sometimes replaced by a restore of one of the snapshots.
#[test]
fn snapshots_keep_their_bytes_through_random_changes_and_restores_and_all_space_returns() {
    let cluster = Cluster::up();
    let (clients, chains) = (cluster.clients::<2>(), Chains::of(&cluster));
    let random = &mut StdRng::seed_from_u64(setting("MODEL_SEED", 1));
    let open_all = || clients.each_ref().map(|client| File::open(client, "file"));
    let (mut files, mut model) = (open_all(), pattern(0, 2 * CHUNK + 100));
    files[0].write(0, &model);
    let (mut snapshots, mut inodes) = (Vec::<(String, Vec<u8>)>::new(), vec![files[0].inode]);
    let check_and_delete = |(name, bytes): (String, Vec<u8>)| {
        // A new host has nothing cached.
        let reader = cluster.client();
        assert_same(&open(&reader, view(&reader, &name, "file")).contents(), &bytes);
        delete(&reader, &name);
        reader.shutdown().unwrap();
    };
    let mut host = 0;
    for step in 0..setting("MODEL_STEPS", 150) {
        host ^= usize::from(random.random_bool(0.5));
        match random.random_range(0..20) {
            choice if choice < 4 || snapshots.is_empty() => {
                snapshot(&clients[host], &step.to_string());
                snapshots.push((step.to_string(), model.clone()));
            }
            4..7 => check_and_delete(snapshots.swap_remove(random.random_range(0..snapshots.len()))),
            7 => {
                assert_same(&files[host].contents(), &model);
                files.into_iter().for_each(File::close);
                let (client, (name, bytes)) =
                    (&clients[host], &snapshots[random.random_range(0..snapshots.len())]);
                client.unlink(ROOT, b"file").unwrap();
                inodes.push(
                    client.restore_file(view(client, name, "file"), ROOT, b"file", CREATOR).unwrap().inode,
                );
                (files, model) = (open_all(), bytes.clone());
            }
            8 if model.len() > 10 => {
                let offset = random.random_range(0..model.len() - 10);
                let invert = |bytes: &mut [u8]| bytes.iter_mut().for_each(|byte| *byte = !*byte);
                let merge = move |bytes: &mut [u8], _| {
                    invert(bytes);
                    Ok(())
                };
                clients[host].write_back(files[host].handle, offset as u64, 10, Box::new(merge)).unwrap();
                invert(&mut model[offset..offset + 10]);
            }
            _ => change_contents(random, &files[host], &mut model, step + 1),
        }
    }
    snapshots.into_iter().for_each(check_and_delete);
    eventually("only the live file counts", || used_bytes(&cluster) <= model.len());
    assert_same(&files[1 - host].contents(), &model);
    let newcomer = cluster.client();
    assert_same(&load(&newcomer, "file"), &model);
    newcomer.shutdown().unwrap();
    files.into_iter().for_each(File::close);
    clients[0].unlink(ROOT, b"file").unwrap();
    eventually("all space is back", || {
        used_bytes(&cluster) == 0 && inodes.iter().all(|&inode| chains.chunks_of(inode).is_empty())
    });
}

#[test]
fn shared_appends_and_overwrites_leave_a_snapshot_unchanged() {
    let cluster = Cluster::up();
    let [first, second, reader] = cluster.clients().map(|client| File::open(&client, "log"));
    let (mut model, mut snapshots) = (Vec::new(), Vec::new());
    // The second length makes the writers send their records to the chains themselves.
    for (round, length) in [100, MIB, 100].into_iter().enumerate() {
        for file in [&first, &second, &first, &second] {
            let record = pattern(model.len() as u64, length);
            assert_eq!(file.client.append(file.handle, &record).unwrap(), model.len() as u64);
            model.extend(record);
            assert_same(&reader.read(model.len() - 100, 200), &model[model.len() - 100..]);
        }
        first.write(round, b"x");
        model[round] = b'x';
        assert_same(&reader.contents(), &model);
        snapshot(&reader.client, &round.to_string());
        snapshots.push(model.clone());
    }
    for (round, bytes) in snapshots.iter().enumerate() {
        assert_same(&open(&second.client, view(&second.client, &round.to_string(), "log")).contents(), bytes);
    }
}

#[test]
fn a_lost_frozen_chunk_stays_an_error_and_copies_count_towards_the_quota() {
    let cluster = Cluster::up();
    let (client, chains, bytes) = (cluster.client(), Chains::of(&cluster), pattern(1, 2 * CHUNK + 100));
    store(&client, "file", &bytes);
    snapshot(&client, "one");
    cluster.printed("quota", &["--bytes=13M"]);
    let file = File::open(&client, "file");
    file.write(0, b"copied");
    file.sync();
    assert_eq!(used_bytes(&cluster), bytes.len() + CHUNK);
    assert_eq!(errno(client.write(file.handle, CHUNK as u64, b"refused")), Some(libc::EDQUOT));
    let punch = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
    assert_eq!(errno(client.fallocate(file.handle, CHUNK as u64, 1, punch)), Some(libc::EDQUOT));
    file.write(6, b" and patched");
    file.sync();
    cluster.printed("quota", &["--bytes=none"]);

    for (chain, chunk) in chains.chunks_of(file.inode).into_iter().filter(|(_, chunk)| chunk.index > 0) {
        chains.delete(chain, chunk);
    }
    file.write(CHUNK, b"lost");
    assert_eq!(errno(client.fsync(file.handle)), Some(libc::EIO));
    let size = Some(2 * CHUNK as u64 + 50);
    client.setattr(file.inode, None, AttributeChanges { size, ..Default::default() }).unwrap();
    let file = File::open(&cluster.client(), "file");
    file.write(0, b"C");
    assert_eq!(file.read(0, 18), b"Copied and patched");
    assert_eq!(
        [CHUNK + 10, 2 * CHUNK].map(|offset| file.try_read(offset, 1)),
        [Err(libc::EIO), Err(libc::EIO)]
    );
    assert_same(&open(&client, view(&client, "one", "file")).read(0, CHUNK), &bytes[..CHUNK]);
}

/// Meta counts a copy once it is committed. A host that was lost before that would bring the punched bytes back.
#[test]
fn a_hole_in_a_frozen_chunk_or_in_its_new_copy_is_committed_when_the_punch_returns() {
    let cluster = Cluster::up();
    let client = cluster.client();
    store(&client, "file", &pattern(1, 2 * CHUNK));
    snapshot(&client, "one");
    let (file, punch) = (File::open(&client, "file"), libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE);
    client.fallocate(file.handle, 0, 100, punch).unwrap();
    assert_eq!(used_bytes(&cluster), 3 * CHUNK);
    file.write(CHUNK, b"copied");
    client.fallocate(file.handle, CHUNK as u64, 100, punch).unwrap();
    assert_eq!(used_bytes(&cluster), 4 * CHUNK);
}
