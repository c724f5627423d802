# A full cluster drops writes that it has accepted

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** `torch.save(state, open(path, "wb"))` raised nothing and left 0 bytes. Another job's log lost its accepted lines, and refused all writes even after space was freed.

**Found by.** Trials with training jobs on a small lab.

**Cause.** Writes were buffered whatever the free space. Only `close` reported the drives' refusal, and Python ignores that error when it collects a file.

**Fix.** Meta promises [room](../room.md) before a write is buffered. Without room the `write` itself fails, and changes nothing.

**Cost.** A refusal can take up to 10 s while room may still come. Each drive keeps a reserve, and the cluster a margin. On a cluster whose margin is used up, creating a file for writing fails too.

**Test.** `testing/regressions/test_full_cluster.py`.
