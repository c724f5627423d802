# Four times the fleet

**Summary.** `catena-test crowd` runs the real managers and metas for stand-ins of 1,000 servers of 24 drives, and 12,500 clients.
**It runs to its end at that size, but has not passed.** On a busy machine the 256,000 chains formed in 182 s with no lapsed lease, and a rack's failure stalled calls for 2.6 s (target 3).
But the clients took 98 s to connect (target 60), and the leader changed meanwhile.

**State.** This entry describes commit `3c45cc8b`, where its figures were measured. The changes to the manager and the storage servers are in the product. `catena-test crowd`, with the changes to meta, is only in that commit.

| Run | Machine | What happened | Change |
|---|---|---|---|
| 110 s | 32 quiet cores | Servers lost their leases, and the leader changed. The profile showed statuses visiting every chain under the planner's lock | A status visits only chains that are unsettled, or have a member that is unwell |
| 140 s | Shared, with a load of 400 | 5,489 deaths and seven handovers. Servers dialled again until the manager had no descriptors | One thread waits for the planner, and each server has one heartbeat queued. With over 4,096 drives, they are judged less often |
| 150 s | Shared, with a load of up to 1,100 | 50 deaths, one change of leader, and no such storm. But there were only 12,000 chains at the end | None. A new leader seems to wait for ten quiet seconds before it goes on forming |
| 40 s | 32 cores, no builds | 14,000 chains, a handover, and then 1,200 deaths. Lookups in the B-tree of 24,000 drives took a third of the leader's time. A server that had missed one change of the old leader was sent every later change to any chain | Drives and servers are hashed. Such a server gets only what the old leader changed, and its own chains |
| 70 s | The same | 58,000 chains, and still deaths and a handover. Each heartbeat took its own turn at the lock, between plans and statuses that held it for a tenth of a second | One turn answers the whole backlog. **This ended the deaths**; the faster lookups alone had not |
| 200 s | Shared | No death, but forming slowed from 2,000 chains a second to 600 | Inventories are updated in place, and looked up in the table only for chains that a drive should not have. Three equally good drives are compared for a new chain, not 48 |
| 292 s | Shared, with a load of 200 | The figures above. While clients dialled again, the leader ran out of its 20,000 descriptors | Clients may take three quarters of them, not seven eighths |

At 400 MB/s, the table would take 12,500 clients over two minutes. Eight chains for each drive would cure that, but a chain would then be an eighth of a drive, and no spare that is 90% full could take one.
So the rate grows with the table instead, to 10 Gbit/s at this size.
