# When the kernel's pages are dropped

**Summary.** A memory mapping still showed old bytes 20 s after another host had written and closed the file, and would
have for ever. The client told the kernel to drop a file's pages at five separate call sites, and those missed four
cases. Now the pages are dropped in the one function through which every lease on a file ends. They are also dropped
when the host's session runs out by its own clock, and once a second while the file is shared with other hosts that may
write it. We did not measure the cost of refilling them.

Pages no longer lag, as some do below: see [the lease for pages](leased-pages.md).

The code is `client/src/read/pages.rs`.

## How we knew

A review found that a host which went from a shared lease to ownership kept its pages. The client dropped pages at five call sites: a recall, a lapse, a voided lease,
an idle shared lease and a failed write-back. We listed the other ways in which another host's write can get past a page, and found three more:

| Case | Why no page was dropped |
|---|---|
| The host hands its lease back unasked, as it does to set a file's times or size | The next writer has nothing to recall |
| The host is cut off for longer than its lease | It acted on the lapse only when it reached meta again |
| The file stays shared, because hosts keep using other parts of it | The lease never ends |

## Options

- **Add a sixth call site.** It fixes the reported case and none of the other three.
- **Drop pages when a lease is granted, if the file has changed.** A mapping makes no calls, so a host may never ask for another lease.
- **Drop them when a lease ends.** Chosen. A page can only be filled by a read, and a read takes a lease, so no page outlives its lease by more than the time that the kernel takes to drop it.

The kernel drops pages in order, and waits for each that is being read. On a host that was cut off, one stalled page fault therefore kept every later page past the lease. The mount now drops
the pages between such reads first. A page with unwritten stores still holds up those after it.

## Costs

A host that has mapped a file and then first writes to it hands back its cached lease to ask for ownership, and so refills its pages once. A mapping of a file that hosts are
writing in turns is refilled every second. When meta is out of reach for ten seconds, page faults wait as reads do, where they used to be served from pages that might be stale.
We did not measure these costs.

Pages [outlast an `open`](mapped-reads.md), so those of closed files are dropped too.
