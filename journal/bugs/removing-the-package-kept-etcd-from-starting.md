# Removing the package kept etcd from starting

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** The command that the package [adds to etcd's service](empty-etcd-member-voted.md) failed once the package's files were gone. systemd remembers that command until it is reloaded,
so any etcd on the machine would have failed at its next restart. This was never released, and was not tried under systemd.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The last reload in a removal comes before the files are deleted.

**Fix.** The command does nothing if its script is missing. A later reload is no remedy, as it looks at every mount point in `fstab`, and this machine's servers have stopped by then.

**Cost.** None.

**Test.** `test_the_service_of_etcd_runs_the_check_only_while_the_package_is_installed` in `testing/regressions/test_old_stores.py`.
