# `catena accept --path` says that nothing below a graft is in doubt

**Status:** open. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** With `/volume-1/f` in doubt, `--path /volume-1/f` said that nothing there was. `--path /` covered only volume 0. The documented form, `volume 1: /f`, works.

**Found by.** An independent test of the operator's tools, on a lab.

**Cause.** A path without a volume is taken to be in volume 0, and grafts are not followed.

**Fix.** None yet. The command should follow the graft, or refuse the path and name the right form.

**Test.** None has been written. The steps above show it on a lab with two volumes.
