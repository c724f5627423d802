# The processor time of `make test`

**Summary.** A cold `make test` took 13 to 15 minutes on two cores, against a limit of 15, and we wanted three minutes back (360 CPU-seconds).
We chose cheaper optimisations for crates that seldom run, and stopped running clippy twice on each library. Compiling fell from 527 to 465
CPU-seconds, although it now also checks the documentation, and the unit tests take 7 more. That is about half a minute on two cores, so **the aim is missed**.
The rest of the time is in tests whose cost is their workload.

All figures are CPU-seconds on a 32-core machine that other work kept at a load of 60 to 250, one run each. Runs in one table ran at the same time.
Between tables the same build varies by 10%. We have not timed the new build on two cores. [The lab](lab.md#fitting-make-test-on-two-cores) has the three earlier rounds.

## Where the time goes

We timed every call of the compiler, and ran each test alone on two cores, counting the processes of its lab.

| Part | CPU-seconds |
|---|--:|
| Compiling dependencies | 160 |
| Compiling and linting our libraries | 187 |
| Compiling and linting tests and programs | 193 |
| Compiling pjdfstest and fsx | 69 |
| Unit tests and the simulator | 200 |
| Tests on labs | about 850 |

Linking was not worth attacking: a small test program costs one or two seconds in all. The figure for labs is inflated, because the machine ran short of memory
during that run. Three fifths of it is chaos, races, the fleet and the chain tests. Those run their clients at full speed for a set time, so they use whatever
processor time there is. Faster code gives them more calls, and not an earlier end. Their profiles are flat: no function of ours has over 2%.

## Optimisation settings

Meta's unit tests: the time to compile them, and to run `some_seed_catches_each_planted_bug`.

| Setting | Compile | Run |
|---|--:|--:|
| Level 0 | 7.0 | 107.9 |
| **Level 0, with inlining and four cheap passes** | 11.9 | 33.2 |
| Level 2, those passes alone, and the fast register allocator | 16.5 | 32.8 |
| Level 2, three of those passes alone | 24.8 | 20.8 |
| **Level 2, with a low inlining threshold** | 29.1 | 15.3 |
| Level `s`, as before | 30.7 | 20.9 |
| Level 2 | 39.0 | 13.9 |

Level 2 with little inlining beat level `s` on both counts, so we expected it to win everywhere, and built the whole workspace that way (commit `8e19514`). It did not.
At level `s` a crate reuses the generic functions that its dependencies have compiled, and at level 2 it compiles its own: `client` went from 18 to 28, and `storage` from 17 to 28.

| Whole workspace | Compile | Unit tests and simulator | CPU for each call in chaos |
|---|--:|--:|--:|
| Level `s`, as before | 589 | 173 | 1.95 ms |
| Level 2 with little inlining, and cheap passes for crates that seldom run | 591 | 175 | 1.96 ms |
| That, and cheap passes for `wire`, `client`, `storage`, `mount` and `tokio` too | 505 | 177 | 2.23 ms |

The last two rows include `rustdoc`. We rejected the last row: on two busy cores, chaos would check about an eighth fewer calls.

## What we kept

- The data path stays at level `s`.
- The manager, meta, the store, TLS, HTTP and `proptest` get the cheap passes. `Cargo.toml` marks them with level 1, and `scripts/compile-quickly` translates that.
- The unit tests of `meta` and `chunks` get level 2 with little inlining.
- Clippy runs on each library only when it is compiled with its unit tests. The compiler's own warnings, such as dead code, are still errors in both builds, and `make lint` still runs clippy on both.
- `rustdoc` runs against the dependencies that have just been built. `cargo doc` would check them all again, and took 66.

A broken documentation link, a dead function and two clippy lints, each planted in a library, all failed the build.

| | Compile | Unit tests of `chunks`, `client`, `manager` and `meta`, and the simulator |
|---|--:|--:|
| Before | 527 | 162 |
| After, with `rustdoc` | 465 | 169 |

## What would win more

The chain tests and chaos now run one after the other. Side by side they would share the same two cores, and `make test` would end sooner, but each would check about half as many calls.
We did not make that trade. The other way is a second command for new long tests, as `make test-confined` is.

## After upgrades and snapshots

The one cold run on two cores since then (`09a4ac8`, Linux 6.18) **did not finish**, and was stopped after 24 minutes. `a_crash_while_a_page_is_being_both_read_and_dropped_does_not_hang`
hung, and a snapshot test failed that has since been mended. On Linux 7.3 both pass, 18 times out of 18 on two cores. We have not found the cause of the hang. The test blocks a page fault in the process that
all mount tests share, so it may deadlock with another test's `mmap`; or recovery may really hang on that kernel. On 32 cores, `make test` takes about five minutes.
