# Reads and checkpoints against plain TCP

**Problem.** Our earlier runs on separate machines capped every link well below its speed. On uncapped links a review found that
Catena reached about 60% of what plain TCP carries between the same machines. The aim is 80%.

**Figure.** Reads reach 73 to 92%. Checkpoints reach 59 to 71%, so **they miss the aim**. They are bound by the slowest server's link.

## How it was measured

Four servers, four hosts and a control machine, as VMs of four cores. Their traffic passes through a tunnel that runs on
those cores, and its speed differs by up to 2.6 times between machines and drifts from minute to minute. So `scripts/plain-tcp` ran
just before each benchmark, in the same pattern as the benchmark's traffic. The reads came from the servers' memory, and the hosts kept nothing.

    catena bench read --readers 8 --data 1G --seconds 6 --ranks 4 ...
    catena bench checkpoint --writers 4 --checkpoint-size 3G --seconds 1 --ranks 4 ...

c411024 and the new code took turns. All figures are MiB/s.

| | c411024, three runs | New, three runs |
|---|---|---|
| Plain TCP, servers to hosts | 2,598; 2,540; 2,001 | 2,519; 2,625; 2,368 |
| Reads | 2,121; 1,894; 1,660 | 2,317; 1,924; 2,178 |
| **Share** | 82%, 75%, 83% | **92%, 73%, 92%** |
| A third of what plain TCP carries into the servers | 753; 709; 707 | 703; 668; 728 |
| Checkpoint | 334; 486; 448 | 502; 395; 432 |
| **Share** | 44%, 69%, 63% | **71%, 59%, 59%** |
| What the slowest server's link allows | 577; 635; 401 | 607; 357; 417 |

## Why checkpoints miss

Plain TCP lets a fast server receive more than a slow one. A checkpoint does not: every chunk goes to three of the four servers, so each
server must receive three quarters of the bytes. The last row is the rate at which the slowest server could do that, and the new code reached 83%,
111% and 104% of it. In a further run the tunnel on the slowest server used 81% of a core, and Catena's own process less than that.

We suspected hedged writes of wasting the links. The servers received 1 to 3% more bytes than three copies need, so that is not it.
Four times as many writers made it worse: 405 MiB/s against 501.

Placing chunks by each server's measured speed would help in a larger fleet, where a chain can avoid several slow servers. It is not built.
With four servers it could move only a little, since three of the four take part in every write.
