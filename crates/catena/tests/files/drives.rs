//! Drives that fail in part: bad sectors, a full file system, a dead controller.

use std::fs;
use std::process::Command;

use catena_client::ROOT;
use catena_lab::{DriveFault, Goal, Kind};
use catena_wire::Role;
use catena_wire::manager::{Health, TargetState};

use crate::cluster::{Cluster, File, MIB, eventually, pattern, store};
use crate::repair::{TIMEOUT, populate, server, under_load};

impl Cluster {
    fn inject(&self, index: u16, fault: Option<DriveFault>) {
        self.drive_fault(server(index), 0, fault.as_ref()).unwrap();
    }

    fn status_says(&self, text: &str) -> bool {
        String::from_utf8_lossy(&self.run("status", &[]).stdout).contains(text)
    }
}

#[test]
fn media_errors_are_repaired_and_reported_and_give_eio_only_when_no_copy_is_readable() {
    let cluster = Cluster::up_without_cache();
    let (client, files) = (cluster.client(), [pattern(1, MIB)]);
    store(&client, "0", &files[0]);
    // Each round leaves one readable copy, which from the second round on is a repaired one.
    for round in [[0, 1], [1, 2], [2, 0]] {
        round.iter().for_each(|&index| cluster.inject(index, Some(DriveFault::unreadable_data())));
        cluster.assert_holds(&files);
        assert!(cluster.run("fsck", &["--data"]).status.success());
    }
    eventually("each has repaired its copy", || (0..3).all(|index| cluster.has_repaired(index)));
    assert!(cluster.status_says("storage-1 drive 0: up: ") && cluster.status_says("media errors"));

    (0..3).for_each(|index| cluster.inject(index, Some(DriveFault::unreadable_data())));
    assert_eq!(File::open(&cluster.client(), "0").try_read(0, MIB), Err(libc::EIO));
    eventually("the status reports the loss", || cluster.status_says("DATA IS LOST"));
    assert_eq!(cluster.now().health(), Health::DataLost);
    store(&client, "0", &files[0]);
    eventually("the loss ends with the file's replacement", || cluster.now().health() == Health::Healthy);
}

#[test]
fn the_last_copies_survive_a_restart_with_an_unreadable_log() {
    let cluster = Cluster::up();
    populate(&cluster.client(), 1);
    let files = populate(&cluster.client(), 2);
    cluster.fail_together(&[0, 1, 2].map(server), false).unwrap();
    cluster.wipe_all(&[1, 2]);
    cluster.inject(0, Some(DriveFault::Unreadable { file: "log".into(), offset: 0, length: None }));
    cluster.restart(server(0)).unwrap();
    cluster.assert_holds(&files);
    assert_eq!(cluster.drives(0)[0].state, TargetState::Up);
}

#[test]
fn fresh_drives_on_full_file_systems_serve_reads_delete_restart_and_recover() {
    let cluster = Cluster::up();
    let client = cluster.client();
    let files = populate(&client, 1);
    (0..100).for_each(|name| store(&client, &format!("doomed-{name}"), &pattern(name, 5000)));
    let stored = |index| cluster.drives(index)[0].stored_bytes;
    let kept = files.iter().map(|file| file.len() as u64).sum::<u64>();
    (0..3).for_each(|index| cluster.inject(index, Some(DriveFault::Full)));
    eventually("the status names it", || {
        cluster.status_says("storage-2 drive 0: up: its file system is full")
    });

    for name in 0..100 {
        client.unlink(ROOT, format!("doomed-{name}").as_bytes()).unwrap();
    }
    eventually("their chunks are gone", || (0..3).all(|index| stored(index) == kept));
    cluster.restart(server(0)).unwrap();
    cluster.whole();
    cluster.assert_holds(&files);
    assert!((0..3).all(|index| !cluster.directory().log_tail(server(index)).contains("has failed")));

    (0..3).for_each(|index| cluster.inject(index, None));
    eventually("the warning has gone", || !cluster.status_says("is full"));
    cluster.assert_holds(&populate(&client, 2));
}

#[test]
fn a_drive_that_dies_in_use_or_is_missing_at_the_start_returns_without_a_restart() {
    let cluster = Cluster::of(3, 2);
    let client = cluster.client();
    let mut files = populate(&client, 1);
    let is_back = || cluster.drives(0).iter().all(|drive| drive.state == TargetState::Up && drive.chains > 0);
    let ids = || Vec::from_iter(cluster.drives(0).iter().map(|drive| (drive.drive_number, drive.id)));
    let (before, path) = (ids(), |drive| cluster.directory().drive(server(0), drive));
    under_load(&client, &mut files, || {
        cluster.inject(0, Some(DriveFault::Dead));
        eventually("the status names it", || cluster.status_says("storage-0 drive 0: failed"));
        cluster.inject(0, None);
        eventually("it is back", is_back);

        // Drive 1 moves to the first place in the list, and drive 0 turns up late in the second.
        cluster.kill(server(0)).unwrap();
        let away = cluster.directory().root().join("away");
        fs::rename(path(0), &away).unwrap();
        fs::rename(path(1), path(0)).unwrap();
        fs::create_dir_all(path(1).join("not-a-drive")).unwrap();
        cluster.start_all(&[0]);
        eventually("the status names it", || cluster.status_says("storage-0 cannot use drive 0"));
        assert_eq!((ids(), cluster.drives(0)[1].state), (before.clone(), TargetState::Up));
        fs::rename(path(1), away.with_file_name("mount-point")).unwrap();
        fs::rename(&away, path(1)).unwrap();
        eventually("it is back", is_back);
        cluster.whole();
    });
    assert_eq!(ids(), before);
    cluster.wipe_all(&[1, 2]);
    cluster.assert_holds(&files);
}

#[test]
fn an_operator_adds_and_removes_drives_while_their_server_runs() {
    let cluster = Cluster::of(3, 1);
    let (client, process) = (cluster.client(), cluster.process_id(server(0)));
    let mut files = populate(&client, 1);
    let new = cluster.directory().data(server(0)).join("new");
    let drive = |verb: &str, arguments: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_catena"));
        command.args(["drive", verb]).arg(cluster.directory().root()).arg("storage-0").args(arguments);
        command.output().unwrap().status.success()
    };
    under_load(&client, &mut files, || {
        assert!(!drive("add", &["--directory", new.to_str().unwrap()]), "the directory does not exist");
        fs::create_dir(&new).unwrap();
        assert!(drive("add", &["--directory", new.to_str().unwrap()]));
        eventually("the manager has it", || cluster.drives(0).len() == 2);
        assert!(drive("remove", &["--drive", "0"]) && !drive("remove", &["--drive", "7"]));
        assert!(!catena_chunks::Drive::is_locked(&cluster.directory().drive(server(0), 0)));
        cluster.wait(Goal::Settled, TIMEOUT).unwrap();
    });
    assert_eq!(Vec::from_iter(cluster.drives(0).iter().map(|drive| drive.drive_number)), [1]);
    assert_eq!(cluster.process_id(server(0)), process);
    cluster.wipe_all(&[1, 2]);
    cluster.assert_holds(&files);
}

#[test]
fn an_empty_mount_point_on_the_system_disk_is_not_formatted() {
    let (cluster, empty) = (Cluster::up(), tempfile::tempdir_in("/var/tmp").unwrap());
    let mut command = Command::new("timeout");
    command.args(["20", env!("CARGO_BIN_EXE_catena"), "storage", "--name=new", "--listen=127.0.0.1:0"]);
    command.arg(format!("--managers={}", cluster.plan().managers()[0])).env("CATENA_CONFIG", "/dev/null");
    command.arg("--credentials").arg(cluster.credentials(Role::Server)).arg("--drive").arg(empty.path());
    assert!(String::from_utf8_lossy(&command.output().unwrap().stderr).contains("is on the system disk"));
    assert_eq!(fs::read_dir(empty.path()).unwrap().count(), 0);
}

#[test]
fn the_scrubber_goes_on_where_it_was_after_a_restart() {
    let cluster = Cluster::up();
    let client = cluster.client();
    (0..40).for_each(|name| store(&client, &name.to_string(), &pattern(name, MIB)));
    let scrubbed_mib = || cluster.drives(0)[0].counters.scrubbed_bytes as usize / MIB;
    cluster.slow(server(0), 0, Some(4)).unwrap();
    eventually("it has noted a place", || cluster.directory().drive(server(0), 0).join("scrub").exists());
    cluster.kill(server(0)).unwrap();
    cluster.slow(server(0), 0, None).unwrap();
    cluster.start_all(&[0]);
    cluster.whole();

    let place = || fs::read(cluster.directory().drive(server(0), 0).join("scrub")).unwrap();
    let before = place();
    eventually("it has gone on", || place() != before);
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert!((1..40).contains(&scrubbed_mib()), "it scrubbed {} MiB of 40 after the restart", scrubbed_mib());
}

#[test]
fn overwrites_see_no_error_when_one_file_system_fills_and_others_have_room() {
    let cluster = Cluster::of(4, 1);
    let client = cluster.client();
    let mut files = populate(&client, 1);
    under_load(&client, &mut files, || {
        cluster.inject(0, Some(DriveFault::Full));
        eventually("it has left its chains", || cluster.drives(0)[0].chains == 0);
        cluster.whole();
        cluster.inject(0, None);
        eventually("it is filled again", || cluster.drives(0)[0].chains > 0);
    });
    cluster.assert_holds(&files);
}

#[test]
fn overwrites_see_no_error_when_a_file_system_fills_while_the_manager_is_frozen() {
    let (cluster, manager) = (Cluster::of(4, 1), Kind::Manager.node(0));
    let client = cluster.client();
    let mut files = populate(&client, 1);
    under_load(&client, &mut files, || {
        cluster.pause(manager).unwrap();
        cluster.inject(0, Some(DriveFault::Full));
        std::thread::sleep(std::time::Duration::from_secs(7));
        cluster.resume(manager).unwrap();
        eventually("it has left its chains", || cluster.drives(0)[0].chains == 0);
    });
    cluster.assert_holds(&files);
}
