# Small changes: fewer commits, and witnesses that work beside the store

**Summary.** `tar`, `rsync` and `cp` spent nearly all their time waiting for meta's commits: three to seven in a row for each file, each of which waited first for etcd and then for
the witnesses. The witnesses now work at the same time as etcd, and each file takes one or two commits fewer. The programs became 1.1 to 2.2 times as fast.
**The target of three times is missed.** Each call that is left must be durable when it returns, and so costs one commit to etcd.

**State.** This entry describes commit `3c45cc8b`, where its figures were measured. The witnesses' part is in the product, behind [the shut gate](gates.md) `NextGroups`. The part of meta and hosts is only in that commit.

## One file's life

`testing/measure/small-trees` counts these from the nodes' metrics. They are the same with and without etcd, and were the same at `01a14f72` and just before this work, whose times were within the noise of each other.

| For each file | FUSE requests | Calls to meta, before and after | Commits, before | Commits, after | The commits that must stay |
|---|--:|--:|--:|--:|---|
| `cp -r` | 12 | 4.1, 4.1 | 3.0 | 2.0 | Create, close |
| `tar x`, as root | 15 | 7.2, 6.3 | 5.3 | 3.7 | Create, time, mode |
| `rsync -a` | 35 | 17.2, 8.2 | 7.1 | 5.1 | Create, close, time, mode, rename |
| `rm -rf`, after another host has read the tree | 4 | 1.7 to 3.1, 1.2 | 1.1 | 1.0 | Remove |

On an overloaded machine with etcd, `tar` had 4.4 commits and `rsync` 5.7, because two of the savings below depend on short times.

## What changed

| Change | What it saves by itself |
|---|---|
| Witnesses get the group while the store does | 16% of a `mkdir` with etcd (4.9 ms against 5.9), and 28% without (2.1 against 2.9). One run, against the same lab with drives that refused the groups |
| The commit that confirms a [proposal](small-files.md) is answered at once, and saved with the next change or after 5 ms | One commit for each new file. The next create used to wait behind it, and so did a `stat` or a rename of the file |
| `futimens` on a new file makes its proposal | For `tar` and `cp -p`, one commit, and the chunk's write now runs beside the other |
| An owner's `chmod` or `chown` that changes nothing is not sent, if the change time is under 10 ms old | Up to one commit each for `tar` and `rsync`. A local disk's clock may be as coarse |
| The answer to a change of attributes vouches for the name, and that to a rename returns the directory's lease | Seven of `rsync`'s eight lookups |
| A host that changes a directory alone gets its lease, even while others do not | One recall used to withhold that lease for as long as the changes went on. `rm`'s lookups fell from 0.7 or more to 0.2 |
| Recalls ahead of removals grow with the count of removals, and travel in one message each way | Of 1,000 removals, three wait for another host, which then needs no notice of the others |

## Witnesses beside the store

| Option | Verdict |
|---|---|
| Let the next group's commit overlap this group's witnesses | Not built. It gains nothing for one program, whose next call comes only after the answer |
| Tell the witnesses the new position early | Wrong. After a crash between the two, a healthy store would be refused |
| Tell them only the last position | Wrong. The loss of exactly one group would go unnoticed |
| **Give them the last position and the group itself** | Chosen. A leader that finds the store one group short commits that group, which is right whether it was lost or never confirmed |
| Answer once the witnesses have the group, and write to etcd behind | Not built. It is the only option that could reach the target, but leaders would have to fence the witnesses: that is a consensus protocol of our own |

Three things were missing from the first sketch. A deposed leader must not replace its successor's group, so groups carry the term's number. A leader can be elected, renew, and die before it has committed the group,
which ends the standbys' hearings; so the store records the last term that began, and a leader after a gap hears the witnesses itself. And a group that also trims the log takes the old way, since the store may have lost the record of the pack too.

A drive cannot tell a torn group from one that was damaged later. It then vouches for its last plain position, which is about half a second older. That matters only if etcd has lost writes and the other witnesses of those are away too.

## Times

One run of 200 files with each build, in turn, on labs of three servers on the machine's disk, beside other work. The run was meant to have three rounds, and its time ran out, so take only the direction from it.
This build also sent commits to etcd's own leader. That was not kept: its gain was not measured alone, and it would return to a leader with a poor link.

| Milliseconds for each file | `01a14f72`, etcd | After | `01a14f72`, embedded store | After |
|---|--:|--:|--:|--:|
| `mkdir` | 6.3 | 4.9 | 2.9 | 2.1 |
| `cp -r` | 17.2 | 11.4 | 7.7 | 7.0 |
| `tar x` | 33.9 | 16.4 | 16.9 | 10.1 |
| `rsync -a` | 44.2 | 26.3 | 23.8 | 18.1 |
| `git clone` | 34.2 | 15.3 | 11.6 | 10.5 |
| `rm -rf` | 7.6 | 5.4 | 3.6 | 2.4 |

One more run, of 100 files with etcd on an idle machine, gave 1.3 times for `cp`, 2.1 for `tar`, 1.7 for `rsync`, 1.5 for `git clone` and 1.4 for `rm`. Nothing was run with 20,000 files.

| Also missed | Result |
|---|---|
| Creates from 32 hosts in one directory, five times as fast | No gain: 1,280 files took 6.3 s against 6.2, in one run on three cores. Five or more files share a commit, and each still makes 7.2 calls to meta, of which 3.2 are lookups and permission checks |
| Open, append and close, three times as fast | 133 to 148 a second against 72 to 88, on three cores with the lab in memory. Against the build just before this work, 132 to 147 against 118 to 150. Each record still needs a call and a commit |
| 3,000 clients publish, list and remove a checkpoint, in 5 s each | `catena-test fleet --scenario checkpoint` has run only with 200 clients, in a development build. With the lab in memory it took 2.0, 0.2 and 0.4 s. On three busy cores and a nearly full disk it took 37.9, 0.5 and 3.3 s, and we did not find out why |

## What was not done

- **A `close` without a commit**, by naming the chain at the create and learning the size from the chunk. The death of the host would then lose a closed file's modification time.
- **Dropping the call before a new file's first write.** A host that died between its create and its write would leave the report of a loss that did not happen.
- **Answering the kernel's permission checks on a busy directory without meta.** The mount cannot tell them from a `stat` without a look at the caller.
