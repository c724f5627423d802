# Watching a cluster

**Summary.** An operator must be able to find one slow drive among 2,880, but monitoring must not overload Prometheus or
delay the manager's lease renewals. So each process reports a few hundred series at most, mostly copied from its
existing counters when it is scraped. The status page serves a cached copy, and its requests never take the manager's
lock. With 240 servers on a busy machine, a heartbeat took 2.2 to 2.8 ms normally and 2.4 to 3.6 ms while the page was
flooded with requests (three runs each). The entry also explains how the busiest files are found and named.

In a lock-step run one slow drive or one stuck host is everybody's problem, and there are 2,880 and 3,000 of them. Whoever is on call needs to
find that one. But the obvious tools threaten what they watch: a label for each chain is 30,720 series, and a web page that asks the manager
for its status takes the lock that every storage lease is renewed under.

All figures are from a 32-core machine that other work kept at a load of about 200, so the times are rough.

## Metrics without a registry

Nearly every figure existed already, in heartbeats and in a volume's usage. A metrics library would keep a second copy, update it on the
data path, and have to be told when a drive goes. So a node copies its figures onto a sheet when it is scraped; the text format is forty
lines, and `promtool check metrics` judges it. HTTP is hyper's, which etcd's client had brought in already. The one new crate is `httpdate`.

What the data path does pay for is histograms. Timing one call costs 70-74 ns of processor, or 340-390 ns when sixteen threads do nothing
else to one histogram (`drop(histogram.time())` in a loop). A read passes two, and the least that it costs otherwise is tens of microseconds.
We did not compare whole workloads with and without them.

| Node, in a lab of 240 servers with 12 drives | Series | At the target |
|---|---|---|
| Mount: five kinds of call, not thirty opcodes; twelve bounds | 96 | 288,000 |
| Storage: a drive is named by its position, so a replacement makes no new series | 573 | 138,000 |
| Manager: one for each server, and one for a drive only while it is in trouble | 286 | |
| Meta | 101 | |

A call that hangs is in no histogram, so a total stall makes the latency panels look *better*. Hence `catena_mount_oldest_call_seconds`, which is
what the alert uses.

## Hot files

Mounts know paths, but asking 3,000 of them misses the Python clients and needs a new conversation. Servers see all traffic, but only inodes.
Each drive keeps 32 counters (Space-Saving), under the lock that it took for its totals anyway, and sends the top twelve with its
once-a-second report. The usual estimate, which includes the count of the file displaced, would make every shard of an evenly read corpus look hot; so we
report only what a file has moved since it entered the table.

A file does not record its names. Adding them would cost every file memory for the sake of twelve, so meta searches its entries, 20,000 at a
time, and only while someone is looking.

## A page that cannot hurt the manager

No request reaches the planner. One task takes the status each second, or rests a hundred times as long as that took, up to five seconds; a
thread at the usual priority serves that copy. It keeps 32 connections, and closes the oldest when another comes. Refusing the newest
would have let 32 idle sockets lock Prometheus out.

A status of 240 servers holds the planner's lock for 41-56 ms (`cargo test --release -p catena-manager full_size -- --ignored --nocapture`, on a
busy machine), against a lease of 2 s. One does no harm, but twenty copies of `catena top` would have held it all the time. So callers share
each status that is begun after they ask, and the manager rests four times as long as the last one took.

At 240 servers the page's document is 277 kB. One server's mean heartbeat, over three seconds, in turn with and without 100 idle connections and sixteen
clients fetching in a loop:

| | Heartbeat, ms | Documents served |
|---|---|---|
| Quiet | 2.8, 2.5, 2.2 | |
| Flooded | 2.4, 3.6, 2.6 | 2,234, 2,788, 1,496 |

Loopback alone does not make it private, since any web site can point its own name at 127.0.0.1. So on loopback it answers only to
`localhost` and to addresses.

## What only looking found

`make test-monitoring` runs Prometheus, Chromium and tmux against a lab. The first runs showed three things that no unit test had:

- The screenshot said 36 MiB/s in 3 requests a second. The manager had always rounded each drive's rate down.
- The hottest file, a checkpoint, had no name: it was written and done before the search that its first appearance set off. Names are now sought
  as each status arrives.
- In 80 columns, `top` cut a repair's line off just before the time left, which is the one thing that is wanted from it.

The dashboard's 40 queries must each return data in that run. It has not been opened in Grafana itself, which Debian does not package.
