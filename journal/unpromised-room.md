# Space that nobody promised

**Summary.** Three tests of a filling cluster each failed about once in 20 to 40 runs. The guesses were a dead host's promises and the [withheld room](withheld-room.md), and the traces bore out neither.
The accounts of [room](room.md) left out four things: space on its way back to the file system, hedged copies, a margin that reached into preallocations, and the chain that the rest of a chunk is tied to.

## How they were found

44 runs on single cores gave no failure. So a build logged each survey of the drives, each refusal and each hedge, and the passing runs showed how near they came.

| Seen in passing runs | Bug |
|---|---|
| The free space fell by 60 MiB for 0.2 s | [Punches](bugs/free-space-dipped-during-a-punch.md) |
| Up to 12 hedges in a run, beside a margin of 8 chunks | [Hedges](bugs/hedges-took-promised-room.md) |
| The free space, margin included, fell to between 0 and 19 MiB | [The margin](bugs/preallocated-mapping-gets-enospc.md) |
| One drive used up its reserve while others had 200 MiB | [Rests of chunks](bugs/uneven-drives-drop-an-accepted-write.md) |

Each was then forced in a test. Only the chosen options were built, except where noted.

## Options

| For | Option | Verdict |
|---|---|---|
| Hedges | Ask meta for room for each copy | A call to meta just when the write is late. |
| | The client deletes losers itself | A write that was given up may land afterwards, and a proposal may name the loser. |
| | **None on a nearly full cluster** | Chosen. It costs only time. |
| The margin | Deny it to writes into sparse chunks | Only the drives know which bytes a chunk has. |
| | Take preallocations off it | Not enough: sparse writes then use it up, and padded chunks cannot be overwritten. |
| | **That, and an inner margin for preallocated files** | Chosen. The first version still refused them, since replaced bytes stay on a drive for some tenths of a second. So they are now refused only once a shortage has lasted 2 s. |
| Rests | A larger reserve | Enough writers exceed any reserve. |
| | Drives count each short chunk as whole | Small files would be refused room that they were promised. |
| | Copy the chunk before buffering, if its chain is nearly full | Misses the writes that were accepted before the host knew. |
| | **Move the chunk once its chain refuses** | Chosen. It runs only where the writes would otherwise be dropped. |

A chunk that moves within an epoch keeps its identifier, and meta may at any time delete that identifier from a chain where it lost a race.
So the writer remembers those chains, and the chunk never goes there again.
