# A checkpoint's tail at full size

## The question

With 3,000 mounts and 240 servers, a checkpoint [took 2.6 times as long as plain TCP](time-at-full-size.md), and half of that was spent waiting for the last ranks' `fsync`.
What do those ranks wait for, and what ends the wait? And does meta, whose freezes were mended under a simulated crowd, now hold with real mounts?
One machine cannot say: there all servers share one memory bus, no packet is lost, and no machine is slower than another.
