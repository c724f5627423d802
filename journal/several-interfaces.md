# Servers with several network interfaces

**Summary.** A server must send 8.3 GB/s, which is more than one 50 Gbit/s interface carries, but it listened on one
address. Bonding solves that only where the switches support it. Now a server keeps one main address, by which everyone
knows it, and lists further ones with `--extra-ips`. It tells each peer of them in the handshake of a *lane* (a
connection for bulk data), and the peer opens new lanes on each interface in turn. In three runs with two interfaces of
400 Mbit/s and data in memory, reads were 1.9 times as fast as with one, and checkpoints 1.5 to 1.8 times.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Give each drive the address of one interface | No change to clients, since a chain names an address for each member. But a failed interface would take half of the server's drives out, and the manager would have to tell it from a failed drive |
| Multipath TCP | It needs configuration on every host, and middle boxes drop its options |
| List all addresses in the chain table | It makes the table larger for 3,000 clients, and changes the manager's stored format |
| **Learn the addresses in the lane's handshake** | Chosen. Only the lane pool changes. Chains, leases and the judging of servers still see one address |

With 240 servers, most hosts keep a single lane to each. If the first lane always used the main address, the others would stay
idle. So a peer that has just learned of more addresses draws one at random, and opens its first lane again if the draw is not
the main address.

## Measured

`testing/measure/two-networks`: three servers in network namespaces, each with two interfaces of 400 Mbit/s, four mounts, and data in memory.
The links carry 143 MiB/s of reads with one interface each. Three runs, on a machine that was busy with other work:

| MiB/s | One interface | Both | One server's second interface fails after 2 s |
|---|---|---|---|
| 16 readers | 134, 134, 134 | 254, 261, 255 | 215, 221, 226 |
| Checkpoint (128 MiB in the first run, then 64) | 34, 25, 27 | 50, 46, 44 | 15, 29, 25 |

The first run had no rule for a failed interface, and showed our mistake. Reads were hedged to another server, but a write
waits as long as its server answers pings, and the pings went through the main interface. Now the kernel closes a lane on an extra
interface after 3 s without an acknowledgement, and the write is sent again. In the third run the checkpoint that met the failure
took 4.2 s, against 1.5 s without it.

## What remains

- Heartbeats use only the main interface. If that one fails, the server counts as dead.
- The 3 s limit also ends a lane whose receiver reads nothing for that long, so an overloaded server can cause a write to be sent twice.
- Lanes that are in constant use are not moved back to an interface that has recovered. Only new ones go there.
- A failed extra interface is logged by its peers, but `catena status` does not show it.
