# Range digests: a restart that does not read the whole index

**Summary.** A restarted replica found what it had missed by listing its whole index and an up-to-date replica's, twice.
That took about 5 s for each million chunks, so nearly a minute for a full drive. Meanwhile its chains were short of a
copy, or, after an outage of a whole chain, served nothing. Now each drive stores a digest for each range of about 256
chunks, and only the ranges whose digests differ are listed. With a million chunks on each drive and no writes missed, a
restart takes 0.75 s instead of 4.5 to 5.2 s, and reads 28 MiB instead of 1,118 MiB (three runs, on a busy machine).

## Measurements

Three servers of one drive, each with a million records of full-length chunks (an index of 1.1 GB), and no writes during the outage. The index was dropped from the page cache
before each start. The time runs from `catena lab start` until `catena lab wait` returns. The two builds ran alternately, on a machine that was busy with other work (load 80 on 32 cores).
The new build ran on drives that the old one had written, after it had summed them.

| | Listing everything | With digests |
|---|---|---|
| One server restarts | 5.16, 4.53, 4.95 s | 0.74, 0.76, 0.74 s |
| All three restart | 8.49, 5.07, 5.94 s | 0.88, 0.92, 1.05 s |
| Bytes that one server reads | 1,118 to 1,400 MiB | 28 MiB |

We did not measure ten million chunks. Each range that differs still costs a page of 256 chunks. So the gain is largest when new files were written during the outage, since they
sort together, and it vanishes if about one chunk in 256 was overwritten at random.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Larger pages | The cost is reading the index, not the round trips |
| A second index by version, to ask "what changed since?" | It misses purged tombstones, and must trust that the joiner's past equals the tail's. A comparison needs no such trust |
| Digests of hash buckets | Listing one bucket means scanning the whole chain |
| Ranges of fixed width in the key | A chain's inodes are sparse and its files differ in size, so ranges would hold from one chunk to millions |
| Ranges that end at chunks with a rare hash | Chosen. Both replicas cut alike without agreeing on anything |

## Why it is safe

The tail sends digests with a page, and the joiner compares them when it would have compared the listing. Equal digests mean that the listing would have shown no difference, so the
protocol's reasoning is unchanged. The simulator runs with ranges of one or two chunks. A digest is a 128-bit sum of hashes; we add rather than XOR, because anyone who picks chunk names
can cancel an XOR with linear algebra.

Digests change in the same transaction as the records, and changes that are still only in the log are added when a digest is read. The table records how much of the log it has seen. If an earlier release has
written to the index since, that no longer matches, and the digests are built again in the background at about 30,000 chunks a second. Until then the replica is listed as before.

## The scrubber's place

A scrub of a full drive takes up to two weeks. It used to start again at each restart, with the whole index first. It now takes the chains in order, and records its place in the drive's `scrub` file every 5 s.
