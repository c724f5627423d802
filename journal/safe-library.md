# A safe library

**State.** The code of this entry is only in commit `900dbf0b`, which was never released.

**Summary.** An independent trial of [the preloaded library](preloaded-reads.md) found eight defects, and two ways for one user to harm another.
Six came from its mappings, one from its handling of the file position, and one from how it was linked.
The library now serves only calls that name their offset, starts no thread, and needs no versioned symbol. Everything else goes through FUSE.
On four cores it reads whole samples 1.25 times as fast as the plain mount, and small calls 1.65 times.

## The defects, and what ended each

| Defect | Remedy | Test in `testing/regressions` |
|---|---|---|
| Mappings read as zeros after `close_range` and a crash, or after a raw `mremap`. They took twice their address space, and could not be pinned. One job could take them all | No userfaultfd. It also needed root, so ordinary users had gained nothing | `run_unchanged.c` |
| A watcher thread kept a process alive, and broke `unshare`. Signals were blocked during a request | No thread, and no signal mask | `run_unchanged.c`, `test_sigterm_ends_a_reader_on_a_host_that_is_cut_off` |
| `read` was short in mid-file when threads shared a position | `read` goes through FUSE | `run_unchanged.c` |
| Children with musl, an old glibc or AddressSanitizer could not start | No `std`, and no versioned symbol | `test_the_library_needs_nothing_that_musl_or_an_old_glibc_lacks` |
| A user who knew a window's name could fill it | The mount compares the caller with the window's user | `bypass/windows.rs` in `mount` |
| One user could take all the wide windows | A person gets another only while more are free than she has | The same |
| Loans skipped the wait for other hosts' sizes | They pass through `show_bytes`, as every read does | None of its own |

A window takes 8 MiB of address space, so a process with a finite `RLIMIT_AS` gets none.

## Why `read` is left to FUSE

Threads, duplicates and children share the kernel's position, and only the kernel can move it together with a read.

| Design | What goes wrong |
|---|---|
| Copy, then `lseek(SEEK_SET)` | Two readers get the same bytes |
| Claim a range with `lseek(SEEK_CUR)`, and move back if it passes the end | The move back displaces a third thread's seek |
| Claim, and never move back | Another thread can seek near the end just before the claim. The position is then past the end, and a later append is skipped |
| Have the mount compare and swap, in `FUSE_LSEEK` | A round trip for each call, which is the cost that we wanted to save |
| Serve only descriptors that are private to one thread | It must see every `dup`, `fork`, `vfork`, `posix_spawn`, `sendmsg` and `fdopen`. Raw system calls and io_uring escape it, and one miss is a wrong answer |

Only the second was built. **So tar, WebDataset and Python's `file.read` gain nothing.** `os.pread`, Parquet and HDF5 use calls that are served.

## Loading anywhere

A program does not start if its preloaded library lacks a symbol. The library is now `no_std`, makes its own system calls, and takes 24 KB.

**Our wrong guess was that asking for `dlsym@GLIBC_2.2.5` would suit an old glibc.** The linker also records the file that had the symbol, which is libc today and was libdl then.
A check of the version numbers passed, and glibc 2.17 refused to start the program. The library now links only libdl, so its references carry no version. It has been run under musl 1.2.3, glibc 2.17 and 2.36, and GCC 12's AddressSanitizer.

## What it gains

`testing/measure/from-drives --gib 1 --server target/release/catena --server "target/release/catena --run" --repeats 3 train --seconds 4`, at 6ca367be.
The whole cluster had four cores of a busy x86-64 machine with Linux 7.3, and read from its drives in memory. The columns differ only in the library.

| GiB/s | Plain mount | Under `catena run` | Ratio of the medians |
|---|---|---|--:|
| Whole samples alone | 3.44, 4.22, 3.69 | 4.62, 4.55, 5.24 | 1.25 |
| The same, opening the file for each | 3.02, 3.60, 3.40 | 4.51, 4.70, 4.90 | 1.38 |
| Small calls alone | 2.35, 2.70, 2.51 | 4.04, 4.47, 4.15 | 1.65 |
| Mapped samples alone, which it does not serve | 1.25, 1.52, 1.60 | 1.67, 1.68, 1.70 | 1.11 |
| The training job | 2.20, 2.13, 2.28 | 2.26, 2.44, 2.29 | 1.04 |
| Its p99.9, ms | 217, 198, 258 | 149, 131, 184 | 0.69 |

The mapped samples show the noise: about a tenth. On these cores the job's accelerators were 93 to 98% busy either way, so its rate had little room to rise.
[The roofline of this design](memory-crossings.md) is eight crossings of the memory bus for each byte, or 13.1 GiB/s on 32 Zen 3 cores. Two of those are the window's.
The mount could save them by writing into the caller's buffer with `process_vm_writev`. That was not tried: such a write must never land after its call has been abandoned.

`posix_fadvise(POSIX_FADV_WILLNEED)` tells a thread's stream where its sample ends, in place of a guess from earlier samples. Its gain was not measured, since the benchmark gives no such advice.

## The read proxy

Python's read proxy serves hosts that have no mount, so it cannot use the mount's windows. It makes the same loans, from the same code in the client: a series of small reads takes up to 512 KiB at once.
In `3c45cc8b` such a loan lasted as long as the session's lease, and nothing revoked it when the proxy left the cluster or dropped the connection. Both now revoke it, and it lasts 20 ms at most.
