# The `close` of a descriptor with `O_APPEND` covers no other host's writes

**Status:** open. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Three hosts appended to a log on slow drives, so some appends returned early. One host's `close` succeeded at once, and those appends were then lost with meta and their host. Another appender's `close` succeeded on a file that had lost a dead host's overwrite.

**Found by.** An outside test of the core.

**Cause.** Such a `close` does not ask meta, because no other host buffers while a descriptor appends. That overlooks early appends, and losses from before the `open`.

**Fix.** We built one, in which it asks as any other writer's `close` does, and the regression tests of logs passed. We have held it back: the chaos check must then allow such a `close` to report a loss, and has not had a clean run with it.
It costs a request for each `close` of a shared log. And once a log without `O_APPEND` has lost writes, every later appender's `close` fails, [until `sync FILE`](close-reports-a-loss-that-was-rewritten.md).

**Test.** `test_an_appenders_close_reports_a_lost_overwrite` in `testing/regressions/test_short_saves.py` is expected to fail.
