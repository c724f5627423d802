# Renaming a directory of millions of files can stop its volume

**Status:** open. **Kind:** hang. **Area:** hangs and stalls.

**How it showed.** By reading. A directory with five to ten million files below it is renamed, while some host has unsynced writes elsewhere in the volume.

**Found by.** A review of the design.

**Cause.** The rename walks the whole tree in one step, under the volume's lock (`find_below` in `meta/src/volume/losses_below.rs`). After 4 s the leader is deposed, and the client repeats the call at its successor.

**Fix.** None has been built. Walk in steps, as a snapshot's barrier does. Or keep the parents of the files at risk, and walk upwards.

**Test.** None, because it needs millions of files, which take too long to create.
