# 192,000 loader processes: one client for each host

**Summary.** Every Python process was a client of its own, so 64 loaders on each of 3,000 hosts needed 192,000 sessions,
where the metadata service (meta) allowed 100,000. A killed loader's session counted for an hour, and once the table was
full no mount could join. Now the loaders of a host read through one background process, the *read proxy*, so meta sees
one session for all of them and nothing when they are killed. Mounts also have sessions reserved. In one run with
192,000 simulated loaders, replaced every 15 s, the meta leader used 1.0 to 1.2 cores and about 400 MiB, and a failover
stalled calls for 1.8 s at most. A heavier run, with 6,000 sessions on a saturated network, failed.

## Why not a higher limit

The limit was only the first thing that would break. These are extrapolations from [3,000 clients](scale.md); we did not run 192,000.

| Each client costs | Times 192,000 |
|---|---|
| Two connections to each meta server, and 2.5 polls a second | 384,000 connections and 480,000 polls a second, where a volume serves [150,000 calls at most](meta-scale.md#what-an-open-costs) |
| A hold on the root, on each directory of its path and on its open file | Twice the 300,000 that bound a failover |
| The chain table, 2 MiB, when it starts | 375 GiB for every epoch: a quarter of an hour at the manager's 400 MB/s |
| A handshake with each storage server | 46 million for every epoch |
| When killed, 10 s in which nobody can change what it had read | After every epoch |

| Option | Verdict |
|---|---|
| Raise the limit, and poll more slowly in a crowd | Not built. It leaves the last four rows |
| Relay each process's messages over one connection for each host | Not built. It saves connections, but meta still keeps and reclaims 192,000 sessions |
| Share the host's session, and let each loader fetch its own bytes | Not built. It saves the copy, but keeps the handshakes, and leases would have to be checked across processes |
| Let a loader's parent serve it | Not built. Often the parent has no client, and its exit would take open files from processes that are not its own |
| **A process for each host that serves reads** | Chosen. The cluster stays at a size that has been run |

## The proxy

`client/src/proxy/` has both ends, and `python/catena/_proxy.py` starts the process. It serves only calls that change nothing, and its users cache nothing.
So it adds no protocol: an answer is as current as the proxy's client makes it, and any call can be repeated through a new proxy. A process that writes still
connects by itself, which leaves the rules for buffered writes as they were. A host's first process does too, so that a lone script starts no daemon.

Bytes pass through shared memory, which costs one copy. `testing/measure/measure-python.py LAB reads`, with and without `--proxy`, six runs each on a busy
machine (load 57 to 116), from the servers' memory:

| Batches of 32 reads of 1-8 MiB | Own client | Through the proxy |
|---|---|---|
| GiB/s for one process | 8.8 to 13.4 | 3.4 to 10.7 |
| CPU-s for each GiB on the host | 0.30 to 0.39 | 0.48 to 0.65 |

Copying with `pread` in place of a mapping cost 0.76 to 0.80. [Large batches have since become cheaper](proxy-copy.md). A small cluster that wants the last of its rate can set `read_proxy=False`.

A connection has a thread only while its requests are less than 2 ms apart. The socket is a file in a private directory. An abstract socket would need no tidying,
but another container on the host's network could reach it without having the credentials.

## Meta's own defence

Not every process uses the proxy, so `meta/src/volume/capacity.rs` also bounds the damage. Mounts and other clients have separate limits, and each class keeps
only 8,192 lapsed sessions that never changed anything. In its test, 100,000 sessions fall silent together. A mount can join throughout, other clients can
after 12 s, and a writer that fell silent before all of them keeps its file.

We first meant to end every lapsed session that holds nothing, at once. That would break a promise: a host that is cut off with a `mkdir` on its way holds
nothing either, and would get an error where it should only stall. Our second rule ended the oldest lapsed session whenever the table was nearly full. The test
showed that it took the writer's file just before 100,000 worthless sessions lapsed.

## At full count

Three control machines and ten for the hosts, of 8 cores each, 2 ms apart. Each of 3,000 hosts has a real client and proxy, and 64 loaders that are real connections to
it but not processes. All 192,000 are dropped and made again for each epoch of 15 s. About half of them open a file in an epoch, 6,100 a second in all, and are dropped
with it open. The files are empty, so storage servers take no part. One run of seven epochs; meta had 3,001 or 3,002 sessions at the end of each, and none lapsed.

| Epoch | Longest open | Longest rename | Longest wait of a new mount | The leader's cores | Its memory, MiB | Holds |
|---|---|---|---|---|---|---|
| 1 | 78 ms | 29 ms | 72 ms | 1.04 | 268 | 97,819 |
| 2, leader killed | 1.49 s | 1.51 s | 1.11 s | | 297 | 181,855 |
| 3 | 99 ms | 80 ms | 197 ms | 0.98 | 345 | 273,378 |
| 4, leader killed | 1.49 s | 1.27 s | 1.31 s | | 361 | 296,428 |
| 5 | 64 ms | 32 ms | 74 ms | 1.18 | 394 | 321,150 |
| 6, leader killed | 1.76 s | 1.45 s | 1.72 s | | 386 | 330,755 |
| 7 | 93 ms | 46 ms | 167 ms | 1.05 | 409 | 334,912 |

**A heavier run failed.** It gave each host a second client, as a first process would (`--first-process`), and asked for 20,000 opens a second. The machines' traffic passed through
a tunnel of one thread, which was full: a tenth of TCP's segments were sent again. Calls stalled from the first epoch on, the leader changed without being killed, thousands of
sessions lapsed, and the hosts never finished a second epoch. On loopback the same 6,000 sessions made 10,400 to 11,600 opens a second for two epochs, on 2.5 to 2.6 of meta's
cores and 1 GiB with a million files. So a failover with 6,000 sessions has not been shown.

On each of three control machines run `testing/measure/machines ... control` and `storage`, as [for the other measurements](scale.md#repeating-it). Then, with
`loaders="target/release/catena-test measure loaders --credentials client.pem --managers ..."` and a start time a minute ahead:

    $loaders fill
    $loaders --start $START hosts 100 --pause-ms 450     # thirty times, three to a machine
    $loaders --start $START probe

Kill the meta leader in every second epoch, and start it again. Our first attempts ran all hosts on one machine, and did not get past the third epoch. The one that we watched used up the machine's 32,768 thread IDs.

**Not solved.** Processes that write are still clients of their own: eight ranks on each host that save checkpoints through the package are 24,000 clients,
which the limits allow but we have not run.
