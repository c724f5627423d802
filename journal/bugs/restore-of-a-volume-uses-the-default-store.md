# `catena restore volume` can restore a volume into a store that is not its own

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** In one run, `--volume 1` without `--store` restored into the store at the top of `catena.toml`. The volume's own store was then refused.

**Found by.** An independent test of the operator's tools, on a lab.

**Cause.** The `store` above the file's sections was the default of every command's `--store` (`catena/src/settings/mod.rs`). A restore took it for any volume, and even if `[meta]` or `[manager]` named another.

**Fix.** A restore takes the store that the file gives to its nodes. If the file's meta server serves another volume, the command changes nothing and asks for `--store`.
At first that also refused `volume-1.toml`, whose unit gives the volume as a flag, so the name of the file counts too.

**Cost.** That flag is needed even if the two volumes share a store.

**Test.** `test_a_restore_takes_from_the_configuration_only_its_own_volumes_store` in `testing/regressions/test_recovery_commands.py`.
