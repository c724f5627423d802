# A user's deep tree makes `status` stall meta and take memory without bound

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A user made a tree 4,000 deep with one busy file, and 1,000 snapshots of it. Each `catena status` then cost meta 1 GiB, and held
the whole volume for 5 s.

**Found by.** An independent review of security.

**Cause.** To name a hot file, meta builds its path in every snapshot, under the volume's lock, and then keeps only the first.

**Fix.** Meta builds only the paths that are asked for. It stops walking up at 4,096 bytes, and such a path begins with `/...`. Where all of a file's
paths are wanted, as by `catena abandon`, those in snapshots share a few MiB.

**Cost.** The operator's tools shorten a path of over 4,096 bytes, or of over 512 for a file that is in 4,096 snapshots.

**Test.** `test_status_costs_meta_little_although_a_hot_file_is_deep_in_many_snapshots` in `testing/regressions/test_hostile_users.py`.
