# A hidden caller can race with a refusal or a truncate

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Both races were found by reading. An `RWF_APPEND` can land at a remembered size, if a plain write at that offset is refused at the
same moment. `stat` can give an old size, if a hidden caller stalls in the kernel beside a truncate.

**Cause.** A refusal clears its offset, so that the repeated write is accepted, and the mount cannot tell that write from the append. It also cannot
see when a hidden caller has left the kernel, and so assumes a time limit.

**Fix.** None is known, short of the kernel passing on the call's flags. See [ambiguous writes](../ambiguous-writes.md) and [the remembered
size](../remembered-size.md).

**Test.** None, because each race needs a caller to be held between two steps inside the kernel, which a program cannot arrange. Neither has been
seen.
