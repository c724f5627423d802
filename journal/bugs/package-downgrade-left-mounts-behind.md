# A downgrade of the package left the mounts on the newer release

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** Installing the previous release's package succeeded with no warning, and every writable mount went on running this release. This was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The package that is being installed moves the mounts, and the previous release's `catena remount --all` does not find those of the type `fuseblk.catena`.

**Fix.** The package of 0.3.0 kept its program during a downgrade, and moved the mounts with it. That was needed only for a downgrade to 0.2.0, and [is deleted](../oldest-release.md).

**Test.** `test_the_previous_release_finds_this_releases_mounts_for_a_downgrade_of_the_package` in `testing/regressions/test_inherited_mounts.py`.
