# `rack-a` and `RackA` were two failure domains

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** Two servers of one rack gave those spellings. A quarter of the files had two copies in that rack, and the status was healthy.

**Found by.** An outside test of the recovery commands, on a lab.

**Cause.** Punctuation between two letters still separated words.

**Fix.** A separator counts only between two numbers (`manager/src/planner/domains.rs`).

**Cost.** `a-bc` and `ab-c` are one domain too. Servers that are already recorded under two such spellings keep them, and the status warns.

**Test.** `only_slips_give_the_same_words` in `crates/manager/src/planner/domains.rs`.
