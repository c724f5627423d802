# Checksums for stored metadata

**Problem.** One flipped bit in one member of etcd [made a file 1 MiB shorter](bugs/stored-metadata-has-no-checksum.md), with a healthy status.
etcd checks its write-ahead log, but not the database from which it serves.

The options were compared by reading. Only the last was built.

| Option | Verdict |
|---|---|
| etcd's own corruption check | It compares members now and then, so a damaged value is served in between. Its alarm stops all writes. |
| Read two members and compare | It needs no new format, but doubles each load, and cannot decide while a member is down. |
| A checksum in each log segment and each of the manager's records | It takes two formats, misses the list of witnesses, and the code that finds the damage cannot choose another member. |
| A checksum after each value, in the store | A zeroed last sector would look like a value that never had one. |
| **A mark and a checksum in front of each value, in the store** | It covers every role in one place, beside the code that chooses members. It costs 16 bytes for each value. |

Values from before level 6 stay readable, so a reader must tell the two forms apart even when one is damaged. A value that has the mark without the
right checksum, or the right checksum without the mark, is damaged. The checksum covers the key too.

A checksum cannot show a key that is missing. The log's reader took any gap for trimming and built its tree from what followed, so it now checks at the log's end that
it began where the leader says the log does.

If no member has an intact copy, the reader logs the key and waits, as it does for a store that is down. A member that returns may still have one.

**Not covered.** A value from before level 6 has no checksum until it is next written. Nor have the manager's format, level and lineage ID, which are written
before its store has a level. That lets an earlier release read the level, and say why it refuses the store.
