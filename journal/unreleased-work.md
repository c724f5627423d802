# Unreleased work

**Summary.** Commit `3c45cc8b` holds features, speed work and bug fixes that were written after `8e22b121`, and that never passed CI.
Independent tests then found over a hundred bugs in `8e22b121`, some of which destroy synced data with no fault. So the next commit restored that release's tree, to fix those first.
Only bug fixes have been taken from `3c45cc8b`, each with a test that fails without it. The rest waits there.

The commit changes 785 files. Its journal describes a preloaded library for reads, requests through io_uring, packs of small appends, leases on whole trees and a simulator of files:

    git diff --stat 8e22b121 3c45cc8b -- journal

Building on it was rejected. It is one change that cannot be reviewed in steps, and several of the bugs in its journal are its own.
Each bug there that `8e22b121` has too has a file in [bugs](bugs/README.md).
