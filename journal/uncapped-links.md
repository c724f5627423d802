# Reads and checkpoints against plain TCP

**Summary.** Our earlier runs on separate machines capped every link well below its speed. On uncapped links, a review
found that Catena reached about 60% of what plain TCP carries between the same machines, and the aim is 80%. On four
servers and four hosts, reads from the servers' memory reach 73 to 93% (five runs). Checkpoints that were striped evenly
over the servers reached only 59 to 71%, because the slowest server's link limited them. So a client now counts its
unanswered writes for each server, and places new chunks around a server on which they pile up. Checkpoints now reach 69
to 82%, and five runs of seven **still miss the aim**.

## How it was measured

Four servers, four hosts and a control machine, as VMs of four cores. Their traffic passes through a tunnel that runs on
those cores, and its speed differs by up to 2.6 times between machines and drifts from minute to minute. So `testing/measure/plain-tcp` ran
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

## Why an even stripe misses

Plain TCP lets a fast server receive more than a slow one. A checkpoint does not: every chunk goes to three of the four servers, so each
server must receive three quarters of the bytes. The last row is the rate at which the slowest server could do that, and the new code reached 83%,
111% and 104% of it. In a further run the tunnel on the slowest server used 81% of a core, and Catena's own process less than that.

We suspected hedged writes of wasting the links. The servers received 1 to 3% more bytes than three copies need, so that is not it.
Four times as many writers made it worse: 405 MiB/s against 501.

## Placing chunks around a backlog

A host has 32 chunks in flight. With an even stripe they collect on the slowest server, and the other servers run out of work. We built two
remedies: more chunks in flight, and choosing another chain when a server has more than its share of the client's unanswered writes.
With four servers that share is 24 of 32.

These runs used another set of VMs of the same shape, with drives on loop devices in memory, and the same commands. The designs took turns.
Figures are MiB/s, with the share of plain TCP in brackets.

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| A third of what plain TCP carries into the servers | 1,111 | 1,179 | 1,159 | 1,079 |
| Even stripe | 721 (65%) | 806 (68%) | 771 (67%) | 737 (68%) |
| Even stripe, 96 chunks in flight and 512 MiB of buffers | 807 (73%) | 772 (65%) | 651 (56%) | 763 (71%) |
| Avoid a server at 4 writes above its share | 789 (71%) | 854 (72%) | 794 (69%) | 790 (73%) |
| **Avoid a server at 2 above** | 852 (77%) | 839 (71%) | 799 (69%) | 888 (82%) |
| Avoid a server at its share | 836 (75%) | 863 (73%) | 862 (74%) | 804 (75%) |

Avoiding the backlog won every run, by 11% on average. More chunks in flight gained nothing on average.

**The cost is in the layout.** Each chunk that leaves its stripe adds up to two runs, which meta keeps in memory and readers fetch. With 24 servers
a fixed margin of two writes would often be passed by chance. So the final rule (`chunk-client/src/backlog.rs`) asks for the even share plus a quarter of the
remaining writes: 26 of 32 with four servers, as measured above, and 11 with 24 servers. It needs 16 writes in flight, so a light writer never leaves its stripe.
It applies only to a file's first 64 GiB, because meta refuses a layout of more than 500,000 runs. A very large shared file therefore gains little.

On a third set of VMs the final rule gave 615, 564 and 551 MiB/s, which was 80%, 69% and 70% of plain TCP. Reads there reached 93% and 85%.

## What remains

- The rest of the gap is not explained. On the last two sets of VMs, checkpoints stayed below even what the slowest server's link allowed. A checkpoint of four
  seconds includes connecting, filling the pipeline and draining it, and the tunnel shares its cores with the server. We did not separate these costs.
- We guessed that the yardstick was unfair, since in a chain the servers send two of the three copies. Plain TCP in about that pattern carried 97 to 101% as much.
- With drives on plain tmpfs, the servers' largest cost was the VM faulting in new pages. That is why the drives were on loop devices, written once beforehand.
- Only four servers were measured. We have not counted how many chunks leave their stripes.
