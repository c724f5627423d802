# One pool of cores for all tests

**Summary.** CI took 33 to 41 minutes, because its suites and four builds waited for each other, and its tests failed now and then because labs starved them.
`scripts/test` now builds everything at once, and then runs each test as a process of its own, pinned with its lab to cores that no other test has. Its 2,100 jobs took 12 minutes on 32 cores, after the builds.

## The problem

Each Rust test program ran four labs at a time on 32 cores, and the programs ran in two lanes. The release build, the Python package and the fuzzers were built one after another between suites.
Each node of a lab has its own session, and all the tests shared one, so a busy lab could keep another test's clients silent for a lease.

## Options

| Option | Verdict |
|---|---|
| `cargo nextest` for Rust and `pytest-xdist` for Python, side by side | Not built. Neither pins, and each would need a fixed part of the machine, or a lock protocol between them |
| A lock file for each core, taken by each lab | Not built. It cannot start the longest test first, and unit tests would run unpinned |
| **One scheduler that lists every test and starts it under `taskset`** | 350 lines. Starting pytest for each test costs about 0.4 s |

A test gets two cores, so that its threads really race. `costs.tsv` gives one to a long test that used under a fifth of a core, and four to one that filled two.
The file decides only order and cores, so a missing or outdated row skips nothing.

The suite for confined mounts went with such mounts. Its runs of the mount tests, chaos and the races stay, once on ordinary mounts and once on mounts of the type `fuse`.
