# `catena accept --path` says that nothing below a graft is in doubt

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** With `/volume-1/f` in doubt, `--path /volume-1/f` said that nothing there was. `--path /` covered only volume 0. The documented form, `volume 1: /f`, works.

**Found by.** An independent test of the operator's tools, on a lab.

**Cause.** A path without a volume is taken to be in volume 0, and grafts are not followed.

**Fix.** The command asks the volumes for their grafts, and matches each file by its path from every volume above it too (`catena/src/accept.rs`).

**Cost.** `--path /` now accepts the files of every grafted volume.

**Test.** `test_accept_follows_a_path_through_a_graft` in `testing/regressions/test_accepted_losses.py`.
