# A meta failover with three million open files

**Summary.** Most changes wait until every session has claimed its open files, and each claim cost several insertions into large trees.
A claim that only reads is now appended to a list, and becomes a hold when something first looks at that file's holders.
In a test build, the volume takes three million such claims in 0.8 s, or 2.8 s if all the files differ. The whole failover has not been measured since.

| Option | Verdict |
|---|---|
| Clients drop their read leases at a failover | Not built. Every host would lose its cache, and ask again |
| One lease for a whole tree | Not built. It is a new protocol, with recalls of every host |
| **Lists that become holds when they are needed** | Chosen. No message changes, so the previous release's mounts gain too |

**The first version gained nothing.** `catena-test fleet DIR --scenario meta --servers 10 --rack 2` stalled a rename for 9.7 s, in one run on 32 quiet cores.
The join checked each claim's validity first, which looked at the holders, so every list became holds at its second claim. A test now counts the claims that stay in a list.

**The second had a list for each file**, and took 1.25 s for 3,000 hosts with the same 1,000 files. Different files each cost an allocation and a place in a growing table. And once a call had looked at a file, all its later claims took the slow path.
There are now 8,192 lists, chosen by a hash of the inode, and a claim on a file that has holds is added to those directly.

Each time is one run of `claims_of_three_million_open_files` on a busy machine, and leaves out the election and the decoding. The second version was not timed with different files.
The pause still grows with the claims. Keeping each session's claims undecoded until its first call was not built: every host makes a call within a second, so the same work would follow.
