# `catena restore volume` can restore a volume into a store that is not its own

**Status:** open. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** In one run, `--volume 1` without `--store` restored into the store at the top of `catena.toml`. The volume's own store was then refused.

**Found by.** An independent test of the operator's tools, on a lab.

**Cause.** Not traced. A restore may rightly go to a new store, and the command does not say which one it has assumed.

**Fix.** None yet.

**Test.** None has been written, and the run has not been repeated.
