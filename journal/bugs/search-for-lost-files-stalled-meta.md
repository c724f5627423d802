# A search for the files on lost chains stalled meta

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** In a test of meta, one page of the search behind `catena status --lost-files` did not end. The volume had a file with many runs over
the whole cluster, and 100 links to it. Any reader of the volume may ask for that search. A leader that is stuck for 4 s loses its term, so the
retry would have stopped the next leader too.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The search computed the chain of up to two rounds of each run's chunks. A page was limited by its entries and its paths, and not by that work.

**Fix.** Within a round the chains follow each other, so a run over the cluster takes at most four lookups. A page ends after a million lookups.

**Test.** `a_page_of_a_survey_is_short_however_many_chunks_and_runs_its_files_have` in `crates/meta/src/volume/tests/namespace.rs`.
