# The `close` of a descriptor with `O_APPEND` covered no other host's writes

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Three hosts appended to a log on slow drives, so some appends returned early. One host's `close` succeeded at once, and those appends were then lost with meta and their host. Another appender's `close` succeeded on a file that had lost a dead host's overwrite.

**Found by.** An outside test of the core.

**Cause.** Such a `close` did not ask meta, because no other host buffers while a descriptor appends. That overlooked early appends, and losses from before the `open`.

**Fix.** It asks as any other writer's `close` does. A log's lost tail is still exempt. The chaos check allows it to report a loss on the same conditions, and no `close` to report another host's lost tail.

**Cost.** One more request for each `close` of a shared log, which waits for the appends that have returned. It makes no commit and recalls nobody. When all of 300, 3,000 or 12,500 appenders close at once, meta takes 2 steps for each.
If a log without `O_APPEND` has lost writes, its later appenders' closes fail too, until `sync FILE`.

**Test.** `test_an_appenders_close_reports_any_loss_but_a_logs_tail` in `testing/regressions/test_short_saves.py`. `a_crowd_closes_a_log_while_its_appends_are_being_written` in `crates/meta/src/volume/tests/crowds.rs` counts the steps.
