# The kernel zeroed another host's later write in a mapped page

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** One host punched a hole, and another wrote there at once. A mapping on the first host showed that write, then zeros just as the punch returned, and then the write again.
`catena-test races --faults crash,upgrade --seed 628793` found it. A truncate did the same, and so did a `stat` or a `chmod` that found the file shorter. A store to such a page could have written the zeros back.

**Found by.** `catena-test races`.

**Cause.** After those answers the kernel zeroes part of a page by itself (`truncate_pagecache_range` and `truncate_pagecache`), and first waits for a read of that page.
The lease had gone back by then, so the read brought the other host's later write.

**Fix.** Only a truncate, a punch and the mount's own [settle](../settled-sizes.md) now make the kernel zero anything. A `stat`'s reply is voided, and a `chmod`'s carries the size that the kernel has.
Each of the three keeps [a lease for pages](../leased-pages.md) until the kernel has finished, with no time limit, and answers with the size under that lease. If the file is not open for reading, its next `open` waits instead.

A truncate can keep no lease while other hosts' earlier stores wait to be applied. If the file grows again before that truncate returns, a fault on its last page can give `SIGBUS`. No test has shown this.

An earlier fix kept the lease for at most 5 s, and let a truncate go ahead of a `stat` after 0.25 s. A tester lost a synced write that way in one turn of 28.

**What we tried.** A truncate that could keep no lease answered with its size rounded up to a page, so that the kernel zeroed nothing. But a `sendfile` right afterwards gave 4,096 bytes of a file of at most 72 in 5 of 53 tries.

**Cost.** Another host's call waits until the caller of the truncate or punch has had a core.

**Test.** `test_a_mapping_keeps_what_another_host_writes_just_after_a_punch_or_a_truncate` and the six tests after it, in `testing/regressions/test_mapped_stores.py`.
