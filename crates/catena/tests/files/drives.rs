//! Drives that fail in part: bad sectors, a full file system, a dead controller.

use catena_lab::DriveFault;
use catena_wire::manager::TargetState;

use crate::cluster::{Cluster, File, MIB, eventually, pattern, store};
use crate::repair::{populate, server};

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
    let cluster = Cluster::up();
    let (client, files) = (cluster.client(), [pattern(1, MIB)]);
    store(&client, "0", &files[0]);
    // The one copy that survives is in the end the only one that was never unreadable.
    for round in [[0, 1], [1, 2], [2, 0]] {
        round.iter().for_each(|&index| cluster.inject(index, Some(DriveFault::unreadable_data())));
        cluster.assert_holds(&files);
        assert!(cluster.run("fsck", &["--data"]).status.success());
    }
    eventually("each has repaired its copy", || (0..3).all(|index| cluster.has_mended(index)));
    assert!(cluster.status_says("storage-1 drive 0: up: ") && cluster.status_says("media errors"));

    (0..3).for_each(|index| cluster.inject(index, Some(DriveFault::unreadable_data())));
    assert_eq!(File::open(&cluster.client(), "0").try_read(0, MIB), Err(libc::EIO));
    eventually("the status reports the loss", || cluster.status_says("DATA IS LOST"));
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
