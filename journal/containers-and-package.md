# Subdirectories, containers and the package

**Summary.** A job should see only its own directory, and should outlive a crash or an upgrade of its host's mount. `--subdir` now mounts one directory by its inode, which the
recovery table keeps, so a rename cannot change what a running job sees. Containers get plain bind mounts of a mount on the host. Installing the package replaces each mount's
serving process and restarts nothing else. Readers in four `runc` containers saw no error through six crashes and five upgrades, and their slowest pass took 0.23 s. Under dpkg and systemd, no
reader or writer waited more than 0.02 s for an upgrade or a downgrade.

## What a subdirectory's mount refers to

| Option | Verdict |
|---|---|
| A bind mount of the directory, and no new code | Tried. After another host renamed the directory and this host looked up the old name, `mountinfo` showed `/a/b//deleted`. Files still worked, but `getcwd` in the directory failed with `ENOENT`. The whole file system must also be mounted somewhere. |
| A path, looked up by each serving process | Not built. After `mv job job.old; mkdir job`, a crash would move a running job into the new, empty directory without any error. |
| **An inode, looked up once and kept in the recovery table** | Chosen. The kernel's node 1 becomes an alias for that inode, which the table of nodes already had a way to express. A successor needs no call to meta for it. |

The path may not contain a symbolic link. Anyone who may write a directory on the path could otherwise point the next mount anywhere, and that mount runs as root.

We expected a removed directory to give `ESTALE`. It first behaves as on a local disk: it is empty, has no links, and refuses new names with `ENOENT`. Later the mount point could not be examined,
and mounting on it again said "it is not a directory". That check now comes after the one which says that Catena is already mounted there.

## Containers

`make test-containers` cuts the commands out of [the recipe](../docs/containers.md) and runs them unchanged. It starts four containers: a plain one, one with `rslave` propagation, one with a user namespace, and one
on a `--subdir` mount whose directory is then renamed. Each reads 1 MiB at random through a descriptor and through a mapping whose pages it has just dropped, lists its working directory and opens a file. It checks every byte.

Three runs on a virtual machine with four cores, Linux 7.3 and runc 1.1.5, with an optimised development build and the data in memory:

| Container | Passes | Errors | Slowest pass, s |
|---|---|--:|---|
| Plain | 1,360, 1,363, 1,254 | 0 | 0.22, 0.21, 0.23 |
| `rslave` | 1,279, 1,246, 1,175 | 0 | 0.20, 0.23, 0.23 |
| User namespace | 1,064, 1,014, 973 | 0 | 0.22, 0.23, 0.23 |
| `--subdir` | 475, 517, 510 | 0 | 0.23, 0.21, 0.21 |

The test ends by killing the supervisor too. The plain container then gets `ENOTCONN`, as every container did after any crash before there was a supervisor, and the one with `rslave` sees the new mount.

With a user namespace alone, runc failed to mount the container's control group, because the container's root could not search the host's path to it. The recipe therefore adds a control group namespace too.

## The package

`scripts/test-package` installs the package on a minimal Debian 12 that boots systemd 252, here in `systemd-nspawn` on the same kind of machine. It runs a cluster from the package's units, including `catena-meta@1`,
and three mounts: a service, a service with `--subdir`, and a line in fstab. A reader and a writer use each mount. The two versions are one program with different trailing bytes, so
the test checks which file each serving process runs, and not a change of messages. Two runs:

| Steps | Errors | Slowest call, s |
|---|--:|---|
| Upgrade, `needrestart`, downgrade, reload, and an upgrade that fails | 0 | 0.02, 0.01 |
| Crashes after the program was replaced or removed, with readers only | 0 | 0.05, 0.05 |

**Should a failed upgrade of a mount fail the installation?** A failure would be easy for a script to notice. But it leaves the package half configured, and every later `apt-get` on that host tries again, although the mount
still works. So the package warns and succeeds, and scripts run `catena remount --all` for an exit code.

Running it for real showed two problems that the scripts do not show to a reader:

- **`needrestart` restarted everything.** It runs after `apt-get`, and looks for processes whose program has been replaced. A supervisor always is one. In its automatic mode it restarted the mount's service, the storage server, the manager and both meta
  servers in one command. The package now has a file that makes it skip Catena's services.
- **Removing the package hung for 90 s.** The script stopped a volume's only meta server, and then reloaded systemd, which waited for that volume's mount in fstab. It now reloads first, then stops the mounts, and then the servers.

`OOMPolicy=continue` was not tested with a real OOM kill. systemd acts on one only with version 2 control groups, which these machines lack. The tests send SIGKILL instead.
