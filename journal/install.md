# Following our own guide

**Summary.** To test the installation guide and the runbook, a script extracted their commands and ran them unchanged on
five VMs. Meanwhile one host rewrote and verified files, while we replaced a drive, an etcd member and a server, renewed
every certificate, and upgraded. No call failed, and the slowest file took 2.1 s, during the loss of a server (one run
of each procedure). The exercise found four mistakes, among them a procedure for replacing an etcd member that failed if
the member was etcd's leader. The order in which drives are mounted at boot could not be tested.

A guide that is only read goes wrong in its third step. So the blocks of [the guide](../docs/install.md) and [the runbook](../docs/operations.md) were cut out of
the documents by a script, and run as they stand on the machines that their first lines name.

Five virtual machines: three servers of two cores, and two hosts of one, on Linux 7.3. They do not boot systemd, so each ran a minimal Debian 12 that does, in
`systemd-nspawn` on the machine's own network. Drives were loop devices, `apt-get` had a folder for its mirror, and the two archives of secrets were not copied by `scp`.
The guide ran without a change, and gave a healthy cluster. etcd refused a client with no certificate, and refused `catena` a key outside its prefix.

Meanwhile one host rewrote and compared files of 3 MiB, one at a time. No call failed, and at the end all 60 files were right, through a new mount too. One run of each, after a rehearsal
in five containers on one busy machine:

| Runbook entry | Files | Slowest, ms | In the rehearsal |
|---|---|---|---|
| None | 29 | 363 | 114 |
| Replace a drive | 33 | 654 | 551 |
| Replace a member of etcd (here its leader, twice) | 259 | 990 | 73 |
| Renew every certificate | 46 | 140 | 78 |
| Lose a server, with its etcd member and one of the two leaders | 504 | 2,112 | 2,970 |
| Install its replacement | 158 | 366 | (with the above) |
| Grow | 123 | 304 | 68 |
| Upgrade four servers (the same program under a new version) | 109 | 1,187 | 1,086 |
| Drain | 6 | 249 | 107 |

## What it found

- **Replacing etcd's leader failed.** The rehearsal had happened to remove a follower. With the leader removed, the next command was sent into the election and lost. The
  entry now repeats it until the member is listed, and was tried again on a leader.
- Rebooting a container showed that a storage server does not start without its drives, and `nofail` in fstab lets the boot go on without waiting for them. The
  guide's lines now order them before the server.
- Right after a restart the status still says `healthy`, for the old process's lease has not ended; a script that trusted it would take down the next server too. This one was seen while
  writing the entry. `status --wait` wants three healthy seconds in a row.
- `doctor` took root to be able to raise FUSE's limit on pages, which in a container it cannot.

## What it could not show

A container ignores fstab's drives at boot, so that order is untested. The mount's is not: on a reboot, a server that was also a host ended its mount, then its servers, then etcd, and kept
what had been written and never synced. The machines could not grant the units' limits on open files and priority either, and ran with less.
