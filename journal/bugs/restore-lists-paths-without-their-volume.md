# `catena restore volume` lists a grafted volume's damaged files under other files' paths

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** `/volume-1/checkpoint` was overwritten after a backup. `catena restore volume --volume 1` then listed `/checkpoint`, an intact file of volume 0. An operator who deletes the listed files loses that one.
`catena fsck` and `catena accept` printed `volume 1: /checkpoint`.

**Found by.** Tests of upgrades and restores, on a lab.

**Cause.** `catena/src/backup/restore.rs` prints paths from the volume's root, and does not use `VolumeId::show_path`.

**Fix.** The restore prints `volume N: ` before each such path, as `fsck` does.

**Cost.** A script that reads the list must expect that prefix.

**Test.** `test_a_restore_does_not_list_another_volumes_intact_file` in `testing/regressions/test_restores_of_grafts.py`.
