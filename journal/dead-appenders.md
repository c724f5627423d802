# Dead appenders

**Summary.** When one of a log's writers died, meta fenced every chain of the file, although an append touches only its end. That would stop readers for about 35 s on 30,720 chains.
Now a shared writer tells meta before its first write in place. If none has, a dead writer leaves only a dirty tail, which costs one fence and blocks no reader.
The work no longer grows with the file, but readers still wait for the dead host's lease to end.

**Problem.** A shared writer could patch any bound chunk without asking. Meta thus had to assume that a dead one had a patch on its way to each of them.
A stress test measured about 1 ms for each chain. At full size, any file of over 120 GiB is on all of them.

| Option | Verdict |
|---|---|
| More fences at once, or many in one request | Divides the time, but the work still grows with the file, and one chain that is down still blocks the next writer. |
| Trust that a host with `O_APPEND` only appends | Wrong: another descriptor on that host may overwrite. |
| Keep the file suspect, and fence only its last chain | All readers would then wait whenever that one chain is down. Today they can read the other chains. |
| Ask before each chunk's first overwrite, and fence just those | Exact, but random overwrites would each cost another call, and meta a set for each writer. |
| **Ask once in each write epoch** | Chosen |

The question is the existing `Reserve`, so there is no new message. The rule needs format level 8, because a client of 0.4.0 does not ask.

The only writes in flight are then the placements of [large appends](large-appends.md). They lie past the size, and the repair of a dirty tail already deals with them.

**Nothing is stored.** A leader knows this only of the write epochs that it has begun. A new leader begins a new one at a log's first append anyway, to fence its predecessor.
So the full fence remains only if the writer is lost before that.

**What failed.** The first version counted a reservation that meta then refused, and a test on a real cluster found six fences for one.
The simulation at first missed the planted bug `OverwriterTakenForAppender` in 1,000 seeds: it saw a late write only if a reader had the file cached.
It now checks that no write reaches a bound chunk after its epoch has ended, and restarts clients in their writes. The bug then fails 4 seeds of 200.

**Cost.** A host's first overwrite in each shared write epoch takes one more call to meta, with no commit of its own.

**Not covered.** A host that has a file to itself owns it, and may overwrite without asking. Its death still costs a fence on each chain. So does any death after a host has written the shared file at an offset.

## Figures

A file is on all of 1,024 chains. Two hosts append, a third keeps opening and reading it, and one appender is killed. Every record was checked.
This is one run of each test build, in memory, on four cores, so it shows only the direction. The test `a_dead_appender_has_one_chain_fenced_and_a_dead_overwriter_all` counts the fences.

| Longest call, s | Before | After |
|---|--:|--:|
| The other host's append | 0.14 | 0.05 |
| An `open` and a read | 10.59 | 10.39 |
