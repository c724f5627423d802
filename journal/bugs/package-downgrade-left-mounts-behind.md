# A downgrade of the package left the mounts on the newer release

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** Installing the previous release's package succeeded with no warning, and every writable mount went on running this release. This was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The package that is being installed moves the mounts, and the previous release's `catena remount --all` does not find those of the type `fuseblk.catena`.

**Fix.** This release's `prerm` keeps its program in `/usr/lib/catena`. If the program that replaces it has no `--syncfs`, `postrm` moves the mounts with the kept one, and then removes it.
If a mount cannot be moved, the program stays, and a warning names the command to run.

**Cost.** Such a downgrade moves the other mounts twice.

**Test.** `test_a_downgrade_moves_the_mounts_that_the_older_release_cannot_find` in `testing/regressions/test_package_scripts.py`.
