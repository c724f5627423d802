# Large layouts

**Summary.** A stress test had sixteen hosts each write 4 MiB to a file whose layout had 64,000 runs, and that took 11 to 23 s. A host that becomes a writer lays meta's layout over its own copy.
`Layout::overlay` bound the runs one at a time, and each binding moved all later runs twice. It now sets the later runs aside, and takes each back when a new run reaches it, so the time is linear.

| Option | Verdict |
|---|---|
| A tree of runs | No. Most files have one run, and meta holds millions of layouts |
| A merge with its own rules for splitting and joining runs | No. Meta replays its log through `overlay`, so two releases should get the very same runs |
| **Bind as before, but at the end of the vector** | Chosen. A property test compares it with binding each run. No stored or sent format changes |

With eight hosts and 64,000 runs, those writes took 0.64 s, against 20.8 s in 0.3.0. That is one run of each, on four busy cores with the drives in memory, and the new code was a debug build.

## What is left

Every grant still carries the whole layout: 455 KiB for 64,000 runs, and 10 ms of meta's processor. Above 16,384 runs a lone writer does not buffer.
