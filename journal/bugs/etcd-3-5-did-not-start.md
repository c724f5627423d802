# etcd 3.5 did not start with Catena's settings

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** etcd exited with `flag provided but not defined`. The lab showed only the end of its usage text.

**Found by.** A review of the assumptions about real machines.

**Cause.** etcd 3.5 renamed `--experimental-backend-bbolt-freelist-type`, and made our value the default.

**Fix.** The setting is now a variable, which 3.4 obeys and later versions ignore, so one file suits them all. The lab leaves out the usage text.

**Test.** `testing/regressions/test_etcd_upkeep.py`.
